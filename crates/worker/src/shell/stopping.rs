//! The ways in which a worker stops, and what becomes of its tasks.

use super::{
    Shell, admin,
    control::{OTHER_RELEASE, Refused},
};
use crate::{Command, machine::STOP_PATIENCE, setup};
use anyhow::{Context, Result, bail, ensure};
use sealrun_protocol::Now;
use sealrun_storage::{DirLock, on_thread};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{fs::File, path::Path, time::Duration};
use tokio::{sync::watch, time::timeout};

/// How long short jobs get to end, so that their results need not wait for the next start.
const SHORT_JOBS_WAIT: Duration = Duration::from_secs(1);
/// How long a stopping worker waits for its mirrors. Its own disk has everything by then.
const LAST_COMMIT_WAIT: Duration = Duration::from_secs(5);
pub(super) const LAST_SWEEP_WAIT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// One look could fall on the very moment at which a worker here exits.
const LOOKS_ELSEWHERE: u32 = 20;
/// A worker that has room makes its socket again well within as many looks.
const LOOKS_WITHOUT_SOCKET: u32 = 100;
const LAST_ANSWER_WAIT: Duration = Duration::from_secs(5);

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

/// The answer to a stop that waits, which the worker gives as it exits.
#[derive(Serialize, Deserialize)]
enum LastWord {
    Mirrored(Proof),
    /// What the mirrors have not confirmed.
    Unproved(String),
}

#[derive(Serialize, Deserialize)]
struct Proof {
    /// Somebody can rebuild the worker from its mirrors.
    is_recoverable: bool,
    /// How many results nobody can collect, since its fleet has removed it.
    #[serde(default)]
    stranded: Option<usize>,
    #[serde(default)]
    owes_a_pool: bool,
}

/// Stops the worker in `dir`, and succeeds only if its folder can then be thrown away.
pub async fn retire(dir: &Path) -> Result<()> {
    ensure!(
        !super::pools::is_shared_host(dir),
        "not stopped, since this worker keeps one of three copies of the coordinator's or a pool's \
         journal. Name other hosts with `sealrun fleet coordinator A B C --wait 1h`, and repeat this"
    );
    let (Proof { is_recoverable, stranded, owes_a_pool }, folder) =
        (stop_with_proof(dir).await?, dir.display());
    if let Some(count) = stranded {
        bail!(
            "stopped, but its fleet has removed it, so nobody can collect its uncollected results \
             (jobs: {count}). Keep {folder}, start the worker, save and remove those with \
             `sealrun worker kept`, and repeat this"
        );
    }
    ensure!(
        !owes_a_pool,
        "stopped, but a pool has not confirmed that it has the outcomes of the jobs that ran here. \
         Keep {folder}, start the worker from it, and repeat this while the pool's host is running"
    );
    ensure!(
        is_recoverable,
        "stopped, but nobody could rebuild the worker from its mirrors. Keep {folder}, start the \
         worker from it, and repeat this once `worker status` shows it recoverable"
    );
    let kept = crate::kept::list(dir)?.len();
    ensure!(
        kept == 0,
        "stopped, but output that was never delivered is on this disk alone (jobs: {kept}). Keep \
         {folder}, save or remove that with `sealrun worker kept`, start the worker, and repeat this"
    );
    if let Some(left) = crate::kept::left_over(dir)? {
        bail!(
            "stopped, but tasks wrote files that are in no result, and on this disk alone. Save or \
             remove what {} holds, start the worker, and repeat this",
            left.display()
        );
    }
    Ok(())
}

/// Stops the worker in `dir`, if it is running, and returns once it and `tasks` are dealt with.
/// A stop that awaits them fails unless the mirrors show that they have every result.
pub async fn stop(dir: &Path, tasks: RunningTasks) -> Result<()> {
    if tasks == RunningTasks::Await {
        return stop_with_proof(dir).await.map(drop);
    }
    let (_lock, _) = stop_process(dir, false).await?;
    if tasks == RunningTasks::Leave {
        return Ok(());
    }
    for jobs in crate::kept::run_folders(dir)? {
        let killed = on_thread(move || sealrun_runner::interrupt_tasks_in(&jobs)).await;
        let jobs = killed.context("cannot kill the tasks")?;
        if jobs > 0 {
            tracing::warn!(
                jobs,
                "the disk has refused some logs, which wait in memory; make room before a reboot"
            );
        }
    }
    Ok(())
}

