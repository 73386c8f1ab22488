//! The manager's shell: one task that feeds it, a link, and threads for the disk.

use super::{
    BlobEvent, Call, Event, Manager, Operation, Output, Shelf, Unpack, check_hashes,
    unpack::{bytes_as_files, leaves_inodes, unpack_inputs},
};
use sealrun_archive::Manifest;
use sealrun_link::{Link, LinkConfig, LinkEvent};
use sealrun_protocol::{Identity, Rng, limits::CHUNK_BYTES, route::Lane};
use sealrun_storage::{folder::RealFolder, on_disk, on_thread};
use sealrun_transfer::{
    Task,
    exchange::{Connect, Running},
    now,
    replicator::{Outgoing, dispatch},
    scrub::scrub_daily,
    server::Server,
    sleep_until,
    stored::Stored,
};
use std::{io, path::PathBuf, sync::Arc};
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
};

/// Beyond this many datagrams, the link is not read.
const QUEUED_ARRIVALS: usize = 256;
/// Small inputs have their own permits to unpack, so that they never wait for large ones.
const SMALL_BYTES: u64 = 4 * CHUNK_BYTES as u64;
const UNPACKS_AT_ONCE: [usize; 2] = [4, 2];

pub struct BlobStoreConfig {
    pub dir: PathBuf,
    pub identity: Arc<Identity>,
    pub link: LinkConfig,
}

/// No call blocks. It has no connection until it needs one, and stops with its last clone.
#[derive(Clone)]
pub struct BlobStore {
    shelf: Shelf,
    _task: Arc<Task>,
}

struct Shell {
    manager: Manager,
    shelf: Shelf,
    on_event: Box<dyn Fn(BlobEvent) + Send + Sync>,
    connect: Option<(Connect, mpsc::Sender<LinkEvent>)>,
    network: Option<Network>,
    running: JoinSet<()>,
    unpacks: [Arc<Semaphore>; 2],
}

struct Network {
    running: Running,
    server: Server,
    outgoing: mpsc::UnboundedSender<Outgoing>,
    _tasks: [Task; 2],
}

