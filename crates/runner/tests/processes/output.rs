//! What becomes of all that a task writes, and of the processes that it leaves.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use sealrun_runner::{End, Finished, Output, Remarks};

use crate::rig::{self, Rig, STUBBORN, alive, job, until};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![
        a_background_writer_is_waited_for,
        an_idle_process_is_waited_for_even_if_it_has_let_go,
        a_daemon_is_stopped_and_named,
        stopping_a_writer_fails_the_job,
        a_background_writer_that_fails_fails_the_job,
        a_helper_that_the_task_stops_is_no_failure,
        no_two_jobs_have_one_path,
        a_late_write_reaches_no_other_job,
        a_folder_that_a_service_holds_is_never_handed_on,
        no_folder_serves_two_jobs,
        a_sweep_leaves_no_folder_and_misses_no_file,
        a_packed_result_is_the_one_that_a_folder_would_give,
        only_a_small_whole_result_that_can_be_made_again_is_packed,
        slots_are_spread_over_a_disk_that_can,
        home_and_scratch_are_private_and_no_part_of_the_result,
        a_reagents_scratch_is_kept,
        declared_outputs_must_exist,
        declared_outputs_must_be_in_the_result,
        an_input_comes_back_exactly_if_its_bytes_changed,
        output_that_was_given_up_is_kept_whole,
        what_is_written_beside_inputs_or_output_is_returned,
        files_from_one_folder_have_one_folder,
        links_into_the_workspace_survive_its_move,
        no_shape_stops_a_shim_or_a_deletion,
        a_task_cannot_spoil_the_slot,
        passing_the_limit_keeps_the_exit_code_and_the_output,
        the_default_limit_does_not_stop_a_reagents_run,
        no_log_is_dropped_however_far_past_the_limit,
        a_fault_is_waited_out_and_never_passes_for_no_output,
        only_the_room_that_a_job_has_taken_counts_as_written,
        files_that_the_first_release_left_in_a_slot_are_salvaged,
    ]
}

fn out(done: &Finished) -> PathBuf {
    rig::folder(&done.output).join("out")
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap()
}

/// Everything but folders.
fn files(done: &Finished) -> Vec<String> {
    let find =
        Command::new("find").arg(out(done)).args(["!", "-type", "d", "-printf", "%P\n"]).output();
    let names = String::from_utf8(find.unwrap().stdout).unwrap();
    Vec::from_iter(names.lines().map(String::from).collect::<BTreeSet<_>>())
}

fn run_on_inputs(rig: &Rig, script: &str) -> Finished {
    let inputs = rig.runner.inputs_dir(job(1));
    fs::create_dir_all(inputs.join("bai")).unwrap();
    ["s.bam", "s.bai"]
        .iter()
        .for_each(|name| fs::write(inputs.join("bai").join(name), name).unwrap());
    std::os::unix::fs::symlink("bai", inputs.join("bam")).unwrap();
    let task = format!(
        "command = ['sh', '-ec', {script:?}, 'sh', '{{bam}}', '{{bai}}']\n\
         params.bam.type = 'file'\nparams.bai.type = 'file'"
    );
    rig.launch(1, &task, &[("bam", "bam/s.bam"), ("bai", "bai/s.bai")]);
    let done = rig.next();
    assert_eq!(done.end, End::Exited(0), "{:?}", rig::logs(&done.output));
    done
}

fn a_background_writer_is_waited_for() {
    let rig = Rig::new(1);
    let done = rig.run(1, "(sleep 2.5; echo late; echo whole >table) & exit", "");
    assert_eq!((&done.end, &done.remarks), (&End::Exited(0), &Remarks::default()));
    assert_eq!(rig::logs(&done.output).0 + &read(out(&done).join("table")), "late\nwhole\n");
}

