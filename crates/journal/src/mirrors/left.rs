//! Fetches what users have left on the mirrors, and has each mirror drop what is done.
//!
//! Every reply says whether the mirror has anything, so a worker with nothing left sends nothing.

use super::{Mirrors, Reply, has_gone_back, has_majority};
use crate::manifest::{LeftDoubt, Manifest, Member};
use sealrun_protocol::{
    Address, Hash, codec,
    left::{Item, MAX_ITEMS, Mark},
    mirror::{Answer, Ballot, ToMirror},
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Left {
    trays: BTreeMap<Address, Tray>,
    /// Fetched, and not yet taken by the caller. No more is fetched meanwhile.
    pub inbox: Vec<Item>,
    /// The log may lack a cancel that has been fetched.
    pub is_unrecorded: bool,
    /// Otherwise it has them all by this entry.
    pub recorded_through: u64,
}

/// What is known of one mirror's items.
#[derive(Default)]
struct Tray {
    read: Option<Mark>,
    held: BTreeSet<Hash>,
    done: BTreeSet<Hash>,
}

impl Left {
    pub fn handle_reply(&mut self, reply: &Reply) {
        let Answer::Left(mark, dropped) = &reply.body.answer else { return };
        let Ok(items) = codec::decode::<Vec<Item>>(&reply.data) else { return };
        let tray = self.trays.entry(reply.from).or_default();
        tray.read = tray.read.filter(|read| read.covers(*mark)).or(Some(*mark));
        dropped.iter().for_each(|id| _ = tray.done.remove(id));
        tray.held.extend(items.iter().map(Item::id));
        self.is_unrecorded |= !items.is_empty();
        self.inbox.extend(items);
    }

    pub fn finish(&mut self, item: Hash) {
        for tray in self.trays.values_mut() {
            tray.done.extend(tray.held.take(&item));
        }
    }
}

impl Mirrors {
    pub fn fetch_left(&mut self, manifest: &Manifest, ballot: Ballot) {
        for mirror in manifest.active().chain(&manifest.former) {
            if !self.has_left(mirror) {
                self.left.trays.remove(&mirror.address);
                continue;
            }
            let is_unread = self.is_unread(mirror);
            let Tray { read, done, .. } = self.left.trays.entry(mirror.address).or_default();
            if self.left.inbox.is_empty() && (is_unread || !done.is_empty()) {
                let done = done.iter().take(MAX_ITEMS).copied().collect();
                self.peers.request(mirror, ToMirror::Left(ballot, *read, done));
            }
        }
    }

    /// Whether all that any majority was given has been fetched, as of the mirrors' last replies.
    /// A mirror that lacks the committed `entry` cannot outvote one that has shown an item since.
    pub fn has_read_left(&self, manifest: &Manifest, entry: u64) -> bool {
        let now = self.peers.clock.now();
        let is_read = |mirror: &Member| {
            self.peers.is_reachable(mirror.address, now)
                && self.peers.state(mirror.address).map_or(0, |it| it.last.seq) >= entry
                && !self.is_lost(mirror)
                && !self.is_unread(mirror)
        };
        let set = &manifest.members;
        if self.unread(manifest).next().is_some()
            && self.left_doubt(manifest) == Some(LeftDoubt::Restored)
        {
            return false;
        }
        let is_read_on_most =
            || !set.iter().any(|mirror| self.is_unread(mirror)) || has_majority(set, is_read);
        is_read_on_most() && manifest.satisfies_pins(self, is_read)
    }

    /// Why a majority may lack a cancel that was confirmed. Bringing a mirror's log level gives it
    /// back no item, so the log keeps this until every member has been read.
    pub fn left_doubt(&self, manifest: &Manifest) -> Option<LeftDoubt> {
        let members = manifest.members.iter().filter(|it| !self.is_lost(it));
        let doubts = members.filter_map(|it| match self.peers.state(it.address)? {
            state if has_gone_back(state) => Some(LeftDoubt::Restored),
            state if state.is_vouched.is_some() => None,
            state => state.restored.map(|_| LeftDoubt::Rebooted),
        });
        doubts.max().max(manifest.left_doubt)
    }

    pub fn unread<'a>(&self, manifest: &'a Manifest) -> impl Iterator<Item = &'a Member> {
        manifest.members.iter().filter(|it| self.is_unread(it) && !self.is_lost(it))
    }

    /// A new member has none of the left cancels, so a later majority might miss one. A set that
    /// cannot commit must not wait, since nothing is recorded until it has changed.
    pub fn awaits_left(&self, manifest: &Manifest) -> bool {
        (self.left.is_unrecorded || !self.has_read_left(manifest, 0))
            && has_majority(&manifest.members, |mirror| !self.is_lost(mirror))
    }

    /// By its last word.
    pub fn has_left(&self, mirror: &Member) -> bool {
        self.newest_left(mirror).is_some()
    }

    /// A silent mirror's last word may be of items that have been decided since.
    pub fn has_undecided(&self, mirror: &Member) -> bool {
        let is_held = self.left.trays.get(&mirror.address).is_some_and(|it| !it.held.is_empty());
        self.has_left(mirror)
            && (is_held || self.is_unread(mirror) || !self.peers.is_silent(mirror.address))
    }

    pub fn is_unread(&self, mirror: &Member) -> bool {
        let read = || self.left.trays.get(&mirror.address)?.read;
        self.newest_left(mirror).is_some_and(|newest| !read().is_some_and(|it| it.covers(newest)))
    }

    fn newest_left(&self, mirror: &Member) -> Option<Mark> {
        self.peers.state(mirror.address)?.left.filter(|_| !self.is_gone(mirror))
    }
}
