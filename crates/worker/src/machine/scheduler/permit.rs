//! The right to spawn a job's task once.
//!
//! Only a commit makes a [`StartPermit`], a spawn spends it, and only an [`Unspent`] start puts its
//! job back in the queue. None of these types can be cloned, decoded or built outside this file.

use sealrun_journal::Journal;
use sealrun_protocol::{JobId, job::Verdict};
use sealrun_runner::machine::{Queue, Wires};
use sealrun_runner::{End, Finished, Launch, Runner};
use sealrun_storage::Disk;

/// A start that is recorded, and not yet known to be committed.
pub struct PendingStart {
    launch: Box<Launch>,
    /// The entry with its record, once that has been appended.
    entry: Option<u64>,
}

#[derive(Debug)]
#[must_use]
pub struct StartPermit(Box<Launch>);

/// Proves that a recorded start has spawned nothing, and never can.
#[must_use]
pub struct Unspent(JobId);

impl PendingStart {
    /// The caller has put the start's record in the open batch.
    pub(in crate::machine) fn new(launch: Launch) -> Self {
        Self { launch: launch.into(), entry: None }
    }

    pub(in crate::machine) fn appended(&mut self, entry: u64) {
        self.entry.get_or_insert(entry);
    }

    /// The entry with its record, if that is committed.
    pub(in crate::machine) fn committed_in<D: Disk>(&self, journal: &Journal<D>) -> Option<u64> {
        self.entry.filter(|&entry| entry <= journal.committed())
    }

    pub(in crate::machine) fn permit<D: Disk>(self, journal: &Journal<D>) -> StartPermit {
        assert!(self.committed_in(journal).is_some(), "only a commit permits a start");
        StartPermit(self.launch)
    }

    pub(in crate::machine) fn withdraw(self) -> Unspent {
        Unspent(self.launch.job)
    }
}

impl StartPermit {
    pub fn job(&self) -> JobId {
        self.0.job
    }

    pub fn spend(self, runner: &Runner) {
        runner.launch(*self.0);
    }

    /// As [`Self::spend`], for a caller that plays the runner's shell.
    pub fn spend_on(self, queue: &mut Queue<impl Wires>) {
        queue.push(*self.0);
    }

    pub fn withdraw(self) -> Unspent {
        Unspent(self.0.job)
    }
}

impl Unspent {
    /// Takes back every launch that the runner has given no slot.
    pub fn recall(runner: &Runner) -> Vec<Self> {
        runner.recall().into_iter().map(Self).collect()
    }

    /// As [`Self::recall`], for a caller that plays the runner's shell.
    pub fn recall_from(queue: &mut Queue<impl Wires>) -> Vec<Self> {
        queue.recall().into_iter().map(Self).collect()
    }

    /// The runner has proved that the program never ran, for this reason, which may pass.
    pub(in crate::machine) fn put_off(finished: &Finished) -> Option<(Self, &str)> {
        let End::NotStarted(why) = &finished.end else { return None };
        finished.remarks.may_start_later.then_some((Self(finished.job), why))
    }

    /// The supervisor that an earlier process's start names has left word that it never used it.
    pub(in crate::machine) fn handed_back(finished: &Finished) -> Option<Self> {
        (finished.end == End::HandedBack).then_some(Self(finished.job))
    }

    /// A member has signed this about the job's present child, and vouched for it.
    pub(in crate::machine) fn given_back(job: JobId, verdict: &Verdict) -> Option<Self> {
        crate::pool::says_unstarted(verdict).then_some(Self(job))
    }

    pub fn job(&self) -> JobId {
        self.0
    }
}