impl BlobStore {
    /// Must be called inside tokio. `on_event` must not block.
    pub fn start(
        config: BlobStoreConfig,
        on_event: impl Fn(BlobEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let BlobStoreConfig { dir, identity, link } = config;
        let own = identity.clone();
        let connect = move || Link::connect(link, own, Some(Lane::Bulk), Lane::Bulk);
        Self::with_link(dir, identity, connect, on_event)
    }

    /// For a link of the caller's making. `connect` is called when it is first needed.
    pub fn with_link(
        dir: PathBuf,
        identity: Arc<Identity>,
        connect: impl FnOnce() -> Link + Send + 'static,
        on_event: impl Fn(BlobEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        sealrun_storage::create_private_dir(&dir)?;
        // The limits on jobs and the send windows bound this queue.
        let (sender, events) = mpsc::unbounded_channel();
        let (arrive, arrivals) = mpsc::channel(QUEUED_ARRIVALS);
        let shelf = Shelf::new(RealFolder::at(dir), move |event| drop(sender.send(event)));
        let shell = Shell {
            manager: Manager::new(identity, shelf.clone(), check_hashes, Rng::system(), now()),
            shelf: shelf.clone(),
            on_event: Box::new(on_event),
            connect: Some((Box::new(connect), arrive)),
            network: None,
            running: JoinSet::new(),
            unpacks: UNPACKS_AT_ONCE.map(|permits| Semaphore::new(permits).into()),
        };
        Ok(Self { shelf, _task: Task::spawn(shell.run(events, arrivals)).into() })
    }

    pub fn call(&self, call: Call) {
        self.shelf.tell(Event::Call(call));
    }

    pub fn shelf(&self) -> &Shelf {
        &self.shelf
    }
}

impl Shell {
    async fn run(
        mut self,
        mut events: mpsc::UnboundedReceiver<Event>,
        mut arrivals: mpsc::Receiver<LinkEvent>,
    ) {
        loop {
            tokio::select! {
                Some(event) = events.recv() => self.manager.handle(event, now()),
                Some(event) = arrivals.recv() => self.manager.handle_link(event, now()),
                Some(_) = self.running.join_next() => {}
                () = sleep_until(self.manager.poll_timeout()) => {}
            }
            // Only what is waiting now, so that a stream of events cannot hold up the outputs.
            for event in (0..events.len()).map_while(|_| events.try_recv().ok()) {
                self.manager.handle(event, now());
            }
            for event in (0..arrivals.len()).map_while(|_| arrivals.try_recv().ok()) {
                self.manager.handle_link(event, now());
            }
            self.manager.advance(now());
            if let Some((connect, arrive)) = self.connect.take_if(|_| self.manager.needs_link()) {
                self.network = Some(Network::start(connect, arrive, self.shelf.clone()));
            }
            while let Some(output) = self.manager.poll_output(now()) {
                self.carry_out(output);
            }
        }
    }

    fn carry_out(&mut self, output: Output) {
        let network = || self.network.as_ref().expect("nothing is sent before the link is up");
        match output {
            Output::Worker(event) => (self.on_event)(event),
            Output::Send(command) => _ = network().running.link.send(command),
            Output::Dispatch(outgoing) => _ = network().outgoing.send(outgoing),
            Output::Answer(answer) => network().server.send(answer),
            // It may take minutes, which is too long to hold one of the disk's threads.
            Output::Disk(operation @ Operation::Verify(_)) => {
                let shelf = self.shelf.clone();
                self.running.spawn(on_thread(move || operation.perform(&shelf)));
            }
            Output::Disk(operation) => {
                let shelf = self.shelf.clone();
                self.running.spawn(on_disk(move || operation.perform(&shelf)));
            }
            Output::Unpack(unpack, stored) => self.unpack(unpack, stored),
        }
    }

    fn unpack(&mut self, unpack: Unpack, stored: Vec<Arc<Stored>>) {
        let permits = self.unpacks[usize::from(unpack.payload.size() > SMALL_BYTES)].clone();
        let shelf = self.shelf.clone();
        self.running.spawn(async move {
            let _permit = permits.acquire().await;
            let work = move || {
                let mut why_not = None;
                let result = unpack_inputs(&unpack, &stored, |listing| {
                    why_not = obstacle(&unpack, listing, &shelf);
                    why_not.is_none()
                });
                shelf.tell(why_not.map_or(Event::Unpacked(unpack, result), Event::Answer));
            };
            on_thread(work).await;
        });
    }
}

/// Why inputs with this listing are not to be unpacked now.
fn obstacle(unpack: &Unpack, listing: &Manifest, shelf: &Shelf) -> Option<BlobEvent> {
    let (bytes, files) = (bytes_as_files(listing), listing.files().len() as u64);
    // The listing of a source was read before its room was promised.
    if unpack.pick.is_none() && bytes > unpack.room {
        return Some(BlobEvent::Outgrown(unpack.job, bytes));
    }
    let free = sealrun_storage::os::free_inodes(shelf.folder.path())?;
    (!leaves_inodes(files, free, unpack.owed)).then(|| {
        let why = format!("they need {files} inodes of {free}, which a running job may need");
        BlobEvent::UnpackLater(unpack.job, why)
    })
}

impl Network {
    fn start(connect: Connect, arrive: mpsc::Sender<LinkEvent>, shelf: Shelf) -> Self {
        let forward =
            |link: Link| async move { while arrive.send(link.recv().await).await.is_ok() {} };
        let running = Running::start(connect, forward);
        let (outgoing, queue) = mpsc::unbounded_channel();
        let sending = Task::spawn(dispatch(queue, running.link.clone()));
        let scrubbing = Task::spawn(scrub_daily(shelf.folder.clone(), move || shelf.all()));
        let server = Server::start(running.link.clone());
        Self { running, server, outgoing, _tasks: [sending, scrubbing] }
    }
}
