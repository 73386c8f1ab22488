//! What a pool says to its members, in a session that it has opened.
//!
//! A member answers about a child as it would about any job, with statements and progress.

use crate::{
    Address, Amount, Epoch, GrantId, Hash, JobId, KeyProof, codec, job::Request, message::TaskInfo,
    signed::Signed, source::Access,
};
use minicbor::{Decode, Encode};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// How much of its ID a child shares with its job. So either finds the other without an index.
const SHARED_BYTES: usize = 20;
/// A member starts a child only this soon after an offer of its own, at which the pool still wanted it.
/// The pool abandons a child only once its member has been silent for as long.
pub const CHILD_LEASE_MS: u64 = 10_000;

/// One try at running a pool's job on one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Child {
    #[n(0)]
    pub job: JobId,
    #[n(1)]
    pub parent: Parent,
    #[n(2)]
    pub member: Address,
    /// The member's epoch, and a deadline in its time, as in a request.
    #[n(3)]
    pub epoch: Epoch,
    #[n(4)]
    pub deadline_ms: u64,
    #[n(5)]
    pub nonce: u64,
}

/// One history of a pool's journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Parent {
    #[n(0)]
    pub pool: Address,
    #[n(1)]
    pub epoch: Epoch,
}

/// In a pool's outcome: the member that ran the job, and has its large result.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RanOn {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub member: Address,
    #[n(2)]
    pub child: JobId,
    /// Of the outcome that the member signed.
    #[n(3)]
    pub digest: Hash,
    /// For a large result: an [`Access`], which only the pool can open.
    #[cbor(n(4), with = "minicbor::bytes")]
    pub access: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Order {
    /// Answered by an [`Offer`].
    #[n(0)]
    Poll(#[n(0)] Poll),
    #[n(1)]
    Run(#[n(0)] Child, #[n(1)] Box<Work>),
    /// Ends the child if it has not started. Like a cancel, it is recorded even if it arrives first.
    #[n(2)]
    HandBack(#[n(0)] Child),
    #[n(3)]
    Cancel(#[n(0)] Child),
    /// These children's results need not outlast their retention.
    #[n(4)]
    Collected(#[n(0)] Vec<JobId>),
    #[n(5)]
    Delete(#[n(0)] JobId),
    /// Asks for access to a child's large result, with this user's rights.
    #[n(6)]
    Lend(#[n(0)] JobId, #[n(1)] Address),
    /// Its user has this child's result, which the pool still owes for its own retention.
    #[n(7)]
    Delivered(#[n(0)] JobId),
    /// Asks for a [`Report::Unused`], and says whether the child's job has a key.
    #[n(8)]
    Vouch(#[n(0)] Child, #[n(1)] bool),
    /// The pool still wants these of the [`Offer::lapsing`] children in the offer with this time.
    #[n(9)]
    Keep(#[n(0)] Vec<JobId>, #[n(1)] u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Poll {
    /// Comes back in the offer, which dates it.
    #[n(0)]
    pub number: u64,
    /// The [`Definition::digest_of`] what the pool knows of the member's tasks.
    #[n(1)]
    pub tasks: Option<Hash>,
    /// Asks for a [`Report::Keeping`] about the children of this epoch.
    #[n(2)]
    pub review: Option<Epoch>,
    /// For a member that is stopping: every child for which the pool still waits.
    #[n(3)]
    pub open: Option<Vec<JobId>>,
}

/// The user's own word, so that a pool cannot invent a job.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Work {
    #[n(0)]
    pub request: Signed,
    #[n(1)]
    pub user: KeyProof,
    /// The version of the pool's roster. A member that has an earlier one reads it first.
    #[n(2)]
    pub roster: u64,
    /// The person's new identity, if the one that signed was replaced and this has released the job.
    #[n(8)]
    pub released_by: Option<Address>,
    /// The digest of the task. A member that has another by the child's start hands it back.
    #[n(3)]
    pub definition: Hash,
    /// The member's time in its last offer, from which the child's lease runs.
    #[n(9)]
    pub offered_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Report {
    /// With its tasks, if the pool lacks them.
    #[n(0)]
    Offer(#[n(0)] Offer, #[n(1)] Option<Vec<Definition>>),
    /// Some of the children whose results the member keeps, and whether each is uncollected.
    #[n(1)]
    Keeping(#[n(0)] Vec<(JobId, bool)>),
    /// The child's outcome follows it.
    #[n(2)]
    Lent(#[n(0)] JobId, #[n(1)] Access),
    /// The statement that a child never started. It is committed, and no gap or reboot has since
    /// raised a doubt that another copy of the member ran it.
    #[n(3)]
    Unused(#[n(0)] Signed),
}

/// What a member can take on.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Offer {
    /// Of the last poll.
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub epoch: Epoch,
    #[n(2)]
    pub time_ms: u64,
    #[n(3)]
    pub slots: u32,
    /// The tasks that may have fewer of them at present.
    #[n(4)]
    pub limits: BTreeMap<String, u32>,
    #[n(5)]
    pub is_stopping: bool,
    /// What running jobs have that are not this pool's.
    #[n(6)]
    pub taken: Option<Amount>,
    /// It can neither start nor give back a job that has a key.
    #[n(7)]
    pub holds_keys: bool,
    /// How many jobs of each task have a slot, and are not this pool's.
    #[n(8)]
    pub others: BTreeMap<String, u32>,
    /// The bytes of its disk that are free and not promised.
    #[n(9)]
    pub disk: u64,
    /// Some of this pool's children that wait for room on that disk, and how much each needs.
    #[n(10)]
    pub cramped: Vec<(JobId, u64)>,
    /// Some of its unfinished children that it has not lately called wanted.
    #[n(11)]
    pub lapsing: Vec<Child>,
}

/// What a pool's card says beyond a worker's.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PoolCard {
    /// The first few, for this user's tasks.
    #[n(0)]
    pub set_aside: Vec<SetAside>,
}

/// A member that gets no jobs of a task, since it fails them and others do not.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, serde::Serialize)]
pub struct SetAside {
    #[n(0)]
    pub member: String,
    #[n(1)]
    pub task: String,
}

/// What a pool knows of a member's task.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Definition {
    #[n(0)]
    pub info: TaskInfo,
    #[n(1)]
    pub digest: Hash,
    /// All that the member has, if the task has needs.
    #[n(2)]
    pub resources: Option<Amount>,
}

impl Child {
    pub fn id(&self) -> JobId {
        let mut id = Hash::labelled("sealrun/1/child", &[&codec::encode(self)]).0;
        id[..SHARED_BYTES].copy_from_slice(&self.job.0[..SHARED_BYTES]);
        JobId(id)
    }

    /// The user's request, as if it had been sent to the member under this grant. Its row is the pool's.
    pub fn as_own(&self, request: Request, grant: GrantId) -> Request {
        let Self { member: worker, epoch, deadline_ms, .. } = *self;
        Request { worker, epoch, grant, deadline_ms, row: None, ..request }
    }

    /// What a member calls one of a child's sources when it asks the pool for it. Its large inputs
    /// have the number 0.
    pub fn source_alias(child: JobId, number: u32) -> JobId {
        let mut alias = *Self::family(child).start();
        *alias.0.last_chunk_mut().expect("an ID is longer") = number.to_be_bytes();
        alias
    }

    pub fn source_number(alias: JobId) -> u32 {
        u32::from_be_bytes(*alias.0.last_chunk().expect("an ID is longer"))
    }

    /// Holds the IDs of a job and of all its children, given any of them.
    pub fn family(id: JobId) -> RangeInclusive<JobId> {
        let (mut low, mut high) = (id, id);
        low.0[SHARED_BYTES..].fill(0);
        high.0[SHARED_BYTES..].fill(u8::MAX);
        low..=high
    }
}

impl Definition {
    pub fn digest_of(all: &[Self]) -> Hash {
        Hash::of(&codec::encode(&all))
    }
}
