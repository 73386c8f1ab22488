//! Room is promised before it is used.

use crate::bench::*;
use sealrun_protocol::{
    BlobId, Hash, JobId, Secret,
    job::{Blob, Payload, Reason, State, Verdict},
    message::{ClientMessage, Wait, WorkerMessage},
    signed::Signed,
};
use sealrun_runner::SupervisorId;
use sealrun_worker::{
    blobs::{BlobEvent, Call, Purpose},
    machine::Effect,
};
use std::time::Duration;

const MB: u64 = 1_000_000;

fn with_disk(megabytes: u64, more_tasks: &str) -> Bench {
    let mut bench = Bench::new();
    bench.disk.set_capacity(Some(megabytes * MB));
    bench.add_tasks(more_tasks);
    bench.restart();
    bench
}

fn blob(id: u8) -> BlobId {
    sealrun_protocol::blob::id_of(&Secret([id; 32]))
}

fn with_inputs(bench: &mut Bench, id: u8, megabytes: u64) -> Signed {
    let len = megabytes * MB;
    let chunks = vec![Hash::default(); len.div_ceil(4 << 20) as usize];
    let inputs = Blob { id: blob(id), key: Secret([id; 32]), len, chunks };
    bench.request(OWNER, "echo", |request| request.inputs = Some(Payload::Blob(inputs)))
}

/// Whether the blob store's last order about this upload was to run it, and for which job.
fn running_upload(bench: &Bench, id: u8) -> Option<JobId> {
    let last = bench.effects.iter().rev().find_map(|effect| match effect {
        Effect::Blobs(Call::Expect(Purpose::Inputs(job, _), _, blobs))
            if blobs[0].id == blob(id) =>
        {
            Some(Some(*job))
        }
        Effect::Blobs(Call::Park(it) | Call::Evict(it)) if *it == blob(id) => Some(None),
        _ => None,
    });
    last.flatten()
}

fn last_run(bench: &Bench, job: JobId) -> Purpose {
    let last = bench.effects.iter().rev().find_map(|effect| match *effect {
        Effect::Blobs(Call::Expect(run @ Purpose::Inputs(id, _), ..)) if id == job => Some(run),
        _ => None,
    });
    last.expect("it has run")
}

fn answer_upload(bench: &mut Bench, job: JobId, answer: fn(Purpose) -> BlobEvent) {
    tell(bench, answer(last_run(bench, job)));
}

fn is_forgotten(bench: &Bench, id: u8) -> bool {
    bench.effects.iter().any(|effect| {
        matches!(effect, Effect::Forget(it) | Effect::Blobs(Call::Evict(it)) if *it == blob(id))
    })
}

fn reason(bench: &mut Bench, message: ClientMessage) -> String {
    let reason =
        |message| if let WorkerMessage::Waiting(_, why) = message { Some(why) } else { None };
    bench.ask(OWNER, message).into_iter().find_map(reason).unwrap_or_default()
}

#[test]
fn jobs_start_only_as_their_reserves_fit_and_say_so() {
    let mut bench = with_disk(1000, "[tasks.big]\ncommand = ['/bin/true']\nreserve = '600MB'");
    let [first, second, third] = [(); 3].map(|()| bench.start(OWNER, "big"));
    let small = bench.start(OWNER, "echo");
    assert_eq!(bench.running, [first, small]);
    bench.finish(small);
    let why = reason(&mut bench, ClientMessage::Watch(second, true));
    assert!(why.starts_with("room on the worker's disk: it needs 572.2 MiB"), "{why}");
    assert_eq!(bench.card(OWNER).waiting, Some(why));

    bench.ask(OWNER, ClientMessage::CancelId(second));
    assert_eq!(bench.ending(second), (State::Cancelled, Some(false)));
    bench.finish(first);
    assert_eq!(bench.running, [third]);
    assert_eq!(bench.card(OWNER).waiting, None);
}

