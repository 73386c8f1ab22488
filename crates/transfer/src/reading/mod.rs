//! Reads any payload, or some files of it, for the client and the worker alike.
//!
//! A [`Listing`] says which [`Part`]s the files need. A [`Reading`] turns sealed pieces, in any
//! order, into those parts' bytes, and a [`Saving`] puts them in files. The caller finds the pieces.

mod listing;
mod package;
mod saving;

pub use listing::{Listing, Load, Loading, Selected};
pub use package::{Package, Part};
pub use saving::Saving;

use crate::{
    hashing::Hashing,
    pieces::{Piece, Pieces},
};
use sealrun_archive::Error;
use sealrun_protocol::limits::CHUNK_BYTES;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

/// Several threads may feed it at once, each with other pieces.
pub struct Reading {
    package: Arc<Package>,
    /// In the order of their places. Those that share a place are equal chunks, and are read once.
    parts: Vec<Part>,
    verified: Vec<AtomicBool>,
    /// By place, the parts of which some has been seen.
    open: Mutex<BTreeMap<u64, Arc<Mutex<Hashing>>>>,
    mismatched: Mutex<Pieces>,
}

impl Reading {
    pub fn new(package: Arc<Package>, mut parts: Vec<Part>) -> Result<Self, Error> {
        parts.sort_unstable_by_key(|part| (part.place, part.offset));
        let is_sound = |one: &Part, next: &Part| {
            one.end() <= next.place || *one == Part { offset: one.offset, ..*next }
        };
        if !parts.is_sorted_by(is_sound) {
            return Err(Error::Malformed("two chunks overlap"));
        }
        let verified = parts.iter().map(|_| AtomicBool::new(false)).collect();
        Ok(Self { package, parts, verified, open: Mutex::default(), mismatched: Mutex::default() })
    }

    /// All pieces of the parts that are not verified. It forgets what it has seen of those.
    pub fn restart(&self) -> Pieces {
        lock(&self.open).clear();
        self.unverified().map(Part::pieces).collect()
    }

    /// Passes the parts' bytes to `write`, with their offsets in the archive. Those count only once
    /// [`Self::check`] passes. Returns the pieces that are not genuine.
    ///
    /// Only a holder of the key can cause [`Error::Mismatch`].
    pub fn open(
        &self,
        pieces: &[Piece],
        mut write: impl FnMut(&[u8], u64) -> Result<(), Error>,
    ) -> Result<Vec<u32>, Error> {
        self.package.open(pieces, |bytes, start| {
            let end = start + bytes.len() as u64;
            let mut next = self.parts.partition_point(|part| part.end() <= start);
            let inside = &self.parts[next..self.parts.partition_point(|part| part.place < end)];
            for equal in inside.chunk_by(|one, other| one.place == other.place) {
                let (part, verified) = (&equal[0], &self.verified[next..][..equal.len()]);
                next += equal.len();
                if verified.iter().all(|it| it.load(SeqCst)) {
                    continue;
                }
                let (from, to) = (part.place.max(start), part.end().min(end));
                let bytes = &mut bytes[(from - start) as usize..(to - start) as usize];
                self.package.decrypt(part, from - part.place, bytes);
                for (copy, _) in equal.iter().zip(verified).filter(|it| !it.1.load(SeqCst)) {
                    write(bytes, copy.offset + (from - part.place))?;
                }
                // This comes last, so that all threads have written what a hash vouches for.
                if self.completes(part, from - part.place, bytes)? {
                    verified.iter().for_each(|it| it.store(true, SeqCst));
                }
            }
            Ok(())
        })
    }

    /// Fails unless every part has matched its hash.
    pub fn check(&self) -> Result<(), Error> {
        self.unverified().next().map_or(Ok(()), |part| Err(mismatch(part)))
    }

    /// The pieces behind each [`Error::Mismatch`] so far.
    pub fn mismatched(&self) -> Pieces {
        lock(&self.mismatched).clone()
    }

    fn unverified(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().zip(&self.verified).filter(|it| !it.1.load(SeqCst)).map(|it| it.0)
    }

    fn completes(&self, part: &Part, offset: u64, bytes: &[u8]) -> Result<bool, Error> {
        let begin = || Arc::new(Hashing::new(part.len as usize).into());
        let hashing = lock(&self.open).entry(part.place).or_insert_with(begin).clone();
        let Some(hash) = lock(&hashing).update(offset as usize, bytes) else { return Ok(false) };
        lock(&self.open).remove(&part.place);
        if hash != part.hash {
            lock(&self.mismatched).insert(part.pieces());
            return Err(mismatch(part));
        }
        Ok(true)
    }
}

fn mismatch(part: &Part) -> Error {
    Error::Mismatch((part.offset / CHUNK_BYTES as u64) as u32)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic under this lock")
}
