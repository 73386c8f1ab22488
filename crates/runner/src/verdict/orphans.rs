//! The processes of a job that have outlived their parents, so that only the shim sees them end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use minicbor::{Decode, Encode};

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

#[derive(Debug, Clone)]
pub struct Orphan {
    pub pid: i32,
    /// Of its program. Its arguments may be private.
    pub name: String,
}

/// All times count from the job's start.
#[derive(Default)]
pub(super) struct Orphans {
    rules: EndRules,
    /// The first and the latest look that found each.
    seen: BTreeMap<i32, (Duration, Duration)>,
    /// At the latest look.
    names: BTreeSet<String>,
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

    /// The programs that were running at the latest look, if the command had exited by then.
    pub fn left(&self) -> impl Iterator<Item = &String> {
        self.names.iter().filter(|_| self.exited_at.is_some())
    }

    pub fn handle_command_exit(&mut self, now: Duration) {
        (self.exited_at, self.looked_at) = (Some(now), now);
        self.names.clear();
    }

    /// While the job `is_held` up by its disk, it uses none of its time.
    pub fn handle_look(&mut self, found: Vec<Orphan>, is_held: bool, now: Duration) {
        let since = |pid| self.seen.get(&pid).map_or(now, |(first, _)| *first);
        self.seen = found.iter().map(|it| (it.pid, (since(it.pid), now))).collect();
        self.names = found.into_iter().map(|it| it.name).collect();
        let gap = now - std::mem::replace(&mut self.looked_at, now);
        if self.exited_at.is_some() && !is_held {
            self.waited += gap.min(LONGEST_GAP);
        }
        let are_daemons = self.left().next().is_some() && self.left().all(|it| self.is_daemon(it));
        self.only_daemons_since = are_daemons.then(|| self.only_daemons_since.unwrap_or(now));
    }

    /// One look does not show that only daemons are left: it can miss a process whose parent is
    /// ending, and a new process has its parent's name at first.
    pub fn are_due_to_stop(&self) -> bool {
        match self.only_daemons_since {
            Some(since) => self.looked_at - since >= TOGETHER,
            None => self.left().next().is_some() && self.waited >= self.rules.linger,
        }
    }

    /// Returns whether a polite signal that ended this process counts as the task's own. Linux does
    /// not say who sent one. But a script stops its helpers as it exits, or together with their
    /// parents, so one that had been running alone was stopped by something else, for all we know.
    pub fn handle_end(&mut self, pid: i32, now: Duration) -> bool {
        let (first, last) = self.seen.remove(&pid).unwrap_or((now, now));
        let grace = self.rules.stop_grace;
        let is_with_parent = last - first < TOGETHER.min(grace);
        let is_with_command = |exit| first + TOGETHER >= exit && now <= exit + grace;
        is_with_parent || self.exited_at.is_some_and(is_with_command)
    }
}
