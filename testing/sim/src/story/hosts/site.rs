//! The machines, and what their shells do.

use super::{
    net::Net,
    process::{Core, News, Role},
};
use crate::{Report, dice::Dice};
use sealrun_journal::Settings;
use sealrun_mirror::{Memos, Mirror};
use sealrun_protocol::{Address, Identity, JobId, Now, PublicKeys, standby::StandbyKey};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::{
    Config,
    machine::Worker,
    standby::{Duty, Hosting, Reporter, Standby},
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const STEP: Duration = Duration::from_millis(20);

pub struct Site {
    pub dice: Dice,
    pub net: Net,
    pub machines: Vec<Machine>,
    pub owner: PublicKeys,
    pub starts: Vec<JobId>,
    pub report: Report,
}

#[derive(Default)]
pub struct Machine {
    pub folder: Folder,
    pub is_frozen: bool,
    memos: Memos,
    hostings: BTreeMap<Address, Hosting>,
}

#[derive(Clone, Default)]
pub struct Folder {
    /// With its settings. The relay's node has none.
    pub worker: Option<(Arc<Identity>, String)>,
    journal: FakeDisk,
    store: FakeDisk,
    doubt: Option<u64>,
    pub guests: BTreeMap<Address, (FakeDisk, Option<StandbyKey>)>,
}

impl Folder {
    /// Of the volume, so nothing shows that it is one.
    pub fn snapshot(&self) -> Self {
        let mut copy = self.clone();
        let guests = copy.guests.values_mut().map(|it| &mut it.0);
        guests.chain([&mut copy.journal, &mut copy.store]).for_each(|disk| *disk = disk.copy());
        copy
    }

    /// As `worker recover` leaves it.
    pub fn rebuilt(&self) -> Self {
        Self { worker: self.worker.clone(), ..Self::default() }
    }
}

impl Site {
    pub fn now(&self) -> Now {
        Now { tick: self.net.now, wall_ms: 1_800_000_000_000 + self.net.now.as_millis() as u64 }
    }

    pub fn step(&mut self) {
        self.net.now += STEP;
        let now = self.now();
        for id in Vec::from_iter(self.net.processes.keys().copied()) {
            let awake =
                self.net.processes.get_mut(&id).filter(|it| !self.machines[it.machine].is_frozen);
            let Some(process) = awake else { continue };
            let (at, role) = (process.machine, process.role);
            for news in process.step(now) {
                match (news, role) {
                    (News::Command(command), _) => self.net.carry(id, command, &mut self.dice),
                    (News::Started(job), _) => self.starts.push(job),
                    (News::Hosting(hosting), Role::Worker) => self.host(at, *hosting),
                    (News::Key(key), Role::Reporter(guest)) => self.save_key(at, guest, *key),
                    (News::TakeOver, Role::Guest(guest)) => {
                        self.report.count("hosts: a standby took over");
                        self.start_guest(at, guest, true);
                    }
                    (News::Fenced, Role::Guest(guest)) => {
                        self.report.count("hosts: a running copy became a standby");
                        self.start_guest(at, guest, false);
                    }
                    (News::Fenced, _) => self.stop(at, |_| true),
                    _ => {}
                }
            }
        }
    }

    /// It does nothing if the machine is running.
    pub fn start(&mut self, at: usize) {
        let Folder { worker, mut journal, .. } = self.machines[at].folder.clone();
        match worker {
            None => _ = self.mirror(at),
            Some(_) if self.core(at, Role::Worker).is_some() => {}
            Some((identity, settings)) => {
                self.machines[at].hostings.clear();
                sealrun_journal::release(&mut journal).expect("a sound disk");
                self.start_worker(
                    (at, Role::Worker),
                    identity,
                    &settings,
                    journal,
                    Settings::default(),
                );
            }
        }
    }

    pub fn stop(&mut self, at: usize, is_meant: impl Fn(Role) -> bool) {
        for (_, it) in
            self.net.processes.extract_if(.., |_, it| it.machine == at && is_meant(it.role))
        {
            it.disk.kill(0);
        }
    }

    pub fn cut_power(&mut self, at: usize) {
        for (_, it) in self.net.processes.extract_if(.., |_, it| it.machine == at) {
            it.disk.power_loss(self.dice.u64());
        }
        (self.machines[at].memos, self.machines[at].is_frozen) = Default::default();
    }

    pub fn boot_from(&mut self, at: usize, folder: Folder) {
        self.cut_power(at);
        self.machines[at].folder = folder;
        self.start(at);
    }

    pub fn vouch(&mut self, at: usize) {
        let Some(Core::Mirror(mirror)) = self.core(at, Role::Mirror) else { panic!("it runs") };
        mirror.vouch().expect("a sound disk");
    }

    pub fn core(&mut self, at: usize, role: Role) -> Option<&mut Core> {
        let mut all = self.net.processes.values_mut();
        all.find(|it| (it.machine, it.role) == (at, role)).map(|it| &mut it.core)
    }

    /// The machine whose copy of a coordinator or pool was the last to take over.
    pub fn leader(&self, guest: Address) -> Option<usize> {
        self.net.processes.values().rfind(|it| it.serves == Some(guest)).map(|it| it.machine)
    }

    /// Without a key, only the first host starts, and it does not stand by.
    pub fn start_guest(&mut self, at: usize, guest: Address, takes_over: bool) {
        let (place, now) = ((at, Role::Guest(guest)), self.now());
        self.stop(at, |role| role == place.1);
        let Machine { folder, hostings, .. } = &mut self.machines[at];
        let (disk, key) = folder.guests.entry(guest).or_default().clone();
        let (given, foothold) = key.map(|it| (it.ticket, it.foothold)).unzip();
        let Some(ticket) = hostings.get(&guest).and_then(|it| given.or(it.ticket.clone())) else {
            return;
        };
        let identity = Arc::new(Identity::from_seed(ticket.seed));
        let journal = Settings { foothold, segment_bytes: 16 << 10, ..Settings::default() };
        if takes_over || journal.foothold.is_none() {
            let settings = format!(
                "relays = ['ws://127.0.0.1:1']\nslots = 1\nfleet = '{}'",
                ticket.membership
            );
            return self.start_worker(place, identity, &settings, disk, journal);
        }
        let standby = Standby::open(disk.clone(), identity, journal, self.dice.rng(), now);
        self.net.connect(place, Core::Standby(standby.expect("a sound disk").into()), disk, None);
    }

    fn start_worker(
        &mut self,
        place: (usize, Role),
        identity: Arc<Identity>,
        settings: &str,
        disk: FakeDisk,
        journal: Settings,
    ) {
        let (config, address) = (Config::parse(settings).expect("valid"), identity.address());
        let (owner, rng) = ((self.owner.address(), Some(self.owner.clone())), self.dice.rng());
        let worker = Worker::open(disk.clone(), journal, identity, config, owner, rng, self.now());
        self.net.connect(
            place,
            Core::Worker(worker.expect("a sound disk").into()),
            disk,
            Some(address),
        );
    }

    /// Starts it if need be. The relay's never admits to a doubt, so a snapshot there is a lie.
    fn mirror(&mut self, at: usize) -> Address {
        if let Some(Core::Mirror(mirror)) = self.core(at, Role::Mirror) {
            return mirror.identity().address();
        }
        let settings = sealrun_mirror::Settings { preallocate_bytes: 0, ..Default::default() };
        let (disk, rng) = (self.machines[at].folder.store.clone(), self.dice.rng());
        let mut mirror =
            Mirror::open(disk.clone(), settings, rng, self.now()).expect("a sound disk");
        let Machine { folder, memos, .. } = &mut self.machines[at];
        if folder.worker.is_some() {
            folder.doubt = mirror.judge_store(memos.clone(), folder.doubt, false);
        }
        let address = mirror.identity().address();
        self.net.directory.insert(address, mirror.identity().public().clone());
        self.net.connect((at, Role::Mirror), Core::Mirror(mirror.into()), disk, Some(address));
        address
    }

    fn host(&mut self, at: usize, hosting: Hosting) {
        let Hosting { address: guest, duty, .. } = hosting;
        let Machine { folder, hostings, .. } = &mut self.machines[at];
        let (host, saved) = (
            folder.worker.clone().expect("a worker").0,
            &mut folder.guests.entry(guest).or_default().1,
        );
        if duty == Duty::None {
            *saved = None;
            hostings.remove(&guest);
            return self.stop(at, |it| [Role::Guest(guest), Role::Reporter(guest)].contains(&it));
        }
        let saved = saved.clone();
        hostings.insert(guest, hosting);
        if duty == Duty::Shared && self.core(at, Role::Reporter(guest)).is_none() {
            let parts = (Reporter::new(host, guest, self.dice.rng()), self.mirror(at), saved);
            self.net.connect(
                (at, Role::Reporter(guest)),
                Core::Reporter(parts.into()),
                FakeDisk::new(),
                None,
            );
        }
        if self.core(at, Role::Guest(guest)).is_none() {
            self.start_guest(at, guest, false);
        }
    }

    fn save_key(&mut self, at: usize, guest: Address, key: StandbyKey) {
        self.machines[at].folder.guests.entry(guest).or_default().1 = Some(key);
        if !matches!(self.core(at, Role::Guest(guest)), Some(Core::Worker(_))) {
            self.start_guest(at, guest, false);
        }
    }
}
