//! Keeps the router and the node's folder in step, on a thread that may wait for the disk.
//!
//! A failure here, such as a full disk, is logged and tried again. Routing goes on.

use super::{Shared, lock};
use crate::{Error, policy::Policy, router::TICK, store::Store};
use sealrun_mirror::Standing;
use sealrun_protocol::PublicKeys;
use sealrun_storage::DirLock;
use sealrun_storage::on_thread;
use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

/// The mirror's figures are no fresher than this.
const ROUNDS_PER_AUDIT: u64 = 10;
/// A crash loses the traffic since the last save.
const ROUNDS_PER_USAGE_SAVE: u64 = 50;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);

/// The thread does a last round and ends when this is dropped.
pub struct Maintenance {
    stop: mpsc::Sender<()>,
    thread: thread::JoinHandle<()>,
}

struct Persister {
    shared: Arc<Shared>,
    store: Store,
    policy: Policy,
    policy_mark: Option<(u64, i64, i64)>,
    membership_version: Option<u64>,
    unsaved_keys: BTreeMap<usize, PublicKeys>,
    accounts_version: u64,
    standing: Standing,
}

impl Maintenance {
    /// `folder` is the lock, which is held until the last write.
    pub fn start(shared: Arc<Shared>, store: Store, folder: DirLock) -> io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let persister = Persister {
            accounts_version: 0,
            standing: Standing::Unknown,
            shared,
            store,
            policy: Policy::default(),
            policy_mark: None,
            membership_version: None,
            unsaved_keys: BTreeMap::new(),
        };
        let thread = thread::Builder::new().name("maintenance".into()).spawn(move || {
            persister.run(&stopped);
            drop(folder);
        })?;
        Ok(Self { stop, thread })
    }

    pub async fn finish(self) {
        drop(self.stop);
        let _ = on_thread(|| self.thread.join()).await;
    }
}

impl Persister {
    fn run(mut self, stopped: &mpsc::Receiver<()>) {
        let (mut complained_at, mut last) = (None::<Instant>, false);
        for round in 0.. {
            let draining = self.store.is_draining();
            self.shared.hub.with(|router, _| router.set_draining(draining));
            self.pass_on_standing();
            let results = [
                self.store.set_no_secret(self.shared.key.is_none()),
                if round % ROUNDS_PER_AUDIT == 0 { self.measure_disk() } else { Ok(()) },
                self.sync_policy(),
                self.save_membership(),
                self.save_rule_copies(),
                self.save_keys(),
                if round % ROUNDS_PER_AUDIT == 0 || last { self.audit_storage() } else { Ok(()) },
                self.save_usage(round % ROUNDS_PER_USAGE_SAVE == 0 || last),
            ];
            let failures = results.iter().filter(|result| result.is_err()).count();
            self.shared.save_failures.inc_by(failures as u64);
            if let Some(error) = results.into_iter().find_map(Result::err)
                && complained_at.is_none_or(|at| at.elapsed() >= COMPLAINT_INTERVAL)
            {
                tracing::warn!(%error, "cannot keep the node's folder up to date");
                complained_at = Some(Instant::now());
            }
            if last {
                return;
            }
            last = stopped.recv_timeout(TICK) == Err(mpsc::RecvTimeoutError::Disconnected);
        }
    }

    fn pass_on_standing(&mut self) {
        let standing = self.shared.hub.with(|router, _| router.standing());
        lock(&self.shared.mirror).iter().for_each(|mirror| mirror.set_standing(standing));
        if std::mem::replace(&mut self.standing, standing) != standing
            && standing == Standing::Forgotten
        {
            tracing::warn!(
                "this node was forgotten, so it serves a worker's outcomes only once that worker \
                 has written to it again. Replace its disk once `relay status` allows that"
            );
        }
    }

    fn measure_disk(&self) -> Result<(), Error> {
        let space = self.store.space()?;
        self.shared.hub.with(|router, _| router.set_space(space));
        Ok(())
    }

    fn sync_policy(&mut self) -> Result<(), Error> {
        let (hub, mark) = (&self.shared.hub, self.store.policy_mark());
        if mark == self.policy_mark && hub.with(|router, _| *router.policy() == self.policy) {
            return Ok(());
        }
        self.policy = self.store.change_policy(|saved| {
            hub.with(|router, now| {
                router.handle_rules(saved.entries(), now);
                saved.clone_from(router.policy());
            });
            Ok(())
        })?;
        self.policy_mark = mark;
        let digest = self.policy.digest();
        hub.with(|router, _| router.handle_rules_saved(digest));
        Ok(())
    }

    fn save_rule_copies(&self) -> Result<(), Error> {
        let copies = self.shared.hub.with(|router, now| router.rule_copies(now));
        if self.store.rule_copies() != copies {
            self.store.save_rule_copies(&copies)?;
        }
        Ok(())
    }

    fn save_membership(&mut self) -> Result<(), Error> {
        let changed = self.shared.hub.with(|router, _| {
            let version = Some(router.membership_version());
            (version != self.membership_version).then(|| (version, router.membership()))
        });
        let Some((version, membership)) = changed else { return Ok(()) };
        self.store.save_membership(&membership)?;
        self.membership_version = version;
        Ok(())
    }

    fn save_keys(&mut self) -> Result<(), Error> {
        self.unsaved_keys.extend(self.shared.hub.with(|router, _| router.take_unsaved_keys()));
        if !self.unsaved_keys.is_empty() {
            self.store.save_keys(&self.unsaved_keys)?;
            self.unsaved_keys.clear();
        }
        Ok(())
    }

    fn save_usage(&self, is_due: bool) -> Result<(), Error> {
        let Shared { hub, usage, .. } = &*self.shared;
        if is_due || usage.is_wanted() {
            usage.save(&self.store, |saved| hub.with(|router, _| router.merge_usage(saved)))?;
        }
        Ok(())
    }

    fn audit_storage(&mut self) -> Result<(), Error> {
        let mirror = lock(&self.shared.mirror).clone();
        let Some(mirror) = mirror.filter(|_| self.policy.institutes().next().is_some()) else {
            return Ok(());
        };
        let (Shared { hub, quotas, .. }, usage) = (&*self.shared, mirror.usage());
        for key in mirror.register_keys() {
            lock(quotas).note_register(key);
        }
        // In parts, so that routing never waits long for the lock.
        for part in usage.chunks(256) {
            let mut quotas = lock(quotas);
            hub.with(|router, _| part.iter().for_each(|it| quotas.note_login(it.0, router)));
        }
        let is_open = hub.with(|router, _| router.is_open());
        let over_quota = lock(quotas).audit(&usage, &self.policy, is_open);
        mirror.set_over_quota(over_quota);
        let changed = lock(quotas).accounts_if_not(self.accounts_version);
        let Some((version, accounts)) = changed else { return Ok(()) };
        mirror.set_institutes(accounts.clone());
        self.store.save_accounts(&accounts)?;
        self.accounts_version = version;
        Ok(())
    }
}
