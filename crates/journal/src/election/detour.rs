//! Gets the results that the mirror with the best log lacks from one that holds them.
//!
//! A holder may lag, or have gone on in another history. So it is asked only for entries that the
//! best log has shown. An entry may carry results that had different witnesses, so that no one mirror
//! has them all. A mirror without that entry may have them under an older one, so its log is searched.
//! A result is given up only once each member that the best log ends with has denied it, or is gone.

use super::{fetch::revive, founding, scout::Scout};
use crate::{
    Result,
    log::{Log, digest},
    manifest::Member,
    mirrors::{Mirrors, Reply},
};
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::{
    Address,
    mirror::{Digest, MirrorState, Position, ToMirror},
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// The results of so many entries are sought at once, and held in memory.
const MAX_SOUGHT_ENTRIES: usize = 64;

pub(super) struct Detour {
    /// The entries that the best log has shown, from the next one on, and the results that it lacks.
    shown: Vec<(Position, Vec<Digest>)>,
    /// Those that lack a result of the next entry. The first has the best log.
    tried: Vec<Address>,
    /// Those of them that have another entry in its place.
    diverged: Vec<Address>,
    /// How many entries of each log have been searched.
    searched: BTreeMap<Address, u64>,
    /// The last call before those entries were shown. A mirror may have got them since it answered that.
    shown_after: u64,
    /// The results that any mirror has given for those entries.
    found: BTreeMap<Digest, Vec<u8>>,
    errand: Option<(Member, Errand)>,
    /// The mirrors that may have a result, and cannot be asked just now.
    pub unheard: BTreeSet<Address>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Errand {
    /// Reads the next entry.
    Holder,
    /// These read from this entry on.
    Scout(u64),
    Search(u64),
}

/// What outlasts one detour.
#[derive(Default)]
pub(super) struct Findings {
    scout: Scout,
    /// Where the search of each log goes on. Results are carried in the order in which they lie there.
    cursors: BTreeMap<Address, u64>,
}

impl Detour {
    /// The best log's mirror has answered with `data`, which begins with an entry that lacks a result.
    pub fn new(mirror: Address, data: &[u8], shown_after: u64) -> Self {
        let lacking = |it: &Parcel| {
            let named = it.parts.iter().zip(it.entry.digests());
            named.filter(|(part, _)| **part == Part::Withheld).map(|(_, named)| *named).collect()
        };
        Self {
            shown: parcels(data).map(|it| (it.entry.position(), lacking(&it))).collect(),
            tried: vec![mirror],
            diverged: Vec::new(),
            searched: BTreeMap::new(),
            shown_after,
            found: BTreeMap::new(),
            errand: None,
            unheard: BTreeSet::new(),
        }
    }

    /// The mirror to ask in place of the best log's, if there is one.
    pub fn asked(&self) -> Option<&Member> {
        self.errand.as_ref().map(|(mirror, _)| mirror)
    }

    /// What to ask it, unless that is the next entry.
    pub fn request(&self) -> Option<ToMirror> {
        match self.errand.as_ref()?.1 {
            Errand::Holder => None,
            Errand::Scout(seq) => Some(ToMirror::Read(seq, Some(0))),
            Errand::Search(seq) => Some(ToMirror::Read(seq, None)),
        }
    }

    /// Takes the answer to [`Self::request`]. False if there was none.
    pub fn handle_reply<D: Disk>(
        &mut self,
        reply: &Reply,
        findings: &mut Findings,
        log: &Log<D>,
    ) -> Result<bool> {
        match self.errand.take_if(|(_, errand)| *errand != Errand::Holder) {
            Some((_, Errand::Scout(seq))) => {
                findings.scout.note_answer((reply.from, seq), &reply.data, log)?;
            }
            Some((_, Errand::Search(seq))) => {
                self.shown.truncate(MAX_SOUGHT_ENTRIES);
                self.keep_results(&reply.data);
                let seqs = seq..self.older_entries(&reply.body.state).end;
                let read =
                    parcels(&reply.data).zip(seqs).take_while(|(it, seq)| it.entry.seq == *seq);
                let count = read.count() as u64;
                *self.searched.entry(reply.from).or_default() += count;
                // The rest of this answer may be what the next detour needs.
                let next = if self.sought().next().is_some() { seq + count } else { seq };
                findings.cursors.insert(reply.from, next);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns `data` with the results that it lacks, as far as earlier answers had them.
    pub fn complete(&mut self, data: &[u8]) -> Vec<u8> {
        self.keep_results(data);
        let mut out = Vec::new();
        for mut parcel in parcels(data) {
            for (part, named) in parcel.parts.iter_mut().zip(parcel.entry.digests()) {
                if let (Part::Withheld, Some(bytes)) = (*part, self.found.get(named)) {
                    *part = Part::Bytes(bytes);
                }
            }
            parcel.write(&mut out);
        }
        out
    }

    fn keep_results(&mut self, data: &[u8]) {
        let sought = BTreeSet::from_iter(self.sought().copied());
        for parcel in parcels(data) {
            for (part, named) in parcel.parts.iter().zip(parcel.entry.digests()) {
                if let Part::Bytes(bytes) = *part
                    && sought.contains(named)
                    && digest(bytes) == *named
                {
                    self.found.insert(*named, bytes.into());
                }
            }
        }
    }

    fn sought(&self) -> impl Iterator<Item = &Digest> {
        let lacking = self.shown.iter().flat_map(|(_, lacking)| lacking);
        lacking.filter(|named| !self.found.contains_key(*named))
    }

    /// Chooses whom to ask next.
    pub fn advance<D: Disk>(
        &mut self,
        findings: &Findings,
        log: &mut Log<D>,
        mirrors: &mut Mirrors,
    ) {
        if self.asked().is_some_and(|mirror| mirrors.peers.is_answering(mirror.address)) {
            return;
        }
        self.errand = self.next_errand(findings, log, mirrors);
        self.unheard.clear();
        if self.errand.is_none() {
            let last = findings.scout.manifest(log).unwrap_or_default();
            revive(&last, log, mirrors);
            last.active().chain(&last.former).for_each(|member| mirrors.directory.learn(member));
            self.errand = self.next_errand(findings, log, mirrors);
            self.unheard = self.undecided(findings, log, mirrors);
            self.unheard.retain(|&it| mirrors.peers.get(it).is_none_or(|peer| peer.is_silent()));
        }
    }

    fn next_errand<D: Disk>(
        &self,
        findings: &Findings,
        log: &Log<D>,
        mirrors: &Mirrors,
    ) -> Option<(Member, Errand)> {
        self.sought().next()?;
        let known = || {
            let named = log.manifest().into_iter().flat_map(|it| it.active().chain(&it.former));
            let all = named.chain(mirrors.directory.all()).filter(|it| !mirrors.is_gone(it));
            all.filter(|mirror| mirrors.peers.is_answering(mirror.address))
        };
        let search = |mirror: &Member| {
            let (address, seqs) = (mirror.address, self.left_to_search(mirror.address, mirrors)?);
            let cursor = findings.cursors.get(&address).filter(|seq| seqs.contains(seq));
            Some((mirror.clone(), Errand::Search(cursor.copied().unwrap_or(seqs.start))))
        };
        if let Some(holder) = known().find(|it| self.may_hold_entry(it.address, mirrors)) {
            return Some((holder.clone(), Errand::Holder));
        }
        known().find_map(search).or_else(|| {
            let (mirror, seq) = findings.scout.errand(self.shown[0].0.seq, known(), mirrors)?;
            Some((mirror.clone(), Errand::Scout(seq)))
        })
    }

    /// The last entry that must do without its results, because no mirror can have them any longer.
    pub fn lost_through<D: Disk>(
        &self,
        findings: &Findings,
        log: &Log<D>,
        mirrors: &Mirrors,
    ) -> u64 {
        if self.next_errand(findings, log, mirrors).is_some()
            || !self.undecided(findings, log, mirrors).is_empty()
        {
            0
        } else if self.tried.len() == 1 {
            // No other mirror has the entry, so none has a later one.
            self.shown[self.shown.len() - 1].0.seq
        } else {
            self.shown[0].0.seq
        }
    }

    /// What may be taken of a holder's answer.
    pub fn agreed<'a>(&self, data: &'a [u8]) -> &'a [u8] {
        let same =
            parcels(data).zip(&self.shown).take_while(|(it, shown)| it.entry.position() == shown.0);
        &data[..same.map(|(parcel, _)| parcel.wire_len()).sum()]
    }

    /// The holder has answered, and `next` is now needed. Returns whether the detour goes on.
    pub fn note_answer(&mut self, data: &[u8], state: &MirrorState, next: u64) -> bool {
        let wanted = self.shown[0].0;
        if next > wanted.seq {
            self.shown.retain(|(position, _)| position.seq >= next);
            self.tried.truncate(1);
            self.diverged.clear();
            self.searched.clear();
            return self.shown.first().is_some_and(|(_, lacking)| !lacking.is_empty());
        }
        // An answer to an earlier request shows nothing.
        let first = parcels(data).next().filter(|first| first.entry.seq == next);
        let holder = self.errand.take().map(|(holder, _)| holder.address);
        let has_diverged = first.as_ref().is_some_and(|it| it.entry.position() != wanted);
        if has_diverged {
            self.diverged.extend(holder);
        }
        if first
            .map_or(next < state.first_seq, |it| has_diverged || it.parts.contains(&Part::Withheld))
        {
            self.tried.extend(holder);
        }
        true
    }

    /// The mirrors that have yet to give or deny the results of the next entry.
    fn undecided<D: Disk>(
        &self,
        findings: &Findings,
        log: &Log<D>,
        mirrors: &Mirrors,
    ) -> BTreeSet<Address> {
        let last = findings.scout.manifest(log).unwrap_or_default();
        let known = || last.active().chain(&last.former).chain(mirrors.directory.all());
        // The log may have moved on even from there.
        let mut all =
            founding::successors_of(findings.scout.reached.max(log.last()), &last, mirrors);
        all.extend(known().map(|mirror| mirror.address));
        all.retain(|&it| {
            !mirrors.dead.contains(&it)
                && !known().any(|mirror| mirror.address == it && mirrors.is_gone(mirror))
                && (self.may_hold_entry(it, mirrors) || self.left_to_search(it, mirrors).is_some())
        });
        all
    }

    fn may_hold_entry(&self, mirror: Address, mirrors: &Mirrors) -> bool {
        let state = self.fresh_state(mirror, mirrors);
        !self.tried.contains(&mirror)
            && state.is_none_or(|state| state.last.seq >= self.shown[0].0.seq)
    }

    /// The older entries of a mirror that lacks the next one, unless they have all been searched.
    fn left_to_search(&self, mirror: Address, mirrors: &Mirrors) -> Option<Range<u64>> {
        let state = self.fresh_state(mirror, mirrors)?;
        let lacks_entry = state.last.seq < self.shown[0].0.seq || self.diverged.contains(&mirror);
        let (seqs, searched) = (self.older_entries(state), self.searched.get(&mirror));
        (lacks_entry && seqs.start.saturating_add(searched.copied().unwrap_or(0)) < seqs.end)
            .then_some(seqs)
    }

    fn older_entries(&self, state: &MirrorState) -> Range<u64> {
        state.first_seq.max(1)..self.shown[0].0.seq.min(state.last.seq.saturating_add(1))
    }

    fn fresh_state<'a>(&self, mirror: Address, mirrors: &'a Mirrors) -> Option<&'a MirrorState> {
        mirrors.peers.get(mirror).filter(|it| it.answered > self.shown_after)?.state.as_ref()
    }
}

pub(super) fn parcels(mut data: &[u8]) -> impl Iterator<Item = Parcel<'_>> {
    std::iter::from_fn(move || {
        let (parcel, rest) = Parcel::parse(data)?;
        data = rest;
        Some(parcel)
    })
}
