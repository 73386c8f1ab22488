//! When the same command may start its work anew.

use crate::{Violation, story::Story, world::Who};
use sealrun_client::core::{Draft, Fact, Given, Plan, Record};
use sealrun_protocol::JobId;
use std::time::Duration;

#[test]
fn only_saved_files_end_a_wish_for_them() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.world.large_outputs_percent = 100;
    let draft = story.draft("quick");
    let job = story.world.submit(0, vec![draft.clone()])[0];
    story.world.transact(0, |it| Ok(it.state().core.note_wanted(job, Given::Files)));
    story.wait_for(Story::open_work)?;
    for given in [Given::End, Given::Output, Given::Files] {
        story.give(job, given);
        assert_eq!(story.stopped_by(&draft), (given < Given::Files).then_some(job));
    }
    Ok(())
}

#[test]
fn an_older_replicate_that_ends_last_does_not_hide_a_newer() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let draft = story.draft("quick");
    let again = Draft { again: true, ..draft.clone() };
    let older = story.world.submit(0, vec![draft.clone()])[0];
    let newer = story.world.submit(0, vec![again])[0];
    story.wait_for(Story::open_work)?;
    assert_eq!(story.stopped_by(&draft), Some(newer));
    // It has given way already, so its end has left nothing for history to find.
    assert!(!story.give(older, Given::Files));
    for _ in 0..20 {
        story.leave_small_results(1)?;
    }
    assert_eq!(story.stopped_by(&draft), Some(newer));
    Ok(())
}

#[test]
fn a_cancelled_request_that_expired_is_not_made_anew() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.world.switch_off(Who::Copy(0));
    let draft = Draft {
        key: Some("FC1".into()),
        lifetime_ms: Some(1000),
        again: false,
        ..story.draft("quick")
    };
    let job = story.world.submit(0, vec![draft.clone()])[0];
    story.world.cancel(0, job);
    story.world.run_for(Duration::from_secs(600))?;
    story.world.switch_on(Who::Copy(0));
    story.calm()?;
    let mut repeat = |again| {
        let plan =
            story.world.command_beside(0, |it| it.plan(vec![Draft { again, ..draft.clone() }]));
        plan.expect("nothing stops it").jobs[0]
    };
    assert_eq!(repeat(false), job);
    assert_ne!(repeat(true), job);
    Ok(())
}

/// The cancel is saved as another machine would, which has not seen the twin.
#[test]
fn an_open_client_stops_sending_the_twin_of_a_cancelled_request() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.world.switch_off(Who::Copy(0));
    story.world.run_for(Duration::from_secs(600))?;
    let draft = Draft { key: Some("FC1".into()), ..story.draft("quick") };
    let first = Draft { lifetime_ms: Some(1000), ..draft.clone() };
    let plan = story.world.command_beside(0, |it| it.plan(vec![first]));
    let Plan { jobs, mut records } = plan.expect("nothing stops it");
    let twin = story.world.submit(0, vec![draft.clone()])[0];
    records.push(Record::Job(jobs[0], Fact::Cancel));
    story.world.command_beside(0, |it| it.commit(records)).expect("the home is sound");
    story.world.transact(0, |_| Ok(()));
    story.world.run_for(Duration::from_secs(600))?;
    story.world.switch_on(Who::Copy(0));
    story.world.run_for(Duration::from_secs(600))?;
    assert!(!story.world.checker.has_run(twin));
    assert_eq!(story.world.submit(0, vec![Draft { again: true, ..draft }]), [twin]);
    story.calm()?;
    assert!(story.world.checker.has_run(twin));
    Ok(())
}

impl Story {
    fn give(&mut self, job: JobId, given: Given) -> bool {
        let give = |it: &mut sealrun_client::store::Transaction| {
            it.recall(job).map(|()| it.state().core.note_given(job, given))
        };
        self.world.transact(0, give).expect("the home is sound")
    }

    fn stopped_by(&mut self, draft: &Draft) -> Option<JobId> {
        self.world.command_beside(0, |it| it.plan(vec![draft.clone()])).err()?.job()
    }
}
