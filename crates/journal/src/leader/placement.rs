//! Which mirrors a worker should have: its lab's own, or those that [`sealrun_protocol::placement`] chooses.

use crate::{manifest::Member, mirrors::Mirrors};
pub(super) use sealrun_protocol::placement::Reason;
use sealrun_protocol::{Address, placement::Health, timers::REPLACE_AFTER};

/// Returns a better set than `members`, if there is one. Its newcomers may not have answered yet.
pub(super) fn improve(
    members: &[Member],
    mirrors: &mut Mirrors,
    term: u64,
) -> Option<(Vec<Member>, Reason)> {
    if !mirrors.has_own() || mirrors.stays_for_left_items(members) {
        return among_nodes(members, mirrors, term);
    }
    let mut kept: Vec<&Member> = members.iter().filter(|member| !mirrors.is_gone(member)).collect();
    let added = onto_own(&mut kept, mirrors, term)?;
    // The relay may have listed one as its node, and has a say over any member with a node's name.
    let is_misnamed = kept.iter().any(|member| member.node.is_some());
    let changed = !added.is_empty() || (1..members.len()).contains(&kept.len()) || is_misnamed;
    let kept = kept.into_iter().map(|member| Member { node: None, ..member.clone() });
    changed.then(|| (kept.chain(added).collect(), Reason::Repair))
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
    // Two hosts alone could not take over from each other.
    let (size, all) = (kept.len() + added.len(), mirrors.own().count());
    (size == all || size > all / 2 && !mirrors.has_hosts).then_some(added)
}

fn among_nodes(
    members: &[Member],
    mirrors: &mut Mirrors,
    term: u64,
) -> Option<(Vec<Member>, Reason)> {
    let member = |address| members.iter().find(|member| member.address == address);
    let node = |address| mirrors.directory.nodes().iter().find(|node| node.holds(address));
    let addresses = Vec::from_iter(members.iter().map(|member| member.address));
    let held = addresses.iter().filter_map(|&it| mirrors.peers.state(it)?.held_bytes).max();
    let mut considered = Vec::new();
    let better = mirrors.directory.ranking.improve(&addresses, held.unwrap_or(0), |address| {
        if let Some(member) = member(address) {
            return health_of(member, mirrors);
        }
        let is_free = |spare: &&Member| {
            !mirrors.dead.contains(&address)
                && members.iter().all(|it| it.node != spare.node || mirrors.is_gone(it))
        };
        let node = node(address).filter(|node| node.up || mirrors.peers.is_answering(address));
        let spare = node.and_then(|node| node.mirror.as_ref()).filter(is_free);
        considered.extend(spare.cloned());
        match spare.is_none() || is_unfit(mirrors, address, term) {
            true => Health::Unfit,
            false => Health::Answering,
        }
    });
    let find = |address| member(address).or_else(|| node(address)?.mirror.as_ref()).cloned();
    let better = better.map(|(set, reason)| (set.into_iter().filter_map(find).collect(), reason));
    considered.iter().for_each(|spare| mirrors.peers.watch(spare));
    better
}

fn health_of(member: &Member, mirrors: &Mirrors) -> Health {
    let silent = mirrors.peers.get(member.address).filter(|peer| peer.is_silent());
    let since = silent.and_then(|peer| peer.silent_since);
    if mirrors.is_gone(member) {
        Health::Gone
    } else if member.node.is_none() {
        Health::Leaving
    } else if since.is_some_and(|since| mirrors.peers.clock.reached(since + REPLACE_AFTER)) {
        Health::Overdue
    } else {
        Health::Unknown
    }
}
