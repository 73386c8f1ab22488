//! When to change members. A manifest announces the target, its newcomers are fed while commits go
//! on, and then a [handover](super::handover) makes it the set.

use super::{
    Leader,
    placement::{self, Reason},
};
use crate::{
    log::Log,
    manifest::{Change, Manifest, Member, contains},
    mirrors::{Mirrors, Peers, REPLICATION_FACTOR, has_majority, knows},
};
use sealrun_link::timing::backoff;
use sealrun_protocol::{
    Address,
    mirror::{MirrorState, Redirect, ToMirror},
};
use sealrun_storage::Disk;
use std::time::Duration;

const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// After a change, results get this long to be copied before one that is not a repair.
const SETTLE: Duration = Duration::from_secs(600);
/// Moves are spread over these times, so that all workers do not copy at once.
const DRAIN_SPREAD: Duration = Duration::from_secs(4);
const BALANCE_SPREAD: Duration = Duration::from_secs(60);
/// The least time between a handover and one that only unseals a minority.
const UNSEAL_PAUSE: Duration = Duration::from_secs(2);
/// A newcomer that is unfit for this long is given up.
const NEWCOMER_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Membership {
    proposal: Option<Proposal>,
    /// Proposals in quick succession, and the last one's time. A mirror could provoke them.
    proposed: Option<(u32, Duration)>,
    move_at: Option<(Reason, Duration)>,
    /// When the set last changed, or this term began.
    changed_at: Duration,
    has_changed: bool,
    /// The last that was signed in this term.
    redirect: Option<Redirect>,
}

/// An announced change.
struct Proposal {
    seq: u64,
    newcomers: Vec<Address>,
    authorised: bool,
    /// The newcomers have been level.
    is_ready: bool,
    troubled_since: Option<Duration>,
}

impl Membership {
    pub fn new(now: Duration) -> Self {
        Self { changed_at: now, ..Self::default() }
    }

    pub fn is_authorised(&self) -> bool {
        self.proposal.as_ref().is_none_or(|proposal| proposal.authorised)
    }

    pub fn is_ready(&self) -> bool {
        self.proposal.as_ref().is_some_and(|proposal| proposal.is_ready)
    }

    pub fn has_rested(&self, peers: &Peers) -> bool {
        !self.has_changed || peers.clock.reached(self.changed_at + UNSEAL_PAUSE)
    }

    pub fn note_change(&mut self, now: Duration) {
        (self.proposal, self.changed_at, self.has_changed) = (None, now, true);
    }
}

impl Leader {
    /// Takes the next step of a change, if one is due.
    pub(super) fn advance_membership<D: Disk>(
        &mut self,
        manifest: &Manifest,
        log: &mut Log<D>,
        mirrors: &mut Mirrors,
    ) {
        let next = match &manifest.change {
            None => {
                self.propose(manifest, log, mirrors).or_else(|| self.retire(manifest, log, mirrors))
            }
            Some(Change { target, joint: false }) => self.fill(manifest, target, log, mirrors),
            Some(_) => self.leave_joint(manifest, self.agreed(manifest, log, mirrors), mirrors),
        };
        if let Some(next) = next {
            log.append_manifest(self.ballot.term, next);
            // The entry may be all that the next step needs.
            mirrors.peers.clock.wake_at(mirrors.peers.clock.now());
        }
    }

