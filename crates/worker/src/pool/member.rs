//! What a pool knows of one member: how much it can take, what it holds, and what to ask it again.

use super::{Event, Job, line::Line};
use crate::{machine::moving_average, resources::Ledger};
use sealrun_protocol::{
    Amount, Epoch, Hash, JobId, backoff, codec, compat,
    job::{Priority, Statement, Verdict},
    message::{ClientMessage, Progress, WorkerMessage},
    pool::{CHILD_LEASE_MS, Child, Definition, Offer, Order, Poll},
    signed::Signed,
};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// A job that goes to a machine which has just died waits for it, so silence must show soon.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// While a member holds children that may be lost or stuck, or waits for leave to stop.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// A member gets no work while its answer is later than this, beyond its usual delay.
const PATIENCE: Duration = Duration::from_secs(1);
/// A new member answers no poll until it has read the roster.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);
/// One poll in so many has the member list the results that it keeps.
const POLLS_PER_REVIEW: u64 = 16;
const MAX_AHEAD: usize = 1024;
/// Just under 1, since fractions that make up a whole may be rounded down.
const FULL: f64 = 1.0 - 1e-9;

#[derive(Default)]
pub struct Member {
    pub name: String,
    /// One that has been taken out of the pool still owes the outcomes of its children.
    pub is_listed: bool,
    /// How many of its outcomes the pool could still forget.
    pub uncommitted: usize,
    /// Once the relay has sent its keys.
    pub line: Option<Line>,
    pub offer: Option<Offer>,
    /// The digest of all its tasks.
    pub tasks: Option<Hash>,
    held: BTreeMap<JobId, Held>,
    held_by_task: BTreeMap<String, usize>,
    needs: BTreeMap<String, Amount>,
    /// It counts only this pool's children.
    pub ledger: Ledger,
    /// As moving averages: each task's runs, and from choosing this member to its receipt.
    run_times: BTreeMap<String, Duration>,
    delay: Duration,
    /// When a run last ended there, or a child was given a free slot.
    moved_at: Duration,
    /// Its surplus was asked back, and no run has ended promptly since. It gets none ahead meanwhile, or
    /// the same job could lose its turn by being asked back again and again.
    is_slow: bool,
    polls: u64,
    polled_at: Option<Duration>,
    /// When the first of the unanswered polls left, and how many there are.
    unanswered: Option<(Duration, u32)>,
    is_absent: bool,
}

/// A child that has no last statement yet.
pub struct Held {
    pub child: Child,
    pub user: String,
    pub task: String,
    pub priority: Priority,
    pub has_key: bool,
    is_retry: bool,
    pub pin: Option<Hash>,
    pub disk: u64,
    pub stage: Stage,
    pub recall: Option<Recall>,
    chosen_at: Duration,
    sent_at: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// The pool has yet to commit it, so nothing may be said of it.
    Unsent,
    Sent,
    Accepted,
    Running,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recall {
    HandBack,
    Cancel,
    /// A cancel that does not wait for a silent member.
    Abandon,
}

impl Member {
    pub fn held(&self) -> impl ExactSizeIterator<Item = (&JobId, &Held)> {
        self.held.iter()
    }

    pub fn child(&self, id: &JobId) -> Option<&Held> {
        self.held.get(id)
    }

    pub fn is_awake(&self, tick: Duration) -> bool {
        self.offer.is_some() && !self.is_silent(tick)
    }

    pub fn is_silent(&self, tick: Duration) -> bool {
        self.is_absent
            || self.unanswered.is_some_and(|(since, _)| tick > since + PATIENCE + self.delay)
    }

    /// Whether to judge requests without ever having heard of its tasks.
    pub fn is_given_up(&self, tick: Duration) -> bool {
        self.is_absent || self.unanswered.is_some_and(|(since, _)| tick > since + FIRST_PATIENCE)
    }

    /// Those that the pool may fill now.
    pub fn slots(&self, tick: Duration) -> usize {
        let offer = self.offer.as_ref().filter(|_| self.is_listed && self.is_awake(tick));
        offer.map_or(0, |it| it.slots as usize)
    }

    pub fn running(&self) -> usize {
        let slots = self.offer.as_ref().map(|it| it.slots as usize).filter(|&it| it > 0);
        self.held.len().min(slots.unwrap_or(usize::MAX))
    }

