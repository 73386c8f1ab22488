//! Decides one worker's batch of keys.

use super::{Book, Office, Record, View};
use sealrun_protocol::{
    Address, KeyName,
    coordinator::{Batch, Claim, Claims, Family, Holder, Ruling, Upload},
    job_key,
};
use std::collections::BTreeSet;

/// The book does not have [`Self::records`] yet. They are all about the one worker.
pub struct Judge<'a> {
    worker: Address,
    is_member: bool,
    batch: &'a Batch,
    book: &'a Book,
    view: &'a View,
    /// Keys for which a replaced job speaks, so the worker's journal has gone back.
    outdated: BTreeSet<Family>,
    pub records: Vec<Record>,
}

impl<'a> Judge<'a> {
    pub fn new(worker: Address, batch: &'a Batch, book: &'a Book, view: &'a View) -> Self {
        let was_replaced = |job| book.claim(worker, view.namer.replaced(job)).is_some();
        let jobs = batch.jobs.iter().flatten();
        let outdated = jobs.filter(|it| was_replaced(it.1)).map(|it| it.0).collect();
        let is_member = view.joined[&worker];
        Self { worker, is_member, batch, book, view, outdated, records: Vec::new() }
    }

    pub fn note_replaced(&mut self, office: Office) {
        if self.is_member || !self.book.has_upload(self.worker, office.round, self.view) {
            let names =
                self.batch.replaced.iter().flatten().map(|&job| self.view.namer.replaced(job));
            self.add_claims(Claim::Spent, BTreeSet::from_iter(names).into_iter().collect());
        }
    }

    pub fn free(&mut self) {
        self.give_up(self.batch.frees.iter().copied());
    }

    fn give_up(&mut self, keys: impl Iterator<Item = (Family, Claim)>) {
        let frees = keys.map(|(key, most)| {
            (
                self.view.namer.name(key),
                if self.outdated.contains(&key) { Claim::Held } else { most },
            )
        });
        let due = frees.filter(|&(name, most)| {
            self.book.claim(self.worker, name).is_some_and(|it| it <= most)
        });
        self.drop_claims(due.map(|(name, _)| name).collect());
    }

    /// Returns whether the worker's upload for this round is complete.
    pub fn upload(&mut self, office: Office) -> bool {
        let had_all = self.book.has_upload(self.worker, office.round, self.view);
        let upload = self.batch.upload.as_ref().filter(|_| self.is_member || !had_all);
        let Some(Upload { round, keys, workers, unstarted, has_gap }) = upload else {
            return had_all;
        };
        self.give_up(unstarted.iter().map(|&key| (key, Claim::Spent)));
        let names = BTreeSet::from_iter(keys.iter().map(|&key| self.view.namer.name(key)));
        self.add_claims(Claim::Spent, names.iter().copied().collect());
        let Some(workers) = workers.as_ref().filter(|_| *round == office.round) else {
            return had_all;
        };
        self.records.extend(self.book.news(workers, self.view));
        if has_gap.is_some() && self.book.relies_on(self.worker, office, self.view) {
            return had_all;
        }
        // All that the worker has is spent now, so these were freed by records that are lost.
        self.drop_claims(self.book.held_by(self.worker).filter(|it| !names.contains(it)).collect());
        let tickets = self.view.tickets_of(self.worker);
        self.records.extend(tickets.map(|it| Record::Uploaded(it, office.round)));
        true
    }

    pub fn rule(&mut self, keys: &[String], wanted: Claim) -> Vec<Ruling> {
        let rulings = Vec::from_iter(keys.iter().map(|key| self.ruling(key, wanted)));
        let granted = keys.iter().zip(&rulings).filter(|(_, ruling)| **ruling == Ruling::Granted);
        self.add_claims(wanted, granted.map(|it| self.view.namer.name(Family::of(it.0))).collect());
        rulings
    }

    fn ruling(&self, key: &str, wanted: Claim) -> Ruling {
        let (family, namer) = (Family::of(key), self.view.namer);
        let names = if wanted == Claim::Held { namer.rivals(key) } else { namer.names(key) };
        let is_outdated = self.outdated.contains(&family);
        // A worker asks to hold only what its ledger lacks, so its journal has gone back.
        let is_repeat = wanted == Claim::Held
            && self.book.claim(self.worker, namer.name(family)) == Some(Claim::Spent)
            && !self.batch.has_forgotten
            && (is_outdated || !self.batch.frees.contains(&(family, Claim::Spent)));
        let is_rival = |it: &Holder| it.worker != self.worker && it.claim >= wanted && !it.is_freed;
        match holders(names, self.book, self.view).find(is_rival) {
            Some(rival) => Ruling::Taken(rival.worker),
            None if is_repeat => Ruling::Taken(self.worker),
            None if is_outdated && wanted == Claim::Spent => Ruling::Taken(self.worker),
            None if !self.is_member => Ruling::Removed,
            None if self.view.freed.contains(&(self.worker, namer.name(family))) => Ruling::Freed,
            None => Ruling::Granted,
        }
    }

    fn add_claims(&mut self, claim: Claim, mut names: Vec<KeyName>) {
        let is_dropped = |name| {
            self.records.iter().any(|it| matches!(it, Record::Free(_, all) if all.contains(&name)))
        };
        names.retain(|&name| self.book.claim(self.worker, name) < Some(claim) || is_dropped(name));
        if !names.is_empty() {
            self.records.push(Record::Claims(Claims { worker: self.worker, claim, names }));
        }
    }

    fn drop_claims(&mut self, names: Vec<KeyName>) {
        if !names.is_empty() {
            self.records.push(Record::Free(self.worker, names));
        }
    }
}

/// The claims to a key, and those to its bare form that the same workers have made beside them.
pub fn to_free(key: &str, book: &Book, view: &View) -> impl Iterator<Item = Holder> {
    let own = Vec::from_iter(holders(view.namer.names(key), book, view));
    let bare = job_key::filed_under(key).map(|it| view.namer.name(Family::of(&it)));
    let mut more = Vec::from_iter(holders(Vec::from_iter(bare), book, view));
    more.retain(|it| own.iter().any(|first| first.worker == it.worker));
    own.into_iter().chain(more)
}

fn holders(names: Vec<KeyName>, book: &Book, view: &View) -> impl Iterator<Item = Holder> {
    names.into_iter().flat_map(move |name| {
        book.claims_to(name).map(move |(worker, claim)| {
            let is_freed = view.freed.contains(&(worker, name));
            Holder { worker, name, claim, is_freed }
        })
    })
}
