//! Decides whether what a user submits is a new job or one that exists, and signs the new ones.

use super::{
    Core, Entry, Fact, Record, Spread, key_tags,
    record::{stem_tag, work_tag},
};
use sealrun_protocol::{
    Address, Hash, JobId, Label, Now, Reader,
    job::{Action, KeyStatus, Params, Payload, Replaces, Request, Verdict},
    job_key,
    limits::{DEFAULT_LIFETIME_MS, MAX_LIFETIME_MS, MAX_NAME_BYTES, MAX_REQUEST_BYTES},
    message::Card,
    row::Row,
    signed::Signed,
    source::Source,
};
use std::collections::BTreeMap;

/// A job that is not signed yet.
#[derive(Clone, Debug)]
pub struct Draft {
    pub worker: Address,
    pub action: Action,
    pub params: Params,
    /// The parameters that are files.
    pub files: Vec<String>,
    pub key: Option<String>,
    pub inputs: Option<Payload>,
    /// See [`Request::plain_inputs`].
    pub plain_inputs: Option<[Hash; 2]>,
    pub sources: Option<Vec<Source>>,
    pub readers: Option<Vec<Reader>>,
    pub priority: crate::Priority,
    pub lifetime_ms: Option<u64>,
    pub again: bool,
    pub replaces: Option<Replaces>,
    /// It may be [left](Core::leave), and so lives for 7 days by default.
    pub leave: bool,
    /// Its result is to be saved. See [`Fact::Unsaved`].
    pub wants_files: bool,
    pub intent: Option<Hash>,
    /// It is left out of the request unless the worker knows rows.
    pub row: Option<Row>,
    /// See [`Request::sheet`]. It is left out likewise.
    pub sheet: Option<sealrun_protocol::RowName>,
    /// Of the set that it belongs to, which is by default all that is planned with it.
    pub spread: Option<Spread>,
    /// See [`Request::cancelled_task`]. It is left out unless the worker takes it.
    pub cancelled_task: Option<String>,
}

/// Make the records durable, then [`Core::apply`] them, then [`Core::track`] the jobs.
#[must_use]
#[derive(Debug, Default)]
pub struct Plan {
    /// One for each draft.
    pub jobs: Vec<JobId>,
    pub records: Vec<Record>,
}

