//! Keeps the registers: what the relay's mirrors hold in common for fleets.
//!
//! A party writes to a majority, and reads from one. The mirrors copy each other's registers, so that
//! disks can be replaced one at a time. A new or restored disk has no *vote* until it has read every
//! other listed node, and says so in its answers. A new one gives none. Before it takes a bulletin, a
//! mirror reads a majority, so that one which was away takes none from a removed administrator.
//!
//! Workers' redirects are copied along with them, so that they too outlast every disk.

mod neighbours;
mod old_claims;
mod peers;
mod reach;
mod standing;
mod values;

pub use values::{has_lapsed, has_removed, is_register, revocation_of};

use crate::{
    Error,
    calls::is_new_redirect,
    machine::has_gone_back,
    store::{Change, Record, Store},
};
use neighbours::Neighbours;
use old_claims::OldClaims;
use peers::Peers;
use sealrun_protocol::{
    Address, Envelope, Now, Rng, codec,
    fleet::{
        Bulletin, Cursor, Exchange, MAX_BULLETIN_BYTES, MAX_SUCCESSIONS, Put, Query, Registers,
        Value,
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

/// Of queries that wait for the peers. A party repeats any that is dropped.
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
    /// What the disk has of those.
    neighbours: Neighbours,
    changes: Changes,
    claims: OldClaims,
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
    /// The read of the peers that comes first, if any does.
    read: Option<u64>,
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
        let neighbours = Neighbours::load(&mut store.log.disk)?;
        let peers = Peers::new(own, neighbours.all.clone(), rng);
        Ok(Self {
            standing,
            saved,
            restore: None,
            peers,
            neighbours,
            changes,
            claims,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
        })
    }

    pub fn note_redirect(&mut self, worker: Address) {
        self.changes.note(worker);
    }

    pub fn set_restore(&mut self, restore: Option<u64>) {
        self.restore = restore;
        if restore != self.neighbours.restore {
            self.peers.forget_joins();
        }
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
            LinkEvent::Mirrors(list) => self.peers.handle_mirrors(list, now.tick),
            _ => {}
        }
    }

    /// [`Self::poll_answer`] answers it.
    pub fn handle_query(&mut self, query: Query, reply_to: (Route, u64), now: Now) {
        let read =
            query.put.as_ref().and_then(Put::bulletin).map(|_| self.peers.begin_read(now.tick));
        let waiting = Waiting { query, reply_to, arrived: now, read };
        if self.waiting_bytes < MAX_WAITING_BYTES {
            self.waiting_bytes += waiting.bytes();
            self.waiting.insert(read.map_or(0, |_| self.waiting.len()), waiting);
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
        let nonce = match message {
            Exchange::Poll { mirror, nonce, cursor } => {
                return self.page(mirror, nonce, cursor, store);
            }
            Exchange::Page { nonce, .. } => nonce,
        };
        if !self.peers.awaits(nonce) {
            return Ok(None);
        }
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
            let writes = values::merge(store, value, source, now.wall_ms)?;
            let is_held = writes.is_empty() || has_room && self.write(writes, store)?;
            if !is_held {
                return Ok(None);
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
        self.save_neighbours(store)?;
        let newest = self.changes.newest.and_then(|slot| store.worker(&slot));
        let is_synced = newest.is_none_or(|log| log.changed_at < store.log.durable());
        let has_read_enough = match self.standing.has_merged {
            true => self.peers.are_all_read(),
            false => self.peers.fill_a_new_disk(now.tick),
        };
        if !self.has_merged() && is_synced && has_read_enough && !self.peers.is_alone() {
            (self.standing.has_merged, self.standing.restore) = (true, self.restore);
            // Its peers did not count what they have read of it so far.
            self.changes.run = self.changes.run.wrapping_add(1);
            tracing::info!("the mirror has merged the other nodes' registers, and has a vote");
            self.save(store)?;
        }
        self.waiting.retain(|it| {
            let is_kept = now.tick < it.arrived.tick + LONGEST_WAIT;
            self.waiting_bytes -= if is_kept { 0 } else { it.bytes() };
            is_kept
        });
        Ok(self.peers.due(self.has_vote(), now.tick))
    }

    /// The answer to the next query that can have one: a datagram for each bulletin that it needs.
    /// `admits` says whether a party may store so many bytes under a key.
    pub fn poll_answer<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        admits: impl FnOnce(&Store<D>, Address, u64) -> bool,
    ) -> Result<Option<Vec<Datagram>>, Error> {
        let has_been_filled = self.standing.has_merged || self.peers.is_alone();
        let is_ready = |it: &mut Waiting| {
            has_been_filled && it.read.is_none_or(|read| self.peers.is_majority_read(read))
        };
        let Some(waiting) = self.waiting.pop_front_if(is_ready) else { return Ok(None) };
        self.waiting_bytes -= waiting.bytes();
        let Waiting { mut query, reply_to, arrived, .. } = waiting;
        let value = query.put.take().map(|put| match put {
            Put::Bulletin(bulletin) => Value::Bulletin(bulletin),
            Put::Succession(succession) => Value::Succession(0, succession),
        });
        if let Some((key, value)) = value.and_then(|value| Some((value.key()?, value))) {
            let writes = values::merge(store, value, Source::Party, arrived.wall_ms)?;
            if writes.first().is_some_and(|(_, bytes)| admits(store, key, bytes.len() as u64)) {
                self.write(writes, store)?;
            }
        }
        let mut bare = Registers { has_vote: self.has_vote(), ..Registers::default() };
        for &key in &query.successors_of {
            if bare.successions.len() < MAX_SUCCESSIONS {
                bare.successions
                    .extend(values::held(store, key)?.filter(|it| it.succession().is_some()));
            }
        }
        let head = (reply_to.0, Envelope::FleetAnswer(reply_to.1).encode());
        let datagram = |part| Datagram { to: vec![head.clone()], data: codec::encode(part).into() };
        Ok(Some(answer(store, &query, bare)?.iter().map(datagram).collect()))
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.peers.poll_timeout()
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

    fn save_neighbours<D: Disk>(&mut self, store: &mut Store<D>) -> Result<(), Error> {
        if self.peers.take_news() {
            let all = self.peers.neighbours().cloned().collect();
            let neighbours = Neighbours { restore: self.restore, all };
            if neighbours != self.neighbours {
                neighbours.save(&mut store.log.disk)?;
                self.neighbours = neighbours;
            }
        }
        Ok(())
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

    /// It goes only to a listed mirror's own address, so no stranger learns a nonce or a bulletin.
    fn page<D: Disk>(
        &mut self,
        mirror: Address,
        nonce: u64,
        cursor: Cursor,
        store: &mut Store<D>,
    ) -> Result<Option<Datagram>, Error> {
        if !self.peers.has(mirror) {
            return Ok(None);
        }
        // The asker may get its vote by this page, so no restart may forget its disk.
        self.save_neighbours(store)?;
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
            if bytes > MAX_BULLETIN_BYTES && count > 0 {
                break;
            }
            page.0.extend(value);
            page.1.extend(redirect.cloned());
            (cursor, count) = (after, count + 1);
        }
        let (is_last, has_vote) = (self.next_value(cursor).is_none(), self.has_vote());
        let saw_it_join = self.peers.saw_join(mirror).then_some(true);
        let head = Exchange::Page { nonce, cursor, is_last, has_vote, saw_it_join };
        let head = Envelope::Registers(head).encode();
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

/// Adds the bulletins to an answer.
fn answer<D: Disk>(
    store: &mut Store<D>,
    query: &Query,
    bare: Registers,
) -> Result<Vec<Registers>, Error> {
    let held = Vec::from_iter(values::bulletins(store, query.fleet)?.into_iter().map(|it| it.1));
    let bare = Registers { digests: held.iter().map(Bulletin::digest).collect(), ..bare };
    let unknown = held.into_iter().filter(|it| !query.known.contains(&it.digest()));
    let parts = Vec::from_iter(unknown.map(|it| Registers { bulletin: Some(it), ..bare.clone() }));
    Ok(if parts.is_empty() { vec![bare] } else { parts })
}
