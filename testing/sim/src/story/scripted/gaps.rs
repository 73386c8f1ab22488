//! Stories of the jobs that wait for a person, after a gap or a lost run.

use super::{WORKER, witnesses::SECOND};
use crate::{
    Violation,
    story::{Story, grants::LIMITS},
    world::{Site, Stop, Who},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{JobId, job::State, message::ClientMessage};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::time::Duration;

const RESUME: Command = Command::Resume { pause: None, task: None };

#[test]
fn an_original_runs_nothing_that_its_copy_may_have_run() -> Result<(), Violation> {
    let mut story = Story::with_sure_tasks()?;
    story.world.command(0, Command::Pause { task: None });
    let queued = story.send_keyless();
    story.world.run_for(10 * SECOND)?;
    let site = story.folder();
    story.world.nodes[2].deaf_until = Duration::MAX;
    story.world.hang_up(WORKER);
    story.world[WORKER].paused_until = Duration::MAX;
    story.world.install(1, site);
    story.world.run_for(10 * SECOND)?;
    story.world.command(1, RESUME);
    story.step_until(|it| it.state(queued).is_some())?;

    story.world.remove_copy(1);
    (0..2).for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
    story.world.nodes[2].deaf_until = Duration::ZERO;
    story.world.resume(WORKER);
    story.world.run_for(60 * SECOND)?;
    story.world.command(0, RESUME);
    for _ in 0..2 {
        // The checker would see a second start.
        story.run_new_work()?;
        assert_eq!(story.world.status(0).map(|it| it.queued), Some(1));
        story.world.stop(WORKER, Stop::Kill);
        story.world.run_for(30 * SECOND)?;
    }
    Ok(())
}

#[test]
fn a_start_that_first_commits_after_a_gap_is_taken_back() -> Result<(), Violation> {
    let mut story = Story::with_sure_tasks()?;
    story.world.command(0, Command::Pause { task: None });
    let job = story.send_keyless();
    story.world.run_for(10 * SECOND)?;
    let before = story.world.status(0).map(|it| it.running);
    story.world.command(0, RESUME);
    story.step_until(|it| it.world.status(0).map(|it| it.running) > before)?;
    story.empty_the_relay()?;
    assert!(!story.world.checker.has_run(job));
    story.world.end_a_pause(0);
    story.step_until(|it| it.world.checker.has_run(job))
}

#[test]
fn a_gap_holds_older_requests_until_its_owner_has_looked() -> Result<(), Violation> {
    let mut story = Story::with_sure_tasks()?;
    story.world.command(0, Command::Pause { task: None });
    let [first, cancelled] = [(); 2].map(|()| story.send_keyless());
    story.world.run_for(10 * SECOND)?;
    story.empty_the_relay()?;
    story.world.query(0, ClientMessage::Tasks);
    story.world.run_for(5 * SECOND)?;
    let between = story.send_keyless();
    story.world.run_for(10 * SECOND)?;
    story.empty_the_relay()?;

    story.world.command(0, RESUME);
    story.world.cancel(0, cancelled);
    story.run_new_work()?;
    let states = [first, cancelled, between].map(|job| story.state(job));
    assert_eq!(states, [None, Some(State::Interrupted), None]);
    story.world.end_a_pause(0);
    story.step_until(|it| [first, between].iter().all(|&job| it.world.checker.has_run(job)))
}

#[test]
fn an_old_disk_runs_nothing_new_for_a_user_whom_it_may_have_revoked() -> Result<(), Violation> {
    let mut story = Story::with_sure_tasks()?;
    let site = story.folder();
    story.world.epoch_may_change = true;
    story.world.switch_off(WORKER);
    (0..3).for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
    story.world.install(0, site);
    story.world.switch_on(WORKER);
    story.world.run_for(60 * SECOND)?;
    story.world.query(0, ClientMessage::Tasks);
    story.world.run_for(5 * SECOND)?;
    let job = story.send_keyless();
    story.world.run_for(60 * SECOND)?;
    assert!(!story.world.checker.has_run(job));
    story.world.end_a_pause(0);
    story.step_until(|it| it.world.checker.has_run(job))
}

#[test]
fn keyless_work_goes_on_after_reboots_while_a_node_is_down() -> Result<(), Violation> {
    let mut story = Story::with_sure_tasks()?;
    story.world.command(0, Command::Pause { task: None });
    let queued = story.send_keyless();
    story.world.run_for(10 * SECOND)?;
    story.world.nodes[1].deaf_until = Duration::MAX;
    story.world.stop(Who::Node(0), Stop::PowerLoss);
    story.world.run_for(60 * SECOND)?;
    story.world.stop(WORKER, Stop::PowerLoss);
    story.world.run_for(60 * SECOND)?;
    story.world.command(0, RESUME);
    story.run_new_work()?;
    assert!(story.world.checker.has_run(queued));
    let draft = Draft { key: Some("FC1".into()), ..story.draft("reagent") };
    let reagent = story.world.submit(0, vec![draft])[0];
    story.world.run_for(60 * SECOND)?;
    assert!(!story.world.checker.has_run(reagent));
    story.world.nodes[1].deaf_until = Duration::ZERO;
    story.step_until(|it| it.world.checker.has_run(reagent))
}

#[test]
fn a_reagents_task_pauses_after_a_lost_run() -> Result<(), Violation> {
    let mut story = Story::with_sure_tasks()?;
    let send = |story: &mut Story, key: &str| {
        let draft = Draft { key: Some(key.into()), ..story.draft("reagent") };
        story.world.submit(0, vec![draft])[0]
    };
    let lost = send(&mut story, "FC1");
    story.step_until(|story| story.world.shims.is_running(lost))?;
    // A whole-disk clone finds just what this leaves.
    story.world.stop(WORKER, Stop::PowerLoss);
    let next = send(&mut story, "FC2");
    story.world.run_for(60 * SECOND)?;
    story.run_new_work()?;
    assert_eq!([lost, next].map(|job| story.state(job)), [Some(State::Interrupted), None]);
    story.world.end_a_pause(0);
    story.step_until(|story| story.world.checker.has_run(next))
}

#[test]
fn a_guests_reagent_behind_a_killed_shim_waits_only_for_the_owner() -> Result<(), Violation> {
    let mut story = Story::with_sure_tasks()?;
    story.allow_the_guest(&LIMITS)?;
    let jobs = story.queue_work(&["reagent"]);
    story.step_until(|story| story.world.shims.is_running(jobs[0]))?;
    story.world.kill_shim(story.world.shims_with(0, jobs[0])[0]);
    story.world.run_for(60 * SECOND)?;
    let status = story.world.status(0).expect("it runs");
    assert!(status.queued > 0 && status.pauses[0].interrupted_job == Some(jobs[0]));
    story.until_over(&jobs)?;
    assert!(jobs.iter().all(|&job| story.world.checker.has_run(job)));
    Ok(())
}

impl Story {
    fn with_sure_tasks() -> Result<Self, Violation> {
        let mut story = Self::settled(0)?;
        (story.world.are_tasks_sure, story.world.tampering_percent) = (true, 0);
        Ok(story)
    }

    fn folder(&self) -> Site {
        self.world.copies[0].as_ref().expect("the original").site.copy()
    }

    fn send_keyless(&mut self) -> JobId {
        let draft = Draft { key: None, ..self.draft("quick") };
        self.world.submit(0, vec![draft])[0]
    }

    fn empty_the_relay(&mut self) -> Result<(), Violation> {
        (0..3).for_each(|node| self.world.swap_mirror_disk(node, &FakeDisk::new()));
        self.world.run_for(60 * SECOND)
    }

    /// It has the user and the task of the jobs that are held, and a fresh card.
    fn run_new_work(&mut self) -> Result<(), Violation> {
        self.world.query(0, ClientMessage::Tasks);
        self.world.run_for(5 * SECOND)?;
        let job = self.send_keyless();
        self.step_until(|story| story.world.checker.has_run(job) && story.state(job).is_some())?;
        self.world.run_for(30 * SECOND)
    }
}
