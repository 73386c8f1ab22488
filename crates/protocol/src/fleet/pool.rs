//! A pool in the roster: a worker whose tasks run on other workers.

use super::{Edit, EditError, Fact, FactId, Hosts, Kind, Party, Roster, Ticket};
use crate::{Address, Identity, PublicKeys, codec};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

const PURPOSE: &str = "sealrun/1/pool";

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Pool {
    /// The pool's own entry among the workers.
    #[n(0)]
    pub party: FactId,
    /// The worker whose process begins it, and runs it unless there are `hosts`.
    #[n(1)]
    pub host: Address,
    /// A ticket whose seed is the pool's identity, sealed to the host. It is empty once all `hosts` have the key.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub(super) sealed: Vec<u8>,
    /// Workers' names, which are never used twice.
    #[n(3)]
    pub members: Vec<String>,
    #[n(4)]
    pub hosts: Option<Hosts>,
    /// It is there only to be appointed. Never `Some(false)`.
    #[n(5)]
    pub is_coordinator: Option<bool>,
}

impl Pool {
    pub fn ticket(&self, host: &Identity) -> Option<Ticket> {
        let sealed = Some(&self.sealed).filter(|_| self.host == host.address())?;
        codec::decode(&host.unseal(PURPOSE, sealed).ok()?).ok()
    }
}

impl Roster {
    /// Those that have been removed too.
    pub fn pools(&self) -> impl Iterator<Item = (&Party, &Pool)> {
        let all = self.facts().filter_map(|(_, fact)| match fact {
            Fact::Pool(pool) => Some((pool.party, (self.party(pool.party)?, pool))),
            _ => None,
        });
        // Two branches of the log may each have set its members, or its hosts.
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|(_, (_, pool))| pool.revision());
        BTreeMap::from_iter(all).into_values()
    }

    /// The names of the live pools that no other machine can run.
    pub fn pools_only_on(&self, host: Address) -> impl Iterator<Item = &str> {
        let own = self.pools().filter(move |(_, it)| it.hosts.is_none() && it.host == host);
        own.filter(|(party, _)| party.is_live()).map(|(party, _)| &*party.name)
    }

    pub fn pool_named(&self, name: &str) -> Option<&Pool> {
        self.pools().find(|(party, _)| party.name == name && party.is_live()).map(|it| it.1)
    }
}

impl Edit {
    /// Sets a pool's members. If there is no such pool yet, it begins on `host`, and moves to the
    /// coordinator's three hosts if it has those.
    pub fn set_pool(
        &mut self,
        name: &str,
        members: &[String],
        host: &PublicKeys,
    ) -> Result<(), EditError> {
        members.iter().try_for_each(|member| self.check_machine(member))?;
        let pool = match self.roster.pool_named(name) {
            Some(pool) => pool.clone(),
            None => self.make_pool(name, host)?,
        };
        self.put_members(pool, members.to_vec());
        Ok(())
    }

    /// Keeps the pool's other members. Repeating it changes nothing.
    pub fn change_pool(
        &mut self,
        name: &str,
        add: &[String],
        remove: &[String],
    ) -> Result<(), EditError> {
        let pool = self.roster.pool_named(name).filter(|it| it.is_coordinator.is_none());
        let pool = pool.cloned().ok_or_else(|| EditError::Unknown("pool", name.into()))?;
        // A member may have left the fleet, but any other name is a slip.
        let strangers = remove.iter().filter(|it| self.named(Kind::Worker, it).next().is_none());
        add.iter().chain(strangers).try_for_each(|member| self.check_machine(member))?;
        let members = pool.members.iter().chain(add).filter(|it| !remove.contains(it));
        let members = members.cloned().collect();
        self.put_members(pool, members);
        Ok(())
    }

    fn put_members(&mut self, pool: Pool, mut members: Vec<String>) {
        members.sort_unstable();
        members.dedup();
        self.put_pool(Pool { members, ..pool });
    }

    pub(super) fn put_pool(&mut self, pool: Pool) {
        self.remove(|fact| matches!(fact, Fact::Pool(it) if it.party == pool.party));
        self.insert(Fact::Pool(pool));
    }

    /// Whether this is a worker that runs tasks itself.
    pub fn check_machine(&self, name: &str) -> Result<(), EditError> {
        self.live(Kind::Worker, name)?;
        self.roster.pool_named(name).map_or(Ok(()), |_| Err(EditError::IsPool(name.into())))
    }

    fn make_pool(&mut self, name: &str, host: &PublicKeys) -> Result<Pool, EditError> {
        if self.named(Kind::Worker, name).any(|(_, it)| it.is_live() || it.address().is_some()) {
            return Err(EditError::WorkerExists(name.into()));
        }
        Self::check_name(name)?;
        let pool = self.admit_pool(name, host)?;
        Ok(match self.roster.coordinators_hosts() {
            Some(hosts) => pool.moving_to(hosts.clone()),
            None => pool,
        })
    }

    pub(super) fn admit_pool(&mut self, name: &str, host: &PublicKeys) -> Result<Pool, EditError> {
        let mut ticket = self.admit(Kind::Worker, name, 0, None)?;
        ticket.membership.is_pool = Some(true);
        let party = ticket.membership.party;
        // Only the host can open the ticket, so its own key serves, and needs no successor.
        let mut entry = self.roster.party(party).expect("it was just admitted").clone();
        entry.keys.insert(0, Address(self.rng.bytes()));
        self.roster.insert(party, Fact::Party(Party { is_new: Some(true), ..entry }));
        let sealed = host.seal(PURPOSE, &codec::encode(&ticket), &mut self.rng);
        let sealed =
            sealed.map_err(|_| EditError::Unknown("worker", host.address().to_string()))?;
        let (host, members) = (host.address(), Vec::new());
        Ok(Pool { party, host, sealed, members, hosts: None, is_coordinator: None })
    }
}
