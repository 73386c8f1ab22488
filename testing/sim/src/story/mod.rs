//! One run: rounds of a storm, a calm in which all work must finish, and often a leap of days.

mod absence;
mod access;
mod cache;
mod calm;
mod chores;
mod copies;
mod faults;
mod files;
mod fleet;
mod folders;
mod grants;
mod hoard;
mod hosts;
mod identities;
mod left;
mod listings;
mod losses;
mod needs;
mod pipelines;
mod questions;
mod quota;
mod relay;
mod replacements;
#[cfg(test)]
mod scripted;
mod sets;
mod sheets;
mod silence;
mod users;

use crate::{
    Report, Violation,
    dice::Dice,
    world::{Site, Sizes, World},
};
use sealrun_storage::fake::FakeDisk;
use std::{ops::Range, time::Duration};

const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
const TASKS: &str = r#"
relays = ["ws://127.0.0.1:1"]
tasks.quick = { command = ["/quick", "{n}"], params.n = { type = "int" } }
tasks.slow = { command = ["/slow", "{n}"], params.n = { type = "int" } }
tasks.single = { command = ["/single", "{n}"], params.n = { type = "int" }, slots = 1 }
tasks.guarded = { command = ["/guarded", "{n}"], params.n = { type = "int" }, slots = 1, pause_on_interrupt = "task" }
tasks.reagent = { command = ["/reagent", "{n}"], params.n = { type = "int" }, require_key = true }
"#;

struct Story {
    /// It is too large to be copied about on a test's stack.
    world: Box<World>,
    /// The host is hostile and the worker's disk is safe. Otherwise any one disk may be lost.
    hostile: bool,
    /// The worker had fewer than three mirrors at the last calm, or a drain may have left it so.
    may_have_few_members: bool,
    worker_is_damaged: bool,
    /// Until its large results have been copied again.
    has_lost_a_disk: bool,
    /// Whether the lab has ever named mirrors of its own, and on which nodes they are now.
    names_mirrors: bool,
    own_nodes: Range<usize>,
    worker_backups: Vec<Site>,
    /// Each with its node, and the address of the mirror that is on it.
    mirror_backups: Vec<(usize, sealrun_protocol::Address, FakeDisk)>,
    /// Numbers requests, so that no two are alike by chance.
    drafts: u64,
}

