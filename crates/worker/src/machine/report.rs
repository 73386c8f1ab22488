//! What the worker shows its administrator.

use super::{Mode, PauseStatus, Result, Worker};
use crate::state::{
    Phase,
    record::{Accepted, Grant, Record},
};
use sealrun_protocol::{
    Address, codec,
    history::Ending,
    job::{Request, Statement},
    message::Load,
};
use sealrun_storage::Disk;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};
use std::time::{Duration, UNIX_EPOCH};

/// An export is read in parts, so that jobs go on meanwhile.
const ENTRIES_PER_PART: u64 = 32;

/// What `sealrun worker status` shows.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub address: Address,
    pub version: &'static str,
    pub state: Activity,
    pub queued: usize,
    /// Only a few more jobs of each user and task are accepted.
    pub queue_full: bool,
    /// From replaced identities, and not yet released.
    pub suspended: usize,
    pub running: usize,
    pub storing: usize,
    pub slots: usize,
    /// If it is a pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub members: Option<Vec<crate::pool::MemberStatus>>,
    /// Within their retention.
    pub jobs: usize,
    /// Past their retention, and not collected.
    pub kept: usize,
    /// Uncollected results whose users lost their grants when the fleet removed the worker.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stranded: Option<usize>,
    /// The whole worker is.
    pub paused: bool,
    pub pauses: Vec<PauseStatus>,
    /// Why `fleet resume --after-gap` leaves it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub needs_own_word: Option<&'static str>,
    pub keys: usize,
    pub max_keys: usize,
    pub users: usize,
    pub owner: Option<Address>,
    /// Somebody can rebuild it from its mirrors.
    pub recoverable: bool,
    /// Who can.
    pub recoverable_by: Vec<Address>,
    /// The latest times that somebody did.
    pub recoveries: Vec<Value>,
    /// A small result could be stored, on its disk and on its mirrors.
    pub has_room: bool,
    pub disk_free_bytes: u64,
    pub waiting_for: Option<String>,
    /// Why the settings in force are not all those of its files.
    pub settings_warning: Option<String>,
    pub mirrors_full: bool,
    /// Results and large inputs that have yet to be copied to a mirror, and 1 for a journal that has.
    /// 1 while it starts, since it cannot count them yet.
    pub short_of_copies: usize,
    pub clock_offset_ms: u64,
    /// The time that only this machine's clock, or only its mirrors', has seen pass.
    pub disputed_ms: u64,
    pub floor_ms: u64,
    pub longest_commit_ms: u64,
    pub journal: sealrun_journal::Status,
    /// Why the relay cannot be reached, if it cannot.
    #[serde(rename = "relay", serialize_with = "connected_or_why_not")]
    pub offline: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Activity {
    Starting,
    Serving,
    Draining,
    Stopping,
}

impl<D: Disk> Worker<D> {
    pub fn status(&self) -> Status {
        let recovery = |&(by, at_ms): &(Address, u64)| json!({ "by": by, "at": timestamp(self.state.clock.date_of(at_ms)) });
        Status {
            address: self.identity.address(),
            version: env!("CARGO_PKG_VERSION"),
            state: match self.mode {
                _ if !self.serving => Activity::Starting,
                Mode::Open => Activity::Serving,
                Mode::Draining => Activity::Draining,
                Mode::Stopping => Activity::Stopping,
            },
            queued: self.scheduler.queued(),
            queue_full: self.scheduler.is_full(),
            suspended: self.scheduler.suspended(),
            running: self.scheduler.running(),
            storing: self.scheduler.storing(),
            slots: self.configured_slots(),
            members: self.executor.members(self.now.tick),
            jobs: self.state.jobs.len() - self.state.overdue.len(),
            stranded: Some(self.stranded_results()).filter(|&count| count > 0),
            kept: self.state.overdue.len(),
            paused: self.state.pauses.of_worker().is_some(),
            pauses: self.pauses(),
            needs_own_word: self.needs_own_word(),
            keys: self.state.keys.own_len(),
            max_keys: self.config.max_keys,
            users: self.state.live_grants().count(),
            owner: self.state.owner.as_ref().map(|owner| owner.address),
            recoverable: self.journal.has_recovery(),
            recoverable_by: self.policy.recoverers().collect(),
            recoveries: self.policy.recoveries().iter().map(recovery).collect(),
            has_room: self.journal.has_room(),
            disk_free_bytes: self.journal.capacity().map_or(0, |disk| disk.free),
            waiting_for: self
                .awaited_nodes()
                .or_else(|| self.waiting())
                .or_else(|| self.time_dispute())
                .or_else(|| self.awaited_claims())
                .or_else(|| self.journal.delayed_move()),
            settings_warning: self.settings.warning(),
            mirrors_full: self.space.are_mirrors_full(),
            short_of_copies: self.short_of_copies(),
            clock_offset_ms: self.state.clock.reading(0).offset_ms,
            disputed_ms: self.disputed_ms(),
            floor_ms: self.state.floor_ms,
            longest_commit_ms: self.commits.times().longest.as_millis() as u64,
            journal: self.journal.status(),
            offline: self.offline.clone(),
        }
    }

