//! Asks the home's other workers whether they have a reagent's key, before it goes to this one.
//!
//! Outside a fleet, only the workers know: the home may be a second one, or an old copy. So a request
//! leaves only just after each of them, or its mirrors, has said that the key is free there.

mod glance;
mod mirrors;
mod round;

use super::{Book, Core, Delay, Entry, Event, Objection, Pinned, PlanError, guesses::Unchecked};
use round::Round;
use sealrun_protocol::{
    Address, JobId, Now,
    job::{KeyScope, Request},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// For so long after its round, an answer serves. One that says nothing is then asked for again.
const FRESH: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Inquiries {
    rounds: BTreeMap<Inquiry, Round>,
    last: u64,
    /// By the worker that is to get them, the one that was asked, and key. With the end of their rounds.
    findings: BTreeMap<(Address, Address), BTreeMap<String, (Finding, Now)>>,
    /// The requests that are held back, and whether a round is asking for each.
    held: BTreeMap<JobId, bool>,
    /// What [`Gate::passage`] has found, and the core has yet to act on.
    noted: Vec<(JobId, Standing)>,
    retry_at: Option<Duration>,
    /// Rounds in a row that have left a request held.
    failures: u32,
    pub unchecked: Unchecked,
}

/// See [`Core::inquire`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inquiry(u64);

/// What one worker has of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Finding {
    Free,
    Taken,
    /// Its mirrors have it. They do not learn at once that its job has ended unstarted.
    Listed,
    Unanswered,
}

