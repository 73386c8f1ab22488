//! Entries and small results on their way from one mirror to another.

use super::Store;
use crate::Error;
use sealrun_parcel::{Parcel, Part, Row};
use sealrun_protocol::{Address, Hash, limits::MAX_ENTRY_PAYLOAD_BYTES, mirror::Position};
use sealrun_storage::Disk;

/// Bounds the reading that one question costs.
const MAX_ENTRIES: usize = 64;
/// Unless they fill the datagram first.
const MAX_PARCELS: usize = 512;

impl<D: Disk> Store<D> {
    pub fn position(&mut self, worker: &Address, seq: u64) -> Result<Option<Position>, Error> {
        let Some(at) = self.locate(worker, seq) else { return Ok(None) };
        Ok(Some(self.read(at, &mut Vec::new())?.position()))
    }

    pub fn is_signed(&mut self, worker: &Address, seq: u64) -> Result<bool, Error> {
        let Some(at) = self.locate(worker, seq) else { return Ok(false) };
        Ok(self.read(at, &mut Vec::new())?.has_signature())
    }

    /// Some entries from this one on that lack results or tombstones, and where to look for more.
    pub fn withheld(
        &mut self,
        worker: &Address,
        from: u64,
    ) -> Result<(Vec<u64>, Option<u64>), Error> {
        let (first, last) = self.results(worker).and_then(|it| it.lacks).unwrap_or((1, 0));
        let (mut seqs, mut lacking) = (first.max(from)..=last, Vec::new());
        for seq in seqs.by_ref().take(MAX_ENTRIES) {
            let Some(at) = self.locate(worker, seq) else { continue };
            if self.rows(at, &mut Vec::new())?.1.iter().any(Row::is_withheld) {
                lacking.push(seq);
            }
        }
        Ok((lacking, seqs.next()))
    }

    /// The entries of which this mirror may lack a result that has a deposit.
    pub fn spares(&self, worker: &Address) -> Vec<u64> {
        let spares = self.results(worker).and_then(|it| it.spares.as_ref());
        spares.into_iter().flatten().copied().collect()
    }

    pub fn count_spares(&self, worker: &Address) -> usize {
        self.results(worker).and_then(|it| it.spares.as_ref()).map_or(0, |it| it.len())
    }

    /// An entry's term, and a bit for each result that it lacks and that has not been released.
    pub fn withheld_from(&mut self, worker: &Address, seq: u64) -> Result<(u64, Vec<u8>), Error> {
        let (Some(at), mut bytes) = (self.locate(worker, seq), Vec::new()) else {
            return Ok(Default::default());
        };
        let (entry, rows) = self.rows(at, &mut bytes)?;
        let mut bits = vec![0; rows.len().div_ceil(8)];
        for (row, index) in rows.iter().zip(0u16..) {
            let is_erased =
                self.results(worker).is_some_and(|it| it.erased.contains_key(&(seq, index)));
            bits[usize::from(index / 8)] |=
                u8::from(row.is_withheld() && !is_erased) << (index % 8);
        }
        Ok((entry.term, bits))
    }

    /// As many of these entries as one datagram holds, and their parcels.
    pub fn read_parcels(
        &mut self,
        worker: &Address,
        seqs: impl Iterator<Item = u64>,
        held_from: Option<u64>,
    ) -> Result<(u32, Vec<u8>), Error> {
        let (mut tried, mut data) = (0, Vec::new());
        for seq in seqs.take(MAX_PARCELS) {
            let before = data.len();
            if let Some(at) = self.locate(worker, seq) {
                self.send(at, held_from, &mut data)?;
            }
            if before > 0 && data.len() > MAX_ENTRY_PAYLOAD_BYTES {
                data.truncate(before);
                break;
            }
            tried += 1;
        }
        Ok((tried, data))
    }

    /// Takes each withheld result that matches its digest in this mirror's own entry, or else its
    /// tombstone, which only the worker can check.
    pub fn take_results(&mut self, worker: Address, mut data: &[u8]) -> Result<(), Error> {
        while let Some((theirs, rest)) = Parcel::parse(data) {
            data = rest;
            let Some(at) = self.locate(&worker, theirs.entry.seq) else { continue };
            let (mut bytes, mut has_gained) = (Vec::new(), false);
            self.send(at, None, &mut bytes)?;
            let Some((mut own, _)) = Parcel::parse(&bytes) else { continue };
            let offers = theirs.parts.into_iter().zip(own.entry.digests());
            for (part, (offer, digest)) in own.parts.iter_mut().zip(offers) {
                let is_wanted = match (*part, offer) {
                    (Part::Withheld, Part::Bytes(result)) => Hash::of(result).0.starts_with(digest),
                    (Part::Withheld, Part::Released(_)) => true,
                    _ => false,
                };
                if is_wanted {
                    (*part, has_gained) = (offer, true);
                }
            }
            if has_gained {
                self.store_again(worker, own)?;
            }
            if !self.lacks_results(&worker, theirs.entry.seq)?
                && let Some(log) = self.index.workers.get_mut(&worker)
                && let Some(spares) = log.results.as_mut().and_then(|it| it.spares.as_mut())
            {
                spares.remove(&theirs.entry.seq);
            }
        }
        Ok(())
    }
}
