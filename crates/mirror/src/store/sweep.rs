//! Finds what no entry needs any longer. That takes no room: a segment with nothing left in it is
//! deleted, and the others get holes. One with only a few results left shrinks, if there is room.

use super::{Place, Store, log::Log};
use sealrun_parcel::gaps;
use sealrun_storage::Disk;
use std::{collections::BTreeMap, ops::Range};

impl<D: Disk> Store<D> {
    /// The bytes that are needed in each segment that has any.
    pub(super) fn needed(&self) -> BTreeMap<u32, u64> {
        let mut needed = self.index.live.clone();
        for (segment, cell) in self.kept_cells() {
            *needed.entry(segment).or_default() += cell.end - cell.start;
        }
        needed
    }

    /// Plans the holes of the segments that have changed. All records must be synced. A restart reads
    /// on from the checkpoint, so all from there on stays whole.
    pub(super) fn sweep(&mut self) {
        let (needed, Place { segment: last, offset }) = (self.needed(), self.checkpoint_place);
        let closed = self.log.closed.range(..last).map(|(&segment, &len)| (segment, len));
        let now = closed.chain([(last, offset)]).map(|(segment, len)| {
            (segment, (needed.get(&segment).copied().unwrap_or(0), u64::from(len)))
        });
        let before = std::mem::replace(&mut self.log.swept, now.collect());
        let changed =
            self.log.swept.iter().filter(|(segment, now)| before.get(segment) != Some(now));
        let mut live: BTreeMap<_, _> = changed.map(|(&segment, _)| (segment, Vec::new())).collect();
        let records = self.index.workers.values().flat_map(|worker| worker.entries());
        let records = records.map(|at| (at.place().segment, at.range()));
        for (segment, bytes) in records.chain(self.kept_cells()) {
            live.entry(segment).and_modify(|live| live.push(bytes));
        }
        for (segment, live) in live {
            if segment < last && !self.index.live.contains_key(&segment) {
                self.log.cells.insert(segment, live.clone());
            }
            let within = Log::<D>::START.offset.into()..self.log.swept[&segment].1;
            let mut holes = gaps(live, within);
            holes.retain(|hole| hole.end - hole.start >= self.log.least_hole_bytes);
            self.log.holes.insert(segment, holes);
        }
    }

    fn kept_cells(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        let results = self.index.workers.values().flat_map(|worker| &worker.results);
        results.flat_map(|results| &results.kept).map(|(.., at)| (at.file as u32, at.range()))
    }
}