    pub fn slots_for(&self, task: &str, tick: Duration) -> usize {
        let limit = self.offer.as_ref().and_then(|it| it.limits.get(task));
        self.slots(tick).min(limit.map_or(usize::MAX, |&it| it as usize))
    }

    /// How many more jobs of the task could run at once.
    pub fn free_slots(&self, task: &str, tick: Duration) -> usize {
        let in_all = self.slots(tick).saturating_sub(self.jobs());
        in_all
            .min(self.slots_for(task, tick).saturating_sub(self.jobs_of(task)))
            .min(self.fitting(task))
    }

    /// This pool's children, and the other jobs that have its slots.
    pub fn jobs(&self) -> usize {
        let others = self.offer.iter().flat_map(|it| it.others.values());
        self.held.len() + others.map(|&it| it as usize).sum::<usize>()
    }

    /// The bytes that were free and not promised at its last offer.
    pub fn disk(&self) -> u64 {
        self.offer.as_ref().map_or(0, |it| it.disk)
    }

    /// The bytes of its disk for which this child waits.
    pub fn disk_awaited_by(&self, id: &JobId) -> Option<u64> {
        self.offer.as_ref()?.cramped.iter().find(|it| it.0 == *id).map(|it| it.1)
    }

    pub fn set_needs(&mut self, tasks: &[Definition]) {
        let needs = tasks.iter().filter_map(|it| Some((it.info.name.clone(), it.info.needs?)));
        self.needs = needs.collect();
        self.ledger = Ledger::new(tasks.iter().find_map(|it| it.resources).unwrap_or_default());
        let held = self.held.values().filter_map(|it| self.needs.get(&it.task));
        held.for_each(|&size| self.ledger.add(size));
    }

    pub fn needs_of(&self, task: &str) -> Amount {
        self.needs.get(task).copied().unwrap_or_default()
    }

    /// For how many more jobs of the task it has the resources, beside all its work.
    pub fn fitting(&self, task: &str) -> usize {
        let Some(needs) = self.needs.get(task) else { return usize::MAX };
        let free = self.ledger.total.minus(self.wanted()).parts().into_iter();
        let counts = free.zip(needs.parts()).filter_map(|(free, each)| free.checked_div(each));
        counts.min().map_or(usize::MAX, |it| it as usize)
    }

    /// Each child counts by its own task, or short ones that are held ahead would shut out all others.
    pub fn has_room(&self, task: &str, tick: Duration) -> bool {
        let slots = self.slots(tick);
        let part = |(task, &count): (&String, &usize)| {
            count as f64 / self.capacity(task, slots, tick) as f64
        };
        self.held_of(task) < self.capacity(task, self.slots_for(task, tick), tick)
            && self.held_by_task.iter().filter(|it| *it.1 > 0).map(part).sum::<f64>() < FULL
    }

    /// The waiting children for which it would have no room now, since its jobs have become slower.
    pub fn surplus(&self, tick: Duration) -> Vec<JobId> {
        let slots = self.slots(tick);
        if slots == 0 || !self.held.values().any(|it| self.has_waited(it, tick)) {
            return Vec::new();
        }
        let mut all = Vec::from_iter(self.held().filter(|it| it.1.recall.is_none()));
        all.sort_by_key(|(_, it)| (it.stage != Stage::Running, it.priority, it.chosen_at));
        let (mut filled, mut kept, mut surplus) = (0.0, BTreeMap::new(), Vec::new());
        for (&id, held) in all {
            let task = &*held.task;
            // Those of a task that it has paused move only if another member can take them.
            let most = self.capacity(task, self.slots_for(task, tick), tick);
            let of_task = kept.entry(task).or_insert(0);
            if most > 0 && (filled >= FULL || *of_task >= most) && self.has_waited(held, tick) {
                surplus.push(id);
            } else {
                *of_task += 1;
                filled += 1.0 / self.capacity(task, slots, tick) as f64;
            }
        }
        surplus
    }

    pub fn takes(&self, job: Job) -> bool {
        !(job.has_key && self.offer.as_ref().is_some_and(|it| it.holds_keys))
    }

