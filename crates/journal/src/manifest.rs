//! The journal's own entries. Each is complete, so only the last one in a log matters.

use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, Epoch, PublicKeys};

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Manifest {
    #[n(0)]
    pub epoch: Epoch,
    /// A log that ends here needs nothing older than this.
    #[n(1)]
    pub first_seq: u64,
    #[n(2)]
    pub members: Vec<Member>,
    #[n(3)]
    pub change: Option<Change>,
    /// Mirrors that have left but still hold data, oldest first.
    #[n(4)]
    pub former: Vec<Member>,
    #[n(5)]
    pub recovery: Option<Recovery>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Member {
    #[n(0)]
    pub address: Address,
    #[n(1)]
    pub keys: PublicKeys,
    /// `None` for a mirror that the lab named itself.
    #[n(2)]
    pub seat: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Change {
    #[n(0)]
    pub target: Vec<Member>,
    /// Whether a majority of `target` is needed too. Until then its newcomers are only filled.
    #[n(1)]
    pub joint: bool,
}

/// The worker's keys, sealed to its owner.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Recovery {
    #[n(0)]
    pub owner: Address,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub envelope: Vec<u8>,
}
