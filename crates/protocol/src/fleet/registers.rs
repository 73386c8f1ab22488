//! What a fleet's parties and a mirror say to each other, and what mirrors do. They need no
//! session, since all of it is signed or a hint.
//!
//! A register is one value under the address of a key. A fleet's holds its bulletins. A ticket's
//! holds its first use, for a coordinator that is off.

use super::Bulletin;
use crate::{Address, Hash, Identity, KeyProof, Label, Signature};
use minicbor::{Decode, Encode};

/// Of one bulletin.
pub const MAX_BULLETIN_BYTES: usize = 192 * 1024;
/// In one answer, so that it fits in a datagram beside a bulletin.
pub const MAX_SUCCESSIONS: usize = 128;
/// Of a fleet's bulletins that a mirror keeps side by side, none replacing the others.
pub const MAX_COPIES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Query {
    #[n(0)]
    pub fleet: Address,
    /// Tried first.
    #[n(1)]
    pub put: Option<Put>,
    /// Bulletins that need not be sent.
    #[n(2)]
    pub known: Vec<Hash>,
    #[n(3)]
    pub successors_of: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Put {
    #[n(0)]
    Bulletin(#[n(0)] Bulletin),
    #[n(1)]
    Succession(#[n(0)] Succession),
}

/// A mirror's answer, sent once all of it is synced. It is repeated for each bulletin that is sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Registers {
    /// Of the bulletins that the mirror holds.
    #[n(0)]
    pub digests: Vec<Hash>,
    #[n(1)]
    pub bulletin: Option<Bulletin>,
    #[n(2)]
    pub successions: Vec<Value>,
    /// Its disk is not new or restored, or has read every other mirror since.
    #[n(3)]
    pub has_vote: bool,
}

/// How one mirror reads another's registers.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Exchange {
    #[n(0)]
    Poll {
        /// The asker.
        #[n(0)]
        mirror: Address,
        #[n(1)]
        nonce: u64,
        #[n(2)]
        cursor: Cursor,
    },
    /// The data is a list of [`Value`]s.
    #[n(1)]
    Page {
        #[n(0)]
        nonce: u64,
        #[n(1)]
        cursor: Cursor,
        #[n(2)]
        is_last: bool,
        #[n(3)]
        has_vote: bool,
        /// The sender has seen the asker's node join the cluster, with the disk that it has now.
        #[n(4)]
        saw_it_join: Option<bool>,
    },
}

/// A place among a mirror's changes. It holds for one run of that mirror.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Cursor {
    #[n(0)]
    pub run: u64,
    #[n(1)]
    pub next: u64,
    /// Among the batches of claims.
    #[n(2)]
    pub batches: u64,
}

/// What a register holds. Each kind proves itself, so a mirror need not trust its peers.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Value {
    #[n(0)]
    Bulletin(#[n(0)] Bulletin),
    /// With the time at which the mirror got it.
    #[n(1)]
    Succession(#[n(0)] u64, #[n(1)] Succession),
    /// Likewise, where a release up to 0.4.0 had found a majority for it. Last comes the time by
    /// which that majority had it, if that was recorded.
    #[n(2)]
    Chosen(#[n(0)] u64, #[n(1)] Succession, #[n(2)] Option<u64>),
    #[n(3)]
    Claims(#[n(0)] crate::old_claims::Batch),
}

/// One key hands its place in a fleet to another. Both sign, or anyone could name a colleague's
/// address, and have that revoked along with their own.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Succession(
    #[n(0)] [(KeyProof, Signature); 2],
    /// A worker's word that it has never run.
    #[n(1)]
    Option<Signature>,
);

impl Put {
    pub fn bulletin(&self) -> Option<&Bulletin> {
        if let Self::Bulletin(bulletin) = self { Some(bulletin) } else { None }
    }
}

impl Value {
    pub fn succession(&self) -> Option<&Succession> {
        if let Self::Succession(_, it) | Self::Chosen(_, it, _) = self { Some(it) } else { None }
    }

    /// The address of its register.
    pub fn key(&self) -> Option<Address> {
        match self {
            Self::Bulletin(bulletin) => bulletin.fleet(),
            Self::Succession(_, it) | Self::Chosen(_, it, _) => Some(it.from()),
            Self::Claims(_) => None,
        }
    }
}

impl Succession {
    pub fn new(from: &Identity, to: &Identity) -> Self {
        let signed = [from.address().0, to.address().0].concat();
        Self([from, to].map(|key| (key.proof(), key.sign(Label::Succession, &signed))), None)
    }

    /// For a worker that has never run, and whose keys the coordinator therefore need not await.
    pub fn to_new_worker(from: &Identity, to: &Identity) -> Self {
        Self(Self::new(from, to).0, Some(to.sign(Label::NewWorker, &from.address().0)))
    }

    pub fn is_to_new_worker(&self) -> bool {
        self.1.is_some_and(|by| self.0[1].0.verify(Label::NewWorker, &self.from().0, &by).is_ok())
    }

    pub fn from(&self) -> Address {
        self.0[0].0.address()
    }

    pub fn to(&self) -> Address {
        self.0[1].0.address()
    }

    pub fn is_genuine(&self) -> bool {
        let signed = [self.from().0, self.to().0].concat();
        self.0.iter().all(|(key, by)| key.verify(Label::Succession, &signed, by).is_ok())
    }
}
