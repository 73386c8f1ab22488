//! Finds what is short of copies, and has this mirror make its share again, with no help from the
//! worker.
//!
//! A [`Round`] compares what one worker's mirrors hold. The [`Surveyor`] decides when each worker gets
//! one: after a start, after news of its members or their nodes, for spare copies, and hourly, since a
//! scrub may have found rot. Neither has any I/O. They put their questions to this mirror as to any other.

mod message;
mod peers;
mod plan;
mod reading;
mod results;
mod round;

pub use message::{Answer, Ask, Details, Holding, Message, Name, Page, Topic};
pub use round::{Outcome, Parties, Round};

use crate::blobs::Want;
use peers::{Peers, Seats};
use reading::Reading;
use round::Past;
use sealrun_protocol::{Address, BlobId, Hash, Rng, backoff, policy::Policy, route::LinkEvent};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const EVERY: Duration = Duration::from_secs(3600);
/// A running worker replaces a lost member in this time, and then orders the repairs itself.
const GRACE: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(120);
/// After so many rounds that found things no better, some 7 s, a repair may be stuck.
const PATIENT_ROUNDS: u32 = 3;
/// The deposits of this long share a round that fetches their results.
const SPARES_AFTER: Duration = Duration::from_secs(10);
/// Between two such rounds, however many workers are busy.
const SPARES_PACE: Duration = Duration::from_millis(250);
const MAX_ROUNDS: usize = 32;
/// Between the beginnings of two rounds, whose signatures share a thread with the commits.
const PACE: Duration = Duration::from_millis(5);
/// Nodes that come back survey every worker, just as those bring their backlogs. Any party can keep
/// a rush going, so it must not stop the rounds.
const PACE_IN_A_RUSH: Duration = Duration::from_millis(50);

pub struct Surveyor {
    own: Address,
    peers: Peers,
    workers: BTreeMap<Address, Watched>,
    /// The workers that have no round under way.
    due: BTreeSet<(Duration, Address)>,
    rounds: BTreeMap<Address, Round>,
    begin_at: Duration,
    is_rush: bool,
    /// The last turn that was given to a round for spare copies.
    spares_at: Duration,
    reading: Option<Reading>,
    rng: Rng,
}

#[derive(Default)]
struct Watched {
    seats: Seats,
    /// How many blobs, left items and entries lack a copy. `None` until a round has ended since the last news.
    short: Option<u64>,
    settled: Option<Hash>,
    /// The digest of the last round, if that found anything short.
    unsettled: Option<Hash>,
    /// The left inputs that had been announced when the last round began.
    announced: BTreeSet<BlobId>,
    has_moved: bool,
    /// The reading that every other member had finished when the last round began.
    read: Option<u64>,
    /// It fetches no spare copy of a small result before then.
    spares_from: Option<Duration>,
    spares_due_at: Option<Duration>,
    due_at: Duration,
    /// Rounds in a row that have found things no better.
    retries: u32,
}

/// What the rounds want done.
#[derive(Default)]
pub struct Output {
    /// Each with the mirror to ask, which may be this one.
    pub asks: Vec<(Address, Ask)>,
    pub blobs: Vec<Want>,
    /// Partial blobs of this mirror's, each with its owner, of which some copy was whole once.
    pub remains: Vec<(Address, BlobId)>,
}

impl Surveyor {
    pub fn new(own: Address, lost: Vec<Address>, rng: Rng) -> Self {
        let (workers, due, rounds, begin_at, is_rush, spares_at, reading) = Default::default();
        let peers = Peers::new(lost);
        Self { own, peers, workers, due, rounds, begin_at, is_rush, spares_at, reading, rng }
    }

    /// What was known of the worker's copies no longer holds.
    pub fn doubt(&mut self, worker: Address, now: Duration) {
        self.rounds.remove(&worker);
        let watched = self.workers.entry(worker).or_default();
        (watched.short, watched.retries, watched.has_moved) = (None, 0, false);
        self.schedule(worker, now + GRACE);
    }

    pub fn handle_policy(&mut self, worker: Address, policy: &Policy, now: Duration) {
        let seats = Seats::of(policy);
        if self.workers.get(&worker).is_none_or(|it| it.seats != seats) {
            self.workers.entry(worker).or_default().seats = seats;
            self.doubt(worker, now);
        }
    }

    /// Another mirror has found copies short, so this one may have missed a source.
    pub fn hasten(&mut self, worker: Address, now: Duration) {
        self.look_again(worker, LONGEST_RETRY, now);
    }

