//! When a submission is a new job, and when it is not.

use crate::pair::{Pair, ended};
use sealrun_client::{
    Given, JobState, PlanError,
    core::{Draft, Fact, Objection, Record},
};
use sealrun_protocol::{
    Epoch, Hash,
    job::{Reason, State, Verdict},
};
use std::slice;

fn keyed(pair: &Pair, number: usize) -> Draft {
    Draft { key: Some("FC1".into()), ..pair.draft(number) }
}

#[test]
fn an_identical_request_is_stopped_until_the_end_of_the_last_was_seen() {
    let mut pair = Pair::new(1);
    let first = pair.submit_many(1)[0];
    pair.restart_client();
    assert_eq!(pair.submit(vec![pair.draft(0)]), Err(PlanError::AlreadyOpen(first)));
    let second = pair.submit(vec![Draft { again: true, ..pair.draft(0) }]).unwrap()[0];
    pair.run(1);
    pair.say(first, Verdict::Accepted);
    [first, second].into_iter().for_each(|job| pair.say(job, ended(State::Succeeded)));
    pair.run(1);
    pair.restart_client();
    assert_eq!(pair.submit(vec![pair.draft(0)]), Err(PlanError::AlreadyOpen(second)));
    assert!(pair.core.note_given(second, Given::End));
    pair.run(1);
    pair.restart_client();
    let third = pair.submit_many(1)[0];
    assert!(first != second && second != third && first != third);
}

#[test]
fn a_bad_draft_stops_its_whole_batch() {
    let mut pair = Pair::new(2);
    let good = pair.draft(0);
    let params = [("x".into(), "x".repeat(300_000))].into();
    for (bad, error) in [
        (good.clone(), PlanError::Repeated),
        (Draft { lifetime_ms: Some(8 * 86_400_000), ..pair.draft(1) }, PlanError::Lifetime),
        (Draft { key: Some(String::new()), ..pair.draft(1) }, PlanError::Name),
        (Draft { params, ..pair.draft(1) }, PlanError::TooLarge),
        (Draft { worker: Default::default(), ..pair.draft(1) }, PlanError::NoCard),
    ] {
        assert_eq!(pair.core.plan(vec![good.clone(), bad], pair.now).unwrap_err(), (1, error));
    }
    assert!(pair.core.book().jobs().is_empty());
}

#[test]
fn a_key_or_an_intent_keeps_its_job_unless_that_was_refused() {
    let mut pair = Pair::new(3);
    for draft in [keyed(&pair, 0), Draft { intent: Some(Hash([1; 32])), ..pair.draft(0) }] {
        let refused = pair.submit(vec![draft.clone(), draft.clone()]).unwrap();
        assert_eq!(refused[0], refused[1]);
        pair.busy = true;
        pair.run(1);
        pair.say(refused[0], Verdict::Refused(Reason::Expired, String::new()));
        pair.run(1);
        pair.busy = false;
        let job = pair.submit(vec![draft.clone()]).unwrap()[0];
        assert_ne!(job, refused[0]);
        pair.run(5);
        pair.say(job, Verdict::Unknown(String::new()));
        pair.run(1);
        pair.restart_client();
        assert_eq!(pair.submit(vec![draft]).unwrap(), slice::from_ref(&job), "it may have run");
    }
}

#[test]
fn a_key_with_other_content_is_left_to_the_worker() {
    let mut pair = Pair::new(4);
    let jobs = pair.submit(vec![keyed(&pair, 0), keyed(&pair, 1)]).unwrap();
    assert_ne!(jobs[0], jobs[1]);
}

#[test]
fn a_clock_that_is_put_right_stretches_no_deadline() {
    use sealrun_client::core::{Boot, Record};
    const STEP_MS: u64 = 300_000;
    let mut pair = Pair::new(5);
    let pinned =
        pair.core.book().workers().next().map(|(at, it)| (at, it.card.clone(), it.seen_ms));
    let (worker, card, seen_ms) = pinned.unwrap();
    let then = Boot { id: Default::default(), began_ms: 0 };
    pair.core.apply(Record::Card(worker, card.unwrap(), seen_ms, Some(then)));
    pair.core.set_boot_clock(|| Some(Boot { id: Default::default(), began_ms: STEP_MS }));
    pair.now.wall_ms += STEP_MS;
    pair.clock_ahead_ms -= STEP_MS;
    let job = pair.submit_many(1)[0];
    let (request, _) = pair.core.book().job(job).unwrap().request.as_ref().unwrap();
    assert!(request.deadline_ms <= pair.now.wall_ms + pair.clock_ahead_ms + 3_600_000);
    assert_eq!(pair.view(job).may_start_until.unwrap().0, pair.now.wall_ms + 3_600_000);
}

#[test]
fn deadlines_are_in_worker_time_and_err_early() {
    let mut pair = Pair::new(5);
    pair.run(600);
    pair.restart_client();
    let job = pair.submit_many(1)[0];
    let (request, _) = pair.core.book().job(job).unwrap().request.as_ref().unwrap();
    let exact = pair.now.wall_ms + pair.clock_ahead_ms + 3_600_000;
    assert_eq!(request.deadline_ms, exact - pair.delay.as_millis() as u64);
    assert_eq!(pair.view(job).may_start_until.unwrap().0, pair.now.wall_ms + 3_600_000);
}

#[test]
fn a_request_for_a_lost_epoch_is_never_replaced() {
    let mut pair = Pair::new(4);
    pair.epoch = Epoch([9; 16]);
    let jobs = pair.submit(vec![keyed(&pair, 0)]).unwrap();
    pair.run(1);
    assert_eq!(pair.view(jobs[0]).state, JobState::Unknown);
    assert_eq!(pair.submit(vec![keyed(&pair, 0)]).unwrap(), jobs, "it may have run");
}

