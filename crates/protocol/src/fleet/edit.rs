//! An administrator's changes to a roster.

use super::{
    Action, Admin, Fact, FactId, Grant, Kind, Membership, Order, Party, Resumption, Roster, Ticket,
    admin::{self, MAX_ADMINS},
    bulletin::reader_key,
    entry::Delta,
};
use crate::{Address, Identity, KeyName, Rng, Secret};
use std::{collections::BTreeMap, sync::Arc};

/// The margin is for appointments on another branch of the log.
const FULL_ADMINS: usize = MAX_ADMINS * 3 / 4;
/// Whoever has handed over their key already must be able to finish.
const FULL_FOR_MOVED_ADMINS: usize = MAX_ADMINS * 7 / 8;
const MAX_NAME_BYTES: usize = 64;

/// A draft, from [`Replica::edit`](super::Replica::edit). Drop it after an error.
pub struct Edit {
    pub(super) roster: Roster,
    /// It has every fact, until the draft is compared with those.
    pub(super) before: Delta,
    pub(super) membership: Membership,
    /// Who has used which ticket, by the mirrors' word.
    pub(super) users: BTreeMap<FactId, Address>,
    pub(super) secret: Secret,
    pub(super) signer: Arc<Identity>,
    pub(super) time_ms: u64,
    /// It must be ordered even if it changes nothing, since only the coordinator can tell that.
    pub(super) is_restriction: bool,
    /// The author has orphans or left edits, which the relay can keep from a new coordinator.
    pub(super) knows_more: bool,
    pub(super) rng: Rng,
}

/// What a person is invited to.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    pub groups: Vec<String>,
    /// When the grants of a person with no groups end.
    pub expires_ms: Option<u64>,
    /// How long the invitation can be used.
    pub ttl_ms: u64,
    /// The name may be one that is in use.
    pub replace: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EditError {
    #[error(
        "{0:?} cannot be a name in a fleet: use 1 to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.'"
    )]
    BadName(String),
    #[error(
        "the fleet has no {0} called {1:?}; see `sealrun fleet people` and `sealrun fleet status`"
    )]
    Unknown(&'static str, String),
    #[error("{0:?} cannot name both a person and a group; choose another name")]
    PersonAndGroup(String),
    #[error(
        "the name {0:?} is in use, or was. Whoever gets it gets that person's results and keys. If \
         it is the same person, add --replace; if not, choose another name"
    )]
    PersonExists(String),
    #[error(
        "the name {0:?} is in use, or was, and job keys that were spent there would be new to \
         another worker. Rebuild that one with `sealrun worker recover`, or choose another name"
    )]
    WorkerExists(String),
    #[error(
        "{0}'s access comes from groups, which do not expire for one member; leave out --for, or \
         see `sealrun fleet allow`"
    )]
    ExpiryInGroups(String),
    #[error("{0} has not used their invitation yet")]
    NotJoined(String),
    #[error("{0} is a pool, which has no machine or grants of its own; name its members instead")]
    IsPool(String),
    #[error("name one worker, or three different ones")]
    NotThreeHosts,
    #[error("that would remove you as an administrator; have another administrator do it")]
    OwnRemoval,
    #[error(
        "a key that was once removed cannot administer again; run `sealrun rotate-key` with it"
    )]
    RemovedAdmin,
    #[error(
        "only the fleet's founder can name its first coordinator, since the relay may be hiding one. \
         If the founder is gone, and `sealrun fleet status` lists every worker, add --recover"
    )]
    NeedsFounder,
    #[error("this fleet has had as many administrators' keys as it can; start a second fleet")]
    Full,
}

type Result<T = ()> = std::result::Result<T, EditError>;

