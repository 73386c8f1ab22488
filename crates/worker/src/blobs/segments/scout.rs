//! Guesses which chunks of a running task's files are worth sending.
//!
//! Sizes and times only say where to look. A wrong guess costs bytes or time and nothing else, since
//! everything is hashed again at the exit.

use super::Place;
use sealrun_archive::LiveFile;
use sealrun_protocol::{Hash, limits::CHUNK_BYTES};
use sealrun_transfer::segment::Table;
use std::{
    collections::{HashSet, VecDeque},
    mem,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

const CHUNK: u64 = CHUNK_BYTES as u64;
/// How much that has not changed one look hashes again. It falls while nothing is found.
const RECHECKED_BYTES: RangeInclusive<u64> = CHUNK..=32 * CHUNK;
/// The most that one call reads for nothing. A task's exit waits for that call.
const WASTED_BYTES: u64 = 64 * CHUNK;
/// A file up to this size is read again whole when it is written in place.
const SMALL_BYTES: u64 = 16 * CHUNK;

#[derive(Default)]
pub struct Scout {
    /// Sorted by inode, so that a rename costs nothing. A map of a million would take twice the memory.
    files: Vec<Watched>,
    /// The prints of the chunks that are in segments.
    sent: HashSet<u64>,
    ready: VecDeque<At>,
    looks: u32,
    /// Where the round of all chunks goes on, and how far.
    round: (At, u64),
    /// The last chunk that was found changed. The next change is likely to follow it.
    hot: Option<At>,
}

/// What a look has found. Sizes are in bytes.
#[derive(Clone, Debug, Default)]
pub struct Look {
    /// Apart from the streams.
    pub has_files: bool,
    pub written: u64,
    /// The room that the files take.
    pub allocated: u64,
    /// What seems finished, and is in no segment.
    pub ready: u64,
    /// For each table, what no file seems to have any longer.
    pub dead: Vec<u64>,
}

/// An inode, and the number of a chunk.
type At = (u64, usize);

struct Watched {
    file: LiveFile,
    /// What it had at the first look, if an earlier process may have sent that.
    old_len: u64,
    /// For how many looks it has not changed, and how many its short last chunk waits for.
    still: u32,
    patience: u32,
    /// The last look that found it.
    seen: u32,
    marks: Vec<Mark>,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    /// The start of the chunk's last hash, or 0.
    print: u64,
    /// Nothing has suggested a change since then.
    is_current: bool,
    changes: u8,
    /// One that keeps changing is left until this look.
    due: u32,
}

impl Scout {
    /// `tables` are those of the segments so far. `hash` gives `None` for what cannot be read.
    pub fn look(
        &mut self,
        list: impl FnOnce(&mut dyn FnMut(LiveFile)),
        tables: &[Arc<Table>],
        hash: impl Fn(&Place) -> Option<Hash>,
    ) -> Look {
        let is_old = self.files.is_empty() && !tables.is_empty();
        self.looks += 1;
        self.sent = HashSet::new();
        let (known, mut room) = (self.files.len(), sealrun_protocol::limits::MAX_TREE_BYTES);
        let mut new = HashSet::new();
        list(&mut |file| {
            let at = match self.files[..known].binary_search_by_key(&file.inode, |it| it.file.inode)
            {
                // A sparse file can have any length.
                _ if file.len > room => return,
                Ok(at) if self.files[at].seen < self.looks => at,
                Err(_) if new.insert(file.inode) => {
                    self.files.push(Watched::new(&file, is_old));
                    self.files.len() - 1
                }
                _ => return,
            };
            room -= file.len;
            self.files[at].seen = self.looks;
            if self.files[at].update(file) {
                self.round.1 = *RECHECKED_BYTES.end();
            }
        });
        drop(new);
        self.files.retain(|it| it.seen == self.looks);
        self.files.sort_unstable_by_key(|it| it.file.inode);
        self.recheck(hash);

        let live: HashSet<_> =
            self.files.iter().flat_map(|it| &it.marks).map(|it| it.print).collect();
        let dead = |table: &Arc<Table>| {
            let gone = table.chunks.iter().filter(|(hash, _)| !live.contains(&print(hash)));
            gone.map(|(_, place)| place.len() as u64).sum()
        };
        let mut look = Look { dead: tables.iter().map(dead).collect(), ..Look::default() };
        drop(live);
        self.sent = tables.iter().flat_map(|it| &it.chunks).map(|(hash, _)| print(hash)).collect();
        self.ready.clear();
        let mut is_unsure = false;
        for watched in &self.files {
            look.has_files |= !watched.file.is_stream();
            look.written += watched.file.len;
            look.allocated += watched.file.allocated;
            for (chunk, mark) in watched.marks.iter().enumerate() {
                let Range { start, end } = watched.span(chunk);
                let is_finished = end - start == CHUNK || watched.still >= watched.patience;
                let is_sent = mark.is_current && self.sent.contains(&mark.print);
                if is_finished && !is_sent && mark.due <= self.looks {
                    self.ready.push_back((watched.file.inode, chunk));
                    look.ready += end - start;
                    is_unsure |= mark.print == 0 && start < watched.old_len;
                }
            }
        }
        // The chunks that seem to be gone may be among those.
        if is_unsure {
            look.dead.fill(0);
        }
        look
    }

    /// Takes ready chunks for a segment of this many bytes, or none if there are too few.
    pub fn cut(
        &mut self,
        bytes: RangeInclusive<u32>,
        hash: impl Fn(&Place) -> Option<Hash>,
    ) -> Vec<(Hash, Place)> {
        let (mut taken, mut len, mut wasted) = (Vec::new(), 0, 0);
        while let Some(&at) = self.ready.front().filter(|_| wasted < WASTED_BYTES) {
            let file = self.first_from(at.0);
            let place = self.files[file].place(at.1);
            let Some(longer) = Table::len_with(len, place.len()).filter(|it| it <= bytes.end())
            else {
                return taken;
            };
            self.ready.pop_front();
            let found = hash(&place).inspect(|found| _ = self.note(at, found));
            let is_due = self.files[file].marks[at.1].due <= self.looks;
            match found.filter(|found| is_due && self.sent.insert(print(found))) {
                Some(found) => {
                    taken.push((found, place));
                    len = longer;
                }
                None => wasted += u64::from(place.len()),
            }
        }
        if len < *bytes.start() { Vec::new() } else { taken }
    }

    /// Finds writes that changed no size or time, as through a mapping.
    fn recheck(&mut self, hash: impl Fn(&Place) -> Option<Hash>) {
        let (from, bytes) = (self.round.0, self.round.1.max(*RECHECKED_BYTES.start()));
        self.round.1 = bytes - bytes / 8;
        if let Some(hot) = self.hot.filter(|_| bytes > *RECHECKED_BYTES.start()) {
            self.hash_again(hot, 2 * CHUNK, &hash);
        }
        self.round.0 = self.hash_again(from, bytes, &hash);
    }

    /// Goes on until it has read `bytes` that have not changed. Returns where to go on.
    fn hash_again(&mut self, mut at: At, bytes: u64, hash: impl Fn(&Place) -> Option<Hash>) -> At {
        let (mut same, mut changed) = (0, 0);
        while same < bytes && changed < WASTED_BYTES {
            let Some(watched) = self.files.get(self.first_from(at.0)) else {
                return At::default();
            };
            let inode = watched.file.inode;
            at = at.max((inode, 0));
            let Some(mark) = watched.marks.get(at.1) else {
                let Some(next) = inode.checked_add(1) else { return At::default() };
                at = (next, 0);
                continue;
            };
            if mark.is_current {
                let place = watched.place(at.1);
                // Opening a small file costs as much as reading this.
                let cost = u64::from(place.len()).max(64 << 10);
                if hash(&place).is_some_and(|found| self.note(at, &found)) {
                    (self.hot, self.round.1) = (Some(at), *RECHECKED_BYTES.end());
                    changed += cost;
                } else {
                    same += cost;
                }
            }
            at.1 += 1;
        }
        at
    }

    fn first_from(&self, inode: u64) -> usize {
        self.files.partition_point(|it| it.file.inode < inode)
    }

    /// Returns whether the chunk has changed.
    fn note(&mut self, (inode, chunk): At, hash: &Hash) -> bool {
        let file = self.first_from(inode);
        let mark = &mut self.files[file].marks[chunk];
        let has_changed = ![0, print(hash)].contains(&mark.print);
        (mark.print, mark.is_current) = (print(hash), true);
        if has_changed {
            mark.changes = (mark.changes + 1).min(12);
            mark.due = if mark.changes > 1 { self.looks + (1 << mark.changes) } else { 0 };
        }
        has_changed
    }
}

impl Watched {
    fn new(file: &LiveFile, is_old: bool) -> Self {
        let old_len = if is_old { file.len } else { 0 };
        Self {
            file: LiveFile { len: 0, ..file.clone() },
            old_len,
            still: 0,
            patience: 1,
            seen: 0,
            marks: Vec::new(),
        }
    }

    /// Returns whether it was written at a place that must be searched for.
    fn update(&mut self, file: LiveFile) -> bool {
        let (old, new) = (mem::replace(&mut self.file, file), &self.file);
        if (old.len, old.modified) == (new.len, new.modified) {
            self.still += 1;
            return false;
        }
        // Its next pause may be no end either.
        self.patience = self.patience.max(4 * mem::take(&mut self.still));
        let is_in_place = old.len == new.len && new.len > SMALL_BYTES;
        // With another name, it may be a new file that has taken a deleted one's inode.
        let kept = match old.path == new.path {
            true if is_in_place => self.marks.len(),
            true if old.len < new.len => (old.len / CHUNK) as usize,
            _ => 0,
        };
        self.marks[kept..].iter_mut().for_each(|mark| mark.is_current = false);
        let count = new.len.div_ceil(CHUNK) as usize;
        self.marks.reserve_exact(count.saturating_sub(self.marks.len()));
        self.marks.resize(count, Mark::default());
        is_in_place
    }

    fn span(&self, chunk: usize) -> Range<u64> {
        chunk as u64 * CHUNK..self.file.len.min((chunk as u64 + 1) * CHUNK)
    }

    fn place(&self, chunk: usize) -> Place {
        Place { file: Some(self.file.clone()), span: self.span(chunk) }
    }
}

fn print(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a digest is longer"))
}
