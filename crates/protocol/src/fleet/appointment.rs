//! Which worker hosts a fleet's coordinator. Only an administrator's edit says so.

use super::{Edit, EditError, Fact, FactId, Kind, Roster};
use crate::{Address, coordinator::Round};
use minicbor::{Decode, Encode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Appointment {
    /// The greatest counts. Of two moves from one host, the one with the greater ID does.
    #[n(0)]
    pub rank: Rank,
    /// The worker's entry.
    #[n(1)]
    pub host: FactId,
    #[n(2)]
    pub origin: Origin,
}

/// A census outranks every move of the coordinator that it replaces, even one that the relay shows late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Rank {
    #[n(0)]
    censuses: u64,
    /// Random, for two administrators who begin a census at once.
    #[n(1)]
    lot: u64,
    #[n(2)]
    moves: u64,
}

/// Where a coordinator gets the keys that were spent before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Origin {
    /// The fleet's first ticket. It gives out no key, since the relay could let two machines use it.
    #[n(0)]
    Ticket,
    /// The founder has seen this machine use that ticket. No key has been given out before.
    #[n(3)]
    First(#[n(0)] Address),
    /// From the host of this appointment, which hands them over once.
    #[n(1)]
    Move(#[n(0)] FactId),
    /// From every worker, each of which then takes no earlier coordinator's word.
    #[n(2)]
    Census,
}

impl Roster {
    pub fn appointment(&self) -> Option<(FactId, Appointment)> {
        // It may have replaced any that can be read.
        if self.facts().any(|(_, fact)| fact.is_unread_appointment()) {
            return None;
        }
        let all = self.facts().filter_map(|(id, fact)| match fact {
            Fact::Coordinator(appointment) => Some((id, *appointment)),
            _ => None,
        });
        all.max_by_key(|(id, appointment)| (appointment.rank, *id))
    }

    /// The worker that hosts the coordinator, even if it has been removed.
    pub fn coordinator(&self) -> Option<&super::Party> {
        self.party(self.appointment()?.1.host)
    }

    /// `None` while only a ticket is appointed.
    pub fn coordinators_address(&self) -> Option<Address> {
        match self.appointment()?.1.origin {
            Origin::Ticket => None,
            Origin::First(machine) => Some(machine),
            Origin::Move(_) | Origin::Census => self.coordinator()?.address(),
        }
    }

    /// The machine that has used the first ticket, until the founder's next edit confirms it.
    pub fn unconfirmed_host(&self) -> Option<(FactId, Address)> {
        let (_, Appointment { host, origin, .. }) = self.appointment()?;
        Some((host, self.party(host)?.address()?)).filter(|_| origin == Origin::Ticket)
    }

    pub fn is_founder(&self, address: Address) -> bool {
        let founder = self.founder().and_then(|(id, _)| self.party(id));
        founder.is_some_and(|it| it.addresses().contains(&address))
    }

    /// Two censuses learn of each other from a worker that both wait for. The relay can show two
    /// administrators fleets with none in common, but each of the founder's tickets comes with her earlier ones.
    fn has_founders_worker(&self) -> bool {
        let mut joined = self.parties(Kind::Worker).filter(|(_, it)| it.address().is_some());
        joined.any(|(_, worker)| worker.issuer.is_some_and(|it| self.is_founder(it)))
    }
}

impl Edit {
    /// Names the fleet's coordinator, or moves it. With `recover`, its present host is not asked.
    pub fn appoint_coordinator(&mut self, worker: &str, recover: bool) -> Result<(), EditError> {
        let live = self.named(Kind::Worker, worker).find(|(_, it)| it.is_live());
        let (host, entry) = live.ok_or_else(|| EditError::Unknown("worker", worker.into()))?;
        let is_there =
            self.roster.coordinator().map(|it| it.keys.last()) == Some(entry.keys.last());
        let is_founder = self.roster.is_founder(self.signer());
        match self.roster.appointment().filter(|_| !recover) {
            Some((_, last)) if last.origin == Origin::Ticket && !is_founder => {
                return Err(EditError::NeedsFounder);
            }
            None if !(recover || is_founder || self.roster.has_founders_worker()) => {
                return Err(EditError::NeedsFounder);
            }
            Some(_) if is_there => {}
            Some((id, _)) => self.add_appointment(host, Origin::Move(id)),
            None => self.add_appointment(host, Origin::Census),
        }
        Ok(())
    }

    /// Lets the coordinator go on without this worker's keys.
    pub fn waive(&mut self, round: Round, worker: &str) -> Result<(), EditError> {
        let entries = Vec::from_iter(self.named(Kind::Worker, worker).map(|(id, _)| id));
        if entries.is_empty() {
            return Err(EditError::Unknown("worker", worker.into()));
        }
        for waiver in entries.into_iter().map(|id| Fact::Waived(round, id)) {
            if self.roster.facts().all(|(_, fact)| *fact != waiver) {
                self.insert(waiver);
            }
        }
        Ok(())
    }

    /// A fleet's first worker hosts its coordinator. Only the founder's ticket can make it so, or the
    /// relay could show each of two administrators a fleet with no worker.
    pub(super) fn appoint_if_first(&mut self, host: FactId) {
        let roster = &self.roster;
        if roster.is_founder(self.signer())
            && roster.parties(Kind::Worker).all(|(_, worker)| worker.address().is_none())
            && roster.coordinator().is_none_or(|worker| !worker.is_live())
        {
            self.add_appointment(host, Origin::Ticket);
        }
    }

    /// Her home remembers the first use that it is shown, so she confirms only one machine.
    pub(super) fn confirm_host_if_founder(&mut self) {
        if let Some((host, machine)) = self.roster.unconfirmed_host()
            && self.roster.is_founder(self.signer())
        {
            self.add_appointment(host, Origin::First(machine));
        }
    }

    /// Even a full roster takes it, since no reagent starts without a coordinator.
    fn add_appointment(&mut self, host: FactId, origin: Origin) {
        let last = self.roster.appointment().map(|(_, it)| it.rank).unwrap_or_default();
        let rank = match origin {
            Origin::Ticket | Origin::First(_) => {
                Rank { moves: last.moves.saturating_add(1), ..Rank::default() }
            }
            Origin::Move(_) => Rank { moves: last.moves.saturating_add(1), ..last },
            Origin::Census => {
                Rank { censuses: last.censuses.saturating_add(1), lot: self.rng.u64(), moves: 0 }
            }
        };
        self.insert(Fact::Coordinator(Appointment { rank, host, origin }));
    }
}
