//! Large inputs that a release had sealed, left on a mirror or accepted still reach their jobs.

use std::time::{Duration, SystemTime};

use super::{V0_5, saved, start_fleet, start_relay, start_worker, unpack};

#[test]
#[ignore = "needs libfaketime"]
fn pending_left_and_queued_jobs_get_their_large_inputs() {
    let (mut old, listen) = unpack(V0_5);
    // The clocks go back to the day after the folders were saved, since requests last only 7 days.
    let until = saved(&old, "large-left.json")["may_start_until"].as_str().unwrap().to_owned();
    let next_day = humantime::parse_rfc3339(&until).unwrap() - Duration::from_secs(6 * 86_400);
    let back = SystemTime::now().duration_since(next_day).unwrap_or_default();
    old.variables = vec![
        ("LD_PRELOAD", crate::clocks::libfaketime()),
        ("FAKETIME", format!("-{}", back.as_secs())),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ];
    let _parties = (start_relay(&old, listen), start_worker(&old), start_fleet(&old));
    for (home, name) in [("sam", "large-left"), ("sam", "large-pending"), ("ada", "large-queued")] {
        let id = saved(&old, &format!("{name}.json"))["job"].as_str().unwrap().to_owned();
        let job = old.run_as(home, &format!("wait {id} --json")).exits(0).json();
        assert_eq!(job["stdout"], old.read(&format!("{name}.sum")), "{name}");
    }
}
