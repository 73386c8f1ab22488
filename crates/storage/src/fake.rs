//! A disk in memory that fails on demand, for tests and the simulator.

mod folder;

use crate::{Disk, SyncTicket};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

const SECTOR_BYTES: usize = 512;

/// A handle: give a clone to the code under test, and keep one to finish syncs and cause faults.
///
/// Every fault that takes a seed does the same thing for the same seed.
#[derive(Clone, Default)]
pub struct FakeDisk(Arc<Mutex<State>>);

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
struct State {
    /// What a reader sees.
    visible: Files,
    /// What is sure to survive a power loss.
    durable: Files,
    /// The difference between the two, each change with the first sync that covers it.
    unsynced: VecDeque<(SyncTicket, String, Change)>,
    started: SyncTicket,
    finished: SyncTicket,
    fail_next_sync: bool,
    sync_failed: bool,
    operations_left: Option<u64>,
    capacity: Option<u64>,
    quota: Option<u64>,
    shown_free: Option<u64>,
    charged: u64,
    /// The sectors of each visible file that take no room.
    holes: BTreeMap<String, BTreeSet<usize>>,
    /// The sector of a file that cannot be read.
    bad_sectors: BTreeMap<String, Range<usize>>,
    tree: folder::Tree,
}

enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
    Punch(Range<usize>),
    Remove,
}

