//! Steps whose sources' worker is silent, or has yet to be given them.

use crate::{
    Violation,
    dice::Dice,
    story::{DAY, HOUR, Story, TASKS, pipelines::JOIN},
    world::{Sizes, Stop, Who, World},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{
    JobId,
    job::{Request, State},
    message::ClientMessage,
};
use std::time::Duration;

type Told<T = ()> = Result<T, Violation>;

const A_WHILE: Duration = Duration::from_secs(90);

#[test]
fn steps_read_from_the_mirrors_of_a_silent_worker() -> Told {
    let mut story = lab()?;
    let (small, large) = (finish(&mut story, "A", 0)?, finish(&mut story, "B", 100)?);
    // A step that left files could leave a FIFO by chance, and fail for that.
    story.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
    story.world.loses_calls_to_self = true;
    story.world.switch_off(Who::Node(1));
    let files = [(small, "stdout"), (large, "data")];
    let steps = [1, 200].map(|times| story.submit_step(0, &files.repeat(times), true));
    story.world.run_for(A_WHILE)?;
    for step in steps.map(|it| story.world.checker.outcome(it?)) {
        assert_eq!(step.map(|it| it.state), Some(State::Succeeded), "{step:?}");
    }
    story.judge_takers()
}

#[test]
fn the_mirrors_lend_nothing_that_is_deleted() -> Told {
    let mut story = lab()?;
    let source = finish(&mut story, "A", 100)?;
    story.world.checker.note_release(source, true);
    story.world.query(0, ClientMessage::Delete(source));
    story.world.run_for(A_WHILE)?;
    story.world.loses_calls_to_self = true;
    // It would fail as soon as it saw the listing in the outcome.
    let step = story.submit_step(0, &[(source, "absent")], true).expect("it is new");
    story.world.run_for(A_WHILE)?;
    assert_eq!(story.state(step), None);
    story.world.loses_calls_to_self = false;
    story.world.run_for(A_WHILE)?;
    assert_eq!(story.state(step), Some(State::Failed));
    Ok(())
}

#[test]
fn steps_wait_for_a_request_that_has_yet_to_arrive() -> Told {
    let mut story = lab()?;
    story.world.switch_off(Who::Copy(0));
    let drafts = vec![story.draft("quick"), story.draft("quick")];
    let sources = story.world.submit(0, drafts);
    let late =
        story.world.clients[0].requests.iter().find(|it| Request::id(it) == sources[0]).cloned();
    let named = [(0, false), (0, true), (1, false), (1, true)];
    let steps =
        named.map(|(at, is_remote)| story.submit_step(0, &[(sources[at], "stdout")], is_remote));
    // The user's other machine sends the steps, and later only one of their sources.
    story.world.switch_off(Who::Client(0));
    story.world.run_for(A_WHILE)?;
    story.world.switch_on(Who::Copy(0));
    for request in story.world.clients[0].requests.clone() {
        if steps.contains(&Some(Request::id(&request))) {
            story.world.query(1, ClientMessage::Submit(request));
        }
    }
    let states = |story: &Story| steps.map(|it| Some(story.world.checker.outcome(it?)?.state));
    story.world.run_for(A_WHILE)?;
    story.world.stop(Who::Copy(0), Stop::Kill);
    story.world.run_for(A_WHILE)?;
    assert_eq!(states(&story), [None; 4]);
    story.world.query(1, ClientMessage::Submit(late.expect("it was saved")));
    story.world.run_for(A_WHILE)?;
    story.world.leap(2 * HOUR);
    story.world.run_for(A_WHILE)?;
    for request in story.world.clients[0].requests.clone() {
        if steps.contains(&Some(Request::id(&request))) {
            story.world.query(1, ClientMessage::Submit(request));
        }
    }
    story.world.run_for(A_WHILE)?;
    let expected = [State::Succeeded, State::Succeeded, State::Failed, State::Failed];
    assert_eq!(states(&story), expected.map(Some));
    Ok(())
}

/// Only the left source is worth waiting for until its deadline, and that one succeeds.
#[test]
fn a_step_fails_at_once_for_a_forgotten_source_beside_a_left_one() -> Told {
    let mut story = lab()?;
    let draft = story.draft("quick");
    let old = story.world.submit(0, vec![draft])[0];
    for time in [2 * HOUR, 9 * DAY].repeat(2) {
        story.calm()?;
        story.world.leap(time);
    }
    story.calm()?;
    story.world.switch_off(Who::Copy(0));
    let draft = Draft { leave: true, ..story.draft("quick") };
    let files = [(story.world.submit(0, vec![draft])[0], "stdout"), (old, "stdout")];
    let steps = [1, 200].map(|times| story.submit_step(0, &files.repeat(times), true));
    story.world.switch_on(Who::Copy(0));
    story.world.run_for(A_WHILE)?;
    assert_eq!(steps.map(|it| story.state(it?)), [Some(State::Failed); 2]);
    Ok(())
}

fn lab() -> Told<Story> {
    let mut world = World::new(Dice::new(0), 3, format!("{TASKS}{JOIN}"));
    (world.has_pipelines, world.are_tasks_sure, world.tampering_percent) = (true, true, 0);
    let mut story = Story::new(world, false);
    story.calm().map(|()| story)
}

fn finish(story: &mut Story, key: &str, large_percent: usize) -> Told<JobId> {
    story.world.set_output_sizes(Sizes { percent: large_percent, pieces: vec![2] });
    let draft = Draft { key: Some(key.into()), ..story.draft("quick") };
    let job = story.world.submit(0, vec![draft])[0];
    story.world.run_for(A_WHILE)?;
    Ok(job)
}
