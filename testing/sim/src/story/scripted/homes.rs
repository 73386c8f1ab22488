//! What a home saves, and how far it may go by that.

use crate::{
    Violation,
    story::Story,
    world::{Stop, Who},
};
use sealrun_client::core::{Draft, Given, MAX_HELD_BYTES};
use sealrun_protocol::job::Payload;
use sealrun_storage::fake::FakeDisk;
use std::time::Duration;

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

#[test]
fn a_job_that_ended_while_the_disk_was_full_is_not_left_open_in_history() -> Result<(), Violation> {
    for seed in 0..16 {
        let mut story = Story::settled(seed)?;
        let draft = story.draft("quick");
        story.world.submit(0, vec![draft]);
        story.world.clients[0].disk.set_capacity(Some(0));
        story.wait_for(Story::open_work)?;
        story.world.clients[0].disk.set_capacity(None);
        for _ in 0..20 {
            story.leave_small_results(1)?;
        }
        story.world.stop(Who::Client(0), Stop::Kill);
        story.calm()?;
    }
    Ok(())
}

#[test]
fn a_large_request_is_sent_from_the_disk() -> Result<(), Violation> {
    for seed in 0..8 {
        let mut story = Story::settled(seed)?;
        story.world.switch_off(Who::Copy(0));
        let drafts = [1, 2, 3].map(|byte| {
            let inputs = Some(Payload::Inline(vec![byte; 2 * MAX_HELD_BYTES]));
            Draft { inputs, ..story.draft("quick") }
        });
        let jobs = story.world.submit(0, drafts.into());
        story.world.stop(Who::Client(0), [Stop::Kill, Stop::PowerLoss][seed as usize % 2]);
        story.world.switch_on(Who::Copy(0));
        story.calm()?;
        assert_eq!(jobs.iter().filter_map(|job| story.world.checker.outcome(*job)).count(), 3);
    }
    Ok(())
}

/// The worker may have come back, refused it, and gone again.
#[test]
fn a_repeated_leave_does_not_go_by_what_was_saved() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.world.switch_off(Who::Copy(0));
    let draft = Draft { key: Some("FC1".into()), leave: true, ..story.draft("quick") };
    let is_handed_over = |story: &Story, job| story.entry(job).is_handed_over();
    let job = story.world.submit(0, vec![draft.clone()])[0];
    for _ in 0..2 {
        story.step_until(|story| is_handed_over(story, job))?;
        assert_eq!(story.world.submit(0, vec![draft.clone()]), [job]);
        assert!(!is_handed_over(&story, job), "no mirror has been asked");
    }
    Ok(())
}

#[test]
fn a_correction_is_not_left_behind_a_request_that_was_given_up() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.world.switch_off(Who::Copy(0));
    let wrong = Draft { key: Some("FC1".into()), leave: false, ..story.draft("quick") };
    let mut right = Draft { leave: true, ..wrong.clone() };
    right.params.insert("n".into(), "77777".into());
    let job = story.world.submit(0, vec![wrong])[0];
    let stopped = story.world.command_beside(0, |it| it.plan(vec![right]));
    assert_eq!(stopped.err().and_then(|error| error.job()), Some(job));
    Ok(())
}

#[test]
fn a_home_that_is_replaced_under_its_client_forgets_no_job() -> Result<(), Violation> {
    for seed in 0..8 {
        let mut story = Story::settled(seed)?;
        story.world.switch_off(Who::Copy(0));
        let outbox = story.world.clients[0].disk.folder("home").child("outbox");
        let newest = || {
            let names = outbox.names().unwrap().into_iter();
            names.filter(|name| name.contains('-')).max().unwrap()
        };
        let (name, drafts) = (newest(), [story.draft("quick"), story.draft("quick")]);
        let copy = outbox.read(&name).unwrap();
        let before = story.world.submit(0, vec![drafts[0].clone()])[0];
        if newest() != name {
            continue;
        }
        outbox.replace(&name, &copy).unwrap();
        let after = story.world.submit(0, vec![drafts[1].clone()])[0];
        for (draft, job) in drafts.into_iter().zip([before, after]) {
            let stopped = story.world.command_beside(0, |it| it.plan(vec![draft]));
            assert_eq!(stopped.err().and_then(|error| error.job()), Some(job));
        }
    }
    Ok(())
}

#[test]
fn a_keyed_row_goes_to_no_other_worker_while_it_is_open() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let first = Draft { key: Some("S1".into()), again: false, ..story.draft("quick") };
    let both = [Draft { worker: Default::default(), ..first.clone() }, first.clone()];
    story.world.submit(0, vec![first]);
    assert!(story.world.command_beside(0, |it| it.check_moves(&both[..1])).is_err());
    assert!(story.world.command_beside(0, |it| it.check_moves(&both)).is_ok());
    story.calm()?;
    assert!(story.world.command_beside(0, |it| it.check_moves(&both[..1])).is_ok());
    Ok(())
}

#[test]
fn an_end_that_nobody_saw_stops_a_repeat_even_from_history() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let draft = story.draft("quick");
    let job = story.world.submit(0, vec![draft.clone()])[0];
    for _ in 0..20 {
        story.leave_small_results(1)?;
    }
    let stopped = story.world.command_beside(0, |it| it.plan(vec![draft.clone()]));
    assert_eq!(stopped.err().and_then(|error| error.job()), Some(job));
    story.world.transact(0, |it| Ok(it.state().core.note_given(job, Given::End)));
    assert!(story.world.command_beside(0, |it| it.plan(vec![draft])).is_ok());
    Ok(())
}

/// The one mirror that is left of the saved card has no small results.
#[test]
fn a_home_with_an_old_card_finds_the_new_members() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, [_, holders @ ..]) = Story::with_a_witness(seed)?;
        story.world.large_outputs_percent = 100;
        story.world.large_output_bytes = 4000;
        // A simulated task now and then fails to start.
        let job = loop {
            let draft = Draft { key: Some(format!("FC{}", story.drafts)), ..story.draft("quick") };
            let job = story.world.submit(0, vec![draft])[0];
            story.step_until(|it| it.world.checker.has_run(job) || it.state(job).is_some())?;
            if story.world.checker.has_run(job) {
                break job;
            }
        };
        story.world.switch_off(Who::Client(0));
        story.world.run_for(Duration::from_secs(30))?;
        for node in holders {
            story.world.swap_mirror_disk(node, &FakeDisk::new());
            story.world.run_for(Duration::from_secs(120))?;
        }
        story.world.switch_off(Who::Copy(0));
        story.world.switch_on(Who::Client(0));
        story.step_until(|story| {
            story.world.clients[0].book().and_then(|it| it.job(job)?.verdict()).is_some()
        })?;
    }
    Ok(())
}

#[test]
fn a_client_that_has_acted_sends_a_cancel_that_another_command_could_not() -> Result<(), Violation>
{
    let mut story = Story::settled(0)?;
    let [first, cancelled, later] = [(); 3].map(|()| story.draft("quick"));
    story.world.submit(0, vec![first]);
    let job = story.world.command_beside(0, |it| {
        let job = it.save(vec![cancelled])?[0];
        it.cancel(job)
    });
    let job = job.expect("the disk is sound");
    story.world.submit(0, vec![later]);
    story.world.run_for(std::time::Duration::from_secs(20))?;
    let is_open = story
        .world
        .command_beside(0, |it| it.recall(job).map(|()| it.state().core.book().is_open(job)));
    assert!(!is_open.expect("the disk is sound"));
    Ok(())
}
