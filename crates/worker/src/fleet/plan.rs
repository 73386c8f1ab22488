//! Which grants follow from the roster and from what the worker's own administrator has said.

use super::{Account, Record, Tasks};
use crate::state::{State, record::Grant};
use sealrun_protocol::{
    Address, Hash,
    fleet::{self, Access, FactId, Kind, Membership, Party, Roster},
    policy::End,
};
use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
};

/// Stands for a chosen identity that was revoked. The name must not go back to the one that it replaced.
const NOBODY: Address = Address([0; 32]);

/// A change of grants, and the account that must commit with it.
#[derive(Default)]
pub struct Change {
    pub revoke: Vec<String>,
    /// The names whose identity is replaced. It comes before `allow`.
    pub replace: Vec<String>,
    /// Under the account's name.
    pub allow: Option<(Address, Vec<String>)>,
    pub account: Account,
    /// Other entries' accounts, which must commit with it too.
    pub others: Vec<(FactId, Account)>,
}

impl Change {
    /// Whether `allow` continues an owner's local grant, which no revocation has ended.
    pub fn passes_on_ownership(&self) -> bool {
        self.account.earlier.is_some() && self.account.is_disowned == Some(false)
    }
}

/// A roster, arranged so that planning for one person does not go through all of it.
pub struct Index<'a> {
    roster: &'a Roster,
    access: Access<'a>,
    /// All of each person's entries, under the first.
    entries: HashMap<FactId, Vec<(FactId, &'a Party)>>,
}

/// Decides the grants of one roster's people, one person at a time.
pub struct Planner<'a> {
    pub state: &'a State,
    pub membership: &'a Membership,
    /// Without the grants that have expired.
    pub index: &'a Index<'a>,
    /// This worker's name in the roster, unless it has been removed.
    pub worker: Option<&'a str>,
    /// A name that no newcomer may get.
    pub reserved: &'a str,
}

impl<'a> Index<'a> {
    pub fn of(roster: &'a Roster) -> Self {
        let mut entries = HashMap::<_, Vec<_>>::new();
        for (id, person) in roster.parties(Kind::Person) {
            entries.entry(person.replaces.unwrap_or(id)).or_default().push((id, person));
        }
        Self { roster, access: Access::of(roster), entries }
    }

    fn entries(&self, first: FactId) -> impl Iterator<Item = (FactId, &'a Party)> {
        self.entries.get(&first).into_iter().flatten().copied()
    }
}

impl State {
    /// Whether the name's identity owns the worker, and not just as its fleet's administrator. An owner
    /// who returns after a revocation gets the name back, for their results and keys, but not the worker.
    pub fn is_owned_by(&self, name: &str) -> bool {
        self.grant_named(name).zip(self.owner.as_ref()).is_some_and(|(grant, owner)| {
            grant.address == owner.address && owner.is_by_office.is_none()
        })
    }

