//! Stories that chance would seldom tell in full.

mod client_clocks;
mod crashes;
mod erasures;
mod first_starts;
mod forgotten;
mod gaps;
mod holders;
mod homes;
mod marks;
mod moves;
mod other_workers;
mod outputs;
mod placement;
mod repairs;
mod repeats;
mod saved_results;
mod segments;
mod settings;
mod snapshots;
mod sources;
mod stops;
pub(super) mod synchronised_homes;
mod turns;
mod witnesses;

use super::{DAY, HOUR, Story, TASKS};
use crate::{
    Violation,
    dice::Dice,
    world::{Sizes, Stop, Who, World},
};
use sealrun_client::core::{Draft, Entry};
use sealrun_protocol::{
    JobId,
    job::{State, Verdict},
    message::ClientMessage,
};
use sealrun_worker::Command;
use std::time::Duration;

const WORKER: Who = Who::Copy(0);
const SPAWNED: &str = "job: spawned";

#[test]
fn work_that_outlasts_every_timeout_runs_once() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let before = story.world.report.counts[SPAWNED];
    // One runs for 8 days while the other waits, and both requests expire after an hour.
    let drafts = vec![story.draft("marathon"), story.draft("marathon")];
    let jobs = story.world.submit(0, drafts);
    for hour in 0..17 * 24 {
        for request in story.world.clients[0].requests.clone() {
            story.world.query(0, ClientMessage::Submit(request));
        }
        story.world.replay();
        story.world.run_for(Duration::from_secs(2))?;
        story.world.abandon_queries(0);
        if hour == 7 * 24 + 12 {
            assert_eq!(story.world.report.counts[SPAWNED], before + 1);
            assert!(
                jobs.iter()
                    .all(|&job| story.entry(job).receipt.is_some() && story.state(job).is_none())
            );
        }
        story.world.leap(HOUR);
    }
    assert_eq!(story.world.report.counts[SPAWNED], before + 2);
    assert!(jobs.iter().all(|&job| story.state(job) == Some(State::Succeeded)));
    Ok(())
}

#[test]
fn the_keys_of_a_worker_that_is_off_outlast_every_nodes_directory() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let keys = |world: &World, node: usize| world.nodes[node].keys(world.clock(Who::Node(node)));
    story.world.stop(WORKER, Stop::Kill);
    for node in 0..3 {
        story.world.stop(Who::Node(node), Stop::Kill);
        story.world.boot_later(Who::Node(node), 100);
        story.world.run_for(Duration::from_secs(10))?;
    }
    // The worker's, and those of the three mirrors.
    assert_eq!([0, 1, 2].map(|node| keys(&story.world, node)), [4; 3]);
    Ok(())
}

#[test]
fn no_node_calls_the_keys_copied_before_a_new_directory_has_them() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.world.stop(WORKER, Stop::Kill);
    story.world[WORKER].paused_until = story.world.now + HOUR;
    for node in 0..3 {
        story.world.stop(Who::Node(node), Stop::Kill);
        story.world.boot_later(Who::Node(node), 100);
        let keys = |world: &World| world.nodes[node].keys(world.clock(Who::Node(node)));
        story.step_until(|story| {
            keys(&story.world) > 0 && story.world.nodes.iter().all(|it| it.are_keys_copied())
        })?;
        assert_eq!(keys(&story.world), 4);
    }
    Ok(())
}

#[test]
fn a_folder_that_is_copied_after_any_event_loses_track_of_no_job() -> Result<(), Violation> {
    for events in 0.. {
        let mut story = Story::settled(events)?;
        // The calm's shim may have died by chance, and the next job starts another.
        story.world.supervisors_survive_percent = 100;
        story.run_a_new_job()?;
        story.wait_for(Story::open_work)?;
        let drafts = ["quick"; 4].map(|task| story.draft(task));
        let jobs = story.world.submit(0, drafts.into());
        for _ in 0..events / 4 {
            story.world.run_through_event_at(WORKER)?;
        }
        if story.open_work().is_none() {
            break;
        }
        let world = &mut story.world;
        world.stop(WORKER, Stop::Kill);
        let original = world.copies[0].as_mut().expect("it is the only one");
        original.is_disabled = true;
        let site = original.site.copy();
        world.install_beside(0, 1, site);
        story.wait_for(Story::open_work)?;
        let is_known = |&job: &JobId| matches!(story.entry(job).verdict(), Some(Verdict::Ended(it)) if it.started.is_some());
        assert!(jobs.iter().all(is_known), "a job was given up, although its shim lived");
    }
    Ok(())
}

#[test]
fn a_worker_stopped_after_any_event_repeats_and_loses_nothing() -> Result<(), Violation> {
    for (how, survive) in [(Stop::Kill, 0), (Stop::Kill, 100), (Stop::PowerLoss, 0)] {
        let states = stop_after_each_event(how, survive, 0)?;
        assert_eq!(states.contains(&State::Interrupted), survive == 0);
    }
    Ok(())
}

#[test]
fn a_worker_stopped_at_any_write_repeats_and_loses_nothing() -> Result<(), Violation> {
    for survive in [0, 100] {
        assert_eq!(stop_at_each_write(survive, 0)?.contains(&State::Interrupted), survive == 0);
    }
    Ok(())
}

/// Every shim survives, so only the tampering can interrupt a job.
#[test]
fn a_worker_stopped_after_any_event_signs_no_tampered_output() -> Result<(), Violation> {
    assert!(stop_after_each_event(Stop::Kill, 100, 50)?.contains(&State::Interrupted));
    Ok(())
}

