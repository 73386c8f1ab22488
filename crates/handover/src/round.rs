//! One ballot: it seals a set, has the next one filled, and collects the signatures.

use sealrun_protocol::{
    Address, Identity,
    handover::{
        Ballot, Chain, Consent, Fill, Handover, Offer, Promise, Receipt, Reply, Request, Set,
        SetId, Tenure,
    },
    mirror::Position,
    policy::Seat,
};
use std::{collections::BTreeMap, sync::Arc};

/// What a proposer fixes before it seals. If any of it must change, a new round begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Its newest set is to be handed over.
    pub chain: Chain,
    /// A quorum of that set, each of which must promise and sign. A mirror names every member that
    /// is not lost, and those must be a majority.
    pub voters: Vec<Address>,
    /// The set to offer, unless a voter has signed for another.
    pub seats: Vec<Seat>,
}

/// Its owner sends [`Self::requests`] until they are answered, and acts on [`Self::progress`].
pub struct Round {
    plan: Plan,
    ballot: Ballot,
    id: SetId,
    /// Set if the worker is the proposer.
    worker: Option<Arc<Identity>>,
    promises: BTreeMap<Address, Promise>,
    fill: Option<Fill>,
    receipts: BTreeMap<Address, Receipt>,
    offer: Option<Offer>,
    consents: BTreeMap<Address, Consent>,
    /// The highest ballot that was seen, once this one cannot finish.
    failure: Option<Ballot>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    Sealing,
    /// It waits for [`Round::fill`]. This is the least that the promises call for.
    Sealed(Fill),
    /// It goes on once every new member has given a receipt, or at [`Round::offer`].
    Filling,
    Signing,
    Decided(Handover),
    /// It was outbid, or a voter was lost or rebooted. The next ballot must be above this one.
    Failed(Ballot),
}

impl Round {
    pub fn of_member(plan: Plan, ballot: Ballot) -> Self {
        Self {
            id: plan.chain.newest().id.next(ballot.nonce),
            plan,
            ballot,
            worker: None,
            promises: BTreeMap::new(),
            fill: None,
            receipts: BTreeMap::new(),
            offer: None,
            consents: BTreeMap::new(),
            failure: None,
        }
    }

