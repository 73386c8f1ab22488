//! One party's copy of its fleet's log, and the steps that keep it up to date.
//!
//! An errand reads the mirrors' bulletins, orders what is this party's to order, and levels its log
//! with the coordinator's. One that changes something then tells the mirrors.

use super::{
    Admin, Bulletin, Change, Edit, Entry, Fact, FactId, Head, Kind, Mark, Membership, Offer, Page,
    Party, Put, Query, Refusal, Registers, Roster, Saved, Succession, Value, admin,
    board::Board,
    bulletin::{News, reader_key, room_for},
    entry::{Delta, fitting},
    history::History,
    peer::{Heard, MAX_CHANGES, PAGE_BYTES, Patience, Peer},
    state::State,
    upgrade,
};
use crate::{
    Address, Hash, Identity, Now, Rng, Secret, backoff, codec,
    limits::MAX_LIFETIME_MS,
    route::{LinkCommand, LinkEvent},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

const FOR_A_READ: Patience = Patience(Duration::from_secs(5), Duration::ZERO);
/// A coordinator that the relay calls absent may only be dialling again.
const FOR_A_CHANGE: Patience = Patience(Duration::from_secs(10), Duration::from_secs(2));
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A mirror that has missed up to so many bulletins can tell that a new one replaces its own.
const MAX_FOREBEARS: usize = 32;
/// Of the tickets whose left uses one query asks about. The holder of any other can join again.
const MAX_TICKETS: usize = 6144;

/// Start it with [`Self::read`], [`Self::publish`] or [`Self::hand_over`]. Then feed it with
/// `handle_*` and drain [`Self::poll_command`] while it [is busy](Self::is_busy).
pub struct Replica {
    identity: Arc<Identity>,
    history: History,
    /// Known to administrators.
    secret: Option<Secret>,
    /// Who has used which ticket, by the mirrors' word alone.
    users: BTreeMap<FactId, Address>,
    board: Board,
    peer: Option<Peer>,
    errand: Errand,
    /// When the call began that the coordinator last answered.
    heard: Option<Now>,
    /// How far the coordinator's clock was ahead then.
    ahead_ms: u64,
    /// Some read has had a majority of mirrors that could vouch for their disks.
    was_sure: bool,
    commands: VecDeque<LinkCommand>,
    rng: Rng,
}

/// What has become of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Ordered,
    /// It waits for the coordinator.
    Left,
    Refused(Refusal),
}

#[derive(Default)]
struct Errand {
    is_open: bool,
    own: Option<Change>,
    refusal: Option<Refusal>,
    /// What the mirrors have yet to be told.
    post: Option<Post>,
    is_read: bool,
    /// The coordinator is silent, so an administrator asks the mirrors who has joined of late.
    wants_uses: bool,
    asked: BTreeSet<Address>,
    /// The tickets that the mirrors have been asked about.
    tickets: BTreeSet<Address>,
    is_heard: bool,
    /// Too few of the mirrors that answered could vouch for their disks.
    is_unsure: bool,
    /// Some bulletin was sealed for this party.
    is_addressed: bool,
    /// Every mirror that answered has just the same bulletin.
    are_mirrors_level: bool,
    retries: u32,
}

enum Post {
    /// With its signer.
    Bulletin(Arc<Identity>),
    Use(Box<Succession>),
}

impl Replica {
    pub fn new(
        membership: Membership,
        identity: Arc<Identity>,
        saved: Saved,
        mut rng: Rng,
    ) -> Self {
        let board = Board::new(membership.fleet, rng.fork());
        let (secret, users, peer, errand, heard, ahead_ms, was_sure, commands) = Default::default();
        let history = History::new(membership, saved);
        let mut replica = Self {
            identity,
            history,
            secret,
            users,
            board,
            peer,
            errand,
            heard,
            ahead_ms,
            was_sure,
            commands,
            rng,
        };
        replica.settle();
        replica
    }

