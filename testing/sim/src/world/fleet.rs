//! The laptops of a fleet's people, each with the production replica, and what they were told.

use super::{Who, World};
use crate::Promise;
use sealrun_protocol::{
    Address, Envelope, Identity, Now, Secret,
    fleet::{
        Access, Edit, EditError, FactId, Membership, Outcome, Refusal, Replica, Roster, Saved,
        Succession, Ticket,
    },
    route::LinkEvent,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::Arc,
};

pub const LAPTOPS: usize = 4;
/// The task that people who were invited with limits must never get.
const FORBIDDEN_TASK: &str = "reagent";

type Change = Box<dyn Fn(&mut Edit) -> Result<Confirmed, EditError>>;

#[derive(Default)]
pub struct Fleet {
    pub laptops: Vec<Laptop>,
    pub confirmed: Confirmed,
    /// The revocations that were left for the coordinator.
    pub left: Confirmed,
    /// The relay loses the mirrors' answers about the roster to every worker, and the keys by
    /// which a laptop would call one.
    pub is_withheld: bool,
    /// The relay has answered from its past, so a reader may miss what was confirmed.
    pub is_lied_to: bool,
}

/// What commands have reported as done.
#[derive(Clone, Default)]
pub struct Confirmed {
    pub tickets: BTreeMap<String, Ticket>,
    pub ended: BTreeSet<FactId>,
    pub removed_admins: BTreeSet<Address>,
    /// An entry, and a key that took its place.
    pub successors: BTreeSet<(FactId, Address)>,
    /// People who may not run [`FORBIDDEN_TASK`].
    pub limited: BTreeSet<String>,
}

pub struct Laptop {
    pub identity: Arc<Identity>,
    replica: Option<Replica>,
    /// It goes with the process, and is then neither done nor undone.
    errand: Option<Errand>,
    pub saved: Option<(Membership, Saved, Option<Secret>)>,
}

enum Errand {
    /// Must show what had been confirmed when it began.
    Read(Confirmed, Option<Change>),
    /// What it would confirm, and the change to make again if another comes first.
    Publish(Confirmed, Option<Change>),
    /// The edit that the coordinator waits for, and the change that follows it.
    Owed(Change),
    /// The read that comes first.
    Join(Box<Succession>),
    HandOver(Address),
}

impl Fleet {
    pub(super) fn withholds(&self, who: Who, event: &LinkEvent) -> bool {
        self.is_withheld
            && match (who, event) {
                (Who::Copy(_), LinkEvent::Delivery(it)) => {
                    matches!(Envelope::decode(&it.head), Ok(Envelope::FleetAnswer(_)))
                }
                (Who::Laptop(_), LinkEvent::Keys(_)) => true,
                _ => false,
            }
    }
}

impl Laptop {
    pub fn new(identity: Identity) -> Self {
        Self { identity: identity.into(), replica: None, errand: None, saved: None }
    }

    pub fn roster(&self) -> &Roster {
        &self.saved.as_ref().expect("it is in a fleet").1.roster
    }

    pub fn replica(&self) -> Option<&Replica> {
        self.replica.as_ref()
    }

    pub fn is_busy(&self) -> bool {
        self.errand.is_some()
    }

    pub(super) fn stop(&mut self) {
        (self.replica, self.errand) = (None, None);
    }
}

impl Confirmed {
    pub fn add(&mut self, other: Self) {
        self.tickets.extend(other.tickets);
        self.ended.extend(other.ended);
        self.removed_admins.extend(other.removed_admins);
        self.successors.extend(other.successors);
        self.limited.extend(other.limited);
    }

