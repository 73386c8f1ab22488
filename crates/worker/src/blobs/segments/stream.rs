//! An early segment, whose pieces are sealed from the task's files as they are sent.
//!
//! A copy on the disk would take room that the task may need at any moment, even while its worker
//! is off. The price is that a chunk which changes before it has left spoils its segment. So those
//! that are likeliest to change wait in memory.

use super::{Chunks, Place, lock, window::Window};
use sealrun_archive::LiveFile;
use sealrun_protocol::{blob::Shape, limits::CHUNK_BYTES};
use sealrun_transfer::{
    pieces::{Piece, Pieces, pieces},
    segment::{Encrypted, Sealer, Table},
};
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
};

/// What a chunk in memory costs beside its bytes, which may be few.
const OVERHEAD_BYTES: u64 = 256;

pub struct Stream {
    table: Arc<Table>,
    /// By their numbers in the table.
    pinned: BTreeMap<usize, Encrypted>,
    pinned_bytes: u64,
    reading: Mutex<(Window, Reader)>,
}

struct Reader {
    sealer: Sealer,
    files: Arc<dyn Chunks>,
    places: Vec<Place>,
}

impl Stream {
    /// Reads up to `memory` bytes of chunks at once. `None` if one of those has changed already.
    pub(super) fn open(
        sealer: Sealer,
        table: Arc<Table>,
        places: Vec<Place>,
        files: Arc<dyn Chunks>,
        memory: u64,
    ) -> Option<Self> {
        // Small files and the ends of large ones come first, and then the newest.
        let mut order = Vec::from_iter(0..places.len());
        order.sort_by_key(|&chunk| {
            let modified = places[chunk].file.as_ref().map(|file| file.modified);
            (places[chunk].len() == CHUNK_BYTES as u32, Reverse((modified, chunk)))
        });
        let mut reader = Reader { sealer, files, places };
        let (mut pinned, mut pinned_bytes) = (BTreeMap::new(), 0);
        for chunk in order {
            let more = pinned_bytes + OVERHEAD_BYTES + u64::from(reader.places[chunk].len());
            if more <= memory {
                pinned.insert(chunk, reader.read(&table, chunk)?);
                pinned_bytes = more;
            }
        }
        Some(Self { table, pinned, pinned_bytes, reading: (Window::default(), reader).into() })
    }

    pub fn pieces(&self) -> Pieces {
        pieces(0..Shape { len: self.table.segment.len.into() }.pieces())
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.pinned_bytes
    }

    /// Blocks. `None` if the files no longer have one of its chunks.
    pub fn read(&self, run: Range<u32>) -> Option<Vec<Piece>> {
        let mut reading = lock(&self.reading);
        let (window, reader) = &mut *reading;
        let mut read =
            |chunk| self.pinned.get(&chunk).cloned().or_else(|| reader.read(&self.table, chunk));
        let chunks = run.map(|piece| Some((piece, window.on(&self.table, piece, &mut read)?)));
        let chunks: Vec<_> = chunks.collect::<Option<_>>()?;
        let (files, sealer) = (reader.files.clone(), reader.sealer.clone());
        drop(reading);
        let seal =
            |(at, chunks): (u32, Vec<_>)| (at, files.piece(&sealer, &self.table, at, &chunks));
        Some(chunks.into_iter().map(seal).collect())
    }
}

impl Reader {
    fn read(&mut self, table: &Table, chunk: usize) -> Option<Encrypted> {
        let hash = table.chunks[chunk].0;
        let read = |it: &Self| it.files.encrypt(&it.sealer, hash, &it.places[chunk]);
        read(self).or_else(|| {
            self.follow_renames();
            read(self)
        })
    }

    fn follow_renames(&mut self) {
        let mut by_inode = BTreeMap::<_, Vec<&mut LiveFile>>::new();
        for file in self.places.iter_mut().filter_map(|place| place.file.as_mut()) {
            by_inode.entry(file.inode).or_default().push(file);
        }
        self.files.list(&mut |found| {
            let known = by_inode.remove(&found.inode).into_iter().flatten();
            known.for_each(|file| file.path = found.path.clone());
        });
    }
}