    /// For the use of a ticket. It saves checking the signatures of the entries that the ticket proves.
    pub fn for_joining(membership: Membership, identity: Arc<Identity>, rng: Rng) -> Self {
        let mut replica = Self::new(membership, identity, Saved::default(), rng);
        replica.history.is_hasty = replica.membership().head.is_some();
        replica
    }

    /// A new fleet, whose founder is its administrator and one of its people. It is not yet published.
    pub fn found(fleet_name: String, name: String, founder: Arc<Identity>, mut rng: Rng) -> Self {
        let (secret, party) = (Secret(rng.bytes()), rng.u64());
        let root = Identity::from_seed(secret);
        let (fleet, reader_key) = (root.address(), reader_key(secret, party));
        let admins = vec![Admin::appoint(fleet, founder.address(), &root)];
        let mut roster = admin::as_roster(fleet, admins.clone());
        let mut entry = Party::without_ticket(name, founder.address());
        entry.keys[0] = Address(Hash::labelled("sealrun/1/fleet/founder", &[&secret.0]).0);
        roster.insert(party, Fact::Party(entry));
        let (head, rank, host) = Default::default();
        let membership =
            Membership { fleet, fleet_name, party, reader_key, admins, head, rank, host };
        let mut replica = Self::new(membership, founder, Saved { roster, ..Saved::default() }, rng);
        replica.begin_log();
        replica.with_secret(Some(secret))
    }

    pub fn with_secret(self, secret: Option<Secret>) -> Self {
        Self { secret, ..self }
    }

    pub fn save(&self) -> Saved {
        self.history.save()
    }

    /// Adds what another process of the same party has saved.
    pub fn absorb(&mut self, saved: Saved, secret: Option<Secret>) {
        self.history.absorb(saved);
        self.secret = self.secret.or(secret);
        self.settle();
        // The file still had them.
        self.history.dropped.clear();
    }

    /// It changes whenever there may be something new to store.
    pub fn revision(&self) -> u64 {
        self.history.revision + u64::from(self.secret.is_some())
    }

    pub fn membership(&self) -> &Membership {
        &self.history.membership
    }

    pub fn roster(&self) -> &Roster {
        &self.history.roster
    }

    /// The roster as it will be once the coordinator has ordered the left edits.
    pub fn expected(&self, now: Now) -> Roster {
        match self.history.is_found() {
            true => self.history.expected(now.wall_ms).roster.clone(),
            false => self.roster().clone(),
        }
    }

    pub fn entries(&self) -> &[Entry] {
        self.history.log().entries()
    }

    pub fn orphans(&self) -> &BTreeMap<Head, Entry> {
        self.history.orphans()
    }

    pub fn mark(&self) -> Mark {
        self.history.mark()
    }

    pub fn has(&self, mark: &Mark) -> bool {
        self.history.has(mark)
    }

    pub fn left_edits(&self) -> usize {
        self.history.left_edits().count()
    }

    /// How many of this identity's edits have since been found to have lost their place.
    pub fn take_dropped(&mut self) -> usize {
        let own = self.identity.address();
        mem::take(&mut self.history.dropped).into_iter().filter(|&it| it == own).count()
    }

    /// The seed of the fleet's own key, under which the relay accounts for the bulletins.
    pub fn secret(&self) -> Option<Secret> {
        self.secret
    }

    /// This party's entry, unless it has ended.
    pub fn own_entry(&self) -> Option<&Party> {
        let entry = self.roster().party(self.membership().party);
        entry.filter(|entry| entry.is_live() && !self.roster().is_left_out())
    }

    /// One who has been revoked can no longer read the log, and may learn of it only from a bulletin.
    pub fn is_admin(&self, key: Address) -> bool {
        self.roster().is_admin(key)
            && !self.roster().is_left_out()
            && !self.bulletins().any(|(bulletin, _)| bulletin.has_removed(key))
    }

