//! What a worker's journal holds of its fleet, and what it has made of each person.

pub mod expiry;
mod lease;
mod log;
mod plan;
mod pool_users;

pub use lease::Lease;
pub use plan::{Change, Index, Planner};
pub use pool_users::PoolUser;

use crate::config::own_text;
use log::Log;
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Hash, Reader,
    fleet::{Entry, Fact, FactId, Head, Kind, Membership, Party, Roster},
    policy::End,
};
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

/// Empty for all tasks, and `None` for no grant.
type Tasks = Option<Vec<String>>;

/// Each names its fleet, since a worker can move to another.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    #[n(0)]
    Fact(#[n(0)] Address, #[n(1)] FactId, #[cbor(n(2), decode_with = "Fact::of_any_release")] Fact),
    #[n(1)]
    Account(#[n(0)] Address, #[n(1)] FactId, #[n(2)] Account),
    /// The running time at which a grant [expires](expiry).
    #[n(2)]
    Expiry(#[n(0)] Address, #[n(1)] FactId, #[n(2)] u64),
    /// The worker time at which it left, or `None` once it is back.
    #[n(3)]
    Left(#[n(0)] Address, #[n(1)] Option<u64>),
    /// The hash of a name that was revoked here, and the entries that are older than that, and so do
    /// not undo it. `None` until the roster has been read again. It holds in any fleet.
    #[n(4)]
    Older(#[n(0)] Hash, #[n(1)] Option<Vec<FactId>>),
    /// The entry at this place of the roster's log, if it still has one.
    #[n(5)]
    Entry(#[n(0)] Address, #[n(1)] u64, #[n(2)] Option<Entry>),
    /// An entry of a branch that has been outranked, until the log has taken it in.
    #[n(6)]
    Orphan(#[n(0)] Address, #[n(1)] Head, #[n(2)] Option<Entry>),
    #[n(7)]
    Lease(#[n(0)] Address, #[n(1)] Lease),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Fact(Address, FactId),
    Account(Address, FactId),
    Expiry(Address, FactId),
    Left(Address),
    Older(Hash),
    Entry(Address, u64),
    Orphan(Address, Head),
    Lease(Address),
}

/// What this worker has made of one person's entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Account {
    /// Of the person's grants here.
    #[n(0)]
    pub name: String,
    /// A local grant that the roster never narrows: one that passed from a replaced identity, or
    /// that an earlier release found here when the roster named them.
    #[n(1)]
    earlier: Tasks,
    /// What the account last gave them.
    #[n(2)]
    given: Tasks,
    #[n(3)]
    groups: Vec<String>,
    #[n(4)]
    ended: bool,
    /// The address that the roster last showed.
    #[n(5)]
    address: Option<Address>,
    /// The tasks to which the worker's own administrator last limited the person. The roster gives
    /// their later identities no others.
    #[n(6)]
    limit: Option<Vec<String>>,
    /// The worker's own administrator has spoken, so the grant, or the lack of one, is theirs.
    /// Releases up to 0.3.0 did not record it.
    #[n(7)]
    is_local: Option<bool>,
    /// The entry's [`revocations`](sealrun_protocol::fleet::Party::revocations) that were obeyed.
    #[n(8)]
    revocations: Option<u32>,
    /// When the last of the roster's grants to them expires, if they have no other access.
    #[n(9)]
    end: Option<End>,
    /// The identity to which the worker's own administrator gave the name, in place of the roster's.
    #[n(10)]
    chosen: Option<Address>,
    /// Whether `earlier` comes from an identity that had the owner's name, but not the worker.
    /// Earlier releases did not record it.
    #[n(11)]
    is_disowned: Option<bool>,
}

#[derive(Default)]
pub struct Saved {
    rosters: BTreeMap<Address, Roster>,
    logs: BTreeMap<Address, Log>,
    leases: BTreeMap<Address, Lease>,
    accounts: BTreeMap<(Address, FactId), Account>,
    /// Of the accounts that have not ended.
    open_names: BTreeSet<(Address, String, FactId)>,
    expiries: BTreeMap<(Address, FactId), u64>,
    left: BTreeMap<Address, Option<u64>>,
    older: BTreeMap<Hash, Option<Vec<FactId>>>,
    /// The `fleet` of the settings, and the worker time of the first record that has it so.
    setting: Option<(Option<toml::Value>, u64)>,
}

/// A job's reader as its request named it, without any [full name](Saved::full_name).
pub fn as_requested(reader: &Reader) -> Reader {
    match reader {
        Reader::Group(full) if let Some((name, _)) = full.rsplit_once('@') => {
            Reader::Group(name.into())
        }
        reader => reader.clone(),
    }
}

/// A group that only the fleet's person of this name is in, whatever they are called here. No other has such a name.
pub fn group_of_one(person: &str) -> String {
    format!("\0{person}")
}

impl Record {
    pub fn older(name: &str, entries: Option<Vec<FactId>>) -> Self {
        Self::Older(Hash::of(name.as_bytes()), entries)
    }

    pub fn subject(&self) -> Subject {
        match *self {
            Self::Fact(fleet, id, _) => Subject::Fact(fleet, id),
            Self::Account(fleet, id, _) => Subject::Account(fleet, id),
            Self::Expiry(fleet, id, _) => Subject::Expiry(fleet, id),
            Self::Left(fleet, _) => Subject::Left(fleet),
            Self::Older(name, _) => Subject::Older(name),
            Self::Entry(fleet, place, _) => Subject::Entry(fleet, place),
            Self::Orphan(fleet, head, _) => Subject::Orphan(fleet, head),
            Self::Lease(fleet, _) => Subject::Lease(fleet),
        }
    }
}

impl Saved {
    pub fn apply(&mut self, record: &Record) {
        match record.clone() {
            Record::Fact(fleet, id, fact) => {
                self.rosters.entry(fleet).or_default().insert(id, fact)
            }
            Record::Account(fleet, id, account) => {
                let name = (!account.ended).then(|| (fleet, account.name.clone(), id));
                if let Some(last) = self.accounts.insert((fleet, id), account) {
                    self.open_names.remove(&(fleet, last.name, id));
                }
                self.open_names.extend(name);
            }
            Record::Entry(fleet, place, entry) => {
                log::set(&mut self.logs.entry(fleet).or_default().entries, place, entry)
            }
            Record::Orphan(fleet, head, entry) => {
                log::set(&mut self.logs.entry(fleet).or_default().orphans, head, entry)
            }
            Record::Lease(fleet, lease) => drop(self.leases.insert(fleet, lease)),
            Record::Expiry(fleet, id, ran_ms) => drop(self.expiries.insert((fleet, id), ran_ms)),
            Record::Left(fleet, time_ms) => drop(self.left.insert(fleet, time_ms)),
            Record::Older(name, entries) => drop(self.older.insert(name, entries)),
        }
    }

    pub fn current(&self, subject: Subject) -> Option<Record> {
        Some(match subject {
            Subject::Fact(fleet, id) => Record::Fact(fleet, id, self.fact(fleet, id)?.clone()),
            Subject::Account(fleet, id) => {
                Record::Account(fleet, id, self.account(fleet, id)?.clone())
            }
            Subject::Expiry(fleet, id) => {
                self.fact(fleet, id).filter(|fact| **fact != Fact::Removed)?;
                Record::Expiry(fleet, id, self.expiry(fleet, id)?)
            }
            Subject::Left(fleet) => Record::Left(fleet, *self.left.get(&fleet)?),
            Subject::Older(name) => Record::Older(name, self.older.get(&name)?.clone()),
            Subject::Entry(fleet, place) => {
                Record::Entry(fleet, place, Some(self.log(fleet).entries.get(&place)?.clone()))
            }
            Subject::Orphan(fleet, head) => {
                Record::Orphan(fleet, head, Some(self.log(fleet).orphans.get(&head)?.clone()))
            }
            Subject::Lease(fleet) => Record::Lease(fleet, self.lease(fleet)?),
        })
    }

    pub fn note_settings(&mut self, text: &str, time_ms: u64) {
        let fleet =
            own_text(text).parse::<toml::Table>().ok().and_then(|mut it| it.remove("fleet"));
        self.setting.take_if(|(last, _)| *last != fleet);
        self.setting.get_or_insert((fleet, time_ms));
    }

    /// The latest that the worker can have left, if that was under a release which did not record it.
    pub fn unrecorded_leaving_ms(&self, fleet: Address) -> Option<u64> {
        self.setting.as_ref().map(|(_, since_ms)| *since_ms).filter(|_| self.log(fleet).is_empty())
    }

    /// Each fleet that the worker has been in, and when it left, if that is recorded.
    pub fn fleets(&self) -> impl Iterator<Item = (Address, Option<u64>)> {
        self.rosters.keys().map(|&fleet| (fleet, self.left.get(&fleet).copied().flatten()))
    }

    /// The tickets under which the worker was in a fleet before it came to be in `present`.
    pub fn former_tickets(&self, worker: Address, present: Option<&Membership>) -> Vec<FactId> {
        let mut tickets = Vec::new();
        for (&fleet, roster) in &self.rosters {
            let own = roster.parties(Kind::Worker).filter(|(_, it)| it.address() == Some(worker));
            let former = own.filter(|(id, entry)| {
                present.is_none_or(|it| it.fleet != fleet || it.party != *id && !entry.is_live())
            });
            tickets.extend(former.map(|(id, _)| id));
        }
        tickets
    }

    pub fn roster(&self, fleet: Address) -> Option<&Roster> {
        self.rosters.get(&fleet)
    }

    pub fn log(&self, fleet: Address) -> &Log {
        static EMPTY: Log = Log { entries: BTreeMap::new(), orphans: BTreeMap::new() };
        self.logs.get(&fleet).unwrap_or(&EMPTY)
    }

    pub fn lease(&self, fleet: Address) -> Option<Lease> {
        self.leases.get(&fleet).copied()
    }

    pub fn fact(&self, fleet: Address, id: FactId) -> Option<&Fact> {
        self.rosters.get(&fleet)?.get(id)
    }

    pub fn account(&self, fleet: Address, id: FactId) -> Option<&Account> {
        self.accounts.get(&(fleet, id))
    }

    pub fn expiry(&self, fleet: Address, id: FactId) -> Option<u64> {
        self.expiries.get(&(fleet, id)).copied()
    }

    fn older(&self, name: &str) -> Option<&Option<Vec<FactId>>> {
        self.older.get(&Hash::of(name.as_bytes()))
    }

    /// The names under which a group's members have their grants here.
    pub fn members(&self, group: &str) -> impl Iterator<Item = &str> {
        let people = group.starts_with(&group_of_one("")).then(|| self.groups_of_one());
        let all = self.memberships().chain(people.into_iter().flatten());
        all.filter(move |it| it.0 == group).map(|(_, name)| name)
    }

    /// Like [`Self::memberships`], for each [`group_of_one`] in the fleet that the worker is in.
    pub fn groups_of_one(&self) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
        self.open_accounts().filter_map(|(&(fleet, id), account)| {
            let has_left = self.left.get(&fleet).is_some_and(Option::is_some);
            let group = group_of_one(&self.roster(fleet).filter(|_| !has_left)?.party(id)?.name);
            Some((self.full_name(fleet, &group).into_owned().into(), &*account.name))
        })
    }

    /// Each group's [full name](Self::full_name), with the name of one of its members.
    pub fn memberships(&self) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
        self.open_accounts().flat_map(move |(&(fleet, _), it)| {
            it.groups.iter().map(move |group| (self.full_name(fleet, group), &*it.name))
        })
    }

    /// Tells a group from its namesakes in the worker's other fleets, if it has had any.
    pub fn full_name<'a>(&self, fleet: Address, group: &'a str) -> Cow<'a, str> {
        let has_moved = self.rosters.keys().any(|&other| other != fleet);
        if has_moved { format!("{group}@{fleet}").into() } else { group.into() }
    }

    /// Each name whose access runs out, and when.
    pub fn ends(&self) -> impl Iterator<Item = (&str, End)> {
        self.open_accounts().filter_map(|(_, it)| Some((&*it.name, it.end?)))
    }

    /// Each name of this fleet's people, with their entry, or their first while an invitation is unused.
    pub fn entries(&self, fleet: Address) -> impl Iterator<Item = (&str, &Party)> {
        self.open_accounts().filter_map(move |(&(of, id), account)| {
            let roster = self.roster(of).filter(|_| of == fleet)?;
            let first =
                roster.party(id).and_then(|it| it.replaces.filter(|_| it.address().is_none()));
            Some((&*account.name, roster.party(first.unwrap_or(id))?))
        })
    }

    /// The names whose grants follow this fleet's roster.
    pub fn followers(&self, fleet: Address) -> impl Iterator<Item = &str> {
        self.following(fleet).map(|it| &*it.name)
    }

    /// Those of them that have no grant of the worker's own besides.
    pub fn dependants(&self, fleet: Address) -> impl Iterator<Item = &str> {
        self.following(fleet).filter(|it| it.earlier.is_none()).map(|it| &*it.name)
    }

    fn following(&self, fleet: Address) -> impl Iterator<Item = &Account> {
        let own = self.open_accounts().filter(move |((of, _), _)| *of == fleet);
        own.map(|(_, it)| it).filter(|it| it.is_local != Some(true))
    }

    fn is_open(&self, fleet: Address, name: &str) -> bool {
        self.open_names
            .range((fleet, name.into(), 0)..=(fleet, name.into(), FactId::MAX))
            .next()
            .is_some()
    }

    fn open_accounts(&self) -> impl Iterator<Item = (&(Address, FactId), &Account)> {
        self.accounts.iter().filter(|(_, account)| !account.ended)
    }
}
