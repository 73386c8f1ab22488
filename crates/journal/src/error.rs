use sealrun_protocol::codec::DecodeError;
use std::io;

pub type Result<T> = std::result::Result<T, Error>;

/// After any of these, stop the worker. Opening the journal again repairs what can be repaired.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "the journal's disk failed: {0}. If a file stays unreadable, run `sealrun worker recover` with an empty folder"
    )]
    Disk(#[from] io::Error),
    #[error("journal entry {0} is damaged on disk; restart the worker to get it from the mirrors")]
    Damaged(u64),
    #[error("the journal was written with another key than this worker's")]
    WrongKey,
    #[error("the journal cannot be read: {0}")]
    Format(#[from] DecodeError),
    #[error(
        "a newer sealrun wrote this worker's folder (format version {0}); upgrade this program"
    )]
    Version(u8),
    #[error("journal entry {0} is not held")]
    NotHeld(u64),
    #[error("a journal entry of {0} bytes is too large")]
    TooLarge(usize),
    #[error("the journal cannot be changed while the worker is starting or fenced")]
    NotLeading,
}