    /// The worker endorses whatever it offers. Its own set gets this ID and names no boots, since it
    /// ends its members' doubts by its own rules.
    pub fn of_worker(plan: Plan, ballot: Ballot, id: SetId, worker: Arc<Identity>) -> Self {
        Self { id, worker: Some(worker), ..Self::of_member(plan, ballot) }
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    pub fn progress(&self) -> Progress {
        let voters = self.plan.voters.len();
        match (self.failure, &self.offer) {
            (Some(highest), _) => Progress::Failed(highest),
            _ if self.promises.len() < voters => Progress::Sealing,
            (_, None) if self.fill.is_none() => Progress::Sealed(self.least_fill()),
            (_, None) => Progress::Filling,
            _ if self.consents.len() < voters => Progress::Signing,
            (_, Some(offer)) => Progress::Decided(Handover {
                ballot: self.ballot,
                set: offer.set.clone(),
                endorsement: offer.endorsement,
                consents: self.consents.values().cloned().collect(),
            }),
        }
    }

    /// All that is unanswered. Any of it may be repeated.
    pub fn requests(&self) -> Vec<(Address, Request)> {
        let (Plan { chain, voters, seats }, ballot) = (&self.plan, self.ballot);
        match (self.progress(), &self.fill, &self.offer) {
            (Progress::Sealing, ..) => {
                unanswered(voters, &self.promises, Request::Seal(chain.clone(), ballot))
            }
            (Progress::Filling, Some(fill), _) => {
                let request = Request::Fill(chain.clone(), ballot, fill.clone());
                unanswered(seats.iter().map(|seat| &seat.0), &self.receipts, request)
            }
            (Progress::Signing, _, Some(offer)) => {
                let request = Request::Sign(chain.newest().id, ballot, offer.clone());
                unanswered(voters, &self.consents, request)
            }
            _ => Vec::new(),
        }
    }

    /// The reply must be known to come from that mirror. A later chain is for the owner to learn.
    pub fn handle_reply(&mut self, from: Address, reply: &Reply) {
        match reply {
            Reply::Promise(ballot, promise) if *ballot == self.ballot => {
                self.handle_promise(from, promise);
            }
            Reply::Receipt(ballot, receipt) if *ballot == self.ballot => {
                self.handle_receipt(from, receipt);
            }
            Reply::Consent(ballot, boot, consent) if *ballot == self.ballot => {
                let (Some(promise), Some(offer)) = (self.promises.get(&from), &self.offer) else {
                    return;
                };
                let (worker, old) = (self.plan.chain.worker(), self.plan.chain.newest());
                if *boot != promise.holding.boot {
                    // It may have forgotten its promise, and signed for another since.
                    self.fail(self.ballot);
                } else if consent.mirror.address() == from
                    && consent.is_for(worker, old, self.ballot, &offer.set)
                {
                    self.consents.insert(from, consent.clone());
                }
            }
            Reply::Outbid(ballot, higher) if *ballot == self.ballot => self.fail(*higher),
            _ => {}
        }
    }

    /// Whether a voter now lacks the seal or the entries that it promised. No fill could then end.
    pub fn has_gone_back(&self, voter: Address, tenure: Option<Tenure>, last: Position) -> bool {
        let sealed = (self.plan.chain.newest().id, Some(self.ballot));
        self.promises.get(&voter).is_some_and(|promise| {
            tenure.is_none_or(|it| (it.set, it.sealed) < sealed) || last < promise.holding.last
        })
    }

    /// Follows [`Progress::Sealed`].
    pub fn fill(&mut self, fill: Fill) {
        debug_assert!(matches!(self.progress(), Progress::Sealed(_)));
        self.fill = Some(fill);
    }

    /// Goes on without the receipts that are missing, if a majority has given one.
    pub fn offer(&mut self) {
        let old = self.plan.chain.newest();
        let has_forgotten = |it| self.promises.get(&it).is_none_or(|it| it.holding.is_restored);
        let boots = self.receipts.iter().map(|(&member, receipt)| (member, receipt.boot));
        let set = Set {
            id: self.id,
            seats: self.plan.seats.clone(),
            boots: boots.filter(|_| self.worker.is_none()).collect(),
            gap: if old.has_majority(has_forgotten) { Some(self.id) } else { old.gap },
        };
        if self.offer.is_none() && set.has_majority(|it| self.receipts.contains_key(&it)) {
            let receipts = self.receipts.values().cloned().collect();
            self.put(Offer { set, receipts, endorsement: None });
        }
    }

    fn handle_promise(&mut self, from: Address, promise: &Promise) {
        if !self.plan.voters.contains(&from) || self.promises.contains_key(&from) {
            return;
        } else if promise.holding.is_lost() {
            return self.fail(self.ballot);
        }
        // Only a liar shows an offer that nobody may sign, and the worker must not endorse that.
        let signed = promise.signed.clone().filter(|(_, offer)| self.plan.chain.admits(offer));
        self.promises.insert(from, Promise { signed, ..*promise });
        let signed = self.promises.values().filter_map(|promise| promise.signed.as_ref());
        if let Some((_, offer)) = signed.max_by_key(|(ballot, _)| *ballot)
            && self.promises.len() == self.plan.voters.len()
        {
            self.put(offer.clone());
        }
    }

    fn handle_receipt(&mut self, from: Address, receipt: &Receipt) {
        if self.progress() == Progress::Filling
            && self.plan.seats.iter().any(|seat| seat.0 == from)
            && receipt.mirror.address() == from
            && receipt.is_for(&self.plan.chain)
        {
            self.receipts.insert(from, receipt.clone());
        }
        if self.receipts.len() == self.plan.seats.len() {
            self.offer();
        }
    }

    fn put(&mut self, mut offer: Offer) {
        self.worker.iter().for_each(|worker| offer.endorse(worker));
        self.offer = Some(offer);
    }

    fn least_fill(&self) -> Fill {
        let holdings = || self.promises.values().map(|promise| promise.holding);
        Fill {
            last: holdings().map(|it| it.last).max().unwrap_or_default(),
            term: holdings().map(|it| it.term).max().unwrap_or_default(),
            sources: self.plan.voters.clone(),
        }
    }

    /// `seen` is the highest ballot that is known.
    pub fn fail(&mut self, seen: Ballot) {
        if !matches!(self.progress(), Progress::Decided(_)) {
            self.failure = self.failure.max(Some(seen.max(self.ballot)));
        }
    }
}

fn unanswered<'a, T>(
    mirrors: impl IntoIterator<Item = &'a Address>,
    answers: &BTreeMap<Address, T>,
    request: Request,
) -> Vec<(Address, Request)> {
    let silent = mirrors.into_iter().filter(|mirror| !answers.contains_key(mirror));
    silent.map(|&mirror| (mirror, request.clone())).collect()
}
