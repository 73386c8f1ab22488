//! How a log passes from one set of mirrors to the next, with or without its worker.
//!
//! ```text
//! proposer           old members          new members
//!   Seal         ->
//!                <-  Promise
//!   Fill         ----------------------->
//!                <-----------------------  Receipt
//!   Sign         ->
//!                <-  Consent
//!   Learn        ->                    ->
//! ```
//! That is single-decree Paxos on the next set. `sealrun-handover` has its two machines.

mod chain;
mod set;

pub use chain::{Chain, Consent, Handover, Offer, Receipt};
pub use set::{MAX_SEATS, Set, SetId};

use crate::{Address, mirror::Position};
use minicbor::{Decode, Encode};

/// The number by which a mirror names its latest doubt of its store, or 0 if it never had one. It
/// changes whenever the mirror may have forgotten something.
pub type Boot = u64;

/// One attempt to hand a set over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Ballot {
    #[n(0)]
    pub round: u64,
    /// Random, so that a restored proposer does not use a ballot twice.
    #[n(1)]
    pub nonce: u64,
}

/// The newest set that a mirror knows of a log. Its word counts only in that set, and only until
/// it is sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Tenure {
    #[n(0)]
    pub set: SetId,
    /// The highest ballot that it has promised.
    #[n(1)]
    pub sealed: Option<Ballot>,
    /// How many follow the last set that the worker signed.
    #[n(2)]
    pub handovers: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Request {
    /// Answered by [`Reply::Chain`], if the mirror has one.
    #[n(0)]
    Ask,
    /// Anybody may send it, since a chain proves itself. The rest come only from the worker, or
    /// from a member of the chain's newest set.
    #[n(1)]
    Learn(#[n(0)] Chain),
    /// Ends the chain's newest set for good.
    #[n(2)]
    Seal(#[n(0)] Chain, #[n(1)] Ballot),
    /// Makes the mirror fit for the set that follows the chain's newest.
    #[n(3)]
    Fill(#[n(0)] Chain, #[n(1)] Ballot, #[n(2)] Fill),
    #[n(4)]
    Sign(#[n(0)] SetId, #[n(1)] Ballot, #[n(2)] Offer),
}

/// What a new member must have synced before it gives a receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Fill {
    /// A log that is no worse than one that ends here.
    #[n(0)]
    pub last: Position,
    /// A term that is no lower.
    #[n(1)]
    pub term: u64,
    /// The sealed members from which it copies that log, and all their results and left items. A
    /// leader names none, because it sends the log itself and has read the items.
    #[n(2)]
    pub sources: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Reply {
    /// It also answers any request about an earlier set.
    #[n(0)]
    Chain(#[n(0)] Chain),
    #[n(1)]
    Learnt(#[n(0)] SetId),
    #[n(2)]
    Promise(#[n(0)] Ballot, #[n(1)] Promise),
    #[n(3)]
    Receipt(#[n(0)] Ballot, #[n(1)] Receipt),
    #[n(4)]
    Consent(#[n(0)] Ballot, #[n(1)] Boot, #[n(2)] Consent),
    /// The first ballot was refused for the second.
    #[n(5)]
    Outbid(#[n(0)] Ballot, #[n(1)] Ballot),
    /// A fill is under way, so ask again.
    #[n(6)]
    Busy,
    /// Nothing was done.
    #[n(7)]
    Refused,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Promise {
    #[n(0)]
    pub holding: Holding,
    /// The last offer that it signed for this set.
    #[n(1)]
    pub signed: Option<(Ballot, Offer)>,
}

/// What a mirror has of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Holding {
    #[n(0)]
    pub boot: Boot,
    /// The default if it is lost: it has no entries, or has dropped them and is not yet refilled.
    #[n(1)]
    pub last: Position,
    #[n(2)]
    pub term: u64,
    /// Its store is known to have gone back since this log was last level.
    #[n(3)]
    pub is_restored: bool,
}

impl Ballot {
    pub fn above(highest: Option<Self>, nonce: u64) -> Self {
        Self { round: highest.map_or(0, |it| it.round).saturating_add(1), nonce }
    }
}

impl Tenure {
    pub fn is_open_in(self, set: SetId) -> bool {
        self.set == set && self.sealed.is_none()
    }
}

impl Request {
    /// A mirror learns it before it does anything else.
    pub fn chain(&self) -> Option<&Chain> {
        match self {
            Self::Learn(chain) | Self::Seal(chain, _) | Self::Fill(chain, ..) => Some(chain),
            Self::Ask | Self::Sign(..) => None,
        }
    }
}

impl Holding {
    pub fn is_lost(&self) -> bool {
        self.last.seq == 0
    }

    pub fn meets(&self, fill: &Fill) -> bool {
        let (ours, wanted) = (self.last, fill.last);
        let has_log = ours == wanted || (ours.term, ours.seq) > (wanted.term, wanted.seq);
        has_log && self.term >= fill.term && !self.is_lost()
    }
}
