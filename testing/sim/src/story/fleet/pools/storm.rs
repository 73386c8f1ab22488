//! Users' work among faults of the pool, of its members and of the relay.

use super::{PoolStory, Told};
use crate::{
    story::{DAY, HOUR},
    world::{COPIES, MEMBERS, SPARE, Site, Stop, Who},
};
use sealrun_client::{Reach, store::Target};
use sealrun_protocol::job::Request;
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    None,
    /// A node's disk is lost, or the pool's or a member's is lost, restored or cloned.
    OneDisk,
    /// The pool or a member is restored while all mirrors are lost.
    Gap,
    /// No disk is lost now, but that has happened.
    PastGap,
}

impl PoolStory {
    pub(super) fn storm(&mut self, harm: Harm) -> Told {
        let (faults, weather) = (self.story().choose_faults(), self.story().choose_weather());
        tracing::debug!("a storm of {faults:?} in {weather:?}, with {harm:?}");
        let world = self.world();
        (world.weather, world.epoch_may_change) = (weather, true);
        let (steps, longest_gap_ms) =
            (25 + world.dice.below(40), world.dice.pick(&[50, 300, 1000]));
        let loss_at = world.dice.below(steps);
        for step in 0..steps {
            let world = self.world();
            let (fault, gap) = (world.dice.pick(&faults), world.dice.millis(1, longest_gap_ms));
            match (harm, world.dice.below(20)) {
                (Harm::OneDisk, _) if step == loss_at => self.lose_a_disk(),
                (Harm::Gap, _) if step == loss_at => {
                    let copy = self.any_worker();
                    let backup = self.any_backup(copy);
                    self.open_a_gap(copy, backup);
                }
                (_, 0..5) => self.story().cause(fault),
                (_, 5..8) => self.trouble_a_member(),
                (_, 8) => self.back_up(),
                // A key that a gap has swallowed would pass for a new one.
                (Harm::Gap | Harm::PastGap, _) | (_, 9) => self.sweep(),
                _ => self.story().act(),
            }
            self.world().run_for(gap)?;
        }
        Ok(())
    }

    /// For longer than results are kept, while the others compact their journals.
    pub(super) fn leave_one_off_for_weeks(&mut self) -> Told {
        let copy = self.any_worker();
        self.story().end_faults();
        self.world().report.count("pool: one was off for weeks");
        self.world().switch_off(Who::Copy(copy));
        self.pass_weeks(3)
    }

    pub(super) fn pass_weeks(&mut self, weeks: usize) -> Told {
        for time in [2 * HOUR, 7 * DAY].repeat(weeks) {
            self.world().run_for(Duration::from_secs(5))?;
            self.world().leap(time);
        }
        self.world().run_for(Duration::from_secs(5))
    }

    pub(super) fn open_a_gap(&mut self, copy: usize, backup: Site) {
        tracing::debug!("a gap in the journal of {copy}");
        self.story().has_lost_a_disk = true;
        let world = self.world();
        world.report.count(if copy < COPIES { "pool: a gap" } else { "pool: a member's gap" });
        world.checker.note_gap();
        world.epoch_may_change = true;
        world.install(copy, backup);
        (0..world.nodes.len()).for_each(|node| world.swap_mirror_disk(node, &FakeDisk::new()));
    }

    fn sweep(&mut self) {
        let story = self.story();
        let tasks = ["slow", "quick", "single", "slow", "quick", "slow"];
        let drafts = tasks[story.world.dice.below(tasks.len())..].iter().map(|it| story.draft(it));
        let drafts = drafts.collect();
        if story.world.is_awake(Who::Client(0)) {
            story.world.submit(0, drafts);
        }
    }

    fn trouble_a_member(&mut self) {
        let (copy, world) = (self.any_worker(), self.world());
        let member = MEMBERS.start + world.dice.below(MEMBERS.len());
        let choice = world.dice.below(8);
        tracing::debug!("trouble {choice} for {member} or {copy}");
        match choice {
            0 | 1 => world.stop_gently(member),
            2 => world[Who::Copy(copy)].paused_until = world.now + world.dice.millis(1000, 30_000),
            3 if world.is_awake(Who::Copy(copy)) => {
                let task = world.dice.pick(&[None, Some("slow".into())]);
                world.command(copy, Command::Pause { task })
            }
            4 => {
                world.switch_off(Who::Copy(member));
                self.abandon_some();
            }
            5 => {
                world.report.count("pool: its members were changed");
                let is_out = world.dice.percent(60);
                self.set_members(MEMBERS.filter(|&it| it != member || !is_out));
            }
            6 => {
                let is_allowed = world.dice.percent(70);
                self.allow_the_guest(is_allowed);
            }
            _ => world.stop(Who::Copy(copy), Stop::Kill),
        }
    }

    fn abandon_some(&mut self) {
        let world = self.world();
        if world.is_awake(Who::Client(0)) && world.dice.percent(50) {
            let newest = world.clients[0].requests.iter().rev().take(8);
            let set = newest.map(|it| Target::Job(Request::id(it))).collect();
            world.transact(0, |it| it.cancel_set(set, Reach::Abandon));
            world.report.count("pool: a user abandoned some jobs");
        }
    }

    pub(super) fn lose_a_disk(&mut self) {
        self.story().has_lost_a_disk = true;
        let copy = self.any_worker();
        let (backup, world) = (self.any_backup(copy), self.world());
        let spare = if copy < COPIES { (copy + 1) % COPIES } else { SPARE };
        let (to, site, names) = match world.dice.below(8) {
            0 => {
                self.may_have_gap |= self.story().may_have_few_members;
                return self.fleet.replace_a_disk();
            }
            1 => (copy, world.site(copy).emptied(), ["pool: wiped", "pool: a member wiped"]),
            2..5 => (copy, backup, ["pool: restored", "pool: a member restored"]),
            choice => {
                let site = if choice == 5 { backup } else { world.site(copy).copy() };
                (spare, site, ["pool: cloned", "pool: a member cloned"])
            }
        };
        let name = names[usize::from(copy >= COPIES)];
        tracing::debug!("{name}: {copy}");
        world.report.count(name);
        world.install(to, site);
    }

    /// The pool as often as a member.
    pub(super) fn any_worker(&mut self) -> usize {
        let (pool, dice) = (self.story().only_copy(), &mut self.world().dice);
        if dice.percent(50) { pool } else { MEMBERS.start + dice.below(MEMBERS.len()) }
    }

    fn any_backup(&mut self, copy: usize) -> Site {
        let world = &mut self.fleet.story.world;
        let owner = |site: &Site| site.member.as_ref().map(|it| it.address());
        let own = owner(world.site(copy));
        let backup = world.dice.any(self.backups.iter().filter(|it| owner(it) == own));
        backup.expect("every calm makes one").copy()
    }
}
