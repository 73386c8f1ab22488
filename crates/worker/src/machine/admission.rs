//! Decides a request, once.
//!
//! The order matters. The ID and the key are looked up before anything that could say no, so a
//! job that ran is never called refused, and a late retry still gets its result.

use super::{Effect, Result, Worker, calls::Caller, commit::Step};
use crate::state::{
    Job, KeyHome, Phase,
    record::{Accepted, Grant, Head, KeyId, Record, SpentKey},
};
use sealrun_disk::Disk;
use sealrun_protocol::{
    Hash, JobId, SessionId, codec,
    job::{Blob, Payload, Reason, Request, Statement, Summary, Verdict},
    limits::{CHUNK_BYTES, MAX_LIFETIME_MS, MAX_PAYLOAD_BYTES},
    message::{Tell, Wait},
    signed::Signed,
};

const MAX_UPLOADS: usize = 256;
const MAX_UPLOADS_PER_USER: usize = 16;

/// A request that waits for its input files. Nothing is recorded of it yet.
pub struct Upload {
    caller: Caller,
    signed: Signed,
    request: Request,
    blob: Blob,
}

enum Decision {
    Accept {
        task: Hash,
    },
    /// A final answer that must be recorded, since a held copy could be judged otherwise later.
    Settle(Verdict),
    /// A final answer that the journal already implies.
    Declare(Verdict),
    NotNow(Wait),
}

/// The job that spent a key.
struct KeyUse {
    job: JobId,
    content: Option<Hash>,
    expired: Option<Summary>,
}

impl<D: Disk> Worker<D> {
    pub(super) fn submit(&mut self, caller: Caller, signed: Signed, cancel: bool) -> Result {
        let job = Request::id(&signed);
        // The session proves who asks, so a retry needs no public-key work.
        if self.state.job_of(caller.user, &job).is_some() {
            if cancel {
                return self.cancel_known(caller, job);
            }
            self.answer(caller.session, job, true);
            return Ok(());
        }
        let Some(session) = self.replies.sessions.get_mut(&caller.session) else { return Ok(()) };
        match Request::verify(&signed, &mut session.state.verifier, self.identity.address()) {
            Ok(request) => self.admit(caller, job, (signed, request.into_inner()), cancel, false),
            Err(error) => {
                self.replies.tell(caller.session, Tell::Invalid(job, error.to_string()));
                Ok(())
            }
        }
    }

    /// The vault has verified, synced and mirrored an upload.
    pub(super) fn inputs_stored(&mut self, ticket: JobId) -> Result {
        let Some(upload) = self.uploads.get(&ticket) else { return Ok(()) };
        let (caller, request) = (upload.caller, (upload.signed.clone(), upload.request.clone()));
        self.admit(caller, Request::id(&request.0), request, false, true)
    }

    pub(super) fn expire_uploads(&mut self) {
        let time_ms = self.state.clock.time_ms();
        let expired =
            self.uploads.extract_if(.., |_, upload| upload.request.deadline_ms <= time_ms);
        self.effects.extend(expired.map(|(_, upload)| Effect::Forget(upload.blob.id)));
    }

    pub(super) fn find_key(&mut self, caller: Caller, key: String) -> Result {
        let id = self.state.grant_of(caller.user).map(|grant| KeyId::new(&grant.name, &key));
        let used = self.key_use(id)?;
        let found = Tell::Found(key, used.as_ref().map(|used| used.job));
        self.after_commit(Step::Tell(caller.session, found));
        if let Some(used) = used {
            self.tell_of(caller.session, &used);
        }
        Ok(())
    }

    /// Cancels a job that has a record, or the job that it is an alias of.
    pub(super) fn cancel_known(&mut self, caller: Caller, job: JobId) -> Result {
        let known = self.state.jobs[&job];
        if self.state.grant_of(caller.user).is_some() {
            let mut target = job;
            if known.phase == Phase::Settled
                && let Verdict::Alias(first) = self.last_verdict(job, known)?.verdict
            {
                target = first;
            }
            self.cancel(target, "cancelled by its user")?;
        }
        self.watch(caller.session, job, true);
        Ok(())
    }

    pub(super) fn accepted(&mut self, job: JobId, known: Job) -> Result<Accepted> {
        self.find(known.first_seq, |record| match record {
            Record::Accepted(accepted) if accepted.head.job == job => Some(accepted.clone()),
            _ => None,
        })
    }

    pub(super) fn last_statement(&mut self, job: JobId, known: Job) -> Result<Signed> {
        self.find(known.last_seq, |record| match record.statement() {
            Some((id, statement, true)) if id == job => Some(statement.clone()),
            _ => None,
        })
    }

    pub(super) fn last_verdict(&mut self, job: JobId, known: Job) -> Result<Statement> {
        Ok(codec::decode(&self.last_statement(job, known)?.body)?)
    }

