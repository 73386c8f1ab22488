//! What mirrors ask and tell each other for a handover. It travels in a [survey's](crate::survey)
//! signed message.

use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Hash,
    handover::{Chain, Fill, Holding, Reply, Request, SetId, Tenure},
    left::Item,
    mirror::Position,
};
use std::time::Duration;

#[derive(Clone, Debug, Encode, Decode)]
pub struct Message {
    #[n(0)]
    pub worker: Address,
    /// An answer repeats its question's.
    #[n(1)]
    pub nonce: u64,
    #[n(2)]
    pub body: Body,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Body {
    #[n(0)]
    Ask(#[n(0)] Ask),
    #[n(1)]
    Tell(#[n(0)] Tell),
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Ask {
    #[n(0)]
    Status(#[n(0)] Chain),
    /// Has the bulk copied while nothing is sealed. Answered by [`Tell::Ready`].
    #[n(1)]
    Prepare(#[n(0)] Chain, #[n(1)] Preparation, #[n(2)] Terms),
    #[n(2)]
    Request(#[n(0)] Request, #[n(1)] Terms),
    /// A fill's, to a member of this set.
    #[n(3)]
    Read(#[n(0)] SetId, #[n(1)] Topic),
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Preparation {
    #[n(0)]
    pub fill: Fill,
    /// If the move is only for balance, the bytes that it would bring.
    #[n(1)]
    pub optional_bytes: Option<u64>,
}

/// What a mirror that proposes adds to its requests.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Terms {
    /// The small results of earlier entries may stay where they are, since no mirror leaves.
    #[n(0)]
    pub results_from: u64,
    /// Who is charged for the worker, which is not there to log in.
    #[n(1)]
    pub institute: Option<String>,
    /// The members that it will offer, unless another set has been signed for.
    #[n(2)]
    pub target: Option<Vec<Address>>,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Topic {
    /// With whether entries that an earlier release left unsigned will do.
    #[n(0)]
    Extent(#[n(0)] bool),
    /// From this entry on. The asker has the results of the entries from the second number on.
    #[n(1)]
    Entries(#[n(0)] u64, #[n(1)] u64),
    /// These entries, with their small results.
    #[n(2)]
    Results(#[n(0)] Vec<u64>),
    /// The IDs of the left items after this one. Only a sealed member answers.
    #[n(3)]
    ItemIds(#[n(0)] Option<Hash>),
    #[n(4)]
    Items(#[n(0)] Vec<Hash>),
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Tell {
    /// Any question may get a later chain, or a refusal.
    #[n(0)]
    Reply(#[n(0)] Box<Reply>),
    #[n(1)]
    Status(#[n(0)] Status),
    #[n(2)]
    Ready,
    #[n(3)]
    Extent(#[n(0)] Extent),
    /// How many of the entries were tried, and their parcels.
    #[n(4)]
    Parcels(#[n(0)] u32, #[cbor(n(1), with = "minicbor::bytes")] Vec<u8>),
    /// In order, with whether they are the last.
    #[n(5)]
    ItemIds(#[n(0)] Vec<Hash>, #[n(1)] bool),
    /// How many of the IDs were tried, and each item with the milliseconds that it has left.
    #[n(6)]
    Items(#[n(0)] u32, #[n(1)] Vec<(Item, u64)>),
}

/// How one log stands on one mirror.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Status {
    #[n(0)]
    pub tenure: Tenure,
    #[n(1)]
    pub holding: Holding,
    /// It has rebooted, or was restored, since the log was last shown to be current.
    #[n(2)]
    pub doubts: bool,
    /// Since the worker last called, if it has since the mirror started.
    #[n(3)]
    pub silent_for: Option<Duration>,
    #[n(4)]
    pub running_for: Duration,
    /// Its host has dropped the log, and does not want it made again.
    #[n(5)]
    pub is_wiped: bool,
    #[n(6)]
    pub is_proposing: bool,
    /// Every entry that the log needs is signed, so another mirror can copy it.
    #[n(7)]
    pub can_be_copied: bool,
    /// The log's policy names a later set than the chain does.
    #[n(8)]
    pub is_superseded: bool,
    /// The host may have given its node up, and the worker begun another history without it.
    #[n(9)]
    pub may_be_forgotten: bool,
    #[n(10)]
    pub load: Load,
}

/// What a fill would have to bring to a mirror, and whether that fits. All in bytes.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Load {
    #[n(0)]
    pub log: u64,
    #[n(1)]
    pub items: u64,
    #[n(2)]
    pub room: u64,
    /// Of the left items' IDs.
    #[n(3)]
    pub items_digest: Hash,
    /// Of the log and the blobs.
    #[n(4)]
    pub held: Option<u64>,
}

/// The part of a log that can be copied.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Extent {
    #[n(0)]
    pub first_seq: u64,
    #[n(1)]
    pub last: Position,
    /// The newest, as signed. It shows that the log needs no earlier entry.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub policy: Vec<u8>,
}

impl Message {
    pub fn ask(worker: Address, nonce: u64, ask: Ask) -> Self {
        Self { worker, nonce, body: Body::Ask(ask) }
    }
}

impl Ask {
    pub fn learn(chain: Chain) -> Self {
        Self::Request(Request::Learn(chain), Terms::default())
    }

    pub fn chain(&self) -> Option<&Chain> {
        match self {
            Self::Status(chain) | Self::Prepare(chain, ..) => Some(chain),
            Self::Request(request, _) => request.chain(),
            Self::Read(..) => None,
        }
    }
}

impl From<Reply> for Tell {
    fn from(reply: Reply) -> Self {
        Self::Reply(reply.into())
    }
}
