//! What a client saves. Applying a record twice, or late, changes nothing.

use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Hash, JobId, PublicKeys,
    cancel_set::Reach,
    codec,
    job::Request,
    job_key::{Case, form, stem},
    message::{Card, TaskInfo},
    signed::Signed,
};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    /// Pins a worker. Keys certify their own address.
    #[n(0)]
    Worker(#[n(0)] PublicKeys),
    /// Gives a worker a local name, or takes it away.
    #[n(1)]
    Name(#[n(0)] String, #[n(1)] Option<Address>),
    /// With this machine's clock when it came.
    #[n(2)]
    Card(#[n(0)] Address, #[n(1)] Card, #[n(2)] u64, #[n(3)] Option<super::Boot>),
    #[n(3)]
    Tasks(#[n(0)] Address, #[n(1)] Vec<TaskInfo>),
    #[n(4)]
    Job(#[n(0)] JobId, #[n(1)] Fact),
    /// Only 0.2.0 wrote it, and it means nothing.
    #[n(5)]
    Checked(#[n(0)] Address, #[n(1)] Address, #[n(2)] u64),
    /// Mirrors that have called themselves members, and that the worker's card does not name.
    #[n(6)]
    Listed(#[n(0)] Address, #[n(1)] Vec<Address>),
    /// Only 0.2.0 wrote it, and it means nothing.
    #[n(7)]
    Doubted(#[n(0)] Address),
    /// The user is done with this worker, unless it is named again.
    #[n(8)]
    Removed(#[n(0)] Address),
    /// The identity to which the worker gave its card, and so the only one that can use its grant.
    #[n(9)]
    CardHolder(#[n(0)] Address, #[n(1)] Address),
    /// When a name was last given or taken away. Where copies of a home differ, the later stands.
    #[n(20)]
    NameDate(#[n(0)] String, #[n(1)] u64),
}

/// Something known about one job.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Fact {
    /// A request that was made here.
    #[n(0)]
    Request {
        #[n(0)]
        signed: Signed,
        #[n(1)]
        made_ms: u64,
        #[n(2)]
        intent: Option<Hash>,
    },
    /// A job that was made elsewhere, and found by its key.
    #[n(1)]
    Found(#[n(0)] Address, #[n(1)] Option<String>),
    /// The request of such a job.
    #[n(2)]
    Body(#[n(0)] Signed),
    /// Verified before it was saved.
    #[n(3)]
    Statement(#[n(0)] Signed),
    #[n(4)]
    Cancel,
    #[n(5)]
    Running,
    /// The user has been given the whole result, but no file of theirs is known to hold it.
    #[n(6)]
    Shown,
    /// The worker has heard that it was.
    #[n(7)]
    Reported,
    /// The worker has said that the result was given up.
    #[n(8)]
    Deleted,
    /// It was refused, and 0.2.0 made a new request that stands for it.
    #[n(9)]
    Replaced,
    /// The whole result is in the user's own files, which are synced.
    #[n(10)]
    Saved,
    /// A majority of the worker's mirrors has said that it has the request and its inputs.
    #[n(40)]
    Left,
    /// The same of its cancel.
    #[n(41)]
    CancelLeft,
    /// A deposit has shown that this job has its key, for the same work. The worker's word overrides it.
    #[n(42)]
    Repeats(#[n(0)] JobId),
    /// A job that only its work names, which has this tag, is ending. Until it is [`Fact::Seen`], the
    /// same work is taken for a repeat.
    #[n(43)]
    Unseen(#[n(0)] Hash),
    /// Its user has been given what they asked for, or has said that another run takes its place.
    #[n(44)]
    Seen,
    /// Its request writes a default out, and has this [`work_tag`] without those.
    #[n(52)]
    Shortest(#[n(0)] Hash),
    /// A call was about to save its result, so nothing less makes it seen.
    #[n(45)]
    Unsaved,
    /// A call was about to pass on its output, so a mere look at its end does not make it seen.
    #[n(50)]
    Unprinted,
    /// Its user has said that it is meant even if another worker has its key, or its twin was cancelled.
    #[n(47)]
    Again,
    /// This home has made the left item with this ID, for this job and perhaps others.
    #[n(46)]
    Item(#[n(0)] Hash),
    /// On this day since 1970, the inline result of the outcome with this digest was first [`Fact::Saved`].
    #[n(60)]
    SavedOn(#[n(0)] u64, #[n(1)] Hash),
    /// What is left of that outcome's [`Fact::Statement`] later.
    #[n(61)]
    Abridged(#[n(0)] Box<super::Abridged>),
    /// A cancel that counts only together with the others of its kind for that worker.
    #[n(70)]
    CancelInSet(#[n(0)] Reach),
    /// Like [`Fact::CancelLeft`], for one that spares a job that has started.
    #[n(71)]
    QueuedCancelLeft,
    /// Its worker has [counted a move](sealrun_protocol::key_move) of its key, and so takes no
    /// replacement from a home that does not know where that went.
    #[n(72)]
    Moved,
    /// Only this machine's clock vouched for its request's deadline.
    #[n(80)]
    Guessed(#[n(0)] super::Guess),
    /// Its [`Fact::Again`] was said after this twin was cancelled, whatever the clock says.
    #[n(73)]
    Outranks(#[n(0)] JobId),
}

impl Fact {
    /// Whether it is a cancel, alone or in a set.
    pub fn cancels(&self) -> bool {
        matches!(self, Self::Cancel | Self::CancelInSet(_))
    }
}

impl Record {
    /// Whether it must be synced, with all before it, before it is acted on. Nobody could supply
    /// it again, or it says that the user has a result, which a worker repeats only for a while.
    pub fn is_vital(&self) -> bool {
        let Self::Job(_, fact) = self else { return matches!(self, Self::Name(..)) };
        fact.cancels()
            || matches!(fact, Fact::Request { .. } | Fact::Shown | Fact::Saved | Fact::Unsaved)
    }

    pub fn job(&self) -> Option<JobId> {
        if let Self::Job(job, _) = self { Some(*job) } else { None }
    }

    pub fn signed(&self) -> Option<&Signed> {
        use Fact::{Body, Request, Statement};
        let Self::Job(_, Request { signed, .. } | Body(signed) | Statement(signed)) = self else {
            return None;
        };
        Some(signed)
    }

    /// What the record is looked up by, once it is history.
    pub fn tags(&self) -> Vec<Hash> {
        let Self::Job(job, fact) = self else { return Vec::new() };
        let mut tags = vec![Hash(job.0)];
        match fact {
            Fact::Request { signed, intent, .. } => {
                if let Ok(request) = codec::decode::<Request>(&signed.body) {
                    let Request { worker, key, .. } = &request;
                    tags.extend(key.iter().flat_map(|key| filing_tags(*worker, key)));
                    let sealed = request.inputs.iter().flat_map(|inputs| inputs.blob_ids());
                    tags.extend(sealed.map(|blob| Hash::of(&blob.0)));
                }
                tags.extend(intent);
            }
            Fact::Found(worker, Some(key)) => tags.extend(filing_tags(*worker, key)),
            Fact::Unseen(work) => tags.push(*work),
            Fact::Shortest(work) => tags.push(super::seen::rival_tag(*work)),
            Fact::SavedOn(day, _) => tags.push(day_tag(*day)),
            Fact::Item(id) => tags.push(*id),
            _ => {}
        }
        tags
    }
}

/// Shared by the jobs that were [saved](Fact::SavedOn) on this day.
pub fn day_tag(day: u64) -> Hash {
    Hash::labelled("sealrun/1/client/saved", &[&day.to_be_bytes()])
}

/// Shared by every job with this key at this worker.
pub fn key_tag(worker: Address, key: &str) -> Hash {
    Hash::labelled("sealrun/1/client/key", &[&worker.0, key.as_bytes()])
}

/// Shared by every job, at any worker, whose key a person might take for this one.
pub(super) fn likeness_tag(key: &str) -> Hash {
    Hash::labelled("sealrun/1/client/likeness", &[form(key, Case::Folded).as_bytes()])
}

/// Shared by those jobs, by those whose keys differ from this one only in zeros, and by a few more.
pub fn stem_tag(key: &str) -> Hash {
    Hash::labelled("sealrun/1/client/stem", &[stem(key).as_bytes()])
}

/// What a job with this key is found by.
pub(super) fn filing_tags(worker: Address, key: &str) -> impl Iterator<Item = Hash> + use<> {
    key_tags(worker, key).into_iter().chain([stem_tag(key)])
}

/// Jobs with these tags must be in the book before anything is decided about the key.
pub fn key_tags(worker: Address, key: &str) -> [Hash; 2] {
    [key_tag(worker, key), likeness_tag(key)]
}

/// Shared by every request that asks one worker for the same work under the same key, or none.
pub fn work_tag(request: &Request) -> Hash {
    let (content, key) = (request.content(), codec::encode(&request.key));
    Hash::labelled("sealrun/1/client/work", &[&request.worker.0, &content.0, &key])
}
