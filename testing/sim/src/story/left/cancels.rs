//! Cancels that are left for a job which the worker has accepted.

use super::*;
use crate::world::Role;

const SECOND: Duration = Duration::from_secs(1);

/// A paused worker has the job in its queue.
fn queue_one(seed: u64) -> Told<(Story, JobId)> {
    let world = World::new(Dice::new(seed), 3, format!("slots = 4\n{TASKS}"));
    let mut story = Story::new(world, false);
    story.calm()?;
    story.wait_for(Story::few_or_lagging)?;
    story.world.command(0, Command::Pause { task: None });
    let draft = Draft { leave: true, ..story.draft("quick") };
    let job = story.world.submit(0, vec![draft])[0];
    story.world.run_for(2 * SECOND).map(|()| (story, job))
}

fn leave_cancel(story: &mut Story, job: JobId) -> Told {
    story.world.cancel(0, job);
    story.world.leave(0, &[job]);
    for _ in 0..5000 {
        if story.entry_at(0, job).is_some_and(|it| it.cancel_left) {
            story.world.switch_off(Who::Client(0));
            return Ok(());
        }
        story.world.run_for(SECOND / 1000)?;
    }
    fail(Promise::Progress, "the cancel is never left".into())
}

fn resume_and_expect_no_start(story: &mut Story, job: JobId) -> Told {
    story.world.command(0, Command::Resume { pause: None, task: None });
    story.world.run_for(30 * SECOND)?;
    if story.world.checker.has_run(job) {
        return fail(Promise::P4, format!("job {job:?} started although its cancel was left"));
    }
    assert_eq!(story.world.status(0).map(|it| it.queued + it.running), Some(0));
    Ok(())
}

/// The worker's link to its mirrors stays up, and their last replies are older than the cancel.
#[test]
fn a_start_does_not_overtake_a_cancel_that_was_just_left() -> Told {
    for seed in 0..20 {
        let (mut story, job) = queue_one(seed)?;
        story.world.lose_link(WORKER, Role::Control);
        leave_cancel(&mut story, job)?;
        resume_and_expect_no_start(&mut story, job)?;
    }
    Ok(())
}

#[test]
fn a_left_cancel_lasts_as_long_as_its_job() -> Told {
    let (mut story, job) = queue_one(0)?;
    story.world.switch_off(WORKER);
    leave_cancel(&mut story, job)?;
    for _ in 0..10 {
        story.world.leap(DAY);
        story.world.run_for(10 * SECOND)?;
    }
    story.world.switch_on(WORKER);
    story.world.run_for(10 * SECOND)?;
    resume_and_expect_no_start(&mut story, job)
}
