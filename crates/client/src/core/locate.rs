//! Finds a worker's mirrors while it cannot name them itself.
//!
//! The saved card may be missing or old. So its mirrors and all that the relay lists are asked for
//! the members, and then any that those name. One that names itself is saved.

use super::{Core, Record, peer::Peer};
use sealrun_protocol::{
    Address, Envelope, Hash, Now,
    mailbox::Message,
    route::{Datagram, LinkCommand, MirrorInfo, Route},
};
use std::{collections::BTreeSet, time::Duration};

/// Members seldom change, and a sheet may search many times.
const REST: Duration = Duration::from_secs(10);
const MAX_ASKED: usize = 128;

/// The latest attempt, whose answers count even if they come after its end.
#[derive(Default)]
pub(super) struct Locator {
    nonce: u64,
    asked: BTreeSet<Address>,
    awaited: BTreeSet<Address>,
    awaits_list: bool,
    /// What the members keep that this user has left.
    items: BTreeSet<Hash>,
    /// How far each member's clock is ahead of this machine's.
    leads_ms: Vec<i64>,
    /// `None` once the attempt has ended.
    pub give_up_at: Option<Duration>,
    rest_until: Duration,
}

impl Core {
    /// Adds the worker's present members to [`super::Book::mirrors_of`], unless they were just found.
    pub fn locate_mirrors(&mut self, worker: Address, now: Now) {
        let is_due = |it: &Locator| it.give_up_at.is_none() && it.rest_until <= now.tick;
        if !self.activate(worker).is_some_and(|peer| is_due(&peer.locator)) {
            return;
        }
        let Some(peer) = self.peers.get_mut(&worker) else { return };
        let (nonce, give_up_at) = (self.rng.u64(), Some(now.tick + peer.mailbox.patience()));
        peer.locator = Locator { nonce, awaits_list: true, give_up_at, ..Locator::default() };
        self.commands.push_back(LinkCommand::ListMirrors);
        self.ask_for_members(worker, self.book.mirrors_of(worker), now);
    }

    /// Asks even if the members were just found.
    pub(super) fn locate_mirrors_afresh(&mut self, worker: Address, now: Now) {
        self.peers.entry(worker).and_modify(|peer| peer.locator.rest_until = now.tick);
        self.locate_mirrors(worker, now);
    }

    pub fn is_locating(&self, worker: Address) -> bool {
        self.peers.get(&worker).is_some_and(|peer| peer.locator.give_up_at.is_some())
    }

    /// The items of this user that any member kept, when last located.
    pub fn left_items(&self, worker: Address) -> Vec<Hash> {
        self.peers.get(&worker).into_iter().flat_map(|it| &it.locator.items).copied().collect()
    }

    /// Whether somebody who was asked for the members has neither answered nor is known to be away.
    pub fn awaits_members(&self, worker: Address) -> bool {
        self.peers
            .get(&worker)
            .is_some_and(|it| it.locator.awaits_list || !it.locator.awaited.is_empty())
    }

    pub(super) fn locate_on_listed(&mut self, list: &[MirrorInfo], now: Now) {
        let up = list.iter().filter(|it| it.up).filter_map(|it| Some(it.keys.as_ref()?.address()));
        let up = Vec::from_iter(up);
        for worker in self.locators(|it| std::mem::take(&mut it.awaits_list)) {
            self.ask_for_members(worker, up.clone(), now);
        }
    }

    /// Nobody serves this mirror's address just now.
    pub(super) fn locate_without(&mut self, mirror: Address, now: Now) {
        for worker in self.locators(|it| it.awaited.remove(&mirror)) {
            self.advance_locating(worker, now);
        }
    }

    pub(super) fn handle_located(
        &mut self,
        (worker, nonce): (Address, u64),
        (mirror, items, clock_ms): (Address, Vec<Hash>, Option<u64>),
        (members, knows_rows): (Vec<Address>, bool),
        now: Now,
    ) -> Option<()> {
        let Peer { locator, .. } = self.peers.get_mut(&worker)?;
        (locator.nonce == nonce && locator.awaited.remove(&mirror)).then_some(())?;
        if members.contains(&mirror) {
            locator.items.extend(items);
            locator.rest_until = now.tick + REST;
            locator.leads_ms.extend(clock_ms.map(|ms| ms.wrapping_sub(now.wall_ms) as i64));
            let clocks = (locator.leads_ms.clone(), members.len());
            self.note_clocks(worker, clocks, now);
            let pinned = self.book.worker_mut(worker)?;
            pinned.has_learnt_rows |= knows_rows;
            pinned.lacks_clocks |= clock_ms.is_none();
            if !self.book.mirrors_of(worker).contains(&mirror) {
                self.save(Record::Listed(worker, vec![mirror]));
            }
            self.search_also(worker, mirror, now);
        }
        self.ask_for_members(worker, members, now);
        Some(())
    }

    /// Ends the attempt once all have answered, or its time is over.
    pub(super) fn advance_locating(&mut self, worker: Address, now: Now) {
        let Some(Peer { locator, .. }) = self.peers.get_mut(&worker) else { return };
        let is_answered = locator.awaited.is_empty() && !locator.awaits_list;
        if locator.give_up_at.take_if(|at| is_answered || *at <= now.tick).is_some() {
            self.searches_ended += 1;
            self.end_waiting_search(worker, now);
        }
    }

    fn ask_for_members(&mut self, worker: Address, mirrors: Vec<Address>, now: Now) {
        let Some(Peer { locator, mailbox, .. }) = self.peers.get_mut(&worker) else { return };
        let user = Some(self.identity.address());
        let head = Envelope::Mailbox(Message::Locate(worker, locator.nonce, user)).encode();
        for mirror in mirrors {
            if locator.asked.len() < MAX_ASKED && locator.asked.insert(mirror) {
                locator.awaited.insert(mirror);
                locator.give_up_at = Some(now.tick + mailbox.patience());
                let datagram = Datagram::new(Route::control(mirror), head.clone());
                self.commands.push_back(LinkCommand::Send(datagram));
            }
        }
        self.advance_locating(worker, now);
    }

    fn locators(&mut self, mut pick: impl FnMut(&mut Locator) -> bool) -> Vec<Address> {
        let peers = self.peers.iter_mut();
        peers.filter_map(|(worker, peer)| pick(&mut peer.locator).then_some(*worker)).collect()
    }
}
