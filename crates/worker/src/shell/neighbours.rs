//! Shares one machine's cores between the workers that run on it.
//!
//! Left to the kernel, hundreds of workers with sweeps of short jobs all crawl along together, and
//! the longest sweep then finishes alone on an idle machine. So they take turns, longest first, in
//! a small table that they all write. Nobody waits while cores are idle or without busy neighbours,
//! and the table is only advice: whatever is in it can cost [`LONGEST_WAIT`] and nothing else.

use sealrun_protocol::Now;
use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    time::Duration,
};

const ROWS: usize = 1024;
const ROW_BYTES: usize = 16;
const INTERVAL: Duration = Duration::from_millis(50);
/// A row that is not written for this long is a stopped worker's.
const STALE_MS: u32 = 1500;
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// Fewer short jobs than this are not a sweep, and never wait.
const SWEEP_JOBS: usize = 16;

#[derive(Default)]
pub struct Neighbours {
    sweep: Option<Sweep>,
}

struct Sweep {
    /// `None` where the table cannot be used, and so nobody waits.
    table: Option<File>,
    process: u32,
    row: usize,
    /// Its greatest length so far, which keeps the order steady while it shrinks.
    longest: usize,
    cores: usize,
    /// Counts the machine's runnable threads.
    runnable: fn() -> usize,
    /// This sweep waits while longer ones hold this many slots.
    slots_to_share: usize,
    began: Duration,
    check_at: Duration,
    must_wait: bool,
}

#[derive(Clone, Copy, Default)]
struct Row {
    jobs_per_slot: u32,
    process: u32,
    slots: u32,
    written_ms: u32,
}

impl Neighbours {
    /// Whether a worker with this many short jobs waiting should let others go first.
    pub fn must_wait(&mut self, waiting: usize, slots: usize, now: Now) -> bool {
        if waiting == 0 || (waiting < SWEEP_JOBS && self.sweep.is_none()) {
            self.sweep = None;
            return false;
        }
        let sweep = self
            .sweep
            .get_or_insert_with(|| Sweep::new(open_table().ok(), std::process::id(), now));
        sweep.longest = sweep.longest.max(waiting);
        if now.tick >= sweep.check_at {
            sweep.check_at = now.tick + INTERVAL;
            sweep.adapt((sweep.runnable)());
            let taken = sweep.slots_ahead(slots, now).unwrap_or(0);
            sweep.must_wait =
                taken >= sweep.slots_to_share && now.tick < sweep.began + LONGEST_WAIT;
        }
        sweep.must_wait
    }

    pub fn check_at(&self) -> Option<Duration> {
        self.sweep.as_ref().map(|sweep| sweep.check_at)
    }
}

impl Sweep {
    fn new(table: Option<File>, process: u32, now: Now) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            table,
            process,
            row: process as usize % ROWS,
            longest: 0,
            cores,
            runnable: || runnable_threads().unwrap_or(0),
            slots_to_share: fewest_slots(cores),
            began: now.tick,
            check_at: now.tick,
            must_wait: false,
        }
    }

    /// Slots that wait for distant mirrors leave cores idle, and then more sweeps must run.
    fn adapt(&mut self, runnable: usize) {
        let step = self.cores.div_ceil(4);
        if runnable < self.cores {
            self.slots_to_share += step;
        } else if runnable > self.cores * 3 / 2 {
            self.slots_to_share =
                self.slots_to_share.saturating_sub(step).max(fewest_slots(self.cores));
        }
    }

    /// Writes this sweep's row, and adds up the slots of longer ones.
    fn slots_ahead(&mut self, slots: usize, now: Now) -> io::Result<usize> {
        let Some(table) = &self.table else { return Ok(0) };
        let mut bytes = [0; ROWS * ROW_BYTES];
        table.read_exact_at(&mut bytes, 0)?;
        let rows = bytes.as_chunks::<ROW_BYTES>().0;
        let mine = Row {
            jobs_per_slot: self.longest.div_ceil(slots) as u32,
            process: self.process,
            slots: slots as u32,
            written_ms: now.wall_ms as u32,
        };
        let is_neighbour = |row: &Row| {
            let age = mine.written_ms.wrapping_sub(row.written_ms).cast_signed().unsigned_abs();
            row.slots > 0 && row.process != mine.process && age < STALE_MS
        };
        let mut from_mine = (self.row..self.row + ROWS).map(|index| index % ROWS);
        self.row =
            from_mine.find(|&index| !is_neighbour(&Row::read(&rows[index]))).unwrap_or(self.row);
        mine.write(table, self.row)?;
        let longer =
            |row: &Row| (row.jobs_per_slot, row.process) > (mine.jobs_per_slot, mine.process);
        Ok(rows
            .iter()
            .map(Row::read)
            .filter(is_neighbour)
            .filter(longer)
            .map(|row| row.slots as usize)
            .sum())
    }
}

