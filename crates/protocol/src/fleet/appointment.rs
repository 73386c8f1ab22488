//! Which worker hosts a fleet's coordinator. Only an administrator's edit says so.

use super::{Edit, EditError, Fact, FactId, Kind, Party, Roster};
use crate::{
    Address,
    coordinator::{Round, TaskTag},
};
use minicbor::{Decode, Encode};
use std::collections::BTreeSet;

/// A random number that a worker draws when its journal may have lost entries of the roster's log.
pub type Loss = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Appointment {
    /// The greatest counts.
    #[n(0)]
    pub rank: Rank,
    /// The worker's entry.
    #[n(1)]
    pub host: FactId,
    #[n(2)]
    pub origin: Origin,
    /// The appointment itself let its host join. Never `Some(false)`.
    #[n(3)]
    pub admits_host: Option<bool>,
}

/// A census outranks every move of the coordinator that it replaces, even one that the relay shows late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Rank {
    #[n(0)]
    censuses: u64,
    /// Random, for two administrators who begin a census at once. Its upper half names any [`Loss`].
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

impl Rank {
    /// Names the last census, or is 0 before any.
    pub(super) fn census(self) -> u64 {
        self.lot
    }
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
    pub fn coordinator(&self) -> Option<&Party> {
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

    /// The entries of the tickets and administrators that a census waits for.
    pub fn awaited(&self) -> impl Iterator<Item = FactId> {
        self.facts().filter_map(|(_, it)| if let Fact::Awaited(id) = it { Some(*id) } else { None })
    }

    /// The names of those administrators.
    pub fn awaited_admins(&self) -> Vec<String> {
        let awaited = self.awaited().filter_map(|id| self.party(id));
        let names = awaited.filter(|it| it.kind == Kind::Person).map(|it| it.name.clone());
        BTreeSet::from_iter(names).into_iter().collect()
    }

    pub fn admin_names(&self) -> Vec<String> {
        let keys = self.admin_keys();
        let admins = self.present(Kind::Person).filter(|(_, key)| keys.contains(key));
        BTreeSet::from_iter(admins.map(|(it, _)| it.name.clone())).into_iter().collect()
    }

    /// Whether a census began after that loss. An earlier one may be among the entries that were lost.
    pub fn has_census_for(&self, loss: Loss) -> bool {
        let names_it = |it: &Appointment| it.rank.lot >> Loss::BITS == u64::from(loss);
        self.facts().any(|(_, fact)| matches!(fact, Fact::Coordinator(it) if names_it(it)))
    }

    /// The last coordinator may have let another machine use the ticket of a host that a recovery
    /// admitted. A census waits for that machine under this name, and its waiver has the recovery's ID.
    pub fn earlier_holders(&self) -> impl Iterator<Item = (FactId, String)> {
        self.facts().filter_map(|(id, fact)| match fact {
            Fact::Coordinator(it) if it.admits_host.is_some() => {
                Some((id, ticket_name(self.party(it.host)?)))
            }
            _ => None,
        })
    }

    /// The name under which a census waits for this worker's entry. To give up a withdrawn ticket must
    /// not give up the machine that joined with the next one.
    pub fn awaited_name(&self, worker: &Party) -> String {
        let is_next = |it: &Party| it.name == worker.name && !is_withdrawn(it);
        match is_withdrawn(worker) && self.parties(Kind::Worker).any(|it| is_next(it.1)) {
            true => ticket_name(worker),
            false => worker.name.clone(),
        }
    }

    pub(super) fn withdrawn_tickets(&self) -> impl Iterator<Item = FactId> {
        self.parties(Kind::Worker).filter(|it| is_withdrawn(it.1)).map(|it| it.0)
    }

    pub(super) fn awaits(&self, party: FactId) -> bool {
        self.awaited().any(|id| id == party)
    }
}

impl Edit {
    /// Names the fleet's coordinator, or moves it. With `recover`, its present host is not asked.
    pub fn appoint_coordinator(&mut self, worker: &str, recover: bool) -> Result<(), EditError> {
        let live = self.named(Kind::Worker, worker).find(|(_, it)| it.is_live());
        let (host, entry) = live.ok_or_else(|| EditError::Unknown("worker", worker.into()))?;
        if entry.address().is_none() {
            // If the last host was the only worker, no other could ever join.
            let user = self.users.get(&host).filter(|_| recover);
            let mut entry = entry.clone();
            entry.keys.push(*user.ok_or_else(|| EditError::NotJoined(worker.into()))?);
            self.roster.insert(host, Fact::Party(entry));
            self.insert_appointment(host, Origin::Census, Some(true), None);
            return Ok(());
        }
        match self.roster.appointment().filter(|_| !recover) {
            Some((_, last)) if last.origin == Origin::Ticket => {
                self.add_appointment(host, Origin::Census)
            }
            // It may have been enrolled again under another name, and cannot fetch from itself.
            Some(_) if self.roster.coordinators_address() == entry.address() => {}
            Some((id, _)) => self.add_appointment(host, Origin::Move(id)),
            None => self.add_appointment(host, Origin::Census),
        }
        Ok(())
    }