    /// In the order in which to plan for them. An entry must end before the one that replaces it
    /// takes its name, and the newest account must see a local limit before another ends it.
    pub fn people_in_turn<'a>(
        &self,
        fleet: Address,
        roster: &'a Roster,
    ) -> Vec<(FactId, &'a Party)> {
        let mut people = Vec::from_iter(roster.parties(Kind::Person));
        people.sort_by_key(|&(id, person)| {
            let is_open = self.fleet.account(fleet, id).map(|account| !account.ended);
            (person.is_live(), Reverse((is_open, person.ended_ms)))
        });
        people
    }

    /// Takes back what any other fleet than this one gave.
    pub fn leave_other_fleets(&self, own: Option<Address>) -> Vec<(Address, FactId, Change)> {
        let others = self.fleet.open_accounts().filter(|((fleet, _), account)| {
            // Only once, since the name's grant may then be the next fleet's.
            Some(*fleet) != own && (account.given != account.earlier || !account.groups.is_empty())
        });
        let leave = |(&(fleet, id), account): (&(Address, FactId), &Account)| {
            let address = self.grant_named(&account.name).map(|grant| grant.address);
            let account = Account { groups: Vec::new(), end: None, ..self.upgraded(account) };
            (fleet, id, self.grant_change(account, address, None))
        };
        others.map(leave).collect()
    }

    /// The records that make this name's grant, or its lack of one, the local administrator's word.
    pub fn local_word(&self, name: &str) -> Vec<Record> {
        let named = self.fleet.open_accounts().filter(|(_, account)| account.name == name);
        let new = named.filter(|(_, account)| self.made_local(account) != **account);
        let new = new.map(|(&(fleet, id), it)| Record::Account(fleet, id, self.made_local(it)));
        let is_revoked = self.grant_named(name).is_none() && self.fleet.fleets().next().is_some();
        new.chain(is_revoked.then(|| Record::older(name, None))).collect()
    }

    /// The names that have no grant by the word of the worker's own administrator, and not a fleet's.
    pub fn revoked_locally(&self) -> BTreeSet<String> {
        self.names().into_iter().filter(|name| self.is_revoked_locally(name)).cloned().collect()
    }

    fn names(&self) -> BTreeSet<&String> {
        self.grants.values().map(|grant| &grant.name).collect()
    }

    fn is_revoked_locally(&self, name: &str) -> bool {
        let by_fleet = |it: &Account| it.name == name && it.is_local != Some(true);
        self.grant_named(name).is_none() && !self.fleet.accounts.values().any(by_fleet)
    }

    /// Whether a local revocation of this name must be taken for later than every entry, since no
    /// read of the roster has followed it. Releases up to 0.3.0 left no record.
    fn is_unordered(&self, name: &str) -> bool {
        self.fleet.older(name).map_or_else(|| self.is_revoked_locally(name), Option::is_none)
    }

    /// Whether the name was revoked here after that entry was made.
    fn is_revoked_after(&self, name: &str, entry: FactId) -> bool {
        let older = self.fleet.older(name).and_then(Option::as_ref);
        self.is_unordered(name) || older.is_some_and(|it| it.contains(&entry))
    }

    /// In an earlier release's account, only a grant that differs from the given one shows a local word.
    fn upgraded(&self, account: &Account) -> Account {
        let differs =
            || self.grant_named(&account.name).map(|it| &it.tasks) != account.given.as_ref();
        match account.is_local.unwrap_or_else(differs) {
            true => self.made_local(account),
            false => Account { is_local: Some(false), ..account.clone() },
        }
    }

    /// The worker's own administrator has allowed or revoked its name. A limit outlasts its grant.
    fn made_local(&self, account: &Account) -> Account {
        let tasks = self.grant_named(&account.name).map(|grant| grant.tasks.clone());
        let limit = tasks.or_else(|| account.limit.clone());
        Account { is_local: Some(true), end: None, limit, ..account.clone() }
    }

    /// Gives the account what it had before and `tasks`, unless the worker's own administrator has spoken.
    fn grant_change(&self, mut account: Account, address: Option<Address>, tasks: Tasks) -> Change {
        let grant = self.grant_named(&account.name);
        account.given = union(account.earlier.clone(), within(tasks, account.limit.as_deref()));
        let wanted = match account.is_local {
            Some(true) => grant.map(|grant| grant.tasks.clone()),
            _ => account.given.clone(),
        };
        let is_free = |to: &Address| self.grant_of(*to).is_none_or(|it| it.name == account.name);
        let wanted = address.filter(is_free).zip(wanted);
        let present = grant.map(|grant| (grant.address, grant.tasks.clone()));
        let revoke = (present.is_some() && wanted.is_none()).then(|| account.name.clone());
        let allow = wanted.filter(|wanted| Some(wanted) != present.as_ref());
        Change { revoke: Vec::from_iter(revoke), allow, account, ..Change::default() }
    }
}

