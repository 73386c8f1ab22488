//! Finds the workers whose data could not bear the loss of one more disk, whether they run or not.
//!
//! Each of a relay's mirrors judges the journals that it holds, by asking their other members. It
//! also polls every other mirror for that one's count, so a new disk knows what it does not hold.
//! A count names its *view*, which is every mirror's address and run, and is believed only under the
//! same view. So nothing that was found before a restart or a new disk counts after it.
//!
//! A journal that is found whole costs no more messages until its members or the view change.

mod journal;
mod peer;
mod report;
#[cfg(test)]
mod tests;
mod wire;

pub use report::{Reading, Report, Short, Shortage};

pub(crate) use journal::{Handovers, Members};

use crate::MIB;
use journal::Journal;
use peer::{List, Peer};
use sealrun_protocol::{
    Address, Envelope, Hash, Rng, codec,
    handover::SetId,
    policy::Version,
    route::{Datagram, MirrorInfo, Route},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use wire::{Finding, Message, PAGE, Poll, Reply};

/// Its mirror [reviews](Self::begin_review) the store again and again, and tells it of each worker.
pub(crate) struct Census {
    own: Address,
    run: u64,
    /// Empty unless the relay lists this mirror, which it does not a lab's own.
    nodes: Vec<MirrorInfo>,
    peers: BTreeMap<Address, Peer>,
    journals: BTreeMap<Address, Journal>,
    short_of_results: BTreeSet<Address>,
    short: List,
    institutes: BTreeMap<Address, String>,
    /// Mirrors that have shown an earlier chain, each with the worker.
    behind: BTreeSet<(Address, Address)>,
    review: Review,
    rng: Rng,
}

/// How far the store has been reviewed under the present view.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Review {
    Due,
    Begun,
    Done,
}

/// What the store has of one worker's journal.
pub(crate) enum Held {
    /// `members` is given whenever the policy may have changed.
    Journal {
        members: Option<Members>,
        end: Version,
        last_withheld: Option<u64>,
        bytes: u64,
        is_restored: bool,
        handovers: Handovers,
    },
    /// It has moved. A member that was away may have no other mirror to learn that from.
    Moved(Members, Option<SetId>),
    /// It was never here.
    Nothing,
    /// It has gone without its worker's word.
    Dropped,
}

impl Census {
    pub fn new(own: Address, mut rng: Rng) -> Self {
        let (nodes, peers, journals, short_of_results, short, institutes, behind) =
            Default::default();
        let (run, review) = (rng.u64(), Review::Due);
        Self {
            own,
            run,
            nodes,
            peers,
            journals,
            short_of_results,
            short,
            institutes,
            behind,
            review,
            rng,
        }
    }

    pub fn is_listed(&self) -> bool {
        !self.nodes.is_empty()
    }

    pub fn set_institutes(&mut self, institutes: BTreeMap<Address, String>) {
        self.institutes = institutes;
    }

    pub fn handle_mirrors(&mut self, list: &[MirrorInfo]) {
        let is_listed = list.iter().any(|node| address_of(node) == Some(self.own));
        let list = if is_listed { list } else { &[] };
        // A disk that fills voids no count.
        let nodes = Vec::from_iter(list.iter().map(MirrorInfo::without_space));
        if self.nodes != nodes {
            self.nodes = nodes;
            let others = list.iter().filter_map(address_of).filter(|&it| it != self.own);
            self.peers = others.map(|mirror| (mirror, Peer::default())).collect();
            self.check_again();
        }
    }

    pub fn needs_review(&self) -> bool {
        self.review == Review::Due
    }

    /// Pass every worker to [`Self::handle_worker`] next, in as many steps as needed.
    pub fn begin_review(&mut self) {
        if self.review == Review::Due {
            self.review = Review::Begun;
        }
    }

    pub fn end_review(&mut self) {
        if self.review == Review::Begun {
            self.review = Review::Done;
        }
    }

