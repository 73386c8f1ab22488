//! What the records add up to. Serving a call and replaying the log change it by the same code.

use super::{
    log::damage_at,
    record::{Change, Location, Place, Placement, Record},
    results::Results,
};
use crate::{Error, machine::has_gone_back};
use minicbor::{Decode, Encode};
use sealrun_handover::Acceptor;
use sealrun_protocol::{
    Address,
    mailbox::{BYTES_PER_TAG, ByteTag, Slip},
    mirror::{Ballot, Position, Redirect, Release},
};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Far more mirrors than can come and go while one handover is undecided.
const MAX_LISTED: usize = 1024;

#[derive(Default, Encode, Decode)]
pub struct Index {
    #[n(0)]
    pub workers: BTreeMap<Address, Worker>,
    /// The bytes of the entries' records in each segment that has any.
    #[n(1)]
    pub live: BTreeMap<u32, u64>,
    /// How long this store has been served in all. Unlike a wall clock, it cannot jump.
    #[n(2)]
    pub uptime_ms: u64,
    /// The last doubt of the store for which the host has vouched.
    #[n(3)]
    pub vouched: Option<u64>,
    /// The relay's mirrors, past and present, oldest first. A half-signed set may name any of them.
    #[n(4)]
    listed: Option<Vec<Address>>,
    /// Still to be carried out. A checkpoint waits for that, and a restart finds the later ones.
    #[cbor(skip)]
    pub releases: Vec<(Address, Release)>,
    /// Since the last checkpoint.
    #[cbor(skip)]
    pub dropped_bytes: u64,
}

#[derive(Default, Encode, Decode)]
pub struct Worker {
    #[n(0)]
    pub ballot: Ballot,
    /// The newest call under this ballot that changed the log.
    #[n(1)]
    pub newest_call: u64,
    #[n(2)]
    pub last: Position,
    /// Consecutive, up to `last`.
    #[n(3)]
    entries: VecDeque<Location>,
    /// Of those records. See [`Self::used_bytes`].
    #[n(4)]
    pub bytes: u64,
    /// Only an earlier release stored it apart. It counts until the log has a policy.
    #[n(5)]
    pub recovery: Option<Recovery>,
    #[n(6)]
    pub successors: Option<Vec<Address>>,
    /// In [`Index::uptime_ms`].
    #[n(7)]
    pub heard_ms: u64,
    /// The term and sequence number at which a dropped log ended. Until a refill gets that far,
    /// `successors` stays set: an old prefix would vouch for a restored disk that names this mirror.
    #[n(8)]
    dropped: Option<(u64, u64)>,
    #[n(9)]
    pub retired_in: Option<u64>,
    /// The last restore of the store that this worker has made good.
    #[n(10)]
    pub level_since: Option<u64>,
    #[n(11)]
    pub retired_at: Option<u64>,
    /// For each tag that has a deposit, the entry with its newest slip.
    #[n(12)]
    slips: Option<BTreeMap<ByteTag, u64>>,
    #[n(14)]
    pub results: Option<Box<Results>>,
    #[n(15)]
    pub redirect: Option<Box<Redirect>>,
    /// The last doubt of the store under which its policy was shown to be current.
    #[n(16)]
    pub audited_since: Option<u64>,
    /// `None` until the worker, or another mirror, has shown a chain.
    #[n(17)]
    pub acceptor: Option<Box<Acceptor>>,
    /// The newest entry with a tag for which `slips` had no room.
    #[n(24)]
    unfiled: Option<u64>,
    /// How often the host has deleted its blobs.
    #[n(30)]
    pub reclaims: Option<u64>,
    /// The log has not changed since the last time, so no survey fetches them again.
    #[n(31)]
    pub is_reclaimed: Option<bool>,
    /// See [`sealrun_protocol::mirror::MirrorState::replaced_through`].
    #[n(32)]
    pub replaced_through: Option<(u64, u64)>,
    /// The tick of the worker's last call, if there has been one since the mirror started.
    #[cbor(skip)]
    pub called_at: Option<Duration>,
    /// What it used when it went past its room in order to free some.
    #[cbor(skip)]
    pub overdrawn_from: Option<u64>,
    /// The place of its newest record. Replies wait until that is synced.
    #[cbor(skip)]
    pub changed_at: Place,
}

