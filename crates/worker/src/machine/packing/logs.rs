//! Where the logs of a job that has no outcome yet can be read.

use super::state::Packing;
use crate::machine::{Effect, Worker};
use sealrun_protocol::{JobId, SessionId, message::Stream};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// A client repeats a question that gets no answer, whereas a short one would pass for the
    /// whole log.
    pub(in crate::machine) fn read_log(
        &mut self,
        session: SessionId,
        (job, stream, offset): (JobId, Stream, u64),
    ) {
        let blob = match self.packers.get(&job) {
            Some(packer) if matches!(packer.state, Packing::SettingAside) => return,
            Some(packer) if packer.may_have_holes => Some(self.blob(job)),
            _ => None,
        };
        self.effects.push_back(Effect::ReadLog { session, job, stream, offset, blob });
    }
}
