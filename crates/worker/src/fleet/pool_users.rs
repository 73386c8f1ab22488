//! Who may read what a member made for a pool, with or without a grant on that member.
//!
//! Such a result is the pool's, so it must outlast the member's removal and any change of its grants.
//! The member may be off by then, so its mirrors are told beforehand.

use crate::state::State;
use sealrun_protocol::{
    Address, GrantId,
    fleet::{Access, Aliases, Kind, Roster},
    policy::{End, Readers},
};
use std::collections::BTreeSet;

pub struct PoolUser {
    /// In the policy. See [`Readers::in_pools`].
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
    /// Each pool that has children here, with each grant that they came under.
    pub fn grants_in_pools(&self) -> BTreeSet<(Address, GrantId)> {
        let mut all = BTreeSet::new();
        for (child, parent) in &self.pools.children {
            all.extend(self.jobs.get(child).map(|it| (parent.pool, it.grant)));
        }
        all
    }

    /// It leaves out those whom the worker's own administrator has revoked.
    pub fn pool_users(
        &self,
        fleet: Address,
        roster: &Roster,
        grants: &BTreeSet<(Address, GrantId)>,
    ) -> Vec<PoolUser> {
        let named =
            grants.iter().filter_map(|(pool, id)| Some((*pool, &self.grants.get(id)?.name)));
        let owed = BTreeSet::from_iter(named);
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
                let listed = match self.grant_named(&account.name) {
                    Some(own) => (own.address == address).then(|| Readers::in_pools(address))?,
                    None => address,
                };
                let grants = access.grants_of(&person.name, &entry.name);
                let last = grants.max_by_key(|grant| grant.expires_ms.unwrap_or(u64::MAX))?;
                let tags = access.tags_of(address, last);
                let end = last.expires_ms.map(|time_ms| End { time_ms, tags });
                end.is_none_or(|it| it.time_ms > self.clock.time_ms()).then(|| PoolUser {
                    address: listed,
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