    /// Who has used this party's ticket by the mirrors' word, if the last read asked them.
    pub fn user_of(&self, party: FactId) -> Option<Address> {
        self.users.get(&party).copied()
    }

    /// Whether the mirrors hold anything of this fleet.
    pub fn is_on_relay(&self) -> bool {
        !self.board.bulletins.is_empty()
    }

    /// Whether the last read found a bulletin that was sealed for this party.
    pub fn is_addressed(&self) -> bool {
        self.errand.is_addressed
    }

    /// Whether this party orders the log itself.
    pub fn is_orderer(&self) -> bool {
        self.history.is_found() && self.history.state().is_ordered_by(self.identity.address())
    }

    /// Whether the last errand had the word of whoever orders the log.
    pub fn is_current(&self) -> bool {
        self.errand.is_heard || self.is_orderer()
    }

    /// When the log's last edit was made, by its author's clock. Whatever follows was ordered later.
    pub fn last_edit_ms(&self) -> Option<u64> {
        let mut entries = self.entries().iter().rev();
        let delta = entries.find_map(|it| it.open(self.membership().fleet)?.1.delta())?;
        delta.expires_ms.checked_sub(MAX_LIFETIME_MS)
    }

    /// A time before which no coordinator had ordered a revocation that this replica lacks.
    pub fn heard(&self) -> Option<Now> {
        self.heard
    }

    /// Whether every mirror that answered the last read holds one bulletin, with all that is known.
    pub fn is_stored(&self) -> bool {
        let mut summaries = self.bulletins().filter_map(|(_, contents)| contents.summary);
        self.errand.are_mirrors_level && summaries.any(|it| it.mark == self.mark().digest())
    }

    /// A read in progress starts again, since what it has so far may be older than the caller's news.
    pub fn read(&mut self, now: Now) {
        let Errand { own, refusal, .. } = mem::take(&mut self.errand);
        self.errand = Errand { is_open: true, is_read: true, own, refusal, ..Errand::default() };
        self.ask_mirrors(now.tick);
        self.handle_timeout(now);
    }

    /// `None` unless this identity is an administrator. Read first.
    pub fn edit(&mut self, now: Now) -> Option<Edit> {
        let (signer, log) = (self.identity.clone(), self.history.log());
        let secret =
            self.secret.filter(|_| self.history.is_found() && self.is_admin(signer.address()))?;
        let (state, rank) = (self.history.expected(now.wall_ms), log.state().rank);
        let (head, host) = (Some(log.head()), log.state().host);
        let edit = Edit {
            roster: state.roster.clone(),
            before: Delta {
                fleet: state.fleet,
                follows: state.last_edit,
                seen: log.head().length,
                census: rank.census(),
                expires_ms: now
                    .wall_ms
                    .saturating_add(self.ahead_ms)
                    .saturating_add(MAX_LIFETIME_MS),
                facts: state.roster.clone(),
            },
            membership: Membership { head, rank: Some(rank), host, ..self.membership().clone() },
            users: self.users.clone(),
            secret,
            signer,
            time_ms: now.wall_ms,
            is_restriction: false,
            knows_more: self.orphans().len() + self.left_edits() > 0,
            rng: self.rng.fork(),
        };
        edit.check_signer().is_ok().then_some(edit)
    }

    /// The edit for which the coordinator waits from this administrator, if any. Publish it first.
    pub fn owed_edit(&mut self, now: Now) -> Option<Edit> {
        let roster = self.roster();
        let is_due = roster.unconfirmed_host().is_some() || roster.awaited().next().is_some();
        let census = self.history.state().rank.census();
        let has_told_all = self.orphans().is_empty()
            && self.history.left_edits().filter_map(Change::delta).all(|it| it.census == census);
        let mut edit = is_due.then(|| self.edit(now))??;
        (edit.confirm_host_if_founder() || has_told_all && edit.answer_census()).then_some(edit)
    }

