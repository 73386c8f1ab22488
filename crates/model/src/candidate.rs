//! Winning a term, as in the journal's `election.rs`.

use crate::leader::Leader;
use crate::log::{Ballot, Change, Id, Log, MIRRORS, Position, Record};
use crate::world::{Machine, Role, Step, Worker, World, require};
use crate::{Flaw, Scenario};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Candidate {
    /// For each mirror that granted the ballot and knows the worker: where its log ended.
    pub votes: [Option<Position>; MIRRORS],
}

impl World {
    pub(crate) fn candidate_steps(&self, machine: Machine, steps: &mut Vec<Step>) {
        for id in Id::all().filter(|&id| !self.gone.has(id)) {
            steps.push(Step::AskVote(machine, id));
            let prefixes = 1..=self.mirrors[id.0].log.last_seq();
            steps.extend(prefixes.map(|upto| Step::Adopt(machine, id, upto)));
        }
        steps.extend((0..self.seen_by_liars.len()).map(|nth| Step::AdoptFromLiar(machine, nth)));
        steps.push(Step::Win(machine));
    }

    pub(crate) fn ask_vote(&mut self, machine: Machine, id: Id, rules: &Scenario) -> Option<()> {
        let worker = self.workers[machine as usize].as_mut()?;
        let Role::Candidate(candidate) = &mut worker.role else { return None };
        require(worker.log.manifest()?.quorums().iter().any(|set| set.has(id)))?;
        let mirror = &mut self.mirrors[id.0];
        if rules.lies {
            candidate.votes[id.0] = Some(Position::default());
            return Some(());
        }
        mirror.vote(worker.ballot);
        if mirror.ballot == worker.ballot && mirror.knows() {
            // Its own log only improves, so all positions that are no better are alike.
            let theirs = position(&mirror.log, rules);
            let is_better = theirs > position(&worker.log, rules);
            candidate.votes[id.0] = Some(if is_better { theirs } else { Position::default() });
        }
        Some(())
    }
}

impl Worker {
    pub fn restart(&mut self, machine: Machine, keep: usize, term: u8) -> Option<()> {
        (self.log, self.synced, self.may_spawn) = (self.log.prefix(keep), keep, false);
        self.bid(machine, term)
    }

    pub fn bid(&mut self, machine: Machine, term: u8) -> Option<()> {
        self.ballot = Ballot { term, candidate: machine as u8 };
        self.role = Role::Candidate(Candidate::default());
        Some(())
    }

    /// Entries prove themselves, so a better log is taken from anyone. An incumbent takes none.
    pub fn adopt(&mut self, offered: Log, rules: &Scenario) -> Option<()> {
        require(!self.may_spawn && position(&offered, rules) > position(&self.log, rules))?;
        if !offered.continues(&self.log) {
            self.synced = offered.last_seq();
        }
        self.log = offered;
        Some(())
    }

    /// Needs a majority of each set in its own last manifest, none of them with a better log.
    pub fn win(&mut self, rules: &Scenario) -> Option<()> {
        let Role::Candidate(Candidate { votes }) = &self.role else { return None };
        let mut manifest = self.log.manifest()?;
        let granted = |id: Id| votes[id.0].is_some_and(|at| at <= position(&self.log, rules));
        let elected = manifest.quorums().iter().all(|set| set.has_majority(granted));
        require(elected || rules.has(Flaw::NoMirrors))?;
        require(self.ballot.term > self.log.last_term() || rules.has(Flaw::TermNotOnDisk))?;
        if let Change::Announced(_) = manifest.change {
            manifest.change = Change::None;
        }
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
