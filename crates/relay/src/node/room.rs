//! Shares out the limit on open files, so that a crowd of parties cannot take them all. The mirror
//! would fail for want of one, and other nodes could not join.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::Semaphore;

/// Linux's default ceiling, for a system that names none.
const UNLIMITED: u64 = 1 << 20;

pub struct Room {
    /// What is left beyond these is for the node's own files and dials.
    pub connections: usize,
    /// Connections beyond these are for logins under way, other nodes and health checks.
    pub parties: Semaphore,
}

impl Room {
    pub fn take() -> Self {
        let files = raise_file_limit();
        let reserve = (files / 16).max(256).min(files / 4);
        Self { connections: files - reserve, parties: Semaphore::new(files - 2 * reserve) }
    }

    pub fn is_full(&self) -> bool {
        self.parties.available_permits() == 0
    }
}

/// Raises the soft limits on a file's size and on open files to the hard ones. Returns the latter.
pub fn raise_file_limit() -> usize {
    for resource in [Resource::Fsize, Resource::Nofile] {
        let Rlimit { maximum, .. } = getrlimit(resource);
        if let Err(error) = setrlimit(resource, Rlimit { current: maximum, maximum }) {
            tracing::warn!(%error, ?resource, "cannot raise a limit");
        }
    }
    getrlimit(Resource::Nofile).current.unwrap_or(UNLIMITED) as usize
}
