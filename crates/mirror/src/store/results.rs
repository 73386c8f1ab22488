//! The small results that follow their entries. Most never leave their entry's record, and take
//! none of the mirror's memory.

use super::{Placement, Record, Store, log::damage_at, record::Location};
use crate::Error;
use minicbor::{Decode, Encode};
use sealrun_parcel::{Cells, Extent, Parcel, Part, Row, Wanted};
use sealrun_protocol::{
    Address, attachment,
    limits::MAX_DATAGRAM_BYTES,
    mirror::{Entry, Release},
};
use sealrun_storage::{Disk, fitted};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// Bounds the reading that one refused append costs.
const MAX_LACKING: usize = 64;

/// The exceptions among one worker's results.
#[derive(Default, Encode, Decode)]
pub struct Results {
    /// The cells that an entry shares with an earlier one: that entry, the earlier one, and the cell.
    #[n(0)]
    pub kept: Vec<(u64, u64, Extent)>,
    /// The bytes that were freed, by entry and place in it.
    #[n(1)]
    pub erased: BTreeMap<(u64, u16), u64>,
    /// The cells of `kept` whose earlier entry is gone.
    #[n(2)]
    kept_bytes: u64,
    #[n(3)]
    erased_bytes: u64,
    /// The first and the last entry whose results may have been withheld.
    #[n(4)]
    pub lacks: Option<(u64, u64)>,
    /// The entries among those that a deposit points at. They are worth a third copy.
    #[n(5)]
    pub spares: Option<BTreeSet<u64>>,
}

impl Results {
    /// What a worker uses in all, if its records take this much.
    pub fn added_to(&self, record_bytes: u64) -> u64 {
        (record_bytes + self.kept_bytes).saturating_sub(self.erased_bytes)
    }

    fn may_lack(&self, seq: u64) -> bool {
        self.lacks.is_some_and(|(first, last)| (first..=last).contains(&seq))
    }

    pub fn note_deposit_of(&mut self, seq: u64) {
        if self.may_lack(seq) {
            self.spares.get_or_insert_default().insert(seq);
        }
    }

    /// The log now has only these entries.
    pub fn narrow_to(&mut self, seqs: Range<u64>) {
        self.spares.iter_mut().for_each(|all| all.retain(|seq| seqs.contains(seq)));
        self.kept.retain(|(seq, ..)| seqs.contains(seq));
        self.erased.retain(|(seq, _), _| seqs.contains(seq));
        let within = |(first, last): (u64, u64)| {
            (first.max(seqs.start), last.min(seqs.end.saturating_sub(1)))
        };
        self.lacks =
            self.lacks.map(within).filter(|(first, last)| first <= last && !seqs.is_empty());
        let alone = self.kept.iter().filter(|(_, from, _)| *from < seqs.start);
        self.kept_bytes = alone.map(|(.., at)| u64::from(at.len)).sum();
        self.erased_bytes = self.erased.values().sum();
    }
}

impl<D: Disk> Store<D> {
    /// False, with nothing added, if the log lacks a result that the parcel counts on.
    pub fn add_parcel(
        &mut self,
        worker: Address,
        placement: Placement,
        parcel: &Parcel,
    ) -> Result<bool, Error> {
        let (entry, mut kept, mut bytes) = (parcel.entry, Vec::new(), Vec::new());
        if parcel.parts.is_empty() {
            return self.add(&Record::Entry(worker, placement, entry)).map(|()| true);
        }
        for (part, digest) in parcel.parts.iter().zip(entry.digests()) {
            let &Part::Kept(from) = part else { continue };
            let stays = placement != Placement::First && from < entry.seq;
            let Some(at) = self.locate(&worker, from).filter(|_| stays) else { return Ok(false) };
            let (_, rows) = self.rows(at, &mut bytes)?;
            let Some(row) = rows.iter().find(|row| row.digest == *digest) else { return Ok(false) };
            kept.push(row.at);
        }
        self.add_cells(worker, placement, parcel, &kept)
    }

    fn add_cells(
        &mut self,
        worker: Address,
        placement: Placement,
        parcel: &Parcel,
        kept: &[Extent],
    ) -> Result<bool, Error> {
        let (entry, mut bytes) = (parcel.entry, Vec::new());
        let cells = Cells::lay_out(parcel, kept, &mut bytes);
        let shared: usize = kept.iter().map(|at| at.len as usize).sum();
        // It must fit in the answer to a read.
        if entry.bytes.len() + cells.stored_len() + shared > MAX_DATAGRAM_BYTES {
            return Ok(false);
        }
        self.add(&Record::Parcel(worker, placement, entry, cells)).map(|()| true)
    }

    /// The log's entries, from `from` on, that lack results although these new ones point at them,
    /// to carry a result or to deposit it.
    pub fn lacking(
        &mut self,
        worker: &Address,
        new: &[Parcel],
        from: u64,
    ) -> Result<Vec<u64>, Error> {
        let Some(first) = new.first().filter(|_| self.results(worker).is_some()) else {
            return Ok(Vec::new());
        };
        let targets = BTreeSet::from_iter(new.iter().flat_map(Parcel::points_at));
        let mut lacking = Vec::new();
        for seq in targets.into_iter().filter(|seq| (from..first.entry.seq).contains(seq)) {
            if lacking.len() < MAX_LACKING && self.lacks_results(worker, seq)? {
                lacking.push(seq);
            }
        }
        Ok(lacking)
    }

