//! What users have left for workers that are off, and the quotas on it.
//!
//! Each worker's items are a log of their own in the store, so they are synced and scrubbed as a
//! journal is. An item goes at its worker's word, or once its lifetime is over in this mirror's
//! running time. Cancels have none, since an accepted job never expires. An item's inputs are [blobs](crate::blobs), which stay for as long as an item names them.

use crate::{
    Error,
    store::{Change, Placement, Record, Store},
};
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, BlobId, Hash, codec,
    left::{Item, Limit, MAX_BLOBS, MAX_ITEMS, MAX_NAMED, Mark, is_tray, tray},
    limits::{MAX_ENTRY_PAYLOAD_BYTES, MAX_LIFETIME_MS},
    mailbox::ByteTag,
    mirror::Entry,
};
use sealrun_storage::Disk;
use sealrun_transfer::piece_file::SLOT_BYTES;
use std::collections::{BTreeMap, BTreeSet};

/// For clocks that disagree about when a request expires.
const GRACE_MS: u64 = 3600 * 1000;

/// How much may be left.
#[derive(Clone, Copy, Debug)]
pub struct LeftQuota {
    /// Of requests, for one worker, which holds them in memory until it has decided them. One user
    /// may take three quarters. Cancels may go on to twice as much.
    pub request_bytes: u64,
    /// Of large inputs, for one user and one worker.
    pub input_bytes: u64,
}

pub struct Left {
    run: u64,
    /// By worker, and then by place in its log. No inner map is empty.
    items: BTreeMap<Address, BTreeMap<u64, Kept>>,
    /// The workers and users whose inputs the blob store has yet to be told of.
    changed: BTreeSet<(Address, Address)>,
}

struct Kept {
    id: Hash,
    user: Address,
    bytes: u64,
    /// In [`crate::store::Store`]'s uptime.
    expires_ms: u64,
    is_cancel: bool,
    /// It is a copy that this mirror would have refused its user, so it reserves no room.
    is_excess: bool,
    blobs: Vec<(BlobId, u32)>,
    keys: Option<Vec<ByteTag>>,
}

