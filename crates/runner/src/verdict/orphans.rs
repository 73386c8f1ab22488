//! The processes of a job that have outlived their parents, so that only the shim sees them end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOrAssign;
use std::time::Duration;

use minicbor::{Decode, Encode};

use super::Status;

/// Processes that are signalled together end within this long of each other.
const TOGETHER: Duration = Duration::from_millis(250);
/// A longer gap between two looks means that the shim stood still, and its job probably did too.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// Linux keeps only this much of a program's name.
const NAME_BYTES: usize = 15;
/// The name that is given to the `ssh` that keeps a shared connection open.
pub const SSH_MASTER: &str = "ssh [mux]";
/// The daemons of SSH and GnuPG, which only answer other programs and write no result.
const AGENTS: [&str; 6] = [SSH_MASTER, "ssh-agent", "gpg-agent", "dirmngr", "keyboxd", "scdaemon"];

/// What a task's settings say about how its jobs end.
#[derive(Debug, Clone, Default, Encode, Decode)]
pub struct EndRules {
    #[n(0)]
    pub stop_grace: Duration,
    #[n(1)]
    pub linger: Duration,
    #[n(2)]
    pub daemons: Vec<String>,
    /// Whether the task itself puts files of its output back.
    #[n(3)]
    pub rewinds: bool,
}

#[derive(Debug, Clone, Default)]
pub struct Orphan {
    pub pid: i32,
    /// Of its program. Its arguments may be private.
    pub name: String,
    /// The programs that it was seen to run under, but for the command.
    pub ancestors: BTreeSet<String>,
    /// By it, or by a process under it.
    pub writing: Writing,
}

/// Which files of the result are open for writing. One that takes standard error is a log, and
/// does not count. This can withhold a success, and never grants one.
#[derive(Debug, Clone, Copy, Default)]
pub struct Writing {
    pub any_file: bool,
    /// The writer's input is a pipe, as a compressor's is, so it may hold data that is nowhere else.
    pub from_a_pipe: bool,
}

impl BitOrAssign for Writing {
    fn bitor_assign(&mut self, other: Self) {
        self.any_file |= other.any_file;
        self.from_a_pipe |= other.from_a_pipe;
    }
}

/// What the end of an orphan says about the result.
#[derive(PartialEq)]
pub(super) enum Weight {
    None,
    /// A polite signal counts as the task's own.
    UnlessStopped {
        was_writing: bool,
    },
    Full,
}

#[derive(Clone, Copy)]
struct Seen {
    /// The first and the latest look that found it.
    first: Duration,
    last: Duration,
    /// At any of those. A program may close its files as it gives up.
    has_written: Writing,
}

/// All times count from the job's start.
#[derive(Default)]
pub(super) struct Orphans {
    rules: EndRules,
    /// Those of the latest look.
    seen: BTreeMap<i32, Seen>,
    /// The same, if the command had exited by then.
    left: Vec<Orphan>,
    looked_at: Duration,
    exited_at: Option<Duration>,
    /// How much of `linger` is used up.
    waited: Duration,
    only_daemons_since: Option<Duration>,
}

impl Orphans {
    pub fn new(rules: EndRules) -> Self {
        Self { rules, ..Self::default() }
    }

    pub fn is_daemon(&self, name: &str) -> bool {
        let is_it = |daemon: &String| {
            String::from_utf8_lossy(&daemon.as_bytes()[..daemon.len().min(NAME_BYTES)]) == name
        };
        AGENTS.contains(&name) || self.rules.daemons.iter().any(is_it)
    }

    /// Any other child that a daemon leaves behind may be writing a result.
    pub fn is_covered(&self, orphan: &Orphan) -> bool {
        self.is_daemon(&orphan.name) || orphan.name == "sleep" && self.is_daemons_child(orphan)
    }

    fn is_daemons_child(&self, orphan: &Orphan) -> bool {
        orphan.ancestors.iter().any(|it| self.is_daemon(it))
    }

    pub fn left(&self) -> &[Orphan] {
        &self.left
    }

    pub fn handle_command_exit(&mut self, now: Duration) {
        (self.exited_at, self.looked_at) = (Some(now), now);
    }

    /// While the job `is_held` up by its disk, it uses none of its time.
    pub fn handle_look(&mut self, found: Vec<Orphan>, is_held: bool, now: Duration) {
        let see = |orphan: &Orphan| {
            let mut seen = self.seen_of(orphan.pid, now);
            seen.has_written |= orphan.writing;
            (orphan.pid, Seen { last: now, ..seen })
        };
        self.seen = found.iter().map(see).collect();
        if self.exited_at.is_some() {
            self.left = found;
        }
        let gap = now - std::mem::replace(&mut self.looked_at, now);
        if self.exited_at.is_some() && !is_held {
            self.waited += gap.min(LONGEST_GAP);
        }
        let are_daemons = !self.left.is_empty() && self.left.iter().all(|it| self.is_covered(it));
        self.only_daemons_since = are_daemons.then(|| self.only_daemons_since.unwrap_or(now));
    }

    /// One look does not show that only daemons are left: it can miss a process whose parent is
    /// ending, and a new process has its parent's name at first.
    pub fn are_due_to_stop(&self) -> bool {
        match self.only_daemons_since {
            Some(since) => self.looked_at - since >= TOGETHER,
            None => !self.left.is_empty() && self.waited >= self.rules.linger,
        }
    }

    /// Linux does not say who sent a signal. But a script stops its helpers as it exits, or together
    /// with their parents, so one that had been running alone was stopped by something else, for
    /// all we know. Whoever stops a compressor cuts its file.
    pub fn handle_end(&mut self, orphan: &Orphan, status: Status, now: Duration) -> Weight {
        let Seen { first, last, has_written } = self.seen_of(orphan.pid, now);
        self.seen.remove(&orphan.pid);
        let grace = self.rules.stop_grace;
        let is_with_parent = last - first < TOGETHER.min(grace);
        let is_with_command = |exit| first + TOGETHER >= exit && now <= exit + grace;
        let is_own_stop = is_with_parent || self.exited_at.is_some_and(is_with_command);
        let is_with_daemon =
            is_with_parent && matches!(status, Status::Signal(_)) && self.is_daemons_child(orphan);
        if self.is_covered(orphan) || is_with_daemon && !has_written.any_file {
            Weight::None
        } else if is_own_stop && !has_written.from_a_pipe {
            Weight::UnlessStopped { was_writing: has_written.any_file }
        } else {
            Weight::Full
        }
    }

    fn seen_of(&self, pid: i32, now: Duration) -> Seen {
        let new = Seen { first: now, last: now, has_written: Writing::default() };
        self.seen.get(&pid).copied().unwrap_or(new)
    }
}
