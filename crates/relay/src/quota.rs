//! Charges all that this node's mirror keeps to some institute.
//!
//! A mirror knows a caller only by its key, and anyone can make keys. So a key gets room only once
//! it has logged in as a worker with a token, which gives it one of that institute's places here.
//! The mirror never forgets a ballot, so only its host can give a place back.

use crate::{
    policy::{DEFAULT_PLACES, Policy},
    router::Router,
};
use sealrun_protocol::Address;
use std::collections::{BTreeMap, HashSet};

/// The institute of each worker, remembered so that one that is offline still counts.
pub type Accounts = BTreeMap<Address, String>;

#[derive(Default)]
pub struct Quotas {
    accounts: Accounts,
    /// The keys of registers. They are charged like workers, but have places of their own.
    registers: HashSet<Address>,
    /// Changes whenever `accounts` does.
    version: u64,
    institutes: BTreeMap<String, Use>,
    /// How many each institute has been allowed since the mirror opened.
    redirects: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Default)]
pub struct Use {
    pub workers: u64,
    registers: u64,
    /// As of the last audit, plus what has been admitted since.
    pub bytes: u64,
    /// Its `--storage`, as of the last audit or admission.
    quota: Option<u64>,
}

impl Quotas {
    pub fn new(accounts: Accounts) -> Self {
        let mut quotas = Self::default();
        accounts.into_iter().for_each(|(worker, name)| quotas.assign(worker, name));
        quotas
    }

    /// Whether the worker may have a place and this many more bytes, which are then charged.
    pub fn admit(&mut self, worker: Address, bytes: u64, router: &Router) -> bool {
        self.note_login(worker, router);
        let Some(name) = self.accounts.get(&worker) else { return router.is_open() };
        let used = self.institutes.get_mut(name).expect("it has this worker");
        used.note_quota(name, router.policy());
        let has_room = !used.is_over();
        if has_room {
            used.bytes = used.bytes.saturating_add(bytes);
        }
        has_room
    }

    /// Whether a worker may leave the addresses of its lab's own mirrors. That takes no place.
    pub fn admit_redirect(&mut self, worker: Address, router: &Router) -> bool {
        let Some(name) = router.institute_of(worker) else { return router.is_open() };
        let places = router.policy().institute(name).map_or(0, |it| it.places());
        let count = self.redirects.entry(name.into()).or_default();
        let has_room = *count < places.max(DEFAULT_PLACES);
        *count += u64::from(has_room);
        has_room
    }

    /// Whether a fleet, or a key that names its successor, may have a register.
    pub fn admit_register(&mut self, key: Address, router: &Router) -> bool {
        self.note_register(key);
        let is_admitted = self.admit(key, 0, router);
        if !is_admitted {
            self.release(key);
        }
        is_admitted
    }

    pub fn note_register(&mut self, key: Address) {
        if self.registers.insert(key)
            && let Some(name) = self.accounts.get(&key)
        {
            let used = self.institutes.get_mut(name).expect("it has this key");
            (used.workers, used.registers) = (used.workers - 1, used.registers + 1);
        }
    }

    pub fn institute(&self, worker: Address) -> Option<String> {
        self.accounts.get(&worker).cloned()
    }

    /// What is left of the quota of the worker's institute.
    pub fn room(&self, worker: Address) -> u64 {
        let used = self.accounts.get(&worker).map(|name| self.institutes[name]);
        used.and_then(|used| Some(used.quota?.saturating_sub(used.bytes))).unwrap_or(u64::MAX)
    }

    /// Moves a connected worker to the institute whose token it used, if that has a place for it.
    pub fn note_login(&mut self, worker: Address, router: &Router) {
        let is_news = |name: &&str| self.accounts.get(&worker).is_none_or(|old| old != name);
        let Some(name) = router.institute_of(worker).filter(is_news) else { return };
        let Some(institute) = router.policy().institute(name) else { return };
        let used = self.institutes.get(name).copied().unwrap_or_default();
        let (taken, places) = match self.registers.contains(&worker) {
            true => (used.registers, institute.places().max(DEFAULT_PLACES)),
            false => (used.workers, institute.places()),
        };
        if taken < places {
            self.assign(worker, name.into());
            if taken + 1 == places {
                tracing::warn!(institute = name, places, "an institute's last place is taken");
            }
        }
    }

    /// Gives a place to a worker that has one on other nodes, even if its institute has none left here.
    pub fn charge(&mut self, worker: Address, institute: &str) {
        if !self.accounts.contains_key(&worker) {
            self.assign(worker, institute.into());
        }
    }

    /// Takes in the bytes that each worker keeps. Returns the workers that have reached a quota,
    /// and those that are charged to nobody although tokens are required.
    pub fn audit(
        &mut self,
        usage: &[(Address, u64)],
        policy: &Policy,
        is_open: bool,
    ) -> HashSet<Address> {
        for (name, used) in &mut self.institutes {
            used.bytes = 0;
            used.note_quota(name, policy);
        }
        for (worker, bytes) in usage {
            if let Some(name) = self.accounts.get(worker) {
                self.institutes.get_mut(name).expect("it has this worker").bytes += bytes;
            }
        }
        let is_over = |worker: &Address| match self.accounts.get(worker) {
            Some(name) => self.institutes[name].is_over(),
            None => !is_open,
        };
        usage.iter().map(|&(worker, _)| worker).filter(is_over).collect()
    }

    /// Frees the place of a worker whose data the host has wiped.
    pub fn release(&mut self, worker: Address) {
        if let Some(name) = self.accounts.remove(&worker) {
            *self.places_taken(worker, name) -= 1;
            self.version += 1;
        }
        self.registers.remove(&worker);
    }

    /// Frees the places of all other workers. For a mirror that has just opened, perhaps empty.
    pub fn keep_only(&mut self, workers: impl IntoIterator<Item = Address>) {
        let kept = workers.into_iter().filter_map(|worker| self.accounts.remove_entry(&worker));
        let kept = Self::new(kept.collect());
        *self = Self { version: self.version + 1, ..kept };
    }

    /// The accounts and their version, unless that is `known`.
    pub fn accounts_if_not(&self, known: u64) -> Option<(u64, Accounts)> {
        (self.version != known).then(|| (self.version, self.accounts.clone()))
    }

    pub fn institutes(&self) -> &BTreeMap<String, Use> {
        &self.institutes
    }

    fn assign(&mut self, worker: Address, name: String) {
        *self.places_taken(worker, name.clone()) += 1;
        if let Some(old) = self.accounts.insert(worker, name) {
            *self.places_taken(worker, old) -= 1;
        }
        self.version += 1;
    }

    /// The institute's count of the kind of place that this key takes.
    fn places_taken(&mut self, key: Address, name: String) -> &mut u64 {
        let used = self.institutes.entry(name).or_default();
        if self.registers.contains(&key) { &mut used.registers } else { &mut used.workers }
    }
}

impl Use {
    fn note_quota(&mut self, name: &str, policy: &Policy) {
        self.quota = policy.institute(name).and_then(|institute| institute.storage);
    }

    fn is_over(&self) -> bool {
        self.quota.is_some_and(|quota| self.bytes >= quota)
    }
}
