//! Nodes that return with their disks, after they were forgotten or declared dead.

use super::{DAY, HOUR, TASKS, WORKER, witnesses::SECOND};
use crate::{
    Violation,
    dice::Dice,
    story::Story,
    world::{CLIENTS, Site, Stop, Who, World},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{JobId, mailbox::Name, message::ClientMessage};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::time::Duration;

const SERVED: &str = "heard: an outcome from a mirror";

#[derive(Clone, Copy, PartialEq)]
enum Third {
    Holds,
    /// It gets the deposits only once the worker is off, so no note says that it has them.
    Unheard,
}

#[test]
fn two_nodes_that_return_from_an_outage_serve_what_all_three_held() -> Result<(), Violation> {
    for (third, stays_down) in [(Third::Holds, 0), (Third::Holds, 2), (Third::Unheard, 2)] {
        let (mut story, jobs) = Story::with_deposits(third)?;
        story.end_an_outage_without(stays_down);
        assert_eq!(story.are_outcomes_served(&jobs)?, third == Third::Holds);
    }
    Ok(())
}

#[test]
fn a_worker_that_stops_leaves_its_last_result_ready_for_an_outage() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    // The stop's own proof needs only the other two.
    story.world.nodes[2].lag = SECOND / 5;
    let jobs = story.leave_one_result()?;
    story.world.stop_gently(0);
    story.step_until(|it| it.world.status(0).is_none())?;
    story.world.switch_off(WORKER);
    story.end_an_outage_without(2);
    assert!(story.are_outcomes_served(&jobs)?);
    Ok(())
}

#[test]
fn a_keyed_result_is_on_the_mirrors_when_its_user_hears_of_it() -> Result<(), Violation> {
    for seed in 0..8 {
        let mut story = Story::settled(seed)?;
        story.world.nodes.iter_mut().for_each(|node| node.lag = SECOND / 20);
        let jobs = story.leave_one_result()?;
        // Whatever is still on its way to them is lost.
        story.world.nodes.iter_mut().for_each(|node| node.deaf_until = Duration::MAX);
        story.world.switch_off(WORKER);
        story.world.run_for(SECOND)?;
        for node in &mut story.world.nodes {
            (node.deaf_until, node.lag) = Default::default();
        }
        assert!(story.are_outcomes_served(&jobs)?);
    }
    Ok(())
}

/// The worker went on in a new epoch, and may have signed other outcomes than they hold.
#[test]
fn forgotten_nodes_that_return_serve_no_outcome() -> Result<(), Violation> {
    for (third, hear_of_it) in
        [(Third::Unheard, false), (Third::Unheard, true), (Third::Holds, true)]
    {
        let (mut story, jobs) = Story::with_deposits(third)?;
        let world = &mut story.world;
        world.epoch_may_change = true;
        for gone in [0, 1] {
            // With a reboot, they would doubt their stores and wait for the third anyway.
            world.stop(Who::Node(gone), Stop::Kill);
            world[Who::Node(gone)].paused_until = world.now + HOUR;
            world.forget(2, gone);
        }
        world.install(0, Site::empty());
        world.switch_on(WORKER);
        world.run_for(30 * SECOND)?;
        assert!(world.report.counts.contains_key("state: a new epoch"));
        world.switch_off(WORKER);
        [0, 1].into_iter().for_each(|gone| world.resume(Who::Node(gone)));
        world.run_for(5 * SECOND * u32::from(hear_of_it))?;
        world.switch_off(Who::Node(2));
        assert!(!story.are_outcomes_served(&jobs)?);
    }
    Ok(())
}