impl Edit {
    pub fn signer(&self) -> Address {
        self.signer.address()
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Whether it ends an identity or a ticket, or takes a task or time from a grant.
    pub fn takes_away(&self) -> bool {
        self.before.facts.facts().any(|(id, fact)| match (fact, self.roster.get(id)) {
            (Fact::Grant(old), Some(Fact::Removed)) => {
                let mut same =
                    self.roster.grants().filter(|it| it.to == old.to && it.worker == old.worker);
                !same.any(|new| new.covers(old))
                    && old.expires_ms.is_none_or(|it| it > self.time_ms)
            }
            (Fact::Party(old), Some(new)) => {
                old.is_live()
                    && new.is_ended()
                    && (old.address().is_some() || old.expires_ms > self.time_ms)
            }
            _ => false,
        })
    }

    pub fn check_name(name: &str) -> Result {
        let is_plain = name.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c));
        // A name that looks like an address could pass for another party.
        let fits = (1..=MAX_NAME_BYTES).contains(&name.len()) && name.parse::<Address>().is_err();
        if is_plain && fits { Ok(()) } else { Err(EditError::BadName(name.into())) }
    }

    /// Withdraws the name's unused ticket, if it has one.
    pub fn enrol(&mut self, name: &str, ttl_ms: u64) -> Result<Ticket> {
        if self.named(Kind::Worker, name).any(|(_, worker)| worker.address().is_some()) {
            return Err(EditError::WorkerExists(name.into()));
        }
        Self::check_name(name)?;
        let ticket = self.admit(Kind::Worker, name, ttl_ms, None)?;
        self.appoint_if_first(ticket.membership.party);
        Ok(ticket)
    }

    /// Ends the name's present identity or unused invitation. With no groups, a new person may run
    /// everything, and any other what they could before, even if they have been revoked since.
    pub fn invite(&mut self, name: &str, terms: &Terms) -> Result<Ticket> {
        let Terms { groups, expires_ms, ttl_ms, replace } = terms;
        if self.is_group(name) {
            return Err(EditError::PersonAndGroup(name.into()));
        }
        let joined = self.named(Kind::Person, name).find(|(_, person)| person.address().is_some());
        let replaces = joined.map(|(id, person)| person.replaces.unwrap_or(id));
        if replaces.is_some() && !replace {
            return Err(EditError::PersonExists(name.into()));
        }
        let is_new = self.named(Kind::Person, name).next().is_none();
        // A mistyped name would get no limits.
        if is_new && *replace {
            return Err(EditError::Unknown("person", name.into()));
        }
        // A worker may have let the lost identity in again, or not have heard of its revocation.
        if self.roster.revoked_names().contains(name) {
            self.count_revocation(name);
        }
        Self::check_name(name)?;
        let ticket = self.admit(Kind::Person, name, *ttl_ms, replaces)?;
        if is_new || !groups.is_empty() {
            self.remove_access(name);
            groups.iter().try_for_each(|group| self.add_to_group(group, name))?;
            if groups.is_empty() {
                self.allow(Grant { expires_ms: *expires_ms, ..Grant::of_all(name) })?;
            }
        } else if expires_ms.is_some() {
            if !self.roster.groups_of(name).is_empty() {
                return Err(EditError::ExpiryInGroups(name.into()));
            }
            self.end_grants_by(name, *expires_ms);
        }
        Ok(ticket)
    }

    /// Takes a name or an address, which may be of a user whom only the workers know.
    pub fn revoke(&mut self, who: &str) -> Result {
        let address = who.parse::<Address>().ok();
        let is_meant = |(id, person): &(FactId, &Party)| {
            let is_theirs =
                |it| person.addresses().contains(&it) || self.users.get(id) == Some(&it);
            person.name == who || person.is_live() && address.is_some_and(is_theirs)
        };
        let people = self.roster.parties(Kind::Person);
        let mut names: Vec<_> = people.filter(is_meant).map(|it| it.1.name.clone()).collect();
        if names.is_empty() {
            let address = address.ok_or_else(|| EditError::Unknown("person", who.into()))?;
            self.insert(Fact::Party(Party::without_ticket(who.into(), address)));
            names.push(who.into());
        }
        for name in names {
            self.end(Kind::Person, &name)?;
            self.count_revocation(&name);
        }
        Ok(())
    }

    pub fn remove_worker(&mut self, name: &str) -> Result {
        if self.roster.shared_coordinators().any(|(party, _)| party.name == name) {
            return Err(EditError::Unknown("worker", name.into()));
        }
        self.named(Kind::Worker, name).next().ok_or(EditError::Unknown("worker", name.into()))?;
        self.end(Kind::Worker, name)
    }

    pub fn add_to_group(&mut self, group: &str, person: &str) -> Result {
        Self::check_name(group)?;
        self.live(Kind::Person, person)?;
        if self.named(Kind::Person, group).next().is_some() {
            return Err(EditError::PersonAndGroup(group.into()));
        }
        if !self.roster.groups_of(person).contains(group) {
            self.insert(Fact::Member { group: group.into(), person: person.into() });
        }
        Ok(())
    }

    pub fn remove_from_group(&mut self, group: &str, person: &str) -> Result {
        self.live(Kind::Person, person)?;
        if !self.roster.groups_of(person).contains(group) {
            return Err(EditError::Unknown("member of that group", person.into()));
        }
        let member = Fact::Member { group: group.into(), person: person.into() };
        self.remove(|fact| *fact == member);
        Ok(())
    }

    /// Replaces the grant to the same person or group for the same worker. Any other name makes a group.
    pub fn allow(&mut self, grant: Grant) -> Result {
        Self::check_name(&grant.to)?;
        if self.named(Kind::Person, &grant.to).next().is_some() {
            self.live(Kind::Person, &grant.to)?;
        }
        if let Some(worker) = &grant.worker {
            self.check_machine(worker)?;
        }
        let is_same = |it: &Grant| it.to == grant.to && it.worker == grant.worker;
        let is_dated = |it: &Grant| it.expires_ms.or(it.given_ms).is_some();
        let renews = self.roster.grants().any(|it| is_same(it) && is_dated(it));
        self.remove(|it| matches!(it, Fact::Grant(it) if is_same(it)));
        self.add_grant(grant, renews);
        Ok(())
    }

    /// Removes the grants to a person or group: all, or those that name this worker.
    pub fn disallow(&mut self, to: &str, worker: Option<&str>) -> Result {
        let is_meant =
            |it: &Grant| it.to == to && worker.is_none_or(|_| it.worker.as_deref() == worker);
        if !self.roster.grants().any(is_meant) {
            return Err(EditError::Unknown("such grant for anyone", to.into()));
        }
        self.remove(|fact| matches!(fact, Fact::Grant(grant) if is_meant(grant)));
        Ok(())
    }

    pub fn appoint(&mut self, person: &str) -> Result {
        let address = self.live(Kind::Person, person)?.address();
        let address = address.ok_or_else(|| EditError::NotJoined(person.into()))?;
        self.appoint_key(address, FULL_ADMINS)
    }

    /// The person stays in the fleet.
    pub fn dismiss(&mut self, person: &str) -> Result {
        let addresses = self.live(Kind::Person, person)?.addresses().to_vec();
        self.end_office(&addresses);
        self.check_signer()
    }

    /// Ask this before an administrator's key is handed over.
    pub fn check_room_for_key(&self) -> Result {
        if self.roster.admins().count() < FULL_ADMINS { Ok(()) } else { Err(EditError::Full) }
    }

    /// Moves the signer's office to their next key, which then signs the bulletin.
    pub fn change_key(&mut self, next: Arc<Identity>) -> Result {
        self.appoint_key(next.address(), FULL_FOR_MOVED_ADMINS)?;
        self.dismiss_keys(&[self.signer.address()]);
        self.signer = next;
        Ok(())
    }

    pub fn order(&mut self, worker: Address, action: Action) {
        self.insert(Fact::Order(Order { worker, action, given_ms: self.time_ms }));
    }

    pub fn resume_after_gap(&mut self, lost: Vec<Address>, left_out: Vec<Address>) {
        self.insert(Fact::Resumption(Resumption { lost, left_out, given_ms: self.time_ms }));
    }

    pub fn free(&mut self, worker: Address, keys: Vec<KeyName>) {
        self.insert(Fact::Freed(worker, keys));
    }

    /// The ticket's relay settings are left for the caller.
    pub(super) fn admit(
        &mut self,
        kind: Kind,
        name: &str,
        ttl_ms: u64,
        replaces: Option<FactId>,
    ) -> Result<Ticket> {
        self.end(kind, name)?;
        let seed = Secret(self.rng.bytes());
        let keys = vec![Identity::from_seed(seed).address()];
        let expires_ms = self.time_ms.saturating_add(ttl_ms);
        let (name, issuer) = (name.into(), Some(self.signer()));
        let party = Party {
            kind,
            name,
            keys,
            expires_ms,
            ended_ms: None,
            replaces,
            issuer,
            revocations: None,
            is_new: None,
        };
        let party = self.insert(Fact::Party(party));
        let admins = self
            .roster
            .admins()
            .map(|it| Admin { removed: it.removed, ..Admin::trusted(it.address) });
        let membership = Membership {
            party,
            reader_key: reader_key(self.secret, party),
            admins: admins.collect(),
            ..self.membership.clone()
        };
        let issuer = self.signer.address();
        Ok(Ticket { kind, membership, seed, issuer, relays: Vec::new(), token: None })
    }

    fn end(&mut self, kind: Kind, name: &str) -> Result {
        let (time_ms, signer, mut keys) = (self.time_ms, self.signer(), Vec::new());
        let is_meant = |it: &&mut Party| it.kind == kind && it.name == name && it.is_live();
        for party in self.roster.parties_mut().filter(is_meant) {
            party.ended_ms = Some(time_ms);
            party.revocations = party.revocations.or((kind == Kind::Person).then_some(0));
            keys.extend(&party.keys);
        }
        // Another administrator could have written the signer's key into their own entry.
        let is_spared =
            self.roster.present(Kind::Person).any(|it| it.0.addresses().contains(&signer));
        keys.retain(|&key| !(key == signer && is_spared));
        self.end_office(&keys);
        self.check_signer()
    }

    /// Their longest grants get this end, so that they are renewed too. The others never get longer.
    fn end_grants_by(&mut self, name: &str, expires_ms: Option<u64>) {
        let end = |ms: Option<u64>| ms.unwrap_or(u64::MAX);
        let own = Vec::from_iter(self.roster.grants().filter(|it| it.to == name).cloned());
        let longest = own.iter().map(|it| end(it.expires_ms)).max().unwrap_or(0);
        let least = longest.min(end(expires_ms));
        for grant in own.into_iter().filter(|it| end(it.expires_ms) >= least) {
            self.remove(|fact| matches!(fact, Fact::Grant(it) if *it == grant));
            self.add_grant(Grant { expires_ms, ..grant }, true);
        }
    }

    fn count_revocation(&mut self, name: &str) {
        let is_meant = |it: &&mut Party| it.kind == Kind::Person && it.name == name;
        for person in self.roster.parties_mut().filter(is_meant) {
            person.revocations = Some(person.revocations.unwrap_or(0).saturating_add(1));
        }
    }

    fn remove_access(&mut self, name: &str) {
        self.remove(|fact| match fact {
            Fact::Member { person: to, .. } | Fact::Grant(Grant { to, .. }) | Fact::Urgent(to) => {
                to == name
            }
            _ => false,
        });
    }

    fn appoint_key(&mut self, address: Address, limit: usize) -> Result {
        match self.roster.admins().find(|admin| admin.address == address) {
            Some(admin) if admin.removed => return Err(EditError::RemovedAdmin),
            Some(_) => return Ok(()),
            None if self.roster.admins().count() >= limit => {
                return Err(EditError::Full);
            }
            None => {}
        }
        let fleet = self.membership.fleet;
        self.roster.apply(admin::as_roster(fleet, [Admin::appoint(fleet, address, &self.signer)]));
        Ok(())
    }

    /// A ticket with no recorded issuer may be theirs. The others go as the edit is ordered.
    fn end_office(&mut self, addresses: &[Address]) {
        self.is_restriction = true;
        if addresses.iter().any(|&address| self.roster.is_admin(address)) {
            self.roster.withdraw_tickets(self.time_ms, |issuer| issuer.is_none());
        }
        self.dismiss_keys(addresses);
    }

    fn dismiss_keys(&mut self, addresses: &[Address]) {
        for fact in self.roster.facts_mut() {
            if let Fact::Admin(admin) = fact {
                admin.removed |= addresses.contains(&admin.address);
            }
        }
    }

    /// So a fleet always has an administrator.
    pub(super) fn check_signer(&self) -> Result {
        if self.roster.is_admin(self.signer.address()) {
            Ok(())
        } else {
            Err(EditError::OwnRemoval)
        }
    }

    pub(super) fn named(&self, kind: Kind, name: &str) -> impl Iterator<Item = (FactId, &Party)> {
        self.roster.parties(kind).filter(move |(_, party)| party.name == name)
    }

    pub(super) fn live(&self, kind: Kind, name: &str) -> Result<&Party> {
        let what = if kind == Kind::Person { "person" } else { "worker" };
        let found = self.named(kind, name).map(|(_, party)| party).find(|party| party.is_live());
        found.ok_or_else(|| EditError::Unknown(what, name.into()))
    }

    pub(super) fn is_group(&self, name: &str) -> bool {
        let is_person = self.named(Kind::Person, name).next().is_some();
        self.roster.memberships().any(|(group, _)| group == name)
            || !is_person && self.roster.grants().any(|grant| grant.to == name)
    }

    fn add_grant(&mut self, grant: Grant, renews: bool) {
        let given_ms = (renews || grant.expires_ms.is_some()).then_some(self.time_ms);
        self.insert(Fact::Grant(Grant { given_ms, ..grant }));
    }

    pub(super) fn insert(&mut self, fact: Fact) -> FactId {
        let id = self.rng.u64();
        self.roster.insert(id, fact);
        id
    }

    pub(super) fn remove(&mut self, is_meant: impl Fn(&Fact) -> bool) {
        self.roster.facts_mut().filter(|fact| is_meant(fact)).for_each(|it| *it = Fact::Removed);
    }
}
