//! What a user's commands commit: requests, and that a result was collected.

use super::Transaction;
use crate::{
    Error, Result,
    core::{Draft, Fact, Plan, Record},
};
use sealrun_protocol::JobId;
use std::mem;

impl Transaction<'_> {
    pub fn plan(&mut self, drafts: Vec<Draft>) -> Result<Plan> {
        if drafts.iter().any(|draft| draft.action.task().is_some()) {
            self.check_complete()?;
        }
        self.save_seen()?;
        drafts.iter().flat_map(Draft::tags).try_for_each(|tag| self.recall_tagged(tag))?;
        for Draft { action, key, again, .. } in &drafts {
            if let Some(key) = key.as_ref().filter(|_| !again && action.task().is_some()) {
                self.recall_elsewhere(key)?;
            }
        }
        self.recall_rivals(&drafts)?;
        let agains = Vec::from_iter(drafts.iter().map(|draft| draft.again));
        let plan = self.state().core.plan(drafts, self.now());
        let plan = plan.map_err(|(index, error)| Error::at_index(index)(error.into()))?;
        for (index, &job) in plan.jobs.iter().enumerate().filter(|(index, _)| !agains[*index]) {
            self.check_pending(job).map_err(Error::at_index(index))?;
        }
        Ok(plan)
    }

    /// Fails if the outbox is known to lack a file.
    pub fn check_complete(&mut self) -> Result<()> {
        self.outbox.check_complete()
    }

    /// See [`crate::core::Core::check_moves`].
    pub fn check_moves(&mut self, drafts: &[Draft]) -> Result<()> {
        drafts.iter().flat_map(|it| &it.key).try_for_each(|key| self.recall_elsewhere(key))?;
        let checked = self.state().core.check_moves(drafts);
        checked.map_err(|(index, error)| Error::at_index(index)(error.into()))
    }

    pub fn save(&mut self, drafts: Vec<Draft>) -> Result<Vec<JobId>> {
        let plan = self.plan(drafts)?;
        self.commit(plan.records)?;
        let mut state = self.state();
        for &job in &plan.jobs {
            state.send(job);
            state.core.note_checked(job);
        }
        drop(state);
        // They are saved whatever becomes of this, and the driver tries it again.
        let _ = self.let_requests_pass();
        self.state().wake();
        Ok(plan.jobs)
    }

    /// Commits [`super::State::seen`].
    fn save_seen(&mut self) -> Result<()> {
        let mut jobs = mem::take(&mut self.state().seen);
        // One that cannot be read stays unseen, which only stops a repeat.
        jobs.retain(|(job, given)| {
            self.recall(*job).is_ok()
                && self.state().core.book().job(*job).is_some_and(|it| it.is_seen_by(*given))
        });
        if jobs.is_empty() {
            return Ok(());
        }
        self.commit(jobs.into_iter().map(|(job, _)| Record::Job(job, Fact::Seen)).collect())
    }

    /// Commits [`super::State::handed`]. Returns whether any worker has yet to hear of a result.
    pub fn collect(&mut self) -> Result<bool> {
        self.save_seen()?;
        let (handed, mut records) = (mem::take(&mut self.state().handed), Vec::new());
        for &(job, how) in &handed {
            self.recall(job)?;
            let state = self.state();
            if let Some(digest) = state.core.book().job(job).and_then(|it| it.newly_saved(how)) {
                let day = self.today();
                self.outbox.note_day(day);
                records.push(Record::Job(job, Fact::SavedOn(day, digest)));
            }
            let Some(record) = state.core.plan_collection(job, how) else { continue };
            if !state.lost_news.is_empty() {
                records.extend(state.core.book().records_of(job)?);
            }
            records.push(record);
        }
        self.commit(records)?;
        let mut state = self.state();
        handed.into_iter().for_each(|(job, _)| state.core.report(job));
        Ok(state.core.unreported().next().is_some())
    }
}
