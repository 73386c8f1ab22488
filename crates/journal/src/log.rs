//! The log on the worker's own disk. It knows nothing of mirrors or of what is committed.

mod adopt;
mod chain;
mod frame;
mod marks;
mod results;
mod scan;
mod unsigned;

pub(crate) use adopt::Adopted;
pub use marks::release;
pub(crate) use results::digest;

use crate::{Error, Repair, Result, Settings, manifest::Manifest};
use chain::{Chain, file_name};
use frame::{Frame, Kind, Sealer};
use marks::Marks;
use scan::Scan;
use sealrun_parcel::{Cells, Eraser, Extent, Parcel, Part, Shrinking, Wanted};
use sealrun_protocol::{
    Address, Identity, Rng, codec,
    mailbox::Slip,
    mirror::{Clear, Entry, Position},
};
use sealrun_storage::{Disk, Memo, Reserve, SyncTicket};
use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc};

/// Small enough to stay in the processor's cache while it is checked and decrypted.
const READ_BYTES: usize = 256 * 1024;
/// Older declarations are forgotten at a restart. Their mirrors left the set long ago.
const MAX_DEAD: usize = 256;

pub(crate) struct Log<D> {
    disk: Shrinking<D>,
    identity: Arc<Identity>,
    sealer: Sealer,
    rng: Rng,
    reserve: Reserve,
    eraser: Eraser,
    marks: Marks,
    /// The highest that this disk had bid for when it was opened.
    opened_term: u64,
    /// Whether the disk had room for `marks`.
    marks_saved: bool,
    /// The dead mirrors in `marks` have changed since the disk was given them.
    dead_changed: bool,
    chain: Chain,
    /// A mirror's log that does not continue `chain`, while it is being copied.
    staged: Chain,
    segment_bytes: usize,
    next_number: u64,
    /// The next entry begins a segment.
    roll: bool,
    /// The last entry that the disk has been given.
    written: u64,
    /// The disk had no room for some entries.
    stalled: bool,
    syncing: VecDeque<(SyncTicket, u64)>,
    synced: u64,
    /// The first entry of the last term that was written here.
    term_start: u64,
    /// The last entry whose commit frees room, and the last that erases results.
    last_freeing: u64,
    last_release: u64,
    /// The last entry whose results, or those that it points at, are worth withholding from a witness.
    pub last_bulky: u64,
    pub syncs_first: bool,
    pub memo: Memo,
    has_served: bool,
}

impl<D: Disk> Log<D> {
    pub fn open(
        disk: D,
        identity: &Arc<Identity>,
        settings: &Settings,
        rng: Rng,
    ) -> Result<(Self, Option<Repair>)> {
        let sealer = Sealer::new(identity);
        let mut disk = Shrinking::open(disk)?;
        let loaded = Marks::load(&mut disk)?;
        let Scan { best, synced, tail_bytes, next_number, has_bad_block } =
            Scan::of(&mut disk, &sealer)?;
        let Position { term, seq, .. } = best.last;
        let lost_marks = loaded.is_none();
        let worst = Marks { held: (1, 1), behind: Some(true), ..Marks::default() };
        let mut marks = loaded.unwrap_or(worst);
        marks.held = marks.held.max(synced).max((term, seq));
        marks.term = marks.term.max(marks.held.0);
        if marks.behind.is_none() || marks.old_members.is_none() {
            let active = |it: &Manifest| it.active().map(|member| member.address).collect();
            marks.old_members = best.manifest.as_ref().map(|(_, it)| active(it));
        }
        let repair = match marks.held > (term, seq) || lost_marks || has_bad_block {
            true => Some(Repair::Damage { intact_through: seq }),
            false => (tail_bytes > 0).then_some(Repair::TornTail { bytes: tail_bytes }),
        };
        if matches!(repair, Some(Repair::Damage { .. })) {
            (marks.went_back, marks.has_caught_up) = (Some(true), None);
        }
        let mut log = Self {
            reserve: Reserve::open(&mut disk, settings.reserve_bytes)?,
            disk,
            identity: identity.clone(),
            eraser: Eraser::default(),
            sealer,
            rng,
            opened_term: marks.term,
            marks,
            marks_saved: true,
            dead_changed: false,
            syncs_first: false,
            chain: best,
            staged: Chain::default(),
            segment_bytes: settings.segment_bytes.min(1 << 30),
            next_number,
            roll: false,
            written: seq,
            stalled: false,
            syncing: VecDeque::new(),
            synced: seq,
            term_start: u64::MAX,
            last_freeing: 0,
            last_release: 0,
            last_bulky: 0,
            memo: settings.memo.clone(),
            has_served: settings.has_served,
        };
        if matches!(repair, Some(Repair::Damage { .. })) {
            // The evidence is about to be removed.
            log.save_marks()?;
        }
        log.chain.remove_others(&mut log.disk)?;
        if let Some(last) = log.chain.segments.back().filter(|_| tail_bytes > 0) {
            log.disk.truncate(&file_name(last.number), last.len() as u64)?;
        }
        log.chain.write_again_after(&mut log.disk, synced.1)?;
        log.reserve.refill(&mut log.disk)?;
        log.disk.sync_now()?;
        if !log.marks.is_current {
            // Keeps earlier releases out. A full disk delays it, and the first bid with it.
            log.save_marks()?;
        }
        Ok((log, repair))
    }

