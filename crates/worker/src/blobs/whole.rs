//! The proof that a job's output was read as its task wrote it.
//!
//! Linux writes files in the background. If that fails, they read as zeros once it has needed their
//! memory, and it tells only the first who asks. So the question must follow the read.

use std::{
    io::{self, ErrorKind},
    ops::Deref,
};

/// The disk that holds a job's output.
pub trait Writes {
    /// The error of a write to that output which has failed since the last question.
    fn failed_write(&self) -> io::Result<Option<io::Error>>;
}

/// What was made from a job's files, no write to which had failed by then. An outcome takes a
/// folder's payload only in this form, whether that is inline, a blob or a tree.
#[derive(Clone, Debug)]
pub struct ReadWhole<T>(T);

impl<T> ReadWhole<T> {
    /// Takes what has just been read. After a failed write, the error [`is_loss`].
    pub fn check(read: T, disk: &impl Writes) -> io::Result<Self> {
        disk.failed_write()?.map_or(Ok(Self(read)), |error| Err(loss(error)))
    }

    /// `derive` must read no file again.
    pub fn map<U>(self, derive: impl FnOnce(T) -> U) -> ReadWhole<U> {
        ReadWhole(derive(self.0))
    }

    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for ReadWhole<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Whether the error says that some of the output is lost.
pub fn is_loss(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

pub(super) fn loss(cause: io::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause)
}
