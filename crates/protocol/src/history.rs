//! A worker's list of a user's jobs, in pages, newest first.
//!
//! The session shows that a page is the worker's. It is not signed, so it proves nothing to others.

use crate::{
    Address, JobId,
    job::{Params, Span, Summary},
};
use minicbor::{Decode, Encode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Query {
    #[n(0)]
    pub filter: Filter,
    /// `None` for the first page.
    #[n(1)]
    pub before: Option<Cursor>,
    /// Only what the journal has after this entry.
    #[n(2)]
    pub after_entry: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Filter {
    /// The jobs that others have shared with the user, in place of the user's own.
    #[n(0)]
    pub shared: bool,
    /// Only jobs that have not ended.
    #[n(1)]
    pub open: bool,
}

/// A place in the worker's journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Cursor {
    #[n(0)]
    pub entry: u64,
    #[n(1)]
    pub record: u32,
}

/// It may be empty, and yet not the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Page {
    #[n(0)]
    pub jobs: Vec<Row>,
    /// Where the next page begins, and a worker time after which none of its jobs was accepted.
    #[n(1)]
    pub next: Option<(Cursor, u64)>,
    /// The journal's last entry. Compaction may move a job past it, from a page still to come.
    #[n(2)]
    pub last_entry: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Row {
    #[n(0)]
    pub job: JobId,
    #[n(1)]
    pub user: Address,
    /// `None` for a cancel by key.
    #[n(2)]
    pub task: Option<String>,
    #[n(3)]
    pub params: Params,
    #[n(4)]
    pub key: Option<String>,
    /// In worker time.
    #[n(5)]
    pub accepted_ms: u64,
    #[n(6)]
    pub running: bool,
    #[n(7)]
    pub ending: Option<Ending>,
    #[n(8)]
    #[cbor(default)]
    pub suspended: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Ending {
    #[n(0)]
    pub summary: Summary,
    #[n(1)]
    pub time_ms: u64,
    #[n(2)]
    pub note: String,
    #[n(3)]
    pub result_bytes: Option<u64>,
    /// The result was given up.
    #[n(4)]
    pub deleted: bool,
    #[n(5)]
    pub ran: Option<Span>,
}
