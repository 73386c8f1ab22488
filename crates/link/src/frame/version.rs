//! The version of the protocol, which both ends name in their handshake and must share.
//!
//! A program of any version must be able to read why it was turned away. So `Challenge`, `Login`,
//! `Refused`, `Join` and `Joined` keep their framing for good, and only ever gain elements at the end.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use std::cmp::Ordering;

/// Raise it when programs before and after a change cannot work together, whether in frames or in
/// the sealed messages that they carry. It says nothing of what is stored.
pub const VERSION: Version = Version(5);
/// A handshake that names no version has this one.
const UNNAMED: Version = Version(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub u32);

/// The end of a connection that needs an upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Older {
    Dialler,
    Acceptor,
}

impl Older {
    pub fn of(dialler: Version, acceptor: Version) -> Option<Self> {
        match dialler.cmp(&acceptor) {
            Ordering::Less => Some(Self::Dialler),
            Ordering::Equal => None,
            Ordering::Greater => Some(Self::Acceptor),
        }
    }

    /// For the user of a program that dialled a node.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Dialler => {
                "this program is too old for the relay: upgrade sealrun on this machine to the \
                 release that the relay runs"
            }
            Self::Acceptor => {
                "the relay is too old for this program: ask its host to upgrade sealrun, or use \
                 the release that it runs"
            }
        }
    }
}

impl<C> Encode<C> for Version {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.u32(self.0)?.ok()
    }

    fn is_nil(&self) -> bool {
        *self == UNNAMED
    }
}

impl<C> Decode<'_, C> for Version {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        Ok(decoder.decode::<Option<u32>>()?.map_or(UNNAMED, Self))
    }

    fn nil() -> Option<Self> {
        Some(UNNAMED)
    }
}
