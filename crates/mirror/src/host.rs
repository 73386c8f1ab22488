//! Runs a mirror on a real folder: `journals/` is the store, `blobs/` holds large results and
//! inputs, and `address` is for people to read.

mod control;
mod halt;
mod twins;

pub use control::{read_other_copies, reclaim, vouch};
pub use halt::refuse_after_failed_sync;

use crate::{
    Error, Memos, Mirror, Occupancy, Settings, Standing, Stats,
    blobs::{BlobServer, BlobServerConfig, Gate},
    census,
    machine::STOP_PATIENCE,
    origin::Origin,
};
use halt::halt_after_failed_sync;
use sealrun_link::{Lane, Link, LinkConfig, Siding};
use sealrun_protocol::{
    Address, Envelope, Hash, Identity, Now, Rng,
    policy::Message,
    route::{LinkCommand, LinkEvent},
};
use sealrun_storage::{
    DirLock, Memo, RealDisk, create_private_dir, on_thread, replace_file, sync_dir,
};
use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    convert::Infallible,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Wake, Waker},
    thread::{self, Thread},
    time::Duration,
};
use tokio::sync::oneshot;
use twins::Twins;

const STORE: &str = "journals";
const BLOBS: &str = "blobs";
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Enough for a second poll, and less than the host's commands wait for a node.
const RECOUNT_PATIENCE: Duration = Duration::from_millis(2500);
const RECOUNT_PAUSE: Duration = Duration::from_millis(5);
/// A backup that is younger than this may pass for the store, if it is restored in place and then
/// the machine reboots. It is then only doubted.
const RENEW_INTERVAL: Duration = Duration::from_secs(5);
/// Calls taken between two flushes, so that a flood cannot hold back the first of them for long.
const MAX_BATCH: usize = 64;
/// Clients are served for this long at most before workers' calls get their turn.
const CLIENTS_TURN: Duration = Duration::from_millis(2);

#[derive(Clone, Debug)]
pub struct Config {
    pub dir: PathBuf,
    pub settings: Settings,
    /// The large results and inputs that one worker may keep here.
    pub blob_quota_bytes: u64,
    /// See [`Memo::place`].
    pub memo_place: PathBuf,
    /// The URL of the relay node that runs it, unless a lab does.
    pub node: Option<String>,
}

/// A mirror that has been opened and is not yet serving.
pub struct Host {
    mirror: Mirror<RealDisk>,
    dir: PathBuf,
    origin: Origin,
    /// Nodes compare their mirrors' keys instead.
    twins: Option<Twins>,
    handle: Handle,
    lock: DirLock,
}

/// Watches and steers a mirror from any thread. What it reports is up to a second old.
#[derive(Clone)]
pub struct Handle {
    shared: Arc<Shared>,
    blobs: BlobServer,
}

#[derive(Default)]
struct Shared {
    thread: OnceLock<Thread>,
    stop: AtomicBool,
    exchange: Mutex<Exchange>,
}

#[derive(Default)]
struct Exchange {
    stats: Stats,
    occupancy: Occupancy,
    awaited_holder: Option<String>,
    usage: Vec<(Address, u64)>,
    register_keys: Vec<Address>,
    /// With the tick at which it was taken.
    census: (census::Report, Duration),
    /// The ticks since which a count is wanted.
    recounts: BTreeSet<Duration>,
    over_quota: Option<HashSet<Address>>,
    standing: Standing,
    institutes: Option<BTreeMap<Address, String>>,
    /// A new doubt of the store, which its origin has yet to hold.
    doubt: Option<u64>,
    command: Option<Command>,
}

/// One of the host's, for the mirror's thread.
type Command = Box<dyn FnOnce(&mut Mirror<RealDisk>, Now) -> Result<(), Error> + Send>;

struct StopOnDrop(Arc<Shared>);

