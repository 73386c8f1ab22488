//! One signature for many bodies. Each carries its Merkle path, so it verifies alone and offline.

use crate::{
    Hash, Identity, KeyProof, Label, Signature,
    codec::{self, DecodeError},
    keys::KeyError,
    limits::MAX_SIGNED_BATCH,
};
use minicbor::{Decode, Encode};
use std::collections::VecDeque;

const REMEMBERED_ROOTS: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Signed {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub body: Vec<u8>,
    /// Siblings from the leaf upwards.
    #[n(1)]
    pub path: Vec<Hash>,
    #[n(2)]
    pub signature: Signature,
}

/// Checks one party's signatures, and skips the public-key work for a root that it has just seen.
pub struct Verifier {
    key: KeyProof,
    good: VecDeque<(Hash, Signature)>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the Merkle path is too long")]
    PathTooLong,
    #[error("the request names another user than its signer")]
    WrongUser,
    #[error("the request is addressed to another worker")]
    WrongWorker,
    #[error("the request, its key or its task's name is over the size limit")]
    TooLarge,
}

impl Signed {
    /// Signs the bodies, in order, with one signature for each [`MAX_SIGNED_BATCH`].
    pub fn batch(identity: &Identity, label: Label, bodies: Vec<Vec<u8>>) -> Vec<Self> {
        let signature = Signature([0; 64]);
        let mut all: Vec<_> =
            bodies.into_iter().map(|body| Self { body, path: Vec::new(), signature }).collect();
        for batch in all.chunks_mut(MAX_SIGNED_BATCH) {
            let root = fill_paths(batch, &|it| it.leaf(label), |it| &mut it.path);
            let signature = identity.sign(label, &root.0);
            batch.iter_mut().for_each(|signed| signed.signature = signature);
        }
        all
    }

    /// The digest of the body alone. A request's is its job ID.
    pub fn leaf(&self, label: Label) -> Hash {
        Hash::labelled(label.text(), &[&self.body])
    }

    /// The digest of the whole signed object. An outcome's is its `outcome_digest`.
    pub fn digest(&self) -> Hash {
        Hash::of(&codec::encode(self))
    }
}

impl Verifier {
    pub fn new(key: KeyProof) -> Self {
        Self { key, good: VecDeque::new() }
    }

    pub fn key(&self) -> &KeyProof {
        &self.key
    }

    /// Returns the leaf.
    pub fn verify(&mut self, label: Label, signed: &Signed) -> Result<Hash, VerifyError> {
        if signed.path.len() > MAX_SIGNED_BATCH.ilog2() as usize {
            return Err(VerifyError::PathTooLong);
        }
        let leaf = signed.leaf(label);
        let seen = (signed.path.iter().copied().fold(leaf, parent), signed.signature);
        // The label is hashed into every leaf, so a remembered root cannot serve another label.
        if !self.good.contains(&seen) {
            self.key.verify(label, &seen.0.0, &signed.signature)?;
            self.good.truncate(REMEMBERED_ROOTS - 1);
            self.good.push_front(seen);
        }
        Ok(leaf)
    }
}

/// Returns the root. There must be an item.
pub(crate) fn fill_paths<T>(
    items: &mut [T],
    leaf: &impl Fn(&T) -> Hash,
    path: fn(&mut T) -> &mut Vec<Hash>,
) -> Hash {
    if let [only] = items {
        return leaf(only);
    }
    let (left, right) = items.split_at_mut(items.len() / 2);
    let (left_root, right_root) = (fill_paths(left, leaf, path), fill_paths(right, leaf, path));
    left.iter_mut().for_each(|item| path(item).push(right_root));
    right.iter_mut().for_each(|item| path(item).push(left_root));
    parent(left_root, right_root)
}

/// Sorting the pair means that a path needs no directions.
pub(crate) fn parent(a: Hash, b: Hash) -> Hash {
    Hash::labelled("sealrun/1/node", &[&a.min(b).0, &a.max(b).0])
}
