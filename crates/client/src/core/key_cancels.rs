//! A cancel by key travels by key.
//!
//! Only the worker knows which job has a key now, since another machine may have replaced the one that
//! this home has. So each such cancel is a request of its own, beside those of the home's jobs.

use super::{Book, Core, Draft, Entry};
use sealrun_protocol::{Address, JobId, job::Action};

/// What it takes to cancel one key, job or row.
pub struct CancelPlan {
    /// Those that this home knows. Some may have ended.
    pub jobs: Vec<JobId>,
    pub request: Option<Draft>,
    /// The job that answers for the cancel, unless its request does.
    pub answer: Option<JobId>,
}

impl Entry {
    pub fn is_key_cancel(&self) -> bool {
        self.made_ms.is_some() && self.request.is_some() && self.task().is_none()
    }
}

impl Book {
    /// The open job that a cancel by key is meant for, while the worker has yet to answer that.
    pub fn aim_of(&self, cancel: &Entry) -> Option<JobId> {
        let key = cancel.key.as_ref().filter(|_| cancel.is_key_cancel() && cancel.is_open())?;
        let jobs = self
            .keyed(cancel.worker, key)
            .filter(|(_, it)| it.is_open() && !it.is_key_cancel() && it.cancels.reach().is_some());
        jobs.max_by_key(|(_, it)| (it.receipt.is_some(), self.age_rank(it))).map(|(job, _)| job)
    }

    /// An unanswered cancel of a replacement's key, which would stop that if it arrived second.
    pub(super) fn cancel_ahead_of(&self, heir: &Entry) -> Option<JobId> {
        let key = heir.key.as_ref().filter(|_| heir.may_repeat() && heir.replaces().is_some())?;
        self.key_cancels(heir.worker, key).find(|(_, it)| it.is_open()).map(|(job, _)| job)
    }

    /// Every cancel by this key that the home has made.
    pub fn key_cancels(&self, worker: Address, key: &str) -> impl Iterator<Item = (JobId, &Entry)> {
        self.keyed(worker, key).filter(|(_, it)| it.is_key_cancel())
    }
}

impl Core {
    /// Lets the replacements go on that have waited for this job, if it is a cancel by key.
    pub(super) fn review_heirs(&mut self, answered: JobId) {
        let Some(cancel) = self.book.job(answered).filter(|it| it.is_key_cancel()) else { return };
        let keyed = cancel.key.iter().flat_map(|key| self.book.keyed(cancel.worker, key));
        let held = keyed.map(|(job, _)| job).filter(|job| self.inquiries.holds(*job));
        self.bring_up(held.collect());
    }

    /// The jobs with the key's tags must be in the book.
    pub fn plan_key_cancel(&self, worker: Address, key: &str) -> CancelPlan {
        let known = self.key_jobs(worker, key);
        let card = self.book.worker(worker).and_then(|it| it.card.as_ref());
        let can_sign = card.is_some_and(|it| it.grant.is_some()) && !self.book.doubts_age(worker);
        // The request could be answered by the job that is being replaced. And where none can be made,
        // that must not keep a job from being cancelled.
        let answer = known.pending_heir().or(known.open_holder(key).filter(|_| !can_sign));
        // An earlier cancel that is over says nothing of a key that may have been freed since.
        let draft =
            Draft { key: Some(key.into()), again: true, ..Draft::new(worker, Action::CancelKey) };
        let request = (can_sign || answer.is_none()).then_some(draft);
        CancelPlan { jobs: known.to_cancel(key), request, answer }
    }
}
