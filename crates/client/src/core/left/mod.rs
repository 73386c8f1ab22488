//! Leaves requests and cancels on the mirrors of a worker that is off.
//!
//! A request with large inputs takes three steps: it is announced, the inputs are stored, and then
//! it is left itself. The worker is asked all the while, and its answer ends the attempt.

mod items;
mod plan;
mod set;

use super::{
    Book, Core, Entry, Event, Fact, Hint, Record, inquiry::Passage, peer::Peer, sender::Sender,
};
use items::{Items, Members};
use sealrun_protocol::{
    Address, Epoch, GrantId, Hash, JobId, Now, Rng,
    blob::Shape,
    cancel_set::Reach,
    codec,
    handover::SetId,
    left::{COVER_BYTES_PER_BLOB, Cover, Item, Letter, Limit, MAX_BLOBS, SignedWord, Wish},
    limits::{BATCH_BYTES, MAX_ENTRY_PAYLOAD_BYTES, MAX_LIFETIME_MS},
    mailbox::MailboxKey,
    message::Wait,
    route::MirrorInfo,
};
use sealrun_transfer::replicator::Sessions;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const ITEM_BYTES: usize = 2 * BATCH_BYTES;
/// The rest of what a mirror takes is for keys, seals and signatures.
const LARGEST_ITEM_BYTES: usize = MAX_ENTRY_PAYLOAD_BYTES - 8192;
const ITEM_WISHES: usize = 256;
/// Only the answer to an item names the members, who may change during an upload.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(2);

/// A clock that goes back by less costs a left request only that much of its lifetime.
const TIME_ZONES_MS: u64 = 26 * 3600 * 1000;

/// Why a majority of the mirrors does not have a request or a cancel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NotLeft {
    /// None that answers has a policy of the worker.
    NoPolicy,
    NotListed,
    Full(Limit),
    /// It was left before, and they have no room for the copy that would confirm that.
    Unconfirmed,
    Expired,
    /// The saved card seems to be from days ahead, so its age is unknown.
    Misdated,
    /// The saved card is from before the worker's present epoch.
    OtherEpoch,
    /// Or from before the user's present grant.
    OtherGrant,
    /// The request could not be read from the home.
    Unreadable,
    /// It does not fit in one item beside the list of its inputs' segments.
    TooLarge,
}

/// The worker may have refused what was left, and the mirrors may have dropped or lost it. So a
/// command that leaves a job does not go by what is saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Standing {
    #[default]
    AsSaved,
    /// The user has asked to leave it, and the mirrors have not confirmed that.
    Asked,
    Confirmed,
}

/// What is being left for one worker.
#[derive(Default)]
pub(super) struct Leaving {
    /// The step that each job is at.
    steps: BTreeMap<JobId, Step>,
    /// Those whose step is in no item yet, in the order in which they were made.
    due: BTreeSet<(Step, u64, JobId)>,
    /// Those that have been taken from `due`, and wait for the home's other workers.
    held: BTreeSet<JobId>,
    items: Items,
    members: Members,
    pub inputs: Option<Box<Sender>>,
    /// The last one, and when an upload next repeats it.
    announcement: Option<(Box<Item>, Duration)>,
    /// The set in which each job's last upload ended.
    uploaded_in: BTreeMap<JobId, Option<SetId>>,
}

/// In the order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// A cancel waits for its set to be left.
    Set,
    Cancel,
    CancelQueued,
    Submit,
    Announce,
    Upload,
}

impl Step {
    fn cancels(self) -> bool {
        matches!(self, Self::Set | Self::Cancel | Self::CancelQueued)
    }

    fn to_cancel(entry: &Entry) -> Self {
        if entry.cancels.reach() == Some(Reach::Queued) { Self::CancelQueued } else { Self::Cancel }
    }
}

