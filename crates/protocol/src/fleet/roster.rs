//! What a fleet's administrators have decided. Rosters merge in any order, and never go back.

use super::{Admin, Appointment};
use crate::{Address, Hash, JobId, KeyName, codec, coordinator::Round};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// Bounds the room that one person can take by changing keys.
const MAX_KEYS: usize = 16;
const VERSION: FactId = 0;
/// The highest version that a majority of the mirrors held, and that was not sealed for this reader.
const UNREADABLE: FactId = 1;

/// Random, so that administrators need not agree on it.
pub type FactId = u64;

/// Stands for a grant and its renewals, or for one who holds them, to a mirror, which must not learn
/// whose they are.
pub type GrantTag = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Roster(#[cbor(n(0), decode_with = "super::unknown::facts")] BTreeMap<FactId, Fact>);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Fact {
    /// The bytes of a later release's fact. It is kept and passed on, and has no effect.
    #[n(63)]
    Unknown(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    /// Stands in for a fact that no longer holds, so that no older roster can bring it back.
    #[n(0)]
    Removed,
    #[n(1)]
    Version(#[n(0)] u64),
    #[n(2)]
    Admin(#[n(0)] Admin),
    #[n(3)]
    Party(#[n(0)] Party),
    #[n(4)]
    Member {
        #[n(0)]
        group: String,
        #[n(1)]
        person: String,
    },
    #[n(5)]
    Grant(#[n(0)] Grant),
    /// Ends every person of this name, including one whom another administrator is just inviting.
    #[n(6)]
    Revoked(#[n(0)] String),
    #[n(7)]
    Order(#[n(0)] Order),
    /// This worker's claims to these keys do not count, and it starts no job with one.
    #[n(8)]
    Freed(#[n(0)] Address, #[n(1)] Vec<KeyName>),
    #[n(9)]
    Coordinator(#[n(0)] Appointment),
    /// In this round, the coordinator does not wait for this worker's keys.
    #[n(10)]
    Waived(#[n(0)] Round, #[n(1)] FactId),
}

/// A person or a worker.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Party {
    #[n(0)]
    pub kind: Kind,
    #[n(1)]
    pub name: String,
    /// The ticket's address, then each that has succeeded it.
    #[n(2)]
    pub keys: Vec<Address>,
    /// The ticket must be used by then.
    #[n(3)]
    pub expires_ms: u64,
    #[n(4)]
    pub ended_ms: Option<u64>,
    /// The same person's first entry, if this one replaces a lost identity.
    #[n(5)]
    pub replaces: Option<FactId>,
    /// The administrator who made the ticket. Releases before 0.3.0 did not record it.
    #[n(6)]
    pub issuer: Option<Address>,
    /// How often it has been revoked. Each time ends the local grants that were made since.
    #[n(7)]
    pub revocations: Option<u32>,
    /// A worker that had never run when it joined, and so had spent no key. Never `Some(false)`.
    // Release 0.4.0 stored another field as number 8.
    #[n(9)]
    pub is_new: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Kind {
    #[n(0)]
    Person,
    #[n(1)]
    Worker,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, serde::Serialize)]
pub struct Grant {
    /// A person or a group.
    #[n(0)]
    pub to: String,
    /// `None` for every worker, present and future.
    #[n(1)]
    pub worker: Option<String>,
    /// Empty for all tasks.
    #[n(2)]
    pub tasks: Vec<String>,
    #[n(3)]
    pub expires_ms: Option<u64>,
    /// By the same clock as the expiry, so that a worker knows how long it may last at most. A
    /// grant for good has it if it renews one that had an expiry.
    #[n(4)]
    pub given_ms: Option<u64>,
}

impl Grant {
    /// For all tasks on every worker, and for good.
    pub fn of_all(to: &str) -> Self {
        Self { to: to.into(), worker: None, tasks: Vec::new(), expires_ms: None, given_ms: None }
    }
}

/// A worker obeys an order when it first learns of it, so a replay does nothing.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Order {
    #[n(0)]
    pub worker: Address,
    #[n(1)]
    pub action: Action,
    #[n(2)]
    pub given_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Action {
    /// Pauses one task, or all.
    #[n(0)]
    Pause(#[n(0)] Option<String>),
    /// Ends the pause with this ID.
    #[n(1)]
    Resume(#[n(0)] String),
    #[n(2)]
    Cancel(#[n(0)] JobId),
}

/// A fact, and how far it has moved on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Mark(#[n(0)] FactId, #[n(1)] u64);

impl Roster {
    pub fn facts(&self) -> impl Iterator<Item = (FactId, &Fact)> {
        self.0.iter().map(|(&id, fact)| (id, fact))
    }

    pub fn get(&self, id: FactId) -> Option<&Fact> {
        self.0.get(&id)
    }

    /// For facts that come from one's own journal, or have been checked.
    pub fn insert(&mut self, id: FactId, fact: Fact) {
        self.0.insert(id, fact);
    }

    pub fn version(&self) -> u64 {
        self.get(VERSION).map_or(0, Fact::progress)
    }

    /// A worker that was off for long learns of its removal only by this.
    pub fn is_left_out(&self) -> bool {
        self.newest_version() > self.version()
    }

    pub fn merge(&mut self, other: Self) {
        for (id, fact) in other.0 {
            match self.0.get_mut(&id) {
                Some(own) => own.merge(fact),
                None => self.insert(id, fact),
            }
        }
        self.apply_revocations();
    }

    /// What to ask a worker about, in order to learn whether it has all of this roster.
    pub fn marks(&self) -> Vec<Mark> {
        let shared = self.facts().filter(|(id, fact)| *id != UNREADABLE && fact.is_known());
        shared.map(|(id, fact)| Mark(id, fact.progress())).collect()
    }

    pub fn has(&self, marks: &[Mark]) -> bool {
        marks.iter().all(|&Mark(id, least)| {
            self.get(id).is_some_and(|it| it.is_known() && it.progress() >= least)
        })
    }

    /// Those that have ended too.
    pub fn parties(&self, kind: Kind) -> impl Iterator<Item = (FactId, &Party)> {
        self.facts().filter_map(move |(id, fact)| match fact {
            Fact::Party(party) if party.kind == kind => Some((id, party)),
            _ => None,
        })
    }

    pub fn party(&self, id: FactId) -> Option<&Party> {
        if let Fact::Party(party) = self.get(id)? { Some(party) } else { None }
    }

    /// Those that have not ended, and have used their ticket.
    pub fn present(&self, kind: Kind) -> impl Iterator<Item = (&Party, Address)> {
        let live = self.parties(kind).filter(|(_, party)| party.is_live());
        live.filter_map(|(_, party)| Some((party, party.address()?)))
    }

    /// The name of whoever has had this address: the present one, or else any.
    pub fn name_of(&self, kind: Kind, address: Address) -> Option<&str> {
        let parties = self.parties(kind).filter(|(_, party)| party.addresses().contains(&address));
        parties.max_by_key(|(_, party)| party.is_live()).map(|(_, party)| &*party.name)
    }

    pub fn has_freed(&self, worker: Address, name: KeyName) -> bool {
        let frees =
            |it: &Fact| matches!(it, Fact::Freed(of, all) if *of == worker && all.contains(&name));
        self.0.values().any(frees)
    }

    /// How often something has been taken from somebody. It only grows, so a roster with a lower count
    /// than another lacks such a change.
    pub fn restrictions(&self) -> u64 {
        let count = |fact: &Fact| match fact {
            Fact::Removed | Fact::Freed(..) => 1,
            Fact::Party(party) if !party.is_live() => 1 + u64::from(party.revocations.unwrap_or(0)),
            _ => 0,
        };
        self.0.values().map(count).sum()
    }

    /// The ID of the founder's first entry, and what stands for its ticket. The only others without
    /// a ticket are revocations, which are named by an address.
    pub(crate) fn founder(&self) -> Option<(FactId, Address)> {
        let is_founder = |it: &Party| it.expires_ms == 0 && it.name.parse::<Address>().is_err();
        let (id, founder) = self.parties(Kind::Person).find(|(_, party)| is_founder(party))?;
        Some((id, *founder.keys.first()?))
    }

    /// The tickets and invitations that have been neither used nor withdrawn.
    pub fn unused_tickets(&self) -> impl Iterator<Item = (FactId, &Party)> {
        let parties = self.parties(Kind::Person).chain(self.parties(Kind::Worker));
        parties.filter(|(_, party)| party.is_unused())
    }

    /// Whether this name is, or was, a person's, and has no identity or invitation now. Its grants
    /// and groups stay, as the limits of the identity that may replace it.
    pub fn is_revoked(&self, name: &str) -> bool {
        let entries = self.parties(Kind::Person).filter(|(_, person)| person.name == name);
        entries.map(|(_, person)| person.is_live()).max() == Some(false)
    }

    /// Those that have been removed too.
    pub fn admins(&self) -> impl Iterator<Item = &Admin> {
        self.0.values().filter_map(|fact| if let Fact::Admin(it) = fact { Some(it) } else { None })
    }

    pub fn is_admin(&self, address: Address) -> bool {
        self.admins().any(|admin| admin.address == address && !admin.removed)
    }

    /// The administrators in office who have set out to remove this one.
    pub(super) fn notices_to(&self, address: Address) -> impl Iterator<Item = Address> {
        let admin = self.admins().find(|admin| admin.address == address);
        let from = admin.into_iter().flat_map(|admin| admin.notice_from.iter().flatten());
        from.copied().filter(|&other| self.is_admin(other))
    }

    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.0.values().filter_map(|fact| if let Fact::Grant(it) = fact { Some(it) } else { None })
    }

    /// Those of the grant, and of this identity's being its person or in its group.
    pub fn tags_of(&self, holder: Address, grant: &Grant) -> [GrantTag; 2] {
        [self.grant_tag(grant), self.holder_tag(holder, &grant.to)]
    }

    /// The end of each grant that may be the renewal of another, and no end for each present holder.
    pub(super) fn ends(&self) -> BTreeMap<GrantTag, Option<u64>> {
        let dated = || self.grants().filter(|grant| grant.given_ms.is_some());
        let mut ends = BTreeMap::from_iter(dated().map(|it| (self.grant_tag(it), it.expires_ms)));
        let granted = HashSet::<_>::from_iter(dated().map(|grant| &*grant.to));
        for (Party { name, .. }, holder) in self.present(Kind::Person) {
            let names = self.groups_of(name).into_iter().chain([name.as_str()]);
            let held = names.filter(|to| granted.contains(to));
            ends.extend(held.map(|to| (self.holder_tag(holder, to), None)));
        }
        ends
    }

    fn grant_tag(&self, grant: &Grant) -> GrantTag {
        self.tag("sealrun/1/fleet/grant", (&grant.to, &grant.worker))
    }

    fn holder_tag(&self, holder: Address, to: &str) -> GrantTag {
        self.tag("sealrun/1/fleet/holder", (holder, to))
    }

    fn tag(&self, label: &'static str, named: impl Encode<()>) -> GrantTag {
        let hash = Hash::labelled(label, &[&codec::encode(&(self.founder(), named))]);
        GrantTag::from_be_bytes(hash.0.as_chunks().0[0])
    }

    /// Each group, with one of its members.
    pub fn memberships(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.values().filter_map(|fact| match fact {
            Fact::Member { group, person } => Some((&**group, &**person)),
            _ => None,
        })
    }

    pub fn groups_of(&self, person: &str) -> BTreeSet<&str> {
        self.memberships().filter(|(_, member)| *member == person).map(|(group, _)| group).collect()
    }

    /// The grants on a worker to a person, or to their groups.
    pub fn grants_of(&self, person: &str, worker: &str) -> impl Iterator<Item = &Grant> {
        let groups = self.groups_of(person);
        self.grants().filter(move |grant| {
            (grant.to == person || groups.contains(&*grant.to))
                && grant.worker.as_ref().is_none_or(|name| name == worker)
        })
    }

    /// What a person may run on a worker. Empty for all tasks, and `None` for nothing. Each
    /// worker judges expiries, and first removes the grants that have ended.
    pub fn tasks(&self, person: &str, worker: &str) -> Option<Vec<String>> {
        let mut tasks = BTreeSet::new();
        for grant in self.grants_of(person, worker) {
            if grant.tasks.is_empty() {
                return Some(Vec::new());
            }
            tasks.extend(grant.tasks.iter().cloned());
        }
        (!tasks.is_empty()).then(|| tasks.into_iter().collect())
    }

    pub(super) fn newest_version(&self) -> u64 {
        self.version().max(self.get(UNREADABLE).map_or(0, Fact::progress))
    }

    pub(super) fn note_unreadable(&mut self, version: u64) {
        if version > self.newest_version() {
            self.insert(UNREADABLE, Fact::Version(version));
        }
    }

    pub(super) fn set_version(&mut self, version: u64) {
        self.insert(VERSION, Fact::Version(version));
    }

    pub(super) fn facts_mut(&mut self) -> impl Iterator<Item = &mut Fact> {
        self.0.values_mut()
    }

    pub(super) fn parties_mut(&mut self) -> impl Iterator<Item = &mut Party> {
        self.facts_mut().filter_map(|it| if let Fact::Party(it) = it { Some(it) } else { None })
    }

    /// The addresses whose successors would count.
    pub(super) fn open_keys(&self) -> Vec<Address> {
        let parties = self.parties(Kind::Person).chain(self.parties(Kind::Worker));
        parties.filter_map(|(_, party)| party.open_key()).collect()
    }

    /// Leaves out so many changes of key, from the present people who have made the most. Readers
    /// find them in the registers all the same. Returns whether there were any.
    pub(super) fn shed_keys(&mut self, count: usize) -> bool {
        let admins: HashSet<_> = self.admins().map(|admin| admin.address).collect();
        let may_shed =
            |it: &&mut Party| it.is_live() && !it.keys.iter().any(|key| admins.contains(key));
        let mut keys = Vec::from_iter(self.parties_mut().filter(may_shed).map(|it| &mut it.keys));
        let shed = (0..count).map_while(|_| {
            keys.iter_mut().filter(|it| it.len() > 2).max_by_key(|it| it.len())?.pop()
        });
        shed.count() > 0
    }

    /// Every ticket's address, and every key that a live party has had.
    pub(super) fn taken_keys(&self) -> HashSet<Address> {
        let parties = self.parties(Kind::Person).chain(self.parties(Kind::Worker));
        let count = |party: &Party| if party.is_live() { party.keys.len() } else { 1 };
        parties.flat_map(|(_, party)| party.keys.iter().take(count(party))).copied().collect()
    }

    /// Withdraws the unused tickets of everybody who has lost office. One who has only changed keys
    /// keeps theirs. Only a writer may do this: a reader may not know yet that a ticket was used.
    pub(super) fn withdraw_orphaned_tickets(&mut self, time_ms: u64) {
        let people = self.present(Kind::Person).map(|(person, _)| person.addresses());
        let people = people.filter(|keys| keys.iter().any(|&key| self.is_admin(key)));
        let admins = self.admins().filter(|admin| !admin.removed).map(|admin| admin.address);
        let in_office: HashSet<_> = people.flatten().copied().chain(admins).collect();
        self.withdraw_tickets(time_ms, |issuer| issuer.is_some_and(|it| !in_office.contains(&it)));
    }

    pub(super) fn withdraw_tickets(&mut self, time_ms: u64, of: impl Fn(Option<Address>) -> bool) {
        let unused = self.parties_mut().filter(|party| party.is_unused() && of(party.issuer));
        unused.for_each(|party| party.ended_ms = Some(time_ms));
    }

    pub(super) fn apply_revocations(&mut self) {
        let revoked = self.0.values().filter_map(|fact| match fact {
            Fact::Revoked(name) => Some(name.clone()),
            _ => None,
        });
        let revoked: HashSet<_> = revoked.collect();
        let (mut ended, mut live) = (HashSet::new(), HashSet::new());
        for person in self.parties_mut().filter(|party| party.kind == Kind::Person) {
            if revoked.contains(&person.name) {
                person.ended_ms.get_or_insert(0);
            }
            if person.is_live() { &mut live } else { &mut ended }.extend(person.keys.clone());
        }
        for fact in self.facts_mut() {
            if let Fact::Admin(admin) = fact {
                admin.removed |= ended.contains(&admin.address) && !live.contains(&admin.address);
            }
        }
    }
}

impl Fact {
    fn merge(&mut self, other: Self) {
        match (self, other) {
            (own, Self::Removed) => *own = Self::Removed,
            (Self::Version(own), Self::Version(other)) => *own = other.max(*own),
            (Self::Admin(own), Self::Admin(other)) => {
                own.removed |= other.removed;
                own.appointment = own.appointment.or(other.appointment);
                if let Some(others) = other.notice_from {
                    own.notice_from.get_or_insert_default().extend(others);
                }
            }
            (Self::Party(own), Self::Party(other)) => {
                own.ended_ms = own.ended_ms.max(other.ended_ms);
                own.revocations = own.revocations.max(other.revocations);
                // Where they disagree, the administrator's word beats that of the mirrors.
                if !own.keys.starts_with(&other.keys) {
                    (own.keys, own.is_new) = (other.keys, other.is_new);
                } else if own.keys == other.keys {
                    own.is_new = own.is_new.max(other.is_new);
                }
            }
            _ => {}
        }
    }

    fn progress(&self) -> u64 {
        const ENDED: u64 = MAX_KEYS as u64 + 1;
        match self {
            Self::Version(version) => *version,
            Self::Removed | Self::Admin(Admin { removed: true, .. }) => ENDED,
            Self::Party(party) if party.is_live() => party.keys.len() as u64,
            Self::Party(party) => ENDED + u64::from(party.revocations.unwrap_or(0)),
            _ => 0,
        }
    }
}

impl Party {
    pub(super) fn without_ticket(name: String, address: Address) -> Self {
        let (keys, (ended_ms, replaces, issuer, revocations)) =
            (vec![Address::default(), address], Default::default());
        Self {
            kind: Kind::Person,
            name,
            keys,
            expires_ms: 0,
            ended_ms,
            replaces,
            issuer,
            revocations,
            is_new: None,
        }
    }

    fn is_unused(&self) -> bool {
        self.is_live() && self.address().is_none()
    }

    pub fn is_live(&self) -> bool {
        self.ended_ms.is_none()
    }

    /// `None` until its ticket has been used.
    pub fn address(&self) -> Option<Address> {
        self.addresses().last().copied()
    }

    /// Every address that it has had, oldest first.
    pub fn addresses(&self) -> &[Address] {
        self.keys.get(1..).unwrap_or_default()
    }

    /// The address that may name the next. A worker keeps its own for good.
    pub fn open_key(&self) -> Option<Address> {
        let limit = if self.kind == Kind::Worker { 2 } else { MAX_KEYS };
        self.keys.last().copied().filter(|_| self.is_live() && self.keys.len() < limit)
    }
}
