//! The machines, and the queue of events that moves them. Each submodule plays the shell of one
//! production state machine, or fakes something that it needs.

mod access;
pub mod bulk;
mod client;
mod downloads;
mod files;
mod fleet;
mod handovers;
mod instruments;
mod left;
mod liar;
mod links;
mod mirror_blobs;
mod mirror_room;
mod net;
mod node;
mod output;
mod pasts;
mod pools;
mod runner;
mod segments;
mod sources;
mod uploads;
mod worker;
mod worker_blobs;

pub use access::{Served, Taken};
pub use client::Client;
pub use files::{Plan, RealFiles};
pub use fleet::{Confirmed, LAPTOPS, Laptop};
pub use handovers::{Letter, Stage};
pub use instruments::{Instrument, finished, keyed_request};
pub use liar::Liar;
pub use links::Role;
pub use net::Weather;
#[cfg(test)]
pub use output::Outputs;
pub use output::Sizes;
pub use pasts::Past;
pub use pools::{MEMBERS, SPARE};
pub use uploads::{blob_of, inputs_of};
pub use worker::{Site, Trap};

use crate::{Promise, Report, Violation, checker::Checker, dice::Dice};
use sealrun_protocol::{
    Address, Epoch, Identity, JobId, Now,
    route::{Lane, LinkCommand, LinkEvent},
};
use sealrun_relay::router::{Access, Dial};
use sealrun_storage::{SyncTicket, fake::FakeDisk};
use sealrun_worker::machine::{DiskOp, Tried};
use std::{
    cell::Cell,
    collections::BTreeMap,
    ops::{Index, IndexMut},
    sync::Arc,
    time::Duration,
};

pub const MAX_NODES: usize = 5;
pub const COPIES: usize = 3;
/// Two of the owner's, then a guest's.
pub const CLIENTS: usize = 3;
/// The copies of the worker, and then its members if it is a pool.
const WORKERS: usize = SPARE + 1;
const MACHINES: usize = MAX_NODES + WORKERS + CLIENTS + LAPTOPS + instruments::INSTRUMENTS + 1;
const WALL_ORIGIN_MS: u64 = 1_800_000_000_000;
pub const PIECE_UPLOADED: &str = "state: a client sent a piece to the mirrors";
pub const BULK_LINK_BROKE: &str = "state: a worker's bulk link lost or left its node";
pub const PIECE_SENT: &str = "state: a worker sent a piece to its mirrors";
/// Far above what any run needs. A state machine that spins ends here.
const MAX_EVENTS: u64 = 3_000_000;

thread_local! {
    static WHEREABOUTS: Cell<(Duration, Option<Who>)> = const { Cell::new((Duration::ZERO, None)) };
}

/// The virtual time and the machine that this thread is simulating, for log lines.
pub fn whereabouts() -> String {
    let (now, who) = WHEREABOUTS.get();
    format!("{:12.6} {:9}", now.as_secs_f64(), who.map_or("story".into(), |who| format!("{who:?}")))
}

