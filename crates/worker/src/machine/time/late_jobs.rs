//! Jobs that may have been accepted after their deadlines.
//!
//! A request that lay in a socket while its machine was paused is accepted before any mirror is heard.
//! The replies that commit it are the first to show the time. Such a job is held and not cancelled,
//! since the mirrors' clocks may only have been put right, and a cancel would spend its key.

use crate::machine::{Result, Worker};
use crate::state::record::Hold;
use sealrun_protocol::{JobId, limits::RETENTION_MS};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, time::Duration};

const INTERVAL: Duration = Duration::from_secs(1);
const UNRELEASED: &str = "its request may have expired, and it was not released within 7 days";

#[derive(Default)]
pub struct LateJobs {
    /// The jobs of later entries were accepted after the mirrors last showed their clocks.
    judged_through: Option<u64>,
    held: BTreeMap<JobId, Late>,
    judge_at: Duration,
}

#[derive(Clone, Copy)]
struct Late {
    deadline_ms: u64,
    /// Its user's 7 days count from this, or from its deadline once a restart has forgotten it.
    since_ms: u64,
}

impl<D: Disk> Worker<D> {
    /// `news_ms` is a later time that the mirrors have just shown, and that worker time has yet to count.
    pub(super) fn hold_late_jobs(&mut self, news_ms: Option<u64>) -> Result {
        let through = self.time.late.judged_through.unwrap_or(self.journal.last_seq());
        self.time.late.judged_through = Some(through.max(self.journal.committed()));
        let Some(since_ms) = news_ms else { return Ok(()) };
        // A child's deadline is not its user's, who could not release it either.
        let jobs = self.scheduler.jobs().filter(|(job, _)| !self.state.pools.is_child(job));
        let jobs = jobs.map(|(job, _)| (job, self.state.jobs[&job]));
        for (job, known) in Vec::from_iter(jobs.filter(|(_, it)| it.first_seq > through)) {
            let deadline_ms = self.accepted(job, known)?.head.deadline_ms;
            if deadline_ms <= since_ms && !self.state.has_passed(deadline_ms) {
                self.await_release(job, Hold::Expiry)?;
                self.time.late.held.insert(job, Late { deadline_ms, since_ms });
            }
        }
        Ok(())
    }

    /// A job goes back in the queue if the mirrors take their step back in time.
    pub(super) fn judge_late_jobs(&mut self) -> Result {
        if self.now.tick < self.time.late.judge_at {
            return Ok(());
        }
        self.time.late.judge_at = self.now.tick + INTERVAL;
        self.time.late.held.retain(|job, _| self.state.held.contains_key(job));
        let held = self.state.held.iter().filter(|(_, why)| matches!(why, Hold::Expiry));
        for job in Vec::from_iter(held.map(|(&job, _)| job).filter(|it| self.is_set_aside(it))) {
            let Late { deadline_ms, since_ms } = self.late(job)?;
            if self.state.has_passed(since_ms + RETENTION_MS) {
                self.cancel(job, UNRELEASED)?;
            } else if self.mirrors_clock().is_some() && !self.may_have_passed(deadline_ms) {
                self.end_hold(job)?;
            }
        }
        Ok(())
    }

    fn late(&mut self, job: JobId) -> Result<Late> {
        if let Some(&late) = self.time.late.held.get(&job) {
            return Ok(late);
        }
        let deadline_ms = self.accepted(job, self.state.jobs[&job])?.head.deadline_ms;
        Ok(*self.time.late.held.entry(job).or_insert(Late { deadline_ms, since_ms: deadline_ms }))
    }
}
