//! The three machines that share a coordinator and its pools. Such a coordinator is a pool with no members.

use super::{Edit, EditError, Fact, FactId, Kind, Pool, Roster};
use crate::{Address, PublicKeys, standby::HOSTS};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Hosts {
    /// Of two branches' facts about one pool, that with the greater counts.
    #[n(0)]
    pub revision: u64,
    #[n(1)]
    pub present: BTreeSet<Address>,
    /// They go on until an administrator has seen all the present ones ready.
    #[n(2)]
    pub leaving: BTreeSet<Address>,
}

impl Pool {
    /// The machines that run it, or stand by.
    pub fn machines(&self) -> BTreeSet<Address> {
        self.hosts.as_ref().map_or([self.host].into(), |it| &it.present | &it.leaving)
    }

    /// Whether it waits for [`Edit::settle_hosts`].
    pub fn is_moving(&self) -> bool {
        self.hosts.as_ref().is_some_and(|it| !(it.leaving.is_empty() && self.sealed.is_empty()))
    }

    pub(super) fn revision(&self) -> u64 {
        self.hosts.as_ref().map_or(0, |it| it.revision)
    }

    pub(super) fn moving_to(self, present: BTreeSet<Address>) -> Self {
        let (revision, leaving) = (self.revision().saturating_add(1), &self.machines() - &present);
        Self { hosts: Some(Hosts { revision, present, leaving }), ..self }
    }

    /// With the ticket and an empty disk, its first host could begin a second journal.
    fn settled_on(self, present: BTreeSet<Address>) -> Self {
        let (revision, leaving) = (self.revision().saturating_add(1), BTreeSet::new());
        Self { hosts: Some(Hosts { revision, present, leaving }), sealed: Vec::new(), ..self }
    }

    fn is_on(&self, hosts: &BTreeSet<Address>) -> bool {
        self.hosts.as_ref().is_some_and(|it| it.present == *hosts)
    }
}

impl Roster {
    /// `None` if one worker hosts it.
    pub fn coordinators_hosts(&self) -> Option<&BTreeSet<Address>> {
        let party = self.appointment()?.1.host;
        Some(&self.pools().find(|(_, pool)| pool.party == party)?.1.hosts.as_ref()?.present)
    }

    /// The entries among the workers that are only coordinators, those that have ended too.
    pub fn shared_coordinators(&self) -> impl Iterator<Item = (&super::Party, &Pool)> {
        self.pools().filter(|(_, pool)| pool.is_coordinator.is_some())
    }

    /// Those that are still running, although they have been replaced.
    pub fn replaced_coordinators(&self) -> Vec<FactId> {
        let present = self.appointment().map(|(_, it)| it.host);
        let live = self.shared_coordinators().filter(|it| it.0.is_live()).map(|it| it.1.party);
        live.filter(|&it| present.is_some_and(|host| host != it) && self.has_appointed(it))
            .collect()
    }

    fn has_appointed(&self, party: FactId) -> bool {
        self.facts().any(|(_, fact)| matches!(fact, Fact::Coordinator(it) if it.host == party))
    }
}

impl Edit {
    /// Has these workers share every pool, and a coordinator that can be appointed once they are
    /// ready. Returns its name. `first` is the one of them that begins its journal.
    pub fn set_hosts(&mut self, names: &[String], first: &PublicKeys) -> Result<String, EditError> {
        let address = |name: &String| {
            self.check_machine(name)?;
            let address = self.live(Kind::Worker, name)?.address();
            address.ok_or_else(|| EditError::NotJoined(name.clone()))
        };
        let hosts = names.iter().map(address).collect::<Result<BTreeSet<_>, _>>()?;
        if (hosts.len(), names.len()) != (HOSTS, HOSTS) {
            return Err(EditError::NotThreeHosts);
        }
        // No other party can have a name with this sign.
        let name = Vec::from_iter(BTreeSet::from_iter(names.iter().cloned())).join("+");
        let live =
            self.roster.pools().filter(|(party, pool)| party.is_live() && !pool.is_on(&hosts));
        for pool in Vec::from_iter(live.map(|(_, pool)| pool.clone())) {
            if pool.is_coordinator.is_none() {
                self.put_pool(pool.moving_to(hosts.clone()));
            } else if !self.roster.has_appointed(pool.party) {
                self.retire_coordinator(pool.party);
            }
        }
        if self.roster.pool_named(&name).is_none() {
            let pool = Pool { is_coordinator: Some(true), ..self.admit_pool(&name, first)? };
            self.put_pool(pool.moving_to(hosts));
        }
        Ok(name)
    }

    /// Lets the former hosts go, now that `seen`'s present ones are ready. It does nothing if those
    /// have changed since.
    pub fn settle_hosts(&mut self, seen: &Pool) {
        let pool = self.pool_of(seen.party).filter(|it| it.hosts == seen.hosts && it.is_moving());
        if let Some((pool, hosts)) = pool.zip(seen.hosts.clone()) {
            self.put_pool(pool.settled_on(hosts.present));
        }
    }

    /// Stops a coordinator for good. Its successor must be open, since no census waits for it afterwards.
    pub fn retire_coordinator(&mut self, party: FactId) {
        let Some((pool, entry)) = self.pool_of(party).zip(self.roster.party(party)) else { return };
        let ended = super::Party { ended_ms: Some(self.time_ms), ..entry.clone() };
        self.roster.insert(party, Fact::Party(ended));
        self.put_pool(pool.settled_on(BTreeSet::new()));
    }

    fn pool_of(&self, party: FactId) -> Option<Pool> {
        self.roster.pools().find(|(_, pool)| pool.party == party).map(|(_, pool)| pool.clone())
    }
}
