//! A task runs as it would in a shell, containers included, and still cannot reach the worker.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use landlock::{CompatLevel, Compatible, Ruleset, RulesetAttr, Scope};
use sealrun_runner::{End, Task};

use crate::rig::{self, Rig, job, until};

const CONTAINER: &str = "unshare --user --map-root-user --mount";

pub fn trials() -> Vec<libtest_mimic::Trial> {
    let mut trials = crate::trials![
        a_task_knows_its_user_and_key,
        a_task_knows_its_account,
        a_soft_limit_on_a_files_size_binds_only_tasks,
        only_a_launch_that_yields_has_a_lower_priority,
        huge_pages_are_allowed_again,
        a_task_that_cannot_start_says_why,
        a_program_that_is_being_replaced_is_put_off,
        a_task_cannot_inspect_its_shim_or_another_job,
        a_task_cannot_read_the_worker_beside_its_own,
        a_private_folder_may_come_go_and_be_replaced,
        a_folder_of_many_workers_is_hidden_whole_unless_it_holds_more,
        a_cancelled_job_has_started_only_if_its_program_was_opened,
    ];
    let outside =
        Command::new("sh").args(["-c", &format!("{CONTAINER} mount -t tmpfs none /mnt")]).output();
    // Root's tasks need Landlock's scopes too.
    let strict = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let is_possible = outside.is_ok_and(|run| run.status.success())
        && (!rustix::process::geteuid().is_root() || strict.scope(Scope::Signal).is_ok());
    let containers = crate::trials![containers_work, a_container_cannot_uncover_the_workers_folder];
    trials.extend(containers.into_iter().map(|trial| trial.with_ignored_flag(!is_possible)));
    let is_root = rustix::process::geteuid().is_root();
    let can_nest = Command::new("unshare").args(["--pid", "--fork", "true"]).output();
    let can_nest = can_nest.is_ok_and(|run| run.status.success());
    let nested = crate::trials![a_runner_refuses_the_proc_of_another_namespace];
    trials.extend(nested.into_iter().map(|trial| trial.with_ignored_flag(!can_nest)));
    let hiding = crate::trials![a_task_lists_only_its_own_processes];
    trials
        .extend(hiding.into_iter().map(|trial| trial.with_ignored_flag(!is_root || !is_possible)));
    trials
}

fn a_task_knows_its_user_and_key() {
    let rig = Rig::new(1);
    let task: Task =
        toml::from_str("command = ['printenv', 'SEALRUN_USER', 'SEALRUN_KEY']").unwrap();
    for (n, key, seen) in [(1, Some("FC 88"), "zoë\nFC 88\n"), (2, None, "zoë\n\n")] {
        let mut launch = task.launch(job(n), &[].into()).unwrap();
        (launch.user, launch.key) = ("zoë".into(), key.map(String::from));
        rig.runner.launch(launch);
        assert_eq!(rig::logs(&rig.next().output).0, seen);
    }
}

fn only_a_launch_that_yields_has_a_lower_priority() {
    let (rig, ours) = (Rig::new(1), rustix::process::getpriority_process(None).unwrap());
    let task: Task = toml::from_str("command = ['nice']").unwrap();
    for (n, yields, nice) in [(1, true, 19.min(ours + 10)), (2, false, ours)] {
        let mut launch = task.launch(job(n), &[].into()).unwrap();
        launch.yields = yields;
        rig.runner.launch(launch);
        assert_eq!(rig::logs(&rig.next().output).0, format!("{nice}\n"));
    }
}

fn huge_pages_are_allowed_again() {
    let has_them = std::path::Path::new("/sys/kernel/mm/transparent_hugepage").exists();
    let seen = Rig::new(1).stdout(1, "grep THP_enabled /proc/self/status");
    assert_eq!(seen, format!("THP_enabled:\t{}\n", u8::from(has_them)));
}

fn a_task_that_cannot_start_says_why() {
    let rig = Rig::new(1);
    let hidden = rig.top().join("worker/tool");
    // Written by a task: a file that this process had open might be inherited by another test's child.
    rig.stdout(99, &format!(
        "cd $LAB; printf '#!/no/python -u\\n' >orphan; printf '#!/bin/sh\\r\\n' >windows; echo true >bare; \
         echo '#!{}' >inner; sed 's,/ld-,/no-,' /bin/true >foreign; chmod +x *; touch plain; mkdir folder",
        hidden.display()
    ));
    fs::write(&hidden, "#!/bin/sh").unwrap();
    fs::set_permissions(&hidden, Permissions::from_mode(0o700)).unwrap();
    symlink(&hidden, rig.lab().join("link")).unwrap();
    symlink("/no/such", rig.lab().join("dangling")).unwrap();
    let causes = [
        ("orphan", "its interpreter \"/no/python\": No such file"),
        ("windows", "dos2unix"),
        ("bare", "no #! line"),
        ("foreign", "dynamic loader"),
        ("plain", "chmod +x"),
        ("folder", "not a program"),
        ("dangling", "a link to \"/no/such\""),
        ("link", "cannot see the worker's folder"),
        ("inner", "cannot see the worker's folder"),
    ];
    for (n, (program, cause)) in (0..).zip(causes) {
        rig.launch(n, &format!("command = [{:?}]", rig.lab().join(program)), &[]);
        let end = rig.next().end;
        assert!(matches!(&end, End::NotStarted(why) if why.contains(cause)), "{program}: {end:?}");
    }
    rig.launch(50, &format!("command = ['plain']\nenv.PATH = {:?}", rig.lab()), &[]);
    assert!(matches!(rig.next().end, End::NotStarted(why) if why.contains("chmod +x")));
}