#[derive(Encode, Decode)]
pub struct Recovery {
    #[n(0)]
    pub owner: Address,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub envelope: Vec<u8>,
}

impl Index {
    pub fn apply(&mut self, record: &Record, at: Location) -> Result<(), Error> {
        let (Record::Entry(address, ..) | Record::Parcel(address, ..) | Record::Change(address, _)) =
            record
        else {
            return Ok(());
        };
        if let &Record::Change(_, Change::Vouch(doubt)) = record {
            self.vouched = Some(doubt);
            let unproven = |log: &&mut Worker| !has_gone_back(Some(doubt), log.level_since);
            self.workers.values_mut().filter(unproven).for_each(|it| it.level_since = Some(doubt));
            return Ok(());
        }
        if let Record::Change(mirror, Change::Listed) = record {
            let listed = self.listed.get_or_insert_default();
            listed.push(*mirror);
            listed.drain(..listed.len().saturating_sub(MAX_LISTED));
            return Ok(());
        }
        let (worker, live) = (self.workers.entry(*address).or_default(), &mut self.live);
        let used_bytes = worker.used_bytes();
        let index_of = |seq| worker.index_of(seq).ok_or_else(|| damage_at(at.place()));
        match record {
            Record::Entry(_, Placement::Moved, entry)
            | Record::Parcel(_, Placement::Moved, entry, _) => {
                let index = index_of(entry.seq)?;
                let old = std::mem::replace(&mut worker.entries[index], at);
                (worker.bytes, worker.changed_at) =
                    (worker.bytes - old.bytes() + at.bytes(), at.place());
                release(live, old);
                *live.entry(at.place().segment).or_default() += at.bytes();
                return Ok(());
            }
            Record::Entry(_, placement, entry) | Record::Parcel(_, placement, entry, _) => {
                let follows = entry.seq.checked_sub(1) == Some(worker.last.seq);
                let conflict = worker.index_of(entry.seq);
                // An earlier release kept no count.
                if *placement == Placement::First || !follows || worker.replaced_through.is_none() {
                    worker.note_replacement();
                }
                if entry.seq == 0 {
                    return Err(damage_at(at.place()));
                } else if *placement == Placement::First {
                    worker.drop_entries(.., live);
                } else if !follows {
                    let conflict = conflict.ok_or_else(|| damage_at(at.place()))?;
                    worker.drop_entries(conflict.., live);
                }
                worker.push(at, entry.position());
                for row in record.rows(at.place()) {
                    if row.is_withheld() {
                        let lacks = &mut worker.results.get_or_insert_default().lacks;
                        *lacks = Some((lacks.map_or(entry.seq, |(first, _)| first), entry.seq));
                    } else if let Some(from) = row.from {
                        worker.results.get_or_insert_default().kept.push((entry.seq, from, row.at));
                    }
                }
                self.releases.extend(entry.releases().map(|release| (*address, release)));
                worker.file(Slip::all_in(entry.attachments()), entry.seq);
                if worker.dropped.is_none_or(|dropped| (entry.term, entry.seq) >= dropped) {
                    (worker.dropped, worker.successors, worker.retired_in) = (None, None, None);
                }
                *live.entry(at.place().segment).or_default() += at.bytes();
            }
            Record::Change(_, Change::Ballot(ballot)) => {
                (worker.ballot, worker.newest_call) = (*ballot, 0);
            }
            Record::Change(_, Change::Call(call)) => worker.newest_call = *call,
            Record::Change(_, Change::Trim(seq)) => {
                let first = index_of(*seq)?;
                worker.drop_entries(..first, live);
            }
            Record::Change(_, Change::Retire(successors, seq)) => {
                worker.note_replacement();
                worker.dropped = worker.dropped.max(Some((worker.last.term, worker.last.seq)));
                (worker.retired_in, worker.retired_at) = (Some(worker.ballot.term), *seq);
                worker.drop_entries(.., live);
                (worker.last, worker.successors) = (Position::default(), Some(successors.clone()));
            }
            Record::Change(_, Change::Refilled) => {
                (worker.dropped, worker.successors, worker.retired_in) = (None, None, None);
            }
            Record::Change(_, Change::Recovery(owner, envelope)) => {
                worker.recovery = Some(Recovery { owner: *owner, envelope: envelope.clone() });
            }
            Record::Change(_, Change::Level(restore)) => worker.level_since = Some(*restore),
            // The worker has not been heard, and no reply need wait for this.
            Record::Change(_, Change::Audit(doubt)) => {
                worker.audited_since = Some(*doubt);
                return Ok(());
            }
            Record::Change(_, Change::Reclaim) => {
                worker.reclaims = Some(worker.reclaims.unwrap_or(0) + 1);
                (worker.is_reclaimed, worker.changed_at) = (Some(true), at.place());
                return Ok(());
            }
            // Mirrors hand over without the worker, which stays unheard.
            Record::Change(_, Change::Acceptor(acceptor, level)) => {
                (worker.acceptor, worker.changed_at) = (Some(acceptor.clone()), at.place());
                worker.level_since = level.or(worker.level_since);
                return Ok(());
            }
            Record::Change(_, Change::Redirect(to)) => worker.redirect = Some(to.clone().into()),
            Record::Change(_, Change::Deny(_) | Change::Vouch(_) | Change::Listed)
            | Record::End => {}
        }
        self.dropped_bytes += used_bytes.saturating_sub(worker.used_bytes());
        (worker.changed_at, worker.heard_ms) = (at.place(), self.uptime_ms);
        worker.is_reclaimed = None;
        Ok(())
    }

