//! What a fleet's workers leave on the relay's mirrors, so that one of them spends each key.
//!
//! A worker has one [`Claim`] for each key, which only it signs, and which merges only forwards.
//! It wins the key if a majority stores its take, and shows no rival's.

mod rounds;

pub use rounds::{Rounds, Seen};

use crate::{
    Address, Hash, Identity, KeyName, KeyProof, Label, Signature, codec,
    fleet::Roster,
    job_key::{self, Case},
};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// In a batch, and in a query's list.
pub const MAX_NAMES: usize = 4096;
/// Of one answer. That is room for every key of a round from some 3,500 workers.
pub const MAX_PARTS: usize = 32;

/// The later of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Claim {
    /// A committed entry of the worker's journal, so no older copy of it can overrule a newer one.
    #[n(0)]
    pub stamp: u64,
    #[n(1)]
    pub step: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Step {
    /// Asks rivals to hold back. It decides nothing.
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
    signer: KeyProof,
    #[n(3)]
    signature: Signature,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Query {
    /// Stored first. A mirror that cannot do so does not answer.
    #[n(0)]
    pub put: Option<Batch>,
    #[n(1)]
    pub look: Vec<KeyName>,
    /// The mirrors whose answers will be counted.
    #[n(2)]
    pub voters: Vec<Address>,
}

#[derive(Default, Encode, Decode)]
pub struct Answer {
    /// Each worker's claims, under their places in [`Query::look`].
    #[n(0)]
    pub claims: BTreeMap<Address, Vec<(usize, Claim)>>,
    /// It changes whenever the mirror's store is known to have gone back.
    #[n(1)]
    pub restore: u32,
    #[n(2)]
    pub generation: Generation,
}

/// Names a stretch of time in which the relay's mirrors can have forgotten nothing. They draw another
/// whenever most of them were new, restored or rebooted at once. A quorum's is the greatest it shows.
pub type Generation = u64;

/// Each mirror's [`Answer::restore`].
pub type Restores = BTreeMap<Address, u32>;

/// The ledger's hash of a key, which all its spellings share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Family(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

/// Hides a fleet's keys from the relay.
#[derive(Clone, Copy)]
pub struct Namer(Hash);

impl Batch {
    pub fn new(claim: Claim, names: Vec<KeyName>, worker: &Identity) -> Self {
        let signature = worker.sign(Label::Claims, &digest(worker.address(), claim, &names).0);
        Self { claim, names, signer: worker.proof(), signature }
    }

    pub fn worker(&self) -> Address {
        self.signer.address()
    }

    pub fn is_genuine(&self) -> bool {
        let signed = digest(self.worker(), self.claim, &self.names);
        self.names.len() <= MAX_NAMES
            && self.signer.verify(Label::Claims, &signed.0, &self.signature).is_ok()
    }
}

impl Family {
    pub fn of(key: &str) -> Self {
        Self::from(job_key::digest(&job_key::form(key, Case::Folded)))
    }
}

impl From<Hash> for Family {
    fn from(hash: Hash) -> Self {
        Self(hash.0.as_chunks().0[0])
    }
}

impl Namer {
    /// The secret is the founder's entry, which is in every roster and never changes.
    pub fn of(fleet: Address, roster: &Roster) -> Option<Self> {
        let (id, filler) = roster.founder()?;
        let secret = [&fleet.0[..], &id.to_be_bytes(), &filler.0];
        Some(Self(Hash::labelled("sealrun/1/fleet/claims", &secret)))
    }

    pub fn name(self, family: Family) -> KeyName {
        KeyName(Family::from(Hash::labelled("sealrun/1/claim", &[&self.0.0, &family.0])).0)
    }

    /// Every name under which this key may be claimed, with its own first.
    pub fn names(self, key: &str) -> Vec<KeyName> {
        let folds = job_key::numberings(key).into_iter().map(|it| job_key::fold(&it, Case::Folded));
        // Release 0.1.0 hashed a key as it was typed.
        let typed = [key.into(), key.to_uppercase(), key.to_lowercase()];
        let older =
            folds.map(|it| job_key::digest(&it)).chain(typed.map(|it| Hash::of(it.as_bytes())));
        let mut families = vec![Family::of(key)];
        for family in older.map(Family::from) {
            families.extend((!families.contains(&family)).then_some(family));
        }
        families.into_iter().map(|family| self.name(family)).collect()
    }

    /// Those names, and then the ones whose claims stand in its way although they are other keys'.
    pub fn rivals(self, key: &str) -> Vec<KeyName> {
        let lookalikes = job_key::lookalikes(key).into_iter().map(|it| self.name(Family::of(&it)));
        self.names(key).into_iter().chain(lookalikes).collect()
    }

    /// What a worker takes once it has uploaded its ledger.
    pub fn uploaded(self) -> KeyName {
        self.uploaded_in(0)
    }

    /// What it takes beside that, to show that no older store has come back since.
    pub fn uploaded_in(self, generation: Generation) -> KeyName {
        self.name(Family(u128::from(generation).to_be_bytes()))
    }
}

/// Ties an answer to its query and its mirror, so that one which was damaged does not count.
pub fn check(query: Hash, mirror: Address, answer: &[u8]) -> Hash {
    Hash::labelled("sealrun/1/claims/answer", &[&query.0, &mirror.0, answer])
}

/// With the address, since a signature does not cover all of its signer's proof.
fn digest(worker: Address, claim: Claim, names: &[KeyName]) -> Hash {
    Hash::of(&codec::encode(&(worker, claim, names)))
}
