//! What is left must keep its meaning, however late the worker reads it.

use super::*;
use crate::world::Role;
use sealrun_protocol::job::Action;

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

/// Switches the worker off, and leaves these for it. It returns a minute later.
fn leave_for_a_minute(story: &mut Story, drafts: Vec<Draft>, skew_ms: i64) -> Told<Vec<JobId>> {
    story.world.query(1, ClientMessage::Tasks);
    story.world.run_for(SECOND)?;
    story.world.switch_off(WORKER);
    let mut jobs = Vec::new();
    for (client, draft) in drafts.into_iter().enumerate() {
        jobs.extend(story.world.submit(client, vec![Draft { leave: true, ..draft }]));
        story.world.run_for(10 * SECOND)?;
        let entry = story.entry_at(client, jobs[client]);
        assert!(entry.is_some_and(|it| it.left || it.cancel_left));
        story.world.switch_off(Who::Client(client));
    }
    story.world.run_for(60 * SECOND)?;
    story.world[WORKER].skew_ms = skew_ms;
    story.world.switch_on(WORKER);
    story.world.run_for(10 * SECOND)?;
    story.world.command(0, Command::Resume { pause: None, task: None });
    story.world.run_for(10 * SECOND).map(|()| jobs)
}

#[test]
fn a_request_stays_expired_for_a_worker_that_returns_with_a_slow_clock() -> Told {
    for seed in 0..6 {
        let (mut story, _) = queue_one(seed)?;
        let lasting = |ms: u64| Draft {
            lifetime_ms: Some(ms),
            key: Some(format!("FC{ms}")),
            ..story.draft("quick")
        };
        let drafts = [50_000, 120_000].map(lasting).into();
        let jobs = leave_for_a_minute(&mut story, drafts, -300_000)?;
        // The other is accepted. A simulated task now and then fails to start.
        assert_eq!(story.world.status(0).map(|status| status.keys), Some(1));
        assert!(!story.world.checker.has_run(jobs[0]));
    }
    Ok(())
}

#[test]
fn a_left_cancel_by_key_counts_past_its_deadline() -> Told {
    let (mut story, _) = queue_one(0)?;
    // A third mirror would bring the cancel again, once the job is accepted.
    story.world.switch_off(Who::Node(2));
    story.world.run_for(30 * SECOND)?;
    let run = Draft { key: Some("FC1".into()), ..story.draft("quick") };
    let cancel = Draft::new(run.worker, Action::CancelKey);
    let cancel = Draft { key: run.key.clone(), lifetime_ms: Some(20_000), ..cancel };
    let jobs = leave_for_a_minute(&mut story, vec![run, cancel], 0)?;
    assert_eq!(story.world.status(0).map(|status| status.keys), Some(1));
    assert!(!story.world.checker.has_run(jobs[0]));
    Ok(())
}

#[test]
fn a_left_cancel_by_key_counts_under_its_users_later_grant() -> Told {
    let (mut story, _) = queue_one(0)?;
    story.world.change_grant(0, Some(Vec::new()));
    story.world.query(GUEST, ClientMessage::Tasks);
    story.world.run_for(SECOND)?;
    // The card is not synced, so a power cut could take it.
    story.world.stop(Who::Client(GUEST), crate::world::Stop::Kill);
    story.world.switch_off(Who::Client(GUEST));
    for tasks in [None, Some(Vec::new())] {
        story.world.change_grant(0, tasks);
        story.world.run_for(SECOND)?;
    }
    story.world.switch_off(WORKER);
    story.world.switch_on(Who::Client(GUEST));
    story.world.run_for(SECOND)?;
    let cancel = Draft::new(story.draft("quick").worker, Action::CancelKey);
    story.world.submit(GUEST, vec![Draft { key: Some("FC1".into()), leave: true, ..cancel }]);
    story.world.run_for(10 * SECOND)?;
    story.world.switch_off(Who::Client(GUEST));
    story.world.switch_on(WORKER);
    story.world.run_for(10 * SECOND)?;
    assert_eq!(story.world.status(0).map(|status| status.keys), Some(1));
    Ok(())
}

#[test]
fn a_request_for_an_earlier_epoch_is_not_called_left() -> Told {
    let (mut story, _) = queue_one(0)?;
    story.world.switch_off(Who::Client(0));
    story.world.switch_off(WORKER);
    story.world.epoch_may_change = true;
    (0..2).for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
    story.world.run_for(10 * SECOND)?;
    story.world.switch_on(WORKER);
    story.world.run_for(120 * SECOND)?;
    story.world.switch_off(WORKER);
    story.world.switch_on(Who::Client(0));
    story.world.run_for(SECOND)?;
    let draft = Draft { leave: true, ..story.draft("quick") };
    let job = story.world.submit(0, vec![draft])[0];
    story.world.run_for(30 * SECOND)?;
    let said = story.entry_at(0, job).map(|it| (it.left, it.not_left));
    assert_eq!(said, Some((false, Some(NotLeft::OtherEpoch))));
    Ok(())
}
