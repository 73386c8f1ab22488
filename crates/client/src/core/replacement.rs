//! Jobs that take over the key of an earlier one.

use super::{Book, Entry, record::likeness_tag};
use sealrun_protocol::{
    Address, JobId,
    job::{KeyScope, Replaces, Request},
};

impl Entry {
    /// The job whose key it asks for.
    pub fn replaces(&self) -> Option<JobId> {
        self.request.as_ref()?.0.replaced()
    }
}

impl Book {
    /// By the worker's last card. One that does also takes sets of cancels.
    pub fn takes_replacements(&self, worker: Address) -> bool {
        self.worker(worker).and_then(|it| it.card.as_ref()?.takes_replacements) == Some(true)
    }

    /// A job that has this one's key now, or a request that may yet take it. The jobs with that key
    /// must be in the book.
    pub fn replacement_of(&self, job: JobId) -> Option<(JobId, &Entry)> {
        let key = self.job(job).filter(|it| !it.is_open())?.key.as_ref()?;
        let asking = self.tagged(likeness_tag(key)).filter(|(_, it)| it.replaces() == Some(job));
        let heirs = asking.filter_map(|(id, _)| self.answering(id));
        heirs
            .filter(|(id, it)| *id != job && !it.is_turned_away())
            .min_by_key(|(_, it)| it.may_be_alias())
    }

    /// As [`Self::replacement_of`], for a job that never started. It also finds a later job that may have,
    /// if the jobs in between are unknown here, or the worker has dropped its request.
    pub fn heir_of_unstarted(&self, job: JobId) -> Option<JobId> {
        let old = self.job(job)?;
        let is_later = |(_, it): &(JobId, &Entry)| {
            let is_unread = it.request.is_none() && it.key_scope() != Some(KeyScope::User);
            it.worker == old.worker
                && (is_unread || it.replaces().is_some())
                && !(it.never_started() || it.is_turned_away() || it.alias().is_some())
        };
        let later = self.tagged(likeness_tag(old.key.as_ref()?)).find(is_later);
        later.or_else(|| self.replacement_of(job)).map(|(heir, _)| heir)
    }

    /// The jobs at other workers that spent such a key and never started, with their workers and keys.
    pub fn unstarted_elsewhere(&self, worker: Address, key: &str) -> Vec<(JobId, Address, String)> {
        let alike = self.alike_elsewhere(worker, key);
        let unstarted = alike.filter(|(_, it)| it.never_started() && !it.is_turned_away());
        unstarted.filter_map(|(job, it)| Some((job, it.worker, it.key.clone()?))).collect()
    }

    /// Those of them from whose workers a job of this task on `next` would take a reagent, with no
    /// coordinator to stop a second run. There are none if the plan will name a rival anyway, which it
    /// does not with `again`.
    pub fn left_behind(
        &self,
        next: Address,
        task: &str,
        key: &str,
        again: bool,
    ) -> Vec<(JobId, Address, String)> {
        let consumes = self.requires_key(next, task);
        let is_same_reagent = |old: &Entry| match old.task() {
            Some(other) if other != task => {
                consumes && (old.needed_key() || old.key_scope() != Some(KeyScope::User))
            }
            _ => consumes || old.needed_key() || self.requires_key(old.worker, task),
        };
        let mut jobs = self.unstarted_elsewhere(next, key);
        jobs.retain(|(job, worker, _)| {
            self.fleet_of(next).is_none_or(|it| self.fleet_of(*worker) != Some(it))
                && self.job(*job).is_some_and(is_same_reagent)
                && (again || !consumes || self.consumer_elsewhere(next, key).is_none())
        });
        jobs
    }

    /// How often this job's key may have left its worker, for a replacement from here to say that it
    /// is back. The home knows only where its own move went, and not how many others there were.
    pub fn moves_to_follow(&self, job: JobId, again: bool) -> u32 {
        if again { u32::MAX } else { self.job(job).is_some_and(|it| it.has_moved).into() }
    }

    /// Whether a request would only repeat one that has the key on this worker, or may get it.
    pub fn has_sent(&self, worker: Address, key: &str, replaces: Option<Replaces>) -> bool {
        let is_plain = replaces.and_then(Replaces::outcome).is_none();
        self.keyed(worker, key).any(|(_, it)| {
            let own = it.request.as_ref().and_then(|own| own.0.replaces);
            !it.is_turned_away() && (is_plain || own == replaces)
        })
    }

    /// Whether this home asked to replace the job while that was open, and so was given the job itself.
    pub fn was_kept(&self, job: JobId, worker: Address, key: &str) -> bool {
        self.keyed(worker, key).any(|(_, it)| {
            it.request.as_ref().is_some_and(|own| own.0.replaces == Some(Replaces::Nothing))
                && it.alias().map_or(it.is_open(), |first| first == job)
        })
    }

    /// Whether the key has gone on from the job that answers for this one.
    pub(super) fn has_lost_key(&self, job: JobId) -> bool {
        let heir = self.answering(job).and_then(|(first, _)| self.replacement_of(first));
        heir.is_some_and(|(_, entry)| !entry.may_be_alias())
    }

    /// Whether a job with a request's key and work is no answer to it, being from another turn of the key.
    pub(super) fn is_other_round(&self, job: JobId, request: &Request) -> bool {
        // It takes a request of its own to remember that an open job was kept.
        let keeps = request.replaces.is_some() && self.is_open(job);
        match keeps || request.replaced().is_some() {
            true => {
                self.job(job).and_then(|it| it.request.as_ref()?.0.replaces) != request.replaces
            }
            false => request.key.is_some() && self.has_lost_key(job),
        }
    }
}
