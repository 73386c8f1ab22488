//! Lost messages cost time, and slow ones cost no extra work.

use crate::pair::{Pair, ended};
use sealrun_client::{
    JobState,
    core::{Fact, Observed, Observer, Record},
};
use sealrun_protocol::{
    Secret,
    job::{State, Verdict},
    message::{ClientMessage, WorkerMessage},
    route::LinkEvent,
};
use std::time::Duration;

#[test]
fn every_job_ends_through_heavy_loss() {
    for seed in 0..20 {
        let mut pair = Pair::new(seed);
        (pair.loss_percent, pair.ends_at_once) = (30, true);
        let jobs = pair.submit_many(1500);
        pair.run(120);
        assert!(jobs.iter().all(|job| pair.view(*job).state == JobState::Succeeded), "seed {seed}");
        assert_eq!(pair.core.poll_timeout(), None, "an idle client sets no timer");
    }
}

#[test]
fn a_slow_worker_gets_each_request_once() {
    let mut pair = Pair::new(1);
    (pair.delay, pair.ends_at_once) = (Duration::from_secs(10), true);
    let jobs = pair.submit_many(500);
    pair.run(60);
    assert_eq!(pair.view(jobs[499]).state, JobState::Succeeded);
    assert_eq!(pair.submits(), 500);
}

#[test]
fn an_outage_delays_the_first_probe_and_a_move_to_another_node_does_not() {
    for (away_s, found_within_a_second) in [(0, true), (1, false)] {
        let mut pair = Pair::new(1);
        pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
        if away_s > 0 {
            pair.core.handle_link(&LinkEvent::Outage, pair.now);
        }
        pair.run(away_s);
        let job = pair.submit_many(1)[0];
        pair.core.handle_link(&LinkEvent::Up, pair.now);
        let lost: Vec<_> = std::iter::from_fn(|| pair.core.poll_command(pair.now)).collect();
        assert_eq!(lost.len(), 1);
        pair.run(1);
        assert_eq!(pair.view(job).state == JobState::Accepted, found_within_a_second);
        pair.run(3);
        assert_eq!(pair.view(job).state, JobState::Accepted);
    }
}

#[test]
fn a_gap_recovers_a_lost_outcome_at_once() {
    let mut pair = Pair::new(2);
    let jobs = pair.submit_many(2);
    pair.run(10);
    pair.loss_percent = 100;
    pair.say(jobs[0], ended(State::Failed));
    pair.loss_percent = 0;
    pair.say(jobs[1], ended(State::Succeeded));
    pair.run(1);
    assert_eq!(pair.view(jobs[0]).state, JobState::Failed);
    assert!(pair.received.iter().any(|message| matches!(message, ClientMessage::Missed(_))));
    assert_eq!(pair.submits(), 2);
}

#[test]
fn a_lost_last_message_is_found_within_five_seconds() {
    let mut pair = Pair::new(3);
    let job = pair.submit_many(1)[0];
    pair.run(3600);
    pair.loss_percent = 100;
    pair.say(job, ended(State::Succeeded));
    pair.loss_percent = 0;
    pair.run(5);
    assert_eq!(pair.view(job).state, JobState::Succeeded);
}

#[test]
fn silence_proves_nothing_even_past_the_deadline() {
    let mut pair = Pair::new(4);
    pair.loss_percent = 100;
    let job = pair.submit_many(1)[0];
    pair.run(2 * 3600);
    assert_eq!((pair.view(job).state, pair.view(job).started), (JobState::Pending, None));
    pair.loss_percent = 0;
    pair.run(5);
    assert_eq!((pair.view(job).state, pair.submits()), (JobState::Accepted, 1));
}

#[test]
fn a_restarted_worker_is_watched_again() {
    let mut pair = Pair::new(5);
    let job = pair.submit_many(1)[0];
    pair.run(10);
    pair.restart_worker();
    pair.say(job, ended(State::Interrupted));
    pair.run(5);
    assert_eq!((pair.view(job).state, pair.submits()), (JobState::Interrupted, 1));
}

