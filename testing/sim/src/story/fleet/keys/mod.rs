//! Three workers of a fleet are sent the same keys, while its coordinator moves and is recovered.
//! Each key must start once at most, and no claim may outlast its reason.

mod admin;
mod lab;
mod replacements;
#[cfg(test)]
mod scripted;
mod settings;
mod storm;

use super::{ADA, FleetStory};
use crate::{Promise, Report, Violation, dice::Dice, story::DAY, world::Who};
use lab::{Lab, WORKERS};
use sealrun_protocol::{
    coordinator::Claim,
    job::{Action, Verdict},
    message::ClientMessage,
};
use sealrun_worker::Command;
use std::time::Duration;
use storm::Harm;

pub fn tell(dice: Dice) -> Result<Report, Violation> {
    let mut lab = Lab::new(FleetStory::begin(dice, "run: several workers claim keys")?);
    lab.join_with_spent_keys()?;
    if lab.world().dice.percent(70) {
        lab.appoint(ADA, 0, false)?;
        lab.await_coordinator()?;
    }
    for harm in [Harm::OneDisk, lab.world().dice.pick(&[Harm::Lies, Harm::None])] {
        lab.storm(harm)?;
    }
    lab.race()?;
    lab.appoint(ADA, 2, false)?;
    lab.await_coordinator()?;
    lab.send_from_two_processes()?;
    lab.cancel_and_switch_off()?;
    lab.replace_in_a_race()?;
    lab.free_a_claim(true)?;
    lab.free_a_claim(false)?;
    lab.switch_off_while_asking()?;
    lab.use_what_is_left()?;
    lab.race_among_edits()?;
    lab.mark_one_by_one()?;
    lab.race_with_zeros()?;
    lab.leave_with_a_claim(2)?;
    Ok(lab.fleet.story.world.report)
}

impl Lab {
    /// The first worker has run two keys by then, and the second has one of them in its queue.
    fn join_with_spent_keys(&mut self) -> Result<(), Violation> {
        self.install()?;
        let [ran, queued] = [(); 2].map(|()| self.new_key());
        [ran, queued].into_iter().for_each(|key| _ = self.run(0, key));
        self.finish()?;
        if self.fleet.story.world.dice.percent(30) {
            let collected = self.orders.keys().map(|&job| ClientMessage::Delivered(job)).collect();
            self.fleet.story.world.tell_instrument(0, collected);
            for time in [Duration::ZERO, DAY / 12, 9 * DAY] {
                self.fleet.story.world.leap(time);
                self.pass(Duration::from_secs(3))?;
            }
            self.calm()?;
        }
        self.hold_in_queue(1, queued)?;
        self.shared.insert(queued);
        for at in self.fleet.story.world.dice.pick(&[[0, 1, 2], [1, 0, 2]]) {
            self.enrol(ADA, at)?;
            self.pass(Duration::from_secs(2))?;
        }
        self.command(1, Command::Resume { pause: None, task: None });
        self.finish()
    }

    /// With no fault but slow disks, exactly one of those that race runs.
    fn race(&mut self) -> Result<(), Violation> {
        let keys = [(); 6].map(|()| self.new_key());
        for key in keys {
            (0..WORKERS).for_each(|at| _ = self.run(at, key));
            let gap = self.fleet.story.world.dice.millis(1, 30);
            self.pass(gap)?;
        }
        let world = &mut self.fleet.story.world;
        let until = world.now + Duration::from_secs(2);
        (0..WORKERS).for_each(|at| world[Who::Instrument(at)].slow_disk_until = until);
        self.finish()?;
        keys.into_iter().try_for_each(|key| self.expect_start(key, "all that raced for it lost"))
    }

    /// No guess at one of these paddings finds another.
    fn race_with_zeros(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        for at in 0..WORKERS {
            let zeros = "0".repeat(5 * at);
            let spelling = format!("FC{zeros}{key}-{zeros}1");
            self.order_as((at + key) % WORKERS, key, Action::Run("reagent".into()), &spelling);
            let gap = self.world().dice.millis(1, 60);
            self.pass(gap)?;
        }
        self.finish()
    }

    /// The first must get its answer without asking again.
    fn send_from_two_processes(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        let job = self.run(2, key).expect("it has shown a card");
        let (world, request) = (&mut self.fleet.story.world, self.orders[&job].request.clone());
        world.tell_instrument_anew(2, vec![ClientMessage::Submit(request)]);
        world.run_for(Duration::from_secs(10))?;
        let what = "a request that waited for its claim got no answer".into();
        self.is_over(job).then_some(()).ok_or(Violation { promise: Promise::Progress, what })
    }

    /// Whoever hears that a job never started can go elsewhere, whatever becomes of its worker.
    fn cancel_and_switch_off(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        let job = self.hold_in_queue(0, key)?;
        self.fleet.story.world.weather.lose = 20;
        self.cancel(job);
        self.wait(Duration::from_micros(500), |lab| lab.is_over(job))?;
        self.fleet.story.world.weather.lose = 0;
        self.fleet.turn_off(Who::Instrument(0));
        self.run(1, key);
        self.finish()?;
        self.expect_start(key, "it was cancelled on one worker, and ran on no other")?;
        self.calm()
    }

    /// A worker goes with a job in its queue, whose key an administrator frees. Then it comes back.
    /// One that does not go is not told.
    fn free_a_claim(&mut self, goes: bool) -> Result<(), Violation> {
        let key = self.new_key();
        self.hold_in_queue(0, key)?;
        if goes {
            self.fleet.turn_off(Who::Instrument(0));
        }
        let early = self.run(1, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(early))?;
        if self.free(key)? != Claim::Held {
            let what = format!("the key FC{key} was spent for a job that a pause held back");
            return Err(Violation { promise: Promise::Truth, what });
        }
        let late = self.run(1, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(late))?;
        self.expect_start(key, "an administrator freed it, and it did not run")?;
        self.calm()
    }

    /// A worker goes off at some moment of its claim. Another's job must still get an answer.
    fn switch_off_while_asking(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        self.run(0, key);
        let time = self.fleet.story.world.dice.millis(3, 30);
        self.fleet.story.world.run_for(time)?;
        self.fleet.turn_off(Who::Instrument(0));
        let job = self.run(1, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(job))?;
        self.orders.values_mut().filter(|it| it.key == key).for_each(|it| it.cancel = true);
        self.calm()
    }

    /// A key that has not started, and may not have, is free on any worker that was never sent it.
    fn use_what_is_left(&mut self) -> Result<(), Violation> {
        self.pass(Duration::from_secs(5))?;
        for key in 0..self.keys {
            let verdicts = &self.fleet.story.world.lab.verdicts;
            let orders = Vec::from_iter(self.orders.iter().filter(|(_, it)| it.key == key));
            let is_unused = orders.iter().all(|(job, _)| match &verdicts[job] {
                Verdict::Ended(outcome) => outcome.started == Some(false),
                verdict => !matches!(verdict, Verdict::Unknown(_) | Verdict::Expired(_)),
            });
            let fresh = (0..WORKERS).find(|&at| orders.iter().all(|(_, it)| it.worker != at));
            if let Some(at) = fresh {
                self.run(at, key);
                self.finish()?;
                if is_unused {
                    self.fleet.story.world.report.count("claim: an unused key ran elsewhere");
                    self.expect_start(key, "nobody has it, and it did not run")?;
                }
            }
        }
        Ok(())
    }
}
