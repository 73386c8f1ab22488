//! A signed object of a job. A large one leaves memory once the home has it, and is read on demand.

use super::Abridged;
use crate::{Error, Result};
use sealrun_protocol::{Hash, signed::Signed};
use std::{
    borrow::Cow,
    fmt,
    sync::{Arc, OnceLock},
};

/// A body above this size is large.
pub const MAX_HELD_BYTES: usize = 4096;

#[derive(Debug)]
pub enum Held {
    /// With its digest, once that has been needed.
    Here(Signed, OnceLock<Hash>),
    Stored(Arc<Stored>, Hash),
    Abridged(Box<Abridged>),
}

/// Where the home has a large one.
pub struct Stored {
    /// With no body.
    signed: Signed,
    body_bytes: usize,
    read: Read,
}

/// It is given what the object must match.
type Read = Box<dyn Fn(&dyn Fn(&Signed) -> bool) -> Result<Signed> + Send + Sync>;

impl Held {
    pub fn get(&self) -> Result<Cow<'_, Signed>> {
        match self {
            Self::Here(signed, _) => Ok(Cow::Borrowed(signed)),
            Self::Stored(it, _) => (it.read)(&|found| is_twin(found, &it.signed)).map(Cow::Owned),
            Self::Abridged(_) => Err(Error::NotKept),
        }
    }

    /// For a caller who can do without it.
    pub fn if_readable(&self) -> Option<Cow<'_, Signed>> {
        let warn = |error: &_| tracing::warn!(%error, "cannot read a request");
        self.get().inspect_err(warn).ok()
    }

    pub fn abridged(&self) -> Option<&Abridged> {
        if let Self::Abridged(it) = self { Some(it) } else { None }
    }

    pub fn digest(&self) -> Hash {
        match self {
            Self::Here(signed, digest) => *digest.get_or_init(|| signed.digest()),
            Self::Stored(_, digest) => *digest,
            Self::Abridged(it) => it.digest,
        }
    }

    /// Roughly the size of its record.
    pub(super) fn saved_bytes(&self) -> usize {
        let (signed, elsewhere) = match self {
            Self::Here(signed, _) => (signed, 0),
            Self::Stored(it, _) => (&it.signed, it.body_bytes),
            Self::Abridged(it) => (&it.rest, 0),
        };
        signed.body.len() + elsewhere + 34 * signed.path.len() + 128
    }

    /// Frees the body, if this is the object that is stored.
    pub(super) fn note_stored(&mut self, stored: &Arc<Stored>) {
        let signed = match self {
            Self::Here(signed, _) => signed,
            Self::Stored(it, _) => &it.signed,
            Self::Abridged(_) => return,
        };
        if is_twin(signed, &stored.signed) {
            *self = Self::Stored(stored.clone(), self.digest());
        }
    }
}

impl Stored {
    pub fn new(signed: &Signed, read: Read) -> Self {
        let (body_bytes, path) = (signed.body.len(), signed.path.clone());
        Self { signed: Signed { body: Vec::new(), path, ..*signed }, body_bytes, read }
    }
}

impl From<Signed> for Held {
    fn from(signed: Signed) -> Self {
        Self::Here(signed, OnceLock::new())
    }
}

impl PartialEq for Held {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Here(one, _), Self::Here(other, _)) => one == other,
            _ => self.digest() == other.digest(),
        }
    }
}

impl fmt::Debug for Stored {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.signed.fmt(f)
    }
}

/// A signature and a path are valid for only one body.
fn is_twin(one: &Signed, other: &Signed) -> bool {
    (one.signature, &one.path) == (other.signature, &other.path)
}
