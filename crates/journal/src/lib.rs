//! A worker's log of sealed, chained entries. See `docs/journal.md`.

mod error;
mod log;
mod manifest;
mod status;

pub use error::{Error, Result};
pub use log::release;
pub use status::{MirrorHealth, MirrorRole, MirrorStatus, Phase, Repair, Status};

use log::Log;
use manifest::{Manifest, Recovery};
use sealrun_disk::Disk;
use sealrun_protocol::{
    Address, Epoch, Identity, Now, PublicKeys, Rng,
    limits::MAX_ENTRY_PAYLOAD_BYTES,
    route::{LinkCommand, LinkEvent},
};
use std::{sync::Arc, time::Duration};

const SPACE_RETRY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Settings {
    /// Mirrors that the lab runs itself, to use in place of the relay's.
    pub own_mirrors: Vec<Address>,
    /// The worker is being rebuilt, so an empty disk must wait until its log is found.
    pub recovering: bool,
    /// Disk space set aside for the outcomes of jobs that are already accepted.
    pub reserve_bytes: u64,
    /// A segment file ends with the entry that takes it past this size.
    pub segment_bytes: usize,
}

/// The log, as a state machine. So far an entry is committed once it is synced locally.
///
/// The journal adds entries of its own in any call that takes `&mut self`.
pub struct Journal<D> {
    log: Log<D>,
    rng: Rng,
    repair: Option<Repair>,
    term: u64,
    /// The record of this term, or 0 before it is appended.
    term_seq: u64,
    first_seq: u64,
    now: Now,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            own_mirrors: Vec::new(),
            recovering: false,
            reserve_bytes: 1 << 20,
            segment_bytes: 8 << 20,
        }
    }
}

impl<D: Disk> Journal<D> {
    /// An empty disk is a new or a recovering worker.
    pub fn open(
        disk: D,
        identity: Arc<Identity>,
        settings: Settings,
        mut rng: Rng,
        now: Now,
    ) -> Result<Self> {
        let (log, repair) = Log::open(disk, &identity, &settings, rng.fork())?;
        if let Some(repair) = repair {
            tracing::warn!(?repair, "the journal was repaired");
        }
        let (term, first_seq) = (log.term() + 1, log.first_seq());
        let mut journal = Self { log, rng, repair, term, term_seq: 0, first_seq, now };
        journal.handle_timeout(now)?;
        Ok(journal)
    }

    /// Takes every link event but the deliveries whose envelope is a call.
    pub fn handle_link(&mut self, _event: &LinkEvent, now: Now) -> Result<()> {
        self.now = now;
        Ok(())
    }

    /// Call it when [`Disk::synced`] has news.
    pub fn handle_synced(&mut self, now: Now) -> Result<()> {
        self.now = now;
        self.log.handle_synced()?;
        if let Some(manifest) =
            self.log.manifest().filter(|_| self.log.manifest_seq() <= self.committed())
        {
            self.first_seq = manifest.first_seq;
            self.log.drop_before(self.first_seq)?;
        }
        Ok(())
    }

    pub fn handle_timeout(&mut self, now: Now) -> Result<()> {
        self.log.use_freed_space()?;
        if self.term_seq == 0 && !self.log.is_fenced() && self.log.save_term(self.term)? {
            let mut manifest = self.log.manifest().cloned().unwrap_or_default();
            if self.last_seq() == 0 || self.log.is_damaged() {
                manifest.epoch = Epoch(self.rng.bytes());
                manifest.first_seq = manifest.first_seq.max(1);
            }
            self.term_seq = self.log.append_manifest(self.term, manifest);
        }
        self.flush(now)
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        None
    }

