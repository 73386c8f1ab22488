//! Which mirrors a worker should have.

use crate::{
    manifest::{Member, contains},
    mirrors::{Mirrors, REPLICATION_FACTOR},
};
use sealrun_protocol::{Address, Hash, timers::REPLACE_AFTER};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// The log has fewer copies than it could have, or is not where the lab wants it.
    Repair,
    Drain,
    /// A node that this worker ranks higher has appeared.
    Balance,
}

/// Returns a better set than `members`, if there is one. Its newcomers may not have answered yet.
pub(super) fn improve(
    members: &[Member],
    mirrors: &mut Mirrors,
    term: u64,
) -> Option<(Vec<Member>, Reason)> {
    let mut kept: Vec<&Member> = members.iter().filter(|member| !mirrors.is_gone(member)).collect();
    let (added, reason) = match mirrors.has_own() {
        true => (onto_own(&mut kept, mirrors, term)?, Reason::Repair),
        false => among_nodes(&mut kept, members, mirrors, term),
    };
    let changed = !added.is_empty() || (1..members.len()).contains(&kept.len());
    changed.then(|| (kept.into_iter().cloned().chain(added).collect(), reason))
}

/// Whether a mirror is known to be of no use as a newcomer just now.
pub(super) fn is_unfit(mirrors: &Mirrors, address: Address, term: u64) -> bool {
    let refuses =
        mirrors.peers.state(address).is_some_and(|s| s.short_of_space || s.ballot.term > term);
    refuses || mirrors.dead.contains(&address) || mirrors.peers.is_silent(address)
}

fn onto_own(kept: &mut Vec<&Member>, mirrors: &mut Mirrors, term: u64) -> Option<Vec<Member>> {
    kept.retain(|member| mirrors.own().any(|own| own == member.address));
    let absent = mirrors.own().filter(|&own| kept.iter().all(|member| member.address != own));
    let mut added: Vec<Member> = absent.filter_map(|own| mirrors.own_member(own)).collect();
    added.iter().for_each(|mirror| mirrors.peers.watch(mirror));
    added.retain(|mirror| !is_unfit(mirrors, mirror.address, term));
    (kept.len() + added.len() > mirrors.own().count() / 2).then_some(added)
}

fn among_nodes(
    kept: &mut Vec<&Member>,
    members: &[Member],
    mirrors: &mut Mirrors,
    term: u64,
) -> (Vec<Member>, Reason) {
    if kept.len() < REPLICATION_FACTOR {
        let mut added = spares(members, REPLICATION_FACTOR - kept.len(), None, mirrors, term);
        // Two members stall when either is down, so one does not grow to two.
        if kept.len() + added.len() < REPLICATION_FACTOR && members.len() == 1 {
            added.truncate(usize::from(kept.is_empty()));
        }
        if !added.is_empty() || kept.len() < members.len() {
            return (added, Reason::Repair);
        }
    }
    let leaving =
        |m: &Member| m.node.is_none() || mirrors.directory.node_of(m).is_some_and(|s| s.draining);
    let overdue = |m: &Member| {
        let since = mirrors
            .peers
            .get(m.address)
            .filter(|peer| peer.is_silent())
            .and_then(|peer| peer.silent_since);
        since.is_some_and(|since| mirrors.peers.clock.reached(since + REPLACE_AFTER))
    };
    let rank = |m: &Member| mirrors.directory.node_of(m).map(|node| node.rank);
    let staying: Vec<&Member> = kept.iter().copied().filter(|member| !leaving(member)).collect();
    if (REPLICATION_FACTOR..kept.len()).contains(&staying.len()) {
        *kept = staying;
        return (Vec::new(), Reason::Drain);
    }
    let (index, reason, to_beat) = if let Some(index) = kept.iter().position(|m| overdue(m)) {
        (index, Reason::Repair, None)
    } else if let Some(index) = kept.iter().position(|m| leaving(m)) {
        (index, Reason::Drain, None)
    } else if let Some((worst, index)) =
        kept.iter().zip(0..).filter_map(|(m, i)| Some((rank(m)?, i))).max()
    {
        (index, Reason::Balance, Some(worst))
    } else {
        return (Vec::new(), Reason::Balance);
    };
    let added = spares(members, 1, to_beat, mirrors, term);
    if !added.is_empty() {
        kept.remove(index);
    } else if reason == Reason::Drain && staying.len() * 2 <= kept.len() {
        // With no spare, a draining member is kept only if its loss would leave a majority.
        *kept = staying;
    } else if reason == Reason::Drain && has_every_node(members, mirrors) {
        // No spare will come, and the lab may switch its own off.
        kept.retain(|member| member.node.is_some());
    }
    (added, reason)
}

fn has_every_node(members: &[Member], mirrors: &Mirrors) -> bool {
    let nodes = mirrors.directory.nodes();
    !nodes.is_empty() && nodes.iter().all(|node| members.iter().any(|it| node.holds(it.address)))
}

/// The best nodes that are not members', as far as is known. Each one considered is watched.
fn spares(
    members: &[Member],
    count: usize,
    to_beat: Option<Hash>,
    mirrors: &mut Mirrors,
    term: u64,
) -> Vec<Member> {
    let mut found = Vec::new();
    // A node that is being drained is better than no mirror at all.
    let stranded = members.iter().all(|member| mirrors.is_gone(member))
        && mirrors.directory.nodes().iter().all(|node| node.draining || !node.up);
    for node in mirrors.directory.nodes() {
        if found.len() == count || to_beat.is_some_and(|rank| node.rank >= rank) {
            break;
        }
        // The list may be half a minute old, so a mirror's own answer counts for more.
        let answers = node.mirror.as_ref().is_some_and(|m| mirrors.peers.is_answering(m.address));
        let usable = (node.up || answers) && (!node.draining || stranded);
        let Some(mirror) = node.mirror.as_ref().filter(|_| usable) else {
            continue;
        };
        let node_taken = members.iter().any(|m| m.node == mirror.node && !mirrors.is_gone(m));
        if !node_taken
            && !contains(members, mirror.address)
            && !mirrors.dead.contains(&mirror.address)
        {
            mirrors.peers.watch(mirror);
            if !is_unfit(mirrors, mirror.address, term) {
                found.push(mirror.clone());
            }
        }
    }
    found
}
