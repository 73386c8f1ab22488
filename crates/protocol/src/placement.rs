//! Which of the relay's mirrors should have a worker's log.
//!
//! A worker and its mirrors both ask, and must not undo each other's moves, so the answer depends on
//! nothing but its inputs. Copies come first, then zones, then room, and then the worker's own order of
//! the nodes. See `journal/zones-and-sizes.md`.

mod order;

use crate::{
    Address,
    route::{MirrorInfo, Space},
};

/// Members in a cluster with at least this many nodes. A smaller one gives a worker one.
pub const REPLICATION_FACTOR: usize = 3;
/// Each log leaves a disk at a point of its own between these fills, so that no more go than must.
const FULL: [f64; 2] = [0.8, 0.95];
/// It goes only to a disk that will then be emptier by this much.
const RELIEF: f64 = 0.1;
/// A disk is as good as an empty one up to this fill.
const ROOMY: f64 = FULL[0] - RELIEF;

/// The listed nodes, in one worker's order of preference.
#[derive(Default)]
pub struct Ranking(Vec<Node>);

/// What the caller knows of a mirror beyond the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Unknown,
    /// That counts for more than the list, which may be half a minute old.
    Answering,
    /// It is of no use as a newcomer just now.
    Unfit,
    /// It has been silent for so long that it is to be replaced.
    Overdue,
    /// It is a lab's own, which the lab no longer wants.
    Leaving,
    /// It will never answer again.
    Gone,
}

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// The log has fewer copies than it could have, or is not where the lab wants it.
    Repair,
    /// A member is on its way out, is nearly full, or shares its zone without need.
    Drain,
    /// There is a node that this worker ranks higher.
    Balance,
}

struct Node {
    name: String,
    mirror: Option<Address>,
    /// The same number for all the nodes of a zone.
    zone: usize,
    space: Option<Space>,
    /// The fill at which this worker's log leaves.
    full_at: f64,
    /// Where every disk is fuller than [`ROOMY`], the emptiest are still as good as each other.
    roomy_below: f64,
    up: bool,
    draining: bool,
}

/// Why one member gives way to one newcomer, in the order in which they are tried.
#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Overdue,
    Leaving,
    SharedZone,
    Full,
    Outranked,
}

struct Search<'a, H> {
    ranking: &'a Ranking,
    members: &'a [Address],
    bytes: u64,
    health: H,
}

impl Ranking {
    pub fn new(worker: Address, list: &[MirrorInfo]) -> Self {
        Self(order::ranked(worker, list))
    }

    /// Each node's name and mirror, the best first. Neither comes twice.
    pub fn nodes(&self) -> impl Iterator<Item = (&str, Option<Address>)> {
        self.0.iter().map(|node| (node.name.as_str(), node.mirror))
    }

    /// A first set of up to `size`. A mirror of a lower `class` is always preferred, and one with none
    /// is never taken.
    pub fn found<C: Ord>(&self, size: usize, class: impl Fn(Address) -> Option<C>) -> Vec<Address> {
        let mut set = Vec::new();
        for _ in 0..size {
            let merits = self.outside(&set).filter_map(|(node, mirror)| {
                let place = (node.draining, self.neighbours(node, &set), !node.is_roomy(0));
                Some(((class(mirror)?, place), mirror))
            });
            let best = merits.min_by(|a, b| a.0.cmp(&b.0));
            set.extend(best.map(|(_, mirror)| mirror));
        }
        set
    }

    /// A better set than `members`, if there is one. Only a repair brings in several at once.
    ///
    /// A member holds about so many `bytes` of this worker's. Beyond the members, `health` is asked only
    /// about those that would otherwise be chosen.
    pub fn improve(
        &self,
        members: &[Address],
        bytes: u64,
        health: impl FnMut(Address) -> Health,
    ) -> Option<(Vec<Address>, Reason)> {
        let mut search = Search { ranking: self, members, bytes, health };
        let kept = search.all_but(Health::Gone, members);
        let better = search.repair(&kept).or_else(|| search.relocate(&kept));
        better.filter(|(set, _)| !set.is_empty() && set != members)
    }

    fn node_of(&self, mirror: Address) -> Option<&Node> {
        self.0.iter().find(|node| node.mirror == Some(mirror))
    }

    fn outside(&self, set: &[Address]) -> impl Iterator<Item = (&Node, Address)> {
        let mirrors = self.0.iter().filter_map(|node| Some((node, node.mirror?)));
        mirrors.filter(|(_, mirror)| !set.contains(mirror))
    }

    /// How many of the set are in this node's zone.
    fn neighbours(&self, node: &Node, set: &[Address]) -> usize {
        set.iter().filter_map(|&it| self.node_of(it)).filter(|it| it.zone == node.zone).count()
    }

    fn prefers(&self, this: &Node, that: &Node) -> bool {
        let place = |node: &Node| self.0.iter().position(|it| it.mirror == node.mirror);
        place(this) < place(that)
    }
}