    /// The oldest entry on disk.
    pub fn first_seq(&self) -> u64 {
        self.chain.first_seq()
    }

    /// From this entry on, it has every result.
    pub fn whole_from(&self) -> u64 {
        self.first_seq().max(self.chain.last_lacking + 1)
    }

    pub fn last(&self) -> Position {
        self.chain.last
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }

    /// The last entry that mirrors may be sent. A full disk holds back none.
    pub fn sendable(&self) -> u64 {
        if self.syncs_first && !self.stalled { self.synced } else { self.last().seq }
    }

    pub fn bytes(&self) -> u64 {
        self.chain.bytes()
    }

    /// `None` only for an empty log.
    pub fn manifest(&self) -> Option<&Arc<Manifest>> {
        self.chain.manifest.as_ref().map(|(_, manifest)| manifest)
    }

    pub fn manifest_seq(&self) -> u64 {
        self.chain.manifest.as_ref().map_or(0, |&(seq, _)| seq)
    }

    /// The highest term that this disk has bid for or seen in an entry.
    pub fn term(&self) -> u64 {
        self.marks.term.max(self.last().term)
    }

    /// Whether it is empty because the worker has never run.
    pub fn is_new(&self) -> bool {
        self.last().seq == 0 && !self.has_served
    }

    pub fn is_fenced(&self) -> bool {
        self.marks.fenced
    }

    /// The mirrors that the owner has declared dead.
    pub fn dead(&self) -> &[Address] {
        self.marks.dead.as_deref().unwrap_or_default()
    }

    pub fn note_dead(&mut self, mirror: Address) {
        let dead = self.marks.dead.get_or_insert_default();
        if !dead.contains(&mirror) {
            dead.push(mirror);
            dead.drain(..dead.len().saturating_sub(MAX_DEAD));
            self.dead_changed = true;
        }
    }

    pub fn forget_dead(&mut self, mirror: Address) {
        self.marks.dead.iter_mut().for_each(|dead| dead.retain(|it| *it != mirror));
        self.dead_changed = true;
    }

    /// A full disk only delays it.
    pub fn save_dead(&mut self) -> Result<()> {
        if std::mem::take(&mut self.dead_changed) {
            self.save_marks()?;
        }
        Ok(())
    }

    pub fn disk(&mut self) -> &mut impl Disk {
        &mut self.disk
    }

    pub fn is_over_quota(&self, bytes: u64) -> bool {
        self.disk.is_over_quota(bytes)
    }

    pub fn capacity(&self) -> std::io::Result<sealrun_storage::Capacity> {
        self.disk.capacity()
    }

