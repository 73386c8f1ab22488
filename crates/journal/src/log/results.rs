//! The small results that follow their entries.

use super::{
    Log,
    chain::{Chain, Placed, file_name},
    frame::Kind,
};
use crate::{Attached, Attachments, Error, Result};
use sealrun_parcel::{Extent, Parcel, Part, Row, Wanted};
use sealrun_protocol::{
    Hash,
    limits::MAX_ENTRY_PAYLOAD_BYTES,
    mirror::{Clear, Digest, Release},
};
use sealrun_storage::Disk;

/// Results of fewer bytes cost less to send to a third mirror than a datagram of its own does later.
const BULKY_BYTES: usize = 1024;

impl<D: Disk> Log<D> {
    pub fn append(&mut self, term: u64, payload: &[u8], attachments: &Attachments) -> Result<u64> {
        let (mut digests, mut parts, mut kept) = (Vec::new(), Vec::new(), Vec::new());
        // Whoever lacks a kept result is sent it with this entry, so it counts too.
        let mut bytes = payload.len() + attachments.bytes.len();
        for result in &attachments.results {
            let (digest, part, len) = match *result {
                Attached::New(ref it) => (digest(it), Part::Bytes(it), it.len()),
                Attached::Kept(seq, index) => {
                    let buffer = &mut Vec::new();
                    let row = row(&self.chain, &mut self.disk, (seq, index), buffer)?;
                    kept.push(row.at);
                    (row.digest, Part::Kept(seq), row.at.body().count())
                }
            };
            digests.push(digest);
            parts.push(part);
            bytes += len + Parcel::PART_OVERHEAD_BYTES;
        }
        if bytes > MAX_ENTRY_PAYLOAD_BYTES {
            return Err(Error::TooLarge(bytes));
        }
        let clear = Clear { digests: &digests, attachments: &attachments.bytes, releases: &[] };
        let new = parts.iter().map(|part| if let Part::Bytes(it) = part { it.len() } else { 0 });
        let is_bulky = new.sum::<usize>() >= BULKY_BYTES;
        let seq = self.seal(term, (Kind::Payload, payload), clear, (parts, &kept));
        self.last_freeing = if attachments.frees { seq } else { self.last_freeing };
        self.last_bulky = if is_bulky { seq } else { self.last_bulky };
        Ok(seq)
    }

    /// `None` once it has been erased, or if every copy was lost.
    pub fn result(&mut self, seq: u64, index: u16) -> Result<Option<Vec<u8>>> {
        let buffer = &mut Vec::new();
        let row = row(&self.chain, &mut self.disk, (seq, index), buffer)?;
        let shared = row.shared().map(|at| self.chain.read_cell(&mut self.disk, at)).transpose()?;
        match row.open(shared.as_deref().unwrap_or_default()).ok_or(Error::Damaged(seq))? {
            Part::Bytes(bytes) => Ok(Some(bytes.into())),
            _ => Ok(None),
        }
    }

    /// Appends entries that have these results erased, here and on every mirror.
    pub fn append_releases(&mut self, term: u64, results: Vec<(u64, u16)>) -> Result<()> {
        let (mut releases, buffer) = (Vec::new(), &mut Vec::new());
        for (seq, index) in results {
            if seq >= self.first_seq() && self.result(seq, index)?.is_some() {
                let row = row(&self.chain, &mut self.disk, (seq, index), buffer)?;
                let tombstone = self.sealer.tombstone(&row.digest);
                releases.push(Release { seq, index, tombstone }.encode());
            }
        }
        for releases in releases.chunks(Parcel::MAX_RELEASES) {
            let clear = Clear { releases, ..Clear::default() };
            self.last_release = self.seal(term, (Kind::Releases, &[]), clear, Default::default());
        }
        Ok(())
    }

    /// Carries out the log's releases. All of it must have been written.
    pub(super) fn erase_released(&mut self) -> Result<()> {
        let buffer = &mut Vec::new();
        while let Some(&Release { seq, index, tombstone }) = self.chain.releases.last() {
            if seq >= self.first_seq() {
                let row = row(&self.chain, &mut self.disk, (seq, index), buffer)?;
                let name = file_name(row.at.file);
                let mark = |disk: &mut _| self.eraser.mark(disk, &name, &row, &tombstone);
                if !self.reserve.spend(&mut self.disk, tombstone.len(), mark)? {
                    break;
                }
            }
            self.chain.releases.pop();
        }
        Ok(self.eraser.advance(&mut self.disk)?)
    }

    /// Adds an entry to a datagram.
    pub(super) fn send(&mut self, placed: Placed, wanted: Wanted, out: &mut Vec<u8>) -> Result<()> {
        let (entry, rows) = (placed.frame.entry, Vec::from_iter(placed.rows()));
        let read = |at| self.chain.read_cell(&mut self.disk, at);
        let is_whole = Row::send_all((entry, &rows), wanted, read, out)?;
        if is_whole { Ok(()) } else { Err(Error::Damaged(entry.seq)) }
    }

    /// The cells that a mirror's parcel shares with `chain`. `None` unless each of its other parts
    /// is the result that the entry names, proof that this is gone, or withheld. A part that `chain`
    /// turns out to lack must be asked for again.
    pub(super) fn check_parts(
        &mut self,
        chain: &Chain,
        parcel: &Parcel,
    ) -> Result<Option<Vec<Extent>>> {
        let (mut kept, buffer) = (Vec::new(), &mut Vec::new());
        for (part, named) in parcel.parts.iter().zip(parcel.entry.digests()) {
            match *part {
                Part::Bytes(bytes) if digest(bytes) == *named => {}
                Part::Withheld => {}
                Part::Released(tombstone) if tombstone == self.sealer.tombstone(named) => {}
                Part::Kept(from) if (chain.first_seq()..=chain.last.seq).contains(&from) => {
                    let mut rows = chain.read(&mut self.disk, from, 0, buffer)?[0].rows();
                    let row = rows.find(|row| row.digest == *named && !row.is_withheld());
                    let Some(row) = row else { return Ok(None) };
                    kept.push(row.at);
                }
                _ => return Ok(None),
            }
        }
        Ok(Some(kept))
    }
}

fn row<'a>(
    chain: &Chain,
    disk: &mut impl Disk,
    (seq, index): (u64, u16),
    buffer: &'a mut Vec<u8>,
) -> Result<Row<'a>> {
    let placed = chain.read(disk, seq, 0, buffer)?[0];
    placed.rows().nth(index.into()).ok_or(Error::NotHeld(seq))
}

pub(crate) fn digest(result: &[u8]) -> Digest {
    let hash = Hash::of(result);
    std::array::from_fn(|index| hash.0[index])
}
