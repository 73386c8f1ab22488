//! Finds the best complete log among the segment files, whatever a crash or damage has left.

use super::{
    chain::{Chain, Placed, Segment, room_in, segment_files},
    frame::{Frame, Kind, Sealer, follows},
};
use crate::{Error, Result};
use sealrun_parcel::Shrinking;
use sealrun_protocol::{codec, mirror::Entry};
use sealrun_storage::{Disk, frames};
use std::{mem, sync::Arc};

#[derive(Default)]
pub(super) struct Scan {
    pub best: Chain,
    /// The furthest term and sequence number that any intact frame says was synced.
    pub synced: (u64, u64),
    /// Bytes that are not part of `best`, in its last segment or after it.
    pub tail_bytes: u64,
    pub next_number: u64,
    pub has_bad_block: bool,
}

/// The chain being read, and its last manifest, still sealed.
#[derive(Default)]
struct Run {
    chain: Chain,
    manifest: Vec<u8>,
}

impl Scan {
    pub fn of(disk: &mut Shrinking<impl Disk>, sealer: &Sealer) -> Result<Self> {
        let (mut scan, mut run) = (Self::default(), Run::default());
        let mut buffer = Vec::new();
        for (number, name) in segment_files(disk)? {
            scan.next_number = number + 1;
            if disk.is_shrunk(&name) {
                continue;
            }
            let bytes = room_in(&mut buffer, disk.len(&name)? as usize);
            if disk.read_at(&name, 0, bytes).is_err() {
                scan.has_bad_block |= disk.salvage(&name)?;
                disk.read_at(&name, 0, bytes)?;
            }
            // A trimmed file begins with holes and results. And a frame that follows a bad one may
            // show that the bad one had been synced.
            for (place, frame) in frames::salvage(bytes, Frame::parse) {
                scan.note(&frame);
                let placed = Placed { frame, file: number, end: place.end };
                let is_whole = has_its_results(disk, placed)?;
                if !is_whole || !run.is_continued_by(placed) {
                    scan.consider(mem::take(&mut run), sealer)?;
                }
                if is_whole {
                    run.add(placed);
                }
            }
        }
        scan.consider(run, sealer)?;
        let (last, kept) = scan.best.segments.back().map_or((0, 0), |s| (s.number, s.len() as u64));
        for (_, name) in segment_files(disk)?.iter().filter(|(number, _)| *number >= last) {
            scan.tail_bytes += disk.len(name)?;
        }
        scan.tail_bytes -= kept;
        Ok(scan)
    }

    fn note(&mut self, frame: &Frame) {
        if frame.synced > 0 {
            self.synced = self.synced.max((frame.entry.term, frame.synced));
        }
    }

    fn consider(&mut self, mut run: Run, sealer: &Sealer) -> Result<()> {
        let Ok((entry, _)) = Entry::parse(&run.manifest) else { return Ok(()) };
        let mut scratch = Vec::new();
        let (_, body) = sealer.open(&entry, &mut scratch).ok_or(Error::WrongKey)?;
        run.chain.manifest = Some((entry.seq, Arc::new(codec::decode_prefix(body)?.0)));
        if run.chain.is_complete() && run.chain.last > self.best.last {
            self.best = run.chain;
        }
        Ok(())
    }
}

impl Run {
    fn is_continued_by(&self, Placed { frame, file, end }: Placed) -> bool {
        let last = self.chain.segments.back().filter(|last| last.number == file);
        last.map_or(0, Segment::len) == end - frame.len() && follows(&frame.entry, self.chain.last)
    }

    fn add(&mut self, placed @ Placed { frame, file, end }: Placed) {
        if self.chain.segments.back().is_none_or(|last| last.number != file) {
            let start = (end - frame.len()) as u32;
            self.chain.segments.push_back(Segment::new(file, frame.entry.seq, start));
        }
        if frame.kind == Kind::Manifest {
            frame.entry.bytes.clone_into(&mut self.manifest);
        }
        self.chain.note(placed);
    }
}

fn has_its_results(disk: &mut impl Disk, placed: Placed) -> Result<bool> {
    for row in placed.rows() {
        let shared = row.shared().map(|at| Chain::default().read_cell(disk, at)).transpose()?;
        if row.open(shared.as_deref().unwrap_or_default()).is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}
