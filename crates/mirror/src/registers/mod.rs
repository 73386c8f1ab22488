//! Keeps the registers: what the relay's mirrors hold in common for others, and merge only forwards.
//!
//! A value is confirmed once a majority of the mirrors holds it. Four rules keep it so:
//!
//! - A new or restored disk answers no query until it has merged from every other listed node.
//! - A mirror ignores a query that counts on a disk whose successor has read it. Otherwise a late
//!   write could complete a majority with the lost disk's answer, after the refill.
//! - Before it answers, a mirror merges from a majority. So one that was away shows every confirmed
//!   value, and takes nothing that one forbids, such as a removed administrator's roster.
//! - A succession is shown only once the mirror has stored that a majority voted for it. So where two
//!   raced, a new disk learns from the others which one won.
//!
//! Workers' redirects are copied along with them, so that they too outlast every disk.

mod old_claims;
mod peers;
mod standing;
mod values;

pub use values::{has_removed, has_renewed, is_register};

use crate::{
    Error,
    calls::is_new_redirect,
    machine::has_gone_back,
    store::{Change, Record, Store},
};
use old_claims::OldClaims;
use peers::Peers;
use sealrun_protocol::{
    Address, Envelope, Now, Rng, codec,
    fleet::{
        Cursor, Exchange, MAX_ROSTER_BYTES, MAX_SUCCESSIONS, Put, Query, Registers, SealedRoster,
        Succession, Value,
    },
    mirror::Redirect,
    old_claims::{Batch, check},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, Route},
};
use sealrun_storage::Disk;
use standing::Standing;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use values::{Source, Writes};

/// Of queries that wait for the vote or for the peers. A party repeats any that is dropped.
const MAX_WAITING_BYTES: usize = 16 << 20;
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// Bounds the time that checking one page's signatures takes.
const VALUES_PER_PAGE: usize = 128;

type Page = (Vec<Value>, Vec<Redirect>);

pub struct Keeper {
    standing: Standing,
    /// What the disk has of that.
    saved: Option<Standing>,
    restore: Option<u64>,
    peers: Peers,
    changes: Changes,
    claims: OldClaims,
    /// For each key with no chosen succession, the successor that each peer has voted for, and when.
    votes: BTreeMap<Address, BTreeMap<Address, (Address, u64)>>,
    waiting: VecDeque<Waiting>,
    waiting_bytes: usize,
}

/// The slots in the order in which they last changed, so that a peer can ask for what is new.
#[derive(Default)]
struct Changes {
    /// Random, since the order does not outlive the process.
    run: u64,
    slots: BTreeMap<u64, Address>,
    places: BTreeMap<Address, u64>,
    /// The slot that changed last, which may be a log of claims.
    newest: Option<Address>,
}

struct Waiting {
    query: Query,
    reply_to: (Route, u64),
    arrived: Now,
    /// The read of the peers that comes first.
    read: u64,
}

impl Keeper {
    pub fn open<D: Disk>(own: Address, store: &mut Store<D>, mut rng: Rng) -> Result<Self, Error> {
        let mut changes = Changes { run: rng.u64(), ..Changes::default() };
        let registers = store.index.workers.iter().filter(|(_, log)| is_register(log));
        let mut claims = OldClaims::default();
        for slot in Vec::from_iter(registers.map(|(&slot, _)| slot)) {
            if !claims.load(store, slot)? {
                changes.note(slot);
            }
        }
        let saved = Standing::load(&mut store.log.disk)?;
        // The file is saved before any register, so registers without it are an earlier release's.
        let has_merged = changes.newest.is_some();
        let standing = saved.clone().unwrap_or(Standing { has_merged, ..Standing::default() });
        let redirected = store.index.workers.iter().filter(|(_, log)| log.redirect.is_some());
        redirected.for_each(|(&worker, _)| changes.note(worker));
        let (peers, (restore, votes, waiting, waiting_bytes)) =
            (Peers::new(own, rng), Default::default());
        Ok(Self { standing, saved, restore, peers, changes, claims, votes, waiting, waiting_bytes })
    }

    pub fn note_redirect(&mut self, worker: Address) {
        self.changes.note(worker);
    }

    pub fn set_restore(&mut self, restore: Option<u64>) {
        self.restore = restore;
    }

    /// Gives back the vote that reboots have taken. Returns `false` if a known restore has.
    pub fn vouch<D: Disk>(&mut self, store: &mut Store<D>) -> Result<bool, Error> {
        if has_gone_back(self.restore, self.standing.restore) {
            return Ok(self.peers.is_alone());
        }
        self.standing.restore = self.restore;
        // Its peers did not count what they have read of it so far.
        self.changes.run = self.changes.run.wrapping_add(1);
        self.save(store).map(|_| true)
    }

