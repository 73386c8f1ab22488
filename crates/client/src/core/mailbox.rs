//! Collects outcomes from a worker's mirrors while the worker is out of reach.
//!
//! A search asks one mirror after another for all that is still wanted, and then looks for others. What it finds is checked like
//! the worker's own word. Finding nothing proves nothing, and changes nothing.

use super::{Book, Core, Fact, Record, peer::Peer};
use sealrun_link::timing::backoff;
use sealrun_protocol::{
    Address, Envelope, Identity, JobId, Now,
    mailbox::{ByteTag, Letter, MAX_SEARCH_TAGS, MailboxKey, Message, Name, Search},
    message::{ClientMessage, WorkerMessage},
    route::{Datagram, LinkCommand, Route},
    timers::{RECEIVED_DELAY, RECONNECTING, RUSH_DELAY},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// The relay is slow to notice a machine that lost power, so silence starts a search too.
const FIRST_SILENCE: Duration = Duration::from_millis(700);
/// A worker that has answered before is more likely busy than off.
const SILENCE: Duration = Duration::from_secs(10);
/// The wait for a mirror, and the rest before the same names are sought again. Both double each time.
const PATIENCE: Duration = Duration::from_millis(500);
const REST: Duration = Duration::from_secs(2);
const MOST_GROWTH: u32 = 16;
const MAX_RECEIVED: usize = 1024;
/// Of the names that a mirror gives for its silent fellows, which anybody could have made up.
const MAX_NAMES_CHARS: usize = 200;

/// What a client keeps of one worker's mailbox.
#[derive(Default)]
pub(super) struct Mailbox {
    round: Option<Round>,
    /// What the last round sought and has not found. An answer may come after its round.
    sought: BTreeMap<ByteTag, Name>,
    /// For the next round. See [`Core::seek_keys`].
    keys: Vec<String>,
    /// The jobs that have been asked about since a round last began. During a rest only these are
    /// looked at, so that a call does not cost more for each job that is waiting already.
    fresh: BTreeSet<JobId>,
    /// Whether the last whole round took in the requests that this process has made.
    had_own: bool,
    rounds_ended: u64,
    /// The key that the last round used: 0 for the present one, and then each former one.
    seeker: usize,
    repeats: u32,
    rest_until: Duration,
    last_number: u64,
    /// Whose word a deposit waits for, and the round in which a mirror last said so.
    held_back: Option<(String, u64)>,
    /// Outcomes without a key that have come, and so need no deposit.
    received: Vec<JobId>,
    received_due_at: Option<Duration>,
    quiet_until: Duration,
}

struct Round {
    /// Those still to be asked, the present one last.
    mirrors: Vec<Address>,
    /// Those, and the ones that have been asked. Another process may have saved more since.
    known: Vec<Address>,
    /// In the order of their jobs, which is roughly the order of a mirror's log.
    tags: Vec<ByteTag>,
    /// The places in `tags` of those that the present mirror was last asked for.
    asked: Vec<usize>,
    /// Whether other members have yet to be looked for.
    may_locate: bool,
    /// It seeks only what is new since the last one.
    is_partial: bool,
    give_up_at: Duration,
}

impl Mailbox {
    pub fn handle_rush(&mut self, now: Duration) {
        self.quiet_until = now + RUSH_DELAY;
    }

    pub fn note_asked(&mut self, job: JobId) {
        self.fresh.extend((!self.sought.is_empty()).then_some(job));
    }

    pub fn note_ended(&mut self, job: JobId) {
        self.fresh.remove(&job);
    }

    pub fn note_received(&mut self, job: JobId, now: Duration) {
        self.received.push(job);
        let due_at = self.received_due_at.get_or_insert(self.quiet_until.max(now + RECEIVED_DELAY));
        if self.received.len() >= MAX_RECEIVED {
            *due_at = now;
        }
    }

    /// Said once, since a loss only costs a deposit. Unless `shares` a message, only when it is due.
    pub fn take_received(&mut self, shares: bool, now: Duration) -> Option<ClientMessage> {
        self.received_due_at.take_if(|at| shares || *at <= now)?;
        Some(ClientMessage::Received(std::mem::take(&mut self.received)))
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.received_due_at.into_iter().chain(self.round.as_ref().map(|it| it.give_up_at)).min()
    }

    pub fn patience(&self) -> Duration {
        backoff(PATIENCE, self.repeats, PATIENCE * MOST_GROWTH)
    }
}

impl Core {
    /// Whether the worker's mirrors are being asked for something, and may still answer.
    pub fn is_searching(&self, worker: Address) -> bool {
        self.peers.get(&worker).is_some_and(|peer| peer.mailbox.round.is_some())
    }

    /// Whose word the mirrors need, if they have said that they hold back something that is sought.
    pub fn held_back_for(&self, worker: Address) -> Option<&str> {
        let mailbox = &self.peers.get(&worker)?.mailbox;
        let (whom, round) = mailbox.held_back.as_ref().filter(|_| !mailbox.sought.is_empty())?;
        (mailbox.rounds_ended <= round + 1).then_some(whom)
    }

    /// Whether the worker is absent, and its mirrors have no more to say.
    pub fn is_beyond_reach(&self, worker: Address) -> bool {
        self.is_absent(worker) && !self.is_searching(worker)
    }

    /// If the worker is absent, looks on its mirrors for jobs that other machines gave these keys.
    /// The returned check says when that is over.
    pub fn seek_keys(
        &mut self,
        worker: Address,
        mut keys: Vec<String>,
        now: Now,
    ) -> Option<impl Fn(&Self) -> bool + use<>> {
        self.peers.get(&worker).filter(|peer| peer.absent)?;
        keys.retain(|key| self.book.keyed(worker, key).next().is_none());
        self.seek_now(worker, keys, now)
    }

    /// Likewise for any keys, and for a worker that is only silent.
    pub fn seek_now(
        &mut self,
        worker: Address,
        mut keys: Vec<String>,
        now: Now,
    ) -> Option<impl Fn(&Self) -> bool + use<>> {
        let mailbox = &mut self.peers.get_mut(&worker)?.mailbox;
        keys.first()?;
        let last_round = mailbox.rounds_ended + 1 + u64::from(mailbox.round.is_some());
        mailbox.keys.append(&mut keys);
        self.advance_search(worker, now);
        Some(move |core: &Self| {
            !core.is_searching(worker) || core.peers[&worker].mailbox.rounds_ended >= last_round
        })
    }

    /// Changes whenever a search ends.
    pub fn searches_ended(&self) -> u64 {
        self.searches_ended
    }

    /// Nobody serves this address just now. It may be a worker's or a mirror's.
    pub(super) fn search_without(&mut self, absent: Address, now: Now) {
        self.advance_search(absent, now);
        if !self.peers.contains_key(&absent) {
            self.locate_without(absent, now);
            for worker in self.searches(|round| round.mirrors.last() == Some(&absent)) {
                self.ask_mirror(worker, None, now);
            }
        }
    }

    /// Passes over a silent mirror, or starts a search if the worker seems to be off.
    pub(super) fn advance_search(&mut self, worker: Address, now: Now) {
        let Some(peer) = self.peers.get(&worker) else { return };
        match &peer.mailbox.round {
            Some(round) if round.give_up_at <= now.tick => self.ask_mirror(worker, None, now),
            Some(_) => {}
            None => drop(self.start_search(worker, now)),
        }
    }

    pub(super) fn handle_mailbox(&mut self, message: Message, data: &[u8], now: Now) -> Option<()> {
        match message {
            Message::Found(worker, len) => {
                let letter = self.mailbox_key(worker).open(data, len)?;
                self.handle_letter(worker, letter, now)
            }
            Message::Searched(worker, number, tried) => {
                let mailbox = &mut self.peers.get_mut(&worker)?.mailbox;
                let round = mailbox.round.as_ref().filter(|_| number == mailbox.last_number)?;
                let last = (tried as usize).checked_sub(1).and_then(|at| round.asked.get(at));
                let rest = last.map(|last| last + 1);
                self.ask_mirror(worker, rest, now);
                Some(())
            }
            Message::Located(worker, nonce, mirror, members, items, clock_ms, knows_rows) => self
                .handle_located(
                    (worker, nonce),
                    (mirror, items.unwrap_or_default(), clock_ms),
                    (members, knows_rows == Some(true)),
                    now,
                ),
            Message::HeldBack(worker, silent) => {
                let names = silent.join(" and ");
                let whom = match silent.is_empty() {
                    true => "a node of the relay that is down".into(),
                    false => names.escape_debug().take(MAX_NAMES_CHARS).collect(),
                };
                let mailbox = &mut self.peers.get_mut(&worker)?.mailbox;
                mailbox.held_back = Some((whom, mailbox.rounds_ended));
                Some(())
            }
            Message::Keys(word) => {
                self.handle_key_word(&word, now);
                Some(())
            }
            Message::Search(_) | Message::Locate(..) | Message::AskKeys(_) => None,
        }
    }

    /// A member has been found, which the present round may not know of.
    pub(super) fn search_also(&mut self, worker: Address, mirror: Address, now: Now) -> Option<()> {
        let round = self.peers.get_mut(&worker)?.mailbox.round.as_mut();
        let Round { mirrors, known, .. } = round.filter(|it| !it.known.contains(&mirror))?;
        known.push(mirror);
        mirrors.insert(0, mirror);
        (mirrors.len() == 1).then(|| self.ask_mirror(worker, Some(0), now))
    }

    /// No more members will be found.
    pub(super) fn end_waiting_search(&mut self, worker: Address, now: Now) -> Option<()> {
        let round = self.peers.get(&worker)?.mailbox.round.as_ref()?;
        round.mirrors.is_empty().then(|| self.ask_mirror(worker, None, now))
    }

    fn mailbox_key(&self, worker: Address) -> MailboxKey {
        MailboxKey::new(self.seeker(worker), worker)
    }

    fn seeker(&self, worker: Address) -> &Arc<Identity> {
        let former = self.peers.get(&worker).and_then(|peer| peer.mailbox.seeker.checked_sub(1));
        former.and_then(|at| self.former_keys.get(at)).unwrap_or(&self.identity)
    }

    fn searches(&self, pick: impl Fn(&Round) -> bool) -> Vec<Address> {
        let is_picked = |peer: &Peer| peer.mailbox.round.as_ref().is_some_and(&pick);
        self.peers.iter().filter(|(_, peer)| is_picked(peer)).map(|(worker, _)| *worker).collect()
    }

    fn start_search(&mut self, worker: Address, now: Now) -> Option<()> {
        let (peer, started_ms) = (self.peers.get(&worker)?, self.started_ms.unwrap_or(u64::MAX));
        let silence = peer.silent_since().map_or(Duration::ZERO, |at| now.tick.saturating_sub(at));
        let is_doubted = match peer.heard_at {
            _ if !peer.absent && !peer.mailbox.keys.is_empty() => true,
            None => peer.absent || silence >= FIRST_SILENCE,
            Some(_) => peer.absent && (peer.is_asked || silence >= RECONNECTING),
        };
        // No deposit is left for a borrower.
        if !is_doubted && silence < SILENCE || !peer.permits.is_empty() {
            return None;
        }
        let keys = 1 + self.former_keys_at(worker).len();
        // A request that was made a moment ago and has no receipt is hardly over.
        let has_own = silence >= SILENCE;
        let made_before_ms = if has_own { u64::MAX } else { started_ms };
        let mailbox = &mut self.peers.get_mut(&worker)?.mailbox;
        let is_resting = now.tick < mailbox.rest_until;
        mailbox.seeker =
            (mailbox.seeker + usize::from(!is_resting && !mailbox.sought.is_empty())) % keys;
        let had_own = std::mem::replace(&mut mailbox.had_own, has_own);
        let is_partial = is_resting && had_own == has_own && !mailbox.sought.is_empty();
        let (fresh, peer) = (std::mem::take(&mut mailbox.fresh), &self.peers[&worker]);
        let jobs = match is_partial {
            true => Vec::from_iter(fresh.into_iter().filter(|job| peer.tracks(*job))),
            false => peer.tracked().collect(),
        };
        let (key, names) =
            (self.mailbox_key(worker), wanted(peer, jobs, &self.book, made_before_ms));
        let names = Vec::from_iter(names.into_iter().map(|name| (key.tag(&name), name)));
        let mut mirrors = self.book.mirrors_of(worker);
        let mailbox = &mut self.peers.get_mut(&worker)?.mailbox;
        mailbox.keys.clear();
        let is_repeat = names.iter().all(|(tag, _)| mailbox.sought.contains_key(tag));
        if names.is_empty() || is_repeat && is_resting {
            return None;
        }
        mailbox.repeats = if is_repeat { mailbox.repeats + 1 } else { 0 };
        if !is_partial {
            mailbox.sought.clear();
        }
        let tags = Vec::from_iter(names.iter().map(|(tag, _)| *tag));
        mailbox.sought.extend(names);
        // Members come first, and are the likeliest to be up to date.
        mirrors.reverse();
        mailbox.round = Some(Round {
            known: mirrors.clone(),
            mirrors,
            tags,
            asked: Vec::new(),
            may_locate: true,
            is_partial,
            give_up_at: now.tick,
        });
        self.ask_mirror(worker, Some(0), now);
        Some(())
    }

    /// Asks the present mirror for the tags from this place on. With no place, or nothing left
    /// there, it is the next mirror's turn.
    fn ask_mirror(&mut self, worker: Address, mut from: Option<usize>, now: Now) {
        let seeker = self.seeker(worker).clone();
        let Some(Peer { mailbox, .. }) = self.peers.get_mut(&worker) else { return };
        let Some(mut round) = mailbox.round.take() else { return };
        while let Some(&mirror) = round.mirrors.last() {
            let places = from.replace(0).unwrap_or(usize::MAX)..round.tags.len();
            let left = places.filter(|&at| mailbox.sought.contains_key(&round.tags[at]));
            round.asked = left.take(MAX_SEARCH_TAGS).collect();
            if round.asked.is_empty() {
                round.mirrors.pop();
                continue;
            }
            let tags = round.asked.iter().map(|&at| round.tags[at]).collect();
            mailbox.last_number += 1;
            let search = Search::new(&seeker, worker, mailbox.last_number, tags);
            let head = Envelope::Mailbox(Message::Search(search)).encode();
            self.commands.push_back(LinkCommand::Send(Datagram::new(Route::control(mirror), head)));
            round.give_up_at = now.tick + mailbox.patience();
            mailbox.round = Some(round);
            return;
        }
        let is_lacking = !mailbox.sought.is_empty();
        if is_lacking && std::mem::take(&mut round.may_locate) {
            self.locate_mirrors(worker, now);
        }
        let Some(Peer { mailbox, locator, .. }) = self.peers.get_mut(&worker) else { return };
        if let Some(give_up_at) = locator.give_up_at.filter(|_| is_lacking) {
            mailbox.round = Some(Round { give_up_at, ..round });
            return;
        }
        let rest_until = now.tick + backoff(REST, mailbox.repeats, REST * MOST_GROWTH);
        // A stream of new jobs must not put off the search for the others.
        mailbox.rest_until =
            if round.is_partial { rest_until.min(mailbox.rest_until) } else { rest_until };
        mailbox.rounds_ended += 1;
        // What is to be left may have waited for this.
        self.active.insert(worker);
        self.searches_ended += 1;
        if !mailbox.keys.is_empty() {
            self.start_search(worker, now);
        }
    }

    fn handle_letter(&mut self, worker: Address, letter: Letter, now: Now) -> Option<()> {
        let Letter { tags, job, key, request, statements, .. } = letter;
        let (mailbox_key, known) = (self.mailbox_key(worker), self.book.job(job));
        let mailbox = &mut self.peers.get_mut(&worker)?.mailbox;
        let names = Vec::from_iter(tags.iter().filter_map(|tag| mailbox.sought.remove(tag)));
        // A letter that comes twice must not keep a round alive.
        names.first()?;
        let keys = BTreeSet::from_iter(names.into_iter().filter_map(|name| match name {
            Name::Key(key) | Name::CaselessKey(key) => Some(key),
            Name::Outcome(_) | Name::Request(_) => None,
        }));
        for name in keys.iter().flat_map(|key| key_names(key)) {
            mailbox.sought.remove(&mailbox_key.tag(&name));
        }
        let give_up_at = now.tick + mailbox.patience();
        if let Some(round) = &mut mailbox.round {
            round.give_up_at = give_up_at;
            if request.is_none() && known.is_none_or(|entry| entry.request.is_none()) {
                let tag = mailbox_key.tag(&Name::Request(job));
                mailbox.sought.insert(tag, Name::Request(job));
                round.tags.push(tag);
            }
        }
        if known.is_none() {
            self.save(Record::Job(job, Fact::Found(worker, key)));
        }
        let found = keys.iter().map(|key| WorkerMessage::Found(key.clone(), Some(job)));
        let rest = request.map(WorkerMessage::Request).into_iter();
        for message in found.chain(rest).chain(statements.into_iter().map(WorkerMessage::Statement))
        {
            self.handle_message(worker, message, now);
        }
        keys.iter().for_each(|key| self.link_repeats(worker, key, job));
        Some(())
    }
}

/// What a deposit could answer of the worker's open questions, and of these jobs.
fn wanted(peer: &Peer, jobs: Vec<JobId>, book: &Book, made_before_ms: u64) -> Vec<Name> {
    let mut names = Vec::from_iter(peer.mailbox.keys.iter().flat_map(|key| key_names(key)));
    for query in peer.queries.values() {
        match &query.message {
            ClientMessage::Find(key) => names.extend(key_names(key)),
            ClientMessage::Request(job) | ClientMessage::Watch(job, false) => {
                names.push(Name::Outcome(*job))
            }
            _ => {}
        }
    }
    let mut jobs = Vec::from_iter(jobs.into_iter().filter_map(|job| Some((job, book.job(job)?))));
    jobs.retain(|(_, entry)| {
        entry.receipt.is_some() || entry.is_left_again() || entry.made_ms < Some(made_before_ms)
    });
    jobs.sort_unstable_by_key(|(_, entry)| entry.order);
    for (job, entry) in jobs {
        names.push(Name::Outcome(job));
        names.extend(book.key_to_seek(entry).into_iter().flat_map(key_names));
    }
    names
}

fn key_names(key: &str) -> [Name; 2] {
    [Name::Key(key.into()), Name::CaselessKey(key.into())]
}
