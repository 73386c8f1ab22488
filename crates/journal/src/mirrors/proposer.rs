//! The worker's rounds of a handover, one after another until one is decided.

use super::{Peers, Reply};
use crate::manifest::Member;
use sealrun_handover::{Plan, Progress, Round};
use sealrun_link::timing::backoff;
use sealrun_protocol::{
    Address,
    handover::{Ballot, Chain, Fill, Request, SetId},
    mirror::{Answer, ToMirror},
};
use std::{collections::BTreeSet, mem, time::Duration};

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);
const VOTER_PATIENCE: Duration = Duration::from_secs(2);
/// Ballots are ignored if they leap further, so that no mirror can use them all up.
const MAX_ROUND: u64 = 1 << 62;

#[derive(Default)]
pub(crate) struct Proposer {
    round: Option<Round>,
    is_leading: bool,
    /// The last set that it has begun to seal.
    sealing: Option<SetId>,
    pub sealing_since: Duration,
    /// A restored voter may have forgotten it.
    last_ballot: Option<Ballot>,
    /// Each of its offers outranks the earlier ones, so that no liar can revive those.
    last_offer: SetId,
    /// The voters that have spoilt or held up a round, and helped in none since. It does without them if it can.
    balkers: BTreeSet<Address>,
    failures: u32,
    retry_at: Duration,
    overdue_at: Duration,
}

/// What the worker's role contributes to a round.
pub(crate) struct Terms<'a> {
    pub term: u64,
    /// The old and the new members.
    pub mirrors: Vec<&'a Member>,
    /// Turns the least fill that the promises call for into the one to ask for, if that is known yet.
    pub fill: &'a dyn Fn(Fill) -> Option<Fill>,
    /// It sends the log itself, so it asks for a receipt only once a mirror has that.
    pub is_leading: bool,
}

impl Proposer {
    /// A restore can undo a seal, so whoever has asked for one counts nothing more in that set.
    pub fn has_sealed(&self, set: SetId) -> bool {
        self.sealing == Some(set)
    }

    pub fn has_offered(&self, set: SetId) -> bool {
        self.last_offer == set
    }

    pub fn has_balked(&self, mirror: Address) -> bool {
        self.balkers.contains(&mirror)
    }

    pub fn handle_reply(&mut self, reply: &Reply) {
        let Some(round) = &mut self.round else { return };
        if let Answer::Handover(answer) = &reply.body.answer {
            let has_failed = |round: &Round| matches!(round.progress(), Progress::Failed(_));
            let had_failed = has_failed(round);
            round.handle_reply(reply.from, answer);
            self.balkers.extend((has_failed(round) && !had_failed).then_some(reply.from));
        }
    }

    /// Call it on every pass for as long as the plan holds. Returns the chain once it is decided.
    pub fn advance(&mut self, plan: Plan, terms: Terms, peers: &mut Peers) -> Option<Chain> {
        let has_new_role = mem::replace(&mut self.is_leading, terms.is_leading) != terms.is_leading;
        self.round.take_if(|round| has_new_role || *round.plan() != plan);
        if let Some(Progress::Failed(_)) = self.round.as_ref().map(Round::progress) {
            let pause = peers.rng.jitter(backoff(FIRST_BACKOFF, self.failures, LONGEST_BACKOFF));
            (self.round, self.retry_at) = (None, peers.clock.now() + pause);
            self.failures += 1;
        }
        if self.round.is_none() && peers.clock.reached(self.retry_at) {
            self.begin(plan, terms.term, peers);
        }
        let round = self.round.as_mut()?;
        if let Progress::Sealed(least) = round.progress()
            && let Some(fill) = (terms.fill)(least)
        {
            round.fill(fill);
        }
        // The others hold the log already, and can catch up later.
        round.offer();
        if let Progress::Decided(handover) = round.progress() {
            let Plan { chain, voters, .. } = round.plan().clone();
            (self.round, self.failures) = (None, 0);
            self.balkers.retain(|&it| handover.set.names(it) && !voters.contains(&it));
            return Some(chain.extended(handover));
        }
        let requests = round.requests();
        if peers.clock.reached(self.overdue_at) {
            self.overdue_at = peers.clock.now() + VOTER_PATIENCE;
            let voters = &round.plan().voters;
            let has_gone_back = |&voter: &Address| {
                peers.state(voter).is_some_and(|it| round.has_gone_back(voter, it.tenure, it.last))
            };
            match round.progress() {
                Progress::Filling
                    if let Some(voter) = voters.iter().copied().find(has_gone_back) =>
                {
                    self.balkers = [voter].into();
                    round.fail(round.ballot());
                }
                // One voter's log may be false, or more than the others have room for.
                Progress::Filling if !voters.is_empty() => {
                    self.balkers = [voters[peers.rng.below(voters.len() as u64) as usize]].into();
                }
                _ => self.balkers.extend(requests.iter().map(|(voter, _)| voter)),
            }
            peers.clock.wake_at(peers.clock.now());
        }
        for (address, request) in requests {
            let held = peers.state(address).map(|state| state.last);
            let is_early = matches!(&request, Request::Fill(.., fill) if held < Some(fill.last));
            let mirror = terms.mirrors.iter().find(|mirror| mirror.address == address);
            if let Some(mirror) = mirror.filter(|_| !(is_early && terms.is_leading)) {
                peers.request(mirror, ToMirror::Handover(request.into()));
            }
        }
        None
    }

    fn begin(&mut self, plan: Plan, term: u64, peers: &mut Peers) {
        let old = plan.chain.newest().id;
        let tenures = plan.voters.iter().filter_map(|&voter| peers.state(voter)?.tenure);
        let promised = tenures.filter_map(|tenure| tenure.sealed.filter(|_| tenure.set == old));
        let highest = promised.filter(|it| it.round < MAX_ROUND).max().max(self.last_ballot);
        let ballot = *self.last_ballot.insert(Ballot::above(highest, peers.rng.u64()));
        self.overdue_at = peers.clock.now() + VOTER_PATIENCE;
        if self.sealing.replace(old) != Some(old) {
            self.sealing_since = peers.clock.now();
        }
        self.last_offer = self.last_offer.max(old).next_root(term, ballot.nonce);
        self.round = Some(Round::of_worker(plan, ballot, self.last_offer, peers.identity.clone()));
    }
}