pub struct World {
    pub now: Duration,
    pub dice: Dice,
    pub checker: Checker,
    pub access: access::Access,
    pub mail: handovers::Mail,
    pub report: Report,
    pub weather: Weather,
    pub worker: Arc<Identity>,
    pub nodes: Vec<node::Node>,
    pub copies: Vec<Option<worker::Copy>>,
    pub clients: Vec<Client>,
    pub fleet: fleet::Fleet,
    pub lab: instruments::Lab,
    pub files: Option<RealFiles>,
    pub trap: Option<Trap>,
    /// Whether large results have listings, and users name their files as inputs.
    pub has_pipelines: bool,
    /// A worker that borrows from itself then finds its lender silent, and has only the mirrors.
    pub loses_calls_to_self: bool,
    /// Its workers have tasks with `needs`.
    pub has_needs: bool,
    /// Outcomes say how long their jobs ran, so a pool gives its members short jobs ahead.
    pub times_runs: bool,
    /// The task `quick` takes this much longer than usual.
    pub slowdown: Duration,
    /// How many tasks print so much that three of them fill a message.
    pub large_outputs_percent: usize,
    pub large_output_bytes: usize,
    /// How often something writes over a task's files just before they are sealed.
    pub tampering_percent: usize,
    /// How often a worker's supervisors outlive a kill of its process. At 100, none dies alone either.
    pub supervisors_survive_percent: usize,
    /// Every task starts and ends well, for a story that needs its result whatever the dice say.
    pub are_tasks_sure: bool,
    /// The copies on which every command fails.
    pub broken: Vec<usize>,
    /// Even those sometimes leave a file that cannot be delivered, and so fail.
    pub has_undeliverable_files: bool,
    /// Whether so many mirrors have been lost that a worker may begin a new epoch.
    pub epoch_may_change: bool,
    /// The mirrors that the lab wants in place of the relay's choice.
    pub own_mirrors: Vec<Address>,
    pub wiped_mirrors: Vec<Address>,
    /// The bytes of blobs that each mirror takes, from its next start.
    pub blob_quota: u64,
    pub left_quota: sealrun_mirror::LeftQuota,
    /// What each mirror keeps free, from its next start. The worker's reserve grows with it.
    pub margin_bytes: u64,
    /// A mirror that starts now fetches no spare copy of a small result, as if it had too little room.
    pub keeps_witnesses: bool,
    /// Who may log in at a node, from its next start.
    pub relay_access: Access,
    /// The text of `worker.toml`, but for those mirrors.
    pub settings: String,
    finder: Option<sealrun_journal::Finder>,
    epochs: BTreeMap<Address, Epoch>,
    output_sizes: Sizes,
    /// How many large results find, at their survey, that they do not fit on the disk twice.
    pub in_place_percent: usize,
    /// How often the room on the worker's disk changes under work on segments.
    pub squeeze_percent: usize,
    /// Running tasks also overwrite, rename and delete.
    pub are_instruments_restless: bool,
    /// They write nothing more until their exit.
    pub are_instruments_stalled: bool,
    /// How much longer a task runs if its output is large.
    pub instrument_time: Duration,
    /// Counts changes to the guest's grant, so that a late answer is not taken for the latest.
    grant_changes: u64,
    machines: [Machine; MACHINES],
    net: net::Net,
    pub shims: runner::Shims,
    queue: BTreeMap<(Duration, u64), (Who, u64, Input)>,
    events: u64,
    processes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Who {
    Node(usize),
    Copy(usize),
    Client(usize),
    /// Runs the commands of a fleet.
    Laptop(usize),
    /// Another worker of the fleet.
    Instrument(usize),
    /// The owner's `sealrun worker recover`.
    Finder,
}

#[derive(Default)]
pub struct Machine {
    /// The number of the running process, or 0. An event for an earlier one is dropped.
    pub process: u64,
    pub is_off: bool,
    pub skew_ms: i64,
    pub paused_until: Duration,
    pub slow_disk_until: Duration,
    /// Until when work on tasks' output often fails.
    pub io_errors_until: Duration,
    /// Until when what it sends to each other machine is lost.
    cut_until: [Duration; MACHINES],
    booted_at: Duration,
    timer: Option<Duration>,
    pub links: links::Links,
    downloads: Option<downloads::Downloads>,
    /// The newest sync whose end is in the queue, and its time.
    syncing: (SyncTicket, Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Kill,
    PowerLoss,
}

enum Input {
    Boot,
    Stop(Stop),
    Timer,
    Synced(SyncTicket),
    Message(net::WireId, bytes::Bytes),
    Closed(net::WireId),
    Link(Role, links::Step),
    Bulk(Box<bulk::BulkInput>),
    /// Comes from no connection: a replay, or a liar's answer.
    Event(Box<LinkEvent>),
    Dial(Dial),
    /// Time to repeat a greeting to another node.
    Join(net::WireId),
    Runner(runner::Event),
    /// A step of a shim, which needs no process of its worker.
    Shim(sealrun_runner::ShimId, u64),
    DiskOp(JobId, Box<DiskOp>),
    Tried(JobId, Box<Tried>),
    SegmentOp(JobId, Box<sealrun_worker::blobs::SegmentOp>),
    Worked(JobId, Box<sealrun_worker::blobs::Worked>),
    Blob(Box<worker_blobs::Work>),
}

impl World {
    pub fn new(mut dice: Dice, nodes: usize, settings: String) -> Self {
        let [worker, owner, guest] =
            [(); 3].map(|()| Arc::new(Identity::generate(&mut dice.rng())));
        let mut world = Self {
            now: Duration::ZERO,
            checker: Checker::new(worker.proof()),
            report: Report::default(),
            weather: Weather::default(),
            nodes: (0..nodes).map(|_| node::Node::default()).collect(),
            copies: (0..COPIES).map(|_| None).collect(),
            clients: [owner.clone(), owner, guest]
                .map(|user| Client::new(user, worker.public()))
                .into(),
            fleet: Default::default(),
            lab: Default::default(),
            files: None,
            trap: None,
            has_pipelines: false,
            loses_calls_to_self: false,
            has_needs: false,
            times_runs: false,
            slowdown: Duration::ZERO,
            large_outputs_percent: 2,
            large_output_bytes: 80_000,
            tampering_percent: 4,
            supervisors_survive_percent: 75,
            are_tasks_sure: false,
            broken: Vec::new(),
            has_undeliverable_files: false,
            epoch_may_change: false,
            own_mirrors: Vec::new(),
            wiped_mirrors: Vec::new(),
            blob_quota: sealrun_mirror::blobs::Limits::default().quota_bytes,
            left_quota: Default::default(),
            keeps_witnesses: false,
            margin_bytes: node::Node::mirror_settings().min_free_bytes,
            relay_access: Access::Open,
            finder: None,
            epochs: BTreeMap::new(),
            output_sizes: Sizes::default(),
            in_place_percent: 60,
            squeeze_percent: 0,
            are_instruments_stalled: false,
            are_instruments_restless: true,
            instrument_time: Duration::ZERO,
            grant_changes: 0,
            access: Default::default(),
            mail: Default::default(),
            machines: Default::default(),
            net: Default::default(),
            shims: Default::default(),
            queue: BTreeMap::new(),
            events: 0,
            processes: 0,
            settings,
            worker,
            dice,
        };
        world.install(0, Site::new(world.settings.clone()));
        for who in world.everyone() {
            world.boot_later(who, 300);
        }
        world
    }

