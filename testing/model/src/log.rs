//! Logs, and the sets of mirrors that they name.

use std::fmt;

use arrayvec::ArrayVec;

pub const MIRRORS: usize = 5;
/// Not a bound of the search: a longer log would panic.
const MAX_ENTRIES: usize = 16;

/// A mirror's address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Id(pub usize);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

/// Two logs agree on an entry only if they agree on all before it, as if it held their hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(pub ArrayVec<Entry, MAX_ENTRIES>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub ballot: Ballot,
    pub record: Record,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    pub term: u8,
    /// The machine. One machine never uses a term twice.
    pub candidate: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Record {
    /// The record of a term, or a step in a change of members.
    Manifest(Manifest),
    /// The first record of a new epoch, with its members.
    Epoch(Set),
    Accepted,
    /// Names its supervisor, where the scenario has them.
    Started(Ballot),
    Requeued,
    Refused,
    Ended(Outcome),
    /// Repeats all that is live, so that older entries need not be stored.
    Compacted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Outcome {
    Succeeded,
    Interrupted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Manifest {
    pub members: Set,
    pub change: Change,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Change {
    None,
    /// The target's newcomers are being filled. They have no say yet.
    Announced(Set),
    /// A majority of the target is needed too.
    Joint(Set),
}

/// The last term, then the last sequence number. Logs compare by it.
pub type Position = (u8, usize);

impl Log {
    pub fn last_seq(&self) -> usize {
        self.0.len()
    }

    pub fn last_term(&self) -> u8 {
        self.0.last().map_or(0, |entry| entry.ballot.term)
    }

    pub fn stored_length(&self) -> usize {
        self.last_seq() - self.seq_of(Record::Compacted).map_or(0, |seq| seq - 1)
    }

    pub fn prefix(&self, last_seq: usize) -> Self {
        Self(self.0[..last_seq].iter().copied().collect())
    }

    pub fn continues(&self, other: &Self) -> bool {
        self.0.starts_with(&other.0)
    }

    pub fn seq_of(&self, record: Record) -> Option<usize> {
        self.0.iter().rposition(|entry| entry.record == record).map(|index| index + 1)
    }

    pub fn term_of_start(&self) -> Option<u8> {
        let start = self.0.iter().rfind(|entry| matches!(entry.record, Record::Started(_)));
        start.map(|entry| entry.ballot.term)
    }

    /// The supervisor of a start that has neither been taken back nor ended.
    pub fn open_start(&self) -> Option<Ballot> {
        self.0.iter().fold(None, |open, entry| match entry.record {
            Record::Started(supervisor) => Some(supervisor),
            Record::Requeued | Record::Ended(_) => None,
            _ => open,
        })
    }

    pub fn has_handed_back(&self) -> bool {
        self.is_written_by_another(Record::Requeued)
    }

    pub fn has_adopted(&self) -> bool {
        self.is_written_by_another(Record::Ended(Outcome::Succeeded))
    }

    /// Whether the record is of a later term than the start before it.
    fn is_written_by_another(&self, record: Record) -> bool {
        let upto = self.prefix(self.seq_of(record).unwrap_or(0));
        upto.term_of_start().is_some_and(|term| term < upto.last_term())
    }

    /// The last manifest rules from the moment that it is appended.
    pub fn manifest(&self) -> Option<Manifest> {
        self.0.iter().rev().find_map(Entry::manifest)
    }

    pub fn manifest_seq(&self) -> usize {
        self.0.iter().rposition(|entry| entry.manifest().is_some()).map_or(0, |index| index + 1)
    }

    pub fn has_new_epoch(&self) -> bool {
        self.0.iter().any(|entry| matches!(entry.record, Record::Epoch(_)))
    }

    pub fn outcome(&self) -> Option<Outcome> {
        self.0.iter().find_map(|entry| match entry.record {
            Record::Ended(outcome) => Some(outcome),
            _ => None,
        })
    }
}

impl Entry {
    fn manifest(&self) -> Option<Manifest> {
        match self.record {
            Record::Manifest(manifest) => Some(manifest),
            Record::Epoch(members) => Some(Manifest::settled(members)),
            _ => None,
        }
    }
}

impl Manifest {
    pub fn settled(members: Set) -> Self {
        Self { members, change: Change::None }
    }

    /// The sets from each of which a majority is needed. The second is the one that stays.
    pub fn quorums(self) -> [Set; 2] {
        match self.change {
            Change::Joint(target) => [self.members, target],
            _ => [self.members; 2],
        }
    }

    pub fn voters(self) -> Set {
        let [leaving, staying] = self.quorums();
        leaving.or(staying)
    }

    /// The members, and those that a change would add.
    pub fn active(self) -> Set {
        match self.change {
            Change::None => self.members,
            Change::Announced(target) | Change::Joint(target) => self.members.or(target),
        }
    }
}

impl Id {
    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..MIRRORS).map(Self)
    }
}

impl Set {
    /// From letters, such as "ABD".
    pub fn of(names: &str) -> Self {
        names.bytes().map(|name| Id(usize::from(name - b'A'))).collect()
    }

    pub fn has(self, id: Id) -> bool {
        self.0 & 1 << id.0 != 0
    }

    pub fn set(&mut self, id: Id, present: bool) {
        self.0 = self.0 & !(1 << id.0) | u8::from(present) << id.0;
    }

    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn ids(mut self) -> impl Iterator<Item = Id> {
        std::iter::from_fn(move || {
            let first = (self.0 != 0).then(|| Id(self.0.trailing_zeros() as usize))?;
            self.set(first, false);
            Some(first)
        })
    }

    pub fn has_majority(self, counts: impl Fn(Id) -> bool) -> bool {
        self.ids().filter(|&id| counts(id)).count() > self.ids().count() / 2
    }
}

impl FromIterator<Id> for Set {
    fn from_iter<T: IntoIterator<Item = Id>>(ids: T) -> Self {
        Self(ids.into_iter().fold(0, |bits, id| bits | 1 << id.0))
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", char::from(b'A' + self.0 as u8))
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.ids().try_for_each(|id| id.fmt(f))
    }
}
