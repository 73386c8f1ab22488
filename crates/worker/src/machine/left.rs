//! Requests and cancels that users left on the mirrors while the worker was off.
//!
//! The worker stands in for the absent client: it repeats each wish until that is decided, and has
//! the mirrors drop an item once all its answers are committed. Nothing else about it is recorded,
//! so after a crash the items are simply read again.

use super::{
    Effect, Result, Worker,
    commits::Step,
    lookup::Spent,
    sessions::{Caller, NO_SESSION},
};
use crate::{
    blobs::Call,
    state::{filings::Note, record::Record},
};
use sealrun_protocol::{
    Address, BlobId, Hash, JobId, KeyProof,
    claims::Family,
    codec,
    job::{Action, Payload, Request, Statement, Verdict, VerifiedRequest},
    left::{Item, Wish, tray},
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
    /// Cancels by key that have expired, and so cannot spend their keys. They are answered last, and
    /// until then cancel each left request of their user for that key.
    expired: Vec<((Address, Family), Undecided)>,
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
    inputs: Option<BlobId>,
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

    fn push(&mut self, undecided: Undecided) {
        match undecided.wish {
            Wish::Cancel(_) | Wish::CancelId(_) => self.cancels.push_back(undecided),
            Wish::Announce(..) | Wish::Submit(_) => self.due.push_back(undecided),
        }
    }

    fn has_recorded_cancels(&self) -> bool {
        self.cancels.is_empty() && self.lapsed.is_empty() && self.unrecorded.is_empty()
    }

    pub fn needs_rechecks(&self) -> bool {
        !self.items.is_empty()
    }
}

impl<D: Disk> Worker<D> {
    pub(super) fn advance_left(&mut self) -> Result {
        self.journal.take_left().into_iter().for_each(|item| self.open_left(&item));
        if !self.is_roster_stale() {
            mem::take(&mut self.left.lapsed).into_iter().for_each(|it| self.left.push(it));
        }
        let Left { cancels, unrecorded, keys_spent, .. } = &mut self.left;
        // A job that was just accepted may have the key of one, and must not start ahead of it.
        let has_new_key = mem::replace(keys_spent, self.state.keys.len()) != *keys_spent;
        let is_due = |it: &mut Undecided| has_new_key || self.state.jobs.contains_key(&it.job);
        cancels.extend(unrecorded.extract_if(.., is_due));
        for _ in 0..WISHES_PER_STEP {
            let next = match self.left_can_go_on() {
                true => self.left.cancels.pop_front().or_else(|| self.left.due.pop_front()),
                false => None,
            };
            let Some(undecided) = next else { break };
            self.update_grants()?;
            if self.has_lapsed(self.left.items[&undecided.item].user.address()) {
                self.left.lapsed.push(undecided);
                continue;
            }
            match self.is_too_late_to_spend(&undecided)? {
                Some(key) => self.left.expired.push((key, undecided)),
                None => self.try_wish(undecided)?,
            }
        }
        let Left { due, waiting, .. } = &self.left;
        if due.is_empty()
            && waiting.is_empty()
            && self.has_obeyed_left_cancels(0)
            && self.can_record()
        {
            let mut expired = mem::take(&mut self.left.expired).into_iter();
            expired.try_for_each(|(_, undecided)| self.try_wish(undecided))?;
        }
        // A change of members may be what gives the journal room again.
        let is_done = self.left.has_recorded_cancels() || !self.can_record();
        if self.journal.is_left_unrecorded() && is_done {
            self.append_batch()?;
            self.journal.note_left_recorded();
        }
        Ok(())
    }

    /// A request waits for every cancel, so that none overtakes its own.
    pub(super) fn left_can_go_on(&self) -> bool {
        let may_submit = || self.left.unrecorded.is_empty() && self.journal.has_read_left(0);
        (!self.left.cancels.is_empty() || !self.left.due.is_empty() && may_submit())
            && self.can_record()
            && !self.awaits_roster()
    }

    /// At least all that were left before the mirrors got that entry.
    pub(super) fn has_obeyed_left_cancels(&self, entry: u64) -> bool {
        let Left { cancels, lapsed, .. } = &self.left;
        cancels.is_empty() && lapsed.is_empty() && self.journal.has_read_left(entry)
    }

