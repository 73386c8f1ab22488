//! Whether this process has stood still since a majority last answered it.
//!
//! Another copy may have run in its place meanwhile, so it must not go on without a silent member.

use super::{Peers, has_majority};
use crate::manifest::{Manifest, Member};
use sealrun_protocol::Now;
use std::time::Duration;

/// How often a leader checks its clocks.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time between two checks that is a pause, and not a busy machine.
const PAUSE: Duration = Duration::from_secs(5);
/// How far the clocks of two mirrors may differ.
const MIRROR_SKEW_MS: i128 = 30_000;

pub(crate) struct Pauses {
    checked_at: Now,
    /// The last call before the latest pause, until a majority has answered a later one.
    paused_after: Option<u64>,
    /// The most that a member's clock was ahead of the tick when a majority last answered.
    members_ahead_ms: Option<i128>,
    noted_at: Duration,
}

impl Pauses {
    /// A process that has never reached a majority counts as paused.
    pub fn new(now: Now) -> Self {
        Self { checked_at: now, paused_after: Some(0), members_ahead_ms: None, noted_at: now.tick }
    }

    /// A stopped process sees the tick jump. A suspended machine sees only the wall clock jump.
    pub fn check(&mut self, now: Now, peers: &mut Peers) {
        let before = std::mem::replace(&mut self.checked_at, now);
        let on_wall = Duration::from_millis(now.wall_ms.saturating_sub(before.wall_ms));
        if now.tick.saturating_sub(before.tick).max(on_wall) >= PAUSE {
            self.paused_after = Some(peers.last_call());
            peers.probe_all();
        }
    }

    pub fn next_check(&self) -> Duration {
        self.checked_at.tick + CHECK_INTERVAL
    }

    /// Ends a pause if a majority `follows`. Replies that waited in a socket through it do not count.
    pub fn note_followers(
        &mut self,
        manifest: &Manifest,
        peers: &Peers,
        follows: impl Fn(&Member) -> bool,
    ) {
        if self.paused_after.is_none() && self.checked_at.tick < self.noted_at + CHECK_INTERVAL {
            return;
        }
        self.noted_at = self.checked_at.tick;
        let is_fresh = |m: &Member| {
            peers.get(m.address).is_some_and(|peer| Some(peer.answered) > self.paused_after)
        };
        let counts = |m: &Member| peers.is_answering(m.address) && is_fresh(m) && follows(m);
        if has_majority(&manifest.members, counts) {
            let members = manifest.active().filter(|member| counts(member));
            self.members_ahead_ms = members.filter_map(|m| peers.get(m.address)?.ahead_ms).max();
            self.paused_after = None;
        }
    }

    /// A machine that is restored with its memory may see neither of its clocks jump, but the
    /// mirrors' clocks have moved on.
    pub fn has_paused(&self, peers: &Peers) -> bool {
        let answering = peers
            .states()
            .filter(|&(address, _)| peers.is_reachable(address, self.checked_at.tick));
        let ahead = answering.filter_map(|(address, _)| peers.get(address)?.ahead_ms).min();
        let missed_ms = ahead.zip(self.members_ahead_ms).map_or(0, |(now, before)| now - before);
        self.paused_after.is_some() || missed_ms > MIRROR_SKEW_MS
    }
}
