//! The check that every saved request passes before it is sent, however long its process has been open.

use super::Transaction;
use crate::{Error, Result};
use sealrun_protocol::JobId;

impl Transaction<'_> {
    /// Only this lets requests leave. A missing file could hold the cancel of any.
    pub fn let_requests_pass(&mut self) -> Result<()> {
        self.check_complete()?;
        loop {
            let Some(job) = self.state().core.next_unchecked() else { break };
            self.recall_for_objection(job)?;
            let core = &mut self.state().core;
            core.objection(job).into_iter().for_each(|why| core.withhold(job, why));
            core.note_checked(job);
        }
        self.state().core.note_news_read();
        Ok(())
    }

    /// Tells a caller at once if the request would not pass.
    pub fn check_pending(&mut self, job: JobId) -> Result<()> {
        if !self.state().core.book().is_pending(job) {
            return Ok(());
        }
        self.check_complete()?;
        self.recall_for_objection(job)?;
        self.state().core.objection(job).map_or(Ok(()), |why| Err(Error::Withheld(job, why)))
    }

    fn recall_for_objection(&mut self, job: JobId) -> Result<()> {
        let state = self.state();
        let book = state.core.book();
        let Some((entry, key)) = book.job(job).zip(book.guarded_key(job)) else { return Ok(()) };
        let (worker, key) = (entry.worker, key.to_owned());
        drop(state);
        self.recall_key(worker, &key)?;
        self.recall_elsewhere(&key)
    }
}
