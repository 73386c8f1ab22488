//! A mirror on a fake disk, and workers that call it by hand.

use bytes::Bytes;
use sealrun_mirror::{Error, Mirror, Settings};
use sealrun_protocol::{
    Address, Envelope, Hash, Identity, Now, PublicKeys, Rng,
    mirror::{Answer, Ballot, Entry, MirrorCall, MirrorReply, MirrorState, Position, ToMirror},
    route::{Delivery, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Initiator},
};
use sealrun_storage::fake::FakeDisk;
use std::time::Duration;

pub struct Rig {
    pub disk: FakeDisk,
    pub mirror: Mirror<FakeDisk>,
    pub now: Now,
    settings: Settings,
    rng: Rng,
    pub callers: Vec<Caller>,
}

pub struct Caller {
    pub identity: Identity,
    session: Initiator,
    rng: Rng,
    pub calls: u64,
}

/// Entries as a worker would chain them. Index 0 has sequence number 1.
#[derive(Clone, Default)]
pub struct Chain(pub Vec<Vec<u8>>);

pub fn small() -> Settings {
    Settings {
        min_free_bytes: 20_000,
        segment_bytes: 4096,
        checkpoint_bytes: 20_000,
        preallocate_bytes: 1024,
        least_hole_bytes: 1,
        ..Settings::default()
    }
}

pub fn ballot(term: u64) -> Ballot {
    Ballot { term, candidate: 7 }
}

pub fn append(term: u64, restart: bool) -> ToMirror {
    ToMirror::Append { ballot: ballot(term), restart, frees: false, backed_from: None }
}

impl Rig {
    pub fn new(settings: Settings) -> Self {
        Self::seeded(settings, 1)
    }

    pub fn seeded(settings: Settings, seed: u64) -> Self {
        let (disk, mut rng, now) = (FakeDisk::new(), Rng::seeded(seed), Now::default());
        let mirror = Mirror::open(disk.clone(), settings.clone(), rng.fork(), now).unwrap();
        let callers = (0..2).map(|seed| Caller::new(seed, mirror.identity().public())).collect();
        Self { disk, mirror, now, settings, rng, callers }
    }

    /// After a kill or a power loss.
    pub fn reopen(&mut self) -> Result<(), Error> {
        self.mirror =
            Mirror::open(self.disk.clone(), self.settings.clone(), self.rng.fork(), self.now)?;
        for caller in &mut self.callers {
            let keys = self.mirror.identity().public();
            caller.session = Initiator::new(&caller.identity, keys, &mut caller.rng).unwrap();
        }
        Ok(())
    }

    pub fn address(&self, who: usize) -> Address {
        self.callers[who].identity.address()
    }

    pub fn send(&mut self, who: usize, call: ToMirror, data: &[u8]) -> Result<(), Error> {
        let event = self.callers[who].call(call, data);
        self.mirror.handle_link(&event, self.now)?;
        self.mirror.flush(self.now)
    }

    pub fn sync(&mut self) -> Result<(), Error> {
        self.disk.finish_syncs();
        self.mirror.handle_synced(self.now)
    }

    pub fn reply(&mut self, who: usize) -> Option<(MirrorReply, Bytes)> {
        self.mirror.poll_command().map(|command| self.callers[who].open(command))
    }

    pub fn try_call(
        &mut self,
        who: usize,
        call: ToMirror,
        data: &[u8],
    ) -> Result<(MirrorReply, Bytes), Error> {
        self.send(who, call, data)?;
        self.sync()?;
        Ok(self.reply(who).expect("a reply"))
    }

    pub fn call(&mut self, who: usize, call: ToMirror, data: &[u8]) -> Answer {
        self.try_call(who, call, data).unwrap().0.answer
    }

    /// Without the mirror's clock.
    pub fn state(&mut self, who: usize) -> MirrorState {
        let state = self.try_call(who, ToMirror::Probe, &[]).unwrap().0.state;
        assert_eq!(state.wall_ms, Some(self.now.wall_ms));
        MirrorState { wall_ms: None, ..state }
    }

    pub fn read_all(&mut self, who: usize) -> Result<Vec<u8>, Error> {
        let (mut all, mut seq) = (Vec::new(), self.state(who).first_seq);
        loop {
            let (_, data) = self.try_call(who, ToMirror::Read(seq, None), &[])?;
            let mut rest = &data[..];
            while let Ok((entry, after)) = Entry::parse(rest) {
                (seq, rest) = (entry.seq + 1, after);
            }
            if data.is_empty() {
                return Ok(all);
            }
            all.extend_from_slice(&data);
        }
    }

    pub fn pass(&mut self, time: Duration) -> Result<(), Error> {
        let end = self.now.tick + time;
        while let Some(at) = self.mirror.poll_timeout().filter(|&at| at <= end) {
            self.now.tick = self.now.tick.max(at);
            self.mirror.handle_timeout(self.now)?;
            self.sync()?;
        }
        self.now.tick = end;
        Ok(())
    }
}

impl Caller {
    pub fn new(seed: u64, mirror: &PublicKeys) -> Self {
        let mut rng = Rng::seeded(100 + seed);
        let identity = Identity::generate(&mut rng);
        let session = Initiator::new(&identity, mirror, &mut rng).unwrap();
        Self { identity, session, rng, calls: 0 }
    }

    pub fn call(&mut self, call: ToMirror, data: &[u8]) -> LinkEvent {
        self.calls += 1;
        let head =
            self.session.seal(&MirrorCall(self.calls, call), DataDigest::of(data), &mut self.rng);
        let from = Route::control(self.identity.address());
        LinkEvent::Delivery(Delivery { from, head, data: Bytes::copy_from_slice(data) })
    }

    pub fn open(&mut self, command: LinkCommand) -> (MirrorReply, Bytes) {
        let LinkCommand::Send(datagram) = command else { panic!("not a datagram") };
        let Ok(Envelope::Reply(sealed)) = Envelope::decode(&datagram.to[0].1) else {
            panic!("not a reply")
        };
        (self.session.open(sealed, DataDigest::of(&datagram.data)).unwrap(), datagram.data)
    }
}

impl Chain {
    pub fn grown(mut self, term: u64, count: usize, bytes: usize) -> Self {
        for _ in 0..count {
            let seq = self.0.len() + 1;
            let previous = if seq == 1 { Hash::default() } else { self.at(seq - 1).link };
            self.0.push(
                [Entry::header(term, seq as u64, previous, bytes), vec![seq as u8 | 1; bytes]]
                    .concat(),
            );
        }
        self
    }

    pub fn cut(&self, last_seq: usize) -> Self {
        Self(self.0[..last_seq].to_vec())
    }

    pub fn at(&self, seq: usize) -> Position {
        Entry::parse(&self.0[seq - 1]).unwrap().0.position()
    }

    pub fn data(&self, from: usize, through: usize) -> Vec<u8> {
        self.0[from - 1..through].concat()
    }
}