/// An entry of a worker's log of items.
#[derive(Encode, Decode)]
#[cbor(flat)]
enum Note {
    /// With when it expires, a field that only release 0.4.0 stored, and whether it is an excess.
    #[n(0)]
    Kept(#[n(0)] Box<Item>, #[n(1)] u64, #[n(2)] Option<Vec<Vec<Address>>>, #[n(3)] Option<bool>),
    #[n(1)]
    Gone(#[n(0)] Vec<Hash>),
}

impl Default for LeftQuota {
    fn default() -> Self {
        Self { request_bytes: 64 << 20, input_bytes: 5 << 40 }
    }
}

impl Left {
    pub fn open<D: Disk>(store: &mut Store<D>, run: u64) -> Result<Self, Error> {
        let mut left = Self { run, items: BTreeMap::new(), changed: BTreeSet::new() };
        let logs = store.index.workers.iter().take_while(|(address, _)| is_tray(address));
        let logs = Vec::from_iter(logs.map(|(&at, log)| (at, log.first_seq()..=log.last.seq)));
        for (log, seqs) in logs {
            let mut owner = None;
            for seq in seqs {
                match (read(store, log, seq)?, owner) {
                    (Some(Note::Kept(item, expires_ms, _, is_excess)), _) => {
                        owner = Some(item.cover.worker);
                        left.insert(seq, &item, expires_ms, is_excess.is_some());
                    }
                    (Some(Note::Gone(ids)), Some(worker)) => left.forget(worker, &ids),
                    _ => {}
                }
            }
        }
        Ok(left)
    }

    /// Where the store has a worker's items.
    pub fn log_of(worker: Address) -> Address {
        tray(worker, worker)
    }

    pub fn mark(&self, worker: Address) -> Option<Mark> {
        Some(Mark { run: self.run, seq: *self.items.get(&worker)?.last_key_value()?.0 })
    }

    pub fn has(&self, worker: Address, id: Hash) -> bool {
        self.of(worker).any(|kept| kept.id == id)
    }

    /// Whether it has the item, and has set room aside for its inputs.
    pub fn has_admitted(&self, worker: Address, id: Hash) -> bool {
        self.of(worker).any(|kept| kept.id == id && !kept.is_excess)
    }

    pub fn all_inputs(&self, worker: Address) -> BTreeSet<BlobId> {
        self.of(worker).flat_map(|kept| &kept.blobs).map(|(blob, _)| *blob).collect()
    }

    pub fn ids(&self, worker: Address, user: Address) -> Vec<Hash> {
        self.of(worker)
            .filter(|kept| kept.user == user)
            .map(|kept| kept.id)
            .take(MAX_NAMED)
            .collect()
    }

    /// The tags of the reagents' keys that are left for the worker, unless an item does not name its own.
    pub fn keys(&self, worker: Address) -> Option<BTreeSet<&ByteTag>> {
        let requests = self.of(worker).filter(|kept| !kept.is_cancel);
        let all: Option<Vec<_>> = requests.map(|kept| kept.keys.as_ref()).collect();
        Some(all?.into_iter().flatten().collect())
    }

    pub fn all_ids(&self, worker: Address) -> BTreeSet<Hash> {
        self.of(worker).map(|kept| kept.id).collect()
    }

    /// Of the worker's items, without their large inputs.
    pub fn bytes(&self, worker: Address) -> u64 {
        self.of(worker).map(|kept| kept.bytes).sum()
    }

    pub fn workers(&self) -> Vec<Address> {
        self.items.keys().copied().collect()
    }

    pub fn all_bytes(&self) -> u64 {
        self.items.keys().map(|&worker| self.bytes(worker)).sum()
    }

    pub fn cancel_bytes(&self) -> u64 {
        let all = self.items.values().flat_map(BTreeMap::values);
        all.filter(|kept| kept.is_cancel).map(|kept| kept.bytes).sum()
    }

    /// The limit that a new item would exceed. `spare_bytes` is the disk's room for blobs.
    pub fn obstacle(
        &self,
        item: &Item,
        quota: LeftQuota,
        spare_bytes: u64,
        workers_room: u64,
    ) -> Option<Limit> {
        let (worker, user) = (item.cover.worker, item.user.address());
        let most = quota.request_bytes * if item.cover.cancels { 2 } else { 1 };
        let own: u64 = self.of(worker).filter(|it| it.user == user).map(|it| it.bytes).sum();
        let bytes = codec::encoded_len(item) as u64;
        for (used, most) in [(own, most / 4 * 3), (self.bytes(worker), most)] {
            if used + bytes > most {
                return Some(Limit::Requests(most));
            }
        }
        let reserved = |kept: &mut dyn Iterator<Item = &Kept>| {
            let (mut all, admitted) = (BTreeMap::new(), kept.filter(|it| !it.is_excess));
            admitted.flat_map(|kept| &kept.blobs).for_each(|&blob| add_input(&mut all, blob));
            all
        };
        let mut inputs = reserved(&mut self.of(worker).filter(|it| it.user == user));
        let before = input_bytes(&inputs);
        item.cover.blobs.iter().for_each(|&blob| add_input(&mut inputs, blob));
        let needed = input_bytes(&inputs) - before;
        if needed == 0 {
            return None;
        } else if before + needed > quota.input_bytes {
            return Some(Limit::Inputs(quota.input_bytes));
        }
        // A worker copies each input under its own name before this one can go, and needs room for
        // results too. So left inputs get a third of the room that they find.
        let lacks = |room, kept: &mut dyn Iterator<Item = &Kept>| {
            3 * needed + 2 * input_bytes(&reserved(kept)) > room
        };
        (lacks(spare_bytes, &mut self.items.values().flat_map(BTreeMap::values))
            || lacks(workers_room, &mut self.of(worker)))
        .then_some(Limit::Room)
    }

    /// Whether to take another mirror's item. It may have been confirmed, so neither a later policy nor
    /// a quota keeps it out. But no honest one of so many `mirrors` has more than twice its quota.
    pub fn may_copy(
        &self,
        worker: Address,
        item: &Item,
        quota: LeftQuota,
        mirrors: usize,
        room: u64,
    ) -> bool {
        let bytes = codec::encoded_len(item) as u64;
        let most = quota.request_bytes.saturating_mul(2 * mirrors as u64);
        let is_sound =
            item.cover.worker == worker && item.cover.blobs.len() <= MAX_BLOBS && item.is_genuine();
        is_sound && bytes <= room && self.bytes(worker) + bytes <= most
    }

    /// For its lifetime, or `most_ms` if that is less. Nothing may report it until it is synced.
    pub fn keep<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        item: Item,
        most_ms: u64,
        is_excess: bool,
    ) -> Result<(), Error> {
        let lifetime_ms = item.cover.lifetime_ms.min(MAX_LIFETIME_MS) + GRACE_MS;
        let (worker, expires_ms) =
            (item.cover.worker, store.index.uptime_ms + lifetime_ms.min(most_ms));
        self.insert(next_seq(store, worker), &item, expires_ms, is_excess);
        write(store, worker, &Note::Kept(item.into(), expires_ms, None, is_excess.then_some(true)))
    }

    /// The items after `from`, as far as one datagram holds them, and how far that is.
    pub fn read<D: Disk>(
        &self,
        store: &mut Store<D>,
        worker: Address,
        from: Option<Mark>,
    ) -> Result<(Mark, Vec<Item>), Error> {
        let seq = from.filter(|from| from.run == self.run).map_or(0, |from| from.seq);
        let (mut mark, mut items, mut bytes) = (Mark { run: self.run, seq }, Vec::new(), 0);
        let later = self.items.get(&worker).into_iter().flatten().filter(|(at, _)| **at > seq);
        for (&at, kept) in later.take(MAX_ITEMS) {
            bytes += kept.bytes;
            if bytes > MAX_ENTRY_PAYLOAD_BYTES as u64 {
                break;
            }
            mark.seq = at;
            if let Some(Note::Kept(item, ..)) = read(store, Self::log_of(worker), at)? {
                items.push(*item);
            }
        }
        Ok((mark, items))
    }

    /// As many of these as one datagram holds, and those that it has, each with the time that it has left.
    pub fn read_copies<D: Disk>(
        &self,
        store: &mut Store<D>,
        worker: Address,
        ids: &[Hash],
    ) -> Result<(u32, Vec<(Item, u64)>), Error> {
        let all = self.items.get(&worker).into_iter().flatten();
        let by_id = BTreeMap::from_iter(all.map(|(&seq, kept)| (kept.id, (seq, kept))));
        let (mut tried, mut items, mut bytes) = (0, Vec::new(), 0);
        for id in ids.iter().take(MAX_ITEMS) {
            if let Some(&(seq, kept)) = by_id.get(id) {
                bytes += kept.bytes;
                if bytes > MAX_ENTRY_PAYLOAD_BYTES as u64 {
                    break;
                }
                if let Some(Note::Kept(item, ..)) = read(store, Self::log_of(worker), seq)? {
                    items.push((*item, kept.expires_ms.saturating_sub(store.index.uptime_ms)));
                }
            }
            tried += 1;
        }
        Ok((tried, items))
    }

    /// Drops the worker's items whose IDs `is_done` picks.
    pub fn drop<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        worker: Address,
        is_done: impl Fn(Hash) -> bool,
    ) -> Result<(), Error> {
        let ids = Vec::from_iter(self.of(worker).map(|kept| kept.id).filter(|&id| is_done(id)));
        for ids in ids.chunks(MAX_ITEMS) {
            let last = next_seq(store, worker);
            self.forget(worker, ids);
            write(store, worker, &Note::Gone(ids.into()))?;
            // The last entry stays, so that the log never uses a number twice.
            let first = self.items.get(&worker).and_then(|items| items.keys().next().copied());
            store
                .add(&Record::Change(Self::log_of(worker), Change::Trim(first.unwrap_or(last))))?;
        }
        Ok(())
    }

