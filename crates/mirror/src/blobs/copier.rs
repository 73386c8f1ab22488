//! Fetches blobs from other mirrors, with no I/O.
//!
//! It does not decide what needs a copy: a worker's order or a [survey](crate::survey) gives it each
//! [`Want`]. A source checks the policy as for any download, and [signs](voucher) for each piece.

use super::catalog::{Catalog, Key};
use sealrun_protocol::{
    Address, Identity, Rng, limits::PIECE_BYTES, route::LinkCommand, timers::LACK_PATIENCE,
};
use sealrun_transfer::{
    download::{Arrival, Batch, Download, Shared},
    piece_file::MAX_SEALED_BYTES,
    pieces::{Piece, Pieces, count, subtract},
    voucher,
    wire::{Item, Readers, Urgency},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    task::Waker,
    time::Duration,
};

/// Whoever wants more asks again.
const MAX_WANTS: usize = 65_536;
const MAX_SOURCES: usize = 8;
/// Of one urgency and all higher ones together.
const MAX_RUNNING: usize = 16;
/// No further blob is begun while so many pieces, 16 MiB, are on their way. The relay's queues then
/// stay short for live work.
const MOVING_PIECES: usize = 128;
/// A fetch whose sources are silent must not keep others from beginning.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// Long enough for a worker to ask, and so to learn of it.
const FAILURE_LASTS: Duration = Duration::from_secs(20);

/// Pieces that this mirror should have, and others do.
pub struct Want {
    /// A worker or a tray.
    pub owner: Address,
    pub item: Item,
    pub pieces: Pieces,
    /// Only their pieces are taken.
    pub sources: Vec<Address>,
    pub readers: Option<Readers>,
    pub urgency: Urgency,
}

/// What the shell is to do for the fetches.
#[derive(Default)]
pub struct Copying {
    /// For the bulk lane.
    pub commands: Vec<LinkCommand>,
    /// For [`super::Blobs::store`].
    pub fetched: Vec<Fetched>,
    pub wake_at: Option<Duration>,
}

/// Pieces that have come from another mirror.
#[must_use]
pub struct Fetched {
    key: Key,
    transfer: u64,
    batch: Batch,
    sources: Vec<Address>,
}

pub struct Copier {
    /// Of whoever calls [`Self::advance`].
    pub waker: Option<Waker>,
    identity: Arc<Identity>,
    /// Each with its turn, which orders those of one urgency.
    wants: BTreeMap<Key, (Want, u64)>,
    queue: BTreeSet<(Urgency, u64, Key)>,
    running: BTreeMap<Key, Running>,
    /// With when each is forgotten.
    failed: BTreeMap<Key, Duration>,
    turns: u64,
    shared: Shared,
}

struct Running {
    download: Download,
    arrivals: Vec<Arrival>,
    pieces: usize,
    /// When it began, or last stored anything.
    moved_at: Duration,
}

impl Copier {
    pub fn new(identity: Arc<Identity>) -> Self {
        // It only spreads the first pulls over the sources.
        let seed = identity.address().0.first_chunk().copied().map_or(0, u64::from_be_bytes);
        let (shared, (wants, queue, running, failed)) =
            (Shared::new(Rng::seeded(seed)), Default::default());
        Self { waker: None, identity, wants, queue, running, failed, turns: 0, shared }
    }

    /// Harmless to repeat.
    pub fn want(&mut self, mut want: Want) {
        let key = (want.owner, want.item.blob);
        want.sources.truncate(MAX_SOURCES);
        self.turns += 1;
        let mut turn = self.turns;
        if let Some((old, old_turn)) = self.wants.remove(&key) {
            self.queue.remove(&(old.urgency, old_turn, key));
            (want.urgency, turn) = (want.urgency.min(old.urgency), old_turn);
            want.readers = want.readers.or(old.readers);
        } else if self.wants.len() >= MAX_WANTS {
            return;
        }
        if !self.running.contains_key(&key) {
            self.queue.insert((want.urgency, turn, key));
        }
        self.wants.insert(key, (want, turn));
        self.wake();
    }

    pub fn set_readers(&mut self, key: Key, readers: &Readers) {
        self.wants.entry(key).and_modify(|(want, _)| want.readers = Some(readers.clone()));
    }

    pub fn has_failed(&self, key: Key, now: Duration) -> bool {
        self.failed.get(&key).is_some_and(|&until| now < until)
    }

    /// Nothing more of it is stored.
    pub fn cancel(&mut self, key: Key) {
        let Some((want, turn)) = self.wants.remove(&key) else { return };
        self.queue.remove(&(want.urgency, turn, key));
        if let Some(mut running) = self.running.remove(&key) {
            running.download.rest(&mut self.shared);
        }
    }

    pub fn cancel_all(&mut self, owner: Address) {
        let keys = Vec::from_iter(self.wants.keys().copied().filter(|key| key.0 == owner));
        keys.into_iter().for_each(|key| self.cancel(key));
    }

    pub fn handle_arrival(&mut self, transfer: u64, arrival: Arrival) {
        if let Some(it) = self.running.values_mut().find(|it| it.download.transfer == transfer) {
            it.arrivals.push(arrival);
        }
    }

    /// What the pieces were fetched for, unless that has been cancelled.
    pub fn want_of(&self, Fetched { key, transfer, .. }: &Fetched) -> Option<&Want> {
        self.running.get(key).filter(|it| it.download.transfer == *transfer)?;
        Some(&self.wants.get(key)?.0)
    }

