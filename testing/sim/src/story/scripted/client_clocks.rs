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
