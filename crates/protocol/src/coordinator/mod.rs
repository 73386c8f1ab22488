//! What workers and administrators ask a fleet's coordinator, which gives each reagent's key to one
//! worker. The calls travel in a session with the worker that hosts it, so the relay can only lose,
//! delay or repeat them.

mod line;
mod names;
mod tasks;

pub use line::Line;
pub use names::{Family, JobTag, Namer};
pub use tasks::{Dispute, MAX_TASKS, TaskTag};

use crate::{
    Address, KeyName,
    fleet::{FactId, Offer, Page},
    standby::{HostReport, Readiness, StandbyKey},
};
use minicbor::{Decode, Encode};

/// Of keys as text, in each list of a call.
pub const MAX_KEYS: usize = 64;
/// Of hashed keys, in each list of a call or an answer.
pub const MAX_NAMES: usize = 2048;
/// Of replaced jobs, in a call. That is at least one for each of its keys.
pub const MAX_REPLACED: usize = 2 * MAX_NAMES + MAX_KEYS;

/// What a worker names that was removed so long ago that it may not read the roster.
pub const UNREAD_APPOINTMENT: FactId = 0;

/// Names one collection of the workers' keys. It is random, so no upload or waiver counts for another.
pub type Round = u64;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Call {
    /// Random. The answer repeats it.
    #[n(0)]
    pub number: u64,
    /// The newest in the caller's roster.
    #[n(1)]
    pub appointment: FactId,
    #[n(2)]
    pub question: Question,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Question {
    /// From a worker.
    #[n(0)]
    Keys(#[n(0)] Batch),
    /// From the next host: the claims that follow this name.
    #[n(1)]
    Fetch(#[n(0)] Option<KeyName>),
    /// From an administrator.
    #[n(2)]
    Status,
    /// From an administrator: who has these keys.
    #[n(3)]
    Holders(#[n(0)] Vec<String>),
    /// From any party, to any worker: the roster's log. It needs no appointment.
    #[n(10)]
    Log(#[n(0)] Offer),
    /// From each of three hosts, to a coordinator or pool that they share. It needs no appointment.
    #[n(12)]
    Host(#[n(0)] HostReport),
    /// To the same, from its standbys or an administrator.
    #[n(13)]
    Readiness,
}

/// Its lists take effect in this order. A worker sends it once all that led to it is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Batch {
    /// From the coordinator's last answer. Each is good for one batch, so a late copy changes nothing.
    #[n(0)]
    pub turn: u64,
    /// The [last restriction](crate::fleet::Roster::restrictions) in the worker's roster.
    #[n(1)]
    pub restrictions: u64,
    /// Its owner has had it forget keys, so it may ask again for one that it has spent.
    #[n(2)]
    pub has_forgotten: bool,
    /// No job of the worker's has these keys. Each goes with the most that it gives up, since only a
    /// job that ended unstarted shows that a spent key was not used.
    #[n(3)]
    pub frees: Vec<(Family, Claim)>,
    #[n(4)]
    pub upload: Option<Upload>,
    /// Of jobs that it would accept.
    #[n(5)]
    pub holds: Vec<String>,
    /// Of jobs that it would start.
    #[n(6)]
    pub spends: Vec<String>,
    /// It has entries of another branch of the roster's log, which may name workers.
    #[n(7)]
    pub has_orphans: Option<bool>,
    /// After this, the worker may have refused a request for which it asks to hold a key.
    #[n(8)]
    pub deadline_ms: Option<u64>,
    /// Of the worker's roster, which shows whether it lacks a change of key or an order.
    #[n(9)]
    pub version: Option<u64>,
    /// All of its tasks, in order. They count once the coordinator has its keys, so no unfinished upload has them.
    #[n(10)]
    pub tasks: Option<Vec<TaskTag>>,
    /// The jobs for which it spends keys, or gives up spent ones. A replaced job can do neither.
    #[n(11)]
    pub jobs: Option<Vec<(Family, JobTag)>>,
    /// Jobs that had any of these keys, and were replaced.
    #[n(12)]
    pub replaced: Option<Vec<JobTag>>,
}

/// A worker in the sender's roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Enrolment {
    #[n(0)]
    pub ticket: FactId,
    #[n(1)]
    pub is_used: bool,
}

/// Some of the keys that a worker's jobs have consumed, or may yet.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Upload {
    /// In which its first part was sent.
    #[n(0)]
    pub round: Round,
    #[n(1)]
    pub keys: Vec<Family>,
    /// In the last part: the workers in the sender's roster, which the relay may have hidden from others.
    #[n(2)]
    pub workers: Option<Vec<Enrolment>>,
    /// Keys whose jobs ended unstarted. Claims from an old book, or an earlier release, may count them as spent.
    #[n(3)]
    pub unstarted: Vec<Family>,
    /// The worker's disk may have gone back, and its owner has yet to look into that. Never `Some(false)`.
    #[n(4)]
    pub has_gap: Option<bool>,
}

/// A worker under one ticket. Before it joins with another, it may spend keys by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Uploader {
    #[n(0)]
    pub ticket: FactId,
    #[n(1)]
    pub worker: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Answer {
    /// Nothing was done.
    #[n(0)]
    NotNow(#[n(0)] Delay),
    /// Nothing was done, since this is the worker's turn.
    #[n(1)]
    Turn(#[n(0)] u64),
    #[n(2)]
    Done(#[n(0)] Done),
    /// The last one has no claims, and has the rest of what the next host needs.
    #[n(3)]
    Page(#[n(0)] Vec<Claims>, #[n(1)] Option<Handover>),
    #[n(4)]
    Status(#[n(0)] Status),
    /// For each key.
    #[n(5)]
    Holders(#[n(0)] Vec<Vec<Holder>>),
    #[n(10)]
    Log(#[n(0)] Page),
    /// `None` until the journal is on the hosts' mirrors.
    #[n(12)]
    StandbyKey(#[n(0)] Option<Box<StandbyKey>>),
    #[n(13)]
    Readiness(#[n(0)] Readiness),
}

/// A batch's frees and upload are committed, and so are these rulings.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Done {
    #[n(0)]
    pub next_turn: u64,
    #[n(1)]
    pub round: Round,
    /// Whether the coordinator has had all of this worker's keys in that round.
    #[n(2)]
    pub has_upload: bool,
    /// Why there are no rulings.
    #[n(3)]
    pub delay: Option<Delay>,
    /// For each hold, and then each spend.
    #[n(4)]
    pub rulings: Vec<Ruling>,
    /// No key is held or spent in the fleet. Never `Some(false)`.
    #[n(5)]
    pub is_empty: Option<bool>,
    /// It reads a batch's deadline and version, and an upload's gap. An earlier release refuses a call with any.
    #[n(6)]
    pub reads_checks: Option<bool>,
    /// Likewise for a batch's tasks, its jobs and those that they replaced.
    #[n(7)]
    pub reads_tasks: Option<bool>,
    /// Set if it has recorded the batch's tasks, and nothing delays it. No keyed job of these may start.
    #[n(8)]
    pub disputes: Option<Vec<Dispute>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Ruling {
    #[n(0)]
    Granted,
    /// By this worker.
    #[n(1)]
    Taken(#[n(0)] Address),
    /// An administrator has taken the key from the caller.
    #[n(2)]
    Freed,
    /// The caller has been removed from the fleet.
    #[n(3)]
    Removed,
}

/// Why a coordinator gives no key. Its text follows "the coordinator, which".
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum Delay {
    #[n(0)]
    #[error(
        "has another version of the roster. If that lasts, an administrator should run `sealrun \
         fleet status`"
    )]
    Roster,
    #[n(1)]
    #[error("has no room in its journal, or waits for its mirrors")]
    Journal,
    /// From the worker with this name.
    #[n(2)]
    #[error(
        "is fetching the keys from {0}. If that worker is gone for good, an administrator should \
         run `sealrun fleet coordinator WORKER --recover`"
    )]
    Fetching(#[n(0)] String),
    #[n(3)]
    #[error("is reading earlier releases' claims from the relay's mirrors")]
    Importing,
    /// From the workers with these names.
    #[n(4)]
    #[error(
        "lacks the spent keys of {}. Start each of those workers once, end any pause for keys that \
         its journal may have lost, and enrol again any that is running but still listed as invited. An administrator can give up a worker, or \
         its unused ticket, with `sealrun fleet coordinator --without WORKER`",
        .0.join(", ")
    )]
    Uploads(#[n(0)] Vec<String>),
    /// With these names.
    #[n(10)]
    #[error(
        "has yet to hear from the administrators {}, who may know of other workers. Each should run \
         `sealrun fleet status`, with the coordinator's release of sealrun. \
         Another can give one up with `sealrun fleet coordinator --without PERSON`",
        .0.join(", ")
    )]
    Administrators(#[n(0)] Vec<String>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Claim {
    /// The worker may have accepted a job with the key, and cannot have started it.
    #[n(0)]
    Held,
    #[n(1)]
    Spent,
}

/// One worker's claim to several keys.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Claims {
    #[n(0)]
    pub worker: Address,
    #[n(1)]
    pub claim: Claim,
    #[n(2)]
    pub names: Vec<KeyName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Handover {
    #[n(0)]
    pub round: Round,
    /// Whether every worker's keys are still being collected.
    #[n(1)]
    pub is_census: bool,
    /// The workers that have uploaded their keys in that round.
    #[n(2)]
    pub uploaded: Vec<Uploader>,
    /// Of the last host's roster. The next host's must have these workers and as many restrictions.
    #[n(3)]
    pub workers: Vec<Enrolment>,
    #[n(4)]
    pub restrictions: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Status {
    #[n(0)]
    pub round: Round,
    #[n(1)]
    pub uploaded: Vec<Address>,
    #[n(2)]
    pub delay: Option<Delay>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Holder {
    #[n(0)]
    pub worker: Address,
    /// Of the spelling that it has.
    #[n(1)]
    pub name: KeyName,
    #[n(2)]
    pub claim: Claim,
    /// The coordinator knows that an administrator has freed it, so it can no longer be spent.
    #[n(3)]
    pub is_freed: bool,
}
