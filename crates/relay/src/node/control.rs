//! How the host's commands get a running node's [`Verdict`]: from a socket in its private folder.
//! A file would go on giving the all-clear for a moment after it had ceased to be true.

use super::Shared;
use crate::{
    Error,
    disks::{Obstacle, Verdict},
};
use sealrun_protocol::codec;
use std::{
    fs::{self, File},
    io::{self, Read},
    os::{fd::AsRawFd, unix::net::UnixStream},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::AsyncWriteExt,
    net::UnixListener,
    task::JoinSet,
    time::{sleep, timeout},
};

const PATIENCE: Duration = Duration::from_secs(3);

/// It blocks.
pub fn ask_for_verdict(dir: &Path) -> Verdict {
    let ask = || {
        let (folder, mut bytes) = (File::open(dir)?, Vec::new());
        let mut stream = UnixStream::connect(socket_path(&folder))?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.read_to_end(&mut bytes)?;
        codec::decode(&bytes).map_err(io::Error::other)
    };
    ask().unwrap_or_else(|error| {
        tracing::debug!(%error, "the node gave no verdict");
        Obstacle::NotRunning.into()
    })
}

/// The caller holds the folder's lock, so any socket there is stale. Routing goes on without one.
pub(super) async fn listen(shared: Arc<Shared>) -> Error {
    let bind = || {
        let folder = File::open(&shared.config.dir)?;
        let _ = fs::remove_file(socket_path(&folder));
        UnixListener::bind(socket_path(&folder))
    };
    loop {
        match bind() {
            Ok(listener) => {
                let mut answers = JoinSet::new();
                while let Ok((mut stream, _)) = listener.accept().await {
                    while answers.try_join_next().is_some() {}
                    let shared = shared.clone();
                    answers.spawn(async move {
                        let verdict = codec::encode(&shared.fresh_verdict().await);
                        let _ = timeout(PATIENCE, stream.write_all(&verdict)).await;
                    });
                }
            }
            Err(error) => tracing::debug!(%error, "cannot listen for the host's commands"),
        }
        sleep(PATIENCE).await;
    }
}

/// A socket's path may have only 107 bytes, which a deep folder would exceed.
fn socket_path(folder: &File) -> PathBuf {
    format!("/proc/self/fd/{}/admin.sock", folder.as_raw_fd()).into()
}