/// It has no fellow member to ask, so only its node's standing can stop it.
#[test]
fn a_sole_mirror_that_may_be_forgotten_serves_no_outcome() -> Result<(), Violation> {
    let mut story = Story::new(World::new(Dice::new(0), 2, format!("slots = 1\n{TASKS}")), false);
    story.calm()?;
    let jobs = story.leave_one_result()?;
    story.world.switch_off(WORKER);
    assert!(story.are_outcomes_served(&jobs)?);
    let sole = usize::from(story.world.nodes[0].usage()[0] == 0);
    story.world.switch_off(Who::Node(1 - sole));
    story.world.stop(Who::Node(sole), Stop::Kill);
    assert!(!story.are_outcomes_served(&jobs)?);
    story.world.switch_on(Who::Node(1 - sole));
    assert!(story.are_outcomes_served(&jobs)?);
    story.world.switch_off(Who::Node(sole));
    story.world.run_for(30 * SECOND)?;
    story.world.forget(1 - sole, sole);
    story.world.switch_on(Who::Node(sole));
    assert!(!story.are_outcomes_served(&jobs)?);
    Ok(())
}

/// The checker fails a job that has two outcomes, or another in the key ledger.
#[test]
fn a_recovered_worker_signs_no_second_outcome() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.world.command(0, Command::Pause { task: None });
    let draft = Draft { key: Some("FC1".into()), ..story.draft("reagent") };
    let job = story.world.submit(0, vec![draft])[0];
    story.world.run_for(10 * SECOND)?;
    story.world.nodes[2].deaf_until = Duration::MAX;
    story.world.command(0, Command::Resume { pause: None, task: None });
    story.step_until(|story| story.world.checker.outcome(job).is_some())?;
    let world = &mut story.world;
    (world.epoch_may_change, world.checker.lost_with_three_disks) = (true, Some(job));
    world.switch_off(WORKER);
    [0, 1].into_iter().for_each(|gone| world.swap_mirror_disk(gone, &FakeDisk::new()));
    world.nodes[2].deaf_until = Duration::ZERO;
    world.install(0, Site::empty());
    world.switch_on(WORKER);
    for wait in [SECOND, 2 * HOUR, 8 * DAY, 2 * HOUR, 8 * DAY, 2 * HOUR] {
        world.leap(wait);
        world.run_for(60 * SECOND)?;
        world.report.counts.remove("heard: unknown");
        let request = world.clients[0].requests.last().cloned().expect("it made one");
        world.query(0, ClientMessage::Submit(request));
        world.run_for(20 * SECOND)?;
        assert!(world.report.counts.contains_key("heard: unknown"));
    }
    assert_eq!(world.status(0).map(|status| (status.jobs, status.keys)), Some((0, 1)));
    Ok(())
}

#[test]
fn forgotten_nodes_that_thaw_serve_no_outcome() -> Result<(), Violation> {
    let (mut story, jobs) = Story::with_deposits(Third::Unheard)?;
    let world = &mut story.world;
    world.epoch_may_change = true;
    // Otherwise the news would be waiting for them on their links.
    world.stop(Who::Node(2), Stop::Kill);
    for gone in [0, 1] {
        world[Who::Node(gone)].paused_until = world.now + HOUR;
    }
    world.run_for(10 * SECOND)?;
    [0, 1].into_iter().for_each(|gone| world.forget(2, gone));
    world.install(0, Site::empty());
    world.switch_on(WORKER);
    assert!(!story.are_replaced_outcomes_served(&jobs)?);
    Ok(())
}

/// Their nodes are in good standing, since they hear from the third.
#[test]
fn mirrors_that_were_declared_dead_serve_no_outcome() -> Result<(), Violation> {
    let (mut story, jobs) = Story::with_deposits(Third::Unheard)?;
    let world = &mut story.world;
    world.epoch_may_change = true;
    for gone in [0, 1] {
        world.stop(Who::Node(gone), Stop::Kill);
        world[Who::Node(gone)].paused_until = world.now + HOUR;
    }
    world.switch_on(WORKER);
    world.run_for(30 * SECOND)?;
    for gone in [0, 1] {
        world.declare_dead(0, world.nodes[gone].address);
    }
    world.run_for(30 * SECOND)?;
    world.switch_off(WORKER);
    // A handover would give them the new history, which they may serve.
    world.mail.hold(|_| true);
    [0, 1].into_iter().for_each(|gone| world.resume(Who::Node(gone)));
    assert!(!story.are_replaced_outcomes_served(&jobs)?);
    Ok(())
}

