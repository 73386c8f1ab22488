use super::{Journal, Role};
use crate::{
    MirrorHealth, MirrorRole, MirrorStatus, Status,
    election::{SILENT_MIRROR_ADVICE, every_mirror, unheard},
    manifest::{Manifest, Member, contains},
    mirrors::{Mirrors, REPLICATION_FACTOR, has_majority},
};
use sealrun_protocol::{Address, Now};
use sealrun_storage::Disk;
use std::{mem, time::Duration};

/// Ample for a new node to meet the others.
const STRANGER_PATIENCE: Duration = Duration::from_secs(10);

impl<D: Disk> Journal<D> {
    /// What each member's clock shows, going by its last answer to a probe.
    pub fn mirror_clocks(&self, now: Now) -> impl Iterator<Item = (Address, u64)> {
        self.log.manifest().into_iter().flat_map(|it| it.active()).filter_map(move |member| {
            let ahead_ms = self.mirrors.peers.get(member.address)?.ahead_ms?;
            Some((member.address, (ahead_ms + now.tick.as_millis() as i128).try_into().ok()?))
        })
    }

    /// Has the mirrors show their clocks again. Returns what [`Self::has_clocks_after`] takes.
    pub fn ask_for_clocks(&mut self) -> u64 {
        self.mirrors.peers.probe_all();
        self.wake();
        self.mirrors.peers.last_call()
    }

    /// Whether most members have answered a later call. Replies that lay in a socket do not count.
    pub fn has_clocks_after(&self, call: u64) -> bool {
        let is_fresh =
            |it: &Member| self.mirrors.peers.get(it.address).is_some_and(|it| it.answered > call);
        self.log.manifest().is_some_and(|it| has_majority(&it.members, is_fresh))
    }

    pub fn status(&self) -> Status {
        let manifest = self.log.manifest().cloned().unwrap_or_default();
        let active =
            manifest.active().map(|member| match contains(&manifest.members, member.address) {
                true => self.describe(member, MirrorRole::Member),
                false => self.describe(member, MirrorRole::Joining),
            });
        let former = manifest.former.iter().map(|member| self.describe(member, MirrorRole::Former));
        Status {
            phase: self.phase(),
            term: self.log.term(),
            epoch: self.history(),
            entries: (self.last_seq() + 1).saturating_sub(self.first_seq),
            bytes: self.log.bytes(),
            last_seq: self.last_seq(),
            committed: self.committed,
            has_room: self.has_room(),
            repair: self.repair,
            mirrors: active.chain(former).collect(),
            unheard: match self.role {
                Role::Candidate(_) => unheard(&self.log, &self.mirrors),
                _ => Vec::new(),
            },
            waiting_for: self.waiting_for(&manifest),
        }
    }

    /// From now on the members are sent the small results that they lack, until a majority has all.
    pub fn prepare_to_lose_this_disk(&mut self) {
        self.mirrors.disk_goes_after = Some(self.mirrors.peers.last_call());
        self.wake();
    }

    /// Whether anything is still entrusted to a mirror that the settings no longer name.
    pub fn is_leaving_mirrors(&self) -> bool {
        let Some(manifest) = self.log.manifest() else { return false };
        let with_items = manifest.former.iter().filter(|old| self.mirrors.has_undecided(old));
        manifest.members.iter().chain(with_items).any(|it| self.mirrors.is_unwanted(it))
    }

    /// Whether a move to the lab's own mirrors is under way, which copy nothing from the relay's. One
    /// that is put off does not count, and nor does a mirror that may never answer again.
    pub fn is_moving_off_the_relay(&self) -> bool {
        let Some(manifest) = self.log.manifest() else { return false };
        let leaving = manifest.members.iter().filter(|_| manifest.change.is_some());
        leaving.chain(&manifest.former).any(|it| {
            it.node.is_some()
                && self.mirrors.is_unwanted(it)
                && !self.mirrors.peers.is_silent(it.address)
        })
    }

    /// What a move to the lab's own mirrors waits for. Work goes on meanwhile.
    pub fn delayed_move(&self) -> Option<String> {
        let what = "the jobs that were left on the relay's mirrors to be taken or to expire, before \
                    it moves to its own";
        self.mirrors.stays_for_left_items(&self.log.manifest()?.members).then(|| what.into())
    }

    /// Whether committed entries, or their results, may be on this disk alone.
    pub fn needs_this_disk(&self) -> bool {
        !self.is_whole_on(|_| true)
    }

    /// Whether a majority has all of those, among the members that count.
    pub fn is_whole_on(&self, counts: impl Fn(Address) -> bool) -> bool {
        let Some(manifest) = self.log.manifest() else { return true };
        let remains = |member: &Member| {
            let answered = self.mirrors.peers.get(member.address).map(|peer| peer.answered);
            self.health(member) != MirrorHealth::Lost && answered > self.mirrors.disk_goes_after
        };
        has_majority(&manifest.members, |it| {
            counts(it.address) && remains(it) && self.results_owed_from(it).is_none()
        })
    }

    /// Says once that the relay has never heard of most members. A start says so by itself.
    pub(super) fn warn_of_strangers(&mut self) {
        let strangers = self.log.manifest().and_then(|manifest| self.strangers(manifest));
        let Role::Leader(leader) = &mut self.role else { return };
        let has_warned = mem::replace(&mut leader.has_warned_of_strangers, strangers.is_some());
        if let (Some(why), false) = (strangers, has_warned) {
            tracing::warn!("waiting for {why}");
        }
    }

