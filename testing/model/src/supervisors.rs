//! Supervisors, which outlive the worker's process, as in the runner's `handover.rs`.
//!
//! Each process has one. It is gone for good once it is sealed, so its handover is a fact that any
//! copy of the disk may use.

use crate::log::{Ballot, Outcome, Record};
use crate::search::require;
use crate::world::{Machine, Step, Worker, World};
use crate::{Flaw, Scenario};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Supervisor {
    /// Its process's first ballot, which stands for a random number.
    pub id: Ballot,
    /// It holds a committed start.
    pub has_offer: bool,
    /// It has spawned the job, and has not been told that the outcome is committed.
    pub has_claim: bool,
    pub is_running: bool,
    /// What it has written to the disk: whether it claimed the job.
    pub handover: Option<bool>,
}

impl World {
    pub(crate) fn supervisor_steps(machine: Machine, worker: &Worker, steps: &mut Vec<Step>) {
        for nth in 0..worker.supervisors.len() {
            steps.extend([Step::Claim, Step::Exit, Step::HandOver].map(|step| step(machine, nth)));
        }
        steps.extend([Step::Acknowledge(machine), Step::Write(machine, Record::Requeued)]);
    }

    pub(crate) fn supervise(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Claim(machine, nth) => {
                self.starts += 1;
                let it = &mut self.worker(machine)?.supervisors[nth];
                require(it.has_offer)?;
                (it.has_offer, it.has_claim, it.is_running) = (false, true, true);
            }
            Step::Exit(machine, nth) => self.worker(machine)?.supervisors[nth].is_running = false,
            Step::HandOver(machine, nth) => {
                let it = self.worker(machine)?.supervisors.split_last_mut()?.1.get_mut(nth)?;
                it.has_offer &= rules.has(Flaw::HandOverUnsealed);
                it.handover.get_or_insert(it.has_claim);
            }
            Step::Acknowledge(machine) => {
                let worker = self.worker(machine)?;
                let ended = Record::Ended(worker.log.outcome()?);
                if !rules.has(Flaw::AcknowledgeBeforeCommit) {
                    worker.act_on(ended, rules)?;
                }
                worker.supervisors.last_mut()?.has_claim = false;
            }
            _ => return None,
        }
        Some(())
    }

    /// Whether a machine has signed the job's outcome, or would, while the task runs on it.
    pub(crate) fn has_stray_task(&self) -> bool {
        self.workers.iter().flatten().any(|worker| {
            worker.is_leader()
                && worker.log.outcome().is_some()
                && worker.supervisors.iter().any(|it| it.is_running)
        })
    }
}

impl Worker {
    /// Only the disk is left of them: the machine has stopped, or this is a copy of it.
    pub fn lose_supervisors(&mut self) {
        self.supervisors.retain(|it| it.handover.is_some());
        for it in &mut self.supervisors {
            *it = Supervisor { id: it.id, handover: it.handover, ..Supervisor::default() };
        }
    }

    /// A starting worker kills what its log does not show running here.
    pub fn kill_strays(&mut self, rules: &Scenario) {
        let named = self.log.open_start();
        if !rules.has(Flaw::SpareStrays) && !rules.has(Flaw::AnyHandoverCounts) {
            self.supervisors.retain(|it| it.id == self.process || Some(it.id) == named);
        }
    }

    /// Takes the start back from this process's supervisor, or finds it unused in a handover.
    pub fn take_start_back(&mut self, rules: &Scenario) -> Option<()> {
        let named = self.log.open_start()?;
        let (own, earlier) = self.supervisors.split_last_mut()?;
        if std::mem::take(&mut self.may_spawn) || std::mem::take(&mut own.has_offer) {
            return Some(());
        }
        let may_speak = |it: &Supervisor| it.id == named || rules.has(Flaw::AnyHandoverCounts);
        require(earlier.iter().any(|it| may_speak(it) && it.handover == Some(false)))
    }

    /// A job is interrupted only once the supervisor that its start names is not on this machine.
    pub fn may_end(&self, outcome: Outcome) -> bool {
        let named = self.supervisors.iter().find(|it| Some(it.id) == self.log.open_start());
        match outcome {
            Outcome::Succeeded => named.is_some_and(|it| it.has_claim && !it.is_running),
            Outcome::Interrupted => named.is_none_or(|it| it.handover.is_some() && !it.has_claim),
        }
    }
}