    fn admit(
        &mut self,
        caller: Caller,
        job: JobId,
        (signed, request): (Signed, Request),
        cancel: bool,
        uploaded: bool,
    ) -> Result {
        let cancel = cancel || request.task.is_empty();
        let grant = self.state.grants.get(&request.grant).filter(|g| g.address == request.user);
        let grant = grant.cloned();
        let key = grant.as_ref().zip(request.key.as_ref()).map(|(g, key)| KeyId::new(&g.name, key));
        let used = self.key_use(key)?;
        let head = Head { job, grant: request.grant, deadline_ms: request.deadline_ms };
        let blob = request.inputs.as_ref().and_then(Payload::blob).cloned();

        match (self.decide(job, &request, grant.as_ref(), used.as_ref(), cancel), blob) {
            (Decision::NotNow(why), _) => self.replies.tell(caller.session, Tell::NotNow(job, why)),
            (Decision::Declare(verdict), _) => self.declare(caller.session, job, verdict),
            (Decision::Settle(verdict), _) => {
                let alias = matches!(verdict, Verdict::Alias(_));
                self.record(Record::Settled(head, self.draft(job, verdict)))?;
                self.replies.watch(caller.session, job);
                self.effects
                    .extend(self.uploads.remove(&ticket(job)).map(|u| Effect::Forget(u.blob.id)));
                if let Some(used) = used.filter(|_| alias) {
                    if cancel {
                        self.cancel(used.job, "cancelled by its user")?;
                    }
                    self.tell_of(caller.session, &used);
                }
            }
            (Decision::Accept { .. }, Some(blob)) if !cancel && !uploaded => {
                self.expect_upload(job, Upload { caller, signed, request, blob });
            }
            (Decision::Accept { task }, _) => {
                let upload = self.uploads.remove(&ticket(job));
                let (receipt, bytes) = (self.draft(job, Verdict::Accepted), signed.body.len());
                if cancel {
                    // A crash between the two records would run a job that was never checked.
                    self.reserve(bytes + 4096)?;
                }
                self.record(Record::Accepted(Accepted {
                    head,
                    request: signed,
                    receipt,
                    task,
                    key,
                }))?;
                self.replies.watch(caller.session, job);
                self.enqueue(job, request, task, bytes, upload.map(|upload| upload.blob.id));
                if cancel {
                    self.cancel(job, "cancelled before it arrived")?;
                }
            }
        }
        Ok(())
    }

    fn decide(
        &self,
        job: JobId,
        request: &Request,
        grant: Option<&Grant>,
        used: Option<&KeyUse>,
        cancel: bool,
    ) -> Decision {
        if let Some(summary) = used.filter(|used| used.job == job).and_then(|used| used.expired) {
            return Decision::Declare(Verdict::Expired(summary));
        }
        let unknown = if request.epoch != self.journal.epoch() {
            Some("the worker has lost the journal that this request was made for")
        } else if request.deadline_ms <= self.state.floor_ms {
            Some("the request is older than the worker's records")
        } else {
            None
        };
        let live = grant.filter(|grant| grant.live);
        let can_record = self.journal.has_room() && !self.commits.is_backed_up();
        if let Some((used, _)) = used.zip(live) {
            let same =
                request.task.is_empty() || used.content.is_none_or(|c| c == request.content());
            let verdict = if same { Verdict::Alias(used.job) } else { Verdict::Conflict(used.job) };
            return match unknown {
                Some(_) => Decision::Declare(verdict),
                None if can_record => Decision::Settle(verdict),
                None => Decision::NotNow(Wait::Busy),
            };
        }
        match (unknown, grant) {
            (Some(why), _) => Decision::Declare(Verdict::Unknown(why.into())),
            // This copy may be stale, and a newer one may know the grant.
            (None, None) => Decision::NotNow(Wait::NoGrant),
            // With its key spent, "refused" would wrongly say that the work was never done.
            (None, Some(grant)) if !grant.live && used.is_some() => Decision::Declare(
                Verdict::Unknown("the key is spent, and the grant has ended".into()),
            ),
            (None, Some(grant)) if !grant.live => {
                let why = "the grant that this request names was revoked or replaced";
                Decision::Declare(Verdict::Refused(Reason::NotAllowed, why.into()))
            }
            _ if !self.journal.has_room() && !cancel => Decision::NotNow(Wait::DiskFull),
            _ if self.commits.is_backed_up() => Decision::NotNow(Wait::Busy),
            (None, Some(grant)) => match self.check(job, request, grant, cancel) {
                Err((reason, why)) => Decision::Settle(Verdict::Refused(reason, why)),
                Ok(task) => match self.obstacle(request, grant).filter(|_| !cancel) {
                    Some(why) => Decision::NotNow(why),
                    None => Decision::Accept { task },
                },
            },
        }
    }

