//! A job succeeds only if its work ended by itself.

use std::io::Write;
use std::sync::mpsc;
use std::time::Duration;
use std::{env, fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use sealrun_runner::{Adoptee, End, Remarks};

use crate::rig::{self, Rig, alive, job, until};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    let mut trials = crate::trials![
        a_shutdown_interrupts_a_job_however_its_task_takes_it,
        a_signal_to_the_shim_spoils_only_the_job_that_it_has,
        a_leftover_that_is_stopped_from_outside_fails_the_job,
        the_programs_that_a_job_waits_for_are_told_to_this_worker_and_the_next,
        a_result_folder_that_was_deleted_or_replaced_is_not_vouched_for,
        a_leftover_may_stop_its_own_helper,
        only_daemons_excuses_the_sigkill_of_a_detached_process,
        no_signal_is_excused_for_a_detached_writer,
        only_daemons_excuses_the_stop_of_an_unknown_daemon,
        a_task_that_was_woken_to_park_is_not_taken_for_spared,
        a_cancel_kill_or_timeout_of_leftovers_is_no_success,
        linger_excuses_no_process_that_is_at_work,
        a_leftover_whose_main_thread_has_ended_is_seen,
        linger_stands_still_while_logs_cannot_be_saved,
    ];
    // With another namespace's /proc, bubblewrap can leave a child that would hold a pipe open.
    let probe = format!("exec >/dev/null 2>&1; {BWRAP} true");
    let bwrap = std::process::Command::new("sh").args(["-c", &probe]).output();
    let is_possible = bwrap.is_ok_and(|run| run.status.success());
    let steps = crate::trials![a_step_in_bubblewrap_is_the_scripts_to_judge];
    trials.extend(steps.into_iter().map(|trial| trial.with_ignored_flag(!is_possible)));
    trials
}

const BWRAP: &str = "bwrap --unshare-user --unshare-pid --dev-bind / /";

/// As a task's program: its main thread ends, and another keeps a result open.
pub fn headless_main() {
    if env::var_os("HEADLESS").is_some() {
        let mut file = fs::File::create("trace").unwrap();
        thread::spawn(move || {
            thread::sleep(Duration::from_secs(600));
            file.write_all(b"late")
        });
        // SAFETY: it ends only this thread, whose stack the other does not use.
        #[allow(unsafe_code)]
        unsafe {
            libc::syscall(libc::SYS_exit, 0)
        };
    }
}

