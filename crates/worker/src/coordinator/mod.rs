//! A fleet's coordinator, which gives each reagent's key to one worker. It never starts a job.
//!
//! It reads a [`Book`] and a [`View`], and returns records for its host to journal. Every worker of a
//! fleet has one, and it acts only where the roster says so.

mod book;
mod import;
mod keys;
mod office;
mod summons;
mod table;
mod tasks;
#[cfg(test)]
mod tests;
mod view;

pub use book::{Book, Office, Record, Subject};
pub use view::View;

use keys::Judge;
use office::Takeover;
use sealrun_protocol::{
    Address, Identity, KeyName, Rng,
    coordinator::{
        Answer, Batch, Call, Claim, Delay, Done, Handover, Holder, MAX_KEYS, MAX_NAMES,
        MAX_REPLACED, MAX_TASKS, Question, Status, UNREAD_APPOINTMENT,
    },
    fleet::Origin,
    limits::MAX_NAME_BYTES,
    route::{LinkCommand, LinkEvent},
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use summons::Summons;

pub struct Coordinator {
    takeover: Takeover,
    summons: Summons,
    /// They are random, so a restart that loses them only costs each worker a round trip.
    turns: BTreeMap<Address, u64>,
    /// Each worker's last batch, by its call's number, in case the answer was lost.
    answered: BTreeMap<Address, (u64, Done)>,
    rng: Rng,
}

#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub book: &'a Book,
    pub view: &'a View,
    pub has_room: bool,
    /// The journal's mirrors have shown that no other copy of the host has run.
    pub is_proven: bool,
    pub time_ms: u64,
}

/// The answer leaves once the records, and all before them, are committed.
pub struct Reply {
    pub records: Vec<Record>,
    /// Even with no records it needs a new entry, whose commit shows that no copy has taken over.
    pub is_binding: bool,
    pub answer: Answer,
}

impl Coordinator {
    pub fn new(identity: Arc<Identity>, mut rng: Rng) -> Self {
        let (turns, answered) = Default::default();
        let summons = Summons::new(identity.clone(), rng.fork());
        Self { takeover: Takeover::new(identity, rng.fork()), summons, turns, answered, rng }
    }

    pub fn handle_link(&mut self, event: &LinkEvent) {
        self.takeover.handle_link(event);
        self.summons.handle_link(event);
    }

    /// A session has proved the caller's address.
    pub fn handle_call(&mut self, caller: Address, call: &Call, cx: Context) -> Option<Reply> {
        let Context { book, view, .. } = cx;
        // It is given no key, so it need not know who gives them.
        let is_left_out =
            call.appointment == UNREAD_APPOINTMENT && view.joined.get(&caller) == Some(&false);
        if !is_within_limits(&call.question) {
            return None;
        } else if call.appointment != view.appointment && !is_left_out {
            return Some(Reply::not_now(Delay::Roster));
        } else if book.has_gap {
            return Some(Reply::not_now(Delay::Journal));
        }
        let is_admin = view.admins.contains(&caller);
        Some(match (&call.question, cx.office()) {
            (Question::Fetch(after), _) if view.address == Some(caller) => hand_over(*after, cx),
            (Question::Keys(batch), Some(office)) if view.joined.contains_key(&caller) => {
                self.handle_batch(caller, (call.number, batch), office, cx)
            }
            (Question::Status, Some(office)) if is_admin => {
                let (round, workers) = (office.round, view.joined.keys().copied());
                let uploaded = workers.filter(|&it| book.has_upload(it, round, view)).collect();
                Reply::hint(Answer::Status(Status { round, uploaded, delay: cx.delay(office) }))
            }
            (Question::Holders(_), Some(office)) if is_admin && !office.is_filled => {
                Reply::not_now(cx.filling())
            }
            (Question::Holders(keys), Some(office)) if is_admin => {
                // Without the worker's upload, a spend may be among the records that were lost.
                let at_most = |it: Holder| match book.has_upload(it.worker, office.round, view) {
                    true => it,
                    false => Holder { claim: Claim::Spent, ..it },
                };
                let of = |key: &String| keys::to_free(key, book, view).map(at_most).collect();
                Reply::binding(Vec::new(), Answer::Holders(keys.iter().map(of).collect()))
            }
            _ => Reply::not_now(Delay::Roster),
        })
    }

