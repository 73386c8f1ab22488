//! Reads ahead to the last manifest of the best log, whose members may be news to a worker that is
//! still copying its beginning.

use super::detour::parcels;
use crate::{
    Result,
    log::Log,
    manifest::{Manifest, Member},
    mirrors::{Mirrors, knows},
};
use sealrun_protocol::{
    Address,
    mirror::{MirrorState, Position},
};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub(super) struct Scout {
    /// The last manifest that has been read, and its place.
    newest: Option<(Position, Arc<Manifest>)>,
    /// The last genuine entry that has been read.
    pub reached: Position,
    /// The next entry to read of each mirror. It is past the end for one that gave a false entry.
    next: BTreeMap<Address, u64>,
}

impl Scout {
    /// A mirror whose log goes beyond all that has been read, and what to read of it. The entries
    /// before `from` have been copied.
    pub fn errand<'a>(
        &self,
        from: u64,
        candidates: impl Iterator<Item = &'a Member>,
        mirrors: &Mirrors,
    ) -> Option<(&'a Member, u64)> {
        let answering = candidates.filter(|it| mirrors.peers.is_answering(it.address));
        let errands = answering.filter_map(|mirror| {
            let state = mirrors.peers.state(mirror.address).filter(|it| knows(it))?;
            let next = self.next_of(mirror.address, from, state);
            (state.last > self.reached && next <= state.last.seq)
                .then_some((state.last, mirror, next))
        });
        errands.max_by_key(|(last, ..)| *last).map(|(_, mirror, next)| (mirror, next))
    }

    /// Takes a mirror's answer to the reading of entry `seq`.
    pub fn note_answer<D: Disk>(
        &mut self,
        (mirror, mut seq): (Address, u64),
        data: &[u8],
        log: &Log<D>,
    ) -> Result<()> {
        for parcel in parcels(data) {
            // An answer to an earlier request shows nothing.
            if parcel.entry.seq != seq {
                break;
            }
            let Some(manifest) = log.open_manifest(&parcel.entry)? else {
                seq = u64::MAX;
                break;
            };
            let at = parcel.entry.position();
            if manifest.is_some() && self.newest.as_ref().is_none_or(|(known, _)| *known < at) {
                self.newest = manifest.map(|manifest| (at, manifest));
            }
            (self.reached, seq) = (self.reached.max(at), seq + 1);
        }
        self.next.insert(mirror, seq);
        Ok(())
    }

    /// The last manifest that is known of the log that is being copied.
    pub fn manifest<D: Disk>(&self, log: &Log<D>) -> Option<Arc<Manifest>> {
        let copied = log.copied_manifest();
        let ahead = self.newest.as_ref().filter(|(at, _)| log.is_behind(*at));
        ahead.map(|(_, manifest)| manifest.clone()).or(copied)
    }

    fn next_of(&self, mirror: Address, from: u64, state: &MirrorState) -> u64 {
        self.next.get(&mirror).copied().unwrap_or(from.min(state.last.seq)).max(state.first_seq)
    }
}
