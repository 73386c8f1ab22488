//! All that this process has heard of mirrors, whatever its role.

mod directory;
mod left;
mod pauses;
mod peer;
mod peers;
mod proposer;
mod sets;

pub(crate) use directory::Directory;
pub(crate) use peers::{Peers, Reply};
pub(crate) use proposer::Terms;
pub(crate) use sealrun_protocol::placement::REPLICATION_FACTOR;
pub(crate) use sets::{is_open, is_past, is_sealed};

use crate::manifest::Member;
use pauses::Pauses;
use sealrun_handover::Plan;
use sealrun_protocol::{Address, Now, mirror::MirrorState, quorum};
use std::collections::BTreeSet;

/// The most own mirrors that are used. A datagram must hold a head for each of two such sets.
const MAX_OWN: usize = 7;
/// Terms are ignored if they leap further, so that no mirror can use them all up.
const MAX_TERM_LEAP: u64 = 1 << 32;

pub(crate) struct Mirrors {
    pub peers: Peers,
    pub directory: Directory,
    pub pauses: Pauses,
    pub left: left::Left,
    pub sets: sets::Sets,
    pub proposer: proposer::Proposer,
    /// By the owner's word.
    pub dead: BTreeSet<Address>,
    /// Those of them that only the disk names. If that is an old one, the word may have been taken back.
    pub dead_on_disk: BTreeSet<Address>,
    /// A set of which a quorum holds each result, as last reported.
    pub filled: Vec<Address>,
    /// The last call that was made before that was known.
    pub filled_after: u64,
    /// See [`crate::Settings::own_may_be_old`].
    pub own_may_be_old: bool,
    /// The last call before [`crate::Journal::prepare_to_lose_this_disk`].
    pub disk_goes_after: Option<u64>,
    /// Those of the worker's hosts have taken the place of the lab's own.
    pub has_hosts: bool,
    own: Vec<Address>,
}

impl Mirrors {
    pub fn new(
        peers: Peers,
        worker: Address,
        own: Vec<Address>,
        dead: &[Address],
        now: Now,
    ) -> Self {
        let (directory, dead) = (Directory::new(worker), BTreeSet::from_iter(dead.iter().copied()));
        let mut mirrors = Self {
            peers,
            directory,
            pauses: Pauses::new(now),
            left: Default::default(),
            sets: Default::default(),
            proposer: Default::default(),
            dead_on_disk: dead.clone(),
            dead,
            filled: Vec::new(),
            filled_after: 0,
            own_may_be_old: false,
            disk_goes_after: None,
            has_hosts: false,
            own: Vec::new(),
        };
        mirrors.set_own(own);
        mirrors
    }

    pub fn set_own(&mut self, mut own: Vec<Address>) {
        own.sort();
        own.dedup();
        if own.len() > MAX_OWN {
            tracing::warn!("only {MAX_OWN} of the {} own mirrors are used", own.len());
            own.truncate(MAX_OWN);
        }
        own.iter().for_each(|&address| self.directory.want(address));
        self.own = own;
    }

    /// Whether the lab has named mirrors to use in place of the relay's.
    pub fn has_own(&self) -> bool {
        !self.own.is_empty()
    }

    /// Those of them that are not dead.
    pub fn own(&self) -> impl Iterator<Item = Address> {
        self.own.iter().copied().filter(|address| !self.dead.contains(address))
    }

    /// Whether the settings want other mirrors in its place.
    pub fn is_unwanted(&self, member: &Member) -> bool {
        if self.has_own() { !self.own.contains(&member.address) } else { member.node.is_none() }
    }

    /// Whether a move to the lab's own mirrors is put off, since those copy nothing from the relay's.
    pub fn stays_for_left_items(&self, members: &[Member]) -> bool {
        // Whatever was confirmed is also on a member that answers.
        let is_beyond_reach = |it: &Member| self.peers.is_silent(it.address) && self.is_unread(it);
        self.has_own()
            && members.iter().all(|member| member.node.is_some() && self.is_unwanted(member))
            && members.iter().any(|member| self.has_undecided(member) && !is_beyond_reach(member))
            && has_majority(members, |member| !self.is_lost(member))
    }

