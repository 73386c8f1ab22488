//! What a user's commands commit: requests, cancels, and that a result was collected.

use super::Transaction;
use crate::{
    Error, Result,
    core::{Draft, Entry, Fact, Plan, Record, key_tag},
};
use sealrun_protocol::{Address, JobId, job::Action};
use std::mem;

impl Transaction<'_> {
    pub fn plan(&mut self, drafts: Vec<Draft>) -> Result<Plan> {
        drafts.iter().flat_map(Draft::tags).try_for_each(|tag| self.recall_tagged(tag))?;
        self.recall_rivals(&drafts)?;
        let plan = self.state().core.plan(drafts, self.now());
        plan.map_err(|(index, error)| Error::at_index(index)(error.into()))
    }

    pub fn save(&mut self, drafts: Vec<Draft>) -> Result<Vec<JobId>> {
        let plan = self.plan(drafts)?;
        self.commit(plan.records)?;
        let mut state = self.state();
        plan.jobs.iter().for_each(|job| state.send(*job));
        state.core.note_news_read();
        state.wake();
        Ok(plan.jobs)
    }

    /// Also cancels this home's other requests for the same key and work, which are the same job.
    pub fn cancel(&mut self, job: JobId) -> Result<()> {
        self.recall(job)?;
        let keyed =
            self.state().core.book().job(job).and_then(|it| Some((it.worker, it.key.clone()?)));
        keyed.into_iter().try_for_each(|(worker, key)| self.recall_key(worker, &key))?;
        let jobs = self.state().core.book().with_twins(job);
        self.cancel_all(jobs)
    }

    fn cancel_all(&mut self, mut jobs: Vec<JobId>) -> Result<()> {
        jobs.retain(|job| self.state().core.book().is_open(*job));
        self.commit(jobs.iter().map(|&job| Record::Job(job, Fact::Cancel)).collect())?;
        let core = &mut self.state().core;
        jobs.into_iter().for_each(|job| core.track(job));
        Ok(())
    }

    pub fn cancel_key(&mut self, worker: Address, key: String) -> Result<JobId> {
        let tag = key_tag(worker, &key);
        self.recall_key(worker, &key)?;
        let state = self.state();
        let holder = state.core.book().key_holder(tag);
        // A job that was accepted beside the holder, under another spelling, has a key of its own.
        let is_meant = |(_, entry): &(JobId, &Entry)| {
            entry.receipt.is_none() || holder.is_none() || entry.key.as_ref() == Some(&key)
        };
        let known = state.core.book().keyed(worker, &key).filter(is_meant).map(|(job, _)| job);
        let known = Vec::from_iter(known);
        drop(state);
        self.cancel_all(known)?;
        if let Some(job) = holder {
            return Ok(job);
        }
        // A pending request from here may yet lose the key to another, so name the key itself.
        // It must outlast any request that was left before it.
        let lifetime_ms = Some(sealrun_protocol::limits::MAX_LIFETIME_MS);
        let draft = Draft { key: Some(key), lifetime_ms, ..Draft::new(worker, Action::CancelKey) };
        self.save(vec![draft]).map(|jobs| jobs[0]).map_err(Error::without_index)
    }

    /// Commits [`super::State::handed`]. Returns whether any worker has yet to hear of a result.
    pub fn collect(&mut self) -> Result<bool> {
        let (handed, mut records) = (mem::take(&mut self.state().handed), Vec::new());
        for &(job, how) in &handed {
            self.recall(job)?;
            let state = self.state();
            let Some(record) = state.core.plan_collection(job, how) else { continue };
            if !state.lost_news.is_empty() {
                records.extend(state.core.book().records_of(job));
            }
            records.push(record);
        }
        self.commit(records)?;
        let mut state = self.state();
        handed.into_iter().for_each(|(job, _)| state.core.report(job));
        Ok(state.core.unreported().next().is_some())
    }
}