impl Drop for Sweep {
    fn drop(&mut self) {
        // If this fails, the row goes stale by itself.
        let _ = self.table.as_ref().map(|table| Row::default().write(table, self.row));
    }
}

impl Row {
    fn read(bytes: &[u8; ROW_BYTES]) -> Self {
        let [jobs_per_slot, process, slots, written_ms] =
            std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]));
        Self { jobs_per_slot, process, slots, written_ms }
    }

    fn write(self, table: &File, index: usize) -> io::Result<()> {
        let fields = [self.jobs_per_slot, self.process, self.slots, self.written_ms];
        table.write_all_at(fields.map(u32::to_le_bytes).as_flattened(), (index * ROW_BYTES) as u64)
    }
}

/// The other cores are for the workers themselves, their syncs and the network.
fn fewest_slots(cores: usize) -> usize {
    (cores * 5).div_ceil(8)
}

/// The number before the slash in `/proc/loadavg`.
fn runnable_threads() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/loadavg").ok()?;
    text.split_once('/')?.0.rsplit(' ').next()?.parse().ok()
}

/// The name carries the table's version. The folder is shared, so the file must be this account's.
fn open_table() -> io::Result<File> {
    let account = rustix::process::geteuid().as_raw();
    let table = (File::options().read(true).write(true).create(true).mode(0o600))
        .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits().cast_signed())
        .open(format!("/dev/shm/sealrun-sweeps-1-{account}"))?;
    let metadata = table.metadata()?;
    if metadata.uid() != account || metadata.nlink() != 1 {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    table.set_len((ROWS * ROW_BYTES) as u64)?;
    Ok(table)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Workers that share four slots. Their process numbers all lead to the same row.
    fn workers<const N: usize>() -> [Neighbours; N] {
        let table = tempfile::tempfile().unwrap();
        table.set_len((ROWS * ROW_BYTES) as u64).unwrap();
        std::array::from_fn(|index| {
            let mut sweep = Sweep::new(table.try_clone().ok(), (index * ROWS) as u32, at(0));
            (sweep.cores, sweep.slots_to_share, sweep.runnable) = (6, 4, || 100);
            Neighbours { sweep: Some(sweep) }
        })
    }

    fn at(ms: u64) -> Now {
        Now { tick: Duration::from_millis(ms), wall_ms: 1_800_000_000_000 + ms }
    }

    #[test]
    fn the_longest_sweep_goes_first_until_it_ends() {
        let [mut long, mut short] = workers();
        assert!(!short.must_wait(100, 4, at(0)), "alone");
        assert!(!long.must_wait(900, 4, at(0)));
        assert!(!long.must_wait(20, 4, at(100)));
        assert!(short.must_wait(100, 4, at(100)));
        assert!(!long.must_wait(0, 4, at(150)));
        assert!(!short.must_wait(100, 4, at(200)));
    }

    #[test]
    fn nobody_waits_while_cores_are_idle() {
        let [mut long, mut short] = workers();
        long.must_wait(900, 4, at(0));
        assert!(short.must_wait(100, 4, at(0)));
        short.sweep.as_mut().unwrap().runnable = || 2;
        assert!(!short.must_wait(100, 4, at(50)));
        assert!(runnable_threads().is_some_and(|count| count >= 1));
    }

    #[test]
    fn nobody_waits_for_a_dead_neighbour_or_for_ever() {
        let [mut long, mut short] = workers();
        long.must_wait(900, 4, at(0));
        assert!(short.must_wait(100, 4, at(1000)));
        assert!(!short.must_wait(100, 4, at(2000)));
        for (ms, waits) in [(29_000, true), (30_000, false)] {
            long.must_wait(900, 4, at(ms));
            assert_eq!(short.must_wait(100, 4, at(ms)), waits);
        }
    }
}
