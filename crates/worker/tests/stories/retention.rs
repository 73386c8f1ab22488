use crate::bench::*;
use sealrun_protocol::{
    job::{Reason, State, Verdict},
    message::{ClientMessage, WorkerMessage},
};
use sealrun_runner::{End, Output};
use sealrun_worker::Command;

const YEAR_MS: u64 = 365 * 24 * 3_600_000;

#[test]
fn after_seven_days_a_job_is_unknown_and_its_key_stays_spent() {
    let mut bench = Bench::new();
    let (plain, keyed) = (bench.request(OWNER, "echo", |_| ()), bench.keyed("sequence", "K"));
    let jobs = [bench.submit(OWNER, &plain), bench.submit(OWNER, &keyed)];
    jobs.into_iter().for_each(|job| bench.finish(job));
    bench.ask(OWNER, ClientMessage::Delivered(jobs[1]));
    let digest = bench.statements(jobs[1]).pop().unwrap().1.digest();
    bench.pass(7 * DAY - HOUR);
    bench.told.clear();
    assert_eq!(bench.ending(jobs[0]).0, State::Succeeded);

    for _ in 0..3 {
        bench.pass(8 * DAY);
        bench.now.wall_ms -= YEAR_MS;
        bench.restart();
        assert_eq!(bench.worker.status().jobs, 0);
        bench.told.clear();
        bench.submit(OWNER, &plain);
        bench.submit(OWNER, &keyed);
        assert!(matches!(bench.verdict(jobs[0]), Some(Verdict::Unknown(_))));
        assert!(
            matches!(bench.verdict(jobs[1]), Some(Verdict::Expired(s)) if s.outcome_digest == digest)
        );
    }
    let again = bench.keyed("sequence", "K");
    let again = bench.submit(OWNER, &again);
    assert_eq!(bench.verdict(again), Some(Verdict::Alias(jobs[1])));
    assert_eq!(bench.spawned, jobs);
    assert!(bench.worker.status().journal.entries < 600);
}

#[test]
fn a_key_with_many_zeros_bars_its_lookalikes_after_its_job_is_dropped() {
    let mut bench = Bench::new();
    let request = bench.keyed("sequence", "A00001-000002");
    let job = bench.submit(OWNER, &request);
    bench.finish(job);
    bench.ask(OWNER, ClientMessage::Delivered(job));
    bench.pass(20 * DAY);
    bench.restart();
    assert_eq!(bench.worker.status().jobs, 0);
    let request = bench.keyed("sequence", "a1-2");
    let job = bench.submit(OWNER, &request);
    assert!(matches!(bench.verdict(job), Some(Verdict::Refused(Reason::BadKey, _))));
}

#[test]
fn a_guess_finds_a_dropped_jobs_key_among_others_with_the_same_digits() {
    let mut bench = Bench::new();
    for key in ["P1-01", "P1-10"] {
        let request = bench.keyed("sequence", key);
        let job = bench.submit(OWNER, &request);
        bench.finish(job);
        bench.ask(OWNER, ClientMessage::Delivered(job));
    }
    bench.pass(20 * DAY);
    bench.restart();
    assert_eq!((bench.worker.status().jobs, bench.spawned.len()), (0, 2));
    for (key, spent) in [("P1-1", "P1-01"), ("P001-010", "P1-10")] {
        let request = bench.keyed("sequence", key);
        let job = bench.submit(OWNER, &request);
        let Some(Verdict::Refused(Reason::BadKey, why)) = bench.verdict(job) else {
            panic!("{key}: {:?}", bench.verdict(job))
        };
        assert!(why.contains(&format!("{spent:?} is spent")), "{why}");
    }
}

