//! The roster's log, as a worker's journal holds it.

use super::Record;
use sealrun_protocol::{
    Address,
    fleet::{Entry, Head, Replica, Roster, Saved},
};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Log {
    /// By their places, from 0. Compaction reorders the records.
    pub(super) entries: BTreeMap<u64, Entry>,
    pub(super) orphans: BTreeMap<Head, Entry>,
}

impl Log {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn for_replica(&self, roster: Roster) -> Saved {
        let entries = self.entries.values().cloned().collect();
        Saved { roster, entries, orphans: self.orphans.clone(), left: Vec::new() }
    }

    /// What makes this the replica's log. A crash may keep only the first few, so no entry is
    /// overwritten before it is an orphan, and no orphan goes before its new entry has come.
    pub fn changes(&self, fleet: Address, replica: &Replica) -> Vec<Record> {
        let (entries, orphans) = (replica.entries(), replica.orphans());
        let orphaned = orphans.iter().filter(|(head, _)| !self.orphans.contains_key(head));
        let cut = self.entries.range(entries.len() as u64..);
        let new =
            (0..).zip(entries).filter(|(place, entry)| self.entries.get(place) != Some(entry));
        let adopted = self.orphans.keys().filter(|head| !orphans.contains_key(head));
        (orphaned.map(|(&head, entry)| Record::Orphan(fleet, head, Some(entry.clone()))))
            .chain(new.map(|(place, entry)| Record::Entry(fleet, place, Some(entry.clone()))))
            .chain(cut.map(|(&place, _)| Record::Entry(fleet, place, None)))
            .chain(adopted.map(|&head| Record::Orphan(fleet, head, None)))
            .collect()
    }
}

pub(super) fn set<K: Ord>(map: &mut BTreeMap<K, Entry>, key: K, entry: Option<Entry>) {
    match entry {
        Some(entry) => map.insert(key, entry),
        None => map.remove(&key),
    };
}