    /// Journal what it returns, and call it again until that is nothing.
    pub fn poll_records(&mut self, cx: Context, now: Duration) -> Vec<Record> {
        self.summons.begin_if_due(cx, now);
        self.takeover.poll_records(cx, now)
    }

    pub fn poll_command(&mut self, now: Duration) -> Option<LinkCommand> {
        self.takeover.poll_command(now).or_else(|| self.summons.poll_command(now))
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.takeover.poll_timeout().into_iter().chain(self.summons.poll_timeout()).min()
    }

    fn handle_batch(
        &mut self,
        worker: Address,
        (number, batch): (u64, &Batch),
        office: Office,
        cx: Context,
    ) -> Reply {
        let turn = *self.turns.entry(worker).or_insert_with(|| self.rng.u64());
        let mut listed = batch.upload.iter().flat_map(|it| it.workers.iter().flatten());
        let knows_more = batch.has_orphans.is_some()
            || listed.any(|it| !cx.view.workers.contains_key(&it.ticket));
        if let Some((_, done)) = self.answered.get(&worker).filter(|it| it.0 == number) {
            return Reply::hint(Answer::Done(done.clone()));
        } else if !office.is_filled {
            return Reply::not_now(cx.filling());
        } else if batch.turn != turn {
            return Reply::hint(Answer::Turn(turn));
        } else if batch.deadline_ms.is_some_and(|it| it <= cx.time_ms) {
            // The worker then makes its batch anew, with the keys that it still wants.
            let turn = self.rng.u64();
            self.turns.insert(worker, turn);
            return Reply::hint(Answer::Turn(turn));
        } else if batch.upload.is_some() && !cx.has_room {
            return Reply::not_now(Delay::Journal);
        } else if office.is_census && knows_more {
            return Reply::not_now(Delay::Roster);
        }
        let (records, done) = decide(worker, batch, office, cx, self.rng.u64());
        self.turns.insert(worker, done.next_turn);
        self.answered.insert(worker, (number, done.clone()));
        let is_idle = batch.frees.is_empty() && batch.upload.is_none() && done.rulings.is_empty();
        let is_binding = !(is_idle && records.is_empty());
        Reply { records, is_binding, answer: Answer::Done(done) }
    }
}

fn decide(
    worker: Address,
    batch: &Batch,
    office: Office,
    cx @ Context { book, view, .. }: Context,
    next_turn: u64,
) -> (Vec<Record>, Done) {
    let is_member = view.joined[&worker];
    let mut judge = Judge::new(worker, batch, book, view);
    judge.note_replaced(office);
    judge.free();
    let has_upload = judge.upload(office);
    // The worker checks its users' grants itself, but not by a roster that lacks a revocation.
    let lacks_news = batch.version.is_some_and(|it| it < view.needed_version);
    let is_behind = is_member && (batch.restrictions < view.restrictions || lacks_news);
    let delay = is_behind.then_some(Delay::Roster).or_else(|| cx.delay(office));
    let tasks = batch.tasks.as_ref().filter(|_| has_upload && cx.has_room);
    if let Some(tasks) = tasks.filter(|_| is_member) {
        judge.records.extend(tasks::records(worker, tasks, book));
    }
    let disputes =
        tasks.filter(|_| delay.is_none()).map(|it| tasks::disputes(worker, it, book, view));
    let mut rulings = Vec::new();
    if has_upload && delay.is_none() {
        // From now on, a new ticket is no reason to wait.
        let counted = Record::Office(Office { is_census: false, ..office });
        judge.records.extend(office.is_census.then_some(counted));
        rulings.extend(judge.rule(&batch.holds, Claim::Held));
        rulings.extend(judge.rule(&batch.spends, Claim::Spent));
    }
    let is_idle = batch.upload.is_none() && rulings.is_empty();
    let is_empty = (is_idle && has_upload && delay.is_none() && book.is_empty()).then_some(true);
    let done = Done {
        next_turn,
        round: office.round,
        has_upload,
        delay,
        rulings,
        is_empty,
        reads_checks: Some(true),
        reads_tasks: Some(true),
        disputes,
    };
    (judge.records, done)
}

