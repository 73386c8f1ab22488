//! What the worker writes to its journal.

use super::{filings::Note, ledger::KeyId, pauses::Pauses};
use minicbor::{Decode, Decoder, Encode, data::Type, decode};
use sealrun_protocol::{
    Address, BlobId, GrantId, Hash, JobId, KeyProof, Reader, Secret, codec,
    coordinator::Family,
    job::{Action, KeyScope, Outcome, Replaces, Request, Span, Statement, Summary, Verdict},
    job_key,
    pool::{Child, Definition},
    signed::Signed,
    source::Permit,
};
use sealrun_runner::SupervisorId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    /// First in every entry.
    #[n(0)]
    Clock(#[n(0)] Reading),
    /// The text of `worker.toml`, so that a recovered worker has its tasks.
    #[n(1)]
    Settings(#[cbor(n(0), decode_with = "Settings::decode_any")] Settings),
    #[n(2)]
    Owner(#[n(0)] Owner),
    #[n(3)]
    Grant(#[n(0)] Grant),
    #[n(4)]
    Invite(#[n(0)] Invite),
    /// The latest deadline of any job that has been dropped, and has no [`Self::Dropped`].
    #[n(5)]
    Floor(#[n(0)] u64),
    #[n(6)]
    Accepted(#[n(0)] Accepted),
    /// `ahead` says that no slot was free yet, so after a crash the job may well not have run.
    #[n(7)]
    Started {
        #[n(0)]
        job: JobId,
        #[n(1)]
        ahead: bool,
        /// The digest of the task's definition, if that has changed since the job was accepted.
        #[n(2)]
        definition: Option<Hash>,
        /// Who may spawn it. An older record names none.
        #[n(3)]
        supervisor: Option<SupervisorId>,
        /// The room that its result is owed, if any. An older record does not say.
        #[n(4)]
        promise: Option<crate::machine::Promise>,
        /// The digests of the outcomes that its inputs came from.
        #[n(6)]
        sources: Option<Vec<Hash>>,
        /// In a pool: what is sent to a member.
        #[n(7)]
        child: Option<Box<Child>>,
        /// What it was given, if its task has `needs`.
        #[n(8)]
        share: Option<Box<crate::resources::Share>>,
    },
    /// Takes back a start, on the word of its supervisor that it is unused and can never be used.
    #[n(8)]
    Requeued(#[n(0)] JobId),
    /// How the task ended, and the blob that its output makes once that is known. The last counts.
    #[n(9)]
    Exited(#[n(0)] JobId, #[n(1)] Outcome),
    /// The signed outcome, and the blobs that it names.
    #[n(10)]
    Ended(#[n(0)] JobId, #[n(1)] Signed, #[cbor(n(2), default, with = "blob_ids")] Vec<BlobId>),
    /// A request answered for good without being accepted: refused, an alias or a conflict.
    #[n(11)]
    Settled(#[n(0)] Head, #[n(1)] Signed),
    #[n(12)]
    SpentKey(#[n(0)] SpentKey),
    /// How many cancels a user has sent with deadlines that are too far ahead, by the name's hash.
    #[n(121)]
    FarCancels(#[n(0)] Hash, #[n(1)] FarCancels),
    #[n(120)]
    Row(#[n(0)] Box<super::rows::RowJob>),
    /// Forgets one key, or all of that name's keys.
    #[n(13)]
    ForgetKeys(#[n(0)] KeyId, #[n(1)] KeyId),
    #[n(14)]
    Claim(#[n(0)] JobId, #[n(1)] Claim),
    /// Every pause that is in force.
    #[n(15)]
    Pauses(#[n(0)] Pauses),
    /// How release 0.2.0 wrote an [`Self::Ended`] with a small result. Reading undoes it.
    #[n(16)]
    Attached {
        #[n(0)]
        job: JobId,
        #[n(1)]
        key: Secret,
        #[n(2)]
        start: u32,
    },
    /// This grant vouches for a job that was suspended.
    #[n(24)]
    Released(#[n(0)] JobId, #[n(1)] GrantId),
    /// Why a job waits for `release`, or `None` once it has had that.
    #[n(80)]
    Held(#[n(0)] JobId, #[n(1)] Option<Hold>),
    /// Whether the next job of a name and key, or work, is to be held. It has their [`held_key`].
    #[n(81)]
    HeldKey(#[n(0)] Hash, #[n(1)] bool),
    /// By the word of the user with this name, the first job repeats the second for longer. An order
    /// to cancel the second is meant for both.
    #[n(86)]
    Extends(#[n(0)] JobId, #[n(1)] JobId, #[n(2)] String),
    /// Why a job that could not be ended at once was cancelled.
    #[n(35)]
    Cancelled(#[n(0)] JobId, #[n(1)] String),
    #[n(44)]
    CancelSet(#[n(0)] super::cancel_sets::Record),
    /// By how many milliseconds worker time is ahead of each mirror's clock.
    #[n(36)]
    Leads(#[n(0)] BTreeMap<Address, i64>),
    /// Only releases up to 0.5.0 made new ones.
    #[n(58)]
    Skip(#[n(0)] super::clock::Skip),
    /// Every task that has ever had `require_key`, and when each that has none now last lost it.
    #[n(37)]
    OnceKeyed(#[n(0)] BTreeSet<String>, #[cbor(n(1), default)] BTreeMap<String, u64>),
    /// What some tasks' recent results took as files, where that was far more than their archives.
    #[n(62)]
    AsFiles(#[n(0)] BTreeMap<String, u64>),
    /// The path of the run folder, which a backup of the worker's own may not know.
    #[n(97)]
    RunFolder(#[n(0)] String),
    /// A saved command that was obeyed: how many came before it, and its ID.
    #[n(63)]
    Obeyed(#[n(0)] u64, #[n(1)] u64),
    /// A job that is dropped, and its deadline, which is too recent for the floor.
    #[n(38)]
    Dropped(#[n(0)] JobId, #[n(1)] u64),
    /// When keys were last forgotten. It outlasts [`Self::ForgetKeys`].
    #[n(39)]
    Forgot(#[n(0)] u64),
    /// They replace those of the job's request, which an earlier key of its user signed.
    #[n(55)]
    Permits(#[n(0)] JobId, #[n(1)] Vec<Permit>),
    /// A request to replace this job was given the job itself, so it is now replaced only by its ID.
    #[n(70)]
    Followed(#[n(0)] JobId),
    /// The job never started, and its key has left for another worker so many times.
    #[n(71)]
    Moved(#[n(0)] JobId, #[n(1)] u32),
    /// In a pool: the tasks that a member last offered.
    #[n(47)]
    MemberTasks(#[n(0)] Address, #[n(1)] Vec<Definition>),
    /// In a pool: the definition under which a sheet's jobs of one task run.
    #[n(130)]
    Pin(#[n(0)] sealrun_protocol::RowName, #[n(1)] Hash),
    /// When the last pause after a gap ended.
    #[n(147)]
    GapEnded(#[n(0)] u64),
    #[n(19)]
    Stored(#[n(0)] Stored),
    #[n(20)]
    Mailbox(#[n(0)] Note),
    #[n(21)]
    Fleet(#[n(0)] crate::fleet::Record),
    #[n(50)]
    Claims(#[n(0)] super::claims::Record),
    /// Of the coordinator of this fleet.
    #[n(51)]
    Coordinator(#[n(0)] Address, #[n(1)] crate::coordinator::Record),
}

/// One ID or none is written as an option, which is all that releases up to 0.4.0 had.
mod blob_ids {
    use super::{BlobId, Decoder, Type};
    use minicbor::{
        Encoder,
        decode::Error as DecodeError,
        encode::{Error, Write},
    };

    pub fn encode<C, W: Write>(
        ids: &[BlobId],
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), Error<W::Error>> {
        if ids.len() > 1 { to.encode(ids)?.ok() } else { to.encode(ids.first())?.ok() }
    }

    pub fn decode<C>(from: &mut Decoder<'_>, _: &mut C) -> Result<Vec<BlobId>, DecodeError> {
        match from.datatype()? {
            Type::Array => from.decode(),
            _ => from.decode::<Option<BlobId>>().map(Vec::from_iter),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Reading {
    #[n(0)]
    pub time_ms: u64,
    #[n(1)]
    pub offset_ms: u64,
    /// How long the worker has run, over all its starts.
    #[n(2)]
    pub ran_ms: u64,
    /// Entries up to this one were committed by then.
    #[n(3)]
    pub committed: u64,
    #[n(4)]
    pub steps_back: Option<super::clock::StepsBack>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Settings {
    #[n(0)]
    pub text: String,
    #[n(1)]
    pub revision: Revision,
}

impl Settings {
    /// Releases up to 0.3.0 wrote the text alone.
    fn decode_any<C>(from: &mut Decoder<'_>, context: &mut C) -> Result<Self, decode::Error> {
        match from.datatype()? {
            Type::String => Ok(Self { text: from.decode()?, revision: Revision::default() }),
            _ => from.decode_with(context),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct Revision {
    #[n(0)]
    pub number: u64,
    /// They were taken at a start, so nobody has agreed that queued jobs fail under them.
    #[n(1)]
    pub is_unchecked: bool,
    /// Two copies of a worker may count to the same number, but never in one term.
    #[cbor(n(2), default)]
    pub term: u64,
    /// They came from the folder's files, but the note of that could not be written beside them.
    #[cbor(n(3), default)]
    pub is_unnoted: bool,
}

impl Revision {
    /// The later is the greater.
    pub fn version(self) -> (u64, u64) {
        (self.term, self.number)
    }
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Owner {
    #[n(0)]
    pub address: Address,
    /// The worker's keys, sealed to the owner, once the owner's public keys are known.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub envelope: Option<Vec<u8>>,
    /// They own it only as an administrator of its fleet. Never `Some(false)`.
    #[n(2)]
    pub is_by_office: Option<bool>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Grant {
    #[n(0)]
    pub id: GrantId,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub address: Address,
    /// Empty for all tasks.
    #[n(3)]
    pub tasks: Vec<String>,
    /// False once revoked or replaced. It is kept, so that its requests can be refused for good.
    #[n(4)]
    pub live: bool,
    /// Orders the ended grants of a name, which compaction does not keep in order. `None` while it
    /// is live, and for those that a version without this field ended.
    #[n(5)]
    pub ended: Option<u64>,
    /// When its identity was replaced, which suspends the queued jobs that it vouches for.
    #[n(6)]
    pub replaced: Option<Reading>,
    /// Only a rotation passes it on.
    #[n(8)]
    pub permits: Option<Permits>,
}

/// Which permits of a user's earlier keys still count.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Permits {
    /// Each rotated key, and when this worker learned of that.
    #[n(0)]
    pub former_keys: Vec<(Address, u64)>,
    /// The workers that the user's key of the time has named, in a permit or at a rotation.
    #[n(1)]
    pub borrowers: Vec<Address>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Invite {
    #[n(0)]
    pub secret_hash: Hash,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub tasks: Vec<String>,
    /// 0 once spent or withdrawn.
    #[n(3)]
    pub expires_ms: u64,
    /// The one address that it may take the name from.
    #[n(4)]
    pub replaces: Option<Address>,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Head {
    #[n(0)]
    pub job: JobId,
    #[n(1)]
    pub grant: GrantId,
    #[n(2)]
    pub deadline_ms: u64,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Accepted {
    #[n(0)]
    pub head: Head,
    #[n(1)]
    pub request: Signed,
    #[n(2)]
    pub receipt: Signed,
    /// The digest of the task's definition.
    #[n(3)]
    pub task: Hash,
    #[n(4)]
    pub key: Option<KeyId>,
    /// `None` without a key, and in an older record. It stays when the key is forgotten.
    #[n(5)]
    pub scope: Option<KeyScope>,
    /// Those that the request named, or else those that its task had then. `None` for nobody.
    #[n(6)]
    pub readers: Option<Vec<Reader>>,
    /// The entry that compaction first carried it from.
    #[n(7)]
    pub first_in: Option<u64>,
    /// The last jobs that had its key, oldest first, if it replaces one.
    #[n(8)]
    pub replaced: Option<Vec<JobId>>,
    /// In a pool, whose members check the request again.
    #[n(10)]
    pub signer: Option<Box<KeyProof>>,
    /// On a pool's member. The request is then the one that the pool was sent.
    #[n(11)]
    pub child: Option<Box<Child>>,
}

/// Stands for a [`Record::Ended`] whose outcome has its result inside, and is kept beside the entry.
/// Compaction carries only this forward.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Stored {
    #[n(0)]
    pub job: JobId,
    #[n(1)]
    pub time_ms: u64,
    #[n(2)]
    pub summary: Summary,
    /// Among the results of [`Self::entry`]. `None` once it is deleted.
    #[n(3)]
    pub index: Option<u16>,
    /// The entry of an earlier release that has the outcome, until compaction gets there.
    #[n(4)]
    pub unmoved: Option<u64>,
    /// The outcome's, which must outlast its deletion. Releases before 0.6.0 kept none.
    #[n(5)]
    pub ran: Option<Span>,
    /// Its own, or the one that it is being carried from.
    #[cbor(skip)]
    pub entry: u64,
    /// What the result counts for in the entry that it is being carried to.
    #[cbor(skip)]
    pub kept_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct FarCancels {
    #[n(0)]
    pub count: u32,
    /// The latest of their deadlines.
    #[n(1)]
    pub until_ms: u64,
}

/// What remains of a keyed job after it is dropped.
#[derive(Clone, Debug, Encode, Decode)]
pub struct SpentKey {
    #[n(0)]
    pub key: KeyId,
    #[n(1)]
    pub job: JobId,
    /// `None` for a key that was spent by a cancel.
    #[n(2)]
    pub content: Option<Hash>,
    #[n(3)]
    pub summary: Summary,
    /// An older record lacks this and the rest.
    #[n(4)]
    pub scope: Option<KeyScope>,
    #[n(5)]
    pub task: Option<Action>,
    /// The content with its parameters canonically spelled, where that differs.
    #[n(6)]
    pub canonical: Option<Hash>,
    /// See [`Accepted::refolded`].
    #[n(7)]
    pub refolded: Option<KeyId>,
    /// Says that every numbering of the key finds it. No release before 0.3.0 wrote this.
    #[n(8)]
    pub has_form: Option<bool>,
    /// When the job was accepted, if its task had once had `require_key`.
    #[n(9)]
    pub accepted_ms: Option<u64>,
    /// See [`Accepted::unpadded`].
    #[n(10)]
    pub unpadded: Option<Family>,
    #[n(11)]
    pub replaced: Option<Vec<JobId>>,
    /// See [`Record::Moved`].
    #[n(12)]
    pub moves: Option<u32>,
    #[n(13)]
    pub replaces: Option<Replaces>,
    /// No release up to 0.5.0 wrote this.
    #[n(14)]
    pub root: Option<job_key::Root>,
    /// A client of 0.5.0 or older may have sent the job. No release up to 0.6.0 wrote this.
    #[n(15)]
    pub is_of_old_client: Option<bool>,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(index_only)]
pub enum Hold {
    /// A former key of its user has left a cancel for it.
    #[n(0)]
    Cancel,
    /// By the mirrors' clocks, it was accepted too late.
    #[n(1)]
    Expiry,
}

/// What keeps an ended job's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Claim {
    /// Retention alone: the job has no key, or its result has been collected.
    #[n(0)]
    Lapsing,
    /// A keyed job, or a pool's child, that nobody has collected.
    #[n(1)]
    Open,
    /// The same, past retention. Its records now move with the key ledger's.
    #[n(2)]
    Overdue,
    #[n(3)]
    GivenUp,
    /// A child whose user has saved the result. It is kept as an open one is, until its pool drops the job.
    #[n(4)]
    Delivered,
}

impl Record {
    /// The statement that this record makes about a job, and whether it is the last.
    pub fn statement(&self) -> Option<(JobId, &Signed, bool)> {
        match self {
            Self::Accepted(accepted) => Some((accepted.head.job, &accepted.receipt, false)),
            Self::Ended(job, signed, _) | Self::Settled(Head { job, .. }, signed) => {
                Some((*job, signed, true))
            }
            _ => None,
        }
    }

    /// The job whose outcome it has, or stands for.
    pub fn ended(&self) -> Option<JobId> {
        match self {
            Self::Ended(job, ..) | Self::Stored(Stored { job, .. }) => Some(*job),
            _ => None,
        }
    }

    pub fn kept_bytes(&self) -> usize {
        if let Self::Stored(stored) = self { stored.kept_bytes } else { 0 }
    }

    pub fn statement_mut(&mut self) -> Option<&mut Signed> {
        match self {
            Self::Accepted(accepted) => Some(&mut accepted.receipt),
            Self::Ended(_, signed, _) | Self::Settled(_, signed) => Some(signed),
            _ => None,
        }
    }
}

impl Accepted {
    pub fn time_ms(&self) -> Result<u64, codec::DecodeError> {
        Ok(codec::decode::<Statement>(&self.receipt.body)?.time_ms)
    }

    /// The [`KeyId::folded`] of an older record, whose own ID is of the key as typed.
    pub fn refolded(&self) -> Option<KeyId> {
        let own = self.key.filter(|it| !it.is_of_child())?;
        let folded = KeyId::folded(&codec::decode::<Request>(&self.request.body).ok()?.key?);
        (!own.is_spelt_as(folded)).then_some(folded)
    }

    pub fn root(&self) -> Option<job_key::Root> {
        Some(job_key::Root::of(&codec::decode::<Request>(&self.request.body).ok()?.key?))
    }

    /// What its key is [filed under](job_key::filed_under). Any task may gain `require_key` later.
    pub fn unpadded(&self) -> Option<Family> {
        self.scope?;
        let key = codec::decode::<Request>(&self.request.body).ok()?.key?;
        Some(Family::of(&job_key::filed_under(&key)?))
    }
}

impl Stored {
    /// It points to nothing yet. `None` for an outcome with no output.
    pub fn of(outcome: &Signed) -> Result<Option<Self>, codec::DecodeError> {
        let Statement { job, time_ms, verdict } = codec::decode(&outcome.body)?;
        let Verdict::Ended(ended @ Outcome { output: Some(_), .. }) = verdict else {
            return Ok(None);
        };
        let summary = ended.summary(outcome.digest());
        Ok(Some(Self {
            job,
            time_ms,
            summary,
            index: None,
            unmoved: None,
            ran: ended.ran.as_deref().copied(),
            entry: 0,
            kept_bytes: 0,
        }))
    }
}

impl Claim {
    pub fn initial(key_scope: Option<KeyScope>, is_child: bool) -> Self {
        if key_scope.is_some() || is_child { Self::Open } else { Self::Lapsing }
    }
}

impl Grant {
    pub fn allows(&self, task: &str) -> bool {
        self.live && (self.tasks.is_empty() || self.tasks.iter().any(|allowed| allowed == task))
    }
}

/// What a request shares with its user's repeats: its key in any spelling, or with none its `content`.
pub fn held_key(name: &str, request: &Request, content: Hash) -> Hash {
    match &request.key {
        Some(key) => Hash::of(&codec::encode(&(name, Family::of(key)))),
        None => Hash::of(&codec::encode(&(name, content))),
    }
}