    pub fn handle_worker(&mut self, worker: Address, held: Held, is_short_of_results: bool) {
        match held {
            Held::Journal { members, end, last_withheld, bytes, is_restored, handovers } => {
                let journal = self.journals.entry(worker).or_default();
                members.into_iter().for_each(|members| journal.set_members(members));
                journal.set_handovers(handovers);
                journal.set_state(end, last_withheld, is_restored);
                journal.bytes = bytes;
            }
            Held::Moved(to, set) => {
                let journal = self.journals.entry(worker).or_default();
                journal.set_members(to);
                journal.set_handovers(Handovers { set, ..Handovers::default() });
            }
            Held::Nothing => drop(self.journals.remove(&worker)),
            Held::Dropped => {
                if self.journals.remove(&worker).is_some() {
                    self.run = self.rng.u64();
                }
            }
        }
        match is_short_of_results {
            true => self.short_of_results.insert(worker),
            false => self.short_of_results.remove(&worker),
        };
        self.judge(worker);
    }

    /// Takes the data of an [`Envelope::Census`]. Returns the datagram to send in answer, and
    /// whether a probe of the disk must pass first.
    pub fn handle_message(&mut self, data: &[u8]) -> Option<(Datagram, bool)> {
        match codec::decode(data).ok()? {
            Message::Poll(poll) => self.peers.contains_key(&poll.asker).then(|| {
                let reply = Message::Reply(self.answer(&poll));
                (datagram(poll.asker, &reply), poll.needs_probe == Some(true))
            }),
            Message::Reply(reply) => {
                self.handle_reply(reply);
                None
            }
        }
    }

    pub fn poll_datagram(&mut self, now: Duration) -> Option<Datagram> {
        let (&mirror, peer) = self.peers.iter_mut().find(|(_, peer)| peer.due_at <= now)?;
        let short = self.short.workers();
        let in_turn = short.range(peer.ask_from..).chain(short.range(..peer.ask_from));
        let mut open = in_turn.filter_map(|(worker, short)| {
            let journal = self.journals.get(worker)?;
            journal.awaits(mirror, short.shortage).then(|| (*worker, journal.known()))
        });
        // One that has yet to answer may be down for months.
        let questions = open.by_ref().take(peer.run.map_or(0, |_| PAGE)).collect();
        peer.ask_from = open.next().map(|(worker, _)| worker).unwrap_or_default();
        let poll = peer.poll((self.own, self.rng.u64()), questions, now);
        Some(datagram(mirror, &Message::Poll(poll)))
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.peers.values().map(|peer| peer.due_at).min()
    }

    /// See [`crate::Mirror::recount`].
    pub fn recount(&mut self, since: Duration) -> bool {
        self.peers.values_mut().filter(|peer| peer.counted_at() < since).for_each(Peer::hasten);
        self.counted_at() >= since
    }

    /// A mirror that is to be sent this worker's chain.
    pub fn poll_behind(&mut self) -> Option<(Address, Address)> {
        self.behind.pop_first()
    }

    /// Whether every member has answered, and too few have the whole journal.
    pub fn is_uneven(&self, worker: Address) -> bool {
        self.short.workers().get(&worker).is_some_and(|it| it.shortage == Shortage::Journal)
            && self.journals.get(&worker).is_some_and(|it| it.has_heard_every_member(self.own))
    }

    pub fn institute_of(&self, worker: Address) -> Option<String> {
        self.institutes.get(&worker).cloned()
    }

    /// The size of the worker's journal, if another mirror says that this needs a new member.
    pub fn repair_bytes(&self, worker: Address) -> Option<u64> {
        let listed = self.peers.values().filter_map(|peer| peer.short.workers().get(&worker));
        let lacks_a_member =
            |it: &&Short| matches!(it.shortage, Shortage::LostMirror | Shortage::FewMirrors);
        listed.filter(lacks_a_member).map(|it| it.journal_mib.saturating_mul(MIB)).max()
    }

