//! Which of three members goes without small results.
//!
//! The *witness* is only a member that lags. An entry goes to it without its results once it is
//! committed, and so is on the other two with them. An entry that is not committed always goes whole.
//! One that points at an earlier entry's result is refused until that has been supplied.
//! So whoever confirms an entry towards its commit has its bytes, and any majority has a copy.

use crate::{manifest::Member, mirrors::Mirrors};
use sealrun_protocol::Address;
use std::time::Duration;

/// A member is slow if its round trip is twice any other's, and this much more.
const SLOW_MARGIN: Duration = Duration::from_millis(50);
/// The nodes' queues then differ by this much, and a third copy of each result would lengthen them.
pub(super) const UNEVENNESS_OF_A_RUSH: Duration = Duration::from_millis(600);

/// Prefers one that would hold commits up, then one whose node the bytes would not cross anyway.
pub(super) fn choose(
    members: &[&Member],
    present: Option<Address>,
    can_hold: impl Fn(&Member) -> bool,
    mirrors: &Mirrors,
) -> Option<Address> {
    let round_trip = |m: &Member| mirrors.peers.get(m.address).and_then(|peer| peer.round_trip());
    let margin = if mirrors.peers.is_rush { UNEVENNESS_OF_A_RUSH } else { SLOW_MARGIN };
    let merit = |member: &&&Member| {
        let others = members.iter().filter(|other| other.address != member.address);
        let usual = others.filter_map(|other| round_trip(other)).max().unwrap_or_default();
        let node = mirrors.directory.node_of(member);
        let is_on = |id: Option<u64>| id.is_some() && id == node.and_then(|node| node.id);
        (
            !can_hold(member),
            round_trip(member) > Some(usual * 2 + margin),
            !is_on(mirrors.directory.here),
            !is_on(mirrors.peers.unsent.sole_node()),
            mirrors.peers.is_rush && !is_on(mirrors.directory.beside),
            present == Some(member.address),
            node.map(|node| node.rank),
        )
    };
    members.iter().max_by_key(merit).map(|member| member.address)
}
