use bytes::Bytes;
use sealrun_journal::{Attachments, Journal, Phase};
use sealrun_mirror::Mirror;
use sealrun_protocol::{
    Address, Identity, Now, Rng, Secret,
    route::{Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
};
use sealrun_storage::fake::FakeDisk;
use std::{
    error::Error,
    sync::{Arc, LazyLock},
    time::Duration,
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

static WORKER: LazyLock<Arc<Identity>> =
    LazyLock::new(|| Arc::new(Identity::from_seed(Secret([2; 32]))));
static DISKS: LazyLock<[FakeDisk; 2]> = LazyLock::new(|| {
    let disks = [FakeDisk::new(), FakeDisk::new()];
    for _term in 0..3 {
        assert!(Pair::open(disks.clone()).unwrap().work().unwrap());
        disks.iter().for_each(|disk| disk.kill(0));
    }
    disks
});

/// A journal and its one mirror, with files so small that a few entries fill several.
pub struct Pair {
    journal: Journal<FakeDisk>,
    mirror: Mirror<FakeDisk>,
    disks: [FakeDisk; 2],
    now: Now,
}

impl Pair {
    /// The journal's disk and the mirror's, after three terms of appends and trims.
    pub fn used_disks() -> [FakeDisk; 2] {
        DISKS.each_ref().map(FakeDisk::copy)
    }

    pub fn open(disks: [FakeDisk; 2]) -> Result<Self> {
        let now = Now { tick: Duration::ZERO, wall_ms: 1_800_000_000_000 };
        let small = sealrun_journal::Settings {
            reserve_bytes: 1,
            segment_bytes: 500,
            ..Default::default()
        };
        let journal = Journal::open(disks[0].clone(), WORKER.clone(), small, Rng::seeded(1), now)?;
        let small = sealrun_mirror::Settings {
            segment_bytes: 1000,
            checkpoint_bytes: 1500,
            preallocate_bytes: 0,
            maintenance_interval: Duration::from_secs(1),
            ..Default::default()
        };
        let mirror = Mirror::open(disks[1].clone(), small, Rng::seeded(2), now)?;
        Ok(Self { journal, mirror, disks, now })
    }

    pub fn worker() -> Address {
        WORKER.address()
    }

    pub fn last_seq(&self) -> u64 {
        self.journal.last_seq()
    }

    /// Whether the journal came to lead.
    pub fn lead(&mut self) -> Result<bool> {
        self.journal.handle_link(&LinkEvent::Up, self.now)?;
        (0..3).try_for_each(|_| self.pass_a_second())?;
        Ok(self.journal.phase() == Phase::Leading)
    }

    /// As [`Self::lead`], then appends and trims. Panics on a payload that nobody appended.
    pub fn work(&mut self) -> Result<bool> {
        if !self.lead()? {
            return Ok(false);
        }
        self.journal.replay(|seq, payload| assert_eq!(payload, seq.to_be_bytes()))?;
        (0..6).try_for_each(|_| self.append(Vec::new()))?;
        self.trim(self.journal.first_seq() + 2).map(|()| true)
    }

    pub fn append(&mut self, attachments: Vec<u8>) -> Result<()> {
        let attachments = Attachments { bytes: attachments, ..Attachments::default() };
        self.journal.append_with(&(self.last_seq() + 1).to_be_bytes(), attachments)?;
        self.pass_a_second()
    }

    pub fn trim(&mut self, upto: u64) -> Result<()> {
        self.journal.trim(upto)?;
        self.pass_a_second()
    }

    /// Gives the mirror a datagram from a stranger.
    pub fn deliver(&mut self, head: Bytes, data: Bytes) -> Result<()> {
        let from = Route::control(Address::default());
        self.mirror.handle_link(&LinkEvent::Delivery(Delivery { from, head, data }), self.now)?;
        self.pass_a_second()
    }

    fn pass_a_second(&mut self) -> Result<()> {
        self.now.tick += Duration::from_secs(1);
        self.journal.handle_timeout(self.now)?;
        self.mirror.handle_timeout(self.now)?;
        // Bounded, since the two may disagree for good.
        for _ in 0..50 {
            if !self.exchange()? {
                break;
            }
        }
        Ok(())
    }

    fn exchange(&mut self) -> Result<bool> {
        let Self { journal, mirror, disks, now } = self;
        let mut busy = false;
        while let Some(command) = journal.poll_command() {
            busy = true;
            if matches!(command, LinkCommand::ListMirrors) {
                let keys = Some(mirror.identity().public().clone());
                let node = MirrorInfo {
                    node: "a".into(),
                    keys,
                    up: true,
                    draining: false,
                    id: None,
                    ..MirrorInfo::default()
                };
                journal.handle_link(&LinkEvent::Mirrors(vec![node]), *now)?;
            }
            for event in deliveries(command, &WORKER) {
                mirror.handle_link(&event, *now)?;
            }
        }
        mirror.flush(*now)?;
        busy |= disks[0].finish_syncs() | disks[1].finish_syncs();
        mirror.handle_synced(*now)?;
        journal.handle_synced(*now)?;
        while let Some(command) = mirror.poll_command() {
            busy = true;
            for event in deliveries(command, mirror.identity()) {
                journal.handle_link(&event, *now)?;
            }
        }
        Ok(busy)
    }
}

fn deliveries(command: LinkCommand, sender: &Identity) -> Vec<LinkEvent> {
    let LinkCommand::Send(datagram) = command else { return Vec::new() };
    let from = Route::control(sender.address());
    let deliver =
        |(_, head)| LinkEvent::Delivery(Delivery { from, head, data: datagram.data.clone() });
    datagram.to.into_iter().map(deliver).collect()
}
