//! A fleet, run from the owner's home. `lab` is a worker from before the fleet.

mod claims;
mod turns;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::harness::{Lab, Process, Ran, eventually};

fn fleet() -> Lab {
    let lab = Lab::start();
    lab.run("fleet init core").exits(0);
    lab
}

impl Lab {
    /// A new worker with the tasks of `lab`, which it takes from a shared file.
    fn enrol(&self, name: &str) -> Process {
        let ticket = self.run(&format!("fleet enrol {name}")).line();
        self.run_as("nobody", &format!("worker init --dir {name} --fleet {ticket}")).line();
        let settings = self.read("lab/worker.toml");
        self.write("tasks.toml", &settings[settings.find("\n[tasks.use]").unwrap()..]);
        fs::set_permissions(self.path("tasks.toml"), fs::Permissions::from_mode(0o644)).unwrap();
        let path = format!("{name}/worker.toml");
        self.write(&path, format!("include = ['../tasks.toml']\n{}", self.read(&path)));
        self.run_worker(name)
    }

    fn run_worker(&self, dir: &str) -> Process {
        let worker = self.spawn(&format!("worker run --dir {dir}"));
        eventually("the worker serves", || {
            let status = self.run(&format!("worker status --dir {dir} --json")).json();
            status["recoverable"] == true && status["relay"] == "connected"
        });
        worker
    }

    /// Invites a person, who joins from the home of that name.
    fn admit(&self, person: &str, options: &str) -> String {
        let invitation = self.run(&format!("fleet invite {person} {options}")).line();
        self.run_as(person, &format!("join {invitation}")).exits(0);
        invitation
    }

    /// Runs a command that changes the fleet, and sees every worker confirm it.
    fn change(&self, home: &str, line: &str) -> Ran {
        self.run_as(home, &format!("fleet {line} --wait 80s")).exits(0)
    }

    fn users(&self, dir: &str) -> Vec<String> {
        let users = self.run(&format!("worker users --dir {dir} --json")).json();
        users.as_array().unwrap().iter().map(|user| user["name"].as_str().unwrap().into()).collect()
    }

    fn tasks_of(&self, home: &str, worker: &str) -> Vec<String> {
        let tasks = self.run_as(home, &format!("tasks {worker} --json")).json();
        tasks.as_array().unwrap().iter().map(|task| task["name"].as_str().unwrap().into()).collect()
    }

    fn status_of(&self, worker: &str) -> Value {
        self.change("owner", &format!("status {worker} --json")).json()
    }
}

#[test]
fn one_invitation_reaches_every_worker_and_one_revocation_waits_for_one_that_is_off() {
    let lab = fleet();
    let _first = lab.enrol("seq1");
    lab.admit("bob", "");
    let mut second = lab.enrol("seq2");
    for worker in ["seq1", "seq2"] {
        lab.run_as("bob", &format!("run {worker} use name={worker}")).exits(0);
    }
    // A job of his is queued, and free to start, when the worker comes back.
    for slot in 0..4 {
        lab.run(&format!("submit seq2 hold name=slot --key {slot}")).exits(0);
    }
    eventually("every slot is taken", || lab.uses("slot") == 4);
    lab.run_as("bob", "submit seq2 use name=queued --key Q").exits(0);
    lab.run("worker stop --dir seq2 --kill").exits(0);
    second.finish().exits(0);

    let revoked = lab.run("fleet revoke bob --wait 1s --json").exits(14).says("seq2");
    assert!(revoked.json()["unconfirmed"].as_array().unwrap().contains(&json!("seq2")));
    lab.change("owner", "status seq1");
    let status = lab.run("fleet status --json").exits(0).json();
    assert_eq!(status["unconfirmed"], json!(["seq2"]));
    assert_eq!(status["workers"][0]["version"], env!("CARGO_PKG_VERSION"));
    lab.run("fleet status").prints("1/1").prints("no answer");

    let _second = lab.run_worker("seq2");
    lab.run_as("bob", "wait seq2/Q").exits(11);
    assert_eq!([lab.users("seq1"), lab.users("seq2")], [["admin"]; 2]);
    assert_eq!(["seq1", "seq2", "queued"].map(|name| lab.uses(name)), [1, 1, 0]);
}

