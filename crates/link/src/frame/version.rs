//! The version of the protocol, which both ends name in their handshake. Each accepts any from
//! [`OLDEST`] on, so the newer end decides. Nothing that is sent depends on the other's version.
//!
//! A program of any version must be able to read why it was turned away. So `Challenge`, `Login`,
//! `Refused`, `Join` and `Joined` keep their framing for good, and only ever gain elements at the end.

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use std::fmt;

/// Raise it in a release whose additions a later one may come to rely on. It says nothing of what
/// is stored.
pub const VERSION: Version = Version(7);
/// Raising this shuts out every program before it, so it never passes the last release's version.
pub const OLDEST: Version = Version(5);
pub const RELEASE: Release = Release([
    number(env!("CARGO_PKG_VERSION_MAJOR")),
    number(env!("CARGO_PKG_VERSION_MINOR")),
    number(env!("CARGO_PKG_VERSION_PATCH")),
]);
/// A handshake that names no version has this one.
const UNNAMED: Version = Version(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub u32);

/// What a program says that it is, for the host's metrics. Nothing is decided by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Release(#[n(0)] pub [u16; 3]);

/// The end of a connection that needs an upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Older {
    Dialler,
    Acceptor,
}

impl Older {
    pub fn of(dialler: Version, acceptor: Version) -> Option<Self> {
        let older = if dialler < acceptor { Self::Dialler } else { Self::Acceptor };
        (dialler.min(acceptor) < OLDEST).then_some(older)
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

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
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

const fn number(text: &str) -> u16 {
    match u16::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("a part of the crate's version is too large"),
    }
}