    /// Ends once the edit is refused, or a majority of the mirrors hold a bulletin with it.
    pub fn publish(&mut self, edit: Edit, now: Now) {
        let Edit { mut roster, before, signer, is_restriction, .. } = edit;
        roster.retain(|id, fact| before.facts.get(id) != Some(fact));
        let is_empty = roster == Roster::default() && !is_restriction;
        let own = (!is_empty).then(|| Delta { facts: roster, ..before }.sign(&self.identity));
        self.begin(own, Some(Post::Bulletin(signer)), now);
    }

    /// Uses this party's ticket, or changes its key. Only the use of a ticket can be left.
    pub fn hand_over(&mut self, succession: Succession, now: Now) {
        let is_ticket = succession.from() != self.identity.address();
        let post = is_ticket.then(|| Post::Use(succession.clone().into()));
        self.begin(Some(Change::Succession(self.membership().party, succession.into())), post, now);
    }

    /// Of the last change, once the replica is no longer busy.
    pub fn outcome(&self) -> Outcome {
        let Some(own) = &self.errand.own else {
            return self.errand.refusal.map_or(Outcome::Ordered, Outcome::Refused);
        };
        let state = self.history.state();
        match (state.effect(own).err(), self.errand.refusal) {
            // A first worker orders its own joining, so only the mirrors can tell it of another's.
            (_, Some(Refusal::Used)) if self.is_orderer() => Outcome::Refused(Refusal::Used),
            (Some(Refusal::Repeated), _) if own.edit().is_some_and(|it| state.falls_short(it)) => {
                Outcome::Refused(Refusal::Stale)
            }
            (Some(Refusal::Repeated), _) => Outcome::Ordered,
            (_, Some(refusal)) => Outcome::Refused(refusal),
            _ if self.history.is_left(own) => Outcome::Left,
            (refusal, _) => Outcome::Refused(refusal.unwrap_or(Refusal::Stale)),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.errand.is_open
    }

    /// Answers another party, for a worker. The page may leave once this replica's log is committed.
    pub fn answer(&mut self, caller: Address, offer: Offer, now: Now) -> Page {
        self.history.offer(offer.entries);
        self.order_pending(now);
        let (mut refusal, is_known) = (None, self.history.log().contains(offer.after));
        if is_known && self.is_orderer() {
            for change in offer.changes.iter().take(MAX_CHANGES) {
                refusal = self.history.order(change, &self.identity, now.wall_ms);
            }
        }
        self.settle();
        let (roster, log) = (self.roster(), self.history.log());
        let parties = roster.parties(Kind::Worker).chain(roster.parties(Kind::Person));
        let own = parties.filter(|(_, party)| party.addresses().contains(&caller));
        let is_member = own.map(|(_, party)| party.may_read(now.wall_ms)).max();
        let entries = || fitting(log.after(offer.after.length).map(|it| it.1.clone()), PAGE_BYTES);
        let entries = (is_known && is_member == Some(true)).then(entries);
        Page { head: log.head(), entries, refusal, is_member, time_ms: now.wall_ms }
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) {
        self.board.handle_link(event, now.tick);
        if let Some(peer) = &mut self.peer
            && let Some(heard) = peer.handle_link(event, &mut self.history, now)
        {
            let peer = peer.address;
            self.handle_heard(peer, heard, now);
        }
        self.handle_timeout(now);
    }

    pub fn handle_timeout(&mut self, now: Now) {
        self.peer.iter_mut().for_each(|peer| peer.handle_timeout(now));
        loop {
            if let Some((query, answers)) = self.board.poll_answers(now.tick) {
                self.handle_answers(query, &answers, now);
            } else if self.is_busy()
                && !self.board.is_busy()
                && !self.peer.as_ref().is_some_and(Peer::is_awaited)
            {
                self.take_next_step(now);
            } else {
                break;
            }
        }
        self.commands.extend(self.peer.as_mut().and_then(|peer| peer.poll_command(now)));
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.board.poll_command().or_else(|| self.commands.pop_front())
    }

    /// It goes on calling a silent coordinator after its errand is over.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.peer.iter().filter_map(Peer::poll_timeout).chain(self.board.poll_timeout()).min()
    }