/// The numbers that a task has written to `$LAB/pids`.
fn pids(rig: &Rig) -> Vec<i32> {
    until(|| rig.read("pids").ends_with('\n'));
    rig.read("pids").split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

fn terminate(pid: i32) {
    kill_process(Pid::from_raw(pid).unwrap(), Signal::TERM).unwrap();
}

fn await_reaping(pid: i32) {
    until(|| !fs::exists(format!("/proc/{pid}")).unwrap());
}

fn a_shutdown_interrupts_a_job_however_its_task_takes_it() {
    let scripts = [
        "echo $PPID $$ >$LAB/pids; exec sleep 600",
        "trap 'trap - TERM; sleep 3; exit 0' TERM; echo $PPID $$ >$LAB/pids; while :; do sleep 0.1; done",
        "sleep 600 >reads & echo $PPID $! >$LAB/pids",
    ];
    for script in scripts {
        let rig = Rig::new(1);
        rig.script(1, script, "");
        pids(&rig).into_iter().for_each(terminate);
        assert!(rig.next().remarks.unvouched, "{script}");
        assert_eq!(rig.run(2, "sleep 0.1", "").remarks, Remarks::default());
    }
}

fn a_signal_to_the_shim_spoils_only_the_job_that_it_has() {
    let rig = Rig::new(1);
    rig.script(1, "sleep 3; echo $PPID >$LAB/pids; sleep 5", "");
    let shim = pids(&rig)[0];
    terminate(shim);
    assert!(rig.next().remarks.unvouched);
    terminate(shim);
    assert_eq!(rig.run(2, "sleep 0.1", "").remarks, Remarks::default());
}

fn a_leftover_that_is_stopped_from_outside_fails_the_job() {
    let rig = Rig::new(1);
    rig.script(1, "sleep 600 | cat >reads & echo $$ $! >$LAB/pids", "stop_grace = '100ms'");
    let [task, writer] = pids(&rig)[..] else { panic!() };
    await_reaping(task);
    thread::sleep(Duration::from_secs(3));
    let shim = fs::read_to_string(format!("/proc/{writer}/stat")).unwrap();
    let shim = shim.split(' ').nth(3).unwrap();
    let left = fs::read_to_string(format!("/proc/{shim}/task/{shim}/children")).unwrap();
    // Only the source, so that the writer ends with 0.
    let left = left.split_whitespace().map(|pid| pid.parse().unwrap());
    left.filter(|&pid| pid != writer).for_each(terminate);
    let remarks = rig.next().remarks;
    assert!(remarks.incomplete && remarks.notes[0].contains("sleep was killed by signal 15"));
}

fn only_daemons_excuses_the_sigkill_of_a_detached_process() {
    let rig = Rig::new(4);
    let cases = [
        ("/dev/null", "", true),
        ("reads", "linger = '9s'", true),
        ("$TMPDIR/log", "linger = '9s'", true),
        ("$TMPDIR/log", "daemons = ['sleep']", false),
    ];
    for (n, (file, settings, _)) in (0..).zip(cases) {
        let script = format!("(sleep 600 >{file} & echo $! >pid); sleep 4; kill -9 $(cat pid)");
        rig.script(n, &script, settings);
    }
    for done in cases.map(|_| rig.next()) {
        let (_, case) = (0..).zip(cases).find(|(n, _)| job(*n) == done.job).unwrap();
        assert_eq!(done.remarks.incomplete, case.2, "{case:?}");
    }
}

fn no_signal_is_excused_for_a_detached_writer() {
    let rig = Rig::new(5);
    let stop = "sleep 4; kill $(cat pid)";
    let cases = [
        (format!("(sleep 600 >reads & echo $! >pid); {stop}"), true),
        (format!("(sleep 600 >$TMPDIR/log & echo $! >pid); {stop}"), true),
        (format!("sleep 600 >reads & echo $! >pid; {stop}"), false),
        ("(sleep 600 2>log & echo $! >pid); sleep 4; kill -PIPE $(cat pid)".into(), true),
        ("timeout 2 sh -c 'sleep 600 >reads; :'; sleep 1".into(), false),
        ("bash -c 'head -n 3 < <(yes) >reads'; sleep 1".into(), false),
        // It is stopped together with its parent, but then runs alone for a while.
        (
            r#"timeout 2 sh -c "(trap 'sleep 3; exit 143' TERM; sleep 600) >reads; :"; sleep 5"#
                .into(),
            true,
        ),
    ];
    (0..).zip(&cases).for_each(|(n, (script, _))| rig.script(n, script, "stop_grace = '1m'"));
    for done in cases.iter().map(|_| rig.next()) {
        let (_, case) = (0..).zip(&cases).find(|(n, _)| job(*n) == done.job).unwrap();
        assert_eq!((done.end, done.remarks.incomplete), (End::Exited(0), case.1), "{case:?}");
    }
}

fn only_daemons_excuses_the_stop_of_an_unknown_daemon() {
    let rig = Rig::new(1);
    let script = "mkfifo $TMPDIR/in; cat <>$TMPDIR/in & sleep 1; echo 1 >reads";
    let remarks = rig.run(1, script, "linger = '1s'\noutputs = ['reads']").remarks;
    assert!(
        remarks.incomplete && remarks.notes[0].contains(r#"`daemons = ["cat"]`"#),
        "{remarks:?}"
    );
    assert!(!rig.run(2, script, "daemons = ['cat']").remarks.incomplete);
    // Linux cuts the daemon's name short. The writer beside it is still waited for.
    let script = "ln -s $(which sleep) ~/instrument-monitor; ~/instrument-monitor 600 & \
        (sleep 2; echo 1 >reads) &";
    let remarks =
        rig.run(3, script, "daemons = ['instrument-monitor']\noutputs = ['reads']").remarks;
    assert!(!remarks.incomplete, "{remarks:?}");
}

fn the_programs_that_a_job_waits_for_are_told_to_this_worker_and_the_next() {
    let top = rig::new_lab();
    let start = || {
        let (rig, (sender, told)) =
            (Rig::within(std::path::PathBuf::from(top.path()), 1, true), mpsc::channel());
        rig.runner.on_running(move |job, programs| drop(sender.send((job, programs))));
        (rig, move || until(|| told.try_recv() == Ok((job(1), Some("sleep".into())))))
    };
    let (rig, await_word) = start();
    rig.script(1, "sleep 600 &", "");
    await_word();
    let supervisor = Some(rig.runner.id());
    drop(rig);
    let (rig, await_word) = start();
    rig.runner.adopt(vec![Adoptee { job: job(1), supervisor, may_requeue: true }]);
    await_word();
}

fn a_result_folder_that_was_deleted_or_replaced_is_not_vouched_for() {
    let rig = Rig::new(1);
    let cases = [
        ("rm -r $PWD", true),
        ("rm -r $PWD; mkdir $SEALRUN_OUT", true),
        ("mv $PWD $PWD.old; cp -a $PWD.old $PWD", true),
        ("rm *; rm -r ~ $TMPDIR; touch -d 1981-02-03 . ..; chmod 0 . ..", false),
    ];
    for (n, (script, is_lost)) in (0..).zip(cases) {
        let done = rig.run(n, &format!("echo 1 >reads; {script}"), "");
        assert_eq!(done.remarks.unvouched, is_lost, "{script}");
    }
    let while_unused = [
        ("rmdir $PWD; mkdir $SEALRUN_OUT", false),
        ("rmdir $PWD", true),
        ("rmdir $PWD; mkfifo $SEALRUN_OUT", true),
        ("mv $PWD ~/old; mkdir $SEALRUN_OUT", true),
    ];
    for (n, (script, is_lost)) in (10..).zip(while_unused) {
        assert_eq!(rig.run(n, script, "").remarks.unvouched, is_lost, "{script}");
    }
}

fn a_task_that_was_woken_to_park_is_not_taken_for_spared() {
    let rig = Rig::new(1);
    let script =
        "trap 'sleep 8; exit 0' TERM; (sleep 4; echo $PPID $$ >$LAB/pids) & sleep 600 & wait $!";
    rig.script(1, script, "linger = '1s'");
    let [shim, task] = pids(&rig)[..] else { panic!() };
    terminate(task);
    thread::sleep(Duration::from_secs(2));
    terminate(shim);
    assert!(rig.next().remarks.unvouched);
}

fn a_leftover_may_stop_its_own_helper() {
    let done = Rig::new(1).run(1, "(sleep 600 & sleep 7; kill $!) &", "");
    assert_eq!((done.end, done.remarks), (End::Exited(0), Remarks::default()));
}

fn a_cancel_kill_or_timeout_of_leftovers_is_no_success() {
    let script = "cd /; setsid sleep 600 >/dev/null 2>&1 & echo $$ $! >$LAB/pids";
    for end in [End::Cancelled { started: true }, End::Lost, End::Exited(0)] {
        let rig = Rig::new(1);
        let timeout = if end == End::Exited(0) { "3s" } else { "1h" };
        rig.script(1, script, &format!("linger = '1h'\ntimeout = '{timeout}'"));
        let [task, work] = pids(&rig)[..] else { panic!() };
        await_reaping(task);
        match end {
            End::Cancelled { .. } => rig.runner.cancel(job(1)),
            End::Lost => rig.runner.kill_all(),
            _ => {}
        }
        let done = rig.next();
        assert!(done.end == end && done.remarks.incomplete && !alive(work), "{done:?}");
    }
}

fn linger_excuses_no_process_that_is_at_work() {
    let rig = Rig::new(1);
    let workers = [
        "while :; do head -c 1000000 /dev/zero >/dev/null; sleep 0.1; done &",
        // Its length stays as it is.
        "truncate -s 9 $TMPDIR/a; while :; do echo 1 1<>$TMPDIR/a; sleep 0.1; done &",
        "(sleep 600; echo late >reads) &",
    ];
    let unreadable = "mkdir d; exec 3>d/a; chmod 0 d; sleep 600 &";
    for (n, worker) in (0..).zip(workers.into_iter().chain([unreadable])) {
        assert!(rig.run(n, worker, "linger = '2s'").remarks.incomplete, "{worker}");
    }
}

fn a_leftover_whose_main_thread_has_ended_is_seen() {
    let rig = Rig::new(1);
    let copy = format!("/proc/{}/exe", std::process::id());
    let copied = std::process::Command::new("cp").arg(copy).arg(rig.lab().join("acquire")).status();
    assert!(copied.unwrap().success());
    let script = "HEADLESS=1 $LAB/acquire & until grep -q ') Z' /proc/$!/stat; do sleep 0.1; done";
    let remarks = rig.run(1, script, "linger = '1s'").remarks;
    assert!(remarks.incomplete && remarks.notes[0].contains("stopped: acquire"), "{remarks:?}");
}

fn linger_stands_still_while_logs_cannot_be_saved() {
    let rig = Rig::new(1);
    // A file in the way fails every write, as a full disk does.
    let obstacle = rig.top().join(format!("worker/run/jobs/{}", job(1)));
    fs::write(&obstacle, "").unwrap();
    rig.script(1, "seq 500000 & echo $$ >$LAB/pids", "linger = '5s'");
    await_reaping(pids(&rig)[0]);
    thread::sleep(Duration::from_secs(8));
    fs::remove_file(obstacle).unwrap();
    let done = rig.next();
    assert_eq!(done.remarks, Remarks::default());
    assert_eq!(rig::logs(&done.output).0.lines().count(), 500_000);
}

fn a_step_in_bubblewrap_is_the_scripts_to_judge() {
    let rig = Rig::new(1);
    // A sandbox of Landlock alone allows no containers.
    if rig.run(99, &format!("{BWRAP} true"), "").end != End::Exited(0) {
        return;
    }
    for n in 0..10 {
        let done = rig.run(n, &format!("{BWRAP} false || echo handled"), "");
        assert_eq!((done.end, done.remarks), (End::Exited(0), Remarks::default()));
    }
    assert!(rig.run(10, &format!("{BWRAP} sh -c 'sleep 1; false' &"), "").remarks.incomplete);
}
