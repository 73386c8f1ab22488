//! The job's outcome, and the copies that mirrors hand out while the worker is off.

use crate::log::{Id, Outcome, Record};
use crate::search::require;
use crate::world::{Machine, Mirror, Step, World};
use crate::{Flaw, Scenario};

impl World {
    pub(crate) fn outcome_steps(machine: Machine, steps: &mut Vec<Step>) {
        let outcomes = [Outcome::Succeeded, Outcome::Interrupted];
        steps.extend(outcomes.map(|outcome| Step::Write(machine, Record::Ended(outcome))));
        steps.push(Step::SendOutcome(machine));
        steps.extend(Id::all().map(|id| Step::Release(machine, id)));
    }

    pub(crate) fn send_outcome(&mut self, machine: Machine, rules: &Scenario) -> Option<()> {
        let worker = self.worker(machine)?;
        let outcome = worker.log.outcome()?;
        worker.act_on(Record::Ended(outcome), rules)?;
        self.outcome_replaced |= self.told_outcome.replace(outcome).is_some_and(|o| o != outcome);
        Some(())
    }

    /// Tells a mirror that the outcome is committed. It takes that only for an entry that it holds.
    pub(crate) fn release(&mut self, machine: Machine, id: Id, rules: &Scenario) -> Option<()> {
        require(self.answers(id, rules) && !rules.has(Flaw::ServeOnAppend))?;
        let worker = self.worker(machine)?;
        require(worker.log.manifest()?.active().has(id))?;
        let synced = worker.synced;
        self.send_outcome(machine, rules)?;
        if rules.has(Flaw::ReleaseBeforeOwnSync) {
            self.worker(machine)?.synced = synced;
        }
        let mirror = &mut self.mirrors[id.0];
        mirror.released = self.told_outcome;
        require(mirror.log.outcome() == self.told_outcome || rules.has(Flaw::ReleaseWithoutEntry))
    }

    /// Whether a mirror would hand out another outcome than the one that a worker last committed.
    pub(crate) fn is_contradicted(&self, rules: &Scenario) -> bool {
        let mut served = self.mirrors.iter().filter_map(|mirror| mirror.serves(rules));
        self.told_outcome.is_some_and(|told| served.any(|outcome| outcome != told))
    }
}

impl Mirror {
    pub fn serves(&self, rules: &Scenario) -> Option<Outcome> {
        if rules.has(Flaw::ServeOnAppend) { self.log.outcome() } else { self.released }
    }
}
