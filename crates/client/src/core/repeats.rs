//! Pending requests that repeat a job from another machine, while the worker cannot say so.
//!
//! A search for a key before signing can miss, since a mirror may be slow. So the key is sought for as
//! long as its request is pending. The job that a deposit files under it then answers for the request,
//! as it would have if that search had found it.

use super::{Book, Core, Draft, Entry, Event, Fact, Record, key_tag};
use sealrun_protocol::{
    Address, Hash, JobId,
    job::{KeyScope, Payload, Replaces, Request, Verdict},
    job_key::may_differ,
    param,
    source::Source,
};
use std::collections::BTreeSet;

/// How far the job of a sheet's row has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Pending,
    /// Nothing says that it has started.
    Cancelled,
    /// It runs whether or not it is sent again.
    Left,
    /// Its worker may have run it.
    Decided,
}

impl Book {
    /// `None` if the intent would get a new request.
    pub fn reach(&self, intent: Hash) -> Option<Reach> {
        let reach = |(_, entry): (JobId, &Entry)| match entry.may_repeat() {
            true if entry.left => Some(Reach::Left),
            true => Some(Reach::Pending),
            false if entry.is_turned_away() => entry.cancel.then_some(Reach::Cancelled),
            false if entry.never_started() || entry.is_open() && entry.receipt.is_none() => {
                Some(Reach::Cancelled)
            }
            false => Some(Reach::Decided),
        };
        self.tagged(intent).filter_map(reach).max()
    }

    /// Equal for requests that ask for the same work, under the task's latest known definition. A job
    /// may have run under another, so this never lets one answer for a request.
    pub(super) fn meaning(&self, request: &Request) -> Hash {
        let task = || self.worker(request.worker)?.task(request.task()?);
        let params = param::canonical(task().map_or(&[], |it| &it.params), &request.params);
        request.content_with(&params, request.input_contents()[0])
    }

    /// Whether a draft may get this job's key although its user has not named the job. A mistyped key
    /// may have met it, so the draft needs its task, and all of a reagent's work but for replaced sources.
    pub fn is_retried_by(&self, job: JobId, draft: &Draft) -> bool {
        let (Some((_, entry)), Some(task)) = (self.answering(job), draft.action.task()) else {
            return false;
        };
        let is_reagent =
            entry.key_scope() == Some(KeyScope::Worker) || self.requires_key(draft.worker, task);
        let Some((old, _)) = &entry.request else { return !is_reagent };
        let infos = self.worker(draft.worker).and_then(|it| it.task(task));
        let meant = |params| param::canonical(infos.map_or(&[], |it| &it.params), params);
        let digest = |inputs: &Option<Payload>, plain: Option<[Hash; 2]>| {
            plain.map(|it| it[0]).or_else(|| inputs.as_ref().map(Payload::content))
        };
        let inputs = digest(&draft.inputs, draft.plain_inputs);
        let taken = BTreeSet::from_iter(old.sources.iter().flatten().map(|it| it.job.short()));
        let is_kept = |it: &Source| {
            taken.contains(&it.job.short()) || self.job(it.job).and_then(Entry::replaces).is_some()
        };
        let params = old.all_params();
        let is_same = meant(&params) == meant(&draft.params)
            && (inputs.is_none() || inputs == digest(&old.inputs, old.plain_inputs))
            && draft.sources.iter().flatten().all(is_kept);
        old.task().is_none_or(|it| it == task && (is_same || !is_reagent))
    }

    /// The form of a replacement whose user says `again`. A worker needs that word for a job that a
    /// client of 0.5.0 has sent, as may be so for any whose request is dropped.
    pub fn insisting(&self, replaces: Replaces) -> Replaces {
        let is_newer = |job| {
            let request = self.job(job).and_then(|it| it.request.as_ref());
            request.is_some_and(|(it, _)| it.task().is_none() || it.takes_trees.is_some())
        };
        match replaces.outcome() {
            Some((job, digest)) if !is_newer(job) => Replaces::Back(job, digest, replaces.moves()),
            _ => replaces,
        }
    }