    pub fn everyone(&self) -> Vec<Who> {
        let copies = self.installed().map(Who::Copy);
        let nodes = (0..self.nodes.len()).map(Who::Node);
        let laptops = (0..self.fleet.laptops.len()).map(Who::Laptop);
        let laptops = laptops.chain((0..self.lab.instruments.len()).map(Who::Instrument));
        nodes.chain(copies).chain((0..CLIENTS).map(Who::Client)).chain(laptops).collect()
    }

    pub fn run_for(&mut self, time: Duration) -> Result<(), Violation> {
        let end = self.now + time;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (who, process, input)) = next.remove_entry();
            self.now = self.now.max(at);
            if self[who].paused_until > self.now {
                self.enqueue(self[who].paused_until, (who, process, input));
            } else if process == self[who].process
                || matches!(input, Input::Message(..) | Input::Shim(..))
            {
                WHEREABOUTS.set((self.now, Some(who)));
                self.mix(self.now.as_micros() as u64 ^ who.index() as u64);
                self.dispatch(who, input);
            }
            if self.events > MAX_EVENTS {
                self.checker.fail(Promise::Progress, format!("{who:?} or another is spinning"));
                break;
            }
        }
        self.now = end;
        WHEREABOUTS.set((self.now, None));
        self.check_custody();
        self.checker.verdict()
    }

