//! Copies of one worker's journal and real mirrors, on a fake network, clock and disks.
//!
//! After every step it checks that no two copies have committed different entries in one epoch,
//! and that a new leader holds all that earlier terms committed.

mod engine;

use engine::Event;
use sealrun_journal::{Journal, Phase, Settings};
use sealrun_mirror::Mirror;
use sealrun_protocol::{
    Address, Epoch, Identity, Now, Rng,
    mirror::{MirrorCall, MirrorReply},
    route::LinkEvent,
    session::Responder,
};
use sealrun_storage::fake::FakeDisk;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

type Payload = Option<Vec<u8>>;
type Lie = Box<dyn FnMut(MirrorCall) -> (MirrorReply, Vec<u8>)>;

pub struct World {
    pub identity: Arc<Identity>,
    pub settings: Settings,
    pub rng: Rng,
    pub now: Duration,
    /// How far the wall clock of the copies, and that of the nodes, is ahead of `now`.
    pub copies_ahead: Duration,
    pub nodes_ahead: Duration,
    pub copies: Vec<Copy>,
    pub nodes: Vec<Node>,
    /// One way, for every message.
    pub latency: Duration,
    pub jitter: Duration,
    pub loss_percent: u64,
    /// Copies and nodes that cannot reach each other.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Data bytes that copies have sent, counted once for each datagram.
    pub uplink_bytes: usize,
    /// How often the relay was asked for its list.
    pub lists: usize,
    /// The results among them.
    pub uplink_results: usize,
    /// Real time spent inside journals, on anything but opening and reading them.
    pub busy: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    /// The term that first committed each entry, and its payload.
    history: BTreeMap<(Epoch, u64), (u64, Payload)>,
}

pub struct Copy {
    pub disk: FakeDisk,
    pub journal: Option<Journal<FakeDisk>>,
    checked: u64,
}

pub struct Node {
    pub disk: FakeDisk,
    pub mirror: Mirror<FakeDisk>,
    pub up: bool,
    pub listed: bool,
    pub forgotten: bool,
    /// How long what is sent to it waits in a queue.
    pub queueing: Duration,
    /// The relay's list is out of date, and says that it is down.
    pub shown_down: bool,
    pub draining: bool,
    liar: Option<(Responder<()>, Lie)>,
}

impl World {
    /// One copy on an empty disk, not yet started.
    pub fn new(seed: u64, nodes: usize) -> Self {
        let mut rng = Rng::seeded(seed);
        let mut world = Self {
            identity: Arc::new(Identity::generate(&mut rng)),
            settings: Settings {
                reserve_bytes: 64 * 1024,
                segment_bytes: 32 * 1024,
                ..Settings::default()
            },
            rng,
            now: Duration::ZERO,
            copies_ahead: Duration::ZERO,
            nodes_ahead: Duration::ZERO,
            copies: Vec::new(),
            nodes: Vec::new(),
            latency: MS,
            jitter: Duration::ZERO,
            loss_percent: 0,
            cuts: BTreeSet::new(),
            uplink_bytes: 0,
            lists: 0,
            uplink_results: 0,
            busy: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            history: BTreeMap::new(),
        };
        (0..nodes).for_each(|_| _ = world.add_node());
        world.add_copy(FakeDisk::new());
        world
    }

    /// Copy 0 leads, and every mirror is level with it.
    pub fn running(nodes: usize) -> Self {
        let mut world = Self::new(1, nodes);
        world.lead(0);
        world.run_for(SECOND);
        world
    }

    pub fn time(&self) -> Now {
        Now { tick: self.now, wall_ms: (self.now + self.copies_ahead).as_millis() as u64 }
    }

    pub fn add_copy(&mut self, disk: FakeDisk) -> usize {
        self.copies.push(Copy { disk, journal: None, checked: 0 });
        self.copies.len() - 1
    }

    pub fn add_node(&mut self) -> usize {
        let disk = FakeDisk::new();
        let mirror = self.open_mirror(&disk);
        self.nodes.push(Node {
            disk,
            mirror,
            up: true,
            listed: true,
            forgotten: false,
            queueing: Duration::ZERO,
            shown_down: false,
            draining: false,
            liar: None,
        });
        self.nodes.len() - 1
    }

    pub fn journal(&mut self, copy: usize) -> &mut Journal<FakeDisk> {
        self.copies[copy].journal.as_mut().expect("the copy runs")
    }

    pub fn phase(&self, copy: usize) -> Option<Phase> {
        self.copies[copy].journal.as_ref().map(Journal::phase)
    }

    pub fn address(&self, node: usize) -> Address {
        self.nodes[node].mirror.identity().address()
    }

    /// The nodes whose present mirrors are this copy's members.
    pub fn members(&self, copy: usize) -> Vec<usize> {
        let journal = self.copies[copy].journal.iter();
        let keys = Vec::from_iter(journal.flat_map(Journal::mirrors));
        (0..self.nodes.len())
            .filter(|&n| keys.contains(&self.nodes[n].mirror.identity().public()))
            .collect()
    }

    pub fn entries_on(&self, node: usize) -> u64 {
        self.nodes[node].mirror.stats().entries
    }