    /// `with_left_items` are the workers for which users have left something here.
    pub fn report(&self, with_left_items: &[Address], now: Duration) -> Report {
        let view = self.view();
        let has_counted = |node: &MirrorInfo| match address_of(node) {
            Some(mirror) if mirror == self.own => self.review == Review::Done,
            Some(mirror) => self.peers[&mirror].has_counted(view, now),
            None => false,
        };
        let uncounted = self.nodes.iter().filter(|node| !has_counted(node));
        let is_draining = |node: &MirrorInfo| node.draining && address_of(node) == Some(self.own);
        let others = if self.nodes.iter().any(is_draining) {
            let held = self.journals.iter().filter(|(_, journal)| journal.may_rely_on(self.own));
            let held = held.map(|(worker, _)| worker).chain(with_left_items);
            Vec::from_iter(held.map(|&it| (it, self.name(it, Shortage::Undrained))))
        } else {
            self.peers.values().flat_map(|peer| peer.short.workers().clone()).collect()
        };
        let mut short = self.short.workers().clone();
        for (worker, other) in others {
            // A node that crashed just after a worker's first login has not saved its institute.
            let known = short.entry(worker).or_insert_with(|| other.clone());
            known.institute = known.institute.take().or(other.institute);
        }
        let uncounted = uncounted.map(|node| node.node.clone()).collect();
        Report {
            nodes: self.nodes.clone(),
            uncounted,
            short,
            counted_at: self.counted_at(),
            ..Report::default()
        }
    }

    fn counted_at(&self) -> Duration {
        self.peers.values().map(Peer::counted_at).min().unwrap_or_default()
    }

    fn answer(&mut self, poll: &Poll) -> Reply {
        let find = |&(worker, known): &(Address, _)| {
            let journal = self.journals.get(&worker);
            let finding = journal.map_or(Finding::Nothing, |it| it.finding_for(poll.asker, known));
            self.behind.extend((finding == Finding::HandedOver).then_some((poll.asker, worker)));
            finding
        };
        // Until then it could deny a journal that it has only not read yet.
        let is_reviewed = self.review == Review::Done;
        let questions = poll.questions.iter().take(if is_reviewed { PAGE } else { 0 });
        Reply {
            nonce: poll.nonce,
            run: self.run,
            findings: questions.map(find).collect(),
            view: is_reviewed.then(|| self.view()),
            short: self.short.workers().len() as u64,
            page: (poll.known != self.short.digest()).then(|| self.short.page(poll.from, PAGE)),
        }
    }

    fn handle_reply(&mut self, mut reply: Reply) {
        let asked = self.peers.iter_mut().find_map(|(&mirror, peer)| {
            Some((mirror, peer.take_reply(&mut reply)?, peer.run.replace(reply.run)))
        });
        let Some((mirror, workers, last_run)) = asked else { return };
        if last_run != Some(reply.run) {
            self.check_again();
        }
        for (worker, finding) in workers.into_iter().zip(reply.findings) {
            self.journals.entry(worker).and_modify(|journal| journal.note(mirror, finding));
            self.judge(worker);
        }
    }

    fn check_again(&mut self) {
        self.journals.values_mut().for_each(Journal::check_again);
        self.review = Review::Due;
    }

    fn judge(&mut self, worker: Address) {
        let is_listed = |mirror: &Address| self.peers.contains_key(mirror);
        let shortage = self.journals.get(&worker).and_then(|it| it.shortage(self.own, is_listed));
        let shortage = shortage.or(self.short_of_results.get(&worker).map(|_| Shortage::Results));
        self.short.set(worker, shortage.map(|shortage| self.name(worker, shortage)));
    }

    fn name(&self, worker: Address, shortage: Shortage) -> Short {
        let needs_worker = self.journals.get(&worker).is_some_and(|it| it.known().0.is_none());
        let journal_mib = self.journals.get(&worker).map_or(0, |it| it.bytes.div_ceil(MIB));
        Short { shortage, institute: self.institute_of(worker), journal_mib, needs_worker }
    }

    fn view(&self) -> Hash {
        let runs = self.peers.iter().map(|(&mirror, peer)| (mirror, peer.run));
        Hash::of(&codec::encode(&BTreeMap::from_iter(runs.chain([(self.own, Some(self.run))]))))
    }
}

fn address_of(node: &MirrorInfo) -> Option<Address> {
    node.keys.as_ref().map(|keys| keys.address())
}

fn datagram(to: Address, message: &Message) -> Datagram {
    let to = vec![(Route::control(to), Envelope::Census.encode())];
    Datagram { to, data: codec::encode(message).into() }
}
