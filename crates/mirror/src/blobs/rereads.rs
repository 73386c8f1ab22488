//! Reads blobs from the disk, before somebody relies on them.
//!
//! A mirror otherwise answers from memory, and would not know of rot until its next scrub. It reads
//! all that it has of one worker before another copy is given up, and the early segments of a result
//! before the worker signs for them. The store's records are read by the [mirror](crate::Mirror),
//! which alone can.

use super::{Blobs, catalog::Key, lock};
use crate::{Error, store::Unread};
use sealrun_protocol::{Address, BlobId, blob::runs};
use sealrun_transfer::{
    answer::ReadPieces,
    wire::{Item, Reread},
};
use std::{
    collections::{BTreeMap, VecDeque},
    ops::{
        Bound::{Excluded, Unbounded},
        Range,
    },
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    task::Waker,
};

/// Requests take turns of 16 MiB, so that a short one does not wait for a long one.
const TURN_PIECES: u32 = 128;
/// Anybody can ask. A finished reading that is forgotten is only made again.
const MAX_READINGS: usize = 1 << 15;

/// A worker, and who has asked: that worker, or a mirror that has left its set.
type Name = [Address; 2];

#[derive(Default)]
pub struct Rereads {
    /// Of whoever calls [`Blobs::reread_some`].
    pub waker: Option<Waker>,
    /// The last reading of a whole worker that each has asked for.
    readings: BTreeMap<Name, Reading>,
    /// The blobs that are yet to be read, each with how many of its first pieces. No map is empty.
    blobs: BTreeMap<Request, BTreeMap<Key, (u32, Weak<AtomicU64>)>>,
    last_turn: Option<Request>,
    records: VecDeque<(Name, Unread, Weak<AtomicU64>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Request {
    All(Name),
    /// The segments of one result share a number.
    Named(Address, u64),
}

/// What is queued for it is passed over once it is dropped.
#[derive(Default)]
pub struct Reading {
    number: u64,
    pieces: Arc<AtomicU64>,
    records: Arc<AtomicU64>,
}

impl Blobs {
    pub fn has_rereads(&self) -> bool {
        !lock(&self.rereads).blobs.is_empty()
    }

    /// It blocks. Several threads may call it at once.
    pub fn reread_some(&self) {
        let Some(((owner, blob), pieces, unread)) = lock(&self.rereads).next_turn() else { return };
        let held = self.catalog().get(owner, blob);
        held.inspect(|held| runs(pieces.clone()).for_each(|run| held.stored.check(run)));
        unread.fetch_sub(pieces.len() as u64, SeqCst);
    }

    pub fn has_records_to_reread(&self) -> bool {
        !lock(&self.rereads).records.is_empty()
    }

    /// `read_some` returns how many are left.
    pub(crate) fn reread_records(
        &self,
        read_some: impl FnOnce(Name, &mut Unread) -> Result<u64, Error>,
    ) -> Result<(), Error> {
        let next = lock(&self.rereads).records.pop_front();
        let Some((name, mut unread, count)) = next else { return Ok(()) };
        let left = read_some(name, &mut unread)?;
        if let Some(records) = count.upgrade() {
            records.store(left, SeqCst);
            lock(&self.rereads).records.extend((left > 0).then_some((name, unread, count)));
        }
        Ok(())
    }

    /// Begins the reading with this number, if it is new. Returns how that asker's last one stands.
    pub(crate) fn reread(&self, name @ [worker, _]: Name, number: Option<u64>) -> Reread {
        let last = lock(&self.rereads).readings.get(&name).map(Reading::state).unwrap_or_default();
        let Some(number) = number.filter(|&it| it != last.number) else { return last };
        let blobs = self.all_of(worker);
        let begun = lock(&self.rereads).begin_all(name, number, blobs);
        lock(&self.downloads).checker.iter().for_each(Waker::wake_by_ref);
        begun
    }

    /// Whether the item asks for a read that has not ended. A new request is queued. It blocks.
    pub(super) fn awaits_reread(&self, worker: Address, item: Item) -> bool {
        let Some(number) = item.reread else { return false };
        let Some(held) = self.catalog().get(worker, item.blob) else { return false };
        let mut last = lock(&held.reread);
        if last.as_ref().is_none_or(|it| it.number != number) {
            let end = held.stored.held().last().map_or(0, |run| run.end);
            let (request, blobs) = (Request::Named(worker, number), [((worker, item.blob), end)]);
            *last = Some(lock(&self.rereads).queue(request, number, blobs));
        }
        last.as_ref().is_some_and(|it| it.state().unread > 0)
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
    fn begin_all(&mut self, name @ [worker, _]: Name, number: u64, all: Vec<(Key, u32)>) -> Reread {
        if self.blobs.len() + self.records.len() >= MAX_READINGS / 2 {
            // It begins at a later question.
            return Reread {
                number,
                unread: 1 + all.iter().map(|it| u64::from(it.1)).sum::<u64>(),
            };
        } else if self.readings.len() >= MAX_READINGS {
            self.readings.retain(|_, it| it.state().unread > 0);
        }
        if self.readings.remove(&name).is_some() {
            self.blobs.remove(&Request::All(name));
            self.records.retain(|it| it.0 != name);
        }
        let reading = self.queue(Request::All(name), number, all);
        // The records are counted at their first turn.
        reading.records.store(1, SeqCst);
        self.records.push_back((name, Unread::of(worker), Arc::downgrade(&reading.records)));
        self.readings.entry(name).or_insert(reading).state()
    }

    fn queue(
        &mut self,
        request: Request,
        number: u64,
        blobs: impl IntoIterator<Item = (Key, u32)>,
    ) -> Reading {
        let reading = Reading { number, ..Reading::default() };
        for (key, end) in blobs.into_iter().filter(|&(_, end)| end > 0) {
            reading.pieces.fetch_add(end.into(), SeqCst);
            let unread = (end, Arc::downgrade(&reading.pieces));
            self.blobs.entry(request).or_default().insert(key, unread);
        }
        self.waker.iter().for_each(Waker::wake_by_ref);
        reading
    }

    /// The pieces to read, and the count to take them from afterwards.
    fn next_turn(&mut self) -> Option<(Key, Range<u32>, Arc<AtomicU64>)> {
        loop {
            let later = self.blobs.range((self.last_turn.map_or(Unbounded, Excluded), Unbounded));
            let request = *later.chain(&self.blobs).next()?.0;
            let mut blobs = self.blobs.remove(&request)?;
            let (key, (end, count)) = blobs.pop_first()?;
            let (start, unread) = (end.saturating_sub(TURN_PIECES), count.upgrade());
            blobs.extend((start > 0 && unread.is_some()).then_some((key, (start, count))));
            self.blobs.extend((!blobs.is_empty()).then_some((request, blobs)));
            self.last_turn = Some(request);
            if let Some(unread) = unread {
                // Another reader may take the next turn.
                self.waker.iter().for_each(Waker::wake_by_ref);
                return Some((key, start..end, unread));
            }
        }
    }
}

impl Reading {
    fn state(&self) -> Reread {
        Reread { number: self.number, unread: self.pieces.load(SeqCst) + self.records.load(SeqCst) }
    }
}
