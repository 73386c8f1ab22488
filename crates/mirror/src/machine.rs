//! The mirror's state machine. It holds each reply until what that reports is synced.

mod access;
mod audits;
mod census;
mod copies;
mod dispatch;
mod doubt;
mod fills;
mod handovers;
mod key_list;
mod left;
mod locate;
mod maintenance;
mod marks;
mod probes;
mod reclaim;
mod tenure;

pub use reclaim::{Occupancy, Plan, Reclaim, Tenant, VANISHED_AFTER};

pub use access::Download;
pub(crate) use doubt::has_gone_back;
pub use doubt::{Memos, Vouched};
pub use marks::{Message as MarkMessage, STOP_PATIENCE};

use crate::{
    Error, Settings, Stats,
    absence::Absence,
    blobs::{Blobs, Gate},
    census::Census,
    checks::Checks,
    handover::{Fills, Pool, Steward},
    left::Left,
    registers::{self, Keeper},
    space::Space,
    standing::{Standing, Trust},
    store::{Cleaner, Place, Store, Worker},
    survey::Surveyor,
};
use sealrun_protocol::{
    Address, Identity, Now, Rng,
    left::is_tray,
    policy::Clearance,
    route::{Datagram, LinkCommand, LinkEvent},
    session::Responder,
};
use sealrun_storage::Disk;
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// Past this many unsynced bytes, or bytes of replies, the shell should stop reading.
const MAX_PENDING_BYTES: u64 = 32 << 20;
/// The wait to try a full disk again, and to sync a mark that no append has carried along.
const FOLLOW_UP: Duration = Duration::from_millis(200);

/// Feed it with the `handle_*` methods, call [`Mirror::flush`] once nothing more is waiting, then
/// drain [`Mirror::poll_command`].
pub struct Mirror<D> {
    identity: Arc<Identity>,
    settings: Settings,
    rng: Rng,
    store: Store<D>,
    space: Space,
    cleaner: Cleaner,
    sessions: Responder<()>,
    checks: Checks<access::Read>,
    registers: Keeper,
    audits: audits::Audits,
    census: Census,
    reviews: census::Reviews,
    left: Left,
    surveyor: Surveyor,
    pool: Pool,
    steward: Steward,
    fills: Fills<fills::Waiter>,
    downloads: VecDeque<(Download, Option<Clearance>)>,
    /// Replies in order, each with the place that must be synced first.
    held: VecDeque<(Place, Datagram)>,
    held_bytes: u64,
    probes: probes::Probes,
    commands: VecDeque<LinkCommand>,
    /// The relay has not yet shown that its directory has this mirror's keys.
    publishing: bool,
    gate: Gate,
    blobs: Option<Blobs>,
    restore: Option<u64>,
    memos: Memos,
    /// The machine's own, while they are blank and a mark may yet stand in for them.
    blank_memos: Option<Memos>,
    /// A doubt that the shell has yet to keep with the store.
    new_doubt: Option<u64>,
    marks: marks::Marks,
    /// The marks have asked for the relay's list.
    needs_list: bool,
    trust: Trust,
    absence: Absence,
    stats: Stats,
    /// The tick and the store's uptime at opening.
    opened: (Duration, u64),
    uptime_saved_at: Duration,
    maintenance_at: Duration,
    clean_at: Option<Duration>,
    reread_at: Duration,
    /// The worker whose newcomers were last told of a seal, and when.
    warned: Option<(Address, Duration)>,
    follow_up_at: Option<Duration>,
}

impl<D: Disk> Mirror<D> {
    /// An empty disk gets a new, random identity. On [`Error::Damaged`], go on with an empty disk.
    pub fn open(disk: D, settings: Settings, mut rng: Rng, now: Now) -> Result<Self, Error> {
        let mut store = Store::open(disk, &settings, &mut rng)?;
        let identity = Arc::new(store.identity());
        let mut mirror = Self {
            sessions: Responder::new(identity.clone(), settings.max_workers.min(1 << 16) + 16),
            checks: Checks::new(settings.lost_mirrors.clone(), rng.fork()),
            registers: Keeper::open(identity.address(), &mut store, rng.fork())?,
            left: Left::open(&mut store, rng.u64())?,
            audits: Default::default(),
            census: Census::new(identity.address(), rng.fork()),
            reviews: Default::default(),
            downloads: VecDeque::new(),
            surveyor: Surveyor::new(identity.address(), settings.lost_mirrors.clone(), rng.fork()),
            pool: Pool::new(identity.address()),
            steward: Steward::new(rng.fork()),
            fills: Fills::new(identity.address(), rng.fork()),
            marks: marks::open(&mut store.log.disk, rng.fork())?,
            needs_list: false,
            blank_memos: None,
            new_doubt: None,
            identity,
            rng,
            cleaner: Cleaner::default(),
            held: VecDeque::new(),
            held_bytes: 0,
            probes: Default::default(),
            commands: VecDeque::new(),
            publishing: false,
            gate: Gate::default(),
            blobs: None,
            restore: None,
            memos: Memos::default(),
            trust: Trust::default(),
            absence: Absence::default(),
            space: Space::new(settings.clone(), &store)?,
            stats: Stats::default(),
            opened: (now.tick, store.index.uptime_ms),
            uptime_saved_at: now.tick,
            maintenance_at: now.tick + settings.maintenance_interval,
            clean_at: None,
            reread_at: now.tick,
            warned: None,
            follow_up_at: None,
            store,
            settings,
        };
        mirror.doubt_all_copies(now);
        mirror.note_return();
        Ok(mirror)
    }

