//! What is signed about a job: the user's request, and the worker's statements.

pub use crate::{action::Action, priority::Priority, replaces::Replaces};

use crate::{
    Address, BlobId, Epoch, GrantId, Hash, JobId, KeyProof, Label, Reader, Secret,
    blob::{MalformedBlob, Shape},
    codec, compat,
    limits::{MAX_NAME_BYTES, MAX_REQUEST_BYTES},
    pool::RanOn,
    row::Row,
    signed::{Signed, Verifier, VerifyError},
    source::Source,
    tree::Tree,
};
use minicbor::{Decode, Decoder, Encode, decode};
use std::{borrow::Cow, collections::BTreeMap, ops::Deref};

/// Values are text. The task's definition gives them their types.
pub type Params = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Request {
    #[n(0)]
    pub user: Address,
    #[n(1)]
    pub worker: Address,
    #[n(2)]
    pub epoch: Epoch,
    #[n(3)]
    pub grant: GrantId,
    /// In worker time. The request is accepted only before it.
    #[n(4)]
    pub deadline_ms: u64,
    #[cbor(n(5), with = "minicbor::bytes")]
    pub nonce: [u8; 16],
    #[n(6)]
    pub action: Action,
    #[n(7)]
    pub params: Params,
    #[n(8)]
    pub key: Option<String>,
    #[n(9)]
    pub inputs: Option<Payload>,
    /// Where the archive holds metadata: the [`Payload::content`] of the same files with none of
    /// it, and with the execute bits alone. A lie can only make an alias of the user's own job.
    #[n(10)]
    pub plain_inputs: Option<[Hash; 2]>,
    /// Who else may read the job. `None` leaves that to the task.
    #[n(11)]
    pub readers: Option<Vec<Reader>>,
    /// The parameters that are meant as files. The others are meant as text. `None` does not say,
    /// as in the requests of 0.2.0 and before.
    #[n(12)]
    pub files: Option<Vec<String>>,
    /// The jobs whose files it takes as inputs, if any.
    #[cbor(n(13), with = "crate::source::packed")]
    pub sources: Option<Vec<Source>>,
    #[cbor(n(14), decode_with = "compat::or_default")]
    pub key_status: Option<KeyStatus>,
    #[cbor(n(15), decode_with = "compat::or_default")]
    pub replaces: Option<Replaces>,
    /// `None` for normal. It is no part of the request's [content](Self::content).
    #[cbor(n(16), decode_with = "compat::or_default")]
    pub priority: Option<Priority>,
    /// For a sheet's row without a key, if the worker's card says that it knows rows.
    #[n(17)]
    pub row: Option<Box<Row>>,
    /// Its result may be a [`Tree`], which releases up to 0.5.0 cannot read. Otherwise it is one blob.
    #[n(18)]
    pub takes_trees: Option<bool>,
    /// Names one run of a sheet, whose jobs of one task a pool runs under one definition.
    #[n(19)]
    pub sheet: Option<crate::RowName>,
    /// For a cancel by key that is meant for an analysis: its task. The key then stays its user's own.
    #[n(20)]
    pub cancelled_task: Option<String>,
}

/// What the client knew of a request's key. A task's `require_key` may change after it was signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum KeyStatus {
    /// The task needed a key.
    #[n(0)]
    Needed,
    /// It needed none, and another worker may have consumed what the key names. The request is
    /// refused if the task does need one.
    #[n(1)]
    SpentElsewhere,
}

/// A request whose signature, signer, addressee and size have been checked.
///
/// Its deadline has not: a late retry must still get its stored result. Only [`Request::verify`]
/// makes one, and a worker accepts nothing else.
#[derive(Clone)]
pub struct VerifiedRequest {
    job: JobId,
    signer: KeyProof,
    signed: Signed,
    request: Request,
}

