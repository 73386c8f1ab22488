//! Runs in which jobs are left for a worker that is off, and their users then shut their laptops.
//!
//! Whichever one disk is lost, the worker must accept each job that was called left, start none
//! whose cancel was, and then free the mirrors' room.

#[cfg(test)]
mod clocks;
#[cfg(test)]
mod late;
#[cfg(test)]
mod scripted;

use super::{DAY, Story, TASKS, faults::Fault};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{CLIENTS, Site, Stop, Trap, Who, World, blob_of},
};
use sealrun_client::core::{Draft, Entry, NotLeft};
use sealrun_protocol::{JobId, Secret, message::ClientMessage};
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::piece_file::SLOT_BYTES;
use sealrun_worker::machine::{Activity, Command};
use std::time::Duration;

const WORKER: Who = Who::Copy(0);
const GUEST: usize = 2;
const QUOTA_PIECES: u32 = 100;
const PATIENCE: Duration = Duration::from_secs(120);

type Told<T = ()> = Result<T, Violation>;

pub fn tell(mut dice: Dice) -> Told<Report> {
    let (nodes, slots) = (dice.pick(&[1, 3, 3, 3, 4, 5]), dice.pick(&[1, 4]));
    let mut world = World::new(dice, nodes, format!("slots = {slots}\n{TASKS}"));
    world.report.count("run: with jobs left for a worker that is off");
    world.left_quota.input_bytes = u64::from(QUOTA_PIECES) * SLOT_BYTES as u64;
    let mut story = Story::new(world, false);
    story.calm()?;
    for _ in 0..2 {
        story.be_away()?;
    }
    story.turn_away()?;
    story.calm()?;
    story.audit()?;
    Ok(story.world.report)
}

impl Story {
    fn be_away(&mut self) -> Told {
        if self.world.nodes.len() > 1 {
            self.wait_for(Self::few_or_lagging)?;
        }
        let mut cancelled = self.queue_behind_a_pause()?;
        self.world.switch_off(WORKER);
        let count = 1 + self.world.dice.below(8);
        let drafts = Vec::from_iter((0..count).map(|_| self.draft_to_leave()));
        let mut left = self.world.submit(0, drafts);
        self.hand_over(&left)?;
        cancelled.extend(left.extract_if(.., |_| self.world.dice.percent(30)));
        cancelled.iter().for_each(|&job| self.world.cancel(0, job));
        self.hand_over(&cancelled)?;
        (0..CLIENTS).for_each(|client| self.world.switch_off(Who::Client(client)));
        if self.world.dice.percent(20) {
            self.world.run_for(Duration::from_secs(3))?;
            self.world.leap(3 * DAY);
            self.world.run_for(Duration::from_secs(3))?;
        }

        self.come_back()?;
        let has_run = cancelled.iter().find(|&&job| self.world.checker.has_run(job));
        if let Some(job) = has_run {
            return fail(Promise::P4, format!("job {job:?} started although its cancel was left"));
        }
        let back_ms = self.world.clock(WORKER).wall_ms;
        (0..CLIENTS).for_each(|client| self.world.switch_on(Who::Client(client)));
        (0..self.world.nodes.len()).for_each(|node| self.world.set_draining(node, false));
        self.calm()?;
        for job in left {
            let receipt = self.entry_at(0, job).and_then(|entry| entry.receipt.as_ref());
            if receipt.is_none_or(|receipt| receipt.statement.time_ms > back_ms) {
                return fail(Promise::Custody, format!("job {job:?} was left, and then lost"));
            }
            self.world.report.count("job: left, and accepted with no client");
        }
        Ok(())
    }

    /// Returns jobs that have their receipts, and start as soon as the worker is back.
    fn queue_behind_a_pause(&mut self) -> Told<Vec<JobId>> {
        if self.world.dice.percent(50) {
            return Ok(Vec::new());
        }
        self.world.command(0, Command::Pause { task: None });
        let drafts = vec![self.draft("quick"), self.draft("slow")];
        let mut jobs = self.world.submit(0, drafts);
        self.world.run_for(Duration::from_secs(1))?;
        jobs.retain(|&job| !self.world.checker.has_run(job));
        Ok(jobs)
    }

    fn draft_to_leave(&mut self) -> Draft {
        let task = self.world.dice.pick(&["quick", "slow", "reagent"]);
        let mut draft = Draft { leave: true, ..self.draft(task) };
        draft.key = (task == "reagent").then(|| format!("left{}", self.drafts));
        let dice = &mut self.world.dice;
        if dice.percent(40) {
            let pieces = dice.pick(&[1, 2, 12]);
            draft.inputs = Some(super::cache::any_inputs(dice, pieces));
        }
        // So that the worker needs several round trips to read them all.
        if dice.percent(20) {
            draft.params.insert("n".into(), format!("{}{}", "0".repeat(150_000), self.drafts));
        }
        draft
    }