    #[cfg(test)]
    pub fn run_through_event_at(&mut self, who: Who) -> Result<(), Violation> {
        loop {
            let (&(at, _), &(next, ..)) = self.queue.first_key_value().expect("timers never end");
            self.run_for(at.saturating_sub(self.now))?;
            if next == who {
                return Ok(());
            }
        }
    }

    /// Time passes with every machine asleep, which is how weeks fit into a run.
    pub fn leap(&mut self, time: Duration) {
        self.now += time;
        WHEREABOUTS.set((self.now, None));
    }

    pub fn clock(&self, who: Who) -> Now {
        let wall_ms = self.true_ms().saturating_add_signed(self[who].skew_ms);
        Now { tick: self.now - self[who].booted_at, wall_ms }
    }

    pub fn true_ms(&self) -> u64 {
        WALL_ORIGIN_MS + self.now.as_millis() as u64
    }

    pub fn is_awake(&self, who: Who) -> bool {
        self[who].process != 0 && self[who].paused_until <= self.now
    }

    /// Ends the machine's process. Something restarts it a little later.
    pub fn stop(&mut self, who: Who, how: Stop) {
        match (who, how) {
            (Who::Node(node), Stop::PowerLoss) => {
                (self.nodes[node].memo, self.nodes[node].node_memo) = Default::default();
            }
            (Who::Copy(copy), Stop::PowerLoss) => {
                self.copies[copy].iter_mut().for_each(|copy| copy.memo = Default::default());
            }
            _ => {}
        }
        if self[who].process != 0 {
            tracing::debug!("{who:?} stops: {how:?}");
            if let Who::Copy(_) = who {
                self.search_mirrors();
            }
            self.close_wires(who, how);
            (self[who].process, self[who].paused_until) = (0, Duration::ZERO);
            match who {
                Who::Node(node) => self.nodes[node].stop(),
                Who::Copy(copy) => self.stop_copy(copy, how),
                Who::Client(client) => self.clients[client].stop(how, &mut self.dice),
                Who::Laptop(laptop) => self.fleet.laptops[laptop].stop(),
                Who::Instrument(at) => self.lab.instruments[at].stop(),
                Who::Finder => self.finder = None,
            }
            let seed = self.dice.u64();
            match (self.disk(who), how) {
                (Some(disk), Stop::Kill) => disk.kill(seed),
                (Some(disk), Stop::PowerLoss) => disk.power_loss(seed),
                (None, _) => {}
            }
        }
        self.boot_later(who, 2000);
    }

    /// Ends a pause early.
    pub fn resume(&mut self, who: Who) {
        let until = std::mem::take(&mut self[who].paused_until);
        let held = self.queue.extract_if((until, 0)..(until, u64::MAX), |_, event| event.0 == who);
        for (_, event) in Vec::from_iter(held) {
            self.enqueue(self.now, event);
        }
    }

    pub fn boot_later(&mut self, who: Who, at_most_ms: u64) {
        let delay = self.dice.millis(5, at_most_ms);
        self.schedule(who, delay, Input::Boot);
    }

    pub fn disk(&self, who: Who) -> Option<FakeDisk> {
        match who {
            Who::Node(node) => Some(self.nodes[node].disk.clone()),
            Who::Copy(copy) => self.copies[copy].as_ref().map(|copy| copy.site.disk.clone()),
            Who::Client(client) => Some(self.clients[client].disk.clone()),
            Who::Instrument(at) => Some(self.lab.instruments[at].disk.clone()),
            Who::Laptop(_) | Who::Finder => None,
        }
    }