/// Runs a mirror that dials the relay, as a lab's own does. It ends only if its disk fails.
///
/// `host` was opened with `config`. `on_reopen` is called when a damaged store has been replaced.
pub async fn run(
    mut host: Host,
    config: Config,
    link: LinkConfig,
    on_reopen: impl Fn(Handle),
) -> Result<(), Error> {
    loop {
        match host.dial(&link).await {
            Err(Error::Damaged(_)) => {}
            other => return other,
        }
        let config = config.clone();
        host = on_thread(|| Host::open(config)).await?;
        on_reopen(host.handle());
    }
}

impl Config {
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        let BlobServerConfig { dir, quota_bytes, .. } = BlobServerConfig::new(dir.into());
        Self {
            dir,
            settings: Settings::default(),
            blob_quota_bytes: quota_bytes,
            memo_place: Memo::place(),
            node: None,
        }
    }
}

impl Host {
    /// Blocks while it reads the store. A damaged one is set aside, and a new identity taken.
    pub fn open(config: Config) -> Result<Self, Error> {
        let dir = config.dir.clone();
        refuse_after_failed_sync(&dir)?;
        Self::read(config).map_err(|error| halt_after_failed_sync(&dir, error))
    }

    fn read(config: Config) -> Result<Self, Error> {
        let Config { dir, settings, blob_quota_bytes, memo_place, node } = config;
        create_private_dir(&dir)?;
        let lock = DirLock::take(&dir)?.ok_or_else(|| Error::Locked(dir.clone()))?;
        let shared = Arc::new(Shared::default());
        let open = || {
            set_stray_blobs_aside(&dir)?;
            let shared = shared.clone();
            let disk = RealDisk::open(&dir.join(STORE), move || shared.wake_by_ref())?;
            Mirror::open(
                disk.waiting_for_descriptors(),
                settings.clone(),
                Rng::system(),
                Now::system(),
            )
        };
        let mut mirror = match open() {
            Err(Error::Damaged(why)) => set_aside(&dir, &why).and_then(|()| open())?,
            other => other?,
        };
        if node.is_none() {
            mirror.set_labs_own();
        }
        let place = dir.join(memo_place);
        let node = node.map(|url| format!("node-{}", Hash::of(url.as_bytes())));
        let memos = Memos {
            mirror: Memo::open(&place, &format!("mirror-{}", mirror.identity().address())),
            node: node.map(|name| Memo::open_for_folder(&place, &name, &dir)).unwrap_or_default(),
        };
        let origin = Origin::open(&dir.join(STORE), |saved, is_copy| {
            mirror.judge_store(memos, saved, is_copy)
        })?;
        // Written only when it changes, so that a full disk does not prevent a restart.
        let address = format!("{}\n", mirror.identity().address());
        if fs::read_to_string(dir.join("address")).ok().as_ref() != Some(&address) {
            replace_file(&dir.join("address"), address.as_bytes())?;
        }
        let mut config = BlobServerConfig::new(dir.join(BLOBS));
        config.quota_bytes = blob_quota_bytes;
        // Blobs must stop short of the room that journals need.
        config.floor_bytes = settings.min_free_bytes.saturating_add(settings.min_free_bytes / 8);
        let blobs = BlobServer::open(config, mirror.identity().clone())?;
        mirror.set_blobs((*blobs).clone());
        shared.report(&mut mirror, Now::system());
        Ok(Self { mirror, dir, origin, twins: None, handle: Handle { shared, blobs }, lock })
    }

