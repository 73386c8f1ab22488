//! Tasks whose worker has gone, and the runner that comes next.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use libtest_mimic::Trial;
use sealrun_protocol::{Hash, message::Stream};
use sealrun_runner::{Adoptee, End, SupervisorId, Task, kill_tasks_in, shims_in};

use crate::rig::{self, Rig, STUBBORN, alive, job, until};
use crate::trials;

const HELD: &str = "echo begun; touch $LAB/begun; until [ -e $LAB/go ]; do sleep 0.01; done; \
    echo data >file; echo over; exit 3";

const AWAIT_COUNTER: &str =
    "while cmp -s worker/run/work/0.tripwire lab/old/run/work/0.tripwire; do :; done";

pub fn trials() -> Vec<Trial> {
    trials![
        a_running_job_is_adopted_and_keeps_its_slot,
        a_job_that_ends_meanwhile_leaves_its_exit_and_no_shim,
        an_end_is_kept_until_it_is_acknowledged,
        a_packed_result_outlives_its_worker_whether_or_not_it_is_adopted,
        only_the_named_supervisor_hands_a_start_back,
        a_damaged_handover_or_a_dead_shim_hands_nothing_back,
        a_killed_workers_task_runs_on_until_nobody_adopts_it,
        only_the_folder_that_ran_a_task_knows_that_it_is_gone,
        a_tasks_running_jobs_have_its_lowest_numbers_across_a_restart,
        limits_hold_without_a_worker,
        an_adopted_job_can_be_cancelled_or_killed,
        a_deleted_folder_takes_its_tasks_along,
        an_idle_runner_leaves_nothing,
        a_restore_under_a_live_shim_is_not_vouched_for,
        a_restore_is_noticed_once_the_counter_has_advanced,
        a_restore_that_is_under_way_when_the_job_ends_is_noticed,
        a_restore_that_leaves_the_tripwire_out_is_noticed,
        a_job_whose_folder_was_moved_is_not_vouched_for,
        a_copy_of_the_folder_attaches_to_the_originals_shim,
        a_stopped_copy_counts_and_kills_only_the_tasks_that_it_took_over,
        a_job_that_ends_after_its_folder_was_copied_is_fetched,
        a_task_in_a_copied_or_moved_folder_can_be_cancelled_or_killed,
        a_copy_stops_a_shim_that_still_has_its_worker_or_is_dead,
    ]
}

fn run_dir(top: &Path) -> PathBuf {
    top.join("worker/run")
}

fn runner(top: &Path, slots: u32) -> Rig {
    Rig::within(PathBuf::from(top), slots, true)
}

pub fn adopt(rig: &Rig, supervisor: SupervisorId, numbers: &[u32]) {
    let adoptee = |&n| Adoptee { job: job(n), supervisor: Some(supervisor), may_requeue: true };
    rig.runner.adopt(numbers.iter().map(adoptee).collect());
}

/// Job 1 is running [`HELD`], and job 2 was waiting for its slot.
fn abandon(top: &Path, settings: &str) -> SupervisorId {
    let rig = runner(top, 1);
    rig.script(1, HELD, settings);
    rig.script(2, "touch $LAB/ran", "");
    until(|| rig.lab().join("begun").exists());
    rig.runner.id()
}

fn await_shims(top: &Path) {
    until(|| shims_in(&run_dir(top)).unwrap() == 0);
}