#[test]
fn a_reagent_is_not_spent_on_a_nearly_full_disk() {
    let mut bench = with_disk(1000, "");
    sealrun_storage::Disk::write_at(&mut bench.disk, "filler", 0, &vec![1; 20 * MB as usize])
        .unwrap();
    bench.disk.set_capacity(Some(bench.disk.used_bytes() + 4 * MB));
    let request = bench.keyed("sequence", "FC1");
    let job = bench.submit(OWNER, &request);
    bench.pass(Duration::from_secs(5));
    assert_eq!(bench.runs(job), 0);
    bench.disk.set_capacity(Some(1000 * MB));
    bench.pass(Duration::from_secs(2));
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn nothing_that_needs_room_starts_or_is_uploaded_while_the_mirrors_are_full() {
    let tasks = "[tasks.big]\ncommand = ['/bin/true']\nreserve = '1MB'\nslots = 1";
    let mut bench = with_disk(1000, tasks);
    let [running, queued] = [(); 2].map(|()| bench.start(OWNER, "big"));
    bench.worker.handle_blob_event(BlobEvent::Full(true), bench.now).unwrap();
    bench.finish(running);
    let request = with_inputs(&mut bench, 1, 10);
    let uploaded = bench.submit(OWNER, &request);
    bench.pass(Duration::from_secs(10));
    assert_eq!(bench.ending(running).0, State::Succeeded);
    assert_eq!(bench.spawned, [running]);
    for message in [ClientMessage::Watch(queued, true), ClientMessage::Submit(request)] {
        assert!(reason(&mut bench, message).starts_with("room on the worker's mirrors"));
    }
    assert_eq!((bench.verdict(uploaded), running_upload(&bench, 1)), (None, None));

    bench.worker.handle_blob_event(BlobEvent::Full(false), bench.now).unwrap();
    bench.pass(Duration::from_secs(2));
    assert_eq!(bench.spawned, [running, queued]);
    assert!(running_upload(&bench, 1).is_some());
}

#[test]
fn a_full_disk_says_not_now_and_leaves_the_job_free_to_run() {
    let mut bench = with_disk(1000, "");
    let request = bench.request(OWNER, "echo", |_| ());
    bench.disk.set_capacity(Some(bench.disk.used_bytes()));
    bench.pass(Duration::from_secs(2));
    let answer = bench.ask(OWNER, ClientMessage::Submit(request.clone()));
    assert!(matches!(answer[..], [WorkerMessage::NotNow(_, Wait::DiskFull), ..]), "{answer:?}");
    bench.disk.set_capacity(Some(1000 * MB));
    bench.pass(Duration::from_secs(2));
    let job = bench.submit(OWNER, &request);
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn an_upload_waits_for_a_run_whose_size_nobody_knows() {
    let mut bench = with_disk(1000, "");
    let request = with_inputs(&mut bench, 1, 300);
    bench.submit(OWNER, &request);
    assert!(running_upload(&bench, 1).is_some());
    let run = bench.keyed("sequence", "FC1");
    let run = bench.submit(OWNER, &run);
    assert_eq!((bench.runs(run), running_upload(&bench, 1)), (1, None));
    assert!(
        reason(&mut bench, ClientMessage::Submit(request)).starts_with("room on the worker's disk")
    );
    bench.finish(run);
    assert!(running_upload(&bench, 1).is_some() && !is_forgotten(&bench, 1));
}

/// The blob store has said so just before it was told to stop.
#[test]
fn a_paused_upload_is_not_accepted_on_an_earlier_word() {
    let mut bench = with_disk(1000, "");
    let request = with_inputs(&mut bench, 1, 300);
    let job = bench.submit(OWNER, &request);
    let run = bench.keyed("sequence", "FC1");
    let run = bench.submit(OWNER, &run);
    assert_eq!(running_upload(&bench, 1), None);
    answer_upload(&mut bench, job, BlobEvent::Kept);
    assert_eq!(bench.verdict(job), None);
    bench.finish(run);
    assert_eq!(running_upload(&bench, 1), Some(job));
    answer_upload(&mut bench, job, BlobEvent::Kept);
    assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
}

/// The blob store's word is late, and what it was about has been evicted meanwhile.
#[test]
fn a_resumed_upload_is_not_accepted_on_the_word_of_its_earlier_run() {
    let mut bench = with_disk(1000, "");
    let request = with_inputs(&mut bench, 1, 300);
    let job = bench.submit(OWNER, &request);
    let earlier = last_run(&bench, job);
    let run = bench.keyed("sequence", "FC1");
    let run = bench.submit(OWNER, &run);
    bench.finish(run);
    assert_eq!(running_upload(&bench, 1), Some(job));
    tell(&mut bench, BlobEvent::Kept(earlier));
    assert_eq!(bench.verdict(job), None);
    answer_upload(&mut bench, job, BlobEvent::Kept);
    assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
}

/// It may have been cloned, and the other copy may have accepted a job with those inputs.
#[test]
fn a_worker_that_cannot_commit_has_no_parked_upload_dropped() {
    let (mut bench, blob) = (with_disk(1000, ""), blob(1));
    let is_dropped = |bench: &Bench| {
        let drops =
            |it: &Effect| matches!(it, Effect::Forget(_) | Effect::Blobs(Call::DropStrays(_)));
        bench.effects.iter().any(drops)
    };
    bench.start(OWNER, "echo");
    bench.relay_swallows = true;
    tell(&mut bench, BlobEvent::Parked(blob, 100 * MB));
    leave_free(&bench, 0);
    bench.pass(Duration::from_secs(10));
    assert!(is_forgotten(&bench, 1));
    leave_free(&bench, 100);
    tell(&mut bench, BlobEvent::Strays(vec![blob]));
    assert!(!is_dropped(&bench));
    bench.relay_swallows = false;
    bench.pass(Duration::from_secs(30));
    assert!(is_dropped(&bench));
}

/// Their IDs recur, so false copies must go. But another copy of the worker may have true ones there.
#[test]
fn false_inputs_leave_the_mirrors_after_a_commit() {
    let mut bench = with_disk(1000, "");
    let is_dropped = |bench: &Bench| {
        let drops =
            |it: &Effect| matches!(it, Effect::Blobs(Call::DropStrays(ids)) if *ids == [blob(1)]);
        bench.effects.iter().any(drops)
    };
    let request = with_inputs(&mut bench, 1, 10);
    let job = bench.submit(OWNER, &request);
    bench.relay_swallows = true;
    answer_upload(&mut bench, job, BlobEvent::Lost);
    assert!(!is_dropped(&bench));
    bench.relay_swallows = false;
    bench.pass(Duration::from_secs(30));
    assert!(is_dropped(&bench));
}

#[test]
fn a_running_job_keeps_its_room_through_a_restart_whatever_its_task_now_says() {
    let mut bench = with_disk(1000, "[tasks.big]\ncommand = ['/bin/true']\nreserve = '600MB'");
    bench.supervisor = Some(SupervisorId(1));
    bench.restart();
    let run = bench.start(OWNER, "big");
    bench.settings = bench.settings.replace("600MB", "1MB");
    bench.add_tasks("");
    bench.supervisor = Some(SupervisorId(2));
    bench.restart();
    let request = with_inputs(&mut bench, 1, 300);
    bench.submit(OWNER, &request);
    assert_eq!(running_upload(&bench, 1), None);
    bench.running = vec![run];
    bench.finish(run);
    assert!(running_upload(&bench, 1).is_some());
}

#[test]
fn an_upload_that_cannot_fit_or_is_abandoned_blocks_no_other() {
    let mut bench = with_disk(1000, "");
    let requests = [(1, 700), (2, 400), (3, 400)].map(|(id, mb)| with_inputs(&mut bench, id, mb));
    requests.iter().for_each(|request| _ = bench.submit(OWNER, request));
    let running = |bench: &Bench| [1, 2, 3].map(|id| running_upload(bench, id).is_some());
    assert_eq!(running(&bench), [false, true, false]);
    for _ in 0..5 {
        bench.pass(Duration::from_secs(4));
        bench.submit(OWNER, &requests[2]);
    }
    assert_eq!(running(&bench), [false, false, true]);
}

#[test]
fn an_upload_that_the_mirrors_turn_away_says_so() {
    let mut bench = with_disk(1000, "");
    let request = with_inputs(&mut bench, 1, 10);
    bench.submit(OWNER, &request);
    bench.worker.handle_blob_event(BlobEvent::Refused(blob(1)), bench.now).unwrap();
    bench.pass(Duration::from_secs(2));
    let why = reason(&mut bench, ClientMessage::Submit(request));
    assert!(why.starts_with("room on the worker's mirrors"), "{why}");
}

#[test]
fn uploaded_bytes_outlive_their_request() {
    let mut bench = with_disk(1000, "");
    let request = with_inputs(&mut bench, 1, 100);
    let job = bench.submit(OWNER, &request);
    bench.worker.handle_blob_event(BlobEvent::Received(blob(1), 50 * MB), bench.now).unwrap();
    bench.now.wall_ms += 2 * HOUR.as_millis() as u64;
    bench.pass(Duration::from_secs(2));
    let Some(Verdict::Refused(Reason::Expired, advice)) = bench.verdict(job) else { panic!() };
    assert!(advice.contains("repeat the command") && !is_forgotten(&bench, 1));

    let again = with_inputs(&mut bench, 1, 100);
    let again = bench.submit(OWNER, &again);
    let inputs = last_run(&bench, running_upload(&bench, 1).unwrap());
    bench.worker.handle_blob_event(BlobEvent::Kept(inputs), bench.now).unwrap();
    bench.pass(Duration::from_secs(1));
    assert_eq!(bench.verdict(again), Some(Verdict::Accepted));
}

#[test]
fn a_passing_fault_while_unpacking_spends_nothing_and_hinders_no_cancel() {
    let mut bench = with_disk(1000, "");
    let request = with_inputs(&mut bench, 1, 10);
    let job = bench.submit(OWNER, &request);
    let inputs = last_run(&bench, running_upload(&bench, 1).unwrap());
    bench.worker.handle_blob_event(BlobEvent::Kept(inputs), bench.now).unwrap();
    let fail = |bench: &mut Bench| {
        bench.pass(Duration::from_secs(2));
        bench
            .worker
            .handle_blob_event(BlobEvent::UnpackLater(job, "EIO".into()), bench.now)
            .unwrap();
    };
    fail(&mut bench);
    fail(&mut bench);
    let unpacks = bench.effects.iter().filter(|effect| matches!(effect, Effect::Unpack(..)));
    assert_eq!((unpacks.count(), bench.verdict(job)), (2, Some(Verdict::Accepted)));
    bench.ask(OWNER, ClientMessage::CancelId(job));
    fail(&mut bench);
    bench.pass(Duration::from_secs(1));
    assert_eq!(bench.ending(job), (State::Cancelled, Some(false)));
}

const BIG: &str = "[tasks.big]\ncommand = ['/bin/true']\nreserve = '600MB'";

fn tell(bench: &mut Bench, event: BlobEvent) {
    bench.worker.handle_blob_event(event, bench.now).unwrap();
    bench.pass(Duration::from_secs(2));
}

fn leave_free(bench: &Bench, megabytes: u64) {
    bench.disk.set_capacity(Some(bench.disk.used_bytes() + megabytes * MB));
}

#[test]
fn a_small_job_does_not_take_the_room_of_a_run() {
    let mut bench = with_disk(1000, BIG);
    let run = bench.start(OWNER, "big");
    leave_free(&bench, 600);
    let small = bench.start(OWNER, "echo");
    assert!(
        reason(&mut bench, ClientMessage::Watch(small, true))
            .starts_with("room on the worker's disk")
    );
    let request = bench.request(OWNER, "echo", |it| it.inputs = sealrun_archive::inline(b"", b""));
    let answer = bench.ask(OWNER, ClientMessage::Submit(request));
    assert!(matches!(answer[..], [WorkerMessage::NotNow(_, Wait::DiskFull)]), "{answer:?}");
    bench.finish(run);
    assert_eq!(bench.running, [small]);
}

#[test]
fn a_small_job_need_not_leave_free_what_a_run_has_written() {
    let mut bench = with_disk(1000, BIG);
    let run = bench.start(OWNER, "big");
    leave_free(&bench, 200);
    let measure = |bench: &mut Bench, megabytes| {
        let asked = (0..30).find_map(|_| {
            bench.pass(Duration::from_secs(1));
            bench.effects.extract_if(.., |it| matches!(it, Effect::Measure(_))).next()
        });
        assert!(matches!(asked, Some(Effect::Measure(jobs)) if jobs == [run]));
        bench.worker.handle_measured(vec![(run, megabytes * MB)], bench.now);
        bench.pass(Duration::from_secs(2));
    };
    let small = bench.start(OWNER, "echo");
    measure(&mut bench, 400);
    assert_eq!(bench.running, [run]);
    measure(&mut bench, 500);
    assert_eq!(bench.running, [run, small]);
    bench.finish(small);
    // It has deleted them, and may write them again.
    measure(&mut bench, 0);
    bench.start(OWNER, "echo");
    assert_eq!(bench.running, [run]);
}

#[test]
fn inputs_whose_blocks_pass_the_disks_size_fail_their_job() {
    let mut bench = with_disk(1000, "");
    let request = bench.request(OWNER, "echo", |it| it.inputs = sealrun_archive::inline(b"", b""));
    let job = bench.submit(OWNER, &request);
    tell(&mut bench, BlobEvent::Outgrown(job, 1100 * MB));
    assert_eq!(bench.ending(job), (State::Failed, Some(false)));
}

#[test]
fn inputs_of_many_small_files_wait_for_the_room_of_their_blocks() {
    let mut bench = with_disk(1000, BIG);
    let unpacks =
        |bench: &Bench| bench.effects.iter().filter(|it| matches!(it, Effect::Unpack(..))).count();
    let run = bench.start(OWNER, "big");
    let request = bench.request(OWNER, "echo", |it| it.inputs = sealrun_archive::inline(b"", b""));
    let job = bench.submit(OWNER, &request);
    assert!(bench.worker.room_to_unpack(job) < MB);
    tell(&mut bench, BlobEvent::Outgrown(job, 100 * MB));
    assert!(unpacks(&bench) == 2 && bench.worker.room_to_unpack(job) >= 100 * MB);
    tell(&mut bench, BlobEvent::Outgrown(job, 500 * MB));
    assert_eq!(unpacks(&bench), 2);
    bench.finish(run);
    assert_eq!(unpacks(&bench), 3);
}

#[test]
fn no_job_starts_into_room_that_returning_blobs_need() {
    let mut bench = with_disk(2000, BIG);
    bench.command(sealrun_worker::Command::Pause { task: None });
    let job = bench.start(OWNER, "big");
    let request = with_inputs(&mut bench, 1, 500);
    let other = bench.submit(OWNER, &request);
    answer_upload(&mut bench, other, BlobEvent::Kept);
    leave_free(&bench, 1000);
    bench.restart();
    bench.command(sealrun_worker::Command::Resume { pause: None, task: None });
    assert!(reason(&mut bench, ClientMessage::Watch(job, true)).contains("come back"));
    tell(&mut bench, BlobEvent::Returning(Default::default()));
    assert_eq!(bench.running, [job]);
}

#[test]
fn an_abandoned_upload_gives_way_to_a_running_job() {
    let mut bench = with_disk(1000, "");
    tell(&mut bench, BlobEvent::Parked(blob(1), 100 * MB));
    bench.start(OWNER, "echo");
    bench.pass(Duration::from_secs(90));
    assert!(!is_forgotten(&bench, 1));
    leave_free(&bench, 0);
    bench.pass(Duration::from_secs(2));
    assert!(is_forgotten(&bench, 1));
}

#[test]
fn a_job_whose_inputs_hold_the_mirrors_room_runs_while_a_result_waits() {
    let mut bench = with_disk(1000, "[tasks.call]\ncommand = ['/bin/true']\nreserve = '1MB'");
    bench.command(sealrun_worker::Command::Pause { task: None });
    let inputs = sealrun_protocol::codec::decode::<sealrun_protocol::job::Request>(
        &with_inputs(&mut bench, 1, 10).body,
    )
    .unwrap()
    .inputs;
    let request = bench.request(OWNER, "call", |request| request.inputs = inputs);
    let job = bench.submit(OWNER, &request);
    answer_upload(&mut bench, job, BlobEvent::Kept);
    tell(&mut bench, BlobEvent::Full(true));
    bench.command(sealrun_worker::Command::Resume { pause: None, task: None });
    tell(&mut bench, BlobEvent::Unpacked { job, result: Ok(()) });
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn a_reagent_waits_for_a_quota_that_only_a_try_shows() {
    let mut bench = with_disk(1000, "");
    bench.disk.set_quota(Some(100 * MB));
    let request = bench.keyed("sequence", "FC1");
    let job = bench.submit(OWNER, &request);
    bench.pass(Duration::from_secs(10));
    assert!(bench.runs(job) == 0 && bench.worker.status().waiting_for.unwrap().contains("quota"));
    bench.disk.set_quota(None);
    bench.pass(Duration::from_secs(10));
    assert_eq!(bench.runs(job), 1);
}
