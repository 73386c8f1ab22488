//! Scripted stories of a fleet's keys, most of them from the traces of the model's flaws.

mod calls;
mod joining;
mod lease;
mod left;
mod offices;
mod padding;
mod relay;
mod replaced;
mod settings;
mod tasks;

use super::lab::{Lab, WORKERS};
use crate::{
    Violation,
    dice::Dice,
    story::fleet::{ADA, FleetStory},
    world::{Instrument, Past, Stop, Who},
};
use sealrun_protocol::{
    coordinator::{Answer, Question},
    fleet::Kind,
    job::Verdict,
};
use std::time::Duration;

type Told<T = ()> = Result<T, Violation>;

/// The worker that hosts the coordinator as a story begins.
const HUB: usize = 2;

impl Lab {
    /// Three workers that have yet to join, on three nodes.
    fn apart(seed: u64) -> Told<Self> {
        let mut fleets = (100 * seed..).map(|it| FleetStory::begin(Dice::new(it), "run: scripted"));
        let fleet = fleets.find(|it| it.iter().all(|it| it.story.world.nodes.len() == 3));
        let mut lab = Self::new(fleet.expect("most have three")?);
        lab.install().map(|()| lab)
    }

    fn with_hub(seed: u64) -> Told<Self> {
        Self::with_workers(seed, &[0, 1, HUB])
    }

    fn with_workers(seed: u64, workers: &[usize]) -> Told<Self> {
        let mut lab = Self::apart(seed)?;
        workers.iter().try_for_each(|&at| lab.enrol(ADA, at))?;
        lab.appoint(ADA, HUB, false)?;
        lab.await_coordinator()?;
        lab.idle(5).map(|()| lab)
    }

    fn idle(&mut self, seconds: usize) -> Told {
        (0..2 * seconds).try_for_each(|_| self.pass(Duration::from_millis(500)))
    }

    /// Returns a new key, once that worker has run it.
    fn spend(&mut self, at: usize) -> Told<usize> {
        let key = self.new_key();
        self.expect_free(at, key).map(|()| key)
    }

    fn expect_free(&mut self, at: usize, key: usize) -> Told {
        let job = self.run(at, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(job))?;
        self.expect_start(key, "it did not run")
    }

    fn expect_taken(&mut self, at: usize, key: usize) -> Told {
        let job = self.run(at, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(job))?;
        let verdict = &self.world().lab.verdicts[&job];
        assert!(matches!(verdict, Verdict::Claimed(..)), "{verdict:?}");
        Ok(())
    }

    /// The job may wait while the faults last, and must then be turned away.
    fn expect_taken_in_the_end(&mut self, at: usize, key: usize) -> Told {
        self.idle(10)?;
        self.run(at, key).expect("it has shown a card");
        self.idle(60)?;
        self.fleet.story.end_faults();
        self.repair_roster()?;
        // Only its ticket can show again that a worker has joined, if the relay has lost that.
        if self.world().fleet.laptops[ADA]
            .roster()
            .present(Kind::Worker)
            .all(|it| it.0.name != "seq0")
        {
            self.use_ticket(0)?;
        }
        self.calm()?;
        self.expect_taken(at, key)
    }

    /// The workers restart at that moment, so none sees its mirrors forget.
    fn hide_all_since(&mut self, past: &Past) {
        let world = self.world();
        for who in (0..WORKERS).map(Who::Instrument).chain([Who::Copy(0)]) {
            world.stop(who, Stop::Kill);
        }
        world.answer_from(past);
    }

    fn waive(&mut self, name: &'static str) -> Told {
        let round = self.ask(&Question::Status, |answer| match answer {
            Answer::Status(status) => Some(status.round),
            _ => None,
        })?;
        self.fleet.edit(ADA, move |edit| edit.waive(round, name).map(|()| Default::default()))?;
        self.announce();
        Ok(())
    }

    fn turn_off(&mut self, at: usize) {
        self.fleet.turn_off(Who::Instrument(at));
    }

    fn turn_on(&mut self, at: usize) {
        self.world().resume(Who::Instrument(at));
        self.world().boot_later(Who::Instrument(at), 100);
    }

    fn instrument(&mut self, at: usize) -> &mut Instrument {
        &mut self.world().lab.instruments[at]
    }

    fn cut_from_mirrors(&mut self, at: usize) {
        self.instrument(at).out_of_reach = self.world().nodes.iter().map(|it| it.address).collect();
    }

    fn restore(&mut self, at: usize, backup: Instrument) {
        self.world().stop(Who::Instrument(at), Stop::PowerLoss);
        *self.instrument(at) = backup;
    }
}
