//! Fixed-size names. Each has its own type, so that one cannot pass for another.

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::{cmp::Ordering, fmt, str::FromStr};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a valid {0}: it may be mistyped or cut short")]
pub struct TextError(pub(crate) &'static str);

macro_rules! name {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Encode, Decode)]
        #[cbor(transparent)]
        pub struct $name(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; $len]);

        /// The order of the bytes. The first word nearly always decides it, without a call to memcmp.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let word = |name: &Self| u64::from_be_bytes(name.0.as_chunks().0[0]);
                word(self).cmp(&word(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{self:.12}")
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    };
    ($(#[$doc:meta])* $name:ident, $len:literal, hex $what:literal) => {
        name!($(#[$doc])* $name, $len);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut text = [0; 2 * $len];
                hex::encode_to_slice(self.0, &mut text).expect("two digits a byte");
                f.pad(str::from_utf8(&text).expect("digits are ASCII"))
            }
        }

        impl FromStr for $name {
            type Err = TextError;

            fn from_str(text: &str) -> Result<Self, TextError> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| TextError($what))
            }
        }
    };
}

name!(/** The hash of a party's public keys. */ Address, 32);
name!(/** A BLAKE3 digest. */ Hash, 32, hex "digest");
name!(/** The digest of a request's body. */ JobId, 32, hex "job ID");
name!(/** Names one unbroken history of a worker's journal. */ Epoch, 16, hex "epoch");
name!(/** Names one grant. It is random, so it never comes back. */ GrantId, 16, hex "grant ID");
name!(/** Random; it is all that a reader of sealed pieces needs. */ BlobId, 16, hex "blob ID");
name!(/** Stands for a key in a fleet. */ KeyName, 16, hex "name of a key");
name!(/** A short digest of a sheet, or of one of its rows. */ RowName, 16, hex "name of a row");
name!(/** Taken from the hash of a session's encapsulation. */ SessionId, 16, hex "session ID");

/// Key material, which is never printed.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Secret(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// Hashes `label`, a zero byte and the parts. Only the last part may vary in length.
    pub fn labelled(label: &str, parts: &[&[u8]]) -> Self {
        // BLAKE3 hashes several chunks at a time only if it is given them together.
        let len = label.len() + 1 + parts.iter().map(|part| part.len()).sum::<usize>();
        let (mut short, mut long) = ([0; 128], Vec::new());
        let joined = short.get_mut(..len).unwrap_or_else(|| {
            long.resize(len, 0);
            &mut long
        });
        let mut at = 0;
        for part in [label.as_bytes(), &[0]].iter().chain(parts) {
            joined[at..at + part.len()].copy_from_slice(part);
            at += part.len();
        }
        Self::of(joined)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&to_text("sr", &self.0))
    }
}

impl FromStr for Address {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        from_text("sr", text).map(Self).ok_or(TextError("address (sr1...)"))
    }
}

/// Bech32m, whose checksum catches a mistyped character.
pub(crate) fn to_text(prefix: &str, bytes: &[u8]) -> String {
    bech32::encode::<Bech32m>(Hrp::parse_unchecked(prefix), bytes).expect("keys are short")
}

pub(crate) fn from_text<const N: usize>(prefix: &str, text: &str) -> Option<[u8; N]> {
    let parsed = CheckedHrpstring::new::<Bech32m>(text.trim()).ok()?;
    let bytes: Vec<u8> = parsed.byte_iter().collect();
    bytes.try_into().ok().filter(|_| parsed.hrp() == Hrp::parse_unchecked(prefix))
}
