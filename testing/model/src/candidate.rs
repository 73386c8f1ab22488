//! Winning a term, as in the journal's `election.rs`.

use crate::leader::Leader;
use crate::log::{Ballot, Change, Id, Log, MIRRORS, Position, Record, Set};
use crate::search::require;
use crate::supervisors::Supervisor;
use crate::world::{Machine, Role, Step, Worker, World};
use crate::{Flaw, Scenario};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Candidate {
    /// For each mirror that granted the ballot and knows the worker: where its log ended.
    pub votes: [Option<Position>; MIRRORS],
    /// Those of them that said that they were restored.
    pub restored: Set,
    /// Those whose votes still stood when a majority had been collected.
    pub recounted: Set,
}

impl World {
    pub(crate) fn candidate_steps(
        &self,
        machine: Machine,
        rules: &Scenario,
        steps: &mut Vec<Step>,
    ) {
        let own = self.workers[machine as usize].as_ref().map(|worker| &worker.log);
        let voters = own.and_then(Log::manifest).map_or(Set::default(), |last| last.voters());
        for id in Id::all().filter(|&id| self.answers(id, rules)) {
            steps.extend(voters.has(id).then_some(Step::AskVote(machine, id)));
            steps.extend(rules.rollback_shows.then_some(Step::Recount(machine, id)));
            let prefixes = 1..=self.mirrors[id.0].log.last_seq();
            steps.extend(prefixes.map(|upto| Step::Adopt(machine, id, upto)));
        }
        steps.extend((0..self.seen_by_liars.len()).map(|nth| Step::AdoptFromLiar(machine, nth)));
        steps.push(Step::Win(machine));
        steps.extend(rules.founders.map(|_| Step::Found(machine)));
    }

    /// Mirrors that are gone, or would say that they know nothing.
    pub(crate) fn lost(&self) -> Set {
        Id::all().filter(|id| !self.mirrors[id.0].knows()).collect()
    }

    /// Needs the vote of every survivor and founder, and no better log on any mirror.
    pub(crate) fn found(&mut self, machine: Machine, rules: &Scenario) -> Option<()> {
        let (founders, lost, gone) = (rules.founders?, self.lost(), self.gone);
        let worker = self.workers[machine as usize].as_mut()?;
        let (manifest, ballot) = (worker.log.manifest()?, worker.ballot);
        require(!manifest.quorums().iter().all(|set| set.has_majority(|id| !lost.has(id))))?;
        require(!worker.has_job() && ballot.term > worker.log.last_term())?;
        for (id, mirror) in Id::all().zip(&mut self.mirrors).filter(|(id, _)| !gone.has(*id)) {
            require(!rules.silent.has(id))?;
            require(lost.has(id) || position(&mirror.log, rules) <= position(&worker.log, rules))?;
            if founders.has(id) || manifest.voters().has(id) && !lost.has(id) {
                mirror.vote(ballot);
                require(mirror.ballot == ballot)?;
            }
        }
        worker.kill_strays(rules);
        worker.append(Record::Epoch(founders));
        let admitted = founders.ids().filter(|&id| lost.has(id)).collect();
        worker.role = Role::Leader(Leader { admitted, ..Leader::new(worker.log.last_seq()) });
        Some(())
    }

    pub(crate) fn recount(&mut self, machine: Machine, id: Id, rules: &Scenario) -> Option<()> {
        let (worker, mirror) = (self.workers[machine as usize].as_mut()?, &self.mirrors[id.0]);
        let Role::Candidate(candidate) = &mut worker.role else { return None };
        let granted =
            |id: Id| candidate.votes[id.0].is_some_and(|at| at <= position(&worker.log, rules));
        let has_majority =
            worker.log.manifest()?.quorums().iter().all(|set| set.has_majority(granted));
        require(has_majority && granted(id) && mirror.ballot == worker.ballot)?;
        candidate.recounted.set(id, true);
        candidate.restored.set(id, mirror.restored);
        Some(())
    }

