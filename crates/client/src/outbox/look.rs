//! Reading the outbox while another process holds it, so that a question joins no queue.

use super::{HEADER_BYTES, Locked, Outbox, copies};
use crate::Result;
use std::{thread::sleep, time::Duration};

/// A header is closed for as long as one sync takes.
const RETRY: Duration = Duration::from_millis(2);
/// After this many tries the writer may be suspended, and what is settled will do.
const TRIES: usize = 50;

impl Outbox {
    /// Takes the lock only if it is free. Otherwise the result is only for reading.
    pub fn look(&mut self) -> Result<Locked<'_>> {
        copies::restore(&self.dir)?;
        let mut view = Locked::new(self);
        loop {
            let contention = view.outbox.contention.clone();
            let is_free = match view.outbox.is_readable()? {
                Some(is_free) => is_free,
                None => contention.during(|| view.outbox.until_readable())?,
            };
            let Some(header) = view.header_or_move()? else { continue };
            if is_free {
                // On Windows, taking the lock again would wait for this process itself.
                return view.read_to_end(header?).map(|()| view);
            } else if !view.outbox.orphans.is_empty() || view.outbox.changes()?.is_some() {
                break;
            }
            let Some(header) = header.ok().and_then(|header| view.outbox.last_open(header)) else {
                continue;
            };
            // It may be damage, or a failed write being undone. Only the lock's holder can tell.
            let Ok(scan) = view.outbox.segment.scan(view.outbox.len, header) else { break };
            let mut records = scan.records;
            let tail = records.split_off(records.partition_point(|(at, _)| *at < header.synced));
            view.tail = tail.into_iter().map(|it| it.1).take_while(|it| !it.is_vital()).collect();
            view.moved = view.outbox.len == HEADER_BYTES;
            view.take_in(records, header.synced.max(view.outbox.len));
            (view.is_held, view.outbox.has_gap) = (false, false);
            return Ok(view);
        }
        view.hold(true).map(|_| view)
    }

    /// `None` in the middle of another's sync, whose records may yet be taken back. Otherwise
    /// whether this has taken the lock.
    fn is_readable(&mut self) -> Result<Option<bool>> {
        let is_free = self.lock_segment(false)?;
        let is_readable = is_free
            || self.segment.header().is_ok_and(|header| !header.closed)
            || self.successor()?.is_some();
        Ok(is_readable.then_some(is_free))
    }

    fn until_readable(&mut self) -> Result<bool> {
        loop {
            for _ in 0..TRIES {
                sleep(RETRY);
                if let Some(is_free) = self.is_readable()? {
                    return Ok(is_free);
                }
            }
            if self.segment.header().is_ok_and(|header| self.last_open(header).is_some()) {
                return Ok(false);
            }
        }
    }
}
