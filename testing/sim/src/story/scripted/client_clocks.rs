//! Deadlines of requests that are made while their worker is off, under a client's wrong clock.

use super::{DAY, HOUR, WORKER};
use crate::{
    Promise, Violation,
    dice::Dice,
    story::{Story, TASKS, questions::require},
    world::{Who, World},
};
use sealrun_client::core::Draft;
use sealrun_protocol::message::ClientMessage;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR_MS: i64 = HOUR.as_millis() as i64;

/// Leaves a job for 10 minutes, a day after the last card, and says whether it runs when the worker
/// returns after `absence`. The client's clock and the three nodes' are so far ahead.
fn runs(ahead_ms: [i64; 4], absence: Duration) -> Result<bool, Violation> {
    let mut story = Story::new(World::new(Dice::new(1), 3, TASKS.into()), false);
    story.calm()?;
    story.wait_for(Story::few_or_lagging)?;
    story.world.are_tasks_sure = true;
    story.world.query(0, ClientMessage::Tasks);
    story.world.run_for(MINUTE)?;
    story.world.switch_off(WORKER);
    story.world.leap(DAY);
    story.world[Who::Client(0)].skew_ms += ahead_ms[0];
    (0..3).for_each(|node| story.world[Who::Node(node)].skew_ms += ahead_ms[1 + node]);
    story.world.run_for(MINUTE)?;
    let draft = Draft { leave: true, lifetime_ms: Some(600_000), ..story.draft("quick") };
    story.world.submit_under_card(0, draft);
    story.world.run_for(MINUTE)?;
    let book = story.world.clients[0].book().expect("it runs");
    let (job, _) = book.jobs().into_iter().find(|(_, it)| it.left).expect("it was left");
    story.world.switch_off(Who::Client(0));
    story.world.run_for(absence)?;
    story.world.switch_on(WORKER);
    story.world.run_for(MINUTE)?;
    Ok(story.world.checker.has_run(job))
}

#[test]
fn a_step_of_a_clients_clock_stretches_no_left_request() -> Result<(), Violation> {
    for hours in [[0; 4], [1, 0, 0, 0], [1, 1, 0, 0], [1, 0, 1, 0], [1, 0, 0, 1]] {
        let ahead_ms = hours.map(|hours| hours * HOUR_MS);
        let has_run = runs(ahead_ms, 20 * MINUTE)?;
        require(!has_run, Promise::P4, format!("an expired request ran under {ahead_ms:?}"))?;
        require(
            runs(ahead_ms, MINUTE)?,
            Promise::Progress,
            format!("none ran under {ahead_ms:?}"),
        )?;
    }
    Ok(())
}

/// Saves a job for 10 minutes while no node answers, a day after the last card. The nodes return after
/// `outage`, and the worker `absence` later. Says whether it runs.
fn runs_if_made_blind(ahead_ms: i64, [outage, absence]: [Duration; 2]) -> Result<bool, Violation> {
    let mut story = Story::new(World::new(Dice::new(1), 3, TASKS.into()), false);
    story.calm()?;
    story.wait_for(Story::few_or_lagging)?;
    let world = &mut story.world;
    world.are_tasks_sure = true;
    world.query(0, ClientMessage::Tasks);
    world.run_for(MINUTE)?;
    let nodes = [0, 1, 2].map(Who::Node);
    nodes.into_iter().chain([WORKER]).for_each(|who| world.switch_off(who));
    world.leap(DAY);
    world[Who::Client(0)].skew_ms += ahead_ms;
    world.run_for(MINUTE)?;
    let draft = Draft { leave: true, lifetime_ms: Some(600_000), ..story.draft("quick") };
    let world = &mut story.world;
    world.submit_under_card(0, draft);
    world.run_for(outage)?;
    let book = world.clients[0].book().expect("it runs");
    let (job, _) = book.jobs().into_iter().find(|(_, it)| it.is_open()).expect("it was saved");
    nodes.into_iter().for_each(|who| world.switch_on(who));
    world.run_for(absence)?;
    // So only a request that was left can run.
    world.switch_off(Who::Client(0));
    world.switch_on(WORKER);
    world.run_for(MINUTE)?;
    Ok(world.checker.has_run(job))
}

#[test]
fn a_request_that_was_dated_blind_is_left_only_if_its_deadline_is_true() -> Result<(), Violation> {
    for times in [[MINUTE, 20 * MINUTE], [20 * MINUTE, 2 * MINUTE]] {
        require(!runs_if_made_blind(HOUR_MS, times)?, Promise::P4, "an expired request ran")?;
    }
    require(runs_if_made_blind(0, [MINUTE, 2 * MINUTE])?, Promise::Progress, "a sound one did not")
}
