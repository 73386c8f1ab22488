//! A run in which the worker is in a fleet, and the nodes are away or get new disks one at a time.
//! What was revoked must stay so: in every roster that is read, on the worker, and among the tokens.

mod backups;
mod expiry;
mod host;
pub mod keys;
mod people;
pub mod pools;
mod races;
#[cfg(test)]
mod scripted;

use super::{Story, TASKS, faults::Fault, grants::GUEST};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{Confirmed, LAPTOPS, Laptop, Stop, Who, World},
};
use sealrun_protocol::{
    Identity,
    fleet::{Edit, EditError, Grant, Succession, Terms, Ticket},
    job::Verdict,
    message::ClientMessage,
};
use std::{sync::Arc, time::Duration};

pub const ONE_SEED_IN: u64 = 10;

/// The laptops: two administrators', one that all other people share, and one that has never read
/// the roster before, as a worker that has been off would not have.
const ADA: usize = 0;
const BOB: usize = 1;
const SHARED: usize = 2;
const READER: usize = 3;

/// May run only `quick`.
const GROUP: &str = "students";
const WORKER: &str = "seq";
const FOR_GOOD: Duration = Duration::from_secs(1 << 30);

struct FleetStory {
    story: Story,
    host: host::Host,
    people: people::People,
}

pub fn tell(dice: Dice) -> Result<Report, Violation> {
    let mut fleet = FleetStory::begin(dice, "run: a fleet")?;
    fleet.check_guest()?;
    if fleet.story.world.dice.percent(10) {
        return fleet.remove_an_administrator().map(|()| fleet.story.world.report);
    }
    if fleet.story.world.dice.percent(25) {
        return fleet.expire_a_grant().map(|()| fleet.story.world.report);
    }
    if fleet.story.world.nodes.len() == 3 && fleet.story.world.dice.percent(20) {
        fleet.revoke_before_a_new_disk()?;
    }
    for _ in 0..2 {
        if fleet.story.world.dice.percent(25) {
            fleet.steal_a_laptop()?;
        }
        if fleet.story.world.dice.percent(15) {
            fleet.race_for_a_ticket()?;
        }
        if fleet.story.world.dice.percent(15) {
            fleet.race_with_a_removal()?;
        }
        if fleet.story.world.dice.percent(15) {
            fleet.withhold_a_revocation()?;
        }
        fleet.storm()?;
        fleet.calm()?;
    }
    Ok(fleet.story.world.report)
}

impl FleetStory {
    fn begin(dice: Dice, name: &'static str) -> Result<Self, Violation> {
        let mut fleet = Self::with_laptops(dice, name)?;
        fleet.set_up().map(|()| fleet)
    }

    fn with_laptops(mut dice: Dice, name: &'static str) -> Result<Self, Violation> {
        let nodes = dice.pick(&[3, 3, 3, 4, 5]);
        let story = Story::new(World::new(dice, nodes, TASKS.into()), false);
        let mut fleet = Self { story, host: Default::default(), people: Default::default() };
        fleet.story.world.report.count(name);
        fleet.story.calm()?;
        let world = &mut fleet.story.world;
        for laptop in 0..LAPTOPS {
            world.fleet.laptops.push(Laptop::new(Identity::generate(&mut world.dice.rng())));
            world.boot_later(Who::Laptop(laptop), 5);
        }
        Ok(fleet)
    }

    fn set_up(&mut self) -> Result<(), Violation> {
        let world = &mut self.story.world;
        world.found_fleet(ADA, "ada");
        world.run_for(Duration::from_millis(10))?;
        self.edit(ADA, |edit| {
            edit.allow(Grant { tasks: vec!["quick".into()], ..Grant::of_all(GROUP) })?;
            let mut done = Confirmed::default();
            done.tickets.insert(WORKER.into(), edit.enrol(WORKER, FOR_GOOD.as_millis() as u64)?);
            for name in ["bob", "guest", "reader"] {
                done.tickets.insert(name.into(), edit.invite(name, &terms())?);
            }
            Ok(done)
        })?;
        let world = &self.story.world;
        let (worker, guest) = (world.worker.clone(), world.clients[GUEST].user.clone());
        let bob = world.fleet.laptops[BOB].identity.clone();
        self.join(SHARED, WORKER, worker)?;
        let membership = self.ticket(WORKER).membership;
        self.story.world.add_setting(0, &format!("fleet = '{membership}'"));
        self.story.world.run_for(Duration::from_secs(2))?;
        self.join(SHARED, "guest", guest)?;
        self.join(BOB, "bob", bob)?;
        self.join(READER, "reader", self.story.world.fleet.laptops[READER].identity.clone())?;
        self.edit(ADA, |edit| edit.appoint("bob").map(|()| Confirmed::default()))
    }

    fn storm(&mut self) -> Result<(), Violation> {
        use Fault::*;
        let faults = [StopAny, Pause, Partition, CutMirror, HangUp, SlowDisk, FailSync, FailWrite];
        let weather = self.story.choose_weather();
        tracing::debug!("a storm in {weather:?}");
        let world = &mut self.story.world;
        (world.weather, world.epoch_may_change) = (weather, true);
        let fault_percent = world.dice.pick(&[0, 10, 30]);
        if world.dice.percent(70) {
            self.turn_off(Who::Copy(0));
        }
        for _ in 0..20 + self.story.world.dice.below(30) {
            let dice = &mut self.story.world.dice;
            let (fault, gap) = (dice.pick(&faults), dice.millis(20, 2500));
            match (dice.percent(fault_percent), dice.below(10)) {
                (true, _) => self.story.cause(fault),
                (_, 0..=2) => self.tend_nodes(),
                (_, 3) => self.edit_rules(),
                (_, 4..=7) => self.let_somebody_act(),
                _ => self.read_afresh(),
            }
            self.story.world.run_for(gap)?;
            self.watch_nodes();
        }
        Ok(())
    }

