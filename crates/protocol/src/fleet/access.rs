//! Who may run what, indexed so that asking about everybody takes one pass over the roster.

use super::{FactId, Grant, Kind, Roster};
use crate::{Address, Hash, codec};
use minicbor::Encode;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Stands for a grant and its renewals, or for one who holds them, to a mirror, which must not learn
/// whose they are.
pub type GrantTag = u64;

pub struct Access<'a> {
    /// It keys the tags.
    founder: Option<(FactId, Address)>,
    groups: HashMap<&'a str, BTreeSet<&'a str>>,
    /// By the person or group.
    grants: HashMap<&'a str, Vec<&'a Grant>>,
    /// Each pool's members.
    pools: HashMap<&'a str, &'a [String]>,
}

impl<'a> Access<'a> {
    pub fn of(roster: &'a Roster) -> Self {
        let (groups, grants) = Default::default();
        let pools = roster.pools().map(|(entry, pool)| (&*entry.name, &*pool.members)).collect();
        let mut access = Self { founder: roster.founder(), groups, grants, pools };
        for (group, person) in roster.memberships() {
            access.groups.entry(person).or_default().insert(group);
        }
        roster.grants().for_each(|it| access.grants.entry(&it.to).or_default().push(it));
        access
    }

    pub fn groups_of(&self, person: &str) -> impl Iterator<Item = &str> {
        self.groups.get(person).into_iter().flatten().copied()
    }

    /// The grants on a worker to a person, or to their groups. A pool has those of its members.
    pub fn grants_of(&self, person: &str, worker: &str) -> impl Iterator<Item = &'a Grant> {
        let members = self.pools.get(worker).copied().unwrap_or_default();
        let is_meant = move |name: &String| name == worker || members.contains(name);
        self.held_by(person).filter(move |it| it.worker.as_ref().is_none_or(is_meant))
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

    /// When a person's last grant on each worker or pool ends. `None` is for all workers, or for never.
    pub(super) fn workers_of(&self, person: &str) -> BTreeMap<Option<&'a str>, Option<u64>> {
        let mut ends = BTreeMap::new();
        for grant in self.held_by(person) {
            let pools = self.pools.iter().filter(|(_, members)| {
                grant.worker.as_ref().is_some_and(|name| members.contains(name))
            });
            for worker in pools.map(|(&pool, _)| Some(pool)).chain([grant.worker.as_deref()]) {
                let end = ends.entry(worker).or_insert(grant.expires_ms);
                *end = end.zip(grant.expires_ms).map(|(a, b)| a.max(b));
            }
        }
        ends
    }

    /// Those of the grant, and of this identity's being its person or in its group.
    pub fn tags_of(&self, holder: Address, grant: &Grant) -> [GrantTag; 2] {
        [self.grant_tag(grant), self.holder_tag(holder, &grant.to)]
    }

    /// The end of each grant that may be the renewal of another, and no end for each present holder.
    pub(super) fn ends(&self, roster: &Roster) -> BTreeMap<GrantTag, Option<u64>> {
        let dated = || roster.grants().filter(|grant| grant.given_ms.is_some());
        let mut ends = BTreeMap::from_iter(dated().map(|it| (self.grant_tag(it), it.expires_ms)));
        let granted = BTreeSet::from_iter(dated().map(|grant| &*grant.to));
        for (person, holder) in roster.present(Kind::Person) {
            let names = self.groups_of(&person.name).chain([&*person.name]);
            let held = names.filter(|to| granted.contains(to));
            ends.extend(held.map(|to| (self.holder_tag(holder, to), None)));
        }
        ends
    }

    pub fn held_by(&self, person: &str) -> impl Iterator<Item = &'a Grant> {
        let of_groups = self.groups_of(person).filter_map(|group| self.grants.get(group));
        of_groups.chain(self.grants.get(person)).flatten().copied()
    }

    fn grant_tag(&self, grant: &Grant) -> GrantTag {
        self.tag("sealrun/1/fleet/grant", (&grant.to, &grant.worker))
    }

    fn holder_tag(&self, holder: Address, to: &str) -> GrantTag {
        self.tag("sealrun/1/fleet/holder", (holder, to))
    }

    fn tag(&self, label: &'static str, named: impl Encode<()>) -> GrantTag {
        let hash = Hash::labelled(label, &[&codec::encode(&(self.founder, named))]);
        GrantTag::from_be_bytes(hash.0.as_chunks().0[0])
    }
}
