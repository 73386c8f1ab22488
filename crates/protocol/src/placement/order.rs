//! A worker's order of the nodes, by rendezvous hashing with weights.
//!
//! A set takes three zones, and one node of each. Zones are drawn by Rosén's Pareto sampling, which
//! puts each among the first three about in proportion to its size. A race of exponential times does
//! the same for the first node in a zone. Equal nodes in zones of their own are ordered by hash alone.

use super::{FULL, Node, RELIEF, REPLICATION_FACTOR, ROOMY};
use crate::{Address, Hash, route::MirrorInfo};

/// A zone can be in a set only once, however large it is.
const LARGEST_SHARE: f64 = 0.999;

pub(super) fn ranked(worker: Address, list: &[MirrorInfo]) -> Vec<Node> {
    let (mut nodes, mut draws) = (Vec::<Node>::new(), Vec::new());
    for (index, info) in list.iter().enumerate() {
        let mirror = info.keys.as_ref().map(|keys| keys.address());
        // One mirror on two nodes would be two votes on one disk.
        if nodes.iter().any(|it| it.name == info.node || mirror.is_some() && it.mirror == mirror) {
            continue;
        }
        let hash = Hash::labelled("sealrun/1/seat", &[&worker.0, info.node.as_bytes()]);
        let [draw, patience] = [0, 1].map(|word| fraction(hash.0.as_chunks().0[word]));
        let shares_zone = |it: &MirrorInfo| it.zone.is_some() && it.zone == info.zone;
        draws.push(draw);
        nodes.push(Node {
            name: info.node.clone(),
            mirror,
            zone: list.iter().position(shares_zone).unwrap_or(index),
            space: info.space,
            full_at: FULL[0] + patience * (FULL[1] - FULL[0]),
            roomy_below: ROOMY,
            up: info.up,
            draining: info.draining,
        });
    }
    let fills = nodes.iter().filter(|it| it.space.is_some() && !it.draining).map(|it| it.fill(0));
    let roomy_below = ROOMY.max(fills.reduce(f64::min).unwrap_or(0.0) + RELIEF / 2.0);
    nodes.iter_mut().for_each(|node| node.roomy_below = roomy_below);
    let mut ranked = Vec::from_iter(ranks(&nodes, &draws).into_iter().zip(nodes));
    ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
    ranked.into_iter().map(|(_, node)| node).collect()
}

fn ranks(nodes: &[Node], draws: &[f64]) -> Vec<f64> {
    let size = |node: &Node| node.space.map(|space| space.size.max(1));
    let smallest = nodes.iter().filter_map(size).min().unwrap_or(1);
    let weight = |node: &Node| size(node).unwrap_or(smallest) as f64;
    let total: f64 = nodes.iter().map(weight).sum();
    let zones = std::collections::BTreeSet::from_iter(nodes.iter().map(|node| node.zone));
    let rank = |(node, draw): (&Node, &f64)| {
        // With too few zones, it is the nodes that are drawn three at a time.
        let group = match zones.len() < REPLICATION_FACTOR {
            true => weight(node),
            false => nodes.iter().filter(|it| it.zone == node.zone).map(weight).sum(),
        };
        let share = (REPLICATION_FACTOR as f64 * group / total).min(LARGEST_SHARE);
        let time = -(-draw).ln_1p() * group / weight(node);
        // The logarithm of (e^time - 1) over the share's odds, in a form that cannot overflow.
        time + (-(-time).exp_m1() * (1.0 - share) / share).ln()
    };
    nodes.iter().zip(draws).map(rank).collect()
}

/// From 0 up to, but not including, 1.
fn fraction(bytes: [u8; 8]) -> f64 {
    const BITS: u32 = f64::MANTISSA_DIGITS;
    (u64::from_be_bytes(bytes) >> (u64::BITS - BITS)) as f64 / (1u64 << BITS) as f64
}