    pub(super) fn load(&self) -> Load {
        let Self { scheduler, config, .. } = self;
        let (running, slots, (used, resources)) = self.occupancy();
        let has_needs = config.tasks.iter().any(|(_, task)| task.needs.is_some());
        Load {
            running: running as u64,
            queued: (scheduler.queued() + scheduler.running()).saturating_sub(running) as u64,
            slots: slots as u64,
            used: has_needs.then_some(used),
            resources: has_needs.then_some(resources),
        }
    }

    pub(super) fn users(&self) -> Value {
        let row = |g: &Grant| json!({ "name": g.name, "address": g.address, "tasks": g.tasks });
        self.state.live_grants().map(row).collect()
    }

    pub(super) fn export(&mut self, from: u64) -> Result<Value> {
        let from = from.max(self.journal.first_seq());
        let end = (from + ENTRIES_PER_PART).min(self.journal.committed() + 1);
        let mut rows = Vec::new();
        for seq in from..end {
            for record in self.entry(seq)?.to_vec() {
                if let Record::Accepted(accepted) = record
                    && self
                        .state
                        .jobs
                        .get(&accepted.head.job)
                        .is_some_and(|job| job.first_seq == seq)
                {
                    rows.push(self.row(&accepted)?);
                }
            }
        }
        let next = (end <= self.journal.committed()).then_some(end);
        if next.is_none() {
            rows.append(&mut self.rows_being_carried()?);
        }
        Ok(json!({ "rows": rows, "next": next }))
    }

    /// Compaction moves a job to a new entry at once, whose commit an outage can hold up for days.
    fn rows_being_carried(&mut self) -> Result<Vec<Value>> {
        let committed = self.journal.committed();
        let moved = self
            .state
            .jobs
            .iter()
            .filter(|(_, known)| known.first_seq > committed && known.phase != Phase::Settled);
        let mut rows = Vec::new();
        for (job, known) in Vec::from_iter(moved.map(|(&job, &known)| (job, known))) {
            let accepted = self.accepted(job, known)?;
            if accepted.first_in.is_some_and(|seq| seq <= committed) {
                rows.push(self.row(&accepted)?);
            }
        }
        Ok(rows)
    }

    fn row(&mut self, accepted: &Accepted) -> Result<Value> {
        let (job, known) = (accepted.head.job, self.state.jobs[&accepted.head.job]);
        let request: Request = codec::decode(&accepted.request.body)?;
        let receipt: Statement = codec::decode(&accepted.receipt.body)?;
        let mut row = json!({
            "job": job,
            "user": self.state.grants.get(&known.grant).map(|grant| &grant.name),
            "address": request.user,
            "task": request.task(),
            "params": request.params,
            "key": request.key,
            "accepted_at": timestamp(self.state.clock.date_of(receipt.time_ms)),
            "state": if known.phase == Phase::Accepted { "accepted" } else { "running" },
            "started": null,
            "exit_code": null,
            "ended_at": null,
            "started_at": null,
            "exited_at": null,
            "cpu_seconds": null,
            "peak_memory_bytes": null,
        });
        if self.has_ended(known) {
            let Ending { summary: outcome, time_ms, ran, .. } = self.ending(job, known)?;
            row["state"] = outcome.unknown.map_or(json!(outcome.state), |_| json!("unknown"));
            row["started"] = json!(outcome.started);
            row["exit_code"] = json!(outcome.exit_code);
            row["ended_at"] = json!(timestamp(self.state.clock.date_of(time_ms)));
            row["started_at"] = json!(ran.map(|it| timestamp(it.started_ms)));
            row["exited_at"] = json!(ran.map(|it| timestamp(it.exited_ms)));
            row["cpu_seconds"] = json!(ran.and_then(|it| it.cpu_seconds()));
            row["peak_memory_bytes"] = json!(ran.and_then(|it| it.peak_memory_bytes));
        }
        Ok(row)
    }
}

fn connected_or_why_not<S: Serializer>(
    why: &Option<String>,
    to: S,
) -> std::result::Result<S::Ok, S::Error> {
    to.serialize_str(why.as_deref().unwrap_or("connected"))
}

pub(super) fn timestamp(time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
}
