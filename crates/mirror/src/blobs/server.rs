//! Runs a mirror's [`Blobs`] on a real folder, threads and a link.

use super::{Blobs, Call, Copying, Limits, Writer, lock};
use sealrun_link::{Link, LinkSender};
use sealrun_protocol::{
    Identity, Rng,
    route::{LinkCommand, LinkEvent},
};
use sealrun_storage::{create_private_dir, folder::RealFolder, on_disk, on_thread};
use sealrun_transfer::{
    Task, now,
    piece_file::MAX_SEALED_BYTES,
    scrub::{scrub_daily, scrub_now},
    server::Server,
    sleep_until,
};
use std::{io, ops::Deref, path::PathBuf, sync::Arc, task::Wake, time::Duration};
use tokio::{
    sync::{Notify, mpsc},
    task::JoinSet,
    time::{Instant, timeout_at},
};

/// Workers that are written for at once. One session keeps to one writer, and so stays in order.
const WRITERS: usize = 12;
/// Beyond this many calls for one writer, 8 MiB of pieces, the server stops reading its link.
const QUEUED_CALLS: usize = 64;
const BATCH_CALLS: usize = QUEUED_CALLS / 2;
/// A whole piece is seldom a blob's last, so it waits this long for more to share its sync.
const LINGER: Duration = Duration::from_millis(5);
/// How often left inputs are deleted that are no longer needed.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// One that waits for the disk leaves it idle while it checks what it has read.
const REREADERS: usize = 4;
const LOOK_FOR_DAMAGE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct BlobServerConfig {
    pub dir: PathBuf,
    /// As in [`Limits`].
    pub quota_bytes: u64,
    pub min_free_bytes: u64,
    pub floor_bytes: u64,
}

#[derive(Clone)]
pub struct BlobServer {
    blobs: Blobs,
    news: Arc<News>,
}

#[derive(Default)]
struct News(Notify);

impl BlobServerConfig {
    pub fn new(dir: PathBuf) -> Self {
        let Limits { quota_bytes, min_free_bytes, floor_bytes } = Limits::default();
        Self { dir, quota_bytes, min_free_bytes, floor_bytes }
    }
}

impl BlobServer {
    pub fn open(config: BlobServerConfig, identity: Arc<Identity>) -> io::Result<Self> {
        let BlobServerConfig { dir, quota_bytes, min_free_bytes, floor_bytes } = config;
        create_private_dir(&dir)?;
        let limits = Limits { quota_bytes, min_free_bytes, floor_bytes };
        let blobs = Blobs::open(RealFolder::at(dir), limits, identity)?;
        Ok(Self { blobs, news: Arc::default() })
    }

    /// Answers on `link`, which must serve the mirror's address on the bulk lane, until a sync fails.
    pub async fn run(&self, link: Link) -> io::Error {
        let (server, mut writing) = (Server::start(link.sender()), JoinSet::new());
        let start_writer = |_| {
            let (sender, queue) = mpsc::channel(QUEUED_CALLS);
            writing.spawn(write(
                Writer::new(self.blobs.clone(), Rng::system()),
                queue,
                link.sender(),
            ));
            sender
        };
        let writers: Vec<_> = (0..WRITERS).map(start_writer).collect();
        let blobs = self.blobs.clone();
        let folder = blobs.catalog().folder.clone();
        let _scrub = Task::spawn(scrub_daily(folder, move || blobs.catalog().all()));
        let _rescrub = Task::spawn(scrub_damaged(self.blobs.clone()));
        let _reread = Task::spawn(reread(self.blobs.clone()));
        let _tidy = Task::spawn(drop_unwanted(self.blobs.clone()));
        lock(&self.blobs.copier).waker = Some(self.news.clone().into());
        let mut storing = JoinSet::new();
        loop {
            let Copying { commands, fetched, wake_at } = self.blobs.poll_copying(now());
            commands.into_iter().for_each(|command| _ = link.send(command));
            for fetched in fetched {
                let blobs = self.blobs.clone();
                storing.spawn(on_disk(move || blobs.store(fetched, now())));
            }
            tokio::select! {
                event = link.recv() => {
                    if let LinkEvent::Delivery(delivery) = event
                        && let Some(call) = self.blobs.handle_delivery(delivery)
                    {
                        let _ = writers[call.sealed.session.0[0] as usize % WRITERS].send(call).await;
                    }
                }
                () = self.news.0.notified() => {}
                () = sleep_until(wake_at) => {}
                Some(stored) = storing.join_next() => {
                    if let Err(error) = stored.map_err(io::Error::from).flatten() {
                        return error;
                    }
                }
                Some(ended) = writing.join_next() => return ended.unwrap_or_else(io::Error::from),
            }
            std::iter::from_fn(|| self.blobs.poll_answer()).for_each(|answer| server.send(answer));
        }
    }

    /// For any thread that has given [`Blobs::poll_answer`] something to return.
    pub fn wake(&self) {
        self.news.0.notify_one();
    }
}

impl Wake for News {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Deref for BlobServer {
    type Target = Blobs;

    fn deref(&self) -> &Blobs {
        &self.blobs
    }
}

async fn drop_unwanted(blobs: Blobs) {
    loop {
        tokio::time::sleep(TIDY_EVERY).await;
        let has_unnamed = !blobs.catalog().unnamed().is_empty();
        let (is_due, blobs) = (has_unnamed || !blobs.catalog().given_up.is_empty(), blobs.clone());
        if is_due && let Err(error) = on_disk(move || blobs.drop_unwanted()).await {
            tracing::warn!(%error, "cannot delete a blob that is no longer needed");
        }
    }
}

async fn write(mut writer: Writer, mut queue: mpsc::Receiver<Call>, link: LinkSender) -> io::Error {
    let mut calls = Vec::<Call>::new();
    while queue.recv_many(&mut calls, BATCH_CALLS).await > 0 {
        let deadline = Instant::now() + LINGER;
        while let room @ 1.. = BATCH_CALLS - calls.len()
            && calls.last().is_some_and(|call| call.data.len() == MAX_SEALED_BYTES)
            && let Ok(1..) = timeout_at(deadline, queue.recv_many(&mut calls, room)).await
        {}
        let (batch, link) = (std::mem::take(&mut calls), link.clone());
        let handled = on_disk(move || {
            let written = writer.write(batch, now())?;
            writer.sync(written, |reply| _ = link.send(LinkCommand::Send(reply)))?;
            Ok(writer)
        });
        match handled.await {
            Ok(idle) => writer = idle,
            Err(error) => return error,
        }
    }
    io::Error::other("the mirror's blob store stopped")
}

async fn reread(blobs: Blobs) {
    let (news, mut readers) = (Arc::<News>::default(), JoinSet::new());
    lock(&blobs.rereads).waker = Some(news.clone().into());
    for (blobs, news) in std::iter::repeat_n((blobs, news), REREADERS) {
        readers.spawn(async move {
            loop {
                news.0.notified().await;
                let blobs = blobs.clone();
                on_thread(move || blobs.reread_some()).await;
            }
        });
    }
    readers.join_all().await;
}

/// A download reads only some pieces of a copy, so the damage that it finds may not be all.
async fn scrub_damaged(blobs: Blobs) {
    let next = || lock(&blobs.damaged).to_scrub.first().copied();
    loop {
        tokio::time::sleep(LOOK_FOR_DAMAGE_EVERY).await;
        while let Some(key @ (owner, blob)) = next() {
            let held = blobs.catalog().get(owner, blob);
            if let Some(held) = held {
                scrub_now(held.stored).await;
            }
            lock(&blobs.damaged).to_scrub.remove(&key);
        }
    }
}
