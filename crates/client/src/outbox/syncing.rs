//! Makes what was appended safe from a loss of power, and from a tool that copies the home.

use super::{Extent, Outbox, Segment, name::Content, segment::Header};
use crate::{Result, error::At};
use sealrun_storage::{folder::Access::Cached, os::lacks_descriptors};

impl Outbox {
    pub(super) fn sync(&mut self, synced: u64) -> Result<()> {
        self.sync_and_close(synced)?;
        self.clear_settled();
        // Otherwise the next holder opens it.
        let _ = self.segment.set_header(Header { synced, closed: false });
        Ok(())
    }

    /// One sync cannot do: a record that was torn in it and one that was damaged after it would
    /// leave the same bytes. After an error the file has its old name.
    pub(super) fn sync_and_close(&mut self, synced: u64) -> Result<()> {
        let segment = &self.segment;
        let (earlier, named) = (segment.header()?, segment.content.unwrap_or(Content::EMPTY));
        let (added, mut content) = (named.len..synced, named);
        while content.len < synced {
            let part = segment.next_records(content.len..synced)?;
            // After any process's sync has failed, the kernel may show bytes that it will never write.
            let start = earlier.synced.max(content.len);
            let unsynced = part.get((start - content.len) as usize..).unwrap_or_default();
            segment.file.write(start, unsynced, Cached).at(&segment.path)?;
            content = content.extended(&part);
        }
        segment.sync()?;
        self.note_settled(earlier, synced);
        segment.set_header(Header { synced, closed: true })?;
        segment.sync()?;
        if added.is_empty() {
            return Ok(());
        }
        self.rename(content).map(|()| self.extend_copy(added))
    }

    fn rename(&mut self, content: Content) -> Result<()> {
        let Self { dir, name, segment, .. } = self;
        let (old, new) = (segment.file_name(), format!("{name}{content}"));
        let extent = Extent::up_to(&*segment.file, content.len).at(&segment.path)?;
        let is_in = |file: &str| match dir.open(file) {
            Ok(file) => Extent::up_to(&*file, content.len).is_ok_and(|it| it == extent),
            Err(error) => lacks_descriptors(&error),
        };
        if is_in(&old) && dir.rename(&old, &new).is_ok() && is_in(&new) {
            // The records are durable under either name, and can no longer be taken back.
            let _ = dir.sync_names();
            segment.note_name(&new);
            // Under Wine, a file that was open during its rename cannot tell its size.
            dir.edit(&new).into_iter().for_each(|file| segment.file = file);
        } else {
            // A tool has replaced the file during this turn, or holds it, as one can on Windows.
            let copied = dir.replace(&new, &segment.bytes(0..content.len)?);
            let copy = copied.and_then(|()| dir.edit(&new)).inspect_err(|_| _ = dir.remove(&new));
            *segment = Segment::new(dir, &new, copy.at(&segment.path)?);
        }
        dir.note_rename(name, new);
        Ok(())
    }
}
