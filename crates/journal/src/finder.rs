//! Fetches a lost worker's sealed keys from its mirrors, for its owner.

use crate::{
    Settings,
    mirrors::{Directory, Peers},
};
use sealrun_protocol::{
    Address, Identity, Now, Rng,
    mirror::{Answer, ToMirror},
    route::{LinkCommand, LinkEvent},
};
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

/// Asks every mirror that the relay lists. The caller decides how long to go on.
pub struct Finder {
    worker: Address,
    peers: Peers,
    directory: Directory,
    own_mirrors: Vec<Address>,
    answered: BTreeSet<Address>,
    envelopes: VecDeque<Vec<u8>>,
}

impl Finder {
    /// `own_mirrors` are asked as well.
    pub fn new(owner: Arc<Identity>, worker: Address, own_mirrors: Vec<Address>, rng: Rng) -> Self {
        let mut directory = Directory::new(worker);
        own_mirrors.iter().for_each(|&address| directory.want(address));
        let peers = Peers::new(owner, Settings::default().heartbeat, rng);
        Self {
            worker,
            peers,
            directory,
            own_mirrors,
            answered: BTreeSet::new(),
            envelopes: VecDeque::new(),
        }
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) {
        self.peers.clock.set(now.tick);
        self.directory.handle_link(event);
        if let Some(reply) = self.peers.handle_link(event)
            && let Answer::Recovery(envelope) = reply.body.answer
            && self.answered.insert(reply.from)
        {
            self.envelopes.extend(envelope);
        }
        self.handle_timeout(now);
    }

    pub fn handle_timeout(&mut self, now: Now) {
        self.peers.clock.set(now.tick);
        self.peers.expire();
        self.directory.refresh(&mut self.peers, true);
        for mirror in self.directory.all().filter(|mirror| !self.answered.contains(&mirror.address))
        {
            self.peers.request(mirror, ToMirror::GetRecovery(self.worker));
        }
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.peers.commands.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.peers.clock.next_wake()
    }

    /// One mirror's envelope. Anyone can seal to the owner, so check that the keys in it have the
    /// worker's address, and go on if they do not.
    pub fn poll_envelope(&mut self) -> Option<Vec<u8>> {
        self.envelopes.pop_front()
    }

    /// Whether most of the relay's mirrors have answered, among them all that are up, and most of the
    /// lab's own. One of them then has any envelope that was confirmed.
    pub fn has_heard_most(&self) -> bool {
        let nodes = self.directory.nodes();
        let silent = Vec::from_iter(nodes.iter().filter(|node| {
            node.mirror.as_ref().is_none_or(|it| !self.answered.contains(&it.address))
        }));
        let own = self.own_mirrors.iter().filter(|it| self.answered.contains(it)).count();
        silent.len() * 2 < nodes.len()
            && silent.iter().all(|node| !node.up)
            && (self.own_mirrors.is_empty() || own * 2 > self.own_mirrors.len())
    }

    /// Whether every mirror has answered, so that no more envelopes will come.
    pub fn is_exhausted(&self) -> bool {
        let listed =
            self.directory.nodes().iter().map(|node| node.mirror.as_ref().map(|m| m.address));
        let mut all = listed.chain(self.own_mirrors.iter().copied().map(Some));
        self.directory.is_listed() && all.all(|a| a.is_some_and(|a| self.answered.contains(&a)))
    }
}
