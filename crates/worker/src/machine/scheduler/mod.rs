//! Where each unfinished job is, and which starts next.

mod faults;
mod gate;
mod held;
mod job;
mod pace;
mod permit;
mod policy;
mod queue;
mod runs;
mod waitlist;

pub use job::{Active, Stage};
pub use permit::{PendingStart, StartPermit, Unspent};
pub use policy::Turn;

use crate::{Config, resources::Stock};
use sealrun_protocol::{Amount, Epoch, JobId, job::Request, message::Progress};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem,
    ops::Index,
    time::Duration,
};

/// Stands for the slots of a pool, which only its members limit.
const UNLIMITED: usize = u32::MAX as usize;

#[derive(Default)]
pub struct Scheduler {
    /// How many jobs may run at once.
    slots: usize,
    jobs: BTreeMap<JobId, Active>,
    /// Orders jobs.
    accepted: u64,
    /// The epoch's name, while a gap is open.
    since_gap: Option<Epoch>,
    queue: queue::Queue,
    /// The jobs that await their sources. They have a limit of their own.
    awaiting: queue::Queue,
    /// The jobs that are staging, starting or launched.
    started: BTreeMap<JobId, Start>,
    pub gate: gate::Gate,
    pub stock: Stock,
    holdings: waitlist::Holdings,
    started_by_task: Tally,
    packing_by_task: Tally,
    /// The jobs that are packing or have exited.
    storing: BTreeSet<JobId>,
    launched: usize,
    suspended: usize,
    /// When a launch last found a slot free.
    in_use_since: Duration,
    runs: runs::RecentRuns,
    pace: pace::Pace,
    /// The threads that commit outrank tasks.
    has_priority: bool,
    faults: faults::Faults,
    /// Before this, a fenced copy's tasks may still be using the slots' instruments.
    starts_from: Duration,
    /// When to look for starts that are stuck, and jobs that have run for a moment.
    watch_at: Option<Duration>,
    /// When to take back the starts that wait for mirrors which are out of reach.
    give_up_at: Option<Duration>,
    wants_recall: bool,
}

#[derive(Default)]
struct Start {
    /// No slot was free for it yet.
    ahead: bool,
    /// Its watchers know that it is running.
    announced: bool,
}

/// A count of jobs for each task.
#[derive(Default)]
struct Tally(HashMap<String, usize>);

impl Scheduler {
    pub fn new(config: &Config) -> Self {
        let mut this = Self { slots: config.slots, ..Self::default() };
        this.stock.configure(config);
        this
    }

    pub fn without_slots() -> Self {
        Self { slots: UNLIMITED, ..Self::default() }
    }

    pub fn slots(&self) -> usize {
        self.slots
    }

    pub fn launched_jobs(&self) -> impl Iterator<Item = (JobId, &Active)> {
        self.started_jobs().filter(|it| it.1.is_launched())
    }

    /// Those that have a slot, or were started ahead of one.
    pub fn started_jobs(&self) -> impl Iterator<Item = (JobId, &Active)> {
        self.started.keys().map(|job| (*job, &self.jobs[job]))
    }

    pub fn get(&self, job: &JobId) -> Option<&Active> {
        self.jobs.get(job)
    }

    pub fn get_mut(&mut self, job: &JobId) -> Option<&mut Active> {
        self.jobs.get_mut(job)
    }

    /// Of a job that is known to be unfinished.
    pub fn job_mut(&mut self, job: JobId) -> &mut Active {
        self.jobs.get_mut(&job).expect("the job is unfinished")
    }