impl Planner<'_> {
    pub fn plan(&self, id: FactId, person: &Party) -> Option<Change> {
        if !person.is_live() {
            return self.end(id, person);
        }
        let address = person.address().or_else(|| self.saved(id)?.address)?;
        let tasks = self.worker.and_then(|name| self.index.access.tasks(&person.name, name));
        let mut account = self.account(id, person, tasks.is_some())?;
        let worker = self.worker.filter(|_| !account.name.is_empty());
        let groups = worker.map(|_| self.index.access.groups_of(&person.name));
        account.groups = groups.into_iter().flatten().map(Into::into).collect();
        account.end = self.end_of_access(person, &account);
        // The worker's own administrator may have given the name to an address of their choice.
        let holder = self.state.grant_named(&account.name).map(|grant| grant.address);
        let last = account.address.replace(address);
        let is_chosen = |it: &Address| !person.addresses().contains(it) && Some(*it) != last;
        account.chosen = holder.or(account.chosen).filter(is_chosen);
        let to = account.chosen.unwrap_or(address);
        // Only a key that named its successor vouches for that one's queued jobs.
        let is_overruled = holder.is_some_and(|it| it != to && !person.addresses().contains(&it));
        let replace = Vec::from_iter(is_overruled.then(|| account.name.clone()));
        let mut change = Change {
            replace,
            ..self.state.grant_change(account, Some(to).filter(|&it| it != NOBODY), tasks)
        };
        // An address has one grant, so any second one of a key that has been rotated can only end.
        let rotated = last.filter(|&it| it != address).and_then(|it| self.state.grant_of(it));
        let second = rotated.filter(|grant| !self.is_taken(&grant.name));
        change
            .revoke
            .extend(second.map(|it| it.name.clone()).filter(|it| *it != change.account.name));
        Some(change)
    }

    /// The person's account, if a local word about `name` changes it. It may be their first, as for
    /// somebody whose invitation is still unused.
    pub fn local_word(&self, id: FactId, person: &Party, name: &str) -> Option<Account> {
        let saved = self.saved(id);
        if !person.is_live() {
            // The limit is for their next identity. The owner's name may have changed hands.
            let own = saved.filter(|it| it.name == name && name != self.reserved)?;
            let limit = Some(self.state.grant_named(name)?.tasks.clone());
            return Some(Account { limit, ..own.clone() }).filter(|it| it != own);
        }
        let account = self.account(id, person, false)?;
        let account = match account.name == name {
            true => self.state.made_local(&account),
            false => saved.map(|_| account)?,
        };
        Some(account).filter(|account| saved != Some(account))
    }

    /// The person's account once `name` has gone to `address`, if it has that name and follows the
    /// roster. While their invitation is unused, the address stands in for whoever will use it.
    pub fn local_choice(
        &self,
        (id, person): (FactId, &Party),
        name: &str,
        address: Address,
    ) -> Option<Account> {
        let account = self.account(id, person, false).filter(|_| person.is_live());
        let account = account.filter(|it| it.name == name && it.is_local == Some(false))?;
        Some(match person.address() {
            Some(_) => Account { chosen: Some(address), ..account },
            None => Account { address: Some(address), chosen: None, ..account },
        })
    }

    /// An unused invitation has no address, so nobody can tell whether it is for somebody who is
    /// revoked here. The roster must come from a read that began after each local revocation.
    pub fn order_revocations(&self) -> Vec<Record> {
        let older = |name: &String| {
            let holder = self.state.holder(name);
            let may_be_theirs = |&(id, person): &(FactId, &Party)| {
                let is_theirs = |it| self.every_address(id, person).contains(&it);
                person.is_live()
                    && self.saved(id).is_none()
                    && (person.address().is_none() || holder.is_some_and(is_theirs))
            };
            let entries = self.index.roster.parties(Kind::Person).filter(may_be_theirs);
            Record::older(name, Some(entries.map(|(id, _)| id).collect()))
        };
        let names = self.state.names().into_iter();
        names.filter(|name| self.state.is_unordered(name)).map(older).collect()
    }

    /// The person's name here and all their grants, if any of those that count for them expires.
    pub fn expiring(&self, id: FactId, person: &Party) -> Option<(String, Vec<fleet::Grant>)> {
        let account = self.saved(id).filter(|it| !it.ended && it.is_local != Some(true))?;
        let mut grants =
            Vec::from_iter(self.index.access.grants_of(&person.name, self.worker?).cloned());
        let for_good = |tasks| fleet::Grant { tasks, ..fleet::Grant::of_all(&person.name) };
        grants.extend(account.earlier.clone().map(for_good));
        grants.iter().any(|it| it.expires_ms.is_some()).then(|| (account.name.clone(), grants))
    }

    fn saved(&self, id: FactId) -> Option<&Account> {
        self.state.fleet.account(self.membership.fleet, id)
    }

    /// It follows the person, whatever the worker's own administrator has called them.
    fn account(&self, id: FactId, person: &Party, may_run: bool) -> Option<Account> {
        let Some(saved) = self.saved(id) else { return self.open_account(id, person, may_run) };
        let account = self.own_part(id, person, saved);
        let renamed = self.live_grant(person).filter(|grant| {
            self.state.grant_named(&account.name).is_none() && !self.is_taken(&grant.name)
        });
        let account = match renamed {
            Some(grant) => self.state.made_local(&Account { name: grant.name.clone(), ..account }),
            None => account,
        };
        Some(account).filter(|account| !account.ended)
    }

    /// The owner's name is meant to change hands, and whoever it was taken from is left with none.
    fn own_part(&self, id: FactId, person: &Party, saved: &Account) -> Account {
        let account = self.state.upgraded(saved);
        let is_anothers = |it: Address| {
            Some(it) != saved.address && !self.every_address(id, person).contains(&it)
        };
        match account.name == self.reserved
            && self.state.holder(self.reserved).is_some_and(is_anothers)
        {
            true => self.state.made_local(&Account {
                name: String::new(),
                earlier: None,
                ..saved.clone()
            }),
            false => account,
        }
    }

    fn live_grant(&self, person: &Party) -> Option<&Grant> {
        person.addresses().iter().rev().find_map(|&address| self.state.grant_of(address))
    }

    fn is_taken(&self, name: &str) -> bool {
        self.state.fleet.is_open(self.membership.fleet, name)
    }

    fn end_of_access(&self, person: &Party, account: &Account) -> Option<End> {
        let worker =
            self.worker.filter(|_| account.is_local != Some(true) && account.earlier.is_none())?;
        let grants = self.index.access.grants_of(&person.name, worker);
        let useful =
            grants.filter(|it| within(Some(it.tasks.clone()), account.limit.as_deref()).is_some());
        let last = useful.max_by_key(|grant| grant.expires_ms.unwrap_or(u64::MAX))?;
        Some(End {
            time_ms: last.expires_ms?,
            tags: self.index.access.tags_of(person.address().or(account.address)?, last),
        })
    }

    /// Of all the person's entries. The first is nobody's. 0.2.0 gave it their name between two identities.
    fn every_address(&self, id: FactId, person: &Party) -> Vec<Address> {
        let first = person.replaces.unwrap_or(id);
        let nobody = Address(Hash::labelled("sealrun/1/fleet/nobody", &[&first.to_be_bytes()]).0);
        let same = self.index.entries(first);
        [nobody].into_iter().chain(same.flat_map(|(_, it)| it.addresses()).copied()).collect()
    }

    /// Ends the person's grants here, whoever made them. It is done once for each revocation, so
    /// the worker's own administrator can allow them again.
    fn end(&self, id: FactId, person: &Party) -> Option<Change> {
        let (saved, revocations) = (self.saved(id), person.revocations);
        if saved.map_or(person.address().is_none(), |it| it.ended && it.revocations >= revocations)
        {
            return None;
        }
        let account = saved.map(|saved| self.own_part(id, person, saved)).unwrap_or_default();
        let mut revoke = Vec::from_iter(Some(account.name.clone()).filter(|it| !it.is_empty()));
        revoke.extend(self.grants_to_end(person).map(|grant| grant.name.clone()));
        let name = revoke.first().cloned().unwrap_or_default();
        let is_local = account.ended || account.is_local != Some(false);
        let present = revoke.iter().find_map(|name| self.state.grant_named(name));
        let (earlier, limit) = match present.map(|grant| grant.tasks.clone()) {
            local if is_local => (local.clone(), local.or(account.limit)),
            _ => (account.earlier, account.limit),
        };
        let first = person.replaces.unwrap_or(id);
        let is_replaced =
            self.index.entries(first).any(|(_, next)| next.is_live() && next.replaces.is_some());
        // A local grant passes to the next identity, unless a revocation came between. An earlier
        // release left no count, so its ending may have been one.
        let earlier = earlier.filter(|_| is_replaced && revocations == Some(0));
        let is_disowned = match present {
            Some(_) => (name == self.reserved).then(|| !self.state.is_owned_by(&name)),
            None => account.is_disowned,
        };
        let account = Account {
            name,
            ended: true,
            earlier,
            limit,
            revocations,
            is_disowned,
            ..Account::default()
        };
        let others = self.choices_to_end(person, &revoke);
        Some(match is_replaced {
            true => Change { replace: revoke, account, others, ..Change::default() },
            false => Change { revoke, account, others, ..Change::default() },
        })
    }

    /// The live people's accounts that would let in again an identity whose grants are ending.
    fn choices_to_end(&self, ended: &Party, names: &[String]) -> Vec<(FactId, Account)> {
        let without_choice = |(id, person): (FactId, &Party)| {
            let account = self.saved(id).filter(|_| person.is_live())?;
            let stand_in = account.address.filter(|_| person.address().is_none());
            let chosen = account.chosen.or(stand_in)?;
            (ended.addresses().contains(&chosen) || names.contains(&account.name)).then(|| {
                match stand_in {
                    Some(_) => (id, Account { address: None, chosen: None, ..account.clone() }),
                    None => (id, Account { chosen: Some(NOBODY), ..account.clone() }),
                }
            })
        };
        self.index.roster.parties(Kind::Person).filter_map(without_choice).collect()
    }

    fn grants_to_end(&self, person: &Party) -> impl Iterator<Item = &Grant> {
        let grants = &self.state.grants;
        let own = person.addresses().iter().filter_map(|&address| self.state.grant_of(address));
        // A user whom only the workers know is revoked by an address, which they may have changed.
        let address = person.name.parse::<Address>().ok();
        let held = address
            .into_iter()
            .flat_map(move |it| grants.values().filter(move |old| old.address == it));
        let is_handed_on = move |old: &Grant| {
            let mut later =
                grants.values().filter(|it| it.name == old.name && it.ended >= old.ended);
            old.name == self.reserved && later.any(|it| it.replaced.is_some())
        };
        let now = held
            .filter(move |old| !is_handed_on(old))
            .filter_map(|old| self.state.grant_named(&old.name));
        own.chain(now).filter(|grant| {
            !self
                .index
                .roster
                .present(Kind::Person)
                .any(|it| it.0.addresses().contains(&grant.address))
        })
    }

    /// Results and job keys belong to a name, so a person keeps theirs and never gets another's.
    fn open_account(&self, id: FactId, person: &Party, may_run: bool) -> Option<Account> {
        let Self { state, membership, .. } = *self;
        let addresses = self.every_address(id, person);
        let is_theirs =
            |name: &&String| state.holder(name).is_some_and(|it| addresses.contains(&it));
        let live = self.live_grant(person);
        let former = || {
            addresses.iter().find(|&&address| state.has_had_grant(address))?;
            let mut names = state.grants.values().map(|grant| &grant.name).filter(is_theirs);
            names.find(|name| !self.was_anothers(name, person))
        };
        let before = self.index.entries(person.replaces.unwrap_or(id));
        let accounts = before.filter_map(|(id, other)| Some((other.ended_ms, self.saved(id)?)));
        let named = accounts.filter(|(_, it)| !it.name.is_empty());
        let last = named.max_by_key(|(ended_ms, _)| *ended_ms).map(|(_, account)| account);
        // Its last holder may be an identity of theirs that only this worker knows.
        let own = last.map(|it| &it.name).filter(|it| *it != self.reserved && !self.is_taken(it));
        let name = match live.map(|grant| &grant.name).or(own).or_else(former) {
            // One identity has used two invitations. The first counts.
            Some(name) if self.is_taken(name) => return None,
            Some(name) => name.clone(),
            // Only a grant keeps a name from being given to a local user.
            None if !may_run => return None,
            None => {
                let (name, fleet) = (&person.name, &membership.fleet_name);
                let names = [name.clone(), format!("{name}@{fleet}"), format!("{name}@{id:016x}")];
                let is_unused = |name: &String| {
                    name != self.reserved && state.holder(name).is_none() && !self.is_taken(name)
                };
                names.into_iter().find(is_unused)?
            }
        };
        let (earlier, limit, is_disowned) = last
            .map(|it| (it.earlier.clone(), it.limit.clone(), it.is_disowned))
            .unwrap_or_default();
        // No roster gave a grant that comes before the account.
        let is_revoked = state.holder(&name).is_some() && state.is_revoked_after(&name, id);
        let is_local = Some(state.grant_named(&name).is_some() || is_revoked);
        Some(Account { name, earlier, limit, is_local, is_disowned, ..Account::default() })
    }

    /// Whether another person has had the name, as one who handed their laptop down has.
    fn was_anothers(&self, name: &str, person: &Party) -> bool {
        self.index.roster.parties(Kind::Person).any(|(id, other)| {
            other.is_other_person_than(&person.name)
                && self.saved(id).is_some_and(|account| account.name == name)
        })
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