    pub(crate) fn ask_vote(&mut self, machine: Machine, id: Id, rules: &Scenario) -> Option<()> {
        let worker = self.workers[machine as usize].as_mut()?;
        let Role::Candidate(candidate) = &mut worker.role else { return None };
        let mirror = &mut self.mirrors[id.0];
        if rules.lies {
            candidate.votes[id.0] = Some(Position::default());
            return Some(());
        }
        mirror.vote(worker.ballot);
        if mirror.ballot == worker.ballot && mirror.knows() {
            candidate.recounted = Set::default();
            // Its own log only improves, so all positions that are no better are alike.
            let theirs = position(&mirror.log, rules);
            let is_better = theirs > position(&worker.log, rules);
            candidate.votes[id.0] = Some(if is_better { theirs } else { Position::default() });
            candidate.restored.set(id, mirror.restored);
        }
        Some(())
    }
}

impl Worker {
    pub fn restart(&mut self, machine: Machine, keep: usize, term: u8) -> Option<()> {
        if self.process != Ballot::default() {
            self.process = Ballot { term, candidate: machine as u8 };
            self.supervisors.push(Supervisor { id: self.process, ..Supervisor::default() });
        }
        (self.log, self.synced) = (self.log.prefix(keep), keep);
        (self.may_spawn, self.is_running) = (false, false);
        self.bid(machine, term)
    }

    pub fn bid(&mut self, machine: Machine, term: u8) -> Option<()> {
        self.ballot = Ballot { term, candidate: machine as u8 };
        self.role = Role::Candidate(Candidate::default());
        Some(())
    }

    /// Entries prove themselves, so a better log is taken from anyone. An incumbent takes none.
    pub fn adopt(&mut self, offered: Log, rules: &Scenario) -> Option<()> {
        require(!self.has_job() && position(&offered, rules) > position(&self.log, rules))?;
        if !offered.continues(&self.log) {
            self.synced = offered.last_seq();
        }
        self.log = offered;
        Some(())
    }

    /// Needs a majority of each set in its own last manifest, none of them with a better log. One
    /// that has heard of a restored member needs all that are not lost.
    pub fn win(&mut self, lost: Set, rules: &Scenario) -> Option<()> {
        let Role::Candidate(Candidate { votes, restored, recounted }) = &self.role else {
            return None;
        };
        let mut manifest = self.log.manifest()?;
        let granted = |id: Id| votes[id.0].is_some_and(|at| at <= position(&self.log, rules));
        let elected = manifest.quorums().iter().all(|set| set.has_majority(granted));
        require(elected || rules.has(Flaw::NoMirrors))?;
        // Only a rollback can take a vote back, so other searches are spared these steps.
        let stands = manifest.voters().ids().all(granted)
            || manifest.quorums().iter().all(|set| set.has_majority(|id| recounted.has(id)));
        require(stands || !rules.rollback_shows || rules.has(Flaw::NoRecount))?;
        let is_warned = manifest.voters().ids().any(|id| restored.has(id));
        if is_warned && !rules.has(Flaw::TrustRestoredMirror) {
            require(manifest.voters().ids().all(|id| granted(id) || lost.has(id)))?;
        }
        require(self.ballot.term > self.log.last_term() || rules.has(Flaw::TermNotOnDisk))?;
        if let Change::Announced(_) = manifest.change {
            manifest.change = Change::None;
        }
        self.kill_strays(rules);
        if rules.has(Flaw::NoTermRecord) {
            self.role = Role::Leader(Leader::new(0));
        } else {
            self.append(Record::Manifest(manifest));
            self.role = Role::Leader(Leader::new(self.log.last_seq()));
        }
        Some(())
    }
}

fn position(log: &Log, rules: &Scenario) -> Position {
    match rules.has(Flaw::CompareStoredLength) {
        true => (log.last_term(), log.stored_length()),
        false => (log.last_term(), log.last_seq()),
    }
}
