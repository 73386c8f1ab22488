//! What each call of a worker does to the store.

use crate::{
    Error,
    blobs::Gate,
    machine::has_gone_back,
    store::{Change, Placement, Record, Store, Worker},
};
use sealrun_parcel::Parcel;
use sealrun_protocol::{
    Address,
    limits::{MAX_DATAGRAM_BYTES, MAX_ENTRY_PAYLOAD_BYTES},
    mirror::{Answer, Ballot, Entry, MirrorState, Redirect, ToMirror},
};
use sealrun_storage::Disk;
use std::sync::LazyLock;

/// They stay in memory, go into every checkpoint and reply, and count against no quota.
const MAX_SUCCESSORS: usize = 64;

static STRANGER: LazyLock<Worker> = LazyLock::new(Worker::default);

/// One authenticated call.
pub struct Call<'a, D> {
    pub store: &'a mut Store<D>,
    pub gate: &'a Gate,
    pub caller: Address,
    pub number: u64,
    /// How many bytes of entries the caller may add. `None` if it may change nothing at all.
    pub room: Option<u64>,
    /// The caller needs a place here because it has lost another, so the gate is not asked.
    pub is_repair: bool,
    /// The members need nothing that this mirror has.
    pub may_retire: bool,
    /// The store's latest restore.
    pub restore: Option<u64>,
}

/// How a run of entries meets the log.
enum Fit {
    /// The log already has this many of them, and the rest follow on.
    After(usize),
    Apart,
    /// The log's oldest entry, and so all of it, belongs to another history.
    Foreign,
}

