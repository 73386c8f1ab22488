//! Turns an archive into a payload: inline if it is small, and otherwise sealed pieces.

use crate::{
    piece_file::{Access, PieceFile},
    pieces::Piece,
    seal::PieceKey,
};
use sealrun_archive::{At, Error, hash_chunk};
use sealrun_protocol::{
    Hash, Rng, Secret,
    blob::{Shape, id_of},
    job::{Blob, Payload},
    limits::{MAX_INLINE_BYTES, PIECE_BYTES},
};
use std::{
    path::Path,
    sync::atomic::{AtomicU32, Ordering},
    thread,
};

/// One thread seals while another waits for the disk.
const THREADS: u32 = 2;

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

/// Hands `store` each chunk's pieces, roughly in order. `key` must be fresh, even for a retry.
pub fn seal(
    len: u64,
    read: &impl ReadAt,
    key: Secret,
    store: impl Fn(&[Piece]) -> Result<(), Error> + Sync,
) -> Result<Blob, Error> {
    let (shape, cipher) = (Shape { len }, PieceKey::new(&key));
    let chunks = each_chunk(shape, THREADS, |chunk| {
        let (hash, pieces) = seal_chunk(shape, read, &cipher, chunk)?;
        store(&pieces).map(|()| hash)
    })?;
    Ok(Blob { id: id_of(&key), key, len, chunks })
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
    let next = AtomicU32::new(0);
    let work = || -> Result<Vec<(u32, Hash)>, Error> {
        std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
            .take_while(|&chunk| chunk < shape.chunks())
            .map(|chunk| Ok((chunk, hash(chunk)?)))
            .collect::<Result<_, _>>()
            .inspect_err(|_| next.store(shape.chunks(), Ordering::Relaxed))
    };
    let mut hashes = thread::scope(|scope| {
        // If no thread can start, this one does it all.
        let start = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let others: Vec<_> = (1..threads.min(shape.chunks())).filter_map(start).collect();
        let mut hashes = work()?;
        for other in others {
            hashes.extend(other.join().expect("sealing does not panic")?);
        }
        Ok::<_, Error>(hashes)
    })?;
    hashes.sort_unstable();
    Ok(hashes.into_iter().map(|(_, hash)| hash).collect())
}

pub fn seal_into(len: u64, read: &impl ReadAt, spool: &Path) -> Result<Blob, Error> {
    let key = Secret(Rng::system().bytes());
    let open = || PieceFile::create(spool, id_of(&key));
    open().and_then(|it| it.file.resize(0)).at(spool)?;
    let blob = seal(len, read, key, |pieces| {
        open().and_then(|it| it.write(pieces, Access::Direct)).at(spool)
    })?;
    open().and_then(|it| it.file.sync()).at(spool)?;
    sealrun_storage::sync_name(spool).at(spool)?;
    Ok(blob)
}