impl FakeDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Whether a sync has been started and has not finished.
    pub fn is_syncing(&self) -> bool {
        let state = self.state();
        state.finished < state.started && !state.sync_failed
    }

    /// The newest sync that has been started.
    pub fn started_syncs(&self) -> SyncTicket {
        self.state().started
    }

    /// Finishes every sync that has been started. Returns whether [`Disk::synced`] has news.
    pub fn finish_syncs(&self) -> bool {
        self.finish_syncs_through(SyncTicket::MAX)
    }

    /// Finishes this sync and the earlier ones. Returns whether [`Disk::synced`] has news.
    pub fn finish_syncs_through(&self, ticket: SyncTicket) -> bool {
        self.state().finish(ticket)
    }

    /// The process dies and the machine lives, so its writes survive, unless a sync has failed.
    /// Linux then drops them, and with an odd seed it still shows them until the next power loss.
    ///
    /// Like [`FakeDisk::power_loss`], this readies the disk to be opened again.
    pub fn kill(&self, seed: u64) {
        if self.state().sync_failed && seed.is_multiple_of(2) {
            return self.power_loss(seed);
        }
        let state = &mut *self.state();
        while state.sync_failed
            && let Some((_, name, change)) = state.unsynced.pop_front()
        {
            match change {
                Change::Write(offset, bytes) => {
                    let file = state.durable.entry(name).or_default();
                    file.resize(file.len().max(offset + bytes.len()), 0);
                }
                change => change.apply(&name, &mut state.durable),
            }
        }
        state.persist(SyncTicket::MAX);
        state.reopen();
    }

    /// Each unsynced change is kept, lost or torn, whatever became of the others. Seed 0 loses all.
    pub fn power_loss(&self, seed: u64) {
        let state = &mut *self.state();
        let mut dice = Dice(seed);
        let keep_in_four = if seed == 0 { 0 } else { dice.below(4) };
        // Changes after a lost removal were made to another file, whose name is lost with it.
        let mut orphaned = BTreeSet::new();
        for (_, name, change) in state.unsynced.drain(..) {
            let keep = dice.below(4) < keep_in_four;
            match change {
                _ if orphaned.contains(&name) => {}
                Change::Write(offset, bytes) if keep && dice.below(2) == 0 => {
                    tear(state.durable.entry(name).or_default(), offset, &bytes, &mut dice);
                }
                Change::Punch(bytes) if keep && dice.below(2) == 0 => {
                    let part = bytes.start + dice.below(bytes.len())..bytes.end;
                    Change::Punch(part).apply(&name, &mut state.durable);
                }
                _ if keep => change.apply(&name, &mut state.durable),
                Change::Remove => drop(orphaned.insert(name)),
                _ => {}
            }
        }
        state.visible = state.durable.clone();
        let State { holes, visible, .. } = state;
        for (name, holes) in holes {
            let sector = |at| visible.get(name)?.get(at * SECTOR_BYTES..)?.get(..SECTOR_BYTES);
            holes.retain(|&at| sector(at).is_some_and(|bytes| bytes == [0; SECTOR_BYTES]));
        }
        state.tree.power_loss(seed);
        state.reopen();
    }

    /// The next sync to finish fails.
    pub fn fail_next_sync(&self) {
        self.state().fail_next_sync = true;
    }

    /// Lets this many more changes and waiting syncs through, then fails them all until the next
    /// kill or power loss. It stops a program between any two steps.
    pub fn fail_after(&self, operations: u64) {
        self.state().operations_left = Some(operations);
    }

    /// Writes that would take the files past this many bytes fail part-way. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity = bytes;
    }

    /// A limit that only [`Disk::is_over_quota`] shows.
    pub fn set_quota(&self, bytes: Option<u64>) {
        self.state().quota = bytes;
    }

    /// It keeps its size, and shows at most this much free, as if others' files took the rest.
    pub fn crowd(&self, free: Option<u64>) {
        self.state().shown_free = free;
    }

    /// Files that are faked elsewhere take this much of it.
    pub fn charge(&self, bytes: u64) {
        self.state().charged = bytes;
    }

    /// Calls off the faults that have been arranged. A sync that has failed stays failed.
    pub fn mend(&self) {
        let mut state = self.state();
        (state.fail_next_sync, state.operations_left, state.capacity) = (false, None, None);
    }

    pub fn used_bytes(&self) -> u64 {
        self.state().used()
    }

    /// Flips one bit of one file, and says where.
    pub fn flip_bit(&self, seed: u64) -> Option<(String, u64)> {
        let mut dice = Dice(seed);
        let (name, offset) = {
            let state = self.state();
            // Zeros at the end are mostly space set aside, where a flip would test little.
            let filled = |(name, bytes): (&String, &Vec<u8>)| {
                Some((name.clone(), bytes.iter().rposition(|&byte| byte != 0)? + 1))
            };
            let files: Vec<_> = state.visible.iter().filter_map(filled).collect();
            let (name, len) = files.get(dice.below(files.len()))?.clone();
            (name, dice.below(len))
        };
        let bit = 1 << dice.below(8);
        self.edit(&name, |bytes| bytes.get_mut(offset).into_iter().for_each(|byte| *byte ^= bit));
        Some((name, offset as u64))
    }

    /// Fails every read of the sector at this offset, until the file is salvaged.
    pub fn spoil_sector(&self, name: &str, offset: usize) {
        self.state().bad_sectors.insert(name.into(), offset..offset + SECTOR_BYTES);
    }

    /// Damages a file in any way. `change` is given its visible bytes, then its durable ones.
    pub fn edit(&self, name: &str, change: impl FnMut(&mut Vec<u8>)) {
        let State { visible, durable, .. } = &mut *self.state();
        visible.get_mut(name).into_iter().chain(durable.get_mut(name)).for_each(change);
    }

    /// Another disk with the files as a reader sees them now: a backup, or a clone.
    pub fn copy(&self) -> Self {
        let copy = Self::new();
        copy.restore(self);
        copy
    }

    /// Rolls back to a [`FakeDisk::copy`]. Restoring a new disk wipes this one.
    pub fn restore(&self, backup: &Self) {
        let files = backup.state().visible.clone();
        let tree = backup.state().tree.synced();
        let holes = backup.state().holes.clone();
        let (durable, capacity) = (files.clone(), self.state().capacity);
        *self.state() =
            State { durable, visible: files, capacity, holes, tree, ..State::default() };
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl Disk for FakeDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().visible.keys().cloned().collect())
    }

    fn len(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.state().file(name)?.len() as u64)
    }

    fn read_at(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.state();
        let (start, end) = (offset as usize, offset as usize + buffer.len());
        if state.bad_sectors.get(name).is_some_and(|bad| bad.start < end && start < bad.end) {
            return Err(io::Error::other("a bad sector"));
        }
        let rest = state.file(name)?.get(start..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn salvage(&mut self, name: &str) -> io::Result<bool> {
        let Some(bad) = self.state().bad_sectors.remove(name) else { return Ok(false) };
        self.edit(name, |bytes| {
            bytes.iter_mut().take(bad.end).skip(bad.start).for_each(|it| *it = 0)
        });
        Ok(true)
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        state.begin_operation()?;
        let len = state.file(name).map_or(0, <[u8]>::len) as u64;
        let fits = (len + state.free()).saturating_sub(offset).min(bytes.len() as u64) as usize;
        state.change(name, Change::Write(offset as usize, bytes[..fits].to_vec()));
        if fits < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        let mut state = self.state();
        state.begin_operation()?;
        state.change(name, Change::Truncate(len as usize));
        Ok(())
    }

    fn punch(&mut self, name: &str, bytes: Range<u64>) -> io::Result<bool> {
        let mut state = self.state();
        state.begin_operation()?;
        let end = state.file(name)?.len().min(bytes.end as usize);
        state.change(name, Change::Punch(end.min(bytes.start as usize)..end));
        Ok(true)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.begin_operation()?;
        state.file(name)?;
        state.change(name, Change::Remove);
        Ok(())
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        state.begin_operation()?;
        if state.free() < bytes.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.unsynced.retain(|(_, changed, _)| changed != name);
        state.holes.remove(name);
        state.visible.insert(name.into(), bytes.to_vec());
        state.durable.insert(name.into(), bytes.to_vec());
        Ok(())
    }

    fn start_sync(&mut self) -> SyncTicket {
        let mut state = self.state();
        state.started += 1;
        state.started
    }

    fn synced(&mut self) -> io::Result<SyncTicket> {
        let state = self.state();
        if state.sync_failed {
            Err(io::Error::other("the sync failed"))
        } else {
            Ok(state.finished)
        }
    }

    fn sync_now(&mut self) -> io::Result<()> {
        self.state().begin_operation()?;
        self.start_sync();
        self.finish_syncs();
        self.synced().map(drop)
    }

    fn capacity(&self) -> io::Result<crate::Capacity> {
        let state = self.state();
        let free = state.free().min(state.shown_free.unwrap_or(u64::MAX));
        Ok(crate::Capacity { size: state.free() + state.used(), free })
    }

    fn is_over_quota(&self, bytes: u64) -> bool {
        let state = self.state();
        state.quota.is_some_and(|quota| state.used() + bytes > quota)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.state().free())
    }
}

