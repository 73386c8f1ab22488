//! Whether a file of a job's output has gone back to an earlier version, as in a restore.
//!
//! A restored file is a copy that is dated at a time which its name has had before, although a later
//! version came in between. Reads count for nothing, so a backup alone harms no job.
//!
//! A deleted file that comes back as its newest version has lost nothing, as after `gzip` and `gunzip`.
//! That shows a restore only if its folder also gets a time from before the deletion.
//!
//! A file that is being copied has the present time until the copy is dated. That is no version, or
//! a task could not repeat `cp -a`.

use std::collections::{BTreeSet, HashMap};
use std::mem;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// At least this many files are remembered, of those that changed last.
const MIN_FILES: usize = 1 << 15;
/// Beyond this many for one file, the oldest are merged.
const MAX_PERIODS: usize = 8;
/// A file that is back sooner was only removed to be copied again, as `tar` does.
const DELETED_AFTER: Duration = Duration::from_secs(1);
/// What archives and other disks round a file's time down to, in nanoseconds.
const GRAINS: [u64; 4] = [2_000_000_000, 1_000_000_000, 10_000_000, 1_000_000];
/// Finer grains, and times that were kept as floating-point numbers, lose less than this.
const FINE_GRAIN: u64 = 2_000;
const NANOSECOND: Duration = Duration::from_nanos(1);

/// What happened to a file's name.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Change {
    /// It was made, moved there, or found when its folder began to be watched.
    Added,
    Written,
    Closed,
    /// Its times, mode, owner or links were set.
    Dated,
    Removed,
    /// Nothing reports its changes, and it may have had any number of them.
    Polled,
}

/// A file's or a folder's metadata. All times are the disk's, since 1970.
#[derive(Debug, Clone, Copy)]
pub struct FileState {
    pub is_folder: bool,
    pub inode: u64,
    pub bytes: u64,
    /// Some file systems do not say.
    pub born: Option<Duration>,
    pub modified: Duration,
    pub changed: Duration,
}

#[derive(Default)]
pub struct Rewinds {
    /// No backup of this job has an older version.
    began: Duration,
    looked_at: Duration,
    /// Boxed, since half of a table is empty.
    recent: HashMap<PathBuf, Box<History>>,
    older: HashMap<PathBuf, Box<History>>,
}

#[derive(Default)]
struct History {
    /// The times that a backup's copy can have.
    periods: Vec<RangeInclusive<Duration>>,
    /// Versions from before this time have been replaced.
    outdated_before: Duration,
    /// The length of the version that had that time, if it was seen.
    newest_bytes: Option<u64>,
    /// Of the versions that were seen before that one ended.
    most_bytes: u64,
    /// The version that was last removed had this time, or a later one.
    removed_version: Duration,
    /// The last look before that removal.
    removed_after: Duration,
    /// From the birth of a file that was made here to its deletion, until a copy is back.
    past_life: Option<Range<Duration>>,
    /// For a folder, the times at which it held files that were deleted and are back.
    restored_if: Option<Range<Duration>>,
    draft: Option<Draft>,
    last_state: Option<FileState>,
    /// The longest state of the latest draft.
    peak: Option<FileState>,
    /// The earliest time of its dated versions that were not empty.
    filled_at: Option<Duration>,
    /// The most bytes that it was ever seen to have.
    longest: u64,
    /// The latest change, and the time of the look that brought it.
    last_change: Option<(Change, Duration)>,
    /// Whether nothing has happened since `last_state`.
    is_seen: bool,
    /// The same, but for a `chmod` or the like.
    has_seen_bytes: bool,
    was_deleted: bool,
    /// Whether its bytes were written under this name.
    is_written: bool,
    is_polled: bool,
}

/// What a file has come back as.
enum Return {
    Outdated,
    /// The newest version of one that lived for this long.
    Deleted(Range<Duration>),
}

/// Bytes that have been written and not dated.
struct Draft {
    written_after: Duration,
    is_closed: bool,
}

