//! One worker's store and three mirrors, on real files.

use crate::net::Net;
use sealrun_archive as archive;
use sealrun_client::transfers::{Sources, Transfers};
use sealrun_mirror::blobs::{BlobServer, BlobServerConfig};
use sealrun_protocol::{
    Address, Identity, JobId, Rng, Secret,
    job::{Blob, Part, Payload},
    route::Route,
};
use sealrun_storage::on_thread;
use sealrun_transfer::reading::Package;
use sealrun_worker::{
    blobs::{Allowance, BlobEvent, BlobStore, Call, Event, JobOutput, Purpose, Survey, Trust},
    machine::OutputDisk,
};
use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;
use tokio::{sync::mpsc, task::JoinHandle};

pub const MIB: usize = 1 << 20;
pub const JOB: JobId = JobId([1; 32]);
pub const INPUTS: Purpose = Purpose::Inputs(JOB, 1);
pub const RESULT: Purpose = Purpose::Result(JOB);

pub struct World {
    pub net: Net,
    pub store: BlobStore,
    pub events: mpsc::UnboundedReceiver<BlobEvent>,
    pub worker: Arc<Identity>,
    pub mirrors: Vec<Mirror>,
    /// Of the last result.
    /// Where a client waits for results.
    pub waiting: Option<Route>,
    /// Of new results.
    pub readers: Vec<Address>,
    /// The holders of the last result, as its outcome would name them.
    pub named: Vec<Address>,
    former: Vec<Mirror>,
    pub configure: fn(&mut BlobServerConfig),
    dir: TempDir,
}

pub struct Mirror {
    pub identity: Arc<Identity>,
    pub server: BlobServer,
    task: JoinHandle<std::io::Error>,
}

pub fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Rng::seeded(len as u64).fill(&mut bytes);
    bytes
}