    /// A child from before a gap, the member's or the pool's, would end as interrupted instead.
    pub fn can_give_back(&self, id: &JobId, epoch: Epoch) -> bool {
        self.held.get(id).zip(self.offer.as_ref()).is_some_and(|(held, offer)| {
            (held.child.parent.epoch, held.child.epoch) == (epoch, offer.epoch)
                && !(held.has_key && offer.holds_keys)
        })
    }

    /// Those that have waited there for longer than a move would take, and have no slot or room to expect.
    pub fn stuck(&self, tick: Duration) -> impl Iterator<Item = (&JobId, &Held)> {
        self.held().filter(move |(id, it)| {
            self.has_waited(it, tick)
                && (self.jobs() > self.slots(tick)
                    || self.jobs_of(&it.task) > self.slots_for(&it.task, tick)
                    || self.disk_awaited_by(id).is_some()
                    || self.needs.contains_key(&it.task)
                        && !self.wanted().fits_in(self.ledger.total))
        })
    }

    pub fn hold(&mut self, child: Child, job: Job, tick: Duration) -> JobId {
        if self.held.len() < self.slots(tick) {
            self.moved_at = tick;
        }
        let Job { user, task, priority, has_key, is_retry, pin, disk, .. } = job;
        let (id, stage, user, task) = (child.id(), Stage::Unsent, user.into(), task.to_owned());
        *self.held_by_task.entry(task.clone()).or_default() += 1;
        self.needs.get(&task).into_iter().for_each(|&size| self.ledger.add(size));
        let (chosen_at, sent_at) = (tick, tick);
        self.held.insert(
            id,
            Held {
                child,
                user,
                task,
                priority,
                has_key,
                is_retry,
                pin,
                disk,
                stage,
                recall: None,
                chosen_at,
                sent_at,
            },
        );
        id
    }

    pub fn release(&mut self, id: &JobId) {
        if let Some(held) = self.held.remove(id) {
            self.needs.get(&held.task).into_iter().for_each(|&size| self.ledger.remove(size));
            self.held_by_task.entry(held.task).and_modify(|count| *count -= 1);
        }
    }

    pub fn note_sent(&mut self, id: &JobId, tick: Duration) {
        let held = self.held.get_mut(id).expect("it was placed");
        (held.stage, held.sent_at) = (Stage::Sent, tick);
    }

    pub fn recall(&mut self, id: &JobId, recall: Recall) {
        let held = self.held.get_mut(id).expect("it was placed");
        held.recall = held.recall.max(Some(recall));
        let order = held.order_to_end();
        order.into_iter().for_each(|it| self.order(it));
    }

    pub fn recall_surplus(&mut self, surplus: &[JobId]) {
        self.is_slow = true;
        surplus.iter().for_each(|id| self.recall(id, Recall::HandBack));
    }

    /// It is dropped while the member's keys are unknown.
    pub fn order(&mut self, order: Order) {
        if let Some(line) = &mut self.line {
            line.order(order);
        }
    }

    pub fn poll_soon(&mut self) {
        self.polled_at = None;
    }

    pub fn handle_absence(&mut self) {
        self.is_absent = true;
    }

    /// Tells it which of the offer's children are still wanted. Returns those that it should not have.
    pub fn renew_leases(&mut self, offer: &Offer) -> Vec<Child> {
        let (mut wanted, mut strays) = (Vec::new(), Vec::new());
        for child in &offer.lapsing {
            let id = child.id();
            match self.held.get(&id) {
                Some(held) => wanted.extend((held.recall < Some(Recall::Cancel)).then_some(id)),
                None => strays.push(*child),
            }
        }
        if !wanted.is_empty() {
            self.order(Order::Keep(wanted, offer.time_ms));
        }
        strays
    }

    pub fn handle_offer(&mut self, offer: Offer) {
        let rank = |it: &Offer| (it.number, it.is_stopping);
        if self.offer.as_ref().is_none_or(|last| rank(last) < rank(&offer)) {
            (self.offer, self.unanswered, self.is_absent) = (Some(offer), None, false);
        }
    }