    pub fn identity(&self) -> &Arc<Identity> {
        &self.identity
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) -> Result<(), Error> {
        self.advance_uptime(now);
        self.look_for_freeze(now);
        self.registers.handle_link(event, now);
        match event {
            LinkEvent::Down(_) => self.absence.handle_down(now.tick),
            LinkEvent::Up => {
                if self.absence.handle_up(now.tick) {
                    self.note_return();
                }
                self.publish();
            }
            LinkEvent::Keys(keys) if keys == self.identity.public() => self.publishing = false,
            LinkEvent::Mirrors(list) => self.census.handle_mirrors(list),
            LinkEvent::Delivery(it) if self.marks.is_mute() => self.handle_while_mute(it, now)?,
            LinkEvent::Delivery(delivery) => self.handle_delivery(delivery, now)?,
            _ => {}
        }
        self.note_pool(event, now);
        if let LinkEvent::Mirrors(_) = event {
            self.marks.handle_list(&self.pool);
        }
        self.checks.handle_link(event);
        self.surveyor.handle_link(event, now.tick);
        self.audits.handle_link(event);
        if self.marks.is_mute() {
            return Ok(());
        }
        self.audit(now)?;
        self.serve_checked(now)
    }

    /// Writes what the calls so far have changed, and starts one sync for all of them.
    pub fn flush(&mut self, now: Now) -> Result<(), Error> {
        if !self.marks.is_mute() {
            self.advance_registers(now)?;
        }
        self.store.write()?;
        if self.store.log.needs_sync() {
            self.store.log.start_sync();
            self.stats.syncs += 1;
            self.follow_up_at = None;
        }
        if self.store.is_blocked() {
            self.follow_up_at.get_or_insert(now.tick + FOLLOW_UP);
        }
        Ok(self.probes.begin(&mut self.store, now.tick)?)
    }

    pub fn handle_synced(&mut self, now: Now) -> Result<(), Error> {
        if self.store.log.handle_synced()? {
            self.follow_up_at = Some(now.tick + FOLLOW_UP);
        }
        self.release();
        let answers = self.probes.handle_synced(self.store.log.disk.synced()?);
        self.commands.extend(answers.into_iter().map(LinkCommand::Send));
        if self.space.needs_measuring(&self.store) {
            self.maintenance_at = now.tick;
        }
        Ok(())
    }

    pub fn handle_timeout(&mut self, now: Now) -> Result<(), Error> {
        self.advance_uptime(now);
        self.advance_marks(now)?;
        if self.marks.is_mute() {
            return Ok(());
        }
        self.look_for_freeze(now);
        if self.follow_up_at.take_if(|at| *at <= now.tick).is_some() && !self.store.is_blocked() {
            self.store.log.start_sync();
        }
        self.reread_records(now)?;
        self.advance_surveys(now)?;
        self.advance_handovers(now)?;
        self.checks.handle_timeout(now.tick);
        self.audit(now)?;
        self.serve_checked(now)?;
        self.advance_census(now)?;
        self.memos.keep();
        if self.maintenance_at <= now.tick {
            self.maintain(now)?;
        }
        if self.clean_at.is_some_and(|at| at <= now.tick) {
            let pause = self.cleaner.step(&mut self.store, &self.settings, now.tick)?;
            self.clean_at = pause.map(|pause| now.tick + pause);
        }
        self.flush(now)
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        let command = self.poll_mark_command();
        if command.is_some() || self.marks.is_mute() {
            return command;
        }
        self.commands.pop_front().inspect(|_| self.write_memo())
    }

    /// When to call [`Mirror::handle_timeout`], as a [`Now::tick`].
    pub fn poll_timeout(&self) -> Option<Duration> {
        if self.marks.is_mute() {
            return self.marks.poll_timeout();
        }
        [Some(self.maintenance_at), self.clean_at, self.follow_up_at, self.checks.poll_timeout()]
            .into_iter()
            .chain([self.registers.poll_timeout(), self.census_timeout()])
            .chain([self.steward.poll_timeout(), self.poll_fill_timeout(), self.reread_timeout()])
            .flatten()
            .chain(self.surveyor.poll_timeout())
            .min()
    }

