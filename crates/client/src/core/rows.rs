//! What the book says of sheets' rows without keys.

use super::{Book, Core, Entry, Reach};
use sealrun_protocol::{
    Address, Hash, JobId,
    job::{Request, State, Verdict},
    row::Rule,
    source::Source,
};
use std::collections::{BTreeSet, HashMap};

/// What a home has of some rows.
#[derive(Debug, Default)]
pub struct RowBook {
    /// By intent. One that would get a new request has none.
    pub reaches: HashMap<Hash, Reach>,
    /// By intent. One whose requests were all turned away has none.
    pub jobs: HashMap<Hash, RowJob>,
    /// By intent, the job that stood in the way of its last request, if that was a retry.
    pub rivals: HashMap<Hash, JobId>,
    /// Of the jobs that were made here.
    pub intents: HashMap<JobId, Hash>,
}

#[derive(Clone, Copy, Debug)]
pub struct RowJob {
    /// The one that answers for the row's request.
    pub job: JobId,
    pub made_ms: Option<u64>,
    /// The worker has yet to say what becomes of that request.
    pub is_pending: bool,
}

impl Core {
    /// The saved card may be a backup's, from before the worker's upgrade. Unless somebody has just
    /// said that it is still of 0.5.0, a refusal by that release is the lesser harm than a second run.
    pub(super) fn names_rows(&self, worker: Address) -> bool {
        let has_answered = self.peers.get(&worker).is_some_and(|peer| peer.card.is_some());
        let pinned = self.book.worker(worker);
        let have_mirrors = pinned.is_some_and(|it| it.reading.is_some() || it.lacks_clocks);
        self.book.knows_rows(worker) || !(has_answered || have_mirrors)
    }
}

impl Book {
    /// Whether the worker's last card, or one of its mirrors since, says that it remembers rows.
    pub fn knows_rows(&self, worker: Address) -> bool {
        let Some(pinned) = self.worker(worker) else { return false };
        pinned.has_learnt_rows || pinned.card.as_ref().and_then(|it| it.knows_rows) == Some(true)
    }

    pub fn rows(&self, intents: &[Hash], jobs: &[JobId]) -> RowBook {
        let job_of = |intent| {
            let (request, entry) = self.newest_for(intent)?;
            let is_pending = entry.is_open() && entry.receipt.is_none();
            Some(RowJob {
                job: entry.alias().unwrap_or(request),
                made_ms: entry.made_ms,
                is_pending,
            })
        };
        let rival_of = |intent| {
            let (_, last) = self.tagged(intent).max_by_key(|(_, entry)| self.age_rank(entry))?;
            let is_retry = last.request.as_ref()?.0.retried().is_some();
            let Verdict::Conflict(job, _) = last.verdict().filter(|_| is_retry)? else {
                return None;
            };
            Some(*job)
        };
        RowBook {
            rivals: intents.iter().filter_map(|&it| Some((it, rival_of(it)?))).collect(),
            reaches: intents.iter().filter_map(|&it| Some((it, self.reach(it)?))).collect(),
            jobs: intents.iter().filter_map(|&it| Some((it, job_of(it)?))).collect(),
            intents: jobs.iter().filter_map(|&it| Some((it, self.job(it)?.intent?))).collect(),
        }
    }

    /// A step whose source's key has gone to another job is other work, and must name the job that it
    /// follows. A success is followed only for a source that came after its end, as once the lab has
    /// freed a key. Any other may just be another ID of the same source, or an older one.
    pub(super) fn rule_for_new_sources(&self, intent: Hash, request: &Request) -> Option<Rule> {
        let (last, _) = self.newest_for(intent).filter(|it| it.1.has_other_sources(request))?;
        let (job, entry) = self.answering(last)?;
        let has_succeeded = match entry.verdict() {
            Some(Verdict::Ended(outcome)) => outcome.state == State::Succeeded,
            Some(Verdict::Expired(summary)) => summary.state == State::Succeeded,
            _ => false,
        };
        let ended = entry.last_word.as_ref().filter(|_| has_succeeded);
        let ended_ms = ended.map(|said| self.local_ms(entry.worker, said.statement.time_ms));
        let sources = request.sources.iter().flatten().filter_map(|it| self.job(it.job));
        let accepted_ms = |it: &Entry| {
            let said = it.receipt.as_ref().or(it.last_word.as_ref())?;
            Some(self.local_ms(it.worker, said.statement.time_ms))
        };
        let is_outdated = ended_ms.is_some() && sources.filter_map(accepted_ms).max() > ended_ms;
        Some(if is_outdated { Rule::After(Some(job)) } else { Rule::Retry(job) })
    }

    fn newest_for(&self, intent: Hash) -> Option<(JobId, &Entry)> {
        let requests = self.tagged(intent).filter(|(_, entry)| !entry.is_turned_away());
        requests.max_by_key(|(_, entry)| self.age_rank(entry))
    }
}

impl Entry {
    /// Whether both are steps, and take the files of different jobs.
    pub(super) fn has_other_sources(&self, request: &Request) -> bool {
        request.sources.as_deref().is_some_and(|it| self.takes_other_than(it))
    }

    /// Whether it is a step, and takes the files of other jobs than these.
    pub fn takes_other_than(&self, sources: &[Source]) -> bool {
        let jobs = |all: &[Source]| BTreeSet::from_iter(all.iter().map(|it| it.job.short()));
        let own = self.request.as_ref().and_then(|it| it.0.sources.as_deref());
        own.is_some_and(|own| jobs(own) != jobs(sources))
    }
}