#[test]
fn a_step_outlasts_changes_of_key_while_its_sources_worker_is_off() {
    let lab = fleet();
    lab.add_tasks("[tasks.cat]\ncommand = ['cat', '{input}']\nparams.input.type = 'file'\n");
    let (_second, mut first) = (lab.enrol("seq2"), lab.enrol("seq1"));
    lab.admit("bob", "");
    lab.run_as("bob", "run seq1 script 'text=echo reads > data' --key K").exits(0);
    lab.run("worker stop --dir seq1").exits(0);
    first.finish().exits(0);
    // The source's worker never hears of the second key while it is the latest.
    for key in ["A", "B"] {
        let step = format!("submit seq2 cat input=sealrun://seq1/K/data --key {key}");
        lab.run_as("bob", &step).exits(0);
        lab.run_as("bob", "rotate-key").exits(0);
    }
    let _first = lab.run_worker("seq1");
    for key in ["A", "B"] {
        lab.run_as("bob", &format!("wait seq2/{key}")).exits(0).prints("reads");
    }
}

#[test]
fn an_invitation_or_a_ticket_is_good_for_one_identity() {
    let lab = fleet();
    let invitation = lab.admit("bob", "");
    lab.run_as("bob", &format!("join {invitation}")).exits(0);
    lab.run_as("eve", &format!("join {invitation}")).exits(1).says("used already");
    lab.run_as("eve", &format!("join {}", &invitation[..invitation.len() - 1])).says("cut short");
    lab.run_as("bob", "fleet invite eve").exits(1).says("not an administrator");
    lab.run("fleet invite bob").exits(1).says("--replace");
    lab.run("fleet invite bbo --replace").exits(1).says("no person called");

    let late = lab.run("fleet invite cy --ttl 0s").line();
    lab.run_as("cy", &format!("join {late}")).exits(1).says("expired");
    let withdrawn = lab.run("fleet invite cy").line();
    lab.run("fleet revoke cy").exits(0);
    lab.run_as("cy", &format!("join {withdrawn}")).exits(1).says("withdrawn");

    let ticket = lab.run("fleet enrol spare").line();
    lab.run(&format!("worker init --dir one --fleet {ticket}")).exits(0);
    lab.run(&format!("worker init --dir two --fleet {ticket}")).exits(1).says("used already");
    lab.run(&format!("worker init --dir two --fleet {invitation}")).exits(1).says("ticket");
    lab.run("fleet enrol spare").exits(1).says("in use");
    // That first worker never runs.
    let _worker = lab.enrol("seq");
    lab.change("owner", "coordinator seq --recover --without spare --without seq/ticket");
    lab.change("owner", "status seq");
    assert_eq!(lab.users("seq"), ["admin", "bob"]);
    lab.run_as("bob", "run seq use name=a").exits(0);
}

#[test]
fn neither_an_old_disk_nor_a_recovery_undoes_a_revocation_that_the_relay_withholds() {
    let lab = fleet();
    let mut worker = lab.enrol("seq");
    lab.admit("bob", "");
    let mirror = lab.spawn(&format!("mirror --dir mirror --relay {}", lab.url));
    eventually("the mirror has an address", || mirror.stdout().ends_with('\n'));
    let own = mirror.stdout().trim().to_owned();
    lab.run(&format!("worker mirrors --dir seq --use {own}")).exits(0);
    eventually("the journal has moved", || {
        let mirrors = lab.run("worker mirrors --dir seq --json").json();
        mirrors.as_array().unwrap().iter().all(|it| it["address"] == own && it["role"] == "member")
    });
    lab.change("owner", "status");
    let mut lab = lab;
    worker.kill();
    lab.relay.kill();
    lab.copy("seq", "old-seq");
    lab.copy("relay", "old-relay");
    lab.start_relay();
    worker = lab.run_worker("seq");
    lab.change("owner", "revoke bob");

    worker.kill();
    lab.relay.kill();
    fs::remove_dir_all(lab.path("relay")).unwrap();
    lab.copy("old-relay", "relay");
    lab.start_relay();
    worker = lab.run_worker("old-seq");
    assert_eq!(lab.tasks_of("bob", "seq"), [""; 0]);
    worker.kill();
    lab.run(&format!("worker recover --dir new-seq seq --mirror {own}")).exits(0);
    let _worker = lab.run_worker("new-seq");
    assert_eq!(lab.tasks_of("bob", "seq"), [""; 0]);
    lab.run("run seq use name=a").exits(0);
}

