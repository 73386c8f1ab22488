//! Real tasks under a real runner. This binary is also the shim, and a worker to be killed.

mod endings;
mod handover;
mod output;
mod rig;
mod run_folder;
mod shell;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;

use landlock::{AccessFs, PathBeneath, PathFd, Ruleset, RulesetAttr, RulesetCreatedAttr};
use libtest_mimic::Arguments;
use rig::{Rig, STUBBORN, alive, job, kill, until};
use sealrun_protocol::message::Stream;
use sealrun_runner::{End, Output};

#[macro_export]
macro_rules! trials {
    ($($test:ident),* $(,)?) => {
        vec![$(libtest_mimic::Trial::test(stringify!($test), || { $test(); Ok(()) })),*]
    };
}

fn main() {
    sealrun_runner::helper_main();
    rig::doomed_worker_main();
    endings::headless_main();
    // As the worker's allocator does.
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    let mut trials = trials![
        a_short_job_stays_in_memory,
        the_environment_is_clean,
        every_task_of_a_sweep_has_all_cores,
        files_go_to_their_own_job_only,
        inputs_reach_the_task_and_then_go,
        a_missing_program_or_input_never_starts,
        logs_can_be_read_while_the_job_runs,
        large_logs_arrive_whole,
        a_task_waits_while_its_logs_cannot_be_saved,
        endless_output_is_stopped,
        timeout_and_cancel_leave_no_descendant,
        launches_run_in_order_within_their_slots,
        recall_is_exact_under_load,
        kill_all_ends_running_and_waiting_jobs,
        a_dead_shim_loses_one_job_and_no_process,
        a_stopped_shim_blocks_neither_cancel_nor_shutdown,
        the_next_start_kills_what_a_dead_worker_and_shim_left,
        the_sandbox_hides_the_worker_and_nothing_else,
        a_task_cannot_change_the_workers_folder,
        without_the_sandbox_nothing_is_hidden,
    ];
    trials.extend(endings::trials());
    trials.extend(output::trials());
    trials.extend(handover::trials());
    trials.extend(run_folder::trials());
    trials.extend(shell::trials());
    if std::env::var_os("NESTED").is_none() {
        trials.extend(trials![all_of_this_holds_where_mounts_are_forbidden]);
        if rustix::process::geteuid().is_root() {
            trials.extend(trials![all_of_this_holds_for_an_ordinary_account]);
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}

fn a_short_job_stays_in_memory() {
    let rig = Rig::new(1);
    let done = rig.run(1, "echo out; echo err >&2; exit 3", "");
    assert_eq!((done.job, &done.end), (job(1), &End::Exited(3)));
    assert_eq!(rig::logs(&done.output), ("out\n".into(), "err\n".into()));
    assert_eq!(rig.run(2, "kill -SEGV $$", "").end, End::Signalled(11));
    assert_eq!(rig.run(3, "true", "").output, Output::default());
}

fn every_task_of_a_sweep_has_all_cores() {
    let rig = Rig::new(1);
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let ours = status.lines().find(|line| line.starts_with("Cpus_allowed:")).unwrap();
    for number in 0..200 {
        rig.launch(number, "command = ['grep', 'Cpus_allowed:', '/proc/self/status']", &[]);
    }
    for _ in 0..200 {
        let done = rig.next();
        assert_eq!(rig::logs(&done.output).0.trim_end(), ours);
        assert!(!done.cpu_time.is_zero());
    }
}

fn the_environment_is_clean() {
    let rig = Rig::new(1);
    rig.launch(1, "command = ['env']\nenv.A = 'b'\nenv.HOME = '/lab'", &[]);
    let (env, _) = rig::logs(&rig.next().output);
    let names = env.lines().map(|line| line.split('=').next().unwrap());
    let names: Vec<_> = names.filter(|name| !["LOGNAME", "USER"].contains(name)).collect();
    let own =
        ["SEALRUN_JOB_ID", "SEALRUN_SLOT", "SEALRUN_USER", "SEALRUN_KEY", "SEALRUN_OUT", "TMPDIR"];
    assert_eq!(names, [&["A", "HOME", "PATH"][..], &own].concat());
    assert!(env.contains(&format!("SEALRUN_JOB_ID={}\n", job(1))) && env.contains("HOME=/lab\n"));
    // `ls` itself opens the fourth.
    assert_eq!(rig.stdout(2, "cat; ls /proc/self/fd"), "0\n1\n2\n3\n");
    rig.launch(3, "command = ['grep', '-cE', '^Sig(Blk|Ign):.0*$', '/proc/self/status']", &[]);
    assert_eq!(rig::logs(&rig.next().output).0, "2\n");
}

fn files_go_to_their_own_job_only() {
    let rig = Rig::new(1);
    let done = rig.run(1, "mkdir d; echo 1 >d/a; mv d/a $SEALRUN_OUT/a; chmod 500 d .", "");
    assert_eq!(done.end, End::Exited(0));
    assert_eq!(fs::read(rig::folder(&done.output).join("out/a")).unwrap(), b"1\n");
    assert!(rig.runner.leftovers().contains(&job(1)));
    assert_eq!(rig.stdout(2, "ls -A $SEALRUN_OUT"), "");
    rig.runner.discard(job(1)).unwrap();
    assert!(!rig.runner.leftovers().contains(&job(1)));
}

const CAT: &str = "command = ['cat', '{reads}']\nparams.reads.type = 'file'";

fn inputs_reach_the_task_and_then_go() {
    let rig = Rig::new(1);
    let inputs = rig.runner.inputs_dir(job(1));
    fs::create_dir_all(&inputs).unwrap();
    fs::write(inputs.join("-5' a;b"), "ACGT").unwrap();
    rig.launch(1, CAT, &[("reads", "-5' a;b")]);
    assert_eq!(rig::logs(&rig.next().output).0, "ACGT");
    assert_eq!(rig.stdout(2, "ls ..; ls ../.. | wc -l"), "home\nout\ntmp\n1\n");
    assert!(!inputs.exists());
}

fn a_missing_program_or_input_never_starts() {
    let rig = Rig::new(1);
    fs::create_dir_all(rig.runner.inputs_dir(job(3))).unwrap();
    rig.launch(1, "command = ['/no/such']", &[]);
    rig.launch(2, "command = ['no-such']", &[]);
    rig.launch(3, CAT, &[("reads", "a")]);
    for cause in ["/no/such: No such file", "not in the task's PATH", "not among the job's inputs"]
    {
        let done = rig.next();
        assert!(matches!(&done.end, End::NotStarted(why) if why.contains(cause)), "{done:?}");
        assert_eq!(done.remarks.may_start_later, done.job != job(3));
    }
    assert_eq!(rig.stdout(4, "echo fine"), "fine\n");
}

fn logs_can_be_read_while_the_job_runs() {
    let rig = Rig::new(1);
    rig.script(1, "echo first; until [ -e $LAB/go ]; do sleep 0.01; done; echo second", "");
    until(|| rig.runner.read_log(job(1), Stream::Stdout, 1, 3) == b"irs");
    fs::write(rig.lab().join("go"), "").unwrap();
    assert_eq!(rig::logs(&rig.next().output).0, "first\nsecond\n");
}

fn large_logs_arrive_whole() {
    let rig = Rig::new(1);
    let logs = rig::logs(&rig.run(1, "seq 500000; seq 300000 >&2", "").output);
    let lines = |count| (1..=count).map(|n| format!("{n}\n")).collect::<String>();
    assert!(logs == (lines(500_000), lines(300_000)));
}

fn a_task_waits_while_its_logs_cannot_be_saved() {
    let rig = Rig::new(2);
    // A file in the way fails every write, as a full disk does.
    let obstacle = rig.top().join(format!("worker/run/jobs/{}", job(1)));
    fs::write(&obstacle, "").unwrap();
    rig.script(1, "touch $LAB/begun; seq 500000; touch $LAB/over", "");
    assert_eq!(rig.stdout(2, "until [ -e $LAB/begun ]; do sleep 0.01; done; sleep 0.5"), "");
    assert!(!rig.lab().join("over").exists());
    fs::remove_file(obstacle).unwrap();
    let done = rig.next();
    assert_eq!(done.end, End::Exited(0));
    assert!(rig::logs(&done.output).0.lines().eq((1..=500_000).map(|n| n.to_string())));
}

fn endless_output_is_stopped() {
    let rig = Rig::new(1);
    let done = rig.run(1, "trap '' TERM; yes", "max_output = '1MB'\nstop_grace = '200ms'");
    assert_eq!(done.end, End::OutputLimit);
    // Past the limit: 128 KiB of slack, the read that crosses it, and what is left in the pipe.
    assert!((1_000_001..=1_000_000 + (256 << 10)).contains(&rig::logs(&done.output).0.len()));
    assert_eq!(rig.run(2, "seq 99 >a; sleep 600", "max_output = 10").end, End::OutputLimit);
}

fn timeout_and_cancel_leave_no_descendant() {
    let rig = Rig::new(1);
    rig.script(1, STUBBORN, "stop_grace = '100ms'");
    rig.script(2, "touch $LAB/ran", "");
    let pids = rig.stubborn_pids();
    rig.runner.cancel(job(2));
    assert_eq!(rig.next().end, End::Cancelled { started: false });
    rig.runner.cancel(job(1));
    assert_eq!(rig.next().end, End::Cancelled { started: true });
    assert!(!alive(pids.task) && !alive(pids.daemon));

    assert_eq!(rig.run(3, "sleep 600", "timeout = '100ms'").end, End::TimedOut);
    let polite = "trap 'echo parked; exit' TERM; echo up; while :; do sleep 0.01; done";
    rig.script(4, polite, "stop_grace = '1h'");
    until(|| !rig.runner.read_log(job(4), Stream::Stdout, 0, 9).is_empty());
    rig.runner.cancel(job(4));
    assert_eq!(rig::logs(&rig.next().output).0, "up\nparked\n");
    assert!(!rig.lab().join("ran").exists());
}

fn launches_run_in_order_within_their_slots() {
    let rig = Rig::new(1);
    // More than the socket and the table of claims hold.
    (0..700).for_each(|n| rig.launch(n, "command = ['true']", &[]));
    (0..700).for_each(|n| assert_eq!(rig.next().job, job(n)));

    let rig = Rig::new(3);
    let hold = "echo >>$LAB/in; until [ -e $LAB/go ]; do sleep 0.01; done";
    (0..5).for_each(|n| rig.script(n, hold, ""));
    until(|| rig.read("in").len() == 3);
    assert_eq!(rig.runner.recall(), [job(3), job(4)]);
}

fn recall_is_exact_under_load() {
    let rig = Rig::new(4);
    let mut expected = BTreeSet::new();
    for round in 0..40 {
        let numbers = round * 50..(round + 1) * 50;
        numbers.clone().for_each(|n| rig.script(n, "echo $SEALRUN_JOB_ID >>$LAB/counter", ""));
        let mut finished = vec![rig.next().job];
        let recalled = rig.runner.recall();
        finished.extend((recalled.len() + 1..50).map(|_| rig.next().job));
        let all: BTreeSet<_> = finished.iter().chain(&recalled).copied().collect();
        assert_eq!(all, numbers.map(job).collect());
        expected.extend(finished.iter().map(ToString::to_string));
    }
    let mut counter: Vec<_> = rig.read("counter").lines().map(String::from).collect();
    counter.sort();
    assert_eq!(counter, Vec::from_iter(expected));
}

fn kill_all_ends_running_and_waiting_jobs() {
    let rig = Rig::new(1);
    (1..=2).for_each(|n| rig.script(n, STUBBORN, "stop_grace = '1h'"));
    let pids = rig.stubborn_pids();
    rig.runner.kill_all();
    let mut ends = [rig.next(), rig.next()].map(|done| (done.job, done.end));
    ends.sort_by_key(|(job, _)| *job);
    assert_eq!(ends.map(|(_, end)| end), [End::Lost, End::Cancelled { started: false }]);
    assert!(!alive(pids.task) && !alive(pids.daemon));
}

fn a_dead_shim_loses_one_job_and_no_process() {
    let rig = Rig::new(1);
    rig.script(1, STUBBORN, "");
    rig.script(2, "echo next", "");
    let pids = rig.stubborn_pids();
    kill(pids.shim);
    let done = rig.next();
    assert_eq!((done.job, done.end), (job(1), End::Lost));
    assert!(!alive(pids.task) && !alive(pids.daemon));
    assert!(rig::folder(&done.output).join("out/partial").exists());
    assert_eq!(rig::logs(&rig.next().output).0, "next\n");
}

fn a_stopped_shim_blocks_neither_cancel_nor_shutdown() {
    let rig = Rig::new(1);
    rig.script(1, STUBBORN, "stop_grace = '100ms'");
    rig::freeze(rig.stubborn_pids().shim);
    rig.runner.cancel(job(1));
    assert_eq!(rig.next().end, End::Cancelled { started: true });

    let rig = Rig::new(1);
    rig.script(1, STUBBORN, "");
    let pids = rig.stubborn_pids();
    rig::freeze(pids.shim);
    rig.runner.kill_all();
    drop(rig);
    assert!(!alive(pids.shim) && !alive(pids.daemon));
}

fn the_next_start_kills_what_a_dead_worker_and_shim_left() {
    let (lab, mut worker, pids) = rig::doomed_worker();
    let bystander = Rig::new(1);
    bystander.script(1, STUBBORN, "");
    let spared = bystander.stubborn_pids();
    rig::freeze(worker.id() as i32);
    kill(pids.shim);
    worker.kill().unwrap();
    worker.wait().unwrap();
    until(|| !alive(pids.shim));
    assert!(alive(pids.daemon));
    let rig = Rig::within(lab, 1, true);
    assert!(!alive(pids.task) && !alive(pids.daemon) && alive(spared.daemon));
    assert!(rig::folder(&rig.runner.try_salvage(job(1)).unwrap()).join("out/partial").exists());
    assert_eq!(rig.runner.leftovers(), [job(1)]);
    drop(bystander);
    until(|| !alive(spared.daemon));
}

fn the_sandbox_hides_the_worker_and_nothing_else() {
    let rig = Rig::new(1);
    let earlier = rig::folder(&rig.run(1, "echo secret >a", "").output).join("out/a");
    let key = rig.top().join("worker/key");
    let own_memory = format!("/proc/{}/environ", std::process::id());
    for (n, path) in (2..).zip([earlier.to_str().unwrap(), key.to_str().unwrap(), &own_memory]) {
        assert_eq!(rig.run(n, &format!("cat {path} >/dev/null"), "").end, End::Exited(1), "{path}");
    }
    // These appear only after the shim has started.
    fs::write(rig.top().join("samples"), "S1\n").unwrap();
    // Not written here: another test's child could inherit the open file, which then cannot be run.
    assert!(
        Command::new("cp").arg("/bin/cat").arg(rig.top().join("tool")).status().unwrap().success()
    );
    fs::write(rig.top().join("counter"), "").unwrap();
    let script = "echo 1 >>$TOP/counter && head -c1 /dev/zero >/dev/null && \
        $TOP/tool $TOP/samples >/dev/stdout";
    assert_eq!(rig.stdout(9, script), "S1\n");
    assert_eq!(rig.stdout(10, "cat $TOP/counter"), "1\n");
}

fn a_task_cannot_change_the_workers_folder() {
    let rig = Rig::new(1);
    let attempts = [
        "ln worker/key linked",
        "ln worker/key lab/linked",
        "mv worker/key moved",
        "mv worker/key lab/moved",
        "mv worker renamed",
        "rm worker/key",
        "echo >worker/key",
        "echo >>worker/key",
        "echo 1<>worker/key",
        "ln -s key worker/planted",
        "touch worker/planted",
        "mkdir worker/planted",
        "mkfifo worker/planted",
        "touch lab/new; mv lab/new worker/planted",
    ];
    for (n, attempt) in (0..).step_by(2).zip(attempts) {
        assert_ne!(
            rig.run(n, &format!("cd $TOP && {attempt}"), "").end,
            End::Exited(0),
            "{attempt}"
        );
        let seen =
            rig.stdout(n + 1, "cd $TOP; cat linked moved renamed/key lab/* 2>/dev/null || true");
        let key = fs::read_to_string(rig.top().join("worker/key")).unwrap();
        assert_eq!((seen.as_str(), key.as_str()), ("", "secret"), "{attempt}");
        assert!(rig.top().join("worker/planted").symlink_metadata().is_err(), "{attempt}");
    }
    fs::create_dir(rig.top().join("data")).unwrap();
    let script =
        "cd $TOP/data; mkdir d; echo 1 >a; ln a d/b; echo 2 >a; ln -s d/b c; cat c; rm -r ./*";
    assert_eq!(rig.stdout(99, script), "2\n");
}

fn without_the_sandbox_nothing_is_hidden() {
    let rig = Rig::within(rig::new_lab(), 1, false);
    assert_eq!(rig.stdout(1, "cat $TOP/worker/key"), "secret");
}

fn all_of_this_holds_for_an_ordinary_account() {
    run_again(true);
}

fn all_of_this_holds_where_mounts_are_forbidden() {
    // A Landlock domain forbids mounts to this thread, and to all that it starts.
    let confined = std::thread::spawn(|| {
        let everything = PathBeneath::new(PathFd::new("/").unwrap(), AccessFs::Refer);
        let rules = Ruleset::default().handle_access(AccessFs::Refer).unwrap().create().unwrap();
        rules.add_rule(everything).unwrap().restrict_self().unwrap();
        run_again(rustix::process::geteuid().is_root());
    });
    confined.join().unwrap();
}

fn run_again(as_nobody: bool) {
    // By this name, another account needs no access to the build folder.
    let mut command = Command::new("/proc/self/exe");
    if as_nobody {
        command.uid(65534).gid(65534).current_dir("/").env_remove("TMPDIR");
    }
    let run = command.env("NESTED", "1").output().unwrap();
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stdout));
}