    fn propose<D: Disk>(
        &mut self,
        manifest: &Manifest,
        log: &Log<D>,
        mirrors: &mut Mirrors,
    ) -> Option<Manifest> {
        let members = &manifest.members;
        // An old list could drop a sound member. Only a set that cannot commit must not wait.
        if mirrors.own_may_be_old && has_majority(members, |m| !self.is_lost(m, mirrors)) {
            return None;
        }
        // Until its hosts have all named their mirrors, a shared log stays where it is.
        let may_choose = manifest.pins.is_none() || mirrors.has_hosts;
        let better =
            may_choose.then(|| placement::improve(members, mirrors, self.ballot.term)).flatten();
        let fit = |m: &Member| {
            mirrors.peers.is_answering(m.address)
                && !placement::is_unfit(mirrors, m.address, self.ballot.term)
        };
        let better =
            better.filter(|(set, _)| set.iter().all(|m| contains(members, m.address) || fit(m)));
        // A member that has forgotten this worker joins again like any newcomer.
        let forgetful = |m: &Member| self.is_lost(m, mirrors) && fit(m);
        let refill = members.iter().any(forgetful);
        let target = match better {
            Some((target, Reason::Repair)) => target,
            _ if refill => members.clone(),
            Some((target, reason)) => {
                self.may_move(manifest, &target, reason, mirrors).then_some(target)?
            }
            None => {
                self.membership.move_at = None;
                return None;
            }
        };
        let joins = |m: &&Member| !contains(members, m.address) || self.is_lost(m, mirrors);
        let joining = target.iter().filter(joins).filter(|m| mirrors.peers.is_answering(m.address));
        let newcomers: Vec<Address> = joining.map(|member| member.address).collect();
        let (now, (count, at)) =
            (mirrors.peers.clock.now(), self.membership.proposed.unwrap_or_default());
        if count > 0
            && !mirrors.peers.clock.reached(at + backoff(FIRST_PAUSE, count - 1, SETTLE / 10))
        {
            return None;
        }
        self.membership.proposed = Some((if now < at + SETTLE / 5 { count + 1 } else { 1 }, now));
        self.membership.move_at = None;
        mirrors.filled.retain(|address| !newcomers.contains(address));
        tracing::info!(?newcomers, members = target.len(), "changing mirrors");
        let seq = log.last().seq + 1;
        self.membership.proposal = Some(Proposal {
            seq,
            newcomers,
            authorised: false,
            is_ready: false,
            troubled_since: None,
        });
        Some(Manifest { change: Some(Change { target, joint: false }), ..manifest.clone() })
    }

    /// A move by choice waits until it cannot leave a result with too few copies.
    fn may_move(
        &mut self,
        manifest: &Manifest,
        target: &[Member],
        reason: Reason,
        mirrors: &mut Mirrors,
    ) -> bool {
        let spread = if reason == Reason::Drain { DRAIN_SPREAD } else { BALANCE_SPREAD };
        let (now, rng) = (mirrors.peers.clock.now(), &mut mirrors.peers.rng);
        self.membership.move_at.take_if(|(earlier, _)| *earlier != reason);
        let (_, at) =
            *self.membership.move_at.get_or_insert_with(|| (reason, now + rng.jitter(spread)));
        let sound =
            |m: &Member| mirrors.peers.is_answering(m.address) && self.matched(m, mirrors) > 0;
        let settled = manifest.former.is_empty() && !self.membership.has_changed
            || results_are_copied(manifest, mirrors)
            || mirrors.peers.clock.reached(self.membership.changed_at + SETTLE);
        let mut staying =
            target.iter().filter(|member| contains(&manifest.members, member.address));
        settled && staying.all(sound) && mirrors.peers.clock.reached(at)
    }

    fn fill<D: Disk>(
        &mut self,
        manifest: &Manifest,
        target: &[Member],
        log: &Log<D>,
        mirrors: &Mirrors,
    ) -> Option<Manifest> {
        let agreed = self.agreed(manifest, log, mirrors);
        let mut proposal = self.membership.proposal.take()?;
        // Only now is it certain that no other copy had taken over when the newcomers were empty.
        if !proposal.authorised && agreed >= proposal.seq {
            proposal.authorised = true;
            self.admitted.extend(&proposal.newcomers);
        }
        let is_new = |m: &&Member| proposal.newcomers.contains(&m.address);
        let level = |m: &Member| self.matched(m, mirrors) >= proposal.seq;
        let is_seated = |new: &Member| {
            let is_same = |old: &Member| {
                old.address == new.address && old.node.is_none() == new.node.is_none()
            };
            manifest.members.iter().any(is_same)
        };
        let ready = proposal.authorised && target.iter().filter(is_new).all(level);
        if ready && target.len() == manifest.members.len() && target.iter().all(is_seated) {
            self.membership.note_change(mirrors.peers.clock.now());
            return Some(Manifest { change: None, ..manifest.clone() });
        }
        proposal.is_ready |= ready && has_majority(target, level);
        let troubled = |m: &Member| match is_new(&m) {
            true if placement::is_unfit(mirrors, m.address, self.ballot.term) => true,
            new => (proposal.authorised || !new) && self.is_lost(m, mirrors),
        };
        let now = mirrors.peers.clock.now();
        let since = target.iter().any(troubled).then(|| proposal.troubled_since.unwrap_or(now));
        if target.iter().any(|member| mirrors.is_gone(member))
            || since.is_some_and(|since| mirrors.peers.clock.reached(since + NEWCOMER_PATIENCE))
        {
            tracing::warn!("a change of mirrors was called off");
            self.admitted.retain(|address| !proposal.newcomers.contains(address));
            return Some(Manifest { change: None, ..manifest.clone() });
        }
        self.membership.proposal = Some(Proposal { troubled_since: since, ..proposal });
        None
    }

