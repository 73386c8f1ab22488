//! What a worker's journal holds of its fleet, and which grants the roster calls for.

pub mod expiry;

use crate::state::State;
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Hash,
    fleet::{Fact, FactId, Kind, Membership, Party, Roster},
};
use std::collections::BTreeMap;

/// Empty for all tasks, and `None` for no grant.
type Tasks = Option<Vec<String>>;

/// Each names its fleet, since a worker can move to another.
#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    #[n(0)]
    Fact(#[n(0)] Address, #[n(1)] FactId, #[n(2)] Fact),
    #[n(1)]
    Account(#[n(0)] Address, #[n(1)] FactId, #[n(2)] Account),
    /// The running time at which a grant [expires](expiry).
    #[n(2)]
    Expiry(#[n(0)] Address, #[n(1)] FactId, #[n(2)] u64),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Fact(Address, FactId),
    Account(Address, FactId),
    Expiry(Address, FactId),
}

/// What this worker has made of one person's entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Account {
    /// Of the person's grants here.
    #[n(0)]
    pub name: String,
    /// The grant that they had here before the roster named them, which it never narrows.
    #[n(1)]
    earlier: Tasks,
    /// The grant that they were last given. Any other is the word of the worker's own administrator.
    #[n(2)]
    given: Tasks,
    #[n(3)]
    groups: Vec<String>,
    #[n(4)]
    ended: bool,
    /// The address that the roster last showed.
    #[n(5)]
    address: Option<Address>,
    /// The tasks to which the worker's own administrator had limited an identity that has ended.
    /// The roster gives its replacement no others.
    #[n(6)]
    limit: Option<Vec<String>>,
}

#[derive(Default)]
pub struct Saved {
    rosters: BTreeMap<Address, Roster>,
    accounts: BTreeMap<(Address, FactId), Account>,
    expiries: BTreeMap<(Address, FactId), u64>,
}

/// A change of grants, and the account that must commit with it.
#[derive(Default)]
pub struct Change {
    pub revoke: Vec<String>,
    /// The names whose identity is replaced. It comes before `allow`.
    pub replace: Vec<String>,
    /// Under the account's name.
    pub allow: Option<(Address, Vec<String>)>,
    pub account: Account,
}

/// Decides the grants of one roster's people, one person at a time.
pub struct Planner<'a> {
    pub state: &'a State,
    pub membership: &'a Membership,
    /// Without the grants that have expired.
    pub roster: &'a Roster,
    /// This worker's name in the roster, unless it has been removed.
    pub worker: Option<&'a str>,
    /// A name that no newcomer may get.
    pub reserved: &'a str,
}

impl Record {
    pub fn subject(&self) -> Subject {
        match *self {
            Self::Fact(fleet, id, _) => Subject::Fact(fleet, id),
            Self::Account(fleet, id, _) => Subject::Account(fleet, id),
            Self::Expiry(fleet, id, _) => Subject::Expiry(fleet, id),
        }
    }
}

impl Saved {
    pub fn apply(&mut self, record: &Record) {
        match record.clone() {
            Record::Fact(fleet, id, fact) => {
                self.rosters.entry(fleet).or_default().insert(id, fact)
            }
            Record::Account(fleet, id, account) => drop(self.accounts.insert((fleet, id), account)),
            Record::Expiry(fleet, id, ran_ms) => drop(self.expiries.insert((fleet, id), ran_ms)),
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
        })
    }

    pub fn roster(&self, fleet: Address) -> Option<&Roster> {
        self.rosters.get(&fleet)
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

    /// The names under which a group's members have their grants here.
    pub fn members(&self, group: &str) -> impl Iterator<Item = &str> {
        self.memberships().filter(move |it| it.0 == group).map(|(_, name)| name)
    }

    /// Each group, with the name of one of its members.
    pub fn memberships(&self) -> impl Iterator<Item = (&str, &str)> {
        let accounts = self.open_accounts().map(|(_, account)| account);
        accounts.flat_map(|it| it.groups.iter().map(|group| (&**group, &*it.name)))
    }

    fn open_accounts(&self) -> impl Iterator<Item = (&(Address, FactId), &Account)> {
        self.accounts.iter().filter(|(_, account)| !account.ended)
    }
}

