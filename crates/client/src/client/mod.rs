//! The shell around the core: it owns the link, the outbox and the clock.

mod backups;
mod boot;
mod bulk;
mod cancels;
mod deadline;
mod driver;
mod events;
mod fleet;
mod head_start;
mod heirs;
mod history;
mod input_folders;
mod inquiry;
mod jobs;
mod keys;
mod logs;
mod moves;
mod read_ahead;
mod refill;
mod replacement;
mod results;
mod retention;
mod retries;
mod rows;
mod sharing;
mod sources;
mod spool;
mod state;
pub mod store;
mod submit;
mod suspension;
#[cfg(test)]
mod tests;
mod turns;
mod updates;
mod watch;
mod work;
mod workers;

pub use backups::{NoKeys, seal_recovery, unseal_recovery};
pub use events::Events;
pub use head_start::HeadStart;
pub use refill::Refill;
pub use replacement::Replace;
pub use sources::FileUrl;
pub use submit::{Rehearsal, Spec};
pub use updates::Updates;
pub use work::{PastRow, Work};
pub use workers::Worker;

use crate::{
    Error, Home, Observer, Result,
    core::Core,
    folders::SyncedNames,
    outbox::{Contention, Outbox},
    transfers::{Transfers, spool::Spool},
};
use deadline::{Decision, unless_locked_out};
use sealrun_link::LinkSender;
use sealrun_protocol::{Address, Rng};
use sealrun_storage::{folder::RealFolder, on_thread};
use std::{
    path::Path,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
    time::{Duration, Instant},
};
use store::{State, Store, Transaction};
use tokio::{runtime::Handle, sync::Notify};

/// A user's handle on their workers and jobs. Clones share everything.
///
/// It has no thread of its own, holds two files, and dials the relay when it first needs to.
#[derive(Clone)]
pub struct Client(Arc<Shared>, /** See [`Client::within`]. */ Option<Instant>);

#[derive(Clone)]
pub struct Options {
    /// How long to wait for an answer that a call cannot do without.
    pub patience: Duration,
    /// For a client that does one thing in several calls: how long a card that it has fetched serves
    /// further submissions. By default each one fetches its own, if the worker can be reached.
    pub card_max_age: Duration,
    /// As for [`Client::within`], from the opening on.
    pub time_limit: Option<Duration>,
    pub observer: Option<Arc<dyn Observer>>,
    /// For a caller whose user may not get what a call returns: it calls [`Client::given`] itself.
    pub says_given: bool,
}

/// `store` is locked before `state`.
struct Shared {
    home: Home,
    options: Options,
    runtime: Handle,
    store: Arc<tokio::sync::Mutex<Store>>,
    line: turns::Line,
    contention: Arc<Contention>,
    state: Mutex<State>,
    link: OnceLock<LinkSender>,
    /// Notified when the relay says anything about itself or a worker, and when a report is heard.
    link_news: Notify,
    transfers: Transfers,
    spool: Arc<Spool>,
    synced_names: Arc<SyncedNames>,
    input_folders: input_folders::InputFolders,
    roster_reads: inquiry::RosterReads,
}

impl Client {
    pub async fn open(dir: &Path) -> Result<Self> {
        Self::open_with(Home::open(dir)?, Options::default()).await
    }

    pub async fn open_with(home: Home, options: Options) -> Result<Self> {
        let client = Self::unread(home, options).await?;
        match client.1 {
            // If a locked home is to end the call, let that be before anything has been done.
            Some(_) => client.transact(|_| Ok(())).await?,
            None => client.look(|_| Ok(())).await?,
        }
        Ok(client)
    }

    /// Like [`Client::open_with`], but logs in to the relay while it reads the outbox.
    pub async fn open_and_dial(home: Home, options: Options) -> Result<Self> {
        let client = Self::unread(home, options).await?;
        client.link();
        client.transact(|_| Ok(())).await?;
        client.send();
        Ok(client)
    }

    async fn unread(mut home: Home, options: Options) -> Result<Self> {
        let deadline = options.time_limit.and_then(|limit| Instant::now().checked_add(limit));
        home.deadline = deadline;
        let (dir, contention) = (home.outbox_dir(), Arc::<Contention>::default());
        let outbox = on_thread({
            let contention = contention.clone();
            move || Outbox::open(&dir, contention)
        });
        let outbox = unless_locked_out((&home, &contention, deadline), Decision::default(), outbox);
        let store = Store::new(outbox.await?, store::ROLL_BYTES);
        let mut core = Core::new(home.identity(), options.observer.clone(), Rng::system());
        core.set_boot_clock(boot::read);
        core.set_former_keys(home.former_keys());
        let client = Self(
            Arc::new(Shared {
                transfers: Transfers::new(home.identity(), home.relays().clone()),
                spool: Spool::new(RealFolder::at(home.spool_dir())),
                home,
                options,
                runtime: Handle::current(),
                store: Arc::new(store.into()),
                line: Default::default(),
                contention,
                state: Mutex::new(State::new(core)),
                link: OnceLock::new(),
                link_news: Notify::new(),
                synced_names: Arc::default(),
                input_folders: Default::default(),
                roster_reads: Default::default(),
            }),
            deadline,
        );
        client.0.transfers.locate_with(client.locator());
        Ok(client)
    }

    pub fn home(&self) -> &Home {
        &self.0.home
    }

    pub fn address(&self) -> Address {
        self.0.home.address()
    }

    /// Tells workers what was collected, saves what is unsaved and tidies the outbox, so that the
    /// next start is quick. All of that can be done later, so it is skipped if the outbox stays locked.
    /// [`Error::Unsaved`] then says that the home knows less of some job than the caller was told.
    pub async fn close(&self) -> Result<()> {
        let client = self.within(Some(self.0.options.patience));
        let closed = async {
            client.finish_reports().await;
            let tidy = |transaction: &mut Transaction| {
                transaction.prepare_next_start();
                Ok(())
            };
            let has_acted = client.state().core.has_acted();
            if has_acted { client.transact(tidy).await } else { client.look(tidy).await }?;
            client.tidy_spool().await?;
            client.finish_deletions().await;
            Ok(())
        };
        match closed.await {
            Err(Error::Locked(home)) => {
                let state = self.state();
                let has_news = state.unsaved.iter().any(|record| record.job().is_some());
                if has_news || !state.seen.is_empty() { Err(Error::Unsaved(home)) } else { Ok(()) }
            }
            closed => closed,
        }
    }

    /// Fails if the outbox is known to lack a file, as a submission then would.
    pub async fn check_complete(&self) -> Result<()> {
        self.look(|transaction| transaction.check_complete()).await
    }

    /// Dials now, however long the link meant to wait.
    pub fn reconnect(&self) {
        self.link().retry_now();
    }

    /// Opens the connection for large results and inputs now, so that it is ready when they are.
    pub fn expect_transfer(&self) {
        let _inside = self.0.runtime.enter();
        self.0.transfers.dial();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state()
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let began = Instant::now();
        while !self.save_news() && began.elapsed() < crate::home::LEAST_LOCK_WAIT {
            std::thread::sleep(driver::SAVE_RETRY);
        }
        self.state().wake();
    }
}

impl Default for Options {
    fn default() -> Self {
        let (patience, card_max_age) = (Duration::from_secs(10), Duration::ZERO);
        Self { patience, card_max_age, time_limit: None, observer: None, says_given: false }
    }
}
