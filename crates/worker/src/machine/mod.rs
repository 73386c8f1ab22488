//! The worker's decisions, with no I/O but through [`Disk`].
//!
//! Feed it with `handle_*`. After any number of those, call [`Worker::advance`], which starts jobs
//! and commits what they caused as one group. Then drain [`Worker::poll_effect`],
//! [`Worker::poll_command`] and [`Worker::poll_reply`], and sleep until [`Worker::poll_timeout`].
//! Any error stops the worker.
//!
//! Each of these types keeps one part of the state to itself:
//!
//! | Type | What it holds |
//! |---|---|
//! | `State` | what the journal's records add up to |
//! | `Commits` | the records on their way into the journal, and what waits for them |
//! | `Scheduler` | the stage of each unfinished job, the queue and the slots |
//! | `Executor` | whether jobs run here or on a pool's members, and what is known of those |
//! | `Sessions` | clients' sessions, who watches which job, and what waits to be sent |
//! | `Space`, `Uploads` | the room that is promised, and input files that are on their way |
//!
//! The other files join them. A request passes through `calls`, `admission`, `starting`, `ending`,
//! `packing` and `replies`, in that order, and waits in `recording` before each step that the world
//! can see. The `Gate` says why a job may not take its next step.

mod admin;
mod admission;
mod adoption;
mod calls;
mod cancels;
mod children;
mod claims;
mod commits;
mod compaction;
mod effect;
mod ending;
mod far_cancels;
mod fleet;
mod gate;
mod grants;
mod history;
mod hosts;
mod key_list;
mod left;
mod lending;
mod lookup;
mod mailbox;
mod metrics;
mod outflows;
mod packing;
mod pauses;
mod policy;
mod pool;
mod readers;
mod recording;
mod recovery;
mod replies;
mod report;
mod rows;
mod scheduler;
mod sessions;
mod settings;
mod sources;
mod space;
mod spill;
mod starting;
mod stopping;
mod suspension;
mod time;
mod uploading;
mod waiting;

pub use admin::{Answer, Command};
pub(crate) use commits::moving_average;
pub use effect::Effect;
pub use packing::{DiskOp, Disposable, OutputDisk, Sealed, Stored, Tried};
pub use pauses::PauseStatus;
pub use report::{Activity, Status};
pub use scheduler::{StartPermit, Unspent};
pub use settings::SaveSettings;
pub use space::{Promise, Room};
pub use stopping::{STOP_PATIENCE, Unproved};

