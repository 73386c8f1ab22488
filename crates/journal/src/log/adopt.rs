//! Taking over a mirror's log without ever holding a worse one than before.

use super::{
    Log,
    chain::Chain,
    frame::{Frame, Kind, follows},
};
use crate::{Result, manifest::Manifest};
use sealrun_parcel::{Cells, Parcel, Part, Wanted};
use sealrun_protocol::{
    Address, codec,
    mirror::{Entry, Position},
};
use sealrun_storage::Disk;
use std::{mem, sync::Arc};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Adopted {
    /// The log is now better than it was.
    Improved,
    /// The entries were set aside, and those from this one on are needed too.
    Staged(u64),
    /// They are this worker's, but do not follow what is held.
    Diverged,
    /// The mirror lacks a result of the next entry.
    Withheld,
    /// They are missing, or not this worker's, or the disk has no room to note the copy.
    Rejected,
}

impl<D: Disk> Log<D> {
    /// Appends entries that continue this log. Up to `lost_through`, they may lack results.
    pub fn extend(&mut self, data: &[u8], lost_through: u64) -> Result<Adopted> {
        let mut chain = mem::take(&mut self.chain);
        let taken = self.take_entries(&mut chain, data, lost_through);
        self.chain = chain;
        taken
    }

    /// Copies another log beside this one, and swaps them once it is both complete and better.
    pub fn stage(&mut self, data: &[u8], lost_through: u64) -> Result<Adopted> {
        let mut staged = mem::take(&mut self.staged);
        let taken = self.take_entries(&mut staged, data, lost_through);
        self.staged = staged;
        match taken? {
            Adopted::Improved => self.resume_staged(),
            other => Ok(other),
        }
    }

    /// Goes on with a staged log that the disk had no room for.
    pub fn resume_staged(&mut self) -> Result<Adopted> {
        let last = self.staged.last;
        let written = self.staged.write(&mut self.disk, &mut self.reserve)? == last.seq;
        if !written || !self.staged.is_complete() || !self.is_behind(last) {
            return Ok(Adopted::Staged(last.seq + 1));
        }
        self.disk.sync_now()?;
        self.chain = mem::take(&mut self.staged);
        self.syncing.clear();
        (self.written, self.synced, self.stalled) = (last.seq, last.seq, false);
        self.term_start = u64::MAX;
        self.remove_other_segments().map(|()| Adopted::Improved)
    }

    pub fn drop_staged(&mut self) -> Result<()> {
        if mem::take(&mut self.staged).segments.is_empty() {
            return Ok(());
        }
        self.remove_other_segments()
    }

    /// Whether a copy is waiting for disk space.
    pub fn is_backed_up(&self) -> bool {
        self.stalled
            || self.staged.segments.back().is_some_and(|last| !last.unwritten.is_empty())
            || (self.was_behind() && !self.marks_saved)
    }

    pub fn was_behind(&self) -> bool {
        self.marks.behind == Some(true)
    }

    /// Whether it was behind because this disk is new, damaged or old.
    pub fn went_back(&self) -> bool {
        self.was_behind() && self.marks.went_back == Some(true)
    }

    /// Whether it [went back](Self::went_back), and has committed nothing since.
    pub fn may_lack_commits(&self) -> bool {
        self.went_back() && self.marks.has_caught_up.is_none()
    }

    /// Call it once a term has committed. A full disk only delays it.
    pub fn note_caught_up(&mut self) -> Result<()> {
        if self.marks.went_back.is_some() && self.marks.has_caught_up.replace(true).is_none() {
            self.save_marks()?;
        }
        Ok(())
    }

    /// The members that this disk knew before it caught up, even if that was before a restart.
    pub fn old_members(&self) -> Option<&[Address]> {
        self.marks.old_members.as_deref()
    }

    /// A full disk only delays it.
    pub fn forget_behind(&mut self) -> Result<()> {
        (self.marks.behind, self.marks.went_back, self.marks.has_caught_up) = (None, None, None);
        self.save_marks().map(drop)
    }

    /// Comes before the copy, which leaves no other trace. False means that the disk is full.
    fn note_behind(&mut self, entry: Position) -> Result<bool> {
        // A term is in the marks before its first entry is sent. This start's bid may come before the copy.
        let is_later = entry.term > self.opened_term;
        // A mirror that only claims a better log can send back what this start has written.
        let is_echo = is_later && entry.term <= self.last().term && self.includes(entry)?;
        let is_old = is_later && !is_echo || self.marks.held == (0, 0);
        let is_news = is_old
            && self.marks.went_back.replace(true).is_none()
                | self.marks.has_caught_up.take().is_some();
        if self.was_behind() && self.marks_saved && !is_news {
            return Ok(true);
        }
        self.marks.behind = Some(true);
        self.save_marks()
    }

