//! The results that nobody has collected, or whose user is revoked, as the owner sees them.

use crate::{
    machine::{Result, Worker, report::timestamp},
    state::{Job, Phase, record::Claim},
};
use sealrun_protocol::{
    JobId, codec,
    job::{Request, Statement, Verdict},
};
use sealrun_storage::Disk;
use serde_json::{Value, json};

/// The list is read in parts, so that jobs go on meanwhile.
const JOBS_PER_PART: usize = 64;

impl<D: Disk> Worker<D> {
    pub(super) fn uncollected(&mut self, from: JobId) -> Result<Value> {
        let committed = self.journal.committed();
        let all = self.state.jobs.range(from..).map(|(&job, &known)| (job, known));
        let mut all =
            all.filter(|(job, known)| self.is_kept(job, known) && known.phase_seq <= committed);
        let part = Vec::from_iter(all.by_ref().take(JOBS_PER_PART));
        let (next, mut rows) = (all.next().map(|(job, _)| job), Vec::new());
        for (job, known) in part {
            let request: Request = codec::decode(&self.accepted(job, known)?.request.body)?;
            let Statement { time_ms, verdict, .. } = self.last_verdict(job, known)?;
            let Verdict::Ended(outcome) = verdict else { continue };
            let Some(bytes) = outcome.output.map(|payload| payload.size()) else { continue };
            rows.push(json!({
                "job": job,
                "why": "uncollected",
                "bytes": bytes,
                "since": timestamp(self.state.clock.date_of(time_ms)),
                "user": self.state.grants.get(&known.grant).map(|grant| &grant.name),
                "task": request.task(),
                "key": request.key,
            }));
        }
        Ok(json!({ "rows": rows, "next": next }))
    }

    pub(super) fn result(&mut self, job: JobId) -> Result<Value> {
        let Some(&known) = self.state.jobs.get(&job).filter(|known| self.is_kept(&job, known))
        else {
            return Ok(Value::Null);
        };
        Ok(json!(self.outcome(job, known)?.output.map(|payload| codec::encode(&payload))))
    }

    /// How many uncollected results lost their users when the fleet removed this worker.
    pub(in crate::machine) fn stranded_results(&self) -> usize {
        let is_removed =
            self.config.fleet.as_ref().zip(self.roster()).is_some_and(|(own, roster)| {
                roster.is_left_out() || roster.party(own.party).is_some_and(|it| !it.is_live())
            });
        let jobs = self.state.jobs.iter().take_while(|_| is_removed);
        let has_user = |job| self.state.user_of(job).is_some() || self.is_read_through_pool(job);
        jobs.filter(|(job, known)| known.is_uncollected() && !has_user(job)).count()
    }

    fn is_kept(&self, job: &JobId, known: &Job) -> bool {
        let is_retained = known.phase == Phase::Ended && known.claim != Claim::GivenUp;
        known.is_uncollected() && known.claim != Claim::Delivered
            || is_retained && self.state.user_of(job).is_none()
    }
}
