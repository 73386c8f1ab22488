//! A keyed job's result is kept until its user has collected it, or it has been given up.

use crate::{
    blobs::Call,
    machine::{Effect, Result, Worker, commits::Step, sessions::Caller},
    state::{
        Job, Phase, UNWRITTEN,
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
        self.mark_blobs_delivered(job);
        self.pass_on_collection(job)
    }

    pub(in crate::machine) fn mark_blobs_delivered(&mut self, job: JobId) {
        let blobs = self.state.blobs.get(&job).into_iter().flatten();
        self.effects.extend(blobs.map(|&blob| Effect::Blobs(Call::Delivered(blob))));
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

    /// Returns why it cannot be done.
    pub(in crate::machine) fn give_up(&mut self, job: JobId) -> Result<Option<&'static str>> {
        let known = self.state.jobs[&job];
        match known.phase {
            Phase::Ended if known.claim == Claim::GivenUp => {}
            Phase::Ended => {
                let (result, on_member) = (self.result_of(job)?, self.deletion_on_member(job)?);
                let blobs = self.state.blobs.get(&job).cloned().unwrap_or_default();
                // Many take several entries. The claim comes last, so it never counts without them.
                for &blob in &blobs {
                    self.leave_slip(tombstone(blob), CLAIM_BYTES)?;
                }
                self.record(Record::Claim(job, Claim::GivenUp))?;
                self.compaction.deleting.insert(job);
                self.after_commit(Step::Erase(job, result));
                on_member.into_iter().for_each(|step| self.after_commit(step));
                for blob in blobs {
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

    /// Whether the job's result has been given up, and that is committed.
    pub(in crate::machine) fn is_deleted(&self, job: JobId, known: Job) -> bool {
        known.claim == Claim::GivenUp && !self.compaction.deleting.contains(&job)
    }

    pub(in crate::machine) fn erase(&mut self, job: JobId, result: Option<(u64, u16)>) {
        self.compaction.deleting.remove(&job);
        self.uploads.cache.remove(job);
        self.sources.spares.evict(|_, by| by == job);
        if let Some((seq, index)) = result {
            self.journal.release(seq, index);
        }
    }

    /// An earlier run may have ended between a deletion and its erasure.
    pub(super) fn finish_erasures(&mut self) -> Result {
        let deleted = self.state.jobs.iter().filter(|(job, known)| self.is_deleted(**job, **known));
        for job in Vec::from_iter(deleted.map(|(&job, _)| job)) {
            let result = self.result_of(job)?;
            self.erase(job, result);
        }
        Ok(())
    }

    /// Where the journal keeps an ended job's small result.
    fn result_of(&mut self, job: JobId) -> Result<Option<(u64, u16)>> {
        if self.state.jobs[&job].last_seq == UNWRITTEN {
            self.append_batch()?;
        }
        let seq = self.state.jobs[&job].last_seq;
        Ok(match self.stored_record(job, seq)? {
            Record::Stored(stored) => stored.index.map(|index| (seq, index)),
            _ => None,
        })
    }
}
