//! Shares one machine's cores between the workers that run on it.
//!
//! Left to the kernel, hundreds of sweeps of short, busy jobs all crawl along together, starve the
//! workers' own threads, and leave the longest sweep to finish alone on an idle machine. So they
//! take turns, longest first, in a small table that they all write. Nobody waits while cores are
//! idle or without busy neighbours, and the table is only advice: whatever is in it can cost
//! [`LONGEST_WAIT`] and nothing else.

use sealrun_protocol::Now;
use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    time::Duration,
};

/// A table is the number of slots to share, in a row of its own, and then a row for each sweep.
const ROWS: usize = 1024;
const ROW_BYTES: usize = 16;
const TABLE_BYTES: usize = (1 + ROWS) * ROW_BYTES;
/// How often a sweep looks at the table when its turn is near, and when it is far off.
const NEAR_INTERVAL: Duration = Duration::from_millis(10);
const FAR_INTERVAL: Duration = Duration::from_millis(200);
/// A row that is not written for this long is a stopped worker's.
const STALE_MS: u32 = 1500;
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// Fewer jobs than this are not a sweep, and never wait.
const SWEEP_JOBS: usize = 16;
/// The share of the machine to leave idle. With less, the longest sweep and the workers' own
/// threads queue for a core.
const SPARE: f64 = 0.1;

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
    read_load: fn() -> Option<Load>,
    load: Option<Load>,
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

/// The time of all the machine's cores since it started, in clock ticks.
#[derive(Clone, Copy)]
struct Load {
    idle: u64,
    all: u64,
}

/// Where a sweep stands. It waits while the longer ones fill the slots to share.
#[derive(Default)]
struct Standing {
    slots_ahead: usize,
    slots_to_share: usize,
}

impl Neighbours {
    /// Whether a worker with this many short, busy jobs waiting should let others go first.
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
            let Standing { slots_ahead, slots_to_share } =
                sweep.look(slots, now).unwrap_or_default();
            let rounds_ahead = (slots_ahead / slots_to_share.max(1)) as u32;
            sweep.check_at = now.tick + (NEAR_INTERVAL * rounds_ahead.max(1)).min(FAR_INTERVAL);
            sweep.must_wait = rounds_ahead > 0 && now.tick < sweep.began + LONGEST_WAIT;
        }
        sweep.must_wait
    }

    pub fn check_at(&self) -> Option<Duration> {
        self.sweep.as_ref().map(|sweep| sweep.check_at)
    }
}

impl Sweep {
    fn new(table: Option<File>, process: u32, now: Now) -> Self {
        Self {
            table,
            process,
            row: process as usize % ROWS,
            longest: 0,
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            read_load: Load::read,
            load: None,
            began: now.tick,
            check_at: now.tick,
            must_wait: false,
        }
    }

    /// Writes this sweep's row and reads the others. The longest sweep also sets the slots to share.
    fn look(&mut self, slots: usize, now: Now) -> io::Result<Standing> {
        let Some(table) = &self.table else { return Ok(Standing::default()) };
        let mut bytes = [0; TABLE_BYTES];
        table.read_exact_at(&mut bytes, 0)?;
        let (head, rows) = bytes.as_chunks::<ROW_BYTES>().0.split_at(1);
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
        mine.write(table, 1 + self.row)?;

        let (mut slots_ahead, mut all_slots) = (0, slots);
        for row in rows.iter().map(Row::read).filter(is_neighbour) {
            all_slots += row.slots as usize;
            if (row.jobs_per_slot, row.process) > (mine.jobs_per_slot, mine.process) {
                slots_ahead += row.slots as usize;
            }
        }
        let fewest = self.cores.div_ceil(2);
        let mut slots_to_share = (Row::read(&head[0]).slots as usize).max(fewest);
        let earlier = self.load.take();
        if slots_ahead == 0 && all_slots > fewest {
            self.load = (self.read_load)();
            if let Some((earlier, load)) = earlier.zip(self.load) {
                slots_to_share = load.adapt(earlier, slots_to_share).clamp(fewest, all_slots);
                Row { slots: slots_to_share as u32, ..Row::default() }.write(table, 0)?;
            }
        }
        Ok(Standing { slots_ahead, slots_to_share })
    }
}

impl Load {
    /// From the first line of proc_stat(5). Its later fields repeat parts of these eight.
    fn read() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/stat").ok()?;
        let fields = text.split_whitespace().skip(1).take(8).map(|field| field.parse().ok());
        let ticks: Vec<u64> = fields.collect::<Option<_>>()?;
        Some(Self { idle: ticks.get(3..5)?.iter().sum(), all: ticks.iter().sum() })
    }

    /// Follows what the slots really use: one that waits for a distant mirror leaves its core idle.
    fn adapt(self, earlier: Self, slots_to_share: usize) -> usize {
        let all = self.all.saturating_sub(earlier.all).max(1);
        let idle = self.idle.saturating_sub(earlier.idle) as f64 / all as f64;
        match idle - SPARE {
            spare if spare > 0.0 => {
                slots_to_share + (slots_to_share as f64 * spare / 4.0).ceil() as usize
            }
            _ => slots_to_share - slots_to_share.div_ceil(32),
        }
    }
}

impl Drop for Sweep {
    fn drop(&mut self) {
        // If this fails, the row goes stale by itself.
        let _ = self.table.as_ref().map(|table| Row::default().write(table, 1 + self.row));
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

/// The name carries the table's version. The folder is shared, so the file must be this account's.
fn open_table() -> io::Result<File> {
    let account = rustix::process::geteuid().as_raw();
    let table = (File::options().read(true).write(true).create(true).mode(0o600))
        .custom_flags(rustix::fs::OFlags::NOFOLLOW.bits().cast_signed())
        .open(format!("/dev/shm/sealrun-turns-1-{account}"))?;
    let metadata = table.metadata()?;
    if metadata.uid() != account || metadata.nlink() != 1 {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    table.set_len(TABLE_BYTES as u64)?;
    Ok(table)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    thread_local! {
        static LOAD: Cell<Load> = const { Cell::new(Load { idle: 0, all: 0 }) };
    }

    /// Workers that share four slots at first. Their process numbers all lead to the same row.
    fn workers<const N: usize>() -> [Neighbours; N] {
        let table = tempfile::tempfile().unwrap();
        table.set_len(TABLE_BYTES as u64).unwrap();
        std::array::from_fn(|index| {
            let mut sweep = Sweep::new(table.try_clone().ok(), (index * ROWS) as u32, at(0));
            (sweep.cores, sweep.read_load) = (8, || Some(LOAD.get()));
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
    fn more_sweeps_run_while_cores_are_idle_and_fewer_once_they_are_not() {
        let [mut long, mut short] = workers();
        let mut waits_after = |steps: std::ops::Range<u64>, idle: u64| {
            steps.fold(false, |_, step| {
                let load = LOAD.get();
                LOAD.set(Load { idle: load.idle + idle, all: load.all + 100 });
                assert!(!long.must_wait(900, 4, at(step * 10)));
                short.must_wait(100, 4, at(step * 10))
            })
        };
        assert!(waits_after(0..10, 0));
        assert!(!waits_after(10..12, 50));
        assert!(waits_after(12..20, 0));
        assert!(Load::read().is_some_and(|load| load.idle < load.all));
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
