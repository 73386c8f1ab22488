//! The relay's mirrors, to which a log may go, and which of its members are lost.

use sealrun_protocol::{
    Address,
    policy::Seat,
    route::{LinkEvent, MirrorInfo},
};

/// It is empty on a lab's own mirror, over which the relay's word has no power.
pub struct Pool {
    pub is_labs_own: bool,
    own: Address,
    nodes: Vec<MirrorInfo>,
    /// Of those nodes, in the same order.
    mirrors: Vec<Option<Address>>,
    forgotten: Vec<String>,
}

/// What the relay says of a member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Whereabouts {
    /// Or nothing is known of it.
    Up,
    Down,
    Forgotten,
    /// Its node has this mirror now. A list may be stale, so that one must answer.
    ReplacedBy(Address),
}

impl Pool {
    pub fn new(own: Address) -> Self {
        Self {
            is_labs_own: false,
            own,
            nodes: Vec::new(),
            mirrors: Vec::new(),
            forgotten: Vec::new(),
        }
    }

    /// Returns whether it is news.
    pub fn handle_link(&mut self, event: &LinkEvent) -> bool {
        let address = |node: &MirrorInfo| node.keys.as_ref().map(|keys| keys.address());
        match event {
            LinkEvent::Forgotten(nodes) if self.forgotten != *nodes => {
                self.forgotten.clone_from(nodes);
            }
            LinkEvent::Mirrors(list) if self.nodes != *list => {
                if self.is_labs_own || list.iter().all(|node| address(node) != Some(self.own)) {
                    return false;
                }
                (self.nodes, self.mirrors) = (list.clone(), list.iter().map(address).collect());
            }
            _ => return false,
        }
        true
    }

    pub fn nodes(&self) -> &[MirrorInfo] {
        &self.nodes
    }

    pub fn mirrors(&self) -> impl Iterator<Item = Address> {
        self.mirrors.iter().flatten().copied()
    }

    pub fn lists(&self, mirror: Address) -> bool {
        self.mirrors.contains(&Some(mirror))
    }

    pub fn seat_of(&self, mirror: Address) -> Option<Seat> {
        let (node, _) = self.iter().find(|(_, it)| *it == Some(mirror))?;
        Some(Seat(mirror, Some(node.node.clone())))
    }

    pub fn whereabouts(&self, Seat(mirror, name): &Seat) -> Whereabouts {
        if let Some((node, _)) = self.iter().find(|(_, it)| *it == Some(*mirror)) {
            return if node.up { Whereabouts::Up } else { Whereabouts::Down };
        }
        let Some(name) = name.as_ref().filter(|_| self.lists(self.own)) else {
            return Whereabouts::Up;
        };
        match self.iter().find(|(node, _)| node.node == *name) {
            Some((node, Some(new))) if node.up => Whereabouts::ReplacedBy(new),
            None if self.forgotten.contains(name) => Whereabouts::Forgotten,
            _ => Whereabouts::Down,
        }
    }

    fn iter(&self) -> impl Iterator<Item = (&MirrorInfo, Option<Address>)> {
        self.nodes.iter().zip(self.mirrors.iter().copied())
    }
}
