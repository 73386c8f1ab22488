//! What each register holds, and how a value merges into it.
//!
//! A value is a log of one entry, so it is synced, charged and scrubbed as a journal is. It lies
//! under its key's address, and bulletins that were written at the same time lie in further slots.

use super::reach;
use crate::{
    Error,
    store::{Placement, Record, Store, Worker},
};
use sealrun_protocol::{
    Address, Hash, codec,
    fleet::{Bulletin, MAX_BULLETIN_BYTES, MAX_COPIES, Value},
    mirror::Entry,
    policy::{FleetReader, Rules},
};
use sealrun_storage::Disk;

/// Fills a slot whose bulletin has been replaced. An entry cannot be empty.
const VACANT: [u8; 64] = [0; 64];

/// The slots that a value would change, with their new contents. Empty if it changes nothing.
pub type Writes = Vec<(Address, Vec<u8>)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Party,
    Peer,
    /// As from a peer, on a new disk, which takes over the peer's times.
    Refill,
}

/// No call of a worker can put an entry's term above its ballot's, so none can forge a register.
pub fn is_register(log: &Worker) -> bool {
    log.last.term > log.ballot.term
}

/// Whether any bulletin that is held for the fleet has removed this administrator.
pub fn has_removed<D: Disk>(
    store: &mut Store<D>,
    fleet: Address,
    admin: Address,
) -> Result<bool, Error> {
    Ok(bulletins(store, fleet)?.iter().any(|(_, bulletin)| bulletin.has_removed(admin)))
}

/// The version of the roster that last revoked the reader, by the bulletins that are held.
pub fn revocation_of<D: Disk>(
    store: &mut Store<D>,
    reader: FleetReader,
) -> Result<Option<u64>, Error> {
    let held = bulletins(store, reader.fleet)?;
    Ok(held.iter().filter_map(|(_, bulletin)| bulletin.revocation_of(reader.aliases)).max())
}

/// Whether the fleet has taken away a reader's last grant on the worker, or let it run out.
pub fn has_lapsed<D: Disk>(
    store: &mut Store<D>,
    (worker, rules): (Address, &Rules),
    reader: Address,
    time_ms: u64,
) -> Result<bool, Error> {
    let Some(ends) = &rules.ends else { return Ok(false) };
    let (held, kept) = (bulletins(store, ends.fleet)?, reach::kept(store, ends.fleet)?);
    let held = Vec::from_iter(held.iter().map(|it| &it.1));
    let newest = held.iter().max_by_key(|it| it.version());
    let is_excluded = rules.readers.is_fleets_own(reader)
        && reach::last(&held, kept.as_ref())
            .is_some_and(|it| it.excludes((ends.version, &rules.readers), reader, worker, time_ms));
    let is_renewed = |tags| newest.is_some_and(|it| it.renews(ends.version, tags, time_ms));
    Ok(is_excluded
        || ends.of(reader).is_some_and(|it| it.time_ms <= time_ms && !is_renewed(it.tags)))
}

/// With their slots.
pub fn bulletins<D: Disk>(
    store: &mut Store<D>,
    fleet: Address,
) -> Result<Vec<(Address, Bulletin)>, Error> {
    let mut held = Vec::new();
    for slot in Vec::from_iter(slots(store, fleet)) {
        if let Some(Value::Bulletin(bulletin)) = read_entry(store, slot, 1)? {
            held.push((slot, bulletin));
        }
    }
    Ok(held)
}

/// What the key's first slot holds.
pub fn held<D: Disk>(store: &mut Store<D>, key: Address) -> Result<Option<Value>, Error> {
    let Some(slot) = slots(store, key).next() else { return Ok(None) };
    read_entry(store, slot, 1)
}

pub fn read_entry<D: Disk>(
    store: &mut Store<D>,
    slot: Address,
    seq: u64,
) -> Result<Option<Value>, Error> {
    let register = store.worker(&slot).filter(|log| is_register(log));
    let Some(at) = register.and_then(|log| log.locate(seq)) else { return Ok(None) };
    let mut buffer = Vec::new();
    let bytes = &store.read(at, &mut buffer)?.bytes[Entry::HEADER_BYTES..];
    let succession = |_| codec::decode(bytes).map(|(time_ms, it)| Value::Succession(time_ms, it));
    Ok(codec::decode(bytes).map(Value::Bulletin).or_else(succession).or(codec::decode(bytes)).ok())
}

