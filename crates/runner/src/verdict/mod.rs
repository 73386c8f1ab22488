//! How a job ended, judged from exit statuses, programs' names and its task's settings.
//!
//! What a process seems to be doing never excuses it: an idle one may be waiting to write a result.

mod orphans;
mod rewinds;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use libc::{SIGHUP, SIGINT, SIGPIPE, SIGQUIT, SIGTERM};

use crate::{End, Remarks};
pub use orphans::{EndRules, Orphan, SSH_MASTER, Writing};
use orphans::{Orphans, Weight};
pub use rewinds::{Change, FileState, Rewinds};

/// How scripts stop their helpers. SIGPIPE then reaches those that fed one.
pub const STOP_SIGNALS: [i32; 5] = [SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGPIPE];
/// A shell exits with this plus the signal that ended its command.
const SIGNAL_BASE: i32 = 128;
const MAX_NAMED_PROGRAMS: usize = 8;
const SHUT_DOWN: &str = "it was sent SIGTERM from outside, as at a shutdown";
const REPLACED: &str =
    "SEALRUN_OUT was deleted, moved or replaced while it ran, so some of its files may be missing";

/// All times count from the job's start.
#[derive(Default)]
pub struct Verdict {
    /// The first cause wins: a task that exits because it was cancelled is cancelled.
    end: Option<End>,
    remarks: Remarks,
    /// The shim has begun to stop its processes, so their failures say nothing.
    is_stopping: bool,
    orphans: Orphans,
    /// How each of these programs ended.
    failed_helpers: BTreeMap<String, String>,
    /// Likewise for those that had a file of the result open, and that the task may have stopped.
    stopped_writers: BTreeMap<String, String>,
    /// Something outside the job may have told its processes to end.
    is_shut_down: bool,
    is_replaced: bool,
    memory_kills: u64,
    /// The first file that went back to an earlier version.
    rewound: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Code(i32),
    Signal(i32),
}

impl Verdict {
    pub fn new(rules: EndRules) -> Self {
        Self { orphans: Orphans::new(rules), ..Self::default() }
    }

    pub fn end(&self) -> Option<&End> {
        self.end.as_ref()
    }

    /// As by `worker stop --kill`, which warns the shim first.
    pub fn was_killed(&self) -> bool {
        self.is_shut_down && self.end == Some(End::Signalled(libc::SIGKILL as _))
    }

    pub fn remarks(&mut self) -> &mut Remarks {
        &mut self.remarks
    }

    /// The programs that keep the job from ending, now that its command has exited.
    pub fn awaited(&self) -> Option<String> {
        let names = self.undeclared();
        (!names.is_empty() && !self.is_stopping).then(|| list(&names))
    }

    /// These are the shim's children, but for the command. Returns whether to stop them now.
    pub fn handle_look(&mut self, found: Vec<Orphan>, is_held: bool, now: Duration) -> bool {
        self.orphans.handle_look(found, is_held, now);
        !self.is_stopping && self.orphans.are_due_to_stop()
    }

    /// The shim is about to signal the task's processes, for a cause or because a look said so.
    pub fn handle_stop(&mut self, cause: Option<End>) {
        if std::mem::replace(&mut self.is_stopping, true) {
            return;
        }
        self.name_the_stopped();
        // An exit with 0 was not the end of its work, since some of that still runs.
        match (&self.end, cause) {
            (Some(End::Exited(0)), Some(End::TimedOut)) => {
                self.remarks.fail("it ran past the task's timeout".into())
            }
            (Some(End::Exited(0)), Some(End::OutputLimit)) => {
                (self.remarks.over_limit, self.remarks.incomplete) = (true, true)
            }
            (None | Some(End::Exited(0)), cause @ Some(_)) => self.end = cause,
            _ => {}
        }
    }

    /// The shim was sent SIGTERM, as every process is at a shutdown. A task may answer that with
    /// any exit code.
    pub fn handle_shutdown(&mut self) {
        self.is_shut_down |= !self.is_stopping;
    }

    /// The path that the task was given no longer leads to the folder that its shim made.
    pub fn handle_replaced(&mut self) {
        self.is_replaced = true;
    }

    /// A restore or the task itself has put a file back, and Linux does not say which.
    pub fn handle_rewound(&mut self, file: PathBuf) {
        self.rewound.get_or_insert(file);
    }

    /// The task's own process has ended. An error says why it never became the task's program.
    pub fn handle_exit(&mut self, exit: Result<Status, String>, now: Duration) {
        self.orphans.handle_command_exit(now);
        self.end = Some(match (self.end.take(), exit) {
            (Some(End::Cancelled { .. }), exit) => End::Cancelled { started: exit.is_ok() },
            (_, Err(why)) => End::NotStarted(why),
            (Some(cause), Ok(_)) => cause,
            (None, Ok(Status::Code(code))) => End::Exited(code),
            (None, Ok(Status::Signal(signal))) => End::Signalled(signal),
        });
    }

    /// For a function, once all its processes are gone. Without a value, it has not succeeded.
    pub fn handle_value(&mut self, read: impl FnOnce() -> Result<String, String>) {
        if self.end == Some(End::Exited(0)) {
            self.remarks.value = read().map_err(|why| self.remarks.fail(why)).ok();
        }
    }

