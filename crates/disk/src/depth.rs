//! Keeps a process's direct reads and writes from forming a queue at the disk.
//!
//! A sync is several requests, one after another, and each waits behind all that is queued. The
//! syncs may be another process's, so this cannot watch them. It watches its own operations
//! instead, and has only as much under way as the disk takes without slowing down.

use crate::courtesy::Fastest;
use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::MetadataExt,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::{Duration, Instant},
};

/// The least that may be under way. Smaller operations cost the disk more than they save a sync.
const SLICE_BYTES: usize = 256 << 10;
const MOST_SLICES: f64 = 32.0;

/// By device, so that a slow disk does not hold up a fast one. Also by process, since what was under
/// way at a fork never ends in the child.
static GATES: Mutex<BTreeMap<(u32, u64), Arc<Gate>>> = Mutex::new(BTreeMap::new());

struct Gate {
    depth: Mutex<Depth>,
    freed: Condvar,
}

/// Counts slices.
struct Depth {
    allowed: f64,
    under_way: usize,
    fastest: Fastest,
}

/// Calls `operation` for consecutive parts of `0..len`, each when the disk of `file` has room for
/// it. All but the last are multiples of 256 KiB. Blocks.
pub fn in_slices(
    file: &File,
    len: usize,
    mut operation: impl FnMut(Range<usize>) -> io::Result<()>,
) -> io::Result<()> {
    let (gate, mut done) = (Gate::of(file.metadata()?.dev()), 0);
    while done < len {
        let depth = gate.freed.wait_while(gate.depth(), |depth| depth.room() == 0);
        let slices = depth.expect("no holder panics").begin((len - done).div_ceil(SLICE_BYTES));
        let end = len.min(done + slices * SLICE_BYTES);
        let mut took = Duration::ZERO;
        let result = crate::in_background(|| {
            let start = Instant::now();
            operation(done..end).inspect(|()| took = start.elapsed())
        });
        gate.depth().end(slices, result.is_ok().then_some(took));
        gate.freed.notify_all();
        result?;
        done = end;
    }
    Ok(())
}

impl Gate {
    fn of(device: u64) -> Arc<Self> {
        let new = || Arc::new(Self { depth: Mutex::new(Depth::new()), freed: Condvar::new() });
        let key = (std::process::id(), device);
        GATES.lock().expect("no holder panics").entry(key).or_insert_with(new).clone()
    }

    fn depth(&self) -> MutexGuard<'_, Depth> {
        self.depth.lock().expect("no holder panics")
    }
}

impl Depth {
    fn new() -> Self {
        Self { allowed: 1.0, under_way: 0, fastest: Fastest::new() }
    }

    fn room(&self) -> usize {
        (self.allowed as usize).saturating_sub(self.under_way)
    }

    /// Returns how many of the wanted slices may go.
    fn begin(&mut self, wanted: usize) -> usize {
        let slices = wanted.min(self.room());
        self.under_way += slices;
        slices
    }

    /// Settles where about one operation in three is slow. One that failed has no time.
    fn end(&mut self, slices: usize, took: Option<Duration>) {
        let change = match took.map(|took| self.fastest.is_slow(took)) {
            Some(true) => -0.2,
            // Room that goes unused has not been shown to be safe.
            Some(false) if self.room() == 0 => 0.1,
            _ => 0.0,
        };
        self.allowed = (self.allowed + change).clamp(1.0, MOST_SLICES);
        self.under_way -= slices;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most slices under way, once settled, at a disk that takes a fixed time and so much for each.
    fn settles_at(fixed_us: u64, each_us: u64) -> usize {
        let mut depth = Depth::new();
        let round = |_| {
            let slices = depth.begin(usize::MAX);
            depth.end(slices, Some(Duration::from_micros(fixed_us + each_us * slices as u64)));
            slices
        };
        (0..500).map(round).collect::<Vec<_>>()[400..].iter().copied().max().unwrap()
    }

    #[test]
    fn only_a_disk_that_is_far_away_gets_much_at_once() {
        assert!(settles_at(50, 250) <= 4, "a local disk");
        assert!(settles_at(100, 2000) <= 3, "a slow one");
        assert!(settles_at(5000, 250) >= 20, "a file server");
    }

    #[test]
    fn the_parts_cover_the_whole_and_a_failure_frees_its_room() {
        let (file, len, mut next) = (tempfile::tempfile().unwrap(), 5 * SLICE_BYTES + 1, 0);
        for _ in 0..MOST_SLICES as usize {
            assert!(in_slices(&file, len, |_| Err(io::ErrorKind::StorageFull.into())).is_err());
        }
        let follow = |part: Range<usize>| {
            assert!(part.start == next && next % SLICE_BYTES == 0);
            next = part.end;
            Ok(())
        };
        in_slices(&file, len, follow).unwrap();
        assert_eq!(next, len);
    }
}