    fn open_left(&mut self, item: &Item) {
        let (id, user) = (item.id(), item.user);
        if self.left.items.contains_key(&id) {
            return;
        }
        let letter = self.state.has_had_grant(user.address()).then(|| item.open(&self.identity));
        let Some(letter) = letter.flatten() else { return self.journal.drop_left(id) };
        let (mut verifier, mut undecided, mut cancels) = (Verifier::new(user), 0, BTreeSet::new());
        for wish in letter.wishes {
            let (job, inputs) = match &wish {
                Wish::Announce(job, _) | Wish::CancelId(job) => (*job, None),
                Wish::Submit(signed) | Wish::Cancel(signed) => {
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
                    let inputs = request.inputs.as_ref().and_then(Payload::blob);
                    (request.job(), inputs.map(|blob| blob.id))
                }
            };
            cancels.extend(matches!(wish, Wish::Cancel(_)).then_some(job));
            self.left.push(Undecided { item: id, job, wish, inputs });
            undecided += 1;
        }
        if undecided == 0 {
            return self.journal.drop_left(id);
        }
        let until = self.now.tick + 2 * Duration::from_millis(MAX_LIFETIME_MS);
        self.left
            .items
            .insert(id, Open { user, mailbox: letter.mailbox, undecided, cancels, until });
    }

    /// The user and the key of an expired cancel by key that has no job to cancel yet.
    fn is_too_late_to_spend(&mut self, it: &Undecided) -> Result<Option<(Address, Family)>> {
        let Wish::Cancel(signed) = &it.wish else { return Ok(None) };
        let Request { action, key, user, deadline_ms, .. } = codec::decode(&signed.body)?;
        let is_expired = action == Action::CancelKey && self.state.has_passed(deadline_ms);
        let grant = self.state.grant_of(user).filter(|_| is_expired).cloned();
        let Some((grant, key)) = grant.zip(key) else { return Ok(None) };
        Ok(self.spent(&grant, &key, None, None)?.is_none().then(|| (user, Family::of(&key))))
    }

    /// A copy of a cancel by key may have come through the relay first, and been refused as expired.
    /// The refusal left the key free, so a job that was accepted after it is spared.
    fn cancel_despite_refusal(&mut self, cancel: JobId, signed: &Signed) -> Result {
        let Request { action, key, user, .. } = codec::decode(&signed.body)?;
        if let Some(&known) = self.state.jobs.get(&cancel).filter(|it| it.phase.is_final())
            && let Some(key) = key.filter(|_| action == Action::CancelKey)
            && let Statement { verdict: Verdict::Refused(..), time_ms: refused_ms, .. } =
                self.last_verdict(cancel, known)?
            && let Some(grant) = self.state.grant_of(user).cloned()
            && let Some(Spent::Own(used)) = self.spent(&grant, &key, None, None)?
            && let Some(&job) = self.state.jobs.get(&used.job).filter(|_| used.expired.is_none())
            && let receipt = self.accepted(used.job, job)?.receipt
            && codec::decode::<Statement>(&receipt.body)?.time_ms <= refused_ms
        {
            self.cancel(used.job, "cancelled by its user")?;
        }
        Ok(())
    }

    fn has_expired_cancel(&self, signed: &Signed) -> Result<bool> {
        if self.left.expired.is_empty() {
            return Ok(false);
        }
        let Request { key, user, .. } = codec::decode(&signed.body)?;
        let key = key.map(|key| (user, Family::of(&key)));
        Ok(self.left.expired.iter().any(|(of, _)| Some(*of) == key))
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
            self.left.items.remove(&id);
            self.after_commit(Step::DropLeft(id));
        }
        Ok(())
    }

    /// Does what the user's own message would.
    fn is_decided(&mut self, Undecided { item, job, wish, inputs }: &Undecided) -> Result<bool> {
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
        match wish {
            Wish::Announce(_, deadline_ms) if self.state.has_passed(*deadline_ms) => {
                return Ok(true);
            }
            Wish::Announce(..) => {}
            Wish::Submit(_) if self.state.jobs.contains_key(job) => {}
            Wish::Submit(signed) => {
                self.submit(caller, signed.clone(), self.has_expired_cancel(signed)?)?;
                if let Some(blob) = inputs.filter(|_| self.uploads.get(*job).is_some()) {
                    let tray = tray(self.identity.address(), caller.user);
                    self.effects.push_back(Effect::Blobs(Call::Left(blob, tray)));
                }
            }
            Wish::Cancel(signed) => {
                self.cancel_despite_refusal(*job, signed)?;
                self.submit(caller, signed.clone(), true)?
            }
            Wish::CancelId(_) if is_own(self) => self.cancel_known(caller, *job)?,
            Wish::CancelId(_) => return Ok(true),
        }
        // A job that is being stored heeds a cancel only if that is stuck, so it is repeated.
        let is_cancel = matches!(wish, Wish::Cancel(_) | Wish::CancelId(_));
        if matches!(wish, Wish::Submit(_)) && self.owes_refusal(*job)? {
            return Ok(false);
        }
        let known = self.state.jobs.get(job);
        Ok(self.left.is_declared || known.is_some_and(|it| !is_cancel || it.phase.is_final()))
    }
}
