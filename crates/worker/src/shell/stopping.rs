//! The ways in which a worker stops, and what becomes of its tasks.

use super::{JOBS, Shell, admin, control::OtherRelease};
use crate::{Command, machine::STOP_PATIENCE, setup};
use anyhow::{Context, Result, ensure};
use sealrun_protocol::Now;
use sealrun_storage::on_thread;
use std::{
    fs::{self, File},
    io::ErrorKind,
    path::Path,
    time::Duration,
};

/// How long short jobs get to end, so that their results need not wait for the next start.
const SHORT_JOBS_WAIT: Duration = Duration::from_secs(1);
/// How long a stopping worker waits for its mirrors. Its own disk has everything by then.
const LAST_COMMIT_WAIT: Duration = Duration::from_secs(5);
pub(super) const LAST_SWEEP_WAIT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// In the worker's folder, from its start until it stops with all its results on the mirrors.
const UNMIRRORED: &str = "unmirrored";

/// What [`stop`] does with running tasks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RunningTasks {
    Leave,
    Await,
    Kill,
}

#[derive(Clone, Copy)]
pub(super) enum Stopping {
    /// Until it is idle, or this time has come.
    Finishing(Option<Duration>),
    Committing(Duration),
}

/// Stops the worker in `dir`, if it is running, and returns once it and `tasks` are dealt with.
/// A stop that awaits them fails if it leaves a result that may be on this disk alone.
pub async fn stop(dir: &Path, tasks: RunningTasks) -> Result<()> {
    setup::address(dir)?;
    let folder = File::open(dir)?;
    // One that is only just starting or stopping may not answer, so it is asked until it has.
    let mut has_heard = false;
    while folder.try_lock().is_err_and(|error| matches!(error, std::fs::TryLockError::WouldBlock)) {
        let command = Command::Stop { wait: tasks == RunningTasks::Await };
        has_heard = has_heard
            || match admin(dir, command).await {
                Err(error) if error.is::<OtherRelease>() => return Err(error),
                answer => answer.is_ok(),
            };
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let jobs = dir.join(JOBS);
    if tasks == RunningTasks::Kill {
        let killed = on_thread(move || sealrun_runner::kill_tasks_in(&jobs)).await;
        return killed.context("cannot kill the tasks");
    }
    drop(folder);
    if tasks == RunningTasks::Leave {
        return Ok(());
    }
    while sealrun_runner::shims_in(&jobs)? > 0 {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let unstored = sealrun_runner::results_in(&jobs)?;
    ensure!(
        unstored.is_empty(),
        "stopped, and no job is running, but the mirrors may lack the results of these jobs: {}. \
         Keep {}, and start the worker from it to store them",
        Vec::from_iter(unstored.iter().map(|job| format!("{job:.12}"))).join(", "),
        dir.display()
    );
    ensure!(
        !dir.join(UNMIRRORED).try_exists()?,
        "stopped, and no job is running, but the mirrors may lack results, since the worker crashed or could not copy them all. \
         Keep {}, start the worker from it, and repeat this once `worker status` shows none short of copies",
        dir.display()
    );
    Ok(())
}

impl Stopping {
    pub fn deadline(self) -> Option<Duration> {
        match self {
            Self::Finishing(at) => at,
            Self::Committing(at) => Some(at),
        }
    }
}

impl Shell {
    /// A later order can only hasten an earlier one.
    pub(super) fn begin_to_stop(&mut self, wait: bool, now: Now) {
        if self.stopping.and_then(Stopping::deadline).is_none() {
            match wait {
                true => tracing::info!("stopping once running jobs have finished"),
                false => tracing::info!("stopping; running jobs carry on until the next start"),
            }
            self.stopping = Some(Stopping::Finishing((!wait).then(|| now.tick + SHORT_JOBS_WAIT)));
            // A folder that stays would pass for a result that is not stored.
            self.last_sweep_wait = if wait { STOP_PATIENCE } else { LAST_SWEEP_WAIT };
            self.worker.handle_stop();
        }
    }

    pub(super) fn is_done(&mut self, now: Now) -> bool {
        let has_finished = |at: Option<Duration>| match self.is_recovery {
            true => self.worker.is_serving() && !self.worker.has_running_jobs(),
            false => self.worker.is_idle() || at.is_some() && !self.worker.is_serving(),
        };
        if let Some(Stopping::Finishing(at)) = self.stopping
            && (has_finished(at) || at.is_some_and(|at| now.tick >= at))
        {
            self.stopping = Some(Stopping::Committing(now.tick + LAST_COMMIT_WAIT));
        }
        let Some(Stopping::Committing(give_up_at)) = self.stopping else { return false };
        self.worker.is_all_committed() || now.tick >= give_up_at
    }

    /// Tells [`stop`] what only the worker's process knows. One that never served has changed nothing.
    pub(super) fn unmark_if_mirrored(&self) {
        let is_mirrored = match self.worker.is_serving() {
            true => self.is_recovery || !self.worker.may_have_unmirrored(),
            false => self.has_made_mark,
        };
        if is_mirrored {
            // A mark that stays only makes a stop fail.
            let _ = fs::remove_file(self.dir.join(UNMIRRORED));
        }
    }
}

/// Returns whether the mark is new. It is made at the start, so that a crash leaves it too.
pub(super) fn mark_unmirrored(dir: &Path) -> bool {
    let path = dir.join(UNMIRRORED);
    let made = File::create_new(&path).and_then(|_| sealrun_storage::sync_name(&path));
    if let Some(error) = made.as_ref().err().filter(|it| it.kind() != ErrorKind::AlreadyExists) {
        tracing::warn!(%error, "`worker stop --wait` may not notice results that the mirrors lack");
    }
    made.is_ok()
}
