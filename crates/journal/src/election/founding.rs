//! When no set of members can vouch for a log: who must be asked first, and who the new ones are.

use super::fetch::claims_better;
use crate::{
    log::Log,
    manifest::{Manifest, Member, contains},
    mirrors::{Mirrors, REPLICATION_FACTOR, is_past},
};
use sealrun_protocol::{Address, handover::SetId, mirror::Position};
use sealrun_storage::Disk;
use std::{collections::BTreeSet, time::Duration};

/// How long a new epoch waits for a majority of three mirrors before it makes do with one.
const FOUNDER_PATIENCE: Duration = Duration::from_secs(5);
/// More than any set of members has.
const MAX_SUCCESSORS: usize = 16;
pub(crate) const SILENT_MIRROR_ADVICE: &str = "Bring them back. Only if one is gone for good, have the relay's host run \
    `sealrun relay forget URL`, or run `sealrun worker mirrors --declare-dead ADDRESS`";

/// The mirrors that are known to have given up the log. It may have moved from one of them to a
/// mirror that was asked too early, so only answers to later calls show that it is nowhere.
#[derive(Default)]
pub(super) struct Losses {
    known: Vec<(Address, Option<Vec<Address>>)>,
    /// The last call made before they were all known.
    pub call: u64,
}

impl Losses {
    pub fn update(&mut self, manifest: &Manifest, mirrors: &mut Mirrors) {
        let lost = manifest.active().filter(|m| mirrors.is_lost(m)).map(|m| (m.address, None));
        let states = mirrors.peers.states();
        let retired = states.filter_map(|(at, state)| Some((at, Some(state.successors.clone()?))));
        let known: Vec<_> = lost.chain(retired).collect();
        if known != self.known {
            (self.known, self.call) = (known, mirrors.peers.last_call());
        }
        mirrors.peers.probe_if_stale(self.call);
    }
}

/// Asks every mirror that can be found whether it holds a later log.
pub(super) fn search<D: Disk>(log: &Log<D>, mirrors: &mut Mirrors) {
    for address in successors(log, mirrors) {
        mirrors.directory.want(address);
    }
    mirrors.watch_all();
}

/// Those of them that are not answering.
pub(crate) fn unheard<D: Disk>(log: &Log<D>, mirrors: &Mirrors) -> Vec<Address> {
    let mut all = successors(log, mirrors);
    all.extend(mirrors.own().chain(mirrors.directory.all().map(|it| it.address)));
    all.into_iter().filter(|&it| !mirrors.peers.is_answering(it)).collect()
}

/// Whether each mirror has answered, or has had its chance.
pub(super) fn all_were_tried(mirrors: &Mirrors) -> bool {
    let tried = |&Member { address, .. }: &Member| {
        mirrors.peers.state(address).is_some()
            || mirrors.peers.is_silent(address)
            || mirrors.dead.contains(&address)
    };
    mirrors.directory.is_listed() && mirrors.directory.all().all(tried)
}

/// Says why the search cannot yet conclude that there is no later log. No silent mirror is
/// overlooked, even for a worker that looks new: its folder may be a backup from before its first
/// start, and its log on that one mirror alone.
pub(super) fn doubt<D: Disk>(
    log: &Log<D>,
    mirrors: &Mirrors,
    (losses, set): (&Losses, SetId),
    patience_spent: bool,
) -> Option<String> {
    if !mirrors.directory.is_listed() {
        return Some("the relay's list of mirrors".into());
    }
    let mut addresses: BTreeSet<Address> = mirrors.own().chain(successors(log, mirrors)).collect();
    let nodes = mirrors.directory.nodes();
    let mut silent = Vec::new();
    // A lab that has its own mirrors and a log of its own does not depend on the relay's.
    if !(patience_spent && mirrors.has_own() && log.last().seq > 0) {
        for node in nodes {
            match &node.mirror {
                Some(mirror) => _ = addresses.insert(mirror.address),
                None => silent.push(format!("node {:?}", node.name)),
            }
        }
    }
    let members = log.manifest().into_iter().flat_map(|manifest| manifest.active());
    let gone = Vec::from_iter(members.filter(|m| mirrors.is_gone(m)).map(|m| m.address));
    addresses.retain(|address| !mirrors.dead.contains(address) && !gone.contains(address));
    let is_fresh = |address| mirrors.peers.get(address).is_some_and(|p| p.answered > losses.call);
    let is_ahead = |address| mirrors.peers.state(address).is_some_and(|it| is_past(it, set));
    let cleared = |&a: &Address| is_fresh(a) && !claims_better(log, mirrors, a) && !is_ahead(a);
    let name = |&address: &Address| match nodes.iter().find(|node| node.holds(address)) {
        Some(node) => format!("node {:?} ({address})", node.name),
        None => address.to_string(),
    };
    silent.extend(addresses.iter().filter(|address| !cleared(address)).map(name));
    (!silent.is_empty()).then(|| {
        format!(
            "mirrors that may hold this worker's journal: {}. {SILENT_MIRROR_ADVICE}",
            silent.join(", ")
        )
    })
}