#[test]
fn a_keyed_result_waits_until_it_is_collected_or_given_up() {
    let mut bench = Bench::new();
    let requests = ["collected", "deleted", "removed"].map(|key| bench.keyed("single", key));
    let jobs = requests.clone().map(|request| bench.submit(OWNER, &request));
    assert!(matches!(
        bench.ask(OWNER, ClientMessage::Delete(jobs[0]))[..],
        [WorkerMessage::Denied(_)]
    ));
    // Nothing can have been collected yet.
    bench.ask(OWNER, ClientMessage::Delivered(jobs[0]));
    jobs.into_iter().for_each(|job| bench.finish(job));
    let statements = jobs.map(|job| bench.statements(job));
    let listed = |bench: &mut Bench| {
        let part = bench.command(Command::Uncollected { from: Default::default() });
        part.unwrap().unwrap()["rows"].as_array().unwrap().len()
    };
    for _ in 0..4 {
        bench.pass(8 * DAY);
        bench.restart();
        bench.told.clear();
        for ((job, request), statements) in jobs.iter().zip(&requests).zip(&statements) {
            assert_eq!(
                bench.ask(OWNER, ClientMessage::Request(*job)),
                [WorkerMessage::Request(request.clone())]
            );
            bench.ask(OWNER, ClientMessage::Watch(*job, false));
            assert_eq!(bench.statements(*job), *statements);
        }
        let status = bench.worker.status();
        assert_eq!((status.jobs, status.kept), (0, 3));
    }
    assert_eq!(listed(&mut bench), 3);

    let ask = |bench: &mut Bench| {
        let told = bench.ask_all(
            OWNER,
            vec![ClientMessage::Delivered(jobs[0]), ClientMessage::Delete(jobs[1])],
        );
        assert_eq!(told, [WorkerMessage::Deleted(jobs[1])]);
        bench.command(Command::GiveUp { job: jobs[2] }).unwrap().unwrap();
        bench.worker.status().journal.last_seq
    };
    assert_eq!(ask(&mut bench), ask(&mut bench));
    bench.restart();
    assert_eq!(
        bench.ask(OWNER, ClientMessage::Watch(jobs[2], true)).pop(),
        Some(WorkerMessage::Deleted(jobs[2]))
    );
    assert_eq!(listed(&mut bench), 0);
    bench.pass(8 * DAY);
    for request in &requests {
        let job = bench.submit(OWNER, request);
        assert!(matches!(bench.verdict(job), Some(Verdict::Expired(_))));
    }
    assert_eq!(bench.worker.status().kept, 0);
}

#[test]
fn uncollected_results_outlast_weeks_on_full_disks_and_can_still_be_deleted() {
    let mut bench = Bench::new();
    bench.settings = bench.settings.replace("max_keys = 3", "");
    bench.restart();
    let leave = |row| {
        let request = bench.keyed("single", &format!("row{row}"));
        let (job, stdout) = (bench.submit(OWNER, &request), vec![row; 60_000]);
        bench.pass(HOUR / 3600);
        bench.finish_with(job, End::Exited(0), Output::Memory { stdout, stderr: Vec::new() });
        job
    };
    let jobs = Vec::from_iter((0..100).map(leave));
    let outcomes = Vec::from_iter(jobs.iter().map(|&job| bench.statements(job).pop().unwrap().1));
    bench.pass(HOUR);
    let disks = [bench.disk.clone(), bench.mirror_disk.clone()];
    disks.iter().for_each(|disk| disk.set_capacity(Some(disk.used_bytes())));
    bench.pass(17 * DAY);
    for &job in &jobs[..50] {
        bench.ask(OWNER, ClientMessage::Delete(job));
        // A mirror that has refused entries is offered them again every 2 s.
        bench.pass(HOUR / 1200);
        assert!(bench.told.contains(&WorkerMessage::Deleted(job)));
    }
    bench.pass(DAY);
    for disk in disks {
        assert!(sealrun_storage::Disk::free_bytes(&disk).unwrap() > 2_000_000);
    }

    bench.restart();
    bench.told.clear();
    for (row, (job, outcome)) in jobs.into_iter().zip(outcomes).enumerate() {
        bench.ask(OWNER, ClientMessage::Watch(job, true));
        match bench.statements(job).pop().unwrap() {
            (Verdict::Expired(it), _) => assert!(row < 50 && it.outcome_digest == outcome.digest()),
            (_, signed) => assert!(row >= 50 && signed == outcome),
        }
    }
}

#[test]
fn a_collection_survives_the_carry_of_its_job() {
    let mut bench = Bench::new();
    let request = bench.keyed("single", "K");
    let job = bench.submit(OWNER, &request);
    bench.pass(3 * DAY);
    bench.finish(job);
    bench.ask(OWNER, ClientMessage::Delivered(job));
    for _ in 0..4 {
        bench.pass(3 * DAY);
        bench.restart();
    }
    assert_eq!(bench.ask(OWNER, ClientMessage::Watch(job, true)), [WorkerMessage::Missing(job)]);
}

#[test]
fn retention_can_be_raised() {
    let mut bench = Bench::new();
    bench.settings.insert_str(0, "retention = '30d'");
    bench.restart();
    let job = bench.start(OWNER, "echo");
    bench.finish(job);
    bench.pass(30 * DAY - HOUR);
    assert_eq!(bench.worker.status().jobs, 1);
    bench.pass(DAY);
    assert_eq!(bench.worker.status().jobs, 0);
}

#[test]
fn unfinished_jobs_outlive_compaction() {
    let mut bench = Bench::new();
    let (long, queued) = (bench.start(OWNER, "single"), bench.start(OWNER, "single"));
    let receipt = bench.statements(long).remove(0);
    bench.pass(20 * DAY);
    bench.restart();
    assert_eq!(bench.spawned, [long, queued]);
    assert_eq!(bench.ending(long), (State::Interrupted, Some(true)));
    bench.told.clear();
    bench.ask(OWNER, ClientMessage::Watch(long, false));
    assert_eq!(bench.statements(long)[0], receipt);
}

