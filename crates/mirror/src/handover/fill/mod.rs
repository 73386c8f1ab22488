//! Copies logs from their members to this mirror, so that it can be in their next sets.

mod entries;
mod steps;
mod unsigned;

use super::{Ask, Message, RETRY, TRIES, Tell};
use crate::{Error, LeftQuota, left::Left, store::Store};
use sealrun_protocol::{
    Address, KeyProof, Rng,
    handover::{Ballot, Fill, SetId},
};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, time::Duration};
use steps::Steps;

/// Of those for which nothing is sealed yet. Each has a datagram on its way, in front of live work.
const MAX_PREPARING: usize = 8;
/// Between two questions, so that a long copy holds up no commit.
const STEP_PAUSE: Duration = Duration::from_millis(1);
/// A fill is forgotten once nobody has asked for it for this long.
const KEPT_FOR: Duration = Duration::from_secs(20);

/// Each fill has a `W`, which stands for whoever waits for it.
pub struct Fills<W> {
    own: Address,
    running: BTreeMap<Address, Running<W>>,
    /// With how each ended, and when it is forgotten.
    ended: BTreeMap<Address, (Goal, Progress, Duration)>,
    rng: Rng,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Goal {
    /// The set that is being handed over.
    pub set: SetId,
    /// `None` before the seal, when the left items are not yet worth listing.
    pub ballot: Option<Ballot>,
    pub fill: Fill,
    pub results_from: u64,
    /// The worker has asked for it, and will check any entries that it has not signed.
    pub is_workers: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Busy,
    Done,
    Failed,
    /// The log is being filled under the second ballot, or has just been.
    Outbid(Ballot, Ballot),
}

/// Where a fill puts what it is sent.
pub struct Shelves<'a, D> {
    pub store: &'a mut Store<D>,
    pub left: &'a mut Left,
    /// In bytes.
    pub room: u64,
    pub left_quota: LeftQuota,
}

pub struct Output<W> {
    pub messages: Vec<(Address, Message)>,
    /// Those whose fills have ended.
    pub waiters: Vec<W>,
}

struct Running<W> {
    steps: Steps,
    waiter: W,
    has_begun: bool,
    /// The unanswered question's recipient and nonce.
    open: Option<(Address, u64)>,
    tries: u32,
    ask_at: Duration,
    forget_at: Duration,
}

impl<W> Fills<W> {
    pub fn new(own: Address, rng: Rng) -> Self {
        Self { own, running: BTreeMap::new(), ended: BTreeMap::new(), rng }
    }

    /// Begins the fill, unless it or one under a higher ballot has been begun.
    pub fn want(&mut self, worker: &KeyProof, goal: Goal, waiter: W, now: Duration) -> Progress {
        let (address, forget_at) = (worker.address(), now + KEPT_FOR);
        let running = self.running.get(&address).map(|it| &it.steps.goal);
        let other = running.or(self.ended.get(&address).map(|it| &it.0)).and_then(|it| it.ballot);
        if let Some(higher) = other.filter(|_| other > goal.ballot) {
            return goal.ballot.map_or(Progress::Busy, |lower| Progress::Outbid(lower, higher));
        }
        if let Some((_, progress, _)) = self.ended.remove(&address).filter(|it| it.0 == goal) {
            // A failure is told once, and then it may be tried again.
            if progress == Progress::Done {
                self.ended.insert(address, (goal, progress, forget_at));
            }
            return progress;
        }
        match self.running.get_mut(&address) {
            Some(same) if same.steps.goal == goal => {
                (same.waiter, same.forget_at) = (waiter, forget_at);
            }
            _ => {
                let has_begun = goal.ballot.is_some();
                let (steps, (open, tries, ask_at)) =
                    (Steps::new(self.own, *worker, goal), Default::default());
                let fill = Running { steps, waiter, has_begun, open, tries, ask_at, forget_at };
                self.running.insert(address, fill);
                self.begin_preparations();
            }
        }
        Progress::Busy
    }

    pub fn cancel(&mut self, worker: Address) {
        self.ended.remove(&worker);
        self.running.remove(&worker);
        self.begin_preparations();
    }

    pub fn has(&self, worker: Address) -> bool {
        self.running.contains_key(&worker) || self.ended.contains_key(&worker)
    }

    pub fn is_crowded(&self) -> bool {
        self.running.len() >= MAX_PREPARING
    }

    pub fn expects(&self, from: Address, worker: Address, nonce: u64) -> bool {
        self.running.get(&worker).is_some_and(|it| it.open == Some((from, nonce)))
    }

    /// It must be [expected](Self::expects).
    pub fn handle_tell<D: Disk>(
        &mut self,
        worker: Address,
        tell: Tell,
        mut shelves: Shelves<D>,
        now: Duration,
    ) -> Result<(), Error> {
        let Some(fill) = self.running.get_mut(&worker) else { return Ok(()) };
        (fill.open, fill.tries, fill.ask_at) = (None, 0, now + STEP_PAUSE);
        fill.steps.handle(tell, &mut shelves)
    }

    pub fn advance<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        now: Duration,
    ) -> Result<Output<W>, Error> {
        let mut output = Output { messages: Vec::new(), waiters: Vec::new() };
        self.running.retain(|_, fill| now < fill.forget_at);
        for (&worker, fill) in &mut self.running {
            if !fill.has_begun || now < fill.ask_at || fill.steps.progress != Progress::Busy {
                continue;
            } else if fill.tries == TRIES || store.is_blocked() {
                fill.steps.progress = Progress::Failed;
                continue;
            }
            // The log may have changed, so an earlier answer might not fit the question.
            (fill.open, fill.ask_at) = (None, now + STEP_PAUSE);
            if let Some((source, topic)) = fill.steps.next(store)? {
                let (nonce, ask) = (self.rng.u64(), Ask::Read(fill.steps.goal.set, topic));
                fill.tries += 1;
                (fill.open, fill.ask_at) = (Some((source, nonce)), now + RETRY * fill.tries);
                output.messages.push((source, Message::ask(worker, nonce, ask)));
            }
        }
        for (worker, fill) in
            self.running.extract_if(.., |_, it| it.steps.progress != Progress::Busy)
        {
            self.ended.insert(worker, (fill.steps.goal, fill.steps.progress, now + KEPT_FOR));
            output.waiters.push(fill.waiter);
        }
        self.begin_preparations();
        Ok(output)
    }

    /// Call it now and then.
    pub fn forget_ended(&mut self, now: Duration) {
        self.ended.retain(|_, (.., forget_at)| now < *forget_at);
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.running.values().filter(|fill| fill.has_begun).map(|fill| fill.ask_at).min()
    }

    fn begin_preparations(&mut self) {
        let is_preparing = |it: &&Running<W>| it.has_begun && it.steps.goal.ballot.is_none();
        let free = MAX_PREPARING.saturating_sub(self.running.values().filter(is_preparing).count());
        let waiting = self.running.values_mut().filter(|it| !it.has_begun);
        waiting.take(free).for_each(|fill| fill.has_begun = true);
    }
}