fn a_program_that_is_being_replaced_is_put_off() {
    let rig = Rig::new(2);
    rig.script(1, "cp /bin/cat $LAB; exec 3>>$LAB/cat; echo >$LAB/open; sleep 600", "");
    until(|| !rig.read("open").is_empty());
    let task = format!("command = [{:?}, '{{x}}']\nparams.x.type = 'file'", rig.lab().join("cat"));
    let (delays, delayed) = std::sync::mpsc::channel();
    rig.runner.on_delay(move |job, _| delays.send(job).unwrap());
    let attempt = || {
        fs::create_dir_all(rig.runner.inputs_dir(job(2))).unwrap();
        fs::write(rig.runner.inputs_dir(job(2)).join("a"), "ACGT").unwrap();
        rig.launch(2, &task, &[("x", "a")]);
        rig.next()
    };
    assert!(attempt().remarks.may_start_later && delayed.try_recv() == Ok(job(2)));
    rig.runner.cancel(job(1));
    assert_eq!(rig.next().job, job(1));
    let done = attempt();
    assert_eq!((done.end, rig::logs(&done.output).0), (End::Exited(0), "ACGT".into()));
}

fn a_task_cannot_inspect_its_shim_or_another_job() {
    let rig = Rig::new(2);
    rig.script(1, "echo secret >own; echo $$ >$LAB/other; sleep 600", "");
    until(|| rig.read("other").ends_with('\n'));
    let (other, worker) = (rig.read("other"), std::process::id());
    let paths = [
        "/proc/$PPID/cwd/../key".into(),
        "/proc/$PPID/environ".into(),
        format!("/proc/{worker}/root$TOP/worker/key"),
        format!("/proc/{}/cwd/own", other.trim()),
        format!("/proc/{}/environ", other.trim()),
    ];
    for (n, path) in (2..).step_by(2).zip(paths) {
        for (n, prefix) in (n..).zip(["", CONTAINER]) {
            let done = rig.run(n, &format!("exec {prefix} cat {path}"), "");
            assert_eq!(
                (done.end, rig::logs(&done.output).0),
                (End::Exited(1), "".into()),
                "{path}"
            );
        }
    }
}

fn a_task_lists_only_its_own_processes() {
    let rig = Rig::new(2);
    rig.script(1, "echo >$LAB/other; sleep 600; echo PATIENT-7", "");
    until(|| !rig.read("other").is_empty());
    let seen = rig.stdout(2, "sleep 60 & cat /proc/[0-9]*/cmdline; kill $!");
    assert!(seen.contains("sleep") && !seen.contains("PATIENT"), "{seen}");
}

fn a_task_cannot_read_the_worker_beside_its_own() {
    let rig = Rig::new(1);
    let look = "cat $TOP/early/key $TOP/late/key $TOP/data/reads 2>/dev/null";
    for (n, file) in (0..).zip(["data/reads", "early/key", "late/key"]) {
        let path = rig.top().join(file);
        fs::create_dir(path.parent().unwrap()).unwrap();
        fs::write(path, file).unwrap();
        until(|| rig::logs(&rig.run(n, look, "").output).0 == "data/reads");
    }
    // Nor can it lift the cover, although its shim may still mount.
    assert_eq!(
        rig::logs(&rig.run(9, &format!("umount $TOP/late; {look}"), "").output).0,
        "data/reads"
    );
}

fn a_folder_of_many_workers_is_hidden_whole_unless_it_holds_more() {
    for (data, seen) in [(None, ""), (Some("reads"), "reads")] {
        let lab = rig::new_lab();
        let keys = (0..20).map(|n| format!("{n}/key")).chain(["lab/key".into()]);
        for file in keys.chain(data.map(String::from)) {
            fs::create_dir_all(lab.path().join(&file).parent().unwrap()).unwrap();
            fs::write(lab.path().join(&file), &file).unwrap();
        }
        let rig = Rig::within(lab, 1, true);
        let done = rig.run(1, "cat $TOP/*/key $TOP/reads; grep -c $TOP /proc/mounts >&2", "");
        let (stdout, stderr) = rig::logs(&done.output);
        let mounts: u32 = stderr.lines().last().unwrap().parse().unwrap();
        assert!(stdout == seen && (data.is_some() || mounts <= 2), "{stdout} {stderr}");
    }
}