    /// Whether the totals match the entries, and those fit in the closed segments and the
    /// open one up to `end`. All else relies on this.
    pub fn adds_up(&self, closed: &BTreeMap<u32, u32>, end: Place) -> bool {
        let mut live = BTreeMap::<u32, u64>::new();
        let workers_add_up = self.workers.values().all(|worker| {
            worker
                .entries()
                .for_each(|at| *live.entry(at.place().segment).or_default() += at.bytes());
            // Only a fleet's register is written under no ballot.
            let is_register = worker.last.seq == 1 || worker.ballot == Ballot::default();
            (worker.last.term <= worker.ballot.term || is_register)
                && worker.entries.len() as u64 <= worker.last.seq
                && worker.entries().all(|at| at.bytes() > 0 && at.place() < end)
                && worker.entries().map(Location::bytes).sum::<u64>() == worker.bytes
        });
        let len = |segment| closed.get(segment).map_or(end.offset, |&len| len);
        let fits = live.iter().all(|(segment, &bytes)| bytes <= len(segment).into());
        workers_add_up && fits && live == self.live
    }

    pub fn was_listed(&self, mirror: Address) -> bool {
        self.listed.as_ref().is_some_and(|all| all.contains(&mirror))
    }

    pub fn live_bytes(&self) -> u64 {
        self.workers.values().map(Worker::used_bytes).sum()
    }
}

impl Worker {
    /// With the results that have outlived their records, and without those that were erased.
    pub fn used_bytes(&self) -> u64 {
        self.results.as_ref().map_or(self.bytes, |results| results.added_to(self.bytes))
    }

    /// One that has only left a redirect here has none.
    pub fn has_place(&self) -> bool {
        self.redirect.is_none() || self.ballot != Ballot::default() || self.bytes > 0
    }

    /// Whether the log has gone without its worker's word, and not to other mirrors.
    pub fn is_wiped(&self) -> bool {
        self.bytes == 0 && self.successors.as_ref().is_some_and(Vec::is_empty)
    }

