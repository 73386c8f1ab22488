//! Holds requests back until the outbox has been read, since another process may have cancelled them,
//! or saved an [objection](super::Objection) to one.

use super::{Core, Fact, Record, stem_tag};
use sealrun_protocol::{Address, JobId};
use std::collections::BTreeSet;

#[derive(Default)]
pub(super) struct News {
    /// Whether other processes can add records.
    is_shared: bool,
    /// Whether theirs have been applied since the commands were last drained.
    is_read: bool,
    /// The workers whose requests are waiting for that.
    held: BTreeSet<Address>,
    /// Requests that are being sent, and to which there may be a new objection.
    pub unchecked: BTreeSet<JobId>,
    /// Whether any request has ever been withheld, which is rare.
    pub has_withheld: bool,
}

impl News {
    /// Whether a request may go to this worker, or its mirrors, now. If not, it waits for a reading.
    pub fn lets_pass(&mut self, worker: Address) -> bool {
        let passes = self.unchecked.is_empty() && self.is_read || !self.is_shared;
        self.held.extend((!passes).then_some(worker));
        passes
    }

    pub fn expire(&mut self) {
        self.is_read = false;
    }
}

impl Core {
    /// From now on, a request that has no receipt leaves only right after [`Core::note_news_read`].
    pub fn share_outbox(&mut self) {
        self.news.is_shared = true;
    }

    /// Whether to apply what other processes have saved, and then call [`Core::note_news_read`].
    pub fn awaits_news(&self) -> bool {
        !self.news.held.is_empty() || self.news.is_shared && !self.news.unchecked.is_empty()
    }

    /// No request leaves while there is one. See [`Core::objection`].
    pub fn next_unchecked(&self) -> Option<JobId> {
        self.news.unchecked.first().copied()
    }

    pub fn note_checked(&mut self, job: JobId) {
        self.news.unchecked.remove(&job);
    }

    /// The home may have gained any record.
    pub fn check_all_again(&mut self) {
        let tracked = self.peers.values().flat_map(|peer| peer.tracked());
        let jobs = Vec::from_iter(tracked.filter(|job| self.is_guarded(*job)));
        self.news.unchecked.extend(jobs);
    }

    /// Applies a record, and notes the requests that it may speak against.
    pub(super) fn learn(&mut self, record: Record) {
        let job = match &record {
            Record::Job(job, Fact::Request { .. } | Fact::Body(_)) => Some(*job),
            Record::Job(job, fact) if fact.cancels() => Some(*job),
            Record::Tasks(worker, tasks)
                if self.book.worker(*worker).is_some_and(|it| it.gains_a_mark(tasks)) =>
            {
                self.check_all_again();
                None
            }
            _ => None,
        };
        let changed = if let Record::Job(job, _) = &record { Some(*job) } else { None };
        self.book.apply(record);
        changed.into_iter().for_each(|job| self.review_twins(job));
        let job = job.filter(|_| self.has_acted);
        let Some(key) = job.and_then(|job| self.book.job(job)?.key.as_ref()) else { return };
        let alike = self.book.tagged(stem_tag(key)).map(|(job, _)| job);
        let jobs = Vec::from_iter(alike.filter(|job| self.is_guarded(*job)));
        self.news.unchecked.extend(jobs);
    }

    fn is_guarded(&self, job: JobId) -> bool {
        self.book.guarded_key(job).is_some() && self.is_sent(job)
    }

    /// The book has all that the outbox has. Drain [`Core::poll_command`] at once.
    pub fn note_news_read(&mut self) {
        self.news.is_read = true;
        self.active.append(&mut self.news.held);
    }
}
