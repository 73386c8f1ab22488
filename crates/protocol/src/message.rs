//! What a client and a worker say inside a session: lists of [`ClientMessage`] one way, of [`WorkerMessage`] back.
//!
//! Any of them may be lost, repeated or late. Only a signed statement settles anything. A worker
//! answers an empty list too, so that a client can learn its counter and notice a loss.

use crate::{
    Address, Amount, Epoch, GrantId, Identity, JobId, Label, PublicKeys, Reader, Secret, Signature,
    cancel_set, codec,
    compat::{self, Unread},
    history,
    job::Blob,
    mailbox::MailboxKey,
    row,
    signed::Signed,
    source::{Loan, Permit},
};
use minicbor::{Decode, Encode};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum ClientMessage {
    /// Stands for one that was not understood. Answered by [`WorkerMessage::Unsupported`].
    #[n(63)]
    Unknown(#[n(0)] Unread),
    /// The number comes back in the card, which dates it.
    #[n(0)]
    Card(#[n(0)] u64),
    #[n(1)]
    Tasks,
    /// A signed request. Subscribes the session to its job.
    #[n(2)]
    Submit(#[n(0)] Signed),
    /// Subscribes, and asks for the job's committed statements and progress. The flag says that
    /// the client has the receipt already.
    #[n(3)]
    Watch(#[n(0)] JobId, #[n(1)] bool),
    /// Carries the signed request, so that a cancel that arrives first is recorded too. For an
    /// alias, it cancels the first job.
    #[n(4)]
    Cancel(#[n(0)] Signed),
    /// Cancels a job that the worker already knows.
    #[n(5)]
    CancelId(#[n(0)] JobId),
    /// Answered, once committed, by [`WorkerMessage::CancelSet`].
    #[n(34)]
    CancelSet(#[n(0)] cancel_set::Part),
    /// Like [`Self::Cancel`], but spares a job that has started.
    #[n(35)]
    CancelQueued(#[n(0)] Signed),
    /// Answered, once committed, by [`WorkerMessage::Move`].
    #[n(36)]
    Move(#[n(0)] crate::key_move::Question),
    /// Looks up a key, and watches its job.
    #[n(6)]
    Find(#[n(0)] String),
    /// Asks for a job's signed request.
    #[n(7)]
    Request(#[n(0)] JobId),
    /// Counters of replies that never came. Their statements are sent again.
    #[n(8)]
    Missed(#[n(0)] Vec<u64>),
    /// Reads a running job's log from an offset. For one that has ended, it is a watch.
    #[n(9)]
    Log(#[n(0)] JobId, #[n(1)] Stream, #[n(2)] u64),
    /// Asks for [`WorkerMessage::Early`], from the segment with this number on.
    #[n(50)]
    EarlyFrom(#[n(0)] JobId, #[n(1)] u32),
    /// The user has collected the job's result. A mirror short of space may now drop a large one,
    /// and a keyed one need not outlast its retention.
    #[n(10)]
    Delivered(#[n(0)] JobId),
    /// Spends an invitation. Answered, once committed, by a card with the number 0, or a denial.
    #[n(11)]
    Join(#[n(0)] Secret),
    /// Moves this grant's name, keys and jobs to a new identity. Answered by [`WorkerMessage::Rotated`].
    /// The user's other workers may hold permits of the old one, which go on.
    #[n(12)]
    Rotate(#[n(0)] GrantId, #[n(1)] PublicKeys, #[n(2)] Vec<Address>, #[n(3)] Consent),
    /// The public keys of somebody who may rebuild the worker, if its card asks for them.
    #[n(13)]
    Introduce(#[n(0)] PublicKeys),
    /// Gives up an ended job's result. Answered, once committed, by [`WorkerMessage::Deleted`].
    #[n(14)]
    Delete(#[n(0)] JobId),
    /// The client has these jobs' outcomes, so they need not wait on the mirrors. It gets no answer.
    #[n(15)]
    Received(#[n(0)] Vec<JobId>),
    /// The key under which to leave this user's outcomes on the mirrors. It goes with a session's
    /// opening, and gets no answer.
    #[n(16)]
    Mailbox(#[n(0)] MailboxKey),
    /// Has a worker read its fleet's roster, if it lacks any of this. The number comes back.
    #[n(30)]
    Fleet(#[n(0)] u64, #[n(1)] crate::fleet::Mark),
    /// For the fleet's coordinator, if this worker hosts it.
    #[n(40)]
    Coordinator(#[n(0)] Box<crate::coordinator::Call>),
    #[n(18)]
    History(#[n(0)] history::Query),
    /// Asks whether a job is a colleague's.
    #[n(19)]
    SharedBy(#[n(0)] JobId),
    /// Lets a suspended job start, on the word of this grant. Answered, once committed, by
    /// [`WorkerMessage::Released`].
    #[n(24)]
    Release(#[n(0)] JobId, #[n(1)] GrantId, #[n(2)] Option<Vec<Permit>>),
    /// From a worker: a ticket, and a job whose outcome it may read. Answered by
    /// [`WorkerMessage::Loan`] once that job has ended. A group's permit needs the job's path.
    #[n(27)]
    Borrow(#[n(0)] JobId, #[n(1)] JobId, #[n(2)] Box<Permit>, #[n(3)] Option<Vec<crate::Hash>>),
    /// The mirrors whose keys the client has. It is answered unless they are the members.
    #[n(51)]
    Members(#[n(0)] Vec<Address>),
    /// From a pool.
    #[n(44)]
    Pool(#[n(0)] Box<crate::pool::Order>),
    /// Asks which of these reagents' keys are taken here. The number comes back.
    #[n(58)]
    Keys(#[n(0)] u64, #[n(1)] Vec<String>),
    /// Asks what jobs these rows have had. The number comes back.
    #[n(56)]
    Rows(#[n(0)] u64, #[n(1)] Vec<row::Names>),
}

impl compat::Message for ClientMessage {
    fn unknown(unread: Unread) -> Option<Self> {
        Some(Self::Unknown(unread))
    }

    /// Questions change nothing, and a signed request holds its own conditions.
    fn may_skip_fields(&self) -> bool {
        matches!(
            self,
            Self::Card(_)
                | Self::Tasks
                | Self::Submit(_)
                | Self::Cancel(_)
                | Self::Watch(..)
                | Self::Find(_)
                | Self::Request(_)
                | Self::Missed(_)
                | Self::Log(..)
                | Self::SharedBy(_)
                | Self::Members(_)
        )
    }
}

impl compat::Message for WorkerMessage {
    /// A reply is never answered, or the two could go on for ever.
    fn unknown(_: Unread) -> Option<Self> {
        None
    }

    fn may_skip_fields(&self) -> bool {
        true
    }
}

/// A new key's word that it takes over one grant. Without it, a user could occupy another's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Consent(#[n(0)] Signature);

impl Consent {
    pub fn is_given(&self, by: &PublicKeys, worker: Address, grant: GrantId) -> bool {
        by.proof().verify(Label::Rotation, &codec::encode(&(worker, grant)), &self.0).is_ok()
    }
}

impl ClientMessage {
    pub fn rotate(
        worker: Address,
        grant: GrantId,
        next: &Identity,
        borrowers: Vec<Address>,
    ) -> Self {
        let consent = Consent(next.sign(Label::Rotation, &codec::encode(&(worker, grant))));
        Self::Rotate(grant, next.public().clone(), borrowers, consent)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum WorkerMessage {
    /// That message was not understood, and nothing was done about it.
    #[n(62)]
    Unsupported(#[n(0)] Unread),
    #[n(0)]
    Card(#[n(0)] u64, #[n(1)] Card),
    #[n(1)]
    Tasks(#[n(0)] Vec<TaskInfo>),
    #[n(2)]
    Statement(#[n(0)] Signed),
    /// Nothing was recorded, and the job may yet run.
    #[n(3)]
    NotNow(#[n(0)] JobId, #[cbor(n(1), decode_with = "compat::or_default")] Wait),
    /// The blob is a *preview*: enough to start fetching a large result. It promises nothing.
    #[n(4)]
    Progress(#[n(0)] JobId, #[n(1)] Progress, #[n(2)] Option<Box<Blob>>),
    /// No record has this ID. That proves nothing: submit the saved request to get a statement.
    #[n(5)]
    Missing(#[n(0)] JobId),
    #[n(6)]
    Found(#[n(0)] String, #[n(1)] Option<JobId>),
    #[n(7)]
    Request(#[n(0)] Signed),
    /// The worker no longer remembers what the missed replies held. Watch every open job again.
    #[n(8)]
    Resync,
    /// Bytes from that offset; none if there are no more yet, or the job is not running.
    #[n(9)]
    Log(
        #[n(0)] JobId,
        #[n(1)] Stream,
        #[n(2)] u64,
        #[cbor(n(3), with = "minicbor::bytes")] Vec<u8>,
    ),
    /// The new address. No mirror serves the old one any more.
    #[n(10)]
    Rotated(#[n(0)] Address),
    /// A join or a rotation failed, and why.
    #[n(11)]
    Denied(#[n(0)] String),
    /// The request is not a valid one from this session's user to this worker.
    #[n(12)]
    Invalid(#[n(0)] JobId, #[n(1)] String),
    /// The job's result was given up. It also follows each later answer about that job.
    #[n(13)]
    Deleted(#[n(0)] JobId),
    /// Answers [`ClientMessage::Find`]: the user with this name has spent the key for the whole worker.
    /// The job is named once it is dropped, since its readers can then find its ID in no other way.
    #[n(14)]
    KeyHeld(#[n(0)] String, #[n(1)] String, #[n(2)] Option<JobId>),
    /// What holds the job up, for people. It follows the job's progress or its "not now".
    #[n(15)]
    Waiting(#[n(0)] JobId, #[n(1)] String),
    /// The job's outcome is committed, and is in the [attachment](crate::attachment) with this key.
    #[n(16)]
    Attached(#[n(0)] JobId, #[n(1)] Secret),
    #[n(30)]
    Fleet(#[n(0)] u64, #[n(1)] crate::fleet::Report),
    /// With the call's number.
    #[n(40)]
    Coordinator(#[n(0)] u64, #[n(1)] Box<crate::coordinator::Answer>),
    #[n(18)]
    History(#[n(0)] history::Query, #[n(1)] history::Page),
    /// The name of the job's user, if the caller may only read it.
    #[n(19)]
    SharedBy(#[n(0)] JobId, #[n(1)] Option<String>),
    /// The job is not suspended, or else why it could not be released.
    #[n(24)]
    Released(#[n(0)] JobId, #[n(1)] Option<String>),
    /// For this ticket.
    #[n(27)]
    Loan(#[n(0)] JobId, #[n(1)] Box<Loan>),
    /// To a pool.
    #[n(44)]
    Pool(#[n(0)] Box<crate::pool::Report>),
    /// The relay is busy. See [`crate::timers::RUSH_DELAY`].
    #[n(28)]
    Rush,
    /// The mirrors on which inputs are to be stored.
    #[n(51)]
    Members(#[n(0)] Vec<PublicKeys>),
    /// The indexes of those of the request's blobs that the client is to store there now.
    #[n(52)]
    Lacking(#[n(0)] JobId, #[n(1)] Vec<u16>),
    /// Answers [`ClientMessage::Request`] for one that never became a job, with the job that it repeats, if any.
    #[n(31)]
    Settled(#[n(0)] JobId, #[n(1)] Option<JobId>),
    /// The worker has this part.
    #[n(34)]
    CancelSet(#[n(0)] cancel_set::PartId),
    #[n(36)]
    Move(#[n(0)] crate::key_move::Question, #[n(1)] crate::key_move::Standing),
    #[n(50)]
    Early(#[n(0)] JobId, #[n(1)] Box<Early>),
    /// The places of the keys whose jobs have started, may have, or still may.
    #[n(58)]
    Keys(#[n(0)] u64, #[n(1)] Vec<u32>),
    /// One for each row that was asked about. `None` for too many, or for a user with no grant.
    #[n(56)]
    Rows(#[n(0)] u64, #[n(1)] Option<Vec<Option<row::Past>>>),
}

/// Segments of an unfinished job that can be pulled already. It promises nothing, and opens no file.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Early {
    #[n(0)]
    pub wrap: Secret,
    /// How many come before these. The worker's next process may number them anew.
    #[n(1)]
    pub first: u32,
    #[n(2)]
    pub segments: Vec<crate::tree::Segment>,
    /// The bytes of output that a quorum of the mirrors has, and that the task has written.
    #[n(3)]
    pub delivered: u64,
    #[n(4)]
    pub written: u64,
}

/// What a client needs before it signs a request.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Card {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub time_ms: u64,
    /// `None` for a user who may run nothing.
    #[n(2)]
    pub grant: Option<GrantId>,
    /// Where large results can be fetched, besides the worker.
    #[n(3)]
    pub mirrors: Vec<Address>,
    /// This user may rebuild the worker, and should send [`ClientMessage::Introduce`].
    #[n(4)]
    pub wants_keys: bool,
    /// What the worker's jobs are waiting for, if that is anything but a slot.
    #[n(5)]
    pub waiting: Option<String>,
    /// In which the worker claims its reagents' keys.
    #[n(6)]
    pub fleet: Option<Address>,
    /// Only for a user who may run something.
    #[n(7)]
    pub load: Option<Box<Load>>,
    /// Releases up to 0.4.0 take none, and ignore [`ClientMessage::Move`].
    #[n(9)]
    pub takes_replacements: Option<bool>,
    /// Whether a request may have a row. Releases up to 0.5.0 would refuse it.
    #[n(10)]
    pub knows_rows: Option<bool>,
    /// For asking its mirrors about reagents' keys, if the user may run any.
    #[n(12)]
    pub list_key: Option<crate::key_list::ListKey>,
    /// Whether a request may have a tree, or ask for one. Releases up to 0.5.0 would refuse it.
    #[n(13)]
    pub knows_trees: Option<bool>,
    /// Its mirrors keep a list of reagents' keys, and this user may run none of those tasks.
    #[n(15)]
    pub hides_keys: Option<bool>,
    /// Whether a cancel by key may name a task. Releases up to 0.6.0 would refuse it.
    #[n(16)]
    pub takes_cancelled_tasks: Option<bool>,
    /// If it is a pool.
    #[n(20)]
    pub pool: Option<Box<crate::pool::PoolCard>>,
}

/// How busy a worker or a pool is, with everybody's jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, serde::Serialize)]
pub struct Load {
    #[n(0)]
    pub running: u64,
    #[n(1)]
    pub queued: u64,
    /// A pool counts the members that can take jobs now.
    #[n(2)]
    pub slots: u64,
    /// These two are given if any task has needs.
    #[n(3)]
    pub used: Option<Amount>,
    #[n(4)]
    pub resources: Option<Amount>,
}

/// Why a worker says "not now".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode, thiserror::Error)]
#[cbor(index_only)]
pub enum Wait {
    #[n(63)]
    #[default]
    #[error("the worker gives a reason that only a newer sealrun can show")]
    Other,
    #[n(0)]
    #[error("the worker's queue is full")]
    Busy,
    #[n(1)]
    #[error(
        "the worker's disk, or its space on the mirrors, is full, or its folder is out of reach"
    )]
    DiskFull,
    #[n(2)]
    #[error("the deadline is over 7 days ahead of the worker's clock")]
    TooFarAhead,
    /// The worker takes the upload from now on, and sends the receipt once it is stored.
    #[n(3)]
    #[error("the input files are still being uploaded")]
    Inputs,
    #[n(4)]
    #[error("the worker is draining")]
    Draining,
    #[n(5)]
    #[error("the worker's keys are not backed up yet; its owner should run `sealrun add` for it")]
    NoRecovery,
    #[n(6)]
    #[error("the grant that this request names has been revoked, or the worker does not know it")]
    NoGrant,
    #[n(7)]
    #[error("the worker is asking its fleet's coordinator whether another has this key")]
    Claim,
    #[n(8)]
    #[error(
        "the worker's clock and its mirrors' disagree on whether your grant or request has expired; \
         `sealrun worker status` tells its owner more"
    )]
    Clocks,
    #[n(12)]
    #[error(
        "the worker lost its mirrors, and cannot tell whether a copy of it ran this request until its \
         owner runs `sealrun worker resume` with the pause's ID"
    )]
    Gap,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Progress {
    /// Roughly how many jobs will start before it.
    #[n(0)]
    Queued(#[n(0)] u64),
    /// Sent in answer to a watch, and unasked once a job has run for a moment.
    #[n(1)]
    Running,
    /// It has exited, and its result is being stored.
    #[n(2)]
    Storing,
    /// It came from an identity that has been replaced, and waits for the new one's word.
    #[n(3)]
    Suspended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Stream {
    #[n(0)]
    Stdout,
    #[n(1)]
    Stderr,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, serde::Serialize)]
pub struct TaskInfo {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub description: String,
    #[n(2)]
    pub require_key: bool,
    #[n(3)]
    pub params: Vec<ParamInfo>,
    /// Who else may read a job that names no readers itself.
    #[n(4)]
    #[cbor(default)]
    pub readers: Vec<Reader>,
    /// What each job takes beside its slot. A pool's members may differ in that.
    #[n(5)]
    pub needs: Option<Amount>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, serde::Serialize)]
pub struct ParamInfo {
    #[n(0)]
    pub name: String,
    /// `int`, `float`, `bool`, `string`, `choice` or `file`.
    #[n(1)]
    #[serde(rename = "type")]
    pub kind: String,
    #[n(2)]
    pub description: String,
    #[n(3)]
    pub default: Option<String>,
    #[n(4)]
    pub min: Option<String>,
    #[n(5)]
    pub max: Option<String>,
    #[n(6)]
    pub pattern: Option<String>,
    #[n(7)]
    pub choices: Vec<String>,
    /// Whether it may be left out. Never `Some(false)`, so that older tasks keep their digests.
    #[n(8)]
    pub optional: Option<bool>,
    /// Whether it takes a [list](crate::param::list) of files. Likewise.
    #[n(9)]
    pub many: Option<bool>,
}
