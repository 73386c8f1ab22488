//! What a worker has said of an unfinished job's output. None of it is signed or saved.

use super::{Core, Event};
use sealrun_protocol::{
    Address, JobId, Secret, job::Blob, limits::MAX_SEGMENTS, message::Early, tree::Segment,
};
use std::collections::BTreeSet;

/// A run may give up more segments than its result keeps.
const MAX_ANNOUNCED: usize = 16 * MAX_SEGMENTS;

#[derive(Debug)]
pub struct Announced {
    pub delivered_bytes: u64,
    pub written_bytes: u64,
    wrap: Secret,
    /// Each once, in the order in which they came.
    segments: Vec<Segment>,
    known: BTreeSet<Segment>,
    /// By the worker's numbers: how many have come with no gap, and how many it has.
    unbroken: u32,
    count: u32,
}

impl Announced {
    /// From the one with this number on, in an order that never changes.
    pub fn blobs(&self, first: usize, worker: Address) -> Vec<Blob> {
        self.segments.iter().skip(first).map(|it| it.blob(&self.wrap, worker)).collect()
    }

    /// Where to ask from, if some were missed.
    pub fn gap(&self) -> Option<u32> {
        (self.unbroken < self.count).then_some(self.unbroken)
    }

    /// Differs after any news.
    pub fn version(&self) -> impl std::hash::Hash + use<> {
        (self.delivered_bytes, self.written_bytes, self.segments.len(), self.gap())
    }

    fn new(wrap: Secret) -> Self {
        let (segments, known) = Default::default();
        Self { delivered_bytes: 0, written_bytes: 0, wrap, segments, known, unbroken: 0, count: 0 }
    }

    fn add(&mut self, Early { first, segments, delivered, written, .. }: Early) {
        (self.delivered_bytes, self.written_bytes) = (delivered, written);
        let end = first.saturating_add(segments.len() as u32);
        if first <= self.unbroken {
            self.unbroken = end;
        }
        // Only a page with none is known to be the last. A restart can lower the count.
        self.count = if segments.is_empty() { end } else { end.max(self.count) };
        let room = MAX_ANNOUNCED - self.segments.len();
        self.segments.extend(segments.into_iter().filter(|it| self.known.insert(*it)).take(room));
    }
}

impl Core {
    /// The open jobs that have announced segments.
    pub fn announcing(&mut self) -> Vec<JobId> {
        self.announcing.retain(|&job| self.book.job(job).is_some_and(|entry| entry.is_open()));
        self.announcing.iter().copied().collect()
    }

    pub(super) fn handle_early(&mut self, worker: Address, job: JobId, early: Early) {
        if let Some(entry) = self.entry(worker, job).filter(|entry| entry.is_open()) {
            entry.announced.get_or_insert_with(|| Announced::new(early.wrap).into()).add(early);
            self.events.push_back(Event::Changed(job));
            if self.announcing.insert(job) {
                self.announcing();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_are_asked_for_and_a_restarted_worker_repeats_nothing() {
        let wrap = Secret([0; _]);
        let mut announced = Announced::new(wrap);
        let steps: [(&str, u32, &[u8], Option<u32>); 7] = [
            ("a late watch", 3, &[], Some(0)),
            ("news", 3, &[3], Some(0)),
            ("the first page", 0, &[0, 1], Some(2)),
            ("the second", 2, &[2, 3], None),
            ("after a restart", 0, &[2], Some(1)),
            ("the rest", 1, &[4], Some(2)),
            ("no more", 2, &[], None),
        ];
        for (step, first, seeds, gap) in steps {
            let segments = seeds.iter().map(|&seed| Segment { seed: [seed; _], len: 1 }).collect();
            announced.add(Early { wrap, first, segments, delivered: 0, written: 0 });
            assert_eq!(announced.gap(), gap, "{step}");
        }
        assert!(announced.segments.iter().map(|it| it.seed[0]).eq([3, 0, 1, 2, 4]));
    }
}
