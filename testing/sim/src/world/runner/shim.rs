//! Shims, each the production `Slot` and `Verdict` over a scripted task. They take one step at a
//! time, so that a worker can die, or take a launch back, between any two.

use super::ending::{self, Ending, Work};
use crate::{
    Promise,
    world::{Input, Trap, Who, World, output::Files},
};
use sealrun_archive as archive;
use sealrun_protocol::{JobId, job::Span};
use sealrun_runner::{
    End, Finished, Output, ShimId, SupervisorId,
    machine::{Claims, Draft, Slot, Status, Stop, Ticket, Verdict},
};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

#[derive(Default)]
pub struct Shims {
    all: BTreeMap<ShimId, Shim>,
    /// The copy in which each supervisor ran.
    pub(super) places: BTreeMap<SupervisorId, usize>,
    pub(super) shares: BTreeMap<(SupervisorId, JobId), super::shares::Share>,
    /// Numbers steps, so that only a shim's latest counts.
    steps: u64,
}

struct Shim {
    /// In whose folder it works.
    copy: usize,
    /// The worker's process that started it.
    process: u64,
    slot: Slot,
    has_worker: bool,
    is_detached: bool,
    job: Option<Job>,
    drafts: VecDeque<Draft>,
    next_step: Option<u64>,
}

struct Job {
    ticket: Ticket,
    id: JobId,
    phase: Phase,
    /// When that phase is over.
    until: Duration,
    order: Option<End>,
    verdict: Verdict,
    began: Duration,
    written: Files,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Offered,
    Claimed,
    /// Its process exists, and is not yet the task's program.
    Forked,
    Running,
}

impl Shims {
    pub fn supervisors(&self) -> Vec<SupervisorId> {
        self.places.keys().copied().collect()
    }

    pub fn of_copy(&self, copy: usize) -> Vec<ShimId> {
        self.all.iter().filter(|(_, shim)| shim.copy == copy).map(|(id, _)| *id).collect()
    }

    pub fn is_alive(&self, shim: ShimId) -> bool {
        self.all.contains_key(&shim)
    }

    /// On any computer.
    pub fn is_running(&self, job: JobId) -> bool {
        self.all
            .values()
            .flat_map(|it| &it.job)
            .any(|it| it.id == job && it.phase == Phase::Running)
    }

    fn running_in(&self, copy: usize) -> Vec<(SupervisorId, JobId)> {
        let here = self.all.iter().filter(|(_, it)| it.copy == copy);
        let jobs = here.filter_map(|(id, it)| Some((id.supervisor, it.job.as_ref()?)));
        jobs.filter(|(_, job)| job.phase == Phase::Running).map(|(id, job)| (id, job.id)).collect()
    }

    pub fn has_any_of(&self, supervisor: SupervisorId) -> bool {
        self.all.keys().any(|it| it.supervisor == supervisor)
    }

    pub fn has_worker(&self, shim: ShimId) -> bool {
        self.all.get(&shim).is_some_and(|it| it.has_worker)
    }

    /// As when their machine stops, or their folder is deleted.
    pub fn kill_all_of(&mut self, copy: usize) {
        self.all.retain(|_, shim| shim.copy != copy);
    }

    /// Each that has a task will see that its counter has gone back.
    pub fn note_restore(&mut self, copy: usize) {
        let jobs = self.all.values_mut().filter(|it| it.copy == copy).flat_map(|it| &mut it.job);
        jobs.filter(|job| job.phase == Phase::Running)
            .for_each(|it| it.verdict.handle_overwritten());
    }
}

impl World {
    pub(in crate::world) fn orphan_shims(&mut self, copy: usize) {
        for id in self.shims.of_copy(copy) {
            if mem::take(&mut self.shim(id).has_worker) {
                self.step_soon(id, 30_000);
            }
        }
    }

    pub(in crate::world) fn step_shim(&mut self, id: ShimId, step: u64) {
        let Some(shim) = self.shims.all.get_mut(&id) else { return };
        if shim.next_step.take_if(|it| *it == step).is_none() {
            return;
        }
        // Usually it goes straight on, which keeps a run cheap.
        while self.advance_shim(id) {
            let is_offered =
                self.shim(id).job.as_ref().is_some_and(|it| it.phase == Phase::Offered);
            if self.dice.percent(10) {
                if is_offered {
                    let copy = self.shim(id).copy;
                    self.spring(copy, Trap::Spawn);
                }
                // One that has lost its core here may outlast its worker, and the next one's start.
                return self.step_soon(id, if is_offered { 100_000 } else { 200 });
            }
        }
    }

