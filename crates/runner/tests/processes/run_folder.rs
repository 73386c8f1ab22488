//! Jobs run beside the worker's folder, and their output follows that folder wherever it goes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use sealrun_protocol::Address;
use sealrun_runner::{
    End, HOLLOW_MARK, Remarks, SupervisorId, kill_tasks_in, prepare_run_folder, recover_run_folder,
    run_folder_of, shims_in,
};

use crate::handover::{adopt, shell};
use crate::rig::{self, Rig, job, until};

const WORKER: Address = Address([1; 32]);
const STEPS: &str = "for n in 1 2; do echo $n | tee -a $SEALRUN_OUT/data; touch $LAB/at$n; \
    until [ -e $LAB/go$n ]; do sleep 0.01; done; done";

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![
        no_restore_move_or_copy_of_the_workers_folder_harms_a_running_job,
        output_that_is_owed_follows_the_workers_folder,
        a_recovery_takes_no_room_and_leaves_the_output_until_a_start,
        a_recovery_copies_a_sparse_file_only_if_its_holes_may_be_the_workers,
        a_job_that_runs_inside_the_workers_folder_stays_there,
        an_interrupted_jobs_files_leave_the_workers_folder_with_the_rest,
        a_folder_of_somebody_elses_is_left_alone,
        a_task_cannot_read_another_workers_run_folder,
    ]
}

fn start(top: &Path, name: &str) -> Rig {
    let dir = prepare_run_folder(&top.join(name), WORKER).unwrap();
    Rig::with_run_folder(PathBuf::from(top), dir, 1, true)
}

/// As release 0.4.0 does.
fn start_inside(top: &Path) -> Rig {
    Rig::with_run_folder(PathBuf::from(top), top.join("worker/jobs"), 1, true)
}

fn run_folder(top: &Path, name: &str) -> PathBuf {
    run_folder_of(&top.join(name)).unwrap()
}

/// Leaves job 1 at its second step with no worker, and a backup from its first in `lab/old`.
fn abandon(rig: Rig) -> SupervisorId {
    rig.script(1, STEPS, "");
    until(|| rig.lab().join("at1").exists());
    shell(rig.top(), "cp -a worker lab/old; touch lab/go1");
    until(|| rig.lab().join("at2").exists() && rig.runner.has_started(job(1)));
    rig.runner.id()
}

fn finish(top: &Path, run_folder: &Path) {
    shell(top, "touch lab/go2");
    until(|| shims_in(run_folder).unwrap() == 0);
}

fn expect_whole(rig: &Rig, first: SupervisorId, case: &str) {
    adopt(rig, first, &[1]);
    shell(rig.top(), "touch lab/go2");
    let done = rig.next();
    assert_eq!((&done.end, &done.remarks), (&End::Exited(0), &Remarks::default()), "{case}");
    let data = fs::read_to_string(rig::folder(&done.output).join("out/data")).unwrap();
    assert_eq!([data, rig::logs(&done.output).0], ["1\n2\n"; 2], "{case}");
}

const CHANGES: [(&str, &str); 7] = [
    ("cp -aT lab/old worker", "worker"),
    ("rm -r worker; cp -a lab/old worker", "worker"),
    ("mv worker broken; cp -a lab/old worker", "worker"),
    ("rm -r worker; mkdir worker", "worker"),
    ("mv worker new", "new"),
    ("cp -a worker new", "new"),
    ("cp -a worker new; until cp -aT worker.jobs new.jobs 2>/dev/null; do :; done", "new"),
];

fn no_restore_move_or_copy_of_the_workers_folder_harms_a_running_job() {
    for (change, name) in CHANGES {
        let top = rig::new_lab();
        let first = abandon(start(top.path(), "worker"));
        shell(top.path(), change);
        expect_whole(&start(top.path(), name), first, change);
    }
}

fn output_that_is_owed_follows_the_workers_folder() {
    for (change, name) in CHANGES {
        let top = rig::new_lab();
        let first = abandon(start(top.path(), "worker"));
        shell(top.path(), change);
        finish(top.path(), &top.path().join("worker.jobs"));
        expect_whole(&start(top.path(), name), first, change);
        assert_eq!(run_folder(top.path(), name), top.path().join(format!("{name}.jobs")));
        assert_eq!(top.path().join("worker.jobs").exists(), top.path().join("worker").exists());
    }
}

