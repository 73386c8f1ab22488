//! A job with no key stops an identical one until its user has been given its end.
//!
//! That the home has the outcome is not enough: it may have come after the caller had given up, or
//! before a download that broke.

use super::{Book, Core, Entry, Fact, Record, work_tag};
use sealrun_protocol::{Hash, JobId, job::Verdict};

impl Core {
    /// Returns whether that is news.
    pub fn note_seen(&mut self, job: JobId) -> bool {
        let is_news = self.book.job(job).is_some_and(Entry::is_unseen);
        if is_news {
            self.save(Record::Job(job, Fact::Seen));
        }
        is_news
    }

    /// Its user has asked for the result in a folder. Returns whether that is news.
    pub fn note_unsaved(&mut self, job: JobId) -> bool {
        let will_stop = |it: &Entry| it.is_unseen() || it.is_nameless() && it.is_open();
        let is_news = self.book.job(job).is_some_and(|it| will_stop(it) && !it.unsaved);
        if is_news {
            self.save(Record::Job(job, Fact::Unsaved));
        }
        is_news
    }
}

impl Book {
    /// The job of which a request for this work, with no key, would be a repeat.
    pub(super) fn repeated_by(&self, work: Hash) -> Option<JobId> {
        let open = self.tagged(work).find(|(_, entry)| entry.is_open());
        let (last, newest) = self.tagged(work).max_by_key(|(_, entry)| self.age_rank(entry))?;
        // The home's clock may have been set back, so one that the worker got after that ended counts too.
        let ended_ms = newest.last_word.as_ref().map(|it| it.statement.time_ms);
        let is_later = |entry: &Entry| {
            let first = entry.receipt.as_ref().or(entry.last_word.as_ref());
            first.zip(ended_ms).is_some_and(|(first, ms)| first.statement.time_ms > ms)
        };
        let unseen =
            || self.tagged(work).find(|(job, it)| it.is_unseen() && (*job == last || is_later(it)));
        open.or_else(unseen).map(|(job, _)| job)
    }
}

impl Entry {
    /// What to save ahead of a statement with this verdict.
    pub(super) fn fact_before(&self, verdict: &Verdict) -> Option<Fact> {
        let may_have_run = matches!(verdict, Verdict::Ended(_) | Verdict::Unknown(_));
        let (request, _) = self.request.as_ref()?;
        (self.is_nameless() && may_have_run && self.is_open())
            .then(|| Fact::Unseen(work_tag(request)))
    }

    fn is_nameless(&self) -> bool {
        self.made_ms.is_some() && self.key.is_none() && self.intent.is_none()
    }

    pub(crate) fn is_unseen(&self) -> bool {
        self.unseen.is_some() && !self.seen
    }
}
