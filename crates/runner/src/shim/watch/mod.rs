//! One task, from its spawn until none of its processes is left and its output is stored.

mod leftovers;
mod shutdown;
mod store;

use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use sealrun_protocol::{Now, job::Span};

use super::linger::Linger;
use super::logs::{Logs, MEMORY_BYTES};
use super::{Order, Running, Shim};
use crate::folders::{self, OUT};
use crate::os::{self, Reaped, Turn};
use crate::verdict::{Status, Verdict};
use crate::wire::Offer;
use crate::{End, Finished, Output};
use leftovers::{Detached, Orphans};
use shutdown::Shutdown;

/// For this long only a task's end wakes the shim, and its logs wait in the pipes.
const QUIET: Duration = Duration::from_millis(10);
/// A task that runs for longer gives up its turn, so that turns do not limit how many run.
const TURN_LASTS: Duration = Duration::from_millis(10);
/// A job that is still running this long after its first output has its logs saved as they
/// come. Counted from the spawn, a busy machine would give short jobs folders, and get busier.
const SAVE_AFTER: Duration = Duration::from_millis(200);
/// How often the output and any left-over processes are measured, and a full disk is tried again.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How often a shim without a worker looks for an order.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A process can fork while it is being killed, so the kill is repeated.
const KILL_EVERY: Duration = Duration::from_millis(20);
/// A task is stopped at once when its logs are this far past `max_output`. Two pipes hold as much.
const LOG_SLACK_BYTES: u64 = 128 * 1024;
/// Its pipes are then read only this often, so that it can park its instrument but not fill the disk.
const TRICKLE_EVERY: Duration = Duration::from_millis(250);
/// A program that has not begun by then is stuck, as on a share that does not answer.
const LONGEST_EXEC: Duration = Duration::from_secs(60);

/// Fails if the program did not run for a reason that may pass.
pub fn watch(
    shim: &mut Shim,
    offer: &Offer,
    running: Running,
    turn: Option<Turn>,
) -> io::Result<Finished> {
    let Running { process, logs, workspace, began, started_ms, number, tripwire, stamps } = running;
    let mut watch = Watch {
        shim,
        offer,
        process,
        logs,
        workspace,
        tripwire,
        stamps,
        began,
        turn: turn.map(|turn| (Instant::now() + TURN_LASTS, turn)),
        verdict: Verdict::default(),
        orphans: None,
        detached: Detached::default(),
        shutdown: Shutdown::default(),
        cpu_time: Duration::ZERO,
        linger: None,
        term_at: offer.launch.timeout.and_then(|it| Some((began.checked_add(it)?, End::TimedOut))),
        kill_at: None,
        listen_at: (!shim.talkative).then(|| began + QUIET),
        save_at: None,
        check_at: began + CHECK_EVERY,
        is_marked: false,
        disk_failing: false,
        look_at: None,
        order: None,
    };
    watch.until_all_are_gone();
    drop(number);
    if watch.order.is_none()
        && let Some(error) = watch.process.passing_error()
    {
        return Err(error);
    }
    let (ran_for, ran) =
        (began.elapsed(), Some(Span { started_ms, exited_ms: Now::system().wall_ms }));
    watch.drain_pipes(watch.offer.launch.max_output + os::MAX_PIPE_BYTES);
    watch.handle_tripwire();
    watch.tripwire.forget_files();
    watch.check_paths();
    let is_restored = watch.stamps.have_gone_back();
    let is_bare = watch.remove_if_bare();
    // Removing folders costs as much as making them, but storing may wait for a full disk.
    watch.turn = None;
    let is_given_up = !is_bare && !watch.store_output();
    if is_restored || watch.is_overwritten() {
        watch.verdict.handle_overwritten();
    }
    let Watch { verdict, logs, workspace, cpu_time, is_marked, tripwire, .. } = watch;
    shim.tripwire = Some(tripwire);
    let (folders, job) = (&shim.folders, offer.launch.job);
    shim.talkative = logs.total_bytes() > MEMORY_BYTES as u64;
    let output = if logs.is_on_disk() || (is_given_up && folders.job(job).join(OUT).exists()) {
        Output::Folder(folders.full_name(&folders.job(job)))
    } else {
        logs.into_memory()
    };
    // The worker discards only jobs that have a folder.
    if is_marked && matches!(output, Output::Memory { .. }) {
        let _ = fs::remove_file(folders.started(job));
    }
    let (end, remarks) = verdict.finish();
    let end = match end {
        End::NotStarted(cause) => End::NotStarted(shim.explain(&offer.launch, &cause)),
        end => end,
    };
    shim.collected = (!is_bare && !is_given_up).then_some(workspace);
    Ok(Finished { job, end, ran_for, cpu_time, output, remarks, ran })
}