    pub(super) fn start_shim(&mut self, copy: usize, id: ShimId, claims: Claims) {
        let (process, slot) = (self[Who::Copy(copy)].process, Slot::new(id, claims));
        let (is_detached, job, drafts, next_step) = Default::default();
        let shim =
            Shim { copy, process, slot, has_worker: true, is_detached, job, drafts, next_step };
        self.shims.all.insert(id, shim);
    }

    pub(super) fn wake_idle_shims(&mut self, supervisor: SupervisorId, offers: usize) {
        let own = self
            .shims
            .all
            .iter()
            .filter(|(id, it)| id.supervisor == supervisor && it.job.is_none());
        let asleep = own.filter(|(_, it)| it.next_step.is_none()).map(|(id, _)| *id).take(offers);
        Vec::from_iter(asleep).into_iter().for_each(|id| self.step_soon(id, 200));
    }

    pub(super) fn pass_stop(&mut self, id: ShimId, Stop { ticket, politely }: Stop) {
        let cause = if politely { End::Cancelled { started: true } } else { End::Lost };
        let job = self.shims.all.get_mut(&id).and_then(|it| it.job.as_mut());
        if let Some(job) = job.filter(|job| job.ticket == ticket) {
            job.order = Some(cause);
            self.step_soon(id, if politely { 50_000 } else { 200 });
        }
    }

    pub(super) fn cancel_detached(&mut self, copy: usize, job: JobId) {
        for id in self.shims_with(copy, job) {
            let ticket = self.shim(id).job.as_ref().expect("it has one").ticket;
            self.pass_stop(id, Stop { ticket, politely: true });
        }
    }

    pub fn kill_shim(&mut self, id: ShimId) {
        if let Some(shim) = self.shims.all.remove(&id).filter(|it| it.has_worker) {
            self.reap(shim.copy, id.slot);
        }
    }

    /// This copy has committed the job's outcome. A fenced copy may still spawn it afterwards, and
    /// a journal that was lost names no supervisor.
    pub(super) fn check_nothing_runs_on(&mut self, copy: usize, job: JobId, since: Duration) {
        for id in self.shims_with(copy, job) {
            let may_be_unnamed = self.epoch_may_change;
            let shim = self.shim(id);
            let task = shim.job.as_ref().expect("it has one");
            let is_known = shim.copy == copy || task.began < since && !may_be_unnamed;
            if task.phase == Phase::Running && is_known {
                let what = format!("job {job:?} has an outcome, and runs on beside its worker");
                self.checker.fail(Promise::Truth, what);
            }
        }
    }

    /// A job that is only offered can still be recalled.
    pub fn is_claimed_by_a_shim(&self, job: JobId) -> bool {
        let mut jobs = self.shims.all.values().flat_map(|it| &it.job);
        jobs.any(|it| it.id == job && it.phase != Phase::Offered)
    }

    pub fn shims_with(&self, copy: usize, job: JobId) -> Vec<ShimId> {
        let has_it = |it: &Shim| it.job.as_ref().is_some_and(|it| it.id == job);
        let found = self.shims.all.iter().filter(|(_, it)| has_it(it));
        found
            .filter(|(_, it)| self.copies_beside(copy).contains(&it.copy))
            .map(|it| *it.0)
            .collect()
    }

    fn shim(&mut self, id: ShimId) -> &mut Shim {
        self.shims.all.get_mut(&id).expect("it is alive")
    }

    fn step_soon(&mut self, id: ShimId, at_most_us: u64) {
        let delay = self.dice.micros(10, at_most_us);
        self.step_after(id, delay);
    }

    fn step_after(&mut self, id: ShimId, delay: Duration) {
        self.shims.steps += 1;
        let step = self.shims.steps;
        self.shim(id).next_step = Some(step);
        let who = Who::Copy(self.shim(id).copy);
        self.schedule(who, delay, Input::Shim(id, step));
    }