/// An archive of inputs or results.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Payload {
    #[n(0)]
    Inline(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    #[n(1)]
    Blob(#[n(0)] Blob),
    #[n(2)]
    Tree(#[n(0)] Box<Tree>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Blob {
    #[n(0)]
    pub id: BlobId,
    #[n(1)]
    pub key: Secret,
    /// Of the plaintext.
    #[n(2)]
    pub len: u64,
    /// The BLAKE3 hash of each chunk's plaintext. A tree's segment has none.
    #[n(3)]
    pub chunks: Vec<Hash>,
}

/// What a worker signs about a job.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Statement {
    #[n(0)]
    pub job: JobId,
    /// Worker time.
    #[n(1)]
    pub time_ms: u64,
    #[cbor(n(2), decode_with = "Verdict::or_unknown")]
    pub verdict: Verdict,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Verdict {
    /// The receipt. The job starts at most once, and ends in one outcome.
    #[n(0)]
    Accepted,
    #[n(1)]
    Ended(#[n(0)] Outcome),
    /// It never started and never will.
    #[n(2)]
    Refused(#[cbor(n(0), decode_with = "compat::or_default")] Reason, #[n(1)] String),
    /// It will not start now, but may have run.
    #[n(3)]
    Unknown(#[n(0)] String),
    /// Its key or row belongs to this job with the same content, whose statements are its answer.
    #[n(4)]
    Alias(#[n(0)] JobId),
    /// Its key or row belongs to this job, which may have run. The text says what differs.
    #[n(5)]
    Conflict(#[n(0)] JobId, #[n(1)] Option<String>),
    /// The worker no longer has the outcome. It is past retention, deleted, or [`Summary::lost`].
    #[n(6)]
    Expired(#[n(0)] Summary),
    /// The user with this name has spent its key for the whole worker. That job may have run.
    #[n(7)]
    Held(#[n(0)] String),
    /// This worker of the fleet, by its name and address, has its key. That job may have run.
    #[n(8)]
    Claimed(#[n(0)] String, #[n(1)] Address),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Outcome {
    #[n(0)]
    pub state: State,
    /// `None` where the worker cannot tell.
    #[n(1)]
    pub started: Option<bool>,
    #[n(2)]
    pub exit_code: Option<i32>,
    /// Why it ended as it did, for people. Often empty.
    #[n(3)]
    pub note: String,
    /// Output in an unknown form must not pass for none.
    #[cbor(n(4), decode_with = "compat::strictly")]
    pub output: Option<Payload>,
    /// The digest of the task's definition that it was started under.
    #[n(5)]
    pub definition: Option<Hash>,
    #[cbor(n(6), decode_with = "compat::or_default")]
    pub key_scope: Option<KeyScope>,
    /// Only beside a blob.
    #[n(7)]
    pub excerpt: Option<Box<Excerpt>>,
    /// Why the worker keeps output that this does not hold, for its owner.
    #[cbor(n(8), decode_with = "compat::strictly")]
    pub kept: Option<Kept>,
    /// The most bytes of logs and files that this may hold, if the task left more.
    #[n(9)]
    pub limit: Option<u64>,
    /// The mirrors that had its blob when this was signed. Copies move, so it is only a hint.
    #[n(10)]
    pub holders: Option<Vec<Address>>,
    /// `None` if it never ran, or its end was not seen.
    #[n(11)]
    pub ran: Option<Box<Span>>,
    /// The digest of the outcome of each of the request's sources, if it was started with them.
    #[n(12)]
    pub sources: Option<Vec<Hash>>,
    /// Only in a pool's outcome.
    #[n(13)]
    pub ran_on: Option<Box<RanOn>>,
    /// What a Python function returned, as JSON. Only a success has one.
    #[n(14)]
    pub value: Option<Box<str>>,
}

/// From a task's spawn until its last process was gone, on the clock of the worker's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Span {
    #[n(0)]
    pub started_ms: u64,
    #[n(1)]
    pub exited_ms: u64,
    /// What its processes used, in user and system mode. Releases up to 0.4.0 give neither figure.
    #[n(2)]
    pub cpu_ms: Option<u64>,
    /// The most that they were seen to have resident together.
    #[n(3)]
    pub peak_memory_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Kept {
    /// Part of it passed a limit, or cannot go into an archive.
    #[n(0)]
    LeftOut,
    /// The job was cancelled while its output could not be stored.
    #[n(1)]
    GivenUp,
}

/// Vouches for a blob's listing and short streams, so that they can be shown without the chunks
/// that hold them.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Excerpt {
    /// The archive up to the end of its listing.
    #[n(0)]
    pub listing: Part,
    /// Standard output and standard error, unless they are long.
    #[n(1)]
    pub streams: [Option<Part>; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Part {
    #[n(0)]
    Bytes(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    /// Its length and hash.
    #[n(1)]
    Hashed(#[n(0)] u64, #[n(1)] Hash),
}

/// For whom a job's key is spent. Where an outcome names no scope, count on [`Self::User`] alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, serde::Serialize)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum KeyScope {
    #[n(0)]
    User,
    /// Every user of the worker.
    #[n(1)]
    Worker,
}

/// What the key ledger keeps of an outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Summary {
    #[n(0)]
    pub state: State,
    #[n(1)]
    pub started: Option<bool>,
    #[n(2)]
    pub exit_code: Option<i32>,
    #[n(3)]
    pub outcome_digest: Hash,
    #[cbor(n(4), decode_with = "compat::or_default")]
    pub key_scope: Option<KeyScope>,
    /// The outcome did not expire: every disk that had it was lost.
    #[n(5)]
    pub lost: Option<bool>,
    /// The job ended as [`Verdict::Unknown`]. The other fields only make it count as one that may have run.
    #[n(6)]
    pub unknown: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, serde::Serialize)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum State {
    #[n(0)]
    Succeeded,
    #[n(1)]
    Failed,
    #[n(2)]
    Cancelled,
    #[n(3)]
    Interrupted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, serde::Serialize)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    #[n(0)]
    Expired,
    #[n(1)]
    NotAllowed,
    #[n(2)]
    UnknownTask,
    #[n(3)]
    BadParameters,
    #[n(4)]
    KeyRequired,
    #[n(5)]
    LedgerFull,
    /// A person could mistake the key for another, or see [`KeyStatus::SpentElsewhere`].
    #[n(6)]
    BadKey,
    /// The request has a field that the worker does not know.
    #[n(7)]
    Unsupported,
    /// The task needs more than the worker has, or than any member of the pool.
    #[n(8)]
    DoesNotFit,
    /// One that a later release has added.
    #[n(63)]
    #[default]
    Other,
}

impl Verdict {
    /// A verdict that cannot be read rules nothing out.
    fn or_unknown<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let why = "the worker's answer needs a newer sealrun: upgrade it on this machine";
        Ok(compat::known(decoder)?.unwrap_or_else(|| Self::Unknown(why.into())))
    }
}

impl Outcome {
    /// With no exit code, note or output.
    pub fn new(state: State, started: Option<bool>) -> Self {
        let (exit_code, note, output, definition, key_scope, excerpt) = Default::default();
        let (kept, limit, holders, ran, sources) = Default::default();
        Self {
            state,
            started,
            exit_code,
            note,
            output,
            definition,
            key_scope,
            excerpt,
            kept,
            limit,
            holders,
            ran,
            sources,
            ran_on: None,
            value: None,
        }
    }

    /// The worker that has its large result, if `signer` signed it.
    pub fn holder(&self, signer: Address) -> Address {
        self.ran_on.as_ref().map_or(signer, |it| it.member)
    }

    pub fn summary(&self, outcome_digest: Hash) -> Summary {
        let Self { state, started, exit_code, key_scope, .. } = *self;
        Summary { state, started, exit_code, outcome_digest, key_scope, lost: None, unknown: None }
    }
}

impl Span {
    pub fn cpu_seconds(&self) -> Option<f64> {
        self.cpu_ms.map(|ms| ms as f64 / 1000.0)
    }
}

impl Request {
    /// The bytes to sign.
    pub fn body(&self) -> Vec<u8> {
        let mut body = codec::encode(self);
        body[0] = codec::REQUEST_VERSION;
        body
    }

    pub fn id(signed: &Signed) -> JobId {
        Self::id_of(&signed.body)
    }

    /// The ID that an encoded request has, before or after it is signed.
    pub fn id_of(body: &[u8]) -> JobId {
        JobId(Hash::labelled(Label::Request.text(), &[body]).0)
    }

    /// `user` holds the key of the request's signer.
    pub fn verify(
        signed: &Signed,
        user: &mut Verifier,
        worker: Address,
    ) -> Result<VerifiedRequest, VerifyError> {
        let job = JobId(user.verify(Label::Request, signed)?.0);
        let request: Self = codec::decode(&signed.body)?;
        let longest_name =
            request.task().map_or(0, str::len).max(request.key.as_ref().map_or(0, String::len));
        if signed.body.len() > MAX_REQUEST_BYTES || longest_name > MAX_NAME_BYTES {
            Err(VerifyError::TooLarge)
        } else if request.user != user.key().address() {
            Err(VerifyError::WrongUser)
        } else if request.worker != worker {
            Err(VerifyError::WrongWorker)
        } else {
            Ok(VerifiedRequest { job, signer: *user.key(), signed: signed.clone(), request })
        }
    }

    /// Whether this holds all of the body from which it was decoded. Any field may restrict the
    /// job, so nothing else may be obeyed.
    pub fn is_all_of(&self, signed: &Signed) -> bool {
        codec::versioned(&signed.body).is_ok_and(|cbor| compat::is_understood(cbor, self))
    }

    /// `None` for a cancel by key.
    pub fn task(&self) -> Option<&str> {
        self.action.task()
    }

    /// With those of its sources, which a request with short IDs does not repeat.
    pub fn all_params(&self) -> Cow<'_, Params> {
        let mut all = Cow::Borrowed(&self.params);
        let short = self.sources.iter().flatten().filter(|it| it.job.is_short());
        for (param, path) in short.flat_map(|it| &it.files) {
            all.to_mut().insert(param.clone(), Source::value(param, path));
        }
        all
    }

    /// Likewise.
    pub fn all_files(&self) -> Option<Vec<String>> {
        let short = self.sources.iter().flatten().filter(|it| it.job.is_short());
        Some(
            self.files
                .as_ref()?
                .iter()
                .chain(short.flat_map(|it| it.files.keys()))
                .cloned()
                .collect(),
        )
    }

    /// Adds what its sources imply, so that those can be taken away.
    pub fn spell_out(&mut self) {
        if let Cow::Owned(params) = self.all_params() {
            (self.params, self.files) = (params, self.all_files());
        }
    }

    /// The job whose key it asks for.
    pub fn replaced(&self) -> Option<JobId> {
        Some(self.replaces?.outcome()?.0)
    }

    /// What to tell a user whose request repeats a job with these readers, if it names others.
    pub fn reader_change(&self, fixed: &[Reader]) -> Option<String> {
        let named = self.readers.as_deref()?;
        let covers = |all: &[Reader], some: &[Reader]| some.iter().all(|it| all.contains(it));
        if covers(named, fixed) && covers(fixed, named) {
            return None;
        }
        let names = Vec::from_iter(fixed.iter().map(Reader::to_string)).join(", ");
        let names = if names.is_empty() { "nobody else" } else { &names };
        Some(format!("its readers cannot be changed, and are: {names}"))
    }

    /// Equal for two requests that ask for the same work.
    pub fn content(&self) -> Hash {
        self.content_with(&self.params, self.input_contents()[0])
    }

    /// The content that it would have with these parameters and this digest of its inputs.
    pub fn content_with(&self, params: &Params, inputs: Option<Hash>) -> Hash {
        Hash::labelled("sealrun/1/content", &[&codec::encode(&(&self.action, params, inputs))])
    }

    /// The digest of its input files without their metadata, and with their execute bits.
    pub fn input_contents(&self) -> [Option<Hash>; 2] {
        let own = match (&self.inputs, self.plain_inputs) {
            (Some(_), Some(plain)) => plain.map(Some),
            (inputs, _) => [inputs.as_ref().map(Payload::content); 2],
        };
        own.map(|own| self.sources.as_ref().map(|all| Source::content(all, own)).or(own))
    }
}

impl VerifiedRequest {
    pub fn job(&self) -> JobId {
        self.job
    }

    pub fn signer(&self) -> KeyProof {
        self.signer
    }

    /// See [`Request::is_all_of`].
    pub fn is_understood(&self) -> bool {
        self.request.is_all_of(&self.signed)
    }

    pub fn into_parts(self) -> (Signed, Request) {
        (self.signed, self.request)
    }
}

impl Deref for VerifiedRequest {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.request
    }
}

impl Payload {
    /// Depends on the archive's bytes, and not on a blob's key or ID.
    pub fn content(&self) -> Hash {
        match self {
            Self::Inline(bytes) => Hash::labelled("sealrun/1/inline", &[bytes]),
            Self::Blob(blob) => Hash::labelled("sealrun/1/blob", &[&codec::encode(&blob.chunks)]),
            Self::Tree(tree) => tree.content,
        }
    }

    /// Of the archive, in bytes.
    pub fn size(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Blob(blob) => blob.len,
            Self::Tree(tree) => tree.bytes,
        }
    }

    /// Of all its blobs. A tree stores equal chunks once, and may hold some that no file has.
    pub fn stored_bytes(&self) -> u64 {
        match self {
            Self::Inline(_) => 0,
            Self::Blob(blob) => blob.len,
            Self::Tree(tree) => tree.segments.iter().map(|it| u64::from(it.len)).sum(),
        }
    }

    pub fn is_inline(&self) -> bool {
        matches!(self, Self::Inline(_))
    }

    /// Refuses one whose fields disagree. `signer` is the request's user, or the outcome's worker.
    pub fn check(&self, signer: Address) -> Result<(), MalformedBlob> {
        match self {
            Self::Inline(_) => Ok(()),
            Self::Blob(blob) => Shape::of(blob).map(drop),
            Self::Tree(tree) => tree.check(signer),
        }
    }

    /// `None` for a tree too: see [`Self::blobs`].
    pub fn blob(&self) -> Option<&Blob> {
        match self {
            Self::Inline(_) | Self::Tree(_) => None,
            Self::Blob(blob) => Some(blob),
        }
    }

    /// All that must be stored beside it.
    pub fn blobs(&self) -> Vec<Blob> {
        match self {
            Self::Inline(_) => Vec::new(),
            Self::Blob(blob) => vec![blob.clone()],
            Self::Tree(tree) => tree.blobs().collect(),
        }
    }

    pub fn blob_ids(&self) -> Vec<BlobId> {
        match self {
            Self::Inline(_) => Vec::new(),
            Self::Blob(blob) => vec![blob.id],
            Self::Tree(tree) => tree.blobs().map(|blob| blob.id).collect(),
        }
    }
}

impl Statement {
    /// The caller must compare [`Statement::job`] with the job that it means.
    pub fn verify(signed: &Signed, worker: &mut Verifier) -> Result<Self, VerifyError> {
        worker.verify(Label::Statement, signed)?;
        Ok(codec::decode(&signed.body)?)
    }
}