    /// When to call [`Self::handle_timeout`], on the scale of [`Now::tick`].
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.log.wants_space().then_some(self.now.tick + SPACE_RETRY)
    }

    pub fn phase(&self) -> Phase {
        match self.committed() {
            _ if self.log.is_fenced() => Phase::Fenced,
            0 => Phase::Starting,
            _ => Phase::Leading,
        }
    }

    /// Meaningful once leading.
    pub fn epoch(&self) -> Epoch {
        self.log.manifest().map(|manifest| manifest.epoch).unwrap_or_default()
    }

    pub fn first_seq(&self) -> u64 {
        self.first_seq
    }

    pub fn last_seq(&self) -> u64 {
        self.log.last().seq
    }

    /// The last entry that can no longer be lost, or 0 until leading.
    pub fn committed(&self) -> u64 {
        if (1..=self.log.synced()).contains(&self.term_seq) { self.log.synced() } else { 0 }
    }

    /// Any entry from [`Self::first_seq`] to [`Self::last_seq`]. The journal's own are `None`.
    pub fn read(&mut self, seq: u64) -> Result<Option<Vec<u8>>> {
        self.log.read(seq)
    }

    /// Visits every payload from [`Self::first_seq`] on.
    pub fn replay(&mut self, visit: impl FnMut(u64, &[u8])) -> Result<()> {
        self.log.replay(self.first_seq, visit)
    }

    /// Adds entry `last_seq() + 1` in memory. [`Self::flush`] sets it on its way.
    pub fn append(&mut self, payload: &[u8]) -> Result<u64> {
        if payload.len() > MAX_ENTRY_PAYLOAD_BYTES {
            return Err(Error::TooLarge(payload.len()));
        }
        self.check_leading()?;
        Ok(self.log.append(self.term, payload))
    }

    /// Starts to commit all that has been appended. Several flushes may be in flight.
    pub fn flush(&mut self, now: Now) -> Result<()> {
        self.now = now;
        self.log.flush()
    }

    /// Appends a record that the entries before `upto` are no longer needed. Once that is
    /// committed, [`Self::first_seq`] is `upto`.
    pub fn trim(&mut self, upto: u64) -> Result<()> {
        let upto = upto.min(self.last_seq() + 1);
        self.amend(|manifest| manifest.first_seq = manifest.first_seq.max(upto))
    }

    /// Whether new work should be accepted. Entries are taken either way.
    pub fn has_room(&self) -> bool {
        self.log.has_room()
    }

    /// Keeps the worker's keys, sealed to its owner, on every mirror.
    pub fn set_recovery(&mut self, owner: Address, envelope: Vec<u8>) {
        let _ = self.amend(|manifest| manifest.recovery = Some(Recovery { owner, envelope }));
    }

    pub fn has_recovery(&self) -> bool {
        self.log.manifest().is_some_and(|manifest| manifest.recovery.is_some())
    }

    /// The mirrors that should hold results.
    pub fn mirrors(&self) -> Vec<PublicKeys> {
        Vec::new()
    }

    /// The owner's word that this mirror will never answer again.
    pub fn declare_dead(&mut self, _mirror: Address) {}

    pub fn set_own_mirrors(&mut self, _mirrors: Vec<Address>) {}

    pub fn status(&self) -> Status {
        Status {
            phase: self.phase(),
            term: self.term,
            epoch: self.epoch(),
            entries: self.last_seq() + 1 - self.first_seq,
            bytes: self.log.bytes(),
            last_seq: self.last_seq(),
            committed: self.committed(),
            has_room: self.has_room(),
            repair: self.repair,
            mirrors: Vec::new(),
            waiting_for: self.log.wants_space().then(|| "space on the worker's disk".into()),
        }
    }

    fn check_leading(&self) -> Result<()> {
        if self.phase() == Phase::Leading { Ok(()) } else { Err(Error::NotLeading) }
    }

    fn amend(&mut self, change: impl FnOnce(&mut Manifest)) -> Result<()> {
        self.check_leading()?;
        let mut manifest = self.log.manifest().cloned().unwrap_or_default();
        change(&mut manifest);
        if self.log.manifest() != Some(&manifest) {
            self.log.append_manifest(self.term, manifest);
        }
        self.log.flush()
    }
}