    pub fn has_room(&self) -> bool {
        !self.stalled && self.reserve.has_room(&self.disk)
    }

    pub fn has_half_its_reserve(&self) -> bool {
        !self.stalled && self.reserve.spare_bytes().is_some()
    }

    /// Whether entry `seq` must reach a mirror before room can be freed.
    pub fn is_needed_for_room(&self, seq: u64, committed: u64) -> bool {
        seq <= self.last_release
            || seq.max(committed + 1) <= self.last_freeing.max(self.manifest_seq())
    }

    /// Whether [`Self::use_freed_space`] has anything to do.
    pub fn wants_space(&self) -> bool {
        self.stalled || !self.marks_saved || !self.reserve.is_whole()
    }

    pub fn use_freed_space(&mut self) -> Result<()> {
        if !self.marks_saved {
            self.save_marks()?;
        }
        if !self.stalled {
            self.reserve.refill(&mut self.disk)?;
        }
        Ok(())
    }

    /// Durably notes a term. False means that the disk is full.
    pub fn save_term(&mut self, term: u64) -> Result<bool> {
        self.marks.term = term;
        self.save_marks()
    }

    /// Notes that a copy with this term has taken over. A full disk only delays the mark.
    pub fn fence(&mut self, term: u64) -> Result<()> {
        self.marks.fenced = true;
        self.save_term(term).map(drop)
    }

    pub fn append_manifest(&mut self, term: u64, manifest: Manifest) -> u64 {
        // A quiet worker's file would otherwise grow for ever, if only by holes.
        self.roll |= self.manifest().is_some_and(|last| last.first_seq != manifest.first_seq)
            && self.chain.segments.back().is_some_and(|last| last.first_seq < manifest.first_seq);
        let unsigned = self.chain.unsigned.hash_from(manifest.first_seq);
        let policy = manifest.policy((term, self.last().seq + 1), unsigned);
        let slips = Slip::attach(policy.map(|policy| policy.slip(&self.identity)).as_slice());
        let clear = Clear { attachments: &slips, ..Clear::default() };
        let body = codec::encode(&manifest);
        let seq = self.seal(term, (Kind::Manifest, &body), clear, Default::default());
        self.chain.manifest = Some((seq, Arc::new(manifest)));
        seq
    }

    /// Writes what has been appended, and starts to sync it.
    pub fn flush(&mut self) -> Result<()> {
        let written = self.chain.write(&mut self.disk, &mut self.reserve)?;
        self.stalled = written < self.last().seq;
        if written > self.written {
            self.written = written;
            self.syncing.push_back((self.disk.start_sync(), written));
        }
        // A tombstone that outlived its release would make a restart think the work was done.
        if self.stalled || self.synced < self.last_release { Ok(()) } else { self.erase_released() }
    }

    pub fn handle_synced(&mut self) -> Result<()> {
        let done = self.disk.synced()?;
        while let Some((_, seq)) = self.syncing.pop_front_if(|(ticket, _)| *ticket <= done) {
            self.synced = seq;
        }
        Ok(())
    }

    /// Frees the entries before `seq`, but for the results that later ones name.
    pub fn drop_before(&mut self, seq: u64) -> Result<()> {
        self.chain.drop_before(&mut self.disk, seq)
    }

    /// One parcel and as many more as fit in about `max_bytes`, and where they end.
    pub fn data(
        &mut self,
        seqs: RangeInclusive<u64>,
        wanted: Wanted,
        max_bytes: usize,
    ) -> Result<(Vec<u8>, u64)> {
        let (mut data, buffer, (mut next, through)) =
            (Vec::new(), &mut Vec::new(), seqs.into_inner());
        loop {
            for placed in self.chain.read(&mut self.disk, next, max_bytes, buffer)? {
                let before = data.len();
                self.send(placed, wanted, &mut data)?;
                if before > 0 && data.len() > max_bytes {
                    data.truncate(before);
                    return Ok((data, next - 1));
                } else if next == through {
                    return Ok((data, next));
                }
                next += 1;
            }
            // Without its results, far more fits than was read.
            if !wanted.is_witness || next > self.last().seq {
                return Ok((data, next - 1));
            }
        }
    }

