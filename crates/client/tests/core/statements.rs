//! What is believed, and what can never be taken back.

use crate::pair::{Pair, ended, sign};
use sealrun_client::{JobState, core::Draft};
use sealrun_protocol::{
    Hash, JobId,
    job::{Reason, State, Summary, Verdict},
    message::{Progress, Wait, WorkerMessage},
};

/// A job of which the worker has signed nothing but these.
fn after(verdicts: &[Verdict]) -> (Pair, JobId) {
    let mut pair = Pair::new(1);
    pair.busy = true;
    let job = pair.submit(vec![Draft { key: Some("k".into()), ..pair.draft(0) }]).unwrap()[0];
    verdicts.iter().for_each(|verdict| pair.say(job, verdict.clone()));
    pair.run(1);
    (pair, job)
}

#[test]
fn states_only_move_forward_and_contradictions_are_kept() {
    use {JobState as Is, Verdict::*};
    let refused = Refused(Reason::Expired, String::new());
    let claimed = Claimed("other".into(), Default::default());
    let (unknown, good) = (Unknown(String::new()), ended(State::Succeeded));
    let (state, outcome_digest) = (State::Succeeded, Hash::default());
    let (started, exit_code, key_scope, lost) = Default::default();
    let summary =
        Summary { state, started, exit_code, outcome_digest, key_scope, lost, unknown: None };
    let (other_digest, lost) = (Expired(summary), Expired(Summary { lost: Some(true), ..summary }));
    for (verdicts, state, started, contradiction) in [
        (vec![], Is::Pending, None, false),
        (vec![Accepted], Is::Accepted, None, false),
        (vec![refused.clone()], Is::Refused, Some(false), false),
        (vec![Conflict(JobId([9; 32]), None)], Is::Conflict, None, false),
        (vec![Accepted, unknown.clone()], Is::Unknown, None, false),
        (vec![good.clone(), Accepted, good.clone()], Is::Succeeded, Some(true), false),
        (vec![Accepted, good.clone(), unknown.clone()], Is::Succeeded, Some(true), false),
        (vec![unknown.clone(), good.clone()], Is::Succeeded, Some(true), false),
        (vec![refused.clone(), unknown], Is::Refused, Some(false), false),
        (vec![Accepted, good.clone(), ended(State::Failed)], Is::Succeeded, Some(true), true),
        (vec![lost, other_digest.clone()], Is::Succeeded, None, false),
        (vec![Accepted, good.clone(), other_digest], Is::Succeeded, Some(true), true),
        (vec![Accepted, good, refused.clone()], Is::Succeeded, Some(true), true),
        (vec![Accepted, refused.clone()], Is::Accepted, None, true),
        (vec![refused, Accepted], Is::Refused, Some(false), true),
        (vec![Accepted, claimed.clone()], Is::Accepted, None, true),
        (vec![claimed, Accepted], Is::Conflict, None, true),
    ] {
        let (mut pair, job) = after(&verdicts);
        for _ in 0..2 {
            let view = pair.view(job);
            let expected = (state, started, contradiction);
            assert_eq!((view.state, view.started, view.contradiction), expected, "{verdicts:?}");
            pair.restart_client();
        }
    }
}

#[test]
fn a_statement_needs_the_pinned_key_and_the_right_job() {
    let (mut pair, job) = after(&[Verdict::Accepted]);
    let mut altered = pair.sign(job, ended(State::Succeeded));
    altered.signature.0[0] ^= 1;
    let strangers = sign(&pair.user, job, 0, ended(State::Succeeded));
    let anothers = pair.sign(JobId([7; 32]), ended(State::Succeeded));
    pair.reply([altered, strangers, anothers].map(WorkerMessage::Statement).into());
    pair.run(1);
    assert_eq!(pair.view(job).state, JobState::Accepted);
}

#[test]
fn a_job_is_not_over_without_its_receipt() {
    let (mut pair, job) = after(&[]);
    pair.loss_percent = 100;
    pair.say(job, Verdict::Accepted);
    pair.loss_percent = 0;
    pair.say(job, ended(State::Succeeded));
    let views = [(); 3].map(|()| (pair.view(job), pair.run(1)).0);
    assert!(views.iter().all(|view| view.receipt_digest.is_some() || !view.state.is_over()));
    assert_eq!(views[2].state, JobState::Succeeded);
}

#[test]
fn late_hints_take_nothing_back() {
    let (mut pair, job) = after(&[Verdict::Accepted]);
    pair.reply(vec![WorkerMessage::Progress(job, Progress::Queued(4), None)]);
    pair.run(1);
    assert_eq!(pair.view(job).queue_place, Some(4));
    let progress =
        [Progress::Running, Progress::Queued(3)].map(|it| WorkerMessage::Progress(job, it, None));
    pair.reply([&progress[..], &[WorkerMessage::NotNow(job, Wait::Busy)]].concat());
    pair.run(1);
    let view = pair.view(job);
    assert_eq!((view.state, view.queue_place, view.waiting), (JobState::Running, None, None));
}

#[test]
fn an_alias_is_answered_by_the_first_job() {
    let first = JobId([5; 32]);
    let (mut pair, job) = after(&[Verdict::Alias(first)]);
    assert_eq!(pair.view(job).state, JobState::Pending);
    pair.loss_percent = 100;
    pair.say(first, Verdict::Accepted);
    pair.say(first, ended(State::Failed));
    pair.loss_percent = 0;
    pair.restart_client();
    pair.core.track(job);
    pair.run(1);
    let view = pair.view(job);
    assert_eq!((view.job, view.request, view.state), (first, job, JobState::Failed));
}