#[test]
fn a_worker_stopped_at_any_write_signs_no_tampered_output() -> Result<(), Violation> {
    assert!(stop_at_each_write(100, 50)?.contains(&State::Interrupted));
    Ok(())
}

fn stop_after_each_event(
    how: Stop,
    survive: usize,
    tampering: usize,
) -> Result<Vec<State>, Violation> {
    let mut states = Vec::new();
    for events in 0.. {
        let (mut story, jobs) = Story::with_work_sent(survive, tampering)?;
        for _ in 0..events {
            story.world.run_through_event_at(WORKER)?;
        }
        if story.open_work().is_none() {
            break;
        }
        story.world.stop(WORKER, how);
        states.extend(story.finish(&jobs)?);
    }
    assert!(states.contains(&State::Succeeded));
    Ok(states)
}

fn stop_at_each_write(survive: usize, tampering: usize) -> Result<Vec<State>, Violation> {
    let mut states = Vec::new();
    for writes in 0.. {
        let (mut story, jobs) = Story::with_work_sent(survive, tampering)?;
        let process = story.world[WORKER].process;
        story.world.disk(WORKER).unwrap().fail_after(writes);
        while story.world[WORKER].process == process && story.open_work().is_some() {
            story.world.run_through_event_at(WORKER)?;
        }
        if story.world[WORKER].process == process {
            break;
        }
        states.extend(story.finish(&jobs)?);
    }
    assert!(states.contains(&State::Succeeded));
    Ok(states)
}

/// Once, such a worker dated its cards under its own floor, and so answered `unknown` for ever.
#[test]
fn a_worker_rolled_back_under_a_wrong_clock_takes_new_jobs() -> Result<(), Violation> {
    const YEAR_MS: i64 = 365 * DAY.as_millis() as i64;
    for (before_ms, after_ms) in [(0, -YEAR_MS), (YEAR_MS, 0)] {
        let mut floors = Vec::new();
        for events in 0..25 {
            let mut story = Story::settled(2)?;
            story.world[WORKER].skew_ms = before_ms;
            story.calm()?;
            let lifetime_ms = Some(DAY.as_millis() as u64);
            let draft = Draft { lifetime_ms, ..story.draft("quick") };
            story.world.submit(0, vec![draft]);
            for time in [Duration::ZERO, 2 * HOUR] {
                story.world.leap(time);
                story.world.run_for(Duration::from_secs(1))?;
            }
            // The second waits in an open batch for the first one's commit, while a week passes.
            let last_seq = |story: &Story| story.world.status(0).map(|it| it.journal.last_seq);
            let before = last_seq(&story);
            story.world.command(0, Command::Pause { task: None });
            while last_seq(&story) == before {
                story.world.run_through_event_at(WORKER)?;
            }
            let before = last_seq(&story);
            story.world.command(0, Command::Resume { pause: None, task: None });
            assert_eq!(last_seq(&story), before, "its batch is still open");
            story.world.leap(8 * DAY);
            for _ in 0..events {
                story.world.run_through_event_at(WORKER)?;
            }
            floors.extend(story.world.status(0).map(|status| status.floor_ms));
            story.world[WORKER].skew_ms = after_ms;
            story.world.install(0, story.worker_backups[0].copy());
            // A calm ends only with a new job that has run.
            story.calm()?;
            story.audit()?;
        }
        assert!(floors.iter().any(|&floor_ms| floor_ms > 0));
    }
    Ok(())
}

impl Story {
    /// A worker with one slot and three mirrors, all level.
    fn settled(seed: u64) -> Result<Self, Violation> {
        let marathon = r#"tasks.marathon = { command = ["/m", "{n}"], params.n.type = "int" }"#;
        let mut world = World::new(Dice::new(seed), 3, format!("slots = 1\n{TASKS}{marathon}"));
        world.keeps_witnesses = true;
        let mut story = Self::new(world, false);
        story.calm().map(|()| story)
    }

    /// The same story each time, so that each caller can cut it off at another point. `survive`
    /// and `tampering` are percentages, of shims and of outputs.
    fn with_work_sent(survive: usize, tampering: usize) -> Result<(Self, Vec<JobId>), Violation> {
        let mut story = Self::settled(1)?;
        // The calm's shim may have died by chance, and the next job starts another.
        story.world.supervisors_survive_percent = 100;
        story.run_a_new_job()?;
        story.world.supervisors_survive_percent = survive;
        story.world.tampering_percent = tampering;
        (story.world.are_tasks_sure, story.world.has_undeliverable_files) = (true, true);
        if tampering > 0 {
            story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
        }
        let mut drafts = ["reagent", "quick", "quick"].map(|task| story.draft(task));
        drafts[0].key = Some("FC8812".into());
        let jobs = story.world.submit(0, drafts.into());
        Ok((story, jobs))
    }

    /// Lets the worker come back, sends every request again, and requires an outcome for each job.
    fn finish(&mut self, jobs: &[JobId]) -> Result<Vec<State>, Violation> {
        self.calm()?;
        self.audit()?;
        Ok(jobs.iter().map(|&job| self.state(job).expect("an outcome")).collect())
    }

    fn entry(&self, job: JobId) -> &Entry {
        self.world.clients[0].book().and_then(|book| book.job(job)).expect("a job made here")
    }

    fn state(&self, job: JobId) -> Option<State> {
        let Verdict::Ended(outcome) = self.entry(job).verdict()? else { return None };
        Some(outcome.state)
    }
}