    /// Lets the coordinator go on without this worker's keys, or without this administrator's word.
    pub fn waive(&mut self, round: Round, name: &str) -> Result<(), EditError> {
        let [mut entries, people] = [Kind::Worker, Kind::Person]
            .map(|kind| Vec::from_iter(self.named(kind, name).map(|it| it.0)));
        entries.extend(self.roster.earlier_holders().filter(|it| it.1 == name).map(|it| it.0));
        let is_meant =
            |id: &FactId| self.roster.party(*id).is_some_and(|it| ticket_name(it) == name);
        entries.extend(self.roster.withdrawn_tickets().filter(is_meant));
        if entries.is_empty() && people.is_empty() {
            return Err(EditError::Unknown("worker or administrator", name.into()));
        }
        self.stop_awaiting(&people);
        for waiver in entries.into_iter().map(|id| Fact::Waived(round, id)) {
            if self.roster.facts().all(|(_, fact)| *fact != waiver) {
                self.insert(waiver);
            }
        }
        Ok(())
    }

    /// Lets this worker's task go on without `require_key`, for good, although others' have it.
    pub fn excuse_task(&mut self, worker: &str, task: &str) -> Result<(), EditError> {
        let live = self.named(Kind::Worker, worker).find(|(_, it)| it.is_live());
        let (_, entry) = live.ok_or_else(|| EditError::Unknown("worker", worker.into()))?;
        let address = entry.address().ok_or_else(|| EditError::NotJoined(worker.into()))?;
        self.free(address, vec![TaskTag::new(task, false).name()]);
        Ok(())
    }

    /// A fleet's first worker hosts its coordinator. Only the founder's ticket can make it so, or the
    /// relay could show each of two administrators a fleet with no worker.
    pub(super) fn appoint_if_first(&mut self, host: FactId) {
        let roster = &self.roster;
        if roster.is_founder(self.signer())
            && roster.parties(Kind::Worker).all(|(_, worker)| worker.address().is_none())
            && roster.awaited().next().is_none()
            && roster.coordinator().is_none_or(|worker| !worker.is_live())
        {
            self.add_appointment(host, Origin::Ticket);
        }
    }

    /// Her home remembers the first use that it is shown, so she confirms only one machine.
    pub(super) fn confirm_host_if_founder(&mut self) -> bool {
        let host = self.roster.unconfirmed_host().filter(|_| self.roster.is_founder(self.signer()));
        host.map(|(host, machine)| self.add_appointment(host, Origin::First(machine))).is_some()
    }

    /// A census at the same host. It outranks whatever that has lost, and waits for the other administrators.
    pub(super) fn make_up_for(&mut self, loss: Loss) -> bool {
        let last = self.roster.appointment().filter(|(_, it)| it.origin != Origin::Ticket);
        last.map(|(_, it)| self.insert_appointment(it.host, Origin::Census, None, Some(loss)))
            .is_some()
    }

    /// Says that the log has every worker that the signer knows of. Returns whether that was awaited.
    pub(super) fn answer_census(&mut self) -> bool {
        self.stop_awaiting(&self.own_entries())
    }

    fn own_entries(&self) -> Vec<FactId> {
        let people = self.roster.parties(Kind::Person);
        people.filter(|(_, it)| it.addresses().contains(&self.signer())).map(|it| it.0).collect()
    }

    fn stop_awaiting(&mut self, people: &[FactId]) -> bool {
        let was_awaited = people.iter().any(|&id| self.roster.awaits(id));
        self.remove(|fact| matches!(fact, Fact::Awaited(id) if people.contains(id)));
        was_awaited
    }

    fn add_appointment(&mut self, host: FactId, origin: Origin) {
        self.insert_appointment(host, origin, None, None);
    }

    fn insert_appointment(
        &mut self,
        host: FactId,
        origin: Origin,
        admits_host: Option<bool>,
        loss: Option<Loss>,
    ) {
        let last = self.roster.appointment().map(|(_, it)| it.rank).unwrap_or_default();
        let rank = match origin {
            Origin::Ticket | Origin::First(_) => {
                Rank { moves: last.moves.saturating_add(1), ..Rank::default() }
            }
            Origin::Move(_) => Rank { moves: last.moves.saturating_add(1), ..last },
            Origin::Census => {
                let lot = self.rng.u64();
                let lot = loss.map_or(lot, |it| u64::from(it) << Loss::BITS | lot >> Loss::BITS);
                Rank { censuses: last.censuses.saturating_add(1), lot, moves: 0 }
            }
        };
        self.insert(Fact::Coordinator(Appointment { rank, host, origin, admits_host }));
        if origin == Origin::Census && self.knows_more {
            self.own_entries().into_iter().for_each(|own| _ = self.insert(Fact::Awaited(own)));
        }
    }
}

fn is_withdrawn(worker: &Party) -> bool {
    !worker.is_live() && worker.address().is_none()
}

fn ticket_name(worker: &Party) -> String {
    format!("{}/ticket", worker.name)
}