    /// Takes the results that were withheld from these entries, which the log has.
    pub fn complete(&mut self, worker: Address, parcels: &[Parcel]) -> Result<(), Error> {
        let is_whole = |parcel: &&Parcel| {
            !parcel.parts.iter().any(|it| matches!(it, Part::Kept(_) | Part::Withheld))
        };
        for parcel in parcels.iter().filter(is_whole) {
            let seq = parcel.entry.seq;
            if self.lacks_results(&worker, seq)? {
                self.store_again(worker, parcel.clone())?;
            }
            if let Some(log) = self.index.workers.get_mut(&worker)
                && let Some(results) = &mut log.results
                && let Some((_, last)) = results.lacks.filter(|&(first, _)| first == seq)
            {
                results.lacks = (seq < last).then_some((seq + 1, last));
            }
        }
        Ok(())
    }

    /// A cell that the entry shares stays the only one, so that one release still erases the result.
    pub(super) fn store_again(&mut self, worker: Address, mut parcel: Parcel) -> Result<(), Error> {
        let (seq, mut bytes, mut kept) = (parcel.entry.seq, Vec::new(), Vec::new());
        let at = self.locate(&worker, seq).expect("it lacks results");
        let (_, rows) = self.rows(at, &mut bytes)?;
        for ((part, row), index) in parcel.parts.iter_mut().zip(rows).zip(0..) {
            if let Some((from, at)) = row.from.zip(row.shared()) {
                *part = Part::Kept(from);
                kept.push(at);
            } else if matches!(part, Part::Bytes(_)) && self.is_erased(&worker, (seq, index)) {
                *part = Part::Withheld;
            }
        }
        self.add_cells(worker, Placement::Moved, &parcel, &kept).map(drop)
    }

    pub(super) fn lacks_results(&mut self, worker: &Address, seq: u64) -> Result<bool, Error> {
        let may_lack = self.results(worker).is_some_and(|it| it.may_lack(seq));
        let Some(at) = self.locate(worker, seq).filter(|_| may_lack) else { return Ok(false) };
        let mut bytes = Vec::new();
        let mut rows = self.rows(at, &mut bytes)?.1.into_iter().zip(0..);
        Ok(rows.any(|(row, index)| row.is_withheld() && !self.is_erased(worker, (seq, index))))
    }

    fn is_erased(&self, worker: &Address, result: (u64, u16)) -> bool {
        self.results(worker).is_some_and(|it| it.erased.contains_key(&result))
    }

    pub(super) fn results(&self, worker: &Address) -> Option<&Results> {
        self.worker(worker)?.results.as_deref()
    }

    /// Adds an entry to a datagram, with its results but for those of the entries from `held_from` on.
    pub fn send(
        &mut self,
        at: Location,
        held_from: Option<u64>,
        out: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let mut bytes = Vec::new();
        let (entry, rows) = self.rows(at, &mut bytes)?;
        let is_whole = Row::send_all(
            (entry, &rows),
            Wanted { held_from: held_from.unwrap_or(u64::MAX), is_witness: false },
            |at| self.log.read_cell(at),
            out,
        )?;
        if is_whole { Ok(()) } else { Err(damage_at(at.place())) }
    }

    /// The result that a deposit points to, unless it is gone. In an entry of release 0.2.0,
    /// `place` is an offset into the attachments.
    pub fn result(
        &mut self,
        worker: &Address,
        (seq, place): (u64, u32),
    ) -> Result<Option<Vec<u8>>, Error> {
        let (Some(at), mut bytes) = (self.locate(worker, seq), Vec::new()) else { return Ok(None) };
        let (entry, rows) = self.rows(at, &mut bytes)?;
        let Some(row) = rows.get(place as usize) else {
            let attached = entry.attachments().get(place as usize..).filter(|_| rows.is_empty());
            return Ok(attached.and_then(attachment::first).map(Vec::from));
        };
        let shared = row.shared().map(|at| self.log.read_cell(at)).transpose()?.unwrap_or_default();
        match row.open(&shared).ok_or_else(|| damage_at(at.place()))? {
            Part::Bytes(bytes) => Ok(Some(bytes.into())),
            _ => Ok(None),
        }
    }

    /// Begins to erase the results that entries have released. The buffer must be empty.
    pub(super) fn erase_released(&mut self) -> Result<(), Error> {
        let mut bytes = Vec::new();
        while let Some(&(worker, Release { seq, index, tombstone })) = self.index.releases.last() {
            if let Some(at) = self.locate(&worker, seq)
                && let Some(row) = self.rows(at, &mut bytes)?.1.get(usize::from(index))
            {
                if !fitted(self.log.erase(row, &tombstone))? {
                    break;
                }
                let worker = self.index.workers.get_mut(&worker).expect("it has an entry");
                let (results, freed) = (worker.results.get_or_insert_default(), row.at.body());
                if results.erased.insert((seq, index), freed.end - freed.start).is_none() {
                    results.erased_bytes += freed.end - freed.start;
                }
            }
            self.index.releases.pop();
        }
        Ok(self.log.eraser.advance(&mut self.log.disk)?)
    }

    pub(super) fn locate(&self, worker: &Address, seq: u64) -> Option<Location> {
        self.worker(worker)?.locate(seq)
    }

    pub(super) fn rows<'a>(
        &mut self,
        at: Location,
        bytes: &'a mut Vec<u8>,
    ) -> Result<(Entry<'a>, Vec<Row<'a>>), Error> {
        let record = self.log.read(at, bytes)?;
        let (_, _, entry) = record.entry().ok_or_else(|| damage_at(at.place()))?;
        Ok((entry, record.rows(at.place()).collect()))
    }
}
