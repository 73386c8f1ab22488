//! What an errand does next: order, ask a worker, or tell the mirrors.

use super::{Errand, Post, Replica};
use crate::fleet::{
    Change, Kind, Put, Refusal,
    appointment::Rank,
    peer::{Heard, Patience, Peer},
};
use crate::{Address, Now, backoff};
use std::{mem, time::Duration};

const FOR_A_READ: Patience = Patience(Duration::from_secs(5), Duration::ZERO);
/// A coordinator that the relay calls absent may only be dialling again.
const FOR_A_CHANGE: Patience = Patience(Duration::from_secs(10), Duration::from_secs(2));
const FOR_A_PATIENT_READ: Patience = Patience(FOR_A_READ.0, FOR_A_CHANGE.1);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

impl Replica {
    pub(super) fn begin(&mut self, own: Option<Change>, post: Option<Post>, now: Now) {
        own.iter().for_each(|change| self.history.leave(change.clone()));
        self.errand = Errand { is_open: true, own, post, ..Errand::default() };
        self.handle_timeout(now);
    }

    pub(super) fn take_next_step(&mut self, now: Now) {
        self.order_pending(now);
        if let Some(address) = self.next_to_ask() {
            self.ask_worker(address, now);
        } else if let Some(put) = self.next_put(now) {
            let keys = if let Put::Succession(it) = &put { vec![it.from()] } else { Vec::new() };
            let at = now.tick + self.next_pause();
            self.board.ask(Some(put), keys, at);
        } else if self.errand.is_read
            && self.secret.is_some()
            && !self.is_current()
            && !mem::replace(&mut self.errand.wants_uses, true)
        {
            self.ask_mirrors(now.tick);
        } else if self.errand.is_unsure && !self.can_do_without_votes() {
            let at = now.tick + self.next_pause();
            self.ask_mirrors(at);
        } else {
            self.errand.is_open = false;
        }
    }

    /// A coordinator that has been off must first be sure of what was left for it.
    fn can_do_without_votes(&self) -> bool {
        self.errand.is_heard || self.is_orderer() && self.was_sure
    }

    fn next_pause(&mut self) -> Duration {
        self.errand.retries += 1;
        let pause = |retries| backoff(FIRST_PAUSE, retries, LONGEST_PAUSE);
        self.errand.retries.checked_sub(2).map_or(Duration::ZERO, pause)
    }

    pub(super) fn order_pending(&mut self, now: Now) {
        if self.history.is_found() {
            for change in self.history.pending() {
                let refusal = self.history.order(&change, &self.identity, now.wall_ms);
                if self.is_orderer() && self.errand.own == Some(change) {
                    self.refuse(refusal);
                }
            }
        }
        self.settle();
    }

    /// A home goes by the log alone, since nothing there acts on a revocation.
    pub(super) fn settle(&mut self) {
        let entry = self.history.state().roster.party(self.membership().party);
        self.history.settle(entry.is_some_and(|entry| entry.kind == Kind::Worker));
    }

    pub(super) fn refuse(&mut self, refusal: Option<Refusal>) {
        if let Some(refusal) = refusal.filter(|&it| it != Refusal::Repeated) {
            self.errand.refusal = Some(refusal);
            self.errand.own.iter().for_each(|own| self.history.withdraw(own));
        }
    }

    /// Entries prove themselves, so any worker will do for them. The coordinator comes last, unless
    /// it is silent and a bulletin shows that the log lacks some.
    fn next_to_ask(&self) -> Option<Address> {
        let (state, is_found) = (self.history.state(), self.history.is_found());
        let hints = self
            .later_hosts()
            .map(|(_, host)| host)
            .chain(self.membership().host.filter(|_| !is_found));
        let is_newcomer = |id| {
            state
                .roster
                .party(id)
                .is_some_and(|it| it.kind == Kind::Worker && it.address().is_none())
        };
        let newcomers = self.users.iter().filter(|it| is_newcomer(*it.0)).map(|it| *it.1);
        let is_new =
            |it: &Address| *it != self.identity.address() && !self.errand.asked.contains(it);
        let is_behind = self.errand.is_read && !self.errand.is_heard && !self.beyond.is_empty();
        let others = state.roster.present(Kind::Worker).filter(|_| is_behind).map(|it| it.1);
        hints.chain(newcomers).chain(state.host).chain(others).find(is_new)
    }

    /// Those of the appointments that the bulletins tell of, and the log lacks.
    fn later_hosts(&self) -> impl Iterator<Item = (Rank, Address)> {
        let (state, is_found) = (self.history.state(), self.history.is_found());
        let summaries = self.bulletins().filter_map(|(_, contents)| contents.summary);
        let later = summaries
            .filter(move |it| !is_found || (it.rank, true) > (state.rank, state.host.is_some()));
        later.filter_map(|it| Some((it.rank, it.host?)))
    }

    fn ask_worker(&mut self, address: Address, now: Now) {
        self.errand.asked.insert(address);
        self.peer.take_if(|peer| peer.address != address);
        let new = || Peer::new(self.identity.clone(), address, self.rng.fork());
        let (peer, own) = (self.peer.get_or_insert_with(new), self.errand.own.as_ref());
        let mut changes = self.history.pending();
        changes.sort_by_key(|change| Some(change) == own);
        // Any number of newcomers and other workers may be off.
        let host = self.history.state().host;
        let is_one_of_many = host != Some(address)
            && (self.users.values().any(|&it| it == address)
                || host.is_some_and(|host| self.errand.asked.contains(&host))
                    && !self.beyond.is_empty());
        let patience = match own {
            Some(_) => FOR_A_CHANGE,
            None if self.errand.is_patient && !is_one_of_many => FOR_A_PATIENT_READ,
            None => FOR_A_READ,
        };
        peer.begin(&self.history, changes, patience, now);
    }

    pub(super) fn handle_heard(&mut self, peer: Address, heard: Heard, now: Now) {
        let Heard { began, is_level, is_member, answered, refusal, time_ms, loss } = heard;
        let (own, host) = (self.errand.own.as_ref(), self.history.state().host);
        self.refuse(refusal.filter(|(change, _)| Some(change) == own).map(|(_, why)| why));
        if !self.beyond.is_empty() {
            self.read_bulletins();
        }
        self.order_pending(now);
        let has_joined = self.own_entry().is_some_and(|entry| entry.address().is_some());
        let entry = self.roster().party(self.membership().party);
        let was_member = entry.is_some_and(|it| it.kind == Kind::Worker && it.address().is_some());
        let is_latest = || self.later_hosts().max().is_some_and(|(_, host)| host == peer);
        if is_member == Some(false) && was_member && is_latest() {
            self.later_host = Some(peer);
            return self.history.leave_out();
        }
        match is_member.filter(|_| host == Some(peer) && self.history.is_found()) {
            Some(false) if has_joined => self.history.leave_out(),
            Some(true) if is_level => {
                (self.errand.is_heard, self.heard_loss) = (true, loss);
                // Until then it may lack what its forerunner ordered for them.
                if self.awaited_admins().is_empty() {
                    self.heard = Some(began);
                }
                self.ahead_ms = time_ms.saturating_sub(now.wall_ms);
                self.history.level_ms = time_ms;
                self.history.give_up(&answered);
                self.settle();
            }
            _ => {}
        }
    }
}
