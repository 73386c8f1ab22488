//! What mirrors ask and tell each other about their copies. Each message is signed by its sender,
//! and names its recipient.

use minicbor::{Decode, Encode, bytes::ByteVec};
use sealrun_protocol::{
    Address, BlobId, Envelope, Hash, Identity, KeyProof, Label, Signature, codec,
    handover::SetId,
    left::Item,
    policy::Version,
    route::{Datagram, Route},
};
use sealrun_transfer::wire::Spans;

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Message {
    #[n(0)]
    Ask(#[n(0)] Ask),
    /// With the question's worker and nonce.
    #[n(1)]
    Tell(#[n(0)] Address, #[n(1)] u64, #[n(2)] Answer),
    #[n(2)]
    Handover(#[n(0)] Box<crate::handover::Message>),
    #[n(3)]
    Mark(#[n(0)] crate::machine::MarkMessage),
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Ask {
    #[n(0)]
    pub worker: Address,
    #[n(1)]
    pub nonce: u64,
    /// Of the asker's policy.
    #[n(2)]
    pub version: Version,
    #[n(3)]
    pub topic: Topic,
    /// The newest that the asker knows.
    #[n(4)]
    pub set: Option<SetId>,
    /// The asker is about to drop its copy. Each new number has the worker's data read from the disk.
    #[n(5)]
    pub reread: Option<u64>,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Topic {
    /// Of all that the pages would list, and of which small results are withheld.
    #[n(0)]
    Digest,
    /// The holdings after this one.
    #[n(1)]
    Page(#[n(0)] Option<Name>),
    #[n(2)]
    Items(#[n(0)] Vec<Hash>),
    /// The entries from this one on whose small results are withheld.
    #[n(3)]
    Lacking(#[n(0)] u64),
    /// These entries, with their small results.
    #[n(4)]
    Results(#[n(0)] Vec<u64>),
    /// How many of these blobs have tombstones, which the asker may have missed.
    #[n(5)]
    Deleted(#[n(0)] Vec<BlobId>),
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Answer {
    /// It has no log of that worker, or may not serve the asker.
    #[n(0)]
    Nothing,
    /// The worker no longer relies on the asker.
    #[n(1)]
    Moved,
    /// With the pieces and records that [`Ask::reread`] has yet to reach, if there are any.
    #[n(2)]
    Digest(#[n(0)] Hash, #[n(1)] Option<u32>),
    #[n(3)]
    Page(#[n(0)] Page),
    /// How many of the IDs were tried, and each item with the milliseconds that it has left.
    #[n(4)]
    Items(#[n(0)] u32, #[n(1)] Vec<(Item, u64)>),
    /// With the entry from which to go on, if there are more. An earlier release gives no details.
    #[n(5)]
    Lacking(#[n(0)] Vec<u64>, #[n(1)] Option<u64>, #[n(2)] Option<Details>),
    /// How many of the entries were tried, and their parcels.
    #[n(6)]
    Results(#[n(0)] u32, #[cbor(n(1), with = "minicbor::bytes")] Vec<u8>),
    #[n(7)]
    Deleted(#[n(0)] u64),
}

/// Just which small results a log lacks.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Details {
    #[n(0)]
    pub first_seq: u64,
    #[n(1)]
    pub last: Version,
    /// For each entry in the list, its term and a bit for each result that is withheld.
    #[n(2)]
    pub entries: Vec<(u64, ByteVec)>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Page {
    /// In the order of their names.
    #[n(0)]
    pub holdings: Vec<Holding>,
    #[n(1)]
    pub is_last: bool,
    /// The bytes of blobs that the worker could still store there.
    #[n(2)]
    pub room: u64,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Holding {
    #[n(0)]
    pub name: Name,
    /// Pieces in the whole blob.
    #[n(1)]
    pub count: u32,
    #[n(2)]
    pub is_whole: bool,
    #[n(3)]
    pub readers: Vec<Address>,
    /// Every member should have it.
    #[n(4)]
    pub wants_spare: bool,
    /// What it has of a blob that is not whole.
    #[n(5)]
    pub pieces: Option<Spans>,
    /// Some copy was whole once, so this is no upload that has yet to end.
    #[n(6)]
    pub was_whole: Option<bool>,
}

/// Items come first, since a mirror takes a left input only once it has an item that names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub enum Name {
    #[n(0)]
    Item(#[n(0)] Hash),
    /// Of this worker or tray.
    #[n(1)]
    Blob(#[n(0)] Address, #[n(1)] BlobId),
}

impl Message {
    /// The data is the message `[KeyProof, signature]`, and then the signed `[recipient, message]`.
    pub fn to(&self, recipient: Address, sender: &Identity) -> Datagram {
        let body = codec::encode(&(recipient, self));
        let seal = (sender.proof(), sender.sign(Label::Survey, &Hash::of(&body).0));
        let to = vec![(Route::control(recipient), Envelope::Copies.encode())];
        Datagram { to, data: [codec::encode(&seal), body].concat().into() }
    }

    /// Also returns its sender.
    pub fn open(data: &[u8], own: Address) -> Option<(Address, Self)> {
        let ((key, signature), body) = codec::decode_prefix::<(KeyProof, Signature)>(data).ok()?;
        key.verify(Label::Survey, &Hash::of(body).0, &signature).ok()?;
        let (recipient, message): (Address, _) = codec::decode(body).ok()?;
        (recipient == own).then(|| (key.address(), message))
    }
}

impl Holding {
    pub fn whole(name: Name, count: u32) -> Self {
        let (readers, wants_spare, pieces, was_whole) = Default::default();
        Self { name, count, is_whole: true, readers, wants_spare, pieces, was_whole }
    }
}

impl Topic {
    /// Whether its answer holds sealed data, and not only a list of it.
    pub fn is_data(&self) -> bool {
        matches!(self, Self::Items(_) | Self::Results(_))
    }
}
