//! Holds requests back until the outbox has been read, since another process may have cancelled them.

use super::Core;
use sealrun_protocol::Address;
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct News {
    /// Whether other processes can add records.
    is_shared: bool,
    /// Whether theirs have been applied since the commands were last drained.
    is_read: bool,
    /// The workers whose requests are waiting for that.
    held: BTreeSet<Address>,
}

impl News {
    /// Whether a request may go to this worker, or its mirrors, now. If not, it waits for a reading.
    pub fn lets_pass(&mut self, worker: Address) -> bool {
        let passes = self.is_read || !self.is_shared;
        self.held.extend((!passes).then_some(worker));
        passes
    }

    pub fn expire(&mut self) {
        self.is_read = false;
    }
}

impl Core {
    /// From now on, a request that has no receipt leaves only right after [`Core::note_news_read`].
    pub fn share_outbox(&mut self) {
        self.news.is_shared = true;
    }

    /// Whether to apply what other processes have saved, and then call [`Core::note_news_read`].
    pub fn awaits_news(&self) -> bool {
        !self.news.held.is_empty()
    }

    /// The book has all that the outbox has. Drain [`Core::poll_command`] at once.
    pub fn note_news_read(&mut self) {
        self.news.is_read = true;
        self.active.append(&mut self.news.held);
    }
}
