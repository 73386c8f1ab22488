//! What a runner and its shims say to each other. Both are the same executable file, even
//! across an upgrade, so these messages need no version. A later worker reads only handovers.

use std::io;
use std::path::PathBuf;

use minicbor::{Decode, Encode};
use sealrun_protocol::JobId;

use crate::os::Cgroups;
use crate::{Finished, Launch, Siblings, SupervisorId};

/// More than a socket's default buffer carries, so no message is cut short.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;

/// Names one offer of a launch. Never repeats within a run.
pub type Ticket = u64;

/// The first message to a shim. The table of claims travels with it.
#[derive(Clone, Encode, Decode)]
pub struct Setup {
    #[n(0)]
    pub dir: PathBuf,
    #[n(1)]
    pub slot: u16,
    #[n(2)]
    pub worker_pid: u32,
    /// The paths to keep from tasks, or `None` for no sandbox.
    #[n(3)]
    pub private: Option<Vec<PathBuf>>,
    /// The soft limit on open files that the worker was started with.
    #[n(4)]
    pub open_files: Option<u64>,
    #[n(5)]
    pub supervisor: SupervisorId,
    #[n(6)]
    pub siblings: Option<Siblings>,
    /// The soft limit on a file's size that it was started with.
    #[n(7)]
    pub file_bytes: Option<u64>,
    #[n(8)]
    pub cgroups: Option<Cgroups>,
}

/// Sent on the queue that all shims share.
#[derive(Encode, Decode)]
pub struct Offer {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub launch: Launch,
}

/// Sent to the shim that claimed the ticket.
#[derive(Encode, Decode)]
pub struct Stop {
    #[n(0)]
    pub ticket: Ticket,
    #[n(1)]
    pub politely: bool,
}

/// From a shim.
#[derive(Encode, Decode)]
pub enum Report {
    #[n(0)]
    Ready,
    /// The shim cannot work, and exits.
    #[n(1)]
    Broken {
        #[n(0)]
        why: String,
        #[n(1)]
        may_pass: bool,
    },
    /// It read an offer that had been withdrawn, which made room in the queue.
    #[n(2)]
    Skipped,
    #[n(3)]
    Done(#[n(0)] Ticket, #[n(1)] Finished),
    /// For the worker's log.
    #[n(4)]
    Warning(#[n(0)] String),
    /// The fault for which the job is about to be put off, which may pass.
    #[n(5)]
    Delayed(#[n(0)] JobId, #[n(1)] Option<String>),
    /// The job's program has begun. Once its command has exited, this names what it waits for.
    #[n(6)]
    Running(#[n(0)] JobId, #[n(1)] Option<String>),
}

pub fn encode(message: &impl Encode<()>) -> io::Result<Vec<u8>> {
    // Most messages fit, which saves growing the buffer a dozen times for each job.
    let mut bytes = Vec::with_capacity(8 << 10);
    minicbor::encode(message, &mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}

pub fn decode<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> io::Result<T> {
    minicbor::decode(bytes).map_err(io::Error::other)
}
