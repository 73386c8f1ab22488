//! Where the logs of a job that has no committed outcome can be read.

use super::state::Packing;
use crate::{
    machine::{Effect, Result, Worker},
    state::record::Claim,
};
use sealrun_archive::Inline;
use sealrun_protocol::{
    JobId, SessionId,
    job::Payload,
    limits::BATCH_BYTES,
    message::{Stream, WorkerMessage},
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// A client repeats a question that gets no answer, whereas a short one would pass for the
    /// whole log.
    pub(in crate::machine) fn read_log(
        &mut self,
        session: SessionId,
        (job, stream, offset): (JobId, Stream, u64),
    ) {
        if self.ask_member_for_log(session, (job, stream, offset)) {
            return;
        }
        let blob = match self.packers.get(&job) {
            Some(packer) if matches!(packer.state, Packing::SettingAside) => return,
            Some(packer) if packer.may_have_holes => Some(self.blob(job)),
            _ => None,
        };
        self.effects.push_back(Effect::ReadLog { session, job, stream, offset, blob });
    }

    /// An outcome waits for the mirrors, but the logs in it could be read a moment ago.
    pub(in crate::machine) fn read_uncommitted_log(
        &mut self,
        session: SessionId,
        (job, stream, offset): (JobId, Stream, u64),
    ) -> Result {
        let known = self.state.jobs[&job];
        if known.last_seq > self.journal.committed()
            && known.claim != Claim::GivenUp
            && let Some(Payload::Inline(archive)) = self.outcome(job, known)?.output
            && let Ok(Inline { stdout, stderr, .. }) = Inline::read(&archive)
        {
            let log = if stream == Stream::Stdout { stdout } else { stderr };
            let part = log.iter().skip(offset as usize).take(BATCH_BYTES).copied().collect();
            self.sessions.send(session, WorkerMessage::Log(job, stream, offset, part));
        }
        Ok(())
    }
}