impl<H: FnMut(Address) -> Health> Search<'_, H> {
    fn repair(&mut self, kept: &[Address]) -> Option<(Vec<Address>, Reason)> {
        // A node that is being drained is better than no mirror at all.
        let is_stranded = kept.is_empty() && self.ranking.0.iter().all(|it| it.draining || !it.up);
        let mut set = kept.to_vec();
        while set.len() < REPLICATION_FACTOR
            && let Some(spare) = self.spare(&set, |node| !node.draining || is_stranded)
        {
            set.push(spare);
        }
        // Two members stall when either is down, so one does not grow to two.
        if set.len() < REPLICATION_FACTOR && self.members.len() == 1 {
            set.truncate(1);
        }
        (set != self.members).then_some((set, Reason::Repair))
    }

    fn relocate(&mut self, kept: &[Address]) -> Option<(Vec<Address>, Reason)> {
        let staying = Vec::from_iter(kept.iter().copied().filter(|&it| !self.is_leaving(it)));
        if (REPLICATION_FACTOR..kept.len()).contains(&staying.len()) {
            return Some((staying, Reason::Drain));
        }
        for (cause, reason) in [
            (Cause::Overdue, Reason::Repair),
            (Cause::Leaving, Reason::Drain),
            (Cause::SharedZone, Reason::Drain),
            (Cause::Full, Reason::Drain),
            (Cause::Outranked, Reason::Balance),
        ] {
            let ranking = self.ranking;
            let unlisted = kept.iter().copied().filter(|&it| ranking.node_of(it).is_none());
            let listed = ranking.0.iter().filter_map(|it| it.mirror).filter(|it| kept.contains(it));
            let mut worst_first = unlisted.chain(listed.rev());
            if let Some(set) = worst_first.find_map(|it| self.replace(kept, it, cause)) {
                return Some((set, reason));
            }
            if cause == Cause::Leaving && staying.len() < kept.len() {
                return Some((self.shrink(kept, staying)?, Reason::Drain));
            }
        }
        None
    }

    fn replace(&mut self, kept: &[Address], leaver: Address, cause: Cause) -> Option<Vec<Address>> {
        let (ranking, bytes, old) = (self.ranking, self.bytes, self.ranking.node_of(leaver));
        let neighbours = old.map(|old| ranking.neighbours(old, kept) - 1);
        let fill = old.map_or(0.0, |old| old.fill(0));
        let applies = match cause {
            Cause::Overdue => (self.health)(leaver) == Health::Overdue,
            Cause::Leaving => self.is_leaving(leaver),
            Cause::SharedZone => neighbours? > 0,
            Cause::Full => fill >= old?.full_at,
            Cause::Outranked => ranking.prefers(ranking.outside(kept).next()?.0, old?),
        };
        if !applies {
            return None;
        }
        let mut set = Vec::from_iter(kept.iter().copied().filter(|&it| it != leaver));
        // The spread gets worse only where no node that stays, up or down, could keep it.
        let most_neighbours = if cause == Cause::Leaving {
            let spares = ranking.outside(self.members).filter(|(node, _)| !node.draining);
            spares.map(|(node, _)| ranking.neighbours(node, &set)).min().max(neighbours)
        } else {
            neighbours
        };
        let is_gain = |new: &Node| match cause {
            Cause::Overdue | Cause::Leaving => true,
            Cause::SharedZone => Some(ranking.neighbours(new, &set)) < neighbours,
            Cause::Full => new.fill(bytes) + RELIEF <= fill,
            // The log would not have to come back for want of room.
            Cause::Outranked => {
                old.is_some_and(|old| ranking.prefers(new, old))
                    && new.fill(bytes) < ROOMY.max(fill + RELIEF / 2.0)
            }
        };
        let newcomer = self.spare(&set, |new| {
            let is_spread = most_neighbours.is_none_or(|it| ranking.neighbours(new, &set) <= it);
            !new.draining && is_spread && is_gain(new)
        })?;
        set.push(newcomer);
        Some(set)
    }

    /// What is left when members are leaving, and none can be replaced.
    fn shrink(&mut self, kept: &[Address], staying: Vec<Address>) -> Option<Vec<Address>> {
        let nodes = &self.ranking.0;
        let is_member = |node: &Node| node.mirror.is_some_and(|it| self.members.contains(&it));
        if staying.len() * 2 <= kept.len() {
            // Their loss would leave no majority. But no copy is given up just to wait for a zone.
            self.spare(&staying, |node| !node.draining).is_none().then_some(staying)
        } else {
            // No spare will come, and the lab may switch its own off.
            let has_every_node = !nodes.is_empty() && nodes.iter().all(is_member);
            has_every_node.then(|| self.all_but(Health::Leaving, kept))
        }
    }

    /// The best newcomer to a set.
    fn spare(&mut self, set: &[Address], suits: impl Fn(&Node) -> bool) -> Option<Address> {
        let outside = self.ranking.outside(self.members);
        let mut spares = Vec::from_iter(outside.filter(|(it, at)| !set.contains(at) && suits(it)));
        spares.sort_by_key(|(node, _)| {
            let fill = (!node.is_roomy(self.bytes), node.fill(self.bytes) > 1.0);
            (self.ranking.neighbours(node, set), fill)
        });
        let is_fit = |&(node, mirror): &(&Node, Address)| match (self.health)(mirror) {
            Health::Unknown => node.up,
            health => health == Health::Answering,
        };
        spares.into_iter().find(is_fit).map(|(_, mirror)| mirror)
    }

    fn is_leaving(&mut self, member: Address) -> bool {
        (self.health)(member) == Health::Leaving
            || self.ranking.node_of(member).is_some_and(|node| node.draining)
    }

    fn all_but(&mut self, health: Health, set: &[Address]) -> Vec<Address> {
        set.iter().copied().filter(|&it| (self.health)(it) != health).collect()
    }
}

impl Node {
    /// The share of its disk that would be taken with so many more bytes.
    fn fill(&self, added: u64) -> f64 {
        self.space.map_or(0.0, |it| it.used.saturating_add(added) as f64 / it.size.max(1) as f64)
    }

    fn is_roomy(&self, added: u64) -> bool {
        self.fill(added) < self.roomy_below
    }
}

#[cfg(test)]
mod tests;