fn handovers(top: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(run_dir(top).join("handovers")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn a_running_job_is_adopted_and_keeps_its_slot() {
    let top = rig::new_lab();
    let first = abandon(top.path(), "");
    // A second worker comes and goes before it has committed anything.
    adopt(&runner(top.path(), 1), first, &[1, 2]);
    let rig = runner(top.path(), 1);
    adopt(&rig, first, &[1, 2]);
    let unused = rig.next();
    assert_eq!((unused.job, unused.end), (job(2), End::HandedBack));
    rig.script(2, "test -e $LAB/go", "");
    until(|| rig.runner.read_log(job(1), Stream::Stdout, 0, 9) == b"begun\n");
    fs::write(rig.lab().join("go"), "").unwrap();
    let done = rig.next();
    assert_eq!((done.job, &done.end, done.remarks.unvouched), (job(1), &End::Exited(3), false));
    assert_eq!(rig::logs(&done.output).0, "begun\nover\n");
    assert_eq!(rig.next().end, End::Exited(0));
    assert!(!rig.lab().join("ran").exists(), "a launch started with no worker");
    (1..=2).for_each(|n| rig.runner.acknowledge(job(n)));
    assert_eq!(handovers(top.path()), [] as [PathBuf; 0]);
}

fn a_job_that_ends_meanwhile_leaves_its_exit_and_no_shim() {
    let top = rig::new_lab();
    let first = abandon(top.path(), "");
    fs::write(top.path().join("lab/go"), "").unwrap();
    await_shims(top.path());
    let copy = rig::new_lab();
    let copied =
        Command::new("cp").arg("-a").args([top.path().join("worker"), copy.path().into()]).status();
    assert!(copied.unwrap().success());
    fs::write(run_dir(top.path()).join(format!("jobs/{}/out/file", job(1))), "").unwrap();
    for (top, is_whole) in [(copy, true), (top, false)] {
        let rig = Rig::within(top, 1, true);
        adopt(&rig, first, &[1]);
        let done = rig.next();
        assert_eq!((done.end, done.remarks.unvouched), (End::Exited(3), !is_whole));
        let file = fs::read(rig::folder(&done.output).join("out/file")).unwrap();
        assert_eq!(file == b"data\n", is_whole);
    }
}

fn an_end_is_kept_until_it_is_acknowledged() {
    let top = rig::new_lab();
    let rig = runner(top.path(), 2);
    for number in 0..300 {
        assert_eq!(rig.stdout(number, &format!("echo {number}")), format!("{number}\n"));
        if number % 3 != 0 {
            rig.runner.acknowledge(job(number));
        }
    }
    let (first, kept) = (rig.runner.id(), Vec::from_iter((0..300).step_by(3)));
    drop(rig);
    await_shims(top.path());
    let rig = runner(top.path(), 2);
    adopt(&rig, first, &kept[1..]);
    for &number in &kept[1..] {
        let done = rig.next();
        assert_eq!((done.job, rig::logs(&done.output).0), (job(number), format!("{number}\n")));
    }
    assert_eq!(rig.runner.leftovers(), [job(0)]);
    assert_eq!(rig::logs(&rig.runner.try_salvage(job(0)).unwrap()).0, "0\n");
}

fn a_packed_result_outlives_its_worker_whether_or_not_it_is_adopted() {
    for is_adopted in [true, false] {
        let top = rig::new_lab();
        let rig = runner(top.path(), 1);
        let script = "echo out; mkdir d; echo 1 >d/x; echo 2 >stdout; touch -d @1 stdout";
        let (first, done) = (rig.runner.id(), rig.packed(script));
        drop(rig);
        await_shims(top.path());
        let rig = runner(top.path(), 1);
        let adoptee = Adoptee { job: done.job, supervisor: Some(first), may_requeue: true };
        rig.runner.adopt(Vec::from_iter(is_adopted.then_some(adoptee)));
        if is_adopted {
            assert_eq!(rig.next(), done);
        } else {
            until(|| rig.runner.has_started(done.job));
            let kept = rig.runner.try_salvage(done.job).unwrap();
            assert_eq!(rig::archive(&kept), rig::archive(&done.output));
        }
    }
}

fn only_the_named_supervisor_hands_a_start_back() {
    let top = rig::new_lab();
    let rig = runner(top.path(), 1);
    rig.runner.expect_starts(true);
    let first = rig.runner.id();
    drop(rig);
    await_shims(top.path());
    let rig = runner(top.path(), 1);
    let starts =
        [(Some(first), true), (Some(SupervisorId(1)), true), (None, true), (Some(first), false)];
    let adoptee = |(n, (supervisor, may_requeue))| Adoptee { job: job(n), supervisor, may_requeue };
    rig.runner.adopt((1..).zip(starts).map(adoptee).collect());
    assert_eq!(starts.map(|_| rig.next().end), [End::HandedBack, End::Lost, End::Lost, End::Lost]);
}

fn a_damaged_handover_or_a_dead_shim_hands_nothing_back() {
    for is_damaged in [false, true] {
        let top = rig::new_lab();
        let first = abandon(top.path(), "");
        let claims = run_dir(top.path()).join(format!("handovers/{first}.claims"));
        until(|| claims.exists());
        kill_tasks_in(&run_dir(top.path())).unwrap();
        if is_damaged {
            let mut bytes = fs::read(&claims).unwrap();
            bytes[20] ^= 1;
            fs::write(claims, bytes).unwrap();
        }
        let rig = runner(top.path(), 1);
        adopt(&rig, first, &[1, 2]);
        let unused = if is_damaged { End::Lost } else { End::HandedBack };
        assert_eq!([rig.next().end, rig.next().end], [End::Lost, unused]);
    }
}

fn a_killed_workers_task_runs_on_until_nobody_adopts_it() {
    let (lab, mut worker, pids) = rig::doomed_worker();
    worker.kill().unwrap();
    worker.wait().unwrap();
    let rig = Rig::within(lab, 1, true);
    until(|| {
        rig.runner.has_started(job(1))
            && !rig.runner.read_log(job(1), Stream::Stdout, 0, 9).is_empty()
    });
    assert!(alive(pids.task) && alive(pids.daemon));
    rig.runner.adopt(Vec::new());
    assert!(!alive(pids.task) && !alive(pids.daemon) && !alive(pids.shim));
    let output = rig.runner.try_salvage(job(1)).unwrap();
    assert_eq!(rig::logs(&output).0, "begun\n");
    assert!(rig::folder(&output).join("out/partial").exists());
    assert!(!rig.runner.has_started(job(2)) && !rig.lab().join("ran").exists());
    assert_eq!(rig.stdout(3, "echo next"), "next\n");
}

fn only_the_folder_that_ran_a_task_knows_that_it_is_gone() {
    let top = rig::new_lab();
    let first = abandon(top.path(), "");
    kill_tasks_in(&run_dir(top.path())).unwrap();
    for (top, is_original) in [(copy_of(top.path()), false), (top, true)] {
        let rig = Rig::within(top, 1, true);
        adopt(&rig, first, &[1]);
        let done = rig.next();
        assert_eq!((done.end, done.remarks.is_gone), (End::Lost, is_original));
    }
}

fn a_tasks_running_jobs_have_its_lowest_numbers_across_a_restart() {
    let top = rig::new_lab();
    let number_of = |rig: &Rig, n: u32, name: &str| {
        let script = "echo $SEALRUN_SLOT; exec sleep 600";
        let task: Task = toml::from_str(&format!("command = ['sh', '-c', '{script}']")).unwrap();
        let mut launch = task.launch(job(n), &[].into()).unwrap();
        launch.pool = Hash::of(format!("{:?} {name}", rig.top()).as_bytes());
        rig.runner.launch(launch);
        let log = || rig.runner.read_log(job(n), Stream::Stdout, 0, 9);
        until(|| !log().is_empty());
        log()[0] - b'0'
    };
    let rig = runner(top.path(), 4);
    let numbers = [(1, "other"), (2, "a"), (3, "a")].map(|(n, task)| number_of(&rig, n, task));
    assert_eq!(numbers, [0, 0, 1]);
    let first = rig.runner.id();
    drop(rig);
    let rig = runner(top.path(), 4);
    adopt(&rig, first, &[1, 2, 3]);
    rig.runner.cancel(job(2));
    assert_eq!(rig.next().job, job(2));
    assert_eq!([4, 5].map(|n| number_of(&rig, n, "a")), [0, 2]);
}

fn limits_hold_without_a_worker() {
    for (settings, end) in [("timeout = '1s'", End::TimedOut), ("max_output = 2", End::OutputLimit)]
    {
        let top = rig::new_lab();
        let first = abandon(top.path(), settings);
        await_shims(top.path());
        let rig = runner(top.path(), 1);
        adopt(&rig, first, &[1]);
        assert_eq!(rig.next().end, end);
    }
}

fn an_adopted_job_can_be_cancelled_or_killed() {
    for end in [End::Cancelled { started: true }, End::Lost] {
        let top = rig::new_lab();
        let rig = runner(top.path(), 1);
        rig.script(1, STUBBORN, "stop_grace = '100ms'");
        let (pids, first) = (rig.stubborn_pids(), rig.runner.id());
        // A shim that is stopped holds up neither the old runner's end nor the new one's orders.
        rig::freeze(pids.shim);
        drop(rig);
        rig::freeze(pids.shim);
        let rig = runner(top.path(), 1);
        adopt(&rig, first, &[1]);
        if end == End::Lost {
            rig.runner.kill_all()
        } else {
            rig.runner.cancel(job(1))
        }
        assert_eq!(rig.next().end, end);
        assert!(!alive(pids.task) && !alive(pids.daemon));
    }
}

fn a_deleted_folder_takes_its_tasks_along() {
    let (lab, mut worker, pids) = rig::doomed_worker();
    worker.kill().unwrap();
    worker.wait().unwrap();
    // The shim may be writing into it.
    until(|| fs::remove_dir_all(lab.path().join("worker")).is_ok());
    until(|| !alive(pids.task) && !alive(pids.daemon) && !alive(pids.shim));
}

fn an_idle_runner_leaves_nothing() {
    let top = rig::new_lab();
    let rig = runner(top.path(), 2);
    rig.stdout(1, "true");
    rig.runner.acknowledge(job(1));
    drop(rig);
    await_shims(top.path());
    assert_eq!(handovers(top.path()), [] as [PathBuf; 0]);
}

pub fn shell(top: &Path, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(top).status().unwrap().success());
}

/// A lab with a copy of this one's worker.
fn copy_of(top: &Path) -> rig::Lab {
    let copy = rig::new_lab();
    // A shim may be renaming its drafts.
    shell(top, &format!("until cp -a worker {} 2>/dev/null; do :; done", copy.path().display()));
    copy
}

fn a_restore_under_a_live_shim_is_not_vouched_for() {
    let in_place = "cp -a $BACKUP/worker/. worker";
    // As rsync does, and with no log to give it away.
    let by_new_files = "for name in 0.job 0.tripwire; do \
        cp -a $BACKUP/worker/run/work/$name $BACKUP/new; mv $BACKUP/new worker/run/work/$name; done";
    let only_the_log = "cp -a $BACKUP/worker/run/jobs/. worker/run/jobs";
    for restore in [in_place, by_new_files, only_the_log] {
        let top = rig::new_lab();
        let rig = runner(top.path(), 1);
        rig.script(1, "until [ -e $LAB/go ]; do echo cycle; sleep 0.05; done; echo over", "");
        let log_len = || rig.runner.read_log(job(1), Stream::Stdout, 0, 1 << 20).len();
        until(|| log_len() > 0);
        let (backup, first) = (copy_of(top.path()), rig.runner.id());
        let len = log_len();
        until(|| log_len() > len);
        drop(rig);
        shell(top.path(), &format!("BACKUP={}; {restore}; touch lab/go", backup.path().display()));
        until(|| handovers(top.path()).iter().any(|path| path.extension().unwrap() == "last"));
        let rig = runner(top.path(), 1);
        adopt(&rig, first, &[1]);
        let done = rig.next();
        assert_eq!((done.end, done.remarks.unvouched), (End::Exited(0), true), "{restore}");
    }
}

fn a_restore_is_noticed_once_the_counter_has_advanced() {
    let rig = Rig::new(1);
    let script =
        "echo 1 >>data; touch $LAB/1; until [ -e $LAB/go ]; do sleep 0.01; done; echo 3 >>data";
    rig.script(1, script, "");
    until(|| rig.lab().join("1").exists());
    shell(
        rig.top(),
        &format!("cp -a worker lab/old; {AWAIT_COUNTER}; cp -aT lab/old worker; touch lab/go"),
    );
    assert!(rig.next().remarks.unvouched);
    // What changes no content is no restore.
    rig.script(2, &script.replace("/1", "/2").replace("/go", "/on"), "");
    until(|| rig.lab().join("2").exists());
    shell(
        rig.top(),
        "chmod -R go-rwx worker; cp -al worker lab/links; cp -a worker lab/new; touch lab/on",
    );
    assert!(!rig.next().remarks.unvouched);
}

fn a_restore_that_is_under_way_when_the_job_ends_is_noticed() {
    let top = rig::new_lab();
    let rig = runner(top.path(), 1);
    let script = "step() { echo $1 >>data; touch $LAB/$1; until [ -e $LAB/go$1 ]; do sleep 0.01; done; }; \
        step 1; step 2";
    rig.script(1, script, "");
    until(|| rig.lab().join("1").exists());
    shell(top.path(), "cp -a worker lab/old; touch lab/go1");
    until(|| rig.lab().join("2").exists());
    let first = rig.runner.id();
    drop(rig);
    shell(top.path(), "cp -a lab/old/run/work/0/. worker/run/work/0; touch lab/go2");
    await_shims(top.path());
    shell(top.path(), "cp -a lab/old/run/work/0.* worker/run/work");
    // The evidence must outlast a worker that runs a job in that slot and commits nothing.
    runner(top.path(), 1).stdout(2, "true");
    await_shims(top.path());
    let rig = runner(top.path(), 1);
    adopt(&rig, first, &[1]);
    let done = rig.next();
    assert_eq!(fs::read(rig::folder(&done.output).join("out/data")).unwrap(), b"1\n");
    assert_eq!((done.end, done.remarks.unvouched), (End::Exited(0), true));
}

fn a_restore_that_leaves_the_tripwire_out_is_noticed() {
    let restores = [
        ("cp -aT lab/old worker/run/work/0", true),
        ("tar -C lab/old -c . | tar -C worker/run/work/0 -x", true),
        ("cp -a lab/old/*/. worker/run/work/0/*", true),
        ("chmod -R go-rwx worker; cp -al worker/run/work/0 lab/links", false),
    ];
    for (restore, is_lost) in restores {
        let rig = Rig::new(1);
        let script = "step() { echo $1 >>data; touch $LAB/$1; until [ -e $LAB/go$1 ]; do sleep 0.01; done; }; \
            step 1; step 2; cp -p data ../copy; touch -d 2020-01-01 ..";
        rig.script(1, script, "");
        until(|| rig.lab().join("1").exists());
        shell(rig.top(), "cp -a worker/run/work/0 lab/old; sleep 0.3; touch lab/go1");
        until(|| rig.lab().join("2").exists());
        shell(rig.top(), &format!("{restore}; sleep 2; touch lab/go2"));
        assert_eq!(rig.next().remarks.unvouched, is_lost, "{restore}");
    }
}

/// The task's paths still have the old name, so what it writes by them is in no result.
fn a_job_whose_folder_was_moved_is_not_vouched_for() {
    // The task's own `mkdir -p` would bring the old name back.
    let moves = [
        "mv worker $NEW",
        "mv worker $NEW; mkdir -p worker/run/work/0",
        "cp -a worker $NEW; mv worker old; ln -s $NEW/worker worker",
    ];
    for how in moves {
        let (top, new) = (rig::new_lab(), rig::new_lab());
        let first = abandon(top.path(), "");
        until(|| handovers(top.path()).iter().any(|path| path.extension().unwrap() == "earlier"));
        shell(top.path(), &format!("NEW={}; rm -r $NEW/worker; {how}", new.path().display()));
        let rig = Rig::within(new, 1, true);
        adopt(&rig, first, &[1]);
        fs::write(top.path().join("lab/go"), "").unwrap();
        let done = rig.next();
        assert_eq!((done.end, done.remarks.unvouched), (End::Exited(3), true), "{how}");
    }
}

fn a_copy_of_the_folder_attaches_to_the_originals_shim() {
    let top = rig::new_lab();
    let first = abandon(top.path(), "");
    until(|| !handovers(top.path()).is_empty());
    let rig = Rig::within(copy_of(top.path()), 1, true);
    adopt(&rig, first, &[1, 2]);
    let unused = rig.next();
    assert_eq!((unused.job, unused.end), (job(2), End::HandedBack));
    fs::write(top.path().join("lab/go"), "").unwrap();
    let done = rig.next();
    assert_eq!((&done.end, done.remarks.unvouched), (&End::Exited(3), false));
    assert!(rig::folder(&done.output).starts_with(rig.top()));
    assert_eq!(rig::logs(&done.output).0, "begun\nover\n");
    assert_eq!(fs::read(rig::folder(&done.output).join("out/file")).unwrap(), b"data\n");
}

fn a_job_that_ends_after_its_folder_was_copied_is_fetched() {
    let top = rig::new_lab();
    let first = abandon(top.path(), "");
    let copy = copy_of(top.path());
    fs::write(top.path().join("lab/go"), "").unwrap();
    await_shims(top.path());
    let rig = Rig::within(copy, 1, true);
    adopt(&rig, first, &[1]);
    let done = rig.next();
    assert_eq!((&done.end, done.remarks.unvouched), (&End::Exited(3), false));
    assert_eq!(fs::read(rig::folder(&done.output).join("out/file")).unwrap(), b"data\n");
}

fn a_task_in_a_copied_or_moved_folder_can_be_cancelled_or_killed() {
    for (is_moved, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
        let top = rig::new_lab();
        let rig = runner(top.path(), 1);
        rig.script(1, STUBBORN, "stop_grace = '100ms'");
        let (pids, first) = (rig.stubborn_pids(), rig.runner.id());
        drop(rig);
        until(|| !handovers(top.path()).is_empty());
        let new = if is_moved { rig::new_lab() } else { copy_of(top.path()) };
        if is_moved {
            shell(new.path(), &format!("rm -r worker; mv {}/worker .", top.path().display()));
        }
        let rig = Rig::within(new, 1, true);
        adopt(&rig, first, &[1]);
        assert!(alive(pids.task));
        if is_killed {
            rig.runner.kill_all()
        } else {
            rig.runner.cancel(job(1))
        }
        let end = if is_killed { End::Lost } else { End::Cancelled { started: true } };
        assert_eq!(rig.next().end, end);
        assert!(!alive(pids.task) && !alive(pids.daemon));
    }
}

fn a_copy_stops_a_shim_that_still_has_its_worker_or_is_dead() {
    let original = Rig::new(1);
    original.script(1, STUBBORN, "");
    let pids = original.stubborn_pids();
    let rig = Rig::within(copy_of(original.top()), 1, true);
    adopt(&rig, original.runner.id(), &[1]);
    assert_eq!(rig.next().end, End::Lost);
    assert!(!alive(pids.task) && !alive(pids.daemon));

    let top = rig::new_lab();
    let original = runner(top.path(), 1);
    original.script(1, STUBBORN, "");
    let (pids, first) = (original.stubborn_pids(), original.runner.id());
    drop(original);
    rig::kill(pids.shim);
    // As after `worker recover`: only the journal knows of the supervisor.
    let rig = Rig::new(1);
    assert!(alive(pids.daemon));
    adopt(&rig, first, &[1]);
    assert_eq!(rig.next().end, End::Lost);
    assert!(!alive(pids.daemon));
}

fn a_stopped_copy_counts_and_kills_only_the_tasks_that_it_took_over() {
    let top = rig::new_lab();
    let original = runner(top.path(), 1);
    original.script(1, STUBBORN, "");
    let (pids, first) = (original.stubborn_pids(), original.runner.id());
    drop(original);
    until(|| !handovers(top.path()).is_empty());
    let copy = copy_of(top.path());
    kill_tasks_in(&run_dir(copy.path())).unwrap();
    assert!(alive(pids.task));
    adopt(&runner(copy.path(), 1), first, &[1]);
    until(|| shims_in(&run_dir(copy.path())).unwrap() == 1);
    kill_tasks_in(&run_dir(copy.path())).unwrap();
    assert!(!alive(pids.shim) && !alive(pids.task) && !alive(pids.daemon));
}
