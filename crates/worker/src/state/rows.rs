//! The index of the jobs that sheets' rows without keys have had.
//!
//! It is apart from the key ledger, which refuses reagents when it is full. This forgets its oldest.

use super::ledger::NameId;
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Hash, JobId, RowName, codec,
    job::Summary,
    row::{Names, Row, Rule},
};
use std::collections::BTreeMap;

/// It shares an entry with the job's acceptance, and outlasts the job.
#[derive(Clone, Debug, Encode, Decode)]
pub struct RowJob {
    #[n(0)]
    pub job: JobId,
    /// How many such jobs came before it.
    #[n(1)]
    pub number: u64,
    #[n(2)]
    pub user: NameId,
    #[n(3)]
    pub ids: Ids,
    /// The request's content as typed, and as canonically spelled.
    #[n(4)]
    pub contents: [RowName; 2],
    /// Once the job has been dropped.
    #[n(5)]
    pub summary: Option<Summary>,
}

/// What one user's row is looked up by.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Ids {
    #[n(0)]
    pub given: RowName,
    #[n(1)]
    pub meant: RowName,
    /// Within its sheet.
    #[n(2)]
    pub own: RowName,
    /// For a rerun: that, with the job which it follows.
    #[n(3)]
    pub step: Option<RowName>,
    /// For a retry: the job that it follows, in whichever sheet.
    #[n(4)]
    pub retry: Option<RowName>,
}

/// Where a [`RowJob`] lies.
#[derive(Clone, Copy)]
pub struct Place {
    pub number: u64,
    pub seq: u64,
}

#[derive(Default)]
pub struct Rows {
    /// The newest job with each ID.
    places: BTreeMap<RowName, Place>,
    /// How many other jobs have that ID, if any do.
    older: BTreeMap<RowName, u32>,
    pub next_number: u64,
}

impl Rows {
    pub fn apply(&mut self, row: &RowJob, seq: u64) {
        let new = Place { number: row.number, seq };
        let is_carried = self.place_of(row.job).is_some();
        for id in row.all_ids() {
            // Compaction may carry an older job past a newer.
            let place = self.places.entry(id).or_insert(new);
            if !is_carried && place.number != new.number {
                *self.older.entry(id).or_default() += 1;
            }
            if place.number <= new.number {
                *place = new;
            }
        }
        self.next_number = self.next_number.max(row.number + 1);
    }

    pub fn forget(&mut self, row: &RowJob) {
        for id in row.all_ids() {
            if self.place(id).is_some_and(|it| it.number == row.number) {
                self.places.remove(&id);
                self.older.remove(&id);
            } else if let Some(count @ 2..) = self.older.remove(&id) {
                self.older.insert(id, count - 1);
            }
        }
    }

    pub fn place(&self, id: RowName) -> Option<Place> {
        self.places.get(&id).copied()
    }

    pub fn older(&self, id: RowName) -> u32 {
        self.older.get(&id).copied().unwrap_or(0)
    }

    pub fn place_of(&self, job: JobId) -> Option<Place> {
        self.place(Hash(job.0).into())
    }
}

impl RowJob {
    pub fn has_any_of(&self, contents: [RowName; 2]) -> bool {
        self.contents.iter().any(|it| contents.contains(it))
    }

    fn all_ids(&self) -> impl Iterator<Item = RowName> + use<> {
        let Ids { given, meant, own, step, retry } = self.ids;
        [Hash(self.job.0).into(), given, meant, own].into_iter().chain(step).chain(retry)
    }
}

impl Ids {
    pub fn of_names(user: NameId, Names { given, meant, sheet }: Names) -> Self {
        let own = id(&(user, given, sheet));
        Self { given: id(&(user, given)), meant: id(&(user, meant)), own, step: None, retry: None }
    }

    pub fn of(user: NameId, row: &Row) -> Self {
        let ids = Self::of_names(user, row.names);
        let step = || Some(id(&(ids.own, row.rule.follows())));
        match row.rule {
            Rule::First | Rule::Resume | Rule::Own => ids,
            Rule::After(_) => Self { step: step(), ..ids },
            Rule::Retry(job) => Self { step: step(), retry: Some(id(&(user, job))), ..ids },
        }
    }
}

fn id(parts: &impl Encode<()>) -> RowName {
    Hash::labelled("sealrun/1/worker/row", &[&codec::encode(parts)]).into()
}
