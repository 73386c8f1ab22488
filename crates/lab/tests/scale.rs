//! Small versions of the measurements in `docs/scale.md`.

use sealrun_lab::harness::{Cluster, Programs, Shape};
use serde_json::Value;
use std::{fs, path::Path};
use tokio::process::Command;

const LAB: &str = env!("CARGO_BIN_EXE_sealrun-lab");

async fn lab(dir: &Path, arguments: &str) -> Value {
    let mut command = Command::new(LAB);
    let output = command.args(arguments.split(' ')).current_dir(dir).output().await.unwrap();
    serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)))
}

async fn pass(dir: &Path, arguments: &str) -> Value {
    let verdict = lab(dir, &format!("{arguments} --timeout 900")).await;
    assert_eq!(verdict["verdict"], "pass", "{verdict}");
    verdict
}

fn folder() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

#[tokio::test]
async fn no_job_fails_while_a_node_is_frozen() {
    let arguments = "failover --freeze --rate 10 --workers 4 --users 8 --untimed";
    assert_eq!(pass(folder().path(), arguments).await["runs"], 150);
}

#[tokio::test]
async fn a_restarted_worker_is_timed_and_weighed() {
    let verdict = pass(folder().path(), "footprint --jobs 20").await;
    for field in ["/new/with_keepers/pss_mib", "/steps/0/restart_to_result_ms/2"] {
        assert!(verdict.pointer(field).unwrap().as_f64().unwrap() > 0.0, "{verdict}");
    }
}

#[tokio::test]
async fn shards_share_a_relay_and_their_verdicts_merge() {
    let (folder, programs) = (folder(), Programs::beside(Path::new(LAB)).unwrap());
    let (dir, shape) = (folder.path(), Shape { workers: 0, ..Shape::default() });
    let relay = Cluster::start(&programs, dir, shape).await.unwrap();
    let urls: Vec<_> = relay.nodes.iter().map(|node| format!("--relay={}", node.url())).collect();
    let urls = urls.join(" ");

    for (shard, path) in [(0, "--rtt-ms 10 --drop 0.01"), (1, "--direct")] {
        let flood = format!("--realistic --jobs 200 --workers 6 --users 9 {path}");
        let verdict = pass(dir, &format!("shard {urls} {flood} --shards 2 --shard {shard}")).await;
        fs::write(dir.join(shard.to_string()), verdict.to_string()).unwrap();
    }
    let all = pass(dir, "merge 0 1").await;
    assert_eq!([&all["succeeded"], &all["runs"], &all["workers"]], [200, 200, 6]);
    assert!(all["added_ms"]["p50"].as_f64().unwrap() >= 10.0, "{all}");
    assert_eq!(lab(dir, "merge 0").await["verdict"], "fail");

    let echo = pass(dir, &format!("echo {urls} --pairs 9 --window 1 --seconds 2")).await;
    assert!(echo["sums"]["messages_per_s"].as_u64().unwrap() > 0);
}

#[tokio::test]
async fn workers_that_share_a_process_outlive_a_node() {
    let sizes = "--jobs 200 --workers 7 --users 9 --own-processes 1 --workers-per-host 3";
    for kind in
        ["--lose-node --favour-nodes --result-bytes 100", "--realistic --rtt-ms 10 --drop 0.01"]
    {
        let verdict = pass(folder().path(), &format!("site {sizes} {kind}")).await;
        assert_eq!([&verdict["runs"], &verdict["workers_with_own_process"]], [200, 1]);
    }
}
