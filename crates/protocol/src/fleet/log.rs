//! One chain of entries, each of which names the one before it.

use super::{
    Change, Entry, Head,
    state::{Effect, State},
};
use crate::{Address, Identity};

pub(super) struct Log {
    entries: Vec<Entry>,
    /// The head after each entry.
    heads: Vec<Head>,
    state: State,
}

impl Log {
    /// For entries that were checked before. It stops at the first that does not follow.
    pub fn replay(fleet: Address, entries: impl IntoIterator<Item = Entry>) -> Self {
        let mut log = Self { entries: Vec::new(), heads: Vec::new(), state: State::new(fleet) };
        entries.into_iter().all(|entry| log.append_unchecked(entry));
        log
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn head(&self) -> Head {
        self.heads.last().copied().unwrap_or_default()
    }

    pub fn head_at(&self, length: u64) -> Option<Head> {
        let Some(last) = length.checked_sub(1) else { return Some(Head::default()) };
        self.heads.get(usize::try_from(last).ok()?).copied()
    }

    pub fn contains(&self, head: Head) -> bool {
        self.head_at(head.length) == Some(head)
    }

    /// The entries that follow the first so many, each with the head that it makes.
    pub fn after(&self, length: u64) -> impl DoubleEndedIterator<Item = (Head, &Entry)> {
        self.heads.iter().copied().zip(&self.entries).skip(length as usize)
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// How many entries both begin with.
    pub fn shared_with(&self, other: &Self) -> u64 {
        self.heads.partition_point(|&head| other.contains(head)) as u64
    }

    /// Takes another's entry if it comes next, and keeps every rule.
    pub fn append(&mut self, entry: Entry) -> bool {
        let valid = self.next(&entry).filter(|(change, effect)| {
            self.state.may_order(entry.orderer(), effect)
                && entry.is_genuine()
                && change.is_genuine(self.state.fleet)
        });
        valid.map(|(_, effect)| self.push(entry, effect)).is_some()
    }

    /// The same, but for its signatures.
    pub fn append_unchecked(&mut self, entry: Entry) -> bool {
        self.next(&entry).map(|(_, effect)| self.push(entry, effect)).is_some()
    }

    pub fn order(&mut self, change: &Change, effect: Effect, orderer: &Identity) {
        self.push(Entry::new(self.state.fleet, self.head(), change, orderer), effect);
    }

    fn next(&self, entry: &Entry) -> Option<(Change, Effect)> {
        let (_, change) = entry.open(self.state.fleet).filter(|it| it.0 == self.head())?;
        self.state.effect(&change).ok().map(|effect| (change, effect))
    }

    fn push(&mut self, entry: Entry, effect: Effect) {
        self.heads.push(entry.head_after(self.head()));
        self.entries.push(entry);
        self.state.apply(effect);
    }
}