    pub fn position(&mut self, seq: u64) -> Result<Position> {
        Ok(self.chain.read(&mut self.disk, seq, 0, &mut Vec::new())?[0].frame.entry.position())
    }

    /// Whether this is an entry of the log, or is older than all of them.
    pub fn includes(&mut self, position: Position) -> Result<bool> {
        let Some(age) = self.last().seq.checked_sub(position.seq) else { return Ok(false) };
        Ok(match usize::try_from(age).ok().and_then(|age| self.chain.recent.get(age)) {
            Some(&link) => link == position.link,
            None => position.seq < self.first_seq() || self.position(position.seq)? == position,
        })
    }

    /// Whether this is sure to be an entry of the log.
    pub fn holds(&mut self, position: Position) -> bool {
        position.seq >= self.first_seq() && self.includes(position).unwrap_or(false)
    }

    pub fn read(&mut self, seq: u64) -> Result<Option<Vec<u8>>> {
        let mut found = None;
        self.read_payloads(seq, 0, &mut Default::default(), |_, payload| {
            found = Some(payload.to_vec())
        })?;
        Ok(found)
    }

    pub fn replay(&mut self, mut from: u64, mut visit: impl FnMut(u64, &[u8])) -> Result<()> {
        let mut buffers = Default::default();
        while from <= self.last().seq {
            from = self.read_payloads(from, READ_BYTES, &mut buffers, &mut visit)? + 1;
        }
        Ok(())
    }

    fn read_payloads(
        &mut self,
        from: u64,
        max_bytes: usize,
        [frames, scratch]: &mut [Vec<u8>; 2],
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<u64> {
        let entries = self.chain.read_entries(&mut self.disk, from, max_bytes, frames)?;
        for entry in &entries {
            let opened = self.sealer.open(entry, scratch);
            if let (Kind::Payload, payload) = opened.ok_or(Error::Damaged(entry.seq))? {
                visit(entry.seq, payload);
            }
        }
        Ok(from + entries.len() as u64 - 1)
    }

    fn seal(
        &mut self,
        term: u64,
        body @ (kind, _): (Kind, &[u8]),
        clear: Clear,
        (parts, kept): (Vec<Part>, &[Extent]),
    ) -> u64 {
        let bytes = self.sealer.seal(self.last(), term, body, clear, &mut self.rng);
        let ((entry, _), buffer) = (Entry::parse(&bytes).expect("just made"), &mut Vec::new());
        let parcel = Parcel { entry, parts };
        // A witness could confirm it only after being sent the results that it points at.
        if parcel.points_at().next().is_some() {
            self.last_bulky = entry.seq;
        }
        let cells = Cells::lay_out(&parcel, kept, buffer);
        if term != self.last().term {
            self.term_start = entry.seq;
        }
        let synced = if self.synced >= self.term_start { self.synced } else { 0 };
        let new_segment = self.segment_for(self.chain.segments.back().map(|last| last.len()));
        self.chain.push(Frame { kind, synced, entry, cells }, new_segment);
        entry.seq
    }

    /// Numbers a new segment, unless the next entry belongs in the last, which has this length.
    fn segment_for(&mut self, last_len: Option<usize>) -> Option<u64> {
        if !std::mem::take(&mut self.roll) && last_len.is_some_and(|len| len < self.segment_bytes) {
            return None;
        }
        self.next_number += 1;
        Some(self.next_number - 1)
    }

    fn save_marks(&mut self) -> Result<bool> {
        let bytes = self.marks.encode();
        let replace = |disk: &mut Shrinking<D>| disk.replace(marks::FILE, &bytes);
        self.marks_saved = self.reserve.spend(&mut self.disk, bytes.len(), replace)?;
        Ok(self.marks_saved)
    }
}
