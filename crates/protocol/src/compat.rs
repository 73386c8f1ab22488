//! Reading what a later release wrote. What restricts must be understood, and the rest may be skipped.
//!
//! The derived decoders skip unknown fields, and read an unknown variant in an optional field as
//! `None`. [`is_understood`] finds both at any depth, so a new field needs no check of its own.

use crate::codec;
use minicbor::{Decode, Decoder, Encode, Encoder, data::Type, decode, encode};
use std::{collections::HashMap, ops::Deref};

/// Enough for a message's number and the ID that it is about.
const UNREAD_BYTES: usize = 64;
const NULL: &[u8] = &[0xf6];

/// The first bytes of a message that was not understood, by which its sender can recognise it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Unread(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>);

/// Messages that are decoded one by one, so that an unknown one does not take the others with it.
pub struct List<T>(pub Vec<T>);

/// What a [`List`] holds.
pub trait Message: Sized + Encode<()> + for<'b> Decode<'b, ()> {
    /// What takes the place of one that was not understood, if it is to be answered.
    fn unknown(unread: Unread) -> Option<Self>;

    /// Whether it counts even with an unknown field. An order does not: that may be a condition.
    fn may_skip_fields(&self) -> bool;
}

/// A value that keeps the bytes from which it was decoded, and is encoded as those. So a signature
/// of it still fits after a program that knows only some of its fields has passed it on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verbatim<T> {
    value: T,
    cbor: Vec<u8>,
}

/// Whether `value` holds all that was said in `cbor`, from which it was decoded.
pub fn is_understood(cbor: &[u8], value: &impl Encode<()>) -> bool {
    let mut known = Vec::with_capacity(cbor.len());
    codec::append(value, &mut known);
    covers(&known, cbor).unwrap_or(false)
}

/// Decodes one item, or skips it if it is not a `T` that this release knows.
pub fn known<'b, T: Decode<'b, ()>>(decoder: &mut Decoder<'b>) -> Result<Option<T>, decode::Error> {
    let mut ahead = decoder.clone();
    let Ok(value) = ahead.decode() else { return decoder.skip().map(|()| None) };
    *decoder = ahead;
    Ok(Some(value))
}

/// For `decode_with`, where a type's default stands for every variant that is still to come.
/// An optional `index_only` enum needs it too, since the derived decoder would skip the next field.
pub fn or_default<'b, C, T: Decode<'b, ()> + Default>(
    decoder: &mut Decoder<'b>,
    _: &mut C,
) -> Result<T, decode::Error> {
    Ok(known(decoder)?.unwrap_or_default())
}

/// For `decode_with`, where the whole is of no use unless this field is understood.
pub fn strictly<'b, C, T: Decode<'b, ()> + Encode<()>>(
    decoder: &mut Decoder<'b>,
    _: &mut C,
) -> Result<T, decode::Error> {
    let cbor = item(decoder)?;
    let value = minicbor::decode(cbor).ok().filter(|value| is_understood(cbor, value));
    value.ok_or_else(|| decode::Error::message("a field needs a newer release"))
}

impl Unread {
    pub fn of(message: &[u8]) -> Self {
        Self(message[..message.len().min(UNREAD_BYTES)].into())
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

impl<C, T: Message> Decode<'_, C> for List<T> {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let mut messages = Vec::new();
        for item in decoder.array_iter()? {
            let Item(cbor) = item?;
            let counts = |it: &T| it.may_skip_fields() || is_understood(cbor, it);
            let message = minicbor::decode(cbor).ok().filter(counts);
            messages.extend(message.or_else(|| T::unknown(Unread::of(cbor))));
        }
        Ok(Self(messages))
    }
}

impl<T: Encode<()>> From<T> for Verbatim<T> {
    fn from(value: T) -> Self {
        let mut cbor = Vec::new();
        codec::append(&value, &mut cbor);
        Self { value, cbor }
    }
}

impl<T> Deref for Verbatim<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<C, T> Encode<C> for Verbatim<T> {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.writer_mut().write_all(&self.cbor).map_err(encode::Error::write)
    }
}

impl<'b, C, T: Decode<'b, ()>> Decode<'b, C> for Verbatim<T> {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        let cbor = item(decoder)?;
        Ok(Self { value: minicbor::decode(cbor)?, cbor: cbor.into() })
    }
}

/// The bytes of any one item.
pub(crate) struct Item<'b>(pub &'b [u8]);

impl<'b, C> Decode<'b, C> for Item<'b> {
    fn decode(decoder: &mut Decoder<'b>, _: &mut C) -> Result<Self, decode::Error> {
        item(decoder).map(Self)
    }
}

fn item<'b>(decoder: &mut Decoder<'b>) -> Result<&'b [u8], decode::Error> {
    let start = decoder.position();
    decoder.skip()?;
    Ok(&decoder.input()[start..decoder.position()])
}

/// Compares shapes, since one value has many encodings. It goes no deeper than `known` does.
fn covers(known: &[u8], sent: &[u8]) -> Result<bool, decode::Error> {
    if sent == known || sent == NULL {
        return Ok(true);
    }
    let (mut known, mut sent) = (Decoder::new(known), Decoder::new(sent));
    match known.datatype()? {
        Type::Null => Ok(false),
        Type::Array => {
            let mut fields = known.array_iter::<Item>()?;
            sent.array_iter::<Item>()?.try_fold(true, |so_far, sent| {
                let known = fields.next().transpose()?.map_or(NULL, |field| field.0);
                Ok(covers(known, sent?.0)? && so_far)
            })
        }
        Type::Map => {
            let entries = known.map_iter::<Item, Item>()?.map(|it| it.map(|(k, v)| (k.0, v.0)));
            let mut entries = entries.collect::<Result<HashMap<_, _>, _>>()?;
            sent.map_iter::<Item, Item>()?.try_fold(true, |so_far, entry| {
                let (key, sent) = entry?;
                Ok(covers(entries.remove(key.0).unwrap_or(NULL), sent.0)? && so_far)
            })
        }
        _ => Ok(true),
    }
}
