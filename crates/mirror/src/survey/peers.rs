//! Which of a worker's mirrors can be asked, and which count as lost.
//!
//! A wrong judgement here only makes a copy too many, or too late, so hints are good enough.

use super::Parties;
use sealrun_protocol::{
    Address,
    policy::{Policy, Seat},
    route::LinkEvent,
};
use std::{collections::BTreeMap, time::Duration};

/// A node's restart must not move all that it holds.
const GONE_AFTER: Duration = Duration::from_secs(15 * 60);

/// What a policy says of where its worker's data is.
#[derive(Default, PartialEq)]
pub struct Seats {
    members: Vec<Seat>,
    /// Those that have left or are leaving.
    former: Vec<Seat>,
}

#[derive(Default)]
pub struct Peers {
    /// At this mirror's operator's word.
    lost: Vec<Address>,
    nodes: BTreeMap<String, Node>,
    forgotten: Vec<String>,
    silent_since: BTreeMap<Address, Duration>,
}

#[derive(Clone, Copy, PartialEq)]
struct Node {
    mirror: Option<Address>,
    up: bool,
    /// A new one shows a restart, after which the disk may hold less.
    id: Option<u64>,
}

impl Seats {
    pub fn of(policy: &Policy) -> Self {
        let members = policy.members.last().cloned().unwrap_or_default();
        let others = policy.seats().chain(policy.former()).filter(|it| !members.contains(it));
        Self { former: others.cloned().collect(), members }
    }

    pub fn is_on_any(&self, nodes: &[String]) -> bool {
        self.all().filter_map(|seat| seat.1.as_ref()).any(|node| nodes.contains(node))
    }

    fn all(&self) -> impl Iterator<Item = &Seat> {
        self.members.iter().chain(&self.former)
    }
}

impl Peers {
    pub fn new(lost: Vec<Address>) -> Self {
        Self { lost, ..Self::default() }
    }

    /// Returns the nodes of which it has news.
    pub fn handle_link(&mut self, event: &LinkEvent) -> Vec<String> {
        match event {
            LinkEvent::Forgotten(nodes) => {
                let old = std::mem::replace(&mut self.forgotten, nodes.clone());
                nodes.iter().filter(|node| !old.contains(node)).cloned().collect()
            }
            LinkEvent::Mirrors(list) => {
                let nodes = list.iter().map(|it| {
                    let mirror = it.keys.as_ref().map(|keys| keys.address());
                    (it.node.clone(), Node { mirror, up: it.up, id: it.id })
                });
                let old = std::mem::replace(&mut self.nodes, nodes.collect());
                self.forgotten.retain(|node| !self.nodes.contains_key(node));
                let all = old.keys().chain(self.nodes.keys());
                all.filter(|&node| old.get(node) != self.nodes.get(node)).cloned().collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn note_answer(&mut self, mirror: Address) {
        self.silent_since.remove(&mirror);
    }

    pub fn note_silence(&mut self, mirror: Address, now: Duration) {
        self.silent_since.entry(mirror).or_insert(now);
    }

    /// `None` while a member is down that may soon be back with its copies.
    pub fn parties(&mut self, own: Address, seats: &Seats, now: Duration) -> Option<Parties> {
        let members = seats.members.iter().map(|seat| seat.0).collect();
        let mut parties = Parties { members, needed: [own].into(), ..Parties::default() };
        // A mirror cannot check a piece, so a lab's own takes nothing from the relay's.
        let is_labs_own = seats.members.contains(&Seat(own, None));
        if seats.members.iter().all(|seat| seat.1.is_none()) {
            let relays = seats.former.iter().filter(|seat| seat.1.is_some());
            parties.left_behind = relays.map(|seat| seat.0).collect();
        }
        let is_trusted = |seat: &&Seat| seat.1.is_none() || !is_labs_own;
        for seat @ &Seat(mirror, _) in seats.all().filter(is_trusted) {
            if mirror == own || self.is_lost(seat) {
                continue;
            }
            let is_down = self.node_of(mirror).is_some_and(|node| !node.up);
            if is_down {
                self.note_silence(mirror, now);
            }
            let is_gone = self.silent_since.get(&mirror).is_some_and(|&at| now >= at + GONE_AFTER);
            match (is_down, is_gone || !seats.members.contains(seat)) {
                (false, false) => _ = parties.needed.insert(mirror),
                (false, true) => _ = parties.optional.insert(mirror),
                (true, false) => return None,
                (true, true) => {}
            }
        }
        Some(parties)
    }

    fn is_lost(&self, Seat(mirror, node): &Seat) -> bool {
        let has_left = |node: &String| {
            self.forgotten.contains(node)
                || self.nodes.get(node).is_some_and(|it| it.mirror.is_some())
        };
        self.lost.contains(mirror)
            || self.node_of(*mirror).is_none() && node.as_ref().is_some_and(has_left)
    }

    fn node_of(&self, mirror: Address) -> Option<&Node> {
        self.nodes.values().find(|node| node.mirror == Some(mirror))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_labs_own_mirror_asks_none_of_the_relays() {
        let [own, other, relays] = [1, 2, 3].map(|byte| Address([byte; 32]));
        let members = vec![Seat(own, None), Seat(other, None)];
        let seats = Seats { members, former: vec![Seat(relays, Some("node".into()))] };
        let parties = Peers::default().parties(own, &seats, Duration::ZERO).unwrap();
        assert_eq!((parties.needed, parties.optional), ([own, other].into(), [].into()));
    }
}
