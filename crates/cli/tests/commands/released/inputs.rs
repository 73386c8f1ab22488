//! Large inputs that a release had sealed, left on a mirror or accepted still reach their jobs.

use std::time::Duration;

use super::{V0_5, V0_6, go_back_to, saved, start_fleet, start_relay, start_worker, unpack};

#[test]
#[ignore = "needs libfaketime"]
fn pending_left_and_queued_jobs_get_their_large_inputs() {
    [V0_5, V0_6].into_iter().for_each(expect_inputs);
}

fn expect_inputs(release: &str) {
    let (mut old, listen) = unpack(release);
    // The day after the folders were saved.
    let until = saved(&old, "large-left.json")["may_start_until"].as_str().unwrap().to_owned();
    go_back_to(
        &mut old,
        humantime::parse_rfc3339(&until).unwrap() - Duration::from_secs(6 * 86_400),
    );
    let _parties = (start_relay(&old, listen), start_worker(&old), start_fleet(&old));
    for (home, name) in [("sam", "large-left"), ("sam", "large-pending"), ("ada", "large-queued")] {
        let id = saved(&old, &format!("{name}.json"))["job"].as_str().unwrap().to_owned();
        let job = old.run_as(home, &format!("wait {id} --json")).exits(0).json();
        assert_eq!(job["stdout"], old.read(&format!("{name}.sum")), "{name}");
    }
}
