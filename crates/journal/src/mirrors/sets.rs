//! The newest set of members that is known to be decided, which mirrors may have chosen alone.

use super::{Mirrors, Reply, knows};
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
    decided: Option<Chain>,
    /// The last set that a committed manifest names, and with it the former members.
    pub recorded: Option<SetId>,
    /// Spares signing a manifest's set again.
    anchor: Option<Chain>,
}

impl Sets {
    pub fn handle_reply(&mut self, reply: &Reply, worker: Address) {
        if let Answer::Handover(answer) = &reply.body.answer
            && let handover::Reply::Chain(chain) = &**answer
            && self.heard.iter().all(|(_, known)| known != chain)
            && chain.is_genuine(worker)
        {
            self.heard.retain(|(from, known)| *from != reply.from || !chain.replaces(known));
            if self.heard.iter().all(|(from, _)| *from != reply.from) {
                self.heard.push((reply.from, chain.clone()));
            }
        }
    }

    /// After a lost quorum, only the worker's own signature can prove the next set.
    pub fn note_decision(&mut self, chain: Chain, worker: &Identity) {
        self.decided = Some(match chain.is_genuine(worker.address()) {
            true => chain,
            false => Chain::new(worker, chain.newest().clone()),
        });
    }

    /// What proves the manifest's set to a mirror. The worker's signature takes the place of a longer
    /// chain only once the log names its former members, which may have the only copies of a result.
    pub fn proof(&mut self, manifest: &Manifest, worker: &Identity) -> Chain {
        let id = manifest.set_id();
        let known = self.known().filter(|it| it.newest().id == id && self.recorded < Some(id));
        if let Some(longest) = known.max_by_key(|chain| chain.handovers()) {
            return longest.clone();
        }
        self.anchor.take_if(|chain| chain.newest().id != id);
        self.anchor.get_or_insert_with(|| Chain::new(worker, manifest.set())).clone()
    }

    /// The latest that has been proved to this process.
    pub fn newest(&self) -> Option<SetId> {
        self.known().map(|chain| chain.newest().id).max()
    }

    fn known(&self) -> impl Iterator<Item = &Chain> {
        self.heard.iter().map(|(_, chain)| chain).chain(&self.decided)
    }

    /// The sets that have followed the manifest's, in order.
    fn after(&self, manifest: &Manifest) -> Vec<&Set> {
        let later = self.known().filter(|chain| chain.newest().id > manifest.set_id());
        let fit = later.filter(|chain| chain.overrides(&manifest.set()));
        let mut sets =
            Vec::from_iter(fit.flat_map(Chain::sets).filter(|it| it.id > manifest.set_id()));
        sets.sort_by_key(|set| set.id);
        sets
    }
}

impl Mirrors {
    /// The manifest with the newest set as its members, and with all the keys that are known.
    /// `None` if that changes nothing.
    pub fn updated(&self, manifest: &Manifest) -> Option<Manifest> {
        let member = |Seat(address, node): &Seat| {
            let known = manifest.active().chain(&manifest.former).chain(self.directory.all());
            let keys = known.filter(|it| it.address == *address).find_map(|it| it.keys.clone());
            Member { address: *address, keys, node: node.clone() }
        };
        let sets = self.sets.after(manifest);
        let is_found = |it: &Member| it.keys.is_none() && member(&it.seat()).keys.is_some();
        if sets.is_empty() && !manifest.members.iter().chain(&manifest.former).any(is_found) {
            return None;
        }
        let mut next = manifest.clone();
        next.members.iter_mut().chain(&mut next.former).for_each(|it| *it = member(&it.seat()));
        // Only mirrors name boots, and they hand over only once every member that is not lost has answered.
        let were_all_heard = sets.iter().any(|set| !set.boots.is_empty());
        for Set { id, seats, gap, .. } in sets {
            (next.set, next.unvouched) = (Some(*id), *gap);
            next.settle_on(seats.iter().map(member).collect(), |old| !self.is_gone(old));
        }
        if let Some(unheard) = next.unheard.as_mut().filter(|_| were_all_heard) {
            unheard.retain(|&it| contains(&next.members, it));
        }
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
        for member in
            manifest.members.iter().chain(&manifest.former).filter(|member| member.keys.is_none())
        {
            if directory.is_listed() && directory.node_of(member).is_none() {
                directory.want(member.address);
            }
        }
    }

    /// The mirrors that must learn of a set which was founded after a lost quorum, before anything
    /// commits in it. The lost members may have decided on them, and they could elect an old disk.
    pub fn untold<'a>(&'a self, manifest: &'a Manifest) -> impl Iterator<Item = &'a Member> {
        let id = manifest.set_id();
        // A lab's own set is never handed to newcomers.
        let is_due = manifest.unvouched == Some(id)
            && id.number == 0
            && self.sets.recorded < Some(id)
            && !self.has_own();
        let has_old_copy =
            move |state: &MirrorState| knows(state) && state.tenure.is_none_or(|it| it.set < id);
        // A running worker has given up the silent already, and no start ever does.
        let counts =
            |it: &Member| self.sets.recorded.is_none() || !self.peers.is_silent(it.address);
        is_due.then(|| self.directory.all()).into_iter().flatten().filter(move |it| {
            self.peers.state(it.address).is_some_and(has_old_copy)
                && !contains(&manifest.members, it.address)
                && !self.is_gone(it)
                && counts(it)
        })
    }

    /// Tells a mirror of the manifest's set, unless it has that under the worker's own signature.
    pub fn announce_set(&mut self, manifest: &Manifest, mirror: &Member) {
        let (Some(state), id) = (self.peers.state(mirror.address), manifest.set_id()) else {
            return;
        };
        let may_shorten =
            contains(&manifest.members, mirror.address) && self.sets.recorded >= Some(id);
        let is_due = state.tenure.is_none_or(|known| {
            known.set < id || may_shorten && known.set == id && known.handovers > 0
        });
        if is_due && manifest.joint().is_none() {
            let chain = self.sets.proof(manifest, &self.peers.identity);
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
