//! Turns an archive into a payload: inline if it is small, and otherwise sealed pieces.

use crate::{pieces::Piece, seal::PieceKey};
use sealrun_archive::{Error, hash_chunk};
use sealrun_protocol::{
    Hash,
    blob::Shape,
    job::Payload,
    limits::{MAX_INLINE_BYTES, PIECE_BYTES},
};
use std::{sync::Mutex, thread};

/// Fills a buffer from an offset in an archive.
pub trait ReadAt: Fn(&mut [u8], u64) -> Result<(), Error> + Sync {}

impl<F: Fn(&mut [u8], u64) -> Result<(), Error> + Sync> ReadAt for F {}

pub fn inline(len: u64, read: &impl ReadAt) -> Result<Option<Payload>, Error> {
    if len > MAX_INLINE_BYTES as u64 {
        return Ok(None);
    }
    let mut bytes = vec![0; len as usize];
    read(&mut bytes, 0)?;
    Ok(Some(Payload::Inline(bytes)))
}

/// The hash of what was read, and its sealed pieces.
pub fn seal_chunk(
    shape: Shape,
    read: &impl ReadAt,
    cipher: &PieceKey,
    chunk: u32,
) -> Result<(Hash, Vec<Piece>), Error> {
    let mut pieces = Vec::new();
    let hash = hash_chunk(shape, chunk, |bytes, offset| {
        read(bytes, offset)?;
        let indexed = ((offset / PIECE_BYTES as u64) as u32..).zip(bytes.chunks(PIECE_BYTES));
        pieces.extend(indexed.map(|(index, plain)| (index, cipher.seal(index, plain))));
        Ok(())
    })?;
    Ok((hash, pieces))
}

/// Shares the chunks among threads, and returns their hashes in order.
pub fn each_chunk(
    shape: Shape,
    threads: u32,
    hash: impl Fn(u32) -> Result<Hash, Error> + Sync,
) -> Result<Vec<Hash>, Error> {
    each(shape.chunks() as usize, threads, |chunk| hash(chunk as u32))
}

/// Shares so many tasks among threads, and returns their values in order. An error stops the rest.
pub fn each<T: Clone + Default + Send>(
    count: usize,
    threads: u32,
    task: impl Fn(usize) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    let mut values = vec![T::default(); count];
    let rest = Mutex::new(values.iter_mut().enumerate());
    let rest = || rest.lock().expect("no panic under this lock");
    let work = || {
        let mut own = std::iter::from_fn(|| rest().next());
        own.try_for_each(|(at, value)| task(at).map(|it| *value = it))
            .inspect_err(|_| _ = rest().nth(count))
    };
    thread::scope(|scope| {
        // If no thread can start, this one does it all.
        let start = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let others: Vec<_> = (1..count.min(threads as usize)).filter_map(start).collect();
        work()?;
        others.into_iter().try_for_each(|other| other.join().expect("no task panics"))
    })?;
    Ok(values)
}
