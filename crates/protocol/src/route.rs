//! What a state machine and its link to the relay say to each other. All that comes back is a hint.

use crate::{Address, PublicKeys};
use bytes::Bytes;
use minicbor::{Decode, Encode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum Route {
    /// The newest connection that serves this worker or mirror on this lane.
    #[n(0)]
    Service {
        #[n(0)]
        address: Address,
        #[n(1)]
        lane: Lane,
    },
    /// One connection, as the relay named it in a [`Delivery`].
    #[n(1)]
    Back {
        #[n(0)]
        node: u64,
        #[n(1)]
        connection: u64,
    },
    /// Like [`Self::Back`], for a recipient that gets only these bytes of the data.
    #[n(2)]
    Part {
        #[n(0)]
        node: u64,
        #[n(1)]
        connection: u64,
        #[n(2)]
        start: u32,
        #[n(3)]
        end: u32,
    },
}

/// Large transfers have connections of their own, so that they never delay a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(index_only)]
pub enum Lane {
    #[n(0)]
    Control,
    #[n(1)]
    Bulk,
}

/// Each recipient gets its own head, an encoded [`crate::Envelope`], and all share the data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub to: Vec<(Route, Bytes)>,
    pub data: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub from: Route,
    pub head: Bytes,
    pub data: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkCommand {
    Send(Datagram),
    /// Answered by [`LinkEvent::Mirrors`], now and whenever the list changes on this connection.
    ListMirrors,
    /// Puts one's own public keys in the relay's directory.
    Publish(PublicKeys),
    /// Answered by [`LinkEvent::Keys`] if any node has them.
    Lookup(Address),
    /// About this many requests wait to be sent. Answered by
    /// [`LinkEvent::GoAhead`] when it is its turn. 0 says that it has been answered, or no longer waits.
    Backlog(u32),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// Logged in. Whatever was sent before may be lost, and the return route is new.
    Up,
    /// The ID of the node that the link is on. It follows each login.
    Node(u64),
    /// That of a worker's other link.
    OtherNode(u64),
    /// Not connected, and why. The link keeps trying.
    Down(String),
    /// No node can be had, so everybody will come back at once.
    /// A mere change of node is no outage, however long it takes.
    Outage,
    Delivery(Delivery),
    Mirrors(Vec<MirrorInfo>),
    /// The nodes that the host has given up for good. It comes with the list, if there are any.
    Forgotten(Vec<String>),
    Keys(PublicKeys),
    /// Nobody serves this address just now.
    Absent(Address),
    /// The backlog has a place in the node's line.
    InLine,
    /// The backlog may be sent.
    GoAhead,
    /// Whether anybody waits in line at any node. Workers are told, and then get in line too.
    Rush(bool),
}

/// A relay node's mirror.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct MirrorInfo {
    /// The node's name, which outlives its disk. New keys under one name mean that it was wiped.
    #[n(0)]
    pub node: String,
    /// `None` for a node that is known of but has not been heard from.
    #[n(1)]
    pub keys: Option<PublicKeys>,
    #[n(2)]
    pub up: bool,
    /// Workers should move off it.
    #[n(3)]
    pub draining: bool,
    /// The node's present ID, as in [`Route::Back`] and [`LinkEvent::Node`].
    #[n(4)]
    pub id: Option<u64>,
    /// The nodes of a zone may fail together. One with none is a zone by itself.
    #[n(5)]
    pub zone: Option<String>,
    #[n(6)]
    pub space: Option<Space>,
}

/// Roughly the bytes that a node's disk can hold for workers, and how many of them are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Space {
    #[n(0)]
    pub size: u64,
    #[n(1)]
    pub used: u64,
}

impl Route {
    pub fn control(address: Address) -> Self {
        Self::Service { address, lane: Lane::Control }
    }

    pub fn bulk(address: Address) -> Self {
        Self::Service { address, lane: Lane::Bulk }
    }
}

impl MirrorInfo {
    /// What stays the same while its disk fills.
    pub fn without_space(&self) -> Self {
        Self { space: None, ..self.clone() }
    }
}

impl Datagram {
    /// For one recipient, with no data.
    pub fn new(to: Route, head: Bytes) -> Self {
        Self { to: vec![(to, head)], data: Bytes::new() }
    }
}