pub fn tell(seed: u64) -> Result<Report, Violation> {
    let mut dice = Dice::new(seed);
    if seed % fleet::ONE_SEED_IN == fleet::ONE_SEED_IN - 1 {
        return fleet::tell(dice);
    }
    if seed % 10 == 8 {
        return quota::tell(dice);
    } else if seed % 20 == 1 {
        return left::tell(dice);
    } else if seed % 20 == 7 {
        return hoard::tell(dice);
    } else if seed % 20 == 15 {
        return fleet::keys::tell(dice);
    } else if seed % 60 == 54 {
        return fleet::pools::tell_with_trees(dice);
    } else if seed % 20 == 14 {
        return fleet::pools::tell(dice);
    } else if seed % 20 == 11 {
        return pipelines::tell(dice);
    } else if seed % 20 == 13 {
        return relay::tell(dice);
    } else if seed % 40 == 37 {
        return files::tell(dice);
    } else if seed % 40 == 3 {
        return sheets::tell(dice);
    } else if seed % 40 == 36 {
        return sets::tell(dice);
    } else if seed % 40 == 23 {
        return identities::tell(dice);
    } else if seed % 40 == 17 {
        return chores::tell(dice);
    } else if seed % 80 == 22 {
        return needs::tell(dice);
    } else if seed % 80 == 62 {
        return fleet::pools::tell_with_needs(dice);
    } else if seed % 40 == 5 {
        return cache::tell(dice);
    } else if seed % 40 == 32 {
        return hosts::tell(dice);
    } else if seed % 40 == 25 {
        return absence::tell(dice);
    }
    let (nodes, hostile) = (dice.pick(&[1, 1, 2, 3, 3, 3, 3, 4]), dice.percent(25));
    let settings = format!("slots = {}\n{TASKS}", dice.pick(&[1, 2, 4]));
    let rounds = 2 + dice.below(2);
    let mut world = World::new(dice, nodes, settings);
    tracing::debug!("{nodes} nodes, hostile: {hostile}");
    world.epoch_may_change = hostile;
    world.report.count(if hostile { "run: hostile mirrors" } else { "run: honest mirrors" });
    if world.dice.percent(8) {
        world.set_output_sizes(Sizes::large());
    } else if seed % 20 == 6 {
        world.report.count("run: with instruments");
        world.set_output_sizes(Sizes { percent: 20, pieces: vec![1, 161, 225, 321] });
        world.instrument_time = world.dice.millis(1000, 4000);
        world.in_place_percent = 10;
    }
    let mut story = Story::new(world, hostile);

    // Nothing is promised of a disk's loss until the worker has been set up.
    if story.world.dice.percent(30) {
        story.storm(false)?;
    }
    story.calm()?;
    for _ in 0..rounds {
        if story.world.dice.percent(8) {
            story.choose_own_mirrors();
        }
        if hostile && story.world.dice.percent(30) {
            story.rewind_mirrors()?;
        }
        if !hostile && !story.names_mirrors && nodes > 1 && story.world.dice.percent(6) {
            story.move_and_roll_back()?;
        }
        if !hostile && story.world.dice.percent(15) {
            story.move_or_restore_folder()?;
        }
        story.storm(true)?;
        story.calm()?;
        story.tempt_mirrors()?;
        if !story.may_have_few_members && story.world.dice.percent(15) {
            story.work_with_a_node_down()?;
        }
        if story.world.dice.percent(50) {
            story.pass_days()?;
        }
    }
    story.calm()?;
    story.audit()?;
    if story.world.dice.percent(50) {
        story.check_listings()?;
    }
    if !hostile && !story.may_have_few_members && story.world.dice.percent(30) {
        story.hide_the_latest_log()?;
    } else if !hostile && story.world.dice.percent(15) {
        story.tend_the_guests_grant()?;
    } else if !hostile && !story.may_have_few_members {
        story.take_away()?;
    }
    story.world.report.counts.insert("run: virtual hours", story.world.now.as_secs() / 3600);
    Ok(story.world.report)
}

impl Story {
    fn new(world: World, hostile: bool) -> Self {
        Self {
            world: Box::new(world),
            hostile,
            may_have_few_members: true,
            worker_is_damaged: false,
            has_lost_a_disk: false,
            names_mirrors: false,
            own_nodes: 0..0,
            worker_backups: Vec::new(),
            mirror_backups: Vec::new(),
            drafts: 0,
        }
    }

    fn storm(&mut self, may_lose_disks: bool) -> Result<(), Violation> {
        let (faults, weather) = (self.choose_faults(), self.choose_weather());
        let dice = &mut self.world.dice;
        let (steps, longest_gap_ms) = (15 + dice.below(50), dice.pick(&[50, 300, 1000]));
        let loss_at = dice.below(steps);
        tracing::debug!("a storm of {faults:?} in {weather:?}");
        self.world.weather = weather;
        if !self.world.instrument_time.is_zero() {
            self.world.squeeze_percent = self.world.dice.pick(&[0, 5, 20]);
        }
        let mut loss = None;
        for step in 0..steps {
            if may_lose_disks && self.hostile && self.world.dice.percent(15) {
                self.betray();
            } else if may_lose_disks && !self.hostile && step == loss_at {
                loss = self.lose_a_disk(None);
            } else if loss.is_some() && self.world.dice.percent(10) {
                loss = self.lose_a_disk(loss);
            } else if self.world.dice.percent(45) {
                let fault = self.world.dice.pick(&faults);
                self.cause(fault);
            } else if self.world.dice.percent(10) {
                self.back_up();
            } else {
                self.act();
            }
            let gap = self.world.dice.millis(1, longest_gap_ms);
            self.world.run_for(gap)?;
            self.watch_copies()?;
        }
        self.world.squeeze_percent = 0;
        Ok(())
    }

    /// The first hour lets the worker note that its last commits are a little old.
    fn pass_days(&mut self) -> Result<(), Violation> {
        self.world.leap(2 * HOUR);
        self.world.run_for(Duration::from_millis(300))?;
        let days = self.world.dice.pick(&[DAY, 7 * DAY - 3 * HOUR, 7 * DAY, 8 * DAY]);
        tracing::debug!("{} hours pass", days.as_secs() / 3600);
        self.world.leap(days);
        Ok(())
    }
}
