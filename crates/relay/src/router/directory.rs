//! Public keys by address, in a fixed number of slots that map straight onto a file.
//!
//! An address is the hash of its keys, so any node may pass them on. Every node keeps them all,
//! since a party may publish once and then stay away while each disk is replaced. Nodes compare
//! digests, and send each other the parts that differ.

use super::{ConnectionId, connections::Connections};
use crate::message::PeerFrame;
use sealrun_link::frame::Frame;
use sealrun_protocol::{Address, Now, PublicKeys};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Enough for every party of ten times 9,000 users and 3,500 workers. Full, it takes 170 MiB.
pub const DIRECTORY_SLOTS: usize = 1 << 17;
/// An MLKEM768-X25519 public key.
pub const SEALING_KEY_BYTES: usize = 1216;
/// One key that differs costs the sending of its part.
const PARTS: usize = 64;
/// No further part is queued for a node that has this much to take.
const REFILL_BYTES: usize = 8 << 20;
const MAX_WAITERS: usize = 1 << 16;
const WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Directory {
    slots: Vec<Slot>,
    index: BTreeMap<Address, usize>,
    /// Goes round the slots looking for one that has not been used since its last visit.
    hand: usize,
    unsaved: BTreeSet<usize>,
    waiters: BTreeMap<(Address, ConnectionId), Duration>,
    digests: Digests,
    /// Nodes that have had all that this one had, at some time since they started.
    level: BTreeSet<u64>,
}

/// The exclusive or of the addresses in each part.
struct Digests([u64; PARTS]);

struct Slot {
    address: Address,
    keys: PublicKeys,
    used: bool,
}

impl Default for Digests {
    fn default() -> Self {
        Self([0; PARTS])
    }
}

impl Digests {
    fn toggle(&mut self, Address(bytes): Address) {
        let word = u64::from_le_bytes(std::array::from_fn(|index| bytes[1 + index]));
        self.0[usize::from(bytes[0]) / (256 / PARTS)] ^= word;
    }
}

impl Directory {
    pub fn len(&self) -> usize {
        self.index.len()
    }

    pub fn restore(&mut self, saved: Vec<PublicKeys>) {
        for keys in saved.into_iter().take(DIRECTORY_SLOTS - self.slots.len()) {
            let address = keys.address();
            if self.index.insert(address, self.slots.len()).is_none() {
                self.digests.toggle(address);
            }
            self.slots.push(Slot { address, keys, used: false });
        }
    }

    pub fn get(&mut self, address: Address) -> Option<&PublicKeys> {
        let slot = &mut self.slots[*self.index.get(&address)?];
        slot.used = true;
        Some(&slot.keys)
    }

    /// `peers` are the control links to other nodes.
    pub fn publish(
        &mut self,
        keys: PublicKeys,
        peers: &[ConnectionId],
        connections: &mut Connections,
        now: Now,
    ) {
        if self.get(keys.address()).is_none() {
            peers.iter().for_each(|&id| connections.hint(id, PeerFrame::Keys(keys.clone()), now));
            self.learn(keys, connections, now);
        }
    }

    /// What other nodes compare theirs with. A full directory asks for nothing, or nodes would push
    /// each other's keys out for ever.
    pub fn digests(&self) -> PeerFrame {
        let has_room = self.slots.len() < DIRECTORY_SLOTS;
        PeerFrame::Digests(if has_room { self.digests.0.into() } else { Vec::new() })
    }

    /// Sends `node` the parts in which it differs, over its bulk link.
    pub fn compare(
        &mut self,
        (node, link): (u64, ConnectionId),
        theirs: &[u64],
        connections: &mut Connections,
        now: Now,
    ) {
        let pairs = self.digests.0.iter().zip(theirs).enumerate();
        let differing = Vec::from_iter(pairs.filter(|(_, (a, b))| a != b).map(|(part, _)| part));
        if differing.is_empty() {
            self.level.insert(node);
        }
        for part in differing {
            if connections.get(link).is_none_or(|it| it.queued_bytes() >= REFILL_BYTES) {
                return;
            }
            let (mut first, mut last) = (Address([0; 32]), Address([u8::MAX; 32]));
            first.0[0] = (part * (256 / PARTS)) as u8;
            last.0[0] = first.0[0] + (256 / PARTS - 1) as u8;
            for (_, &slot) in self.index.range(first..=last) {
                connections.hint(link, PeerFrame::Keys(self.slots[slot].keys.clone()), now);
            }
        }
    }

    pub fn is_level_with(&self, node: u64) -> bool {
        self.level.contains(&node)
    }

    /// Answers the connection at once, or when one of `peers` has.
    pub fn look_up(
        &mut self,
        id: ConnectionId,
        address: Address,
        peers: &[ConnectionId],
        connections: &mut Connections,
        now: Now,
    ) {
        if let Some(keys) = self.get(address) {
            return connections.hint(id, Frame::Keys(keys.clone()), now);
        }
        if self.waiters.len() < MAX_WAITERS {
            self.waiters.insert((address, id), now.tick + WAIT);
        }
        peers.iter().for_each(|&peer| connections.hint(peer, PeerFrame::Lookup(address), now));
    }

    pub fn learn(&mut self, keys: PublicKeys, connections: &mut Connections, now: Now) {
        let address = keys.address();
        if self.insert(address, &keys) {
            let range = (address, 0)..=(address, ConnectionId::MAX);
            for ((_, id), _) in self.waiters.extract_if(range, |_, _| true) {
                connections.hint(id, Frame::Keys(keys.clone()), now);
            }
        }
    }

    /// Returns whether they are new here.
    fn insert(&mut self, address: Address, keys: &PublicKeys) -> bool {
        if keys.sealing.len() != SEALING_KEY_BYTES || self.get(address).is_some() {
            return false;
        }
        let slot = Slot { address, keys: keys.clone(), used: false };
        let position = if self.slots.len() < DIRECTORY_SLOTS {
            self.slots.push(slot);
            self.slots.len() - 1
        } else {
            while std::mem::take(&mut self.slots[self.hand].used) {
                self.hand = (self.hand + 1) % DIRECTORY_SLOTS;
            }
            let position = self.hand;
            self.hand = (position + 1) % DIRECTORY_SLOTS;
            let old = std::mem::replace(&mut self.slots[position], slot).address;
            if self.index.remove(&old).is_some() {
                self.digests.toggle(old);
            }
            position
        };
        self.index.insert(address, position);
        self.digests.toggle(address);
        self.unsaved.insert(position);
        true
    }

    pub fn take_unsaved(&mut self) -> Vec<(usize, PublicKeys)> {
        let unsaved = std::mem::take(&mut self.unsaved).into_iter();
        unsaved.map(|position| (position, self.slots[position].keys.clone())).collect()
    }

    pub fn sweep(&mut self, is_peer: impl Fn(u64) -> bool, now: Now) {
        self.level.retain(|&node| is_peer(node));
        self.waiters.retain(|_, end| now.tick < *end);
    }
}