fn a_recovery_takes_no_room_and_leaves_the_output_until_a_start() {
    let lab = rig::new_lab();
    let (top, former) = (lab.path(), lab.path().join("worker.jobs"));
    let first = abandon(start(top, "worker"));
    finish(top, &former);
    shell(top, "rm -r worker; mkdir wrong");
    recover_run_folder(&top.join("wrong"), WORKER).unwrap();
    shell(top, "rm -r wrong; mkdir right");
    let recovered = recover_run_folder(&top.join("right"), WORKER).unwrap();
    let data = |folder: &Path| {
        let found = fs::metadata(folder.join(format!("jobs/{}/out/data", job(1)))).unwrap();
        (found.ino(), found.nlink())
    };
    assert_eq!(data(&recovered), data(&former));

    expect_whole(&start(top, "right"), first, "recovered");
    assert!(!former.exists() && !recovered.exists());
    assert_eq!(data(&run_folder(top, "right")).1, 1);
    assert_eq!(fs::read_dir(top.join("right.jobs/left")).unwrap().count(), 0);
}

fn a_recovery_copies_a_sparse_file_only_if_its_holes_may_be_the_workers() {
    for (mark, names) in [("other", 2), (HOLLOW_MARK, 1)] {
        let lab = rig::new_lab();
        let (top, folder) = (lab.path(), format!("jobs/{}", job(1)));
        abandon(start(top, "worker"));
        finish(top, &top.join("worker.jobs"));
        shell(top, "rm -r worker; mkdir new");
        shell(top, &format!("cd worker.jobs/{folder}; truncate -s 1M out/data; touch {mark}"));
        let recovered = recover_run_folder(&top.join("new"), WORKER).unwrap();
        assert_eq!(fs::metadata(recovered.join(folder).join("out/data")).unwrap().nlink(), names);
    }
}

fn a_job_that_runs_inside_the_workers_folder_stays_there() {
    let lab = rig::new_lab();
    let (top, inside) = (lab.path(), lab.path().join("worker/jobs"));
    let first = abandon(start_inside(top));
    adopt(&start(top, "worker"), first, &[1]);
    assert_eq!(run_folder(top, "worker"), inside);
    finish(top, &inside);
    expect_whole(&start(top, "worker"), first, "moved out");
    assert!(!inside.exists());
}

fn an_interrupted_jobs_files_leave_the_workers_folder_with_the_rest() {
    let top = rig::new_lab();
    abandon(start_inside(top.path()));
    kill_tasks_in(&run_folder(top.path(), "worker")).unwrap();
    shell(top.path(), "mkdir worker/jobs/left; echo ACGT >worker/jobs/left/reads");
    let output = start(top.path(), "worker").runner.try_salvage(job(1)).unwrap();
    assert_eq!(fs::read(rig::folder(&output).join("out/data")).unwrap(), b"1\n2\n");
    assert_eq!(fs::read(top.path().join("worker.jobs/left/reads")).unwrap(), b"ACGT\n");
}

fn a_folder_of_somebody_elses_is_left_alone() {
    let lab = rig::new_lab();
    let top = lab.path();
    shell(top, "mkdir worker.jobs; touch worker.jobs/notes");
    let prepare = |worker| prepare_run_folder(&top.join("worker"), worker).unwrap();
    assert_eq!(prepare(WORKER), top.join("worker.jobs2"));
    shell(top, "cp -a worker copy");
    // Or `worker stop --kill` on the copy would kill the original's tasks.
    assert_eq!(run_folder(top, "copy"), top.join("copy/jobs"));
    shell(top, "mv worker moved; mkdir worker");
    assert_eq!(prepare(Address([2; 32])), top.join("worker.jobs3"));
}

fn a_task_cannot_read_another_workers_run_folder() {
    let top = rig::new_lab();
    shell(top.path(), "cp -a worker other");
    let theirs = start(top.path(), "other").run(1, "echo ACGT >reads", "");
    let file = rig::folder(&theirs.output).join("out/reads");
    let done = start(top.path(), "worker").run(2, &format!("cat {file:?}"), "");
    assert!(file.exists() && done.end == End::Exited(1), "{done:?}");
}
