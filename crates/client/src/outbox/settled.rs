//! While a header is closed for a sync, a note says how much of the segment cannot be taken back.
//!
//! Readers then need not wait for a writer that is suspended. The note is never synced, and without
//! it they only wait.

use super::{Files, Outbox, Writer, segment::Header};
use sealrun_storage::{
    checksum::{self, crc32_le},
    folder::Access::Cached,
};

/// The segment's number, the closed header's length, the settled length, and their CRC-32.
const BYTES: usize = 28;

impl Outbox {
    /// Call it before `present` is replaced by a closed header with this length.
    pub(super) fn note_settled(&self, present: Header, synced: u64) {
        if !present.closed {
            let fields = [self.name.number, synced, present.synced].map(u64::to_le_bytes).concat();
            self.write_note(&checksum::append(fields, crc32_le));
        }
    }

    /// The records are about to be acted on, so no reader may be told to pass over them.
    pub(super) fn clear_settled(&self) {
        self.write_note(&[0; BYTES]);
    }

    /// The header as it was when it was last open, if that is known.
    pub(super) fn last_open(&self, header: Header) -> Option<Header> {
        if !header.closed {
            return Some(header);
        }
        let note = self.dir.read(&file(self.writer)).ok()?;
        let (fields, []) = checksum::verify(&note, crc32_le)?.as_chunks() else { return None };
        let [number, synced, settled] = <[_; 3]>::try_from(fields).ok()?.map(u64::from_le_bytes);
        let is_current = (number, synced) == (self.name.number, header.synced);
        is_current.then_some(Header { synced: settled, closed: false })
    }

    fn write_note(&self, bytes: &[u8]) {
        let _ = self.dir.create(&file(self.writer)).and_then(|file| file.write(0, bytes, Cached));
    }
}

pub fn remove_note(dir: &Files, writer: Writer) {
    let _ = dir.remove(&file(writer));
}

fn file(writer: Writer) -> String {
    format!("{writer}.settled")
}
