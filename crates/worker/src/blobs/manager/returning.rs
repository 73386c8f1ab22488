//! The blobs that this disk should have whole, and lacks. Each is fetched only once it has its room.

use super::{BlobEvent, Manager};
use crate::blobs::{Allowance, Returning};
use sealrun_protocol::BlobId;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Admissions {
    admitted: BTreeSet<BlobId>,
    allowances: u64,
    pub said: Option<Returning>,
}

impl Manager {
    /// Jobs' inputs come first. What is left of the allowance lapses.
    pub(super) fn admit(&mut self, Allowance { mut bytes, .. }: Allowance) {
        self.admissions.allowances += 1;
        let mut waiting =
            Vec::from_iter(self.returning.keys().copied().filter(|&id| self.waits_for_room(id)));
        waiting.sort_by_key(|id| !self.entries[id].feeds_job);
        for id in waiting {
            if let Some(rest) = bytes.checked_sub(self.returning[&id]) {
                bytes = rest;
                self.admissions.admitted.insert(id);
            }
        }
    }

    /// What an unfinished job's result lacks does not wait, since it has that job's promise.
    pub(super) fn may_repair(&self, id: BlobId) -> bool {
        !self.waits_for_room(id) || self.entries[&id].is_new_result
    }

    pub(super) fn announce_returning(&mut self) {
        self.admissions.admitted.retain(|id| self.returning.contains_key(id));
        let mut all = Returning { allowances: self.admissions.allowances, ..Returning::default() };
        for (&id, &bytes) in &self.returning {
            let entry = &self.entries[&id];
            *match self.admissions.admitted.contains(&id) {
                true => &mut all.admitted,
                false if entry.feeds_job || entry.local.is_none() => &mut all.needed,
                false => &mut all.further,
            } += bytes;
            if self.waits_for_room(id) {
                all.least = Some(all.least.map_or(bytes, |least| least.min(bytes)));
            }
        }
        if self.swept && self.admissions.said.replace(all) != Some(all) {
            self.emit(BlobEvent::Returning(all));
        }
    }

    fn waits_for_room(&self, id: BlobId) -> bool {
        self.returning.contains_key(&id)
            && !self.admissions.admitted.contains(&id)
            && self.entries[&id].local.is_some()
    }
}
