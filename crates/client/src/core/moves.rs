//! Stops a keyed job that has been turned to another worker while the first may still run it, or whose
//! key has been cancelled while its command ran.

use super::{Core, Draft, PlanError, key_tag};
use sealrun_protocol::{Address, JobId, job::Replaces, param};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The workers to which one set of jobs gives each key. A set that names two means both.
#[derive(Clone, Debug)]
pub struct Spread {
    workers: Arc<BTreeMap<String, BTreeSet<Address>>>,
    /// The cancels of those keys that the home had when the set's command began, if they were noted.
    cancels: Option<Arc<BTreeSet<JobId>>>,
}

impl Spread {
    pub fn of<'a>(jobs: impl Iterator<Item = (Address, &'a Option<String>)>) -> Self {
        let mut workers = BTreeMap::<_, BTreeSet<_>>::new();
        for (worker, key) in jobs {
            key.iter().for_each(|key| _ = workers.entry(key.clone()).or_default().insert(worker));
        }
        Self { workers: workers.into(), cancels: None }
    }

    pub fn of_drafts(drafts: &[Draft]) -> Self {
        Self::of(drafts.iter().map(|it| (it.worker, &it.key)))
    }

    fn gives(&self, worker: Address, key: &str) -> bool {
        self.workers.get(key).is_some_and(|workers| workers.contains(&worker))
    }
}

impl Core {
    /// For a command that begins now, and is to replace no job whose key is cancelled from now on. The
    /// jobs with each key must be in the book.
    pub fn note_cancels(&self, spread: Spread) -> Spread {
        let keys = spread.workers.iter().flat_map(|(key, at)| at.iter().map(move |at| (*at, key)));
        let cancels = keys.flat_map(|(worker, key)| self.book.key_cancels(worker, key));
        let cancels = BTreeSet::from_iter(cancels.map(|(job, _)| job));
        Spread { cancels: Some(cancels.into()), ..spread }
    }

    /// Whether it would start a job although its key is spent.
    fn is_new_heir(&self, Draft { worker, key, replaces, .. }: &Draft) -> bool {
        replaces.and_then(Replaces::outcome).is_some()
            && key.as_ref().is_some_and(|key| !self.book.has_sent(*worker, key, *replaces))
    }

    /// A cancel of the key that has overtaken this replacement. The worker has answered it, or will, with
    /// the job that was to be replaced.
    fn later_cancel(&self, draft @ Draft { worker, key, spread, .. }: &Draft) -> Option<JobId> {
        let (key, earlier) = key.as_ref().zip(spread.as_ref()?.cancels.as_ref())?;
        self.is_new_heir(draft).then_some(())?;
        self.book.key_cancels(*worker, key).map(|(job, _)| job).find(|job| !earlier.contains(job))
    }

    /// Another set's open job with the draft's key, at a worker whose saved tasks may be out of date.
    pub(super) fn possible_consumer(&self, draft: &Draft, all: &Spread) -> Option<JobId> {
        let (key, spread) = (draft.key.as_ref()?, draft.spread.as_ref().unwrap_or(all));
        let mut others = self.book.alike_elsewhere(draft.worker, key);
        let found = others.find(|(job, entry)| {
            !spread.gives(entry.worker, key)
                && self.book.is_open(*job)
                && self.book.may_have_gained_mark(entry)
        });
        found.map(|(job, _)| job)
    }

    /// The jobs with each key must be in the book.
    pub fn check_moves(&self, drafts: &[Draft]) -> Result<(), (usize, PlanError)> {
        let (all, mut firsts) = (Spread::of_drafts(drafts), BTreeMap::new());
        for (index, Draft { worker, action, params, key, again, spread, .. }) in
            drafts.iter().enumerate()
        {
            if self.later_cancel(&drafts[index]).is_some() {
                return Err((index, PlanError::Overtaken));
            }
            let (Some(key), Some(task), false) = (key, action.task(), again) else { continue };
            let is_meant = |other| spread.as_ref().unwrap_or(&all).gives(other, key);
            let mut own = self.book.tagged(key_tag(*worker, key));
            if own.any(|(_, entry)| !entry.is_turned_away()) && !self.is_new_heir(&drafts[index]) {
                continue;
            }
            // The drafts of several calls may share a plan.
            let first = *firsts.entry((key, task)).or_insert(*worker);
            if first != *worker && !is_meant(first) {
                return Err((index, PlanError::TwoWorkers(self.book.name_of(first))));
            }
            let task = || self.book.worker(*worker)?.task(task);
            let values = |params| param::canonical(task().map_or(&[], |it| &it.params), params);
            let open = self.book.alike_elsewhere(*worker, key).find(|&(job, entry)| {
                entry.key.as_ref() == Some(key)
                    && self.book.is_open(job)
                    && !is_meant(entry.worker)
                    && entry.request.as_ref().is_some_and(|(first, _)| {
                        first.action == *action && values(&first.params) == values(params)
                    })
            });
            if let Some((job, entry)) = open {
                let worker = self.book.name_of(entry.worker);
                return Err((index, PlanError::Elsewhere { worker, job }));
            }
        }
        Ok(())
    }
}
