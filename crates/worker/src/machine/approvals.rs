//! Each task that lacks approval has one reader of its files, which tries until it has that.
//!
//! The gate keeps its jobs in the queue meanwhile, so a share that is late or hangs costs only their time.

use super::{Effect, Worker};
use sealrun_runner::{Approval, Found, Task};
use sealrun_storage::Disk;
use std::time::Duration;

/// A search for a module starts a Python.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(8)];

/// After the pause, call [`Task::read_files`].
#[derive(Debug)]
pub struct FileReading {
    pub task: Task,
    pub pause: Duration,
    name: String,
    round: u64,
}

impl<D: Disk> Worker<D> {
    pub fn handle_files(&mut self, reading: FileReading, found: Result<Found, String>) {
        let FileReading { name, pause, round, .. } = reading;
        if round == self.settings.reading_round {
            self.take_reading(name, found, (pause * 2).clamp(PAUSES[0], PAUSES[1]));
        }
    }

    /// For new settings. What earlier readers find may be from before the edit that was reloaded.
    pub(super) fn read_all_files(&mut self) {
        self.settings.reading_round += 1;
        for name in Vec::from_iter(self.config.tasks.iter().map(|(name, _)| name.to_owned())) {
            self.read_files(name, Duration::ZERO);
        }
    }

    /// A job of this task was put off, perhaps for its files. The others would each hold a slot to learn that.
    pub(super) fn doubt_files(&mut self, name: &str, why: &str) {
        let task = self.config.tasks.get(name);
        if task.is_some_and(|it| it.has_files() && *it.approval() == Approval::Given) {
            self.take_reading(name.into(), Err(why.into()), Duration::ZERO);
            self.scheduler.recall();
        }
    }

    fn take_reading(&mut self, name: String, found: Result<Found, String>, pause: Duration) {
        let Some(task) = self.config.tasks.get_mut(&name) else { return };
        let before = task.approval().clone();
        task.handle_reading(Some(found));
        if let Approval::Lacking(why) = task.approval()
            && *task.approval() != before
        {
            tracing::warn!(task = name, "its jobs wait: {why}");
        }
        self.parents.tasks = None;
        self.read_files(name, pause);
    }

    fn read_files(&mut self, name: String, pause: Duration) {
        let task = self.config.tasks.get(&name).filter(|it| *it.approval() != Approval::Given);
        if let Some(task) = task.cloned() {
            let reading = FileReading { task, pause, name, round: self.settings.reading_round };
            self.effects.push_back(Effect::ReadFiles(reading.into()));
        }
    }
}
