//! What a roster says about the fleet's keys, worked out once for each change of it.

use sealrun_protocol::{
    Address, KeyName,
    coordinator::{Enrolment, Namer, Round, Uploader},
    fleet::{Fact, FactId, Kind, Origin, Party, Roster},
};
use std::collections::{BTreeMap, BTreeSet};

pub struct View {
    pub namer: Namer,
    pub appointment: FactId,
    pub origin: Origin,
    pub host: Party,
    /// `None` until the founder has confirmed who used the first ticket.
    pub address: Option<Address>,
    /// The host that a move begins at.
    pub last_host: Option<Party>,
    /// The entries whose tickets may have been used, even if they have since been withdrawn.
    pub doubtful: BTreeSet<FactId>,
    /// See [`Roster::earlier_holders`].
    pub earlier_holders: BTreeMap<FactId, String>,
    /// See [`Roster::awaited_name`].
    pub awaited_names: BTreeMap<FactId, String>,
    /// The names of the administrators whose word a census waits for.
    pub awaited_admins: Vec<String>,
    pub admin_names: Vec<String>,
    pub restrictions: u64,
    pub version: u64,
    /// A version that has every change of a person's key, and every order.
    pub needed_version: u64,
    /// How many of those there are. Removing any is a restriction.
    urgent: usize,
    /// Those that have been removed too.
    pub workers: BTreeMap<FactId, Party>,
    /// Each that has joined, and whether it is still in the fleet.
    pub joined: BTreeMap<Address, bool>,
    pub admins: BTreeSet<Address>,
    pub freed: BTreeSet<(Address, KeyName)>,
    pub waived: BTreeSet<(Round, FactId)>,
    /// Shared coordinators that have ended. They ran no job, and have nothing left to hand over.
    pub retired: BTreeSet<FactId>,
}

impl View {
    /// `None` if the roster names no coordinator.
    pub fn of(fleet: Address, roster: &Roster) -> Option<Self> {
        let (id, appointment) = roster.appointment()?;
        let host_of = |id| match roster.get(id)? {
            Fact::Coordinator(appointment) => roster.party(appointment.host).cloned(),
            _ => None,
        };
        let retired = roster.shared_coordinators().filter(|(party, _)| !party.is_live());
        let mut view = Self {
            namer: Namer::of(fleet, roster)?,
            appointment: id,
            origin: appointment.origin,
            host: host_of(id)?,
            address: roster.coordinators_address(),
            last_host: if let Origin::Move(id) = appointment.origin { host_of(id) } else { None },
            doubtful: roster.awaited().collect(),
            earlier_holders: roster.earlier_holders().collect(),
            awaited_names: roster
                .parties(Kind::Worker)
                .map(|(id, it)| (id, roster.awaited_name(it)))
                .collect(),
            awaited_admins: roster.awaited_admins(),
            admin_names: roster.admin_names(),
            restrictions: roster.restrictions(),
            version: roster.version(),
            needed_version: roster.version(),
            urgent: 0,
            workers: roster.parties(Kind::Worker).map(|(id, it)| (id, it.clone())).collect(),
            joined: BTreeMap::new(),
            admins: roster.admins().filter(|it| !it.removed).map(|it| it.address).collect(),
            freed: BTreeSet::new(),
            waived: BTreeSet::new(),
            retired: retired.map(|(_, pool)| pool.party).collect(),
        };
        for worker in view.workers.values() {
            if let Some(address) = worker.address() {
                *view.joined.entry(address).or_default() |= worker.is_live();
            }
        }
        for (_, fact) in roster.facts() {
            match fact {
                Fact::Freed(worker, names) => {
                    view.freed.extend(names.iter().map(|&it| (*worker, it)))
                }
                Fact::Coordinator(appointment) => _ = view.doubtful.insert(appointment.host),
                Fact::Waived(round, worker) => _ = view.waived.insert((*round, *worker)),
                Fact::Party(it) => view.urgent += it.addresses().len().saturating_sub(1),
                Fact::Order(_) => view.urgent += 1,
                _ => {}
            }
        }
        Some(view)
    }

    /// Other entries, such as a crowd's joining, must not hold up reagents.
    pub fn after(mut self, last: Option<&Self>) -> Self {
        if let Some(last) =
            last.filter(|it| it.urgent == self.urgent && it.restrictions == self.restrictions)
        {
            self.needed_version = self.version.min(last.needed_version);
        }
        self
    }

    pub fn tickets_of(&self, worker: Address) -> impl Iterator<Item = Uploader> {
        let own = self.workers.iter().filter(move |(_, it)| it.address() == Some(worker));
        own.map(move |(&ticket, _)| Uploader { ticket, worker })
    }

    pub fn enrolments(&self) -> impl Iterator<Item = Enrolment> {
        self.workers
            .iter()
            .map(|(&ticket, it)| Enrolment { ticket, is_used: it.address().is_some() })
    }
}
