//! What goes wrong in the middle of a handover. None of it takes away what was synced.

use super::{Absence, SECOND, Told};
use crate::world::{Letter, Stage, Stop, Who};
use std::time::Duration;

/// Long enough for mirrors to decide that the worker is away.
const ROUND_BEGINS_WITHIN: Duration = Duration::from_secs(20);

impl Absence {
    /// It may end with a round still stalled.
    pub(super) fn disturb(&mut self) -> Told {
        if self.dice().percent(40) {
            self.world().weather = self.story.choose_weather();
        }
        for _ in 0..self.dice().pick(&[0, 1, 1, 2, 4]) {
            let Some(letter) = self.stall_a_round()? else { break };
            self.take_snapshots();
            if self.dice().percent(50) {
                self.world().release_mail();
                let moment = self.dice().micros(10, 10_000);
                self.run_for(moment)?;
            }
            self.strike(&letter)?;
            let time = self.dice().millis(10, 10_000);
            self.run_for(time)?;
        }
        Ok(())
    }

    /// Holds back one stage's letters to some of the nodes, and returns the first.
    pub(super) fn stall_a_round(&mut self) -> Told<Option<Letter>> {
        use Stage::*;
        let world = self.world();
        let stage =
            world.dice.pick(&[Prepare, Read, Seal, Promise, Fill, Receipt, Sign, Consent, Learn]);
        let (nodes, before) = (world.dice.u64() | world.dice.u64(), world.mail.held.len());
        world.mail.hold(move |it| it.stage == stage && nodes >> it.to & 1 == 1);
        let give_up_at = world.now + ROUND_BEGINS_WITHIN;
        while self.world().mail.held.len() == before {
            if self.world().now > give_up_at || self.withheld_all_clear().is_none() {
                return Ok(None);
            }
            self.run_for(SECOND / 100)?;
        }
        self.world().report.count("fault: a handover is stalled halfway");
        Ok(self.world().mail.held.last().cloned())
    }

    /// Leaves the worker as it is.
    pub(super) fn mend_nodes(&mut self) {
        let world = self.world();
        world.weather = Default::default();
        world.mend_all();
        for node in 0..world.nodes.len() {
            (world.nodes[node].deaf_until, world.nodes[node].mute_until) = Default::default();
            world.nodes[node].disk.mend();
            world.resume(Who::Node(node));
        }
        world.release_mail();
    }

    fn strike(&mut self, letter: &Letter) -> Told {
        let (nodes, world) = (self.nodes(), &mut self.story.world);
        let any = world.dice.pick(&nodes);
        let node = world.dice.pick(&[letter.from, letter.to, any]);
        let (who, time) = (Who::Node(node), world.dice.millis(500, 20_000));
        let mishap = world.dice.below(10);
        tracing::debug!("mishap {mishap} at node {node}, for {time:?}");
        match mishap {
            0 => world.stop(who, Stop::Kill),
            1 | 2 => self.reboot(node),
            3 => nodes.into_iter().for_each(|node| self.reboot(node)),
            4 => world[who].paused_until = world.now + time,
            5 => world.cut(Who::Node(letter.from), Who::Node(letter.to), time),
            6 => world.nodes[node].disk.fail_after(world.dice.below(6) as u64),
            7 => world[who].slow_disk_until = world.now + time,
            8 => self.leave_a_job_meanwhile()?,
            _ => {
                for _ in 0..20.min(world.mail.delivered.len()) {
                    let old = world.dice.pick(&world.mail.delivered);
                    world.deliver(&old);
                }
            }
        }
        Ok(())
    }
}
