//! How the host's commands reach a mirror: by a socket in its private folder if it is running.
//! Otherwise `reclaim` opens it. Neither needs room on the disk.

use super::{Config, Handle, Host, STORE};
use crate::{Error, Plan, Reclaim, Vouched, blobs::Blobs, census::Reading};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Now, codec};
use sealrun_storage::{DirLock, on_thread};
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
const STARTING: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Encode, Decode)]
enum Order {
    /// A running mirror of 0.5.0 would take the number 0 for a wipe.
    #[n(3)]
    Reclaim(#[n(0)] Reclaim),
    #[n(1)]
    Vouch,
    #[n(2)]
    Read(#[n(0)] Reading),
}

/// Gives the mirror that runs in `dir` the host's word that its disk was not restored.
pub fn vouch(dir: &Path) -> Result<Vouched, Error> {
    ask_if_running(dir, &Order::Vouch)
}

/// See [`crate::Mirror::read_other_copies`].
pub fn read_other_copies(dir: &Path, reading: Reading) -> Result<(), Error> {
    ask_if_running(dir, &Order::Read(reading))
}

fn ask_if_running<T: for<'a> Decode<'a, ()>>(dir: &Path, order: &Order) -> Result<T, Error> {
    need_store(dir)?;
    // One that has just been started may have yet to take its lock, and must not find that taken.
    if connect(dir, STARTING).is_err() && DirLock::take(dir)?.is_some() {
        return Err(Error::NotRunning(dir.into()));
    }
    ask(dir, order).map_err(Error::Unanswered)
}

/// Says what would go from the mirror in `dir`, and drops it if the order has that plan's code.
pub fn reclaim(dir: &Path, order: &Reclaim) -> Result<Plan, Error> {
    need_store(dir)?;
    if DirLock::take(dir)?.is_none() {
        return ask(dir, &Order::Reclaim(order.clone())).map_err(Error::Unanswered);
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

fn need_store(dir: &Path) -> Result<(), Error> {
    if !dir.join(STORE).is_dir() {
        super::refuse_after_failed_sync(dir)?;
        return Err(Error::NoFolder(dir.into()));
    }
    Ok(())
}

fn connect(dir: &Path, patience: Duration) -> io::Result<std::os::unix::net::UnixStream> {
    let (folder, give_up_at) = (File::open(dir)?, Now::system().tick + patience);
    loop {
        match std::os::unix::net::UnixStream::connect(socket_path(&folder)) {
            Err(_) if Now::system().tick < give_up_at => thread::sleep(PAUSE),
            connected => return connected,
        }
    }
}

fn ask<T: for<'a> Decode<'a, ()>>(dir: &Path, order: &Order) -> io::Result<T> {
    // A mirror listens only once it has read its store.
    let mut stream = connect(dir, 3 * PATIENCE)?;
    stream.write_all(&codec::encode(order))?;
    stream.shutdown(Shutdown::Write)?;
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes)?;
    let answer: Result<T, String> = codec::decode(&bytes).map_err(io::Error::other)?;
    answer.map_err(io::Error::other)
}

async fn answer(mut stream: UnixStream, handle: &Handle) -> io::Result<()> {
    let mut bytes = Vec::new();
    timeout(PATIENCE, (&mut stream).take(MAX_COMMAND_BYTES).read_to_end(&mut bytes)).await??;
    let answer = match codec::decode(&bytes).map_err(io::Error::other)? {
        Order::Reclaim(order) => {
            let plan =
                handle.shared.command(move |mirror, now| mirror.reclaim(&order, now)).await?;
            // Off the mirror's thread, so that no commit waits for it.
            let blobs = handle.blobs.clone();
            let plan = on_thread(move || reclaim_blobs(&blobs, plan)).await;
            codec::encode(&plan.map_err(|error| error.to_string()))
        }
        Order::Vouch => {
            let vouched = handle.shared.command(|mirror, _| mirror.vouch()).await?;
            codec::encode(&Ok::<_, String>(vouched))
        }
        Order::Read(reading) => {
            let read = move |mirror: &mut crate::Mirror<_>, now| {
                mirror.read_other_copies(reading, now);
                Ok(())
            };
            codec::encode(&Ok::<_, String>(handle.shared.command(read).await?))
        }
    };
    timeout(PATIENCE, stream.write_all(&answer)).await?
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