    /// Keeps the addresses of the lab's own mirrors on each of the relay's, whose disks may all have
    /// been replaced by the time that an old copy of the worker asks them. Entry `seq` is `manifest`.
    pub(super) fn redirect(&mut self, manifest: &Manifest, seq: u64, mirrors: &mut Mirrors) {
        if manifest.members.iter().all(|member| member.node.is_some()) {
            return;
        }
        let members = Vec::from_iter(manifest.members.iter().map(|member| member.address));
        let Mirrors { directory, peers, dead, .. } = mirrors;
        self.membership.redirect.take_if(|old| old.members != members);
        if self.membership.redirect.is_none() {
            let at = (self.term(), seq);
            self.membership.redirect = Some(Redirect::new(&peers.identity, members, at));
        }
        let Some(to) = &self.membership.redirect else { return };
        let listed = directory.nodes().iter().filter_map(|node| node.mirror.as_ref());
        // A mirror has one request at a time, and a former member's is its retirement.
        for mirror in listed.filter(|it| !manifest.names(it.address) && !dead.contains(&it.address))
        {
            peers.watch(mirror);
            let is_due = |state: &MirrorState| {
                !self.claims_rival(state)
                    && state.redirect.as_ref().is_none_or(|old| old.at < to.at)
            };
            if peers.state(mirror.address).is_some_and(is_due) {
                peers.request(mirror, ToMirror::Redirect(to.clone()));
            }
        }
    }

    /// Lets former members drop their data once the members have all of it, and forgets those that have.
    fn retire<D: Disk>(
        &mut self,
        manifest: &Manifest,
        log: &Log<D>,
        mirrors: &mut Mirrors,
    ) -> Option<Manifest> {
        let has_results = |m: &Member| {
            manifest.members.len() >= REPLICATION_FACTOR
                || mirrors.peers.state(m.address).is_some_and(|state| state.lacks_from.is_none())
        };
        let level = |m: &Member| self.matched(m, mirrors) >= log.manifest_seq() && has_results(m);
        // Every member must know the present set, so that an old disk finds it through any of them.
        if manifest.former.is_empty()
            || !results_are_copied(manifest, mirrors)
            || !manifest.members.iter().all(level)
            || log.synced() < log.manifest_seq()
        {
            return None;
        }
        let successors: Vec<Address> =
            manifest.members.iter().map(|member| member.address).collect();
        let mut former = Vec::new();
        for old in &manifest.former {
            let retired = mirrors.peers.state(old.address).is_some_and(|state| !knows(state));
            // It stays in the list until the worker has decided all that was left on it.
            if (!retired || mirrors.has_left(old)) && !mirrors.is_gone(old) {
                mirrors.peers.request(
                    old,
                    ToMirror::Retire(self.ballot, successors.clone(), log.manifest_seq()),
                );
                former.push(old);
            }
        }
        let fewer = former.len() < manifest.former.len();
        fewer
            .then(|| Manifest { former: former.into_iter().cloned().collect(), ..manifest.clone() })
    }
}

fn results_are_copied(manifest: &Manifest, mirrors: &Mirrors) -> bool {
    manifest.members.iter().all(|member| mirrors.filled.contains(&member.address))
}
