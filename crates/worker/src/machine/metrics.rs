//! The worker's figures for Prometheus. They name no user, task, key or job.

use super::{Worker, space::Storage};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use sealrun_journal::{MirrorHealth, MirrorRole};
use sealrun_protocol::job::{State, Verdict};
use sealrun_storage::Disk;

type Label = [(&'static str, &'static str); 1];

const STATES: [&str; 5] = ["succeeded", "failed", "cancelled", "interrupted", "refused"];

/// How the jobs of this process have ended, in the order of [`STATES`].
#[derive(Default)]
pub struct Totals([u64; STATES.len()]);

impl Totals {
    pub fn count(&mut self, verdict: &Verdict) {
        let index = match verdict {
            Verdict::Ended(outcome) => match outcome.state {
                State::Succeeded => 0,
                State::Failed => 1,
                State::Cancelled => 2,
                State::Interrupted => 3,
            },
            Verdict::Refused(..) => 4,
            _ => return,
        };
        self.0[index] += 1;
    }
}

impl<D: Disk> Worker<D> {
    /// In the OpenMetrics text format.
    pub(super) fn metrics(&self) -> String {
        let (status, mut registry) = (self.status(), Registry::with_prefix("sealrun_worker"));
        let members = || status.journal.mirrors.iter().filter(|it| it.role == MirrorRole::Member);
        let is_up = |state| matches!(state, MirrorHealth::Answering | MirrorHealth::ShortOfSpace);
        let has_quorum = self.journal.can_commit(self.now);
        let paused_tasks = status.pauses.iter().filter(|pause| pause.task.is_some()).count();
        for (name, help, value) in [
            (
                "relay_connected",
                "1 while it is logged in to the relay",
                status.offline.is_none().into(),
            ),
            ("mirrors", "Mirrors that count towards a quorum", members().count()),
            ("mirrors_up", "Those that answer", members().filter(|it| is_up(it.state)).count()),
            ("has_quorum", "1 while it can commit", has_quorum.into()),
            ("paused", "1 while the whole worker is paused", status.paused.into()),
            ("paused_tasks", "Tasks that are paused by themselves", paused_tasks),
            ("queued_jobs", "Accepted, and waiting for a slot", status.queued),
            ("running_jobs", "Jobs that have a slot", status.running),
            ("storing_jobs", "Jobs whose results are being stored", status.storing),
            (
                "term",
                "Rises at each start, when its counters begin again",
                status.journal.term as usize,
            ),
            ("slots", "Jobs that may run at once", status.slots),
            ("kept_results", "Uncollected results past their retention", status.kept),
            (
                "short_of_copies",
                "Results, large inputs and journals that lack a copy",
                status.short_of_copies,
            ),
            ("keys", "Spent idempotency keys", status.keys),
            ("keys_limit", "The most keys that it will hold", status.max_keys),
        ] {
            registry.register(name, help, ConstGauge::new(value as u64));
        }
        for (name, help, value) in [
            ("disk_free_bytes", "Free on its disk", status.disk_free_bytes as f64),
            ("journal_bytes", "The journal's size on its disk", status.journal.bytes as f64),
            (
                "clock_offset_seconds",
                "Worker time less the wall clock",
                status.clock_offset_ms as f64 / 1e3,
            ),
            (
                "disputed_seconds",
                "Time that only its own clock, or only its mirrors', has seen pass",
                status.disputed_ms as f64 / 1e3,
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }

        let waiting = Family::<Label, Gauge>::default();
        for (reason, holds) in [
            ("space", !status.has_room || self.lacks_room()),
            ("quorum", !has_quorum),
            ("paused", !status.pauses.is_empty()),
            ("fault", self.has_fault()),
        ] {
            waiting.get_or_create(&[("reason", reason)]).set(holds.into());
        }
        registry.register("waiting", "1 while this holds up jobs, or would", waiting);
        // Every state is there from the start, or a rate would miss its first job.
        let jobs = Family::<Label, Counter>::default();
        for (state, count) in STATES.into_iter().zip(self.totals.0) {
            jobs.get_or_create(&[("state", state)]).inc_by(count);
        }
        registry.register("jobs", "Jobs that have ended, and requests recorded as refused", jobs);

        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to memory cannot fail");
        text
    }

    fn lacks_room(&self) -> bool {
        self.space.are_mirrors_full()
            || [Storage::Disk, Storage::Mirrors].into_iter().any(|it| self.space.is_short_on(it))
            || self.uploads.first_reason().is_some()
    }

    fn has_fault(&self) -> bool {
        self.scheduler.queued_tasks().any(|task| self.scheduler.fault_of(task).is_some())
            || self.scheduler.jobs().any(|(_, job)| job.waiting.is_some())
    }
}
