//! Who may run what.

use crate::harness::Lab;

#[test]
fn an_invitation_admits_one_user_to_its_tasks() {
    let lab = Lab::start();
    let invitation = lab.run("worker invite --dir lab ada --task use").line();
    lab.run_as("ada", &format!("join {invitation} seq")).exits(0);
    lab.run_as("eve", &format!("join {invitation} seq")).exits(1).says("invitation");
    lab.run_as("ada", "workers").exits(0).prints("online").prints(&lab.address);
    let tasks = lab.run_as("ada", "tasks seq").exits(0).prints("Uses a reagent");
    assert!(!tasks.prints("int from 0 up to 9").prints("As on the tube").stdout.contains("script"));
    lab.run_as("ada", "run seq use name=a").exits(0);
    lab.run_as("ada", "run seq script text=true").exits(13);
    lab.run_as("ada", "doctor").exits(0).prints("worker seq");
    lab.run_as("ada", "remove seq").exits(0);
    assert_eq!(lab.run_as("ada", "workers --json").line(), "[]");

    let stale = lab.run("worker invite --dir lab bob --ttl 0s").line();
    lab.run_as("bob", &format!("join {stale}")).exits(1).says("invitation");
}

#[test]
fn access_is_granted_and_revoked_while_the_worker_runs() {
    let lab = Lab::start();
    let ada = lab.run_as("ada", &format!("init --relay {}", lab.url)).line();
    lab.run_as("ada", &format!("add lab {}", lab.address)).exits(0).says("worker allow");
    lab.run_as("ada", "run lab use name=early").exits(1).says("allow");
    lab.run(&format!("worker allow --dir lab ada {ada}")).exits(0);
    lab.run_as("ada", "run lab use name=a").exits(0);
    lab.run("worker revoke --dir lab ada").exits(0);
    assert_ne!(lab.run_as("ada", "run lab use name=late").code, Some(0));
    lab.run("worker revoke --dir lab nobody").exits(1).says("nobody");
    assert_eq!(["early", "a", "late"].map(|name| lab.uses(name)), [0, 1, 0]);
}

#[test]
fn a_new_key_keeps_spent_job_keys_and_results() {
    let lab = Lab::start();
    let invitation = lab.run("worker invite --dir lab ada").line();
    lab.run_as("ada", &format!("join {invitation}")).exits(0);
    lab.copy("ada", "stolen");
    lab.run_as("ada", "run lab use name=a --key K").exits(0);
    let old = lab.run_as("ada", "address").line();
    assert_ne!(lab.run_as("ada", "rotate-key").line(), old);

    std::fs::create_dir(lab.path("laptop")).unwrap();
    lab.copy("ada/identity", "laptop/identity");
    lab.run_as("laptop", &format!("init --relay {}", lab.url)).exits(0);
    lab.run_as("laptop", &format!("add lab {}", lab.address)).exits(0);
    for home in ["ada", "laptop"] {
        lab.run_as(home, "run lab use name=a --key K").exits(0).prints("used a");
    }
    lab.run_as("stolen", "status lab/K").exits(1).says("cannot look up keys");
    assert_ne!(lab.run_as("stolen", "run lab use name=b --wait 10s").code, Some(0));
    assert_eq!([lab.uses("a"), lab.uses("b")], [1, 0]);
    assert_eq!(lab.run_as("ada", "repair --json").exits(0).json()["lost_bytes"], 0);
}

#[test]
fn a_new_laptop_sees_repeats_releases_and_cancels_the_old_ones_queue() {
    let lab = Lab::start();
    let invitation = lab.run("worker invite --dir lab ada --task use").line();
    lab.run_as("lost", &format!("join {invitation}")).exits(0);
    lab.run("worker pause --dir lab").exits(0);
    for key in ["repeated", "released", "stolen"] {
        lab.run_as("lost", &format!("submit lab use name={key} --key {key}")).exits(0);
    }
    let keyless = lab.run_as("lost", "submit lab use name=keyless").line();
    let again = lab.run("worker invite --dir lab ada --replace").says("suspended").says("only use");
    lab.run_as("new", &format!("join {}", again.line())).exits(0);
    lab.run("worker resume --dir lab").exits(0);
    assert_eq!(lab.run("worker status --dir lab --json").json()["suspended"], 4);

    lab.run_as("new", "jobs --worker lab --open").prints("sealrun release");
    for key in ["repeated", "stolen"] {
        assert_eq!(
            lab.run_as("new", &format!("status lab/{key} --json")).json()["suspended"],
            true
        );
    }
    // This saves its request in the new home too.
    lab.run_as("new", "proof lab/repeated").exits(0);
    lab.run_as("new", "wait lab/stolen --wait 1s").exits(14).says("sealrun release");
    lab.run_as("lost", &format!("release {keyless}")).exits(1).says("no such grant");
    lab.run_as("new", "run lab use name=repeated --key repeated").exits(0);
    let released = lab.run_as("new", &format!("release lab/released {keyless} --json")).exits(0);
    assert_eq!(released.json()[1]["suspended"], false);
    for job in ["lab/released", &keyless] {
        lab.run_as("new", &format!("wait {job}")).exits(0);
    }
    lab.run_as("new", "cancel lab/stolen").exits(11);
    let uses = ["repeated", "released", "keyless", "stolen"].map(|name| lab.uses(name));
    assert_eq!(uses, [1, 1, 1, 0]);
}

#[test]
fn a_rotation_that_was_cut_short_resumes_and_one_with_nothing_to_move_fails() {
    let lab = Lab::start();
    let invitation = lab.run("worker invite --dir lab ada").line();
    lab.run_as("ada", &format!("join {invitation}")).exits(0);
    lab.copy("ada", "cut");
    lab.copy("ada", "late");
    let new = lab.run_as("ada", "rotate-key").line();

    // As a crash leaves it once the worker has moved.
    lab.copy("ada/identity", "cut/identity.next");
    assert_eq!(lab.run_as("cut", "rotate-key").line(), new);
    lab.run_as("cut", "run lab use name=a").exits(0);

    lab.run_as("late", "rotate-key").exits(1).says("no grant to move");
    assert_eq!(lab.read("late/identity.next"), "");
}

#[test]
fn only_a_home_without_workers_takes_an_invitations_relay() {
    let (lab, other) = (Lab::start(), Lab::start());
    lab.run_as("ada", &format!("init --relay {} --token SECRET", other.url)).exits(0);
    let invitation = lab.run("worker invite --dir lab ada").line();
    lab.run_as("ada", &format!("join {invitation}")).exits(0);
    assert!(!lab.read("ada/relays.json").contains("SECRET"), "another relay's token was kept");

    let elsewhere = other.run("worker invite --dir lab ada").line();
    lab.run_as("ada", &format!("join {elsewhere} far")).exits(1).says(&other.url);
    lab.run_as("ada", "run lab use name=a").exits(0);
}