    /// Whether these are the mirrors of all the worker's hosts, and no others.
    pub fn are_hosts(&self, set: &[Member]) -> bool {
        let is_own = |it: &Member| it.node.is_none() && self.own.contains(&it.address);
        self.has_hosts && set.len() == self.own.len() && set.iter().all(is_own)
    }

    pub fn own_member(&self, address: Address) -> Option<Member> {
        self.directory.find(address).map(|member| Member { node: None, ..member.clone() })
    }

    /// Keeps a member's state fresh, and that of any mirror that has replaced it on its node.
    pub fn watch(&mut self, member: &Member) {
        if !self.dead.contains(&member.address) {
            self.peers.watch(member);
        }
        if let Some(other) = self.replacement(member).cloned() {
            self.peers.watch(&other);
        }
    }

    /// Keeps the state of every mirror that can be found fresh.
    pub fn watch_all(&mut self) {
        for mirror in self.directory.all().filter(|mirror| !self.dead.contains(&mirror.address)) {
            self.peers.watch(mirror);
        }
    }

    /// Takes a handover a step further. Once it is decided, [`Self::updated`] has the new set.
    pub fn hand_over(&mut self, plan: Plan, terms: Terms) {
        if let Some(chain) = self.proposer.advance(plan, terms, &mut self.peers) {
            self.sets.note_decision(chain, &self.peers.identity);
            self.peers.clock.wake_at(self.peers.clock.now());
        }
    }

    /// Whether it will never answer again. A list may be stale, so both addresses are tried first.
    pub fn is_gone(&self, member: &Member) -> bool {
        let replaced = |other: &Member| self.peers.is_answering(other.address);
        let has_left = || {
            self.replacement(member).is_some_and(replaced)
                || self.directory.is_forgotten(member) && !self.own.contains(&member.address)
        };
        self.dead.contains(&member.address) || self.peers.is_silent(member.address) && has_left()
    }

    /// Whether it is gone, or says that it has no knowledge of this worker.
    pub fn is_lost(&self, member: &Member) -> bool {
        self.is_gone(member) || self.peers.state(member.address).is_some_and(|state| !knows(state))
    }

    /// The highest term that any mirror has granted, if it is believable beside `own`.
    pub fn highest_term(&self, own: u64) -> u64 {
        // A redirect of a history that was given up must not outrank this one's.
        let redirected = |state: &MirrorState| state.redirect.as_ref().map_or(0, |to| to.at.0);
        let terms = self.peers.states().flat_map(|(_, it)| [it.ballot.term, redirected(it)]);
        terms.filter(|&term| is_believable(term, own)).fold(own, u64::max)
    }

    fn replacement(&self, member: &Member) -> Option<&Member> {
        let mirror = self.directory.node_of(member)?.mirror.as_ref()?;
        (mirror.address != member.address && !self.own.contains(&member.address)).then_some(mirror)
    }
}

/// A mirror without entries can vouch for nothing, even if it has voted.
pub(crate) fn knows(state: &MirrorState) -> bool {
    state.last.seq > 0 && state.successors.is_none()
}

/// Whether its store is known to have been restored, and it has yet to be brought level.
pub(crate) fn has_gone_back(state: &MirrorState) -> bool {
    state.restored.is_some() && state.is_unproven.is_none()
}

pub(crate) fn is_believable(term: u64, own: u64) -> bool {
    term <= own.saturating_add(MAX_TERM_LEAP)
}

/// Whether those that count include one of every majority.
pub(crate) fn meets_every_majority(set: &[Member], counts: impl Fn(&Member) -> bool) -> bool {
    !set.is_empty() && !has_majority(set, |member| !counts(member))
}

pub(crate) fn has_majority(set: &[Member], counts: impl Fn(&Member) -> bool) -> bool {
    set.iter().filter(|member| counts(member)).count() >= quorum::size(set.len())
}
