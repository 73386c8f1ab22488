//! CBOR behind a version byte. No encoding is relied on to be canonical: the exact bytes are what
//! is signed, stored and verified.

use crate::cipher::OVERHEAD_BYTES;
use minicbor::{Decode, Decoder, Encode, encode::Write};
use std::convert::Infallible;

/// Names the formats and the one cipher suite together.
pub const VERSION: u8 = 1;
/// Takes its place before a request. Releases that would ignore an unknown field there reject it.
pub const REQUEST_VERSION: u8 = 5;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {0} is not supported by this program")]
    Version(u8),
    #[error("the data is of a kind that only a newer sealrun can read")]
    Unknown,
    #[error("malformed data: {0}")]
    Malformed(String),
}

pub fn encode<T: Encode<()> + ?Sized>(value: &T) -> Vec<u8> {
    // Counting first is cheaper than growing. The spare room is for sealing in place.
    let mut bytes = Vec::with_capacity(1 + encoded_len(value) + OVERHEAD_BYTES);
    bytes.push(VERSION);
    append(value, &mut bytes);
    bytes
}

/// Adds bare CBOR, for formats that are a sequence of items.
pub fn append<T: Encode<()> + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    minicbor::encode(value, bytes).expect("writing to memory cannot fail");
}

/// The size of the bare CBOR.
pub fn encoded_len<T: Encode<()> + ?Sized>(value: &T) -> usize {
    let mut counter = Counter(0);
    minicbor::encode(value, &mut counter).expect("counting cannot fail");
    counter.0
}

pub fn decode<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError::Malformed("trailing bytes".into())),
    }
}

/// Also returns the bytes after the value.
pub fn decode_prefix<'b, T: Decode<'b, ()>>(bytes: &'b [u8]) -> Result<(T, &'b [u8]), DecodeError> {
    let body = versioned(bytes)?;
    let mut decoder = Decoder::new(body);
    Ok((decoder.decode()?, &body[decoder.position()..]))
}

/// Checks the version byte and returns what follows it.
pub fn versioned(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes {
        [VERSION | REQUEST_VERSION, body @ ..] => Ok(body),
        [version, ..] => Err(DecodeError::Version(*version)),
        [] => Err(DecodeError::Malformed("empty".into())),
    }
}

impl From<minicbor::decode::Error> for DecodeError {
    fn from(error: minicbor::decode::Error) -> Self {
        if error.is_unknown_variant() { Self::Unknown } else { Self::Malformed(error.to_string()) }
    }
}

struct Counter(usize);

impl Write for Counter {
    type Error = Infallible;

    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0 += bytes.len();
        Ok(())
    }
}