    /// A process has ended that nothing in the task waited for, so only the shim sees how.
    pub fn handle_helper_exit(&mut self, orphan: Orphan, status: Status, now: Duration) {
        let (weight, name) = (self.orphans.handle_end(&orphan, status, now), orphan.name);
        if self.is_stopping || weight == Weight::None || status == Status::Code(0) {
            return;
        }
        let (signal, how) = match status {
            Status::Code(code) => (code - SIGNAL_BASE, format!("{name} exited with {code}")),
            Status::Signal(signal) => (signal, format!("{name} was killed by signal {signal}")),
        };
        let helpers = match (weight, STOP_SIGNALS.contains(&signal)) {
            (Weight::UnlessStopped { was_writing: false }, true) => return,
            (Weight::UnlessStopped { .. }, true) => &mut self.stopped_writers,
            _ => &mut self.failed_helpers,
        };
        if helpers.len() < MAX_NAMED_PROGRAMS {
            helpers.insert(name, how);
        }
    }

    /// Something other than the job has written to its files, as the restore of a backup does.
    pub fn handle_overwritten(&mut self) {
        self.remarks.unvouched = true;
        self.remarks.note("its folder was restored or overwritten while it ran".into());
    }

    /// The disk has not made all the writes that it took, and some may have been the job's.
    pub fn handle_failed_write(&mut self, error: &std::io::Error) {
        self.remarks.unvouched = true;
        self.remarks.note(format!(
            "the worker's disk dropped writes while it ran, so its files may have gaps: {error}"
        ));
    }

    /// The kernel has killed this many of the job's own processes, whoever saw them end.
    pub fn handle_memory_kills(&mut self, count: u64) {
        self.memory_kills += count;
    }

    /// The job was given up before its output could be stored.
    pub fn handle_given_up(&mut self, cause: End) {
        self.end = self.end.take().filter(|end| !end.may_have_run()).or(Some(cause));
    }

    pub fn finish(mut self) -> (End, Remarks) {
        let end = self.end.unwrap_or(End::Lost);
        self.remarks.may_start_later = matches!(end, End::NotStarted(_));
        if matches!(end, End::Exited(_) | End::Signalled(_)) {
            let doubts = [(self.is_shut_down, SHUT_DOWN), (self.is_replaced, REPLACED)];
            let doubts = doubts.into_iter().filter_map(|(holds, why)| holds.then_some(why));
            for why in doubts.map(String::from).chain(self.rewound.map(rewound)) {
                self.remarks.unvouched = true;
                self.remarks.note(why);
            }
        }
        self.remarks.unvouched &= end.may_have_run();
        if let (count @ 1.., true) = (self.memory_kills, end.may_have_run()) {
            self.remarks.incomplete |= end == End::Exited(0);
            self.remarks.note(format!(
                "the kernel killed {count} of its processes for lack of memory, so its result may \
                 not be whole"
            ));
        }
        if end == End::Exited(0) && !self.failed_helpers.is_empty() {
            let (ends, advice) =
                (list(self.failed_helpers.values()), advice(self.failed_helpers.keys()));
            self.remarks.fail(format!(
                "in the background, {ends}, so its result may not be whole; {advice}"
            ));
        }
        if end == End::Exited(0) && !self.stopped_writers.is_empty() {
            self.remarks.note(format!(
                "in the background, {} with a file of the result open, which counts as the task's \
                 own stop",
                list(self.stopped_writers.values())
            ));
        }
        (end, self.remarks)
    }

    fn undeclared(&self) -> BTreeSet<String> {
        self.names_left(|it| !self.orphans.is_covered(it))
    }

    fn names_left(&self, is_chosen: impl Fn(&Orphan) -> bool) -> BTreeSet<String> {
        self.orphans.left().iter().filter(|it| is_chosen(it)).map(|it| it.name.clone()).collect()
    }

    fn name_the_stopped(&mut self) {
        let (names, undeclared) = (list(&self.names_left(|_| true)), self.undeclared());
        let writers = self.names_left(|it| it.writing.any_file);
        let note = format!("it left processes running, which were stopped: {names}");
        if !undeclared.is_empty() {
            self.remarks.fail(format!(
                "{note}; they may have been still writing its result, and `linger` says how long \
                 they get; {}",
                advice(&undeclared)
            ));
        } else if !writers.is_empty() {
            let writers = list(&writers);
            self.remarks.fail(format!(
                "{note}; {writers} still had a file of the result open for writing; stop it in the \
                 task, or send its standard error there too if that is only a log"
            ));
        } else if !names.is_empty() {
            self.remarks.note(note);
        }
    }
}

/// A process chooses its own name, which may hold anything.
fn list<'a>(texts: impl IntoIterator<Item = &'a String>) -> String {
    let texts = texts.into_iter().take(MAX_NAMED_PROGRAMS);
    Vec::from_iter(texts.map(|text| text.escape_debug().to_string())).join(", ")
}

fn rewound(file: PathBuf) -> String {
    format!(
        "{:?} went back to an earlier version, as in a restore; if the task does that itself, give \
         it `rewinds = true`",
        file.file_name().unwrap_or_default()
    )
}

fn advice<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    let names = Vec::from_iter(names.into_iter().take(MAX_NAMED_PROGRAMS));
    format!("if that is harmless, give the task `daemons = {names:?}`")
}