fn an_idle_process_is_waited_for_even_if_it_has_let_go() {
    let rig = Rig::new(3);
    let late = "sh -c 'sleep 14; echo whole >$SEALRUN_OUT/table' >/dev/null 2>&1 &";
    rig.script(1, &format!("cd /; {late}"), "");
    rig.script(2, &format!("setsid {late}"), "");
    rig.script(3, &format!("cd /; setsid {late}"), "");
    for done in [rig.next(), rig.next(), rig.next()] {
        assert_eq!((&done.end, &done.remarks), (&End::Exited(0), &Remarks::default()));
        assert_eq!(read(out(&done).join("table")), "whole\n");
    }
}

fn a_daemon_is_stopped_and_named() {
    let rig = Rig::new(1);
    let script = STUBBORN.replace("; wait; sleep 600", "; exec 3>$TMPDIR/log; setsid sleep 600 &");
    let script = script.replace("touch partial;", "touch partial; cd /;");
    let done = rig.run(1, &script, "stop_grace = '100ms'\ndaemons = ['sleep']");
    assert_eq!((done.end, done.remarks.incomplete), (End::Exited(0), false));
    assert_eq!(done.remarks.notes, ["it left processes running, which were stopped: sleep"]);
    assert!(!alive(rig.stubborn_pids().daemon));
}

fn stopping_a_writer_fails_the_job() {
    let rig = Rig::new(1);
    let writers = [
        ("exec >table; sleep 600 &", "linger = '1s'"),
        ("exec >table; sleep 600 &", "timeout = '2s'"),
        ("while :; do echo >>table; sleep 0.1; done &", "linger = '2s'"),
        ("while :; do echo; sleep 0.1; done >$TMPDIR/table &", "linger = '2s'"),
        ("echo unread | sleep 600 &", "linger = '1s'"),
    ];
    for (n, (writer, settings)) in (0..).zip(writers) {
        let done = rig.run(n, writer, settings);
        assert_eq!((done.end, done.remarks.incomplete), (End::Exited(0), true), "{writer}");
        assert!(done.remarks.notes[0].contains("still writing its result"));
    }
    rig.script(9, "exec >table; sleep 600 & echo $$ >$LAB/shell", "");
    until(|| {
        rig.read("shell")
            .trim()
            .parse()
            .is_ok_and(|pid: u32| !Path::new(&format!("/proc/{pid}")).exists())
    });
    rig.runner.cancel(job(9));
    assert!(rig.next().remarks.incomplete);
}

fn a_background_writer_that_fails_fails_the_job() {
    let rig = Rig::new(1);
    let writers = [
        ("(sleep 0.3; exit 1) &", "sh exited with 1"),
        ("(sh -c 'sleep 0.1; exit 2' &); sleep 1", "sh exited with 2"),
        ("sh -c 'sleep 1; kill -9 $$' &", "sh was killed by signal 9"),
        ("sh -c 'sleep 0.3; kill -SEGV $$' &", "sh was killed by signal 11"),
    ];
    for (n, (writer, note)) in (0..).zip(writers) {
        let done = rig.run(n, writer, "");
        assert_eq!((done.end, done.remarks.incomplete), (End::Exited(0), true), "{writer}");
        assert!(done.remarks.notes[0].contains(note), "{:?}", done.remarks);
    }
}

fn a_helper_that_the_task_stops_is_no_failure() {
    let rig = Rig::new(1);
    let scripts = [
        "sleep 600 & kill $!",
        "sleep 600 & trap 'kill $!' EXIT",
        "yes | cat >/dev/null & sleep 0.05; kill $!",
        "(trap 'sleep 0.05; exit 143' TERM; touch up; while :; do sleep 0.01; done) & \
         until [ -e up ]; do sleep 0.01; done; kill $!",
    ];
    for (n, script) in (0..40).zip(scripts.iter().cycle()) {
        let done = rig.run(n, script, "");
        assert_eq!((done.end, done.remarks), (End::Exited(0), Remarks::default()), "{script}");
    }
}

