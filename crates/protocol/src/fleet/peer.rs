//! Levels a party's log with a worker's, and hands the coordinator the changes that wait for it.

use super::{Change, Entry, Head, Kind, Loss, Party, Refusal, entry::fitting, history::History};
use crate::{
    Address, Identity, Now, Rng,
    coordinator::{Answer, Call, Line, Question},
    route::{LinkCommand, LinkEvent},
};
use minicbor::{Decode, Encode};
use std::{collections::VecDeque, sync::Arc, time::Duration};

pub(super) const PAGE_BYTES: usize = 128 * 1024;
pub(super) const MAX_CHANGES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Offer {
    /// The asker wants what follows this.
    #[n(0)]
    pub after: Head,
    /// Those that the worker lacks.
    #[n(1)]
    pub entries: Vec<Entry>,
    /// For the coordinator to order.
    #[n(2)]
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Page {
    #[n(0)]
    pub head: Head,
    /// `None` if the worker's log lacks the head that was asked about, or the asker is no member.
    #[n(1)]
    pub entries: Option<Vec<Entry>>,
    /// Of the last change.
    #[n(2)]
    pub refusal: Option<Refusal>,
    /// `None` for a stranger, and `false` for one whose entry has ended.
    #[n(3)]
    pub is_member: Option<bool>,
    /// The worker's clock.
    #[n(4)]
    pub time_ms: u64,
    /// The worker's journal may have lost entries, and no census has made up for that.
    #[n(5)]
    pub loss: Option<Loss>,
}

/// How long to wait for each answer, and how long if the relay says that the worker is off.
#[derive(Clone, Copy, Default)]
pub(super) struct Patience(pub Duration, pub Duration);

/// It goes on asking after its patience has run out, so a worker that comes back is heard at once.
pub(super) struct Peer {
    pub address: Address,
    line: Line,
    talk: Option<Talk>,
    is_absent: bool,
    rng: Rng,
}

#[derive(Default)]
struct Talk {
    began: Now,
    patience: Patience,
    /// `None` once that has passed.
    give_up_at: Option<Duration>,
    after: Head,
    /// How far to go back next, in search of an entry that both have.
    step: u64,
    /// The length of a part that both have.
    shared: Option<u64>,
    /// The length up to which this party has sent its own entries.
    sent: Option<u64>,
    changes: VecDeque<Change>,
    /// How many of them the open call has.
    offered: usize,
    answered: Vec<Change>,
    refusal: Option<(Change, Refusal)>,
}

/// How a talk ended.
pub(super) struct Heard {
    pub began: Now,
    /// Both have the same log.
    pub is_level: bool,
    pub is_member: Option<bool>,
    /// The changes that the worker has seen.
    pub answered: Vec<Change>,
    pub refusal: Option<(Change, Refusal)>,
    pub time_ms: u64,
    pub loss: Option<Loss>,
}

impl Peer {
    pub fn new(identity: Arc<Identity>, address: Address, mut rng: Rng) -> Self {
        let line = Line::new(identity, address, rng.fork());
        Self { address, line, talk: None, is_absent: false, rng }
    }

    pub fn begin(&mut self, history: &History, changes: Vec<Change>, patience: Patience, now: Now) {
        let mut talk = Talk { began: now, patience, changes: changes.into(), ..Talk::default() };
        let offer = talk.ask(history.log().head(), history);
        self.call(talk, offer, now);
    }

    pub fn is_awaited(&self) -> bool {
        self.talk.as_ref().is_some_and(|talk| talk.give_up_at.is_some())
    }

    pub fn handle_link(
        &mut self,
        event: &LinkEvent,
        history: &mut History,
        now: Now,
    ) -> Option<Heard> {
        if *event == LinkEvent::Absent(self.address)
            && let Some(talk) = &mut self.talk
        {
            self.is_absent = true;
            talk.give_up_at = talk.give_up_at.min(Some(now.tick + talk.patience.1));
        }
        let (_, answer) = self.line.handle_link(event)?;
        let (mut talk, Answer::Log(page)) = (self.talk.take()?, answer) else { return None };
        self.is_absent = false;
        let Page { head, is_member, time_ms, loss, .. } = page;
        if let Some(offer) = talk.answer(page, history) {
            self.call(talk, offer, now);
            return None;
        }
        let (Talk { began, answered, refusal, .. }, is_level) =
            (talk, head == history.log().head());
        Some(Heard { began, is_level, is_member, answered, refusal, time_ms, loss })
    }

    pub fn handle_timeout(&mut self, now: Now) {
        self.talk.iter_mut().for_each(|talk| _ = talk.give_up_at.take_if(|at| *at <= now.tick));
    }

    pub fn poll_command(&mut self, now: Now) -> Option<LinkCommand> {
        self.line.poll_command(now.tick)
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.talk.as_ref()?.give_up_at.into_iter().chain(self.line.poll_timeout()).min()
    }

    fn call(&mut self, talk: Talk, offer: Offer, now: Now) {
        let Patience(usual, if_absent) = talk.patience;
        let give_up_at = Some(now.tick + if self.is_absent { if_absent } else { usual });
        self.talk = Some(Talk { give_up_at, ..talk });
        self.line.call(Call {
            number: self.rng.u64(),
            appointment: 0,
            question: Question::Log(offer),
        });
    }
}

impl Talk {
    /// Returns the next call, if there is one.
    fn answer(&mut self, page: Page, history: &mut History) -> Option<Offer> {
        let last = self.offered.checked_sub(1).map(|last| self.changes[last].clone());
        self.refusal = last.zip(page.refusal).or(self.refusal.take());
        let Some(entries) = page.entries else { return self.find_shared(&page, history) };
        self.answered.extend(self.changes.drain(..self.offered));
        let shared = *self.shared.get_or_insert(self.after.length);
        let end = entries.iter().fold(self.after, |head, entry| entry.head_after(head));
        let has_more = !entries.is_empty() && end != page.head;
        if history.offer(entries) && has_more {
            Some(self.ask(end, history))
        } else if history.log().head() != page.head {
            let from = if history.log().contains(page.head) { page.head.length } else { shared };
            self.send(from, history)
        } else {
            // Following another branch has made orphans, which go first.
            let is_new =
                |it: &Change| matches!(it, Change::Orphan(_)) && !self.changes.contains(it);
            let orphans = history.pending().into_iter().filter(|it| self.step > 0 && is_new(it));
            self.changes = orphans.chain(self.changes.clone()).collect();
            self.step = 0;
            (!self.changes.is_empty()).then(|| self.ask(end, history))
        }
    }

    fn find_shared(&mut self, page: &Page, history: &History) -> Option<Offer> {
        if self.sent.is_some() || history.log().contains(page.head) {
            return self.send(page.head.length, history);
        } else if page.is_member != Some(true) || self.after.length == 0 {
            return None;
        }
        self.step = self.step * 4 + 8;
        let after = history.log().head_at(self.after.length.saturating_sub(self.step))?;
        Some(self.ask(after, history))
    }

    fn ask(&mut self, after: Head, history: &History) -> Offer {
        let count = if after == history.log().head() { MAX_CHANGES } else { 0 };
        let changes = fitting(self.changes.iter().take(count).cloned(), PAGE_BYTES);
        (self.after, self.offered) = (after, changes.len());
        Offer { after, entries: Vec::new(), changes }
    }

    /// `None` once the worker has been sent everything.
    fn send(&mut self, from: u64, history: &History) -> Option<Offer> {
        let from = self.sent.unwrap_or(from);
        // A worker's own entries leave only in its answers, since those wait for its commit.
        let own = history.state().roster.party(history.membership.party);
        let worker = own.filter(|it| it.kind == Kind::Worker).and_then(Party::address);
        let entries = history.log().after(from).take_while(|it| Some(it.1.orderer()) != worker);
        let entries = fitting(entries.map(|it| it.1.clone()), PAGE_BYTES);
        self.sent = Some(from + entries.len() as u64);
        (self.after, self.offered) = (history.log().head(), 0);
        (!entries.is_empty()).then(|| Offer { after: self.after, entries, changes: Vec::new() })
    }
}