    /// A node with no peers votes only for as long as it has none: they may have yet to dial it.
    pub fn has_vote(&self) -> bool {
        self.has_merged() || self.peers.is_alone()
    }

    /// Whether every listed node answers and has a vote.
    pub fn may_lose_a_disk(&self) -> bool {
        self.has_merged() && !self.peers.is_alone() && self.peers.are_all_voting()
    }

    /// The slot whose sync every answer must await.
    pub fn newest_slot(&self) -> Option<Address> {
        self.changes.newest
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) {
        match event {
            LinkEvent::Up => self.peers.handle_up(now.tick),
            LinkEvent::Mirrors(list) => {
                self.peers.handle_mirrors(list, now.tick);
                for (node, mirror) in self.peers.mirrors() {
                    self.standing.mirrors.entry(node.into()).or_insert(mirror);
                }
            }
            _ => {}
        }
    }

    /// [`Self::poll_answer`] answers it.
    pub fn handle_query(&mut self, query: Query, reply_to: (Route, u64), now: Now) {
        let waiting =
            Waiting { query, reply_to, arrived: now, read: self.peers.begin_read(now.tick) };
        if self.waiting_bytes < MAX_WAITING_BYTES {
            self.waiting_bytes += waiting.bytes();
            self.waiting.push_back(waiting);
        }
    }

    /// A disk that may have yet to copy some of the claims does not answer.
    pub fn old_claims<D: Disk>(
        &self,
        number: u64,
        Delivery { from, data: asked, .. }: &Delivery,
        store: &mut Store<D>,
    ) -> Result<Option<Datagram>, Error> {
        let Some(query) = codec::decode(asked).ok().filter(|_| self.has_vote()) else {
            return Ok(None);
        };
        let data = codec::encode(&old_claims::page(store, &query)?);
        let head = Envelope::OldClaimsPage(number, check(asked, &data)).encode();
        Ok(Some(Datagram { to: vec![(*from, head)], data: data.into() }))
    }

    /// The worker to which a log of claims is charged.
    pub fn claimant(&self, slot: &Address) -> Option<Address> {
        self.claims.worker_of(slot)
    }

    /// Returns the datagram to send in answer.
    pub fn handle_exchange<D: Disk>(
        &mut self,
        (message, data): (Exchange, &[u8]),
        store: &mut Store<D>,
        has_room: bool,
        now: Now,
    ) -> Result<Option<Datagram>, Error> {
        let (nonce, has_vote) = match message {
            Exchange::Poll { mirror, nonce, cursor } => {
                return self.page(mirror, nonce, cursor, store);
            }
            Exchange::Page { nonce, has_vote, .. } => (nonce, has_vote),
        };
        let Some(peer) = self.peers.awaited(nonce) else { return Ok(None) };
        let Ok((page, redirects)) = codec::decode::<Page>(data) else {
            return Ok(None);
        };
        for to in redirects.into_iter().take(VALUES_PER_PAGE) {
            if is_new_redirect(store, &to) {
                if !has_room || store.is_blocked() {
                    return Ok(None);
                }
                let worker = to.worker.address();
                store.add(&Record::Change(worker, Change::Redirect(to)))?;
                self.changes.note(worker);
            }
        }
        let source = if self.standing.has_merged { Source::Peer } else { Source::Refill };
        for value in page.into_iter().take(VALUES_PER_PAGE) {
            if let Value::Claims(batch) = value {
                let is_new = self.claims.is_news(&batch) && batch.is_genuine();
                if is_new && !(has_room && self.write_claims(batch, store)?) {
                    return Ok(None);
                }
                continue;
            }
            let key = value.key();
            let vote =
                if let Value::Succession(at, it) = &value { Some((it.to(), *at)) } else { None };
            let writes = values::merge(store, value, source, now.wall_ms)?;
            let is_held = writes.is_empty() || has_room && self.write(writes, store)?;
            if !is_held {
                return Ok(None);
            }
            let Some(key) = key else { continue };
            if !matches!(values::held(store, key)?, Some(Value::Succession(..))) {
                self.votes.remove(&key);
            } else if let Some(vote) = vote.filter(|_| has_vote) {
                self.votes.entry(key).or_default().insert(peer, vote);
            }
        }
        self.peers.handle_page(&message, now.tick);
        Ok(None)
    }