/// Returns the folder's lock, and the last word of a worker that gave one.
async fn stop_process(dir: &Path, wait: bool) -> Result<(DirLock, Option<LastWord>)> {
    setup::address(dir)?;
    // One that is only just starting or stopping may not answer, so it is asked until it has.
    let (mut answer, mut looks_elsewhere, mut unanswered) = (None, 0, 0);
    loop {
        if let Some(lock) = setup::try_lock(dir)? {
            return Ok((lock, serde_json::from_value(answer.unwrap_or_default())?));
        }
        // The lock of the folder itself does not reach another machine.
        looks_elsewhere += u32::from(File::open(dir)?.try_lock().is_ok());
        ensure!(
            looks_elsewhere < LOOKS_ELSEWHERE,
            "the worker in {} runs on another machine; stop it there",
            dir.display()
        );
        if answer.is_none() {
            answer = match admin(dir, Command::Stop { wait }).await {
                Err(error) if error.is::<Refused>() => return Err(error.context(OTHER_RELEASE)),
                answer => answer.ok(),
            };
            unanswered += u32::from(answer.is_none());
            if answer.is_none() && unanswered == LOOKS_WITHOUT_SOCKET {
                tracing::warn!(
                    "still waiting, since the worker's socket does not answer; make room if its disk is full, or send it one SIGTERM"
                );
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn stop_with_proof(dir: &Path) -> Result<Proof> {
    let (_, last_word) = stop_process(dir, true).await?;
    let mut unstored = Vec::new();
    for jobs in crate::kept::run_folders(dir)? {
        while sealrun_runner::shims_in(&jobs)? > 0 {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        unstored.extend(sealrun_runner::results_in(&jobs)?);
    }
    ensure!(
        unstored.is_empty(),
        "stopped, and no job is running, but the mirrors may lack the results of these jobs: {}. \
         Keep {}, and start the worker from it to store them",
        Vec::from_iter(unstored.iter().map(|job| format!("{job:.12}"))).join(", "),
        dir.display()
    );
    let why = match last_word {
        Some(LastWord::Mirrored(proof)) => {
            return Ok(proof);
        }
        Some(LastWord::Unproved(what)) => format!("most of the mirrors have not confirmed {what}"),
        None => "the mirrors may lack results, and only a running worker can ask them".into(),
    };
    bail!(
        "stopped, and no job is running, but {why}. Keep {}, start the worker from it, and repeat \
         this once `worker status` shows none short of copies",
        dir.display()
    )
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
        // A pool may not have polled since this worker started.
        let is_heard = || self.waiting_stops.is_empty() || !self.worker.owes_a_pool();
        self.worker.is_all_committed() && self.worker.has_taken_leave() && is_heard()
            || now.tick >= give_up_at
    }

    /// Answers the stops that wait. No note is left, since it could be out of date when it is read.
    pub(super) async fn say_last_word(&mut self, connections: watch::Sender<()>) {
        let tasks =
            if self.waiting_stops.is_empty() { RunningTasks::Leave } else { RunningTasks::Await };
        let pools = self.pools.stop(tasks).await;
        let word = match self.worker.stop_verdict() {
            Ok(()) if pools.is_err() || !self.worker.knows_its_pools() => {
                LastWord::Unproved("the journals of its pools".into())
            }
            Ok(()) => {
                let status = self.worker.status();
                LastWord::Mirrored(Proof {
                    is_recoverable: status.recoverable,
                    stranded: status.stranded,
                    owes_a_pool: self.worker.owes_a_pool(),
                })
            }
            Err(what) => LastWord::Unproved(what.to_string()),
        };
        for (number, asker) in self.askers.drain() {
            if self.waiting_stops.contains(&number) {
                let _ = asker.send(Ok(json!(word)));
            }
        }
        // No other command will be answered.
        self.events.close();
        while self.events.try_recv().is_ok() {}
        if !self.waiting_stops.is_empty() {
            let _ = timeout(LAST_ANSWER_WAIT, connections.closed()).await;
        }
    }
}