/// Why no request was made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("this worker has never been reached from here, so no request can be made for it yet")]
    NoCard,
    #[error(
        "this machine's clock has jumped ahead, or the machine was paused, since it last reached \
         this worker. Neither the worker nor its mirrors can tell the time now, so the request would \
         have no sure deadline, and was not made. Try again once the worker or most of its \
         mirrors can be reached"
    )]
    ClockStepped,
    #[error("this worker does not allow you to run anything; ask its owner for an invitation")]
    NotAllowed,
    #[error(
        "its fleet has removed the worker {0}, so a job that is left for it would never run; choose another"
    )]
    Removed(String),
    #[error(
        "an identical request is still open as job {0}, or has ended unseen, and may have started; \
         wait for that job or fetch it, or say `again` (--again) if a second run is meant"
    )]
    AlreadyOpen(JobId),
    #[error(
        "you cancelled job {0:.12}, which has this key and work; `sealrun wait {0:.12}` gives the \
         worker's answer. Say `again` (--again) only if it is to run after all"
    )]
    Cancelling(JobId),
    #[error(
        "you cancelled its key after this command began; repeat the command if it is to run after all"
    )]
    Overtaken,
    #[error("it repeats an earlier job of the batch; give each a key, or say `again` (--again)")]
    Repeated,
    #[error(
        "this key was given to worker {worker} as job {job:.12}, which has not signed \
         that it never started; see `sealrun status {job:.12}`. To move a job that is still \
         waiting, cancel it there first. Say `again` (--again) only if a run on both is meant"
    )]
    Elsewhere { worker: String, job: JobId },
    #[error(
        "this key's job {job:.12} never started on worker {worker}, but another of your machines \
         may have replaced it, and that worker does not say. Repeat this once it is on and allows you, \
         or say `again` (--again) if you are sure that --replace was not used for this key"
    )]
    MayBeReplaced { worker: String, job: JobId },
    #[error(
        "the batch also gives this key to worker {0}; keep one of the two, or say `again` \
         (--again) if a run on both workers is meant"
    )]
    TwoWorkers(String),
    #[error(
        "worker {worker} has a job with this key, which may have used the reagent or still may; see \
         `sealrun status {worker}/{key}`. To move a job that is still waiting, cancel it there first. \
         Say `again` (--again) only if a run on both is meant"
    )]
    Taken { worker: String, key: String },
    #[error(
        "worker {0} may have reagents too, and neither it nor its mirrors can say whether it has used \
         this key. Switch it on, or upgrade it if it is on, and try again. If it is gone \
         for good, `sealrun remove {0}`. Say `again` (--again) only if you know that it has not"
    )]
    Unanswered(String),
    #[error(
        "its job {job:.12} is still pending for worker {worker}, which is no longer the one that it \
         names. To run it on the new one, `sealrun cancel {job:.12}`, and give the row a key"
    )]
    Misdirected { worker: String, job: JobId },
    #[error("this repeats job {job:.12}, which may have started; {why}")]
    Readers { job: JobId, why: String },
    #[error("the worker would refuse it, as it last described the task: {0}")]
    Misfit(String),
    #[error(
        "worker {worker} had release 0.5.0 or older when it last answered, and must be upgraded to \
         {what}. Nothing was sent, and no key is spent. Upgrade it, and repeat this while it is on"
    )]
    Outdated { worker: String, what: &'static str },
    #[error("a request's lifetime must be between 1 ms and 7 days")]
    Lifetime,
    #[error(
        "it repeats the pending request {0:.12}, which expires sooner than was asked, and a second \
         one could run it twice. Leave it with its own --ttl (1h by default), or repeat this once \
         the worker is on"
    )]
    ShortLived(JobId),
    #[error(
        "job {0:.12} has this key for other work, and is accepted or may still reach the worker, \
         which would run that one instead; see `sealrun status {0:.12}`. Once it is cancelled, \
         --replace takes its key. If it is pending, repeat this without --leave once the worker is on, and read its answer"
    )]
    KeyTaken(JobId),
    #[error("a key or a task's name must have between 1 and {MAX_NAME_BYTES} bytes")]
    Name,
    #[error("the request is over {MAX_REQUEST_BYTES} bytes; pass large values as files")]
    TooLarge,
}

impl PlanError {
    /// See [`crate::Error::code`].
    pub fn code(&self) -> &'static str {
        match self {
            Self::NoCard | Self::ClockStepped | Self::Unanswered(_) => "unreachable",
            Self::NotAllowed | Self::Removed(_) => "not_allowed",
            Self::AlreadyOpen(_) => "already_open",
            Self::Cancelling(_) | Self::Overtaken => "withdrawn",
            Self::Repeated => "repeated_job",
            Self::KeyTaken(_) => "key_taken",
            Self::Elsewhere { .. }
            | Self::Taken { .. }
            | Self::MayBeReplaced { .. }
            | Self::TwoWorkers(_)
            | Self::Misdirected { .. } => "other_worker",
            Self::Readers { .. } => "readers_fixed",
            Self::Misfit(_) => "bad_input",
            Self::Lifetime | Self::ShortLived(_) => "bad_ttl",
            Self::Outdated { .. } => "outdated_worker",
            Self::Name => "bad_name",
            Self::TooLarge => "too_large",
        }
    }
}

impl Draft {
    pub fn new(worker: Address, action: Action) -> Self {
        let (params, files, key, inputs, plain_inputs, readers, lifetime_ms, again, intent) =
            Default::default();
        Self {
            worker,
            action,
            params,
            files,
            key,
            inputs,
            plain_inputs,
            sources: None,
            replaces: None,
            readers,
            lifetime_ms,
            again,
            leave: false,
            wants_files: false,
            spread: None,
            row: None,
            sheet: None,
            cancelled_task: None,
            priority: Default::default(),
            intent,
        }
    }