impl State {
    fn file(&self, name: &str) -> io::Result<&[u8]> {
        Ok(self.visible.get(name).ok_or(io::ErrorKind::NotFound)?)
    }

    fn used(&self) -> u64 {
        let holes: usize = self.holes.values().map(BTreeSet::len).sum();
        let lengths: usize = self.visible.values().map(Vec::len).sum();
        (lengths - holes * SECTOR_BYTES) as u64 + self.tree.used_bytes + self.charged
    }

    fn free(&self) -> u64 {
        self.capacity.map_or(1 << 50, |capacity| capacity.saturating_sub(self.used()))
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.operations_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has stopped"))?;
        }
        Ok(())
    }

    fn change(&mut self, name: &str, change: Change) {
        let sector = |offset: usize| offset / SECTOR_BYTES;
        match (&change, self.holes.get_mut(name)) {
            (Change::Punch(bytes), _) => {
                let spanned = bytes.start.div_ceil(SECTOR_BYTES)..sector(bytes.end);
                self.holes.entry(name.into()).or_default().extend(spanned);
            }
            (Change::Write(offset, bytes), Some(holes)) => {
                let touched = sector(*offset)..(offset + bytes.len()).div_ceil(SECTOR_BYTES);
                holes.extract_if(touched, |_| true).for_each(drop);
            }
            (Change::Truncate(len), Some(holes)) => drop(holes.split_off(&sector(*len))),
            _ => drop(self.holes.remove(name)),
        }
        change.apply(name, &mut self.visible);
        self.unsynced.push_back((self.started + 1, name.into(), change));
    }

    fn finish(&mut self, ticket: SyncTicket) -> bool {
        let ticket = ticket.min(self.started);
        if ticket <= self.finished || self.sync_failed {
            return false;
        }
        if std::mem::take(&mut self.fail_next_sync) {
            self.sync_failed = true;
        } else {
            self.persist(ticket);
            self.finished = ticket;
        }
        true
    }

    fn persist(&mut self, ticket: SyncTicket) {
        while let Some((_, name, change)) = self.unsynced.pop_front_if(|next| next.0 <= ticket) {
            change.apply(&name, &mut self.durable);
        }
    }

    fn reopen(&mut self) {
        (self.started, self.finished) = (0, 0);
        (self.fail_next_sync, self.sync_failed, self.operations_left) = (false, false, None);
    }
}