impl<D: Disk> Call<'_, D> {
    /// Returns the answer and its data, or `None` for a call that no worker would make.
    pub fn serve(
        &mut self,
        call: ToMirror,
        data: &[u8],
    ) -> Result<Option<(Answer, Vec<u8>)>, Error> {
        let answer = match call {
            ToMirror::Probe => Answer::Done,
            ToMirror::Unknown => Answer::Unsupported,
            ToMirror::Read(from, held_from) => {
                return Ok(Some((Answer::Done, self.read(from, held_from)?)));
            }
            ToMirror::GetRecovery(_) | ToMirror::Left(..) | ToMirror::Handover(_) => {
                return Ok(None);
            }
            ToMirror::Vote(ballot) if ballot.term <= self.worker().ballot.term => Answer::Done,
            ToMirror::Vote(ballot) => self.under(ballot, |_| Ok(Answer::Done))?,
            ToMirror::Append { ballot, restart, frees, backed_from } => {
                let Some(parcels) = parse_chain(data, ballot) else { return Ok(None) };
                self.under(ballot, |call| call.append(&parcels, restart, frees, backed_from))?
            }
            ToMirror::Trim(ballot, first) => self.under(ballot, |call| {
                let is_news = first.seq > call.worker().first_seq();
                if is_news && call.stored(first.seq, |entry| entry.position())? == Some(first) {
                    call.change(Change::Trim(first.seq))?;
                }
                Ok(Answer::Done)
            })?,
            ToMirror::Retire(_, successors, _) if successors.len() > MAX_SUCCESSORS => {
                return Ok(None);
            }
            ToMirror::Retire(ballot, successors, at) => self.under(ballot, |call| {
                let Worker { successors: named, retired_in, bytes, .. } = call.worker();
                let is_repeat = (named.as_ref(), *retired_in, *bytes)
                    == (Some(&successors), Some(ballot.term), 0);
                if !call.is_late() && !is_repeat && call.may_retire {
                    call.change(Change::Call(call.number))?;
                    call.change(Change::Retire(successors, Some(at)))?;
                }
                Ok(Answer::Done)
            })?,
            ToMirror::Level(ballot, restore) => self.under(ballot, |call| {
                if call.restored() == Some(restore) {
                    call.change(Change::Level(restore))?;
                }
                Ok(Answer::Done)
            })?,
            ToMirror::Redirect(to) if to.worker.address() != self.caller => return Ok(None),
            ToMirror::Redirect(_) if !self.may_redirect() => Answer::Full,
            ToMirror::Redirect(to) => {
                if is_new_redirect(self.store, &to) {
                    self.change(Change::Redirect(to))?;
                }
                Answer::Done
            }
        };
        Ok(Some((answer, Vec::new())))
    }

    pub fn state(&self, short_of_space: bool, blob_room: Option<u64>) -> MirrorState {
        let worker = self.worker();
        MirrorState {
            ballot: worker.ballot,
            first_seq: worker.first_seq(),
            last: worker.last,
            successors: worker.successors.clone(),
            short_of_space,
            is_nearly_full: None,
            blob_room,
            held_bytes: None,
            overdraft_room: None,
            retired_in: worker.retired_in,
            retired_at: worker.retired_in.and(worker.retired_at),
            restored: self.restored(),
            is_unproven: self
                .restored()
                .and((!has_gone_back(self.restore, worker.level_since)).then_some(true)),
            is_vouched: self
                .restore
                .filter(|&doubt| [self.store.index.vouched, worker.level_since] == [Some(doubt); 2])
                .map(|_| true),
            reclaims: worker.reclaims,
            boot: self.restore,
            lacks_from: worker.lacks_from(),
            wall_ms: None,
            left: None,
            replaced_through: worker.replaced_through,
            tenure: worker.acceptor.as_ref().map(|it| it.tenure()),
            redirect: worker.redirect.as_deref().cloned(),
        }
    }

    fn restored(&self) -> Option<u64> {
        self.restore.filter(|&restore| self.worker().level_since != Some(restore))
    }

    /// Takes the ballot as the mirror's own and acts, unless a later one has fenced it.
    fn under(
        &mut self,
        ballot: Ballot,
        act: impl FnOnce(&mut Self) -> Result<Answer, Error>,
    ) -> Result<Answer, Error> {
        if ballot.term < self.worker().ballot.term {
            return Ok(Answer::Stale);
        }
        if !self.has_place() {
            return Ok(Answer::Full);
        }
        if ballot != self.worker().ballot {
            self.change(Change::Ballot(ballot))?;
        }
        act(self)
    }

    fn has_place(&self) -> bool {
        self.room.is_some()
            && (self.store.worker(&self.caller).is_some_and(Worker::has_place)
                || self.is_repair
                || self.gate.admits(self.caller, 0))
    }

    fn may_redirect(&self) -> bool {
        self.room.is_some()
            && (self.store.worker(&self.caller).is_some() || self.gate.admits_redirect(self.caller))
    }

    fn append(
        &mut self,
        parcels: &[Parcel],
        restart: bool,
        frees: bool,
        backed_from: Option<u64>,
    ) -> Result<Answer, Error> {
        let entries = &Vec::from_iter(parcels.iter().map(|parcel| parcel.entry));
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else {
            return Ok(Answer::Done);
        };
        let Worker { last: end, ballot, .. } = *self.worker();
        let fit = self.fit(entries)?;
        let conflicts = match fit {
            Fit::After(known) => entries.get(known).is_some_and(|entry| entry.seq <= end.seq),
            Fit::Apart | Fit::Foreign => first.seq - 1 <= end.seq,
        };
        let (known, mut placement) = match fit {
            // A leader never contradicts its own term, unless it was restored with its memory.
            _ if conflicts && end.seq > 0 && end.term == ballot.term => return Ok(Answer::Gap),
            Fit::After(known) => (known, Placement::Next),
            _ if self.is_late() => return Ok(Answer::Gap),
            _ if restart || first.seq == 1 => (0, Placement::First),
            Fit::Apart => return Ok(Answer::Gap),
            Fit::Foreign => {
                self.change(Change::Retire(Vec::new(), None))?;
                return Ok(Answer::Gap);
            }
        };
        let (old, new) = parcels.split_at(known);
        if self.room > Some(0) {
            self.store.complete(self.caller, old)?;
        }
        if let (Some(from), Placement::Next) = (backed_from, placement) {
            let lacking = self.store.lacking(&self.caller, new, from)?;
            if !lacking.is_empty() {
                return Ok(Answer::Lacks(lacking));
            }
        }
        let freed = if placement == Placement::First { self.worker().used_bytes() } else { 0 };
        let bytes: u64 = new.iter().map(|parcel| parcel.wire_len() as u64).sum();
        // The disk gets an old log's room back only once its replacement is written.
        let fits = Some(bytes) <= self.room
            || Some(bytes.saturating_sub(freed)) <= self.room && self.store.can_write(bytes)?;
        if !(fits || frees && self.store.overdraw(&self.caller, bytes)?) {
            return Ok(Answer::Full);
        }
        if placement == Placement::First {
            self.change(Change::Call(self.number))?;
        }
        for parcel in new {
            if !self.store.add_parcel(self.caller, placement, parcel)? {
                return Ok(Answer::Gap);
            }
            placement = Placement::Next;
        }
        if let Some(worker) = self.store.index.workers.get_mut(&self.caller) {
            worker.newest_call = worker.newest_call.max(self.number);
            worker.overdrawn_from.take_if(|_| fits && bytes > 0);
        }
        Ok(Answer::Appended(last.position()))
    }

    fn fit(&mut self, entries: &[Entry]) -> Result<Fit, Error> {
        let (first_seq, last) = (self.worker().first_seq(), self.worker().last);
        for (known, entry) in entries.iter().enumerate() {
            if first_seq == 0 || entry.seq - 1 > last.seq {
                return Ok(Fit::Apart);
            }
            if entry.seq - 1 == last.seq {
                return Ok(if entry.previous == last.link {
                    Fit::After(known)
                } else {
                    Fit::Apart
                });
            }
            let header = |stored: Entry| (stored.position(), stored.previous);
            let (stored, previous) =
                self.stored(entry.seq.max(first_seq), header)?.expect("in range");
            if entry.seq < first_seq {
                // Only committed entries are trimmed, so this was one, unless its term is too high.
                if entry.term > stored.term {
                    return Ok(Fit::Foreign);
                }
            } else if entry.previous != previous {
                return Ok(if entry.seq == first_seq { Fit::Foreign } else { Fit::Apart });
            } else if entry.position() != stored {
                return Ok(Fit::After(known));
            }
        }
        Ok(Fit::After(entries.len()))
    }

    fn read(&mut self, from: u64, held_from: Option<u64>) -> Result<Vec<u8>, Error> {
        let mut data = Vec::new();
        for seq in from..=u64::MAX {
            let Some(at) = self.worker().locate(seq) else { break };
            let before = data.len();
            self.store.send(at, held_from, &mut data)?;
            if before > 0 && data.len() > MAX_ENTRY_PAYLOAD_BYTES {
                data.truncate(before);
                break;
            }
        }
        Ok(data)
    }

    /// Whether the relay has held this call until after a newer one changed the log.
    fn is_late(&self) -> bool {
        self.number < self.worker().newest_call
    }

    fn stored<T>(&mut self, seq: u64, pick: impl FnOnce(Entry) -> T) -> Result<Option<T>, Error> {
        let Some(at) = self.worker().locate(seq) else { return Ok(None) };
        Ok(Some(pick(self.store.read(at, &mut Vec::new())?)))
    }

    fn change(&mut self, change: Change) -> Result<(), Error> {
        self.store.add(&Record::Change(self.caller, change))
    }

    fn worker(&self) -> &Worker {
        self.store.worker(&self.caller).unwrap_or(&STRANGER)
    }
}

