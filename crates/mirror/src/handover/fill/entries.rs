//! Copies a log's entries from one source, which may lie.
//!
//! Entries that follow on are stored as they come. Others would cut this mirror's log, so the source's
//! is first read, without storing it, as far as an entry that shows it to be the better one.

use super::unsigned::Unsigned;
use crate::{
    Error,
    handover::{Extent, Topic},
    store::{Change, Placement, Record, Store},
};
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::{
    Address, Hash, KeyProof,
    mirror::{Ballot, Entry, Position},
    policy::Policy,
};
use sealrun_storage::Disk;

pub struct Entries {
    worker: KeyProof,
    may_be_unsigned: bool,
    unsigned: Option<Unsigned>,
    /// All else waits until those have been checked.
    is_checking: bool,
    /// The source's.
    first_seq: u64,
    next_seq: u64,
    mode: Mode,
}

#[derive(Clone, Copy)]
enum Mode {
    Extending,
    Scouting(Scout),
    /// The next entry must be this one, if any is named.
    Replacing(Option<Position>, Placement),
}

#[derive(Clone, Copy, Default)]
struct Scout {
    seen: Option<Position>,
    /// This mirror's log has that entry too.
    is_shared: bool,
    /// The entry that follows the last shared one, or else the first.
    fork: Option<(Position, Placement)>,
}

impl Entries {
    /// `None` if the source's log lacks its beginning.
    pub fn new<D: Disk>(
        worker: &KeyProof,
        may_be_unsigned: bool,
        &Extent { first_seq, last, ref policy }: &Extent,
        store: &Store<D>,
    ) -> Option<Self> {
        let policy = Policy::verify(policy, worker.address());
        let needed = policy.as_ref().and_then(|it| it.first_seq);
        if needed.map_or(!may_be_unsigned, |needed| needed < first_seq) {
            return None;
        }
        let (next_seq, mode) = match end_of(store, worker.address()).seq {
            0 => (first_seq, Mode::Replacing(None, Placement::First)),
            own if (first_seq..=last.seq).contains(&(own + 1)) => (own + 1, Mode::Extending),
            _ => (first_seq, Mode::Scouting(Scout::default())),
        };
        Some(Self {
            worker: *worker,
            may_be_unsigned: needed.is_none(),
            unsigned: policy.as_ref().and_then(Unsigned::of),
            is_checking: false,
            first_seq,
            next_seq,
            mode,
        })
    }

    pub fn topic<D: Disk>(&self, store: &Store<D>) -> Topic {
        if let Some(unsigned) = self.unsigned.as_ref().filter(|_| self.is_checking) {
            return Topic::Entries(unsigned.next_seq(), 0);
        }
        let held_from = match (self.mode, store.worker(&self.worker.address())) {
            (Mode::Extending | Mode::Replacing(_, Placement::Next), Some(log)) => log.first_seq(),
            _ => self.first_seq,
        };
        Topic::Entries(self.next_seq, held_from)
    }

