//! Decides how a pull is answered, with no I/O but the reading of pieces.

use crate::{
    pieces::{Piece, Pieces},
    sequence::root_of,
    voucher,
    wire::{MAX_PULL_PIECES, Message, Pull, Spans, Ticket},
};
use bytes::Bytes;
use lru::LruCache;
use sealrun_protocol::{
    Address, BlobId, Hash, Identity,
    blob::runs,
    codec,
    route::{LinkCommand, Route},
};
use std::{collections::VecDeque, num::NonZero, ops::Range, sync::Arc};

const REMEMBERED_PULLS: NonZero<usize> = NonZero::new(8192).unwrap();
const REMEMBERED_PASSES: NonZero<usize> = NonZero::new(512).unwrap();
/// More than the most segments need.
const LONGEST_PATH: usize = 16;

/// Sealed pieces that can be served. Both calls may block.
pub trait ReadPieces: Send + Sync {
    fn held(&self) -> Pieces;
    /// Those pieces of one run that are there and intact.
    fn read(&self, run: Range<u32>) -> Vec<Piece>;
}

/// Finds out who sent each pull.
pub struct Pulls {
    /// A replayed pull would send its pieces a second time.
    answered: LruCache<Hash, ()>,
    askers: LruCache<Hash, Option<Address>>,
}

/// A pull that has not been seen before.
pub struct Read {
    pub from: Route,
    /// `None` if its pass is false.
    signer: Option<Address>,
    pub pull: Pull,
}

/// Yields the datagrams for one pull, a run of pieces at a time. Each step may block.
pub struct Answer {
    to: Route,
    pub ticket: Ticket,
    blob: Option<Arc<dyn ReadPieces>>,
    runs: VecDeque<Range<u32>>,
    /// Whether to end by saying what is held.
    tells_held: bool,
    signer: Option<(Arc<Identity>, BlobId)>,
}

impl Default for Pulls {
    fn default() -> Self {
        let (answered, askers) =
            (LruCache::sparse(REMEMBERED_PULLS), LruCache::sparse(REMEMBERED_PASSES));
        Self { answered, askers }
    }
}

impl Pulls {
    /// `None` for an exact repeat.
    pub fn admit(&mut self, from: Route, mut pull: Pull) -> Option<Read> {
        if self.answered.put(Hash::of(&codec::encode(&(from, &pull))), ()).is_some() {
            return None;
        }
        pull.pieces.0.truncate(MAX_PULL_PIECES);
        pull.pieces.0.shrink_to_fit();
        let path = pull.path.take().filter(|path| path.len() <= LONGEST_PATH);
        let root = root_of(pull.blob, &path.unwrap_or_default());
        let claim = Hash::of(&codec::encode(&(root, pull.pass)));
        let signer = *self.askers.get_or_insert(claim, || pull.pass.verify(root));
        Some(Read { from, signer, pull })
    }
}

impl Read {
    /// Whose rights it has, for a blob of this `owner`. Only the owner can speak for a user.
    pub fn reader(&self, owner: Address) -> Option<Address> {
        match self.pull.pass.user {
            Some(user) => (self.signer? == owner).then_some(user),
            None => self.signer,
        }
    }

    /// With no blob, it says that nothing is held.
    pub fn answer(self, blob: Option<Arc<dyn ReadPieces>>) -> Answer {
        let most = if blob.is_some() { MAX_PULL_PIECES } else { 0 };
        let asked = self.pull.pieces.pieces().into_iter().flatten().take(most);
        let asked: Pieces = asked.map(|piece| piece..piece + 1).collect();
        let runs: VecDeque<_> = asked.into_iter().flat_map(runs).collect();
        let (to, ticket, tells_held) = (self.from, self.pull.ticket, runs.is_empty());
        Answer { to, ticket, blob, tells_held, runs, signer: None }
    }

    /// For another mirror, with a [`voucher`] on each piece.
    pub fn answer_as(self, mirror: Arc<Identity>, blob: Arc<dyn ReadPieces>) -> Answer {
        Answer { signer: Some((mirror, self.pull.blob)), ..self.answer(Some(blob)) }
    }
}

impl Answer {
    pub fn is_done(&self) -> bool {
        self.runs.is_empty() && !self.tells_held
    }
}

impl Iterator for Answer {
    type Item = Vec<LinkCommand>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some((run, blob)) = self.runs.pop_front().zip(self.blob.as_ref()) {
            let pieces = blob.read(run.clone());
            self.tells_held |= pieces.len() < run.len();
            let send = |(index, sealed): Piece| {
                let data = match &self.signer {
                    Some((mirror, blob)) => voucher::attach(mirror, *blob, index, &sealed),
                    None => sealed,
                };
                Message::Piece(self.ticket, index).to(self.to, data)
            };
            return Some(pieces.into_iter().map(send).collect());
        }
        std::mem::take(&mut self.tells_held).then(|| {
            let held = self.blob.as_ref().map(|blob| blob.held()).unwrap_or_default();
            vec![Message::Has(self.ticket, Spans::of(&held)).to(self.to, Bytes::new())]
        })
    }
}
