//! Tells a copy of a worker's folder from the folder itself after a power cut.
//!
//! Their journals can be the same, but a copy's original may still be running a job.

use sealrun_protocol::Hash;
use sealrun_runner::SupervisorId;
use sealrun_storage::replace_file;
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// A line for each of the worker's latest starts, with its supervisor, its folder's ID and the
/// machine's network cards.
const STARTS: &str = "starts";
const MAX_STARTS: usize = 256;

/// Notes that `supervisor` runs in `dir`, and returns those that ran in a folder of which it is a copy.
pub fn note_start(dir: &Path, supervisor: SupervisorId) -> io::Result<Vec<SupervisorId>> {
    let (path, here) = (dir.join(STARTS), folder_id(dir)?.to_string());
    let earlier = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let (earlier, cards) = (String::from_utf8_lossy(&earlier), network_cards());
    let line = format!("{} {here} {}", supervisor.0, cards.join(" "));
    let lines = Vec::from_iter([&*line].into_iter().chain(earlier.lines()).take(MAX_STARTS));
    // A worker must start on a full disk.
    if let Err(error) = replace_file(&path, lines.join("\n").as_bytes()) {
        tracing::warn!(%error, "cannot note this start, so a copy of the folder would pass for it");
    }
    let original = |line: &str| match &Vec::from_iter(line.split_whitespace())[..] {
        [id, folder, then @ ..] if *folder != here || is_other_machine(then, &cards) => {
            id.parse().ok().map(SupervisorId)
        }
        _ => None,
    };
    Ok(earlier.lines().filter_map(original).collect())
}

/// A card may have been added or removed, or its driver may be late after a boot.
fn is_other_machine(then: &[&str], now: &[String]) -> bool {
    !then.is_empty() && !now.is_empty() && !now.iter().any(|card| then.contains(&&**card))
}

/// The addresses that their hardware has. A clone of a whole disk has its original's folder and machine
/// ID, but not these. Those of virtual links and those that software has chosen can change at any boot.
fn network_cards() -> Vec<String> {
    let address = |link: PathBuf| {
        let read = |name| Some(fs::read_to_string(link.join(name)).ok()?.trim().to_owned());
        let is_permanent = link.join("device").exists() && read("addr_assign_type")? == "0";
        read("address").filter(|it| is_permanent && it.contains(|it| !matches!(it, '0' | ':')))
    };
    let links = fs::read_dir("/sys/class/net").into_iter().flatten().flatten();
    links.filter_map(|link| address(link.path())).collect()
}

/// What outlasts a reboot and a rename, which a device's number does not. Many containers have no
/// machine ID, and some file systems no time of birth.
fn folder_id(dir: &Path) -> io::Result<Hash> {
    let (machine, meta) = (fs::read("/etc/machine-id").ok(), dir.metadata()?);
    let born = meta.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    let folder = format!(" {} {}", meta.ino(), born.unwrap_or_default().as_nanos());
    Ok(Hash::of(&[machine.unwrap_or_default(), folder.into()].concat()))
}
