//! The newest set of members that is known to be decided, which mirrors may have chosen alone.

use super::{Mirrors, Reply};
use crate::manifest::{Manifest, Member, contains};
use sealrun_protocol::{
    Address, Identity,
    handover::{self, Chain, Request, Set, SetId},
    mirror::{Answer, MirrorState, ToMirror},
    policy::Seat,
};

#[derive(Default)]
pub(crate) struct Sets {
    /// The genuine chains that are ahead of the log, as each mirror last gave them.
    heard: Vec<(Address, Chain)>,
    /// The last that a round of this process has decided.
    pub(super) decided: Option<Chain>,
    /// Spares signing a manifest's set again.
    anchor: Option<Chain>,
}

impl Sets {
    pub fn handle_reply(&mut self, reply: &Reply, worker: Address) {
        if let Answer::Handover(answer) = &reply.body.answer
            && let handover::Reply::Chain(chain) = &**answer
            && self.heard.iter().all(|(_, known)| known.newest().id != chain.newest().id)
            && chain.is_genuine(worker)
        {
            self.heard.retain(|(from, known)| *from != reply.from || !chain.replaces(known));
            if self.heard.iter().all(|(from, _)| *from != reply.from) {
                self.heard.push((reply.from, chain.clone()));
            }
        }
    }

    /// Signs a set that is decided.
    pub fn anchor(&mut self, set: Set, worker: &Identity) -> Chain {
        self.anchor.take_if(|chain| chain.newest().id != set.id);
        self.anchor.get_or_insert_with(|| Chain::new(worker, set)).clone()
    }

    fn after(&self, manifest: &Manifest) -> Option<&Chain> {
        let all = self.heard.iter().map(|(_, chain)| chain).chain(&self.decided);
        let later = all.filter(|chain| chain.newest().id > manifest.set_id());
        let fit = later.filter(|chain| chain.overrides(&manifest.set()));
        fit.reduce(|best, chain| if chain.replaces(best) { chain } else { best })
    }
}

impl Mirrors {
    /// The manifest with the newest set as its members, and with all their keys that are known.
    /// `None` if that changes nothing.
    pub fn updated(&self, manifest: &Manifest) -> Option<Manifest> {
        let member = |Seat(address, node): &Seat| {
            let known = manifest.active().chain(&manifest.former).chain(self.directory.all());
            let keys = known.filter(|it| it.address == *address).find_map(|it| it.keys.clone());
            Member { address: *address, keys, node: node.clone() }
        };
        let Some(chain) = self.sets.after(manifest) else {
            let is_found = |it: &Member| it.keys.is_none() && member(&it.seat()).keys.is_some();
            return manifest.members.iter().any(is_found).then(|| {
                let members = manifest.members.iter().map(|it| member(&it.seat())).collect();
                Manifest { members, ..manifest.clone() }
            });
        };
        let Set { id, seats, gap, .. } = chain.newest();
        let mut next = Manifest { set: Some(*id), unvouched: *gap, ..manifest.clone() };
        for passed in chain.sets().flat_map(|set| &set.seats).map(member) {
            if passed.keys.is_some() && !next.names(passed.address) {
                next.former.push(passed);
            }
        }
        next.settle_on(seats.iter().map(member).collect(), |old| !self.is_gone(old));
        Some(next)
    }

    /// Asks for the chain of each mirror that claims a later set, and for its members' keys.
    pub fn seek_later_set(&mut self, manifest: &Manifest) {
        let Self { peers, directory, dead, .. } = self;
        let claims = peers.states().filter(|(_, state)| is_past(state, manifest.set_id()));
        for address in Vec::from_iter(claims.map(|(address, _)| address)) {
            let mut known = manifest.active().chain(&manifest.former).chain(directory.all());
            if let Some(mirror) = known.find(|it| it.address == address && !dead.contains(&address))
            {
                peers.request(mirror, ToMirror::Handover(Request::Ask.into()));
            }
        }
        for member in manifest.members.iter().filter(|member| member.keys.is_none()) {
            if directory.is_listed() && directory.node_of(member).is_none() {
                directory.want(member.address);
            }
        }
    }

    /// Tells a mirror of the manifest's set, unless it has that under the worker's own signature.
    pub fn announce_set(&mut self, manifest: &Manifest, mirror: &Member) {
        let (Some(state), id) = (self.peers.state(mirror.address), manifest.set_id()) else {
            return;
        };
        let is_member = contains(&manifest.members, mirror.address);
        let is_due = state.tenure.is_none_or(|known| {
            known.set < id || is_member && known.set == id && known.handovers > 0
        });
        if is_due && manifest.joint().is_none() {
            let chain = self.sets.anchor(manifest.set(), &self.peers.identity);
            self.peers.request(mirror, ToMirror::Handover(Request::Learn(chain).into()));
        }
    }
}

/// Whether its votes and entries count in this set.
pub(crate) fn is_open(state: &MirrorState, set: SetId) -> bool {
    state.tenure.unwrap_or_default().is_open_in(set)
}

pub(crate) fn is_sealed(state: &MirrorState, set: SetId) -> bool {
    state.tenure.is_some_and(|tenure| tenure.set == set && tenure.sealed.is_some())
}

/// Whether it claims to know a later set.
pub(crate) fn is_past(state: &MirrorState, set: SetId) -> bool {
    state.tenure.is_some_and(|tenure| tenure.set > set)
}
