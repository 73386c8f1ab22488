//! A leader's part in handovers. It keeps its term through them, since every majority of a new set
//! has a member that was given that term or a higher one.

use super::Leader;
use crate::{
    Gap, Result,
    log::Log,
    manifest::{Manifest, Member},
    mirrors::{Mirrors, Terms, has_majority, is_past, is_sealed, knows},
};
use sealrun_handover::Plan;
use sealrun_protocol::{handover::Fill, mirror::MirrorState};
use sealrun_storage::Disk;
use std::time::Duration;

/// How long commits wait for left cancels to be recorded. The members then copy them to each other.
const LEFT_PATIENCE: Duration = Duration::from_secs(1);

impl Leader {
    /// Goes on in the newest set that is decided. Call it on every pass, before all else.
    pub fn follow<D: Disk>(&mut self, log: &mut Log<D>, mirrors: &mut Mirrors) {
        let Some(manifest) = log.manifest().cloned() else { return };
        let Some(mut next) = mirrors.updated(&manifest) else {
            return mirrors.seek_later_set(&manifest);
        };
        if next.set != manifest.set {
            tracing::info!(members = next.members.len(), "the journal was handed over");
            if !mirrors.proposer.has_offered(next.set_id()) {
                // Members that seemed lost had only been replaced, unless the set says otherwise.
                if next.unvouched != manifest.unvouched {
                    next.note_grave_gap(Gap::Foreign);
                }
                (self.is_gap_due, self.has_noted_gap, self.loss) = (false, false, None);
                mirrors.filled.clear();
                // A newcomer may have said that it holds nothing long before it was filled.
                for Member { address, .. } in &next.members {
                    if mirrors.peers.state(*address).is_some_and(|state| !knows(state)) {
                        mirrors.peers.forget_state(*address);
                    }
                }
            }
            self.admitted.clear();
            self.membership.note_change(mirrors.peers.clock.now());
        }
        self.feed.whole_through = log.append_manifest(self.term(), next);
    }

    /// Hands the set over to the target of a change that is ready. A set that is found sealed is
    /// otherwise handed to its own members.
    pub(super) fn hand_over<D: Disk>(
        &self,
        manifest: &Manifest,
        log: &mut Log<D>,
        mirrors: &mut Mirrors,
    ) -> Result<()> {
        let id = manifest.set_id();
        let is_sealed =
            |m: &Member| mirrors.peers.state(m.address).is_some_and(|it| is_sealed(it, id));
        let is_due = mirrors.proposer.has_sealed(id)
            || self.membership.is_ready() && !mirrors.awaits_left(manifest)
            || manifest.members.iter().any(is_sealed) && self.must_unseal(manifest, mirrors);
        let Some(voters) = is_due.then(|| self.voters(manifest, mirrors)).flatten() else {
            return Ok(());
        };
        let has_quorum = has_majority(&manifest.members, |m| voters.contains(&m));
        // A cancel that was left just before the seal must reach the next set, in the log if possible.
        let lacks_left = has_quorum
            && (mirrors.left.is_unrecorded || voters.iter().any(|it| mirrors.is_unread(it)));
        let is_stuck = lacks_left
            && mirrors.proposer.has_sealed(id)
            && mirrors.peers.clock.reached(mirrors.proposer.sealing_since + LEFT_PATIENCE);
        let change = manifest.change.as_ref().filter(|_| self.membership.is_ready() && !is_stuck);
        if change.is_none() && !has_quorum {
            return Ok(());
        }
        let seats = change.map_or(&manifest.members, |change| &change.target);
        // A restored voter may lack a commit, so the promises do not say how much is needed.
        let needed = self.relied_on.max(mirrors.left.recorded_through);
        let needed = if has_quorum { log.position(needed)? } else { log.last() };
        let fill = &|least: Fill| {
            (!lacks_left || change.is_none()).then(|| Fill {
                last: needed.max(least.last),
                term: self.term().max(least.term),
                sources: if lacks_left { least.sources } else { Vec::new() },
            })
        };
        let plan = Plan {
            chain: mirrors.sets.proof(manifest, &mirrors.peers.identity),
            voters: voters.iter().map(|voter| voter.address).collect(),
            seats: seats.iter().map(Member::seat).collect(),
        };
        let terms = Terms {
            term: self.term(),
            mirrors: manifest.active().collect(),
            fill,
            is_leading: true,
        };
        mirrors.hand_over(plan, terms);
        Ok(())
    }

    /// A liar could claim a seal after every handover, so one that stops no commit may have to wait.
    fn must_unseal(&self, manifest: &Manifest, mirrors: &Mirrors) -> bool {
        let counts = |m: &Member| {
            mirrors.peers.is_answering(m.address) && self.counted_in(manifest, m, mirrors) > 0
        };
        !has_majority(&manifest.members, counts) || self.membership.has_rested(&mirrors.peers)
    }

    /// The members that follow this copy, if they are a quorum.
    fn voters<'a>(&self, manifest: &'a Manifest, mirrors: &Mirrors) -> Option<Vec<&'a Member>> {
        let members = &manifest.members;
        let has_no_other = |state: &MirrorState| {
            knows(state)
                && state.ballot.term <= self.term()
                && !self.claims_rival(state)
                && !is_past(state, manifest.set_id())
        };
        let follows = |m: &Member| {
            !self.is_lost(m, mirrors)
                && !mirrors.peers.is_silent(m.address)
                && mirrors.peers.state(m.address).is_some_and(has_no_other)
        };
        if !has_majority(members, |m| !self.is_lost(m, mirrors)) {
            return self.survivors(members, mirrors).filter(|all| all.iter().all(|it| follows(it)));
        }
        let is_sound = |m: &Member| follows(m) && !self.is_doubted(m, mirrors);
        let is_willing = |m: &Member| is_sound(m) && !mirrors.proposer.has_balked(m.address);
        if has_majority(members, is_willing)
            && manifest.satisfies_pins(mirrors, is_willing)
            && self.witnesses(manifest, mirrors).is_empty()
        {
            return Some(members.iter().filter(|m| is_willing(m)).collect());
        }
        let is_quorum = has_majority(members, is_sound)
            || members.iter().all(|m| follows(m) || self.is_lost(m, mirrors));
        (is_quorum && manifest.satisfies_pins(mirrors, follows))
            .then(|| members.iter().filter(|m| follows(m)).collect())
    }

    /// Ends a change that an earlier release left joint, once both sets have the record of this term.
    pub(super) fn leave_joint(
        &self,
        manifest: &Manifest,
        agreed: u64,
        mirrors: &mut Mirrors,
    ) -> Option<Manifest> {
        let target = manifest.joint()?;
        let has_term = |m: &Member| self.matched(m, mirrors) > 0;
        let is_known = has_majority(target, |m| self.counted(m, mirrors) > 0)
            || target.iter().all(|m| has_term(m) || self.is_lost(m, mirrors));
        (is_known && agreed >= self.first_entry).then(|| {
            let set = Some(manifest.set_id().next_root(self.term(), mirrors.peers.rng.u64()));
            let mut next = Manifest { set, ..manifest.clone() };
            next.settle_on(target.to_vec(), |old| !mirrors.is_gone(old));
            next
        })
    }
}
