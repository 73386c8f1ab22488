//! All that a client knows: a pure function of the records that it has applied.

use super::{
    Entry, Fact, Given, Held, Hint, Record, Said,
    record::{filing_tags, likeness_tag, stem_tag, work_tag},
};
use sealrun_protocol::{
    Address, Hash, JobId, PublicKeys,
    cancel_set::Reach,
    codec,
    job::{KeyScope, Payload, Request, Statement, Verdict},
    job_key::{Case, alike, form},
    limits::RETENTION_MS,
    message::{Card, TaskInfo},
    signed::Signed,
};
use std::collections::{BTreeMap, BTreeSet};

/// With those of the card, they must fit among a download's sources.
const MAX_LISTED: usize = 8;

#[derive(Default)]
pub struct Book {
    workers: BTreeMap<Address, Pinned>,
    names: BTreeMap<String, Address>,
    /// See [`Record::NameDate`].
    pub(super) name_dates: BTreeMap<String, u64>,
    jobs: BTreeMap<JobId, Box<Entry>>,
    tagged: BTreeSet<(Hash, u64, JobId)>,
    /// Pairs of a job and a request that is its alias.
    aliases: BTreeSet<(JobId, JobId)>,
    next_order: u64,
    pub(super) boot_clock: Option<super::BootClock>,
}

#[derive(Clone, Debug)]
pub struct Pinned {
    pub keys: PublicKeys,
    pub card: Option<Card>,
    /// This machine's clock when the card came.
    pub seen_ms: u64,
    pub(super) boot: Option<super::Boot>,
    pub(super) reading: Option<super::clock::Reading>,
    /// A mirror has said so, which a card from before an upgrade cannot. It is not saved.
    pub(super) has_learnt_rows: bool,
    /// A mirror of its has answered without the time, as those of 0.5.0 do. It is not saved.
    pub(super) lacks_clocks: bool,
    pub tasks: Vec<TaskInfo>,
    /// See [`Record::CardHolder`]. Earlier releases did not save it.
    pub(super) card_holder: Option<Address>,
    /// See [`Record::Removed`].
    pub is_removed: bool,
    /// See [`Record::Listed`]. A newer card ends it.
    pub(super) listed: Vec<Address>,
}