    /// Often only a bare majority hears of them, and every node loses power at its word.
    fn hand_over(&mut self, jobs: &[JobId]) -> Told {
        let nodes = self.world.nodes.len();
        let down = Who::Node(self.world.dice.below(nodes));
        if nodes > 1 && self.world.dice.percent(60) {
            self.world.switch_off(down);
        }
        self.world.weather = self.choose_weather();
        let give_up_at = self.world.now + PATIENCE;
        let is_done = |story: &Self, job| story.entry_at(0, job).is_some_and(Entry::is_handed_over);
        for step in 0.. {
            let Some(&job) = jobs.iter().find(|&&job| !is_done(self, job)) else { break };
            if self.world.now > give_up_at {
                let why = self.entry_at(0, job).map(|entry| entry.not_left);
                return fail(Promise::Progress, format!("job {job:?} is not left: {why:?}"));
            } else if step % 200 == 199 {
                // As a user would repeat a command that was cut short.
                self.world.leave(0, jobs);
            } else if step < 400 && self.world.dice.percent(2) {
                use Fault::*;
                let fault = self.world.dice.pick(&[StopAny, HangUp, CutMirror, SlowDisk, Replay]);
                self.cause(fault);
            } else if step == 3000 {
                self.world.weather = Default::default();
            }
            self.world.run_for(Duration::from_millis(if step < 400 { 1 } else { 10 }))?;
        }
        if self.world.dice.percent(50) {
            (0..nodes).for_each(|node| self.world.stop(Who::Node(node), Stop::PowerLoss));
        }
        self.end_faults();
        self.world.switch_on(down);
        Ok(())
    }

    fn come_back(&mut self) -> Told {
        let nodes = self.world.nodes.len();
        let node = self.world.dice.below(nodes);
        self.has_lost_a_disk = true;
        match self.world.dice.below(6) {
            0 => self.world.install(0, Site::empty()),
            1 => {
                let backup = self.world.dice.any(&self.worker_backups).map(Site::copy);
                self.world.install(0, backup.expect("every calm makes one"));
            }
            2..=4 if nodes > 1 => {
                self.world.report.count("loss: mirror wiped under left jobs");
                self.world.swap_mirror_disk(node, &FakeDisk::new());
            }
            _ => {}
        }
        if nodes > 3 && self.world.dice.percent(50) {
            let drained = self.world.dice.below(nodes);
            self.world.set_draining(drained, true);
        }
        self.world.switch_on(WORKER);
        self.world.weather = self.choose_weather();
        let trap = self.world.dice.pick(&[None, Some(Trap::Append)]);
        let gap_ms = self.world.dice.pick(&[10, 100, 500]);
        for _ in 0..self.world.dice.pick(&[0, 20, 60]) {
            if self.world.dice.percent(25) {
                use Fault::*;
                let faults = [StopWorker, Trap, StopAny, HangUp, CutMirror, CutMirror, Partition];
                let fault = self.world.dice.pick(&faults);
                self.cause(fault);
            }
            self.world.trap = self.world.trap.or(trap);
            self.world.end_a_pause(0);
            let gap = self.world.dice.millis(1, gap_ms);
            self.world.run_for(gap)?;
        }
        self.end_faults();
        self.wait_for(Self::left_on_mirrors)
    }

    /// A revoked guest and a user past their quota get a no. What nobody reads goes in time.
    fn turn_away(&mut self) -> Told {
        self.world.change_grant(0, Some(Vec::new()));
        self.world.run_for(Duration::from_secs(2))?;
        self.world.query(GUEST, ClientMessage::Tasks);
        self.wait_for(Self::open_queries)?;
        self.world.switch_off(Who::Client(GUEST));
        self.world.change_grant(0, None);
        self.world.run_for(Duration::from_secs(3))?;
        self.wait_for(Self::lagging_mirrors)?;
        self.world.switch_off(WORKER);
        self.world.switch_on(Who::Client(GUEST));
        self.world.run_for(Duration::from_secs(1))?;
        let asks = [(GUEST, 1, Some(false)), (0, 60, None), (0, 60, Some(true))];
        for (client, pieces, refusal) in asks {
            let inputs = Some(blob_of(Secret(self.world.dice.rng().bytes()), pieces));
            let draft = Draft { leave: true, inputs, ..self.draft("quick") };
            let Some(job) = self.world.submit(client, vec![draft]).pop() else { continue };
            self.world.run_for(Duration::from_secs(15))?;
            let entry = self.entry_at(client, job).expect("it was just made");
            let is_full = entry.not_left.map(|why| matches!(why, NotLeft::Full(_)));
            if (entry.left, is_full) != (refusal.is_none(), refusal) {
                let (left, why) = (entry.left, entry.not_left);
                return fail(Promise::Access, format!("job {job:?} is left: {left}, {why:?}"));
            }
        }
        self.world.leap(8 * DAY);
        self.world.run_for(Duration::from_secs(5))?;
        // The relay may have delivered a cancel late, and that stays until its worker has read it.
        for (at, node) in self.world.nodes.iter().enumerate() {
            if node.left_bytes() > node.left_cancel_bytes() || self.world.left_pieces(at) > 0 {
                return fail(Promise::Progress, format!("after 8 days, node {at} keeps a request"));
            }
        }
        self.world.switch_on(WORKER);
        self.wait_for(|story| story.left_bytes())
    }

    fn left_on_mirrors(&mut self) -> Option<String> {
        let is_busy = self
            .world
            .status(0)
            .is_none_or(|it| it.state == Activity::Starting || it.queued + it.running > 0);
        let is_down = (0..self.world.nodes.len()).any(|it| !self.world.is_awake(Who::Node(it)));
        self.left_bytes().or((is_busy || is_down).then(|| "left jobs do not end".into()))
    }

    fn left_bytes(&self) -> Option<String> {
        let world = &self.world;
        let holds =
            |&node: &usize| world.nodes[node].left_bytes() + u64::from(world.left_pieces(node)) > 0;
        (0..world.nodes.len()).find(holds).map(|node| format!("node {node} keeps what was left"))
    }

    fn entry_at(&self, client: usize, job: JobId) -> Option<&Entry> {
        self.world.clients[client].book()?.job(job)
    }
}

fn fail(promise: Promise, what: String) -> Told {
    Err(Violation { promise, what })
}
