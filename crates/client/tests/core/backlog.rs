//! What piled up during an outage waits for the relay's go-ahead, but not for long.

use crate::pair::{Pair, ended};
use sealrun_client::{
    JobState,
    core::{Fact, Record},
};
use sealrun_protocol::{JobId, job::State, message::ClientMessage, route::LinkEvent};

/// Ten jobs have waited for this long when the relay returns.
fn after_outage(seed: u64, seconds: u64) -> (Pair, JobId) {
    let mut pair = Pair::new(seed);
    pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
    pair.core.handle_link(&LinkEvent::Outage, pair.now);
    let job = pair.submit_many(10)[0];
    pair.run(seconds);
    pair.core.handle_link(&LinkEvent::Up, pair.now);
    (pair, job)
}

#[test]
fn a_backlog_asks_until_it_may_go_and_gives_up_its_place_once_answered() {
    let (mut pair, job) = after_outage(1, 1200);
    pair.run(3);
    assert_eq!(pair.submits(), 0);
    assert!(pair.backlogs.len() >= 3 && pair.backlogs.iter().all(|&size| size == 14));

    pair.backlogs.clear();
    pair.delay *= 60;
    pair.core.handle_link(&LinkEvent::GoAhead, pair.now);
    pair.run(1);
    assert_eq!((pair.submits(), pair.backlogs.len()), (10, 0));
    pair.run(1);
    assert_eq!(pair.view(job).state, JobState::Accepted);
    assert_eq!(pair.backlogs, [0]);
}

#[test]
fn an_absent_worker_ends_the_turn() {
    let (mut pair, _) = after_outage(1, 1200);
    pair.run(1);
    pair.loss_percent = 100;
    pair.backlogs.clear();
    pair.core.handle_link(&LinkEvent::GoAhead, pair.now);
    pair.run(1);
    assert!(pair.backlogs.is_empty());
    let worker = pair.draft(0).worker;
    pair.core.handle_link(&LinkEvent::Absent(worker), pair.now);
    pair.run(1);
    assert_eq!(pair.backlogs, [0]);
}

#[test]
fn a_relay_that_gives_no_go_ahead_only_delays_a_backlog() {
    for (seed, (outage_s, limit_s)) in (0..20).zip([(1, 8), (1200, 300)].repeat(10)) {
        let (mut pair, job) = after_outage(seed, outage_s);
        pair.run(limit_s / 2);
        assert_eq!(pair.submits(), 0);
        pair.run(limit_s / 2 + 1);
        assert_eq!(pair.view(job).state, JobState::Accepted);
    }
}

#[test]
fn what_the_user_asks_anew_does_not_wait() {
    let (mut pair, job) = after_outage(1, 1200);
    pair.run(1);
    pair.core.observe(job);
    pair.run(1);
    assert_eq!((pair.view(job).state, pair.backlogs.last()), (JobState::Accepted, Some(&0)));
}

#[test]
fn a_backlog_that_moves_to_another_node_asks_there_at_once() {
    let (mut pair, _) = after_outage(1, 1200);
    pair.run(3);
    pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
    pair.core.handle_link(&LinkEvent::Up, pair.now);
    assert!(pair.core.poll_command(pair.now).is_some());
    pair.run(1);
    assert_eq!(pair.submits(), 0);
}

#[test]
fn a_cancel_from_during_the_outage_does_not_wait() {
    let mut pair = Pair::new(1);
    let job = pair.submit_many(1)[0];
    pair.run(1);
    pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
    pair.core.handle_link(&LinkEvent::Outage, pair.now);
    pair.commit(vec![Record::Job(job, Fact::Cancel)]);
    pair.run(1200);
    pair.core.handle_link(&LinkEvent::Up, pair.now);
    pair.run(1);
    assert!(pair.received.contains(&ClientMessage::CancelId(job)));
}

#[test]
fn a_backlog_that_has_its_place_seldom_asks_again() {
    let (mut pair, _) = after_outage(1, 1200);
    pair.run(1);
    pair.core.handle_link(&LinkEvent::InLine, pair.now);
    pair.backlogs.clear();
    pair.run(9);
    assert!(pair.backlogs.is_empty());
    pair.run(2);
    assert_eq!(pair.backlogs.first(), Some(&14));
}

#[test]
fn a_slow_change_of_node_holds_nothing_back() {
    let mut pair = Pair::new(1);
    pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
    pair.submit_many(10);
    pair.run(5);
    pair.core.handle_link(&LinkEvent::Up, pair.now);
    pair.run(1);
    assert_eq!((pair.submits(), pair.backlogs.len()), (10, 0));
}

#[test]
fn a_client_that_is_held_back_sleeps() {
    let mut pair = Pair::new(1);
    let jobs = pair.submit_many(2);
    pair.run(1);
    pair.say(jobs[0], ended(State::Succeeded));
    pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
    pair.core.handle_link(&LinkEvent::Outage, pair.now);
    pair.run(60);
    pair.core.handle_link(&LinkEvent::Up, pair.now);
    pair.core.handle_timeout(pair.now);
    while pair.core.poll_command(pair.now).is_some() {}
    assert!(pair.core.poll_timeout() > Some(pair.now.tick));
}

#[test]
fn no_probe_goes_ahead_of_a_backlog_that_waits_for_the_outbox_to_be_read() {
    let (mut pair, _) = after_outage(1, 1200);
    pair.core.share_outbox();
    pair.run(1);
    let calls = pair.calls;
    pair.core.handle_link(&LinkEvent::GoAhead, pair.now);
    assert!(pair.core.poll_command(pair.now).is_none() && pair.core.awaits_news());
    pair.core.note_news_read();
    pair.run_for(pair.delay * 3);
    assert_eq!((pair.submits(), pair.calls - calls), (10, 1));
}

#[test]
fn a_client_names_its_worker_to_follow_only_while_its_link_is_down() {
    let (mut pair, _) = after_outage(1, 5);
    assert_eq!(pair.core.worker_to_follow(), None);
    pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
    assert_eq!(pair.core.worker_to_follow(), Some(pair.draft(0).worker));
}