    /// Whether a cancel by key may name this task, and so leave the key its user's own.
    pub(super) fn may_cancel_as(&self, worker: Address, task: &str) -> bool {
        let card = self.worker(worker).and_then(|it| it.card.as_ref());
        card.is_some_and(|it| it.takes_cancelled_tasks == Some(true))
            && !self.requires_key(worker, task)
    }

    /// The open requests that this home has made for a job's key and work, and last the job, if that
    /// is open. One that has run has no twins: theirs is a second run.
    pub fn with_twins(&self, job: JobId) -> Vec<JobId> {
        let is_open = self.is_open(job);
        let Some(entry) = self.job(job).filter(|it| is_open || it.is_turned_away()) else {
            return Vec::new();
        };
        let content = |entry: &Entry| Some(self.meaning(&entry.request.as_ref()?.0));
        let keyed = entry.key.iter().flat_map(|key| self.keyed(entry.worker, key));
        let twins = keyed.filter(|&(other, it)| {
            other != job && it.made_ms.is_some() && it.is_open() && content(it) == content(entry)
        });
        twins.map(|(twin, _)| twin).chain(is_open.then_some(job)).collect()
    }

    /// Whether this home made a request after its own job with that key had ended, as `again` does.
    pub(super) fn is_second_run(&self, later: &Entry, first: &Entry) -> bool {
        let ended_ms = first.last_word.as_ref().map(|said| self.signed_ms(first, said));
        first.made_ms.and(ended_ms).is_some_and(|ms| later.made_ms >= Some(ms))
    }

    /// The key of a pending request, unless it is known to belong to other work.
    pub(super) fn key_to_seek<'a>(&self, entry: &'a Entry) -> Option<&'a str> {
        let key = entry.key.as_deref().filter(|_| entry.may_repeat())?;
        let mut others = self.keyed(entry.worker, key);
        (!others.any(|(_, first)| entry.is_repeat_of(first) == Some(false))).then_some(key)
    }
}

impl Core {
    /// A deposit has said that `key` leads to the job `first`.
    pub(super) fn link_repeats(&mut self, worker: Address, key: &str, first: JobId) {
        let Some(holder) = self.book.job(first).filter(|it| it.worker == worker) else { return };
        let keyed = self.book.tagged(key_tag(worker, key));
        let repeats = keyed.filter(|(_, it)| {
            it.may_repeat()
                && it.is_repeat_of(holder) == Some(true)
                && !self.book.is_second_run(it, holder)
        });
        for job in Vec::from_iter(repeats.map(|(job, _)| job)) {
            let record = Record::Job(job, Fact::Repeats(first));
            self.events.push_back(Event::Save(record.clone()));
            self.apply(record);
        }
    }
}

impl Entry {
    /// A cancel must still reach the worker.
    pub(super) fn may_repeat(&self) -> bool {
        self.made_ms.is_some() && self.is_open() && self.receipt.is_none() && !self.cancel
    }

    /// `None` unless `first` has an outcome, and both requests are here.
    fn is_repeat_of(&self, first: &Self) -> Option<bool> {
        let ((own, _), (theirs, _)) = self.request.as_ref().zip(first.request.as_ref())?;
        let readers = theirs.readers.as_deref().unwrap_or_default();
        matches!(first.verdict(), Some(Verdict::Ended(_)))
            .then(|| is_same_work(own, theirs) && own.reader_change(readers).is_none())
    }
}

/// For requests whose keys have one form. Only the worker can say whether `40.000` may stand for `40`.
pub(super) fn is_same_work(later: &Request, first: &Request) -> bool {
    let is_sure = later.key.iter().zip(&first.key).all(|(key, first)| !may_differ(key, first));
    let is_same_round = later.replaced().is_none_or(|old| first.replaced() == Some(old));
    is_same_round && is_sure && later.content() == first.content()
}
