//! The name `admin.sock`, which a restore may take away and a full disk may refuse.

use crate::{setup, shell::headroom};
use sealrun_storage::{is_full, on_thread};
use std::{
    fs::{self, File},
    future::pending,
    io,
    os::{
        fd::AsRawFd,
        unix::{fs::MetadataExt, net},
    },
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::{UnixListener, UnixStream},
    sync::mpsc,
    task::JoinSet,
};

const CHECK_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Socket {
    listener: Option<UnixListener>,
    successors: mpsc::UnboundedReceiver<net::UnixListener>,
    _keeper: JoinSet<()>,
}

impl Socket {
    /// A worker must start on a full disk, even if only its users can reach it then.
    pub fn bind(dir: &Path) -> io::Result<Self> {
        let folder = File::open(dir)?;
        let listener = match bind(&folder) {
            Err(error) if is_full(&error) => {
                tracing::warn!(
                    "the owner's commands cannot reach this worker until its disk has room"
                );
                None
            }
            bound => Some(UnixListener::from_std(bound?)?),
        };
        let ((sender, successors), mut keeper) = (mpsc::unbounded_channel(), JoinSet::new());
        keeper.spawn(keep_name(inode(&folder), Arc::new(folder), sender));
        Ok(Self { listener, successors, _keeper: keeper })
    }

    pub async fn accept(&mut self) -> io::Result<UnixStream> {
        loop {
            let accepted = async {
                let Some(listener) = &self.listener else { return pending().await };
                listener.accept().await
            };
            tokio::select! {
                accepted = accepted => return Ok(accepted?.0),
                Some(next) = self.successors.recv() => self.listener = Some(UnixListener::from_std(next)?),
            }
        }
    }
}

/// It waits for a second look, so as not to get in the way of a folder's deletion.
async fn keep_name(
    mut own: Option<u64>,
    folder: Arc<File>,
    successors: mpsc::UnboundedSender<net::UnixListener>,
) {
    let mut was_lost = false;
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let (folder, successors) = (folder.clone(), successors.clone());
        let look = move || {
            let path = socket_path(&folder);
            let is_lost = (own.is_none() || inode(&folder) != own)
                && !has_listener(&path)
                && path.with_file_name(setup::IDENTITY).exists();
            if is_lost
                && was_lost
                && let Ok(next) = bind(&folder)
            {
                let _ = successors.send(next);
                return (inode(&folder), false);
            }
            (own, is_lost)
        };
        (own, was_lost) = on_thread(look).await;
    }
}

fn bind(folder: &File) -> io::Result<net::UnixListener> {
    let path = socket_path(folder);
    let _ = fs::remove_file(&path);
    let listener = match net::UnixListener::bind(&path) {
        Err(error)
            if is_full(&error) && path.parent().is_some_and(headroom::release_for_socket) =>
        {
            net::UnixListener::bind(&path)
        }
        bound => bound,
    }?;
    listener.set_nonblocking(true).map(|()| listener)
}

/// A socket of the wrong type finds that out without a connection.
fn has_listener(path: &Path) -> bool {
    let tried = net::UnixDatagram::unbound().and_then(|it| it.connect(path));
    !tried.is_err_and(|it| {
        matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused)
    })
}

fn inode(folder: &File) -> Option<u64> {
    socket_path(folder).symlink_metadata().ok().map(|it| it.ino())
}

/// A socket's path may have only 107 bytes, which a deep folder would exceed.
pub(super) fn socket_path(folder: &File) -> PathBuf {
    format!("/proc/self/fd/{}/admin.sock", folder.as_raw_fd()).into()
}
