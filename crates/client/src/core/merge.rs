//! Which of two copies of a home is right about a worker, and about a name.

use super::{Book, Record, book::Pinned};
use std::collections::BTreeSet;

impl Book {
    /// The dates to save with these records. Each is after its name's last, whatever the clock says.
    pub fn date_names(&self, records: &[Record], wall_ms: impl Fn() -> u64) -> Vec<Record> {
        let date = |record: &Record| {
            let Record::Name(name, _) = record else { return None };
            let earliest_ms = self.name_dates.get(name).map_or(0, |ms| ms.saturating_add(1));
            Some(Record::NameDate(name.clone(), wall_ms().max(earliest_ms)))
        };
        records.iter().filter_map(date).collect()
    }

    /// What this book lacks of the records about workers in one segment of another writer, or in its end.
    pub fn worker_news(&self, records: Vec<Record>) -> Vec<Record> {
        let mut theirs = Book::default();
        let own = self.workers().flat_map(|(address, pinned)| pinned.records(address));
        own.chain(records).for_each(|record| theirs.apply(record));
        let (mut news, mut names) = (Vec::new(), self.names().clone());
        for (address, pinned) in theirs.workers() {
            if self.worker(address).is_none_or(|own| own.gives_way_to(pinned)) {
                news.extend(Pinned { is_removed: false, ..pinned.clone() }.records(address));
            }
        }
        let mut unnamed = BTreeSet::new();
        for name in BTreeSet::from_iter(theirs.names().keys().chain(theirs.name_dates.keys())) {
            let of = |it: &Book| (it.name_dates.get(name).copied(), it.names().get(name).copied());
            let (wall_ms, address) = of(&theirs);
            if of(self) < (wall_ms, address) {
                unnamed.extend(names.remove(name));
                names.extend(address.map(|address| (name.clone(), address)));
                news.push(Record::Name(name.clone(), address));
                news.extend(wall_ms.map(|ms| Record::NameDate(name.clone(), ms)));
            }
        }
        let named = BTreeSet::from_iter(names.into_values());
        let removed = theirs.workers().filter(|(address, pinned)| {
            let is_news = self.worker(*address).is_none_or(|own| !own.is_removed);
            pinned.is_removed && is_news && (unnamed.contains(address) || !named.contains(address))
        });
        news.extend(removed.map(|(address, _)| Record::Removed(address)));
        news
    }
}

impl Pinned {
    /// The later stands, by the worker's clock. But that one key has no grant says nothing of another's,
    /// and a machine may go on asking with a key that has been replaced.
    fn gives_way_to(&self, other: &Self) -> bool {
        let keys_differ = self.card_holder.zip(other.card_holder).is_some_and(|(a, b)| a != b);
        let rank = |it: &Self| {
            let card = it.card.as_ref().map(|it| (keys_differ && it.grant.is_some(), it.time_ms));
            (card, !it.tasks.is_empty())
        };
        rank(self) < rank(other)
    }
}