fn a_cancelled_job_has_started_only_if_its_program_was_opened() {
    use rustix::fs::inotify;
    let rig = Rig::new(1);
    rig.stdout(9999, "cp /bin/sleep $LAB");
    let opens =
        inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&opens, rig.lab().join("sleep"), inotify::WatchFlags::OPEN).unwrap();
    for n in 0..300 {
        rig.launch(n, &format!("command = [{:?}, '600']", rig.lab().join("sleep")), &[]);
        std::thread::sleep(std::time::Duration::from_micros(u64::from(n) * 3));
        rig.runner.cancel(job(n));
        let End::Cancelled { started } = rig.next().end else { panic!("it was not cancelled") };
        let was_opened = rustix::io::read(&opens, &mut [0; 4096]).is_ok();
        assert!(was_opened || !started, "job {n}");
    }
}

fn containers_work() {
    let script =
        format!("{CONTAINER} sh -ec 'mount --bind $SEALRUN_OUT /mnt; echo 1 >/mnt/a'; cat a");
    assert_eq!(Rig::new(1).stdout(1, &script), "1\n");
}

fn a_container_cannot_uncover_the_workers_folder() {
    let rig = Rig::new(1);
    let attempts = [
        "umount $TOP/worker",
        "umount --lazy $TOP/worker",
        "umount --recursive $TOP/worker",
        "mount --move $TOP/worker /mnt",
        "mount --bind $TOP /mnt",
        "mount --rbind $TOP /mnt; umount --lazy /mnt/worker",
        "mount --rbind $TOP /mnt; cd /mnt; umount --lazy /mnt",
        "mount -t overlay none -o lowerdir=$TOP:/etc /mnt",
        "cd $SEALRUN_OUT/../..; umount --lazy .; cd -P ../../../..",
    ];
    let look = "cat $TOP/worker/key /mnt/worker/key worker/key; echo looked";
    for (n, attempt) in (0..).step_by(2).zip(attempts) {
        for (n, prefix) in (n..).zip(["", CONTAINER]) {
            let done = rig.run(n, &format!("{prefix} sh -c '{attempt}; {look}'"), "");
            assert_eq!(rig::logs(&done.output).0, "looked\n", "{prefix} {attempt}");
        }
    }
}

fn a_task_knows_its_account() {
    let seen = Rig::new(1).stdout(1, "echo $USER; echo $LOGNAME; id -un");
    assert!(
        seen.lines().count() == 3
            && seen.lines().all(|name| seen.starts_with(&format!("{name}\n"))),
        "{seen}"
    );
}

fn a_soft_limit_on_a_files_size_binds_only_tasks() {
    let limited = |option: &str| {
        let mut command = Command::new("prlimit");
        command
            .arg(option)
            .arg(std::env::current_exe().unwrap())
            .args(["--exact", "a_soft_limit_on_a_files_size_binds_only_tasks"]);
        command.env("LIMITED", "1").output().unwrap()
    };
    if std::env::var_os("LIMITED").is_some() {
        let rig = Rig::new(1);
        let done = rig.run(1, "seq 100000; seq 100000 >a", "");
        assert_eq!(rig::logs(&done.output).0.lines().count(), 100_000);
        assert_eq!(fs::metadata(rig::folder(&done.output).join("out/a")).unwrap().len(), 100_000);
    } else if std::env::var_os("NESTED").is_none() {
        assert!(limited("--fsize=100000:").status.success());
        assert!(String::from_utf8_lossy(&limited("--fsize=100000").stdout).contains("hard limit"));
    }
}

fn a_private_folder_may_come_go_and_be_replaced() {
    let rig = Rig::new(1);
    let (secrets, new) = (rig.top().join("secrets"), rig.top().join("new"));
    for n in 0..3 {
        fs::create_dir(&new).unwrap();
        fs::write(new.join("token"), "secret").unwrap();
        let _ = fs::rename(&secrets, rig.top().join(format!("old-{n}")));
        fs::rename(&new, &secrets).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1100));
        let done = rig.run(n, "cat $TOP/secrets/token || touch $TOP/secrets/planted", "");
        assert_eq!(done.end, End::Exited(1));
    }
    fs::remove_dir_all(secrets).unwrap();
    assert_eq!(rig.run(8, "exec sh -c 'echo $PPID >$LAB/shim'", "").end, End::Exited(0));
    let shim = rig.read("shim").trim().parse().unwrap();
    rig::kill(shim);
    until(|| !rig::alive(shim));
    assert_eq!(rig.stdout(9, "echo next"), "next\n");
}

fn a_runner_refuses_the_proc_of_another_namespace() {
    let mut command = Command::new("unshare");
    command.args(["--pid", "--fork"]).arg(std::env::current_exe().unwrap());
    let run = command.args(["--exact", "without_the_sandbox_nothing_is_hidden"]).output().unwrap();
    assert!(String::from_utf8_lossy(&run.stdout).contains("another PID namespace"), "{run:?}");
}
