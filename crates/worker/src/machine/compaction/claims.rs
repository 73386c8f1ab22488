//! A keyed job's result is kept until its user has collected it, or it has been given up.

use crate::{
    machine::{Effect, Result, Worker, commits::Step, sessions::Caller},
    state::{
        Phase,
        record::{Claim, Record},
    },
};
use sealrun_protocol::{JobId, message::WorkerMessage, policy::tombstone};
use sealrun_storage::Disk;

/// Room for a claim, so that it commits together with its tombstone.
const CLAIM_BYTES: usize = 512;

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn collected(&mut self, caller: Caller, job: JobId) -> Result {
        let known = self.state.jobs[&job];
        if known.is_uncollected() && self.state.grant_of(caller.user).is_some() {
            self.record(Record::Claim(job, Claim::Lapsing))?;
        }
        self.effects.extend(self.state.blobs.get(&job).copied().map(Effect::Delivered));
        Ok(())
    }

    pub(in crate::machine) fn delete(&mut self, caller: Caller, job: JobId) -> Result {
        let denial = match self.state.grant_of(caller.user) {
            Some(_) => self.give_up(job)?,
            None => Some("this identity no longer has a grant on the worker"),
        };
        let message =
            denial.map_or(WorkerMessage::Deleted(job), |why| WorkerMessage::Denied(why.into()));
        self.after_policy(Step::Reply(caller.session, message));
        Ok(())
    }

    /// Returns why it cannot be done. A small result is part of its signed outcome, and so leaves
    /// the disks only when compaction reaches it.
    pub(in crate::machine) fn give_up(&mut self, job: JobId) -> Result<Option<&'static str>> {
        let known = self.state.jobs[&job];
        match known.phase {
            Phase::Ended if known.claim == Claim::GivenUp => {}
            Phase::Ended => {
                let blob = self.state.blobs.get(&job).copied();
                if let Some(blob) = blob {
                    self.leave_slip(tombstone(blob), CLAIM_BYTES)?;
                }
                self.record(Record::Claim(job, Claim::GivenUp))?;
                if let Some(blob) = blob {
                    self.after_commit(Step::Effect(Effect::Forget(blob)));
                }
            }
            Phase::Settled => {
                return Ok(Some("this request was never accepted, and has no result"));
            }
            _ => return Ok(Some("the job has not ended; cancel it first")),
        }
        Ok(None)
    }
}
