//! Gets the results that the mirror with the best log lacks from one that holds them.
//!
//! A holder may lag, or have gone on in another history. So it is asked only for entries that the
//! best log has shown. An entry may carry results that had different witnesses, so that no one mirror
//! has them all.

use crate::{
    log::{Log, digest},
    manifest::Member,
    mirrors::Mirrors,
};
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::{
    Address,
    mirror::{Digest, MirrorState, Position},
};
use sealrun_storage::Disk;
use std::collections::BTreeMap;

pub(super) struct Detour {
    /// The entries that the best log has shown, from the next one on, and whether it lacks their results.
    shown: Vec<(Position, bool)>,
    /// Those that lack a result of the next entry. The first has the best log.
    tried: Vec<Address>,
    /// The last call before those entries were shown. A mirror may have got them since it answered that.
    shown_after: u64,
    /// The results that any mirror has given for those entries.
    found: BTreeMap<Digest, Vec<u8>>,
    pub holder: Option<Member>,
}

impl Detour {
    /// The best log's mirror has answered with `data`, which begins with an entry that lacks a result.
    pub fn new(mirror: Address, data: &[u8], shown_after: u64) -> Self {
        let shown = parcels(data)
            .map(|it| (it.entry.position(), it.parts.contains(&Part::Withheld)))
            .collect();
        let (tried, found) = (vec![mirror], BTreeMap::new());
        let mut detour = Self { shown, tried, shown_after, found, holder: None };
        detour.keep_results(data);
        detour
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
        let is_shown = |it: &Parcel| self.shown.iter().any(|shown| shown.0 == it.entry.position());
        for parcel in parcels(data).filter(is_shown) {
            for (part, named) in parcel.parts.iter().zip(parcel.entry.digests()) {
                if let Part::Bytes(bytes) = *part
                    && digest(bytes) == *named
                {
                    self.found.entry(*named).or_insert_with(|| bytes.into());
                }
            }
        }
    }

    pub fn choose_holder<D: Disk>(&mut self, log: &Log<D>, mirrors: &Mirrors) {
        let answers = |mirror: &&Member| mirrors.peers.is_answering(mirror.address);
        if self.holder.as_ref().filter(answers).is_none() {
            let holder = self.holders(log, mirrors).find(answers).cloned();
            self.holder = holder;
        }
    }

    /// The last entry that must do without its results, because no mirror can have them any longer.
    pub fn lost_through<D: Disk>(&self, log: &Log<D>, mirrors: &Mirrors) -> u64 {
        match self.holders(log, mirrors).next() {
            Some(_) => 0,
            // No other mirror has the entry, so none has a later one.
            None if self.tried.len() == 1 => self.shown[self.shown.len() - 1].0.seq,
            None => self.shown[0].0.seq,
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
        let (wanted, _) = self.shown[0];
        if next > wanted.seq {
            self.shown.retain(|(position, _)| position.seq >= next);
            self.tried.truncate(1);
            return self.shown.first().is_some_and(|&(_, is_lacking)| is_lacking);
        }
        // An answer to an earlier request shows nothing.
        let first = parcels(data).next().filter(|first| first.entry.seq == next);
        let lacks =
            |it: Parcel| it.entry.position() != wanted || it.parts.contains(&Part::Withheld);
        let holder = self.holder.take().map(|holder| holder.address);
        if first.map_or(next < state.first_seq, lacks) {
            self.tried.extend(holder);
        }
        true
    }

    fn holders<'a, D: Disk>(
        &'a self,
        log: &'a Log<D>,
        mirrors: &'a Mirrors,
    ) -> impl Iterator<Item = &'a Member> {
        let named = log.manifest().into_iter().flat_map(|it| it.active().chain(&it.former));
        named.chain(mirrors.directory.all()).filter(|mirror| {
            let fresh =
                mirrors.peers.get(mirror.address).filter(|it| it.answered > self.shown_after);
            let state = fresh.and_then(|peer| peer.state.as_ref());
            !self.tried.contains(&mirror.address)
                && !mirrors.is_gone(mirror)
                && state.is_none_or(|state| state.last.seq >= self.shown[0].0.seq)
        })
    }
}

fn parcels(mut data: &[u8]) -> impl Iterator<Item = Parcel<'_>> {
    std::iter::from_fn(move || {
        let (parcel, rest) = Parcel::parse(data)?;
        data = rest;
        Some(parcel)
    })
}
