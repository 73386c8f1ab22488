//! One party's copy of its fleet's log, and the steps that keep it up to date.
//!
//! An errand reads the mirrors' bulletins, orders what is this party's to order, and levels its log
//! with the coordinator's. One that changes something then tells the mirrors.

mod mirrors;
mod steps;

use super::{
    Admin, Change, Edit, Entry, Fact, FactId, Head, Kind, Loss, Mark, Membership, Offer, Page,
    Party, Refusal, Roster, Saved, Succession, admin,
    board::Board,
    bulletin::{Aliases, Summary, reader_key},
    entry::{Delta, fitting},
    history::History,
    peer::{MAX_CHANGES, PAGE_BYTES, Peer},
};
use crate::{
    Address, Hash, Identity, Now, Rng, Secret,
    limits::MAX_LIFETIME_MS,
    route::{LinkCommand, LinkEvent},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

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
    /// The bulletins whose entries do not join on to this party's log.
    beyond: BTreeMap<Hash, Summary>,
    peer: Option<Peer>,
    errand: Errand,
    /// When the call began that the coordinator last answered.
    heard: Option<Now>,
    /// How far the coordinator's clock was ahead then.
    ahead_ms: u64,
    own_loss: Option<Loss>,
    /// By the coordinator's last answer.
    heard_loss: Option<Loss>,
    later_host: Option<Address>,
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
    is_patient: bool,
    /// The coordinator is silent, so an administrator asks the mirrors who has joined or changed keys.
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
    Succession(Box<Succession>),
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
            beyond: BTreeMap::new(),
            peer,
            errand,
            heard,
            ahead_ms,
            own_loss: None,
            heard_loss: None,
            later_host: None,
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
        let membership = Membership {
            fleet,
            fleet_name,
            party,
            reader_key,
            admins,
            head,
            rank,
            host,
            is_pool: None,
        };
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

    /// How many parties have a key from an orphan. The next read looks for their later ones.
    pub fn adopted(&self) -> usize {
        self.history.state().adopted.len()
    }

    /// Whether entries that could not be fetched may forbid this identity's jobs. Any of them may
    /// be a cancel or a pause, unless the coordinator has said that the log is whole.
    pub fn is_doubted_beyond_log(&self, key: Address) -> bool {
        let is_listed = |summary: &Summary| {
            let mut people = self.roster().present(Kind::Person);
            let first = people.find(|it| it.1 == key).map_or(key, |it| it.0.addresses()[0]);
            summary.revocation_of(Aliases::new(key, first)) > Some(self.roster().version())
        };
        // A newcomer has no log yet, and no order can name it.
        let may_lack_orders = self.history.is_found() && !self.is_current();
        self.beyond.values().any(|it| may_lack_orders || is_listed(it))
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

    /// For a worker. Its answers name the loss, so that an administrator makes up for it.
    pub fn set_own_loss(&mut self, loss: Option<Loss>) {
        self.own_loss = loss;
    }

    /// The names of those who may know of entries that the coordinator lacks.
    pub fn awaited_admins(&self) -> Vec<String> {
        match self.open_loss() {
            Some(_) => self.roster().admin_names(),
            None => self.roster().awaited_admins(),
        }
    }

    /// What to add to a message about a wait for the mirrors. Empty unless some node is down.
    pub fn note_of_nodes(&self) -> String {
        if self.board.down.is_empty() {
            return String::new();
        }
        // The relay chooses the names.
        let names = String::from_iter(self.board.down.join(", ").escape_debug().take(400));
        format!(". These nodes are down: {names}")
    }

    /// For a worker that may no longer read the log: the host of an appointment that it lacks, by an
    /// administrator's bulletin.
    pub fn later_host(&self) -> Option<Address> {
        self.later_host.filter(|_| self.roster().is_left_out())
    }

    fn open_loss(&self) -> Option<Loss> {
        let loss = if self.is_orderer() { self.own_loss } else { self.heard_loss };
        loss.filter(|&it| !self.roster().has_census_for(it))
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

    /// A read that gives a coordinator which has lost its relay node the time to dial another.
    pub fn read_patiently(&mut self, now: Now) {
        self.read(now);
        self.errand.is_patient = true;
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
        if let Some(loss) = self.open_loss().filter(|_| self.errand.is_heard)
            && let Some(mut edit) = self.edit(now)
            && edit.make_up_for(loss)
        {
            return Some(edit);
        }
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

    /// Uses this party's ticket, or changes its key. Only the use of a ticket can be left. The mirrors
    /// get a change of key once it is ordered, in case the coordinator's host is then lost.
    pub fn hand_over(&mut self, succession: Succession, now: Now) {
        let post = Some(Post::Succession(succession.clone().into()));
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
            _ => Outcome::Refused(state.judge(own, 0).err().unwrap_or(Refusal::Stale)),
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
        let loss = self.own_loss;
        Page { head: log.head(), entries, refusal, is_member, time_ms: now.wall_ms, loss }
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
}
