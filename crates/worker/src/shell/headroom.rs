//! A few blocks and inodes that the worker holds back, and gives up when its disk has none left.
//!
//! A task that has filled the disk can then still have its output collected, and so can end.

use sealrun_storage::on_thread;
use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

const FOLDER: &str = "ballast";
const FILES: usize = 32;
const FILE_BYTES: usize = 16 << 10;
/// A task that is still writing takes whatever comes free, so not all goes at once.
const RELEASED_AT_ONCE: usize = 8;
/// XFS makes no name, even in place of another, without room for the worst case. So there a file
/// is held back for a start alone.
const FOR_SOCKET: &str = "socket-ballast";
const FOR_SOCKET_BYTES: usize = 1 << 20;
const XFS: rustix::fs::FsWord = 0x5846_5342;
const CHECK_EVERY: Duration = Duration::from_secs(1);

pub(super) async fn keep(dir: PathBuf) {
    loop {
        let dir = dir.clone();
        if let Err(error) = on_thread(move || adjust(&dir)).await {
            tracing::debug!(%error, "cannot adjust the headroom");
        }
        tokio::time::sleep(CHECK_EVERY).await;
    }
}

/// Returns whether that has freed anything.
pub(super) fn release_for_socket(dir: &Path) -> bool {
    // A removal would free its blocks only later.
    fs::File::options().write(true).truncate(true).open(dir.join(FOR_SOCKET)).is_ok()
}

/// XFS does so while it still shows free blocks.
fn refuses_names(folder: &Path) -> bool {
    let probe = folder.join("probe");
    let made = fs::create_dir(&probe);
    let _ = fs::remove_dir(probe);
    made.is_err_and(|error| sealrun_storage::is_full(&error))
}

fn adjust(dir: &Path) -> io::Result<()> {
    let stats = rustix::fs::statvfs(dir)?;
    let bytes = sealrun_storage::free_bytes(dir)? / FILE_BYTES as u64;
    let files_that_fit = if stats.f_files == 0 { bytes } else { bytes.min(stats.f_favail) };
    let folder = dir.join(FOLDER);
    let paths = (0..FILES).map(|number| folder.join(number.to_string()));
    let (is_roomy, is_xfs) =
        (files_that_fit > 4 * FILES as u64, rustix::fs::statfs(dir)?.f_type == XFS);
    let for_socket = dir.join(FOR_SOCKET);
    let is_held = || for_socket.metadata().is_ok_and(|it| it.len() == FOR_SOCKET_BYTES as u64);
    if is_xfs && is_roomy && !is_held() {
        fs::write(&for_socket, vec![1; FOR_SOCKET_BYTES])?;
    }
    if files_that_fit < 4 || is_xfs && !is_roomy && refuses_names(&folder) {
        paths
            .rev()
            .filter(|path| path.exists())
            .take(RELEASED_AT_ONCE)
            .try_for_each(fs::remove_file)
    } else if is_roomy && !folder.join((FILES - 1).to_string()).exists() {
        sealrun_storage::create_private_dir(&folder)?;
        // Random, since some file systems compress.
        let mut noise = vec![0; FILE_BYTES];
        sealrun_protocol::Rng::system().fill(&mut noise);
        paths.into_iter().try_for_each(|path| fs::write(path, &noise))
    } else {
        Ok(())
    }
}
