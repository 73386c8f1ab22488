//! Reads what the journal holds about a job or a key.

mod keys;
mod moves;
mod replacement;
mod results;
mod taken;
mod work;

pub use keys::{Inherited, Spent};
pub use work::Work;

use super::{Error, Result, Worker};
use crate::state::{
    Job,
    record::{Accepted, Record},
};
use sealrun_protocol::JobId;
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    pub(super) fn entry(&mut self, seq: u64) -> Result<&[Record]> {
        self.commits.read(&mut self.journal, seq)
    }

    /// The last record in an entry that `pick` wants.
    pub(super) fn find<T>(&mut self, seq: u64, pick: impl Fn(&Record) -> Option<T>) -> Result<T> {
        self.entry(seq)?.iter().rev().find_map(pick).ok_or(Error::MissingRecord(seq))
    }

    pub(super) fn accepted(&mut self, job: JobId, known: Job) -> Result<Accepted> {
        self.find(known.first_seq, |record| match record {
            Record::Accepted(accepted) if accepted.head.job == job => Some(accepted.clone()),
            _ => None,
        })
    }
}