/// The members of a new epoch. Survivors come first, because they hold results.
pub(super) fn founders(mirrors: &Mirrors, survivors: &[Member]) -> Vec<Member> {
    if mirrors.has_own() {
        let known: Vec<Member> = mirrors.own().filter_map(|own| mirrors.own_member(own)).collect();
        return if known.len() > mirrors.own().count() / 2 { known } else { Vec::new() };
    }
    let listed = mirrors.directory.nodes().iter().filter_map(|node| node.mirror.as_ref());
    let listed = Vec::from_iter(listed.filter(|mirror| !mirrors.dead.contains(&mirror.address)));
    // One that has just answered may only be slow to sync its vote.
    let is_near = |address| {
        let peer = mirrors.peers.get(address).filter(|peer| peer.state.is_some());
        peer.is_some_and(|it| {
            !it.is_silent() || !mirrors.peers.clock.reached(it.heard_at + FOUNDER_PATIENCE)
        })
    };
    let answering = listed.iter().filter(|it| is_near(it.address)).count();
    let size = if listed.len() >= REPLICATION_FACTOR && answering > REPLICATION_FACTOR / 2 {
        REPLICATION_FACTOR
    } else {
        1
    };
    let find = |address| listed.iter().copied().find(|mirror| mirror.address == address);
    let class = |address| {
        find(address).map(|_| (!mirrors.peers.is_answering(address), !contains(survivors, address)))
    };
    mirrors.directory.ranking.found(size, class).into_iter().filter_map(find).cloned().collect()
}

/// Where any mirror says that the log went, if that is news to the log that is held. Those that are
/// named are asked in turn, so a log is followed through any number of moves.
fn successors<D: Disk>(log: &Log<D>, mirrors: &Mirrors) -> BTreeSet<Address> {
    successors_of(log.last(), &log.manifest().cloned().unwrap_or_default(), mirrors)
}

/// The same for a log that ends at `last`, with this manifest.
pub(super) fn successors_of(
    last: Position,
    manifest: &Manifest,
    mirrors: &Mirrors,
) -> BTreeSet<Address> {
    let is_member = |address| last.seq == 0 || manifest.active().any(|m| m.address == address);
    let is_news = |at| at >= (last.term, last.seq);
    let mut all = BTreeSet::new();
    for (address, state) in mirrors.peers.states() {
        // The first release noted no term, so only a member's retirement is surely news.
        let retired = state.retired_in.map(|term| (term, state.retired_at.unwrap_or(u64::MAX)));
        let retired =
            state.successors.iter().filter(|_| retired.map_or(is_member(address), is_news));
        // A proven chain knows better than a mirror that left its set long ago.
        let is_outdated =
            state.tenure.is_some_and(|it| Some(it.set) <= mirrors.sets.newest().max(manifest.set));
        let retired = retired.filter(|_| !is_outdated);
        let redirect = state.redirect.iter().filter(|to| is_news(to.at)).map(|to| &to.members);
        all.extend(retired.chain(redirect).flat_map(|named| named.iter().take(MAX_SUCCESSORS)));
    }
    all
}
