//! Another job's files as a job's inputs.
//!
//! ```text
//! the job's worker                   the source's worker
//!   Borrow, with the permit       ->
//!                                 <-  Loan, once the source has ended, or the permit is refused
//!   pulls, with the loan's pass   ->  or its mirrors
//! ```

use crate::{
    Address, Hash, Identity, JobId, KeyProof, Label, Signature, codec, job::Params, signed::Signed,
};
use minicbor::{Decode, Encode};

/// How many jobs one job may take files from. Its outcome names each of theirs.
pub const MAX_SOURCES: usize = 256;
/// How many of a user's other workers one remembers, so that their permits outlast a rotation.
pub const MAX_BORROWERS: usize = 512;

/// A job whose files a request takes.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Source {
    #[n(0)]
    pub worker: Address,
    /// As on its receipt.
    #[n(1)]
    pub job: JobId,
    /// Each parameter, and its path in the job's result.
    #[n(2)]
    pub files: Params,
    /// `None` for a job of the request's own worker.
    #[n(3)]
    pub permit: Option<Permit>,
}

/// A user's word that one worker may read one job of another, for as long as the user may.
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
    /// Lets a large result be pulled with the rights of this address, which is the user's now.
    #[n(1)]
    pub pass: Option<(Address, Signature)>,
    #[n(2)]
    pub mirrors: Vec<Address>,
}

impl Source {
    pub fn terms(&self, borrower: Address) -> Terms {
        Terms { lender: self.worker, job: self.job, borrower }
    }

    /// Tools go by a file's extension, so it keeps its name.
    pub fn value(param: &str, path: &str) -> String {
        format!("{param}/{}", path.rsplit('/').next().unwrap_or(path))
    }

    /// Equal for two requests that name the same files, whatever their permits.
    pub(crate) fn content(sources: &[Self], inputs: Option<Hash>) -> Hash {
        let named = Vec::from_iter(sources.iter().map(|it| (it.worker, it.job, &it.files)));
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