    /// The worker stops, or waits to retire this mirror, so its copies are looked at again soon.
    pub fn hurry(&mut self, worker: Address, now: Duration) {
        self.look_again(worker, GRACE, now);
    }

    /// A round passes over an upload that has yet to end, and the members may have changed under it.
    pub fn handle_whole_input(&mut self, worker: Address, blob: BlobId, now: Duration) {
        if self.workers.get(&worker).is_some_and(|it| it.announced.contains(&blob)) {
            self.doubt(worker, now);
        }
    }

    /// This mirror no longer has its log.
    pub fn forget(&mut self, worker: Address) {
        self.rounds.remove(&worker);
        self.workers.remove(&worker).inspect(|it| _ = self.due.remove(&(it.due_at, worker)));
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        if let LinkEvent::Rush(is_on) = event {
            self.is_rush = *is_on;
        }
        let nodes = self.peers.handle_link(event);
        if !nodes.is_empty() {
            let touched = self.workers.iter().filter(|(_, it)| it.seats.is_on_any(&nodes));
            let touched = Vec::from_iter(touched.map(|(&worker, _)| worker));
            touched.into_iter().for_each(|worker| self.doubt(worker, now));
        }
    }

    /// A worker whose turn it is. Call [`Self::begin`] or [`Self::forget`] for it.
    pub fn poll_due(&mut self, now: Duration) -> Option<Address> {
        self.next_begins_at().filter(|&at| at <= now)?;
        self.begin_at = now + if self.is_rush { PACE_IN_A_RUSH } else { PACE };
        self.due.pop_first().map(|(_, worker)| worker)
    }

    /// `announced` are the left inputs that this mirror's items name. A worker that `is_running`
    /// replaces a slow holder by its own rules.
    pub fn begin(
        &mut self,
        worker: Address,
        policy: &Policy,
        announced: BTreeSet<BlobId>,
        is_running: bool,
        now: Duration,
    ) {
        let reading = self.reading(now).map(|it| it.number);
        let watched = self.workers.entry(worker).or_default();
        (watched.seats, watched.announced) = (Seats::of(policy), announced);
        watched.spares_due_at.take_if(|at| *at <= now);
        let Some(parties) = self.peers.parties(self.own, &watched.seats, now) else {
            return self.end(worker, Outcome::Unanswered, now);
        };
        let (names, rng) = ([self.own, worker], &mut self.rng);
        let stuck = watched.unsettled.filter(|_| watched.retries >= PATIENT_ROUNDS && !is_running);
        // One reading serves all rounds under one set.
        let reread = 1 + policy.set.map_or(0, |set| u64::from(set.tag));
        let past = Past { reread, reading, settled: watched.settled, stuck };
        self.rounds.insert(worker, Round::new(names, policy, parties, past, rng));
    }

    /// Has the round that has just begun fetch these entries' results too, once the first is that old.
    pub fn add_spares(&mut self, worker: Address, seqs: Vec<u64>, delay: Duration, now: Duration) {
        let Some(watched) = self.workers.get_mut(&worker) else { return };
        if now >= *watched.spares_from.get_or_insert(now.saturating_add(delay)) {
            self.rounds.entry(worker).and_modify(|round| round.spares = seqs);
        } else if !seqs.is_empty() {
            self.want_spares(worker, now);
        }
    }

    /// This mirror lacks a small result that has a deposit, so a round comes before the hour is over.
    pub fn want_spares(&mut self, worker: Address, now: Duration) {
        let watched = self.workers.get_mut(&worker).filter(|it| it.spares_due_at.is_none());
        let Some((from, watched)) = watched.and_then(|it| Some((it.spares_from?, it))) else {
            return;
        };
        self.spares_at = (self.spares_at + SPARES_PACE).clamp(now + SPARES_AFTER, now + EVERY);
        let at = *watched.spares_due_at.insert(self.spares_at.max(from));
        if at < watched.due_at && !self.rounds.contains_key(&worker) {
            self.schedule(worker, at);
        }
    }

    /// Returns whether the round was fetching them.
    pub fn drop_spares(&mut self, worker: Address) -> bool {
        let round = self.rounds.get_mut(&worker).filter(|it| it.is_fetching_spares);
        round.map(Round::drop_spares).is_some()
    }

    pub fn expects(&self, from: Address, worker: Address, nonce: u64) -> bool {
        self.rounds.get(&worker).is_some_and(|round| round.expects(from, nonce))
    }

    /// As for [`Round::handle_answer`].
    pub fn handle_answer(&mut self, from: Address, worker: Address, answer: Answer, now: Duration) {
        self.peers.note_answer(from);
        self.rounds.entry(worker).and_modify(|round| round.handle_answer(from, answer, now));
    }

