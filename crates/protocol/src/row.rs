//! How a request says that it is a sheet's row without a key, so that its worker can remember it.
//!
//! The client chooses the names. They bind only its own user, and only a job with the same content answers for a row.

use crate::{Hash, JobId, RowName};
use minicbor::{Decode, Encode};

/// In one [`crate::message::ClientMessage::Rows`].
pub const MAX_ASKED: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Row {
    #[n(0)]
    pub names: Names,
    #[n(1)]
    pub rule: Rule,
}

/// A row has two names, since a sheet may spell a value anew, and a task's defaults may change.
/// Each covers its inputs, and its number among the sheet's rows that are identical in that way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Names {
    /// By its values as they were given.
    #[n(0)]
    pub given: RowName,
    /// By its values in one spelling, with the defaults filled in.
    #[n(1)]
    pub meant: RowName,
    /// Of all the sheet's rows, with keys or without, in any order.
    #[n(2)]
    pub sheet: RowName,
}

/// What the row's earlier jobs mean for this request. It runs if none stands in its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Rule {
    /// The newest answers for it if that is this sheet's, and is a conflict otherwise.
    #[n(0)]
    First,
    /// This sheet's newest answers for it, or else any sheet's.
    #[n(1)]
    Resume,
    /// This sheet's newest answers for it. Other sheets' do not count.
    #[n(2)]
    Own,
    /// It is to follow this job, or whatever there is. It is a conflict if the sheet has had a rerun
    /// since.
    #[n(3)]
    After(#[n(0)] Option<JobId>),
    /// It is to follow this job, which ended with no success. A later job of this sheet or of that
    /// job's answers for it, or else any sheet's retry of that one.
    #[n(4)]
    Retry(#[n(0)] JobId),
}

impl Rule {
    /// The job that a rerun names.
    pub fn follows(self) -> Option<JobId> {
        match self {
            Self::After(job) => job,
            Self::Retry(job) => Some(job),
            Self::First | Self::Resume | Self::Own => None,
        }
    }
}

impl crate::job::Request {
    /// The job in whose place it is to run, with a key or as a row without one.
    pub fn retried(&self) -> Option<JobId> {
        match self.row.as_deref() {
            Some(&Row { rule: Rule::Retry(job), .. }) => Some(job),
            _ => self.replaced(),
        }
    }
}

/// What a worker remembers of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Past {
    /// Of any sheet.
    #[n(0)]
    pub newest: JobId,
    /// The newest of this sheet.
    #[n(1)]
    pub own: Option<JobId>,
    /// That one was made under [`Rule::After`] or [`Rule::Retry`].
    #[n(2)]
    pub is_rerun: bool,
    /// How many jobs it has had before the newest, in any sheet.
    #[n(3)]
    pub older: u32,
}

impl From<Hash> for RowName {
    fn from(hash: Hash) -> Self {
        Self(*hash.0.first_chunk().expect("a name is shorter than a digest"))
    }
}
