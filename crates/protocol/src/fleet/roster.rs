//! What a fleet's administrators have decided. Each fact only moves forwards.

use super::{Admin, Appointment, Resumption, Succession};
use crate::{Address, JobId, KeyName, coordinator::Round};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// Bounds the room that one person can take by changing keys.
const MAX_KEYS: usize = 16;
const VERSION: FactId = 0;
/// A party's own note of a version that it may not read.
const UNREADABLE: FactId = 1;
const RESTRICTIONS: FactId = 2;
/// For how long a worker can still read that it has been removed.
const GRACE_MS: u64 = 30 * 24 * 3600 * 1000;

/// Random, so that administrators need not agree on it.
pub type FactId = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Roster(#[cbor(n(0), decode_with = "super::unknown::facts")] BTreeMap<FactId, Fact>);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Fact {
    /// The bytes of a later release's fact. It is kept and passed on, and has no effect.
    #[n(63)]
    Unknown(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    /// Stands in for a fact that no longer holds, so that no orphan can bring it back.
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
    /// Up to release 0.4.0, it ended every person of this name.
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
    /// This ticket may have been used, or this administrator may know of a worker, without the log
    /// showing it. A census waits for both.
    #[n(11)]
    Awaited(#[n(0)] FactId),
    #[n(14)]
    Pool(#[n(0)] super::Pool),
    /// The urgent jobs of this person or group go before other people's.
    #[n(16)]
    Urgent(#[n(0)] String),
    #[n(17)]
    Resumption(#[n(0)] Resumption),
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

    /// Whether it allows every task that the other does, and for as long.
    pub(super) fn covers(&self, other: &Self) -> bool {
        let has_all =
            !other.tasks.is_empty() && other.tasks.iter().all(|it| self.tasks.contains(it));
        let end = |grant: &Self| grant.expires_ms.unwrap_or(u64::MAX);
        (self.tasks.is_empty() || has_all) && end(self) >= end(other)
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

impl FromIterator<(FactId, Fact)> for Roster {
    fn from_iter<I: IntoIterator<Item = (FactId, Fact)>>(facts: I) -> Self {
        Self(facts.into_iter().collect())
    }
}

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

    /// It grows with each entry of the log.
    pub fn version(&self) -> u64 {
        self.number(VERSION)
    }

    /// The last version that took something from somebody.
    pub fn restrictions(&self) -> u64 {
        self.number(RESTRICTIONS)
    }

    /// A party that can no longer read the log learns of its removal only by this.
    pub fn is_left_out(&self) -> bool {
        self.number(UNREADABLE) > self.version()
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

    /// The IDs of the pauses that were ordered for this worker, and that no order has taken back.
    pub fn standing_pauses(&self, worker: Address) -> impl Iterator<Item = (String, &Order)> {
        let is_ended = move |id: &String| {
            self.orders_to(worker).any(|it| matches!(&it.1.action, Action::Resume(it) if it == id))
        };
        let pauses = self.orders_to(worker).filter(|it| matches!(it.1.action, Action::Pause(_)));
        pauses.map(|(id, order)| (pause_id(id), order)).filter(move |it| !is_ended(&it.0))
    }

    fn orders_to(&self, worker: Address) -> impl Iterator<Item = (FactId, &Order)> {
        self.facts().filter_map(move |(id, fact)| match fact {
            Fact::Order(order) if order.worker == worker => Some((id, order)),
            _ => None,
        })
    }

    /// The people's names that have no identity or invitation now. Their grants and groups stay, as
    /// the limits of the identities that may replace them.
    pub fn revoked_names(&self) -> HashSet<&str> {
        let (live, ended): (Vec<_>, _) = self.parties(Kind::Person).partition(|it| it.1.is_live());
        let [live, ended] =
            [live, ended].map(|all| HashSet::from_iter(all.iter().map(|it| &*it.1.name)));
        &ended - &live
    }

    /// Those that have been removed too.
    pub fn admins(&self) -> impl Iterator<Item = &Admin> {
        self.0.values().filter_map(|fact| if let Fact::Admin(it) = fact { Some(it) } else { None })
    }

    /// Those in office. Use it to test many keys, since [`Roster::is_admin`] passes over every fact.
    pub fn admin_keys(&self) -> HashSet<Address> {
        self.admins().filter(|admin| !admin.removed).map(|admin| admin.address).collect()
    }

    pub fn is_admin(&self, address: Address) -> bool {
        self.admins().any(|admin| admin.address == address && !admin.removed)
    }

    pub(super) fn admin(&self, fleet: Address, key: Address) -> Option<&Admin> {
        match self.get(Admin::id(fleet, key))? {
            Fact::Admin(admin) if admin.address == key => Some(admin),
            _ => None,
        }
    }

    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.0.values().filter_map(|fact| if let Fact::Grant(it) = fact { Some(it) } else { None })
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

    /// Adds new facts, and moves the others forwards.
    pub(super) fn apply(&mut self, facts: Self) {
        for (id, fact) in facts.0 {
            match self.0.get_mut(&id) {
                Some(own) => own.advance(&fact),
                None => self.insert(id, fact),
            }
        }
    }

    /// No branch of the log undoes a revocation that a party has obeyed, or makes it forget a worker or
    /// an appointment. But a grant or an office counts only while the log has it.
    pub(super) fn keep_restrictions_of(&mut self, earlier: &Self) {
        for (id, fact) in earlier.facts().filter(|(id, _)| ![VERSION, RESTRICTIONS].contains(id)) {
            let kept = match (self.0.get_mut(&id), fact) {
                (Some(own), _) => {
                    own.advance(fact);
                    continue;
                }
                _ if fact.is_ended() => fact.clone(),
                (
                    _,
                    Fact::Grant(_)
                    | Fact::Member { .. }
                    | Fact::Admin(_)
                    | Fact::Awaited(_)
                    | Fact::Urgent(_),
                ) => Fact::NONE,
                // No grant is to this name, whoever is given theirs.
                (_, Fact::Party(it)) if it.kind == Kind::Person => {
                    Fact::Party(Party { name: String::new(), ..it.clone() })
                }
                _ => fact.clone(),
            };
            self.insert(id, kept);
        }
    }

    pub(super) fn retain(&mut self, mut keeps: impl FnMut(FactId, &Fact) -> bool) {
        self.0.retain(|&id, fact| keeps(id, fact));
    }

    pub(super) fn leave_out(&mut self) {
        self.insert(UNREADABLE, Fact::Version(self.version().saturating_add(1)));
    }

    pub(super) fn count_entry(&mut self, takes_away: bool) {
        let version = self.version().saturating_add(1);
        self.insert(VERSION, Fact::Version(version));
        if takes_away {
            self.insert(RESTRICTIONS, Fact::Version(version));
        }
    }

    fn number(&self, id: FactId) -> u64 {
        if let Some(Fact::Version(number)) = self.get(id) { *number } else { 0 }
    }

    pub(super) fn facts_mut(&mut self) -> impl Iterator<Item = &mut Fact> {
        self.0.values_mut()
    }

    pub(super) fn parties_mut(&mut self) -> impl Iterator<Item = &mut Party> {
        self.facts_mut().filter_map(|it| if let Fact::Party(it) = it { Some(it) } else { None })
    }

    /// Whether a party that has not ended has had this address.
    pub(super) fn is_live_key(&self, key: Address) -> bool {
        let mut parties = self.present(Kind::Person).chain(self.present(Kind::Worker));
        parties.any(|(party, _)| party.addresses().contains(&key))
    }

    /// Whether it is a ticket's address, or a key that a live party has had.
    pub(super) fn is_taken(&self, key: Address) -> bool {
        let mut parties = self.parties(Kind::Person).chain(self.parties(Kind::Worker));
        let count = |party: &Party| {
            if party.is_live() { party.keys.len() } else { 1 }
        };
        parties.any(|(_, party)| party.keys.iter().take(count(party)).any(|&it| it == key))
    }

    /// Whether a person of another name has had this key, which opens their results for good.
    pub(super) fn was_anothers(&self, key: Address, name: &str) -> bool {
        self.parties(Kind::Person)
            .any(|(_, it)| it.keys.contains(&key) && it.is_other_person_than(name))
    }

    /// Withdraws the unused tickets of everybody who has lost office. One who has only changed keys
    /// keeps theirs.
    pub(super) fn withdraw_orphaned_tickets(&mut self) {
        let people = self.present(Kind::Person).map(|(person, _)| person.addresses());
        let admins = self.admin_keys();
        let people = people.filter(|keys| keys.iter().any(|key| admins.contains(key)));
        let in_office: HashSet<_> = people.flatten().chain(&admins).copied().collect();
        self.withdraw_tickets(0, |issuer| issuer.is_some_and(|it| !in_office.contains(&it)));
    }

    pub(super) fn withdraw_tickets(&mut self, time_ms: u64, of: impl Fn(Option<Address>) -> bool) {
        let unused = self.parties_mut().filter(|party| party.is_unused() && of(party.issuer));
        unused.for_each(|party| party.ended_ms = Some(time_ms));
    }
}

impl Fact {
    /// Has no effect. A worker journals it in place of a fact that its log no longer has.
    pub const NONE: Self = Self::Unknown(Vec::new());

    /// Whether it is of an identity or an office that has ended.
    pub(super) fn is_ended(&self) -> bool {
        matches!(
            self,
            Self::Party(Party { ended_ms: Some(_), .. }) | Self::Admin(Admin { removed: true, .. })
        )
    }

    fn advance(&mut self, to: &Self) {
        match (self, to) {
            (own, Self::Removed) => *own = Self::Removed,
            (Self::Version(own), Self::Version(to)) => *own = (*to).max(*own),
            (Self::Admin(own), Self::Admin(to)) => {
                own.removed |= to.removed;
                own.appointment = own.appointment.or(to.appointment);
            }
            (Self::Party(own), Self::Party(to)) => {
                own.ended_ms = own.ended_ms.max(to.ended_ms);
                own.revocations = own.revocations.max(to.revocations);
                if to.keys.len() > own.keys.len() && to.keys.starts_with(&own.keys) {
                    (own.keys, own.is_new) = (to.keys.clone(), to.is_new);
                }
            }
            _ => {}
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

    pub(super) fn succeed(&mut self, succession: &Succession) {
        self.keys.push(succession.to());
        self.is_new = succession.is_to_new_worker().then_some(true);
    }

    pub(super) fn may_read(&self, time_ms: u64) -> bool {
        let is_worker = self.kind == Kind::Worker && self.address().is_some();
        self.ended_ms.is_none_or(|at| is_worker && time_ms.saturating_sub(at) < GRACE_MS)
    }

    fn is_unused(&self) -> bool {
        self.is_live() && self.address().is_none()
    }

    /// An entry that only revokes an address says nothing of whose that is.
    pub fn is_other_person_than(&self, name: &str) -> bool {
        self.name != name && self.name.parse::<Address>().is_err()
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
        self.keys.last().copied().filter(|_| self.keys.len() < limit)
    }
}

/// The ID of the pause that this order begins, so that it can be taken back while its worker is off.
pub fn pause_id(order: FactId) -> String {
    format!("{order:016x}")
}