impl State {
    /// Takes back what any other fleet than this one gave.
    pub fn leave_other_fleets(&self, own: Option<Address>) -> Vec<(Address, FactId, Change)> {
        let others = self.fleet.open_accounts().filter(|((fleet, _), _)| Some(*fleet) != own);
        let leave = |(&(fleet, id), account): (&(Address, FactId), &Account)| {
            let address = self.grant_named(&account.name).map(|grant| grant.address);
            let account = Account { groups: Vec::new(), ..account.clone() };
            (fleet, id, self.grant_change(account, address, None))
        };
        others.map(leave).collect()
    }

    /// Gives the account what it had before and `tasks`, unless its grant was changed on the worker.
    fn grant_change(&self, mut account: Account, address: Option<Address>, tasks: Tasks) -> Change {
        let grant = self.grant_named(&account.name);
        let mut wanted = grant.map(|grant| grant.tasks.clone());
        if wanted == account.given {
            wanted = union(account.earlier.clone(), within(tasks, account.limit.as_deref()));
            account.given.clone_from(&wanted);
        }
        let is_free = |to: &Address| self.grant_of(*to).is_none_or(|it| it.name == account.name);
        let wanted = address.filter(is_free).zip(wanted);
        let present = grant.map(|grant| (grant.address, grant.tasks.clone()));
        let revoke = (present.is_some() && wanted.is_none()).then(|| account.name.clone());
        let allow = wanted.filter(|wanted| Some(wanted) != present.as_ref());
        Change { revoke: Vec::from_iter(revoke), replace: Vec::new(), allow, account }
    }
}

