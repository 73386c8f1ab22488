//! A result that is a tree. The job's [`Outflow`] stores it, and this follows that in the journal.

use super::{Packing, salvage::leaves_nothing};
use crate::{
    blobs::{LARGE_BYTES, ReadWhole, Survey, Trust},
    machine::{Result, Worker, space::sealed},
    outflow::Outflow,
};
use sealrun_protocol::{
    JobId,
    job::{Outcome, Payload},
    limits::MAX_BLOB_BYTES,
    tree::Tree,
};
use sealrun_storage::Disk;
use std::{io, sync::LazyLock};

/// `trees` or `blobs`, so that one test can take either path, whatever the size of its result.
static FORCED: LazyLock<String> =
    LazyLock::new(|| std::env::var("SEALRUN_TEST_RESULTS").unwrap_or_default());

impl<D: Disk> Worker<D> {
    /// A large result is a tree if its user can read one, since a tree's files stay whole until the outcome.
    /// Beside one holder no copy can make way, so all of them must fit in the room for copies.
    /// A folder that cannot turn into the copies after the outcome would leave a tight disk with none,
    /// so it is sealed in place as one blob. But that is not worth sending again what has left early.
    pub(super) fn wants_tree(&mut self, job: JobId, survey: &Survey) -> bool {
        let len = survey.len;
        if !self.takes_trees(job) {
            return false;
        } else if self.is_tree_forced(job) && (len <= LARGE_BYTES || self.has_two_holders()) {
            return true;
        } else if len <= LARGE_BYTES || len > MAX_BLOB_BYTES {
            return len > LARGE_BYTES;
        }
        let facts = self.facts_for(job);
        let turns_into_copies = survey.is_whole && leaves_nothing(self.outcome_so_far(job));
        let early = self.outflows.get(job).filter(|it| it.blobs().next().is_some());
        match facts.has_two_holders {
            true => turns_into_copies || early.is_some() || sealed(len) <= facts.spare_disk / 2,
            false => sealed(len) <= facts.room_for_copies(early.map_or(0, Outflow::local_bytes)),
        }
    }

    pub(super) fn is_tree_forced(&self, job: JobId) -> bool {
        *FORCED == "trees" && self.takes_trees(job)
    }

    pub(in crate::machine) fn takes_trees(&self, job: JobId) -> bool {
        self.scheduler.get(&job).is_some_and(|it| it.takes_trees) && *FORCED != "blobs"
    }

    pub(super) fn has_tree(&self, job: JobId) -> bool {
        matches!(self.outcome_so_far(job).output, Some(Payload::Tree(_)))
    }

    /// The outcome of a tree that is recorded already has what its own survey found.
    pub(super) fn begin_tree(&mut self, job: JobId, survey: Survey) {
        self.outflow(job).handle_surveyed(survey.len);
        self.packer(job).state = Packing::Flowing(Some(survey).filter(|_| !self.has_tree(job)));
        self.space.set_promise(job, self.promise(job, self.scheduler[&job].stage()));
    }

    pub(in crate::machine) fn tree_planned(
        &mut self,
        job: JobId,
        tree: ReadWhole<Box<Tree>>,
    ) -> Result {
        let Some(Packing::Flowing(survey)) = self.packers.get_mut(&job).map(|it| &mut it.state)
        else {
            return Ok(());
        };
        match (survey.take(), tree.map(Payload::Tree)) {
            (Some(survey), payload) => self.record_payload(job, survey, payload),
            (None, payload) => self.record_output(
                job,
                Outcome { output: Some(payload.into_inner()), ..self.outcome_so_far(job).clone() },
            ),
        }
    }

    pub(in crate::machine) fn tree_stored(&mut self, job: JobId) -> Result {
        if !self.is_flowing(job) {
            return Ok(());
        }
        if !self.keeps_folder(job) {
            self.finish(job, self.outcome_so_far(job).clone())
        } else if self.has_two_holders() || self.outflow(job).is_all_here() {
            self.prune(job)
        } else {
            self.set_aside(job);
            Ok(())
        }
    }

    /// Whether the folder has, or may have, more than its tree.
    pub(in crate::machine) fn keeps_folder(&self, job: JobId) -> bool {
        self.outcome_so_far(job).kept.is_some() || self.trust(job) == Trust::Folder
    }

    pub(in crate::machine) fn tree_changed(&mut self, job: JobId) -> Result {
        if !self.is_flowing(job) {
        } else if self.has_tree(job) && !self.outflow(job).is_verified() {
            // The segments that an earlier process sealed may yet be whole.
            self.mirror(job);
        } else {
            self.restored(job, true)?;
        }
        Ok(())
    }

    pub(in crate::machine) fn tree_faulted(
        &mut self,
        job: JobId,
        error: Option<io::Error>,
    ) -> Result {
        match error {
            _ if !self.is_flowing(job) => {}
            Some(error) => self.handle_fault(job, &error)?,
            None => self.scheduler.job_mut(job).waiting = None,
        }
        Ok(())
    }

    /// Only the folder is then kept. If that may lack what the segments have, full mirrors are no
    /// reason to give them up.
    pub(super) fn give_up_tree(&mut self, job: JobId) -> Result {
        if self.outflows.get(job).is_some_and(Outflow::has_all_in_folder)
            || self.scheduler[&job].waiting.is_some()
        {
            self.packer(job).given_up = true;
            self.restored(job, true)?;
        }
        Ok(())
    }

    pub(in crate::machine) fn is_flowing(&self, job: JobId) -> bool {
        self.packers.get(&job).is_some_and(|it| matches!(it.state, Packing::Flowing(_)))
    }
}