/// This host has given no key since its roster showed the next appointment.
fn hand_over(after: Option<KeyName>, cx @ Context { book, view, .. }: Context) -> Reply {
    let is_due = |it: &Office| {
        view.origin == Origin::Move(it.appointment)
            && it.is_filled
            && it.handed_to.is_none_or(|next| next == view.appointment)
    };
    let Some(office) = book.office.filter(is_due) else { return Reply::not_now(Delay::Roster) };
    if !cx.is_proven {
        return Reply::not_now(Delay::Journal);
    }
    let sealed = Record::Office(Office { handed_to: Some(view.appointment), ..office });
    let (Office { round, is_census, .. }, claims) = (office, book.page(after));
    let end = || Handover {
        round,
        is_census,
        uploaded: book.uploaders(round),
        workers: book.enrolments(view),
        restrictions: view.restrictions,
    };
    let end = claims.is_empty().then(end);
    let records = Vec::from_iter(office.handed_to.is_none().then_some(sealed));
    Reply::binding(records, Answer::Page(claims, end))
}

fn is_within_limits(question: &Question) -> bool {
    let fit = |keys: &[String]| {
        keys.len() <= MAX_KEYS && keys.iter().all(|it| it.len() <= MAX_NAME_BYTES)
    };
    match question {
        Question::Keys(Batch { frees, upload, holds, spends, tasks, replaced, .. }) => {
            let uploaded = upload.as_ref().map_or(0, |it| it.keys.len() + it.unstarted.len());
            let tasks_fit = tasks.as_ref().is_none_or(|it| it.len() <= MAX_TASKS);
            let names_fit = frees.len().max(uploaded) <= MAX_NAMES
                && replaced.as_ref().is_none_or(|it| it.len() <= MAX_REPLACED);
            names_fit && fit(holds) && fit(spends) && tasks_fit
        }
        Question::Holders(keys) => fit(keys),
        Question::Fetch(_)
        | Question::Status
        | Question::Log(_)
        | Question::Host(_)
        | Question::Readiness => true,
    }
}

impl Context<'_> {
    /// `None` unless it is for the newest appointment.
    fn office(&self) -> Option<Office> {
        self.book.office.filter(|office| office.appointment == self.view.appointment)
    }

    /// Why no key can be given.
    fn delay(&self, office: Office) -> Option<Delay> {
        if !office.is_filled {
            return Some(self.filling());
        } else if !(self.has_room && self.is_proven) {
            return Some(Delay::Journal);
        } else if self.book.loss.is_some() {
            return Some(Delay::Administrators(self.view.admin_names.clone()));
        }
        let (workers, admins) = (self.book.awaited(office, self.view), &self.view.awaited_admins);
        let admins =
            (office.is_census && !admins.is_empty()).then(|| Delay::Administrators(admins.clone()));
        Some(workers).filter(|it| !it.is_empty()).map(Delay::Uploads).or(admins)
    }

    fn filling(&self) -> Delay {
        self.view.last_host.as_ref().map_or(Delay::Importing, |it| Delay::Fetching(it.name.clone()))
    }
}

impl Reply {
    pub fn not_now(delay: Delay) -> Self {
        Self::hint(Answer::NotNow(delay))
    }

    fn hint(answer: Answer) -> Self {
        Self { records: Vec::new(), is_binding: false, answer }
    }

    fn binding(records: Vec<Record>, answer: Answer) -> Self {
        Self { records, is_binding: true, answer }
    }
}