#[test]
fn groups_narrow_what_people_may_run_and_grants_expire_by_themselves() {
    let lab = fleet();
    let _workers = [lab.enrol("seq1"), lab.enrol("seq2")];
    lab.admit("bob", "--group students");
    assert_eq!(lab.tasks_of("bob", "seq1"), [""; 0]);
    lab.change("owner", "allow students --worker seq1 --task use");
    lab.change("owner", "allow bob --task copy");
    assert_eq!(lab.tasks_of("bob", "seq1"), ["copy", "use"]);
    assert_eq!(lab.tasks_of("bob", "seq2"), ["copy"]);
    lab.change("owner", "group students --remove bob");
    assert_eq!(lab.tasks_of("bob", "seq1"), ["copy"]);

    lab.change("owner", "allow bob --for 3s");
    eventually("the grant expires", || lab.users("seq1") == ["admin"]);
    lab.change("owner", "group students --add bob");
    lab.run_as("bob", "run seq1 use name=a").exits(0);
    lab.run("fleet people").prints("students");
    lab.change("owner", "remove seq1");
    assert_eq!(lab.users("seq1"), [""; 0]);
}

#[test]
fn a_job_that_is_shared_with_a_group_is_read_by_its_present_members() {
    let lab = fleet();
    let _worker = lab.enrol("seq");
    ["bob", "cy"].iter().for_each(|person| drop(lab.admit(person, "")));
    lab.change("owner", "group genomics --add bob");
    let job = lab.run("run seq use name=a --reader @genomics --json").exits(0).json()["job"].take();
    let sees = |home| {
        let jobs = lab.run_as(home, "jobs --worker seq --shared --json").exits(0).json();
        jobs.as_array().unwrap().iter().any(|it| it["job"] == job)
    };
    assert_eq!(["bob", "cy"].map(sees), [true, false]);
    lab.change("owner", "group genomics --add cy --remove bob");
    assert_eq!(["bob", "cy"].map(sees), [false, true]);
}

#[test]
fn an_existing_worker_joins_and_keeps_its_users_keys_and_results() {
    let lab = fleet();
    for (home, name) in [("bob", "robert"), ("local-cy", "cy")] {
        let invitation = lab.run(&format!("worker invite --dir lab {name} --task use")).line();
        lab.run_as(home, &format!("join {invitation}")).exits(0);
        lab.run_as(home, &format!("run lab use name={name} --key K")).exits(0);
    }
    let ticket = lab.run("fleet enrol seq").line();
    assert_eq!(lab.run(&format!("worker init --dir lab --fleet {ticket}")).line(), lab.address);
    lab.admit("bob", "--group idle");
    lab.admit("cy", "");
    lab.change("owner", "status");
    assert_eq!(lab.users("lab"), ["cy", "cy@core", "owner", "robert"]);
    lab.run_as("bob", "run lab use name=robert --key K").exits(0);
    lab.run_as("cy", "status seq/K").exits(1);
    assert_eq!([lab.uses("robert"), lab.uses("cy")], [1, 1]);

    // A name that the roster has not used here is a local user's to take, for good.
    lab.admit("dee", "--group idle");
    lab.change("owner", "status");
    let local = lab.run_as("local-dee", &format!("init --relay {}", lab.url)).line();
    lab.run(&format!("worker allow --dir lab dee {local}")).exits(0);
    lab.run("worker revoke --dir lab dee").exits(0);
    lab.change("owner", "allow dee");
    assert!(lab.users("lab").contains(&"dee@core".into()));
    lab.change("owner", "revoke dee");

    // The worker's own administrator has the last word.
    lab.run("worker revoke --dir lab cy@core").exits(0);
    lab.change("owner", "allow cy --task use");
    lab.change("owner", "revoke bob");
    assert_eq!(lab.users("lab"), ["cy", "owner"]);
    lab.change("owner", &format!("revoke {}", lab.run_as("local-cy", "address").line()));
    assert_eq!(lab.users("lab"), ["owner"]);
}

#[test]
fn a_removed_administrators_tickets_are_withdrawn_and_named_and_the_last_one_is_warned() {
    let lab = Lab::start();
    lab.run("fleet init core").exits(0).says("second administrator");
    lab.admit("bob", "");
    lab.change("owner", "admin bob");
    let spare = lab.run("fleet invite carol").line();
    lab.run("fleet enrol seq").line();
    let said = lab.change("bob", "revoke admin --json").says("second administrator").json();
    assert_eq!(said["withdrawn"], json!(["carol", "seq"]));
    lab.run_as("finder", &format!("join {spare}")).exits(1).says("withdrawn");
}

