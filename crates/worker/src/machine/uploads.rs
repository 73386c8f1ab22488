//! Requests that wait for their input files.

use super::{Effect, Result, Worker, calls::Caller};
use sealrun_disk::Disk;
use sealrun_protocol::{
    Hash, JobId,
    job::{Blob, Request},
    message::{Tell, Wait},
    signed::Signed,
};

const MAX_UPLOADS: usize = 256;
const MAX_UPLOADS_PER_USER: usize = 16;

/// A request that waits for its input files. Nothing is recorded of it yet.
pub struct Upload {
    pub caller: Caller,
    pub signed: Signed,
    pub request: Request,
    pub blob: Blob,
}

/// What the vault has said of a request's input blob.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Inputs {
    Unseen,
    /// Verified, synced and mirrored.
    Stored,
    Bad,
}

impl<D: Disk> Worker<D> {
    /// Judges a request again, now that the vault has its inputs or has rejected them.
    pub(super) fn upload_ended(&mut self, ticket: JobId, inputs: Inputs) -> Result {
        let Some(upload) = self.uploads.get(&ticket) else { return Ok(()) };
        let (caller, request) = (upload.caller, (upload.signed.clone(), upload.request.clone()));
        self.admit(caller, Request::id(&request.0), request, false, inputs)
    }

    pub(super) fn expire_uploads(&mut self) {
        let time_ms = self.state.clock.time_ms();
        let expired =
            self.uploads.extract_if(.., |_, upload| upload.request.deadline_ms <= time_ms);
        self.effects.extend(expired.map(|(_, upload)| Effect::Forget(upload.blob.id)));
    }

    /// Otherwise one user could have another's blob deleted by naming it as an input.
    pub(super) fn blob_is_taken(&self, job: JobId, blob: &Blob) -> bool {
        self.uploads.iter().any(|(id, upload)| upload.blob.id == blob.id && *id != ticket(job))
            || self.state.blobs.values().any(|&id| id == blob.id)
            || self.active.values().any(|active| active.holds(blob.id))
    }

    pub(super) fn expect_upload(&mut self, job: JobId, upload: Upload) {
        let Caller { session, user } = upload.caller;
        let mine = self.uploads.values().filter(|other| other.caller.user == user).count();
        let room = mine < MAX_UPLOADS_PER_USER && self.uploads.len() < MAX_UPLOADS;
        if !room && !self.uploads.contains_key(&ticket(job)) {
            return self.replies.tell(session, Tell::NotNow(job, Wait::Busy));
        }
        self.effects.push_back(Effect::Expect(ticket(job), upload.blob.clone(), user));
        self.uploads.insert(ticket(job), upload);
        self.replies.tell(session, Tell::NotNow(job, Wait::Inputs));
    }
}

/// Names a job's inputs to the vault, so that news of them is never taken for news of its result.
pub fn ticket(job: JobId) -> JobId {
    JobId(Hash::labelled("sealrun/1/inputs", &[&job.0]).0)
}