/// Nobody reads while the third is still there.
#[test]
fn nodes_that_were_once_frozen_serve_outcomes_without_the_third() -> Result<(), Violation> {
    let (mut story, jobs) = Story::with_deposits(Third::Unheard)?;
    let world = &mut story.world;
    for node in [0, 1] {
        world[Who::Node(node)].paused_until = world.now + 30 * SECOND;
    }
    world.run_for(60 * SECOND)?;
    world.switch_off(Who::Node(2));
    assert!(story.are_outcomes_served(&jobs)?);
    Ok(())
}

#[test]
fn nodes_that_restart_in_turn_serve_outcomes_while_a_third_is_down() -> Result<(), Violation> {
    let (mut story, jobs) = Story::with_deposits(Third::Unheard)?;
    story.world.switch_off(Who::Node(2));
    for node in [0, 1] {
        story.world.stop(Who::Node(node), Stop::Kill);
        assert!(story.are_outcomes_served(&jobs)?);
    }
    [0, 1].into_iter().for_each(|node| story.world.stop(Who::Node(node), Stop::Kill));
    assert!(!story.are_outcomes_served(&jobs)?);
    story.world.forget(0, 2);
    assert!(story.are_outcomes_served(&jobs)?);
    Ok(())
}

impl Story {
    /// The worker and the clients are off.
    fn with_deposits(third: Third) -> Result<(Self, Vec<JobId>), Violation> {
        let mut story = Self::settled(0)?;
        if third == Third::Unheard {
            story.world.nodes[2].mute_until = Duration::MAX;
        }
        let jobs = story.leave_small_results(3)?;
        story.world.run_for(20 * SECOND)?;
        story.world.switch_off(WORKER);
        // After a reboot the other mirrors bring it level.
        story.world.nodes[2].mute_until = Duration::ZERO;
        story.world.stop(Who::Node(2), Stop::PowerLoss);
        story.world.run_for(60 * SECOND)?;
        (0..CLIENTS).for_each(|client| story.world.switch_off(Who::Client(client)));
        assert!(story.are_outcomes_served(&jobs)?);
        Ok((story, jobs))
    }

    /// Returns as soon as its user has the outcome.
    fn leave_one_result(&mut self) -> Result<Vec<JobId>, Violation> {
        let draft = Draft { key: Some("FC1".into()), ..self.draft("quick") };
        let jobs = self.world.submit(0, vec![draft]);
        self.step_until(|story| story.state(jobs[0]).is_some()).map(|()| jobs)
    }

    fn end_an_outage_without(&mut self, stays_down: usize) {
        (0..3).for_each(|node| self.world.stop(Who::Node(node), Stop::Kill));
        self.world.switch_off(Who::Node(stays_down));
    }

    /// The first two nodes are back once the worker has begun an epoch, and it and the third are off.
    fn are_replaced_outcomes_served(&mut self, jobs: &[JobId]) -> Result<bool, Violation> {
        let world = &mut self.world;
        world.run_for(30 * SECOND)?;
        assert!(world.report.counts.contains_key("state: a new epoch"));
        [WORKER, Who::Node(2)].into_iter().for_each(|who| world.switch_off(who));
        [0, 1].into_iter().for_each(|gone| world.resume(Who::Node(gone)));
        self.are_outcomes_served(jobs)
    }

    fn are_outcomes_served(&mut self, jobs: &[JobId]) -> Result<bool, Violation> {
        self.world.run_for(15 * SECOND)?;
        self.world.report.counts.remove(SERVED);
        let user = self.world.clients[0].user.clone();
        self.world.search_for(&user, jobs.iter().map(|&job| (Name::Outcome(job), job)).collect());
        self.world.run_for(6 * SECOND)?;
        Ok(self.world.report.counts.contains_key(SERVED))
    }
}
