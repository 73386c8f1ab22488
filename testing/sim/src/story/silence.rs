//! Plots in which the only mirror that holds the latest log stays unreachable. As long as it
//! answers, it corrects an old worker, and so hides any flaw in how the other mirrors are counted.

use super::{HOUR, Story};
use crate::{
    Violation,
    world::{COPIES, Who},
};
use sealrun_storage::fake::FakeDisk;
use std::time::Duration;

impl Story {
    /// Needs three members, all level.
    pub(super) fn hide_the_latest_log(&mut self) -> Result<(), Violation> {
        self.has_lost_a_disk = true;
        let nodes = self.world.nodes.len();
        let first = self.world.dice.below(nodes);
        let [survivor, lagging, wiped] = [0, 1, 2].map(|step| (first + step) % nodes);
        if self.names_mirrors || self.world.dice.percent(50) {
            self.wake_an_outvoted_copy(survivor, lagging, wiped)?;
        } else {
            self.roll_back_during_a_refill(survivor)?;
        }
        self.calm()?;
        self.audit()
    }

    /// A clone takes over behind one mirror's back, and one of its voters is wiped. The first copy
    /// then wakes, and must not make a majority by filling the empty mirror.
    fn wake_an_outvoted_copy(
        &mut self,
        survivor: usize,
        lagging: usize,
        wiped: usize,
    ) -> Result<(), Violation> {
        tracing::debug!("a clone takes over without node {lagging}");
        self.world.report.count("loss: an outvoted copy wakes beside a wiped mirror");
        let (first, never) = (self.only_copy(), self.world.now + HOUR);
        let (clone, world) = ((first + 1) % COPIES, &mut self.world);
        let site = world.copies[first].as_ref().expect("it was just found").site.copy();
        world[Who::Copy(first)].paused_until = never;
        world.hang_up(Who::Copy(first));
        world.nodes[lagging].deaf_until = never;
        world.install(clone, site);
        self.work_for(10)?;

        tracing::debug!("the clone is gone, node {wiped} is wiped and node {survivor} is silent");
        let world = &mut self.world;
        world.remove_copy(clone);
        world.swap_mirror_disk(wiped, &FakeDisk::new());
        world.nodes[survivor].deaf_until = never;
        world.nodes[lagging].deaf_until = Duration::ZERO;
        world.resume(Who::Copy(first));
        self.work_for(45)
    }

    /// The log shrinks to one mirror and grows again. The worker is rolled back to when it had
    /// three, while the two that were retired hold only the start of their refill.
    fn roll_back_during_a_refill(&mut self, survivor: usize) -> Result<(), Violation> {
        self.world.report.count("loss: worker rolled back while retired mirrors refill");
        self.may_have_few_members = true;
        self.lengthen_log()?;
        self.back_up();
        self.drain_all_but(survivor);
        self.work_for(45)?;
        (0..self.world.nodes.len()).for_each(|node| self.world.set_draining(node, false));
        self.begin_to_fill(2)?;

        tracing::debug!("the worker is rolled back, and node {survivor} is silent");
        let backup = self.worker_backups.pop().expect("it was just made");
        self.world.install(self.only_copy(), backup);
        self.world.weather.lose = 0;
        self.world.nodes[survivor].deaf_until = self.world.now + HOUR;
        self.work_for(8)
    }
}
