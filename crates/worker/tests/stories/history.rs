//! A user's jobs are listed in pages of bounded size.

use crate::bench::*;
use sealrun_protocol::{
    JobId, codec,
    history::{Filter, Query, Row},
    job::{Request, State},
    limits::BATCH_BYTES,
    message::{ClientMessage, WorkerMessage},
};
use sealrun_worker::Command;

/// The rows, and how many pages they took.
fn list(bench: &mut Bench, user: usize, filter: Filter) -> (Vec<Row>, usize) {
    let (mut query, mut rows) = (Query { filter, before: None, after_entry: 0 }, Vec::new());
    for pages in 1.. {
        let WorkerMessage::History(_, page) =
            bench.ask(user, ClientMessage::History(query)).remove(0)
        else {
            panic!()
        };
        assert!(codec::encoded_len(&page) < BATCH_BYTES + 100);
        rows.extend(page.jobs);
        let Some((next, _)) = page.next else { return (rows, pages) };
        query.before = Some(next);
    }
    unreachable!()
}

fn ids(bench: &mut Bench, user: usize, filter: Filter) -> Vec<JobId> {
    list(bench, user, filter).0.iter().map(|row| row.job).collect()
}

#[test]
fn each_user_sees_their_own_jobs_and_those_shared_with_them() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let request = bench.keyed("sequence", "FC1");
    let ended = bench.submit(OWNER, &request);
    bench.finish(ended);
    let shared =
        bench.request(OWNER, "single", |it| it.readers = Some(vec!["bob".parse().unwrap()]));
    let (shared, bobs) = (bench.submit(OWNER, &shared), bench.start(1, "single"));

    // Its start can still be taken back.
    assert!(!list(&mut bench, OWNER, Filter::default()).0[0].running);
    bench.worker.handle_running(shared, None);
    let (rows, _) = list(&mut bench, OWNER, Filter::default());
    let [open, over] = &rows[..] else { panic!("{rows:?}") };
    assert_eq!((open.job, open.running, &open.ending), (shared, true, &None));
    let summary = over.ending.as_ref().unwrap().summary;
    assert_eq!(
        (over.job, over.key.as_deref(), summary.state),
        (ended, Some("FC1"), State::Succeeded)
    );
    assert_eq!(summary.outcome_digest, bench.statements(ended)[1].1.digest());

    let others = Filter { shared: true, open: false };
    assert_eq!(ids(&mut bench, OWNER, Filter { shared: false, open: true }), [shared]);
    assert_eq!(
        [ids(&mut bench, 1, Filter::default()), ids(&mut bench, 1, others)],
        [[bobs], [shared]]
    );
    assert_eq!([ids(&mut bench, 2, Filter::default()), ids(&mut bench, 2, others)], [[]; 2]);
    bench.command(Command::Revoke { name: "bob".into() }).unwrap().unwrap();
    assert_eq!(ids(&mut bench, 1, others), []);
}

#[test]
fn pages_hold_every_job_once_across_restarts_and_compaction() {
    let mut bench = Bench::new();
    bench.command(Command::Pause { task: None }).unwrap().unwrap();
    let mut jobs = Vec::from_iter((0..150).map(|_| bench.start(OWNER, "echo")));
    for _ in 0..4 {
        let burst = Vec::from_iter((0..300).map(|_| bench.request(OWNER, "echo", |_| ())));
        jobs.extend(burst.iter().map(Request::id));
        bench.ask_all(OWNER, burst.into_iter().map(ClientMessage::Submit).collect());
    }
    jobs.reverse();
    let (rows, pages) = list(&mut bench, OWNER, Filter::default());
    assert!(rows.iter().map(|row| &row.job).eq(&jobs) && pages >= 4, "{pages} pages");
    bench.pass(8 * DAY);
    for _ in 0..2 {
        let mut listed = ids(&mut bench, OWNER, Filter::default());
        listed.sort();
        jobs.sort();
        assert_eq!(listed, jobs);
        bench.restart();
    }
}

#[test]
fn one_call_gets_one_page() {
    let query = Query { filter: Filter::default(), before: None, after_entry: 0 };
    let answer = Bench::new().ask_all(OWNER, vec![ClientMessage::History(query); 100]);
    assert!(matches!(answer[..], [WorkerMessage::History(..)]), "{answer:?}");
}
