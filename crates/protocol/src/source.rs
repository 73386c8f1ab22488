//! Another job's files as a job's inputs.
//!
//! ```text
//! the job's worker                   the source's worker
//!   Borrow, with the permit       ->
//!                                 <-  Loan, once the source has ended, or the permit is refused
//!   pulls, with the loan's pass   ->  or its mirrors
//! ```

mod deposit;
pub(crate) mod packed;

pub use deposit::{Enclosure, LoanKey, Note, Voucher};

use crate::{
    Address, Hash, Identity, JobId, KeyProof, Label, Signature, codec,
    job::Params,
    mailbox::MAX_SEARCH_TAGS,
    signed::{self, Signed},
};
use minicbor::{Decode, Encode};

/// How many files of other jobs one job may take.
pub const MAX_SOURCES: usize = 10_000;
/// A request that takes more names its sources by their short IDs.
const MAX_NAMED_IN_FULL: usize = 256;
/// A worker takes a short ID only for the one job that has it, so a collision can but fail a step.
const SHORT_ID_BYTES: usize = 12;
/// How many of a user's other workers one remembers, so that their permits outlast a rotation.
pub const MAX_BORROWERS: usize = 512;
/// A borrower that can read a tree ends its tickets with this. A lender of 0.5.0 would refuse a new field.
pub const READS_TREES: &[u8; 8] = b"sr/trees";

/// A job whose files a request takes.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Source {
    #[n(0)]
    pub worker: Address,
    /// As on its receipt, or that of a left request. It may be [short](JobId::short).
    #[n(1)]
    pub job: JobId,
    /// Each parameter, and its path in the job's result.
    #[n(2)]
    pub files: Params,
    /// `None` for a job of the request's own worker.
    #[n(3)]
    pub permit: Option<Permit>,
    /// For a left request, which its worker may not have yet: its deadline.
    #[n(4)]
    pub due_ms: Option<u64>,
    #[n(5)]
    pub voucher: Option<Voucher>,
}

/// A user's word that one worker may read one [group](groups) of another's jobs, for as long as the user may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Permit {
    #[n(0)]
    pub user: KeyProof,
    /// A time of the source's worker by which it had the job, and the user's grant. A copy of that
    /// worker that has committed nothing later may only be out of date, and so refuses nothing.
    #[n(1)]
    pub known_ms: u64,
    #[n(2)]
    pub signature: Signature,
}

/// What a permit is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode)]
pub struct Terms {
    #[n(0)]
    pub lender: Address,
    /// The job, or the root of a group's.
    #[n(1)]
    pub job: JobId,
    #[n(2)]
    pub borrower: Address,
}

/// The answer to a permit.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Loan {
    /// The source's last statement, or a refusal that names [`Permit::id`].
    #[n(0)]
    pub statement: Signed,
    /// These two repeat part of the next. Releases up to 0.5.0 know only them.
    #[n(1)]
    pass: Option<(Address, Signature)>,
    #[n(2)]
    mirrors: Vec<Address>,
    /// Only for a large result.
    #[n(3)]
    pub access: Option<Access>,
    /// From a pool that passes an outcome on: the digest of the one that the source's worker signed.
    #[n(4)]
    pub digest: Option<Hash>,
}

/// Lets a large result be pulled with a user's rights.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Access {
    /// The worker that has it: the source's own, or a member of that pool.
    #[n(0)]
    pub holder: KeyProof,
    #[n(1)]
    pub user: Address,
    #[n(2)]
    pub pass: Signature,
    #[n(3)]
    pub mirrors: Vec<Address>,
}

/// The sources that share a permit, a voucher and one digest in the outcome. Those are up to 256
/// neighbours with short IDs on one worker, all or none of which are only left. Any other source is a group by itself.
pub fn groups(sources: &[Source]) -> impl Iterator<Item = &[Source]> {
    let kind = |it: &Source| (it.worker, it.due_ms.is_some());
    let runs =
        sources.chunk_by(move |a, b| kind(a) == kind(b) && a.job.is_short() && b.job.is_short());
    runs.flat_map(|run| run.chunks(MAX_SEARCH_TAGS))
}

/// See [`groups`].
pub fn groups_mut(mut sources: &mut [Source]) -> impl Iterator<Item = &mut [Source]> {
    let lengths = Vec::from_iter(groups(sources).map(<[_]>::len));
    lengths.into_iter().filter_map(move |len| sources.split_off_mut(..len))
}