    pub fn identity(&self) -> Arc<Identity> {
        self.mirror.identity().clone()
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Without one, anybody who can reach the mirror may take room on it.
    pub fn set_gate(&mut self, gate: Gate) {
        self.handle.blobs.set_gate(gate.clone());
        self.mirror.set_gate(gate);
    }

    /// [Serves](Self::serve) through the relay, as a lab's own mirror does.
    pub async fn dial(mut self, link: &LinkConfig) -> Result<(), Error> {
        tracing::info!(address = %self.identity().address(), "the mirror is open");
        self.twins = Some(Twins::new(&self.identity(), Rng::system()));
        let dial = |lane| Link::connect(link.clone(), self.identity(), Some(lane), lane);
        let (control, bulk) = (dial(Lane::Control), dial(Lane::Bulk));
        self.serve(control, bulk).await
    }

    /// Answers on the links until the future is dropped. Both must serve this identity.
    ///
    /// After [`Error::Damaged`] the store has been set aside: open a new host in the same folder.
    pub async fn serve(self, control: Link, bulk: Link) -> Result<(), Error> {
        let Self { mirror, dir, origin, twins, handle, lock } = self;
        let renewing = keep_renewed(origin, handle.clone());
        let (folder, listening) = (dir.clone(), control::listen(dir.clone(), handle.clone()));
        let _stop = StopOnDrop(handle.shared.clone());
        let blobs = handle.blobs.clone();
        let (done, result) = oneshot::channel();
        // A thread of its own, since hashing and writing would hold up the relay's routing.
        thread::Builder::new().name("mirror".into()).spawn(move || {
            let mut result = drive(mirror, twins, &control, &handle);
            if let Err(Error::Damaged(why)) = &result {
                result = set_aside(&dir, why).and(result);
            }
            let result = result.map_err(|error| halt_after_failed_sync(&dir, error));
            drop(lock);
            let _ = done.send(result);
        })?;
        tokio::select! {
            result = result => result.map_err(|_| io::Error::other("the mirror's thread panicked"))?,
            error = blobs.run(bulk) => Err(halt_after_failed_sync(&folder, error.into())),
            never = renewing => match never {},
            never = listening => match never {},
        }
    }
}

impl Handle {
    pub fn stats(&self) -> Stats {
        self.shared.exchange().stats
    }

    pub fn occupancy(&self) -> Occupancy {
        self.shared.exchange().occupancy
    }

    /// See [`Mirror::awaited_holder`].
    pub fn awaited_holder(&self) -> Option<String> {
        self.shared.exchange().awaited_holder.clone()
    }

    /// Blank if the mirror has made none just now, as when its disk hangs.
    pub fn census(&self) -> census::Report {
        let (report, taken_at) = &self.shared.exchange().census;
        let is_fresh = Now::system().tick < *taken_at + 3 * REPORT_INTERVAL;
        if is_fresh { report.clone() } else { census::Report::default() }
    }

    /// Returns whether every other mirror has answered a poll that was sent after this call.
    /// [`Self::census`] then rests on those answers.
    pub async fn recount(&self) -> bool {
        let since = Now::system().tick;
        self.shared.exchange().recounts.insert(since);
        self.shared.wake_by_ref();
        while self.shared.exchange().census.0.counted_at < since {
            if Now::system().tick >= since + RECOUNT_PATIENCE {
                return false;
            }
            tokio::time::sleep(RECOUNT_PAUSE).await;
        }
        true
    }

    /// Ends the mirror's service in good order. See [`Mirror::begin_stop`].
    pub async fn stop(&self) {
        let stopping = async {
            self.shared.command(|mirror, now| mirror.begin_stop(now)).await?;
            while self.shared.command(|mirror, _| Ok(mirror.is_stopping())).await? {
                tokio::time::sleep(RECOUNT_PAUSE).await;
            }
            io::Result::Ok(())
        };
        // Its thread may have ended, or hang on the disk.
        let _ = tokio::time::timeout(2 * STOP_PATIENCE, stopping).await;
    }

    /// See [`Mirror::set_standing`].
    pub fn set_standing(&self, standing: Standing) {
        self.shared.exchange().standing = standing;
    }

    /// See [`Mirror::set_institutes`].
    pub fn set_institutes(&self, institutes: BTreeMap<Address, String>) {
        self.shared.exchange().institutes = Some(institutes);
    }

    /// The bytes of journal and blobs kept for each worker.
    pub fn usage(&self) -> Vec<(Address, u64)> {
        let mut usage: BTreeMap<_, _> = self.shared.exchange().usage.iter().copied().collect();
        for (worker, bytes) in self.blobs.usage() {
            *usage.entry(worker).or_default() += bytes;
        }
        usage.into_iter().collect()
    }

    /// The keys in [`Self::usage`] that are no workers.
    pub fn register_keys(&self) -> Vec<Address> {
        self.shared.exchange().register_keys.clone()
    }