impl Book {
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Worker(keys) => {
                let (card, seen_ms, boot, reading, tasks, card_holder, is_removed, listed) =
                    Default::default();
                let pinned = Pinned {
                    keys,
                    card,
                    seen_ms,
                    boot,
                    reading,
                    has_learnt_rows: false,
                    lacks_clocks: false,
                    tasks,
                    card_holder,
                    is_removed,
                    listed,
                };
                self.workers.entry(pinned.keys.address()).or_insert(pinned);
            }
            Record::Name(name, Some(address)) => {
                self.names.insert(name, address);
                self.workers.entry(address).and_modify(|pinned| pinned.is_removed = false);
            }
            Record::CardHolder(address, user) => {
                self.workers.entry(address).and_modify(|pinned| pinned.card_holder = Some(user));
            }
            Record::Removed(address) => {
                self.workers.entry(address).and_modify(|pinned| pinned.is_removed = true);
            }
            Record::Name(name, None) => drop(self.names.remove(&name)),
            Record::NameDate(name, wall_ms) => drop(self.name_dates.insert(name, wall_ms)),
            Record::Card(address, card, seen_ms, boot) => {
                if let Some(pinned) = self.workers.get_mut(&address) {
                    // A new segment repeats the card.
                    pinned.reading.take_if(|_| seen_ms != pinned.seen_ms);
                    pinned.has_learnt_rows &= seen_ms == pinned.seen_ms;
                    (pinned.card, pinned.seen_ms, pinned.boot) = (Some(card), seen_ms, boot);
                    pinned.listed.clear();
                }
            }
            Record::Tasks(address, tasks) => {
                if let Some(pinned) = self.workers.get_mut(&address) {
                    pinned.tasks = tasks;
                }
            }
            Record::Checked(..) | Record::Doubted(_) => {}
            // Several processes may find members at once, so each record adds to the others.
            Record::Listed(address, mirrors) => {
                if let Some(pinned) = self.workers.get_mut(&address) {
                    pinned.listed.retain(|earlier| !mirrors.contains(earlier));
                    pinned.listed.splice(..0, mirrors);
                    pinned.listed.truncate(MAX_LISTED);
                }
            }
            Record::Job(job, fact) => self.learn(job, fact),
        }
    }

    pub fn worker(&self, address: Address) -> Option<&Pinned> {
        self.workers.get(&address)
    }

    pub fn workers(&self) -> impl Iterator<Item = (Address, &Pinned)> {
        self.workers.iter().map(|(address, pinned)| (*address, pinned))
    }

    /// Where to look for a worker's results, besides the worker.
    pub fn mirrors_of(&self, worker: Address) -> Vec<Address> {
        let Some(Pinned { card, listed, .. }) = self.worker(worker) else { return Vec::new() };
        card.iter().flat_map(|card| &card.mirrors).chain(listed).copied().collect()
    }

    pub fn names(&self) -> &BTreeMap<String, Address> {
        &self.names
    }

    /// The worker's local name, or else its address.
    pub fn name_of(&self, address: Address) -> String {
        let named = self.names.iter().find(|(_, named)| **named == address);
        named.map_or_else(|| address.to_string(), |(name, _)| name.clone())
    }

    pub fn job(&self, job: JobId) -> Option<&Entry> {
        self.jobs.get(&job).map(|entry| &**entry)
    }

    /// The job whose statements answer for `job`: itself, or the first one with its key.
    pub fn answering(&self, job: JobId) -> Option<(JobId, &Entry)> {
        let id = self.job(job)?.alias().unwrap_or(job);
        Some((id, self.job(id)?))
    }

    /// Whether neither the job, nor the one that answers for it, is settled.
    pub fn is_open(&self, job: JobId) -> bool {
        self.answering(job).is_some_and(|(_, entry)| entry.is_open())
    }

    pub fn aliases_of(&self, job: JobId) -> impl Iterator<Item = JobId> {
        self.aliases.range((job, JobId::default())..=(job, JobId([!0; 32]))).map(|pair| pair.1)
    }

    /// In the order in which they became known.
    pub fn jobs(&self) -> Vec<(JobId, &Entry)> {
        let mut jobs: Vec<_> = self.jobs.iter().map(|(id, entry)| (*id, &**entry)).collect();
        jobs.sort_by_key(|(_, entry)| entry.order);
        jobs
    }

    /// Jobs with a key's, an intent's or a piece of work's tag, the last to be loaded first.
    pub fn tagged(&self, tag: Hash) -> impl Iterator<Item = (JobId, &Entry)> {
        let range = (tag, 0, JobId::default())..(tag, u64::MAX, JobId::default());
        self.tagged.range(range).rev().filter_map(|(_, _, id)| Some((*id, self.job(*id)?)))
    }

    /// Jobs at this worker whose key is this one in any spelling.
    pub fn keyed(&self, worker: Address, key: &str) -> impl Iterator<Item = (JobId, &Entry)> {
        let folded = form(key, Case::Kept);
        self.tagged(likeness_tag(key)).filter(move |(_, entry)| {
            entry.worker == worker
                && (entry.key.as_ref().is_some_and(|own| form(own, Case::Kept) == folded)
                    || entry.task().is_some_and(|task| self.requires_key(worker, task)))
        })
    }

    /// Whether the task consumes something, as far as the worker has said.
    pub fn requires_key(&self, worker: Address, task: &str) -> bool {
        self.worker(worker).is_some_and(|pinned| pinned.requires_key(task))
    }

    /// Whether the task may have started. For a request that lost its key, it is the job that has
    /// the key that counts. `next` is the worker that would now get the key.
    pub fn may_have_run(&self, job: JobId, next: Address) -> bool {
        let fleet_of = |worker| self.worker(worker)?.card.as_ref()?.fleet;
        let holder = match self.job(job).and_then(|it| Some((it.verdict()?, it.worker))) {
            Some((Verdict::Conflict(first, _), _)) => *first,
            // The fleet may have freed that key since, but answers for it only to its own workers.
            Some((Verdict::Claimed(..), asked)) => {
                return fleet_of(next).is_none_or(|it| fleet_of(asked) != Some(it));
            }
            Some((Verdict::Unknown(_), _)) => self.later_holder(job).unwrap_or(job),
            _ => self.job(job).and_then(Entry::alias).unwrap_or(job),
        };
        self.job(holder).is_none_or(|entry| !entry.never_started())
    }

    /// A job that found the key of this unaccepted request unspent, and spent it for everybody, in the
    /// ledger in which that would have.
    fn later_holder(&self, job: JobId) -> Option<JobId> {
        let entry = self.job(job).filter(|it| it.receipt.is_none() && it.needed_key())?;
        // A replacement comes after the job that has its key, whatever the clocks say.
        entry.replaces().is_none().then_some(())?;
        let epoch = |entry: &Entry| entry.request.as_ref().map(|(request, _)| request.epoch);
        let holder = self.keyed(entry.worker, entry.key.as_ref()?).find(|(_, it)| {
            it.key_scope() == Some(KeyScope::Worker)
                && epoch(it) == epoch(entry)
                && self.age_rank(it) > self.age_rank(entry)
        });
        holder.map(|(job, _)| job)
    }

    /// A job at another worker that may have consumed what this key names. The jobs with the key's
    /// [`stem_tag`] must be in the book.
    pub fn consumer_elsewhere(&self, worker: Address, key: &str) -> Option<(JobId, &Entry)> {
        self.alike_elsewhere(worker, key)
            .find(|(job, it)| self.may_consume(it, worker) && self.may_have_run(*job, worker))
    }

    /// Whether the job's task may consume what its key names at `worker`.
    pub(super) fn may_consume(&self, entry: &Entry, worker: Address) -> bool {
        match (entry.key_scope(), entry.task()) {
            _ if entry.needed_key() => true,
            // It may have needed its key, before the task was renamed or the grant ended.
            (None, Some(task))
                if self.worker(entry.worker).is_none_or(|it| it.task(task).is_none()) =>
            {
                true
            }
            (_, Some(task)) => [entry.worker, worker].iter().any(|at| self.requires_key(*at, task)),
            // A cancel consumes nothing, but may have found the key spent.
            (_, None) if entry.request.is_some() => {
                matches!(entry.verdict(), Some(Verdict::Held(_)))
            }
            (scope, None) => scope.is_none(),
        }
    }

    /// Whether an open job's task may have `require_key` at its receipt, although the saved one has not.
    pub(super) fn may_have_gained_mark(&self, entry: &Entry) -> bool {
        /// A command that reaches its worker gets the tasks just before the receipt.
        const SAME_COMMAND_MS: u64 = 10_000;
        let card = self.worker(entry.worker).and_then(|it| it.card.as_ref());
        let is_fresh = card.zip(entry.receipt.as_ref()).is_some_and(|(card, receipt)| {
            card.time_ms.saturating_add(SAME_COMMAND_MS) >= receipt.statement.time_ms
        });
        entry.task().is_some() && !is_fresh
    }

    /// The jobs at other workers with this key or a lookalike.
    pub(super) fn alike_elsewhere<'a>(
        &'a self,
        worker: Address,
        key: &str,
    ) -> impl Iterator<Item = (JobId, &'a Entry)> {
        let is_alike = alike(key);
        self.tagged(stem_tag(key))
            .filter(move |(_, it)| it.worker != worker && it.key.as_deref().is_some_and(&is_alike))
    }

    /// Whether any worker has marked a task with this name `require_key`.
    pub fn is_marked(&self, task: &str) -> bool {
        self.workers().any(|(_, pinned)| pinned.requires_key(task))
    }

    /// The request of an open job from elsewhere that the worker calls missing, if it can no longer
    /// be accepted. Sending it starts nothing, and brings a statement if the job was dropped.
    pub fn lapsed_request<'a>(&self, entry: &'a Entry) -> Option<&'a Held> {
        let (request, signed) = entry.request.as_ref().filter(|_| entry.is_from_elsewhere())?;
        let card = self.worker(entry.worker)?.card.as_ref()?;
        let has_lapsed = card.time_ms >= request.deadline_ms || card.epoch != request.epoch;
        (has_lapsed && entry.is_open() && entry.hint == Some(Hint::Missing)).then_some(signed)
    }

    /// Records that rebuild one job.
    pub fn records_of(&self, job: JobId) -> crate::Result<Vec<Record>> {
        let facts = self.job(job).map_or(Ok(Vec::new()), Entry::facts)?;
        Ok(facts.into_iter().map(|fact| Record::Job(job, fact)).collect())
    }

    /// Records that rebuild the workers.
    pub fn worker_records(&self) -> Vec<Record> {
        let mut records = Vec::from_iter(self.workers().flat_map(|(at, it)| it.records(at)));
        records.extend(self.names.iter().map(|(name, to)| Record::Name(name.clone(), Some(*to))));
        records
            .extend(self.name_dates.iter().map(|(name, ms)| Record::NameDate(name.clone(), *ms)));
        records
    }

    pub fn without_jobs(&self) -> Self {
        Self {
            workers: self.workers.clone(),
            names: self.names.clone(),
            name_dates: self.name_dates.clone(),
            boot_clock: self.boot_clock,
            ..Self::default()
        }
    }

    /// Jobs that still need attention: open, with a result that may soon be dropped, or with one
    /// that the worker does not know to be collected.
    pub fn live(&self, wall_ms: u64) -> Vec<JobId> {
        let is_live = |job| {
            self.answering(job).is_some_and(|(_, entry)| {
                entry.is_open()
                    || entry.is_unreported()
                    || self.unfetched_until(entry).is_some_and(|end| end > wall_ms)
            })
        };
        self.jobs().into_iter().map(|(job, _)| job).filter(|job| is_live(*job)).collect()
    }

    /// From when the worker may drop the result of a job with no key, if it is not here. For one
    /// that is open, that is if it ended as soon as it was accepted, or left.
    pub fn expiry_ms(&self, job: JobId) -> Option<u64> {
        let (_, entry) = self.answering(job)?;
        let accepted_ms = entry.receipt.as_ref().map(|said| self.signed_ms(entry, said));
        let since_ms = accepted_ms.or(entry.made_ms.filter(|_| entry.left));
        let since_ms = since_ms.filter(|_| entry.is_open() && entry.key.is_none());
        since_ms.map(|ms| ms.saturating_add(RETENTION_MS)).or(self.unfetched_until(entry))
    }

    /// From when, on this machine's clock, the worker may drop a large result that is not here yet.
    /// It keeps a keyed one until it is collected.
    pub fn unfetched_until(&self, entry: &Entry) -> Option<u64> {
        let is_gone = entry.deleted || entry.dropped.is_some();
        entry
            .large_result()
            .filter(|_| entry.key.is_none() && !entry.saved && !entry.shown && !is_gone)?;
        Some(self.signed_ms(entry, entry.last_word.as_ref()?).saturating_add(RETENTION_MS))
    }

    /// When a statement was signed, on this machine's clock. A worker's clock that has jumped since
    /// would date it before its own request.
    pub fn signed_ms(&self, entry: &Entry, said: &Said) -> u64 {
        self.local_ms(entry.worker, said.statement.time_ms).max(entry.made_ms.unwrap_or(0))
    }

    /// Converts a worker's time to this machine's.
    pub fn local_ms(&self, worker: Address, time_ms: u64) -> u64 {
        let behind = |it: &Pinned| Some(self.seen_ms(it).wrapping_sub(it.card.as_ref()?.time_ms));
        time_ms.saturating_add_signed(self.worker(worker).and_then(behind).unwrap_or(0) as i64)
    }

    /// Drops jobs from memory. An alias that is kept keeps the job that answers for it.
    pub(super) fn retain(&mut self, keep: impl Fn(JobId) -> bool) {
        self.aliases.retain(|(_, alias)| keep(*alias));
        let firsts: BTreeSet<_> = self.aliases.iter().map(|(first, _)| *first).collect();
        self.jobs.retain(|job, _| keep(*job) || firsts.contains(job));
        self.tagged.retain(|(_, _, job)| self.jobs.contains_key(job));
    }

    /// For an entry with no key, request or alias. Returns its worker.
    pub(super) fn remove(&mut self, job: JobId) -> Option<Address> {
        Some(self.jobs.remove(&job)?.worker)
    }

    pub(super) fn worker_mut(&mut self, address: Address) -> Option<&mut Pinned> {
        self.workers.get_mut(&address)
    }

    pub(super) fn job_mut(&mut self, job: JobId) -> Option<&mut Entry> {
        self.jobs.get_mut(&job).map(|entry| &mut **entry)
    }

    /// `statement` must be the verified content of `signed`.
    pub(super) fn add_statement(&mut self, statement: Statement, signed: Held) {
        let job = statement.job;
        let Some(entry) = self.job_mut(job) else { return };
        entry.add(statement, signed);
        self.note_alias(job);
    }

    fn note_alias(&mut self, job: JobId) {
        if let Some((entry, first)) = self.job(job).and_then(|it| Some((it, it.alias()?))) {
            let (worker, key, cancels) = (entry.worker, entry.key.clone(), entry.cancels);
            self.entry(first, worker, key);
            self.set(first, |entry| entry.cancels.inherit(cancels));
            self.aliases.insert((first, job));
        }
    }

    fn learn(&mut self, job: JobId, fact: Fact) {
        match fact {
            Fact::Request { signed, made_ms, intent } => {
                let Some(entry) = self.add_request(job, signed) else { return };
                (entry.made_ms, entry.intent) = (Some(made_ms), intent);
                entry.imply_cancel();
                let (order, tag) = (entry.order, intent.or_else(|| entry.rival_tag()));
                self.tagged.extend(tag.map(|tag| (tag, order, job)));
            }
            Fact::Found(worker, key) => drop(self.entry(job, worker, key)),
            Fact::Body(signed) => drop(self.add_request(job, signed)),
            Fact::Statement(signed) => {
                if let Ok(statement) = codec::decode(&signed.body) {
                    self.add_statement(statement, signed.into());
                }
            }
            Fact::Abridged(rest) => {
                if let Some(Ok(statement)) = rest.blank().map(|it| codec::decode(&it.body)) {
                    self.add_statement(statement, Held::Abridged(rest));
                }
            }
            Fact::SavedOn(day, digest) => {
                self.set(job, |entry| entry.saved_on = Some((day, digest)))
            }
            Fact::Cancel => {
                self.set(job, Entry::cancel_alone);
                self.note_alias(job);
            }
            Fact::CancelInSet(reach) => {
                self.set(job, |it| it.cancels.in_set = it.cancels.in_set.max(Some(reach)));
                self.note_alias(job);
            }
            Fact::Running => self.set(job, |entry| entry.running = true),
            Fact::Shown => self.set(job, |entry| entry.shown = true),
            Fact::Saved => self.set(job, |entry| entry.saved = true),
            Fact::Reported => self.set(job, |entry| entry.reported = true),
            Fact::Deleted => self.set(job, |entry| entry.deleted = true),
            Fact::Left => self.set(job, |entry| entry.left = true),
            Fact::CancelLeft => self.set(job, |entry| entry.cancels.left = Some(Reach::Running)),
            Fact::QueuedCancelLeft => {
                self.set(job, |it| _ = it.cancels.left.get_or_insert(Reach::Queued))
            }
            Fact::Repeats(first) => {
                self.set(job, |entry| entry.repeats = Some(first));
                self.note_alias(job);
            }
            Fact::Unseen(work) => self.set(job, |entry| entry.unseen = Some(work)),
            Fact::Shortest(work) => {
                self.set(job, |entry| entry.shortest = Some(work));
                self.tagged.extend(self.rival_rows(job));
            }
            Fact::Item(id) => {
                self.set(job, |entry| _ = entry.items.insert(id));
                self.tagged.extend(self.job(job).map(|entry| (id, entry.order, job)));
            }
            Fact::Unprinted => self.set(job, |it| it.wanted = it.wanted.max(Given::Output)),
            Fact::Unsaved => self.set(job, |entry| entry.wanted = Given::Files),
            Fact::Seen => {
                self.rival_rows(job).iter().for_each(|row| _ = self.tagged.remove(row));
                self.set(job, |entry| entry.seen = true);
            }
            Fact::Again => self.set(job, |entry| entry.again = true),
            Fact::Outranks(twin) => self.set(job, |entry| _ = entry.outranks.insert(twin)),
            Fact::Moved => self.set(job, |entry| entry.has_moved = true),
            Fact::Guessed(guess) => self.set(job, |entry| entry.guess = Some(guess.into())),
            Fact::Replaced => self.set(job, |entry| entry.replaced = true),
        }
    }

    fn set(&mut self, job: JobId, change: impl FnOnce(&mut Entry)) {
        if let Some(entry) = self.job_mut(job) {
            change(entry);
            entry.update_cancel();
        }
    }

    fn add_request(&mut self, job: JobId, signed: Signed) -> Option<&mut Entry> {
        let mut request: Request = codec::decode(&signed.body).ok()?;
        if let Some(inputs @ Payload::Inline(_)) = &mut request.inputs {
            request.plain_inputs.get_or_insert_with(|| [inputs.content(); 2]);
            *inputs = Payload::Inline(Vec::new());
        }
        let order = self.entry(job, request.worker, request.key.clone()).order;
        self.tagged.insert((work_tag(&request), order, job));
        let entry = self.job_mut(job)?;
        entry.request = Some((request, signed.into()));
        Some(entry)
    }

    fn entry(&mut self, job: JobId, worker: Address, key: Option<String>) -> &mut Entry {
        self.jobs.entry(job).or_insert_with(|| {
            self.next_order += 1;
            let order = self.next_order;
            let tags = key.iter().flat_map(|key| filing_tags(worker, key));
            self.tagged.extend(tags.map(|tag| (tag, order, job)));
            Box::new(Entry { worker, key, order, ..Entry::default() })
        })
    }
}

