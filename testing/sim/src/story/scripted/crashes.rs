//! Stories of what a crash must not cost.

use super::{HOUR, WORKER, witnesses::SECOND};
use crate::{Violation, story::Story, world::Stop};
use sealrun_protocol::job::State;

#[test]
fn a_power_cut_in_a_commit_pauses_no_instrument() -> Result<(), Violation> {
    let mut interrupted = 0;
    for events in 0..30 {
        let mut story = Story::settled(events % 3)?;
        (story.world.are_tasks_sure, story.world.tampering_percent) = (true, 0);
        let [first, second] = ["single"; 2].map(|task| story.draft(task));
        let job = story.world.submit(0, vec![first])[0];
        story.step_until(|story| story.world.shims.is_running(job))?;
        // So the mirrors could have the next entry long before this disk.
        story.world[WORKER].slow_disk_until = story.world.now + HOUR;
        let next = story.world.submit(0, vec![second])[0];
        for _ in 0..events {
            story.world.run_through_event_at(WORKER)?;
        }
        story.world.stop(WORKER, Stop::PowerLoss);
        story.world[WORKER].slow_disk_until = story.world.now;
        story.world.run_for(60 * SECOND)?;
        assert!(story.state(next).is_some(), "a cut after {events} events paused the instrument");
        interrupted += u32::from(story.state(job) == Some(State::Interrupted));
    }
    assert!(interrupted > 0);
    Ok(())
}