impl Leaving {
    pub fn is_idle(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn is_uploading(&self, job: JobId) -> bool {
        self.steps.get(&job) == Some(&Step::Upload)
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.items.timeout().or(self.announce_at())
    }

    fn announce_at(&self) -> Option<Duration> {
        let is_due = self.items.is_empty() && self.inputs.as_ref()?.is_uploading();
        self.announcement.as_ref().filter(|_| is_due).map(|(_, at)| *at)
    }

    fn repeat_announcement(&mut self, now: Duration) {
        if self.announce_at().is_some_and(|at| at <= now)
            && let Some((item, at)) = &mut self.announcement
        {
            *at = now + ANNOUNCE_EVERY;
            self.items.add(item, Step::Announce, Vec::new());
        }
    }

    /// Notes how a step has ended. A mirror that has left the set may take an input and drop it
    /// uncopied, or refuse it. So an upload's result stands only once an item has found the same set.
    fn must_start_again(&mut self, job: JobId, step: Step, is_ok: bool) -> bool {
        let set = self.members.set;
        match step {
            Step::Upload => self.uploaded_in.insert(job, set) != Some(set) && !is_ok,
            Step::Submit => is_ok && self.uploaded_in.get(&job).is_some_and(|it| *it != set),
            Step::Set | Step::Cancel | Step::CancelQueued | Step::Announce => false,
        }
    }

    fn begin(&mut self, job: JobId, entry: &Entry, step: Step) {
        let uploaded = self.uploaded_in.remove_entry(&job);
        self.end(job, entry);
        self.uploaded_in.extend(uploaded);
        self.steps.insert(job, step);
        self.due.extend((step != Step::Upload).then_some((step, entry.order, job)));
    }

    /// The worker has answered, or there is nothing more to do for another reason.
    pub fn end(&mut self, job: JobId, entry: &Entry) {
        let Some(step) = self.steps.remove(&job) else { return };
        self.due.remove(&(step, entry.order, job));
        self.held.remove(&job);
        self.uploaded_in.remove(&job);
        self.inputs.iter_mut().for_each(|inputs| inputs.stop(job));
        if self.steps.is_empty() {
            (self.items, self.inputs) = Default::default();
        }
    }

    /// Makes a held job's step due again.
    pub fn bring_up(&mut self, job: JobId, entry: &Entry) {
        let step = self.held.take(&job).and_then(|job| self.steps.get(&job));
        self.due.extend(step.map(|&step| (step, entry.order, job)));
    }

    /// A cancelled request must not reach a mirror later. Those that shared its item get a new one.
    fn withdraw(&mut self, cancelled: JobId, book: &Book) {
        for job in self.items.withdraw(cancelled) {
            let entry = book.job(job).filter(|_| self.steps.get(&job) == Some(&Step::Submit));
            self.due.extend(entry.map(|entry| (Step::Submit, entry.order, job)));
        }
    }

    /// The next item's wishes, all of one step, one epoch and one grant.
    fn pack(&mut self, book: &Book) -> Option<(Step, Vec<JobId>)> {
        let (step, mut jobs, mut bytes) = (self.due.first()?.0, Vec::new(), 0);
        let mut blobs = 0;
        while let Some(&(_, _, job)) = self.due.first().filter(|next| next.0 == step) {
            let entry = book.job(job).filter(|_| step != Step::Announce);
            let inputs = book.job(job).and_then(Entry::inputs).filter(|_| !step.cancels());
            blobs += inputs.map_or(0, |it| it.0.blob_ids().len());
            bytes += entry.map_or(0, Entry::saved_bytes);
            let terms = |job| book.job(job).and_then(Entry::terms);
            let is_full = bytes + blobs * COVER_BYTES_PER_BLOB > ITEM_BYTES
                || blobs > MAX_BLOBS
                || jobs.len() == ITEM_WISHES;
            if jobs.first().is_some_and(|&first| is_full || terms(first) != terms(job)) {
                break;
            }
            self.due.pop_first();
            jobs.push(job);
        }
        Some((step, jobs))
    }
}

impl Entry {
    /// Whether the worker has, or will find, all that this home wants of it.
    pub fn is_handed_over(&self) -> bool {
        !self.is_open()
            || if self.cancel {
                self.is_cancel_left()
            } else {
                self.is_left() || self.receipt.is_some()
            }
    }

    /// What its request took from the worker's card.
    fn terms(&self) -> Option<(Epoch, GrantId)> {
        self.request.as_ref().map(|(request, _)| (request.epoch, request.grant))
    }