    fn begin(&mut self, own: Option<Change>, post: Option<Post>, now: Now) {
        own.iter().for_each(|change| self.history.leave(change.clone()));
        self.errand = Errand { is_open: true, own, post, ..Errand::default() };
        self.handle_timeout(now);
    }

    fn take_next_step(&mut self, now: Now) {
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

    fn order_pending(&mut self, now: Now) {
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
    fn settle(&mut self) {
        let entry = self.history.state().roster.party(self.membership().party);
        self.history.settle(entry.is_some_and(|entry| entry.kind == Kind::Worker));
    }

    fn refuse(&mut self, refusal: Option<Refusal>) {
        if let Some(refusal) = refusal.filter(|&it| it != Refusal::Repeated) {
            self.errand.refusal = Some(refusal);
            self.errand.own.iter().for_each(|own| self.history.withdraw(own));
        }
    }

    /// Entries prove themselves, so any worker will do for them. The coordinator comes last.
    fn next_to_ask(&self) -> Option<Address> {
        let (state, is_found) = (self.history.state(), self.history.is_found());
        let summaries = self.bulletins().filter_map(|(_, contents)| contents.summary);
        let later = summaries
            .filter(|it| !is_found || (it.rank, true) > (state.rank, state.host.is_some()));
        let hints =
            later.filter_map(|it| it.host).chain(self.membership().host.filter(|_| !is_found));
        let is_newcomer = |id| {
            state
                .roster
                .party(id)
                .is_some_and(|it| it.kind == Kind::Worker && it.address().is_none())
        };
        let newcomers = self.users.iter().filter(|it| is_newcomer(*it.0)).map(|it| *it.1);
        let is_new =
            |it: &Address| *it != self.identity.address() && !self.errand.asked.contains(it);
        hints.chain(newcomers).chain(state.host).find(is_new)
    }

    fn ask_worker(&mut self, address: Address, now: Now) {
        self.errand.asked.insert(address);
        self.peer.take_if(|peer| peer.address != address);
        let new = || Peer::new(self.identity.clone(), address, self.rng.fork());
        let (peer, own) = (self.peer.get_or_insert_with(new), self.errand.own.as_ref());
        let mut changes = self.history.pending();
        changes.sort_by_key(|change| Some(change) == own);
        peer.begin(
            &self.history,
            changes,
            if own.is_some() { FOR_A_CHANGE } else { FOR_A_READ },
            now,
        );
    }

    fn handle_heard(&mut self, peer: Address, heard: Heard, now: Now) {
        let Heard { began, is_level, is_member, answered, refusal, time_ms } = heard;
        let (own, host) = (self.errand.own.as_ref(), self.history.state().host);
        self.refuse(refusal.filter(|(change, _)| Some(change) == own).map(|(_, why)| why));
        self.order_pending(now);
        let has_joined = self.own_entry().is_some_and(|entry| entry.address().is_some());
        match is_member.filter(|_| host == Some(peer) && self.history.is_found()) {
            Some(false) if has_joined => self.history.leave_out(),
            Some(true) if is_level => {
                self.errand.is_heard = true;
                // Until then it may lack what its forerunner ordered for them.
                if self.roster().awaited_admins().is_empty() {
                    self.heard = Some(began);
                }
                self.ahead_ms = time_ms.saturating_sub(now.wall_ms);
                self.history.give_up(&answered);
                self.settle();
            }
            _ => {}
        }
    }

    fn next_put(&mut self, now: Now) -> Option<Put> {
        if self.outcome() == Outcome::Left && self.errand.post.is_some() {
            let left_bytes: usize = self.history.left_edits().map(codec::encoded_len).sum();
            let own = self.errand.own.as_ref().filter(|_| self.history.is_found());
            self.refuse(own.and_then(|own| match own {
                Change::Edit(_) => (left_bytes > room_for(own)).then_some(Refusal::TooMany),
                _ => self.history.expected(now.wall_ms).judge(own, now.wall_ms).err(),
            }));
        }
        match self
            .errand
            .post
            .as_ref()
            .filter(|_| !matches!(self.outcome(), Outcome::Refused(_)))?
        {
            Post::Use(succession) => Some(Put::Succession((**succession).clone())),
            Post::Bulletin(signer) => {
                let mut replaces = Vec::from_iter(self.board.bulletins.keys().copied());
                let forebears = self.bulletins().flat_map(|(_, contents)| contents.replaces);
                replaces.extend(forebears.take(MAX_FOREBEARS));
                let (keys, context) = ((&**signer, self.secret?), (now.wall_ms, &mut self.rng));
                Some(Put::Bulletin(Bulletin::new(
                    (&self.history, &self.users),
                    replaces,
                    keys,
                    context,
                )))
            }
        }
    }

    /// Those of administrators who are not known to be removed.
    fn bulletins(&self) -> impl Iterator<Item = (&Bulletin, super::bulletin::Contents)> {
        let verified =
            |it| Some((it, Bulletin::verify(it, self.membership().fleet, self.roster())?));
        self.board.bulletins.values().filter_map(verified)
    }

    fn ask_mirrors(&mut self, at: Duration) {
        let tickets = self.wanted_tickets();
        self.errand.tickets.extend(&tickets);
        self.board.ask(None, tickets, at);
    }

    /// Whoever orders the log looks for every left use. Anybody else needs only that of the first ticket.
    fn wanted_tickets(&self) -> Vec<Address> {
        if self.is_before_upgrade() {
            return upgrade::open_keys(self.roster());
        }
        let (state, wants_all) =
            (self.history.expected(0), self.is_orderer() || self.errand.wants_uses);
        let unused = self.unused_tickets(&state).into_iter();
        let mut wanted =
            Vec::from_iter(unused.filter(|it| wants_all || state.is_first_ticket(it.0)));
        wanted.sort_by_key(|(_, party)| party.expires_ms);
        wanted.iter().rev().take(MAX_TICKETS).filter_map(|(_, party)| party.open_key()).collect()
    }

    /// Those that a left edit makes or withdraws too.
    fn unused_tickets<'a>(&'a self, expected: &'a State) -> BTreeMap<FactId, &'a Party> {
        expected
            .roster
            .unused_tickets()
            .chain(self.history.state().roster.unused_tickets())
            .collect()
    }

    fn handle_answers(&mut self, query: Query, answers: &[Registers], now: Now) {
        match &query.put {
            Some(put) => self.handle_posted(put, answers),
            None => self.handle_read(answers, now),
        }
    }

    fn handle_posted(&mut self, put: &Put, answers: &[Registers]) {
        let quorum = self.board.quorum();
        let has_quorum = |holds: &dyn Fn(&Registers) -> bool| {
            answers.iter().filter(|it| holds(it)).count() >= quorum
        };
        let (is_done, refusal) = match put {
            Put::Bulletin(own) => {
                let digest = own.digest();
                let is_removed = self.bulletins().any(|(it, _)| it.has_removed(own.signer()));
                (
                    has_quorum(&|it| it.digests.contains(&digest)),
                    is_removed.then_some(Refusal::NotAdmin),
                )
            }
            Put::Succession(own) => {
                let user =
                    |it: &Registers| it.successions.first()?.succession().map(Succession::to);
                let is_used = has_quorum(&|it| user(it).is_some_and(|to| to != own.to()));
                (!is_used && has_quorum(&|it| user(it).is_some()), is_used.then_some(Refusal::Used))
            }
        };
        self.refuse(refusal.filter(|_| !is_done));
        self.errand.post.take_if(|_| is_done || refusal.is_some());
    }

    fn handle_read(&mut self, answers: &[Registers], now: Now) {
        let quorum = self.board.quorum();
        self.errand.is_unsure = answers.iter().filter(|it| it.has_vote).count() < quorum;
        self.was_sure |= !self.errand.is_unsure;
        self.errand.are_mirrors_level =
            self.board.bulletins.len() == 1 && answers.iter().all(|it| !it.digests.is_empty());
        let before = self.wanted_tickets();
        let is_cut_short = answers.iter().any(|it| it.successions.len() >= super::MAX_SUCCESSIONS);
        let wants_more = |replica: &Self| {
            let wanted = replica.wanted_tickets();
            is_cut_short && wanted != before
                || wanted.iter().any(|it| !replica.errand.tickets.contains(it))
        };
        if self.is_before_upgrade() {
            self.read_earlier_release(answers);
            let has_log = self.bulletins().any(|(_, contents)| contents.summary.is_some());
            if wants_more(self) {
                return self.ask_mirrors(now.tick);
            } else if self.is_admin(self.identity.address()) && (has_log || !self.errand.is_unsure)
            {
                self.begin_log();
            }
        }
        self.read_bulletins();
        self.read_uses(answers);
        self.order_pending(now);
        if wants_more(self) {
            self.ask_mirrors(now.tick);
        }
    }

    fn read_bulletins(&mut self) {
        let reader_key = self.membership().reader_key;
        let mut all = Vec::from_iter(self.bulletins().map(|(_, contents)| contents));
        all.retain(|contents| contents.summary.is_some());
        all.sort_by_key(|contents| contents.version);
        for (news, secret) in all.into_iter().filter_map(|it| it.open::<News>(&reader_key)) {
            (self.secret, self.errand.is_addressed) = (self.secret.or(secret), true);
            self.history.offer(news.tail);
            news.left.into_iter().for_each(|change| self.history.leave(change));
        }
    }

    fn read_uses(&mut self, answers: &[Registers]) {
        let state = self.history.expected(0);
        let tickets = self
            .unused_tickets(&state)
            .into_iter()
            .filter_map(|(id, it)| Some((it.open_key()?, id)));
        let tickets = BTreeMap::from_iter(tickets);
        let mut uses = Vec::from_iter(
            answers.iter().flat_map(|it| &it.successions).filter_map(Value::succession),
        );
        // Of two who raced for a ticket, the one whom most mirrors have was told that it is left.
        let all = uses.clone();
        uses.sort_by_cached_key(|own| all.iter().filter(|it| it != &own).count());
        for succession in uses {
            if let Some(&party) = tickets.get(&succession.from())
                && succession.is_genuine()
            {
                self.users.entry(party).or_insert(succession.to());
                self.history.leave(Change::Succession(party, succession.clone().into()));
            }
        }
    }

    fn is_before_upgrade(&self) -> bool {
        self.membership().head.is_none() && self.entries().is_empty()
    }

    fn read_earlier_release(&mut self, answers: &[Registers]) {
        let (History { roster, membership, .. }, quorum) = (&mut self.history, self.board.quorum());
        let has_quorum = |sealed: &Bulletin| {
            answers.iter().filter(|it| it.digests.first() == Some(&sealed.digest())).count()
                >= quorum
        };
        let held = self.board.bulletins.values();
        self.secret = self.secret.or(upgrade::read_rosters(roster, membership, held, has_quorum));
        upgrade::follow_successions(roster, answers, quorum);
        self.history.revision += 1;
    }

    /// Signs all that this administrator knows as a first entry. If the fleet has a log already,
    /// this one becomes an orphan, and so adds whatever the relay hid from that one's author.
    fn begin_log(&mut self) {
        let (fleet, facts) = (self.membership().fleet, self.roster().clone());
        let first =
            Delta { fleet, follows: Hash::default(), seen: 0, census: 0, expires_ms: 0, facts };
        self.history.order(&first.sign(&self.identity), &self.identity, 0);
        self.settle();
    }
}