/// The root of a group's IDs or digests, and the path to it from each. A single one is its own root.
pub fn tree(leaves: impl Iterator<Item = Hash>) -> (Hash, Vec<Vec<Hash>>) {
    let mut items = Vec::from_iter(leaves.map(|leaf| (leaf, Vec::new())));
    let root = signed::fill_paths(&mut items, &|it| it.0, |it| &mut it.1);
    (root, items.into_iter().map(|it| it.1).collect())
}

/// Whether a request names these by their short IDs.
pub fn are_many(sources: &[Source]) -> bool {
    count_files(sources) > MAX_NAMED_IN_FULL
}

pub fn are_too_many(sources: &[Source]) -> bool {
    let paths = codec::encoded_len(&Vec::from_iter(sources.iter().map(|it| &it.files)));
    count_files(sources).max(sources.len()) > MAX_SOURCES || paths >= packed::MAX_PATHS_BYTES
}

fn count_files(sources: &[Source]) -> usize {
    sources.iter().map(|it| it.files.len()).sum()
}

impl Loan {
    pub fn new(statement: Signed, access: Option<Access>, digest: Option<Hash>) -> Self {
        let pass = access.as_ref().map(|it| (it.user, it.pass));
        let mirrors = access.as_ref().map(|it| it.mirrors.clone()).unwrap_or_default();
        Self { statement, pass, mirrors, access, digest }
    }

    /// A lender that names no holder has the result itself.
    pub fn into_access(self, lender: Option<KeyProof>) -> Option<Access> {
        let own = |((user, pass), holder)| Access { holder, user, pass, mirrors: self.mirrors };
        self.access.or(self.pass.zip(lender).map(own))
    }
}

impl JobId {
    /// Its first 12 bytes, and zeros.
    pub fn short(mut self) -> Self {
        self.0[SHORT_ID_BYTES..].fill(0);
        self
    }

    pub fn is_short(self) -> bool {
        self == self.short()
    }

    /// Whether this is that job's ID, whole or short.
    pub fn names(self, job: Self) -> bool {
        self == job || self == job.short()
    }

    /// A short one is written as a prefix, which commands take too.
    pub fn as_typed(self) -> String {
        let digits = 2 * if self.is_short() { SHORT_ID_BYTES } else { self.0.len() };
        format!("{self:.digits$}")
    }
}

impl Terms {
    pub fn of(group: &[Source], borrower: Address) -> Self {
        let (root, _) = tree(group.iter().map(|it| Hash(it.job.0)));
        Self { lender: group[0].worker, job: JobId(root.0), borrower }
    }

    /// Those of the group to which `path` leads from this job.
    pub fn along(self, path: &[Hash]) -> Self {
        let path = path.iter().copied().take(MAX_SEARCH_TAGS.ilog2() as usize);
        Self { job: JobId(path.fold(Hash(self.job.0), signed::parent).0), ..self }
    }
}

impl Source {
    pub fn new(worker: Address, job: JobId, files: Params) -> Self {
        Self { worker, job, files, permit: None, due_ms: None, voucher: None }
    }

    /// Tools go by a file's extension, so it keeps its name.
    pub fn value(param: &str, path: &str) -> String {
        format!("{param}/{}", path.rsplit('/').next().unwrap_or(path))
    }

    /// Equal for two requests that name the same files, whatever their permits, and whichever were left.
    pub(crate) fn content(sources: &[Self], inputs: Option<Hash>) -> Hash {
        let mut named = Vec::from_iter(sources.iter().map(|it| (it.worker, it.job, &it.files)));
        if are_many(sources) {
            named.sort_by_key(|&(worker, _, files)| (worker, files));
        }
        Hash::labelled("sealrun/1/sources", &[&codec::encode(&(inputs, named))])
    }
}

impl Permit {
    pub fn new(user: &Identity, terms: Terms, known_ms: u64) -> Self {
        let signature = user.sign(Label::Permit, &codec::encode(&(terms, known_ms)));
        Self { user: user.proof(), known_ms, signature }
    }

    pub fn allows(&self, terms: Terms) -> bool {
        let signed = codec::encode(&(terms, self.known_ms));
        self.user.verify(Label::Permit, &signed, &self.signature).is_ok()
    }

    /// What a refusal names in a job's place, so that it says nothing false of the job.
    pub fn id(&self) -> JobId {
        JobId(Hash::labelled(Label::Permit.text(), &[&codec::encode(self)]).0)
    }
}