    /// Returns the digest of the task's definition.
    fn check(
        &self,
        job: JobId,
        request: &Request,
        grant: &Grant,
        cancel: bool,
    ) -> std::result::Result<Hash, (Reason, String)> {
        let name = &request.task;
        if request.deadline_ms <= self.state.clock.time_ms() {
            return Err((
                Reason::Expired,
                "the request expired before the worker could accept it".into(),
            ));
        }
        if request.key.is_some() && self.state.keys.len() >= self.config.max_keys {
            let why =
                "the key ledger is full; the worker's owner can raise max_keys or forget keys";
            return Err((Reason::LedgerFull, why.into()));
        }
        if cancel {
            return Ok(Hash::default());
        }
        if !grant.allows(name) {
            return Err((Reason::NotAllowed, format!("this user may not run the task {name:?}")));
        }
        let unknown = || (Reason::UnknownTask, format!("the worker has no task {name:?}"));
        let task = self.config.tasks.get(name).ok_or_else(unknown)?;
        if task.require_key && request.key.is_none() {
            return Err((Reason::KeyRequired, format!("the task {name:?} needs a key")));
        }
        task.check(&request.params)
            .map_err(|error| (Reason::BadParameters, clip(error.to_string())))?;
        if let Some(blob) = request.inputs.as_ref().and_then(Payload::blob)
            && (blob.len > MAX_PAYLOAD_BYTES
                || blob.len.div_ceil(CHUNK_BYTES as u64) != blob.chunks.len() as u64
                || self.blob_is_taken(job, blob))
        {
            let why = "the input archive is too large, malformed, or another job's";
            return Err((Reason::BadParameters, why.into()));
        }
        Ok(task.digest())
    }

    fn obstacle(&self, request: &Request, grant: &Grant) -> Option<Wait> {
        if request.deadline_ms > self.state.clock.time_ms() + MAX_LIFETIME_MS {
            Some(Wait::TooFarAhead)
        } else if self.draining || self.stopping {
            Some(Wait::Draining)
        } else if !self.journal.has_recovery() {
            Some(if self.owner_keys_wanted().is_some() { Wait::NoRecovery } else { Wait::Busy })
        } else {
            self.queue.is_full_for(&grant.name).then_some(Wait::Busy)
        }
    }

    /// Otherwise one user could have another's blob deleted by naming it as an input.
    fn blob_is_taken(&self, job: JobId, blob: &Blob) -> bool {
        self.uploads.iter().any(|(id, upload)| upload.blob.id == blob.id && *id != ticket(job))
            || self.state.blobs.values().any(|&id| id == blob.id)
            || self.active.values().any(|active| active.holds(blob.id))
    }

    fn expect_upload(&mut self, job: JobId, upload: Upload) {
        let Caller { session, user } = upload.caller;
        let mine = self.uploads.values().filter(|other| other.caller.user == user).count();
        let room = mine < MAX_UPLOADS_PER_USER && self.uploads.len() < MAX_UPLOADS;
        if !room && !self.uploads.contains_key(&ticket(job)) {
            return self.replies.tell(session, Tell::NotNow(job, Wait::Busy));
        }
        self.effects.push_back(Effect::Expect(ticket(job), upload.blob.clone(), user));
        self.uploads.insert(ticket(job), upload);
        self.replies.tell(session, Tell::NotNow(job, Wait::Inputs));
    }

    fn key_use(&mut self, key: Option<KeyId>) -> Result<Option<KeyUse>> {
        match key.and_then(|key| Some((key, *self.state.keys.get(&key)?))) {
            None => Ok(None),
            Some((_, KeyHome::Job(job))) => {
                let request = self.accepted(job, self.state.jobs[&job])?.request;
                Ok(Some(KeyUse { job, content: content(&request)?, expired: None }))
            }
            Some((key, KeyHome::Spent(seq))) => self.find(seq, |record| match *record {
                Record::SpentKey(SpentKey { key: id, job, content, summary }) if id == key => {
                    Some(Some(KeyUse { job, content, expired: Some(summary) }))
                }
                _ => None,
            }),
        }
    }

    fn tell_of(&mut self, session: SessionId, used: &KeyUse) {
        match used.expired {
            Some(summary) => self.declare(session, used.job, Verdict::Expired(summary)),
            None => self.watch(session, used.job, true),
        }
    }
}

/// Names a job's inputs to the vault, so that news of them is never taken for news of its result.
pub fn ticket(job: JobId) -> JobId {
    JobId(Hash::labelled("sealrun/1/inputs", &[&job.0]).0)
}

/// `None` for a request that only cancels a key, which every content then matches.
pub fn content(request: &Signed) -> Result<Option<Hash>> {
    let request: Request = codec::decode(&request.body)?;
    Ok((!request.task.is_empty()).then(|| request.content()))
}

/// Keeps text that quotes a user's input from outgrowing its record.
pub fn clip(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(2048));
    text
}