    pub fn is_left(&self) -> bool {
        self.left && (self.cancel || self.leaving != Standing::Asked)
    }

    pub(super) fn is_left_again(&self) -> bool {
        self.left && self.leaving == Standing::Asked
    }

    pub fn is_cancel_left(&self) -> bool {
        self.cancel_left && self.leaving != Standing::Asked
    }
}

impl Core {
    /// Like [`Core::track`]. If the worker is off, this also leaves the request on its mirrors, until
    /// the job [is handed over](Entry::is_handed_over) or has a [`Entry::not_left`].
    pub fn leave(&mut self, job: JobId) {
        self.track(job);
        self.change_standing(job, Standing::AsSaved, Standing::Asked);
        self.book.answering(job).map(|(job, _)| job).inspect(|&job| self.begin_leaving(job));
    }

    /// The user has submitted or cancelled the job again, so the next [`Core::leave`] asks afresh.
    pub fn note_repeat(&mut self, job: JobId) {
        self.change_standing(job, Standing::Confirmed, Standing::AsSaved);
    }

    fn change_standing(&mut self, job: JobId, from: Standing, to: Standing) {
        let first = self.book.answering(job).filter(|(_, it)| it.leaving == from).map(|it| it.0);
        first.and_then(|job| self.book.job_mut(job)).into_iter().for_each(|it| it.leaving = to);
    }

    /// Whether something cannot be left for the worker because its mirrors are silent.
    pub fn lacks_mirrors(&self, worker: Address) -> bool {
        self.peers.get(&worker).is_some_and(|peer| {
            let awaits_time = self.inquiries.unchecked.contains_key(&worker) && peer.absent;
            peer.leaving.items.is_overdue() || awaits_time && !peer.leaving.is_idle()
        })
    }

    pub(super) fn begin_leaving(&mut self, job: JobId) {
        let Some(entry) = self.book.job_mut(job).filter(|it| !it.is_handed_over()) else { return };
        let Some(Peer { leaving, mailbox, cancel_set, .. }) = self.peers.get_mut(&entry.worker)
        else {
            return;
        };
        mailbox.note_asked(job);
        let step = match entry.inputs() {
            _ if cancel_set.holds_back(job, entry) => Step::Set,
            _ if entry.cancel => Step::to_cancel(entry),
            _ if entry.made_ms.is_none() => return,
            Some(_) => Step::Announce,
            None => Step::Submit,
        };
        if leaving.steps.get(&job).is_none_or(|&at| entry.cancel && at != step) {
            entry.not_left = None;
            leaving.begin(job, entry, step);
            self.active.insert(entry.worker);
            if step.cancels() {
                leaving.withdraw(job, &self.book);
            }
        }
    }

    pub(super) fn handle_word(&mut self, word: &SignedWord, now: Now) {
        let worker = word.word.worker;
        let Some(Peer { leaving, .. }) = self.peers.get_mut(&worker) else { return };
        if !leaving.is_idle() && leaving.members.learn(word) {
            leaving.items.note(word);
            let Leaving { inputs, members, .. } = leaving;
            inputs.iter_mut().for_each(|inputs| members.tell(inputs, now.tick));
            self.active.insert(worker);
        }
    }

    pub(super) fn leave_on_listed(&mut self, list: &[MirrorInfo]) {
        for (worker, peer) in self.peers.iter_mut().filter(|(_, it)| !it.leaving.is_idle()) {
            peer.leaving.members.add_listed(list);
            self.active.insert(*worker);
        }
    }