    pub fn advance(&mut self, now: Duration) -> Output {
        let mut output = Output::default();
        for round in self.rounds.values_mut() {
            if let Some(ask) = round.poll_ask(&mut output, now) {
                output.asks.extend(round.waiting().iter().map(|&to| (to, ask.clone())));
            }
        }
        let ended = Vec::from_iter(self.rounds.extract_if(.., |_, it| it.outcome.is_some()));
        for (worker, round) in ended {
            if round.outcome == Some(Outcome::Unanswered) {
                round.waiting().iter().for_each(|&mirror| self.peers.note_silence(mirror, now));
            }
            self.workers.entry(worker).and_modify(|it| it.read = round.read);
            round.outcome.into_iter().for_each(|outcome| self.end(worker, outcome, now));
        }
        output
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.rounds.values().map(Round::poll_timeout).chain(self.next_begins_at()).min()
    }

    /// False once its own policy, or a member, has said that the worker does without this mirror.
    pub fn is_relied_on(&self, worker: Address) -> bool {
        self.workers.contains_key(&worker) && !self.has_moved(worker)
    }

    /// A worker does without a former member only once it has decided all that was left there.
    pub fn has_moved(&self, worker: Address) -> bool {
        self.workers.get(&worker).is_some_and(|it| it.has_moved)
    }

    /// Whether it lacks a copy, or may.
    pub fn is_short(&self, worker: Address) -> bool {
        self.workers.get(&worker).is_some_and(|it| it.short != Some(0))
    }

    /// Whether all that this mirror has was found on a quorum of the members.
    pub fn is_settled(&self, worker: Address) -> bool {
        self.workers.get(&worker).is_some_and(|it| it.short == Some(0) && it.settled.is_some())
    }

    fn end(&mut self, worker: Address, outcome: Outcome, now: Duration) {
        let reading = self.reading(now);
        let watched = self.workers.entry(worker).or_default();
        let (short, settled) = match outcome {
            Outcome::Settled(digest) => (Some(0), Some(digest)),
            Outcome::Moved { .. } => (Some(0), None),
            Outcome::Short(count, _) => (Some(count), None),
            Outcome::Unanswered => (None, watched.settled),
        };
        watched.unsettled =
            if let Outcome::Short(_, digest) = outcome { Some(digest) } else { None };
        if short.is_some() && short < watched.short {
            watched.retries = 0;
        }
        let retry = backoff(FIRST_RETRY, watched.retries, LONGEST_RETRY);
        (watched.short, watched.settled) = (short, settled);
        watched.has_moved = outcome == Outcome::Moved { by_member: true };
        watched.retries = if short == Some(0) { 0 } else { watched.retries.saturating_add(1) };
        let for_spares = watched.spares_due_at.unwrap_or(Duration::MAX).min(now + EVERY);
        let for_reading = reading.filter(|it| it.awaits(watched)).map(|it| it.next_round_at(now));
        let at = if short == Some(0) { for_reading.unwrap_or(for_spares) } else { now + retry };
        self.schedule(worker, at);
    }

    fn look_again(&mut self, worker: Address, unless_within: Duration, now: Duration) {
        let is_late = self.workers.get(&worker).is_some_and(|it| it.due_at > now + unless_within);
        if is_late && !self.rounds.contains_key(&worker) {
            self.schedule(worker, now + GRACE);
        }
    }

    fn schedule(&mut self, worker: Address, at: Duration) {
        let due_at = &mut self.workers.entry(worker).or_default().due_at;
        self.due.remove(&(std::mem::replace(due_at, at), worker));
        self.due.insert((at, worker));
    }

    fn next_begins_at(&self) -> Option<Duration> {
        let (at, _) = self.due.first().filter(|_| self.rounds.len() < MAX_ROUNDS)?;
        Some(self.begin_at.max(*at))
    }
}

#[test]
fn a_rush_slows_the_rounds_and_does_not_stop_them() {
    let mut surveyor = Surveyor::new(Address([0; 32]), Vec::new(), Rng::seeded(1));
    (1..=255).for_each(|name| surveyor.doubt(Address([name; 32]), Duration::ZERO));
    let begun = [(true, GRACE), (false, 2 * GRACE)].map(|(is_rush, from)| {
        surveyor.handle_link(&LinkEvent::Rush(is_rush), from);
        (0..1000).filter_map(|ms| surveyor.poll_due(from + Duration::from_millis(ms))).count()
    });
    assert_eq!(begun, [20, 200]);
}