    /// Returns `false` if nothing more is to be had from this source.
    pub fn take<D: Disk>(&mut self, mut data: &[u8], store: &mut Store<D>) -> Result<bool, Error> {
        if let Some(unsigned) = self.unsigned.as_mut().filter(|_| self.is_checking) {
            let mut is_honest = false;
            while let Some((parcel, rest)) = Parcel::parse(data).filter(|_| self.is_checking) {
                (is_honest, data) = (unsigned.check(&parcel.entry), rest);
                self.is_checking = is_honest && !unsigned.is_checked;
            }
            return Ok(is_honest);
        }
        let worker = self.worker.address();
        let mut signed = 0;
        loop {
            let Some((parcel @ Parcel { entry, .. }, rest)) = Parcel::parse(data) else {
                return Ok(false);
            };
            if signed == 0 && entry.has_signature() {
                signed = Parcel::count_signed(data, &self.worker);
            }
            let is_genuine = match &self.unsigned {
                _ if entry.has_signature() => signed > 0,
                Some(unsigned) if !unsigned.is_checked => {
                    self.is_checking = true;
                    return Ok(true);
                }
                Some(unsigned) => unsigned.includes(&entry),
                None => self.may_be_unsigned,
            };
            if !is_genuine || !self.is_sound(&parcel) {
                return Ok(false);
            }
            signed = signed.saturating_sub(1);
            let own = end_of(store, worker);
            let placement = match self.mode {
                Mode::Scouting(scout) => match self.scout(scout, entry, store)? {
                    false => return Ok(false),
                    true => None,
                },
                Mode::Extending if follows(entry, own) => Some(Placement::Next),
                Mode::Extending => {
                    (self.next_seq, self.mode) = (self.first_seq, Mode::Scouting(Scout::default()));
                    return Ok(true);
                }
                Mode::Replacing(Some(fork), _) if fork != entry.position() => return Ok(false),
                Mode::Replacing(_, placement) => Some(placement),
            };
            if let Some(placement) = placement {
                if !store_parcel(worker, &parcel, placement, store)? {
                    return Ok(false);
                }
                (self.next_seq, self.mode) = (entry.seq.saturating_add(1), Mode::Extending);
            }
            if rest.is_empty() || matches!(self.mode, Mode::Replacing(..)) {
                return Ok(true);
            }
            data = rest;
        }
    }

    fn is_sound(&self, Parcel { entry, parts }: &Parcel) -> bool {
        let matches = |(part, digest): (&Part, &[u8; 16])| match part {
            Part::Bytes(result) => Hash::of(result).0.starts_with(digest),
            _ => true,
        };
        entry.seq == self.next_seq.max(1)
            && entry.releases().count() <= Parcel::MAX_RELEASES
            && parts.iter().zip(entry.digests()).all(matches)
    }

    /// Returns whether the entry follows the one before.
    fn scout<D: Disk>(
        &mut self,
        mut scout: Scout,
        entry: Entry,
        store: &mut Store<D>,
    ) -> Result<bool, Error> {
        let (worker, position) = (self.worker.address(), entry.position());
        match scout.seen.replace(position) {
            None => scout.fork = Some((position, Placement::First)),
            Some(before) if !follows(entry, before) => return Ok(false),
            Some(_) if scout.is_shared => scout.fork = Some((position, Placement::Next)),
            Some(_) => {}
        }
        scout.is_shared = store.position(&worker, entry.seq)? == Some(position);
        let own = end_of(store, worker);
        (self.next_seq, self.mode) = match scout.fork {
            Some((fork, placement)) if (entry.term, entry.seq) > (own.term, own.seq) => {
                (fork.seq, Mode::Replacing(Some(fork), placement))
            }
            _ => (entry.seq.saturating_add(1), Mode::Scouting(scout)),
        };
        Ok(true)
    }
}

/// No process of the worker holds a term that a mirror has taken in this way.
pub fn raise_term<D: Disk>(worker: Address, term: u64, store: &mut Store<D>) -> Result<(), Error> {
    if store.worker(&worker).is_some_and(|log| log.ballot.term >= term) {
        return Ok(());
    }
    store.add(&Record::Change(worker, Change::Ballot(Ballot { term, candidate: 0 })))
}

pub fn end_of<D: Disk>(store: &Store<D>, worker: Address) -> Position {
    store.worker(&worker).map(|log| log.last).unwrap_or_default()
}

fn store_parcel<D: Disk>(
    worker: Address,
    parcel @ Parcel { entry, .. }: &Parcel,
    placement: Placement,
    store: &mut Store<D>,
) -> Result<bool, Error> {
    // The worker may have changed the log since it was scouted.
    let joins = placement == Placement::First
        || follows(*entry, end_of(store, worker))
        || store.position(&worker, entry.seq - 1)?.is_some_and(|before| follows(*entry, before));
    if !joins {
        return Ok(false);
    }
    // A log that is ahead of its ballot would count as damage.
    raise_term(worker, entry.term, store)?;
    store.add_parcel(worker, placement, parcel)
}

fn follows(entry: Entry, before: Position) -> bool {
    entry.seq - 1 == before.seq && entry.previous == before.link
}
