//! The journal owns the settings.

use crate::bench::{Bench, OWNER, SETTINGS};
use sealrun_protocol::{JobId, job::State};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::{Applied, Command, Config};
use std::time::Duration;

const RELOAD: Command = Command::Reload { force: false };
const NEWER: &str = "[tasks.newer]\ncommand = ['/bin/true']\n";

type Backup = (FakeDisk, String, Option<Applied>);

fn back_up(bench: &Bench) -> Backup {
    (bench.disk.copy(), bench.settings.clone(), bench.applied.clone())
}

fn restore(bench: &mut Bench, backup: Backup) {
    (bench.disk, bench.settings, bench.applied) = backup;
    bench.restart();
}

fn reload(bench: &mut Bench, text: &str) {
    bench.settings = text.into();
    bench.add_tasks("");
}

fn has_task(bench: &mut Bench, task: &str) -> bool {
    let job = bench.start(OWNER, task);
    bench.worker.handle_running(job, None);
    bench.runs(job) == 1
}

/// Queues a job of `single`, and renames that task while the worker is off.
fn rename_under_a_job(bench: &mut Bench) -> JobId {
    bench.command(Command::Pause { task: None });
    let job = bench.start(OWNER, "single");
    bench.settings = SETTINGS.replace("tasks.single", "tasks.renamed");
    bench.restart();
    bench.command(Command::Resume { pause: None, task: None });
    job
}

#[test]
fn an_edit_of_a_restored_file_changes_only_the_connection() {
    for has_run in [true, false] {
        let mut bench = Bench::new();
        let (disk, _, applied) = back_up(&bench);
        reload(&mut bench, &SETTINGS.replace("tasks.single", "tasks.newer"));
        let edited = format!("token = 'new'\nretention = '8d'{SETTINGS}");
        restore(&mut bench, (disk, edited, applied.filter(|_| has_run)));
        assert!(bench.worker.status().settings_warning.unwrap().contains("retention"));
        for _ in 0..2 {
            let config = bench.config();
            assert_eq!(config.token.as_deref(), Some("new"));
            assert_eq!(config.retention_ms, Config::default().retention_ms);
            assert!(!has_task(&mut bench, "single") && has_task(&mut bench, "newer"));
            bench.restart();
        }
    }
}

#[test]
fn a_backup_does_not_bring_back_an_edit_that_was_applied_and_undone() {
    let mut bench = Bench::new();
    bench.settings += NEWER;
    let backup = back_up(&bench);
    bench.add_tasks("");
    reload(&mut bench, SETTINGS);
    restore(&mut bench, backup);
    assert!(!has_task(&mut bench, "newer"));
}

#[test]
fn an_edit_that_is_taken_back_in_an_outage_stays_so() {
    for restarts in [false, true] {
        let mut bench = Bench::new();
        bench.relay_swallows = true;
        bench.add_tasks(NEWER);
        assert_eq!(bench.command(RELOAD), None, "no mirror has it");
        bench.settings = SETTINGS.into();
        if !restarts {
            bench.add_tasks("");
        }
        bench.relay_swallows = false;
        if restarts {
            bench.restart();
        }
        bench.pass(Duration::from_secs(30));
        assert!(bench.settings == SETTINGS && !has_task(&mut bench, "newer"));
    }
}

#[test]
fn a_restored_worker_starts_again_with_the_journals_slots() {
    let mut bench = Bench::new();
    let backup = back_up(&bench);
    bench.settings = SETTINGS.replace("slots = 2", "slots = 1");
    bench.restart();
    restore(&mut bench, backup);
    assert_eq!(bench.worker.status().slots, 1);
}

#[test]
fn a_restored_included_file_counts_only_after_a_forced_reload() {
    let mut bench = Bench::new();
    let including = |tasks: &str| format!("include = ['shared.toml']{SETTINGS}\0{tasks}");
    let old = including(&NEWER.replace("newer", "older"));
    reload(&mut bench, &old);
    let backup = back_up(&bench);
    reload(&mut bench, &including(NEWER));
    restore(&mut bench, backup);
    // Nothing writes an included file.
    bench.settings = old.clone();
    bench.restart();
    bench.settings = old;
    assert!(!has_task(&mut bench, "older") && has_task(&mut bench, "newer"));
    assert!(bench.worker.objection(&bench.config()).unwrap().contains("may be older"));
    bench.add_tasks("");
    assert!(has_task(&mut bench, "older"));
}

#[test]
fn a_job_that_an_edit_at_a_restart_would_fail_waits_for_its_task() {
    let mut bench = Bench::new();
    let job = rename_under_a_job(&mut bench);
    bench.restart();
    assert!(bench.worker.status().waiting_for.unwrap().contains("--force"));
    assert!(has_task(&mut bench, "renamed") && bench.runs(job) == 0);
    let undone = Config { applied: bench.applied.clone(), ..Config::parse(SETTINGS).unwrap() };
    assert_eq!(bench.worker.objection(&undone), None);
    reload(&mut bench, SETTINGS);
    assert_eq!(bench.runs(job), 1);
}

