//! A running node: the router behind a lock, and a task for each connection.

mod config;
mod control;
mod greet;
mod http;
mod hub;
mod maintenance;
mod metrics;
mod mirror;
mod pump;
mod room;
mod upgrade;
mod usage;

pub use config::Config;
pub use control::ask_for_verdict;
pub use metrics::render_mirror;
pub use room::raise_file_limit;

use crate::{
    Error,
    disks::{Obstacle, Verdict},
    handshake::ClusterKey,
    message::Member,
    quota::Quotas,
    router::{Counters, Dial, Gauges, Reach, Router, TICK},
    store::Store,
};
use config::Credentials;
use hub::Hub;
use prometheus_client::metrics::counter::Counter;
use room::Room;
use sealrun_link::LinkConfig;
use sealrun_protocol::{Now, Rng};
use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::mpsc,
    task::JoinSet,
    time::MissedTickBehavior,
};
use usage::SavedUsage;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
/// How long a stopping node waits for its parties to move to others.
const HANDOVER: Duration = Duration::from_secs(2);

/// Dropping it cuts every connection at once, as a crash would.
pub struct Node {
    shared: Arc<Shared>,
    address: SocketAddr,
    tasks: JoinSet<Error>,
    maintenance: maintenance::Maintenance,
}

struct Shared {
    hub: Hub,
    room: Room,
    me: Member,
    config: Config,
    store: Store,
    key: Option<ClusterKey>,
    /// The whole cluster is on loopback.
    local: bool,
    /// How to dial other nodes.
    dialling: LinkConfig,
    credentials: Mutex<Credentials>,
    mirror: Mutex<Option<sealrun_mirror::Handle>>,
    /// Locked before `hub`.
    quotas: Mutex<Quotas>,
    usage: SavedUsage,
    save_failures: Counter,
    /// A third node has found another running under this one's URL.
    is_twin: AtomicBool,
}

