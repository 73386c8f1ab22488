//! What is left must keep its meaning, however late the worker reads it.

use super::*;
use crate::world::Role;
use sealrun_protocol::job::{Action, Verdict};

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

#[test]
fn a_request_that_was_left_in_a_lost_epoch_gets_a_signed_answer() -> Told {
    let (mut story, _) = queue_one(0)?;
    story.world.switch_off(WORKER);
    let draft = Draft { leave: true, ..story.draft("quick") };
    let job = story.world.submit(0, vec![draft])[0];
    story.world.run_for(30 * SECOND)?;
    assert!(story.entry_at(0, job).is_some_and(|it| it.left));
    story.world.switch_off(Who::Client(0));
    story.world.epoch_may_change = true;
    (0..2).for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
    story.world.run_for(10 * SECOND)?;
    story.world.switch_on(WORKER);
    story.world.run_for(120 * SECOND)?;
    story.world.switch_off(WORKER);
    story.world.switch_on(Who::Client(0));
    story.world.run_for(120 * SECOND)?;
    let verdict = story.entry_at(0, job).and_then(|it| it.verdict());
    assert!(matches!(verdict, Some(Verdict::Unknown(_))), "{verdict:?}");
    assert!(!story.world.checker.has_run(job));
    Ok(())
}

fn keyed(story: &mut Story, task: &str) -> Draft {
    Draft { key: Some("FC1".into()), ..story.draft(task) }
}

fn cancel_by_key(story: &mut Story) -> Draft {
    Draft { action: Action::CancelKey, ..keyed(story, "") }
}

fn let_the_guest_in(story: &mut Story) -> Told {
    story.world.change_grant(0, Some(Vec::new()));
    story.world.query(GUEST, ClientMessage::Tasks);
    story.world.run_for(5 * SECOND)
}

fn keys_and_queue(story: &Story) -> Option<(usize, usize)> {
    story.world.status(0).map(|status| (status.keys, status.queued))
}

/// The worker would otherwise refuse the copy that is sent, and obey the one that is left.
#[test]
fn a_sent_cancel_by_key_counts_under_its_users_later_grant() -> Told {
    let (mut story, _) = queue_one(0)?;
    let_the_guest_in(&mut story)?;
    story.world.stop(Who::Client(GUEST), crate::world::Stop::Kill);
    story.world.switch_off(Who::Client(GUEST));
    for tasks in [None, Some(Vec::new())] {
        story.world.change_grant(0, tasks);
        story.world.run_for(SECOND)?;
    }
    story.world.switch_off(WORKER);
    story.world.switch_on(Who::Client(GUEST));
    story.world.run_for(SECOND)?;
    let cancel = cancel_by_key(&mut story);
    story.world.submit(GUEST, vec![cancel]);
    story.world.switch_on(WORKER);
    story.world.run_for(60 * SECOND)?;
    assert_eq!(keys_and_queue(&story), Some((1, 1)));
    Ok(())
}

/// The worker refuses a left cancel by key as expired, while the third node is cut off with its copy.
fn refuse_a_left_cancel() -> Told<Story> {
    let (mut story, _) = queue_one(0)?;
    story.world.query(1, ClientMessage::Tasks);
    story.world.run_for(SECOND)?;
    story.world.switch_off(WORKER);
    let cancel = Draft { lifetime_ms: Some(20_000), leave: true, ..cancel_by_key(&mut story) };
    story.world.submit(1, vec![cancel]);
    story.world.run_for(10 * SECOND)?;
    story.world.switch_off(Who::Client(1));
    story.world.nodes[2].deaf_until = Duration::MAX;
    story.world.run_for(60 * SECOND)?;
    story.world.switch_on(WORKER);
    story.world.run_for(60 * SECOND)?;
    assert_eq!(keys_and_queue(&story), Some((0, 1)));
    Ok(story)
}

#[test]
fn a_refused_cancel_that_comes_back_spares_a_later_job() -> Told {
    let mut story = refuse_a_left_cancel()?;
    let run = keyed(&mut story, "quick");
    story.world.submit(0, vec![run]);
    story.world.run_for(10 * SECOND)?;
    story.world.nodes[2].deaf_until = Duration::ZERO;
    story.world.run_for(120 * SECOND)?;
    assert_eq!(keys_and_queue(&story), Some((1, 2)));
    Ok(())
}

#[test]
fn a_refused_cancel_that_comes_back_spares_a_job_that_is_left_later() -> Told {
    let mut story = refuse_a_left_cancel()?;
    story.world.switch_off(WORKER);
    story.world.nodes[2].deaf_until = Duration::ZERO;
    story.world.run_for(60 * SECOND)?;
    let run = Draft { leave: true, ..keyed(&mut story, "quick") };
    story.world.submit(0, vec![run]);
    story.world.run_for(30 * SECOND)?;
    story.world.switch_off(Who::Client(0));
    story.world.nodes[0].deaf_until = Duration::MAX;
    story.world.switch_on(WORKER);
    story.world.run_for(120 * SECOND)?;
    assert_eq!(keys_and_queue(&story), Some((1, 2)));
    Ok(())
}

