//! What the mirrors of a relay ask each other for a census.

use super::Short;
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, Hash, handover::SetId, policy::Version};

/// Of questions in a poll, and of workers in a page. Both fit in one datagram.
pub const PAGE: usize = 1024;

/// The newest set of a mirror's chain, and the version of its policy.
pub type Known = (Option<SetId>, Version);

#[derive(Encode, Decode)]
#[cbor(flat)]
pub enum Message {
    #[n(0)]
    Poll(#[n(0)] Poll),
    #[n(1)]
    Reply(#[n(0)] Reply),
}

#[derive(Encode, Decode)]
pub struct Poll {
    /// The reply goes to this address, and only if the relay lists it.
    #[n(0)]
    pub asker: Address,
    #[n(1)]
    pub nonce: u64,
    /// Workers, each with what the asker knows of its members.
    #[n(2)]
    pub questions: Vec<(Address, Known)>,
    /// The digest of the asker's copy of the list of workers that are short.
    #[n(3)]
    pub known: Hash,
    /// Where the next page of that list begins.
    #[n(4)]
    pub from: Address,
    /// An all-clear will rest on the reply, so that must follow a probe of the disk.
    #[n(5)]
    pub needs_probe: Option<bool>,
}

#[derive(Encode, Decode)]
pub struct Reply {
    #[n(0)]
    pub nonce: u64,
    /// Drawn anew whenever the mirror may have lost something, which voids its earlier findings.
    #[n(1)]
    pub run: u64,
    /// One for each question.
    #[n(2)]
    pub findings: Vec<Finding>,
    /// The digest of every mirror's address and run, once it has judged all its journals by those.
    #[n(3)]
    pub view: Option<Hash>,
    /// How many of its workers are short.
    #[n(4)]
    pub short: u64,
    /// Some of those, unless the asker's copy is right.
    #[n(5)]
    pub page: Option<Page>,
}

#[derive(Encode, Decode)]
pub struct Page {
    #[n(0)]
    pub workers: Vec<(Address, Short)>,
    #[n(1)]
    pub next: Option<Address>,
}

/// What a mirror has of one journal.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Finding {
    #[n(0)]
    Nothing,
    /// The digest of its members with their set, and where it ends.
    #[n(1)]
    Holds(#[n(0)] (Hash, Option<SetId>), #[n(1)] Version),
    /// It knows of later members, and the asker is not among them.
    #[n(2)]
    Moved,
    /// It has a later chain, which it sends to the asker.
    #[n(3)]
    HandedOver,
}
