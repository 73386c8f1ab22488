//! The asking end of a pull, with no I/O: what to ask for, and what to store next.

use crate::{
    pieces::{Piece, Pieces},
    puller::{Puller, Request},
    sequence::Sequence,
    window::MAX_WINDOW,
    wire::{MAX_PUSHED_PIECES, Message, Pass, Pull, Spans, Ticket},
};
use bytes::Bytes;
use lru::LruCache;
use sealrun_protocol::{
    Address, BlobId, Identity, Rng,
    blob::TAG_BYTES,
    route::{LinkCommand, Route},
};
use std::{collections::BTreeMap, num::NonZero, sync::Arc, time::Duration};

/// Pieces that all of a party's downloads together may have asked for and not yet stored.
const SHARED_PIECES: usize = 384;
const LEAST_SHARE: usize = 2;
/// A kill loses what is asked for and not yet stored, so that is held to a small part of the blob,
/// though not so small that a long path crawls.
const AT_RISK_ONE_IN: usize = 40;
const LEAST_AT_RISK: usize = 48;
/// One batch is opened while another is written.
const BATCHES: usize = 2;
const BATCH_PIECES: usize = 16;
/// Each piece that waits for the disk holds back this many more. A kill loses what waits, and a
/// window cannot see it.
const BACKLOG_WEIGHT: usize = 8;
/// Stands for the source of a piece that was not pulled.
const UNASKED: u32 = u32::MAX;
/// A ticket's `source` has the source in so many low bits, and the blob above them.
const SOURCE_BITS: u32 = 8;
const REMEMBERED_SOURCES: NonZero<usize> = NonZero::new(256).unwrap();

/// One payload's transfer. Feed it with `handle*`, then drain [`Download::poll_batch`] and, while
/// the link is up, [`Download::poll_commands`]. End it with [`Download::rest`].
pub struct Download {
    /// Bytes of pieces that have arrived, repeats included.
    pub received: u64,
    /// Each answer's ticket names it.
    pub transfer: u64,
    /// The root of its blobs.
    pub blob: BlobId,
    sequence: Arc<Sequence>,
    worker: Address,
    pass: Pass,
    most_at_risk: usize,
    puller: Puller,
    /// Arrived and not yet stored, each with its source.
    waiting: BTreeMap<u32, (u32, Bytes)>,
    /// The batches that are being stored, and the pieces in them.
    storing: (usize, usize),
    busy: bool,
    has_asked: bool,
}

/// What the downloads on one link share.
pub struct Shared {
    /// How many have pieces under way, and so share the memory for them.
    busy: usize,
    /// When each source last answered any of them.
    heard: LruCache<Route, Duration>,
    rng: Rng,
}

/// What the link has for a transfer.
#[derive(Clone)]
pub enum Arrival {
    Piece(Ticket, u32, Bytes),
    Has(Ticket, Spans),
    /// A piece that nobody asked for.
    Push(u32, Bytes),
    /// One more source, which has it all.
    Offer(Route),
    /// The sources may have more than they last said.
    Grown,
    /// The link has a new connection.
    Up,
    Absent(Route),
}

/// Pieces to check and store, in order. Hand it back to [`Download::handle_stored`].
#[must_use]
pub struct Batch {
    pub pieces: Vec<Piece>,
    sources: Vec<u32>,
}

impl Shared {
    pub fn new(rng: Rng) -> Self {
        Self { busy: 0, heard: LruCache::sparse(REMEMBERED_SOURCES), rng }
    }
}

impl Download {
    /// `transfer` must differ from the asker's others.
    pub fn new(asker: &Identity, worker: Address, blob: BlobId, len: u64, transfer: u64) -> Self {
        let sequence = Sequence::new([(blob, len)]).into();
        Self::with_pass(Pass::new(asker, blob), worker, sequence, transfer)
    }