#[test]
fn an_outcome_is_kept_for_seven_days_from_its_own_commit() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "single");
    bench.pass(3 * DAY);
    bench.finish(job);
    bench.pass(7 * DAY - HOUR);
    bench.restart();
    assert_eq!(bench.ending(job).0, State::Succeeded);
    assert_eq!(bench.statements(job).len(), 3);
    bench.pass(8 * DAY);
    assert_eq!(bench.worker.status().jobs, 0);
}

#[test]
fn a_clock_that_jumps_a_year_and_back_loses_nothing() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.finish(job);
    bench.now.wall_ms += YEAR_MS;
    bench.pass(2 * HOUR);
    let ahead = bench.card(OWNER).time_ms;
    bench.now.wall_ms -= YEAR_MS;
    bench.restart();
    assert!(bench.card(OWNER).time_ms >= ahead);
    bench.told.clear();
    assert_eq!(bench.ending(job).0, State::Succeeded);
    let fresh = bench.start(OWNER, "echo");
    assert_eq!(bench.runs(fresh), 1);
}

/// Leaves a batch open, as happens while an earlier commit is in flight.
fn open_a_batch(bench: &mut Bench) {
    for command in [Command::Pause { task: None }, Command::Resume { pause: None, task: None }] {
        bench.worker.handle_command(0, command, bench.now).unwrap();
    }
}

#[test]
fn a_worker_whose_clock_is_behind_the_floor_takes_new_jobs() {
    let mut bench = Bench::new();
    let request = bench.request(OWNER, "echo", |request| request.deadline_ms += 86_400_000);
    let old = bench.submit(OWNER, &request);
    bench.finish(old);
    bench.pass(2 * HOUR);
    open_a_batch(&mut bench);
    bench.now.tick += 8 * DAY;
    bench.now.wall_ms += 8 * 86_400_000;
    // The entry with the new floor is the last that reaches the disk.
    bench.worker.advance(bench.now).unwrap();
    bench.disk.finish_syncs();
    assert!(bench.worker.status().floor_ms != 0);
    bench.now.wall_ms -= YEAR_MS;
    bench.restart();
    let fresh = bench.start(OWNER, "echo");
    assert_eq!(bench.runs(fresh), 1);
}

#[test]
fn a_restart_never_goes_on_from_before_a_signed_statement() {
    let mut bench = Bench::new();
    let brief = bench.request(OWNER, "echo", |request| request.deadline_ms -= 3_000_000);
    let other = bench.request(OWNER, "echo", |_| ());
    open_a_batch(&mut bench);
    // The brief request has expired by the date of this receipt, which joins the open batch.
    bench.now.wall_ms += 1_200_000;
    let other = bench.submit(OWNER, &other);
    assert_eq!(bench.verdict(other), Some(Verdict::Accepted));
    bench.now.wall_ms -= YEAR_MS;
    bench.restart();
    let brief = bench.submit(OWNER, &brief);
    assert!(matches!(bench.verdict(brief), Some(Verdict::Refused(Reason::Expired, _))));
}

#[test]
fn a_dropped_job_with_a_far_deadline_makes_no_other_request_unknown() {
    let mut bench = Bench::new();
    let left = bench.request(OWNER, "echo", |it| it.deadline_ms += 167 * HOUR.as_millis() as u64);
    let ran = bench.submit(OWNER, &left);
    bench.finish(ran);
    bench.pass(6 * DAY);
    let late = bench.request(OWNER, "echo", |_| ());
    bench.pass(2 * DAY);
    let job = bench.submit(OWNER, &late);
    assert!(matches!(bench.verdict(job), Some(Verdict::Refused(Reason::Expired, _))));
    for _ in 0..3 {
        bench.restart();
        bench.submit(OWNER, &left);
        assert!(matches!(bench.verdict(ran), Some(Verdict::Unknown(_))));
        bench.told.clear();
        bench.pass(8 * DAY);
    }
}

#[test]
fn a_dropped_job_whose_key_was_forgotten_is_not_taken_for_the_next() {
    let mut bench = Bench::new();
    let first = bench.keyed("sequence", "K");
    let job = bench.submit(OWNER, &first);
    bench.finish(job);
    bench.ask(OWNER, ClientMessage::Delivered(job));
    bench.pass(9 * DAY);
    bench.command(Command::ForgetKeys { name: "owner".into(), keys: vec!["K".into()] });
    let second = bench.keyed("sequence", "K");
    bench.submit(OWNER, &second);
    for _ in 0..2 {
        bench.submit(OWNER, &first);
        assert!(matches!(bench.verdict(job), Some(Verdict::Unknown(_))));
        bench.told.clear();
        bench.pass(9 * DAY);
        bench.restart();
    }
}
