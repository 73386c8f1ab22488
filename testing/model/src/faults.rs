//! What happens to disks. Crashes are [`Step::Restart`], and lies are in the calls themselves.

use crate::log::{Id, Log};
use crate::search::require;
use crate::world::{Machine, Mirror, Step, World, spend};
use crate::{Flaw, Scenario};

impl World {
    pub(crate) fn fault_steps(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        if scenario.copy && self.workers[1].is_none() {
            for keep in 0..=self.logs().next().map_or(0, Log::last_seq) {
                steps.extend((1..=scenario.last_term).map(|term| Step::StartCopy { keep, term }));
            }
        }
        if self.budget.wipes > 0 {
            steps.extend(Id::all().map(Step::Wipe));
        }
        if self.budget.mirror_rollbacks > 0 {
            steps
                .extend(Id::all().flat_map(|id| [Step::BackUpMirror(id), Step::MirrorForgets(id)]));
        }
        steps.extend(self.backup.is_some().then_some(Step::RollBackMirror));
    }

    pub(crate) fn suffer(&mut self, fault: Step, rules: &Scenario) -> Option<()> {
        match fault {
            Step::StartCopy { keep, term } => {
                let mut copy = self.workers[0].clone()?;
                copy.lose_supervisors();
                copy.restart(Machine::Copy, keep, term)?;
                require(term > copy.log.last_term())?;
                self.workers[1] = Some(copy);
                self.workers[0].take_if(|_| rules.original_stops);
            }
            Step::Wipe(id) => {
                spend(&mut self.budget.wipes)?;
                require(self.mirrors[id.0].knows() && !rules.silent.has(id))?;
                self.mirrors[id.0] = Mirror::default();
                self.gone.set(id, !rules.has(Flaw::RefillInPlace));
            }
            Step::BackUpMirror(id) => {
                spend(&mut self.budget.mirror_rollbacks)?;
                require(self.mirrors[id.0].knows())?;
                self.backup = Some((id, self.mirrors[id.0].clone()));
            }
            Step::RollBackMirror => {
                let (id, earlier) = self.backup.take()?;
                self.mirrors[id.0] = Mirror { restored: rules.rollback_shows, ..earlier };
            }
            Step::MirrorForgets(id) => {
                spend(&mut self.budget.mirror_rollbacks)?;
                require(self.mirrors[id.0].knows())?;
                self.mirrors[id.0] = Mirror::default();
            }
            _ => return None,
        }
        Some(())
    }
}