    pub fn is_behind(&self, other: Position) -> bool {
        (other.term, other.seq) > (self.last().term, self.last().seq)
    }

    /// Whether the first entry in `data` proves that another copy of this worker has led in `term` or later.
    pub fn is_rival(&mut self, data: &[u8], term: u64) -> Result<bool> {
        let Ok((entry, _)) = Entry::parse(data) else { return Ok(false) };
        if entry.term < term || self.open_manifest(&entry)?.is_none() {
            return Ok(false);
        }
        let held = (self.first_seq()..=self.last().seq).contains(&entry.seq);
        let ours = held && self.position(entry.seq)? == entry.position();
        let trimmed = entry.term == term && entry.seq < self.first_seq();
        Ok(!ours && !trimmed)
    }

    /// The last manifest of the log that is being copied, as far as that has been.
    pub fn copied_manifest(&self) -> Option<Arc<Manifest>> {
        self.staged.manifest.as_ref().map(|(_, it)| it).or(self.manifest()).cloned()
    }

    /// `None` unless this worker sealed the entry. Otherwise the manifest that it is, if it is one.
    pub fn open_manifest(&self, entry: &Entry) -> Result<Option<Option<Arc<Manifest>>>> {
        Ok(match self.sealer.open(entry, &mut Vec::new()).filter(|_| !self.is_spoilt(entry)) {
            Some((Kind::Manifest, body)) => Some(Some(Arc::new(codec::decode_prefix(body)?.0))),
            opened => opened.map(|_| None),
        })
    }

    /// The seal does not cover the signature, so a mirror could change that, and the link with it.
    fn is_spoilt(&self, entry: &Entry) -> bool {
        entry.has_signature() && !entry.is_signed_by(&self.identity.proof())
    }

    /// Synced at once: a stray file that came back would lie between this log's segments.
    fn remove_other_segments(&mut self) -> Result<()> {
        self.chain.remove_others(&mut self.disk)?;
        Ok(self.disk.sync_now()?)
    }

    /// Adds the entries' genuine, chained prefix.
    fn take_entries(
        &mut self,
        chain: &mut Chain,
        mut data: &[u8],
        lost_through: u64,
    ) -> Result<Adopted> {
        let (mut outcome, mut scratch, mut signed) = (Adopted::Rejected, Vec::new(), 0usize);
        while let Some((parcel @ Parcel { entry, .. }, rest)) = Parcel::parse(data) {
            let Some((kind, body)) = self.sealer.open(&entry, &mut scratch) else { break };
            signed = signed.saturating_sub(1);
            if signed == 0 && entry.has_signature() {
                signed = Parcel::count_signed(data, &self.identity.proof());
                if signed == 0 {
                    break;
                }
            }
            if !chain.segments.is_empty() && !follows(&entry, chain.last) {
                return Ok(if outcome == Adopted::Rejected { Adopted::Diverged } else { outcome });
            }
            // A log that is being replaced may have the results that a witness lacks.
            let is_own = parcel.parts.contains(&Part::Withheld)
                && entry.seq >= self.first_seq()
                && self.includes(entry.position())?;
            let own =
                is_own.then(|| self.data(entry.seq..=entry.seq, Wanted::ALL, 0)).transpose()?;
            let parcel =
                own.as_ref().and_then(|(own, _)| Parcel::parse(own)).map_or(parcel, |it| it.0);
            let Some(kept) = self.check_parts(chain, &parcel)? else { break };
            if parcel.parts.contains(&Part::Withheld) && entry.seq > lost_through {
                let is_first = outcome == Adopted::Rejected;
                return Ok(if is_first { Adopted::Withheld } else { outcome });
            }
            if !self.note_behind(entry.position())? {
                return Ok(Adopted::Rejected);
            }
            if kind == Kind::Manifest {
                chain.manifest = Some((entry.seq, Arc::new(codec::decode_prefix(body)?.0)));
            }
            let new_segment = self.segment_for(chain.segments.back().map(|last| last.len()));
            let cells = Cells::lay_out(&parcel, &kept, &mut scratch);
            chain.push(Frame { kind, synced: 0, entry, cells }, new_segment);
            (outcome, data) = (Adopted::Improved, rest);
        }
        Ok(outcome)
    }
}
