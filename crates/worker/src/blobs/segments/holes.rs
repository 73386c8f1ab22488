//! The folder of a signed tree turns into segments, and back if no result stands for it after all.
//!
//! A chunk becomes a hole only once this disk has all its pieces. So the folder and the segments
//! together always have the whole output, and the saved plan says which bytes belong where.

use super::{Allowance, JobFiles, JobSegments, Planned, tables::load_plan, unless_changed};
use sealrun_archive::Error;
use sealrun_protocol::{
    BlobId, Hash,
    blob::{Shape, runs},
    tree::Segment,
};
use sealrun_transfer::{
    answer::ReadPieces,
    pieces::{Piece, covers},
    segment::Table,
    stored::Stored,
};
use std::{collections::BTreeSet, io, ops::Range};

impl JobSegments {
    /// Fills the holes of a folder that is to be set aside. Its mark stays if this disk lacks any of
    /// their bytes. To make room, each segment goes once it has given its own, unless it `is_needed`.
    /// After an error, a sweep spares them.
    pub fn write_back(
        &self,
        files: &mut impl JobFiles,
        is_needed: impl Fn(BlobId) -> bool,
    ) -> io::Result<()> {
        if !files.is_hollow()? {
            return Ok(());
        }
        let Some((planned, manifest)) = load_plan(&self.shelf, self.job)? else { return Ok(()) };
        files.take_listing(manifest)?;
        let id = |table: &Table| self.sealer.blob(table.segment).id;
        let mut lacking = BTreeSet::new();
        let written = planned.tables.iter().try_for_each(|table| {
            let stored = self.shelf.get(id(table)).unwrap_or_else(|| self.shelf.handle(id(table)));
            if self.fill(&planned, table, &stored, files, &mut lacking)? {
                files.sync()?;
                if !is_needed(id(table)) {
                    stored.evict();
                }
            }
            io::Result::Ok(())
        });
        match written {
            Ok(()) if lacking.is_empty() => Ok(files.sync().and_then(|()| files.unmark())?),
            Ok(()) => Ok(()),
            Err(error) => {
                planned.tables.iter().for_each(|table| _ = self.shelf.put(id(table)));
                Err(error)
            }
        }
    }

    /// Seals what this disk lacks of these segments and the folder has. Returns whether the disk then
    /// has all of them. After an error, the folder may have more to give.
    pub(super) fn resume(
        &self,
        named: &[Segment],
        allowance: Allowance,
        files: &mut impl JobFiles,
    ) -> io::Result<bool> {
        if !self.has_all(named)?
            && let Some((mut planned, manifest)) = load_plan(&self.shelf, self.job)?
        {
            files.take_listing(manifest)?;
            let pages = self.draft(&planned, files)?.pages;
            planned.pages = pages.as_ref().map(|table| table.segment);
            self.seal_rest(&planned, named, allowance, files)?;
            if let Some(table) = pages
                && let Some(stored) = self.stored(table.segment)
            {
                self.seal(&planned, &table, (&stored, allowance.keep_free), files)?;
            }
        }
        self.has_all(named)
    }

    /// Gives back the blocks of those of these chunks whose pieces are all on this disk.
    pub(super) fn release<'a>(
        &self,
        planned: &Planned,
        chunks: impl IntoIterator<Item = (&'a Table, Range<usize>)>,
        files: &impl JobFiles,
    ) {
        let safe = chunks.into_iter().flat_map(|(table, chunks)| {
            let held =
                self.stored(table.segment).and_then(|it| it.try_held().ok()).unwrap_or_default();
            chunks
                .filter(move |&it| covers(&held, table.pieces_of(it)))
                .map(|it| table.chunks[it].0)
        });
        // The blocks that stay go with the folder.
        let _ = files.release(safe.flat_map(|hash| planned.hashed.places(hash)));
    }

