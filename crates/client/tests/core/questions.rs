//! What a question may send, and what the worker is told of collected results.

use crate::pair::{Pair, ended};
use sealrun_client::{
    JobState,
    core::{CardChoice, CardNeed, Draft, Handed},
};
use sealrun_protocol::{
    JobId,
    job::{KeyScope, Outcome, Reason, State, Verdict},
    message::{ClientMessage, Progress, WorkerMessage},
    route::LinkEvent,
};
use std::{collections::BTreeSet, time::Duration};

fn keyed(pair: &mut Pair, count: usize) -> Vec<JobId> {
    let drafts = (0..count).map(|n| Draft { key: Some(n.to_string()), ..pair.draft(n) });
    pair.submit(drafts.collect()).unwrap()
}

fn reported(pair: &mut Pair) -> BTreeSet<JobId> {
    let job = |message| if let ClientMessage::Delivered(job) = message { Some(job) } else { None };
    pair.received.drain(..).filter_map(job).collect()
}

#[test]
fn watching_never_sends_a_request_whatever_is_lost() {
    let mut pair = Pair::new(1);
    let jobs = keyed(&mut pair, 2);
    pair.restart_client();
    pair.loss_percent = 30;
    pair.core.observe(jobs[0]);
    pair.run(100);
    pair.restart_worker();
    pair.run(100);
    pair.reply(vec![WorkerMessage::Resync]);
    pair.run(100);
    assert_eq!((pair.submits(), pair.view(jobs[0]).state), (0, JobState::Pending));
    pair.core.track(jobs[0]);
    pair.run(100);
    assert_eq!([0, 1].map(|n| pair.view(jobs[n]).state), [JobState::Accepted, JobState::Pending]);
}

#[test]
fn a_collected_result_is_reported_until_the_worker_has_heard() {
    for seed in 0..10 {
        let mut pair = Pair::new(seed);
        pair.ends_at_once = true;
        let jobs = keyed(&mut pair, 2000);
        pair.run(5);
        assert!(reported(&mut pair).is_empty());

        // The first process ends before anything gets through, and the second only asks.
        pair.loss_percent = 100;
        let plans = jobs[1..].iter().map(|job| pair.core.plan_collection(*job, Handed::Shown));
        pair.commit(plans.map(Option::unwrap).collect());
        jobs[1..].iter().for_each(|job| pair.core.report(*job));
        pair.run(5);
        pair.restart_client();
        pair.loss_percent = 30;
        pair.core.observe(jobs[1]);
        pair.run(5);
        assert!(reported(&mut pair).is_empty());

        pair.core.track(jobs[0]);
        pair.run(200);
        assert_eq!(reported(&mut pair), jobs[1..].iter().copied().collect());
        pair.restart_client();
        pair.core.track(jobs[0]);
        pair.run(5);
        assert!(reported(&mut pair).is_empty(), "the worker's acknowledgement is saved");
    }
}

#[test]
fn never_will_needs_a_key_that_is_spent_for_everyone() {
    let unstarted = |key_scope| {
        Verdict::Ended(Outcome { key_scope, ..Outcome::new(State::Cancelled, Some(false)) })
    };
    for (verdicts, never_will) in [
        (vec![Verdict::Accepted, unstarted(Some(KeyScope::Worker))], true),
        (vec![Verdict::Accepted, unstarted(Some(KeyScope::User))], false),
        (vec![Verdict::Accepted, unstarted(None)], false),
        (vec![Verdict::Refused(Reason::Expired, String::new())], false),
        (vec![Verdict::Held("bob".into())], false),
    ] {
        let mut pair = Pair::new(1);
        pair.busy = true;
        let job = keyed(&mut pair, 1)[0];
        verdicts.iter().for_each(|verdict| pair.say(job, verdict.clone()));
        pair.run(1);
        assert!(pair.view(job).state.is_over());
        assert_eq!(pair.view(job).never_will(), never_will, "{verdicts:?}");
    }
}

#[test]
fn only_the_worker_can_say_that_a_result_is_gone() {
    let mut pair = Pair::new(1);
    let (job, plain) = (keyed(&mut pair, 1)[0], pair.submit_many(1)[0]);
    pair.run(1);
    [job, plain].into_iter().for_each(|job| pair.say(job, ended(State::Succeeded)));
    pair.run(1);
    pair.now.wall_ms += 30 * 86_400_000;
    assert_eq!([job, plain].map(|job| pair.view(job).expired), [false, false]);
    pair.reply(vec![WorkerMessage::Missing(job), WorkerMessage::Missing(plain)]);
    pair.run(1);
    assert_eq!([job, plain].map(|job| pair.view(job).expired), [false, true]);
    pair.reply(vec![WorkerMessage::Deleted(job)]);
    pair.run(1);
    pair.restart_client();
    assert!(pair.view(job).expired && pair.view(job).deleted);
}

#[test]
fn a_reason_for_waiting_lasts_until_the_next_progress() {
    let mut pair = Pair::new(1);
    let job = pair.submit_many(1)[0];
    pair.run(1);
    let queued = WorkerMessage::Progress(job, Progress::Queued(0), None);
    pair.reply(vec![queued.clone(), WorkerMessage::Waiting(job, "room".into())]);
    pair.run(1);
    assert_eq!(pair.view(job).waiting.as_deref(), Some("waiting for room"));
    pair.reply(vec![queued]);
    pair.run(1);
    assert_eq!(pair.view(job).waiting, None);
}

#[test]
fn a_change_of_node_is_no_reason_to_sign_under_the_saved_card() {
    let down = || LinkEvent::Down("lost".into());
    for (events, is_cut_off) in [
        (vec![down()], false),
        (vec![down(), LinkEvent::Up], false),
        (vec![down(), down()], true),
        (vec![down(), LinkEvent::Outage], true),
    ] {
        let mut pair = Pair::new(1);
        let (worker, since, patience) =
            (pair.draft(0).worker, pair.now.tick, Duration::from_secs(10));
        let need = CardNeed { worker, tasks: Vec::new(), since, max_age: Duration::ZERO, patience };
        pair.core.handle_link(&LinkEvent::Up, pair.now);
        events.iter().for_each(|event| pair.core.handle_link(event, pair.now));
        let choice =
            if is_cut_off { CardChoice::Saved } else { CardChoice::Wait(since + patience) };
        assert_eq!(pair.core.choose_card(&need, pair.now), choice, "{events:?}");
    }
}