use crate::{Config, state::State, state::clock::READING_INTERVAL_MS};
use sealrun_journal::{Journal, Phase, Settings};
use sealrun_protocol::{
    Address, Envelope, GrantId, Identity, JobId, Now, PublicKeys, Rng,
    codec::DecodeError,
    route::{LinkCommand, LinkEvent},
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

/// How often a worker looks again at something that sends no event, such as a full disk.
const RECHECK: Duration = Duration::from_secs(1);

pub struct Worker<D: Disk> {
    identity: Arc<Identity>,
    config: Config,
    first_owner: (Address, Option<PublicKeys>),
    /// False until the journal leads and its records have been applied.
    serving: bool,
    mode: Mode,
    /// Why the relay cannot be reached, if it cannot.
    offline: Option<String>,
    /// The link is up, and the relay has not yet shown that its directory has our keys.
    unlisted: bool,
    /// A grant has changed, and jobs that needed it are still to be suspended or cancelled.
    grants_narrowed: bool,

    journal: Journal<D>,
    state: State,
    commits: commits::Commits,
    scheduler: scheduler::Scheduler,
    executor: pool::Executor,
    sessions: sessions::Sessions,
    space: space::Space,
    uploads: space::Uploads,

    // Each of these belongs to one file.
    backlog: calls::Backlog,
    cancel_reach: sealrun_protocol::cancel_set::Reach,
    claims: Option<Box<claims::Claims>>,
    partings: claims::Partings,
    compaction: compaction::Compaction,
    fleet: fleet::Fleet,
    hosts: hosts::Hosts,
    left: left::Left,
    lending: lending::Lending,
    mailbox: mailbox::Mailbox,
    key_pass: Option<key_list::Pass>,
    outflows: outflows::Outflows,
    packers: BTreeMap<JobId, packing::Packer>,
    parents: children::Parents,
    policy: policy::Policy,
    readers: readers::Readers,
    settings: settings::Standing,
    sources: sources::Sources,
    spill: spill::Spill,
    supervision: adoption::Supervision,
    suspended_under: BTreeSet<GrantId>,
    time: time::Time,
    totals: metrics::Totals,

    effects: VecDeque<Effect>,
    commands: VecDeque<LinkCommand>,
    recheck_at: Duration,
    progress_at: Duration,
    refill: Option<stopping::Refill>,
    stop_proof: Option<stopping::StopProof>,
    rng: Rng,
    now: Now,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Open,
    /// Accepts no new jobs.
    Draining,
    /// Starts none either.
    Stopping,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Journal(#[from] sealrun_journal::Error),
    #[error("a held result cannot be read or written: {0}")]
    Spill(#[from] std::io::Error),
    #[error("a journal record cannot be read: {0}")]
    Record(#[from] DecodeError),
    #[error("the journal's copy of worker.toml cannot be used: {0}")]
    Settings(#[from] crate::ConfigError),
    /// Nothing has been recorded or started. Save the settings, and start again from them.
    #[error("the journal's settings have other slots, sandbox or hide")]
    Restart(SaveSettings),
    #[error("journal entry {0} lacks a record that it should hold")]
    MissingRecord(u64),
    #[error(
        "another copy of this worker has taken over, so this one stays stopped. If this is the \
         copy to keep, stop the other and run `sealrun worker release`"
    )]
    Fenced,
}

type Result<T = ()> = std::result::Result<T, Error>;

impl<D: Disk> Worker<D> {
    /// `owner` counts only if the journal names none yet.
    pub fn open(
        disk: D,
        settings: Settings,
        identity: Arc<Identity>,
        config: Config,
        owner: (Address, Option<PublicKeys>),
        mut rng: Rng,
        now: Now,
    ) -> Result<Self> {
        let (own_mirrors, recovering) = (config.mirrors.clone(), config.text.is_empty());
        let is_own = |it: &crate::Applied| it.worker.is_none_or(|of| of == identity.address());
        let has_served = config.applied.as_ref().is_some_and(is_own);
        let settings =
            Settings { own_mirrors, own_may_be_old: true, recovering, has_served, ..settings };
        let space =
            space::Space::new(disk.capacity().unwrap_or_default().size, settings.reserve_bytes);
        let (executor, scheduler, first) = pool::Executor::new(&config, &identity, &mut rng);
        let effects = VecDeque::from_iter(first);
        Ok(Self {
            journal: Journal::open(disk, identity.clone(), settings, rng.fork(), now)?,
            commits: commits::Commits::new(identity.clone()),
            scheduler,
            executor,
            sessions: sessions::Sessions::new(identity.clone()),
            settings: settings::Standing::new(config.clone()),
            identity,
            config,
            first_owner: owner,
            serving: false,
            mode: Mode::Open,
            offline: Some("connecting".into()),
            unlisted: false,
            grants_narrowed: false,
            state: State::default(),
            space,
            uploads: Default::default(),
            backlog: Default::default(),
            cancel_reach: Default::default(),
            claims: None,
            partings: Default::default(),
            compaction: Default::default(),
            fleet: Default::default(),
            hosts: Default::default(),
            left: Default::default(),
            lending: Default::default(),
            mailbox: Default::default(),
            key_pass: None,
            outflows: Default::default(),
            packers: BTreeMap::new(),
            parents: Default::default(),
            policy: Default::default(),
            readers: Default::default(),
            sources: Default::default(),
            spill: Default::default(),
            supervision: Default::default(),
            suspended_under: BTreeSet::new(),
            time: Default::default(),
            totals: Default::default(),
            effects,
            commands: VecDeque::new(),
            recheck_at: now.tick,
            progress_at: now.tick,
            refill: None,
            stop_proof: None,
            rng,
            now,
        })
    }

    pub fn handle_link(&mut self, event: LinkEvent, now: Now) -> Result {
        self.set_time(now);
        self.handle_fleet_link(&event);
        self.claims.iter_mut().for_each(|claims| claims.handle_link(&event, now.tick));
        self.partings.handle_link(&event, now.tick);
        self.sources.asker.handle_link(&event, now);
        self.executor.handle_link(&event, now.tick);
        self.effects.extend(crate::blobs::Call::for_hint(&event).map(Effect::Blobs));
        match &event {
            LinkEvent::Delivery(delivery) => match Envelope::decode(&delivery.head) {
                Ok(Envelope::Call(call, opening)) => {
                    return self.handle_call(delivery.from, (call, opening));
                }
                Ok(Envelope::Reply(_) | Envelope::NoSession(_)) => {}
                Ok(_) | Err(_) => return Ok(()),
            },
            LinkEvent::Up => {
                self.unlisted = true;
                self.sessions.forget_ahead();
                self.publish_keys();
            }
            LinkEvent::Down(_) => self.unlisted = false,
            LinkEvent::Keys(keys) if keys == self.identity.public() => self.unlisted = false,
            LinkEvent::Keys(keys) => self.introduce(keys),
            _ => {}
        }
        Ok(self.journal.handle_link(&event, now)?)
    }

    /// The disk has finished a sync.
    pub fn handle_synced(&mut self, now: Now) -> Result {
        Ok(self.journal.handle_synced(now)?)
    }

    /// Why clients' calls cannot come through the relay, or `None` once they can. Returns whether
    /// that is news.
    pub fn set_offline(&mut self, why: Option<String>) -> bool {
        mem::replace(&mut self.offline, why) != self.offline
    }

    pub fn advance(&mut self, now: Now) -> Result {
        self.set_time(now);
        if self.journal.poll_timeout().is_some_and(|at| at <= now.tick) {
            self.journal.handle_timeout(now)?;
        }
        match self.journal.phase() {
            Phase::Fenced => return Err(Error::Fenced),
            Phase::Starting => return Ok(()),
            Phase::Leading if !self.serving => {
                self.note_progress();
                self.recover()?;
            }
            Phase::Leading => {}
        }
        self.pause_if_gap()?;
        if now.tick >= self.recheck_at {
            self.recheck()?;
        }
        self.track_mirrors();
        // Before any outcome leaves for a reader who has just lost the right to it.
        self.obey_policy();
        self.release_committed();
        self.advance_outflows()?;
        self.keep_time()?;
        self.watch_refill();
        if !self.awaits_its_tasks() {
            self.note_keyed_tasks()?;
            self.tend_key_list()?;
        }
        self.join_claims()?;
        self.advance_fleet()?;
        self.watch_starts();
        self.probe_for_fence();
        self.end_doubt()?;
        self.advance_left()?;
        self.obey_cancel_sets()?;
        self.advance_claims()?;
        self.lend_ended()?;
        self.advance_sources()?;
        self.advance_pool()?;
        self.hand_back_if_stopping()?;
        self.start_jobs()?;
        self.guard_instruments();
        self.executor.flush(&mut self.commands);
        self.remove_spilled()?;
        self.advance_uploads()?;
        self.obey_policy();
        self.deposit_ahead_of_carries()?;
        self.compact()?;
        self.tend_mailbox()?;
        self.write_policy()?;
        self.advance_stop_proof()?;
        self.flush()
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        // A recall comes last, so that it covers every launch before it.
        self.effects.pop_front().or_else(|| self.scheduler.take_recall().then_some(Effect::Recall))
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.journal.poll_command().or_else(|| self.commands.pop_front())
    }

    /// Replies to clients are read and sealed only when polled, so stop while the link is full.
    pub fn poll_reply(&mut self) -> Result<Option<LinkCommand>> {
        Ok(self.next_reply()?.map(LinkCommand::Send))
    }

    /// The tick at which to call [`Worker::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let recheck = self.serving.then(|| match self.needs_rechecks() {
            true => self.recheck_at,
            false => self.recheck_at + Duration::from_millis(READING_INTERVAL_MS),
        });
        let at_once =
            (self.compaction_can_go_on() || self.left_can_go_on()).then_some(self.now.tick);
        let timers = [
            recheck,
            at_once,
            self.flush_at(),
            self.stop_gives_up_at(),
            self.deposits_due_at(),
            self.can_list_more().then_some(self.now.tick),
            self.fleet_timeout(),
            self.claims.as_ref().and_then(|claims| claims.poll_timeout(self.now.tick)),
            self.partings.poll_timeout(self.now.tick),
            self.sources.poll_timeout(self.now.tick).filter(|_| self.serving),
            self.scheduler.poll_timeout(self.now.tick),
            self.executor.poll_timeout().filter(|_| self.serving),
            self.supervision.poll_timeout(),
            self.outflows.poll_timeout(self.now.tick),
            self.journal.poll_timeout(),
        ];
        timers.into_iter().flatten().min()
    }

    pub fn is_serving(&self) -> bool {
        self.serving
    }

    pub fn is_all_committed(&self) -> bool {
        self.commits.is_empty()
    }

    fn set_time(&mut self, now: Now) {
        self.now = now;
        if self.serving {
            self.state.clock.advance(now);
        }
    }

    fn needs_rechecks(&self) -> bool {
        self.unlisted
            || !self.uploads.is_empty()
            || self.uploads.cache.is_untrimmed()
            || self.uploads.cache.has_idle() && !self.scheduler.is_empty()
            || self.left.needs_rechecks()
            || self.space.is_short()
            || self.space.relies_on_measures()
            || self.sources.needs_rechecks()
            || self.scheduler.storing() > 0
            || self.scheduler.is_held_up()
            || self.policy.recoverers().next().is_none()
    }

    fn recheck(&mut self) -> Result {
        self.recheck_at = self.now.tick + RECHECK;
        self.commands.extend(self.policy.keys_wanted().map(LinkCommand::Lookup));
        if self.unlisted {
            self.publish_keys();
        }
        self.left.recheck();
        self.expire_uploads()?;
        self.cancel_unreleased()?;
        self.recall_children();
        self.scheduler.recheck_faults(self.now.tick);
        self.recheck_room();
        self.measure_runs();
        self.commands.extend(self.sources.recheck());
        self.recheck_packing()?;
        self.sessions.tidy(self.now.tick);
        if self.state.clock.needs_saving() {
            self.reserve(0)?;
        }
        Ok(())
    }

    /// No new user can reach the worker without them, so the lookup checks that they arrived.
    fn publish_keys(&mut self) {
        self.commands.push_back(LinkCommand::Publish(self.identity.public().clone()));
        self.commands.push_back(LinkCommand::Lookup(self.identity.address()));
    }
}

/// Like `entry(task).or_default()`, but copies the name only the first time.
fn entry_for<'a, T: Default>(map: &'a mut HashMap<String, T>, task: &str) -> &'a mut T {
    if !map.contains_key(task) {
        map.insert(task.into(), T::default());
    }
    map.get_mut(task).expect("just added")
}
