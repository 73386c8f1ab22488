//! How the host's `reclaim` reaches a mirror: by a socket in its private folder if it is running,
//! and otherwise by opening it. Neither needs room on the disk.

use super::{Config, Handle, Host, STORE};
use crate::{Error, Plan, Reclaim, blobs::Blobs};
use sealrun_protocol::{Now, codec};
use sealrun_storage::{lock_dir, on_thread};
use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, Read, Write},
    net::Shutdown,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    time::{sleep, timeout},
};

const MAX_COMMAND_BYTES: u64 = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

/// Says what would go from the mirror in `dir`, and drops it if the order has that plan's code.
pub fn reclaim(dir: &Path, order: &Reclaim) -> Result<Plan, Error> {
    if !dir.join(STORE).is_dir() {
        super::refuse_after_failed_sync(dir)?;
        return Err(Error::NoFolder(dir.into()));
    }
    if lock_dir(dir)?.is_none() {
        return ask(dir, order).map_err(Error::Unanswered);
    }
    // The mirror could not read the files that another account would leave.
    if fs::metadata(dir)?.uid() != fs::metadata("/proc/self")?.uid() {
        return Err(Error::OtherOwner(dir.into()));
    }
    reclaim_offline(Host::open(Config::new(dir))?, order)
}

/// The caller holds the folder's lock, so any socket there is stale.
pub(super) async fn listen(dir: PathBuf, handle: Handle) -> Infallible {
    let bind = || {
        let folder = File::open(&dir)?;
        let _ = fs::remove_file(socket_path(&folder));
        UnixListener::bind(socket_path(&folder))
    };
    loop {
        match bind() {
            Ok(listener) => {
                while let Ok((stream, _)) = listener.accept().await {
                    let _ = answer(stream, &handle).await;
                }
            }
            Err(error) => tracing::debug!(%error, "cannot listen for the host's commands"),
        }
        sleep(PATIENCE).await;
    }
}

fn ask(dir: &Path, order: &Reclaim) -> io::Result<Plan> {
    let folder = File::open(dir)?;
    // A mirror listens only once it has read its store.
    let give_up_at = Now::system().tick + 3 * PATIENCE;
    let mut stream = loop {
        match std::os::unix::net::UnixStream::connect(socket_path(&folder)) {
            Err(_) if Now::system().tick < give_up_at => thread::sleep(PAUSE),
            connected => break connected?,
        }
    };
    stream.write_all(&codec::encode(order))?;
    stream.shutdown(Shutdown::Write)?;
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes)?;
    let answer: Result<Plan, String> = codec::decode(&bytes).map_err(io::Error::other)?;
    answer.map_err(io::Error::other)
}

async fn answer(mut stream: UnixStream, handle: &Handle) -> io::Result<()> {
    let mut bytes = Vec::new();
    timeout(PATIENCE, (&mut stream).take(MAX_COMMAND_BYTES).read_to_end(&mut bytes)).await??;
    let order = codec::decode(&bytes).map_err(io::Error::other)?;
    let (plan, blobs) = (handle.shared.reclaim(order).await?, handle.blobs.clone());
    // Off the mirror's thread, so that no commit waits for it.
    let answer = on_thread(move || reclaim_blobs(&blobs, plan).map_err(|it| it.to_string())).await;
    timeout(PATIENCE, stream.write_all(&codec::encode(&answer))).await?
}

fn reclaim_offline(mut host: Host, order: &Reclaim) -> Result<Plan, Error> {
    let plan = reclaim_blobs(&host.handle.blobs, host.mirror.reclaim(order, Now::system())?)?;
    let give_up_at = Now::system().tick + 6 * PATIENCE;
    while !host.mirror.is_synced() {
        if Now::system().tick > give_up_at {
            return Err(io::Error::other("the change could not be saved").into());
        }
        host.mirror.handle_timeout(Now::system())?;
        thread::sleep(PAUSE);
        let synced = host.mirror.handle_synced(Now::system());
        synced.map_err(|error| super::halt_after_failed_sync(&host.dir, error))?;
    }
    Ok(plan)
}

fn reclaim_blobs(blobs: &Blobs, plan: Plan) -> io::Result<Plan> {
    let mut gone = plan.tenants.iter().filter(|_| plan.is_confirmed);
    gone.try_for_each(|tenant| blobs.reclaim(tenant.worker))?;
    Ok(plan)
}

/// A socket's path may have only 107 bytes, which a deep folder would exceed.
fn socket_path(folder: &File) -> PathBuf {
    format!("/proc/self/fd/{}/admin.sock", folder.as_raw_fd()).into()
}