#[test]
fn a_job_that_the_worker_lacks_is_sent_again_unchanged() {
    let mut pair = Pair::new(6);
    pair.submit_many(1);
    pair.run(1);
    pair.restart_worker();
    pair.forget_jobs();
    pair.run(5);
    let sent: Vec<_> = pair
        .received
        .iter()
        .filter(|message| matches!(message, ClientMessage::Submit(_)))
        .collect();
    assert_eq!((sent.len(), sent[0]), (2, sent[1]));
}

#[test]
fn a_long_sweep_opens_its_window_until_an_outage() {
    let mut pair = Pair::new(7);
    pair.submit_many(20_000);
    pair.run_for(pair.delay * 8);
    assert!(pair.submits() > 6 * 1024, "{} in four round trips", pair.submits());
    for event in [LinkEvent::Down("lost".into()), LinkEvent::Outage] {
        pair.core.handle_link(&event, pair.now);
    }
    pair.run(1200);
    pair.core.handle_link(&LinkEvent::Up, pair.now);
    pair.run(1);
    assert_eq!(pair.backlogs[0], 1024 + 4);
}

#[test]
fn a_busy_worker_is_asked_gently_and_a_cancel_goes_first() {
    let mut pair = Pair::new(7);
    pair.busy = true;
    let jobs = pair.submit_many(5000);
    pair.run(60);
    assert!(pair.submits() < 1024 + 200, "{} submissions", pair.submits());
    assert_eq!(pair.view(jobs[0]).state, JobState::Pending);
    assert_eq!(pair.view(jobs[0]).waiting.as_deref(), Some("the worker's queue is full"));
    pair.commit(vec![Record::Job(jobs[4999], Fact::Cancel)]);
    pair.run(1);
    assert_eq!(pair.view(jobs[4999]).state, JobState::Cancelled);
    pair.busy = false;
    pair.run(6);
    assert!(jobs[..4999].iter().all(|job| pair.view(*job).state == JobState::Accepted));
}

#[test]
fn a_receipt_from_another_process_does_not_end_the_retries() {
    let mut pair = Pair::new(7);
    pair.busy = true;
    let job = pair.submit_many(1)[0];
    pair.run_for(Duration::from_millis(100));
    let receipt = pair.record(job, Verdict::Accepted);
    pair.record(job, ended(State::Succeeded));
    pair.commit(vec![Record::Job(job, Fact::Statement(receipt))]);
    pair.run(3);
    assert_eq!(pair.view(job).state, JobState::Succeeded);
}

#[test]
fn a_cancel_made_offline_survives_a_restart_and_replaces_the_request() {
    let mut pair = Pair::new(8);
    pair.core.handle_link(&LinkEvent::Down("gone".into()), pair.now);
    let job = pair.submit_many(1)[0];
    pair.commit(vec![Record::Job(job, Fact::Cancel)]);
    pair.run(10);
    pair.restart_client();
    pair.core.track(job);
    pair.run(1);
    assert_eq!((pair.view(job).state, pair.submits()), (JobState::Cancelled, 0));
}