    pub fn jobs(&self) -> impl Iterator<Item = (JobId, &Active)> {
        self.jobs.iter().map(|(&job, active)| (job, active))
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn queued_tasks(&self) -> impl Iterator<Item = &str> {
        self.queue.by_task().map(|(task, _)| task)
    }

    /// Also those whose jobs await their sources.
    pub fn unstarted_tasks(&self) -> impl Iterator<Item = &str> {
        self.queued_tasks().chain(self.awaiting.by_task().map(|(task, _)| task))
    }

    pub fn is_full(&self) -> bool {
        self.queue.is_full() || self.awaiting.is_full()
    }

    pub fn is_full_for(&self, user: &str, request: &Request) -> bool {
        let (task, priority) =
            (request.task().unwrap_or_default(), request.priority.unwrap_or_default());
        self.queue.is_full_for(user, task, priority)
            || request.sources.is_some() && self.awaiting.is_full_for(user, task, priority)
    }

    /// Their urgent jobs go before other people's.
    pub fn set_urgent_users(&mut self, users: impl IntoIterator<Item = String>) {
        self.queue.may_jump = users.into_iter().collect();
    }

    /// Jobs that await their sources, or were started ahead of a slot, count too.
    pub fn queued(&self) -> usize {
        self.queue.len() + self.awaiting.len() + self.started.len() - self.running()
    }

    pub fn running(&self) -> usize {
        self.started.len().min(self.slots)
    }

    pub fn storing(&self) -> usize {
        self.storing.len()
    }

    /// Those that are being stored, or have a slot.
    pub fn jobs_under_way(&self) -> impl Iterator<Item = &Active> {
        self.storing.iter().chain(self.started.keys()).map(|job| &self.jobs[job])
    }

    pub fn suspended(&self) -> usize {
        self.suspended
    }

    pub fn has_launched(&self) -> bool {
        self.launched > 0
    }

    pub fn is_packing(&self, task: &str) -> bool {
        self.packing_by_task.of(task) > 0
    }

    /// A job waits although there is a slot for it.
    pub fn is_held_up(&self) -> bool {
        self.has_staging() || !self.queue.is_empty() && self.started.len() < self.slots
    }

    /// Whether this machine runs nothing.
    pub fn is_idle(&self, tick: Duration) -> bool {
        self.is_idle_but_for(&BTreeSet::new(), tick)
    }

    pub fn is_idle_but_for(&self, jobs: &BTreeSet<JobId>, tick: Duration) -> bool {
        (self.slots == UNLIMITED || self.started.keys().all(|job| jobs.contains(job)))
            && self.packing_by_task.iter().all(|(_, count)| count == 0)
            && tick >= self.starts_from
    }

    pub fn started_tasks(&self) -> impl Iterator<Item = &str> {
        self.started_by_task.iter().filter(|(_, count)| *count > 0).map(|(task, _)| task)
    }

    pub fn progress(&self, job: &JobId) -> Option<Progress> {
        let active = self.jobs.get(job)?;
        Some(match active.stage {
            Stage::Queued => Progress::Queued(self.queue.jobs_ahead(&active.place)),
            Stage::Suspended => Progress::Suspended,
            Stage::Awaiting | Stage::Staging | Stage::Starting(_) => Progress::Queued(0),
            Stage::Launched if !active.has_begun => Progress::Queued(0),
            Stage::Launched => Progress::Running,
            Stage::Packing(_) | Stage::Exited(_) => Progress::Storing,
        })
    }

    pub fn enqueue(&mut self, job: JobId, mut active: Active) {
        self.accepted += 1;
        active.place.order.number = self.accepted;
        active.place.order.is_held = held::is_held(&active, self.since_gap);
        self.queue.push(job, &active.place);
        self.jobs.insert(job, active);
    }

    /// The one place where a job changes stage, which keeps the queue and the counts in step.
    pub fn set_stage(&mut self, job: JobId, stage: Stage) -> Stage {
        let start = self.leave_stage(job);
        if !matches!(stage, Stage::Staging | Stage::Starting(_) | Stage::Launched) {
            self.release_resources(job);
        }
        match stage {
            Stage::Staging => self.join_gate(job),
            Stage::Packing(_) | Stage::Exited(_) => _ = self.storing.insert(job),
            Stage::Queued if start.is_some() => self.note_move(job),
            _ => {}
        }
        let active = self.jobs.get_mut(&job).expect("only an unfinished job has a stage");
        match stage {
            Stage::Queued => self.queue.push(job, &active.place),
            Stage::Awaiting => self.awaiting.push(job, &active.place),
            Stage::Suspended => self.suspended += 1,
            Stage::Staging | Stage::Starting(_) | Stage::Launched => {
                self.started.insert(job, start.unwrap_or_default());
                *self.started_by_task.of_mut(active.task()) += 1;
                self.launched += usize::from(matches!(stage, Stage::Launched));
            }
            Stage::Packing(_) => *self.packing_by_task.of_mut(active.task()) += 1,
            Stage::Exited(_) => {}
        }
        mem::replace(&mut active.stage, stage)
    }

    pub fn remove(&mut self, job: JobId) -> Active {
        self.leave_stage(job);
        self.release_resources(job);
        self.jobs.remove(&job).expect("it had a stage")
    }

    pub fn note_start_appended(&mut self, job: JobId, entry: u64) {
        if let Some(Active { stage: Stage::Starting(start), .. }) = self.jobs.get_mut(&job) {
            start.appended(entry);
        }
    }

    fn leave_stage(&mut self, job: JobId) -> Option<Start> {
        let active = &self.jobs[&job];
        match active.stage {
            Stage::Queued => self.queue.remove(&active.place),
            Stage::Awaiting => self.awaiting.remove(&active.place),
            Stage::Suspended => self.suspended -= 1,
            Stage::Staging => self.leave_gate(job),
            Stage::Launched => self.launched -= 1,
            Stage::Packing(_) => *self.packing_by_task.of_mut(active.task()) -= 1,
            _ => {}
        }
        self.storing.remove(&job);
        let start = self.started.remove(&job)?;
        *self.started_by_task.of_mut(self.jobs[&job].task()) -= 1;
        Some(start)
    }
}

impl<D: sealrun_storage::Disk> super::Worker<D> {
    /// For a machine that cannot have as many as the settings say. Call it before any job starts.
    pub fn limit_slots(&mut self, most: usize) {
        self.scheduler.slots = self.scheduler.slots.min(most);
    }

    /// Whether the threads that commit outrank tasks.
    pub fn set_priority(&mut self, has_priority: bool) {
        self.scheduler.has_priority = has_priority;
    }

    /// The cores and memory that count where `resources` is silent. Call it before anything else.
    pub fn set_machine(&mut self, size: Amount) {
        self.scheduler.stock.machine = size;
        self.scheduler.stock.configure(&self.config);
    }
}

impl Index<&JobId> for Scheduler {
    type Output = Active;

    fn index(&self, job: &JobId) -> &Active {
        &self.jobs[job]
    }
}

impl Tally {
    fn of(&self, task: &str) -> usize {
        self.0.get(task).copied().unwrap_or(0)
    }

    fn of_mut(&mut self, task: &str) -> &mut usize {
        super::entry_for(&mut self.0, task)
    }

    fn iter(&self) -> impl Iterator<Item = (&str, usize)> {
        self.0.iter().map(|(task, &count)| (task.as_str(), count))
    }
}
