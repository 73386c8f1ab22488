//! Reads all that a mirror has of one worker from the disk, before somebody gives up another copy.
//!
//! A mirror otherwise answers from memory, and would not know of rot until its next scrub. Blobs are
//! read here. The store's records are read by the [mirror](crate::Mirror), which alone can.

use super::{Blobs, catalog::Key, lock};
use crate::{Error, store::Unread};
use sealrun_protocol::{Address, BlobId, blob::runs};
use sealrun_transfer::wire::Reread;
use std::{
    collections::{BTreeMap, VecDeque},
    task::Waker,
};

/// Readings take turns of 16 MiB, so that a short one does not wait for a long one.
const TURN_PIECES: u32 = 128;
/// Anybody can ask. A finished reading that is forgotten is only made again.
const MAX_READINGS: usize = 1 << 15;

/// A worker, and who has asked: that worker, or a mirror that has left its set.
type Name = [Address; 2];

#[derive(Default)]
pub struct Rereads {
    /// Of whoever calls [`Blobs::reread_some`].
    pub waker: Option<Waker>,
    /// The last that each has asked for.
    readings: BTreeMap<Name, Reading>,
    /// The blobs that are yet to be read, each with how many of its first pieces.
    blobs: VecDeque<Turn<Vec<(Key, u32)>>>,
    records: VecDeque<Turn<Unread>>,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    number: u64,
    pieces: u64,
    records: u64,
}

struct Turn<T> {
    name: Name,
    number: u64,
    unread: T,
}

impl Blobs {
    pub fn has_rereads(&self) -> bool {
        !lock(&self.rereads).blobs.is_empty()
    }

    /// It blocks.
    pub fn reread_some(&self) {
        let Some(mut turn) = lock(&self.rereads).blobs.pop_front() else { return };
        let Some((key @ (owner, blob), end)) = turn.unread.pop() else { return };
        let (held, start) = (self.catalog().get(owner, blob), end.saturating_sub(TURN_PIECES));
        held.inspect(|held| runs(start..end).for_each(|run| held.stored.check(run)));
        turn.unread.extend((start > 0).then_some((key, start)));
        let (pieces, mut rereads) = (count(&turn.unread), lock(&self.rereads));
        if let Some(reading) = rereads.reading_of(&turn) {
            reading.pieces = pieces;
            rereads.blobs.extend((pieces > 0).then_some(turn));
        }
    }

    pub fn has_records_to_reread(&self) -> bool {
        !lock(&self.rereads).records.is_empty()
    }

    /// `read_some` returns how many are left.
    pub(crate) fn reread_records(
        &self,
        read_some: impl FnOnce(Name, &mut Unread) -> Result<u64, Error>,
    ) -> Result<(), Error> {
        let Some(mut turn) = lock(&self.rereads).records.pop_front() else { return Ok(()) };
        let (records, mut rereads) = (read_some(turn.name, &mut turn.unread)?, lock(&self.rereads));
        if let Some(reading) = rereads.reading_of(&turn) {
            reading.records = records;
            rereads.records.extend((records > 0).then_some(turn));
        }
        Ok(())
    }

    /// Begins the reading with this number, if it is new. Returns how that asker's last one stands.
    pub(crate) fn reread(&self, name @ [worker, _]: Name, number: Option<u64>) -> Reread {
        let mut last = lock(&self.rereads).readings.get(&name).copied().unwrap_or_default();
        if let Some(number) = number.filter(|&it| it != last.number) {
            let blobs = self.all_of(worker);
            last = lock(&self.rereads).begin(name, number, blobs);
            lock(&self.downloads).checker.iter().for_each(Waker::wake_by_ref);
        }
        Reread { number: last.number, unread: last.pieces + last.records }
    }

    /// With its left inputs.
    fn all_of(&self, worker: Address) -> Vec<(Key, u32)> {
        let catalog = self.catalog();
        let of_owner = |owner| {
            let stock = catalog.stock(owner, BlobId::default());
            stock.map(move |it| ((owner, it.held.blob), it.count))
        };
        catalog.owners(worker).flat_map(of_owner).collect()
    }
}

impl Rereads {
    fn begin(&mut self, name @ [worker, _]: Name, number: u64, blobs: Vec<(Key, u32)>) -> Reading {
        // The records are counted at their first turn.
        let reading = Reading { number, pieces: count(&blobs), records: 1 };
        if self.blobs.len() + self.records.len() >= MAX_READINGS / 2 {
            // It begins at a later question.
            return reading;
        } else if self.readings.len() >= MAX_READINGS {
            self.readings.retain(|_, it| it.pieces + it.records > 0);
        }
        if self.readings.insert(name, reading).is_some() {
            self.blobs.retain(|it| it.name != name);
            self.records.retain(|it| it.name != name);
        }
        self.blobs.extend((reading.pieces > 0).then_some(Turn { name, number, unread: blobs }));
        self.records.push_back(Turn { name, number, unread: Unread::of(worker) });
        self.waker.iter().for_each(Waker::wake_by_ref);
        reading
    }

    fn reading_of<T>(&mut self, turn: &Turn<T>) -> Option<&mut Reading> {
        self.readings.get_mut(&turn.name).filter(|it| it.number == turn.number)
    }
}

fn count(blobs: &[(Key, u32)]) -> u64 {
    blobs.iter().map(|&(_, pieces)| u64::from(pieces)).sum()
}