    /// Whether to leave further calls on the link until a sync has finished.
    pub fn is_busy(&self) -> bool {
        let pending = self.store.log.unsynced_bytes() + self.held_bytes;
        pending > MAX_PENDING_BYTES && !self.store.is_blocked()
    }

    /// Treats these workers, and no others, as having reached their quota.
    pub fn set_over_quota(&mut self, workers: impl IntoIterator<Item = Address>) {
        self.space.set_over_quota(&self.store, workers);
    }

    /// A relay node calls it before any event, and whenever the answer may have changed.
    pub fn set_standing(&mut self, standing: Standing) {
        self.trust.set_standing(standing);
    }

    /// It decides only who gets a place. No worker loses one.
    pub fn set_gate(&mut self, gate: Gate) {
        self.gate = gate;
    }

    /// The same mirror's results and inputs. Each reply tells its worker how much room they have.
    pub fn set_blobs(&mut self, blobs: Blobs) {
        self.blobs = Some(blobs);
        self.name_left_inputs();
    }

    /// Takes a verdict of [`Self::judge_store`]. Each worker is told until it has made that good.
    pub fn set_restore(&mut self, restore: Option<u64>) {
        self.restore = restore;
        self.registers.set_restore(restore);
        self.begin_audits();
        self.look_at_every_log(Duration::ZERO);
    }

    /// The bytes kept for each worker that has a place.
    pub fn usage(&self) -> impl Iterator<Item = (Address, u64)> {
        let payer = |address| self.registers.claimant(&address).unwrap_or(address);
        let workers = self
            .store
            .index
            .workers
            .iter()
            .filter(|(address, it)| !is_tray(address) && it.has_place());
        workers.map(move |(&address, worker)| {
            (payer(address), worker.used_bytes() + self.left.bytes(address))
        })
    }

    /// Of a worker's log and blobs. `None` if it has no log here.
    fn held_bytes(&self, worker: Address) -> Option<u64> {
        let log = self.store.worker(&worker)?.used_bytes();
        (log > 0).then(|| log + self.blobs.as_ref().map_or(0, |blobs| blobs.used_by(worker)))
    }

    /// Visits every worker, so call it for metrics and not for each message.
    pub fn stats(&self) -> Stats {
        let (log, index) = (&self.store.log, &self.store.index);
        let is_journal = |(address, log): &(&Address, &Worker)| {
            log.bytes > 0 && !registers::is_register(log) && !is_tray(address)
        };
        let journals = || index.workers.iter().filter(is_journal);
        Stats {
            workers: journals().count() as u64,
            doubted_workers: journals().filter(|it| it.1.is_in_doubt(self.restore)).count() as u64,
            has_vote: self.registers.has_vote(),
            entries: index.workers.values().map(|worker| worker.entries().len() as u64).sum(),
            live_bytes: index.live_bytes(),
            left_bytes: self.left.all_bytes(),
            left_cancel_bytes: self.left.cancel_bytes(),
            disk_bytes: log.disk_bytes(),
            free_bytes: self.space.free_bytes(&self.store),
            written_bytes: log.written_bytes,
            ..self.stats
        }
    }

    /// A lab's own mirror is found only through the relay's directory, and any message may be lost.
    fn publish(&mut self) {
        self.publishing = true;
        self.commands.push_back(LinkCommand::Publish(self.identity.public().clone()));
        self.commands.push_back(LinkCommand::Lookup(self.identity.address()));
    }

    fn reply(&mut self, about: Address, datagram: Datagram) {
        if self.store.worker(&about).is_some_and(|it| it.changed_at >= self.store.log.durable()) {
            self.held_bytes += size(&datagram);
            self.held.push_back((self.store.log.tail(), datagram));
        } else {
            self.commands.push_back(LinkCommand::Send(datagram));
        }
    }

    fn release(&mut self) {
        let durable = self.store.log.durable();
        while let Some((_, datagram)) = self.held.pop_front_if(|(place, _)| *place <= durable) {
            self.held_bytes -= size(&datagram);
            self.commands.push_back(LinkCommand::Send(datagram));
        }
    }

    fn advance_uptime(&mut self, now: Now) {
        let running = now.tick.saturating_sub(self.opened.0);
        self.store.index.uptime_ms = self.opened.1 + running.as_millis() as u64;
    }
}

fn size(datagram: &Datagram) -> u64 {
    (datagram.data.len() + datagram.to.iter().map(|(_, head)| head.len()).sum::<usize>()) as u64
}
