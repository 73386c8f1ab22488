//! The claims to keys that workers of releases up to 0.4.0 left on the relay's mirrors.
//!
//! Nothing writes them now. The mirrors keep them so that a fleet's coordinator can import the keys
//! of workers that are off or gone.

use crate::{Address, Hash, KeyName, KeyProof, Label, Signature, codec};
use minicbor::{Decode, Encode};

/// The later of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Claim {
    /// An entry of the worker's journal.
    #[n(0)]
    pub stamp: u64,
    #[n(1)]
    pub step: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Step {
    #[n(0)]
    Intend,
    #[n(1)]
    Take,
    #[n(2)]
    Free,
}

/// One worker's claim to several keys.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Batch {
    #[n(0)]
    pub claim: Claim,
    #[n(1)]
    pub names: Vec<KeyName>,
    #[n(2)]
    pub signer: KeyProof,
    #[n(3)]
    pub signature: Signature,
}

/// Asks a mirror for these workers' batches, one worker after another.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Query {
    #[n(0)]
    pub workers: Vec<Address>,
    #[n(1)]
    pub from: Cursor,
}

/// A place in [`Query::workers`], and how many of that worker's batches have been read.
pub type Cursor = (usize, u64);

#[derive(Debug, Default, Encode, Decode)]
pub struct Page {
    #[n(0)]
    pub batches: Vec<Batch>,
    /// `None` after the last.
    #[n(1)]
    pub next: Option<Cursor>,
}

impl Batch {
    pub fn worker(&self) -> Address {
        self.signer.address()
    }

    /// What its worker signed.
    pub fn digest(&self) -> Hash {
        Hash::of(&codec::encode(&(self.worker(), self.claim, &self.names)))
    }

    pub fn is_genuine(&self) -> bool {
        self.signer.verify(Label::Claims, &self.digest().0, &self.signature).is_ok()
    }
}

/// Ties a page to its query, so that neither counts if it was damaged.
pub fn check(query: &[u8], page: &[u8]) -> Hash {
    Hash::labelled("sealrun/1/claims/answer", &[&Hash::of(query).0, page])
}