    pub fn start(&mut self, copy: usize) {
        let (disk, settings) = (self.copies[copy].disk.clone(), self.settings.clone());
        let journal =
            Journal::open(disk, self.identity.clone(), settings, self.rng.fork(), self.time());
        (self.copies[copy].journal, self.copies[copy].checked) = (Some(journal.unwrap()), 0);
        self.schedule(Duration::ZERO, Event::ToCopy(copy, LinkEvent::Up));
    }

    pub fn tell(&mut self, copy: usize, event: LinkEvent) {
        self.drive(copy, |journal, now| journal.handle_link(&event, now));
    }

    pub fn can_commit(&mut self, copy: usize) -> bool {
        let now = self.time();
        self.journal(copy).can_commit(now)
    }

    pub fn lead(&mut self, copy: usize) {
        self.start(copy);
        self.run_until("leading", |world| world.phase(copy) == Some(Phase::Leading));
    }

    /// A disk that went back waits for this member, and says so, until its owner gives that up.
    pub fn lead_without(&mut self, copy: usize, node: usize) {
        self.start(copy);
        self.run_for(60 * SECOND);
        let (address, status) = (self.address(node), self.journal(copy).status());
        let reason = status.waiting_for.unwrap_or_default();
        assert_eq!(status.phase, Phase::Starting);
        assert!(
            reason.contains(&address.to_string()) && reason.contains("declare-dead"),
            "{reason}"
        );
        self.journal(copy).declare_dead(address);
        self.run_until("leading", |world| world.phase(copy) == Some(Phase::Leading));
    }

    /// Unsynced writes are kept, lost or torn according to the seed. With 0, all are lost.
    pub fn cut_power(&mut self, copy: usize, seed: u64) {
        self.copies[copy].journal = None;
        self.copies[copy].disk.power_loss(seed);
        self.events.retain(|_, event| !matches!(event, Event::CopySynced(c, _) if *c == copy));
    }

    /// Stops the copy and puts a backup in place of its disk.
    pub fn restore(&mut self, copy: usize, backup: &FakeDisk) {
        self.cut_power(copy, 0);
        self.copies[copy].disk.restore(backup);
    }

    /// Restarts a node on a backup. An empty one wipes it, which gives it a new address.
    pub fn restore_node(&mut self, node: usize, backup: &FakeDisk) {
        let disk = backup.copy();
        self.nodes[node].mirror = self.open_mirror(&disk);
        self.nodes[node].disk = disk;
    }

    /// The same, for a node that can tell.
    pub fn restore_node_visibly(&mut self, node: usize, backup: &FakeDisk) {
        self.restore_node(node, backup);
        self.nodes[node].mirror.set_restore(Some(self.rng.u64()));
    }

    pub fn wipe_node(&mut self, node: usize) {
        self.restore_node(node, &FakeDisk::new());
    }

    /// From now on the node answers with its own keys, but says whatever `lie` returns.
    pub fn corrupt(
        &mut self,
        node: usize,
        lie: impl FnMut(MirrorCall) -> (MirrorReply, Vec<u8>) + 'static,
    ) {
        let responder = Responder::new(self.nodes[node].mirror.identity().clone(), 16);
        self.nodes[node].liar = Some((responder, Box::new(lie)));
    }

    /// The node stops lying, and restarts on this disk.
    pub fn reform(&mut self, node: usize, disk: &FakeDisk) {
        self.nodes[node].liar = None;
        self.restore_node(node, disk);
    }

    /// Only these nodes can be reached by the copy.
    pub fn confine(&mut self, copy: usize, nodes: &[usize]) {
        self.cuts.retain(|&(cut, _)| cut != copy);
        self.cuts.extend((0..self.nodes.len()).filter(|n| !nodes.contains(n)).map(|n| (copy, n)));
    }

    pub fn write(&mut self, copy: usize, payload: &[u8]) -> u64 {
        let mut seq = 0;
        self.drive(copy, |journal, now| {
            seq = journal.append(payload)?;
            journal.flush(now)
        });
        seq
    }

    pub fn commit(&mut self, copy: usize, payload: &[u8]) -> u64 {
        let seq = self.write(copy, payload);
        self.run_until("a commit", |world| world.journal(copy).committed() >= seq);
        seq
    }

    pub fn payloads(&mut self, copy: usize) -> Vec<String> {
        let mut all = Vec::new();
        self.journal(copy)
            .replay(|_, bytes| all.push(String::from_utf8_lossy(bytes).into()))
            .unwrap();
        all
    }

    pub fn run_for(&mut self, time: Duration) {
        self.reaches(time, |_| false);
    }

    #[track_caller]
    pub fn run_until(&mut self, what: &str, done: impl FnMut(&mut Self) -> bool) {
        if !self.reaches(1000 * SECOND, done) {
            let all: Vec<_> =
                self.copies.iter().map(|c| c.journal.as_ref().map(Journal::status)).collect();
            panic!("never got to {what}: {all:#?}");
        }
    }

    fn open_mirror(&mut self, disk: &FakeDisk) -> Mirror<FakeDisk> {
        let settings = sealrun_mirror::Settings {
            preallocate_bytes: 0,
            min_free_bytes: 64 * 1024,
            ..Default::default()
        };
        Mirror::open(disk.clone(), settings, self.rng.fork(), self.time()).unwrap()
    }
}