    /// Returns whether it has more to do at once.
    fn advance_shim(&mut self, id: ShimId) -> bool {
        let now = self.now;
        let shim = self.shim(id);
        let copy = shim.copy;
        let is_listening = shim.job.as_ref().is_none_or(|it| it.phase == Phase::Running);
        if !shim.has_worker && is_listening && !mem::replace(&mut shim.is_detached, true) {
            shim.drafts.extend(shim.slot.detach(shim.job.as_ref().map(|it| it.id)));
            return true;
        }
        if let Some(draft) = shim.drafts.pop_front() {
            let name = draft.name.clone();
            if let Some(handover) = draft.vouch(&mut self.copy(copy).site) {
                self.copy(copy).site.handovers.entry(name).or_insert(handover);
            }
            // It takes syncs, and the next worker may look meanwhile.
            self.step_soon(id, 100_000);
            return false;
        }
        let Some(job) = &mut shim.job else { return self.take_offer(id) };
        match job.phase {
            Phase::Offered if shim.slot.claim(job.ticket) => job.phase = Phase::Claimed,
            Phase::Offered => shim.job = None,
            Phase::Claimed => match shim.slot.check_spawn(job.id) {
                Ok(()) => self.fork(id),
                Err(finished) => self.report_end(id, *finished),
            },
            _ if job.order.is_some() => {
                let has_run = job.phase == Phase::Running;
                // Half of the tasks have exited by then, and left their work running.
                if has_run && job.id.0[0] % 2 == 0 {
                    job.verdict.handle_exit(Ok(Status::Code(0)), Duration::ZERO);
                }
                job.verdict.handle_stop(job.order.take());
                // A task may park its instrument and exit with 0.
                let exit = has_run.then_some(Status::Code(0)).ok_or("a signal".into());
                job.verdict.handle_exit(exit, Duration::ZERO);
                let job = job.id;
                self.checker.note_facts(job, |it| it.was_stopped = has_run);
                self.end_task(id);
            }
            _ if now < job.until => {
                let delay = job.until - now;
                self.step_after(id, delay);
                return false;
            }
            Phase::Forked => self.exec(id),
            Phase::Running => return self.exit(id),
        }
        true
    }

    fn take_offer(&mut self, id: ShimId) -> bool {
        let Shim { copy, is_detached, .. } = *self.shim(id);
        if is_detached {
            self.shims.all.remove(&id);
            return false;
        }
        let queue = &mut self.supervisor(copy).expect("it has a worker").queue;
        queue.refill();
        let Some((ticket, job)) = queue.wires.offers.pop_front() else { return false };
        let (phase, began) = (Phase::Offered, self.now);
        let (until, order, written) = Default::default();
        let verdict = Verdict::new(ending::rules());
        self.shim(id).job =
            Some(Job { ticket, id: job, phase, until, order, verdict, began, written });
        true
    }

    fn job(&mut self, id: ShimId) -> &mut Job {
        self.shim(id).job.as_mut().expect("it has one")
    }

    fn task_name(&mut self, id: ShimId) -> Option<&str> {
        let job = self.job(id).id;
        self.checker.request(job)?.task()
    }

    fn fork(&mut self, id: ShimId) {
        let may_be_slow = matches!(self.task_name(id), Some("slow" | "single"));
        let is_slow = may_be_slow && self.dice.percent(20);
        let until = self.now + if is_slow { self.dice.millis(50, 1000) } else { Duration::ZERO };
        (self.job(id).phase, self.job(id).until) = (Phase::Forked, until);
    }

    fn exec(&mut self, id: ShimId) {
        let (now, Shim { copy, process, .. }) = (self.now, &*self.shim(id));
        let (copy, process, job) = (*copy, *process, self.job(id).id);
        // Its story is about time, and requires it to succeed whatever the dice say.
        let is_sure = self.task_name(id) == Some("marathon");
        if !is_sure && self.dice.percent(3) && !self.are_tasks_sure {
            self.job(id).verdict.handle_exit(Err("no such program".into()), Duration::ZERO);
            return self.end_task(id);
        }
        let is_broken = self.broken.contains(&copy);
        let time = match self.task_name(id) {
            Some("quick") => self.dice.millis(1, 15) + self.slowdown,
            _ if is_broken => self.dice.millis(1, 5),
            Some("marathon") => Duration::from_secs(8 * 24 * 3600),
            _ => self.dice.millis(5, 1500),
        };
        tracing::debug!("spawns {job:?}");
        self.report.count("job: spawned");
        // A job that has its slot counts as running, and so is past any revocation.
        let process = if self.job(id).began == now { process } else { 0 };
        self.checker.note_spawn(job, process, now);
        if self.shim(id).has_worker {
            self.process(copy).expect("it has a worker").worker.handle_running(job, None);
        }
        if self.run_real_task(job) {
            self.copy(copy).site.outputs.stand_in_for(job);
        }
        let may_fail = !self.are_tasks_sure || self.has_undeliverable_files;
        let site = &mut self.copies[copy].as_mut().expect("it has a shim").site;
        let written = site.outputs.run_task(job, !is_sure, may_fail, &mut self.dice);
        let time = time + written.tree_content().map_or(Duration::ZERO, |_| self.instrument_time);
        let task = self.job(id);
        (task.phase, task.began, task.until, task.written) =
            (Phase::Running, now, now + time, written);
        if self.has_needs {
            self.check_shares(copy, job, &self.shims.running_in(copy));
        }
        self.spring(copy, Trap::Spawn);
    }