impl Change {
    fn apply(&self, name: &str, files: &mut Files) {
        match self {
            Self::Write(offset, bytes) => {
                write(files.entry(name.into()).or_default(), *offset, bytes)
            }
            Self::Truncate(len) => files.entry(name.into()).or_default().resize(*len, 0),
            Self::Punch(bytes) => {
                let Some(file) = files.get_mut(name) else { return };
                let end = file.len().min(bytes.end);
                file[end.min(bytes.start)..end].fill(0);
            }
            Self::Remove => drop(files.remove(name)),
        }
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    if !bytes.is_empty() {
        file.resize(file.len().max(offset + bytes.len()), 0);
        file[offset..][..bytes.len()].copy_from_slice(bytes);
    }
}

/// Keeps a prefix of a write, or some of its sectors.
fn tear(file: &mut Vec<u8>, offset: usize, bytes: &[u8], dice: &mut Dice) {
    if dice.below(2) == 0 {
        return write(file, offset, &bytes[..dice.below(bytes.len())]);
    }
    let mut done = 0;
    while done < bytes.len() {
        let end = bytes.len().min((offset + done + 1).next_multiple_of(SECTOR_BYTES) - offset);
        if dice.below(2) == 0 {
            write(file, offset + done, &bytes[done..end]);
        }
        done = end;
    }
}

/// SplitMix64.
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((u128::from(mixed ^ mixed >> 31) * bound as u128) >> 64) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_covers_only_the_writes_before_it() -> io::Result<()> {
        let mut disk = FakeDisk::new();
        disk.write_at("a", 0, b"early")?;
        let ticket = disk.start_sync();
        disk.write_at("a", 5, b"late")?;
        assert_eq!(disk.synced()?, 0);
        assert!(disk.finish_syncs());
        assert_eq!(disk.synced()?, ticket);
        disk.power_loss(0);
        assert_eq!(disk.read("a")?, b"early");
        Ok(())
    }

    #[test]
    fn a_power_loss_keeps_loses_tears_and_reorders() -> io::Result<()> {
        let mut seen = BTreeSet::new();
        for seed in 0..200 {
            let mut disk = FakeDisk::new();
            disk.replace("a", &[0; 2048])?;
            disk.write_at("a", 0, &[1; 1024])?;
            disk.write_at("a", 1024, &[1; 1024])?;
            disk.power_loss(seed);
            let bytes = disk.read("a")?;
            seen.insert([bytes[0], bytes[1023], bytes[2047]]);
        }
        assert!([[0, 0, 0], [1, 1, 1], [1, 0, 0], [0, 0, 1]].iter().all(|s| seen.contains(s)));
        Ok(())
    }

    #[test]
    fn a_hole_frees_the_sectors_that_it_spans_unless_it_is_lost() -> io::Result<()> {
        let mut disk = FakeDisk::new();
        disk.replace("a", &[1; 2048])?;
        disk.punch("a", 500..1600)?;
        assert_eq!((disk.used_bytes(), disk.read("a")?[499..501].to_vec()), (1024, vec![1, 0]));
        disk.power_loss(0);
        assert_eq!((disk.used_bytes(), disk.read("a")?), (2048, vec![1; 2048]));
        Ok(())
    }

    #[test]
    fn a_failed_sync_stays_failed_and_a_full_disk_writes_a_part() -> io::Result<()> {
        let mut disk = FakeDisk::new();
        disk.set_capacity(Some(3));
        assert_eq!(disk.write_at("a", 0, b"12345").unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(disk.read("a")?, b"123");
        disk.fail_next_sync();
        assert!(disk.sync_now().is_err() && disk.sync_now().is_err());
        disk.kill(0);
        assert!(disk.list()?.is_empty());
        Ok(())
    }
}