struct Watch<'a> {
    shim: &'a Shim<'a>,
    offer: &'a Offer,
    process: os::Process,
    logs: Logs,
    workspace: PathBuf,
    tripwire: os::Tripwire,
    stamps: os::Stamps,
    began: Instant,
    /// With the time to give it up.
    turn: Option<(Instant, Turn)>,
    verdict: Verdict,
    /// Set once the task has exited.
    orphans: Option<Orphans>,
    detached: Detached,
    shutdown: Shutdown,
    /// Of the processes that have ended.
    cpu_time: Duration,
    /// From the task's own exit until what it left running is stopped.
    linger: Option<Linger>,
    /// When to stop it, and why.
    term_at: Option<(Instant, End)>,
    kill_at: Option<Instant>,
    /// `None` while the pipes are watched.
    listen_at: Option<Instant>,
    save_at: Option<Instant>,
    check_at: Instant,
    /// Whether the disk says that the job has started.
    is_marked: bool,
    /// While set, the pipes are not read: the task waits, and no output is lost.
    disk_failing: bool,
    /// Set once the worker is gone.
    look_at: Option<Instant>,
    /// Once there is one, the output is not worth waiting for a full disk.
    order: Option<Order>,
}

impl Watch<'_> {
    fn until_all_are_gone(&mut self) {
        loop {
            let term_at = self.term_at.as_ref().map(|(at, _)| *at);
            let timers = [
                term_at,
                self.turn.as_ref().map(|(at, _)| *at),
                self.kill_at,
                self.listen_at,
                self.save_at,
                self.look_at,
                Some(self.check_at),
            ];
            let next = timers.into_iter().flatten().min();
            if self.wait(next.map(|at| at.saturating_duration_since(Instant::now()))) && self.reap()
            {
                return;
            }
            self.handle_timers(Instant::now());
        }
    }

    /// Returns whether no process is left.
    fn reap(&mut self) -> bool {
        let was_running = self.verdict.end().is_none();
        if self.shim.children.take_signals() {
            self.shutdown.handle_signal();
            self.verdict.handle_shutdown();
        }
        let (reaped, none_left) = self.shim.children.reap(&mut self.process, &mut self.cpu_time);
        for child in reaped {
            match child {
                Reaped::Task(exit) => {
                    if matches!(exit, Ok(Status::Code(_))) && self.shutdown.handle_exit() {
                        self.verdict.handle_spared();
                    }
                    self.verdict.handle_exit(exit);
                }
                Reaped::Failed(pid, name, status) => {
                    self.verdict.handle_helper_exit(&name, status, self.sent_to(pid));
                    self.detached.unkilled.remove(&pid);
                }
            }
        }
        if !none_left && was_running && self.verdict.end().is_some() {
            self.begin_to_linger();
        }
        none_left
    }

    /// Handles output and orders. Returns whether a child has ended.
    fn wait(&mut self, timeout: Option<Duration>) -> bool {
        let (indexes, mut sources): (Vec<_>, Vec<_>) =
            self.logs.pipes().filter(|_| self.listen_at.is_none() && !self.disk_failing).unzip();
        sources.extend(self.tripwire.events());
        let children = sources.len();
        sources.push(self.shim.children.as_fd());
        sources.extend(self.look_at.is_none().then(|| self.shim.worker.as_fd()));
        let ready = os::wait_readable(&sources, timeout);
        for (&index, _) in indexes.iter().zip(&ready).filter(|(_, ready)| **ready) {
            self.read(index);
        }
        if ready[indexes.len()..children].contains(&true) {
            self.handle_tripwire();
            self.advance_stamps();
        }
        let child_ended = ready[children];
        // A task that has already ended keeps its true outcome.
        if !child_ended && ready.get(children + 1) == Some(&true) {
            self.shim.read_order(self.offer).into_iter().for_each(|order| self.obey(order));
            self.look_at = self.shim.is_detached().then(Instant::now);
        }
        child_ended
    }

    fn read(&mut self, index: usize) -> bool {
        if !self.logs.read(index) {
            return false;
        }
        if self.logs.total_bytes() > self.offer.launch.max_output + LOG_SLACK_BYTES {
            self.save();
            self.stop(End::OutputLimit);
            self.listen_at = Some(Instant::now() + TRICKLE_EVERY);
        } else if self.logs.is_on_disk() || self.logs.unsaved_bytes() > MEMORY_BYTES {
            self.save();
        } else {
            self.save_at.get_or_insert_with(|| Instant::now() + SAVE_AFTER);
        }
        true
    }

    /// Reads what the pipes hold, but does not keep up with a process that goes on writing.
    fn drain_pipes(&mut self, most_bytes: u64) {
        for index in 0..2 {
            let enough = self.logs.total_bytes() + most_bytes;
            while self.read(index) && self.logs.total_bytes() <= enough {}
        }
    }

    fn obey(&mut self, order: Order) {
        self.order = Some(order);
        self.verdict.handle_stop(Some(order.end()));
        self.stop(order.end());
        if order == Order::Kill {
            self.give_up_lingering(false);
            (self.term_at, self.kill_at) = (None, Some(Instant::now()));
        }
    }

    fn stop(&mut self, cause: End) {
        if self.kill_at.is_none() {
            self.term_at = Some((Instant::now(), cause));
        }
    }

    fn handle_timers(&mut self, now: Instant) {
        self.turn.take_if(|(at, _)| *at <= now);
        if self.look_at.is_some_and(|at| at <= now) {
            self.look_at = Some(now + LOOK_EVERY);
            self.shim.lock.renew();
            // This is when a folder gets restored.
            self.tripwire.advance();
            self.advance_stamps();
            self.check_paths();
            self.mark_started();
            let order = self.shim.look_for_order(self.offer.launch.job, self.disk_failing);
            order.filter(|_| order != self.order).into_iter().for_each(|order| self.obey(order));
        }
        if let Some((at, End::TimedOut)) = &mut self.term_at
            && *at <= now
            && now < self.began + LONGEST_EXEC
            && !self.process.has_started()
        {
            // On a crowded machine it has yet to get a core, and has used none of its time.
            *at = now + self.offer.launch.timeout.unwrap_or_default();
        }
        if let Some((_, cause)) = self.term_at.take_if(|(at, _)| *at <= now) {
            self.terminate(now, Some(cause));
        }
        if self.kill_at.is_some_and(|at| at <= now) {
            self.shim.children.kill();
            self.kill_at = Some(now + KILL_EVERY);
        }
        self.listen_at.take_if(|at| *at <= now);
        if self.save_at.take_if(|at| *at <= now).is_some() {
            self.save();
            self.mark_started();
        }
        if self.check_at <= now {
            self.check(now);
            // A tree of very many files is measured less often.
            self.check_at = now + CHECK_EVERY.max(now.elapsed() * 20);
        }
    }

    fn check(&mut self, now: Instant) {
        self.shim.lock.renew();
        self.handle_tripwire();
        self.tripwire.advance();
        self.advance_stamps();
        self.mark_started();
        if self.shutdown.check(&self.process) {
            self.verdict.handle_spared();
        }
        self.note_detached();
        self.check_paths();
        if self.disk_failing {
            self.linger.iter_mut().for_each(|linger| linger.excuse(now));
            self.save();
        }
        if self.linger.is_some() {
            self.observe();
        }
        let launch = &self.offer.launch;
        if launch.stops_at_limit && self.result_bytes() > launch.max_output {
            self.stop(End::OutputLimit);
        } else if self.linger.as_ref().is_some_and(|it| it.deadline() <= now) {
            self.terminate(now, None);
        }
    }

    fn terminate(&mut self, now: Instant, cause: Option<End>) {
        self.give_up_lingering(cause.is_none());
        self.verdict.handle_stop(cause);
        self.shim.children.terminate();
        (self.term_at, self.kill_at) = (None, Some(now + self.offer.launch.stop_grace));
    }

    /// A task may ignore that its full paths fail, and that leaves no trace.
    fn check_paths(&mut self) {
        if self.tripwire.was_renamed() || self.shim.folders.is_moved(self.shim.setup.slot) {
            self.verdict.handle_astray();
        }
    }

    fn advance_stamps(&mut self) {
        self.stamps.advance(&self.shim.children.open_folders());
    }

    fn handle_tripwire(&mut self) {
        self.tripwire.handle_events(&self.workspace, self.began.elapsed());
    }

    fn is_overwritten(&mut self) -> bool {
        self.handle_tripwire();
        self.tripwire.is_tripped() || self.logs.are_overwritten(&self.shim.folders)
    }

    fn save(&mut self) {
        self.disk_failing = self.logs.save(&self.shim.folders).is_err();
    }

    /// Lets the next run say truthfully that the job started, should this one never report it.
    fn mark_started(&mut self) {
        if !self.is_marked && self.process.has_started() {
            let mark = self.shim.folders.started(self.offer.launch.job);
            self.is_marked = folders::open_private(&mark).is_ok();
        }
    }
}