#[test]
fn a_second_administrator_revokes_a_lost_laptop_and_can_then_rebuild_its_workers() {
    let lab = fleet();
    let (_hub, mut worker) = (lab.enrol("hub"), lab.enrol("seq"));
    lab.run("run seq use name=a --key K").exits(0);
    worker.kill();
    lab.admit("bob", "");
    lab.run("fleet revoke admin").exits(1).says("another administrator");
    lab.run("fleet admin bob").exits(0);
    let again = lab.run_as("bob", "fleet invite admin --replace").line();
    lab.run("fleet revoke bob").exits(1).says("not an administrator");
    lab.run_as("new-laptop", &format!("join {again}")).exits(0);

    worker = lab.run_worker("seq");
    lab.run_as("new-laptop", "run seq use name=a --key K").exits(0);
    assert_eq!((lab.uses("a"), lab.tasks_of("owner", "seq").len()), (1, 0));
    let bob = lab.run_as("bob", "address").line();
    eventually("the backup is sealed to the other administrator", || {
        let status = lab.change("bob", "status seq --json").json();
        status["owner"] == bob && status["recoverable"] == true
    });
    worker.kill();
    lab.run("worker recover --dir stolen seq").exits(1).says("no mirror has");
    lab.run_as("bob", "worker recover --dir rebuilt seq").exits(0);
}

#[test]
fn no_edit_is_lost_when_administrators_work_at_once() {
    let lab = fleet();
    let _worker = lab.enrol("seq");
    let leavers = ["p0", "p1", "p2", "p3"];
    leavers.iter().chain(&["bob"]).for_each(|person| drop(lab.admit(person, "")));
    lab.change("owner", "admin bob");
    lab.copy("owner", "twin");
    let mut commands = Vec::new();
    for (leaver, home) in leavers.iter().zip(["owner", "bob", "twin", "owner"]) {
        commands.push(lab.spawn_as(home, &format!("fleet revoke {leaver}")));
        commands.push(lab.spawn_as(home, &format!("fleet invite new-{leaver}")));
    }
    let printed = Vec::from_iter(commands.iter_mut().map(|it| it.finish().exits(0).stdout));
    for (number, invitation) in printed.iter().filter(|it| !it.is_empty()).enumerate() {
        lab.run_as(&format!("home{number}"), &format!("join {invitation}")).exits(0);
    }
    lab.change("bob", "status");
    assert_eq!(lab.users("seq"), ["admin", "bob", "new-p0", "new-p1", "new-p2", "new-p3"]);
}

#[test]
fn a_new_key_follows_its_user_to_a_worker_that_is_off_and_does_not_escape_a_revocation() {
    let lab = fleet();
    let (_hub, mut worker) = (lab.enrol("hub"), lab.enrol("seq"));
    lab.admit("bob", "");
    lab.run_as("bob", "run seq use name=a --key K").exits(0);
    lab.copy("bob", "old-bob");
    lab.copy("bob", "sly-bob");
    fs::remove_dir_all(lab.path("sly-bob/fleets")).unwrap();
    lab.run_as("sly-bob", "rotate-key").exits(1).says("a fleet that this home lacks");

    worker.kill();
    lab.run("remove lab").exits(0);
    for home in ["bob", "owner"] {
        lab.run_as(home, "rotate-key").exits(0);
    }
    lab.run_as("old-bob", "rotate-key").exits(1).says("replaced");
    let _worker = lab.run_worker("seq");
    lab.run_as("bob", "run seq use name=a --key K").exits(0);
    assert_eq!((lab.uses("a"), lab.tasks_of("old-bob", "seq").len()), (1, 0));
    lab.change("owner", "revoke bob");
    assert_eq!(lab.users("seq"), ["admin"]);
    assert_eq!(lab.status_of("seq")["owner"], lab.run("address").line());
}

#[test]
fn orders_from_afar_are_obeyed_once_and_a_resume_ends_only_the_pause_that_it_names() {
    let lab = fleet();
    let mut worker = lab.enrol("seq");
    lab.admit("bob", "");
    let held = lab.run_as("bob", "submit seq hold name=h --key H").line();
    eventually("the job starts", || lab.uses("h") == 1);
    lab.run_as("bob", "fleet pause seq").exits(1).says("not an administrator");
    lab.change("owner", "pause seq");
    lab.run_as("bob", "submit seq use name=a --key A").exits(0);
    lab.change("owner", &format!("cancel seq {}", &held[..8]));
    lab.run_as("bob", "wait seq/H").exits(11);
    let first = lab.status_of("seq")["pauses"][0]["id"].take();
    assert_eq!(lab.uses("a"), 0);
    lab.change("owner", "resume seq");
    lab.run_as("bob", "wait seq/A").exits(0);

    // A start reads all three orders again.
    worker.kill();
    worker = lab.run_worker("seq");
    assert_eq!(lab.status_of("seq")["paused"], false);
    lab.run("worker pause --dir seq").exits(0);
    worker.kill();
    lab.run(&format!("fleet resume seq {}", first.as_str().unwrap())).exits(0);
    let _worker = lab.run_worker("seq");
    assert_eq!(lab.status_of("seq")["paused"], true);
}