    /// Treats these workers, and no others, as having reached their quota.
    pub fn set_over_quota(&self, workers: HashSet<Address>) {
        self.blobs.set_over_quota(workers.clone());
        self.shared.exchange().over_quota = Some(workers);
    }
}

impl Shared {
    /// Has the mirror's thread carry it out.
    async fn command<T: Send + 'static>(
        self: &Arc<Self>,
        act: impl FnOnce(&mut Mirror<RealDisk>, Now) -> Result<T, Error> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, answer) = oneshot::channel();
        self.exchange().command =
            Some(Box::new(|mirror, now| act(mirror, now).map(|it| drop(sender.send(it)))));
        self.wake_by_ref();
        answer.await.map_err(io::Error::other)
    }

    fn report(&self, mirror: &mut Mirror<RealDisk>, now: Now) {
        let (occupancy, census) = (mirror.occupancy(now), mirror.census(now));
        let mut exchange = self.exchange();
        (exchange.occupancy, exchange.census) = (occupancy, (census, now.tick));
        if let Some(institutes) = exchange.institutes.take() {
            mirror.set_institutes(institutes);
        }
        (exchange.stats, exchange.usage) = (mirror.stats(), mirror.usage().collect());
        exchange.awaited_holder = mirror.awaited_holder().map(String::from);
        exchange.register_keys = mirror.register_keys().collect();
        if let Some(workers) = exchange.over_quota.take() {
            mirror.set_over_quota(workers);
        }
    }

    /// Returns whether a count that somebody waits for has just been made.
    fn recount(&self, mirror: &mut Mirror<RealDisk>, now: Now) -> bool {
        let recounts = &mut self.exchange().recounts;
        recounts.retain(|&since| now.tick < since + RECOUNT_PATIENCE);
        recounts.extract_if(.., |&since| mirror.recount(since)).count() > 0
    }

    fn exchange(&self) -> MutexGuard<'_, Exchange> {
        self.exchange.lock().expect("no holder panics")
    }
}

impl Wake for Shared {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.thread.get().into_iter().for_each(Thread::unpark);
    }
}

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.stop.store(true, Ordering::SeqCst);
        self.0.wake_by_ref();
    }
}

/// Off the mirror's thread, so that no reply waits for these syncs.
async fn keep_renewed(mut origin: Origin, handle: Handle) -> Infallible {
    let mut renewed_at_bytes = Some(0);
    loop {
        tokio::time::sleep(RENEW_INTERVAL).await;
        if let Some(doubt) = handle.shared.exchange().doubt.take() {
            (origin.restore, renewed_at_bytes) = (Some(doubt), None);
        }
        let (written_bytes, origin) = (Some(handle.stats().written_bytes), origin.clone());
        if written_bytes != renewed_at_bytes {
            match on_thread(move || origin.renew()).await {
                Ok(()) => renewed_at_bytes = written_bytes,
                Err(error) => tracing::debug!(%error, "could not renew the store's origin"),
            }
        }
    }
}

