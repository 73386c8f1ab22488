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
    known: BTreeMap<FactId, Pool>,
    /// Until the shell has taken them.
    changes: Vec<Hosting>,
}

impl Hosts {
    pub fn follow(&mut self, identity: &Identity, own: &Membership, roster: &Roster) {
        // A pool that has been removed still owes its users their outcomes.
        for (entry, pool) in roster.pools() {
            if pool.party == own.party {
                let is_host = |at: &_| pool.hosts.iter().any(|it| it.present.contains(at));
                self.roll.set_hosts(roster.present(Kind::Worker).map(|it| it.1).filter(is_host));
            }
            let is_news = self.known.insert(pool.party, pool.clone()).as_ref() != Some(pool);
            let Some(address) = entry.address().filter(|_| is_news) else { continue };
            let duty = match (pool.machines().contains(&identity.address()), &pool.hosts) {
                (false, _) => Duty::None,
                (true, None) => Duty::Alone,
                (true, Some(_)) => Duty::Shared,
            };
            let (fleet, party, ticket) = (own.fleet, pool.party, pool.ticket(identity));
            self.changes.push(Hosting { fleet, party, address, ticket, duty });
        }
    }
}

impl<D: Disk> Worker<D> {
    /// Each change is returned once. The shell runs each pool as a worker of its own.
    pub fn take_pools_to_host(&mut self) -> Vec<Hosting> {
        mem::take(&mut self.hosts.changes)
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
