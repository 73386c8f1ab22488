//! One WebSocket message between a party and a relay node.
//!
//! ```text
//! 0x01 | head (CBOR) | CRC-32 of those two (4 bytes, little-endian) | data
//!
//! node  -> party   Challenge
//! party -> node    Login
//! node  -> party   Welcome or Refused
//! then             Send, Publish, Lookup, ListMirrors, Backlog, Ping, Mark
//!                  Deliver, Keys, Mirrors, Absent, Beyond, Pong, Doubt, Mark
//! ```
//!
//! The checksum keeps a damaged route or hint from being believed. The data is sealed end to end and
//! needs none. Decoding copies neither sealed heads nor data.

pub mod recipients;
pub mod shared;
mod version;

pub use version::{OLDEST, Older, RELEASE, Release, VERSION, Version};

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};
use sealrun_protocol::{
    Address, Identity, KeyProof, Label, PublicKeys, Signature,
    codec::DecodeError,
    compat::Unread,
    limits::{MAX_DATAGRAM_BYTES, MAX_MESSAGE_BYTES},
    route::{Datagram, Delivery, Lane, LinkCommand, LinkEvent, MirrorInfo, Route},
};

/// The first byte of every message, in every [`Version`].
const FRAMING: u8 = 1;
/// Recipients of one datagram.
pub const MAX_RECIPIENTS: usize = 64;
/// An encoded route with the framing of its head.
const ROUTE_BYTES: usize = 48;
const _: () = assert!(MAX_DATAGRAM_BYTES + MAX_RECIPIENTS * ROUTE_BYTES + 512 <= MAX_MESSAGE_BYTES);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat, context_bound = "shared::Source")]
pub enum Frame {
    /// Sent on connecting, and again in answer to anything but a login that fits it.
    #[n(0)]
    Challenge {
        #[cbor(n(0), with = "minicbor::bytes")]
        nonce: [u8; 32],
        #[n(1)]
        draining: bool,
        #[n(2)]
        version: Version,
        #[n(3)]
        status: Option<Status>,
    },
    #[n(1)]
    Login(#[n(0)] Box<Login>),
    #[n(2)]
    Welcome {
        #[n(0)]
        attempt: u64,
    },
    #[n(3)]
    Refused {
        #[n(0)]
        attempt: u64,
        #[n(1)]
        reason: String,
    },
    #[n(4)]
    Ping {
        #[n(0)]
        id: u64,
    },
    /// With ID 0 it answers no ping, and only says that the node is alive.
    #[n(5)]
    Pong {
        #[n(0)]
        id: u64,
        /// The party should move to another node, if it can find one.
        #[n(1)]
        draining: bool,
        #[n(2)]
        status: Option<Status>,
    },
    #[n(6)]
    Send {
        #[cbor(n(0), with = "recipients")]
        to: Vec<(Route, Bytes)>,
        #[cbor(skip)]
        data: Bytes,
    },
    #[n(7)]
    Deliver {
        #[n(0)]
        from: Route,
        #[cbor(n(1), with = "shared")]
        head: Bytes,
        #[cbor(skip)]
        data: Bytes,
    },
    #[n(8)]
    Absent(#[n(0)] Address),
    #[n(9)]
    Publish(#[n(0)] PublicKeys),
    #[n(10)]
    Lookup(#[n(0)] Address),
    #[n(11)]
    Keys(#[n(0)] PublicKeys),
    #[n(12)]
    ListMirrors,
    #[n(13)]
    Mirrors(#[n(0)] Vec<MirrorInfo>),
    #[n(14)]
    Forgotten(#[n(0)] Vec<String>),
    /// See [`LinkCommand::Backlog`].
    #[n(15)]
    Backlog(#[n(0)] u32),
    /// That other node has fallen silent, so a worker with a link to it should check that link.
    #[n(16)]
    Doubt(#[n(0)] u64),
    #[n(17)]
    GoAhead,
    /// When the party's token stops working, in milliseconds since 1970.
    #[n(18)]
    TokenExpires(#[n(0)] u64),
    #[n(19)]
    InLine,
    #[n(20)]
    Rush(#[n(0)] bool),
    /// Follows pushed results, and the party repeats it.
    #[n(21)]
    Mark(#[n(0)] Mark),
    /// The node has no way to this recipient, who may be beyond a cut.
    #[n(22)]
    Beyond(#[n(0)] Route, #[n(1)] Side),
    /// Answers a frame that could not be read.
    #[n(30)]
    Unsupported(#[n(0)] Unread),
    /// Stands for a frame of a later release.
    #[n(31)]
    Unknown(#[n(0)] Unread),
}

/// The IDs and URLs of the nodes that one node reaches, with its own.
pub type Side = std::collections::BTreeMap<u64, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Mark {
    /// Of all that has been pushed on this connection.
    #[n(0)]
    pub bytes: u64,
    /// By the node's own clock.
    #[n(1)]
    pub sent_ms: u64,
}

/// What a node says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Status {
    /// Random at each start.
    #[n(0)]
    pub node: u64,
    /// It reaches another node.
    #[n(1)]
    pub has_peers: bool,
    /// A busy node asks for this much more time before each ping.
    #[n(2)]
    pub patience_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Login {
    /// Random for each connection and repeated in the answer, which tells it from a replayed one.
    #[n(0)]
    pub attempt: u64,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub nonce: [u8; 32],
    #[n(2)]
    pub key: KeyProof,
    #[n(3)]
    pub signature: Signature,
    #[n(4)]
    pub lane: Lane,
    #[n(5)]
    pub serve: Option<Lane>,
    #[n(6)]
    pub token: Option<String>,
    #[n(7)]
    pub version: Version,
    #[n(8)]
    pub other_tokens: Option<Vec<String>>,
    #[n(9)]
    pub release: Option<Release>,
    /// The host that was dialled, unless that is the party's own machine.
    #[n(10)]
    pub host: Option<String>,
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        let mut message = Vec::with_capacity(self.size_hint());
        self.encode_into(&mut message);
        message.into()
    }

    /// Appends the message to `out`.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        match self {
            Self::Send { data, .. } | Self::Deliver { data, .. } => pack(self, data, out),
            _ => pack(self, &[], out),
        }
    }

    pub fn decode(message: &Bytes) -> Result<Self, DecodeError> {
        let (mut frame, rest) = match unpack(message) {
            Ok(parts) => parts,
            Err(error) => return Self::if_unknown(message, error),
        };
        match &mut frame {
            Self::Send { data, .. } | Self::Deliver { data, .. } => *data = rest,
            _ if rest.is_empty() => {}
            _ => return Err(DecodeError::Malformed("data on a frame that takes none".into())),
        }
        // Views would keep unknown elements alive too, which no queue counts.
        if message.len() > 2 * frame.size_hint()
            && let Self::Send { to, data } = &mut frame
        {
            let parts = to.iter_mut().map(|(_, head)| head).chain([data]);
            parts.for_each(|part| *part = Bytes::copy_from_slice(part));
        }
        Ok(frame)
    }

    /// Tells a message of a later release from a damaged one, given why it could not be decoded.
    pub fn if_unknown(message: &Bytes, error: DecodeError) -> Result<Self, DecodeError> {
        /// Skips every element.
        #[derive(Decode)]
        struct AnyHead {}

        if error != DecodeError::Unknown {
            return Err(error);
        }
        let (AnyHead {}, _) = unpack(message)?;
        Ok(Self::Unknown(Unread::of(message)))
    }

    /// About the encoded size.
    pub fn size_hint(&self) -> usize {
        64 + match self {
            Self::Send { to, data } => {
                to.iter().map(|(_, head)| ROUTE_BYTES + head.len()).sum::<usize>() + data.len()
            }
            Self::Deliver { head, data, .. } => head.len() + data.len(),
            Self::Publish(keys) | Self::Keys(keys) => keys.sealing.len(),
            Self::Mirrors(mirrors) => mirrors.len() * 1400,
            Self::Beyond(_, side) => side.values().map(|url| 12 + url.len()).sum(),
            Self::Forgotten(nodes) => nodes.iter().map(String::len).sum(),
            Self::Unsupported(unread) | Self::Unknown(unread) => unread.bytes().len(),
            _ => 0,
        }
    }

    /// What the frame means to a party's state machine, if anything.
    pub fn into_event(self) -> Option<LinkEvent> {
        Some(match self {
            Self::Welcome { .. } => LinkEvent::Up,
            Self::Deliver { from, head, data } => {
                LinkEvent::Delivery(Delivery { from, head, data })
            }
            Self::InLine => LinkEvent::InLine,
            Self::Rush(is_on) => LinkEvent::Rush(is_on),
            Self::GoAhead => LinkEvent::GoAhead,
            Self::Absent(address) => LinkEvent::Absent(address),
            Self::Keys(keys) => LinkEvent::Keys(keys),
            Self::Mirrors(mirrors) => LinkEvent::Mirrors(mirrors),
            Self::Forgotten(nodes) => LinkEvent::Forgotten(nodes),
            _ => return None,
        })
    }
}

impl From<LinkCommand> for Frame {
    fn from(command: LinkCommand) -> Self {
        match command {
            LinkCommand::Send(Datagram { to, data }) => Self::Send { to, data },
            LinkCommand::ListMirrors => Self::ListMirrors,
            LinkCommand::Publish(keys) => Self::Publish(keys),
            LinkCommand::Lookup(address) => Self::Lookup(address),
            LinkCommand::Backlog(size) => Self::Backlog(size),
        }
    }
}

impl Login {
    pub fn sign(
        identity: &Identity,
        nonce: [u8; 32],
        attempt: u64,
        lane: Lane,
        serve: Option<Lane>,
        tokens: &[String],
        host: Option<String>,
    ) -> Self {
        let signature = identity.sign(Label::Login, &Self::signed_bytes(&nonce, serve, &host));
        Self {
            attempt,
            nonce,
            key: identity.proof(),
            signature,
            lane,
            serve,
            token: tokens.first().cloned(),
            version: VERSION,
            other_tokens: (tokens.len() > 1).then(|| tokens[1..].into()),
            release: Some(RELEASE),
            host,
        }
    }

    pub fn into_tokens(self) -> Vec<String> {
        self.token.into_iter().chain(self.other_tokens.into_iter().flatten()).collect()
    }

    /// The address whose key signed [`Self::nonce`] and [`Self::host`].
    pub fn verify(&self) -> Option<Address> {
        let signed = Self::signed_bytes(&self.nonce, self.serve, &self.host);
        self.key.verify(Label::Login, &signed, &self.signature).ok().map(|()| self.key.address())
    }

    fn signed_bytes(nonce: &[u8; 32], serve: Option<Lane>, host: &Option<String>) -> Vec<u8> {
        let host = host.as_deref().unwrap_or_default().as_bytes();
        [&nonce[..], &[serve.map_or(0, |lane| 1 + lane as u8)], host].concat()
    }
}

/// The bytes of a datagram's heads and data, or `None` if it breaks a limit.
pub fn datagram_bytes(to: &[(Route, Bytes)], data: &[u8]) -> Option<usize> {
    let bytes = to.iter().map(|(_, head)| head.len()).sum::<usize>() + data.len();
    (bytes <= MAX_DATAGRAM_BYTES && to.len() <= MAX_RECIPIENTS).then_some(bytes)
}

/// Appends a message with any kind of head. The relay's nodes use this among themselves.
pub fn pack<H: Encode<Bytes>>(head: &H, data: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    out.push(FRAMING);
    minicbor::encode_with(head, &mut *out, &mut Bytes::new())
        .expect("writing to memory cannot fail");
    let checksum = crc32fast::hash(&out[start..]);
    out.extend_from_slice(&checksum.to_le_bytes());
    out.extend_from_slice(data);
}

/// Splits a message into its head and its data.
pub fn unpack<'b, H: Decode<'b, Bytes>>(message: &'b Bytes) -> Result<(H, Bytes), DecodeError> {
    let mut decoder = head_decoder(message)?;
    let head = decoder.decode_with(&mut message.clone())?;
    let (checked, rest) = message.split_at(1 + decoder.position());
    match rest.strip_prefix(&crc32fast::hash(checked).to_le_bytes()) {
        Some(data) => Ok((head, message.slice_ref(data))),
        None => Err(DecodeError::Malformed("the checksum does not match".into())),
    }
}

/// Starts at a message's head.
pub fn head_decoder(message: &[u8]) -> Result<Decoder<'_>, DecodeError> {
    match message {
        [FRAMING, head @ ..] => Ok(Decoder::new(head)),
        _ => Err(DecodeError::Malformed("not a frame".into())),
    }
}