    /// Earlier jobs with these tags must be in the book before the draft is planned.
    pub fn tags(&self) -> impl Iterator<Item = Hash> {
        self.key.iter().flat_map(|key| key_tags(self.worker, key)).chain(self.intent)
    }
}

/// What the earlier drafts of one plan have settled.
#[derive(Default)]
struct Consumers {
    /// Whether any worker has marked a task with this name `require_key`.
    tasks: BTreeMap<String, bool>,
    /// The worker that is to get each key, by task and stem. `None` stands for any task that it marks.
    workers: BTreeMap<(Option<String>, Hash), BTreeMap<String, Address>>,
}

/// The keys that a plan gives to `require_key` tasks, with their workers, by stem.
type Reagents = BTreeMap<Hash, Vec<(String, Address)>>;

impl Core {
    /// Changes nothing. On an error, which comes with the draft's index, there is no plan at all.
    pub fn plan(&mut self, drafts: Vec<Draft>, now: Now) -> Result<Plan, (usize, PlanError)> {
        let (mut jobs, mut bodies, mut fresh) = (Vec::new(), Vec::new(), Vec::new());
        let (mut planned, mut consumers) = (BTreeMap::new(), Consumers::default());
        let (reagents, mut outdone, mut spelt_out) =
            (self.reagents(&drafts), Vec::new(), Vec::new());
        let (spread, moves) = (Spread::of_drafts(&drafts), self.check_moves(&drafts));
        let (mut planned_readers, mut insisted) = (BTreeMap::new(), BTreeMap::new());
        let (mut unsaved, mut guesses) = (Vec::new(), Vec::new());
        for (index, draft) in drafts.into_iter().enumerate() {
            let fail = |error| (index, error);
            let Draft { again, intent, leave, wants_files, .. } = draft;
            let lifetime_ms = draft.lifetime_ms.or(leave.then_some(MAX_LIFETIME_MS));
            let leave_ms = lifetime_ms.filter(|_| leave).map(|ms| ms.min(MAX_LIFETIME_MS));
            let possible = (!again).then(|| self.possible_consumer(&draft, &spread)).flatten();
            let mut request = self.undated(draft).map_err(fail)?;
            let (work, keyed) = (work_tag(&request), request.key.is_some());
            // A worker that is on answers at once, and so says these things itself.
            let is_unwatched = leave && self.is_off(request.worker, now);
            // With `again`, the user says that the lab has freed the key.
            if leave && let Some(job) = self.ahead_of(&request, again, is_unwatched, now) {
                return Err(fail(PlanError::KeyTaken(job)));
            }
            // A key is a stronger name than an intent, and lets changed content show as a conflict.
            let name = if keyed { Some(work) } else { intent };
            if let Some(job) = name.and_then(|name| {
                let is_current = |job: &JobId| !self.book.is_other_round(*job, &request);
                // The job that is to be replaced can have the same work, and must not hide a cancel.
                let known = || {
                    self.named(&request, name, again)
                        .or_else(|| self.respelt(&request))
                        .filter(is_current)
                        .or_else(|| self.withdrawn(&request, name, again))
                };
                let serves = |job: &JobId| {
                    let ends_early = leave_ms.is_some_and(|ms| self.ends_early(*job, ms, now));
                    // Only a newer request outranks a cancelled twin.
                    let made_ms = |job| self.book.job(job).and_then(|it| it.made_ms);
                    let is_outranked = again
                        && self.book.is_pending(*job)
                        && self.cancelled_twin(&request).and_then(made_ms) > made_ms(*job);
                    let is_followed = (ends_early
                        || is_outranked
                        || self.is_stuck(*job, now)
                        || self.is_late_repeat(*job))
                        && self.may_follow(*job);
                    // The worker judges a cancel by its date, so each command makes its own.
                    let is_outdated = request.action == Action::CancelKey || self.is_outdated(*job);
                    !(is_followed || again && is_outdated)
                };
                // A new request would only be withheld, perhaps for good, whatever its way of replacing.
                let is_twin =
                    |it: &Entry| it.is_withdrawn() || it.cancel && request.replaced().is_some();
                let stands =
                    |job: &JobId| is_current(job) || self.book.job(*job).is_some_and(is_twin);
                planned.get(&name).copied().or_else(|| known().filter(serves).filter(stands))
            }) {
                self.check_readers(&request, job, planned_readers.get(&job)).map_err(fail)?;
                if self.may_answer_wrongly(job, &request) {
                    return Err(fail(PlanError::Cancelling(job)));
                }
                if again && self.book.guarded_key(job).is_some() {
                    insisted.insert(job, self.outrank_twins(job, &request));
                }
                // An intent outlasts the meaning of a worker's name.
                if let Some(entry) = self.book.job(job)
                    && entry.worker != request.worker
                    && entry.is_open()
                    && entry.receipt.is_none()
                    && !entry.cancel
                    && !entry.left
                {
                    let worker = self.book.name_of(entry.worker);
                    return Err(fail(PlanError::Misdirected { worker, job }));
                }
                if is_unwatched && leave_ms.is_some_and(|ms| self.was_made_for_less(job, ms)) {
                    return Err(fail(PlanError::ShortLived(job)));
                }
                jobs.push(job);
                continue;
            }
            let shortest = name.is_none().then(|| self.book.shortest_tag(&request, work)).flatten();
            let shortest = shortest.filter(|tag| *tag != work);
            let works = || [work].into_iter().chain(shortest);
            if name.is_none() && !again {
                if let Some(job) = works().find_map(|work| self.book.repeated_by(work)) {
                    return Err(fail(PlanError::AlreadyOpen(job)));
                } else if planned.contains_key(&shortest.unwrap_or(work)) {
                    return Err(fail(PlanError::Repeated));
                }
            }
            if !again {
                self.check_other_workers(&request, possible, &mut consumers).map_err(fail)?;
                self.check_inquiry(&request, now).map_err(fail)?;
            }
            if let Some(rule) = intent.and_then(|it| self.book.rule_for_new_sources(it, &request)) {
                request.row.iter_mut().for_each(|row| row.rule = rule);
            }
            request.key_status = self.key_status(&request, again, possible, &reagents);
            if let Some(why) = leave.then(|| self.misfit(&request)).flatten() {
                return Err(fail(PlanError::Misfit(why)));
            }
            let lifetime_ms = lifetime_ms.unwrap_or(DEFAULT_LIFETIME_MS);
            self.date(&mut request, lifetime_ms, now).map_err(fail)?;
            let body = request.body();
            if body.len() > MAX_REQUEST_BYTES {
                return Err(fail(PlanError::TooLarge));
            }
            let job = Request::id_of(&body);
            let guess =
                request.task().and_then(|_| self.book.guess(request.worker, lifetime_ms, now));
            guesses.extend(guess.map(|it| Record::Job(job, it)));
            planned_readers.insert(job, request.readers.clone());
            if again && keyed && request.task().is_some() {
                insisted.insert(job, self.outrank_twins(job, &request));
            }
            let earlier = planned.insert(name.or(shortest).unwrap_or(work), job);
            spelt_out.extend(shortest.map(|tag| Record::Job(job, Fact::Shortest(tag))));
            // So at most one job of a piece of work waits to be seen, and history can find it.
            match earlier {
                _ if name.is_some() => {}
                Some(earlier) => outdone.push(earlier),
                None => outdone.extend(works().flat_map(|work| self.book.rivals(work))),
            }
            jobs.push(job);
            bodies.push(body);
            unsaved.extend((wants_files && name.is_none()).then_some(job));
            fresh.push((job, intent.filter(|_| !keyed), request.action == Action::CancelKey));
        }
        // The other errors say more.
        moves?;
        self.started_ms.get_or_insert(now.wall_ms);
        let mut records = Vec::new();
        let signed = Signed::batch(&self.identity, Label::Request, bodies);
        for (signed, (job, intent, cancels)) in signed.into_iter().zip(fresh) {
            records.push(Record::Job(job, Fact::Request { signed, made_ms: now.wall_ms, intent }));
            records.extend(cancels.then_some(Record::Job(job, Fact::Cancel)));
        }
        records.append(&mut guesses);
        records.append(&mut spelt_out);
        records.extend(outdone.into_iter().map(|job| Record::Job(job, Fact::Seen)));
        for (job, twins) in insisted {
            records.extend([Record::Job(job, Fact::Again)].into_iter().chain(twins));
        }
        records.extend(unsaved.into_iter().map(|job| Record::Job(job, Fact::Unsaved)));
        Ok(Plan { jobs, records })
    }

