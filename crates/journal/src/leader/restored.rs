//! Mirrors that were restored, or that cannot show after a reboot that they were not.
//!
//! A restored mirror may have forgotten that it followed another copy of this worker, which only one
//! other member need know. So it counts only once every member has since shown that it follows none.
//! A mere reboot does not stop a leader: see journal/snapshots.md.

use super::Leader;
use crate::{
    log::Log,
    manifest::{Manifest, Member, contains},
    mirrors::{Mirrors, knows},
};
use sealrun_protocol::mirror::ToMirror;
use sealrun_storage::Disk;

#[derive(Clone, Copy)]
pub(super) struct Doubt {
    restore: u64,
    /// Where the log ended when this leader heard of it. Whatever the mirror had confirmed to this
    /// leader and then lost is no later than that.
    end: u64,
    /// The last call before then, until every member has answered a later one.
    call: Option<u64>,
}

impl Leader {
    /// Call it on every pass, before anything is counted. The log ends at `end`.
    pub fn review_doubts(&mut self, manifest: &Manifest, end: u64, mirrors: &mut Mirrors) {
        for member in manifest.active() {
            let Some(state) = mirrors.peers.state(member.address) else { continue };
            let known = self.doubts.get(&member.address).copied();
            let restore = state.restored.filter(|&it| known.is_none_or(|old| old.restore != it));
            let new = restore.map(|restore| {
                // A newcomer vouches for nothing until it has been filled.
                let votes = manifest.quorums().any(|set| contains(set, member.address));
                let call = (votes && knows(state) && state.is_unproven.is_none())
                    .then(|| mirrors.peers.last_call());
                Doubt { restore, end, call }
            });
            let Some(mut doubt) = new.or(known) else { continue };
            doubt.call.take_if(|call| self.unheard(member, *call, manifest, mirrors).is_empty());
            doubt.call.into_iter().for_each(|call| mirrors.peers.probe_if_stale(call));
            self.doubts.insert(member.address, doubt);
        }
    }

    /// The members whose answer is needed before another can be counted.
    pub fn awaited<'a>(&self, manifest: &'a Manifest, mirrors: &Mirrors) -> Vec<&'a Member> {
        let unheard = |member: &Member| {
            Some(self.unheard(member, self.doubts.get(&member.address)?.call?, manifest, mirrors))
        };
        manifest.active().filter_map(unheard).flatten().collect()
    }

    /// Names them in the log if one is silent. The mirror can then be brought level meanwhile, and
    /// the next start needs only those.
    pub(super) fn note_awaited<D: Disk>(&self, log: &mut Log<D>, mirrors: &Mirrors) {
        let Some(manifest) = log.manifest().cloned() else { return };
        let awaited = self.awaited(&manifest, mirrors);
        let is_silent = awaited.iter().any(|it| mirrors.peers.is_silent(it.address));
        let awaited = (!awaited.is_empty()).then(|| awaited.iter().map(|it| it.address).collect());
        if (is_silent || manifest.awaited.is_some()) && awaited != manifest.awaited {
            log.append_manifest(self.term(), Manifest { awaited, ..Manifest::clone(&manifest) });
        }
    }

    pub(super) fn is_doubted(&self, member: &Member, mirrors: &Mirrors) -> bool {
        let restore = mirrors.peers.state(member.address).and_then(|state| state.restored);
        match self.doubts.get(&member.address) {
            Some(doubt) => doubt.call.is_some() || restore.is_some_and(|it| it != doubt.restore),
            None => restore.is_some(),
        }
    }

    /// Ends a mirror's report of its doubt, once it has caught up. `manifest` is entry `seq`.
    pub(super) fn level_call(
        &self,
        member: &Member,
        (manifest, seq): (&Manifest, u64),
        mirrors: &Mirrors,
    ) -> Option<ToMirror> {
        let restore = mirrors.peers.state(member.address)?.restored?;
        let doubt = self.doubts.get(&member.address).filter(|doubt| doubt.restore == restore)?;
        let held = self.matched(member, mirrors);
        let is_noted = |call| {
            let unheard = self.unheard(member, call, manifest, mirrors);
            held >= seq && unheard.iter().all(|it| manifest.awaits(it))
        };
        (held >= doubt.end && doubt.call.is_none_or(is_noted))
            .then_some(ToMirror::Level(self.ballot, restore))
    }

    fn unheard<'a>(
        &self,
        doubted: &Member,
        call: u64,
        manifest: &'a Manifest,
        mirrors: &Mirrors,
    ) -> Vec<&'a Member> {
        let follows_no_other = |member: &Member| {
            let peer = mirrors.peers.get(member.address).filter(|peer| peer.answered > call);
            peer.and_then(|peer| peer.state.as_ref()).is_some_and(|state| {
                (state.ballot == self.ballot || state.ballot.term < self.ballot.term)
                    && !self.claims_rival(state)
            })
        };
        let others = manifest.quorums().flatten().filter(|it| it.address != doubted.address);
        others.filter(|it| !self.is_lost(it, mirrors) && !follows_no_other(it)).collect()
    }
}