    fn calm(&mut self) -> Result<(), Violation> {
        self.story.end_faults();
        // A short pause of a machine that was off has left its start waiting for good.
        let world = &mut self.story.world;
        world.everyone().into_iter().for_each(|who| world.boot_later(who, 100));
        self.wait_for_laptops()?;
        self.wait_until("no node says that the next disk can go", Self::are_nodes_level)?;
        self.check_tokens()?;
        self.read_afresh();
        self.wait_for_laptops()?;
        // A worker reads the roster as it starts, and nobody has told this one of any edit.
        self.story.world.stop(Who::Copy(0), Stop::Kill);
        // The host did not wait for the worker between disks, so both of a result's holders may be gone.
        if std::mem::take(&mut self.host.replaced).len() > 1 {
            self.story.wait_for(Story::lacks_copies)?;
        }
        self.story.calm()?;
        // The coordinator has read the mirrors since, so these count as any other.
        let fleet = &mut self.story.world.fleet;
        fleet.confirmed.add(std::mem::take(&mut fleet.left));
        self.read_afresh();
        self.wait_for_laptops()?;
        self.check_guest()
    }

    /// The guest's job runs, unless somebody has set out to revoke them.
    fn check_guest(&mut self) -> Result<(), Violation> {
        let guest = self.ticket("guest").membership.party;
        let is_revoked = self.story.world.fleet.confirmed.ended.contains(&guest);
        for _ in 0..4 {
            self.story.world.query(GUEST, ClientMessage::Tasks);
            self.story.wait_for(Story::open_queries)?;
            let draft = self.story.draft("quick");
            let job = self.story.world.submit(GUEST, vec![draft]).pop();
            if self.people.is_guest_in_doubt {
                self.story.world.run_for(Duration::from_secs(2))?;
            } else {
                self.story.wait_for(Story::open_work)?;
            }
            let world = &mut self.story.world;
            // A revoked person gets no answer, so no later calm may wait for one.
            world.clients[GUEST].requests.clear();
            let entry = job.and_then(|job| world.clients[GUEST].book()?.job(job));
            let has_run = entry.is_some_and(|it| matches!(it.verdict(), Some(Verdict::Ended(_))));
            if has_run && is_revoked {
                world.checker.fail(Promise::Access, "a revoked person's new job ran".into());
            } else if is_revoked {
                world.report.count("fleet: the worker turned a revoked person away");
            }
            if has_run || self.people.is_guest_in_doubt {
                return world.checker.verdict();
            }
        }
        Err(Violation { promise: Promise::Progress, what: "the fleet's guest runs no job".into() })
    }

    fn read_afresh(&mut self) {
        let (ticket, world) = (self.ticket("reader"), &mut self.story.world);
        world.paste(READER, &ticket, world.fleet.laptops[READER].identity.clone());
        self.story.world.read_roster(READER);
    }

    fn edit(
        &mut self,
        laptop: usize,
        change: impl Fn(&mut Edit) -> Result<Confirmed, EditError> + 'static,
    ) -> Result<(), Violation> {
        self.story.world.edit_roster(laptop, change);
        self.wait_for_laptops()
    }

    fn join(&mut self, laptop: usize, name: &str, to: Arc<Identity>) -> Result<(), Violation> {
        let ticket = self.ticket(name);
        let succession = Succession::new(&Identity::from_seed(ticket.seed), &to);
        self.story.world.hand_over(laptop, &ticket, succession, to);
        self.wait_for_laptops()
    }

    fn ticket(&self, name: &str) -> Ticket {
        self.story.world.fleet.confirmed.tickets[name].clone()
    }

    /// Until the next calm, unless another fault restarts it.
    fn turn_off(&mut self, who: Who) {
        let world = &mut self.story.world;
        let how = world.dice.pick(&[Stop::Kill, Stop::PowerLoss]);
        world.stop(who, how);
        world[who].paused_until = world.now + FOR_GOOD;
    }

    fn wait_for_laptops(&mut self) -> Result<(), Violation> {
        self.wait_until("a laptop's command never ends", |fleet| {
            let world = &fleet.story.world;
            (0..LAPTOPS)
                .all(|it| world.is_awake(Who::Laptop(it)) && !world.fleet.laptops[it].is_busy())
        })
    }

    fn wait_until(&mut self, or: &str, is_done: fn(&mut Self) -> bool) -> Result<(), Violation> {
        let give_up_at = self.story.world.now + Duration::from_secs(180);
        while !is_done(self) {
            if self.story.world.now > give_up_at {
                return Err(Violation { promise: Promise::Progress, what: or.into() });
            }
            self.story.world.run_for(Duration::from_millis(100))?;
        }
        Ok(())
    }
}

fn terms() -> Terms {
    Terms { groups: vec![GROUP.into()], ttl_ms: FOR_GOOD.as_millis() as u64, ..Terms::default() }
}
