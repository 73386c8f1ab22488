//! Runs in which the mirrors have too little room for all the work.
//!
//! Once the faults stop, a queue must deliver what fits, name what it waits for, and go on after a
//! `delete`. Room that a job was promised must stay its own.

use super::{DAY, Story, TASKS, faults::Fault};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{Sizes, Stop, Weather, Who, World, blob_of},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{
    JobId, Secret,
    blob::Shape,
    job::{Payload, State},
    limits::PIECE_BYTES,
    message::ClientMessage,
};
use sealrun_transfer::piece_file::SLOT_BYTES;
use sealrun_worker::Command;
use std::{collections::BTreeSet, time::Duration};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A user deletes results once the queue has waited for room this long.
const USERS_PATIENCE: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(120);

/// Sizes are in pieces.
struct Lab {
    story: Story,
    quota: u32,
    deleted: BTreeSet<JobId>,
}

pub fn tell(mut dice: Dice) -> Result<Report, Violation> {
    let (nodes, slots) = (dice.pick(&[1, 3, 3, 3, 4]), dice.pick(&[1, 2, 4, 8]));
    let (input, output) = (dice.pick(&[0, 1, 2, 2, 5]), dice.pick(&[1, 2, 3, 6]));
    let quota = (input + output) * dice.pick(&[3, 5, 9]) + dice.below(4) as u32;
    let reserve = quota as usize * PIECE_BYTES * 2 / 3;
    let marathon =
        format!("tasks.marathon = {{ command = ['/marathon'], reserve = '{reserve}B' }}");
    let mut world = World::new(dice, nodes, format!("slots = {slots}\n{TASKS}{marathon}"));
    tracing::debug!("{nodes} nodes, {slots} slots, {input} in, {output} out, a quota of {quota}");
    world.report.count("run: with a small quota");
    world.blob_quota = u64::from(quota) * SLOT_BYTES as u64;
    world.supervisors_survive_percent = 100;
    world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
    let mut lab = Lab { story: Story::new(world, false), quota, deleted: BTreeSet::new() };
    lab.story.calm()?;
    match lab.story.world.dice.below(8) {
        0 => lab.upload_beside_an_adopted_run()?,
        1 => lab.go_on_after_a_runaway()?,
        2 => lab.upload_before_any_result(output)?,
        _ => lab.drain_a_sheet(input, output)?,
    }
    Ok(lab.story.world.report)
}

impl Lab {
    fn drain_a_sheet(&mut self, input: u32, output: u32) -> Result<(), Violation> {
        self.leave(output);
        let dice = &mut self.story.world.dice;
        let task = dice.pick(&["quick", "slow", "slow", "reagent"]);
        let (rows, is_stormy) = (8 + dice.below(24), dice.percent(40));
        let drafts = Vec::from_iter((0..rows).map(|_| self.draft(task, input)));
        let jobs = self.story.world.submit(0, drafts);
        self.story.world.weather.latency = self.story.world.dice.millis(1, 20);
        if is_stormy {
            self.storm()?;
        }
        let mut is_first = !is_stormy;
        while !self.run_until_it_waits(&jobs)? {
            let owed = self.owed(&jobs);
            let delivered: u32 = owed.iter().map(|&(_, pieces)| pieces).sum();
            if std::mem::take(&mut is_first) && delivered * 4 < self.quota {
                return self.stall(format!("the queue waits with {delivered} pieces delivered"));
            }
            let count = self.story.world.dice.pick(&[2, usize::MAX, usize::MAX]);
            owed.into_iter().take(count).for_each(|(job, _)| self.delete(job));
        }
        self.delete_the_rest(&jobs)
    }

    /// The worker is paused and has seen only tiny results, so nothing but a rule leaves them room.
    fn upload_before_any_result(&mut self, output: u32) -> Result<(), Violation> {
        self.story.order(&Command::Pause { task: None })?;
        let drafts = Vec::from_iter((0..self.quota).map(|_| self.draft("quick", 1)));
        let jobs = self.story.world.submit(0, drafts);
        self.story.world.run_for(USERS_PATIENCE)?;
        self.leave(output);
        self.story.order(&Command::Resume { pause: None, task: None })?;
        self.run_until_it_waits(&jobs).map(drop)
    }

    /// No mirror drops a blob unasked, and a crash may lose the worker's order to do so.
    fn delete_the_rest(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        self.owed(jobs).into_iter().for_each(|(job, _)| self.delete(job));
        let world = &mut self.story.world;
        let (node, time) = (world.dice.below(world.nodes.len()), world.dice.millis(1, 200));
        world.nodes[node].deaf_until = world.now + time;
        world.run_for(time)?;
        world.stop(Who::Copy(0), Stop::Kill);
        self.leave(0);
        self.wait_while("a delete gets no answer", |world| world.clients[0].has_queries())?;
        self.story.calm()?;
        self.story.world.leap(DAY);
        self.wait_while("a day after the last delete, a mirror still has a blob", |world| {
            let worker = world.worker.address().to_string();
            let mut folders = world.nodes.iter().map(|it| it.disk.folder("blobs").child(&worker));
            folders.any(|folder| folder.list().is_ok_and(|files| !files.is_empty()))
        })
    }

