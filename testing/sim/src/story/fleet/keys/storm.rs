//! Races, cancels, moves and recoveries among faults.

use super::lab::{Lab, WORKERS};
use crate::{
    Violation,
    story::{
        faults::Fault,
        fleet::{ADA, BOB},
    },
    world::{Past, Stop, Who},
};
use sealrun_protocol::job::Action;
use sealrun_worker::Command;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    None,
    /// The relay answers from any of its pasts. Every worker's disk is intact.
    Lies,
    /// A node's disk is lost, or the first worker's is restored or cloned.
    OneDisk,
}

impl Lab {
    /// It ends in a calm.
    pub fn storm(&mut self, harm: Harm) -> Result<(), Violation> {
        use Fault::*;
        let weather = self.fleet.story.choose_weather();
        let world = &mut self.fleet.story.world;
        (world.weather, world.epoch_may_change) = (weather, true);
        let (steps, longest_gap_ms) =
            (30 + world.dice.below(40), world.dice.pick(&[30, 200, 800, 4000]));
        let (loss_at, mut backup) = (world.dice.below(steps), world.lab.instruments[0].copy());
        let (mut pasts, mut appointments) = (vec![world.past()], 0);
        let appoint_percent = world.dice.pick(&[0, 20, 100]);
        for step in 0..steps {
            let world = &mut self.fleet.story.world;
            let (at, gap) = (world.dice.below(WORKERS), world.dice.millis(1, longest_gap_ms));
            let fault = world.dice.pick(&[
                StopAny, Pause, Partition, CutMirror, CutMirror, CutMirror, Replay, HangUp,
            ]);
            let how = world.dice.pick(&[Stop::Kill, Stop::PowerLoss]);
            let old = world.dice.any(self.orders.keys().copied()).expect("some were made");
            match (harm == Harm::OneDisk && step == loss_at, world.dice.below(14)) {
                (true, 0..7) => self.fleet.replace_a_disk(),
                (true, choice) => {
                    world.report.count("claim: a worker was restored or cloned");
                    self.start_copy(backup.copy());
                    if choice < 11 {
                        self.fleet.turn_off(Who::Instrument(0));
                    }
                }
                (_, 0 | 1) => self.fleet.story.cause(fault),
                (_, 2) => world.stop(Who::Instrument(at), how),
                (_, 3) if world.dice.percent(30) => self.command(at, Command::Pause { task: None }),
                (_, 3) => backup = world.lab.instruments[0].copy(),
                (_, 4) => self.cancel(old),
                (_, 5) => _ = self.order(at, self.orders[&old].key, Action::CancelKey),
                (_, 6) => _ = self.run(at, self.orders[&old].key),
                (_, 12) if world.dice.percent(appoint_percent) => {
                    let (admin, recover) = (world.dice.pick(&[ADA, BOB]), world.dice.percent(40));
                    self.begin_to_appoint(admin, at, recover);
                    appointments += 1;
                }
                (_, 13) if harm == Harm::Lies && world.dice.percent(60) => self.lie(&mut pasts),
                (_, 12 | 13) => self.announce_to(at),
                (_, choice) => {
                    let key = self.new_key();
                    let job = self.run(at, key);
                    match job {
                        Some(job) if choice == 7 => self.cancel(job),
                        _ => (8..choice).for_each(|it| _ = self.run((at + it) % WORKERS, key)),
                    }
                }
            }
            self.pass(gap)?;
        }
        self.fleet.story.end_faults();
        // Nothing that has happened needs an administrator.
        if harm != Harm::Lies && appointments == 0 {
            self.world().report.count("claim: a storm with no administrator");
            return self.calm();
        }
        self.repair_roster()?;
        // A move that overtakes another, or forks from it, can find nobody to hand over.
        if appointments > 1 && self.is_moving() {
            self.recover(1)?;
        }
        // An administrator may only now have been shown the recovery that waits for them.
        self.pass(Duration::from_secs(3))?;
        self.repair_roster()?;
        self.calm()
    }

    /// A worker that is off at that moment has nothing but its disk to notice it by.
    fn lie(&mut self, pasts: &mut Vec<Past>) {
        let world = self.world();
        let past = world.dice.below(pasts.len());
        pasts.push(world.past());
        if world.dice.percent(50) {
            (0..WORKERS).for_each(|at| world.stop(Who::Instrument(at), Stop::PowerLoss));
        }
        world.answer_from(&pasts[past]);
    }
}