#[test]
fn an_administrator_who_changed_keys_recovers_a_worker_that_was_off() {
    let lab = fleet();
    let (_other, mut lost) = (lab.enrol("cpu"), lab.enrol("seq"));
    lab.run("run seq use name=a --key K").exits(0);
    lost.kill();
    for _ in 0..2 {
        lab.run("rotate-key").exits(0).says("back up that whole folder");
    }
    let address = lab.run("worker address --dir seq").line();
    assert!(lab.path(&format!("owner/backups/{address}")).exists());
    lab.run("worker recover --dir new seq").exits(0);
    let _worker = lab.run_worker("new");
    lab.run("run seq use name=a --key K").exits(0);
    assert_eq!(lab.uses("a"), 1);
}

#[test]
fn tickets_and_invitations_carry_the_token_that_the_relay_asks_for() {
    let lab = Lab::start();
    let token = lab.run("relay token create --dir relay institute").line();
    lab.run(&format!("init --token {token}")).exits(0);
    lab.run("fleet init core").exits(0);
    let _worker = lab.enrol("seq");
    lab.admit("bob", "");
    lab.run_as("bob", "rotate-key").exits(0);
    lab.run_as("bob", "run seq use name=a").exits(0);
}

#[test]
fn a_shared_file_gives_only_tasks_and_is_read_again_at_a_reload() {
    let lab = fleet();
    let _worker = lab.enrol("seq");
    let shared = lab.read("tasks.toml");
    let reload = |text: String| {
        lab.write("tasks.toml", text);
        lab.run("worker reload --dir seq")
    };
    reload(format!("sandbox = false\n{shared}")).exits(1).says("tasks.toml").says("sandbox");
    reload(format!("{shared}[tasks.new]\ncommand = []")).exits(1).says("tasks.toml");
    reload(format!("{shared}[tasks.new]\ncommand = ['true']")).exits(0);
    lab.run("run seq new").exits(0);

    fs::set_permissions(lab.path("tasks.toml"), fs::Permissions::from_mode(0o666)).unwrap();
    lab.run("worker check --dir seq").exits(1).says("every account may change it");
    fs::set_permissions(lab.path("tasks.toml"), fs::Permissions::from_mode(0o644)).unwrap();
    lab.write("seq/worker.toml", lab.read("seq/worker.toml") + "[tasks.new]\ncommand = ['false']");
    lab.run("worker check --dir seq").exits(1).says("defined twice");
}

#[test]
fn a_job_that_is_shared_with_a_group_is_read_by_whoever_is_in_it() {
    let lab = fleet();
    let _worker = lab.enrol("seq");
    lab.admit("ada", "--group team");
    lab.change("owner", "allow team");
    lab.admit("eve", "");
    let job = lab.run_as("eve", "submit seq use name=a --reader @team").line();
    let other = lab.run_as("ada", "submit seq use name=b --reader @team").line();
    lab.admit("bob", "--group team");
    lab.run_as("bob", &format!("wait {job}")).exits(0).prints("used a");
    lab.run_as("eve", &format!("wait {other}")).exits(1);
    lab.change("owner", "allow bob");
    lab.change("owner", "group team --remove bob");
    lab.run_as("bob", &format!("wait {other}")).exits(1);
}

#[test]
fn a_worker_that_is_enrolled_again_has_both_its_names() {
    let lab = fleet();
    let _worker = lab.enrol("seq");
    lab.admit("bob", "");
    lab.change("owner", "remove seq");
    let ticket = lab.run("fleet enrol seq-b").line();
    lab.run_as("nobody", &format!("worker init --dir seq --fleet {ticket}")).exits(0);
    lab.change("owner", "status");
    for name in ["seq-b", "seq"] {
        lab.run_as("bob", &format!("run {name} use name=a --key K")).exits(0);
    }
    assert_eq!(lab.uses("a"), 1);
    assert_eq!(lab.run_as("bob", "workers --json").json().as_array().unwrap().len(), 2);
}