    /// Returns whether the shim is still alive.
    fn exit(&mut self, id: ShimId) -> bool {
        let (copy, job) = (self.shim(id).copy, self.job(id).id);
        let luck = if self.task_name(id) == Some("marathon") { 0 } else { self.dice.below(30) };
        let luck = if self.are_tasks_sure { 0 } else { luck };
        if luck == 1 && self.supervisors_survive_percent < 100 {
            self.kill_shim(id);
            return false;
        }
        // A shutdown is the end of the shims too.
        let luck = if luck == 9 && self.supervisors_survive_percent == 100 { 0 } else { luck };
        let endings = match self.broken.contains(&copy) {
            true => &[Ending::CommandFails],
            false => Ending::for_luck(luck),
        };
        let ending = endings[usize::from(job.0[1]) % endings.len()];
        let written = mem::take(&mut self.job(id).written);
        self.copy(copy).site.outputs.finish_task(job, &written);
        self.job(id).written = written;
        let work = ending.play(&mut self.job(id).verdict);
        self.checker.note_facts(job, |it| {
            (it.has_failed_writer, it.was_stopped) = (work == Work::Failed, work == Work::Cut);
        });
        self.end_task(id);
        true
    }

    fn end_task(&mut self, id: ShimId) {
        let (now, copy, task) = (self.now, self.shim(id).copy, self.job(id));
        let (job, ran_for, files) = (task.id, now - task.began, task.written.payload());
        let as_tree = task.written.tree_content();
        let (end, mut remarks) = mem::take(&mut task.verdict).finish();
        if task.phase == Phase::Running && end != End::Lost {
            self.checker.note_instrument_clear(Some(job));
        }
        let mut output = self.copy(copy).site.outputs.salvage(job).0;
        if let End::Exited(code) = end {
            let is_large = self.dice.percent(self.large_outputs_percent);
            let large = self.large_output_bytes / job.0.len();
            let stdout = job.0.repeat(if is_large { large } else { 1 + self.dice.below(30) });
            let real = self.files.as_ref().and_then(|it| it.payload(job));
            let payload = real.or(files).unwrap_or_else(|| {
                let payload = archive::inline(&stdout, &[]).expect("it is small");
                output = Output::Memory { stdout, stderr: Vec::new() };
                payload
            });
            let as_tree = self.files.as_ref().and_then(|it| it.tree_content(job)).or(as_tree);
            self.checker.note_exit(job, code, &payload, as_tree, now);
        }
        remarks.may_start_later &= self.dice.percent(70);
        let [started_ms, exited_ms] = [now - ran_for, now].map(|it| it.as_millis() as u64);
        let ran = Span { started_ms, exited_ms, cpu_ms: None, peak_memory_bytes: None };
        let ran = self.times_runs.then_some(ran);
        self.report_end(
            id,
            Finished { job, end, ran_for, cpu_time: ran_for, output, remarks, ran },
        );
    }

    fn report_end(&mut self, id: ShimId, finished: Finished) {
        let shim = self.shims.all.get_mut(&id).expect("it is alive");
        let (copy, ticket) = (shim.copy, shim.job.take().expect("it has one").ticket);
        let site = &self.copies[copy].as_ref().expect("it has a shim").site;
        if shim.is_detached {
            return shim.drafts.push_back(shim.slot.last(finished, site));
        }
        shim.slot.handle_reported(ticket, &finished, site);
        if shim.has_worker {
            self.supervisor(copy).expect("it has a worker").queue.finish(ticket, finished);
            self.supervise(copy);
        }
    }
}
