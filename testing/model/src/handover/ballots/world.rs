//! The state of everything, and what makes a quorum.

use super::proposer::Proposer;
use super::worker::Start;
use super::{Flaw, Scenario, Step};
use crate::{Id, Set};

const MIRRORS: usize = 6;
/// Of starts, and of ballots.
const MOST: usize = 3;
pub const MAJORITY: usize = 2;

/// A log is known by the start that wrote its last entry.
pub type Log = Option<u8>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    pub(super) mirrors: [Mirror; MIRRORS],
    /// These are in memory, so no restore brings one back.
    pub(super) boots: [u8; MIRRORS],
    pub(super) starts: [Start; MOST],
    /// By ballot.
    pub(super) proposers: [Proposer; MOST],
    /// Those that have been opened, up to `newest`.
    pub(super) sets: [Members; MOST + 1],
    pub(super) newest: u8,
    pub(super) lost: Set,
    pub(super) snapshot: Option<(Set, Mirror)>,
    pub(super) faults: u8,
    pub(super) has_rebooted: bool,
    pub(super) committed: Log,
    pub(super) has_forked: bool,
    pub(super) has_two_successors: bool,
}

/// What is on a mirror's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Mirror {
    /// The newest that it knows.
    pub set: u8,
    pub is_sealed: bool,
    pub term: u8,
    pub log: Log,
    pub promised: Option<u8>,
    pub signed: Option<u8>,
    /// It has reclaimed the log in this set, or the copy that this set was to begin with.
    pub is_lost: bool,
    /// It has reclaimed the log, and has not been filled since.
    pub lacks_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Members {
    pub all: Set,
    /// Those that gave a receipt, and the boots that they named.
    pub filled: Set,
    pub boots: [u8; MIRRORS],
}

/// The replies to one round of calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Round {
    /// As of its beginning.
    pub lost: Set,
    /// Members with another boot than at its beginning, whose replies it ignores.
    pub rebooted: Set,
    pub heard: Set,
    /// Those of them that do not doubt.
    pub sure: Set,
}

impl Round {
    pub fn note(&mut self, id: Id, is_sure: bool) {
        if !self.rebooted.has(id) {
            self.heard.set(id, true);
            self.sure.set(id, is_sure || self.sure.has(id));
        }
    }

    /// The next round in the same view.
    pub fn next(self) -> Self {
        Self { lost: self.lost, rebooted: self.rebooted, ..Self::default() }
    }
}

impl World {
    pub(super) fn new(rules: &Scenario) -> Self {
        let (mut world, all) = (Self::default(), Set::of("ABC"));
        world.sets[0] = Members { all, filled: all, ..Members::default() };
        if rules.has_leader {
            world.starts[0] = Start::first_leader();
            all.ids().for_each(|id| world.mirrors[id.0].term = 1);
        }
        world
    }

    pub(super) fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Bid { set, term, log } => self.bid(set, term, log, rules),
            Step::Vote { start, by } => self.vote(start, by, rules),
            Step::Append { start, to } => self.append(start, to, rules),
            Step::Recount { start } => self.recount(start),
            Step::Follow { start } => self.follow(start),
            Step::Commit { start } => self.commit(start, rules),
            Step::Open { ballot, set, by_worker } => self.open(ballot, set, by_worker, rules),
            Step::Seal { ballot, by } => self.seal(ballot, by, rules),
            Step::Choose { ballot, target } => self.choose(ballot, target, rules),
            Step::Adopt { ballot } => self.adopt(ballot, rules),
            Step::Fill { ballot, to } => self.fill(ballot, to, rules),
            Step::FillInPart { ballot, to } => self.fill_in_part(ballot, to, rules),
            Step::Offer { ballot } => self.offer(ballot, rules),
            Step::Sign { ballot, by } => self.sign(ballot, by, rules),
            Step::Certify { ballot } => self.certify(ballot, rules),
            Step::Learn(id) => self.reach(id, self.newest, rules).map(drop),
            fault => self.suffer(fault, rules),
        }
    }

    pub(super) fn members(&self, set: u8) -> Set {
        self.sets[usize::from(set)].all
    }

    /// Those of these mirrors that can answer.
    pub(super) fn live(&self, among: Set, rules: &Scenario) -> Set {
        if rules.has(Flaw::FalseLoss) { among } else { among.without(self.lost) }
    }

    /// A call brings the handovers that lead to its set. A mirror that knows a later one refuses.
    pub(super) fn reach(&mut self, id: Id, set: u8, rules: &Scenario) -> Option<&mut Mirror> {
        let is_void = rules.has(Flaw::RebootVoidsReceipt) && !self.is_sure(id, set, rules);
        let keeps = self.members(set).has(id) && !is_void;
        let mirror = &mut self.mirrors[id.0];
        if mirror.set < set {
            let Mirror { term, log, lacks_copy, .. } =
                if keeps { *mirror } else { Mirror::default() };
            *mirror =
                Mirror { set, term, log, lacks_copy, is_lost: lacks_copy, ..Mirror::default() };
        }
        (mirror.set == set).then_some(mirror)
    }

    pub(super) fn is_sure(&self, id: Id, set: u8, rules: &Scenario) -> bool {
        // One that was not filled merely lags, and doubts only if it did before.
        let filled_for = self.sets[..=usize::from(set)].iter().rfind(|it| it.filled.has(id));
        let is_excused = rules.has(Flaw::DoubtClearedForGood) && set > 0;
        filled_for.map_or(0, |it| it.boots[id.0]) == self.boots[id.0]
            || is_excused
            || rules.has(Flaw::NoDoubt)
    }

    /// Those that are gone, and the members that would say that they hold nothing for this set.
    pub(super) fn lost_to(&self, set: u8) -> Set {
        let is_lost =
            |it: Mirror| if it.set < set { it.lacks_copy } else { it.set == set && it.is_lost };
        self.lost.or(self.members(set).ids().filter(|id| is_lost(self.mirrors[id.0])).collect())
    }

    pub(super) fn new_round(&self, set: u8) -> Round {
        // Only a member that knows of the set can say so, and until then a late fill may save it.
        let knows = self.members(set).ids().filter(|id| self.mirrors[id.0].set == set).collect();
        Round { lost: self.lost.or(self.lost_to(set).and(knows)), ..Round::default() }
    }

    pub(super) fn has_quorum(&self, round: Round, set: u8, rules: &Scenario) -> bool {
        round.sure.count() >= MAJORITY || self.has_every_survivor(round, set, rules)
    }

    pub(super) fn has_every_survivor(&self, round: Round, set: u8, rules: &Scenario) -> bool {
        let lost = if rules.has(Flaw::LossCountsMidRound) { self.lost } else { round.lost };
        let fewest = if rules.has(Flaw::MinorityOfSurvivors) { 1 } else { MAJORITY };
        self.members(set).without(lost.or(round.heard)).count() == 0
            && round.heard.count() >= fewest
    }
}
