//! Who may still read what a member made for a pool, without a grant on that member.
//!
//! Such a result is the pool's, so it must outlast the member's removal and any change of its grants.

use crate::state::State;
use sealrun_protocol::{
    Address,
    fleet::{Access, Aliases, Kind, Roster},
    policy::End,
};
use std::collections::BTreeSet;

pub struct PoolUser {
    pub address: Address,
    /// See [`Aliases::audience`].
    pub alias: Option<Address>,
    /// On this member.
    pub name: String,
    pub pool: Address,
    /// Of their access to the pool.
    pub end: Option<End>,
}

impl State {
    /// It leaves out those whom the worker's own administrator has revoked.
    pub fn pool_users(&self, fleet: Address, roster: &Roster) -> Vec<PoolUser> {
        let ungranted = self.pools.children.iter().filter_map(|(child, parent)| {
            let name = &self.grants.get(&self.jobs.get(child)?.grant).filter(|it| !it.live)?.name;
            self.grant_named(name).is_none().then_some((parent.pool, name))
        });
        let owed = BTreeSet::from_iter(ungranted);
        if owed.is_empty() {
            return Vec::new();
        }
        let (access, mut users) = (Access::of(roster), Vec::new());
        for (entry, _) in roster.pools().filter(|(entry, _)| entry.is_live()) {
            users.extend(roster.parties(Kind::Person).filter_map(|(id, person)| {
                let account = self.fleet.account(fleet, id).filter(|_| person.is_live())?;
                let (pool, address) = (entry.address()?, person.address()?);
                let is_fleets = !account.ended && account.is_local != Some(true);
                (is_fleets && owed.contains(&(pool, &account.name))).then_some(())?;
                let grants = access.grants_of(&person.name, &entry.name);
                let last = grants.max_by_key(|grant| grant.expires_ms.unwrap_or(u64::MAX))?;
                let tags = access.tags_of(address, last);
                let end = last.expires_ms.map(|time_ms| End { time_ms, tags });
                end.is_none_or(|it| it.time_ms > self.clock.time_ms()).then(|| PoolUser {
                    address,
                    alias: Aliases::audience(address, person),
                    name: account.name.clone(),
                    pool,
                    end,
                })
            }));
        }
        users
    }
}