    /// A node that has yet to meet the others lists only itself, so this proves no loss.
    fn strangers(&self, manifest: &Manifest) -> Option<String> {
        let Mirrors { peers, directory, .. } = &self.mirrors;
        let is_stranger = |member: &Member| {
            let silent_since = peers.get(member.address).and_then(|peer| peer.silent_since);
            silent_since.is_some_and(|since| peers.clock.now() >= since + STRANGER_PATIENCE)
                && member.node.is_some()
                && directory.node_of(member).is_none()
                && !self.mirrors.is_gone(member)
        };
        let is_stalled = !has_majority(&manifest.members, |m| !is_stranger(m));
        let strangers = manifest.active().filter(|member| is_stranger(member));
        (is_stalled && peers.link.is_ok() && directory.is_listed()).then(|| {
            format!(
                "mirrors that the relay does not list: {}. Its URL may have led to another cluster. \
                 {SILENT_MIRROR_ADVICE}",
                Vec::from_iter(strangers.map(|member| member.address.to_string())).join(", ")
            )
        })
    }

    /// A smaller set has no witness, so an entry counts only with the results that can be sent.
    /// Likewise once this disk is going, when two members may lack different ones.
    fn results_owed_from(&self, member: &Member) -> Option<u64> {
        let has_witness = self.log.manifest()?.members.len() >= REPLICATION_FACTOR
            && self.mirrors.disk_goes_after.is_none();
        let lacks_from = self.mirrors.peers.state(member.address)?.lacks_from;
        lacks_from.filter(|&seq| !has_witness && seq >= self.log.whole_from())
    }

    fn describe(&self, member: &Member, role: MirrorRole) -> MirrorStatus {
        let held = self.mirrors.peers.state(member.address).map_or(0, |state| {
            let owed = self.results_owed_from(member).filter(|_| role != MirrorRole::Former);
            owed.map_or(state.last.seq, |seq| state.last.seq.min(seq - 1))
        });
        let Member { address, node, .. } = member;
        let state = self.mirrors.peers.state(*address).filter(|_| role != MirrorRole::Former);
        let is_in_doubt = state.is_some_and(|state| state.restored.is_some());
        let lag = self.last_seq().saturating_sub(held).max(is_in_doubt.into());
        MirrorStatus {
            address: *address,
            node: node.clone(),
            role,
            state: self.health(member),
            lag,
        }
    }

    fn health(&self, member: &Member) -> MirrorHealth {
        let lost = match &self.role {
            Role::Leader(leader) => leader.is_lost(member, &self.mirrors),
            _ => self.mirrors.is_lost(member),
        };
        let peers = &self.mirrors.peers;
        match peers.state(member.address).filter(|_| peers.is_answering(member.address)) {
            _ if lost => MirrorHealth::Lost,
            None => MirrorHealth::Unreachable,
            Some(state) if state.ballot.term > self.log.term() => MirrorHealth::Ahead,
            Some(state) if state.short_of_space => MirrorHealth::ShortOfSpace,
            Some(_) => MirrorHealth::Answering,
        }
    }

    fn waiting_for(&self, manifest: &Manifest) -> Option<String> {
        let majority = |states: &[MirrorHealth]| {
            has_majority(&manifest.members, |m| states.contains(&self.health(m)))
        };
        let now = self.mirrors.peers.clock.now();
        let mut awaited = match &self.role {
            Role::Leader(leader) if !leader.reaches_majority(manifest, &self.mirrors, now) => {
                leader.awaited(manifest, &self.mirrors)
            }
            _ => Vec::new(),
        };
        awaited.retain(|member| self.mirrors.peers.is_silent(member.address));
        let reason = match (&self.role, &self.mirrors.peers.link) {
            (Role::Fenced, _) => "its owner, because another copy of this worker has taken over",
            (_, Err(why)) => return Some(format!("the relay: {why}")),
            _ if self.log.is_backed_up() => "space on the worker's disk",
            (Role::Candidate(election), _) => &election.waiting_for,
            (Role::Leader(leader), _) if leader.waits_for_owner() => {
                return Some(format!(
                    "its silent mirrors. The others are lost, and this worker was paused since \
                     they last answered, so another copy may have run. {SILENT_MIRROR_ADVICE}"
                ));
            }
            _ if let Some(why) = self.strangers(manifest) => return Some(why),
            _ if !majority(&[MirrorHealth::Answering, MirrorHealth::ShortOfSpace]) => {
                "a majority of its mirrors"
            }
            _ if !awaited.is_empty() => return Some(every_mirror(awaited)),
            _ if let Some(mirror) = self.mirrors.untold(manifest).next() => {
                return Some(format!(
                    "mirrors with an old copy of its journal to learn of the new one: {}. \
                     {SILENT_MIRROR_ADVICE}",
                    mirror.address
                ));
            }
            _ if !majority(&[MirrorHealth::Answering]) => "space on its mirrors",
            _ if !self.log.has_room() => "space on the worker's disk",
            _ => return None,
        };
        Some(reason.into())
    }
}
