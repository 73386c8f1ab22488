//! What 0.6.0 added (see `../../released/make-pool`) carries on, and none of it runs again.

use std::time::{Duration, SystemTime};

use serde_json::Value;

use super::{go_back_to, outcome_digests, saved, start_relay, unpack};

#[test]
#[ignore = "needs libfaketime"]
fn its_pool_rows_replacement_and_open_cancels_carry_on() {
    let (mut old, listen) = unpack("2180d0bf-pool");
    let saved_at = Duration::from_secs(old.read("saved-at").trim().parse().unwrap());
    go_back_to(&mut old, SystemTime::UNIX_EPOCH + saved_at + Duration::from_secs(60));
    let _relay = start_relay(&old, listen);
    let _workers = ["hub", "member"].map(|name| old.spawn(&format!("worker run --dir {name}")));

    old.run("resume");
    for worker in ["cpu", "member"] {
        old.run(&format!("fleet resume {worker} --wait 80s")).exits(0);
    }
    for key in ["FC2", "FC3"] {
        let job = old.run(&format!("wait member/{key} --json")).exits(11).json();
        assert_eq!(job["started"], false, "{key}");
    }
    let queued = old.run("wait cpu/queued --json").exits(0).json();
    assert_eq!(queued["job"], saved(&old, "queued.json")["job"]);

    // The second home has no history, so every answer is the workers'.
    std::fs::create_dir(old.path("laptop")).unwrap();
    for file in ["identity", "relays.json"] {
        old.copy(&format!("owner/{file}"), &format!("laptop/{file}"));
    }
    let tasks = old.run("workers --json").json();
    for worker in tasks.as_array().unwrap() {
        let [name, address] = ["name", "address"].map(|it| worker[it].as_str().unwrap());
        old.run_as("laptop", &format!("add {name} {address}")).exits(0);
    }
    for home in ["owner", "laptop"] {
        let rows = old.run_as(home, "batch rows.csv --resume");
        assert_eq!(
            outcome_digests(&rows.exits(0).stdout),
            outcome_digests(&old.read("rows.jsonl"))
        );
        let job: Value = old.run_as(home, "run member draw --key corrected --json").exits(0).json();
        assert_eq!(job["outcome_digest"], saved(&old, "corrected.json")["outcome_digest"]);
        old.run_as(home, "run member reagent code=1 --key FC1").exits(16);
    }
}
