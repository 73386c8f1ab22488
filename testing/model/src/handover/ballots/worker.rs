//! A copy of the worker wins a term in one set, and commits an entry there.

use std::iter::successors;

use super::world::{Log, Mirror, Round, World};
use super::{Flaw, Scenario, Step};
use crate::{Id, Set, search::require};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Start {
    phase: Phase,
    pub set: u8,
    term: u8,
    /// What it bid with.
    pub base: Log,
    has_written: bool,
    round: Round,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Unused,
    Bidding,
    Leading,
    /// Its calls can still arrive.
    Ended,
}

impl Start {
    pub fn first_leader() -> Self {
        Self { phase: Phase::Leading, term: 1, has_written: true, ..Self::default() }
    }

    pub fn end(&mut self) {
        if self.phase != Phase::Unused {
            (self.phase, self.round) = (Phase::Ended, Round::default());
        }
    }

    pub fn note_reboot(&mut self, members: Set) {
        if matches!(self.phase, Phase::Bidding | Phase::Leading) {
            self.round.rebooted = self.round.rebooted.or(members);
        }
    }
}

impl World {
    pub(super) fn start(&self, start: u8) -> Start {
        self.starts[usize::from(start)]
    }

    /// The log of the latest start, if that has won its term in this set.
    pub(super) fn leaders_log(&self, set: u8) -> Log {
        let (start, it) =
            (0..).zip(&self.starts).filter(|it| it.1.phase != Phase::Unused).last()?;
        (it.has_written && it.set == set).then_some(start)
    }

    fn entries(&self, log: Log) -> impl Iterator<Item = u8> {
        successors(log, |&entry| self.start(entry).base)
    }

    pub(super) fn contains(&self, log: Log, prefix: Log) -> bool {
        prefix.is_none_or(|last| self.entries(log).any(|entry| entry == last))
    }

    /// The last term, then the length. Logs compare by it.
    pub(super) fn position(&self, log: Log) -> (u8, usize) {
        (log.map_or(0, |last| self.start(last).term), self.entries(log).count())
    }

    pub(super) fn worker_steps(&self, rules: &Scenario, steps: &mut Vec<Step>) {
        for (start, it) in (0..).zip(&self.starts[..rules.starts]) {
            if it.phase == Phase::Unused {
                let written = (0..start).filter(|&earlier| self.start(earlier).has_written);
                for log in written.map(Some).chain([None]) {
                    for term in self.position(log).0 + 1..=rules.starts as u8 {
                        steps.extend((0..=self.newest).map(|set| Step::Bid { set, term, log }));
                    }
                }
                return;
            }
            let members = self.live(self.members(it.set), rules).ids();
            if it.phase == Phase::Bidding {
                steps.extend(members.map(|by| Step::Vote { start, by }));
            } else if it.has_written && !(start == 0 && rules.first_sends_nothing) {
                // A leader feeds newcomers before it seals.
                let all = rules.targets.iter().fold(self.members(it.set), |all, &it| all.or(it));
                steps.extend(self.live(all, rules).ids().map(|to| Step::Append { start, to }));
            }
            if it.phase == Phase::Leading {
                steps.extend([
                    Step::Recount { start },
                    Step::Follow { start },
                    Step::Commit { start },
                ]);
            }
        }
    }

    pub(super) fn bid(&mut self, set: u8, term: u8, base: Log, rules: &Scenario) -> Option<()> {
        if rules.one_copy_at_a_time {
            self.starts.iter_mut().for_each(Start::end);
            self.proposers.iter_mut().for_each(|it| it.note_that_the_worker_ended());
        }
        let round = self.new_round(set);
        let next = self.starts.iter_mut().find(|it| it.phase == Phase::Unused)?;
        *next = Start { phase: Phase::Bidding, set, term, base, has_written: false, round };
        Some(())
    }

    /// Every mirror takes votes and entries. Its reply shows whether they count in this set.
    fn counts(&mut self, id: Id, set: u8, rules: &Scenario) -> bool {
        if !self.members(set).has(id) {
            return false;
        }
        let is_newest = self.reach(id, set, rules).is_some_and(|it| !it.is_lost);
        let mirror = self.mirrors[id.0];
        (is_newest || rules.has(Flaw::RepliesNameNoSet) && self.members(mirror.set).has(id))
            && (!mirror.is_sealed || rules.has(Flaw::SealedMemberCounts))
    }

    pub(super) fn vote(&mut self, start: u8, id: Id, rules: &Scenario) -> Option<()> {
        let mut it = self.start(start);
        let (counts, mirror) = (self.counts(id, it.set, rules), self.mirrors[id.0]);
        require(counts || rules.stray_calls)?;
        require(it.term > mirror.term && self.position(mirror.log) <= self.position(it.base))?;
        self.mirrors[id.0].term = it.term;
        if counts {
            it.round.note(id, self.is_sure(id, it.set, rules));
        }
        if self.has_quorum(it.round, it.set, rules) {
            it = Start { phase: Phase::Leading, has_written: true, round: it.round.next(), ..it };
        }
        self.starts[usize::from(start)] = it;
        Some(())
    }

    pub(super) fn append(&mut self, start: u8, id: Id, rules: &Scenario) -> Option<()> {
        let it = self.start(start);
        let (counts, mirror) = (self.counts(id, it.set, rules), self.mirrors[id.0]);
        require(counts || rules.stray_calls)?;
        require(it.term >= mirror.term)?;
        let log = if self.contains(mirror.log, Some(start)) { mirror.log } else { Some(start) };
        self.mirrors[id.0] = Mirror { term: it.term, log, ..mirror };
        if it.phase == Phase::Leading && counts {
            let is_sure = rules.counts_rebooted || self.is_sure(id, it.set, rules);
            self.starts[usize::from(start)].round.note(id, is_sure);
        }
        Some(())
    }

    pub(super) fn recount(&mut self, start: u8) -> Option<()> {
        let fresh = self.new_round(self.start(start).set);
        let round = &mut self.starts[usize::from(start)].round;
        require(round.next() != fresh).map(|()| *round = fresh)
    }

    pub(super) fn follow(&mut self, start: u8) -> Option<()> {
        let (it, set) = (self.start(start), self.newest);
        self.starts[usize::from(start)] = Start { set, round: self.new_round(set), ..it };
        require(it.set < set)
    }

    pub(super) fn commit(&mut self, start: u8, rules: &Scenario) -> Option<()> {
        let it = self.start(start);
        require(self.has_quorum(it.round, it.set, rules))?;
        if self.contains(Some(start), self.committed) {
            self.committed = Some(start);
        }
        self.has_forked |= !self.contains(self.committed, Some(start));
        self.starts[usize::from(start)].end();
        Some(())
    }
}
