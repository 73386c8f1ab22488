//! What a node sends and receives: a party's frames, and the frames of the cluster.
//!
//! Each node dials every other, once for each lane, and sends only on the peer links that it dialled.
//!
//! ```text
//! acceptor -> dialler    Challenge
//! dialler  -> acceptor   Join
//! acceptor -> dialler    Joined or Refused
//! dialler  -> acceptor   Gossip, Forward, Pause, Absent, Lookup, Keys, Beat
//! acceptor -> dialler    Echo
//! ```

use crate::policy::Entry;
use bytes::Bytes;
use minicbor::{Decode, Encode};
use sealrun_link::frame::{self, Frame, Version, recipients, shared};
use sealrun_protocol::{
    Address, Hash, PublicKeys,
    codec::DecodeError,
    compat,
    route::{Lane, Route, Space},
};

const FIRST_PEER_TAG: u64 = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Party(Frame),
    Peer(PeerFrame),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat, context_bound = "shared::Source")]
pub enum PeerFrame {
    #[n(32)]
    Join(#[n(0)] Box<Greeting>),
    #[n(33)]
    Joined(#[n(0)] Box<Greeting>),
    #[n(34)]
    Beat {
        #[n(0)]
        id: u64,
        /// The number that the next gossip will have, which reveals a lost one.
        #[n(1)]
        gossip: u64,
        /// How many nodes the sender reaches, itself included.
        #[n(2)]
        reaches: Option<u32>,
        #[n(3)]
        report: Report,
    },
    /// Confirms all that was sent before the beat. With ID 0 it only says that the node is alive.
    #[n(35)]
    Echo {
        #[n(0)]
        id: u64,
        #[n(1)]
        missed_gossip: bool,
    },
    #[n(36)]
    Gossip {
        #[n(0)]
        number: u64,
        #[cbor(n(1), decode_with = "compat::or_default")]
        news: News,
    },
    /// A datagram from one of the sender's connections, for recipients at the receiver.
    #[n(37)]
    Forward {
        #[n(0)]
        connection: u64,
        #[cbor(n(1), with = "recipients")]
        to: Vec<(Route, Bytes)>,
        /// The node where it began, if it goes around a cut. If that is the sender, it is passed on.
        #[n(2)]
        origin: Option<u64>,
        #[cbor(skip)]
        data: Bytes,
    },
    /// Asks the receiver to stop reading one of its connections for a moment, or to go on.
    #[n(38)]
    Pause {
        #[n(0)]
        connection: u64,
        #[n(1)]
        paused: bool,
    },
    #[n(39)]
    Lookup(#[n(0)] Address),
    #[n(40)]
    Keys(#[n(0)] PublicKeys),
    /// Of each part of the sender's directory of keys.
    #[n(41)]
    Digests(#[n(0)] Vec<u64>),
    /// A datagram from that connection could not be passed on.
    #[n(42)]
    Absent {
        #[n(0)]
        connection: u64,
        #[n(1)]
        address: Address,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Greeting {
    #[n(0)]
    pub member: Member,
    #[n(1)]
    pub lane: Lane,
    #[cbor(n(2), with = "minicbor::bytes")]
    pub acceptor_nonce: [u8; 32],
    #[cbor(n(3), with = "minicbor::bytes")]
    pub dialler_nonce: [u8; 32],
    #[n(4)]
    pub mac: Hash,
    #[n(5)]
    pub version: Version,
}

/// How a node is coping, and what it thinks of the one that it tells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Report {
    /// A busy node asks for this much more time before it is doubted.
    #[n(0)]
    pub patience_ms: u32,
    /// The bytes that its mirror takes in a tick.
    #[n(1)]
    pub mirror_rate: u64,
    /// The receiver takes datagrams far more slowly than another node does.
    #[n(2)]
    pub is_straggler: bool,
    /// A backlog waits there for a go-ahead.
    #[n(3)]
    pub has_line: bool,
    /// The digest of the rules on its disk.
    #[n(4)]
    pub saved_rules: u64,
}

/// One run of one node.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Member {
    /// The URL at which other nodes reach it. This name outlives its disk.
    #[n(0)]
    pub url: String,
    /// Random at each start, so that an old return route leads nowhere.
    #[n(1)]
    pub node: u64,
    /// By its own wall clock. Of two nodes with one mirror's key, the later one stops.
    #[cbor(n(2), default)]
    pub started_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum News {
    /// Stands for news of a later release. It keeps its number, or all would be sent again for ever.
    #[n(63)]
    #[default]
    Unknown,
    /// Withdraws every offer. All that the sender knows follows.
    #[n(0)]
    Reset,
    /// The sender speaks for itself. The others only introduce nodes.
    #[n(1)]
    Nodes(#[n(0)] Vec<NodeInfo>),
    #[n(2)]
    Offers(#[n(0)] Vec<Offer>),
    #[n(3)]
    Rules(#[n(0)] Vec<Entry>),
    /// The sender has caught up with every `relay forget` from before its start, and has passed them on.
    #[n(4)]
    Informed,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NodeInfo {
    #[n(0)]
    pub url: String,
    #[n(1)]
    pub mirror: PublicKeys,
    #[n(2)]
    pub draining: bool,
    #[n(3)]
    pub zone: Option<String>,
    #[n(4)]
    pub space: Option<Space>,
}

/// Whether the sender has a connection that serves this address.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Offer {
    #[n(0)]
    pub address: Address,
    #[n(1)]
    pub lane: Lane,
    /// The highest rank wins. `None` withdraws the offer.
    #[n(2)]
    pub rank: Option<u64>,
    #[n(3)]
    pub institute: Option<String>,
}

impl Message {
    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let mut decoder = frame::head_decoder(bytes)?;
        decoder.array()?;
        if decoder.u64()? < FIRST_PEER_TAG {
            return Frame::decode(bytes).map(Self::Party);
        }
        let (mut frame, rest) = match frame::unpack(bytes) {
            Ok(parts) => parts,
            Err(error) => return Frame::if_unknown(bytes, error).map(Self::Party),
        };
        if let PeerFrame::Forward { data, .. } = &mut frame {
            *data = rest;
        }
        Ok(Self::Peer(frame))
    }

    pub fn encode_into(&self, out: &mut Vec<u8>) {
        match self {
            Self::Party(frame) => frame.encode_into(out),
            Self::Peer(frame @ PeerFrame::Forward { data, .. }) => frame::pack(frame, data, out),
            Self::Peer(frame) => frame::pack(frame, &[], out),
        }
    }

    /// About the encoded size.
    pub fn size_hint(&self) -> usize {
        match self {
            Self::Party(frame) => frame.size_hint(),
            Self::Peer(PeerFrame::Forward { to, data, .. }) => {
                64 + data.len() + to.iter().map(|(_, head)| 48 + head.len()).sum::<usize>()
            }
            Self::Peer(PeerFrame::Gossip { .. }) => 16 << 10,
            Self::Peer(PeerFrame::Keys(keys)) => 64 + keys.sealing.len(),
            Self::Peer(_) => 64,
        }
    }
}

impl From<Frame> for Message {
    fn from(frame: Frame) -> Self {
        Self::Party(frame)
    }
}

impl From<PeerFrame> for Message {
    fn from(frame: PeerFrame) -> Self {
        Self::Peer(frame)
    }
}