    /// Whether that doubt of the store has yet to be settled for this log.
    pub fn is_in_doubt(&self, doubt: Option<u64>) -> bool {
        doubt.is_some() && doubt != self.level_since
    }

    pub fn lacks_from(&self) -> Option<u64> {
        Some(self.results.as_ref()?.lacks?.0)
    }

    /// Where the log has gone, by the later of its retirement here and its redirect.
    pub fn moved_to(&self) -> Option<&Vec<Address>> {
        let retired_at = self.retired_in.zip(self.retired_at);
        let is_later =
            |to: &&Redirect| Some(to.at) >= retired_at.max(Some((self.last.term, self.last.seq)));
        let redirect = self.redirect.as_deref().filter(is_later);
        redirect.map(|to| &to.members).or(self.successors.as_ref())
    }

    /// The oldest entry, or 0.
    pub fn first_seq(&self) -> u64 {
        self.entries.len().checked_sub(1).map_or(0, |older| self.last.seq - older as u64)
    }

    pub fn locate(&self, seq: u64) -> Option<Location> {
        self.index_of(seq).map(|index| self.entries[index])
    }

    pub fn entries(&self) -> impl ExactSizeIterator<Item = Location> {
        self.entries.iter().copied()
    }

    pub fn slip_entry(&self, tag: &ByteTag) -> Option<u64> {
        self.slips.as_ref()?.get(tag).copied()
    }

    /// Whether a tag with no [entry](Self::slip_entry) is sure to have no deposit.
    pub fn has_filed_all(&self) -> bool {
        self.unfiled.is_none_or(|seq| seq < self.first_seq())
    }

    fn file(&mut self, slips: Vec<Slip>, seq: u64) {
        for Slip(tags, deposit) in slips {
            let attached = deposit.as_ref().and_then(|it| it.attached);
            if let (Some(results), Some((seq, _))) = (&mut self.results, attached) {
                results.note_deposit_of(seq);
            }
            let filed = self.slips.get_or_insert_default();
            for tag in tags {
                filed.remove(&tag);
                if deposit.is_some() && (filed.len() as u64) < self.bytes / BYTES_PER_TAG {
                    filed.insert(tag, seq);
                } else if deposit.is_some() {
                    self.unfiled = Some(seq);
                }
            }
        }
    }

    fn note_replacement(&mut self) {
        self.replaced_through = self.replaced_through.max(Some((self.last.term, self.last.seq)));
    }

    fn index_of(&self, seq: u64) -> Option<usize> {
        let index = usize::try_from(seq.checked_sub(self.first_seq())?).ok()?;
        (index < self.entries.len()).then_some(index)
    }

    fn push(&mut self, at: Location, position: Position) {
        // Doubling would waste up to half of the mirror's memory.
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len() / 8 + 4);
        }
        self.entries.push_back(at);
        self.bytes += at.bytes();
        self.last = position;
    }

    fn drop_entries(
        &mut self,
        range: impl std::ops::RangeBounds<usize>,
        live: &mut BTreeMap<u32, u64>,
    ) {
        let first_seq = self.first_seq();
        if let Some(slips) = &mut self.slips {
            slips.retain(|_, seq| !range.contains(&(seq.wrapping_sub(first_seq) as usize)));
        }
        let (is_head, count) = (range.contains(&0), self.entries.len());
        for at in self.entries.drain(range) {
            self.bytes -= at.bytes();
            release(live, at);
        }
        if let Some(results) = &mut self.results {
            let first = first_seq + if is_head { count - self.entries.len() } else { 0 } as u64;
            results.narrow_to(first..first.saturating_add(self.entries.len() as u64));
        }
        self.entries.shrink_to(self.entries.len() + self.entries.len() / 4);
    }
}

fn release(live: &mut BTreeMap<u32, u64>, at: Location) {
    let segment = at.place().segment;
    let bytes = live.get_mut(&segment).expect("counted when it was stored");
    *bytes -= at.bytes();
    if *bytes == 0 {
        live.remove(&segment);
    }
}