    /// All its pieces go by their numbers in `sequence`.
    pub fn with_pass(pass: Pass, worker: Address, sequence: Arc<Sequence>, transfer: u64) -> Self {
        Self {
            received: 0,
            transfer,
            blob: sequence.root(),
            worker,
            pass,
            most_at_risk: (sequence.pieces() as usize / AT_RISK_ONE_IN).max(LEAST_AT_RISK),
            sequence,
            puller: Puller::default(),
            waiting: BTreeMap::new(),
            storing: (0, 0),
            busy: false,
            has_asked: false,
        }
    }

    pub fn ask_as(&mut self, asker: &Identity) {
        self.pass = Pass::new(asker, self.blob);
    }

    /// A reserve is asked only for what no other source can give.
    pub fn add_source(&mut self, address: Address, reserve: bool, now: Duration) {
        self.puller.add_source(Route::bulk(address), reserve, now);
    }

    /// The sources are still being filled.
    pub fn expect_growth(&mut self) {
        self.puller.growing = true;
    }

    /// Those that are `at_hand` are checked, and pulled only if they prove bad.
    pub fn want(&mut self, mut wanted: Pieces, at_hand: Vec<Piece>) {
        for (index, sealed) in at_hand {
            wanted.remove(index..index + 1);
            self.waiting.insert(index, (UNASKED, sealed));
        }
        self.puller.want(&wanted);
    }

    pub fn handle(&mut self, arrival: Arrival, shared: &mut Shared, now: Duration) {
        match arrival {
            Arrival::Piece(ticket @ Ticket { stamp, .. }, index, sealed) => {
                self.received += sealed.len() as u64;
                let Some((source, blob)) = self.named_by(ticket) else { return };
                let Some(index) = self.sequence.pieces_of(blob).nth(index as usize) else { return };
                // Only a relay that sends what nobody asked for can fill this.
                let has_room = self.waiting.len() < 2 * MAX_WINDOW;
                if has_room && self.puller.handle_piece(source, stamp, index, now) {
                    if let Some((route, _)) = self.puller.sources().nth(source as usize) {
                        shared.heard.put(route, now);
                    }
                    self.waiting.insert(index, (source, sealed));
                }
            }
            Arrival::Has(ticket, spans) => {
                let Some((source, blob)) = self.named_by(ticket) else { return };
                let (held, blob) =
                    (self.sequence.join(blob, &spans.pieces()), self.sequence.pieces_of(blob));
                self.puller.handle_has(source, ticket.stamp, (blob, held), now);
            }
            Arrival::Push(index, sealed) => {
                if index < MAX_PUSHED_PIECES && self.puller.take(index) {
                    self.waiting.insert(index, (UNASKED, sealed));
                }
            }
            Arrival::Offer(from) => {
                self.puller.add_source(from, false, now);
                self.puller.presume(from);
            }
            Arrival::Grown => self.puller.review(now),
            // A dial's time must not count as the sources' silence.
            Arrival::Up if self.has_asked => self.puller.handle_up(now),
            Arrival::Up => {}
            Arrival::Absent(route) => self.puller.handle_absent(route, now),
        }
    }

    pub fn poll_batch(&mut self) -> Option<Batch> {
        if self.storing.0 == BATCHES || self.waiting.is_empty() {
            return None;
        }
        let batch = std::iter::from_fn(|| self.waiting.pop_first()).take(BATCH_PIECES);
        let (sources, pieces): (Vec<u32>, Vec<Piece>) =
            batch.map(|(index, (source, sealed))| (source, (index, sealed))).unzip();
        self.storing = (self.storing.0 + 1, self.storing.1 + pieces.len());
        Some(Batch { pieces, sources })
    }

    /// The `bad` pieces are pulled again. Returns the bytes of plaintext in the others.
    pub fn handle_stored(&mut self, batch: Batch, bad: &[u32], now: Duration) -> u64 {
        self.storing = (self.storing.0 - 1, self.storing.1 - batch.pieces.len());
        let mut stored = 0;
        for (source, (index, sealed)) in batch.sources.into_iter().zip(batch.pieces) {
            match bad.contains(&index) {
                true => self.puller.handle_bad(source, index, now),
                false => stored += sealed.len().saturating_sub(TAG_BYTES) as u64,
            }
        }
        stored
    }