impl FileState {
    /// A write leaves the two times equal.
    fn is_dated(&self) -> bool {
        self.changed != self.modified
    }

    fn is_copy(&self) -> bool {
        self.born > Some(self.modified)
    }

    /// The latest time that its original can have had, since archives keep only whole seconds.
    fn latest(&self) -> Duration {
        match self.modified.subsec_nanos() {
            0 => self.modified + Duration::from_secs(1) - NANOSECOND,
            _ => self.modified,
        }
    }

    fn may_be_rounded_from(&self, time: Duration) -> bool {
        let fits = |grain: &u64| self.modified.as_nanos().is_multiple_of((*grain).into());
        time < self.modified
            + Duration::from_nanos(GRAINS.into_iter().find(fits).unwrap_or(FINE_GRAIN))
    }
}

impl Rewinds {
    pub fn new(began: Duration) -> Self {
        Self { began, looked_at: began, ..Self::default() }
    }

    /// Takes the changes since the last look, in order, and the time just before they were read.
    /// Returns a file that has gone back.
    pub fn handle_look(
        &mut self,
        changes: Vec<(PathBuf, Change)>,
        now: Duration,
        state_of: impl Fn(&Path) -> Option<FileState>,
    ) -> Option<PathBuf> {
        if now < self.looked_at {
            // The clock was set back.
            *self = Self::new(now);
        }
        let period = mem::replace(&mut self.looked_at, now)..=now;
        let (began, mut changed) = (self.began, BTreeSet::new());
        for (path, change) in changes {
            self.history(&path).handle_change(change, &period);
            changed.insert(path);
        }
        changed.retain(|path| match state_of(path) {
            Some(state) if state.is_folder => self.history(path).is_restored_folder(state),
            Some(state) => match self.history(path).handle_state(state, began) {
                Some(Return::Outdated) => true,
                Some(Return::Deleted(life)) => self.handle_undeleted(path, life, &state_of),
                None => false,
            },
            None => false,
        });
        changed.pop_first()
    }

    /// Returns whether the folder that outlasted the file has gone back already.
    fn handle_undeleted(
        &mut self,
        file: &Path,
        mut life: Range<Duration>,
        state_of: impl Fn(&Path) -> Option<FileState>,
    ) -> bool {
        for folder in file.ancestors().skip(1) {
            let Some(state) = state_of(folder).filter(|it| it.born < Some(life.end)) else {
                // The file's birth did not change the folders further up.
                life.start = self.began;
                continue;
            };
            let folder = self.history(folder);
            let all = folder.restored_if.get_or_insert(life.clone());
            *all = all.start.min(life.start)..all.end.max(life.end);
            return folder.is_restored_folder(state);
        }
        false
    }

    /// Changes since the last look were lost. Each file that had any must next come as polled.
    pub fn handle_gap(&mut self) {
        let all = self.recent.values_mut().chain(self.older.values_mut());
        all.filter(|it| !it.is_polled).for_each(|it| it.handle_gap(self.looked_at));
    }

    fn history(&mut self, path: &Path) -> &mut History {
        if self.recent.len() >= MIN_FILES {
            self.older = mem::take(&mut self.recent);
        }
        let older = || self.older.remove(path).unwrap_or_default();
        self.recent.entry(path.into()).or_insert_with(older)
    }
}

impl History {
    /// A file that was not at rest may have been an unfinished copy, whose end nobody saw.
    fn handle_gap(&mut self, last_look: Duration) {
        let is_closed = self.draft.as_ref().is_none_or(|it| it.is_closed);
        self.last_change.take_if(|(_, at)| !is_closed || *at >= last_look);
    }

