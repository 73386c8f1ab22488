//! Requests and cancels that users left on the mirrors while the worker was off.
//!
//! The worker stands in for the absent client: it repeats each wish until that is decided, and has
//! the mirrors drop an item once all its answers are committed. After a crash the items are simply
//! read again. Only a cancel that waits for a fleet's coordinator is also kept in the journal.

use super::{
    Result, Worker,
    admission::made_ms,
    commits::Step,
    lookup::Spent,
    sessions::{Caller, NO_SESSION},
};
use crate::state::{
    claims::{self, LeftCancel},
    filings::Note,
    record::Record,
};
use sealrun_protocol::{
    Address, Hash, JobId, KeyProof,
    cancel_set::Reach,
    codec,
    coordinator::Family,
    job::{Action, Request, Statement, Verdict, VerifiedRequest},
    left::{Item, Wish},
    limits::MAX_LIFETIME_MS,
    mailbox::MailboxKey,
    signed::{Signed, Verifier},
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

/// Each takes a lookup and a record, while the sockets wait.
const WISHES_PER_STEP: usize = 256;

#[derive(Default)]
pub struct Left {
    items: BTreeMap<Hash, Open>,
    /// Cancels that have not been tried yet. No job starts until they have.
    cancels: VecDeque<Undecided>,
    /// Those that were tried and have no record yet, as when their key must first be claimed.
    unrecorded: Vec<Undecided>,
    /// How many keys were spent when those were last looked at.
    keys_spent: usize,
    /// Cancels by key that have expired, or whose keys somebody else or an ended job has, cannot spend
    /// them. They are answered after their user's left requests for that key, and cancel those. So it
    /// is with a cancel by ID whose job has no record.
    deferred: Vec<Undecided>,
    /// Those that have found their keys taken, and have yet to join them.
    beaten: BTreeSet<JobId>,
    due: VecDeque<Undecided>,
    /// Until the next recheck.
    waiting: Vec<Undecided>,
    /// Of users whose grants have run out, until the roster says whether they were renewed.
    lapsed: Vec<Undecided>,
    /// The wish that is being tried has had an answer that needs no record.
    pub is_declared: bool,
}

struct Open {
    user: KeyProof,
    mailbox: MailboxKey,
    undecided: usize,
    cancels: BTreeSet<JobId>,
    /// The mirrors have dropped it by then.
    until: Duration,
}

struct Undecided {
    item: Hash,
    job: JobId,
    wish: Wish,
    /// The user and the key of a request.
    key: Option<(Address, Family)>,
    /// Of a cancel.
    reach: Reach,
}

/// What some cancels may be meant for.
struct Targets {
    jobs: BTreeSet<JobId>,
    /// Of any user, since a cancel by key can spend that for everyone.
    keys: BTreeSet<Family>,
}

impl Targets {
    fn of(cancels: &[Undecided]) -> Self {
        let keys = cancels.iter().filter_map(|it| Some(it.key?.1)).collect();
        Self { jobs: cancels.iter().map(|it| it.job).collect(), keys }
    }

    fn include(&self, it: &Undecided) -> bool {
        self.jobs.contains(&it.job) || it.key.is_some_and(|(_, key)| self.keys.contains(&key))
    }
}

impl Left {
    pub fn recheck(&mut self) {
        self.cancels.extend(self.unrecorded.drain(..));
        if self.due.is_empty() {
            self.due = mem::take(&mut self.waiting).into();
        }
    }

    /// Its user was told that the worker will read it, so it counts even if the card that it was
    /// made under is out of date: in a later epoch, and under a later grant.
    pub fn is_cancel_by_key(&self, job: JobId, request: &Request) -> bool {
        request.action == Action::CancelKey
            && self.items.values().any(|it| it.cancels.contains(&job))
    }

    /// It counts for a request however that comes, since a client may send one that it has also left.
    pub fn has_deferred_cancel_for(&self, job: JobId, request: &Request) -> bool {
        let key = || request.key.as_ref().map(|key| (request.user, Family::of(key)));
        self.deferred.iter().any(|it| match it.key {
            Some(_) => it.key == key(),
            None => it.job == job && self.items[&it.item].user.address() == request.user,
        })
    }

    fn push(&mut self, undecided: Undecided) {
        match undecided.wish {
            Wish::Cancel(_) | Wish::CancelId(_) | Wish::Extends(..) => {
                self.cancels.push_back(undecided)
            }
            Wish::CancelSet(_) | Wish::CancelQueued(_) | Wish::CancelQueuedId(_) => {
                self.cancels.push_front(undecided)
            }
            Wish::Announce(..) | Wish::Submit(_) => self.due.push_back(undecided),
        }
    }

    /// The users and keys of the requests to run that are undecided.
    fn keys_asked(&self) -> impl Iterator<Item = (Address, Family)> {
        let all = self.due.iter().chain(&self.waiting);
        all.filter(|it| matches!(it.wish, Wish::Submit(_))).filter_map(|it| it.key)
    }

    /// The keys of all the requests that may yet be accepted.
    pub fn undecided_keys(&self) -> impl Iterator<Item = Family> {
        let all = self.due.iter().chain(&self.waiting).chain(&self.lapsed);
        all.filter(|it| matches!(it.wish, Wish::Submit(_))).filter_map(|it| Some(it.key?.1))
    }

    /// Whether a request with this ID is undecided.
    pub fn may_bring(&self, job: JobId) -> bool {
        self.due.iter().chain(&self.waiting).chain(&self.lapsed).any(|it| it.job == job)
    }

    pub fn needs_rechecks(&self) -> bool {
        !self.items.is_empty()
    }
}

impl<D: Disk> Worker<D> {
    pub(super) fn advance_left(&mut self) -> Result {
        self.journal.take_left().into_iter().for_each(|item| self.open_left(&item));
        self.open_kept_cancels()?;
        if !self.is_roster_stale() {
            mem::take(&mut self.left.lapsed).into_iter().for_each(|it| self.left.push(it));
        }
        let Left { cancels, unrecorded, keys_spent, beaten, deferred, .. } = &mut self.left;
        // A job that was just accepted may have the key of one, and must not start ahead of it.
        let has_new_key = mem::replace(keys_spent, self.state.keys.len()) != *keys_spent;
        let is_due = |it: &mut Undecided| {
            has_new_key || beaten.contains(&it.job) || self.state.jobs.contains_key(&it.job)
        };
        cancels.extend(unrecorded.extract_if(.., is_due));
        let is_known = |it: &mut Undecided| {
            matches!(it.wish, Wish::CancelId(_)) && self.state.jobs.contains_key(&it.job)
        };
        cancels.extend(deferred.extract_if(.., is_known));
        let mut targets = None;
        for _ in 0..WISHES_PER_STEP {
            let next = match self.left_can_go_on() {
                true => self.left.cancels.pop_front().or_else(|| self.left.due.pop_front()),
                false => None,
            };
            let Some(mut undecided) = next else { break };
            // Every cancel has been tried by now, so no request overtakes its own.
            if matches!(undecided.wish, Wish::Announce(..) | Wish::Submit(_))
                && targets
                    .get_or_insert_with(|| Targets::of(&self.left.unrecorded))
                    .include(&undecided)
            {
                self.left.waiting.push(undecided);
                continue;
            }
            self.update_grants()?;
            if self.has_lapsed(self.left.items[&undecided.item].user.address()) {
                self.left.lapsed.push(undecided);
                continue;
            }
            if let Wish::Extends(job, first) = undecided.wish
                && self.is_cancelled_by_fleet(first)
            {
                undecided.wish = Wish::CancelId(job);
            }
            match self.cannot_spend(&undecided)? {
                true => self.left.deferred.push(undecided),
                false => self.try_wish(undecided)?,
            }
        }
        if !self.left.deferred.is_empty() && self.has_obeyed_left_cancels(0) && self.can_record() {
            let asked = BTreeSet::from_iter(self.left.keys_asked());
            let open = self.left.due.iter().chain(&self.left.waiting);
            let open = BTreeSet::from_iter(
                open.filter(|it| matches!(it.wish, Wish::Submit(_))).map(|it| it.job),
            );
            let is_due = |it: &mut Undecided| match it.key {
                Some(key) => !asked.contains(&key),
                None => !open.contains(&it.job),
            };
            let due = Vec::from_iter(self.left.deferred.extract_if(.., is_due));
            due.into_iter().try_for_each(|undecided| self.try_wish(undecided))?;
        }
        self.keep_parked_cancels()?;
        // A change of members may be what gives the mirrors room again, but never this disk.
        let needs_a_move = !self.journal.has_room()
            && self.journal.has_room_on_disk()
            && (self.left.cancels.is_empty() || self.commits.is_backed_up());
        let is_done = self.has_recorded_left_cancels() || needs_a_move;
        if self.journal.is_left_unrecorded() && is_done {
            self.append_batch()?;
            self.journal.note_left_recorded();
        }
        Ok(())
    }

    /// A request waits until every cancel has been read.
    pub(super) fn left_can_go_on(&self) -> bool {
        let may_submit = || self.journal.has_read_left(0) && self.can_record();
        (!self.left.cancels.is_empty() || !self.left.due.is_empty() && may_submit())
            && self.can_record_a_cancel()
            && !self.awaits_roster()
    }

    /// It may use the room that mirrors keep for ending jobs.
    fn can_record_a_cancel(&self) -> bool {
        self.journal.has_room_on_disk() && !self.commits.is_backed_up()
    }

    /// At least all that were left before the mirrors got that entry.
    pub(super) fn has_obeyed_left_cancels(&self, entry: u64) -> bool {
        let Left { cancels, lapsed, .. } = &self.left;
        cancels.is_empty() && lapsed.is_empty() && self.journal.has_read_left(entry)
    }

    /// Whether a request whose key somebody else has must wait, as a left cancel by that key does.
    /// Its user may have left other work under it.
    pub(super) fn defers_cancel(&mut self, job: JobId, request: &Request) -> bool {
        if !self.left.is_cancel_by_key(job, request) {
            // Its copy on the mirrors may have yet to be read.
            let is_unread = self.journal.has_left_to_take() || !self.journal.has_read_left(0);
            return request.action == Action::CancelKey && is_unread;
        }
        let key = request.key.as_ref().map(|key| (request.user, Family::of(key)));
        let is_asked = self.left.keys_asked().any(|it| Some(it) == key);
        let defers = is_asked || !self.journal.has_read_left(0);
        if defers && !self.left.deferred.iter().any(|it| it.job == job) {
            self.left.beaten.insert(job);
        }
        defers
    }

    fn has_recorded_left_cancels(&self) -> bool {
        let Left { cancels, lapsed, unrecorded, .. } = &self.left;
        let is_kept = |it: &Undecided| self.state.claims.left_cancels.contains_key(&it.job);
        cancels.is_empty() && lapsed.is_empty() && unrecorded.iter().all(is_kept)
    }

    /// The members could otherwise not change for as long as the coordinator is off.
    fn keep_parked_cancels(&mut self) -> Result {
        for at in 0..self.left.unrecorded.len() {
            if let Undecided { item, job, wish: Wish::Cancel(request), .. } =
                &self.left.unrecorded[at]
                && !self.state.claims.left_cancels.contains_key(job)
                && self.is_parked_for_long(*job)
                && self.can_record_a_cancel()
            {
                let Open { user, mailbox, .. } = self.left.items[item];
                let cancel = LeftCancel { user, mailbox, request: request.clone() };
                self.record(Record::Claims(claims::Record::LeftCancel(*job, Some(cancel.into()))))?;
            }
        }
        Ok(())
    }

    /// Each counts as one more item, under its job's ID.
    fn open_kept_cancels(&mut self) -> Result {
        let kept = self.state.claims.left_cancels.iter().map(|(job, it)| (Hash(job.0), it));
        let unopened = kept.filter(|(id, _)| !self.left.items.contains_key(id));
        for (id, cancel) in Vec::from_iter(unopened.map(|(id, it)| (id, it.clone()))) {
            let LeftCancel { user, mailbox, request } = *cancel;
            if !self.open_wishes(id, user, mailbox, [Wish::Cancel(request)]) {
                self.close_left(id)?;
            }
        }
        Ok(())
    }

    fn close_left(&mut self, id: Hash) -> Result {
        self.left.items.remove(&id);
        if self.state.claims.left_cancels.contains_key(&JobId(id.0)) {
            return self.record(Record::Claims(claims::Record::LeftCancel(JobId(id.0), None)));
        }
        self.after_commit(Step::DropLeft(id));
        Ok(())
    }

    fn open_left(&mut self, item: &Item) {
        let (id, user) = (item.id(), item.user);
        if self.left.items.contains_key(&id) {
            return;
        }
        let letter = self.state.has_had_grant(user.address()).then(|| item.open(&self.identity));
        if !letter.flatten().is_some_and(|it| self.open_wishes(id, user, it.mailbox, it.wishes)) {
            self.journal.drop_left(id);
        }
    }

    /// Returns whether there is anything to decide.
    fn open_wishes(
        &mut self,
        id: Hash,
        user: KeyProof,
        mailbox: MailboxKey,
        wishes: impl IntoIterator<Item = Wish>,
    ) -> bool {
        let (mut verifier, mut undecided, mut cancels) = (Verifier::new(user), 0, BTreeSet::new());
        for wish in wishes {
            let (wish, reach) = match wish {
                Wish::CancelQueued(signed) => (Wish::Cancel(signed), Reach::Queued),
                Wish::CancelQueuedId(job) => (Wish::CancelId(job), Reach::Queued),
                wish => (wish, Reach::Running),
            };
            let (job, key) = match &wish {
                Wish::CancelSet(part) => (JobId(part.id.set.0), None),
                Wish::Announce(job, _)
                | Wish::CancelId(job)
                | Wish::CancelQueuedId(job)
                | Wish::Extends(job, _) => (*job, None),
                Wish::Submit(signed) | Wish::Cancel(signed) | Wish::CancelQueued(signed) => {
                    let request = Request::verify(signed, &mut verifier, self.identity.address());
                    // Only a fenced copy can lack a genuine grant, and no mirror obeys that one.
                    let is_granted = |it: &VerifiedRequest| {
                        let is_by_key =
                            matches!(wish, Wish::Cancel(_)) && it.action == Action::CancelKey;
                        let present = self.state.grant_of(it.user).filter(|_| is_by_key);
                        let grant = present.or(self.state.grants.get(&it.grant));
                        grant.is_some_and(|grant| grant.address == it.user)
                    };
                    let Some(request) = request.ok().filter(is_granted) else { continue };
                    let key = request.key.as_ref().map(|key| (request.user, Family::of(key)));
                    (request.job(), key)
                }
            };
            cancels.extend(matches!(wish, Wish::Cancel(_)).then_some(job));
            self.left.push(Undecided { item: id, job, wish, key, reach });
            undecided += 1;
        }
        if undecided == 0 {
            return false;
        }
        let until = self.now.tick + 2 * Duration::from_millis(MAX_LIFETIME_MS);
        self.left.items.insert(id, Open { user, mailbox, undecided, cancels, until });
        true
    }

    /// Whether it is a cancel that can spend no key, and has no job to cancel yet.
    fn cannot_spend(&mut self, it: &Undecided) -> Result<bool> {
        let Wish::Cancel(signed) = &it.wish else {
            return Ok(
                matches!(it.wish, Wish::CancelId(_)) && !self.state.jobs.contains_key(&it.job)
            );
        };
        let Some(Request { action, key, user, deadline_ms, .. }) = understood(signed)? else {
            return Ok(false);
        };
        let is_expired = action == Action::CancelKey && self.state.has_passed(deadline_ms);
        // Every copy joins the first, since no request is tried while one is still unrecorded.
        let is_beaten = self.left.beaten.remove(&it.job)
            || self.left.deferred.iter().any(|first| first.job == it.job);
        // A mirror that was away may bring back one that has had its answer.
        let is_new =
            !self.state.jobs.contains_key(&it.job) && !self.may_have_dropped(it.job, deadline_ms);
        let is_by_key = action == Action::CancelKey;
        let grant =
            self.state.grant_of(user).filter(|_| is_new && (is_by_key || is_beaten)).cloned();
        let Some((grant, key)) = grant.zip(key) else { return Ok(false) };
        Ok(match self.spent(&grant, &key, None, None)? {
            // A left request may replace a job that is over.
            Some(Spent::Own(used)) => is_by_key && self.scheduler.get(&used.job).is_none(),
            _ => is_expired || is_beaten,
        })
    }

    /// A copy of a cancel by key may have come through the relay first, and been refused as expired.
    /// The refusal left the key free, so a job that was accepted after it is spared. Once the answer
    /// may have been dropped, so is any job from after the cancel was made.
    fn cancel_despite_refusal(&mut self, cancel: JobId, signed: &Signed) -> Result {
        let Some(Request { action, key, user, deadline_ms, .. }) = understood(signed)? else {
            return Ok(());
        };
        let Some(key) = key.filter(|_| action == Action::CancelKey) else { return Ok(()) };
        let refused_ms = match self.state.jobs.get(&cancel).filter(|it| it.phase.is_final()) {
            Some(&known) => {
                let Statement { verdict, time_ms, .. } = self.last_verdict(cancel, known)?;
                matches!(verdict, Verdict::Refused(..)).then_some(time_ms)
            }
            None => self.may_have_dropped(cancel, deadline_ms).then(|| made_ms(deadline_ms)),
        };
        if let Some(refused_ms) = refused_ms
            && let Some(grant) = self.state.grant_of(user).cloned()
            && let Some(Spent::Own(used)) = self.spent(&grant, &key, None, None)?
            && let Some(&job) = self.state.jobs.get(&used.job).filter(|_| used.expired.is_none())
            && let accepted_ms = self.accepted(used.job, job)?.time_ms()?
            && self.state.clock.past_skips(accepted_ms) <= self.state.clock.past_skips(refused_ms)
            && !self.may_mean_another(&codec::decode(&signed.body)?, used.job)?
        {
            self.cancel(used.job, "cancelled by its user")?;
        }
        Ok(())
    }

    /// A key that has since been rotated or replaced cancels nothing, since a thief may have it. But
    /// its user may have been told that the cancel is left, so the job waits for their word.
    fn hold_for_former_key(&mut self, user: Address, job: JobId, wish: &Wish) -> Result {
        let request = match wish {
            _ if self.state.grant_of(user).is_some() => return Ok(()),
            Wish::Announce(..) | Wish::Submit(_) | Wish::Extends(..) => return Ok(()),
            // Each member's own cancel is left before its user is told of any.
            Wish::CancelSet(_) => return Ok(()),
            Wish::Cancel(signed) | Wish::CancelQueued(signed) => understood(signed)?,
            Wish::CancelId(_) | Wish::CancelQueuedId(_) => None,
        };
        let own = self.state.grants.values().filter(|it| it.address == user);
        for grant in Vec::from_iter(own.cloned()) {
            let mut target = self.original(job)?;
            if let Some(request) =
                request.as_ref().filter(|_| self.scheduler.get(&target).is_none())
            {
                let spent = request.key.as_ref().map(|key| self.spent(&grant, key, None, None));
                let is_kept = |it: &Spent| !matches!(it, Spent::Own(it) if request.replaced() == Some(it.job));
                match spent.transpose()?.flatten().filter(is_kept) {
                    Some(Spent::Own(used)) => target = used.job,
                    // One that has had its answer touches no later request.
                    None if !self.state.jobs.contains_key(&job) => {
                        self.hold_key(&grant, request)?
                    }
                    _ => {}
                }
            }
            self.hold_job(target, &grant)?;
        }
        Ok(())
    }

    fn try_wish(&mut self, undecided: Undecided) -> Result {
        let id = undecided.item;
        if !self.is_decided(&undecided)? && self.now.tick < self.left.items[&id].until {
            match undecided.wish {
                Wish::Cancel(_) if !self.state.jobs.contains_key(&undecided.job) => {
                    self.left.unrecorded.push(undecided);
                }
                _ => self.left.waiting.push(undecided),
            }
            return Ok(());
        }
        let open = self.left.items.get_mut(&id).expect("it has an undecided wish");
        open.undecided -= 1;
        if open.undecided == 0 {
            self.close_left(id)?;
        }
        Ok(())
    }

    /// Does what the user's own message would.
    fn is_decided(&mut self, Undecided { item, job, wish, reach, .. }: &Undecided) -> Result<bool> {
        let Open { user: key, mailbox, .. } = self.left.items[item];
        let caller = Caller { session: NO_SESSION, user: key.address() };
        let is_own = |worker: &Self| worker.state.job_of(caller.user, job).is_some();
        self.sessions.stand_in_for(key);
        self.left.is_declared = false;
        self.update_grants()?;
        if self.state.grant_of(caller.user).is_some()
            && !self.state.filings.keys.contains_key(&caller.user)
        {
            self.record(Record::Mailbox(Note::Key(caller.user, mailbox)))?;
            self.wake_keyless();
        }
        self.hold_for_former_key(caller.user, *job, wish)?;
        match wish {
            Wish::Announce(_, deadline_ms) if self.state.has_passed(*deadline_ms) => {
                return Ok(true);
            }
            Wish::Announce(..) => {}
            Wish::Submit(_) if self.state.jobs.contains_key(job) => {}
            Wish::Submit(signed) => {
                self.submit(caller, signed.clone(), false)?;
            }
            Wish::Cancel(signed) | Wish::CancelQueued(signed) => {
                self.with_reach(*reach, |worker| worker.cancel_despite_refusal(*job, signed))?;
                self.with_reach(*reach, |worker| worker.submit(caller, signed.clone(), true))?
            }
            Wish::CancelSet(part) => {
                return self.take_cancel_set(caller, part.clone()).map(|()| true);
            }
            Wish::CancelId(_) | Wish::CancelQueuedId(_) if is_own(self) => {
                self.with_reach(*reach, |worker| worker.cancel_known(caller, *job))?
            }
            Wish::CancelId(_) | Wish::CancelQueuedId(_) => return Ok(true),
            Wish::Extends(_, first) => {
                return self.note_extension(caller.user, *job, *first).map(|()| true);
            }
        }
        // A job that is being stored heeds a cancel only if that is stuck, so it is repeated.
        let is_cancel = matches!(wish, Wish::Cancel(_) | Wish::CancelId(_));
        let needs_deposit = match wish {
            Wish::Submit(_) => true,
            // An alias has no outcome of its own to deposit.
            Wish::Cancel(_) => self.original(*job)? != *job,
            _ => false,
        };
        if needs_deposit && self.owes_refusal(*job)? {
            return Ok(false);
        }
        let known = self.state.jobs.get(job);
        Ok(self.left.is_declared || known.is_some_and(|it| !is_cancel || it.phase.is_final()))
    }
}

/// `None` for a request with a condition that this release cannot check.
fn understood(signed: &Signed) -> Result<Option<Request>> {
    Ok(Some(codec::decode::<Request>(&signed.body)?).filter(|it| it.is_all_of(signed)))
}
