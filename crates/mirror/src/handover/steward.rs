//! Decides when each log gets an [`Attempt`]: after a start, after news of the nodes or of its set,
//! and again and again while something stands in the way.

use super::{Case, Message, Pool, Tell, attempt::Attempt, choice::Choice};
use sealrun_protocol::{Address, Rng, backoff};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

const MAX_ATTEMPTS: usize = 64;
/// Between the beginnings of two attempts, whose signatures share a thread with the commits.
const PACE: Duration = Duration::from_millis(5);
/// Each member waits this much longer than the one before it, so that they seldom bid against each other.
const STAGGER: Duration = Duration::from_millis(750);
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(120);

pub struct Steward {
    /// The logs that may need something.
    watched: BTreeMap<Address, Watched>,
    /// Those of them that have no attempt under way.
    due: BTreeSet<(Duration, Address)>,
    attempts: BTreeMap<Address, Attempt>,
    begin_at: Duration,
    rng: Rng,
}

#[derive(Default)]
struct Watched {
    due_at: Duration,
    /// Since the last news.
    retries: u32,
    has_waited_its_turn: bool,
    /// There has been news since its attempt began.
    is_stale: bool,
    unfit: Vec<Address>,
}

#[derive(Default)]
pub struct Output {
    pub messages: Vec<(Address, Message)>,
    /// The workers whose data this mirror may drop.
    pub released: Vec<Address>,
}

impl Steward {
    pub fn new(rng: Rng) -> Self {
        let (watched, due, attempts, begin_at) = Default::default();
        Self { watched, due, attempts, begin_at, rng }
    }

    /// What has failed before may succeed now.
    pub fn handle_news(&mut self, worker: Address, at: Duration) {
        self.hasten(worker, at);
        self.watched.entry(worker).or_default().retries = 0;
    }

    /// Has the log looked at by then, or soon after its present attempt.
    pub fn hasten(&mut self, worker: Address, at: Duration) {
        let at = self.watched.get(&worker).map_or(at, |it| it.due_at.min(at));
        match self.attempts.contains_key(&worker) {
            true => self.watched.entry(worker).or_default().is_stale = true,
            false => self.schedule(worker, at),
        }
    }

    /// Has the log looked at then, unless that will happen anyway.
    pub fn watch(&mut self, worker: Address, at: Duration) {
        if !self.watched.contains_key(&worker) {
            self.schedule(worker, at);
        }
    }

    /// This mirror has learnt of a later set.
    pub fn overtake(&mut self, worker: Address) {
        self.attempts.entry(worker).and_modify(Attempt::overtake);
    }

    /// A worker whose turn it is. Call [`Self::begin`] for it.
    pub fn poll_due(&mut self, now: Duration) -> Option<Address> {
        self.next_begins_at().filter(|&at| at <= now)?;
        self.due.pop_first().map(|(_, worker)| worker)
    }

    /// There is no case if this mirror can do nothing for the log.
    pub fn begin(&mut self, worker: Address, case: Option<Case>, pool: &Pool, now: Duration) {
        let watched = self.watched.entry(worker).or_default();
        let Some(case) = case else { return self.end(worker, Choice::Nothing, now) };
        match case.whom_to_ask(pool, &watched.unfit) {
            Err(choice) => self.end(worker, choice, now),
            Ok(_) if !mem::replace(&mut watched.has_waited_its_turn, true) => {
                self.schedule(worker, now + STAGGER * turn(&case));
            }
            Ok(witnesses) => {
                let (unfit, nonce) = (mem::take(&mut watched.unfit), self.rng.u64());
                self.attempts.insert(worker, Attempt::new(case, witnesses, unfit, nonce));
                self.begin_at = now + PACE;
            }
        }
    }

    pub fn is_proposing(&self, worker: Address) -> bool {
        self.attempts.get(&worker).is_some_and(Attempt::is_proposing)
    }

    pub fn handle_tell(&mut self, from: Address, worker: Address, nonce: u64, tell: Tell) {
        self.attempts.entry(worker).and_modify(|it| it.handle_tell(from, nonce, tell));
    }

    pub fn advance(&mut self, pool: &Pool, now: Duration) -> Output {
        let messages = self.attempts.values_mut().flat_map(|it| it.advance(pool, now)).collect();
        let mut output = Output { messages, ..Output::default() };
        for (worker, mut attempt) in
            Vec::from_iter(self.attempts.extract_if(.., |_, it| it.has_ended()))
        {
            self.watched.entry(worker).or_default().unfit = mem::take(&mut attempt.unfit);
            let ending = attempt.into_ending();
            output.released.extend(matches!(ending, Choice::Release).then_some(worker));
            self.end(worker, ending, now);
        }
        output
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.attempts.values().map(Attempt::poll_timeout).chain(self.next_begins_at()).min()
    }

    fn end(&mut self, worker: Address, ending: Choice, now: Duration) {
        let watched = self.watched.entry(worker).or_default();
        let is_stale = mem::take(&mut watched.is_stale);
        watched.has_waited_its_turn = false;
        match ending {
            Choice::WaitForWorker(wait) => return self.schedule(worker, now + wait),
            Choice::Nothing if watched.unfit.is_empty() && !is_stale => {
                return drop(self.watched.remove(&worker));
            }
            // They may have room by the next time.
            Choice::Nothing => watched.unfit.clear(),
            _ => {}
        }
        let pause = backoff(FIRST_RETRY, if is_stale { 0 } else { watched.retries }, LONGEST_RETRY);
        watched.retries = watched.retries.saturating_add(1);
        let at = now + pause / 2 + self.rng.jitter(pause / 2);
        self.schedule(worker, at);
    }

    fn schedule(&mut self, worker: Address, at: Duration) {
        let due_at = &mut self.watched.entry(worker).or_default().due_at;
        self.due.remove(&(mem::replace(due_at, at), worker));
        self.due.insert((at, worker));
    }

    fn next_begins_at(&self) -> Option<Duration> {
        let (at, _) = self.due.first().filter(|_| self.attempts.len() < MAX_ATTEMPTS)?;
        Some(self.begin_at.max(*at))
    }
}

/// The members take turns in an order that differs from log to log, and so share the work.
fn turn(case: &Case) -> u32 {
    let set = case.chain.newest();
    let place = set.addresses().position(|it| it == case.mirror).unwrap_or(0);
    ((place + usize::from(case.chain.worker().0[31])) % set.seats.len().max(1)) as u32
}
