use sealrun_protocol::blob::MalformedBlob;
use std::{
    io,
    path::{Path, PathBuf},
};

/// Why packing, unpacking or a transfer stopped. Network faults never do: they are retried.
///
/// Paths are quoted and escaped, since a task chooses them.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("archive version {0} is not supported; a newer sealrun may read it")]
    Version(u8),
    #[error("the archive is malformed: {0}")]
    Malformed(&'static str),
    #[error("chunk {0} does not match its signed hash")]
    Mismatch(u32),
    #[error(
        "the worker and all its mirrors say that they lack this result, or that this identity may \
         not read it; the job is not affected. Try again if the worker is being restored, or ask \
         its administrator"
    )]
    Nowhere,
    #[error("{0:?} already exists with other content; move it, or choose another folder")]
    Exists(PathBuf),
    #[error("another process is saving the same files in {0:?}")]
    Busy(PathBuf),
    #[error("the folder does not match the signed files: {0}")]
    Differs(String),
    #[error("its result has no {0:?}")]
    Missing(String),
    #[error("these inputs cannot be sent: {0}")]
    Inputs(String),
    #[error("{0:?} changed while it was being read; try again once nothing is writing to it")]
    Changed(PathBuf),
    #[error("the sealed copy of the inputs at {0:?} is damaged or incomplete")]
    Spool(PathBuf),
}

impl Error {
    pub fn is_lack_of_room(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

impl From<MalformedBlob> for Error {
    fn from(_: MalformedBlob) -> Self {
        Self::Malformed("the blob's ID, length and hashes disagree")
    }
}

/// Leaves out the path: a job's user is told the cause, and has no use for the worker's paths.
impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Io { cause, .. } => cause,
            other => Self::other(other),
        }
    }
}

/// Names the path that an I/O error is about.
pub trait At<T> {
    fn at(self, path: impl AsRef<Path>) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: impl AsRef<Path>) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { path: path.as_ref().into(), cause: cause.into() })
    }
}
