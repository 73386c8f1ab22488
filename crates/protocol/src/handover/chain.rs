//! The signatures that lead from a set that the worker signed to the newest.
//!
//! Each covers a fixed list of values, so none of these types ever gains a field.

use super::{Ballot, Boot, Set, SetId};
use crate::{Address, Identity, KeyProof, Label, Signature, codec};
use minicbor::{Decode, Encode};

/// So that a chain fits in a datagram. That is some 150 moves since the worker last ran.
const MAX_CHAIN_BYTES: usize = 128 << 10;

/// Decoding checks nothing. Call [`Self::is_genuine`] on one that was received.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Chain {
    #[n(0)]
    worker: KeyProof,
    /// The last set that the worker knew to be decided.
    #[n(1)]
    anchor: Set,
    #[n(2)]
    signature: Signature,
    /// The last, and each earlier one that changed the seats or the root.
    #[n(3)]
    handovers: Vec<Handover>,
}

/// The decision that a set is followed by this one.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Handover {
    #[n(0)]
    pub ballot: Ballot,
    #[n(1)]
    pub set: Set,
    /// See [`Offer::endorsement`].
    #[n(2)]
    pub endorsement: Option<Signature>,
    #[n(3)]
    pub consents: Vec<Consent>,
}

/// A set that is ready to follow another.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Offer {
    #[n(0)]
    pub set: Set,
    /// From a majority of it.
    #[n(1)]
    pub receipts: Vec<Receipt>,
    /// The worker's signature, with which any set may follow.
    #[n(2)]
    pub endorsement: Option<Signature>,
}

/// A new member's word that it has been filled from a sealed set.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Receipt {
    #[n(0)]
    pub mirror: KeyProof,
    #[n(1)]
    pub boot: Boot,
    #[n(2)]
    signature: Signature,
}

/// An old member's signature of the next set, under one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Consent {
    #[n(0)]
    pub mirror: KeyProof,
    #[n(1)]
    signature: Signature,
}

impl Chain {
    pub fn new(worker: &Identity, anchor: Set) -> Self {
        let signature = worker.sign(Label::Anchor, &codec::encode(&anchor));
        Self { worker: worker.proof(), anchor, signature, handovers: Vec::new() }
    }

    pub fn worker(&self) -> Address {
        self.worker.address()
    }

    /// With which the log's entries are checked.
    pub fn key(&self) -> &KeyProof {
        &self.worker
    }

    pub fn newest(&self) -> &Set {
        self.handovers.last().map_or(&self.anchor, |handover| &handover.set)
    }

    /// Oldest first.
    pub fn sets(&self) -> impl DoubleEndedIterator<Item = &Set> + Clone {
        [&self.anchor].into_iter().chain(self.handovers.iter().map(|handover| &handover.set))
    }

    pub fn handovers(&self) -> u32 {
        self.handovers.len() as u32
    }

    /// Whether it ends in a later set, or reaches the same one by a shorter way.
    pub fn replaces(&self, other: &Self) -> bool {
        self.overrides(other.newest())
            || self.newest().id == other.newest().id && self.handovers() < other.handovers()
    }

    /// The relay's mirrors can sign for an offer that the worker once made and that lost. So a lab's
    /// set gives way only to a chain that passes through it, or that the worker began later.
    pub fn overrides(&self, set: &Set) -> bool {
        let descends = || self.sets().any(|it| it.id.root == set.id.root);
        self.newest().id > set.id && (!set.is_labs() || self.anchor.id > set.id || descends())
    }

    /// Mirrors begin no handover of such a log. Its worker's next start shortens the chain.
    pub fn is_full(&self) -> bool {
        codec::encoded_len(self) > MAX_CHAIN_BYTES
    }

    pub fn is_genuine(&self, worker: Address) -> bool {
        let follows = |(old, handover): (&Set, &Handover)| {
            let Handover { ballot, set, endorsement, consents } = handover;
            // The handovers that were left out changed only the number.
            let number = old.id.number.max(set.id.number.saturating_sub(1));
            let old = &Set { id: SetId { number, ..old.id }, ..old.clone() };
            let has_signed = |member| {
                let consent = consents.iter().find(|it| it.mirror.address() == member);
                consent.is_some_and(|it| it.is_for(worker, old, *ballot, set))
            };
            consents.len() <= old.seats.len()
                && self.allows(old, set, endorsement.as_ref())
                && old.has_majority(has_signed)
        };
        let anchor = codec::encode(&self.anchor);
        self.worker() == worker
            && self.worker.verify(Label::Anchor, &anchor, &self.signature).is_ok()
            && self.sets().zip(&self.handovers).all(follows)
    }

    /// Whether it may follow the newest set. Whether its newcomers are the relay's is not checked.
    pub fn admits(&self, offer: &Offer) -> bool {
        let Offer { set, receipts, endorsement } = offer;
        let receipt = |member| receipts.iter().find(|it| it.mirror.address() == member);
        receipts.len() <= set.seats.len()
            && self.allows(self.newest(), set, endorsement.as_ref())
            && set.has_majority(|member| receipt(member).is_some())
            && set.boots.iter().all(|&(at, boot)| receipt(at).is_some_and(|it| it.boot == boot))
            && receipts.iter().all(|it| it.is_for(self))
    }

    /// With a handover of its newest set.
    pub fn extended(mut self, handover: Handover) -> Self {
        let mut latest = self.sets().rev().map(|set| (set.id.root, &set.seats));
        let changed_nothing = latest.next() == latest.next();
        drop(latest);
        self.handovers.pop_if(|_| changed_nothing);
        self.handovers.push(handover);
        self
    }

    fn allows(&self, old: &Set, next: &Set, endorsement: Option<&Signature>) -> bool {
        let is_signed = |by| self.worker.verify(Label::Offer, &codec::encode(next), by).is_ok();
        next.is_well_formed()
            && next.id > old.id
            && endorsement.map_or_else(|| old.may_become(next), is_signed)
    }
}

impl Offer {
    pub fn endorse(&mut self, worker: &Identity) {
        self.endorsement = Some(worker.sign(Label::Offer, &codec::encode(&self.set)));
    }
}

impl Receipt {
    /// For a fill from the chain's newest set.
    pub fn new(mirror: &Identity, chain: &Chain, boot: Boot) -> Self {
        let signature = mirror.sign(Label::Filled, &Self::signed(chain, boot));
        Self { mirror: mirror.proof(), boot, signature }
    }

    pub fn is_for(&self, chain: &Chain) -> bool {
        self.mirror.verify(Label::Filled, &Self::signed(chain, self.boot), &self.signature).is_ok()
    }

    fn signed(chain: &Chain, boot: Boot) -> Vec<u8> {
        codec::encode(&(chain.worker(), chain.newest().id, boot))
    }
}

impl Consent {
    pub fn new(mirror: &Identity, chain: &Chain, ballot: Ballot, next: &Set) -> Self {
        let signed = Self::signed(chain.worker(), chain.newest(), ballot, next);
        Self { mirror: mirror.proof(), signature: mirror.sign(Label::Handover, &signed) }
    }

    pub fn is_for(&self, worker: Address, old: &Set, ballot: Ballot, next: &Set) -> bool {
        let signed = Self::signed(worker, old, ballot, next);
        self.mirror.verify(Label::Handover, &signed, &self.signature).is_ok()
    }

    fn signed(worker: Address, old: &Set, ballot: Ballot, next: &Set) -> Vec<u8> {
        codec::encode(&(worker, old.id.root, Vec::from_iter(old.addresses()), ballot, next))
    }
}
