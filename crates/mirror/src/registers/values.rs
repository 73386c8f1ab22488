//! What each register holds, and how a value merges into it.
//!
//! A value is a log of one entry, so it is synced, charged and scrubbed as a journal is. It lies
//! under its key's address, and rosters that were written at the same time lie in further slots.

use crate::{
    Error,
    store::{Placement, Record, Store, Worker},
};
use sealrun_protocol::{
    Address, Hash, codec,
    fleet::{GrantTag, MAX_COPIES, MAX_ROSTER_BYTES, SealedRoster, Value},
    mirror::Entry,
    policy::Ends,
};
use sealrun_storage::Disk;

/// Fills a slot whose roster has been replaced. An entry cannot be empty.
const VACANT: [u8; 64] = [0; 64];

/// The slots that a value would change, with their new contents. Empty if it changes nothing.
pub type Writes = Vec<(Address, Vec<u8>)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// It must build on what is held, since the mirror's answer confirms it.
    Party,
    /// It may have been confirmed, so it is kept beside what is held.
    Peer,
    /// As from a peer, on a disk that has confirmed nothing yet, and so may still change its vote.
    Refill,
}

/// No call of a worker can put an entry's term above its ballot's, so none can forge a register.
pub fn is_register(log: &Worker) -> bool {
    log.last.term > log.ballot.term
}

/// Whether any roster that is held for the fleet has removed this administrator.
pub fn has_removed<D: Disk>(
    store: &mut Store<D>,
    fleet: Address,
    admin: Address,
) -> Result<bool, Error> {
    Ok(rosters(store, fleet)?.iter().any(|(_, roster)| roster.has_removed(admin)))
}

/// Whether each roster that is held for the fleet has since renewed the grant beyond that time.
pub fn has_renewed<D: Disk>(
    store: &mut Store<D>,
    ends: &Ends,
    tags: [GrantTag; 2],
    time_ms: u64,
) -> Result<bool, Error> {
    let held = rosters(store, ends.fleet)?;
    Ok(!held.is_empty() && held.iter().all(|(_, it)| it.renews(ends.version, tags, time_ms)))
}

/// With their slots. The first is the one that the mirror votes for.
pub fn rosters<D: Disk>(
    store: &mut Store<D>,
    fleet: Address,
) -> Result<Vec<(Address, SealedRoster)>, Error> {
    let mut held = Vec::new();
    for slot in Vec::from_iter(slots(store, fleet)) {
        if let Some(Value::Roster(roster)) = read_entry(store, slot, 1)? {
            held.push((slot, roster));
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
    Ok(codec::decode(bytes).map(Value::Roster).or_else(succession).or(codec::decode(bytes)).ok())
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
        (Value::Roster(roster), None | Some(Value::Roster(_))) => {
            let held = rosters(store, key)?;
            merge_roster(&roster, &held, &Vec::from_iter(slots(store, key)), from)
        }
        (Value::Succession(time_ms, succession), held) => {
            // Of two that are not chosen, a new disk takes the first, since a thief would come later.
            let is_taken = held.is_none_or(|held| {
                from == Source::Refill && matches!(held, Value::Succession(at, _) if time_ms < at)
            });
            // Its own clock otherwise, or one slow clock would revive an expired ticket everywhere.
            let time_ms = if from == Source::Refill { time_ms } else { wall_ms };
            let write = (first, codec::encode(&(time_ms, &succession)));
            Writes::from_iter((is_taken && succession.is_genuine()).then_some(write))
        }
        (
            Value::Chosen(time_ms, chosen, majority_ms),
            held @ (None | Some(Value::Succession(..))),
        ) => {
            let time_ms = match held {
                Some(Value::Succession(at, vote)) if vote.to() == chosen.to() => at,
                _ if from == Source::Refill => time_ms,
                _ => wall_ms,
            };
            let is_genuine = chosen.is_genuine();
            let write = (first, codec::encode(&Value::Chosen(time_ms, chosen, majority_ms)));
            Writes::from_iter(is_genuine.then_some(write))
        }
        // Another majority may have had it sooner.
        (Value::Chosen(_, other, Some(new_ms)), Some(Value::Chosen(time_ms, own, own_ms)))
            if other.to() == own.to() && own_ms.is_none_or(|own_ms| new_ms < own_ms) =>
        {
            vec![(first, codec::encode(&Value::Chosen(time_ms, own, Some(new_ms))))]
        }
        _ => Writes::new(),
    })
}

/// A mirror cannot read rosters, so it keeps each until one comes that has merged it.
fn merge_roster(
    new: &SealedRoster,
    held: &[(Address, SealedRoster)],
    slots: &[Address],
    from: Source,
) -> Writes {
    let (bytes, copies) = (codec::encode(new), held.iter().map(|(_, roster)| roster));
    let is_old = copies.clone().any(|it| it == new || it.replaces(new));
    if is_old || bytes.len() > MAX_ROSTER_BYTES || !new.is_signed_by_admin(copies) {
        return Writes::new();
    }
    let (merged, kept): (Vec<_>, Vec<_>) = held.iter().partition(|(_, it)| new.replaces(it));
    let mut writes = match kept.first().filter(|(slot, _)| *slot == slots[0]) {
        None => vec![(slots[0], bytes)],
        Some(_) if from == Source::Party => return Writes::new(),
        Some((_, voted)) => {
            let free = slots.iter().find(|&slot| kept.iter().all(|(other, _)| other != slot));
            let worth = |it: &SealedRoster| (!new.has_removed(it.signer()), it.version());
            let least = kept[1..].iter().min_by_key(|(_, it)| worth(it)).map(|(slot, _)| slot);
            let Some(&spare) = free.or(least) else { return Writes::new() };
            match from == Source::Refill && new.has_removed(voted.signer()) {
                true => vec![(spare, codec::encode(voted)), (slots[0], bytes)],
                false => vec![(spare, bytes)],
            }
        }
    };
    // Last, since a crash keeps only the first of the writes.
    let vacated = merged.iter().filter(|(slot, _)| writes.iter().all(|(other, _)| other != slot));
    writes.extend(Writes::from_iter(vacated.map(|(slot, _)| (*slot, VACANT.into()))));
    writes
}

/// The holder of a key can make its address a journal, but nobody has the keys of the others.
fn slots<D: Disk>(store: &Store<D>, key: Address) -> impl Iterator<Item = Address> {
    let slot = move |n| Address(Hash::labelled("sealrun/1/fleet/slot", &[&key.0, &[n as u8]]).0);
    let is_journal = |log: &Worker| log.ballot.term > 0 || log.bytes > 0 && !is_register(log);
    let all = [key].into_iter().chain((1..MAX_COPIES).map(slot));
    all.filter(move |slot| !store.worker(slot).is_some_and(is_journal))
}