    pub fn poll_commands(&mut self, shared: &mut Shared, now: Duration) -> Vec<LinkCommand> {
        if self.puller.is_done() {
            return Vec::new();
        }
        if !std::mem::replace(&mut self.has_asked, true) && !self.puller.growing {
            self.likeliest_source(shared).inspect(|&route| self.puller.presume(route));
        }
        self.puller.handle_heard(|route| shared.heard.peek(&route).copied());
        let others = shared.busy - usize::from(self.busy);
        let share = (SHARED_PIECES / (others + 1)).clamp(LEAST_SHARE, self.most_at_risk);
        let unstored = self.waiting.len() * BACKLOG_WEIGHT + self.storing.1;
        let mut commands = Vec::new();
        while let Some(request) = self.puller.poll_request(share.saturating_sub(unstored), now) {
            commands.extend(self.pulls(request));
        }
        self.set_busy(unstored + self.puller.in_flight() > 0, shared);
        commands
    }

    /// Whether anything has yet to be pulled.
    pub fn needs_link(&self) -> bool {
        !self.puller.is_done()
    }

    /// When to call [`Self::poll_commands`] again.
    pub fn poll_timeout(&self, now: Duration) -> Option<Duration> {
        self.puller.poll_timeout(now).filter(|_| self.has_asked && !self.puller.is_done())
    }

    /// Whether all that was wanted has been stored.
    pub fn is_done(&self) -> bool {
        self.is_idle() && self.puller.is_done()
    }

    /// Whether every source has kept saying that it lacks a missing piece.
    pub fn is_hopeless(&self) -> bool {
        self.is_idle() && self.puller.is_hopeless()
    }

    /// Gives up its share of the link, and any batch that has not been handed back.
    pub fn rest(&mut self, shared: &mut Shared) {
        self.storing = (0, 0);
        self.set_busy(false, shared);
    }

    /// One for each blob that the request is about.
    fn pulls(&self, request: Request) -> impl Iterator<Item = LinkCommand> {
        let Request { source, route, stamp, pieces } = request;
        let mut asked = BTreeMap::<_, Spans>::new();
        if pieces.is_empty() {
            let piece = self.puller.in_doubt(source);
            asked.extend(self.sequence.split(piece..piece + 1).map(|it| (it.0, Spans::default())));
        }
        for (blob, range) in pieces.into_iter().flat_map(|range| self.sequence.split(range)) {
            asked.entry(blob).or_default().0.push((range.start, range.end));
        }
        asked.into_iter().map(move |(blob, pieces)| {
            let source = source | (blob as u32) << SOURCE_BITS;
            let pull = Pull {
                ticket: Ticket { transfer: self.transfer, source, stamp },
                worker: self.worker,
                blob: self.sequence.ids()[blob],
                pieces,
                pass: self.pass,
                path: Some(self.sequence.path(blob)).filter(|path| !path.is_empty()),
            };
            Message::Pull(pull).to(route, Bytes::new())
        })
    }

    /// The source, and the blob.
    fn named_by(&self, ticket: Ticket) -> Option<(u32, usize)> {
        let (source, blob) =
            (ticket.source % (1 << SOURCE_BITS), (ticket.source >> SOURCE_BITS) as usize);
        (blob < self.sequence.ids().len()).then_some((source, blob))
    }

    fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.storing.0 == 0
    }

    /// The mirror that was heard from last, or else any.
    fn likeliest_source(&self, Shared { heard, rng, .. }: &mut Shared) -> Option<Route> {
        let mirrors = self.puller.sources().filter(|&(_, reserve)| !reserve).map(|it| it.0);
        mirrors.max_by_key(|route| (heard.peek(route).copied(), rng.u64()))
    }

    fn set_busy(&mut self, busy: bool, shared: &mut Shared) {
        shared.busy = shared.busy + usize::from(busy) - usize::from(self.busy);
        self.busy = busy;
    }
}
