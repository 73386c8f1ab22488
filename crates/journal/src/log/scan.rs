//! Finds the best complete log among the segment files, whatever a crash or damage has left.

use super::{
    chain::{Chain, Segment, room_in, segment_files},
    frame::{Frame, Kind, Sealer, follows},
};
use crate::{Error, Result};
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
}

/// The chain being read, and its last manifest, still sealed.
#[derive(Default)]
struct Run {
    chain: Chain,
    manifest: Vec<u8>,
}

impl Scan {
    pub fn of(disk: &mut impl Disk, sealer: &Sealer) -> Result<Self> {
        let (mut scan, mut run) = (Self::default(), Run::default());
        let mut buffer = Vec::new();
        for (number, name) in segment_files(disk)? {
            let bytes = room_in(&mut buffer, disk.len(&name)? as usize);
            disk.read_at(&name, 0, bytes)?;
            let first = Frame::parse(0, bytes);
            if first.is_none_or(|(first, _)| !follows(&first.entry, run.chain.last)) {
                scan.consider(mem::take(&mut run), sealer)?;
            }
            let intact = scan.read_frames(&mut run, number, bytes);
            // A later frame may show that the bad one had been synced.
            frames::salvage(&bytes[intact..], Frame::parse)
                .for_each(|(_, frame)| scan.note(&frame));
            scan.next_number = number + 1;
        }
        scan.consider(run, sealer)?;
        let (last, kept) = scan.best.segments.back().map_or((0, 0), |s| (s.number, s.len() as u64));
        for (_, name) in segment_files(disk)?.iter().filter(|(number, _)| *number >= last) {
            scan.tail_bytes += disk.len(name)?;
        }
        scan.tail_bytes -= kept;
        Ok(scan)
    }

    /// Adds a file's intact prefix to the run, and returns its length.
    fn read_frames(&mut self, run: &mut Run, number: u64, bytes: &[u8]) -> usize {
        let Some((first, _)) = Frame::parse(0, bytes) else { return 0 };
        let mut segment = Segment::new(number, first.entry.seq);
        for (place, frame) in frames::intact_prefix(bytes, Frame::parse) {
            if !segment.ends.is_empty() && !follows(&frame.entry, run.chain.last) {
                break;
            }
            self.note(&frame);
            if frame.kind == Kind::Manifest {
                frame.entry.bytes.clone_into(&mut run.manifest);
            }
            run.chain.last = frame.entry.position();
            segment.ends.push(place.end as u32);
        }
        let len = segment.len();
        run.chain.segments.push_back(segment);
        len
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
