//! Shows that the disk still works, before somebody gives up a copy on this mirror's word.
//!
//! A mirror answers from memory, so one that is idle outlives its disk unawares. A *probe* is a small
//! write and its sync. On a dead disk that stops the mirror, and on one that hangs it never ends.

use super::size;
use crate::store::Store;
use sealrun_protocol::route::Datagram;
use sealrun_storage::{Disk, SyncTicket};
use std::{io, time::Duration};

/// Whoever gets no answer asks again.
const MAX_WAITING_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Probes {
    /// When the last one that has passed began.
    pub passed_at: Duration,
    began_at: Duration,
    open: Option<(SyncTicket, Answers)>,
    /// All who ask while one is open share the next.
    next: Option<Answers>,
}

#[derive(Default)]
struct Answers {
    all: Vec<Datagram>,
    bytes: u64,
}

impl Probes {
    /// Asks for one, unless one has begun since then.
    pub fn want(&mut self, since: Duration) {
        if self.began_at < since {
            self.next.get_or_insert_default();
        }
    }

    /// Keeps an answer back until a probe that begins after this call has passed.
    pub fn hold(&mut self, answer: Datagram) {
        let next = self.next.get_or_insert_default();
        if next.bytes < MAX_WAITING_BYTES {
            next.bytes += size(&answer);
            next.all.push(answer);
        }
    }

    /// Call it once the store has written, so that the sync covers all that the answers report.
    pub fn begin<D: Disk>(&mut self, store: &mut Store<D>, now: Duration) -> io::Result<()> {
        if let Some(answers) = self.next.take_if(|_| self.open.is_none()) {
            (self.open, self.began_at) = (Some((store.log.probe()?, answers)), now);
        }
        Ok(())
    }

    /// Returns the answers that may go.
    pub fn handle_synced(&mut self, synced: SyncTicket) -> Vec<Datagram> {
        let Some((_, answers)) = self.open.take_if(|it| it.0 <= synced) else { return Vec::new() };
        self.passed_at = self.began_at;
        answers.all
    }
}