/// What all the other workers have of a key, with the first that stands in its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Free,
    Unanswered(Address),
    Unasked,
    Taken(Address),
    /// This cancel of the key must first have its answer.
    Behind(JobId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Passage {
    Send,
    /// A round will bring it up again.
    Wait,
    /// An earlier copy may have been accepted.
    Watch,
}

/// Judges the requests that are about to leave for one worker, or its mirrors.
pub(super) struct Gate<'a> {
    inquiries: &'a mut Inquiries,
    book: &'a Book,
    now: Now,
    /// For the last task, and whether that was a reagent's.
    others: Option<((&'a str, bool), Vec<Address>)>,
}

impl Book {
    /// Those that have a name, and those that were used by their address and never removed.
    pub fn workers_in_use(&self) -> BTreeSet<Address> {
        let unnamed = self.workers().filter(|(_, it)| !it.is_removed && it.is_granted());
        unnamed.map(|(address, _)| address).chain(self.names().values().copied()).collect()
    }

    /// The fleet whose roster the worker followed when it last gave this user a grant.
    pub fn fleet_of(&self, worker: Address) -> Option<Address> {
        self.worker(worker)?.card.as_ref()?.fleet
    }

    /// The workers that may have consumed a key which this task is to get. They may give the task
    /// different names, and may differ on whether it needs a key. What is saved of a worker's grant or
    /// fleet may be old, so that is left to a glance.
    fn to_ask(&self, worker: Address, task: &str, is_reagent: bool) -> Vec<Address> {
        let fleet = self.fleet_of(worker);
        let may_have_it = |pinned: &Pinned| {
            // A fleet may have a thousand machines that run no reagents.
            let is_bystander = pinned.is_in(fleet) && !pinned.shows_reagents();
            !is_bystander && (is_reagent || pinned.requires_key(task))
        };
        let others = self.workers_in_use().into_iter().filter(|other| *other != worker);
        others.filter(|other| self.worker(*other).is_some_and(may_have_it)).collect()
    }

    /// Whether that worker has signed that no job of its own has consumed the key, or will, and no
    /// replacement from another home can take that back.
    fn never_will(&self, other: Address, key: &str) -> bool {
        let is_freed = |it: &Entry| {
            it.never_started()
                && it.key_scope() == Some(KeyScope::Worker)
                && (it.has_moved || !self.takes_replacements(other))
        };
        self.keyed(other, key).any(|(_, it)| is_freed(it))
    }
}

impl Pinned {
    /// As of when this home last reached it.
    fn shows_reagents(&self) -> bool {
        // Its keys stay spent after its owner has taken the task out.
        let has_list = self.card.as_ref().is_some_and(|card| card.list_key.is_some());
        has_list || self.tasks.iter().any(|it| it.require_key)
    }

    fn is_granted(&self) -> bool {
        self.card.as_ref().is_some_and(|card| card.grant.is_some())
    }

    fn is_in(&self, fleet: Option<Address>) -> bool {
        fleet.is_some() && self.card.as_ref().is_some_and(|card| card.fleet == fleet)
    }

    /// Whether it has reagents for this user, and this fleet does not keep keys from it.
    fn is_rival_of(&self, fleet: Option<Address>) -> bool {
        self.is_granted() && self.shows_reagents() && !self.is_in(fleet)
    }
}

impl Inquiries {
    pub fn gate<'a>(&'a mut self, book: &'a Book, now: Now) -> Gate<'a> {
        Gate { inquiries: self, book, now, others: None }
    }

    pub fn holds(&self, job: JobId) -> bool {
        self.held.contains_key(&job)
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.rounds.values().map(Round::timeout).chain(self.retry_at).min()
    }

    fn standing(
        &self,
        book: &Book,
        (worker, others): (Address, &[Address]),
        key: &str,
        now: Now,
    ) -> Standing {
        let at = |&other: &Address| {
            let found = self.findings.get(&(worker, other)).and_then(|keys| keys.get(key));
            match found.filter(|(_, then)| is_fresh(*then, now)).map(|(finding, _)| finding) {
                Some(Finding::Free) => Standing::Free,
                None => Standing::Unasked,
                Some(Finding::Taken) => Standing::Taken(other),
                Some(_) if book.never_will(other, key) => Standing::Free,
                Some(Finding::Listed) => Standing::Taken(other),
                Some(Finding::Unanswered) => Standing::Unanswered(other),
            }
        };
        others.iter().map(at).max().unwrap_or(Standing::Free)
    }
}

impl Gate<'_> {
    pub fn passage(&mut self, job: JobId) -> Passage {
        let Self { inquiries, book, now, others } = self;
        let entry = book.job(job);
        if let Some(entry) = entry.filter(|it| book.is_misdated(it, *now) != Some(false)) {
            inquiries.unchecked.entry(entry.worker).or_default().insert(job);
            return Passage::Watch;
        }
        let keyed = entry.and_then(|it| Some((it, it.key.as_deref()?, it.task()?)));
        let standing = match keyed.filter(|(it, ..)| it.may_repeat() && !it.again) {
            _ if let Some(cancel) = entry.and_then(|it| book.cancel_ahead_of(it)) => {
                Standing::Behind(cancel)
            }
            Some((entry, key, task)) => {
                let kind = (task, book.is_reagent(entry));
                others.take_if(|(last, _)| *last != kind);
                let new = || (kind, book.to_ask(entry.worker, task, kind.1));
                let others = &others.get_or_insert_with(new).1;
                inquiries.standing(book, (entry.worker, others), key, *now)
            }
            None => Standing::Free,
        };
        if standing != Standing::Free || inquiries.holds(job) {
            inquiries.noted.push((job, standing));
        }
        match standing {
            Standing::Free => Passage::Send,
            Standing::Unasked => Passage::Wait,
            Standing::Taken(_) | Standing::Unanswered(_) | Standing::Behind(_) => Passage::Watch,
        }
    }
}

impl Core {
    /// Whether another worker must be asked before a key goes to this task.
    pub fn must_inquire(&self, worker: Address, task: &str) -> bool {
        !self.others_for(worker, task).is_empty()
    }

    /// Asks about these keys all at once, ahead of their [plan](Core::plan), which then refuses any that
    /// is not known to be free. Without it, a request is saved, and is asked about when it is to leave.
    pub fn inquire(
        &mut self,
        worker: Address,
        task: &str,
        keys: BTreeSet<String>,
        now: Now,
    ) -> Option<Inquiry> {
        let others = self.others_for(worker, task);
        let is_needed = self.link_is_up && !others.is_empty() && !keys.is_empty();
        is_needed.then(|| self.begin_round((worker, others), keys, Vec::new(), now))
    }

    /// [`Core::searches_ended`] changes when that is over.
    pub fn is_inquiring(&self, inquiry: Inquiry) -> bool {
        self.inquiries.rounds.contains_key(&inquiry)
    }

    /// A key that nobody has just been asked about passes here, and meets the gate later.
    pub(super) fn check_inquiry(&self, request: &Request, now: Now) -> Result<(), PlanError> {
        let keyed = request.task().zip(request.key.as_ref());
        let Some((task, key)) = keyed.filter(|_| !self.inquiries.findings.is_empty()) else {
            return Ok(());
        };
        let others = self.others_for(request.worker, task);
        match self.inquiries.standing(&self.book, (request.worker, &others), key, now) {
            Standing::Free | Standing::Unasked | Standing::Behind(_) => Ok(()),
            Standing::Unanswered(other) => Err(PlanError::Unanswered(self.book.name_of(other))),
            Standing::Taken(other) => {
                Err(PlanError::Taken { worker: self.book.name_of(other), key: key.clone() })
            }
        }
    }

    /// Acts on what the gate has found. Returns whether there may be more to send.
    pub(super) fn tend_held(&mut self, now: Now) -> bool {
        let noted = mem::take(&mut self.inquiries.noted);
        let (has_news, mut unasked) = (!noted.is_empty(), BTreeMap::<_, Vec<_>>::new());
        for (job, standing) in noted {
            match standing {
                Standing::Free => self.end_hold(job),
                Standing::Taken(other) => {
                    self.end_hold(job);
                    self.withhold(job, Objection::Taken(self.book.name_of(other)));
                }
                Standing::Unanswered(other) => self.hold_for(job, other, now),
                Standing::Behind(cancel) => {
                    self.track(cancel);
                    self.hold(
                        job,
                        "the worker to answer your earlier cancel of this key".into(),
                        now,
                    );
                }
                Standing::Unasked => {
                    if self.inquiries.held.insert(job, true) != Some(true)
                        && let Some(entry) = self.book.job(job)
                        && let Some(task) = entry.task()
                    {
                        let kind = (entry.worker, task.to_owned(), self.book.is_reagent(entry));
                        unasked.entry(kind).or_default().push(job);
                    }
                }
            }
        }
        for ((worker, task, is_reagent), jobs) in unasked {
            let keys = jobs.iter().filter_map(|job| self.book.job(*job)?.key.clone()).collect();
            let others = self.book.to_ask(worker, &task, is_reagent);
            self.begin_round((worker, others), keys, jobs, now);
        }
        has_news
    }

    pub(super) fn advance_inquiries(&mut self, now: Now) {
        self.advance_rounds(now);
        if self.inquiries.retry_at.take_if(|at| *at <= now.tick).is_some() {
            let resting = self.inquiries.held.iter().filter(|(_, is_asked)| !**is_asked);
            self.bring_up(resting.map(|(job, _)| *job).collect());
        }
    }

    fn others_for(&self, worker: Address, task: &str) -> Vec<Address> {
        self.book.to_ask(worker, task, self.book.requires_key(worker, task))
    }

    /// Has the gate judge these requests again.
    pub(super) fn bring_up(&mut self, jobs: Vec<JobId>) {
        for job in jobs {
            let Some(entry) = self.book.job(job).filter(|it| it.may_repeat()) else {
                self.inquiries.held.remove(&job);
                continue;
            };
            self.inquiries.held.entry(job).and_modify(|is_asked| *is_asked = false);
            if let Some(peer) = self.peers.get_mut(&entry.worker) {
                peer.ask_again([job], &self.book);
                peer.leaving.bring_up(job, entry);
                self.active.insert(entry.worker);
            }
        }
    }

    /// The request is saved, and may have been sent, so it waits where a new one would be refused.
    fn hold_for(&mut self, job: JobId, other: Address, now: Now) {
        let name = self.book.name_of(other);
        let why = format!(
            "worker {name}, or its mirrors, to say whether it has used this key. Switch it on, or run \
             `sealrun remove {name}` if it is gone for good"
        );
        self.hold(job, why, now);
    }

    /// The gate will judge it again in a while.
    pub(super) fn hold(&mut self, job: JobId, why: String, now: Now) {
        self.inquiries.held.entry(job).or_insert(false);
        self.inquiries.retry_at.get_or_insert(now.tick + FRESH);
        self.book
            .job_mut(job)
            .into_iter()
            .for_each(|it| it.waiting = Some(Delay::Obstacle(why.clone())));
        self.events.push_back(Event::Changed(job));
    }

    fn end_hold(&mut self, job: JobId) {
        self.inquiries.held.remove(&job);
        let Some(entry) = self.book.job_mut(job) else { return };
        entry.waiting = None;
        if let Some(peer) = self.peers.get_mut(&entry.worker) {
            peer.leaving.bring_up(job, entry);
            self.active.insert(entry.worker);
        }
    }
}

/// The two clocks part when the machine sleeps.
fn is_fresh(then: Now, now: Now) -> bool {
    let on_the_wall = Duration::from_millis(now.wall_ms.abs_diff(then.wall_ms));
    now.tick.saturating_sub(then.tick).max(on_the_wall) < FRESH
}
