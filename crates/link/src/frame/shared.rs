//! CBOR byte strings as views into the message that holds them.

use bytes::Bytes;
use minicbor::{Decoder, Encoder, encode::Write};

/// The message being decoded.
pub trait Source {
    fn share(&self, part: &[u8]) -> Bytes;
}

impl Source for Bytes {
    fn share(&self, part: &[u8]) -> Bytes {
        self.slice_ref(part)
    }
}

pub fn encode<C, W: Write>(
    bytes: &Bytes,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), minicbor::encode::Error<W::Error>> {
    encoder.bytes(bytes)?.ok()
}

pub fn decode(
    decoder: &mut Decoder<'_>,
    source: &mut impl Source,
) -> Result<Bytes, minicbor::decode::Error> {
    Ok(source.share(decoder.bytes()?))
}
