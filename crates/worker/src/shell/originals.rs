//! Tells a copy of a worker's folder from the folder itself after a power cut.
//!
//! Their journals can be the same, but a copy's original may still be running a job.

use sealrun_protocol::Hash;
use sealrun_runner::SupervisorId;
use sealrun_storage::replace_file;
use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

/// A line for each of the worker's latest starts, with its supervisor and its folder's ID.
const STARTS: &str = "starts";
const MAX_STARTS: usize = 256;

/// Notes that `supervisor` runs in `dir`, and returns those that ran in a folder of which it is a copy.
pub fn note_start(dir: &Path, supervisor: SupervisorId) -> io::Result<Vec<SupervisorId>> {
    let (path, here) = (dir.join(STARTS), folder_id(dir)?.to_string());
    let earlier = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let (earlier, line) = (String::from_utf8_lossy(&earlier), format!("{} {here}", supervisor.0));
    let lines = Vec::from_iter([&*line].into_iter().chain(earlier.lines()).take(MAX_STARTS));
    // A worker must start on a full disk.
    if let Err(error) = replace_file(&path, lines.join("\n").as_bytes()) {
        tracing::warn!(%error, "cannot note this start, so a copy of the folder would pass for it");
    }
    let others = earlier.lines().filter_map(|it| it.split_once(' ')).filter(|it| it.1 != here);
    Ok(others.filter_map(|it| it.0.parse().ok()).map(SupervisorId).collect())
}

/// What outlasts a reboot and a rename, which a device's number does not. Many containers have no
/// machine ID, and some file systems no time of birth.
fn folder_id(dir: &Path) -> io::Result<Hash> {
    let (machine, meta) = (fs::read("/etc/machine-id").ok(), dir.metadata()?);
    let born = meta.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    let folder = format!(" {} {}", meta.ino(), born.unwrap_or_default().as_nanos());
    Ok(Hash::of(&[machine.unwrap_or_default(), folder.into()].concat()))
}
