//! CBOR byte strings as views into the message that holds them.

use bytes::Bytes;
use minicbor::{Decoder, Encoder, encode::Write};

/// The message being decoded.
pub trait Source {
    fn share(&self, part: &[u8]) -> Bytes;
}

impl Source for Bytes {
    /// A view keeps its whole message alive, but a queue counts only the view. So a small part is copied.
    fn share(&self, part: &[u8]) -> Bytes {
        let is_most = self.len() - part.len() <= self.len() / 8;
        if is_most { self.slice_ref(part) } else { Bytes::copy_from_slice(part) }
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
