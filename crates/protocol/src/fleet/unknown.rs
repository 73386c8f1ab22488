//! Facts of a later release. They are read again at each decoding, so an upgrade brings them into force.

use super::roster::{Fact, FactId};
use crate::compat::{self, Item};
use minicbor::{Decoder, decode::Error};
use std::collections::BTreeMap;

/// The number of [`Fact::Coordinator`].
const APPOINTMENT: u32 = 9;

impl Fact {
    /// For `decode_with`.
    pub fn of_any_release<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, Error> {
        decoder.decode().map(read)
    }

    pub(super) fn is_known(&self) -> bool {
        !matches!(self, Self::Unknown(_))
    }

    pub(super) fn is_unread_appointment(&self) -> bool {
        let Self::Unknown(cbor) = self else { return false };
        let mut decoder = Decoder::new(cbor);
        decoder.array().and_then(|_| decoder.u32()).is_ok_and(|number| number == APPOINTMENT)
    }
}

pub(super) fn facts<C>(
    decoder: &mut Decoder<'_>,
    _: &mut C,
) -> Result<BTreeMap<FactId, Fact>, Error> {
    decoder.map_iter()?.map(|entry| entry.map(|(id, fact)| (id, read(fact)))).collect()
}

fn read(Item(cbor): Item) -> Fact {
    let keep = |cbor: &[u8]| Fact::Unknown(cbor.into());
    match understood(cbor) {
        Some(Fact::Unknown(kept)) => {
            understood(&kept).filter(Fact::is_known).unwrap_or_else(|| keep(&kept))
        }
        fact => fact.unwrap_or_else(|| keep(cbor)),
    }
}

/// A fact that allows something may have gained a condition. One that takes away still counts.
fn understood(cbor: &[u8]) -> Option<Fact> {
    minicbor::decode(cbor).ok().filter(|fact| {
        matches!(
            fact,
            Fact::Removed | Fact::Version(_) | Fact::Admin(_) | Fact::Party(_) | Fact::Revoked(_)
        ) || compat::is_understood(cbor, fact)
    })
}
