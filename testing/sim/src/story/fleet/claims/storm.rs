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

#[cfg(test)]
mod tests {
    use super::super::*;
    use sealrun_storage::Disk;
    use std::sync::mpsc;

    /// No rival has taken the key yet, so only the roster can stop the job.
    #[test]
    fn a_worker_that_is_not_told_starts_no_freed_key() -> Result<(), Violation> {
        for seed in 0..3 {
            let fleet = FleetStory::begin(Dice::new(seed), "run: a key is freed")?;
            let mut lab = Lab::new(fleet);
            lab.join_with_spent_keys()?;
            let key = lab.new_key();
            let job = lab.hold_in_queue(0, key)?;
            let holder = lab.fleet.story.world.lab.instruments[0].identity.address();
            let (id, family) =
                (lab.fleet.ticket(&name(0)).membership.fleet, Family::of(&lab.key_of(job)));
            lab.fleet.edit(ADA, move |edit| {
                let freed = Namer::of(id, edit.roster()).map(|namer| namer.name(family));
                edit.free(holder, Vec::from_iter(freed)).map(|()| Confirmed::default())
            })?;
            lab.command(0, Command::Resume { pause: None, task: None });
            lab.finish()?;
            assert_eq!(lab.starts(key), 0);
        }
        Ok(())
    }

    /// The first that the mirrors hear of a key is an intent, which binds nobody for good.
    #[test]
    fn a_worker_that_goes_at_the_start_of_its_claim_keeps_no_key() -> Result<(), Violation> {
        let mut lab = Lab::on_nodes(3)?;
        let (id, (sender, namers)) = (lab.fleet.ticket(&name(0)).membership.fleet, mpsc::channel());
        lab.fleet.edit(ADA, move |edit| {
            sender.send(Namer::of(id, edit.roster())).expect("the story waits");
            Ok(Confirmed::default())
        })?;
        let namer = namers.try_recv().ok().flatten().expect("the roster has a founder");
        let key = lab.new_key();
        let job = lab.run(0, key).expect("it has shown a card");
        let named = namer.name(Family::of(&lab.key_of(job))).0;
        lab.wait(Duration::from_micros(200), |lab| {
            lab.fleet.story.world.nodes.iter().all(|node| contains(node.disk.clone(), &named))
        })?;
        lab.fleet.turn_off(Who::Instrument(0));
        let job = lab.run(1, key).expect("it has shown a card");
        lab.wait(Duration::from_millis(50), |lab| lab.is_over(job))?;
        lab.expect_start(key, "a worker that only began to claim it has kept it")
    }

    /// No peer and no worker can give the claim back, so each mirror must read its own disk.
    #[test]
    fn a_claim_outlasts_a_restart_of_every_node() -> Result<(), Violation> {
        let mut lab = Lab::on_nodes(3)?;
        let key = lab.new_key();
        lab.run(0, key);
        lab.finish()?;
        lab.fleet.turn_off(Who::Instrument(0));
        (0..3).for_each(|node| lab.fleet.story.world.stop(Who::Node(node), Stop::Kill));
        lab.pass(Duration::from_secs(60))?;
        let job = lab.run(1, key).expect("it has shown a card");
        lab.finish()?;
        assert!(matches!(lab.fleet.story.world.lab.verdicts[&job], Verdict::Claimed(..)));
        Ok(())
    }

    /// The worker stays paused, so the look before a start cannot be what ends the job.
    #[test]
    fn a_queued_job_ends_when_its_worker_joins_a_fleet_that_spent_its_key() -> Result<(), Violation>
    {
        let mut lab = Lab::new(FleetStory::begin(Dice::new(0), "run: a queue meets a fleet")?);
        lab.install()?;
        let key = lab.new_key();
        lab.run(0, key);
        lab.finish()?;
        let job = lab.hold_in_queue(1, key)?;
        for at in 0..2 {
            lab.enrol(at)?;
            lab.pass(Duration::from_secs(10))?;
        }
        lab.finish()?;
        let verdict = &lab.fleet.story.world.lab.verdicts[&job];
        assert!(matches!(verdict, Verdict::Ended(outcome) if outcome.started == Some(false)));
        Ok(())
    }

    fn contains(mut disk: FakeDisk, bytes: &[u8]) -> bool {
        let files = disk.list().expect("the disk is sound");
        let mut contents = files.iter().map(|file| disk.read(file).expect("it is listed"));
        contents.any(|content| content.windows(bytes.len()).any(|it| it == bytes))
    }
}
