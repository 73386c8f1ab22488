//! A job with no key stops an identical one until its user has been given what they asked for.
//!
//! That the home has the outcome is not enough: it may have come after the caller had given up, or
//! before a download that broke.

use super::{Book, Core, Entry, Fact, Record, work_tag};
use sealrun_protocol::{
    Hash, JobId,
    job::{Request, Verdict},
    message::ParamInfo,
};

/// How much of a job has reached its user. Each stands in for those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Given {
    /// That it is over, as a list or a status shows.
    #[default]
    End,
    /// What a wait returns or prints.
    Output,
    /// Its whole result, saved in a folder or given up.
    Files,
}

impl Core {
    /// Only this decides that a user has seen a job. Returns whether that is news.
    pub fn note_given(&mut self, job: JobId, given: Given) -> bool {
        let is_news = self.book.job(job).is_some_and(|it| it.is_seen_by(given));
        if is_news {
            self.save(Record::Job(job, Fact::Seen));
        }
        is_news
    }

    /// Its user has asked for this much of it. Returns whether that is news.
    pub fn note_wanted(&mut self, job: JobId, wanted: Given) -> bool {
        let is_news = self.book.job(job).is_some_and(|it| it.is_rival() && it.wanted < wanted);
        wanted.wish().filter(|_| is_news).map(|fact| self.save(Record::Job(job, fact))).is_some()
    }
}

impl Given {
    /// What says that this much is wanted.
    pub(super) fn wish(self) -> Option<Fact> {
        match self {
            Self::End => None,
            Self::Output => Some(Fact::Unprinted),
            Self::Files => Some(Fact::Unsaved),
        }
    }
}

impl Book {
    /// The tag of the request's work with no default written out, if its task has any. Defaults can
    /// change, so this never stands in for the request's own tag.
    pub(super) fn shortest_tag(&self, request: &Request, own: Hash) -> Option<Hash> {
        let infos = &self.worker(request.worker)?.task(request.task()?)?.params;
        let is_written = |it: &&ParamInfo| {
            it.default.is_some() && request.params.get(&it.name) == it.default.as_ref()
        };
        if !infos.iter().any(|it| is_written(&it)) {
            return infos.iter().any(|it| it.default.is_some()).then_some(own);
        }
        let mut shortest = request.clone();
        infos.iter().filter(is_written).for_each(|it| _ = shortest.params.remove(&it.name));
        Some(work_tag(&shortest))
    }

    pub(super) fn rival_rows(&self, job: JobId) -> Vec<(Hash, u64, JobId)> {
        let Some(entry) = self.job(job).filter(|it| !it.seen) else { return Vec::new() };
        let tags = entry.rival_tag().into_iter().chain(entry.shortest.map(rival_tag));
        tags.map(|tag| (tag, entry.order, job)).collect()
    }

    /// The job of which a request for this work, with no key, would be a repeat.
    pub(super) fn repeated_by(&self, work: Hash) -> Option<JobId> {
        let open = self.tagged(work).find(|(_, entry)| entry.is_open());
        open.map(|(job, _)| job).or_else(|| self.rivals(work).next())
    }

    /// The jobs whose place a second run of this work takes.
    pub(super) fn rivals(&self, work: Hash) -> impl Iterator<Item = JobId> {
        self.tagged(rival_tag(work)).filter(|(_, entry)| entry.is_rival()).map(|(job, _)| job)
    }
}

impl Entry {
    /// What to save ahead of a statement with this verdict.
    pub(super) fn fact_before(&self, verdict: &Verdict) -> Option<Fact> {
        let may_have_run = matches!(verdict, Verdict::Ended(_) | Verdict::Unknown(_));
        let (request, _) = self.request.as_ref()?;
        (self.is_nameless() && may_have_run && self.is_open() && !self.seen)
            .then(|| Fact::Unseen(work_tag(request)))
    }

    /// What the book finds it by until it is seen, so that many replicates need no search of them all.
    pub(super) fn rival_tag(&self) -> Option<Hash> {
        let (request, _) = self.request.as_ref().filter(|_| self.is_nameless() && !self.seen)?;
        Some(rival_tag(work_tag(request)))
    }

    pub(crate) fn is_seen_by(&self, given: Given) -> bool {
        self.is_unseen() && (given >= self.wanted || !self.has_result())
    }

    fn has_result(&self) -> bool {
        let is_inline = self.last_word.as_ref().is_some_and(|said| said.inline_bytes > 0);
        let is_gone = self.deleted || self.dropped.is_some();
        (is_inline || self.large_result().is_some()) && !is_gone
    }

    fn is_nameless(&self) -> bool {
        self.made_ms.is_some() && self.key.is_none() && self.intent.is_none()
    }

    /// Whether its end will stop a repeat, or does.
    fn is_rival(&self) -> bool {
        self.is_unseen() || self.is_nameless() && self.is_open() && !self.seen
    }

    fn is_unseen(&self) -> bool {
        self.unseen.is_some() && !self.seen
    }
}

pub(super) fn rival_tag(work: Hash) -> Hash {
    Hash::labelled("sealrun/1/client/rival", &[&work.0])
}
