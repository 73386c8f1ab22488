//! Reading the outbox while another process holds it, so that a question joins no queue.

use super::{HEADER_BYTES, Locked, Outbox, Segment, copies};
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

    /// Whether every file that a turn looks at is as the last turn left it. It takes no
    /// lock, so nothing may be decided on it. False in any doubt, and from `max_bytes` on.
    pub fn is_as_left(&mut self, max_bytes: u64) -> bool {
        let is_read = (HEADER_BYTES + 1..max_bytes).contains(&self.len)
            && !self.has_gap
            && self.orphans.is_empty();
        if !is_read || !copies::restore_all(&self.dir).is_ok_and(|has_made| !has_made) {
            return false;
        }
        let (stamp, newest) = self.dir.last_listed(self.writer);
        newest.as_ref() == Some(&self.name)
            && self.survey.is_current(stamp)
            // By its name, since a tool may have replaced the open file, and so that NFS asks the server.
            && Segment::open(&self.dir, &self.name).is_ok_and(|segment| {
                segment.extent().is_ok_and(|it| it.size == self.len && Some(it) == self.read)
                    && segment.header().is_ok_and(|header| !header.closed)
                    && self.unnamed.are_in(&segment)
            })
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

#[cfg(all(test, unix))]
mod tests {
    use super::*;
    use crate::{
        core::{Fact, Record},
        outbox::{Framed, Header, segment},
    };
    use sealrun_protocol::JobId;
    use std::{fs, path::Path};
    use tempfile::TempDir;

    fn record(number: u8) -> Record {
        Record::Job(JobId([number; 32]), Fact::Reported)
    }

    fn open(dir: &Path) -> Outbox {
        Outbox::open(dir, Default::default()).unwrap()
    }

    fn turn(outbox: &mut Outbox) -> Locked<'_> {
        let mut locked = outbox.lock(true).unwrap().unwrap();
        if locked.gains().unwrap().is_some() {
            locked.note_merge(Vec::new()).unwrap();
        }
        locked
    }

    /// A folder has a stamp only once its last change is some way back.
    fn settle(outbox: &mut Outbox) {
        while outbox.dir.stamp().unwrap().is_none() {
            sleep(RETRY);
        }
        drop(turn(outbox));
    }

    fn assert_noticed(change: impl FnOnce(&Path, &Outbox)) {
        let dir = TempDir::new().unwrap();
        let mut outbox = open(dir.path());
        turn(&mut outbox).append(&[record(1), record(2)]).unwrap();
        settle(&mut outbox);
        assert!(outbox.is_as_left(u64::MAX) && !outbox.is_as_left(outbox.len));
        change(dir.path(), &outbox);
        assert!(!outbox.is_as_left(u64::MAX));
        while outbox.dir.stamp().unwrap().is_none() {
            sleep(RETRY);
        }
        assert!(!outbox.is_as_left(u64::MAX));
    }

    #[test]
    fn what_another_process_does_is_not_as_left() {
        assert_noticed(|dir, _| turn(&mut open(dir)).append(&[record(3)]).unwrap());
        assert_noticed(|dir, _| turn(&mut open(dir)).roll(Framed::default(), &[]).unwrap());
        assert_noticed(|_, outbox| {
            outbox.segment.set_header(Header { synced: HEADER_BYTES, closed: true }).unwrap();
        });
    }

    #[test]
    fn what_a_tool_does_is_not_as_left() {
        let with = |outbox: &Outbox, records: &[Record]| {
            [outbox.segment.bytes(0..HEADER_BYTES).unwrap(), segment::frames(records)].concat()
        };
        for records in [&[record(1)][..], &[record(1), record(3)]] {
            assert_noticed(|_, it| fs::write(&it.segment.path, with(it, records)).unwrap());
        }
        assert_noticed(|_, it| fs::remove_file(&it.segment.path).unwrap());
        assert_noticed(|dir, _| fs::write(dir.join("another writer's"), []).unwrap());
    }

    #[test]
    fn a_copy_that_has_more_than_its_segment_is_not_as_left() {
        let dir = TempDir::new().unwrap();
        let mut outbox = open(dir.path());
        turn(&mut outbox).append(&[record(1)]).unwrap();
        outbox.sync(outbox.len).unwrap();
        settle(&mut outbox);
        assert!(outbox.is_as_left(u64::MAX));
        let copy = dir.path().join("copies").join(outbox.name.to_string());
        fs::write(&copy, [fs::read(&copy).unwrap(), segment::frames(&[record(2)])].concat())
            .unwrap();
        assert!(!outbox.is_as_left(u64::MAX));
        assert!(turn(&mut outbox).news.contains(&record(2)));
    }
}