impl Node {
    /// Returns once the node is listening. Its mirror may still be reading its store.
    pub async fn start(config: Config) -> Result<Self, Error> {
        let unusable = |error| Error::Listen(config.listen.clone(), error);
        let socket = bind(&config.listen).await.map_err(unusable)?;
        let address = socket.local_addr()?;
        let settings = config.settings(address)?;
        let (key, credentials) = (config.cluster_key()?, config.credentials()?);
        let store = Store::create(&config.dir)?;
        let folder = store.lock()?;
        sealrun_mirror::refuse_after_failed_sync(&store.mirror_dir())?;
        store.refuse_twin()?;

        let mut router = Router::new(settings, store.membership(), Rng::system(), Now::system());
        // Routing matters more than the figures, and a scraper copes with a counter that restarts.
        let lost = |error: &Error| tracing::error!(%error, "counting usage from zero");
        let usage = store.usage().inspect_err(lost).unwrap_or_default();
        router.restore(store.keys(), usage.clone());
        router.handle_rules(store.policy()?.entries(), Now::system());
        router.set_draining(store.is_draining());
        router.set_space(store.space()?);
        if key.is_none() && !config.peers.is_empty() && !router.is_open() {
            return Err(Error::SecretNeeded);
        }
        if !router.is_open() && router.policy().institutes().next().is_none() {
            tracing::warn!("nobody is admitted until `sealrun relay token create` has been run");
        }
        let me = router.member().clone();
        let listener = socket.listen(BACKLOG).map_err(unusable)?;
        tracing::info!(url = me.url, %address, open = router.is_open(), "the relay is listening");

        let (dials, to_dial) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared {
            hub: Hub::new(router, dials),
            room: Room::take(),
            me,
            key,
            local: config.is_local(address),
            dialling: LinkConfig { ca: config.ca.clone(), ..LinkConfig::default() },
            config,
            store: store.clone(),
            credentials: credentials.into(),
            mirror: Mutex::default(),
            quotas: Quotas::new(store.accounts()).into(),
            usage: SavedUsage::new(usage),
            save_failures: Counter::default(),
            is_twin: false.into(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(mirror::host(shared.clone(), store.mirror_dir()));
        tasks.spawn(control::listen(shared.clone()));
        tasks.spawn(accept(shared.clone(), listener));
        tasks.spawn(tick_and_dial(shared.clone(), store.clone(), to_dial));
        let maintenance = maintenance::Maintenance::start(shared.clone(), store, folder)?;
        Ok(Self { shared, address, tasks, maintenance })
    }

    /// Its name in the cluster.
    pub fn url(&self) -> &str {
        &self.shared.me.url
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn is_ready(&self) -> bool {
        self.shared.is_ready()
    }

    pub fn stats(&self) -> (Counters, Gauges) {
        self.shared.hub.with(|router, now| (router.counters().clone(), router.gauges(now)))
    }

    /// Reads the certificate and the secrets for `/metrics` again.
    pub fn reload(&self) -> Result<(), Error> {
        *lock(&self.shared.credentials) = self.shared.config.credentials()?;
        Ok(())
    }

    /// Resolves if the node cannot go on.
    pub async fn failed(&mut self) -> Error {
        match self.tasks.join_next().await {
            Some(Ok(error)) => error,
            Some(Err(panic)) => Error::Io(panic.into()),
            None => std::future::pending().await,
        }
    }

    /// Lets the parties move to other nodes, if there are any, and then stops.
    pub async fn stop(mut self) {
        tracing::info!("stopping");
        self.shared.hub.with(|router, _| router.begin_stop());
        let _ = tokio::time::timeout(HANDOVER, async {
            while matches!(self.stats().1, Gauges { parties: 1.., peers_up: 1.., .. }) {
                tokio::time::sleep(TICK / 4).await;
            }
        })
        .await;
        let mirror = lock(&self.shared.mirror).clone();
        if let Some(mirror) = mirror {
            mirror.stop().await;
        }
        self.tasks.shutdown().await;
        self.maintenance.finish().await;
    }
}

impl Shared {
    /// A host takes this as leave to restart the next node, so the mirror must be serving too.
    fn is_ready(&self) -> bool {
        // In this order, since the router is ready only once the mirror is there to be asked.
        self.hub.with(|router, now| router.is_ready(now)) && self.awaited_holder().is_none()
    }

    fn awaited_holder(&self) -> Option<String> {
        lock(&self.mirror).clone()?.awaited_holder()
    }

    /// A node that loses power closes no connection, so an all-clear needs every node's word since
    /// the question.
    async fn fresh_verdict(&self) -> Verdict {
        let (verdict, mirror) = (self.verdict(), lock(&self.mirror).clone());
        let Some(mirror) = mirror.filter(|_| verdict.is_clear()) else { return verdict };
        if mirror.recount().await {
            return self.verdict();
        }
        Verdict { obstacle: Some(Obstacle::Uncounted(vec![self.me.url.clone()])), ..verdict }
    }

    fn verdict(&self) -> Verdict {
        let mirror = lock(&self.mirror).clone();
        let census = mirror.map(|mirror| mirror.census()).unwrap_or_default();
        // Or an all-clear from just before `relay drain` would pass for the end of that drain.
        let is_draining = self.store.is_draining();
        let mut verdict = self.hub.with(|router, now| Verdict::new(router, census, now));
        verdict.obstacle = self.awaited_holder().map(Obstacle::MarkHolder).or(verdict.obstacle);
        match verdict.is_draining == is_draining {
            true => verdict,
            false => Obstacle::Uncounted(vec![self.me.url.clone()]).into(),
        }
    }

    /// The URL of a running node of which this one is a copy.
    fn twin(&self) -> Option<String> {
        let namesake = self.is_twin.load(Ordering::Relaxed).then(|| self.me.url.clone());
        namesake.or_else(|| self.hub.with(|router, _| router.twin().map(String::from)))
    }

    /// Other nodes are let in without a secret only where anybody is let in anyway.
    fn cluster_key(&self) -> Option<ClusterKey> {
        let needs_none = || self.local && self.hub.with(|router, _| router.is_open());
        self.key.clone().or_else(|| needs_none().then(|| ClusterKey::new(&[])))
    }
}

/// Binds without listening, so that no connection is taken before the settings are checked.
async fn bind(listen: &str) -> io::Result<TcpSocket> {
    let addresses = tokio::net::lookup_host(listen).await?;
    let address =
        addresses.min_by_key(SocketAddr::is_ipv6).ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

async fn accept(shared: Arc<Shared>, listener: TcpListener) -> Error {
    let mut connections = JoinSet::new();
    loop {
        let has_room = connections.len() < shared.room.connections;
        tokio::select! {
            accepted = listener.accept(), if has_room => match accepted {
                Ok((tcp, from)) => drop(connections.spawn(http::serve(shared.clone(), tcp, from))),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept: is the limit on open files too low?");
                    tokio::time::sleep(5 * TICK).await;
                }
            },
            Some(ended) = connections.join_next() => if let Err(panic) = ended {
                return Error::Io(panic.into());
            },
        }
    }
}

async fn tick_and_dial(
    shared: Arc<Shared>,
    store: Store,
    mut to_dial: mpsc::UnboundedReceiver<Dial>,
) -> Error {
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            _ = ticks.tick() => match shared.twin() {
                Some(url) => return store.note_twin(&url),
                None => tick(&shared),
            },
            Some(dial) = to_dial.recv() => drop(links.spawn(greet::join(shared.clone(), dial))),
            Some(ended) = links.join_next() => if let Err(panic) = ended {
                return Error::Io(panic.into());
            },
        }
    }
}

fn tick(shared: &Shared) {
    let ((before, was_slow), (after, is_slow)) = shared.hub.with(|router, now| {
        let before = (router.reach(), router.is_slow());
        router.handle_tick(now);
        (before, (router.reach(), router.is_slow()))
    });
    if is_slow && !was_slow {
        tracing::warn!(
            "far slower than the other nodes, so asking parties to move: check the network"
        );
    }
    match after {
        _ if after == before => {}
        Reach::Best => tracing::info!("no longer cut off; parties may stay"),
        Reach::Outreached => tracing::warn!(
            "cut off from a node that others reach, so asking parties to move: check the network"
        ),
        Reach::Minority => {
            tracing::warn!("most nodes are down or cut off, so asking parties to move if they can");
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
