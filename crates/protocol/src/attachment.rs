//! A signed outcome that is sealed under a key of its own, and so can travel ahead of its commit.
//!
//! One copy leaves the worker, behind a journal entry. The relay gives the mirrors both, and the
//! waiting client its part. The key follows once the entry is committed.
//!
//! ```text
//! tag [16] | sealed length u32 | Seal(key, "", message Signed)
//! ```

use crate::{Hash, Rng, Secret, cipher::Cipher, codec, signed::Signed};
use bytes::Bytes;

/// Names an attachment, and says nothing of its job or its key.
pub type Tag = [u8; 16];

const HEADER_BYTES: usize = size_of::<Tag>() + 4;

pub fn tag(key: &Secret) -> Tag {
    let hash = Hash::labelled("sealrun/1/attachment", &[&key.0]);
    std::array::from_fn(|index| hash.0[index])
}

/// The key must be this outcome's alone.
pub fn seal(key: &Secret, outcome: &Signed, rng: &mut Rng) -> Vec<u8> {
    let mut out = Vec::with_capacity(outcome.body.len() + 512);
    out.extend_from_slice(&tag(key));
    out.extend_from_slice(&[0, 0, 0, 0, codec::VERSION]);
    codec::append(outcome, &mut out);
    Cipher::new(key).seal(&[], &mut out, HEADER_BYTES, rng);
    let len = (out.len() - HEADER_BYTES) as u32;
    out[size_of::<Tag>()..HEADER_BYTES].copy_from_slice(&len.to_be_bytes());
    out
}

/// Opens the attachment at the start of `bytes`. Its signature is still to be checked.
pub fn open(key: &Secret, bytes: &[u8]) -> Option<Signed> {
    let mut sealed = bytes.get(HEADER_BYTES..len(bytes)?)?.to_vec();
    codec::decode(Cipher::new(key).open(&[], &mut sealed).ok()?).ok()
}

/// The attachments in a datagram's data, up to the first that is cut short.
pub fn split(mut data: Bytes) -> impl Iterator<Item = (Tag, Bytes)> {
    std::iter::from_fn(move || Some((*data.first_chunk()?, data.split_to(len(&data)?))))
}

/// The attachment at the start of `bytes`.
pub fn first(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..len(bytes)?)
}

fn len(bytes: &[u8]) -> Option<usize> {
    let sealed = u32::from_be_bytes(*bytes.get(size_of::<Tag>()..)?.first_chunk()?);
    HEADER_BYTES.checked_add(sealed as usize).filter(|&len| len <= bytes.len())
}
