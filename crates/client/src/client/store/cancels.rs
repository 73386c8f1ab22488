//! What a user's cancels commit.

use super::Transaction;
use crate::{
    Error, Result,
    core::{CancelPlan, Draft, Entry, Fact, Record},
};
use sealrun_protocol::{Address, JobId, cancel_set::Reach, job::Verdict, limits::MAX_LIFETIME_MS};

/// One thing that a set of cancels names.
pub enum Target {
    Job(JobId),
    /// One that this worker has named for a row, and that the home may lack.
    Found(Address, JobId),
    Key(Address, String),
    /// The key of a sheet's row, with the row's task.
    RowKey(Address, String, Option<String>),
    /// A row with an intent, or one with a key before it is [narrowed](Transaction::narrow). If it has
    /// no job yet, it gets a cancelled one, since another process may be about to send it.
    Row(Box<Draft>),
}

impl Transaction<'_> {
    /// Also cancels this home's other requests for the same key and work, which are the same job.
    /// Returns the one whose answer counts: a twin, if this one was turned away.
    pub fn cancel(&mut self, job: JobId) -> Result<JobId> {
        self.cancel_alone(Target::Job(job))
    }

    pub fn cancel_key(&mut self, worker: Address, key: String) -> Result<JobId> {
        self.cancel_alone(Target::Key(worker, key))
    }

    /// Returns the job that answers for each target.
    pub fn cancel_set(&mut self, targets: Vec<Target>, reach: Reach) -> Result<Vec<JobId>> {
        let (mut members, mut answers, mut drafts) = (Vec::new(), Vec::new(), Vec::new());
        for target in targets {
            let CancelPlan { jobs, request, answer } = self.open_jobs_of(target)?;
            members.extend(jobs);
            answers.push((answer, drafts.len()));
            drafts.extend(request);
        }
        let plan = self.plan(drafts).map_err(Error::without_index)?;
        let cancel = |job| Record::Job(job, Fact::CancelInSet(reach));
        let mut records = Vec::new();
        for record in plan.records {
            if let Record::Job(job, Fact::Request { .. }) = record {
                records.extend([record, cancel(job)]);
            }
        }
        // If a power cut keeps only the first records, those are of the back of the queue.
        records.extend(members.iter().rev().copied().map(cancel));
        self.commit(records)?;
        self.send_cancels(members.into_iter().chain(plan.jobs.iter().copied()));
        Ok(answers
            .into_iter()
            .map(|(job, draft)| job.unwrap_or_else(|| plan.jobs[draft]))
            .collect())
    }

    pub fn worker_of(&mut self, target: &Target) -> Result<Address> {
        match *target {
            Target::Found(worker, _) | Target::Key(worker, ..) | Target::RowKey(worker, ..) => {
                Ok(worker)
            }
            Target::Row(ref draft) => Ok(draft.worker),
            Target::Job(job) => {
                self.recall(job)?;
                let worker = self.state().core.book().job(job).map(|it| it.worker);
                worker.ok_or_else(|| Error::NoSuchJob(job.to_string()))
            }
        }
    }

    /// What the home knows of a target, and whether its key may be a colleague's.
    pub fn narrow(&mut self, target: Target) -> Result<(Target, bool)> {
        let (worker, key) = match &target {
            Target::Key(worker, key) => (*worker, key.clone()),
            Target::Row(draft) if let Some(key) = &draft.key => {
                match self.conflict_of(draft, key)? {
                    // A mistyped key must not stop the job that it has met.
                    Some(job) => return Ok((Target::Job(job), false)),
                    None => (draft.worker, key.clone()),
                }
            }
            _ => return Ok((target, false)),
        };
        self.recall_key(worker, &key)?;
        let is_shared = self.state().core.key_jobs(worker, &key).is_only_shared();
        let Target::Row(draft) = target else { return Ok((target, is_shared)) };
        Ok((Target::RowKey(worker, key, draft.action.task().map(Into::into)), is_shared))
    }

    /// This home's request for the draft's work, if its key turned out to be another job's.
    fn conflict_of(&mut self, draft: &Draft, key: &str) -> Result<Option<JobId>> {
        self.recall_key(draft.worker, key)?;
        let is_same = |(_, entry): &(JobId, &Entry)| {
            let request = entry.request.as_ref().filter(|_| entry.made_ms.is_some());
            request.is_some_and(|(it, _)| it.action == draft.action && it.params == draft.params)
        };
        let state = self.state();
        let same = state.core.book().keyed(draft.worker, key).filter(is_same);
        let newest = same.max_by_key(|(_, entry)| (!entry.is_turned_away(), entry.made_ms));
        Ok(newest.filter(|it| matches!(it.1.verdict(), Some(Verdict::Conflict(..)))).map(|it| it.0))
    }

    fn cancel_alone(&mut self, target: Target) -> Result<JobId> {
        let CancelPlan { jobs, request, answer } = self.open_jobs_of(target)?;
        self.commit(jobs.iter().map(|&job| Record::Job(job, Fact::Cancel)).collect())?;
        self.send_cancels(jobs);
        let new =
            request.map(|it| self.save(vec![it]).map_err(Error::without_index)).transpose()?;
        Ok(answer.or(new.map(|jobs| jobs[0])).expect("a job answers, or else a new request"))
    }

    fn send_cancels(&mut self, jobs: impl IntoIterator<Item = JobId>) {
        let mut state = self.state();
        for job in jobs {
            state.core.note_repeat(job);
            state.core.track(job);
        }
        state.wake();
    }

    fn open_jobs_of(&mut self, target: Target) -> Result<CancelPlan> {
        let mut cancel = match target {
            Target::Job(job) => {
                self.recall(job)?;
                let keyed = |it: &Entry| Some((it.worker, it.key.clone()?));
                let keyed = self.state().core.book().job(job).and_then(keyed);
                keyed.into_iter().try_for_each(|(worker, key)| self.recall_key(worker, &key))?;
                let jobs = self.state().core.book().with_twins(job);
                CancelPlan { answer: jobs.last().copied().or(Some(job)), jobs, request: None }
            }
            Target::Found(worker, job) => {
                match self.recall(job) {
                    Err(Error::NoSuchJob(_)) => {
                        self.commit(vec![Record::Job(job, Fact::Found(worker, None))])?
                    }
                    recalled => recalled?,
                }
                CancelPlan { jobs: vec![job], request: None, answer: Some(job) }
            }
            Target::Key(worker, key) => {
                self.recall_key(worker, &key)?;
                self.state().core.plan_key_cancel(worker, &key)
            }
            Target::RowKey(worker, key, task) => {
                let mut cancel = self.open_jobs_of(Target::Key(worker, key))?;
                cancel.request.iter_mut().for_each(|it| it.cancelled_task.clone_from(&task));
                cancel
            }
            Target::Row(draft) => {
                draft.tags().try_for_each(|tag| self.recall_tagged(tag))?;
                let state = self.state();
                let tagged = draft.tags().flat_map(|tag| state.core.book().tagged(tag));
                let jobs =
                    Vec::from_iter(tagged.filter(|it| !it.1.is_turned_away()).map(|it| it.0));
                // A step has a job for each set of sources that it has had.
                let known =
                    jobs.iter().rev().filter_map(|&job| Some((job, state.core.book().job(job)?)));
                let is_former = |it: &Entry| {
                    draft.sources.as_deref().is_some_and(|now| it.takes_other_than(now))
                };
                let answer = known
                    .filter(|it| !is_former(it.1))
                    .max_by_key(|it| it.1.made_ms)
                    .map(|it| it.0);
                CancelPlan { jobs, request: answer.is_none().then(|| (*draft).clone()), answer }
            }
        };
        cancel.jobs.retain(|job| self.state().core.book().is_open(*job));
        // A new request must outlast any that was left before it.
        cancel.request.iter_mut().for_each(|it| it.lifetime_ms = Some(MAX_LIFETIME_MS));
        Ok(cancel)
    }
}
