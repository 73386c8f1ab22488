//! Mirrors that were restored, or that cannot show after a reboot that they were not.
//!
//! A restored mirror may have forgotten that it followed another copy of this worker, which only one
//! other member need know. So it counts only once every member has since shown that it follows none.
//! One that has only rebooted counts at once, but no reagent is spent until then: see
//! journal/snapshots.md.

use super::Leader;
use crate::{
    Gap,
    election::still_owed,
    log::Log,
    manifest::{Manifest, Member, contains},
    mirrors::{Mirrors, has_gone_back, has_majority, is_past, is_sealed, knows},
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
    /// The store is known to have gone back.
    is_restored: bool,
}

impl Doubt {
    /// Whether the mirror's word does not count.
    fn bars(self) -> bool {
        self.is_restored && self.call.is_some()
    }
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
                let call = (votes && knows(state)).then(|| mirrors.peers.last_call());
                // A reboot does not settle an earlier restore.
                let is_restored =
                    call.is_some() && (has_gone_back(state) || known.is_some_and(Doubt::bars));
                Doubt { restore, end, call, is_restored }
            });
            self.doubts.extend(new.map(|doubt| (member.address, doubt)));
        }
        // Before any is settled, since the member that one has waited for may be restored too.
        self.review_memory(manifest, mirrors);
        for member in manifest.active() {
            let Some(mut doubt) = self.doubts.get(&member.address).copied() else { continue };
            let state = mirrors.peers.state(member.address).filter(|_| !doubt.is_restored);
            doubt.call.take_if(|_| state.is_some_and(|it| it.is_vouched.is_some()));
            doubt.call.take_if(|call| self.unheard(member, *call, manifest, mirrors).is_empty());
            doubt.call.into_iter().for_each(|call| mirrors.peers.probe_if_stale(call));
            self.doubts.insert(member.address, doubt);
        }
    }

    /// The members whose answer is needed before another can be counted.
    pub fn awaited<'a>(&self, manifest: &'a Manifest, mirrors: &Mirrors) -> Vec<&'a Member> {
        self.unheard_since(|doubt| doubt.is_restored, manifest, mirrors)
    }

    /// The members whose answer is needed to rule out that another copy has run.
    pub fn witnesses<'a>(&self, manifest: &'a Manifest, mirrors: &Mirrors) -> Vec<&'a Member> {
        self.unheard_since(|_| true, manifest, mirrors)
    }

    fn unheard_since<'a>(
        &self,
        matters: impl Fn(&Doubt) -> bool,
        manifest: &'a Manifest,
        mirrors: &Mirrors,
    ) -> Vec<&'a Member> {
        let unheard = |member: &Member| {
            let doubt = self.doubts.get(&member.address).filter(|doubt| matters(doubt))?;
            Some(self.unheard(member, doubt.call?, manifest, mirrors))
        };
        manifest.active().filter_map(unheard).flatten().collect()
    }

    /// Names them in the log if one is silent. The mirror can then be brought level meanwhile, and
    /// the next start looks only to those.
    pub(super) fn note_awaited<D: Disk>(&self, log: &mut Log<D>, mirrors: &Mirrors) {
        let Some(manifest) = log.manifest().cloned() else { return };
        let note = |members: Vec<&Member>, noted: &Option<_>| {
            let is_due =
                noted.is_some() || members.iter().any(|m| mirrors.peers.is_silent(m.address));
            let is_due = is_due && manifest.pins.is_none();
            (is_due && !members.is_empty()).then(|| members.iter().map(|it| it.address).collect())
        };
        let awaited = note(self.awaited(&manifest, mirrors), &manifest.awaited);
        let unheard = note(self.witnesses(&manifest, mirrors), &manifest.unheard);
        let may_lack_left = unheard.is_some()
            || mirrors.left.is_unrecorded
            || mirrors.unread(&manifest).next().is_some();
        let left_doubt = may_lack_left.then(|| mirrors.left_doubt(&manifest)).flatten();
        let open = || self.doubts.iter().filter(|(_, doubt)| doubt.call.is_some());
        let are_reboots = unheard.is_some() && open().all(|(_, doubt)| !doubt.is_restored);
        let rebooted = are_reboots.then(|| open().map(|(&mirror, _)| mirror).collect());
        if (&awaited, &unheard, &rebooted, left_doubt)
            == (&manifest.awaited, &manifest.unheard, &manifest.rebooted, manifest.left_doubt)
        {
            return;
        }
        // One that was replaced for its silence will never be asked.
        let has_left = |&address: &_| {
            let is_gone = |m: &Member| m.address == address && mirrors.is_gone(m);
            contains(&manifest.former, address) && !manifest.former.iter().any(is_gone)
        };
        let is_too_late = manifest.unheard.iter().flatten().any(has_left);
        let gap = manifest.gap.max(is_too_late.then_some(Gap::Foreign));
        let next =
            Manifest { awaited, unheard, rebooted, left_doubt, gap, ..Manifest::clone(&manifest) };
        log.append_manifest(self.term(), next);
    }

    /// Takes the word of the members that were silent at a start. Call it before any is fed.
    pub(super) fn hear_late_witnesses<D: Disk>(&self, log: &mut Log<D>, mirrors: &Mirrors) {
        let Some(manifest) = log.manifest().cloned() else { return };
        let Some(owed) = &manifest.late else { return };
        let open = still_owed(owed, &manifest, log, mirrors);
        if open.as_ref() != Some(owed) {
            let gap = manifest.gap.max(open.is_none().then_some(Gap::Foreign));
            let late = open.filter(|it| !it.is_empty());
            log.append_manifest(self.term(), Manifest { late, gap, ..Manifest::clone(&manifest) });
        }
    }

    /// Whether it had this log when it was restored, and has yet to be level and counted.
    pub(super) fn is_restored(&self, member: &Member, mirrors: &Mirrors) -> bool {
        let is_behind = mirrors.peers.state(member.address).is_some_and(has_gone_back);
        self.doubts.get(&member.address).is_some_and(|it| it.bars() || it.is_restored && is_behind)
    }

    pub(super) fn is_doubted(&self, member: &Member, mirrors: &Mirrors) -> bool {
        let restore = mirrors.peers.state(member.address).and_then(|state| state.restored);
        match self.doubts.get(&member.address) {
            Some(doubt) => doubt.bars() || restore.is_some_and(|it| it != doubt.restore),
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
            let noted = if doubt.is_restored { &manifest.awaited } else { &manifest.unheard };
            held >= seq && unheard.iter().all(|it| noted.iter().flatten().any(|&a| a == it.address))
        };
        // Its report may end once the log has the cancels that it may lack, or says that it does not.
        let noted_in =
            if manifest.left_doubt.is_some() { seq } else { mirrors.left.recorded_through };
        if held < noted_in {
            return None;
        }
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
        let set = manifest.set_id();
        let counts_nothing = mirrors.proposer.has_sealed(set)
            || !has_majority(&manifest.members, |it| !self.is_lost(it, mirrors));
        let follows_no_other = |member: &Member| {
            let peer = mirrors.peers.get(member.address).filter(|peer| peer.answered > call);
            peer.and_then(|peer| peer.state.as_ref()).is_some_and(|state| {
                (self.owns(state.ballot) || state.ballot.term < self.ballot.term)
                    && !self.claims_rival(state)
                    && !is_past(state, set)
                    // Another copy may run in the set that follows.
                    && (!is_sealed(state, set) || counts_nothing)
            })
        };
        let others = manifest.quorums().flatten().filter(|it| it.address != doubted.address);
        others.filter(|it| !self.is_lost(it, mirrors) && !follows_no_other(it)).collect()
    }
}