    pub(super) fn advance_leaving(&mut self, worker: Address, now: Now) -> Option<()> {
        let peer = self.peers.get_mut(&worker).filter(|peer| !peer.leaving.is_idle())?;
        let is_off = peer.absent || peer.is_silent(now.tick);
        let Leaving { items, members, inputs, .. } = &mut peer.leaving;
        let mut ended = items.take_ended(members);
        for (job, is_kept) in inputs.iter().flat_map(|inputs| inputs.ended()) {
            ended.push((
                job,
                Step::Upload,
                is_kept.then_some(()).ok_or(NotLeft::Full(Limit::Room)),
            ));
        }
        for (job, step, result) in ended {
            match step {
                Step::Set => self.end_part((worker, job), result, now),
                _ => self.end_step(job, step, result, now),
            };
        }
        if is_off && self.next_may_be_refused(worker) {
            self.advance_search(worker, now);
        }
        while (is_off || self.is_next_cancel_put_off(worker))
            && self.peers[&worker].leaving.items.has_room()
            && !(self.is_searching(worker) && self.next_may_be_refused(worker))
        {
            if self.peers[&worker].leaving.due.first().is_some_and(|due| due.0 == Step::Set) {
                let Some(()) = self.advance_set(worker, now) else { break };
                continue;
            }
            let leaving = &mut self.peers.get_mut(&worker)?.leaving;
            let Some((step, mut jobs)) = leaving.pack(&self.book) else { break };
            let mut gate = self.inquiries.gate(&self.book, now);
            leaving.held.extend(jobs.extract_if(.., |job| gate.passage(*job) != Passage::Send));
            self.seal_item(worker, step, jobs, now);
        }
        let leaving = &mut self.peers.get_mut(&worker)?.leaving;
        leaving.repeat_announcement(now.tick);
        let Leaving { items, members, .. } = leaving;
        members.add(self.book.mirrors_of(worker));
        items.send(members, || self.news.lets_pass(worker), &mut self.commands, now.tick);
        Some(())
    }

    /// A worker records nothing of a cancel that it answers with "not now", but a left request outlasts
    /// its restart. One from a key without a grant is not put off, but turned away.
    fn is_next_cancel_put_off(&self, worker: Address) -> bool {
        let next = self.peers[&worker].leaving.due.first().filter(|it| it.0.cancels());
        next.and_then(|it| self.book.job(it.2))
            .is_some_and(|it| matches!(it.hint, Some(Hint::NotNow(why)) if why != Wait::NoGrant))
    }

    /// Whether the next request to be left may have reached the worker, so that a deposit may say that
    /// the worker has turned it away.
    fn next_may_be_refused(&self, worker: Address) -> bool {
        self.peers[&worker].leaving.due.first().is_some_and(|&(step, _, job)| {
            !step.cancels()
                && self
                    .book
                    .job(job)
                    .is_some_and(|it| it.is_left_again() || it.made_ms < self.started_ms)
        })
    }