#[test]
fn jobs_are_listed_across_a_fleet_and_a_silent_worker_is_named() {
    let lab = fleet();
    let _one = lab.enrol("one");
    lab.admit("bob", "");
    // Bob's first machine has never heard of this one.
    let mut two = lab.enrol("two");
    fs::create_dir(lab.path("laptop")).unwrap();
    fs::set_permissions(lab.path("laptop"), fs::Permissions::from_mode(0o700)).unwrap();
    lab.copy("bob/identity", "laptop/identity");
    lab.run_as("laptop", &format!("init --relay {}", lab.url)).exits(0);
    lab.run_as("laptop", &format!("add two {}", lab.run("worker address --dir two").line()))
        .exits(0);
    lab.run("run one use name=others").exits(0);
    lab.run_as("bob", "run one use name=a --key A").exits(0);
    lab.run_as("laptop", "run two use name=b --key B").exits(0);
    let listed = |ran: Ran| {
        let jobs = ran.json();
        Value::from_iter(jobs.as_array().unwrap().iter().map(|it| json!([it["worker"], it["key"]])))
    };
    let list = |options| lab.run_as("bob", &format!("jobs --everywhere --json {options}"));
    assert_eq!(listed(list("").exits(0)), json!([["one", "A"], ["two", "B"]]));
    assert_eq!(listed(list("--limit 1").exits(0)), json!([["two", "B"]]));
    assert_eq!(listed(list("--shared").exits(0)), json!([]));
    two.kill();
    assert_eq!(listed(list("").exits(14).says("no answer from two")), json!([["one", "A"]]));
    list("--worker one").exits(2);
}

#[test]
fn a_worker_that_has_left_is_not_shown_as_confirmed() {
    let lab = fleet();
    let _worker = lab.enrol("seq");
    lab.change("owner", "status");
    let settings = lab.read("seq/worker.toml");
    let kept = settings.lines().filter(|line| !line.starts_with("fleet ="));
    lab.write("seq/worker.toml", Vec::from_iter(kept).join("\n"));
    lab.run("worker reload --dir seq").exits(0);
    lab.run("fleet status --wait 2s").exits(14);
}

#[test]
fn a_revocation_by_address_follows_a_local_users_change_of_key() {
    let lab = fleet();
    let invitation = lab.run("worker invite --dir lab bob").line();
    lab.run_as("bob", &format!("join {invitation}")).exits(0);
    let ticket = lab.run("fleet enrol seq").line();
    lab.run(&format!("worker init --dir lab --fleet {ticket}")).exits(0);
    let address = lab.run_as("bob", "address").line();
    lab.run_as("bob", "rotate-key").exits(0);
    lab.change("owner", &format!("revoke {address}"));
    assert!(!lab.users("lab").contains(&"bob".into()));
}

#[test]
fn a_revocation_names_a_worker_that_is_not_known_to_have_joined() {
    let lab = fleet();
    lab.admit("bob", "");
    lab.run("fleet enrol hidden").line();
    let revoked = lab.change("owner", "revoke bob --json").says("not asked: hidden");
    assert_eq!(revoked.json()["unused_tickets"], json!(["hidden"]));
}

#[test]
fn a_lost_laptop_reads_nothing_once_it_is_replaced() {
    let lab = fleet();
    let _worker = lab.enrol("seq");
    lab.admit("bob", "");
    lab.run_as("bob", "run seq use name=a --key K").exits(0);
    let count = |home| {
        lab.change("owner", "status");
        let listed = lab.run_as(home, "jobs --worker seq --json");
        let said: serde_json::Value = serde_json::from_str(&listed.stdout).unwrap();
        if said["error"]["code"] == "denied" {
            return None;
        }
        Some(listed.exits(0).json().as_array().unwrap().len())
    };
    let invitation = lab.run("fleet invite bob --replace --group idle").line();
    assert_eq!(count("bob"), None);
    lab.run_as("new-laptop", &format!("join {invitation}")).exits(0);
    assert_eq!(["bob", "new-laptop"].map(count), [None, None]);
    lab.change("owner", "allow idle");
    assert_eq!(["bob", "new-laptop"].map(count), [None, Some(1)]);
    lab.run_as("new-laptop", "run seq use name=a --key K").exits(0);
    assert_eq!((lab.uses("a"), lab.users("seq")), (1, vec!["admin".into(), "bob".into()]));
}
