//! What the host of a relay node or a mirror does about its disk.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::symlink;

use rustix::process::{Resource, getrlimit};
use serde_json::Value;

use crate::harness::{Lab, Scratch, eventually, free_address};

const LARGE: &str = "run lab script 'text=head -c 300000 /dev/zero > data' --key large";

fn blobs(lab: &Lab) -> usize {
    fs::read_dir(lab.path("relay/mirror/blobs").join(&lab.address)).unwrap().count()
}

#[test]
fn a_vanished_workers_data_goes_only_after_it_has_been_shown() {
    for is_running in [true, false] {
        let mut lab = Lab::start();
        lab.run(LARGE).exits(0);
        lab.worker.kill();
        if !is_running {
            lab.relay.kill();
        }
        let reclaim =
            |lab: &Lab, flags: &str| lab.run(&format!("relay reclaim --dir relay {flags}"));
        let shown = |lab: &Lab| reclaim(lab, "--silent-for 0s --json").exits(0).json();
        let none = Value::Array(Vec::new());
        assert_eq!(reclaim(&lab, "--json").exits(0).json()["workers"], none);
        assert!(reclaim(&lab, &lab.address).exits(1).stderr.contains("--silent-for"));

        // Its last calls may still be on their way.
        eventually("the plan is steady", || shown(&lab)["code"] == shown(&lab)["code"]);
        let plan = shown(&lab);
        let (row, code) = (&plan["workers"][0], plan["code"].as_str().unwrap());
        assert_eq!(row["worker"], lab.address);
        assert!(row["blob_bytes"].as_u64() >= Some(300_000) && row["journal_bytes"] == 0, "{row}");
        reclaim(&lab, &format!("--silent-for 0s --wipe --confirm {code}")).exits(1);
        reclaim(&lab, "--silent-for 0s --confirm 00000000").exits(1);
        reclaim(&lab, &format!("--confirm {code}")).exits(1);
        assert!(blobs(&lab) > 0 && shown(&lab)["code"] == code);

        reclaim(&lab, &format!("--silent-for 0s --confirm {code}")).exits(0);
        assert_eq!((blobs(&lab), &shown(&lab)["workers"]), (0, &none));
        let rest = reclaim(&lab, "--silent-for 0s --wipe --json").exits(0).json();
        assert!(rest["workers"][0]["journal_bytes"].as_u64() > Some(0), "{rest}");
        let code = rest["code"].as_str().unwrap();
        reclaim(&lab, &format!("--silent-for 0s --wipe --confirm {code}")).exits(0);
        assert_eq!(reclaim(&lab, "--silent-for 0s --wipe --json").exits(0).json()["workers"], none);

        // A worker that comes back after all has lost one copy, and makes it again.
        if !is_running {
            lab.start_relay();
        }
        lab.start_worker();
        lab.run("fetch lab/large --out out").exits(0);
        eventually("the mirror is filled", || blobs(&lab) > 0);
    }
}

#[test]
fn after_a_failed_sync_a_node_or_mirror_stays_down_until_its_store_is_deleted() {
    let dir = Scratch::new();
    let listen = free_address();
    for (line, folder) in [
        (format!("relay --listen {listen} --dir node"), "node/mirror"),
        (format!("mirror --relay ws://{listen} --dir own"), "own"),
    ] {
        let (folder, mut first) = (dir.path(folder), dir.spawn(&line));
        let address = || fs::read_to_string(folder.join("address")).ok();
        eventually("it has a mirror", || address().is_some());
        let old = address();
        first.kill();

        // The kernel refuses to sync a device.
        symlink("/dev/null", folder.join("journals/device")).unwrap();
        dir.run(&line).exits(74);
        fs::remove_file(folder.join("failed-sync/device")).unwrap();
        assert!(dir.run(&line).exits(74).stderr.contains("failed-sync"));

        fs::remove_dir_all(folder.join("failed-sync")).unwrap();
        let _again = dir.spawn(&line);
        eventually("it is a new member", || address() != old);
    }
}

#[test]
fn a_labs_own_mirror_raises_its_limit_on_files_and_serves_metrics() {
    let (dir, metrics) = (Scratch::new(), free_address());
    let line = format!("mirror --dir own --relay ws://{} --metrics {metrics}", free_address());
    let mirror = dir.spawn_after("ulimit -Sn 64", &line);
    eventually("it listens", || TcpStream::connect(metrics).is_ok());
    let (mut scrape, mut text) = (TcpStream::connect(metrics).unwrap(), String::new());
    scrape.write_all(b"GET /metrics HTTP/1.1\r\nHost: mirror\r\n\r\n").unwrap();
    scrape.read_to_string(&mut text).unwrap();
    let value = |name: &str| -> u64 {
        let found = text.lines().find_map(|line| line.strip_prefix(name));
        found.unwrap().trim().parse().unwrap()
    };
    assert!(value("sealrun_mirror_room_bytes") < value("sealrun_mirror_size_bytes"));

    let limits = fs::read_to_string(format!("/proc/{}/limits", mirror.pid())).unwrap();
    let files = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    let soft = files.split_whitespace().next().unwrap().parse().ok();
    assert_eq!(soft, getrlimit(Resource::Nofile).maximum);
    dir.run("mirror reclaim --dir own").exits(0);
    dir.run("mirror reclaim --dir nowhere").exits(1);
}
