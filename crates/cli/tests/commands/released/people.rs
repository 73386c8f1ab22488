//! What 0.2.0 and 0.3.0 were told about people and their results still holds.

use std::fs;

use super::{
    FORMAT_5, V0_2, V0_3, V0_4, V0_5, V0_6, redirect, saved, second_laptop, start_fleet,
    start_relay, start_worker, unpack,
};
use crate::harness::Scratch;

const SIZES: [(&str, usize); 2] = [("small", 5000), ("large", 100_000)];

#[test]
fn uncollected_results_are_still_owed_and_deleted_ones_stay_deleted() {
    for release in [V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let (_relay, _worker) = (start_relay(&old, listen), start_worker(&old));
        old.run("wait lab/queued").exits(0);
        let kept = old.run("worker kept --dir lab --json").json();
        for job in saved(&old, "kept.json").as_array().unwrap() {
            assert!(kept.as_array().unwrap().iter().any(|it| it["job"] == job["job"]), "{job}");
        }
        second_laptop(&old, "ada");
        for (size, bytes) in SIZES {
            old.run_as("laptop", &format!("fetch lab/uncollected-{size} --out {size}")).exits(0);
            assert_eq!(fs::read(old.path(&format!("{size}/data"))).unwrap().len(), bytes);
            old.run_as("laptop", &format!("fetch lab/deleted-{size} --out deleted")).exits(1);
            assert!(!old.path("deleted/data").exists());
        }
    }
}

/// 0.2.0 never told its mirrors who was revoked.
#[test]
fn the_mirror_alone_serves_uncollected_results_once_the_worker_has_given_it_a_policy() {
    let (old, listen) = unpack(V0_2);
    let _relay = start_relay(&old, listen);
    old.run_as("ada", "fetch lab/uncollected-small --out small --wait 2s").exits(14);
    let worker = start_worker(&old);
    old.run("wait lab/queued").exits(0);
    drop(worker);
    for (size, bytes) in SIZES {
        old.run_as("ada", &format!("fetch lab/uncollected-{size} --out {size}")).exits(0);
        assert_eq!(fs::read(old.path(&format!("{size}/data"))).unwrap().len(), bytes);
    }
}

#[test]
fn the_mirror_alone_serves_what_later_releases_left_uncollected() {
    for release in [V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let _relay = start_relay(&old, listen);
        for (size, bytes) in SIZES {
            old.run_as("ada", &format!("fetch lab/uncollected-{size} --out {size}")).exits(0);
            assert_eq!(fs::read(old.path(&format!("{size}/data"))).unwrap().len(), bytes);
        }
    }
}

#[test]
fn a_replaced_identity_stays_out_and_its_heir_keeps_its_jobs_and_limits() {
    for release in [V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let (_relay, _worker) = (start_relay(&old, listen), start_worker(&old));
        old.run_as("bob", "run lab script 'text=echo before' --key before")
            .exits(0)
            .prints("before");
        old.run_as("bob", "run lab reagent --key new").exits(13);
        assert_eq!(tasks(&old, "old-bob", "lab"), [""; 0]);
        assert!(!old.read("runs").contains("before"));
    }
}

#[test]
fn a_number_that_was_spent_in_one_spelling_is_spent_in_both() {
    for release in [V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let (_relay, _worker) = (start_relay(&old, listen), start_worker(&old));
        for key in ["40117", "40117.0", "40118", "40118.0"] {
            old.run(&format!("run lab reagent --key {key}")).exits(16).says("ada");
        }
        old.run("run lab reagent --key 40117.1").exits(0);
    }
}

#[test]
fn a_fleet_keeps_its_administrators_its_groups_and_its_revocation() {
    for release in [V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let _relay = start_relay(&old, listen);
        expect_eve_to_read_nothing(&old);
        let _workers = start_fleet(&old);
        for admin in ["admin", "deputy"] {
            old.run_as(admin, "fleet status --wait 80s").exits(0);
        }
        expect_the_same_people(&old);
        old.run_as("deputy", "fleet revoke fay --wait 80s").exits(0);
        assert_eq!(tasks(&old, "fay", "seq"), [""; 0]);
    }
}

#[test]
fn a_fleets_worker_is_rebuilt_with_its_revocation() {
    for release in [V0_2, V0_3, V0_4, FORMAT_5, V0_5, V0_6] {
        let (old, listen) = unpack(release);
        let _relay = start_relay(&old, listen);
        fs::remove_dir_all(old.path("seq")).unwrap();
        old.run_as("admin", "worker recover --dir seq seq").exits(0);
        redirect(&old, "seq/worker.toml", listen);
        let _workers = start_fleet(&old);
        old.run_as("admin", "fleet status --wait 80s").exits(0);
        expect_the_same_people(&old);
    }
}

fn expect_the_same_people(old: &Scratch) {
    assert_eq!(old.run("worker users --dir seq --json").json(), saved(old, "seq-users.json"));
    assert_eq!(tasks(old, "eve", "seq"), [""; 0]);
    expect_eve_to_read_nothing(old);
    assert_eq!(tasks(old, "fay", "seq"), ["script"]);
    old.run_as("fay", "fetch seq/large --out fetched").exits(0);
    assert_eq!(fs::read(old.path("fetched/data")).unwrap(), [0; 100_000]);
}

fn expect_eve_to_read_nothing(old: &Scratch) {
    old.run_as("eve", "fetch seq/large --out stolen --wait 2s");
    assert!(!old.path("stolen/data").exists());
}

fn tasks(old: &Scratch, home: &str, worker: &str) -> Vec<String> {
    let tasks = old.run_as(home, &format!("tasks {worker} --json")).json();
    tasks.as_array().unwrap().iter().map(|task| task["name"].as_str().unwrap().into()).collect()
}
