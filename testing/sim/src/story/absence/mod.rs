//! Runs in which the worker stays away through one chore after another, so that only its mirrors can
//! keep what it is owed.
//!
//! The host acts on each all-clear, which must come without the worker. In the end the worker wakes,
//! or starts from its own disk, an old one or an empty one, and must go on in the same epoch.

mod estate;
mod host;
mod mishaps;
#[cfg(test)]
mod scripted;

use super::{DAY, Story, TASKS, questions::require};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{Letter, Site, Sizes, Stop, Who, World},
};
use estate::Estate;
use sealrun_protocol::{Address, handover::SetId};
use sealrun_storage::fake::FakeDisk;
use std::{collections::BTreeSet, time::Duration};

const WORKER: Who = Who::Copy(0);
const SECOND: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Mirrors that have failed for long try again every two minutes.
const PATIENCE: Duration = Duration::from_secs(180);

type Told<T = ()> = Result<T, Violation>;

struct Absence {
    story: Story,
    estate: Estate,
    /// The nodes that the host has switched off and forgotten.
    retired: BTreeSet<usize>,
    /// The node of the last chore, and when that was done.
    last_chore: (usize, Duration),
    snapshots: Vec<(Address, FakeDisk)>,
    /// All that any mirror has been seen to take for decided.
    sets: BTreeSet<SetId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Return {
    OwnDisk,
    OldDisk,
    EmptyDisk,
    /// Its machine was only suspended, so it still takes itself for the leader of the old set.
    Wakes,
    /// The same, after the owner has recovered it on another machine.
    WakesBesideItsHeir,
}

pub fn tell(mut dice: Dice) -> Told<Report> {
    let nodes = dice.pick(&[3, 3, 3, 4, 5]);
    let mut it = Absence::new(World::new(dice, nodes, format!("slots = 2\n{TASKS}")))?;
    it.world().report.count("run: with handovers while the worker is away");
    for _ in 0..1 + it.dice().below(2) {
        use Return::*;
        let how = it.dice().pick(&[OwnDisk, OldDisk, EmptyDisk, Wakes, WakesBesideItsHeir]);
        it.await_all_clear()?;
        it.build_an_estate()?;
        it.go_away(how);
        it.leave_jobs()?;
        for _ in 0..it.dice().pick(&[1, 3, 3, 6]) {
            it.await_all_clear()?;
            it.check_estate()?;
            it.do_a_chore()?;
            it.disturb()?;
        }
        it.come_back(how)?;
    }
    it.story.audit()?;
    Ok(it.story.world.report)
}

impl Absence {
    fn new(mut world: World) -> Told<Self> {
        world.mail.hold(|_| false);
        world.set_output_sizes(Sizes { percent: 50, pieces: vec![0, 1, 3] });
        let (estate, retired, last_chore, snapshots, sets) = Default::default();
        let story = Story::new(world, false);
        let mut it = Self { story, estate, retired, last_chore, snapshots, sets };
        it.story.calm()?;
        it.await_all_clear().map(|()| it)
    }

    fn world(&mut self) -> &mut World {
        &mut self.story.world
    }

    fn dice(&mut self) -> &mut Dice {
        &mut self.story.world.dice
    }

    fn go_away(&mut self, how: Return) {
        tracing::debug!("the worker goes away, and will return so: {how:?}");
        let world = self.world();
        match how {
            Return::Wakes | Return::WakesBesideItsHeir => {
                world[WORKER].paused_until = world.now + 30 * DAY;
                world.hang_up(WORKER);
            }
            _ => world.switch_off(WORKER),
        }
        self.mend_nodes();
    }

    fn come_back(&mut self, how: Return) -> Told {
        // Its own disk is no second loss, so it may meet a handover halfway.
        if !matches!(how, Return::OwnDisk | Return::Wakes) || self.dice().percent(30) {
            self.await_all_clear()?;
            self.check_estate()?;
            if self.dice().percent(50) {
                self.do_a_harmless_chore();
                self.stall_a_round()?;
            }
        }
        tracing::debug!("the worker returns");
        let Story { world, worker_backups, .. } = &mut self.story;
        match how {
            Return::OwnDisk | Return::Wakes => {}
            Return::OldDisk => {
                let backup = world.dice.any(&*worker_backups).map(Site::copy);
                world.install(0, backup.expect("every calm makes one"));
            }
            Return::EmptyDisk => world.install(0, Site::empty()),
            Return::WakesBesideItsHeir => {
                world.install(1, Site::empty());
                let time = world.dice.millis(100, 8000);
                world.run_for(time)?;
            }
        }
        world.resume(WORKER);
        world.switch_on(WORKER);
        let time = world.dice.millis(20, 4000);
        world.run_for(time)?;
        if world.dice.percent(20) {
            world.stop(WORKER, Stop::PowerLoss);
        }
        self.mend_nodes();
        self.settle_estate()
    }

    /// `pending` says what is still not so.
    fn wait(&mut self, mut pending: impl FnMut(&mut Self) -> Option<String>) -> Told {
        let give_up_at = self.world().now + PATIENCE;
        while let Some(what) = pending(self) {
            require(self.world().now < give_up_at, Promise::Progress, what)?;
            self.run_for(LOOK_EVERY)?;
        }
        Ok(())
    }

    fn run_for(&mut self, time: Duration) -> Told {
        let world = &mut self.story.world;
        world.run_for(time)?;
        let known = (0..world.nodes.len()).filter_map(|node| Some(world.tenure(node)?.set));
        for id in Vec::from_iter(known.chain(world.mail.held.iter().filter_map(Letter::set))) {
            let is_rival = |it: &SetId| *it != id && SetId { tag: id.tag, ..*it } == id;
            require(!self.sets.iter().any(is_rival), Promise::P6, "a set has two successors")?;
            if self.sets.insert(id) && id.number > 0 {
                world.report.count("state: mirrors handed a log over by themselves");
            }
        }
        Ok(())
    }

    fn nodes(&self) -> Vec<usize> {
        (0..self.story.world.nodes.len()).filter(|node| !self.retired.contains(node)).collect()
    }

    /// Those of the newest set that are still there.
    fn members(&self) -> Vec<usize> {
        let world = &self.story.world;
        let all = world.newest_chain().into_iter().flat_map(|chain| chain.newest().addresses());
        all.filter_map(|it| world.node_of(it)).filter(|it| !self.retired.contains(it)).collect()
    }
}