    pub fn drop_expired<D: Disk>(&mut self, store: &mut Store<D>) -> Result<(), Error> {
        for worker in Vec::from_iter(self.items.keys().copied()) {
            let expired = self.of(worker).filter(|kept| kept.expires_ms <= store.index.uptime_ms);
            let expired = BTreeSet::from_iter(expired.map(|kept| kept.id));
            self.drop(store, worker, |id| expired.contains(&id))?;
        }
        Ok(())
    }

    /// A worker and a user whose inputs have changed.
    pub fn poll_change(&mut self) -> Option<(Address, Address)> {
        self.changed.pop_first()
    }

    /// Those that the user may store for the worker, with the pieces of each.
    pub fn inputs(&self, worker: Address, user: Address) -> BTreeMap<BlobId, u32> {
        let (mut inputs, own) = (BTreeMap::new(), self.of(worker).filter(|it| it.user == user));
        own.flat_map(|kept| &kept.blobs).for_each(|&blob| add_input(&mut inputs, blob));
        inputs
    }

    fn of(&self, worker: Address) -> impl Iterator<Item = &Kept> {
        self.items.get(&worker).into_iter().flat_map(BTreeMap::values)
    }

    fn insert(&mut self, seq: u64, item: &Item, expires_ms: u64, is_excess: bool) {
        let (worker, user, blobs) =
            (item.cover.worker, item.user.address(), item.cover.blobs.clone());
        self.changed.extend((!blobs.is_empty()).then_some((worker, user)));
        let bytes = codec::encoded_len(item) as u64;
        let is_lasting = item.cover.cancels && blobs.is_empty();
        let expires_ms = if is_lasting { u64::MAX } else { expires_ms };
        let is_cancel = item.cover.cancels;
        let (id, keys) = (item.id(), item.cover.keys.clone());
        let kept = Kept { id, user, bytes, expires_ms, is_cancel, is_excess, blobs, keys };
        self.items.entry(worker).or_default().insert(seq, kept);
    }