    /// Takes what the member says about one child.
    pub fn handle_message(&mut self, message: WorkerMessage, tick: Duration) -> Option<Event> {
        match message {
            WorkerMessage::Statement(signed) => self.handle_statement(&signed, false, tick),
            WorkerMessage::Progress(id, Progress::Running | Progress::Storing, _) => {
                let held = self.held.get_mut(&id)?;
                held.stage = Stage::Running;
                Some(Event::Running(held.child.job))
            }
            WorkerMessage::Waiting(id, why) => self.waiting(&id, &why),
            WorkerMessage::Log(id, stream, offset, bytes) => {
                Some(Event::Log((self.held.get(&id)?.child.job, stream, offset), bytes))
            }
            WorkerMessage::Missing(id) => {
                self.held.get_mut(&id).filter(|it| it.stage > Stage::Sent)?.stage = Stage::Sent;
                None
            }
            _ => None,
        }
    }

    pub fn poll_at(&self) -> Duration {
        let is_busy = self.offer.as_ref().is_some_and(|it| it.is_stopping)
            || self.held.values().any(|it| it.stage != Stage::Running || it.recall.is_some());
        let usual = if is_busy { BUSY_POLL_INTERVAL } else { POLL_INTERVAL };
        let misses = self.unanswered.map_or(0, |(_, count)| count - 1);
        self.polled_at
            .map_or(Duration::ZERO, |at| at + backoff(usual, misses, LONGEST_POLL_INTERVAL))
    }

    /// Polls if that is due, and repeats what may be lost. Returns whether it was due.
    pub fn poll(&mut self, epoch: Epoch, events: &mut VecDeque<Event>, tick: Duration) -> bool {
        let has_lost = self.line.as_mut().is_some_and(Line::take_loss);
        if !has_lost && tick < self.poll_at() {
            return false;
        }
        let is_awake = self.is_awake(tick);
        let (since, count) = self.unanswered.unwrap_or((tick, 0));
        (self.polled_at, self.unanswered) = (Some(tick), Some((since, count + 1)));
        if tick > since + Duration::from_millis(CHILD_LEASE_MS) {
            let abandoned = self.held.values().filter(|it| it.recall == Some(Recall::Abandon));
            events.extend(abandoned.map(|it| Event::Abandoned(it.child.job)));
        }
        let Some(line) = &mut self.line else { return true };
        self.polls += 1;
        let is_stopping = self.offer.as_ref().is_some_and(|it| it.is_stopping);
        let is_review = self.polls % POLLS_PER_REVIEW == 1;
        line.order(Order::Poll(Poll {
            number: self.polls,
            tasks: self.tasks,
            review: is_review.then_some(epoch),
            open: (is_stopping && self.uncommitted == 0)
                .then(|| self.held.keys().copied().collect()),
        }));
        let may_be_lost = has_lost || is_review || count > 0;
        // Those that wait go first, or one could take the slot of another that is cancelled with it.
        let mut all = Vec::from_iter(self.held.iter_mut().filter(|it| it.1.stage > Stage::Unsent));
        all.sort_by_key(|(_, held)| (held.stage, held.chosen_at));
        for (&id, held) in all {
            let is_old = tick >= held.sent_at + BUSY_POLL_INTERVAL + 2 * self.delay;
            match (held.order_to_end(), held.stage) {
                (Some(order), _) => line.order(order),
                (None, Stage::Sent) if is_awake && is_old => {
                    held.sent_at = tick;
                    events.push_back(Event::Unanswered(held.child.job));
                }
                (None, Stage::Accepted) if is_old => line.send(ClientMessage::Watch(id, true)),
                (None, Stage::Accepted | Stage::Running) if may_be_lost => {
                    line.send(ClientMessage::Watch(id, true))
                }
                _ => {}
            }
        }
        true
    }

    pub fn handle_statement(
        &mut self,
        signed: &Signed,
        is_vouched: bool,
        tick: Duration,
    ) -> Option<Event> {
        let was_flowing = self.is_flowing(tick);
        let statement = Statement::verify(signed, &mut self.line.as_mut()?.verifier).ok()?;
        let held = self.held.get_mut(&statement.job).filter(|it| it.stage > Stage::Unsent)?;
        match &statement.verdict {
            Verdict::Accepted if held.stage == Stage::Sent => {
                held.stage = Stage::Accepted;
                // An outage says nothing of the next job's delay.
                let took = (tick - held.chosen_at).min(2 * self.delay + BUSY_POLL_INTERVAL);
                self.delay = moving_average(self.delay, took.min(POLL_INTERVAL), 16);
                return None;
            }
            Verdict::Accepted => return None,
            Verdict::Unknown(_)
                if !compat::is_understood(codec::versioned(&signed.body).ok()?, &statement) =>
            {
                return self.waiting(&statement.job, "a newer sealrun on the pool's host");
            }
            Verdict::Ended(outcome) if let Some(ran) = &outcome.ran => {
                let took =
                    Duration::from_millis(ran.exited_ms.saturating_sub(ran.started_ms).max(1));
                let average = self.run_times.entry(held.task.clone()).or_default();
                *average = moving_average(*average, took, 16);
                (self.is_slow, self.moved_at) = (self.is_slow && !was_flowing, tick);
            }
            _ => {}
        }
        // It is asked for again until the pool has taken it.
        (held.stage, held.sent_at) = (Stage::Accepted, tick);
        if says_unstarted(&statement.verdict) && !is_vouched {
            let order = Order::Vouch(held.child, held.has_key);
            self.order(order);
            return None;
        }
        Some(Event::Ended(held.child.job, statement.verdict.into(), signed.digest()))
    }