    fn wait_while(&mut self, what: &str, holds: fn(&World) -> bool) -> Result<(), Violation> {
        let give_up_at = self.story.world.now + PATIENCE;
        while holds(&self.story.world) {
            if self.story.world.now > give_up_at {
                return self.stall(what.into());
            }
            self.story.world.run_for(LOOK_EVERY)?;
        }
        Ok(())
    }

    /// One result takes most of the room. The usual ones still fit beside it.
    fn go_on_after_a_runaway(&mut self) -> Result<(), Violation> {
        for pieces in [0, self.quota * 2 / 3, 0] {
            self.leave(pieces);
            let draft = self.draft("slow", 0);
            let jobs = self.story.world.submit(0, vec![draft]);
            self.run_until_it_waits(&jobs)?;
            // Only a success shows what is usual.
            if self
                .story
                .world
                .checker
                .outcome(jobs[0])
                .is_some_and(|it| it.kept.is_some() || it.exit_code != Some(0))
            {
                break;
            }
        }
        Ok(())
    }

    fn upload_beside_an_adopted_run(&mut self) -> Result<(), Violation> {
        let run = Draft { params: Default::default(), ..self.draft("marathon", 0) };
        let upload = self.draft("quick", self.quota / 2 + 1);
        let world = &mut self.story.world;
        world.submit(0, vec![run]);
        world.run_for(Duration::from_secs(2))?;
        world.stop(Who::Copy(0), Stop::Kill);
        let job = world.submit(0, vec![upload]);
        world.run_for(Duration::from_secs(10))?;
        let is_running = world.status(0).is_some_and(|status| status.running > 0);
        let entry = job.first().and_then(|&job| world.clients[0].book()?.job(job));
        if is_running && entry.is_some_and(|entry| entry.receipt.is_some()) {
            let what = "an upload took the room that a running job was promised".into();
            return Err(Violation { promise: Promise::Custody, what });
        }
        Ok(())
    }

    fn storm(&mut self) -> Result<(), Violation> {
        use Fault::*;
        self.story.world.weather = self.story.choose_weather();
        for _ in 0..self.story.world.dice.below(8) {
            let dice = &mut self.story.world.dice;
            let fault = dice.pick(&[StopAny, StopWorker, Pause, Partition, CutMirror, SlowDisk]);
            let gap = dice.millis(1, 1000);
            self.story.cause(fault);
            self.story.world.run_for(gap)?;
        }
        self.story.world.weather = Weather::default();
        Ok(())
    }

    /// Returns whether all have ended. If not, the worker says that it waits for room, and there
    /// are results to delete.
    fn run_until_it_waits(&mut self, jobs: &[JobId]) -> Result<bool, Violation> {
        let (mut open, mut since, mut busy_at) = (usize::MAX, Duration::ZERO, Duration::ZERO);
        loop {
            let world = &mut self.story.world;
            // A reagent whose run was lost in the storm waits for the owner.
            let mut outcomes = jobs.iter().filter_map(|&job| world.checker.outcome(job));
            if outcomes.any(|it| it.state == State::Interrupted) {
                world.end_a_pause(0);
            }
            world.run_for(LOOK_EVERY)?;
            let Some(book) = world.clients[0].book() else { continue };
            match jobs.iter().filter(|&&job| book.is_open(job)).count() {
                0 => return Ok(true),
                count if count < open => (open, since) = (count, world.now),
                _ => {}
            }
            let (reason, waited) =
                (world.status(0).and_then(|it| it.waiting_for), world.now - since);
            let lacks_room = reason.as_ref().is_some_and(|it| it.contains("the worker's mirrors"));
            // Uploads lack room too while a job only waits to be started again.
            if !lacks_room || world.status(0).is_some_and(|it| it.running > 0) {
                busy_at = world.now;
            }
            if waited.min(world.now - busy_at) > USERS_PATIENCE && !self.owed(jobs).is_empty() {
                self.story.world.report.count("state: a queue waited for a delete");
                return Ok(false);
            } else if waited > PATIENCE {
                return self
                    .stall(format!("{open} jobs wait for {reason:?}, with nothing to delete"));
            }
        }
    }

    /// The results that take room, each with its pieces.
    fn owed(&self, jobs: &[JobId]) -> Vec<(JobId, u32)> {
        let size = |&job: &JobId| {
            let blob =
                self.story.world.checker.outcome(job)?.output.as_ref().and_then(Payload::blob);
            Some((job, Shape { len: blob?.len }.pieces()))
        };
        jobs.iter().filter(|job| !self.deleted.contains(job)).filter_map(size).collect()
    }

    fn delete(&mut self, job: JobId) {
        self.deleted.insert(job);
        self.story.world.checker.note_release(job, true);
        self.story.world.query(0, ClientMessage::Delete(job));
    }

    fn draft(&mut self, task: &str, input: u32) -> Draft {
        let (draft, secret) = (self.story.draft(task), self.story.world.dice.rng().bytes());
        let key = (task == "reagent").then(|| format!("row{}", self.story.drafts));
        Draft { key, inputs: (input > 0).then(|| blob_of(Secret(secret), input)), ..draft }
    }

    /// From now on, each task leaves this much.
    fn leave(&mut self, pieces: u32) {
        self.story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![pieces] });
    }

    fn stall<T>(&self, what: String) -> Result<T, Violation> {
        let what = format!("{what}, under a quota of {}", self.quota);
        Err(Violation { promise: Promise::Progress, what })
    }
}
