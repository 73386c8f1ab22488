//! A signed object of a job. A large one leaves memory once the home has it, and is read on demand.

use crate::Result;
use sealrun_protocol::{Hash, signed::Signed};
use std::{
    borrow::Cow,
    fmt,
    sync::{Arc, OnceLock},
};

/// A body above this size is large.
pub const MAX_HELD_BYTES: usize = 4096;

pub struct Held {
    /// With no body, if it is stored.
    signed: Signed,
    body_bytes: usize,
    digest: OnceLock<Hash>,
    read: Option<Read>,
}

/// Where the home has a large one.
pub struct Stored {
    /// With no body.
    signed: Signed,
    read: Read,
}

/// It is given what the object must match.
type Read = Arc<dyn Fn(&dyn Fn(&Signed) -> bool) -> Result<Signed> + Send + Sync>;

impl Held {
    pub fn get(&self) -> Result<Cow<'_, Signed>> {
        match &self.read {
            Some(read) => read(&|signed| is_same(signed, &self.signed)).map(Cow::Owned),
            None => Ok(Cow::Borrowed(&self.signed)),
        }
    }

    /// For a caller who can do without it.
    pub fn if_readable(&self) -> Option<Cow<'_, Signed>> {
        let warn = |error: &_| tracing::warn!(%error, "cannot read a request or an outcome");
        self.get().inspect_err(warn).ok()
    }

    pub fn digest(&self) -> Hash {
        *self.digest.get_or_init(|| self.signed.digest())
    }

    pub(super) fn is(&self, signed: &Signed) -> bool {
        if self.read.is_some() { is_same(&self.signed, signed) } else { self.signed == *signed }
    }

    /// Roughly the size of its record.
    pub(super) fn saved_bytes(&self) -> usize {
        self.body_bytes + 34 * self.signed.path.len() + 128
    }

    /// Frees the body, if this is the object that is stored.
    pub(super) fn note_stored(&mut self, stored: &Stored) {
        if is_same(&self.signed, &stored.signed) {
            self.digest();
            (self.signed.body, self.read) = (Vec::new(), Some(stored.read.clone()));
        }
    }
}

impl Stored {
    pub fn new(signed: &Signed, read: Read) -> Self {
        Self { signed: Signed { body: Vec::new(), path: signed.path.clone(), ..*signed }, read }
    }
}

impl From<Signed> for Held {
    fn from(signed: Signed) -> Self {
        Self { body_bytes: signed.body.len(), signed, digest: OnceLock::new(), read: None }
    }
}

impl fmt::Debug for Held {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.signed.fmt(f)
    }
}

/// A signature and a path are valid for only one body.
fn is_same(one: &Signed, other: &Signed) -> bool {
    (one.signature, &one.path) == (other.signature, &other.path)
}