    /// Call it after every input. Returns what to send.
    pub fn advance<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        now: Now,
    ) -> Result<Vec<LinkCommand>, Error> {
        let newest = self.changes.newest.and_then(|slot| store.worker(&slot));
        let is_synced = newest.is_none_or(|log| log.changed_at < store.log.durable());
        if !self.has_merged() && is_synced && self.peers.are_all_read() && !self.peers.is_alone() {
            (self.standing.has_merged, self.standing.restore) = (true, self.restore);
            // Its peers did not count what they have read of it so far.
            self.changes.run = self.changes.run.wrapping_add(1);
            tracing::info!("the mirror has merged the other nodes' registers, and has a vote");
            self.save(store)?;
        }
        while let Some(old) =
            self.waiting.pop_front_if(|it| it.arrived.tick + LONGEST_WAIT <= now.tick)
        {
            self.waiting_bytes -= old.bytes();
        }
        Ok(self.peers.due(self.has_vote(), now.tick))
    }

    /// The answer to the next query that can have one: a datagram for each roster that it needs.
    /// `admits` says whether a party may store so many bytes under a key.
    pub fn poll_answer<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        admits: impl FnOnce(&Store<D>, Address, u64) -> bool,
    ) -> Result<Option<Vec<Datagram>>, Error> {
        let has_vote = self.has_vote();
        let is_ready = |it: &mut Waiting| has_vote && self.peers.is_majority_read(it.read);
        let Some(waiting) = self.waiting.pop_front_if(is_ready) else { return Ok(None) };
        self.waiting_bytes -= waiting.bytes();
        let Waiting { mut query, reply_to, arrived, .. } = waiting;
        if self.counts_a_lost_disk(&query.voters) {
            return Ok(Some(Vec::new()));
        }
        let put_key =
            if let Some(Put::Succession(it)) = &query.put { Some(it.from()) } else { None };
        let value = query.put.take().map(|put| match put {
            Put::Roster(roster) => Value::Roster(roster),
            Put::Succession(succession) => Value::Succession(0, succession),
        });
        if let Some((key, value)) = value.and_then(|value| Some((value.key()?, value))) {
            let writes = values::merge(store, value, Source::Party, arrived.wall_ms)?;
            if writes.first().is_some_and(|(_, bytes)| admits(store, key, bytes.len() as u64)) {
                self.write(writes, store)?;
            }
        }
        let mut bare = Registers::default();
        for &key in &query.successors_of {
            if bare.successions.len() < MAX_SUCCESSIONS {
                bare.successions.extend(self.chosen(store, key)?);
            }
        }
        if let Some(key) = put_key
            && let Some(Value::Succession(_, it) | Value::Chosen(_, it, _)) =
                values::held(store, key)?
        {
            bare.vote = Some(it.to());
        }
        let head = (reply_to.0, Envelope::FleetAnswer(reply_to.1).encode());
        let datagram = |part| Datagram { to: vec![head.clone()], data: codec::encode(part).into() };
        Ok(Some(answer(store, &query, bare)?.iter().map(datagram).collect()))
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.peers.poll_timeout()
    }

    /// The key's succession, if this mirror has stored that it is chosen, or can do so now.
    fn chosen<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        key: Address,
    ) -> Result<Option<(u64, Succession)>, Error> {
        let (time_ms, own) = match values::held(store, key)? {
            Some(Value::Chosen(time_ms, chosen, majority_ms)) => {
                return Ok(Some((majority_ms.unwrap_or(time_ms).min(time_ms), chosen)));
            }
            Some(Value::Succession(time_ms, own)) => (time_ms, own),
            _ => return Ok(None),
        };
        let vote_of = |(_, peer)| self.votes.get(&key)?.get(&peer);
        let agreeing = self.peers.mirrors().filter_map(vote_of).filter(|vote| vote.0 == own.to());
        let mut times = Vec::from_iter(agreeing.map(|vote| vote.1).chain([time_ms]));
        times.sort_unstable();
        // The last vote of the first majority, so that no one slow clock revives an expired ticket.
        let Some(last) = (0..times.len()).find(|&others| self.peers.is_majority(others)) else {
            return Ok(None);
        };
        let chosen = Value::Chosen(time_ms, own.clone(), Some(times[last]));
        let writes = values::merge(store, chosen, Source::Peer, time_ms)?;
        if !self.write(writes, store)? {
            return Ok(None);
        }
        self.votes.remove(&key);
        Ok(Some((time_ms.min(times[last]), own)))
    }

    fn counts_a_lost_disk(&self, voters: &[Address]) -> bool {
        voters.iter().any(|voter| self.standing.replaced.contains(voter))
    }

    fn has_merged(&self) -> bool {
        self.standing.has_merged && self.standing.restore == self.restore
    }

    /// Returns `false` if the disk is full.
    fn save<D: Disk>(&mut self, store: &mut Store<D>) -> Result<bool, Error> {
        let is_saved = |saved: &Option<Standing>| saved.as_ref() == Some(&self.standing);
        if !is_saved(&self.saved) && self.standing.save(&mut store.log.disk)? {
            self.saved = Some(self.standing.clone());
        }
        Ok(is_saved(&self.saved))
    }

    fn write<D: Disk>(&mut self, writes: Writes, store: &mut Store<D>) -> Result<bool, Error> {
        if store.is_blocked() || !self.save(store)? {
            return Ok(false);
        }
        for (slot, bytes) in writes {
            values::write(store, (slot, 1), &bytes)?;
            self.changes.note(slot);
        }
        store.spill().map(|()| true)
    }

    fn write_claims<D: Disk>(&mut self, batch: Batch, store: &mut Store<D>) -> Result<bool, Error> {
        if store.is_blocked() || !self.save(store)? {
            return Ok(false);
        }
        let slot = old_claims::slot(batch.worker());
        let seq = store.worker(&slot).map_or(0, |log| log.last.seq) + 1;
        self.claims.note(&batch, seq);
        values::write(store, (slot, seq), &codec::encode(&Value::Claims(batch)))?;
        self.changes.newest = Some(slot);
        store.spill().map(|()| true)
    }

    /// It goes only to a listed mirror's own address, so no stranger learns a nonce or a roster.
    fn page<D: Disk>(
        &mut self,
        mirror: Address,
        nonce: u64,
        cursor: Cursor,
        store: &mut Store<D>,
    ) -> Result<Option<Datagram>, Error> {
        let Some((node, _)) = self.peers.mirrors().find(|peer| peer.1 == mirror) else {
            return Ok(None);
        };
        self.standing.note_reader(node, mirror);
        let saved = self.saved.as_ref().map_or(&[][..], |saved| &saved.replaced);
        if saved != self.standing.replaced && !self.save(store)? {
            return Ok(None);
        }
        let run = self.changes.run;
        let mut cursor =
            if cursor.run == run { cursor } else { Cursor { run, ..Cursor::default() } };
        let (mut page, mut bytes, mut count) = (Page::default(), 0, 0);
        while count < VALUES_PER_PAGE
            && let Some(((slot, seq), after)) = self.next_value(cursor)
        {
            let value = values::read_entry(store, slot, seq)?;
            let redirect = store.worker(&slot).and_then(|log| log.redirect.as_deref());
            bytes += codec::encoded_len(&(&value, redirect));
            if bytes > MAX_ROSTER_BYTES && count > 0 {
                break;
            }
            page.0.extend(value);
            page.1.extend(redirect.cloned());
            (cursor, count) = (after, count + 1);
        }
        let (is_last, has_vote) = (self.next_value(cursor).is_none(), self.has_vote());
        let head =
            Envelope::Registers(Exchange::Page { nonce, cursor, is_last, has_vote }).encode();
        let to = vec![(Route::control(mirror), head)];
        Ok(Some(Datagram { to, data: codec::encode(&page).into() }))
    }

    /// The slot and entry that a peer reads next, and its cursor after that.
    fn next_value(&self, cursor: Cursor) -> Option<((Address, u64), Cursor)> {
        if let Some((place, &slot)) = self.changes.slots.range(cursor.next..).next() {
            return Some(((slot, 1), Cursor { next: place + 1, ..cursor }));
        }
        let entry = self.claims.locate(cursor.batches)?;
        Some((entry, Cursor { batches: cursor.batches + 1, ..cursor }))
    }
}

impl Waiting {
    fn bytes(&self) -> usize {
        size_of::<Self>() + codec::encoded_len(&self.query)
    }
}

impl Changes {
    fn note(&mut self, slot: Address) {
        let place = self.slots.last_key_value().map_or(0, |(last, _)| last + 1);
        self.slots.insert(place, slot);
        if let Some(old) = self.places.insert(slot, place) {
            self.slots.remove(&old);
        }
        self.newest = Some(slot);
    }
}

/// Adds the rosters to an answer.
fn answer<D: Disk>(
    store: &mut Store<D>,
    query: &Query,
    bare: Registers,
) -> Result<Vec<Registers>, Error> {
    let rosters = Vec::from_iter(values::rosters(store, query.fleet)?.into_iter().map(|it| it.1));
    let mut digests = rosters.iter().map(SealedRoster::digest);
    let (digest, others) = (digests.next(), digests.collect());
    let bare = Registers { digest, others, ..bare };
    let unknown = rosters.into_iter().filter(|roster| !query.known.contains(&roster.digest()));
    let parts = Vec::from_iter(unknown.map(|it| Registers { roster: Some(it), ..bare.clone() }));
    Ok(if parts.is_empty() { vec![bare] } else { parts })
}
