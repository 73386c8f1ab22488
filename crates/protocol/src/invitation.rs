use crate::{Address, Secret, TextError, codec};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use minicbor::{Decode, Encode};
use std::{fmt, str::FromStr};

const PREFIX: &str = "sealrun-invite-";

/// All that a new user needs, in one line to paste. It pins the worker, so the relay has no say.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Invitation {
    #[n(0)]
    pub worker: Address,
    #[n(1)]
    pub secret: Secret,
    #[n(2)]
    pub relays: Vec<String>,
    /// The relay's admission token.
    #[n(3)]
    pub token: Option<String>,
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = codec::encode(self);
        bytes.extend(checksum(&bytes));
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Invitation {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        // Mail programs wrap long lines.
        let text: String = text.split_whitespace().collect();
        let parse = || {
            let bytes = URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX)?).ok()?;
            let (body, sum) = bytes.split_last_chunk()?;
            codec::decode(body).ok().filter(|_| checksum(body) == *sum)
        };
        parse().ok_or(TextError("invitation"))
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a digest is longer")
}