#[test]
fn a_job_that_an_edit_at_a_restart_would_fail_does_so_when_forced() {
    let mut bench = Bench::new();
    let job = rename_under_a_job(&mut bench);
    assert!(bench.command(RELOAD).unwrap().unwrap_err().contains("--force"));
    bench.command(Command::Reload { force: true }).unwrap().unwrap();
    assert_eq!(bench.ending(job), (State::Failed, Some(false)));
}

#[test]
fn an_edit_of_the_own_file_counts_while_an_included_one_is_not_back() {
    let including = |own: &str, task| {
        format!("include = ['shared.toml']{own}\0{}", NEWER.replace("newer", task))
    };
    for on_disk in ["newer", "older"] {
        let mut bench = Bench::new();
        let backup = back_up(&bench);
        reload(&mut bench, &including(SETTINGS, "newer"));
        restore(&mut bench, backup);
        for _ in 0..2 {
            bench.settings = including(&SETTINGS.replace("tasks.single", "tasks.edited"), on_disk);
            bench.restart();
            assert!(!has_task(&mut bench, "older") && !has_task(&mut bench, "single"));
        }
        assert!(has_task(&mut bench, "edited") && has_task(&mut bench, "newer"));
    }
}

#[test]
fn a_job_that_waits_for_its_task_holds_up_no_other_user() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    bench.add_tasks(NEWER);
    bench.command(Command::Pause { task: None });
    let misfit = bench.start(OWNER, "newer");
    bench.settings = bench
        .settings
        .replace(NEWER, "[tasks.newer]\ncommand = ['/bin/true', '{n}']\nparams.n.type = 'int'\n");
    bench.restart();
    bench.command(Command::Resume { pause: None, task: None });
    let request = bench.request(1, "newer", |it| it.params = [("n".into(), "1".into())].into());
    let job = bench.submit(1, &request);
    assert_eq!([job, misfit].map(|job| bench.runs(job)), [1, 0]);
    assert!(bench.worker.status().waiting_for.unwrap().contains("--force"));
}

#[test]
fn a_saved_command_that_a_backup_brings_back_undoes_no_later_one() {
    let mut bench = Bench::new();
    let revoke = |id| Command::Once(id, Command::Revoke { name: "bob".into() }.into());
    bench.allow("bob", 1);
    let backup = back_up(&bench);
    bench.command(revoke(1)).unwrap().unwrap();
    bench.allow("bob", 1);
    restore(&mut bench, backup);
    for (id, is_allowed) in [(1, true), (2, false)] {
        bench.command(revoke(id)).unwrap().unwrap();
        assert_eq!(bench.card(1).grant.is_some(), is_allowed);
    }
}

#[test]
fn an_edit_counts_after_a_reload_that_could_not_be_noted() {
    for is_retried in [false, true] {
        let mut bench = Bench::new();
        bench.saves_settings = false;
        bench.add_tasks(NEWER);
        bench.saves_settings = true;
        if is_retried {
            bench.pass(Duration::from_secs(30));
            assert_eq!(bench.applied.as_ref().unwrap().text, bench.settings);
        }
        bench.settings = SETTINGS.into();
        bench.restart();
        assert!(bench.settings == SETTINGS && !has_task(&mut bench, "newer"));
    }
}

#[test]
fn a_backup_does_not_undo_a_reload_that_could_not_be_noted() {
    let mut bench = Bench::new();
    let backup = back_up(&bench);
    bench.saves_settings = false;
    bench.add_tasks(NEWER);
    restore(&mut bench, backup);
    assert!(has_task(&mut bench, "newer"));
    // The old files are still there.
    bench.restart();
    assert!(has_task(&mut bench, "newer"));
}

#[test]
fn an_old_copy_with_more_reloads_does_not_undo_a_later_copys() {
    let mut bench = Bench::new();
    let common = back_up(&bench);
    bench.relay_swallows = true;
    bench.add_tasks("# one\n");
    bench.add_tasks("# two\n");
    let old = back_up(&bench);
    bench.relay_swallows = false;
    restore(&mut bench, common);
    bench.add_tasks(NEWER);
    restore(&mut bench, old);
    assert!(has_task(&mut bench, "newer"));
}

#[test]
fn files_that_are_restored_under_a_running_worker_need_a_forced_reload() {
    let mut bench = Bench::new();
    let (_, settings, applied) = back_up(&bench);
    bench.add_tasks(NEWER);
    bench.settings = settings + "# An edit.\n";
    assert_eq!(bench.worker.objection(&bench.config()), None);
    for applied in [applied, None] {
        bench.applied = applied;
        assert!(bench.worker.objection(&bench.config()).unwrap().contains("may be older"));
    }
}
