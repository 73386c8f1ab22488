//! Why a request that was saved must not be sent after all.
//!
//! While it was pending here, the home's other machine may have given its key to a second worker, or
//! cancelled the same work.

use super::{Book, Core, Entry, Event, stem_tag};
use sealrun_protocol::JobId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error(
        "its key was given to worker {worker} as job {job:.12}, which has not signed that it never started"
    )]
    Elsewhere { worker: String, job: JobId },
    #[error("worker {0} has a job with its key, which may have used the reagent or still may")]
    Taken(String),
    #[error("you cancelled job {0:.12}, which has the same key and work")]
    Cancelled(JobId),
}

impl Book {
    /// Whether it is a request from here that has no answer, and would start a job.
    pub fn is_pending(&self, job: JobId) -> bool {
        self.job(job).is_some_and(Entry::may_repeat)
    }

    /// The key of a pending request.
    pub fn guarded_key(&self, job: JobId) -> Option<&str> {
        self.job(job).filter(|it| it.may_repeat())?.key.as_deref()
    }

    /// By its request or outcome, or by what its worker has said since.
    pub(super) fn is_reagent(&self, entry: &Entry) -> bool {
        entry.needed_key() || entry.task().is_some_and(|task| self.requires_key(entry.worker, task))
    }

    fn rival_elsewhere(&self, own: &Entry, key: &str) -> Option<Objection> {
        if own.again {
            return None;
        }
        let fleet_of = |it: &Entry| self.fleet_of(it.worker);
        let is_marked = |it: &Entry| self.is_reagent(it);
        let is_rival = |it: &Entry| {
            // A fleet gives the key to only one of the two, if both ask for it.
            let is_apart = fleet_of(own).is_none_or(|fleet| fleet_of(it) != Some(fleet));
            is_marked(own) && is_apart && self.may_consume(it, own.worker)
                || it.task() == own.task() && is_marked(it) != is_marked(own)
        };
        let (job, it) = self
            .alike_elsewhere(own.worker, key)
            .find(|(job, it)| is_rival(it) && self.may_have_run(*job, own.worker))?;
        Some(Objection::Elsewhere { worker: self.name_of(it.worker), job })
    }
}

impl Core {
    /// The jobs with its [key](Book::guarded_key), at any worker, must be in the book.
    pub fn objection(&self, job: JobId) -> Option<Objection> {
        let (own, key) = self.book.job(job).zip(self.book.guarded_key(job))?;
        let cancelled = || self.cancelled_twin(&own.request.as_ref()?.0).map(Objection::Cancelled);
        // `again` outranks only the cancels of earlier requests.
        self.book.rival_elsewhere(own, key).or_else(cancelled)
    }

    /// Only watches the job, until it is [tracked](Core::track) again, or its cancelled twin stands
    /// for it no longer.
    pub fn withhold(&mut self, job: JobId, why: Objection) {
        self.stop_leaving(job);
        let Some(entry) = self.book.job_mut(job) else { return };
        entry.objection = Some(why.into());
        self.news.has_withheld = true;
        if let Some(peer) = self.peers.get_mut(&entry.worker) {
            peer.withhold(job, entry);
            // The worker has the request, and would accept it once the inputs are there.
            peer.uploads.sender.iter_mut().for_each(|sender| sender.stop(job));
        }
        self.events.push_back(Event::Changed(job));
    }

    /// Any change of a job can end the cancel that withholds another request for its key. That one is
    /// then followed as before, so it passes the whole check again before it leaves.
    pub(super) fn review_twins(&mut self, changed: JobId) {
        if !self.news.has_withheld {
            return;
        }
        let Some(key) = self.book.job(changed).and_then(|it| it.key.as_ref()) else { return };
        let is_freed = |(_, it): &(JobId, &Entry)| {
            matches!(it.objection.as_deref(), Some(Objection::Cancelled(_)))
                && it.may_repeat()
                && it.request.as_ref().is_some_and(|own| self.cancelled_twin(&own.0).is_none())
        };
        let freed = self.book.tagged(stem_tag(key)).filter(is_freed).map(|(job, _)| job);
        Vec::from_iter(freed).into_iter().for_each(|job| self.follow(job, true));
    }
}
