//! The messages of the bulk lane.

use crate::pieces::Pieces;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, BlobId, Envelope, Hash, Identity, KeyProof, Label, Signature,
    blob::MAX_PIECES,
    codec,
    route::{Datagram, LinkCommand, Route},
};
use std::sync::Arc;

/// 2 MiB. For a larger result, the trips of a pull matter little.
pub const MAX_PUSHED_PIECES: u32 = 16;
/// What one connection may have been pushed and not collected.
pub const UNCOLLECTED_PIECES: u32 = 2 * MAX_PUSHED_PIECES;
/// What one [`Message::Pull`] may ask for. The rest is ignored.
pub const MAX_PULL_PIECES: usize = 32;
/// Blobs in one [`Order`].
pub const MAX_ORDER_ITEMS: usize = 256;
/// Fetches in one [`Order`].
pub const MAX_FETCHES: usize = 32;
/// Of one blob, and in all the lists of one [`Order`].
pub const MAX_READERS: usize = 256;
/// Ranges in one message. The lowest are sent, so the rest come into view as gaps close.
pub const MAX_SPANS: usize = 8192;

/// Travels in [`Envelope::Bulk`]. None of these is trusted: a false one can only cost time.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
#[expect(clippy::large_enum_variant, reason = "each is taken apart as soon as it is decoded")]
pub enum Message {
    #[n(0)]
    Pull(#[n(0)] Pull),
    /// The data is the sealed piece with this index.
    #[n(1)]
    Piece(#[n(0)] Ticket, #[n(1)] u32),
    /// All that the source has. It answers a pull for nothing, or for something that it lacks.
    #[n(2)]
    Has(#[n(0)] Ticket, #[n(1)] Spans),
    /// A client has these inputs, which are one blob, and the worker may pull them from it.
    #[n(3)]
    Offer(#[n(0)] BlobId),
    /// The worker has all of an offered blob.
    #[n(4)]
    Taken(#[n(0)] BlobId),
    /// The data is this sealed piece, which comes unasked: of a result to the control link of a
    /// client that waits for it, or of an input to its worker.
    #[n(5)]
    Push(#[n(0)] BlobId, #[n(1)] u32),
    /// A client has stored more of this input, so its worker should ask the mirrors about it.
    #[n(6)]
    Supplied(#[n(0)] BlobId),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Pull {
    #[n(0)]
    pub ticket: Ticket,
    /// The worker that the blob belongs to.
    #[n(1)]
    pub worker: Address,
    #[n(2)]
    pub blob: BlobId,
    #[n(3)]
    pub pieces: Spans,
    #[n(4)]
    pub pass: Pass,
    /// Leads from the blob to what the pass signs, if that is the root of several blobs.
    #[n(5)]
    pub path: Option<Vec<BlobId>>,
}

/// Proves who asks for a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Pass {
    #[n(0)]
    pub key: KeyProof,
    /// Of the blobs' [root](crate::sequence::Sequence::root), and of any `user`.
    #[n(1)]
    pub signature: Signature,
    /// The blob's own worker has signed it, for another worker that reads with this user's rights.
    #[n(2)]
    pub user: Option<Address>,
}

/// Chosen by the asker, and repeated in every answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Ticket {
    #[n(0)]
    pub transfer: u64,
    #[n(1)]
    pub source: u32,
    #[n(2)]
    pub stamp: u64,
}

/// From a worker to a mirror, in a session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Order {
    #[n(0)]
    pub stamp: u64,
    #[n(1)]
    pub items: Vec<Item>,
    /// If set, the data is this piece of the first item.
    #[n(2)]
    pub piece: Option<u32>,
    /// The lists that the items name. Many blobs share one.
    #[n(3)]
    pub readers: Vec<Vec<Address>>,
    /// Asks which of the worker's blobs the mirror has, from this ID on.
    #[n(4)]
    pub list: Option<BlobId>,
    /// Another piece follows at once, so this order may wait for the next and share its sync.
    #[n(5)]
    pub more: bool,
    /// That of the last report that the worker had. Without it, nothing is dropped.
    #[n(6)]
    pub knows_of: Option<Moment>,
    /// The caller is a user, and the blobs are inputs that they leave for this worker.
    #[n(7)]
    pub left_for: Option<Address>,
    /// Each counts only if an item names its blob.
    #[n(8)]
    pub fetches: Option<Vec<Fetch>>,
    /// Asks for [`Report::digest`].
    #[n(9)]
    pub wants_digest: Option<bool>,
    /// Has the mirror read all the worker's blobs from its disk, once for each number.
    #[n(10)]
    pub reread: Option<u64>,
    /// The caller is a user, and the blobs are this worker's. See [`Item::supplier`].
    #[n(11)]
    pub supplies: Option<Address>,
    /// A finished result waits for room. Asks for [`Report::turn`].
    #[n(12)]
    pub need: Option<Need>,
}

/// In bytes on a mirror's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Need {
    /// What that result has yet to be promised by this mirror.
    #[n(0)]
    pub lacks: u64,
    /// What the worker could give up here, since no outcome names it.
    #[n(1)]
    pub holds: u64,
    /// What no quorum has of it. The least goes first. `None` unless it could fit on a quorum.
    #[n(2)]
    pub rank: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Turn {
    /// If all the other waiting workers gave way.
    #[n(0)]
    pub could_fit: bool,
    /// Whether the result that goes first needs room that this worker holds. `None` if that is its own,
    /// or could not fit here anyway.
    #[n(1)]
    pub give_way: Option<bool>,
}

/// Has a mirror pull these pieces from other mirrors.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Fetch {
    #[n(0)]
    pub blob: BlobId,
    #[n(1)]
    pub sources: Vec<Address>,
    #[n(2)]
    pub pieces: Spans,
    #[n(3)]
    pub urgency: Urgency,
}

/// In the order in which a mirror fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Urgency {
    /// A job waits for it.
    #[n(0)]
    Awaited,
    #[n(1)]
    Repair,
    /// A quorum has it already, so it is taken only where there is plenty of room.
    #[n(2)]
    Spare,
}

/// A point in one run of a mirror. An order to drop a blob counts only if the worker gave it after
/// a moment of this run by which all its orders to keep that blob had arrived. The relay can
/// therefore not delete a blob by repeating or delaying an order from when it was not needed there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Moment {
    /// Random at each start.
    #[n(0)]
    pub run: u64,
    /// How many orders to keep a blob it has taken since.
    #[n(1)]
    pub keeps: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Item {
    #[n(0)]
    pub blob: BlobId,
    /// Pieces in the whole blob.
    #[n(1)]
    pub count: u32,
    #[n(2)]
    pub retention: Retention,
    /// The [digest](Readers::digest) of those who may download it from now on. It changes nothing
    /// unless the order holds that list.
    #[n(3)]
    pub readers: Option<Hash>,
    /// A result may pass its worker's quota by so many pieces, which the inputs of open jobs hold.
    #[n(4)]
    pub overdraft: Option<u32>,
    /// Every member should have it. A mirror remembers that for as long as it has the blob.
    #[n(5)]
    pub wants_spare: Option<bool>,
    /// This user may store its pieces, and those in their tray count as stored.
    #[n(6)]
    pub supplier: Option<Address>,
    /// Has the mirror read its copy from the disk, once for each number.
    #[n(7)]
    pub reread: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Retention {
    #[n(0)]
    Keep,
    #[n(2)]
    Drop,
}

/// A mirror's answer to one or more orders. It has the latest of their stamps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Report {
    #[n(0)]
    pub stamp: u64,
    #[n(1)]
    pub holdings: Vec<Holding>,
    /// An order's `list`, and the IDs in order. Fewer than [`MAX_ORDER_ITEMS`] means the end.
    #[n(2)]
    pub listed: Option<(BlobId, Vec<BlobId>)>,
    #[n(3)]
    pub moment: Moment,
    /// An I/O error kept it from storing these, or from saying what it has of them.
    #[n(4)]
    pub failed: Vec<BlobId>,
    /// It has given up fetching these.
    #[n(5)]
    pub unfetched: Option<Vec<BlobId>>,
    /// The [`digest`] of the worker's blobs that it has whole, and that have readers.
    #[n(6)]
    pub digest: Option<Hash>,
    /// Only a mirror of an earlier release, which cannot be asked to read, leaves it out.
    #[n(7)]
    pub reread: Option<Reread>,
    #[n(8)]
    pub turn: Option<Turn>,
}

/// How the last [`Order::reread`] stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Reread {
    #[n(0)]
    pub number: u64,
    /// In pieces.
    #[n(1)]
    pub unread: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Holding {
    #[n(0)]
    pub blob: BlobId,
    /// What is synced.
    #[n(1)]
    pub pieces: Spans,
    /// There is no room for the rest.
    #[n(2)]
    pub full: bool,
    /// Repeats the item's, once those readers are stored.
    #[n(3)]
    pub readers: Option<Hash>,
    /// Repeats the item's, once `pieces` leaves out all that this read has found damaged.
    #[n(4)]
    pub reread: Option<u64>,
}

/// Who may download a blob, besides its worker. It is never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readers(Arc<[Address]>);

/// Half-open ranges of pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Spans(#[n(0)] pub Vec<(u32, u32)>);

/// Of blobs in the order of their IDs, each with its number of pieces.
pub fn digest(blobs: impl Iterator<Item = (BlobId, u32)>) -> Hash {
    Hash::of(&codec::encode(&Vec::from_iter(blobs)))
}

impl Message {
    pub fn head(&self) -> Bytes {
        Envelope::Bulk(codec::encode(self)).encode()
    }

    pub fn to(&self, route: Route, data: Bytes) -> LinkCommand {
        LinkCommand::Send(Datagram { to: vec![(route, self.head())], data })
    }
}

impl Item {
    pub fn new(blob: BlobId, count: u32, retention: Retention) -> Self {
        let (readers, overdraft, wants_spare, supplier, reread) = Default::default();
        Self { blob, count, retention, readers, overdraft, wants_spare, supplier, reread }
    }
}

impl Pass {
    pub fn new(identity: &Identity, blob: BlobId) -> Self {
        Self::for_user(identity, blob, None)
    }

    pub fn for_user(identity: &Identity, blob: BlobId, user: Option<Address>) -> Self {
        let signature = identity.sign(Label::Read, &Self::signed(blob, user));
        Self { key: identity.proof(), signature, user }
    }

    /// Returns its signer.
    pub fn verify(&self, blob: BlobId) -> Option<Address> {
        let signed = Self::signed(blob, self.user);
        self.key.verify(Label::Read, &signed, &self.signature).ok().map(|()| self.key.address())
    }

    fn signed(blob: BlobId, user: Option<Address>) -> Vec<u8> {
        blob.0.into_iter().chain(user.into_iter().flat_map(|user| user.0)).collect()
    }
}

impl Readers {
    /// `None` if there are none. Any beyond [`MAX_READERS`] are left out.
    pub fn new(list: &[Address]) -> Option<Self> {
        (!list.is_empty()).then(|| Self(list[..list.len().min(MAX_READERS)].into()))
    }

    pub fn list(&self) -> &[Address] {
        &self.0
    }

    pub fn digest(&self) -> Hash {
        Hash::of(&codec::encode(&self.list()))
    }
}

impl Spans {
    pub fn of(pieces: &Pieces) -> Self {
        Self(pieces.iter().take(MAX_SPANS).map(|range| (range.start, range.end)).collect())
    }

    /// Leaves out what is empty, backwards or beyond any blob.
    pub fn pieces(&self) -> Pieces {
        let ranges = self.0.iter().take(MAX_SPANS).map(|&(start, end)| start..end.min(MAX_PIECES));
        ranges.filter(|range| !range.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_damaged_pull_is_refused_or_within_bounds(
            spans: Vec<(u32, u32)>,
            damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..3),
        ) {
            let ticket = Ticket { transfer: 1, source: 2, stamp: 3 };
            let (worker, blob) = Default::default();
            let pass = Pass::new(&Identity::from_seed(sealrun_protocol::Secret([1; 32])), blob);
            let pull = Message::Pull(Pull { ticket, worker, blob, pieces: Spans(spans), pass, path: None });
            let mut bytes = codec::encode(&pull);
            prop_assert_eq!(codec::decode(&bytes), Ok(pull));
            for (at, byte) in damage {
                *at.get_mut(&mut bytes) = byte;
            }
            if let Ok(Message::Pull(pull)) = codec::decode(&bytes) {
                prop_assert!(pull.pieces.pieces().iter().all(|range| range.end <= MAX_PIECES));
            }
        }
    }
}
