//! Power cuts at each write of a client's change of segment.

use crate::{
    Violation,
    story::Story,
    world::{Stop, Who},
};

#[test]
fn a_job_that_was_left_in_history_has_its_outcome_after_a_power_cut() -> Result<(), Violation> {
    for (seed, writes) in (0..3).flat_map(|seed| (0..6).map(move |writes| (seed, writes))) {
        let mut story = Story::settled(seed)?;
        story.leave_small_results(1)?;
        story.world.clients[0].disk.fail_after(writes);
        story.world.transact(0, |_| Ok(()));
        story.world.clients[0].disk.power_loss(0);
        story.world.stop(Who::Client(0), Stop::Kill);
        story.calm()?;
    }
    Ok(())
}
