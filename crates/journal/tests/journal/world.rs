//! Copies of one worker's journal and real mirrors, on a fake network, clock and disks.
//!
//! After every step it checks that no two copies have committed different entries in one epoch,
//! and that a new leader holds all that earlier terms committed.

use sealrun_disk::fake::FakeDisk;
use sealrun_journal::{Journal, Phase, Settings};
use sealrun_mirror::Mirror;
use sealrun_protocol::{
    Address, Envelope, Epoch, Identity, Now, Rng,
    mirror::{MirrorCall, MirrorReply, ToMirror},
    route::{Delivery, LinkCommand, LinkEvent, MirrorInfo, Parcel, Route},
    session::{CargoDigest, Responder},
};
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
    pub copies: Vec<Copy>,
    pub nodes: Vec<Node>,
    /// One way, for every message.
    pub latency: Duration,
    pub jitter: Duration,
    pub loss_percent: u64,
    /// Copies and nodes that cannot reach each other.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Cargo bytes that copies have sent, counted once for each parcel.
    pub uplink_bytes: usize,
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
    pub draining: bool,
    liar: Option<(Responder<()>, Lie)>,
}

enum Event {
    ToCopy(usize, LinkEvent),
    ToNode(Address, Delivery),
    CopySynced(usize, u64),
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
            copies: Vec::new(),
            nodes: Vec::new(),
            latency: MS,
            jitter: Duration::ZERO,
            loss_percent: 0,
            cuts: BTreeSet::new(),
            uplink_bytes: 0,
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
        Now { tick: self.now, wall_ms: self.now.as_millis() as u64 }
    }

    pub fn add_copy(&mut self, disk: FakeDisk) -> usize {
        self.copies.push(Copy { disk, journal: None, checked: 0 });
        self.copies.len() - 1
    }

    pub fn add_node(&mut self) -> usize {
        let disk = FakeDisk::new();
        let mirror = self.open_mirror(&disk);
        self.nodes.push(Node { disk, mirror, up: true, listed: true, draining: false, liar: None });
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
        let keys = self.copies[copy].journal.as_ref().map(Journal::mirrors).unwrap_or_default();
        (0..self.nodes.len())
            .filter(|&n| keys.contains(self.nodes[n].mirror.identity().public()))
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

    pub fn lead(&mut self, copy: usize) {
        self.start(copy);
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

    /// Only these nodes can be reached by the copy.
    pub fn confine(&mut self, copy: usize, nodes: &[usize]) {
        self.cuts.retain(|&(cut, _)| cut != copy);
        self.cuts.extend((0..self.nodes.len()).filter(|n| !nodes.contains(n)).map(|n| (copy, n)));
    }

    pub fn write(&mut self, copy: usize, payload: &[u8]) -> u64 {
        let now = self.time();
        let seq = self.journal(copy).append(payload).unwrap();
        self.journal(copy).flush(now).unwrap();
        self.drain_copy(copy);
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

    pub fn reaches(&mut self, within: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let (end, mut steps_in_no_time) = (self.now + within, 0);
        while !done(self) {
            let timers = self.copies.iter().enumerate();
            let timer =
                timers.filter_map(|(i, c)| Some((c.journal.as_ref()?.poll_timeout()?, i))).min();
            let event = self.events.first_key_value().map(|(&(at, _), _)| at);
            let Some(at) =
                timer.map(|(at, _)| at).into_iter().chain(event).min().filter(|&at| at <= end)
            else {
                self.now = end;
                return false;
            };
            steps_in_no_time = if at > self.now { 0 } else { steps_in_no_time + 1 };
            assert!(steps_in_no_time < 10_000, "time stands still");
            self.now = self.now.max(at);
            match timer.filter(|_| event != Some(at)) {
                Some((_, copy)) => self.drive(copy, |journal, now| journal.handle_timeout(now)),
                None => self.next_event(),
            }
        }
        true
    }

    /// The relay's answer to a command that is not a parcel.
    pub fn answer(&self, command: &LinkCommand) -> Option<LinkEvent> {
        let keys = |node: &Node| node.mirror.identity().public().clone();
        let info = |(index, node): (usize, &Node)| MirrorInfo {
            seat: format!("node{index}"),
            keys: Some(keys(node)),
            up: node.up,
            draining: node.draining,
        };
        match command {
            LinkCommand::Lookup(address) => self
                .nodes
                .iter()
                .map(keys)
                .find(|keys| keys.address() == *address)
                .map(LinkEvent::Keys),
            _ => Some(LinkEvent::Mirrors(
                self.nodes.iter().enumerate().filter(|(_, n)| n.listed).map(info).collect(),
            )),
        }
    }

    /// Has a node handle one delivery, and returns its replies.
    pub fn serve(&mut self, node: usize, delivery: Delivery) -> Vec<Parcel> {
        let (now, node) = (self.time(), &mut self.nodes[node]);
        if let Some((responder, lie)) = &mut node.liar {
            let Ok(Envelope::Call(call, opening)) = Envelope::decode(&delivery.head) else {
                return Vec::new();
            };
            let (id, digest) = (call.session, CargoDigest::of(&delivery.cargo));
            let Ok((session, call)) =
                responder.open((call, opening), digest, &mut self.rng, |_| ())
            else {
                return vec![Parcel::new(delivery.from, Envelope::NoSession(id).encode())];
            };
            let (reply, cargo) = lie(call);
            let head = session.seal(&reply, CargoDigest::of(&cargo), &mut self.rng);
            return vec![Parcel { to: vec![(delivery.from, head)], cargo: cargo.into() }];
        }
        node.mirror.handle_link(&LinkEvent::Delivery(delivery), now).unwrap();
        node.mirror.flush(now).unwrap();
        while node.disk.finish_syncs() {
            node.mirror.handle_synced(now).unwrap();
        }
        let parcel =
            |command| if let LinkCommand::Send(parcel) = command { Some(parcel) } else { None };
        std::iter::from_fn(|| node.mirror.poll_command()).filter_map(parcel).collect()
    }

    /// Makes one call as the worker, past its journal, and returns the reply and its cargo.
    pub fn call(&mut self, node: usize, message: ToMirror) -> (MirrorReply, Vec<u8>) {
        let keys = self.nodes[node].mirror.identity().public();
        let mut session =
            sealrun_protocol::session::Initiator::new(&self.identity, keys, &mut self.rng).unwrap();
        let head = session.seal(&MirrorCall(1, message), CargoDigest::NONE, &mut self.rng);
        let from = Route::Back { node: 0, connection: u64::MAX };
        let parcel = self.serve(node, Delivery { from, head, cargo: Default::default() }).remove(0);
        let Ok(Envelope::Reply(sealed)) = Envelope::decode(&parcel.to[0].1) else {
            panic!("no reply")
        };
        (session.open(sealed, CargoDigest::of(&parcel.cargo)).unwrap(), parcel.cargo.into())
    }

    fn open_mirror(&mut self, disk: &FakeDisk) -> Mirror<FakeDisk> {
        let settings = sealrun_mirror::Settings {
            runway_bytes: 0,
            min_free_bytes: 64 * 1024,
            ..Default::default()
        };
        Mirror::open(disk.clone(), settings, self.rng.fork(), self.time()).unwrap()
    }

    fn next_event(&mut self) {
        match self.events.pop_first().expect("one is due").1 {
            Event::ToCopy(copy, event) => {
                self.drive(copy, |journal, now| journal.handle_link(&event, now))
            }
            Event::CopySynced(copy, ticket) => {
                if self.copies[copy].disk.finish_syncs_through(ticket) {
                    self.drive(copy, |journal, now| journal.handle_synced(now));
                }
            }
            Event::ToNode(address, delivery) => {
                let Route::Back { connection, .. } = delivery.from else { unreachable!() };
                let copy = connection as usize;
                let node = (0..self.nodes.len()).find(|&node| self.address(node) == address);
                let Some(node) =
                    node.filter(|&n| self.nodes[n].up && !self.cuts.contains(&(copy, n)))
                else {
                    return;
                };
                for Parcel { to, cargo } in self.serve(node, delivery) {
                    let reply =
                        Delivery { from: Route::control(address), head: to[0].1.clone(), cargo };
                    self.transmit(Event::ToCopy(copy, LinkEvent::Delivery(reply)));
                }
            }
        }
    }

    /// An error stops the copy, as it would a worker.
    fn drive(
        &mut self,
        copy: usize,
        input: impl FnOnce(&mut Journal<FakeDisk>, Now) -> sealrun_journal::Result<()>,
    ) {
        let now = self.time();
        match self.copies[copy].journal.as_mut().map(|journal| input(journal, now)) {
            Some(Ok(())) => self.drain_copy(copy),
            Some(Err(sealrun_journal::Error::Disk(_))) => self.copies[copy].journal = None,
            Some(Err(error)) => panic!("{error}"),
            None => {}
        }
    }

    fn drain_copy(&mut self, copy: usize) {
        while let Some(command) = self.journal(copy).poll_command() {
            let LinkCommand::Send(Parcel { to, cargo }) = command else {
                self.answer(&command)
                    .into_iter()
                    .for_each(|e| self.transmit(Event::ToCopy(copy, e)));
                continue;
            };
            self.uplink_bytes += cargo.len();
            // Loss on the uplink costs every recipient its copy.
            if self.rng.below(100) < self.loss_percent {
                continue;
            }
            for (route, head) in to {
                let Route::Service { address, .. } = route else { unreachable!() };
                let from = Route::Back { node: 0, connection: copy as u64 };
                self.transmit(Event::ToNode(
                    address,
                    Delivery { from, head, cargo: cargo.clone() },
                ));
            }
        }
        if self.copies[copy].disk.is_syncing() {
            self.schedule(MS / 2, Event::CopySynced(copy, self.copies[copy].disk.started_syncs()));
        }
        self.check(copy);
    }

    fn transmit(&mut self, event: Event) {
        if self.rng.below(100) >= self.loss_percent {
            let jitter = Duration::from_micros(self.rng.below(self.jitter.as_micros() as u64));
            self.schedule(self.latency + jitter, event);
        }
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), event);
    }

    fn check(&mut self, copy: usize) {
        let Copy { journal: Some(journal), checked, .. } = &mut self.copies[copy] else { return };
        if journal.committed() <= *checked {
            return;
        }
        let (epoch, term, committed) =
            (journal.epoch(), journal.status().term, journal.committed());
        for (&(_, seq), &(earlier, _)) in
            self.history.range((epoch, committed + 1)..(epoch, u64::MAX))
        {
            assert!(
                earlier >= term || *checked > 0,
                "term {term} lacks entry {seq} of term {earlier}"
            );
        }
        for seq in journal.first_seq().max(*checked + 1)..=committed {
            let Ok(payload) = journal.read(seq) else { return };
            let (_, first) = self.history.entry((epoch, seq)).or_insert((term, payload.clone()));
            assert_eq!(*first, payload, "entry {seq} was committed twice");
        }
        *checked = committed;
    }
}
