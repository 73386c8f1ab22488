//! What an errand asks and tells the mirrors, and what it makes of their answers.

use super::{Outcome, Post, Replica};
use crate::fleet::{
    Bulletin, Change, Entry, FactId, Kind, Party, Put, Query, Refusal, Registers, Succession,
    Value,
    bulletin::{News, room_for},
    entry::Delta,
    history::History,
    state::State,
    upgrade,
};
use crate::{Address, Hash, Now, codec};
use std::{collections::BTreeMap, time::Duration};

/// A mirror that has missed up to so many bulletins can tell that a new one replaces its own.
const MAX_FOREBEARS: usize = 32;
/// Of the tickets whose left uses one query asks about. The holder of any other can join again.
const MAX_TICKETS: usize = 6144;

impl Replica {
    pub(super) fn next_put(&mut self, now: Now) -> Option<Put> {
        if self.outcome() == Outcome::Left {
            let own = self.identity.address();
            self.errand.post.take_if(|it| matches!(it, Post::Succession(it) if it.from() == own));
        }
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
            Post::Succession(succession) => Some(Put::Succession((**succession).clone())),
            Post::Bulletin(signer) => {
                let mut replaces = Vec::from_iter(self.board.bulletins.keys().copied());
                let forebears = self.bulletins().flat_map(|(_, contents)| contents.replaces);
                replaces.extend(forebears.take(MAX_FOREBEARS));
                // This one would lack their revocations, and a mirror may have only their forebears.
                for (unread, contents) in self.bulletins() {
                    let digest = unread.digest();
                    if self.beyond.contains_key(&digest) {
                        replaces.retain(|it| *it != digest && !contents.replaces.contains(it));
                    }
                }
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
    pub(super) fn bulletins(
        &self,
    ) -> impl Iterator<Item = (&Bulletin, crate::fleet::bulletin::Contents)> {
        let verified =
            |it| Some((it, Bulletin::verify(it, self.membership().fleet, self.roster())?));
        self.board.bulletins.values().filter_map(verified)
    }

    pub(super) fn ask_mirrors(&mut self, at: Duration) {
        let tickets = self.wanted_tickets();
        self.errand.tickets.extend(&tickets);
        self.board.ask(None, tickets, at);
    }

    /// Whoever orders the log looks for every left use. Anybody else needs only that of the first ticket.
    fn wanted_tickets(&self) -> Vec<Address> {
        if self.is_before_upgrade() {
            return upgrade::open_keys(self.roster());
        }
        let (state, wants_all) = (
            self.history.expected(self.history.last_left_ms()),
            self.is_orderer() || self.errand.wants_uses,
        );
        let unused = self.unused_tickets(&state).into_iter();
        let mut wanted =
            Vec::from_iter(unused.filter(|it| wants_all || state.is_first_ticket(it.0)));
        wanted.sort_by_key(|(_, party)| party.expires_ms);
        let tickets = wanted.iter().rev().filter_map(|(_, party)| party.open_key());
        tickets.chain(self.doubtful_keys().into_keys()).take(MAX_TICKETS).collect()
    }

    /// The people's keys that a lost host may have replaced. An administrator whose coordinator is silent
    /// may be about to recover it. The next host looks after the keys that only orphans told of.
    fn doubtful_keys(&self) -> BTreeMap<Address, FactId> {
        let adopted = &self.history.state().adopted;
        let has_any = self.errand.wants_uses || self.is_orderer() && !adopted.is_empty();
        let mut keys = if has_any { self.history.newest_keys() } else { BTreeMap::new() };
        keys.retain(|_, person| self.errand.wants_uses || adopted.contains(person));
        keys
    }

    /// Those that a left edit makes or withdraws too.
    fn unused_tickets<'a>(&'a self, expected: &'a State) -> BTreeMap<FactId, &'a Party> {
        expected
            .roster
            .unused_tickets()
            .chain(self.history.state().roster.unused_tickets())
            .collect()
    }

    pub(super) fn handle_answers(&mut self, query: Query, answers: &[Registers], now: Now) {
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
        let is_cut_short =
            answers.iter().any(|it| it.successions.len() >= crate::fleet::MAX_SUCCESSIONS);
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

    pub(super) fn read_bulletins(&mut self) {
        let reader_key = self.membership().reader_key;
        let mut all =
            Vec::from_iter(self.bulletins().map(|(it, contents)| (it.digest(), contents)));
        all.retain(|(_, contents)| contents.summary.is_some());
        all.sort_by_key(|(_, contents)| contents.version);
        let mut unread = Vec::new();
        for (digest, contents) in all {
            let version = contents.version;
            let Some((news, secret)) = contents.open::<News>(&reader_key) else { continue };
            (self.secret, self.errand.is_addressed) = (self.secret.or(secret), true);
            if !self.take_tail(news.tail, version.saturating_sub(news.left.len() as u64)) {
                unread.push(digest);
            }
            news.left.into_iter().for_each(|change| self.history.leave(change));
        }
        let beyond = unread.into_iter().filter_map(|digest| {
            let contents = self.board.bulletins[&digest].claims()?;
            let is_news = !contents.is_outdone_by(self.history.state());
            Some((digest, contents.summary.filter(|_| is_news)?))
        });
        self.beyond = beyond.collect();
    }

    /// Returns whether these entries, which lead to that version, join on to the log. If not, their
    /// revocations and orders count as left, since those are right anywhere.
    fn take_tail(&mut self, tail: Vec<Entry>, version: u64) -> bool {
        let (fleet, length) = (self.membership().fleet, self.entries().len() as u64);
        let Some((start, _)) = tail.first().and_then(|entry| entry.open(fleet)) else {
            return version <= self.roster().version();
        };
        if self.history.offer(tail.clone()) || self.history.log().contains(start) {
            return true;
        }
        let is_ahead = self.history.is_found() && start.length > length;
        for (_, change) in tail.iter().filter(|_| is_ahead).filter_map(|entry| entry.open(fleet)) {
            if change.delta().is_some_and(|delta| delta.is_urgent()) {
                self.history.leave(change);
            }
        }
        false
    }

    fn read_uses(&mut self, answers: &[Registers]) {
        let state = self.history.expected(self.history.last_left_ms());
        let tickets = self
            .unused_tickets(&state)
            .into_iter()
            .filter_map(|(id, it)| Some((it.open_key()?, id)));
        let tickets = BTreeMap::from_iter(tickets.chain(self.doubtful_keys()));
        let mut uses = Vec::from_iter(
            answers.iter().flat_map(|it| &it.successions).filter_map(Value::succession),
        );
        // Of two who raced for a ticket, the one whom most mirrors have was told that it is left.
        let all = uses.clone();
        uses.sort_by_cached_key(|own| all.iter().filter(|it| it != &own).count());
        // A key that has joined again may have named a thief's successor under its earlier entry.
        let is_known = |key| state.roster.name_of(Kind::Person, key).is_some();
        uses.retain(|it| !(is_known(it.from()) && is_known(it.to())));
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
    pub(super) fn begin_log(&mut self) {
        let (fleet, facts) = (self.membership().fleet, self.roster().clone());
        let first =
            Delta { fleet, follows: Hash::default(), seen: 0, census: 0, expires_ms: 0, facts };
        self.history.order(&first.sign(&self.identity), &self.identity, 0);
        self.settle();
    }
}
