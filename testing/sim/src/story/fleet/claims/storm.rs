//! Races and cancels among faults, with one disk that is lost, restored or cloned.

use super::{Lab, WORKERS};
use crate::{
    Violation,
    story::faults::Fault,
    world::{Instrument, Stop, Who},
};
use sealrun_protocol::job::Action;
use sealrun_worker::Command;

impl Lab {
    pub(super) fn storm(&mut self, may_lose_a_disk: bool) -> Result<(), Violation> {
        use Fault::*;
        let weather = self.fleet.story.choose_weather();
        let world = &mut self.fleet.story.world;
        (world.weather, world.epoch_may_change) = (weather, true);
        let (steps, longest_gap_ms) = (30 + world.dice.below(40), world.dice.pick(&[30, 200, 800]));
        let (loss_at, mut backup) = (world.dice.below(steps), world.lab.instruments[0].disk.copy());
        for step in 0..steps {
            let world = &mut self.fleet.story.world;
            let (at, gap) = (world.dice.below(WORKERS), world.dice.millis(1, longest_gap_ms));
            let fault = world.dice.pick(&[StopAny, Pause, Partition, CutMirror, CutMirror, HangUp]);
            let how = world.dice.pick(&[Stop::Kill, Stop::PowerLoss]);
            let old = world.dice.any(self.orders.keys().copied()).expect("some were made");
            match (may_lose_a_disk && step == loss_at, world.dice.below(12)) {
                (true, 0..6) => self.fleet.replace_a_disk(),
                (true, choice) => {
                    world.report.count("claim: a worker was restored or cloned");
                    let Instrument { identity, settings, .. } = &world.lab.instruments[0];
                    let copy = Instrument::new(identity.clone(), backup.copy(), settings.clone());
                    world.lab.instruments.push(copy);
                    world.boot_later(Who::Instrument(WORKERS), 50);
                    if choice < 9 {
                        self.fleet.turn_off(Who::Instrument(0));
                    }
                }
                (_, 0 | 1) => self.fleet.story.cause(fault),
                (_, 2) => world.stop(Who::Instrument(at), how),
                (_, 3) if world.dice.percent(30) => self.command(at, Command::Pause { task: None }),
                (_, 3) => backup = world.lab.instruments[0].disk.copy(),
                (_, 4) => self.cancel(old),
                (_, 5) => _ = self.order(at, self.orders[&old].key, Action::CancelKey),
                (_, 6) => _ = self.run(at, self.orders[&old].key),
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
        Ok(())
    }
}