    fn seal_item(&mut self, worker: Address, step: Step, jobs: Vec<JobId>, now: Now) -> Option<()> {
        let cancels = step.cancels();
        let (lifetime_ms, blobs, epoch, grant) = Default::default();
        let keys = (!cancels).then(Vec::new);
        let mut cover = Cover { worker, lifetime_ms, blobs, cancels, epoch, grant, keys };
        let list_key = self.book.worker(worker).and_then(|it| it.card.as_ref()?.list_key);
        let (mut wishes, mut sealed) = (Vec::new(), Vec::new());
        for job in jobs {
            let entry = self.book.job(job)?;
            let own = entry.request.as_ref().filter(|_| entry.made_ms.is_some());
            let own = match own.filter(|_| entry.receipt.is_none()) {
                Some((request, held)) if let Some(signed) = held.if_readable() => {
                    Some((request, signed.into_owned()))
                }
                Some(_) => {
                    self.end_step(job, step, Err(NotLeft::Unreadable), now);
                    continue;
                }
                None => None,
            };
            let (wish, lifetime_ms) = match (step, own) {
                (Step::Cancel, Some((_, signed))) => (Wish::Cancel(signed), MAX_LIFETIME_MS),
                (Step::Cancel, None) => (Wish::CancelId(job), MAX_LIFETIME_MS),
                (Step::CancelQueued, Some((_, signed))) => {
                    (Wish::CancelQueued(signed), MAX_LIFETIME_MS)
                }
                (Step::CancelQueued, None) => (Wish::CancelQueuedId(job), MAX_LIFETIME_MS),
                (_, None) => continue,
                (_, Some((request, signed))) => (
                    match step {
                        Step::Announce => Wish::Announce(job, request.deadline_ms),
                        _ => Wish::Submit(signed),
                    },
                    self.book.local_ms(worker, request.deadline_ms).saturating_sub(now.wall_ms),
                ),
            };
            if !(1..=MAX_LIFETIME_MS + TIME_ZONES_MS).contains(&lifetime_ms) {
                let why = if lifetime_ms == 0 { NotLeft::Expired } else { NotLeft::Misdated };
                self.end_step(job, step, Err(why), now);
                continue;
            }
            let blobs =
                entry.inputs().filter(|_| !cancels).map_or_else(Vec::new, |it| it.0.blobs());
            if entry.saved_bytes() + blobs.len() * COVER_BYTES_PER_BLOB > LARGEST_ITEM_BYTES
                && !blobs.is_empty()
            {
                self.end_step(job, step, Err(NotLeft::TooLarge), now);
                continue;
            }
            cover
                .blobs
                .extend(blobs.iter().map(|blob| (blob.id, Shape { len: blob.len }.pieces())));
            let age_ms =
                entry.made_ms.filter(|_| !cancels).map(|ms| now.wall_ms.saturating_sub(ms));
            cover.lifetime_ms = cover.lifetime_ms.max(steady(lifetime_ms + age_ms.unwrap_or(0)));
            (cover.epoch, cover.grant) = entry.terms().filter(|_| !cancels).unzip();
            if let Some(key) = entry.key.as_ref().filter(|_| self.book.is_reagent(entry)) {
                let all = cover.keys.take().zip(list_key);
                cover.keys =
                    all.map(|(tags, list)| tags.into_iter().chain(list.tags(key)).collect());
            }
            if matches!(wish, Wish::Submit(_)) {
                wishes.extend(self.extended_by(entry).into_iter().map(|it| Wish::Extends(job, it)));
            }
            wishes.push(wish);
            sealed.push(job);
        }
        let item = self.make_item(cover, wishes, *sealed.first()?)?;
        let leaving = &mut self.peers.get_mut(&worker)?.leaving;
        leaving.items.add(&item, step, sealed);
        if step == Step::Announce {
            leaving.announcement = Some((item.into(), now.tick + ANNOUNCE_EVERY));
        }
        Some(())
    }

    /// The home notes the item under `job`.
    fn make_item(&mut self, cover: Cover, wishes: Vec<Wish>, job: JobId) -> Option<Item> {
        let worker = cover.worker;
        let keys = &self.book.worker(worker)?.keys;
        // A command that is repeated makes the same items, which the mirrors then keep and charge for
        // once. The seed covers all that is sealed, and the mailbox key makes it secret.
        let mailbox = MailboxKey::new(&self.identity, worker);
        let letter = Letter { user: self.identity.address(), mailbox, wishes };
        let seed = Hash::labelled("sealrun/1/letter/seed", &[&codec::encode(&letter)]);
        let item =
            Item::new(&self.identity, keys, cover, letter.wishes, &mut Rng::derived(seed)).ok()?;
        self.save(Record::Job(job, Fact::Item(item.id())));
        Some(item)
    }

    fn end_step(
        &mut self,
        job: JobId,
        step: Step,
        result: Result<(), NotLeft>,
        now: Now,
    ) -> Option<()> {
        let entry = self.book.job_mut(job)?;
        let Peer { leaving, uploads, .. } = self.peers.get_mut(&entry.worker)?;
        // A cancel or the worker's answer may have come meanwhile.
        (leaving.steps.get(&job) == Some(&step)).then_some(())?;
        if leaving.must_start_again(job, step, result.is_ok()) {
            leaving.begin(job, entry, Step::Announce);
            return Some(());
        }
        let fact = match (result, step) {
            (Ok(()), Step::Announce) => {
                leaving.begin(job, entry, Step::Upload);
                let Leaving { inputs, members, .. } = leaving;
                let inputs = inputs.get_or_insert_with(|| {
                    let mut sessions = Sessions::new(self.identity.clone(), self.rng.fork());
                    sessions.left_for = Some(entry.worker);
                    Sender::new(sessions).into()
                });
                members.tell(inputs, now.tick);
                inputs.set(job, entry.inputs()?.0.blobs(), now.tick);
                uploads.sender.iter_mut().for_each(|sender| sender.stop(job));
                return Some(());
            }
            (Ok(()), Step::Upload) => {
                leaving.begin(job, entry, Step::Submit);
                return Some(());
            }
            (Ok(()), Step::Submit) => Some(Fact::Left),
            (Ok(()), Step::Cancel) => Some(Fact::CancelLeft),
            (Ok(()), Step::CancelQueued) => Some(Fact::QueuedCancelLeft),
            (Ok(()), Step::Set) => {
                leaving.begin(job, entry, Step::to_cancel(entry));
                return Some(());
            }
            (Err(_), _) => None,
        };
        leaving.end(job, entry);
        entry.not_left = result.err().map(|why| match why {
            NotLeft::Full(_) if entry.left && !step.cancels() => NotLeft::Unconfirmed,
            why => why,
        });
        if fact.is_some() {
            entry.leaving = Standing::Confirmed;
        }
        fact.into_iter().for_each(|fact| self.save(Record::Job(job, fact)));
        self.events.push_back(Event::Changed(job));
        Some(())
    }

