//! Reloads, old files and a departure, among jobs and restarts.

use super::lab::{Lab, SETTINGS, WORKERS};
use crate::{
    Violation,
    world::{Stop, Who},
};
use sealrun_protocol::{JobId, job::Action};
use sealrun_worker::Config;
use std::time::Duration;

impl Lab {
    /// Whichever settings a restart finds, the worker stays in its fleet.
    pub(super) fn race_among_edits(&mut self) -> Result<(), Violation> {
        let (key, at) = (self.new_key(), self.world().dice.below(WORKERS));
        (0..WORKERS).for_each(|at| _ = self.run(at, key));
        let before = self.world().lab.instruments[at].settings.clone();
        self.reload(at, format!("{before}# Serviced.\n"));
        let world = self.world();
        let gap = world.dice.millis(1, 60);
        world.run_for(gap)?;
        let unguarded = before.replace(", require_key = true", "");
        world.lab.instruments[at].settings = world.dice.pick(&[before, unguarded, SETTINGS.into()]);
        let how = world.dice.pick(&[Stop::Kill, Stop::PowerLoss]);
        world.stop(Who::Instrument(at), how);
        self.calm()
    }

    /// A task gains `require_key` on one worker after another, while a key that it ran is sent again.
    pub(super) fn mark_one_by_one(&mut self) -> Result<(), Violation> {
        let (key, _) = self.begin_dispute()?;
        let gap = self.world().dice.millis(1, 8000);
        self.pass(gap)?;
        self.define_assay(0, true);
        let gap = self.world().dice.millis(1, 60);
        self.pass(gap)?;
        if self.world().dice.percent(50) {
            self.world().stop(Who::Instrument(0), Stop::Kill);
        }
        self.calm()?;
        self.expect_start(key, "it did not run")
    }

    /// The first worker runs a key without `require_key`. The second has that, and gets this job for it.
    pub(super) fn begin_dispute(&mut self) -> Result<(usize, JobId), Violation> {
        let key = self.new_key();
        self.shared.insert(key);
        self.define_assay(0, false);
        self.assay(0, key);
        self.finish()?;
        self.define_assay(1, true);
        Ok((key, self.assay(1, key)))
    }

    pub(super) fn define_assay(&mut self, at: usize, requires_key: bool) {
        let before = &self.world().lab.instruments[at].settings;
        let others = before.split_inclusive('\n').filter(|it| !it.starts_with("tasks.assay"));
        let task =
            format!("tasks.assay = {{ command = ['/assay'], require_key = {requires_key} }}\n");
        let settings = String::from_iter(others) + &task;
        self.reload(at, settings);
    }

    pub(super) fn assay(&mut self, at: usize, key: usize) -> JobId {
        self.order(at, key, Action::Run("assay".into())).expect("it has shown a card")
    }

    /// The first worker cancels a job while the host is off, and is forced out of the fleet.
    pub(super) fn leave_with_a_claim(&mut self, host: usize) -> Result<(), Violation> {
        let key = self.new_key();
        let job = self.hold_in_queue(0, key)?;
        self.fleet.turn_off(Who::Instrument(host));
        self.cancel(job);
        self.pass(Duration::from_secs(3))?;
        self.reload(0, SETTINGS.into());
        self.pass(Duration::from_secs(3))?;
        if self.world().dice.percent(50) {
            self.world().stop(Who::Instrument(0), Stop::PowerLoss);
        }
        self.calm()?;
        self.pass(Duration::from_secs(60))?;
        self.run(1, key);
        self.finish()?;
        self.expect_start(key, "its worker said that it never will, and kept its claim")
    }

    pub(super) fn reload(&mut self, at: usize, settings: String) {
        let config = Config::parse(&settings).expect("valid");
        self.world().lab.instruments[at].settings = settings;
        self.world().step_instrument(at, |worker, _| worker.handle_config(config));
    }
}