    /// An open or unseen job with one of these tags stops the draft or gives way to it, and so must be in the book
    /// before it is planned.
    pub fn rival_tags(&mut self, draft: &Draft) -> Option<Vec<Hash>> {
        let is_named = draft.key.is_some() || draft.intent.is_some();
        let request = self.undated((!is_named).then(|| draft.clone())?).ok()?;
        let work = work_tag(&request);
        let shortest = self.book.shortest_tag(&request, work);
        let others = shortest
            .filter(|it| *it != work)
            .into_iter()
            .chain(shortest.map(super::seen::rival_tag));
        Some(others.chain([work]).collect())
    }

    /// The job that a key or an intent already stands for. One that was turned away never ran, and
    /// gives way unless it is [withdrawn](Self::withdrawn).
    fn named(&self, request: &Request, name: Hash, again: bool) -> Option<JobId> {
        let keyed = request.key.is_some();
        let jobs = self.book.tagged(name).filter(|(_, entry)| !entry.is_turned_away());
        let jobs = jobs.filter(|(_, entry)| keyed || !entry.has_other_sources(request));
        let is_own = |entry: &Entry| entry.request.as_ref().is_none_or(|it| self.is_own(&it.0));
        let serves = |&(job, entry): &(JobId, &Entry)| match self.book.is_open(job) {
            true => !keyed || is_own(entry),
            // One that was only read here may be a colleague's.
            false => !(keyed && again) && (entry.made_ms.is_some() || is_own(entry)),
        };
        jobs.filter(serves).max_by_key(|(_, entry)| self.book.age_rank(entry)).map(|(job, _)| job)
    }

