//! Whether the host's rules would outlast the loss of this node's disk.

use super::Cluster;
use crate::router::connections::Connections;
use minicbor::{Decode, Encode};
use sealrun_protocol::{Now, quorum};

/// Which nodes have saved the same rules as this one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct RuleCopies {
    /// See [`crate::policy::Policy::digest`].
    #[n(0)]
    pub digest: u64,
    /// How many other nodes there are.
    #[n(1)]
    pub peers: usize,
    /// Those that have saved other rules, or do not answer.
    #[n(2)]
    pub lacking: Vec<String>,
}

impl RuleCopies {
    pub fn are_a_majority(&self) -> bool {
        let nodes = self.peers + 1;
        nodes - self.lacking.len() >= quorum::size(nodes)
    }
}

impl Cluster {
    pub fn set_saved_rules(&mut self, digest: u64) {
        self.saved_rules = digest;
    }

    /// A node that is down may have lost its disk since it last spoke.
    pub fn rule_copies(&self, connections: &Connections, now: Now) -> RuleCopies {
        let lacking = self.peers.by_url().filter(|(_, peer)| {
            peer.report.saved_rules != self.saved_rules || !self.is_up(peer, connections, now)
        });
        let lacking = lacking.map(|(url, _)| url.clone()).collect();
        RuleCopies { digest: self.saved_rules, peers: self.peers.iter().count(), lacking }
    }
}
