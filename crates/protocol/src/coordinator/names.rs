//! The hashes under which a ledger and a coordinator keep a key.

use crate::{
    Address, Hash, JobId, KeyName,
    fleet::Roster,
    job_key::{self, Case},
};
use minicbor::{Decode, Encode};

/// The ledger's hash of a key, which all its spellings share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Family(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

/// The start of a job's ID. A message has no room for a batch's whole IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct JobTag(#[cbor(n(0), with = "minicbor::bytes")] [u8; 8]);

/// Gives a fleet's keys names that nobody outside it can work out.
#[derive(Clone, Copy)]
pub struct Namer(Hash);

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

impl From<JobId> for JobTag {
    fn from(job: JobId) -> Self {
        Self(job.0.as_chunks().0[0])
    }
}

impl Namer {
    pub(crate) fn new(secret: Hash) -> Self {
        Self(secret)
    }

    /// The secret is the founder's entry, which is in every roster and never changes.
    pub fn of(fleet: Address, roster: &Roster) -> Option<Self> {
        let (id, filler) = roster.founder()?;
        let secret = [&fleet.0[..], &id.to_be_bytes(), &filler.0];
        Some(Self(Hash::labelled("sealrun/1/fleet/claims", &secret)))
    }

    pub fn name(self, family: Family) -> KeyName {
        KeyName(Family::from(Hash::labelled("sealrun/1/claim", &[&self.0.0, &family.0])).0)
    }

    /// A claim under this name says that the job was replaced. So it is stored and moved like any other.
    pub fn replaced(self, job: JobTag) -> KeyName {
        KeyName(Family::from(Hash::labelled("sealrun/1/replaced", &[&self.0.0, &job.0])).0)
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
}
