//! Writes each address, hash and signature of a message once, and refers back to it after that.
//!
//! Requests and statements that were signed together share most of their bytes. A general
//! compressor would also match parts of users' text, and the size would then tell the relay about
//! that text. This matches only whole byte strings of the lengths that IDs have.
//!
//! ```text
//! 0xff | literal (CBOR bytes) | start | length | literal | start | length | … | literal
//! ```

use crate::{
    codec::{self, DecodeError},
    limits::MAX_MESSAGE_BYTES,
};
use minicbor::{Decoder, bytes::ByteSlice, data::Type};
use std::{borrow::Cow, collections::HashMap, ops::Range};

/// No version byte or CBOR item begins with this.
const MARK: u8 = 0xff;
const ID_BYTES: [usize; 3] = [16, 32, 64];

/// `message` is a run of CBOR items, as which a version byte passes. It never grows.
pub fn shorten(message: Vec<u8>) -> Vec<u8> {
    let repeats = find_repeats(&message);
    if repeats.is_empty() || message.len() > MAX_MESSAGE_BYTES {
        return message;
    }
    let (mut short, mut done) = (Vec::with_capacity(message.capacity()), 0);
    short.push(MARK);
    for (at, source) in repeats {
        codec::append(<&ByteSlice>::from(&message[done..at.start]), &mut short);
        codec::append(&source, &mut short);
        codec::append(&at.len(), &mut short);
        done = at.end;
    }
    codec::append(<&ByteSlice>::from(&message[done..]), &mut short);
    short
}

/// Undoes [`shorten`].
pub fn restore(bytes: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    let [MARK, parts @ ..] = bytes else { return Ok(bytes.into()) };
    let (mut decoder, mut message) = (Decoder::new(parts), Vec::new());
    loop {
        message.extend_from_slice(decoder.bytes()?);
        if decoder.position() == parts.len() {
            return Ok(message.into());
        }
        let (start, len) = (decoder.u32()? as usize, decoder.u32()? as usize);
        if start + len > message.len() || message.len() + len > MAX_MESSAGE_BYTES {
            return Err(DecodeError::Malformed("a reference leads outside the message".into()));
        }
        message.extend_from_within(start..start + len);
    }
}

/// Each repeat, in order, and where the same bytes last began.
fn find_repeats(message: &[u8]) -> Vec<(Range<usize>, usize)> {
    let (mut seen, mut repeats) = (HashMap::new(), Vec::<(Range<usize>, usize)>::new());
    let mut decoder = Decoder::new(message);
    while let Ok(at) = next_id(&mut decoder) {
        let Some(source) = seen.insert(&message[at.clone()], at.start) else { continue };
        match repeats.last_mut() {
            Some((last, from))
                if last.end == at.start && *from + last.len() == source && source < last.start =>
            {
                last.end = at.end;
            }
            _ => repeats.push((at, source)),
        }
    }
    repeats
}

/// Finds the next byte string that has the length of an ID, with its CBOR header.
fn next_id(decoder: &mut Decoder) -> Result<Range<usize>, minicbor::decode::Error> {
    let mut may_be_body = false;
    loop {
        let (start, is_body) = (decoder.position(), std::mem::take(&mut may_be_body));
        match decoder.datatype()? {
            Type::Array => may_be_body = decoder.array()? == Some(3),
            Type::Bytes => match decoder.bytes()? {
                id if ID_BYTES.contains(&id.len()) => return Ok(start..decoder.position()),
                // The body of a signed object is a message too.
                body @ [codec::VERSION | codec::REQUEST_VERSION, ..] if is_body => {
                    decoder.set_position(decoder.position() - body.len());
                }
                _ => {}
            },
            _ => decoder.skip()?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, Identity, Label, Rng, signed::Signed};
    use proptest::prelude::*;

    #[test]
    fn what_was_signed_together_takes_under_half() {
        let (shared, identity) = (Hash::of(b"worker"), Identity::generate(&mut Rng::seeded(1)));
        let bodies = (0..100).map(|number| codec::encode(&(shared, shared, number))).collect();
        let message = codec::encode(&Signed::batch(&identity, Label::Request, bodies));
        let short = shorten(message.clone());
        assert!(short.len() < message.len() / 2, "{} of {}", short.len(), message.len());
        assert_eq!(restore(&short).unwrap(), message);
    }

    #[test]
    fn text_is_never_matched() {
        let text = format!("X {}", "a".repeat(32));
        let message = codec::encode(&[&text, &text, &text[2..], &text[2..]]);
        assert_eq!(shorten(message.clone()), message);
    }

    #[test]
    fn references_cannot_make_a_message_too_large() {
        let mut bomb = vec![MARK, 0x41, 0];
        for doubling in 0..30 {
            bomb.push(0);
            codec::append(&(1u32 << doubling), &mut bomb);
            bomb.push(0x40);
        }
        assert!(restore(&bomb).is_err());
    }

    proptest! {
        #[test]
        fn any_bytes_come_back(parts in prop::collection::vec((0..6u8, any::<u8>()), 0..200)) {
            let mut message = vec![codec::VERSION];
            for (kind, byte) in parts {
                match kind {
                    0 => message.push(byte),
                    1 => message.extend([0x83, 0x58, byte, codec::VERSION]),
                    _ => codec::append(&Hash::of(&[byte % 3]), &mut message),
                }
            }
            let short = shorten(message.clone());
            prop_assert!(short.len() <= message.len());
            prop_assert_eq!(&*restore(&short).unwrap(), &message[..]);
            message[0] = MARK;
            let _ = restore(&message);
        }
    }
}
