//! A reagent's request can be pending here while the home's other machine gives its key to a second worker.
//! Once that machine's files have arrived, sending the request would knowingly run the reagent twice.

use super::Transaction;
use crate::{
    Result,
    core::{Entry, PlanError},
};
use sealrun_protocol::JobId;

impl Transaction<'_> {
    /// Call it before a saved request is sent again.
    pub fn check_pending(&mut self, job: JobId) -> Result<()> {
        let pending =
            self.state().core.book().pending_reagent(job).map(|it| (it.worker, it.key.clone()));
        let Some((worker, Some(key))) = pending else { return Ok(()) };
        self.recall_elsewhere(&key)?;
        let state = self.state();
        let book = state.core.book();
        let fleet_of = |worker| book.worker(worker)?.card.as_ref()?.fleet;
        // A fleet gives the key to only one of the two.
        let is_rival = |it: &Entry| {
            !it.again && fleet_of(worker).is_none_or(|own| fleet_of(it.worker) != Some(own))
        };
        match book.consumer_elsewhere(worker, &key).filter(|(_, it)| is_rival(it)) {
            Some((job, it)) => {
                Err(PlanError::Elsewhere { worker: book.name_of(it.worker), job }.into())
            }
            None => Ok(()),
        }
    }
}
