//! Small versions of the measurements in `docs/performance.md`.

use sealrun_lab::harness::{Cluster, Programs, Shape, reserve_port};
use serde_json::Value;
use std::{fs, path::Path};
use tokio::process::Command;

const LAB: &str = env!("CARGO_BIN_EXE_sealrun-lab");

async fn lab(dir: &Path, arguments: &str) -> Value {
    let mut command = Command::new(LAB);
    command.env("SEALRUN_RUNTIME_DIR", "runtime");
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
    for field in ["/new/with_shims/pss_mib", "/steps/0/restart_to_result_ms/2"] {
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
async fn the_scripts_run_a_flood_over_tls_with_newcomers_and_a_lost_node() {
    let (folder, scripts) = (folder(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/flood"));
    let ports = [(); 4].map(|()| reserve_port().unwrap());
    let [meeting, nodes @ ..] = ports.map(|port| port.to_string());
    let programs = Path::new(LAB).parent().unwrap().display();
    let flood = format!(
        r#"export PATH="{scripts}:{programs}:$PATH" NODES="{}" MEETING={meeting}
        export LISTEN=127.0.0.1 INTERFACE=lo TLS=$PWD/keys SECRET=$PWD/keys/secret
        make-keys keys localhost
        "{scripts}/node" 0 . >n0 & "{scripts}/node" 1 . >n1 & KILL_AFTER=1 "{scripts}/node" 2 . >n2 &
        for i in 0 1; do
          shard $i 2 . --realistic --require-key --newcomers 4 --jobs 200 --workers 6 --users 9 >s$i &
        done
        wait"#,
        nodes.join(" ")
    );
    Command::new("bash").args(["-c", &flood]).current_dir(&folder).status().await.unwrap();
    let all = pass(folder.path(), "merge n0 n1 n2 s0 s1").await;
    assert_eq!([&all["jobs"], &all["succeeded"], &all["machines"]], [204, 202, 2]);
    for figure in [
        "/newcomer_receipt_ms/max",
        "/newcomer_cancel_ms/max",
        "/added_require_key_ms/max",
        "/node_bytes_per_result_byte/received",
    ] {
        assert!(all.pointer(figure).unwrap().as_f64().unwrap() > 0.0, "{figure} in {all}");
    }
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