    fn missing_from(&self, roster: &Roster) -> Option<String> {
        let live = |id: FactId| roster.party(id).filter(|party| party.is_live());
        if let Some(party) = self.ended.iter().find_map(|&id| live(id)) {
            let what = if party.address().is_some() { "identity" } else { "ticket" };
            return Some(format!("{}'s {what} is valid again after its end", party.name));
        }
        if self.removed_admins.iter().any(|&admin| roster.is_admin(admin)) {
            return Some("a removed administrator is in office again".into());
        }
        for (name, ticket) in &self.tickets {
            if roster.party(ticket.membership.party).is_none() {
                return Some(format!("the roster has lost {name}'s ticket"));
            }
        }
        for &(id, key) in &self.successors {
            if let Some(party) = live(id).filter(|party| !party.keys.contains(&key)) {
                return Some(format!("{}'s former key holds their place again", party.name));
            }
        }
        let access = Access::of(roster);
        let has_more = |name: &&String| {
            let tasks = access.tasks(name, "any");
            tasks.is_some_and(|it| it.is_empty() || it.iter().any(|task| task == FORBIDDEN_TASK))
        };
        self.limited.iter().find(has_more).map(|name| format!("{name} has lost their limits"))
    }
}

/// Each of the commands does nothing if the laptop is off or busy.
impl World {
    /// Makes a fleet, which the laptop's next edit publishes.
    pub fn found_fleet(&mut self, laptop: usize, founder: &str) {
        let identity = self.fleet.laptops[laptop].identity.clone();
        let replica = Replica::found("core".into(), founder.into(), identity, self.dice.rng());
        let laptop = &mut self.fleet.laptops[laptop];
        laptop.saved = Some(save(&replica));
        laptop.replica = Some(replica);
    }

    /// The laptop forgets what it has read, and goes by this ticket for this identity.
    pub fn paste(&mut self, laptop: usize, ticket: &Ticket, identity: Arc<Identity>) {
        if self.is_idle(laptop) {
            self.fleet.laptops[laptop].identity = identity;
            self.fleet.laptops[laptop].saved =
                Some((ticket.membership.clone(), Saved::default(), None));
            self.boot_laptop(laptop);
        }
    }

    pub fn read_roster(&mut self, laptop: usize) {
        let errand = Errand::Read(self.owed_to_a_reader(), None);
        self.begin(laptop, errand, Replica::read);
    }

    /// Reads, changes and publishes, as `sealrun fleet` does. `change` returns what that confirms.
    pub fn edit_roster(
        &mut self,
        laptop: usize,
        change: impl Fn(&mut Edit) -> Result<Confirmed, EditError> + 'static,
    ) {
        let errand = Errand::Read(self.owed_to_a_reader(), Some(Box::new(change)));
        self.begin(laptop, errand, Replica::read);
    }

    /// Publishes without reading first, as a thief would, who does not want the news.
    pub fn edit_blindly(&mut self, laptop: usize, change: impl FnOnce(&mut Edit)) {
        self.begin(laptop, Errand::Publish(Confirmed::default(), None), |replica, now| {
            if let Some(mut edit) = replica.edit(now) {
                change(&mut edit);
                replica.publish(edit, now);
            }
        });
    }

    /// Uses a ticket, or changes a key.
    pub fn hand_over(
        &mut self,
        laptop: usize,
        ticket: &Ticket,
        succession: Succession,
        caller: Arc<Identity>,
    ) {
        self.paste(laptop, ticket, caller);
        self.begin(laptop, Errand::Join(succession.into()), Replica::read);
    }

    pub(super) fn boot_laptop(&mut self, laptop: usize) {
        let laptop = &mut self.fleet.laptops[laptop];
        laptop.replica = laptop.saved.clone().map(|(membership, saved, secret)| {
            Replica::new(membership, laptop.identity.clone(), saved, self.dice.rng())
                .with_secret(secret)
        });
    }

    pub(super) fn step_laptop(&mut self, laptop: usize, act: impl FnOnce(&mut Replica, Now)) {
        let (who, now) = (Who::Laptop(laptop), self.clock(Who::Laptop(laptop)));
        let Laptop { replica: Some(replica), errand, .. } = &mut self.fleet.laptops[laptop] else {
            return;
        };
        act(replica, now);
        let (commands, timeout) =
            (iter::from_fn(|| replica.poll_command()).collect(), replica.poll_timeout());
        let done = errand.take_if(|_| !replica.is_busy());
        self.send_all(who, commands);
        self.wake_at(who, timeout);
        done.into_iter().for_each(|errand| self.finish(laptop, errand, now));
    }

