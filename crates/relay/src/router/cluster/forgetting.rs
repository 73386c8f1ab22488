//! What a node that has just started must find out about `relay forget`.
//!
//! It may itself have been forgotten while it was down. Its workers may then have gone on without its
//! mirror, and signed other outcomes than that one holds. Any single node may be the only one to know.
//! So a node is *informed* once it has the rules of every other, or of one that is informed.
//!
//! And if it began with an empty folder, its host may forget a node whose mirror it has yet to hear
//! of. Such a rule matches on no node that knows the mirror, until the address is filled in.

use super::peers::Peers;
use crate::policy::{Entry, Policy};
use std::collections::{BTreeMap, BTreeSet};

/// A new node may have taken a forgotten URL. It has this many sweeps to show itself.
const SWEEPS_TO_ANSWER: u32 = 4;

pub struct Forgetting {
    is_informed: bool,
    /// The nodes whose rules have come.
    heard: BTreeSet<String>,
    /// When the node began without a membership, if it still had none at this start.
    blank_since_ms: Option<u64>,
    /// The forgotten nodes whose addresses will be filled in, after so many more sweeps.
    unaddressed: BTreeMap<String, u32>,
}

impl Forgetting {
    pub fn new(blank_since_ms: Option<u64>) -> Self {
        let (heard, unaddressed) = Default::default();
        Self { is_informed: false, heard, blank_since_ms, unaddressed }
    }

    pub fn is_informed(&self) -> bool {
        self.is_informed
    }

    /// Call it once that node's rules have been merged.
    pub fn note_rules_of(&mut self, url: &str) {
        self.heard.insert(url.into());
    }

    /// Returns whether the node has become informed just now. `by_peer` says that a peer is.
    pub fn review(&mut self, peers: &Peers, by_peer: bool) -> bool {
        let mut urls = peers.by_url().map(|(url, _)| url).peekable();
        // One that knows of no peer may have lost its folder, so it vouches for nobody.
        let has_heard_all = urls.peek().is_some() && urls.all(|url| self.heard.contains(url));
        (by_peer || has_heard_all) && !std::mem::replace(&mut self.is_informed, true)
    }

    /// Another node has spoken of this one.
    pub fn note_hearsay(&mut self, url: &str, policy: &Policy) {
        let is_own = |rule: &Entry| self.blank_since_ms.is_some_and(|since| rule.stamp >= since);
        if !self.is_informed && policy.unaddressed_forget(url).is_some_and(is_own) {
            self.unaddressed.entry(url.into()).or_insert(SWEEPS_TO_ANSWER);
        }
    }

    /// Returns the rules that have their addresses now.
    pub fn sweep(&mut self, peers: &Peers, policy: &Policy) -> Vec<Entry> {
        self.unaddressed.values_mut().for_each(|sweeps| *sweeps -= 1);
        let due = self.unaddressed.extract_if(.., |_, sweeps| *sweeps == 0);
        let addressed = due.filter_map(|(url, _)| {
            let silent = peers.get(&url).filter(|peer| peer.node.is_none())?;
            policy.address_forget(&url, silent.mirror()?.address())
        });
        addressed.collect()
    }
}