#[test]
fn a_keyed_request_that_was_too_old_to_judge_leaves_the_key_to_the_ledger() {
    let mut pair = Pair::new(6);
    pair.busy = true;
    let first = pair.submit(vec![keyed(&pair, 0)]).unwrap();
    pair.run(1);
    pair.say(first[0], Verdict::Unknown("older than the worker's records".into()));
    pair.run(1);
    let second = pair.submit(vec![keyed(&pair, 0)]).unwrap();
    assert_ne!(second, first);
    assert_eq!(pair.submit(vec![keyed(&pair, 0)]).unwrap(), second);
}

#[test]
fn a_pending_request_gets_no_longer_lived_twin_in_another_epoch() {
    let mut pair = Pair::new(7);
    pair.busy = true;
    let first = pair.submit(vec![keyed(&pair, 0)]).unwrap();
    pair.epoch = Epoch([9; 16]);
    pair.run(1);
    assert_eq!(pair.submit(vec![Draft { leave: true, ..keyed(&pair, 0) }]).unwrap(), first);
}

#[test]
fn a_request_is_not_left_for_much_less_time_than_was_asked() {
    const DAY_MS: u64 = 86_400_000;
    let mut pair = Pair::new(8);
    let leave = |draft: &Draft, days| {
        vec![Draft {
            leave: true,
            lifetime_ms: Some(days * DAY_MS),
            params: [].into(),
            ..draft.clone()
        }]
    };
    let (keyed, row) = (keyed(&pair, 0), Draft { intent: Some(Hash([1; 32])), ..pair.draft(1) });
    let [first, first_row] = [&keyed, &row].map(|draft| pair.submit(leave(draft, 5)).unwrap()[0]);
    pair.commit([first, first_row].map(|job| Record::Job(job, Fact::Left)).into());
    pair.now.wall_ms += DAY_MS;
    pair.restart_client();
    assert_eq!(pair.submit(leave(&keyed, 5)).unwrap(), [first]);
    assert_eq!(pair.submit(leave(&row, 5)).unwrap(), [first_row]);
    assert_eq!(pair.submit(leave(&row, 7)), Err(PlanError::ShortLived(first_row)));
    let longer = pair.submit(leave(&keyed, 7)).unwrap();
    assert_ne!(longer, [first]);
    pair.now.wall_ms += 4 * DAY_MS;
    assert_ne!(pair.submit(leave(&keyed, 7)).unwrap(), longer);
}

#[test]
fn other_work_is_not_left_behind_a_request_that_will_take_its_key() {
    let mut pair = Pair::new(9);
    let wrong = pair.submit(vec![keyed(&pair, 0)]).unwrap()[0];
    let right = Draft { leave: true, params: [].into(), ..keyed(&pair, 0) };
    pair.restart_client();
    let refused = pair.submit(vec![right.clone()]);
    assert_eq!(refused, Err(PlanError::KeyTaken(wrong)), "the relay may hold the first");
    pair.commit(vec![Record::Job(wrong, Fact::Left)]);
    for again in [false, true] {
        let refused = pair.submit(vec![Draft { again, ..right.clone() }]);
        assert_eq!(refused, Err(PlanError::KeyTaken(wrong)));
    }
    pair.now.wall_ms += 2 * 3_600_000;
    pair.submit(vec![right]).expect("the first has expired");
}

#[test]
fn again_outranks_only_the_cancels_of_earlier_requests() {
    let mut pair = Pair::new(10);
    pair.busy = true;
    let again = Draft { again: true, ..keyed(&pair, 0) };
    let elsewhere = pair.core.plan(vec![again.clone()], pair.now).unwrap();
    pair.run(1);
    let twin = pair.submit(vec![keyed(&pair, 0)]).unwrap()[0];
    pair.run(1);
    pair.say(twin, Verdict::Refused(Reason::Expired, String::new()));
    pair.run(1);
    pair.commit(vec![Record::Job(twin, Fact::Cancel)]);
    pair.commit(elsewhere.records);
    assert_eq!(pair.core.objection(elsewhere.jobs[0]), Some(Objection::Cancelled(twin)));
    let later = pair.submit(vec![again]).unwrap()[0];
    assert_eq!(pair.core.objection(later), None);
}

#[test]
fn again_outranks_a_cancel_that_it_has_seen_although_the_clock_has_gone_back() {
    let mut pair = Pair::new(10);
    pair.busy = true;
    let twin = pair.submit(vec![keyed(&pair, 0)]).unwrap()[0];
    pair.run(1);
    pair.say(twin, Verdict::Refused(Reason::Expired, String::new()));
    pair.run(1);
    pair.commit(vec![Record::Job(twin, Fact::Cancel)]);
    pair.now.wall_ms -= 3_600_000;
    let later = pair.submit(vec![Draft { again: true, ..keyed(&pair, 0) }]).unwrap()[0];
    pair.restart_client();
    assert_eq!(pair.core.objection(later), None);
}

#[test]
fn a_cancel_still_stands_if_the_worker_cannot_say_what_became_of_its_request() {
    let mut pair = Pair::new(10);
    pair.busy = true;
    let elsewhere = pair.core.plan(vec![keyed(&pair, 0)], pair.now).unwrap();
    let twin = pair.submit(vec![keyed(&pair, 0)]).unwrap()[0];
    pair.run(1);
    pair.say(twin, Verdict::Unknown(String::new()));
    pair.run(1);
    pair.commit(vec![Record::Job(twin, Fact::Cancel)]);
    pair.commit(elsewhere.records);
    assert_eq!(pair.core.objection(elsewhere.jobs[0]), Some(Objection::Cancelled(twin)));
}