    /// `bad` are the pieces to fetch again, or `None` if nothing could be stored.
    pub fn handle_stored(&mut self, fetched: Fetched, bad: Option<&[u32]>, now: Duration) {
        if self.want_of(&fetched).is_none() {
            return;
        }
        let running = self.running.get_mut(&fetched.key).expect("it is wanted");
        match bad.map(|bad| running.download.handle_stored(fetched.batch, bad, now)) {
            None => self.fail(fetched.key, now),
            Some(_) if running.download.is_done() => self.cancel(fetched.key),
            Some(0) => {}
            Some(_) => running.moved_at = now,
        }
        self.wake();
    }

    pub fn is_idle(&self) -> bool {
        self.wants.is_empty()
    }

    pub fn advance(&mut self, catalog: &mut Catalog, now: Duration) -> Copying {
        let stuck = self.running.iter().filter(|(_, it)| now >= it.moved_at + LACK_PATIENCE);
        for key in Vec::from_iter(stuck.map(|(&key, _)| key)) {
            self.fail(key, now);
        }
        while let Some(&(urgency, _, key)) = self.queue.first()
            && self.may_begin(urgency, now)
        {
            self.queue.pop_first();
            self.begin(key, catalog, now);
        }
        let mut copying = Copying::default();
        for (&key, Running { download, arrivals, moved_at, .. }) in &mut self.running {
            let (sources, transfer) = (&self.wants[&key].0.sources, download.transfer);
            sources.iter().for_each(|&source| download.add_source(source, false, now));
            arrivals.drain(..).for_each(|it| download.handle(it, &mut self.shared, now));
            while let Some(batch) = download.poll_batch() {
                copying.fetched.push(Fetched { key, transfer, batch, sources: sources.clone() });
            }
            copying.commands.extend(download.poll_commands(&mut self.shared, now));
            let limits = [STALLED_AFTER, LACK_PATIENCE].map(|limit| *moved_at + limit);
            let limits = limits.into_iter().filter(|&at| at > now);
            copying.wake_at = limits.chain(download.poll_timeout(now)).chain(copying.wake_at).min();
        }
        copying
    }

    fn may_begin(&self, urgency: Urgency, now: Duration) -> bool {
        let ahead = self.running.iter().filter(|(key, _)| self.wants[key].0.urgency <= urgency);
        let moving = ahead.clone().filter(|(_, it)| now < it.moved_at + STALLED_AFTER);
        let pieces: usize = moving.map(|(_, it)| it.pieces).sum();
        ahead.count() < MAX_RUNNING && (urgency == Urgency::Awaited || pieces < MOVING_PIECES)
    }

    fn begin(&mut self, key @ (owner, blob): Key, catalog: &mut Catalog, now: Duration) {
        let Want { item, pieces, urgency, .. } = &self.wants[&key].0;
        let mut pieces = pieces.clone();
        catalog.get(owner, blob).inspect(|held| subtract(&mut pieces, &held.pieces()));
        // The catalog counts a blob only from its first piece, and many fetches begin at once.
        let uncounted =
            self.running.keys().filter(|it| it.0 == owner && catalog.get(it.0, it.1).is_none());
        let coming =
            uncounted.map(|it| self.wants[it].0.item.count).fold(item.count, u32::saturating_add);
        let has_room = catalog.admit(owner, *item, false, now)
            && (*urgency != Urgency::Spare || catalog.has_room_to_spare(owner, coming, now));
        if !has_room {
            return self.fail(key, now);
        }
        if pieces.is_empty() {
            // Only its readers can be wanted. One piece shows that the source would still serve it.
            match catalog.get(owner, blob).zip(self.wants[&key].0.readers.as_ref()) {
                Some((held, readers)) if held.has_older_readers_than(readers) => {
                    pieces.insert(0..1)
                }
                _ => return self.cancel(key),
            }
        }
        self.turns += 1;
        let len = u64::from(item.count) * PIECE_BYTES as u64;
        let mut download = Download::new(&self.identity, owner, blob, len, self.turns);
        let (count, arrivals) = (count(&pieces), Vec::new());
        download.want(pieces, Vec::new());
        self.running.insert(key, Running { download, arrivals, pieces: count, moved_at: now });
    }

    fn fail(&mut self, key: Key, now: Duration) {
        tracing::debug!(blob = %key.1, "cannot fetch a blob from another mirror");
        self.cancel(key);
        if self.failed.len() >= MAX_WANTS {
            self.failed.clear();
        }
        self.failed.insert(key, now + FAILURE_LASTS);
    }

    fn wake(&self) {
        self.waker.iter().for_each(Waker::wake_by_ref);
    }
}

impl Fetched {
    /// The pieces that a source has signed for, and the indexes of the others.
    pub(super) fn verify(&self) -> (Vec<Piece>, Vec<u32>) {
        let (mut good, mut bad) = (Vec::new(), Vec::new());
        for (index, data) in &self.batch.pieces {
            match voucher::verify(self.key.1, *index, data) {
                Some((signer, sealed))
                    if self.sources.contains(&signer) && sealed.len() <= MAX_SEALED_BYTES =>
                {
                    good.push((*index, sealed));
                }
                _ => bad.push(*index),
            }
        }
        (good, bad)
    }

    pub(super) fn owner(&self) -> Address {
        self.key.0
    }
}
