//! One fill. It takes the entries from the first source that has them all, and then from each source
//! the small results and left items that this mirror lacks.

use super::{
    Goal, Progress, Shelves,
    entries::{Entries, end_of, raise_term},
};
use crate::{
    Error,
    handover::{Tell, Topic},
    policy,
    store::{Change, Record, Store},
};
use sealrun_protocol::{
    Address, Hash, KeyProof,
    left::{Item, MAX_ITEMS},
    mirror::Position,
};
use sealrun_storage::Disk;

/// What the worker wrote just before the seal may go where a deletion may. Nobody could free any room
/// while the set stayed sealed.
const MAX_TAIL_BYTES: u64 = 64 << 10;

pub struct Steps {
    pub goal: Goal,
    pub progress: Progress,
    worker: KeyProof,
    /// The other sources.
    sources: Vec<Address>,
    /// Which of them is being read.
    source: usize,
    step: Step,
    has_copied: bool,
}

enum Step {
    Extent,
    Entries(Box<Entries>),
    /// Entries that lack their results, and where to look for more.
    Results(Vec<u64>, Option<u64>),
    ItemIds(Option<Hash>),
    /// Those to fetch, and after which ID the list goes on.
    Items(Vec<Hash>, Option<Hash>),
}

impl Steps {
    pub fn new(own: Address, worker: KeyProof, goal: Goal) -> Self {
        let mut sources = Vec::from_iter(goal.fill.sources.iter().copied().filter(|&it| it != own));
        // So that the members share the sending.
        let first = usize::from(worker.address().0[30]) % sources.len().max(1);
        sources.rotate_left(first);
        let (progress, step) = (Progress::Busy, Step::Extent);
        Self { goal, progress, worker, sources, source: 0, step, has_copied: false }
    }

    /// The next question. With none, it has either ended or done enough reading for one step.
    pub fn next<D: Disk>(
        &mut self,
        store: &mut Store<D>,
    ) -> Result<Option<(Address, Topic)>, Error> {
        let worker = self.worker.address();
        if matches!(self.step, Step::Extent | Step::Entries(_)) {
            if self.is_enough(end_of(store, worker)) {
                (self.source, self.step) = (0, self.first_step_of_union());
            } else if self.source == self.sources.len() {
                self.progress = Progress::Failed;
                return Ok(None);
            }
        }
        let Some(&source) = self.sources.get(self.source) else {
            return self.finish(store).map(|()| None);
        };
        if let Step::Results(seqs, from) = &mut self.step
            && seqs.is_empty()
        {
            if let Some(seq) = *from {
                (*seqs, *from) = store.withheld(&worker, seq)?;
            }
            match (seqs.is_empty(), from.is_some(), self.goal.ballot.is_some()) {
                (false, ..) => {}
                (_, true, _) => return Ok(None),
                (_, _, true) => self.step = Step::ItemIds(None),
                _ => {
                    self.next_source();
                    return Ok(None);
                }
            }
        }
        let topic = match &self.step {
            Step::Extent => Topic::Extent(self.goal.is_workers),
            Step::Entries(entries) => entries.topic(store),
            Step::Results(seqs, _) => Topic::Results(seqs.clone()),
            Step::ItemIds(after) => Topic::ItemIds(*after),
            Step::Items(ids, _) => Topic::Items(ids.iter().take(MAX_ITEMS).copied().collect()),
        };
        Ok(Some((source, topic)))
    }

    /// Takes the answer to the last question.
    pub fn handle<D: Disk>(&mut self, tell: Tell, shelves: &mut Shelves<D>) -> Result<(), Error> {
        let worker = self.worker.address();
        let take = |tried: u32, asked: usize| ..(tried as usize).clamp(1, asked);
        let is_sealed = self.goal.ballot.is_some();
        let mut has_room = |bytes| -> Result<bool, Error> {
            let is_tail = is_sealed && bytes <= MAX_TAIL_BYTES;
            Ok(bytes <= shelves.room || is_tail && shelves.store.overdraw(&worker, bytes)?)
        };
        match (&mut self.step, tell) {
            (_, Tell::Parcels(_, data)) if !has_room(data.len() as u64)? => {
                self.progress = Progress::Failed;
            }
            (Step::Extent, Tell::Extent(extent)) => {
                let entries =
                    Entries::new(&self.worker, self.goal.is_workers, &extent, shelves.store);
                match entries.filter(|_| self.is_enough(extent.last)) {
                    Some(entries) => {
                        (self.step, self.has_copied) = (Step::Entries(entries.into()), true)
                    }
                    None => self.source += 1,
                }
            }
            (Step::Entries(entries), Tell::Parcels(_, data)) => {
                if !entries.take(&data, shelves.store)? {
                    (self.source, self.step) = (self.source + 1, Step::Extent);
                }
            }
            (Step::Extent | Step::Entries(_), _) => {
                (self.source, self.step) = (self.source + 1, Step::Extent);
            }
            (Step::Results(seqs, _), Tell::Parcels(tried, data)) => {
                seqs.drain(take(tried, seqs.len()));
                shelves.store.take_results(worker, &data)?;
            }
            (Step::ItemIds(after), Tell::ItemIds(mut ids, is_last)) => {
                let next = ids.last().copied().filter(|&last| !is_last && Some(last) > *after);
                let held = shelves.left.all_ids(worker);
                ids.retain(|id| !held.contains(id));
                self.step = Step::Items(ids, next);
            }
            (Step::Items(ids, _), Tell::Items(tried, items)) => {
                ids.drain(take(tried, ids.len()));
                for (item, left_ms) in items {
                    self.keep(item, left_ms, shelves)?;
                }
            }
            _ => self.progress = Progress::Failed,
        }
        match &self.step {
            Step::Items(ids, None) if ids.is_empty() => self.next_source(),
            Step::Items(ids, after) if ids.is_empty() => self.step = Step::ItemIds(*after),
            _ => {}
        }
        Ok(())
    }

    fn keep<D: Disk>(
        &mut self,
        item: Item,
        left_ms: u64,
        Shelves { store, left, room, left_quota }: &mut Shelves<D>,
    ) -> Result<(), Error> {
        let worker = self.worker.address();
        if !left.may_copy(worker, &item, *left_quota, self.sources.len() + 1, *room) {
            self.progress = Progress::Failed;
        } else if !left.has(worker, item.id()) {
            left.keep(store, item, left_ms, false)?;
        }
        Ok(())
    }

    fn finish<D: Disk>(&mut self, store: &mut Store<D>) -> Result<(), Error> {
        let worker = self.worker.address();
        let policy = if self.has_copied { policy::held(store, worker)? } else { None };
        let needed = policy.and_then(|(policy, _)| policy.first_seq);
        let Some(log) =
            store.worker(&worker).filter(|it| needed.is_none_or(|n| it.first_seq() <= n))
        else {
            self.progress = Progress::Failed;
            return Ok(());
        };
        self.progress = Progress::Done;
        if self.goal.ballot.is_some() && log.successors.is_some() {
            store.add(&Record::Change(worker, Change::Refilled))?;
        }
        raise_term(worker, self.goal.fill.term, store)
    }

    fn next_source(&mut self) {
        (self.source, self.step) = (self.source + 1, self.first_step_of_union());
    }

    fn first_step_of_union(&self) -> Step {
        Step::Results(Vec::new(), Some(self.goal.results_from))
    }

    fn is_enough(&self, end: Position) -> bool {
        let wanted = self.goal.fill.last;
        end == wanted || (end.term, end.seq) > (wanted.term, wanted.seq)
    }
}
