//! The blobs of one payload, which get one answer: `Kept` once a quorum has each of them at the
//! same time, or `Lost` as soon as any is.

use super::{BlobEvent, Manager, Purpose};
use sealrun_protocol::{Address, BlobId, job::Blob};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

pub struct Group {
    pub all: Vec<BlobId>,
    /// The user whose upload this is, and who can still send whatever is lacking.
    pub supplier: Option<Address>,
    /// Those that were not kept when they were last looked at.
    short: BTreeSet<BlobId>,
}

impl Manager {
    pub(super) fn keep(&mut self, purpose: Purpose, blobs: Vec<Blob>, supplier: Option<Address>) {
        let adopted = blobs.into_iter().map(|blob| self.adopt(blob, supplier.is_some()));
        let Some(all) = adopted.collect::<Option<Vec<_>>>() else {
            return self.emit(BlobEvent::Lost(purpose));
        };
        if self.groups.get(&purpose).is_some_and(|group| group.all != all) {
            self.dissolve(purpose);
        }
        for id in &all {
            match purpose {
                // Its last reports may be days old.
                Purpose::Tree(..) if self.is_kept(*id) => {
                    self.replicator.recount_one(*id, self.now)
                }
                Purpose::Tree(..) => {}
                _ => self.end_segment(*id),
            }
            let entry = self.entries.get_mut(id).expect("it was adopted");
            entry.waiting.retain(|&other| other != purpose);
            entry.waiting.push(purpose);
            entry.feeds_job |= matches!(purpose, Purpose::Inputs(..));
            entry.is_new_result |= matches!(purpose, Purpose::Result(_)) && entry.is_one_blob();
        }
        let short = all.iter().copied().collect();
        self.groups.insert(purpose, Group { short, all: all.clone(), supplier });
        if let Some(user) = supplier {
            self.begin_upload(&all, user);
        }
        self.answer_if_kept(purpose);
        all.into_iter().for_each(|id| self.update(id, |_| {}));
    }

    /// Answers the groups that were waiting only for this blob.
    pub(super) fn update_groups(&mut self, id: BlobId) {
        for purpose in self.entries[&id].waiting.clone() {
            let is_kept = self.is_kept(id);
            let Some(group) = self.groups.get_mut(&purpose) else { continue };
            _ = if is_kept { group.short.remove(&id) } else { group.short.insert(id) };
            self.answer_if_kept(purpose);
        }
    }

    /// Nobody waits for these blobs any longer.
    pub(super) fn dissolve(&mut self, purpose: Purpose) {
        let Some(Group { all, .. }) = self.groups.remove(&purpose) else { return };
        for id in all {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            entry.waiting.retain(|&other| other != purpose);
            if !entry.is_awaited() {
                self.replicator.set_awaited(id, self.recounting.is_some());
                self.refused.remove(&id);
            }
        }
    }

    fn answer_if_kept(&mut self, purpose: Purpose) {
        let Group { all, short, .. } = &self.groups[&purpose];
        if !short.is_empty() {
            return;
        }
        // A mirror's restart takes its copies away without a word about each.
        let short = BTreeSet::from_iter(all.iter().copied().filter(|&id| !self.is_kept(id)));
        if !short.is_empty() {
            self.groups.entry(purpose).and_modify(|group| group.short = short);
            return;
        }
        if let Purpose::Result(job) | Purpose::Tree(job, _) = purpose {
            self.emit(BlobEvent::Holders(job, self.holders(all)));
        }
        self.emit(BlobEvent::Kept(purpose));
        self.dissolve(purpose);
    }

    fn is_kept(&self, id: BlobId) -> bool {
        self.entries.get(&id).is_some_and(|it| it.is_known() && !it.upload && !it.is_completing())
            && self.replicator.is_sound(id)
    }

    /// The members that have any of them. Those with the most come first.
    fn holders(&self, blobs: &[BlobId]) -> Vec<Address> {
        let mut counts = BTreeMap::<_, usize>::new();
        for holder in blobs.iter().flat_map(|&id| self.replicator.holders(id)) {
            *counts.entry(holder).or_default() += 1;
        }
        let mut holders =
            Vec::from_iter(self.replicator.mirrors().filter(|it| counts.contains_key(it)));
        holders.sort_by_key(|holder| Reverse(counts[holder]));
        holders
    }
}