/// Whether it is sound, and later than the one that the store has.
pub fn is_new_redirect<D: Disk>(store: &Store<D>, to: &Redirect) -> bool {
    let held = store.worker(&to.worker.address()).and_then(|log| log.redirect.as_ref());
    held.is_none_or(|old| old.at < to.at) && to.members.len() <= MAX_SUCCESSORS && to.is_genuine()
}

/// `None` unless the data is a run of entries, each linked to the one before.
fn parse_chain(mut data: &[u8], ballot: Ballot) -> Option<Vec<Parcel<'_>>> {
    if data.len() > MAX_DATAGRAM_BYTES {
        return None;
    }
    let mut parcels: Vec<Parcel> = Vec::new();
    while !data.is_empty() {
        let (parcel @ Parcel { entry, .. }, rest) = Parcel::parse(data)?;
        let follows = |Parcel { entry: before, .. }: &Parcel| {
            entry.seq - 1 == before.seq && entry.previous == before.link()
        };
        let is_sound = entry.seq > 0
            && entry.term <= ballot.term
            && entry.releases().count() <= Parcel::MAX_RELEASES;
        if !is_sound || !parcels.last().is_none_or(follows) {
            return None;
        }
        parcels.push(parcel);
        data = rest;
    }
    Some(parcels)
}
