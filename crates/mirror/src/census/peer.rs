//! What a census knows of one other mirror, and when it polls that one.

use super::{
    Short,
    wire::{Known, Page, Poll, Reply},
};
use sealrun_protocol::{Address, Hash, codec};
use std::{collections::BTreeMap, time::Duration};

const POLL_EVERY: Duration = Duration::from_secs(1);
/// However often the host asks.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
/// A poll that has gone unanswered for this long is given up for a new one.
const PATIENCE: Duration = Duration::from_secs(2);
/// A reply counts for this long after its poll was sent.
const FRESH_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Peer {
    pub run: Option<u64>,
    pub due_at: Duration,
    /// Where the next poll's questions begin, so that every journal has its turn.
    pub ask_from: Address,
    /// A copy of its own list, which may be some pages behind.
    pub short: List,
    page_from: Address,
    open: Option<Open>,
    count: Option<Count>,
    /// It stays set until a probe passes, so that a disk which hangs ends up uncounted.
    needs_probe: bool,
    probed_at: Duration,
}

/// The workers that one mirror finds short.
#[derive(Default)]
pub struct List {
    workers: BTreeMap<Address, Short>,
    digest: Option<Hash>,
}

struct Open {
    nonce: u64,
    sent_at: Duration,
    workers: Vec<Address>,
    needs_probe: bool,
}

struct Count {
    view: Hash,
    short: u64,
    asked_at: Duration,
}

impl Peer {
    pub fn poll(
        &mut self,
        (asker, nonce): (Address, u64),
        questions: Vec<(Address, Known)>,
        now: Duration,
    ) -> Poll {
        let workers = questions.iter().map(|(worker, _)| *worker).collect();
        self.open = Some(Open { nonce, sent_at: now, workers, needs_probe: self.needs_probe });
        self.due_at = now + PATIENCE;
        let (known, needs_probe) = (self.short.digest(), self.needs_probe.then_some(true));
        Poll { asker, nonce, questions, known, from: self.page_from, needs_probe }
    }

    /// Returns the workers that were asked about, if this answers the open poll.
    pub fn take_reply(&mut self, reply: &mut Reply) -> Option<Vec<Address>> {
        let Open { sent_at, workers, needs_probe, .. } =
            self.open.take_if(|open| open.nonce == reply.nonce)?;
        self.due_at = sent_at + POLL_EVERY;
        self.count = reply.view.map(|view| Count { view, short: reply.short, asked_at: sent_at });
        if needs_probe && self.count.is_some() {
            (self.needs_probe, self.probed_at) = (false, sent_at);
        }
        if let Some(page) = reply.page.take() {
            let from = std::mem::replace(&mut self.page_from, page.next.unwrap_or_default());
            self.short.replace(from, page);
        }
        Some(workers)
    }

    /// When the last poll was sent that it has answered with a count, after a probe of its disk.
    pub fn counted_at(&self) -> Duration {
        self.probed_at
    }

    pub fn hasten(&mut self) {
        self.needs_probe = true;
        if let (None, Some(count)) = (&self.open, &self.count) {
            self.due_at = count.asked_at + LEAST_PAUSE;
        }
    }

    /// Whether it has just counted under this view, and the copy of its list is not empty by mistake.
    pub fn has_counted(&self, view: Hash, now: Duration) -> bool {
        self.count.as_ref().is_some_and(|count| {
            count.view == view
                && now < count.asked_at + FRESH_FOR
                && (count.short == 0 || !self.short.workers.is_empty())
        })
    }
}

impl List {
    pub fn workers(&self) -> &BTreeMap<Address, Short> {
        &self.workers
    }

    pub fn set(&mut self, worker: Address, short: Option<Short>) {
        if self.workers.get(&worker) != short.as_ref() {
            self.digest = None;
            match short {
                Some(short) => self.workers.insert(worker, short),
                None => self.workers.remove(&worker),
            };
        }
    }

    pub fn digest(&mut self) -> Hash {
        *self.digest.get_or_insert_with(|| Hash::of(&codec::encode(&self.workers)))
    }

    pub fn page(&self, from: Address, len: usize) -> Page {
        let mut rest = self.workers.range(from..).map(|(&worker, short)| (worker, short.clone()));
        Page { workers: rest.by_ref().take(len).collect(), next: rest.next().map(|it| it.0) }
    }

    fn replace(&mut self, from: Address, Page { workers, next }: Page) {
        self.workers.retain(|&worker, _| worker < from || next.is_some_and(|next| worker >= next));
        self.workers.extend(workers);
        self.digest = None;
    }
}