/// The owner frees the key `used` after a cancel of FC1 was saved. Returns whether that cancel spends FC1.
fn saved_cancel_spends_its_key(used: &str, is_left: bool) -> Told<bool> {
    let (mut story, _) = queue_one(0)?;
    story.world.command(0, Command::Resume { pause: None, task: None });
    let first = Draft { key: Some(used.into()), ..story.draft("quick") };
    story.world.submit(0, vec![first]);
    story.world.query(1, ClientMessage::Tasks);
    story.world.run_for(30 * SECOND)?;
    story.world.switch_off(WORKER);
    let lifetime_ms = Some(sealrun_protocol::limits::MAX_LIFETIME_MS);
    let cancel = Draft { lifetime_ms, ..cancel_by_key(&mut story) };
    let cancel = story.world.submit(1, vec![cancel]);
    story.world.switch_off(Who::Client(1));
    story.world.run_for(120 * SECOND)?;
    story.world.switch_on(WORKER);
    story.world.run_for(30 * SECOND)?;
    story.world.command(0, Command::ForgetKeys { name: "owner".into(), keys: vec![used.into()] });
    story.world.run_for(10 * SECOND)?;
    assert_eq!(keys_and_queue(&story), Some((0, 0)));
    if is_left {
        story.world.switch_off(WORKER);
    }
    story.world.switch_on(Who::Client(1));
    story.world.run_for(60 * SECOND)?;
    let entry = story.entry_at(1, cancel[0]).expect("it was saved");
    assert_eq!((entry.cancel_left, entry.is_open()), (is_left, is_left));
    if is_left {
        story.world.switch_on(WORKER);
        story.world.run_for(60 * SECOND)?;
    }
    Ok(keys_and_queue(&story) == Some((1, 0)))
}

#[test]
fn a_saved_cancel_is_void_only_if_its_own_key_was_freed_and_it_was_not_left() -> Told {
    assert!(!saved_cancel_spends_its_key("FC1", false)?, "it spent a key that was freed");
    assert!(saved_cancel_spends_its_key("FC2", false)?, "another key voided it");
    assert!(saved_cancel_spends_its_key("FC1", true)?, "it was left, and not obeyed");
    Ok(())
}

#[test]
fn a_left_cancel_by_a_colleagues_key_stops_its_users_own_job() -> Told {
    let (mut story, _) = queue_one(0)?;
    let_the_guest_in(&mut story)?;
    let reagent = keyed(&mut story, "reagent");
    story.world.submit(GUEST, vec![reagent]);
    story.world.run_for(5 * SECOND)?;
    let drafts = vec![keyed(&mut story, "quick"), cancel_by_key(&mut story)];
    let jobs = leave_for_a_minute(&mut story, drafts, 0)?;
    assert_eq!(story.world.status(0).map(|status| status.keys), Some(2));
    assert!(!story.world.checker.has_run(jobs[0]));
    Ok(())
}

#[test]
fn a_key_from_before_require_key_outlasts_that_setting() -> Told {
    let marked = format!("slots = 4\n{TASKS}");
    let unmarked = marked.replace("require_key = true", "require_key = false");
    let renamed = marked.replace("tasks.reagent", "tasks.renamed");
    let reload = |story: &mut Story, text: &String| {
        story.world.settings.clone_from(text);
        story.world.add_setting(0, "");
        story.world.run_for(5 * SECOND)
    };
    for last in [&unmarked, &renamed] {
        let mut story = Story::new(World::new(Dice::new(0), 3, unmarked.clone()), false);
        story.calm()?;
        let_the_guest_in(&mut story)?;
        let first = keyed(&mut story, "reagent");
        story.world.submit(0, vec![first]);
        story.world.run_for(30 * SECOND)?;
        [&marked, last].into_iter().try_for_each(|text| reload(&mut story, text))?;
        // The checker knows a reagent by its task's name, and a cancel names none.
        let second =
            if last == &renamed { cancel_by_key(&mut story) } else { keyed(&mut story, "reagent") };
        let job = story.world.submit(GUEST, vec![second])[0];
        story.world.run_for(10 * SECOND)?;
        let verdict = story.entry_at(GUEST, job).and_then(|it| it.verdict());
        assert!(matches!(verdict, Some(Verdict::Held(_))), "{verdict:?}");
    }
    Ok(())
}

#[test]
fn a_cancel_by_key_without_a_grant_is_not_refused_and_then_obeyed() -> Told {
    let (mut story, _) = queue_one(0)?;
    let_the_guest_in(&mut story)?;
    story.world.change_grant(0, None);
    let cancel = cancel_by_key(&mut story);
    story.world.submit(GUEST, vec![cancel]);
    story.world.run_for(10 * SECOND)?;
    let_the_guest_in(&mut story)?;
    for request in story.world.clients[GUEST].requests.clone() {
        story.world.query(GUEST, ClientMessage::Submit(request));
    }
    story.world.run_for(10 * SECOND)?;
    assert_eq!(keys_and_queue(&story), Some((1, 1)));
    Ok(())
}