impl Planner<'_> {
    pub fn plan(&self, id: FactId, person: &Party) -> Option<Change> {
        let account = self.state.fleet.account(self.membership.fleet, id);
        if account.is_some_and(|account| account.ended) {
            return None;
        } else if !person.is_live() {
            return self.end(id, person, account);
        }
        let address = person.address()?;
        let tasks = self.worker.and_then(|name| self.roster.tasks(&person.name, name));
        let mut account =
            account.cloned().or_else(|| self.open_account(id, person, tasks.is_some()))?;
        let groups = self.worker.map(|_| self.roster.groups_of(&person.name));
        account.groups = groups.into_iter().flatten().map(Into::into).collect();
        // The worker's own administrator may have given the name to an address of their choice.
        let holder = self.state.grant_named(&account.name).map(|grant| grant.address);
        let last = account.address.replace(address);
        let is_chosen = |it: &Address| !person.addresses().contains(it) && Some(*it) != last;
        let address = holder.filter(is_chosen).unwrap_or(address);
        // Only a key that named its successor vouches for that one's queued jobs.
        let is_overruled =
            holder.is_some_and(|it| it != address && !person.addresses().contains(&it));
        let replace = Vec::from_iter(is_overruled.then(|| account.name.clone()));
        Some(Change { replace, ..self.state.grant_change(account, Some(address), tasks) })
    }

    /// Of all the person's entries. The first is nobody's. 0.2.0 gave it their name between two identities.
    fn every_address(&self, id: FactId, person: &Party) -> Vec<Address> {
        let first = person.replaces.unwrap_or(id);
        let nobody = Address(Hash::labelled("sealrun/1/fleet/nobody", &[&first.to_be_bytes()]).0);
        let entries = self.roster.parties(Kind::Person);
        let same = entries.filter(|(id, other)| other.replaces.unwrap_or(*id) == first);
        [nobody].into_iter().chain(same.flat_map(|(_, it)| it.addresses()).copied()).collect()
    }

    /// Ends the person's grants here, whoever made them. It is done once, so the worker's own
    /// administrator can allow them again.
    fn end(&self, id: FactId, person: &Party, account: Option<&Account>) -> Option<Change> {
        person.address().map(drop).or(account.map(drop))?;
        let is_back = |address: &Address| {
            self.roster.present(Kind::Person).any(|(other, _)| other.addresses().contains(address))
        };
        let gone = person.addresses().iter().filter(|&address| !is_back(address));
        let grants = gone.filter_map(|&address| self.state.grant_of(address));
        let mut revoke: Vec<_> = account.map(|it| it.name.clone()).into_iter().collect();
        revoke.extend(grants.map(|grant| grant.name.clone()));
        // A user whom only the workers know is revoked by an address, which they may have changed.
        if let Ok(address) = person.name.parse::<Address>() {
            let held = self.state.grants.values().filter(|grant| grant.address == address);
            let now = held.filter_map(|grant| self.state.grant_named(&grant.name));
            revoke.extend(now.filter(|it| !is_back(&it.address)).map(|it| it.name.clone()));
        }
        let name = revoke.first().cloned().unwrap_or_default();
        let limit = account.and_then(|account| {
            let present = self.state.grant_named(&account.name).map(|grant| grant.tasks.clone());
            let is_local = present.is_some() && present != account.given;
            if is_local { present } else { account.limit.clone() }
        });
        let account = Account { name, ended: true, limit, ..Account::default() };
        let first = Some(person.replaces.unwrap_or(id));
        let mut entries = self.roster.parties(Kind::Person);
        Some(match entries.any(|(_, next)| next.is_live() && next.replaces == first) {
            true => Change { replace: revoke, account, ..Change::default() },
            false => Change { revoke, account, ..Change::default() },
        })
    }

    /// Results and job keys belong to a name, so a person keeps theirs and never gets another's.
    fn open_account(&self, id: FactId, person: &Party, may_run: bool) -> Option<Account> {
        let Self { state, membership, .. } = *self;
        let addresses = self.every_address(id, person);
        let is_theirs =
            |name: &&String| state.holder(name).is_some_and(|it| addresses.contains(&it));
        let is_taken = |name: &str| {
            let mut open = state.fleet.open_accounts();
            open.any(|((fleet, _), account)| *fleet == membership.fleet && account.name == name)
        };
        let live = person.addresses().iter().rev().find_map(|&address| state.grant_of(address));
        let former = || state.grants.values().map(|grant| &grant.name).find(is_theirs);
        let name = match live.map(|grant| &grant.name).or_else(former) {
            // One identity has used two invitations. The first counts.
            Some(name) if is_taken(name) => return None,
            Some(name) => name.clone(),
            // Only a grant keeps a name from being given to a local user.
            None if !may_run => return None,
            None => {
                let (name, fleet) = (&person.name, &membership.fleet_name);
                let names = [name.clone(), format!("{name}@{fleet}"), format!("{name}@{id:016x}")];
                let is_unused = |name: &String| {
                    name != self.reserved && state.holder(name).is_none() && !is_taken(name)
                };
                names.into_iter().find(is_unused)?
            }
        };
        let earlier = live.map(|grant| grant.tasks.clone());
        let first = person.replaces.unwrap_or(id);
        let entries = self.roster.parties(Kind::Person);
        let before = entries.filter(|(id, other)| other.replaces.unwrap_or(*id) == first);
        let accounts = before.filter_map(|(id, other)| {
            Some((other.ended_ms, state.fleet.account(membership.fleet, id)?))
        });
        let last = accounts.max_by_key(|(ended_ms, _)| *ended_ms);
        let limit = last.and_then(|(_, account)| account.limit.clone());
        Some(Account { name, given: earlier.clone(), earlier, limit, ..Account::default() })
    }
}

fn within(tasks: Tasks, limit: Option<&[String]>) -> Tasks {
    let Some(limit) = limit.filter(|limit| !limit.is_empty()) else { return tasks };
    let tasks = tasks?;
    let allowed = limit.iter().filter(|task| tasks.is_empty() || tasks.contains(task));
    Some(Vec::from_iter(allowed.cloned())).filter(|allowed| !allowed.is_empty())
}

fn union(first: Tasks, second: Tasks) -> Tasks {
    match (first, second) {
        (Some(first), Some(second)) if first.is_empty() || second.is_empty() => Some(Vec::new()),
        (Some(mut first), Some(mut second)) => {
            second.retain(|task| !first.contains(task));
            first.extend(second);
            Some(first)
        }
        (first, second) => first.or(second),
    }
}