    /// This home's pending requests for the same key and work that expire sooner.
    fn extended_by(&self, entry: &Entry) -> BTreeSet<JobId> {
        let Some(((request, _), key)) = entry.request.as_ref().zip(entry.key.as_ref()) else {
            return BTreeSet::new();
        };
        let is_shorter = |it: &Entry| {
            it.is_open()
                && it.receipt.is_none()
                && it.request.as_ref().is_some_and(|(other, _)| {
                    other.deadline_ms < request.deadline_ms
                        && self.book.meaning(other) == self.book.meaning(request)
                })
        };
        self.book
            .keyed(entry.worker, key)
            .filter(|(_, it)| is_shorter(it))
            .map(|(job, _)| job)
            .collect()
    }
}

/// Rounds a lifetime up, so that it is the same whichever card it is worked out from.
fn steady(lifetime_ms: u64) -> u64 {
    (lifetime_ms + 30_000).next_multiple_of(60_000).min(MAX_LIFETIME_MS)
}

impl NotLeft {
    /// See [`crate::Error::code`].
    pub fn code(self) -> &'static str {
        match self {
            Self::NoPolicy | Self::OtherEpoch | Self::OtherGrant => "unreachable",
            Self::NotListed => "not_allowed",
            Self::Full(_) | Self::Unconfirmed => "left_quota",
            Self::Expired | Self::Misdated => "bad_ttl",
            Self::Unreadable => "bad_file",
            Self::TooLarge => "too_large",
        }
    }
}

impl std::fmt::Display for NotLeft {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (what, most) =
            match *self {
                Self::NotListed => return f.write_str("they do not list you as one of its users"),
                Self::NoPolicy => return f.write_str(
                    "none that answers knows its users, as when it has not run since an upgrade",
                ),
                Self::OtherEpoch => return f.write_str(
                    "the worker's journal has changed epoch since this machine last reached it, so \
                     it would not run this. Once the worker is on, repeat this job with --again. If it is \
                     a row of a sheet, give it a key if it has none, and run it in a sheet by itself",
                ),
                Self::OtherGrant => return f.write_str(
                    "your access was given anew since this machine last reached the worker, so it \
                     would refuse this. Once the worker is on, wait for that refusal, and repeat the command",
                ),
                Self::Unreadable => return f.write_str("this home's copy of it cannot be read"),
                Self::Unconfirmed => return f.write_str("they are too full to confirm that they still have it"),
                Self::Misdated => return f.write_str(
                    "this machine's clock has gone back by days since it last reached the worker, which \
                     may therefore call this expired. Repeat the command once the worker is on",
                ),
                Self::TooLarge => return f.write_str("its parameters are too long for inputs of this size; pass them as files"),
                Self::Expired => return f.write_str("its --ttl is over"),
                Self::Full(Limit::Room) => return f.write_str("they have too little room"),
                Self::Full(Limit::Account) => return f.write_str(
                    "the relay needs a token, and the worker has not run with one yet, so they take no \
                     large inputs for it. Repeat the command once the worker has been on",
                ),
                Self::Full(Limit::Requests(most)) => ("requests and small inputs", most),
                Self::Full(Limit::Inputs(most)) => ("large inputs", most),
            };
        write!(f, "that would pass the quota of {} MiB of {what} for this worker", most >> 20)
    }
}