fn drive(
    mut mirror: Mirror<RealDisk>,
    mut twins: Option<Twins>,
    link: &Link,
    handle: &Handle,
) -> Result<(), Error> {
    let Handle { shared, blobs } = handle;
    shared.thread.get_or_init(thread::current);
    let waker = Waker::from(shared.clone());
    blobs.set_checker(waker.clone());
    let mut context = Context::from_waker(&waker);
    let mut report_at = Duration::ZERO;
    let mut clients = Siding::new(is_for_a_client);
    while !shared.stop.load(Ordering::SeqCst) {
        let now = Now::system();
        if now.tick >= report_at {
            shared.report(&mut mirror, now);
            report_at = now.tick + REPORT_INTERVAL;
        }
        mirror.set_standing(shared.exchange().standing);
        let command = shared.exchange().command.take();
        command.map_or(Ok(()), |command| command(&mut mirror, now))?;
        mirror.handle_synced(now)?;
        send(&mut mirror, link);
        let mut taken = 0;
        while taken < MAX_BATCH
            && !mirror.is_busy()
            && let Some(event) = clients.read_past(|| link.poll_recv(&mut context))
        {
            if let (Some(twins), LinkEvent::Delivery(delivery)) = (&mut twins, &event)
                && let Some((reply, is_news)) = twins.handle(delivery)
            {
                if is_news {
                    shared.exchange().doubt = Some(mirror.doubt_for_twin());
                }
                reply.into_iter().for_each(|reply| _ = link.send(LinkCommand::Send(reply)));
            } else {
                mirror.handle_link(&event, now)?;
            }
            taken += 1;
        }
        let turn_ends = Now::system().tick + CLIENTS_TURN;
        while !mirror.is_busy()
            && let Some(delivery) = clients.pop()
        {
            mirror.handle_link(&LinkEvent::Delivery(delivery), now)?;
            if Now::system().tick > turn_ends {
                break;
            }
        }
        // Reports wake this thread as often as that is due.
        if let Some(call) = twins.as_mut().and_then(|twins| twins.poll_call(now.tick)) {
            link.send(LinkCommand::Send(call));
        }
        while let Some(download) = blobs.poll_question(now.tick) {
            mirror.handle_download(download, now)?;
        }
        if shared.recount(&mut mirror, now) {
            report_at = now.tick;
        }
        mirror.flush(now)?;
        mirror.handle_timeout(now)?;
        if let Some(doubt) = mirror.take_new_doubt() {
            shared.exchange().doubt = Some(doubt);
        }
        while let Some(verdict) = mirror.poll_download() {
            blobs.handle_verdict(verdict, now.tick);
            blobs.wake();
        }
        send(&mut mirror, link);
        if taken < MAX_BATCH && (mirror.is_busy() || !clients.has_more()) {
            let wake_at = mirror.poll_timeout().map_or(report_at, |at| at.min(report_at));
            thread::park_timeout(wake_at.saturating_sub(Now::system().tick));
        }
    }
    Ok(())
}

/// No commit waits for these. A reader's check is a question to each other member.
fn is_for_a_client(head: &Envelope) -> bool {
    match head {
        Envelope::Policy(message) => matches!(**message, Message::Question(_)),
        _ => matches!(head, Envelope::Mailbox(_) | Envelope::Leave | Envelope::FleetQuery(_)),
    }
}

/// A reply that finds the link's queue full is lost, and its worker calls again.
fn send(mirror: &mut Mirror<RealDisk>, link: &Link) {
    while let Some(command) = mirror.poll_command() {
        link.send(command);
    }
}

/// A new member must not report what its predecessor left on a disk that has failed it. Nobody has
/// read those blobs since, and workers would count them as good copies.
fn set_stray_blobs_aside(dir: &Path) -> io::Result<()> {
    let blobs = dir.join(BLOBS);
    if dir.join(STORE).try_exists()? || !blobs.try_exists()? {
        return Ok(());
    }
    // Inside that folder, which may be a volume of its own.
    let aside = blobs.join(format!("damaged-{}", Now::system().wall_ms));
    for entry in fs::read_dir(&blobs)?.collect::<io::Result<Vec<_>>>()? {
        if entry.file_name().to_str().is_some_and(|name| name.parse::<Address>().is_ok()) {
            create_private_dir(&aside)?;
            fs::rename(entry.path(), aside.join(entry.file_name()))?;
        }
    }
    if aside.exists() {
        tracing::warn!(
            "the last store's large results are in {}. Delete it once the workers have refilled \
             this mirror, or sooner if they need the room",
            aside.display()
        );
    }
    sync_dir(&blobs)
}

/// The key goes with the data, so the old identity never answers again.
fn set_aside(dir: &Path, why: &str) -> Result<(), Error> {
    let aside = dir.join(format!("damaged-{}", Now::system().wall_ms));
    fs::rename(dir.join(STORE), &aside)?;
    sync_dir(dir)?;
    tracing::error!(
        "the mirror's store is damaged: {why}. It starts again as a new member, which its workers \
         will fill. The old files are in {} and can be deleted",
        aside.display()
    );
    Ok(())
}