    /// By this pool's children, and by its other running jobs.
    pub fn wanted(&self) -> Amount {
        self.ledger.used().plus(self.offer.as_ref().and_then(|it| it.taken).unwrap_or_default())
    }

    fn waiting(&self, id: &JobId, why: &str) -> Option<Event> {
        Some(Event::Waiting(self.held.get(id)?.child.job, why.into()))
    }

    fn has_waited(&self, held: &Held, tick: Duration) -> bool {
        held.stage == Stage::Accepted
            && held.recall.is_none()
            && tick > held.sent_at + 2 * (BUSY_POLL_INTERVAL + self.delay)
    }

    fn is_flowing(&self, tick: Duration) -> bool {
        tick <= self.moved_at + PATIENCE + 2 * self.delay
    }

    pub fn held_of(&self, task: &str) -> usize {
        self.held_by_task.get(task).copied().unwrap_or(0)
    }

    fn jobs_of(&self, task: &str) -> usize {
        let others = self.offer.as_ref().and_then(|it| it.others.get(task));
        self.held_of(task) + others.map_or(0, |&it| it as usize)
    }

    /// Beyond its slots, it takes what they get through until the next job can arrive. While no run ends,
    /// the earlier runs say nothing of that.
    fn capacity(&self, task: &str, slots: usize, tick: Duration) -> usize {
        let run_time = self.run_times.get(task).filter(|_| self.is_flowing(tick) && !self.is_slow);
        let rounds = run_time.map_or(0.0, |it| self.delay.div_duration_f64(*it));
        slots + ahead(slots as f64 * rounds)
    }
}

impl Held {
    pub fn job(&self) -> Job<'_> {
        let Self { child, ref user, ref task, priority, has_key, is_retry, pin, disk, .. } = *self;
        Job { id: child.job, user, task, priority, has_key, is_retry, pin, disk }
    }

    fn order_to_end(&self) -> Option<Order> {
        match self.recall? {
            Recall::HandBack => {
                (self.stage != Stage::Running).then_some(Order::HandBack(self.child))
            }
            Recall::Cancel | Recall::Abandon => Some(Order::Cancel(self.child)),
        }
    }
}

pub fn says_unstarted(verdict: &Verdict) -> bool {
    let started = match verdict {
        Verdict::Refused(..) => Some(false),
        Verdict::Ended(outcome) => outcome.started,
        Verdict::Expired(summary) => summary.started,
        _ => None,
    };
    started == Some(false)
}

/// Jobs end at random, so this is two standard deviations of a Poisson count more than is `expected`.
fn ahead(expected: f64) -> usize {
    ((expected + 2.0 * expected.sqrt()).round() as usize).min(MAX_AHEAD)
}

#[test]
fn a_single_slot_has_its_next_short_job_and_no_long_job_is_held_ahead() {
    let held = |slots: f64, seconds: f64| ahead(slots * 0.2 / seconds);
    assert_eq!([held(1.0, 1.0), held(16.0, 600.0), held(16.0, 0.001)], [1, 0, MAX_AHEAD]);
}

#[test]
fn quick_runs_count_only_until_a_member_stalls() {
    let run_times = [("row".into(), Duration::from_millis(10))].into();
    let member = Member { run_times, delay: Duration::from_millis(40), ..Member::default() };
    assert_eq!([1, 2].map(|it| member.capacity("row", 1, Duration::from_secs(it))), [9, 1]);
}