#[test]
fn copies_really_reach_the_worker() {
    struct Thrice;
    impl Observer for Thrice {
        fn observe(&self, _: Observed<'_>) {}

        fn copies(&self) -> u32 {
            3
        }
    }
    let mut pair = Pair::with(9, Some(std::sync::Arc::new(Thrice)));
    pair.submit_many(10);
    pair.run(60);
    assert_eq!(pair.submits(), 30);
}

#[test]
fn a_card_that_was_held_for_long_does_not_count_as_fresh() {
    let mut pair = Pair::new(10);
    let worker = pair.draft(0).worker;
    pair.delay = std::time::Duration::from_secs(100);
    pair.core.query(worker, sealrun_protocol::message::ClientMessage::Tasks);
    pair.run(210);
    assert!(pair.core.card_age(worker, pair.now).unwrap().as_secs() >= 210);
}

#[test]
fn jobs_are_not_all_asked_about_while_their_outcomes_are_arriving() {
    let mut pair = Pair::new(11);
    let watches = |pair: &Pair| {
        pair.received.iter().filter(|it| matches!(it, ClientMessage::Watch(..))).count()
    };
    let jobs = pair.submit_many(100);
    for &job in &jobs[..90] {
        pair.run(1);
        pair.say(job, ended(State::Succeeded));
    }
    assert_eq!(watches(&pair), 0);
    pair.run(65);
    assert!(watches(&pair) >= 10, "the sweep returns with the quiet");
}

#[test]
fn a_lost_attachment_is_asked_for_although_a_receipt_followed_its_key() {
    let mut pair = Pair::new(12);
    let job = pair.submit_many(1)[0];
    pair.run(1);
    pair.record(job, ended(State::Succeeded));
    let receipt = WorkerMessage::Statement(pair.sign(job, Verdict::Accepted));
    pair.reply(vec![WorkerMessage::Attached(job, Secret([7; 32])), receipt]);
    pair.run(1);
    assert_eq!(pair.view(job).state, JobState::Succeeded);
}

#[test]
fn lost_attachments_are_asked_for_as_soon_as_a_later_one_is_opened() {
    let mut pair = Pair::new(13);
    let jobs = pair.submit_many(200);
    pair.run(1);
    for (index, &job) in jobs.iter().enumerate() {
        pair.attach(job, ended(State::Succeeded), index % 2 == 0);
    }
    pair.run(1);
    assert!(jobs.iter().all(|job| pair.view(*job).state == JobState::Succeeded));
    assert_eq!(
        pair.received.iter().filter(|message| matches!(message, ClientMessage::Watch(..))).count(),
        100
    );
}

#[test]
fn a_lost_call_is_sent_again_as_soon_as_the_worker_is_back() {
    let mut pair = Pair::new(14);
    pair.loss_percent = 100;
    let job = pair.submit_many(1)[0];
    pair.run(60);
    pair.loss_percent = 0;
    pair.reply(Vec::new());
    pair.run_for(Duration::from_millis(60));
    assert_eq!(pair.view(job).state, JobState::Accepted);
}

#[test]
fn a_worker_that_is_absent_for_a_moment_starts_no_search() {
    let mut pair = Pair::new(15);
    let (worker, job) = (pair.draft(0).worker, pair.submit_many(1)[0]);
    pair.run(1);
    pair.core.handle_link(&LinkEvent::Absent(worker), pair.now);
    assert!(!pair.core.is_searching(worker));
    pair.core.observe(job);
    pair.core.handle_link(&LinkEvent::Absent(worker), pair.now);
    assert!(pair.core.is_searching(worker), "unless the user asks");
}

#[test]
fn an_outcome_that_overtook_its_receipt_is_asked_for_until_it_comes() {
    let mut pair = Pair::new(1);
    let send_in_vain = |pair: &mut Pair| {
        pair.loss_percent = 100;
        pair.run_for(Duration::from_millis(1));
        pair.loss_percent = 0;
    };
    let job = pair.submit_many(1)[0];
    send_in_vain(&mut pair);
    let [receipt, outcome] =
        [Verdict::Accepted, ended(State::Succeeded)].map(|verdict| pair.record(job, verdict));
    pair.reply(vec![WorkerMessage::Statement(outcome)]);
    pair.run_for(pair.delay);
    // The request goes again, and the late receipt is no answer to that.
    send_in_vain(&mut pair);
    pair.reply(vec![WorkerMessage::Statement(receipt)]);
    pair.run(5);
    assert_eq!(pair.view(job).state, JobState::Succeeded);
}