    /// Only a tight disk gets more holes.
    fn seal_rest(
        &self,
        planned: &Planned,
        named: &[Segment],
        allowance: Allowance,
        files: &impl JobFiles,
    ) -> io::Result<()> {
        let all_bytes: u64 = named.iter().map(|segment| u64::from(segment.len)).sum();
        let is_tight = allowance.bytes / 2 < all_bytes;
        let named = BTreeSet::from_iter(named);
        let tables = Vec::from_iter(planned.tables.iter().filter(|it| named.contains(&it.segment)));
        if is_tight {
            self.release(planned, tables.iter().map(|it| (&***it, 0..it.chunks.len())), files);
        }
        for table in tables {
            // The result has been deleted.
            let Some(stored) = self.stored(table.segment) else { continue };
            self.seal_lacking(planned, table, (&stored, allowance.keep_free), files, is_tight)?;
            self.check_spent(planned, table, &stored, files)?;
        }
        Ok(())
    }

    /// Fails if a piece is lacking that the folder could make, as after a read that has failed.
    fn check_spent(
        &self,
        planned: &Planned,
        table: &Table,
        stored: &Stored,
        files: &impl JobFiles,
    ) -> io::Result<()> {
        let mut gone = None;
        'pieces: for piece in stored.try_held()?.gaps(&all_pieces(table.segment)).flatten() {
            for chunk in table.chunks_in(piece) {
                let hash = table.chunks[chunk].0;
                let found = || planned.hashed.places(hash).next().map(|it| files.hash(&it));
                if gone == Some(chunk) || !is(hash, found())? {
                    gone = Some(chunk);
                    continue 'pieces;
                }
            }
            return Err(io::Error::other("a part of the output could not be read"));
        }
        Ok(())
    }

    /// Puts back the chunks of this segment that the folder lacks. Returns whether it has written any.
    fn fill(
        &self,
        planned: &Planned,
        table: &Table,
        stored: &Stored,
        files: &impl JobFiles,
        lacking: &mut BTreeSet<Hash>,
    ) -> io::Result<bool> {
        let (mut has_written, mut is_scanned) = (false, false);
        for (chunk, &(hash, _)) in table.chunks.iter().enumerate() {
            // An earlier segment may have lacked the same chunk.
            lacking.remove(&hash);
            for place in planned.hashed.places(hash) {
                if is(hash, Some(files.hash(&place)))? {
                    continue;
                }
                if let Some(pieces) = read(stored, table, chunk, &mut is_scanned)? {
                    files.restore(&self.sealer, (table, chunk), &pieces, &place)?;
                    has_written = true;
                }
                if !is(hash, Some(files.hash(&place)))? {
                    lacking.insert(hash);
                }
            }
        }
        Ok(has_written)
    }

    fn has_all(&self, segments: &[Segment]) -> io::Result<bool> {
        segments.iter().try_fold(true, |so_far, &segment| {
            let held = self.stored(segment).map(|it| it.try_held()).transpose()?;
            Ok(so_far && held.is_some_and(|held| covers(&held, all_pieces(segment))))
        })
    }
}

/// `None` if the disk lacks a piece of the chunk. Only a scan tells that from an error.
fn read(
    stored: &Stored,
    table: &Table,
    chunk: usize,
    is_scanned: &mut bool,
) -> io::Result<Option<Vec<Piece>>> {
    let wanted = table.pieces_of(chunk);
    loop {
        let is_held = covers(&stored.try_held()?, wanted.clone());
        let pieces = Vec::from_iter(runs(wanted.clone()).flat_map(|run| stored.read(run)));
        match (pieces.len() == wanted.len(), *is_scanned) {
            (true, _) => return Ok(Some(pieces)),
            (false, false) => {
                *is_scanned = stored.rescan(all_pieces(table.segment).end).map(|_| true)?
            }
            (false, true) if is_held => {
                return Err(io::Error::other("a stored piece cannot be read"));
            }
            (false, true) => return Ok(None),
        }
    }
}

/// Whether a place was found to have this hash.
fn is(hash: Hash, found: Option<Result<Hash, Error>>) -> io::Result<bool> {
    Ok(unless_changed(found.transpose())?.flatten() == Some(hash))
}

fn all_pieces(segment: Segment) -> Range<u32> {
    0..Shape { len: segment.len.into() }.pieces()
}
