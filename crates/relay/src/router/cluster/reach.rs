//! Whether parties would reach more of the cluster from another node.
//!
//! Each beat says how many nodes its sender reaches, and a node that is worse off than another asks
//! its parties to move. If that lasts, the datagrams of those that cannot move take a detour.
//! Where no node reaches both sides, the parties are told, and dial the other side too.

use crate::router::connections::peer_silence;
use sealrun_protocol::Now;
use std::time::Duration;

/// A node waits for this part of a peer link's allowed silence before it acts. Nodes do not all
/// notice a start or a crash at the same moment, and a busy link is not a cut.
const GRACE_DIVISOR: u32 = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reach {
    #[default]
    Best,
    /// A node that this one hears reaches more nodes than it does.
    Outreached,
    /// It reaches under half of the nodes. The others may be cut off together, or just down.
    Minority,
}

#[derive(Default)]
pub struct Connectivity {
    nodes: u32,
    reach: Reach,
    worse_since: Option<Duration>,
    outreached_since: Option<Duration>,
    split_since: Option<Duration>,
}

impl Connectivity {
    /// Nodes that this one reaches, itself included.
    pub fn nodes(&self) -> u32 {
        self.nodes
    }

    pub fn reach(&self) -> Reach {
        self.reach
    }

    /// Whether it has been outreached for longer than a restart or a busy link explains.
    pub fn needs_detour(&self, crowd: usize, now: Now) -> bool {
        self.outreached_since.is_some_and(|since| now.tick >= since + peer_silence(crowd))
    }

    /// Whether the nodes that it has long missed may be at work, with parties of their own.
    pub fn may_be_split(&self, crowd: usize, now: Now) -> bool {
        self.split_since.is_some_and(|since| now.tick >= since + peer_silence(crowd))
    }

    /// Of the `known` other nodes, some are `reached`, and each of those says how many it reaches.
    /// `crowd` is how many connections this node has. Returns whether the parties must be told.
    pub fn handle_tick(&mut self, known: usize, reached: &[u32], crowd: usize, now: Now) -> bool {
        let nodes = 1 + reached.len() as u32;
        let seen = if reached.iter().any(|&theirs| theirs > nodes) {
            Reach::Outreached
        } else if 2 * nodes < 1 + known as u32 {
            Reach::Minority
        } else {
            Reach::Best
        };
        let grace = peer_silence(crowd) / GRACE_DIVISOR;
        let had_peers = std::mem::replace(&mut self.nodes, nodes) > 1;
        self.worse_since = (seen != Reach::Best).then(|| self.worse_since.unwrap_or(now.tick));
        self.outreached_since =
            (seen == Reach::Outreached).then(|| self.outreached_since.unwrap_or(now.tick));
        // One node that is missing holds no quorum. But if this one is alone, so may the others be.
        let [near, far] = [nodes as usize, known.saturating_sub(reached.len())];
        let is_split = far > 1 || near == far;
        self.split_since = is_split.then(|| self.split_since.unwrap_or(now.tick));
        let is_sure = self.worse_since.is_none_or(|since| now.tick >= since + grace);
        let has_changed = is_sure && std::mem::replace(&mut self.reach, seen) != seen;
        has_changed || had_peers != (nodes > 1)
    }
}
