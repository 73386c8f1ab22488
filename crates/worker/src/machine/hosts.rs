//! Which pools and coordinators this worker hosts, and who hosts it if it is one itself.

use super::Worker;
use crate::standby::{Duty, Hosting, Roll};
use sealrun_protocol::{
    Address, Identity,
    coordinator::Answer,
    fleet::{FactId, Kind, Membership, Pool, Roster, Ticket},
    standby::{HostReport, StandbyKey},
};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, mem};

#[derive(Default)]
pub struct Hosts {
    roll: Roll,
    /// Each with whether it was removed.
    known: BTreeMap<FactId, (Pool, bool)>,
    /// Until the shell has taken them.
    changes: Vec<Hosting>,
    has_followed: bool,
}

impl Hosts {
    pub fn follow(&mut self, identity: &Identity, own: &Membership, roster: &Roster) {
        self.has_followed = true;
        // A pool that has been removed still owes its users their outcomes.
        for (entry, pool) in roster.pools() {
            if pool.party == own.party {
                let is_host = |at: &_| pool.hosts.iter().any(|it| it.present.contains(at));
                self.roll.set_hosts(roster.present(Kind::Worker).map(|it| it.1).filter(is_host));
            }
            let is_removed = !entry.is_live() && pool.is_coordinator.is_none();
            let known = self.known.insert(pool.party, (pool.clone(), is_removed));
            let is_news = known.is_none_or(|it| (&it.0, it.1) != (pool, is_removed));
            let Some(address) = entry.address().filter(|_| is_news) else { continue };
            let duty = match (pool.machines().contains(&identity.address()), &pool.hosts) {
                (false, _) => Duty::None,
                (true, None) => Duty::Alone,
                (true, Some(_)) => Duty::Shared,
            };
            let (fleet, party, ticket) = (own.fleet, pool.party, pool.ticket(identity));
            let (name, dead) = (entry.name.clone(), Vec::new());
            self.changes.push(Hosting {
                fleet,
                party,
                address,
                ticket,
                duty,
                name,
                is_removed,
                dead,
            });
        }
    }
}

impl<D: Disk> Worker<D> {
    /// Each change is returned once. The shell runs each pool as a worker of its own.
    pub fn take_pools_to_host(&mut self) -> Vec<Hosting> {
        let changes = mem::take(&mut self.hosts.changes).into_iter();
        changes.map(|it| Hosting { dead: self.journal.declared_dead(), ..it }).collect()
    }

    /// Whether [`Self::take_pools_to_host`] has had every pool that the journal's roster puts here.
    pub fn knows_its_pools(&self) -> bool {
        self.hosts.has_followed || self.roster().is_none_or(|it| it.pools().next().is_none())
    }

    /// What leaving its fleet would do to the pools that no other machine can run.
    pub(super) fn stranded_pools(&self) -> Option<String> {
        let roster = self.roster().filter(|it| !it.is_left_out())?;
        let names = Vec::from_iter(roster.pools_only_on(self.identity.address())).join(", ");
        (!names.is_empty()).then(|| {
            format!("it is the only host of a pool ({names}), whose open jobs would never end")
        })
    }

    pub(super) fn answer_host(&mut self, caller: Address, report: HostReport) -> Answer {
        let foothold = self.hosts.roll.handle_report(caller, report, &mut self.journal);
        if !self.hosts.roll.has(caller) && !report.has_key {
            self.read_roster_soon();
        }
        let key = foothold.zip(self.config.fleet.clone()).map(|(foothold, membership)| {
            let (kind, seed, issuer) = (Kind::Worker, self.identity.seed(), self.first_owner.0);
            let ticket = Ticket { kind, membership, seed, issuer, relays: Vec::new(), token: None };
            StandbyKey { ticket, foothold }.into()
        });
        Answer::StandbyKey(key)
    }

    /// For its own standbys, and for administrators.
    pub fn readiness(&self, caller: Address) -> Option<Answer> {
        let may_ask = caller == self.identity.address() || self.roster()?.is_admin(caller);
        let can_commit = self.journal.can_commit(self.now);
        may_ask.then(|| Answer::Readiness(self.hosts.roll.readiness(&self.journal, can_commit)))
    }
}