impl Pinned {
    /// Records that rebuild it.
    pub(super) fn records(&self, address: Address) -> Vec<Record> {
        let mut records = vec![Record::Worker(self.keys.clone())];
        let card = self.card.clone();
        records.extend(card.map(|card| Record::Card(address, card, self.seen_ms, self.boot)));
        records.extend(self.card_holder.map(|user| Record::CardHolder(address, user)));
        records.push(Record::Tasks(address, self.tasks.clone()));
        records.extend(self.is_removed.then_some(Record::Removed(address)));
        let listed = Some(self.listed.clone()).filter(|listed| !listed.is_empty());
        records.extend(listed.map(|listed| Record::Listed(address, listed)));
        records
    }

    pub fn requires_key(&self, task: &str) -> bool {
        self.task(task).is_some_and(|info| info.require_key)
    }

    pub(super) fn gains_a_mark(&self, tasks: &[TaskInfo]) -> bool {
        tasks.iter().any(|it| it.require_key && !self.requires_key(&it.name))
    }

    pub fn task(&self, name: &str) -> Option<&TaskInfo> {
        self.tasks.iter().find(|info| info.name == name)
    }

    /// How far the worker's clock is ahead of this machine's.
    pub fn clock_offset_ms(&self) -> Option<i64> {
        self.card.as_ref().map(|card| card.time_ms.wrapping_sub(self.seen_ms) as i64)
    }
}