    fn handle_change(&mut self, change: Change, period: &RangeInclusive<Duration>) {
        if mem::replace(&mut self.is_polled, change == Change::Polled) && !self.is_polled {
            self.handle_gap(*period.start());
        }
        let ended_version = self.version_ended_by(change, *period.start());
        if let Some(time) = ended_version.filter(|it| *it > self.outdated_before) {
            let seen = self.last_state.filter(|it| it.modified == time);
            (self.outdated_before, self.newest_bytes) = (time, seen.map(|it| it.bytes));
            self.most_bytes = self.longest;
        }
        if let Some(end) = self.deleted_at(*period.start()) {
            // A task may fetch again what it has fetched before, and `rsync -a` dates the folder too.
            let is_fetched = |it: &FileState| it.is_copy() && it.modified >= self.removed_version;
            let made_here = self.last_state.filter(|it| !is_fetched(it));
            self.past_life = made_here.map(|it| it.born.unwrap_or_default()..end);
            self.was_deleted = true;
        } else if change == Change::Removed {
            self.removed_version = self.present_version().unwrap_or_default();
            self.removed_after = *period.start();
        }
        (self.last_change, self.is_seen) = (Some((change, *period.end())), false);
        self.has_seen_bytes &= change == Change::Dated;
        match change {
            // With no close to end it, a draft counts as a version only if the file gets shorter.
            Change::Written | Change::Polled => {
                if change == Change::Written {
                    self.peak.take_if(|_| self.draft.as_ref().is_none_or(|it| it.is_closed));
                } else if self.draft.is_none() {
                    self.peak = self.last_state.filter(|it| !it.is_dated());
                }
                self.draft = Some(Draft { written_after: *period.start(), is_closed: false });
                self.is_written = true;
                self.add_period(period.clone());
            }
            Change::Closed => self.draft.iter_mut().for_each(|it| it.is_closed = true),
            Change::Dated => self.draft = None,
            Change::Added | Change::Removed => {
                (self.draft, self.peak, self.is_written) = (None, None, false)
            }
        }
    }

    fn deleted_at(&self, last_look: Duration) -> Option<Duration> {
        let (change, at) = self.last_change?;
        (change == Change::Removed && at + DELETED_AFTER <= last_look).then_some(self.removed_after)
    }

    /// The earliest time that the file can have now.
    fn present_version(&self) -> Option<Duration> {
        let last = self.last_state?;
        match &self.draft {
            _ if self.has_seen_bytes => Some(last.modified),
            Some(draft) => Some(draft.written_after),
            // A copy that nobody saw is a new version, unless it stands in for a deleted one.
            None => (!self.was_deleted).then_some(last.modified + NANOSECOND),
        }
    }

    fn is_restored_folder(&self, state: FileState) -> bool {
        self.restored_if.iter().any(|it| it.start <= state.latest() && state.modified < it.end)
    }

    /// The time of the version that a change replaces, unless that may be an unfinished copy.
    fn version_ended_by(&self, change: Change, last_look: Duration) -> Option<Duration> {
        let (last_change, at) = self.last_change?;
        let seen = self.last_state.filter(|_| self.is_seen);
        // A state can be ahead of the changes, unless the next look brought none.
        let lasting = seen.filter(|_| at < last_look);
        match (&self.draft, change) {
            (_, Change::Closed | Change::Dated) => None,
            _ if last_change == Change::Removed => {
                self.deleted_at(last_look).and(Some(self.removed_version))
            }
            // A slow write sets the time long before it is reported.
            (None, Change::Written | Change::Polled) => {
                lasting.filter(FileState::is_dated).map(|it| it.modified)
            }
            (Some(Draft { is_closed: false, .. }), Change::Written) => None,
            (Some(_), Change::Polled) => None,
            // `tar` dates a file in a way that passes for a write.
            (None, _) | (Some(Draft { is_closed: true, .. }), Change::Removed) => {
                lasting.map(|it| it.modified)
            }
            (Some(draft), _) => seen.map(|it| it.modified).or(Some(draft.written_after)),
        }
    }

