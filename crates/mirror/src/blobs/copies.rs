//! Joins the [`Copier`](super::Copier) to the blobs' files.

use super::{Blobs, Copying, Fetched, Want, catalog::Stock, lock, writer::unless_sync_failed};
use crate::survey::{Holding, Name};
use sealrun_protocol::{Address, BlobId};
use sealrun_transfer::{
    pieces::Piece,
    wire::{Spans, Urgency},
};
use std::{io, time::Duration};

impl Blobs {
    /// Has the pieces fetched from other mirrors. It never blocks.
    pub fn want(&self, want: Want) {
        lock(&self.copier).want(want);
    }

    /// The same for a blob that a survey has found short of copies.
    pub(crate) fn repair(&self, want: Want) {
        let mut catalog = self.catalog();
        if want.urgency != Urgency::Spare && catalog.get(want.owner, want.item.blob).is_none() {
            catalog.repairs.insert((want.owner, want.item.blob));
        }
        drop(catalog);
        self.want(want);
    }

    pub(crate) fn room_for_repairs(&self, worker: Address, now: Duration) -> u64 {
        self.catalog().room_for_repairs(worker, now)
    }

    pub(crate) fn is_copying(&self) -> bool {
        !lock(&self.copier).is_idle()
    }

    /// Has [`Self::drop_unwanted`] delete the worker's blobs. Returns whether there are any.
    pub(crate) fn give_up(&self, worker: Address) -> bool {
        let mut catalog = self.catalog();
        let has_blobs = catalog.list(worker, BlobId::default()).next().is_some();
        catalog.given_up.extend(has_blobs.then_some(worker));
        has_blobs
    }

    /// Undoes [`Self::give_up`] for the blobs that are left.
    pub(crate) fn keep(&self, worker: Address) {
        self.catalog().given_up.remove(&worker);
    }

    /// It never blocks.
    pub fn poll_copying(&self, now: Duration) -> Copying {
        let mut copier = lock(&self.copier);
        if copier.is_idle() { Copying::default() } else { copier.advance(&mut self.catalog(), now) }
    }

    /// It blocks. It fails only if a sync does, and the mirror must then stop.
    pub fn store(&self, fetched: Fetched, now: Duration) -> io::Result<()> {
        let (good, bad) = fetched.verify();
        let stored = unless_sync_failed(fetched.owner(), self.write(&fetched, &good, now))?;
        let bad = (stored == Some(true)).then_some(&bad[..]);
        lock(&self.copier).handle_stored(fetched, bad, now);
        Ok(())
    }

    /// A worker that has lost or regained pieces of a blob here since it was last returned.
    pub(crate) fn poll_damaged(&self) -> Option<Address> {
        let owner = lock(&self.damaged).to_survey.pop_first()?;
        self.catalog().worker_of(owner)
    }

    /// A left input that has become whole here, with its worker.
    pub(crate) fn poll_whole_input(&self) -> Option<(Address, BlobId)> {
        loop {
            let (tray, blob) = lock(&self.damaged).whole_inputs.pop_first()?;
            if let Some(worker) = self.catalog().worker_of(tray) {
                return Some((worker, blob));
            }
        }
    }

    /// Notes that a partial blob is what is left of a whole one.
    pub(crate) fn mark_as_remains(&self, owner: Address, blob: BlobId) {
        let held = self.catalog().get(owner, blob);
        held.inspect(|held| held.mark_as_remains());
    }

    /// The first `most` of the blobs of a worker and its trays that follow `after`, in order.
    pub(crate) fn holdings(
        &self,
        worker: Address,
        after: Option<Name>,
        most: usize,
    ) -> Vec<Holding> {
        let catalog = self.catalog();
        let of_owner = |owner| {
            let from = match after {
                Some(Name::Blob(last, blob)) if last == owner => blob,
                _ => BlobId::default(),
            };
            catalog.stock(owner, from).map(move |Stock { held, count, is_whole }| {
                let (name, readers) = (Name::Blob(owner, held.blob), held.reader_list().to_vec());
                let pieces = (!is_whole).then(|| Spans::of(&held.pieces()));
                let was_whole = (!is_whole && held.was_whole()).then_some(true);
                Holding {
                    name,
                    count,
                    is_whole,
                    readers,
                    wants_spare: held.wants_spare,
                    pieces,
                    was_whole,
                }
            })
        };
        let all = catalog.owners(worker).flat_map(of_owner);
        all.filter(|it| Some(it.name) > after).take(most).collect()
    }

    /// Returns whether there was room.
    fn write(&self, fetched: &Fetched, pieces: &[Piece], now: Duration) -> io::Result<bool> {
        // While this is locked, no order to drop the blob can come before it has its entry.
        let copier = lock(&self.copier);
        let Some(want) = copier.want_of(fetched).filter(|_| !pieces.is_empty()) else {
            return Ok(true);
        };
        let (owner, item, readers) = (want.owner, want.item, want.readers.clone());
        let mut catalog = self.catalog();
        let fits = catalog.may_write(pieces.len() as u32) && catalog.admit(owner, item, true, now);
        let Some(held) = catalog.get(owner, item.blob).filter(|_| fits) else { return Ok(false) };
        drop((catalog, copier));
        if let Some(new) = &readers {
            self.change_readers((owner, item.blob), new, |it| it.has_older_readers_than(new))?;
        }
        self.note_spare(owner, item);
        let all = held.stored.write(item.count, pieces)?;
        self.catalog().written(owner, item.blob, &all);
        Ok(true)
    }
}