fn no_two_jobs_have_one_path() {
    let (lab, mut paths) = (rig::new_lab(), BTreeSet::new());
    for run in 0..2 {
        let rig = Rig::within(PathBuf::from(lab.path()), 1, true);
        for n in 0..20 {
            let seen = rig
                .stdout(run * 20 + n, "pwd -P; echo $HOME; echo $TMPDIR; test $PWD = $SEALRUN_OUT");
            paths.extend(seen.lines().map(String::from));
        }
    }
    assert_eq!(paths.len(), 120);
}

fn a_late_write_reaches_no_other_job() {
    let rig = Rig::new(1);
    // A service is told the path, and writes there between two jobs of a sweep.
    let first = PathBuf::from(rig.stdout(1, "ls; pwd").trim());
    let save = || fs::create_dir_all(&first).and_then(|()| fs::write(first.join("late"), "ACGT"));
    until(|| save().is_ok());
    assert_eq!(rig.stdout(2, "ls; pwd").lines().count(), 1);
    assert_eq!(read(rig.top().join("worker/run/left/0000000000000001/out/late")), "ACGT");

    // It holds the folder open, and writes while another task runs.
    rig.script(3, "pwd >$LAB/order; until [ -e $LAB/held ]; do sleep 0.01; done", "");
    until(|| rig.read("order").ends_with('\n'));
    let held = fs::File::open(rig.read("order").trim()).unwrap();
    fs::write(rig.lab().join("held"), "").unwrap();
    rig.next();
    rig.script(4, "echo >$LAB/up; until [ -e $LAB/saved ]; do sleep 0.01; done; touch own", "");
    until(|| !rig.read("up").is_empty());
    assert!(rustix::fs::mkdirat(&held, "late", rustix::fs::Mode::RWXU).is_err());
    save().unwrap();
    fs::write(rig.lab().join("saved"), "").unwrap();
    assert_eq!(files(&rig.next()), ["own"]);
}

fn a_folder_that_a_service_holds_is_never_handed_on() {
    use rustix::fs::{Mode, OFlags, mkdirat, open};
    let rig = Rig::new(1);
    let script = "echo $SEALRUN_OUT $HOME $TMPDIR $PWD; ls -A . ~ $TMPDIR | grep late";
    let mut held = Vec::new();
    for n in 0..20 {
        // A job that lasts a while has its logs in a folder, as any may on a busy machine.
        let pause = if n % 5 == 0 { "; sleep 0.5" } else { "" };
        let done = rig.run(n, &format!("{script}{pause}"), "");
        let said = rig::logs(&done.output).0;
        assert!(!said.contains("late"), "{said}");
        if let Output::Folder(folder) = &done.output {
            assert_eq!(fs::read_dir(folder.join("out")).unwrap().count(), 0);
        }
        for folder in held.drain(..) {
            assert!(mkdirat(&folder, "late", Mode::RWXU).is_err(), "job {n} had a held folder");
        }
        // As a working folder or a mount does, this holds it without opening it.
        let path = said.split_whitespace().nth(n as usize % 4).unwrap();
        held.extend(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()));
    }
}