    fn forget(&mut self, worker: Address, ids: &[Hash]) {
        let Some(items) = self.items.get_mut(&worker) else { return };
        for (_, kept) in items.extract_if(.., |_, kept| ids.contains(&kept.id)) {
            self.changed.extend((!kept.blobs.is_empty()).then_some((worker, kept.user)));
        }
        if items.is_empty() {
            self.items.remove(&worker);
        }
    }
}

fn add_input(inputs: &mut BTreeMap<BlobId, u32>, (blob, pieces): (BlobId, u32)) {
    let most = inputs.entry(blob).or_default();
    *most = pieces.max(*most);
}

fn input_bytes(inputs: &BTreeMap<BlobId, u32>) -> u64 {
    inputs.values().map(|&pieces| u64::from(pieces) * SLOT_BYTES as u64).sum()
}

fn next_seq<D: Disk>(store: &Store<D>, worker: Address) -> u64 {
    store.worker(&Left::log_of(worker)).map_or(0, |log| log.last.seq) + 1
}

fn write<D: Disk>(store: &mut Store<D>, worker: Address, note: &Note) -> Result<(), Error> {
    let (seq, note) = (next_seq(store, worker), codec::encode(note));
    let bytes = [Entry::header(0, seq, Hash::default(), note.len()), note].concat();
    let (entry, _) = Entry::parse(&bytes).expect("every note is longer than a seal");
    let placement = if seq == 1 { Placement::First } else { Placement::Next };
    store.add(&Record::Entry(Left::log_of(worker), placement, entry))
}

fn read<D: Disk>(store: &mut Store<D>, log: Address, seq: u64) -> Result<Option<Note>, Error> {
    let Some(at) = store.worker(&log).and_then(|log| log.locate(seq)) else { return Ok(None) };
    Ok(codec::decode(&store.read(at, &mut Vec::new())?.bytes[Entry::HEADER_BYTES..]).ok())
}