    fn handle_state(&mut self, state: FileState, began: Duration) -> Option<Return> {
        let FileState { bytes, born, modified, .. } = state;
        let is_dated = state.is_dated();
        self.longest = self.longest.max(bytes);
        self.draft.take_if(|_| is_dated);
        if is_dated && bytes > 0 && self.filled_at.is_none_or(|it| modified < it) {
            self.filled_at = Some(modified);
        }
        (self.is_seen, self.has_seen_bytes) = (true, true);
        if self.draft.is_some() && self.peak.is_none_or(|peak| peak.bytes <= bytes) {
            self.peak = Some(state);
        }
        let Some(last) = self.last_state.replace(state) else {
            // The file that was written just before it often has the time of its birth.
            let first = born.map_or(modified, |born| modified.min(born + NANOSECOND));
            self.periods = vec![first..=modified];
            self.outdated_before = Duration::ZERO;
            return None;
        };
        // One that was only renamed, and renamed back, is the original.
        // A poll cannot tell a write from a rename, and files of one tick have one birth time.
        let is_same = born == last.born && (!self.is_polled || state.inode == last.inode);
        let is_copy = if is_same { self.is_written } else { state.is_copy() };
        // No copy ends shorter than it was on the way, so that was a version, closed or not.
        // But a copy that is being replaced is empty for a moment, and still has its time.
        let is_settled = bytes > 0 || self.filled_at.is_none_or(|it| modified < it);
        let cut = self.peak.filter(|peak| bytes < peak.bytes && is_settled);
        let newest = self.outdated_before.max(cut.map(|it| it.modified).unwrap_or_default());
        let latest = state.latest();
        let is_as_long = self.newest_bytes.map_or(bytes > self.most_bytes, |it| it == bytes);
        let is_newest = cut.is_none() && is_as_long && state.may_be_rounded_from(newest);
        let is_known = self.periods.iter().any(|it| *it.start() <= latest && modified <= *it.end());
        if !is_known {
            self.add_period(modified..=modified);
        }
        // Whatever it is now, a later `chmod` does not make it a rewind.
        self.outdated_before = self.outdated_before.min(modified);
        match is_dated && is_copy && is_known && began <= latest {
            true if latest < newest && !is_newest => Some(Return::Outdated),
            true => self.past_life.take().map(|it| Return::Deleted(it.start.max(began)..it.end)),
            false => None,
        }
    }

    fn add_period(&mut self, mut period: RangeInclusive<Duration>) {
        let merge = |a: &RangeInclusive<Duration>, b: &RangeInclusive<Duration>| {
            *a.start().min(b.start())..=*a.end().max(b.end())
        };
        if let Some(last) = self.periods.pop_if(|last| last.contains(period.start())) {
            period = merge(&last, &period);
        } else if self.periods.len() == MAX_PERIODS {
            let oldest = self.periods.remove(0);
            self.periods[0] = merge(&oldest, &self.periods[0]);
        }
        self.periods.push(period);
    }
}

#[test]
fn no_order_of_changes_and_looks_rewinds_a_file_whose_time_only_rises() {
    use Change::*;
    const STEPS: u32 = 7;
    let choices = [None, Some(Added), Some(Written), Some(Closed), Some(Dated), Some(Removed)];
    for order in 0..choices.len().pow(STEPS) {
        let (mut now, mut changes) = (Duration::ZERO, Vec::new());
        let mut rewinds = Rewinds::new(now);
        let mut file = FileState {
            is_folder: false,
            inode: 1,
            bytes: 9,
            born: Some(now),
            modified: now,
            changed: now,
        };
        for step in (0..=STEPS).map(|at| choices[order / choices.len().pow(at) % choices.len()]) {
            now += Duration::from_millis(700);
            match step {
                Some(Added) => file = FileState { born: Some(now), modified: now, ..file },
                Some(Written) => file = FileState { bytes: file.bytes - 1, modified: now, ..file },
                Some(_) => {}
                None => {
                    let found = rewinds.handle_look(mem::take(&mut changes), now, |_| Some(file));
                    assert_eq!(found, None, "order {order}");
                    continue;
                }
            }
            file.changed = now;
            changes.extend(step.map(|change| ("reads".into(), change)));
        }
    }
}