    /// The cancelled request that stands for this intent, or this key and work, although it has spent no key.
    fn withdrawn(&self, request: &Request, name: Hash, again: bool) -> Option<JobId> {
        if request.key.is_none() {
            let newest = self.book.tagged(name).max_by_key(|(_, entry)| self.book.age_rank(entry));
            return newest.filter(|(_, entry)| entry.is_withdrawn()).map(|(job, _)| job);
        }
        (!again).then(|| self.cancelled_twin(request))?
    }

    /// Whether a cancelled job may yet turn out to have run, with other values than this request's.
    fn may_answer_wrongly(&self, job: JobId, request: &Request) -> bool {
        let first = self.book.job(job).filter(|it| it.cancel && it.is_open());
        let first = first.and_then(|it| it.request.as_ref()).filter(|_| request.key.is_some());
        first.is_some_and(|(first, _)| !super::repeats::is_same_work(request, first))
    }

    /// Whether a request will never be accepted, and has no answer that speaks for its key.
    fn is_stuck(&self, job: JobId, now: Now) -> bool {
        self.book.job(job).is_some_and(|entry| {
            let is_unknown = matches!(entry.verdict(), Some(Verdict::Unknown(_)));
            let cannot_upload = entry.lacks_inputs && entry.is_open() && !entry.left;
            entry.receipt.is_none() && !entry.cancel && (is_unknown || cannot_upload)
                || self.book.is_misdated(entry, now) == Some(true)
        })
    }

    /// Whether a repeat came too late to release the job that it leads to, which may be suspended.
    fn is_late_repeat(&self, job: JobId) -> bool {
        let Some(Entry { request: Some((request, _)), last_word: Some(said), .. }) =
            self.book.job(job)
        else {
            return false;
        };
        self.book.is_open(job) && said.statement.time_ms >= request.deadline_ms
    }

    /// Whether a second request for a keyed job is safe. It is if the ledger that will judge it is
    /// the one in which the first would have spent the key. A reagent's is the same under any grant.
    fn may_follow(&self, job: JobId) -> bool {
        self.keyed_under(job).is_some_and(|(first, card)| {
            let is_shared = first.key_status == Some(KeyStatus::Needed);
            card.epoch == first.epoch && card.grant.is_some_and(|it| is_shared || it == first.grant)
        })
    }