/// Only a hang should reach the limit.
pub async fn within<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), future).await.expect("it hangs")
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    within(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

pub fn rot(file: &Path, offset: usize) {
    fs::File::options()
        .write(true)
        .open(file)
        .unwrap()
        .write_all_at(b"rot!", offset as u64)
        .unwrap();
}

impl World {
    pub fn new() -> Self {
        Self::with_servers(|_| {})
    }

    pub fn with_servers(configure: fn(&mut BlobServerConfig)) -> Self {
        let (net, dir, worker) = (Net::default(), TempDir::new().unwrap(), identity());
        let (store, events) = start_store(&net, dir.path(), &worker);
        let mut world = Self {
            net,
            store,
            events,
            worker,
            mirrors: Vec::new(),
            waiting: None,
            readers: vec![user().address()],
            named: Vec::new(),
            former: Vec::new(),
            configure,
            dir,
        };
        world.mirrors = (0..3).map(|_| world.start_mirror(identity())).collect();
        world.tell_mirrors();
        world
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn mirror(&self, index: usize) -> Address {
        self.mirrors[index].identity.address()
    }

    /// Where a whole blob is on a mirror, or on the worker.
    pub fn copy(&self, mirror: Option<usize>, blob: &Blob) -> PathBuf {
        let on_mirror = |index| format!("{}/{}", self.mirror(index), self.worker.address());
        self.path(&mirror.map_or("store".into(), on_mirror)).join(blob.id.to_string())
    }

    /// The mirrors that have all of it.
    pub fn holders(&self, blob: &Blob) -> Vec<usize> {
        (0..3).filter(|&mirror| self.copy(Some(mirror), blob).exists()).collect()
    }

    /// The bytes of pieces on a mirror's disk.
    pub fn stored(&self, mirror: usize) -> usize {
        let folder = self.path(&format!("{}/{}", self.mirror(mirror), self.worker.address()));
        let files = fs::read_dir(folder).into_iter().flatten().flatten();
        files.filter_map(|file| Some(file.metadata().ok()?.blocks() as usize * 512)).sum()
    }

    pub fn sent(&self, party: Option<Address>) -> usize {
        self.net.state().sent.get(&party).copied().unwrap_or(0)
    }

    pub fn sent_by_mirrors(&self) -> usize {
        (0..3).map(|index| self.sent(Some(self.mirror(index)))).sum()
    }

    pub fn restart_store(&mut self) {
        (self.store, self.events) = start_store(&self.net, self.dir.path(), &self.worker);
        self.tell_mirrors();
    }

    /// A wiped mirror comes back with a new identity, and so with another folder.
    pub fn restart_mirror(&mut self, index: usize, wiped: bool) {
        self.mirrors[index].task.abort();
        let keys = if wiped { identity() } else { self.mirrors[index].identity.clone() };
        self.mirrors[index] = self.start_mirror(keys);
        self.tell_mirrors();
    }

    /// Moves to three new mirrors. The old ones keep running.
    pub fn move_mirrors(&mut self) {
        let new = (0..3).map(|_| self.start_mirror(identity())).collect();
        self.former = std::mem::replace(&mut self.mirrors, new);
    }

    pub fn retire_former_mirrors(&mut self) -> Vec<Mirror> {
        let former = std::mem::take(&mut self.former);
        self.tell_mirrors();
        former
    }

    pub fn client(&self) -> Transfers {
        let net = self.net.clone();
        Transfers::with_link(user(), move || net.connect(None))
    }

    pub fn sources(&self) -> Sources {
        Sources {
            job: Default::default(),
            former_keys: Vec::new(),
            worker: self.worker.address(),
            mirrors: (0..3).map(|n| self.mirror(n)).collect(),
            holders: self.named.clone(),
        }
    }

    /// The next one that is not an upload's progress.
    pub async fn event(&mut self) -> BlobEvent {
        loop {
            match within(self.events.recv()).await.unwrap() {
                BlobEvent::Received(..) | BlobEvent::Short(..) | BlobEvent::Returning(_) => {}
                BlobEvent::Holders(_, holders) => self.named = holders,
                event => return event,
            }
        }
    }

    /// Packs the folder `job`.
    pub async fn pack(&mut self) -> (Payload, Option<String>) {
        let output = self.output();
        let Survey { len, inline, note, .. } = output.survey(u64::MAX).unwrap().unwrap();
        let key = Secret(Rng::system().bytes());
        self.store
            .call(Call::SetReaders(sealrun_protocol::blob::id_of(&key), self.readers.clone()));
        self.waiting.inspect(|&client| {
            self.store.call(Call::Push(sealrun_protocol::blob::id_of(&key), client))
        });
        let seal = on_thread(move || {
            inline.unwrap_or_else(|| {
                let id = sealrun_protocol::blob::id_of(&key);
                let blob = Blob { id, key, len, chunks: output.hash().unwrap() };
                let missing = output.open(&blob, u64::MAX, Trust::Blob).unwrap().missing;
                assert!(missing.into_iter().all(|chunk| output.seal(chunk).unwrap()));
                Payload::Blob(blob)
            })
        });
        (seal.await, note)
    }

    pub fn output(&self) -> JobOutput {
        JobOutput::new(
            self.store.shelf().clone(),
            JOB,
            Some(self.path("job")),
            self.path("kept/job"),
        )
    }

    /// A result with one file, `data`, which the store has been told to keep.
    pub async fn packed(&mut self, len: usize) -> Blob {
        fs::create_dir_all(self.path("job/out")).unwrap();
        fs::write(self.path("job/out/data"), noise(len)).unwrap();
        let blob = self.pack().await.0.blob().unwrap().clone();
        self.store.call(Call::Keep(RESULT, vec![blob.clone()]));
        blob
    }

    /// The same, once it is on two mirrors.
    pub async fn mirrored(&mut self, len: usize) -> Blob {
        let blob = self.packed(len).await;
        assert_eq!(self.event().await, BlobEvent::Kept(RESULT));
        assert!(self.holders(&blob).len() >= 2);
        blob
    }

    /// Downloads a result of [`Self::packed`] into `got`, and checks it.
    pub async fn download(&self, blob: &Blob, len: usize) {
        let (dir, mut done) = (self.path("got"), 0);
        let (client, sources) = (self.client(), self.sources());
        let file =
            archive::Entry { path: "data".into(), kind: archive::Kind::File, len: len as u64 };
        let listing = archive::Manifest::new([0, 0], vec![file]).unwrap().head().into();
        let result = Package::new(Payload::Blob(blob.clone()), Some(Part::Bytes(listing))).unwrap();
        within(client.download(&result, &sources, &dir, |progress| done = progress.done))
            .await
            .unwrap();
        assert_eq!(done, blob.len);
        assert!(fs::read(dir.join("data")).unwrap() == noise(len));
        archive::verify(&Payload::Blob(blob.clone()), &dir).unwrap();
    }

    fn tell_mirrors(&self) {
        let keys =
            |mirrors: &[Mirror]| mirrors.iter().map(|m| m.identity.public().clone()).collect();
        self.store.call(Call::SetMirrors(keys(&self.mirrors), keys(&self.former)));
        self.store.call(Call::SetAccess(listing(user().address()).into()));
    }

    fn start_mirror(&self, identity: Arc<Identity>) -> Mirror {
        let mut config = BlobServerConfig::new(self.path(&identity.address().to_string()));
        config.min_free_bytes = 0;
        (self.configure)(&mut config);
        let server = BlobServer::open(config, identity.clone()).unwrap();
        let (link, running) = (self.net.connect(Some(identity.address())), server.clone());
        let serve = async move {
            tokio::select! {
                error = running.run(link) => error,
                () = clear_everybody(&running) => unreachable!(),
            }
        };
        Mirror { identity, server, task: tokio::spawn(serve) }
    }
}

/// Stands in for the check of a policy that lists every reader.
async fn clear_everybody(server: &BlobServer) {
    loop {
        let now = sealrun_transfer::now();
        while let Some(download) = server.poll_question(now) {
            let readers = listing(download.reader);
            server.handle_verdict((download, readers.clearance(download.reader)), now);
            server.wake();
        }
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
}

/// A policy whose one reader is in [`GROUP`].
fn listing(reader: Address) -> sealrun_protocol::policy::Readers {
    let mut readers = sealrun_protocol::policy::Readers::default();
    readers.insert(reader, GROUP);
    readers
}

pub const GROUP: Address = Address(*b"the audience of a group of users");

pub fn user() -> Arc<Identity> {
    Identity::from_seed(sealrun_protocol::Secret([1; 32])).into()
}

fn identity() -> Arc<Identity> {
    Identity::generate(&mut Rng::system()).into()
}

fn start_store(
    net: &Net,
    dir: &Path,
    worker: &Arc<Identity>,
) -> (BlobStore, mpsc::UnboundedReceiver<BlobEvent>) {
    let (net, address, (sender, events)) =
        (net.clone(), worker.address(), mpsc::unbounded_channel());
    let connect = move || net.connect(Some(address));
    // Whether these are sent depends on the machine's pace.
    let on_event = move |event| match event {
        BlobEvent::Copying | BlobEvent::Copied(..) | BlobEvent::Damaged(_) => {}
        event => drop(sender.send(event)),
    };
    let store = BlobStore::with_link(dir.join("store"), worker.clone(), connect, on_event).unwrap();
    // Stands in for a worker that always has room.
    let shelf = store.shelf().clone();
    tokio::spawn(async move {
        loop {
            shelf.tell(Event::Call(Call::Allow(Allowance::UNLIMITED)));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    (store, events)
}

pub fn package(blob: &Blob) -> Arc<Package> {
    Package::new(Payload::Blob(blob.clone()), None).unwrap()
}