    fn dispatch(&mut self, who: Who, input: Input) {
        match (who, input) {
            (_, Input::Boot) if self[who].process == 0 => self.boot(who),
            (_, Input::Stop(how)) => self.stop(who, how),
            (_, Input::Timer) if self[who].timer.is_some_and(|at| at <= self.now) => {
                self[who].timer = None;
                self.handle_timer(who);
            }
            (_, Input::Message(wire, bytes)) => self.receive(who, wire, &bytes),
            (_, Input::Closed(wire)) => self.handle_closed(who, wire),
            (_, Input::Link(role, step)) => self.step_link(who, role, step),
            (_, Input::Bulk(input)) => self.dispatch_bulk(who, *input),
            (_, Input::Event(event)) => self.handle_event(who, *event),
            (Who::Node(node), Input::Dial(dial)) => self.dial_peer(node, dial),
            (Who::Node(node), Input::Join(wire)) => self.repeat_join(node, wire),
            (Who::Node(node), Input::Synced(ticket)) => {
                self.nodes[node].disk.finish_syncs_through(ticket);
                self.step_mirror(node, |mirror, now| mirror.handle_synced(now));
            }
            (Who::Copy(copy), Input::Synced(ticket)) => {
                self.copy(copy).site.disk.finish_syncs_through(ticket);
                self.step_worker(copy, |worker, now| worker.handle_synced(now));
            }
            (Who::Instrument(at), Input::Synced(ticket)) => {
                self.lab.instruments[at].disk.finish_syncs_through(ticket);
                self.step_instrument(at, |worker, now| worker.handle_synced(now));
            }
            (Who::Copy(copy), Input::Runner(event)) => self.handle_runner_event(copy, event),
            (_, Input::Shim(shim, step)) => self.step_shim(shim, step),
            (Who::Copy(copy), Input::DiskOp(job, op)) => self.perform_disk_op(copy, job, *op),
            (Who::Copy(copy), Input::Tried(job, tried)) => self.answer_disk_op(copy, job, *tried),
            (Who::Copy(copy), Input::SegmentOp(job, op)) => self.work_on_segments(copy, job, *op),
            (Who::Copy(copy), Input::Worked(job, worked)) => {
                self.step_worker(copy, |worker, now| {
                    worker.handle_worked(job, *worked, now);
                    Ok(())
                })
            }
            (_, Input::Blob(work)) => self.do_blob_work(who, *work),
            _ => {}
        }
    }

    fn boot(&mut self, who: Who) {
        if self[who].is_off || !self.may_boot(who) {
            return;
        }
        tracing::debug!("boots");
        self.processes += 1;
        let (process, booted_at) = (self.processes, self.now);
        let machine = &mut self[who];
        (machine.process, machine.booted_at) = (process, booted_at);
        (machine.timer, machine.downloads, machine.syncing) = Default::default();
        if !matches!(who, Who::Node(_)) {
            self.open_control_links(who);
        }
        match who {
            Who::Node(node) => self.boot_node(node),
            Who::Copy(copy) => self.boot_worker(copy),
            Who::Client(client) => self.boot_client(client),
            Who::Laptop(laptop) => self.boot_laptop(laptop),
            Who::Instrument(at) => self.boot_instrument(at),
            Who::Finder => self.boot_finder(),
        }
    }

    fn may_boot(&self, who: Who) -> bool {
        match who {
            Who::Copy(copy) => self.copies[copy].as_ref().is_some_and(worker::Copy::may_boot),
            Who::Finder => self.copies.iter().flatten().any(|copy| !copy.site.has_keys),
            Who::Instrument(at) => !self.lab.instruments[at].is_fenced,
            Who::Node(_) | Who::Client(_) | Who::Laptop(_) => true,
        }
    }

    fn handle_timer(&mut self, who: Who) {
        match who {
            Who::Node(node) => self.tick_node(node),
            Who::Copy(copy) => self.advance_worker(copy),
            Who::Client(client) => self.step_client(client, |core, now| core.handle_timeout(now)),
            Who::Laptop(laptop) => self.step_laptop(laptop, |it, now| it.handle_timeout(now)),
            Who::Instrument(at) => self.step_instrument(at, |_, _| Ok(())),
            Who::Finder => self.step_finder(|finder, now| finder.handle_timeout(now)),
        }
    }