pub fn write<D: Disk>(
    store: &mut Store<D>,
    (slot, seq): (Address, u64),
    value: &[u8],
) -> Result<(), Error> {
    let bytes = [&Entry::header(1, seq, Hash::default(), value.len()), value].concat();
    let (entry, _) = Entry::parse(&bytes).expect("every value is longer than a seal");
    let placement = if seq == 1 { Placement::First } else { Placement::Next };
    store.add(&Record::Entry(slot, placement, entry))
}

pub fn merge<D: Disk>(
    store: &mut Store<D>,
    value: Value,
    from: Source,
    wall_ms: u64,
) -> Result<Writes, Error> {
    let Some((key, first)) = value.key().and_then(|key| Some((key, slots(store, key).next()?)))
    else {
        return Ok(Writes::new());
    };
    let held = read_entry(store, first, 1)?;
    // A slot under any other address than its key's could be charged to nobody.
    if from == Source::Party && held.is_none() && first != key {
        return Ok(Writes::new());
    }
    Ok(match (value, held) {
        (Value::Bulletin(bulletin), None | Some(Value::Bulletin(_))) => {
            let (held, kept) = (bulletins(store, key)?, reach::kept(store, key)?);
            post((key, &bulletin), &held, kept.as_ref(), &Vec::from_iter(slots(store, key)))
        }
        (Value::Succession(time_ms, succession), None) if succession.is_genuine() => {
            let time_ms = if from == Source::Refill { time_ms } else { wall_ms };
            vec![(first, codec::encode(&(time_ms, &succession)))]
        }
        (ref chosen @ Value::Chosen(_, ref it, _), None | Some(Value::Succession(..)))
            if it.is_genuine() =>
        {
            vec![(first, codec::encode(chosen))]
        }
        _ => Writes::new(),
    })
}

/// A mirror cannot read what a bulletin has left, so it keeps each until one comes whose writer had read it.
fn post(
    (fleet, new): (Address, &Bulletin),
    held: &[(Address, Bulletin)],
    last_reach: Option<&Bulletin>,
    slots: &[Address],
) -> Writes {
    let (bytes, copies) = (codec::encode(new), held.iter().map(|(_, bulletin)| bulletin));
    let is_known = copies.clone().chain(last_reach).any(|it| it == new);
    if is_known || bytes.len() > MAX_BULLETIN_BYTES || !new.is_signed_by_admin(copies.clone()) {
        return Writes::new();
    }
    let mut saved = reach::save(fleet, &Vec::from_iter(copies.clone().chain([new])), last_reach);
    if copies.clone().any(|it| it.replaces(new)) {
        return saved;
    }
    let (replaced, kept): (Vec<_>, Vec<_>) = held.iter().partition(|(_, it)| new.replaces(it));
    let free = slots.iter().find(|&slot| kept.iter().all(|(other, _)| other != slot));
    let worth = |it: &Bulletin| (it.version(), it.digest());
    let least = || kept.iter().min_by_key(|it| worth(&it.1)).filter(|it| worth(&it.1) < worth(new));
    let Some(&slot) = free.or_else(|| Some(&least()?.0)) else { return saved };
    // If a crash left it only there, it would count as known and never get its slot.
    saved.retain(|(_, it)| *it != bytes);
    // Last, since a crash keeps only the first of the writes.
    let vacated = replaced.iter().filter(|it| it.0 != slot).map(|it| (it.0, VACANT.into()));
    saved.into_iter().chain([(slot, bytes)]).chain(vacated).collect()
}

/// The holder of a key can make its address a journal, but nobody has the keys of the others.
fn slots<D: Disk>(store: &Store<D>, key: Address) -> impl Iterator<Item = Address> {
    let slot = move |n| Address(Hash::labelled("sealrun/1/fleet/slot", &[&key.0, &[n as u8]]).0);
    let is_journal = |log: &Worker| log.ballot.term > 0 || log.bytes > 0 && !is_register(log);
    let all = [key].into_iter().chain((1..MAX_COPIES).map(slot));
    all.filter(move |slot| !store.worker(slot).is_some_and(is_journal))
}