/// A service can be sent a descriptor, which nothing shows.
fn no_folder_serves_two_jobs() {
    let rig = Rig::new(1);
    let look = "command = ['stat', '-c', '%i %w', '.', '..', '../home', '../tmp']";
    let mut seen = BTreeSet::new();
    for n in 0..20 {
        rig.launch(n, look, &[]);
        seen.extend(rig::logs(&rig.next().output).0.lines().map(String::from));
        // Times of birth advance in ticks.
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    assert_eq!(seen.len(), 80);
}

fn a_sweep_leaves_no_folder_and_misses_no_file() {
    let rig = Rig::new(1);
    let look = "ls ../.. | wc -l; ls /proc/self/fd | wc -l";
    (0..100)
        .for_each(|n| rig.sweep(n, &format!("{look}; case {n} in *7) echo {n} >file;; esac"), ""));
    for n in 0..100 {
        let done = rig.next();
        assert_eq!((&done.end, rig::logs(&done.output).0.as_str()), (&End::Exited(0), "1\n4\n"));
        assert!(n % 10 != 7 || rig::archive(&done.output).ends_with(format!("\n{n}\n").as_bytes()));
    }
    assert!(!rig.runner.folder().join("left").exists());
}

fn a_packed_result_is_the_one_that_a_folder_would_give() {
    let rig = Rig::new(1);
    let script = "echo out; echo err >&2; mkdir -p a/b empty; echo 1 >a/b/x; echo 2 >stdout; \
        echo 3 >run; chmod +x run; ln -s $PWD/a/b/x link; ln run twin; echo 4 >$TMPDIR/scratch; \
        touch -d @1 stdout; touch -d @2 run; exit 3";
    let (usual, packed) = (rig.run(1, script, ""), rig.packed(script));
    assert_eq!(rig::archive(&packed.output), rig::archive(&usual.output));
    assert_eq!((packed.end, packed.remarks), (usual.end, usual.remarks));
    assert!(!rig.runner.leftovers().contains(&packed.job));
}

fn only_a_small_whole_result_that_can_be_made_again_is_packed() {
    let rig = Rig::new(1);
    let cases = [
        ("echo 1 >a", "require_key = true"),
        ("echo 1 >a", "outputs = ['b']"),
        ("echo 1 >a; kill -9 $$", ""),
        ("echo 1 >a; mkfifo b", ""),
        ("echo 1 >a; ln -s /etc b", ""),
        ("echo 1 >a; head -c 70000 /dev/zero >b", ""),
        ("echo 1 >a; head -c 40000 /dev/zero | tee b", ""),
        ("echo 1 >a; head -c 600 /dev/zero | tee b", "max_output = '1000 B'"),
    ];
    for (n, (script, settings)) in (0..).zip(cases) {
        rig.sweep(n, script, settings);
        assert_eq!(fs::read(out(&rig.next()).join("a")).unwrap(), b"1\n", "{script}");
    }
}

fn slots_are_spread_over_a_disk_that_can() {
    use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
    let rig = Rig::new(1);
    let is_top = |dir: &fs::File| ioctl_getflags(dir).is_ok_and(|it| it.contains(IFlags::TOPDIR));
    let [work, other] =
        [rig.runner.folder().join("work"), rig.lab()].map(|it| fs::File::open(it).unwrap());
    let _ = ioctl_getflags(&other).and_then(|it| ioctl_setflags(&other, it | IFlags::TOPDIR));
    assert_eq!(is_top(&work), is_top(&other));
}

fn home_and_scratch_are_private_and_no_part_of_the_result() {
    let rig = Rig::new(1);
    let socket = "perl -MIO::Socket::UNIX -e 'IO::Socket::UNIX->new(Local => shift) or die' $TMPDIR/pymp-12345678/listener-12345678";
    assert_eq!(rig.stdout(9, &format!("mkdir $TMPDIR/pymp-12345678; {socket}")), "");
    let script =
        "find $HOME $TMPDIR -mindepth 1; mkdir $HOME/.cache; touch $TMPDIR/x; chmod 0 $HOME";
    for n in 0..3 {
        let done = rig.run(n, script, "");
        assert_eq!((done.end, done.output), (End::Exited(0), Output::default()));
        assert_eq!(done.remarks, Remarks::default());
    }
    let notes =
        rig.run(3, "mkdir ~/results; echo | tee ~/results/a ~/.config $TMPDIR/b", "").remarks.notes;
    let expected = [r#"it left [".config", "results"] in HOME"#, r#"it left ["b"] in TMPDIR"#];
    assert_eq!(notes, expected.map(|note| format!("{note}, which is deleted")));
    until(|| fs::read_dir(rig.top().join("worker/run/work/0")).unwrap().count() == 0);
    assert!(!rig.top().join("worker/run/left").exists());
}

fn a_reagents_scratch_is_kept() {
    let rig = Rig::new(1);
    let kept = |n| rig.top().join(format!("worker/run/left/{}.scratch", job(n)));
    let places = [("$HOME/a", "home/a"), ("$TMPDIR/a", "tmp/a"), ("$HOME/.a", "home/.a")];
    for (n, (place, file)) in (0..).zip(places) {
        let done = rig.run(n, &format!("echo calls >{place}"), "require_key = true");
        assert!(done.remarks.notes[0].contains("kept on the worker") && !done.remarks.incomplete);
        assert_eq!(read(kept(n).join(file)), "calls\n");
    }
    rig.run(8, "echo report >a; mkdir ~/.tool; echo raw >~/.tool/a", "require_key = true");
    assert_eq!(read(kept(8).join("home/.tool/a")), "raw\n");
    let done = rig.run(9, "echo calls >a; touch ~/.cache", "require_key = true");
    assert_eq!((done.remarks, kept(9).exists()), (Remarks::default(), false));
}

fn declared_outputs_must_exist() {
    let rig = Rig::new(1);
    let outputs = "outputs = ['calls.vcf', '*.bam', 'qc/**/*.html']";
    let whole =
        rig.run(1, "mkdir -p qc/a; touch s.bam qc/a/r.html; ln -s s.bam calls.vcf", outputs);
    assert_eq!(whole.remarks, Remarks::default());
    let short = rig.run(2, "mkdir qc; touch qc/s.bam qc/r.html; ln -s nowhere calls.vcf", outputs);
    let notes =
        ["calls.vcf", "*.bam"].map(|name| format!("the task did not write its output {name}"));
    assert_eq!((short.remarks.incomplete, short.remarks.notes), (true, notes.into()));
    assert_eq!(rig.run(3, "true", outputs).remarks.notes.len(), 3);
}

fn declared_outputs_must_be_in_the_result() {
    let rig = Rig::new(1);
    let cases = [
        ("touch $LAB/a; ln -s $LAB/a a", "a", false),
        ("touch $LAB/a; ln -s $LAB d", "d/a", false),
        ("touch $LAB/a; ln -s $LAB/a b; ln -s b a", "a", false),
        ("mkfifo a", "a", false),
        ("mkdir -p d/e; touch d/b; ln -s d/e l; ln -s l/../b a", "a", false),
        ("echo 1 >$TMPDIR/a; ln -s $PWD/../tmp/a a", "a", true),
        ("mkdir d; echo 1 >$TMPDIR/a; ln -s d/../../tmp/a a", "a", true),
        ("mkdir run; touch run/a; ln -s run d", "d/a", true),
        ("mkdir $TMPDIR/run; touch $TMPDIR/run/a; ln -s $TMPDIR/run d", "d/*", true),
    ];
    for (n, (script, output, is_there)) in (0..).zip(cases) {
        let done = rig.run(n, script, &format!("outputs = ['{output}']"));
        assert_eq!(done.remarks.incomplete, !is_there, "{script}");
        assert!(!is_there || out(&done).join(output.replace('*', "a")).is_file(), "{script}");
    }
    let task = "command = ['sh', '-c', 'mkdir res; touch a res/a']\nparams.dir.type = 'string'\n\
        outputs = ['{dir}/a']";
    for (n, dir) in (20..).zip(["res/", ".", "./res"]) {
        rig.launch(n, task, &[("dir", dir)]);
        assert_eq!(rig.next().remarks, Remarks::default(), "{dir}");
    }
}

fn an_input_comes_back_exactly_if_its_bytes_changed() {
    let script =
        "touch -r $1 ~/time; printf X 1<>$1; touch -r ~/time $1; chmod 400 $2; ln $2 ~/b; rm ~/b";
    let rig = Rig::new(1);
    let done = run_on_inputs(&rig, script);
    assert_eq!(files(&done), ["elsewhere-00000001/in/bai/s.bam"]);
}

fn output_that_was_given_up_is_kept_whole() {
    let rig = Rig::new(1);
    // A file in the way fails every write, as a full disk does.
    fs::write(rig.top().join(format!("worker/run/jobs/{}", job(1))), "").unwrap();
    rig.script(1, "echo ACGT >reads; seq 17000; echo >$LAB/over", "require_key = true");
    until(|| !rig.read("over").is_empty());
    rig.runner.cancel(job(1));
    assert_eq!(rig.next().end, End::Cancelled { started: true });
    let kept =
        |path| fs::read_to_string(rig.top().join(format!("worker/run/left/{}.{path}", job(1))));
    until(|| kept("logs/stdout").is_ok_and(|log| log.lines().count() == 17_000));
    assert_eq!(kept("unstored/out/reads").unwrap(), "ACGT\n");
}

fn what_is_written_beside_inputs_or_output_is_returned() {
    let rig = Rig::new(1);
    let done = run_on_inputs(
        &rig,
        "echo i >$1.csi; echo more >>$2; echo r >../report; chmod 500 ../in/bai",
    );
    let expected = ["in/bai/s.bai", "in/bai/s.bam.csi", "report"];
    assert_eq!(files(&done), expected.map(|name| format!("elsewhere-00000001/{name}")));
    assert_eq!(done.remarks.notes, ["what it wrote outside SEALRUN_OUT is in elsewhere-00000001/"]);
    assert!(!done.remarks.incomplete);

    let rig = Rig::new(1);
    let done = run_on_inputs(&rig, "mv ../in/bai kept; ln -s $PWD/kept ../in/bai");
    assert_eq!(read(out(&done).join("kept/s.bam")), "s.bam");
}

fn files_from_one_folder_have_one_folder() {
    let done = run_on_inputs(&Rig::new(1), "test $(dirname $1) = $(dirname $2)");
    assert_eq!(done.output, Output::default());
}

fn links_into_the_workspace_survive_its_move() {
    let script = "mkdir a b; echo 1 >a/x; ln -s $PWD/a/x b/abs; ln -s ../../out/a b/round; \
        echo 2 >$TMPDIR/y; ln -s $TMPDIR/y b/scratch; ln -s $LAB b/outside";
    let rig = Rig::new(1);
    let links = out(&rig.run(1, script, "")).join("b");
    let targets =
        ["abs", "round", "scratch", "outside"].map(|name| fs::read_link(links.join(name)).unwrap());
    assert_eq!(
        targets,
        ["../a/x".into(), "../a".into(), "../elsewhere-00000001/tmp/y".into(), rig.lab()]
    );
    assert_eq!(read(links.join("scratch")), "2\n");
}

fn no_shape_stops_a_shim_or_a_deletion() {
    let rig = Rig::new(1);
    // Each new folder goes round the others. From the inside, each step would cost the kernel a
    // walk to the top, for Landlock and for `..` in a bind mount: minutes on a busy machine.
    let deep = "cd $TMPDIR; for tree in scratch result; do perl -e 'mkdir q(d); open F, q(>), q(d/x); \
        print F 1234567; for (1..10000) { mkdir q(n) or die; rename q(d), q(n/d) or die; \
        chmod $_ == 1 ? 0 : 0500, q(n/d) if $_ % 2; rename q(n), q(d) or die }'; mv d $tree; done; \
        mv result $SEALRUN_OUT";
    let odd = "mkfifo pipe; ln -s loop loop; ln -s $LAB lab; touch \"$(printf '\\377\\n')\"; mkdir -m 400 shut";
    fs::write(rig.lab().join("data"), "").unwrap();
    let done = rig.run(
        1,
        &format!("{odd}; {deep}"),
        "max_output = 6\noutputs = ['**/shut']\nstop_grace = '1h'",
    );
    assert!(done.remarks.over_limit, "{done:?}");
    assert_eq!(done.remarks.notes, [r#"it left ["scratch"] in TMPDIR, which is deleted"#]);
    assert_eq!(rig.stdout(2, "ls ../.. | wc -l"), "1\n");
    rig.runner.discard(job(1)).unwrap();
    assert_eq!(rig.runner.leftovers(), []);
    assert!(rig.lab().join("data").exists() && !rig.top().join("worker/run/left").exists());
}

fn a_task_cannot_spoil_the_slot() {
    let rig = Rig::new(1);
    fs::write(rig.lab().join("data"), "").unwrap();
    let spoilers = [
        "rmdir $SEALRUN_OUT",
        "chmod 0 ../.. .. .",
        "cd ..; rmdir out tmp; ln -s $LAB out; ln -s $LAB tmp",
        "w=${PWD%/out}; rm -r $w; ln -s $LAB $w",
        "w=${PWD%/out}; mv $w $w-moved",
        "touch ../../$(printf %0255d 0)",
        "touch ../../$(printf %0255d 0)",
    ];
    for (n, spoiler) in (0..).step_by(2).zip(spoilers) {
        let done = rig.run(n, spoiler, "");
        if matches!(done.output, Output::Folder(_)) {
            assert!(!out(&done).is_symlink() && !out(&done).join("data").exists(), "{spoiler}");
        }
        assert_eq!(rig.stdout(n + 1, "touch a; ls -A; ls ../.. | wc -l"), "a\n1\n", "{spoiler}");
    }
    assert!(rig.lab().join("data").exists());
}

fn passing_the_limit_keeps_the_exit_code_and_the_output() {
    let rig = Rig::new(1);
    let limit = "max_output = 10";
    assert_eq!(rig.run(1, "printf 12345; printf 67890 >a", limit).remarks, Remarks::default());
    let over = Remarks { incomplete: true, over_limit: true, ..Remarks::default() };
    let done = rig.run(2, "printf 12345; printf 678901 >a", limit);
    assert_eq!((&done.end, &done.remarks), (&End::Exited(0), &over));
    assert_eq!(read(out(&done).join("a")), "678901");
    let done = rig.run(3, "head -c 100000 /dev/zero; exit 3", limit);
    assert_eq!((&done.end, &done.remarks), (&End::Exited(3), &over));
    assert_eq!(rig::logs(&done.output).0.len(), 100_000);
    let done = rig.run(4, "printf 12345678901", limit);
    assert_eq!((&done.end, &done.remarks), (&End::Exited(0), &over));
    assert_eq!(rig::logs(&done.output).0, "12345678901");
}

fn the_default_limit_does_not_stop_a_reagents_run() {
    let rig = Rig::new(1);
    let done = rig.run(1, "truncate -s 4097G a; sleep 3; echo whole >b", "require_key = true");
    assert_eq!((&done.end, done.remarks.over_limit), (&End::Exited(0), true));
    assert_eq!(read(out(&done).join("b")), "whole\n");
    for (n, gib, settings) in [(2, 4097, ""), (3, 17, "require_key = true\nmax_output = '16GiB'")] {
        let script = format!("truncate -s {gib}G a; sleep 600");
        assert_eq!(rig.run(n, &script, settings).end, End::OutputLimit);
    }
    let done = rig.run(4, "truncate -s 4095G a", "");
    assert_eq!((&done.end, done.remarks.over_limit), (&End::Exited(0), false));
}

fn no_log_is_dropped_however_far_past_the_limit() {
    let script = "trap '' TERM; seq 100000; echo parked >&2";
    let rig = Rig::new(1);
    let done = rig.run(1, script, "max_output = 10\nstop_grace = '1h'");
    let over = Remarks { incomplete: true, over_limit: true, ..Remarks::default() };
    assert_eq!((&done.end, &done.remarks), (&End::OutputLimit, &over));
    let (stdout, stderr) = rig::logs(&done.output);
    assert!(stdout.lines().eq((1..=100_000).map(|n| n.to_string())) && stderr == "parked\n");
}

fn a_fault_is_waited_out_and_never_passes_for_no_output() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
    let rig = Rig::new(1);
    let script =
        "echo $PPID >$LAB/shim; until [ -e $LAB/go ]; do sleep 0.01; done; echo log; echo 1 >a";
    rig.script(1, script, "outputs = ['a']");
    until(|| rig.read("shim").ends_with('\n'));
    let shim = Pid::from_raw(rig.read("shim").trim().parse().unwrap());
    let fault = |during: &dyn Fn()| {
        let ample = getrlimit(Resource::Nofile);
        prlimit(shim, Resource::Nofile, Rlimit { current: Some(4), ..ample }).unwrap();
        during();
        std::thread::sleep(std::time::Duration::from_millis(1500));
        prlimit(shim, Resource::Nofile, ample).unwrap();
        rig.next()
    };
    let done = fault(&|| fs::write(rig.lab().join("go"), "").unwrap());
    assert_eq!((&done.end, &done.remarks), (&End::Exited(0), &Remarks::default()));
    assert_eq!(rig::logs(&done.output).0 + &read(out(&done).join("a")), "log\n1\n");
    let (delays, delayed) = std::sync::mpsc::channel();
    rig.runner.on_delay(move |job, why| delays.send((job, why)).unwrap());
    assert!(fault(&|| rig.script(2, "true", "")).remarks.may_start_later);
    // A lasting fault is put off too, but only one that may pass is announced.
    let (delayed, why) = delayed.try_recv().unwrap();
    assert!(delayed == job(2) && why.unwrap().contains("Too many open files"));
    assert_eq!(rig.run(2, "true", "").end, End::Exited(0));

    // A link that leads to itself fails every look at the job's folder.
    let folder = rig.top().join(format!("worker/run/jobs/{}", job(3)));
    std::os::unix::fs::symlink(&folder, &folder).unwrap();
    assert!(rig.runner.try_salvage(job(3)).is_err());
}

fn only_the_room_that_a_job_has_taken_counts_as_written() {
    let rig = Rig::new(1);
    fs::create_dir_all(rig.runner.inputs_dir(job(1))).unwrap();
    fs::write(rig.runner.inputs_dir(job(1)).join("a"), [1; 50_000]).unwrap();
    let script = format!(
        "mv $0 .; truncate -s 1G holes; seq 1000 >b; seq 1000 >$TMPDIR/c; seq 9 >d; ln d e; \
         echo >{}/written; sleep 600",
        rig.lab().display()
    );
    let task = format!("command = ['sh', '-c', {script:?}, '{{x}}']\nparams.x.type = 'file'");
    rig.launch(1, &task, &[("x", "a")]);
    until(|| !rig.read("written").is_empty());
    assert_eq!(rig.runner.written_bytes(job(1)).unwrap(), 2 * 3893);
}

fn files_that_the_first_release_left_in_a_slot_are_salvaged() {
    let lab = rig::new_lab();
    let slots = lab.path().join("worker/run/slots");
    let boot = read("/proc/sys/kernel/random/boot_id");
    for (slot, boot) in [(0, boot.trim()), (1, "an-earlier-boot")] {
        ["out", "in"]
            .iter()
            .for_each(|dir| fs::create_dir_all(slots.join(format!("{slot}/{dir}"))).unwrap());
        fs::write(slots.join(format!("{slot}/out/partial")), "ACGT").unwrap();
        fs::write(slots.join(format!("{slot}.job")), format!("v1 {} {boot}\n", job(slot))).unwrap();
    }
    let rig = Rig::within(lab, 1, true);
    let output = rig.runner.try_salvage(job(0)).unwrap();
    assert_eq!(read(rig::folder(&output).join("out/partial")), "ACGT");
    assert_eq!(rig.runner.try_salvage(job(1)).unwrap(), Output::default());
    assert_eq!(read(rig.top().join("worker/run/left/out/partial")), "ACGT");
}