    /// Whether a keyed request is pending under a grant that is no longer the user's.
    fn is_outdated(&self, job: JobId) -> bool {
        self.book.job(job).is_some_and(|entry| entry.receipt.is_none())
            && self.keyed_under(job).is_some_and(|(first, card)| card.grant != Some(first.grant))
    }

    /// A keyed request, and its worker's present card.
    fn keyed_under(&self, job: JobId) -> Option<(&Request, &Card)> {
        let (request, _) = self.book.job(job)?.request.as_ref().filter(|it| it.0.key.is_some())?;
        Some((request, self.book.worker(request.worker)?.card.as_ref()?))
    }

    /// The sealed inputs of this pending request are gone from the home.
    pub fn note_lost_inputs(&mut self, job: JobId) {
        self.book.job_mut(job).into_iter().for_each(|entry| entry.lacks_inputs = true);
    }

    /// An earlier identity's job may be suspended, and only a request of this one releases it.
    pub(super) fn is_own(&self, request: &Request) -> bool {
        request.user == self.identity.address()
    }

    /// An open request for the same work, under another spelling of the key. One that has ended is
    /// left to the worker, where the two spellings may have been spent apart.
    fn respelt(&self, request: &Request) -> Option<JobId> {
        let mut jobs = self.book.keyed(request.worker, request.key.as_ref()?);
        let is_same = |(own, _): &(Request, _)| {
            self.is_own(own) && super::repeats::is_same_work(request, own)
        };
        jobs.find(|(job, entry)| {
            self.book.is_open(*job) && entry.request.as_ref().is_some_and(is_same)
        })
        .map(|(job, _)| job)
    }

    /// A repeat must not pass for a change of who may read the job. One that is only `planned` is not
    /// in the book, and comes with its readers.
    fn check_readers(
        &self,
        repeat: &Request,
        job: JobId,
        planned: Option<&Option<Vec<Reader>>>,
    ) -> Result<(), PlanError> {
        let request_of = |job| Some(&self.book.job(job)?.request.as_ref()?.0);
        let Some(own) = request_of(job).or(planned.and(Some(repeat))) else { return Ok(()) };
        let first = self.book.answering(job).and_then(|(first, _)| request_of(first));
        let named = planned
            .unwrap_or(&own.readers)
            .as_ref()
            .or(first.and_then(|first| first.readers.as_ref()));
        let of_task = || Some(&self.book.worker(own.worker)?.task(own.task()?)?.readers);
        let fixed = named.or_else(of_task).map_or(&[][..], Vec::as_slice);
        repeat.reader_change(fixed).map_or(Ok(()), |why| Err(PlanError::Readers { job, why }))
    }

    /// A key of a `require_key` task names a thing, which two workers must not both consume.
    fn check_other_workers(
        &self,
        request: &Request,
        possible: Option<JobId>,
        seen: &mut Consumers,
    ) -> Result<(), PlanError> {
        let book = &self.book;
        let (Some(key), Action::Run(task)) = (&request.key, &request.action) else { return Ok(()) };
        let (tag, consumes) = (stem_tag(key), book.requires_key(request.worker, task));
        let is_rival =
            |other| other != request.worker && (consumes || book.requires_key(other, task));
        // Workers may give the task different names, and may differ on whether it needs a key.
        let possible = possible.and_then(|job| Some((job, book.job(job)?)));
        let consumer =
            consumes.then(|| book.consumer_elsewhere(request.worker, key).or(possible)).flatten();
        let namesake = |&(job, entry): &(JobId, &Entry)| {
            (is_rival(entry.worker) || entry.needed_key())
                && entry.task() == Some(task)
                && book.may_have_run(job, request.worker)
        };
        let earlier = consumer.or_else(|| book.alike_elsewhere(request.worker, key).find(namesake));
        if let Some((job, entry)) = earlier {
            return Err(PlanError::Elsewhere { worker: book.name_of(entry.worker), job });
        }
        if !*seen.tasks.entry(task.clone()).or_insert_with(|| book.is_marked(task)) {
            return Ok(());
        }
        let is_alike = job_key::alike(key);
        for name in [Some(task.clone())].into_iter().chain(consumes.then_some(None)) {
            let given = seen.workers.entry((name, tag)).or_default();
            given.entry(key.clone()).or_insert(request.worker);
            if let Some((_, &other)) = given.iter().find(|it| is_rival(*it.1) && is_alike(it.0)) {
                return Err(PlanError::TwoWorkers(book.name_of(other)));
            }
        }
        Ok(())
    }

