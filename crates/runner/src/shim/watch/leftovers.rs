//! The processes that a task leaves when it exits.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use super::Watch;
use crate::folders::{HOME, TMP};
use crate::os;
use crate::shim::linger::{Linger, Sample};
use crate::verdict::Sent;

const MAX_NAMED_PROCESSES: usize = 8;

/// What the job itself may have done to them.
pub struct Orphans {
    /// Those that had been sent SIGKILL when the task exited.
    doomed: Vec<os::Pid>,
    /// When each was first seen without its parent.
    since: HashMap<os::Pid, Instant>,
}

/// The processes that run without their parents before the task has exited.
#[derive(Default)]
pub struct Detached {
    /// Those whose SIGKILL is not taken for the task's own.
    pub unkilled: HashSet<os::Pid>,
    /// Those that have had a result open. After their grace, no other stop is taken for that either.
    writers: HashSet<os::Pid>,
    grace_ends: HashMap<os::Pid, Instant>,
    /// The task's other processes, at the last look.
    had_parents: HashSet<os::Pid>,
}

impl Watch<'_> {
    pub(super) fn begin_to_linger(&mut self) {
        self.orphans = Some(Orphans { doomed: self.shim.children.doomed(), since: HashMap::new() });
        self.drain_pipes(os::MAX_PIPE_BYTES);
        self.linger = Some(Linger::new(self.offer.launch.linger, self.sample().0));
        self.note_orphans();
    }

    /// A signal for a process that has detached itself may come from outside, as for lack of
    /// memory. That must not pass for the task's doing if the process has a result open. Nor must
    /// SIGKILL for any other, unless `linger` says that it is a daemon.
    pub(super) fn note_detached(&mut self) {
        if self.verdict.end().is_some() {
            return;
        }
        let (children, launch) = (&self.shim.children, &self.offer.launch);
        // Listed first, so that one which loses its parent meanwhile is in both lists.
        let with_parents = children.with_parents();
        let mut pids = children.detached(&self.process);
        let dated = pids.iter().map(|&pid| (pid, self.end_of_grace(pid)));
        self.detached.grace_ends = dated.collect();
        self.detached.writers.retain(|pid| pids.contains(pid));
        pids.retain(|pid| !self.detached.writers.contains(pid));
        let writers = self.with_a_result_open(&pids);
        self.detached.writers.extend(&writers);
        self.detached.unkilled.extend(if launch.linger.is_none() { pids } else { writers });
        self.detached.had_parents = with_parents.into_iter().collect();
    }

    /// It may still be acting on the signal that ended its parent. Many a process that has
    /// detached itself shows one sign of that, so it takes two.
    fn end_of_grace(&self, pid: os::Pid) -> Instant {
        self.detached.grace_ends.get(&pid).copied().unwrap_or_else(|| {
            let signs = [
                self.detached.had_parents.contains(&pid),
                self.shim.children.is_in_subgroup(pid, &self.process),
                os::may_be_terminating(pid),
            ];
            let is_stopping = signs.into_iter().filter(|sign| *sign).count() >= 2;
            Instant::now() + if is_stopping { self.offer.launch.stop_grace } else { Duration::ZERO }
        })
    }

    /// A script ends as its command does, so that command's files count. Those of a brief one do
    /// not, or chance would decide for a polling loop.
    fn with_a_result_open(&self, pids: &[os::Pid]) -> Vec<os::Pid> {
        let files = |pid| -> BTreeSet<_> {
            let family = self.shim.children.family(pid).into_iter();
            let lasting = family.filter(|it| *it == pid || self.detached.had_parents.contains(it));
            lasting.flat_map(|it| os::Activity::of(it).files_being_written).collect()
        };
        let open = pids.iter().map(|&pid| (pid, files(pid)));
        let open = Vec::from_iter(open.filter(|(_, files)| !files.is_empty()));
        let mut results = BTreeSet::new();
        if !open.is_empty() {
            self.measure(|file| results.extend((!is_scratch(file)).then(|| file.id())));
        }
        open.into_iter().filter(|(_, files)| !files.is_disjoint(&results)).map(|it| it.0).collect()
    }

    /// A script stops its helpers before it exits, and they then have the usual time to end.
    pub(super) fn sent_to(&self, pid: os::Pid) -> Sent {
        let Detached { unkilled, writers, grace_ends, .. } = &self.detached;
        let is_past_grace = grace_ends.get(&pid).is_some_and(|end| *end <= Instant::now());
        let is_writer = is_past_grace && writers.contains(&pid);
        let polite = if is_writer { Sent::OnlyPipe } else { Sent::Polite };
        let Some(orphans) = self.orphans.as_ref().filter(|it| !it.doomed.contains(&pid)) else {
            return if unkilled.contains(&pid) { polite } else { Sent::Any };
        };
        match orphans.since.get(&pid) {
            Some(since) if since.elapsed() > self.offer.launch.stop_grace => Sent::None,
            _ => polite,
        }
    }

    /// Names the processes that are about to be stopped, if the task had exited and left them.
    /// Only `linger` can say that they are of no use, and only once it `is_over`. An idle process
    /// may be waiting to save, which only `outputs` would show.
    pub(super) fn give_up_lingering(&mut self, is_over: bool) {
        if self.linger.is_none() {
            return;
        }
        let names = self.observe();
        let is_writing = self.linger.take().is_some_and(|linger| linger.is_writing());
        let note = format!("it left processes running, which were stopped: {names}");
        if is_writing || !is_over {
            self.verdict.remarks().fail(format!(
                "{note}; they may have been still writing its result, so make the task wait for them, or set its `linger`"
            ));
        } else if self.offer.launch.outputs.is_empty() && self.shim.children.activity().may_save {
            self.verdict.remarks().fail(format!(
                "{note}; they may have been waiting to write its result, so make the task wait for them or stop them, or list its `outputs`"
            ));
        } else {
            self.verdict.remarks().note(note);
        }
    }

    /// Returns their names.
    pub(super) fn observe(&mut self) -> String {
        let (sample, names) = self.sample();
        self.linger.iter_mut().for_each(|linger| linger.observe(sample));
        self.note_orphans();
        names
    }

    fn note_orphans(&mut self) {
        let Some(Orphans { since, .. }) = &mut self.orphans else { return };
        let dated = |pid| (pid, since.get(&pid).copied().unwrap_or_else(Instant::now));
        *since = self.shim.children.orphans().into_iter().map(dated).collect();
    }

    /// Also lists the processes by name.
    fn sample(&self) -> (Sample, String) {
        let activity = self.shim.children.activity();
        let (mut is_writing, mut modified) = (activity.has_unread_input, 0u64);
        // Careful tools write a result as scratch and then move it, so a change counts anywhere.
        let (output_bytes, is_all) = self.measure(|file| {
            modified = modified.wrapping_add(if file.bytes() > 0 { file.modified_ns() } else { 0 });
            is_writing |= file.is_closed()
                || activity.files_being_written.contains(&file.id()) && !is_scratch(file);
        });
        let sample = Sample {
            at: Instant::now(),
            cpu_time: self.cpu_time + activity.cpu_time,
            written_bytes: activity.written_bytes,
            output_bytes,
            modified,
            is_writing: is_writing || !is_all,
            is_pausing: activity.is_pausing,
        };
        let names = Vec::from_iter(activity.names.into_iter().take(MAX_NAMED_PROCESSES));
        (sample, if names.is_empty() { "a process".into() } else { names.join(", ") })
    }

    /// The bytes so far in the logs and in the workspace, and whether it could be read.
    pub(super) fn measure(&self, mut visit: impl FnMut(&os::Entry)) -> (u64, bool) {
        let mut bytes = self.logs.total_bytes();
        let walked = os::walk(&self.workspace, |entry| {
            bytes = bytes.saturating_add(entry.bytes());
            visit(entry);
            Ok(())
        });
        (bytes, walked.is_ok())
    }
}

fn is_scratch(file: &os::Entry) -> bool {
    [HOME, TMP].iter().any(|scratch| file.path.starts_with(scratch))
}
