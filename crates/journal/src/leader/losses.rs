//! Going on when a majority of the members is lost, as after a relay was rebuilt.

use super::Leader;
use crate::{
    Gap,
    log::Log,
    manifest::{Manifest, Member},
    mirrors::{Mirrors, has_majority, is_past, meets_every_majority},
};
use sealrun_storage::Disk;
use std::{mem, time::Duration};

/// How long a silent survivor is waited for.
const SURVIVOR_PATIENCE: Duration = Duration::from_secs(10);
/// The same for a listed mirror that is no member.
const SEARCH_PATIENCE: Duration = Duration::from_secs(1);

/// A time in which lost members make a majority impossible.
pub(super) struct Loss {
    since: Duration,
    /// The last call before it was last shown. `None` while a new link has yet to show it.
    call: Option<u64>,
    /// Every listed mirror has had its chance to show that another copy has taken over.
    searched: bool,
    paused: bool,
}

impl Leader {
    /// Call it on every pass, before anything is counted.
    pub fn review_losses(&mut self, manifest: &Manifest, mirrors: &mut Mirrors) {
        let Mirrors { pauses, peers, .. } = mirrors;
        let follows = |m: &Member| peers.state(m.address).is_some_and(|s| self.held_in(s) > 0);
        pauses.note_followers(manifest, peers, follows);
        if has_majority(&manifest.members, |m| !self.is_lost(m, mirrors)) {
            // A change of node hides a loss for a moment. Only a majority that answers ends it.
            let answers = |m: &Member| {
                !self.is_lost(m, mirrors)
                    && mirrors.peers.is_reachable(m.address, mirrors.peers.clock.now())
            };
            let since = self.loss.as_ref().map(|loss| loss.since);
            let since = since.filter(|_| !has_majority(&manifest.members, answers));
            self.loss =
                since.map(|since| Loss { since, call: None, searched: false, paused: false });
            return;
        }
        let since = self.loss.as_ref().map_or(mirrors.peers.clock.now(), |loss| loss.since);
        let call = self.loss.as_ref().and_then(|loss| loss.call).unwrap_or_else(|| {
            mirrors.peers.retry_silent();
            mirrors.peers.last_call()
        });
        mirrors.peers.probe_if_stale(call);
        mirrors.watch_all();
        let is_cleared = |mirror: &Member| {
            let peer = mirrors.peers.get(mirror.address);
            let fresh =
                peer.filter(|peer| peer.answered > call).and_then(|peer| peer.state.as_ref());
            fresh.is_some_and(|it| !self.claims_rival(it) && !is_past(it, manifest.set_id()))
                || mirrors.peers.is_silent(mirror.address)
                    && mirrors.peers.clock.reached(since + SEARCH_PATIENCE)
                || mirrors.dead.contains(&mirror.address)
        };
        let searched = mirrors.directory.all().all(is_cleared);
        let paused = mirrors.pauses.has_paused(&mirrors.peers);
        self.loss = Some(Loss { since, call: Some(call), searched, paused });
    }

    /// Another copy may have run on members that have all forgotten it. Each loss is noted once.
    pub(super) fn review_memory(&mut self, manifest: &Manifest, mirrors: &Mirrors) {
        // An owner who tells this copy to go on without a mirror has answered for that one.
        let remembers = |m: &Member| {
            mirrors.dead.contains(&m.address)
                || !self.is_lost(m, mirrors) && !self.is_restored(m, mirrors)
        };
        if meets_every_majority(&manifest.members, remembers) {
            self.has_noted_gap &= self.loss.is_some();
        } else {
            self.is_gap_due |= !mem::replace(&mut self.has_noted_gap, true);
        }
    }

    pub(super) fn note_gap<D: Disk>(&mut self, has_committed: bool, log: &mut Log<D>) {
        let Some(manifest) = log.manifest().cloned() else { return };
        // The mirrors may have moved the log by themselves. Nothing commits until that is known,
        // not even while a new link hides the loss, unless the members are back.
        let is_open = |loss: &Loss| !loss.searched && (loss.call.is_some() || !has_committed);
        if self.loss.as_ref().is_some_and(is_open) {
            return;
        }
        if mem::take(&mut self.is_gap_due) && manifest.is_gap_grave.is_none() {
            let mut next = Manifest::clone(&manifest);
            next.note_grave_gap(Gap::Foreign);
            log.append_manifest(self.term(), next);
        }
    }

    /// Whether a majority is lost, and only the host or the owner can end the wait for the rest.
    pub fn waits_for_owner(&self) -> bool {
        self.loss.as_ref().is_some_and(|loss| loss.paused)
    }

    /// Those who must all agree in place of a majority, once every mirror has been asked.
    pub(super) fn survivors<'a>(
        &self,
        set: &'a [Member],
        mirrors: &Mirrors,
    ) -> Option<Vec<&'a Member>> {
        let loss = self.loss.as_ref().filter(|loss| loss.searched)?;
        // Another copy could then start on the survivors' word, and keep the epoch.
        let needs_all = loss.paused || meets_every_majority(set, |m| !self.is_lost(m, mirrors));
        let is_given_up = |member: &Member| {
            let peer = mirrors.peers.get(member.address).filter(|peer| peer.is_silent());
            let silent_since = peer.and_then(|peer| peer.silent_since).filter(|_| !needs_all);
            silent_since.is_some_and(|since| {
                mirrors.peers.clock.reached(since.max(loss.since) + SURVIVOR_PATIENCE)
            })
        };
        Some(set.iter().filter(|m| !self.is_lost(m, mirrors) && !is_given_up(m)).collect())
    }
}