    fn handle_on(&mut self, who: Who, role: Role, event: LinkEvent) {
        match (who, role) {
            (_, Role::Bulk) => self.handle_bulk(who, event),
            (Who::Copy(copy), _) => self.handle_worker_link(copy, role, event),
            _ => self.handle_event(who, event),
        }
    }

    fn handle_event(&mut self, who: Who, event: LinkEvent) {
        match who {
            Who::Node(node) => self.call_mirror(node, event),
            Who::Copy(copy) => self.handle_worker_link(copy, Role::Control, event),
            Who::Client(client) => self.tell_client(client, &event),
            Who::Laptop(laptop) => self.step_laptop(laptop, |it, now| it.handle_link(&event, now)),
            Who::Instrument(at) => self.step_instrument(at, |it, now| it.handle_link(event, now)),
            Who::Finder => self.step_finder(|finder, now| finder.handle_link(&event, now)),
        }
    }

    /// `tick` is in the machine's own scale. An early wake is harmless, so no timer is cancelled.
    fn wake_at(&mut self, who: Who, tick: Option<Duration>) {
        let Some(tick) = tick else { return };
        let at = (self[who].booted_at + tick).max(self.now + Duration::from_micros(50));
        if self[who].timer.is_none_or(|timer| at < timer) {
            self[who].timer = Some(at);
            self.schedule(who, at - self.now, Input::Timer);
        }
    }

    /// Gives each newly started sync a time to finish.
    fn watch_syncs(&mut self, who: Who) {
        let Some(disk) = self.disk(who).filter(FakeDisk::is_syncing) else { return };
        let ((seen, busy_until), ticket) = (self[who].syncing, disk.started_syncs());
        if ticket > seen {
            let slowest = if self[who].slow_disk_until > self.now { 1_000_000 } else { 8000 };
            let at = busy_until.max(self.now + self.dice.micros(100, slowest));
            self[who].syncing = (ticket, at);
            self.schedule(who, at - self.now, Input::Synced(ticket));
        }
    }

    fn send_all(&mut self, who: Who, commands: Vec<LinkCommand>) {
        commands.into_iter().for_each(|command| self.send_on(who, Role::Control, command));
    }

    fn schedule(&mut self, who: Who, delay: Duration, input: Input) {
        self.enqueue(self.now + delay, (who, self[who].process, input));
    }

    fn enqueue(&mut self, at: Duration, event: (Who, u64, Input)) {
        self.events += 1;
        self.queue.insert((at, self.events), event);
    }

    fn mix(&mut self, value: u64) {
        let fingerprint = &mut self.report.fingerprint;
        *fingerprint = (fingerprint.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
}

impl Input {
    fn event(lane: Lane, event: LinkEvent) -> Self {
        match lane {
            Lane::Control => Self::Event(Box::new(event)),
            Lane::Bulk => Self::Bulk(Box::new(bulk::BulkInput::Event(event))),
        }
    }
}

impl Who {
    fn index(self) -> usize {
        match self {
            Self::Node(node) => node,
            Self::Copy(copy) => MAX_NODES + copy,
            Self::Client(client) => MAX_NODES + WORKERS + client,
            Self::Laptop(laptop) => MAX_NODES + WORKERS + CLIENTS + laptop,
            Self::Instrument(at) => MAX_NODES + WORKERS + CLIENTS + LAPTOPS + at,
            Self::Finder => MACHINES - 1,
        }
    }
}

impl Index<Who> for World {
    type Output = Machine;

    fn index(&self, who: Who) -> &Machine {
        &self.machines[who.index()]
    }
}

impl IndexMut<Who> for World {
    fn index_mut(&mut self, who: Who) -> &mut Machine {
        &mut self.machines[who.index()]
    }
}