    fn reagents(&self, drafts: &[Draft]) -> Reagents {
        let mut reagents = Reagents::new();
        for Draft { worker, action, key, .. } in drafts {
            let consumes = action.task().is_some_and(|it| self.book.requires_key(*worker, it));
            if let Some(key) = key.as_ref().filter(|_| consumes) {
                reagents.entry(stem_tag(key)).or_default().push((key.clone(), *worker));
            }
        }
        reagents
    }

    /// The saved tasks may be old, so the worker is told what would have stopped the request.
    fn key_status(
        &self,
        request: &Request,
        again: bool,
        possible: Option<JobId>,
        reagents: &Reagents,
    ) -> Option<KeyStatus> {
        let (worker, key) = (request.worker, request.key.as_ref()?);
        if self.book.requires_key(worker, request.task()?) {
            return Some(KeyStatus::Needed);
        }
        let mut planned = reagents.get(&stem_tag(key)).into_iter().flatten();
        let is_spent = planned.any(|(other, at)| *at != worker && job_key::alike(key)(other))
            || possible.is_some()
            || self.book.consumer_elsewhere(worker, key).is_some();
        (is_spent && !again).then_some(KeyStatus::SpentElsewhere)
    }

    fn undated(&mut self, draft: Draft) -> Result<Request, PlanError> {
        let Draft { worker, action, params, files, key, inputs, plain_inputs, readers, .. } = draft;
        let mut names = action.task().into_iter().chain(key.as_deref()).peekable();
        if names.peek().is_none() || names.any(|name| !(1..=MAX_NAME_BYTES).contains(&name.len())) {
            return Err(PlanError::Name);
        }
        let (user, nonce) = (self.identity.address(), self.rng.bytes());
        let (epoch, grant, deadline_ms) = Default::default();
        Ok(Request {
            user,
            worker,
            epoch,
            grant,
            deadline_ms,
            nonce,
            action,
            params,
            files: Some(files),
            key,
            inputs,
            plain_inputs,
            readers,
            sources: draft.sources,
            replaces: draft.replaces,
            priority: draft.priority.unless_normal(),
            key_status: None,
            takes_trees: None,
            row: draft.row.filter(|_| self.names_rows(worker)).map(Box::new),
            sheet: draft.sheet.filter(|_| self.book.knows_rows(worker)),
            cancelled_task: draft.cancelled_task.filter(|it| self.book.may_cancel_as(worker, it)),
        })
    }

    fn date(&self, request: &mut Request, lifetime_ms: u64, now: Now) -> Result<(), PlanError> {
        if !(1..=MAX_LIFETIME_MS).contains(&lifetime_ms) {
            return Err(PlanError::Lifetime);
        }
        let pinned = self.book.worker(request.worker).ok_or(PlanError::NoCard)?;
        let card = pinned.card.as_ref().ok_or(PlanError::NoCard)?;
        if self.book.doubts_age(request.worker) {
            return Err(PlanError::ClockStepped);
        }
        request.takes_trees = request.task().and(card.knows_trees);
        // The card was written before it came, so its delay errs towards early expiry.
        let age_ms = now.wall_ms.saturating_sub(self.book.seen_ms(pinned));
        let worker_now = card.time_ms.saturating_add(age_ms);
        request.deadline_ms = worker_now.saturating_add(lifetime_ms);
        request.grant = card.grant.ok_or(PlanError::NotAllowed)?;
        request.epoch = card.epoch;
        Ok(())
    }
}