    /// A relay that alters messages can withhold a roster. It must be whole once that stops.
    fn owed_to_a_reader(&self) -> Confirmed {
        if self.weather.alter == 0 && !self.fleet.is_lied_to {
            self.fleet.confirmed.clone()
        } else {
            Confirmed::default()
        }
    }

    fn is_idle(&self, laptop: usize) -> bool {
        self.is_awake(Who::Laptop(laptop)) && !self.fleet.laptops[laptop].is_busy()
    }

    fn begin(&mut self, laptop: usize, errand: Errand, act: impl FnOnce(&mut Replica, Now)) {
        if self.is_idle(laptop) && self.fleet.laptops[laptop].replica.is_some() {
            let is_edit = matches!(errand, Errand::Publish(..) | Errand::Owed(_));
            self.fleet.laptops[laptop].errand = Some(errand);
            let length = |it: &Laptop| it.replica().map(|it| it.entries().len());
            let before = length(&self.fleet.laptops[laptop]);
            self.step_laptop(laptop, act);
            // As in `Fleet::publish`, an entry that it has ordered itself is saved before it arrives anywhere.
            let laptop = &mut self.fleet.laptops[laptop];
            if is_edit && length(laptop) > before {
                laptop.saved = laptop.replica().map(save);
            }
        }
    }

    fn finish(&mut self, laptop: usize, errand: Errand, now: Now) {
        let Laptop { identity, replica, saved, .. } = &mut self.fleet.laptops[laptop];
        let replica = replica.as_mut().expect("it has just run");
        *saved = Some(save(replica));
        match errand {
            // One who has been removed can read no later roster.
            Errand::Read(before, _) if before.removed_admins.contains(&identity.address()) => {}
            Errand::Read(before, change) => {
                self.report.count("fleet: a roster was read");
                if let Some(what) =
                    before.missing_from(replica.roster()).filter(|_| replica.is_current())
                {
                    self.checker.fail(Promise::Access, what);
                }
                match (change, replica.owed_edit(now)) {
                    (Some(change), Some(edit)) => {
                        self.begin(laptop, Errand::Owed(change), |it, now| it.publish(edit, now))
                    }
                    (Some(change), None) => self.publish(laptop, change, now),
                    (None, _) => {}
                }
            }
            Errand::Owed(change) => self.publish(laptop, change, now),
            Errand::Publish(effect, change) => match (replica.outcome(), change) {
                (Outcome::Ordered, _) => {
                    tracing::debug!(
                        "its edit is confirmed: version {}",
                        replica.roster().version()
                    );
                    self.report.count("fleet: an edit was confirmed");
                    self.fleet.confirmed.add(effect);
                }
                (Outcome::Left, _) => {
                    tracing::debug!("its edit is left");
                    self.report.count("fleet: an edit was left");
                    if effect.tickets.is_empty() {
                        self.fleet.left.add(effect);
                    }
                }
                (Outcome::Refused(Refusal::Stale), Some(change)) => {
                    self.publish(laptop, change, now)
                }
                (Outcome::Refused(why), _) => tracing::debug!("its edit is refused: {why}"),
            },
            Errand::Join(succession) => {
                let errand = Errand::HandOver(succession.to());
                self.begin(laptop, errand, |replica, now| replica.hand_over(*succession, now));
            }
            Errand::HandOver(to) => {
                tracing::debug!("the succession to {to:?}: {:?}", replica.outcome());
                if replica.outcome() == Outcome::Ordered {
                    self.report.count("fleet: a succession was confirmed");
                    self.fleet.confirmed.successors.insert((replica.membership().party, to));
                }
            }
        }
    }

    fn publish(&mut self, laptop: usize, change: Change, now: Now) {
        if let Some(mut edit) =
            self.fleet.laptops[laptop].replica.as_mut().and_then(|it| it.edit(now))
            && let Ok(effect) = change(&mut edit)
        {
            self.begin(laptop, Errand::Publish(effect, Some(change)), |it, now| {
                it.publish(edit, now)
            });
        }
    }
}

fn save(replica: &Replica) -> (Membership, Saved, Option<Secret>) {
    (replica.membership().clone(), replica.save(), replica.secret())
}
