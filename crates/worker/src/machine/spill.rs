//! Keeps held outcomes on this disk, so that a power cut does not interrupt a job that has ended.
//!
//! They cannot go in the journal yet, since the starts behind them could not commit. A job runs only
//! once, so what such a file says stays true for any copy of the folder. One that is torn is ignored.
//!
//! ```text
//! held-N    Seal(key, "", message [[job, Outcome]…])
//! ```

use super::{Result, Worker};
use sealrun_protocol::{JobId, cipher::Cipher, codec, job::Outcome};
use sealrun_storage::{Disk, is_full};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

const PREFIX: &str = "held-";
/// Outcomes share a sync for this long, and many get their turn first.
const GATHERING: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Spill {
    unwritten: BTreeMap<JobId, Outcome>,
    write_at: Option<Duration>,
    /// Each file's jobs whose outcomes are not committed.
    files: BTreeMap<String, BTreeSet<JobId>>,
}

impl Spill {
    pub fn add(&mut self, job: JobId, outcome: Outcome, now: Duration) {
        self.unwritten.insert(job, outcome);
        self.write_at.get_or_insert(now + GATHERING);
    }

    /// The job's outcome is committed.
    pub fn note_ended(&mut self, job: &JobId) {
        self.unwritten.remove(job);
        self.files.values_mut().for_each(|jobs| _ = jobs.remove(job));
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.write_at
    }
}

impl<D: Disk> Worker<D> {
    /// The outcomes that an earlier run held of jobs that are still open.
    pub(super) fn read_spilled(&mut self) -> Result<BTreeMap<JobId, Outcome>> {
        let (cipher, mut all) = (self.spill_cipher(), BTreeMap::new());
        let disk = self.journal.disk();
        for name in disk.list()?.into_iter().filter(|name| name.starts_with(PREFIX)) {
            let mut sealed = disk.read(&name)?;
            let opened = cipher.open(&[], &mut sealed).ok();
            let mut held: Vec<(JobId, Outcome)> = opened.map_or(Ok(Vec::new()), codec::decode)?;
            held.retain(|(job, _)| self.state.jobs.get(job).is_some_and(|it| !it.phase.is_final()));
            self.spill.files.insert(name, held.iter().map(|(job, _)| *job).collect());
            all.extend(held);
        }
        Ok(all)
    }

    pub(super) fn advance_spill(&mut self) -> Result {
        for (name, _) in self.spill.files.extract_if(.., |_, jobs| jobs.is_empty()) {
            self.journal.disk().remove(&name)?;
        }
        let is_due = self.spill.write_at.take_if(|at| *at <= self.now.tick).is_some();
        if !is_due || self.spill.unwritten.is_empty() {
            return Ok(());
        }
        let held = Vec::from_iter(mem::take(&mut self.spill.unwritten));
        let (name, mut sealed) = (format!("{PREFIX}{}", self.rng.u64()), codec::encode(&held));
        self.spill_cipher().seal(&[], &mut sealed, 0, &mut self.rng);
        let disk = self.journal.disk();
        match disk.write_at(&name, 0, &sealed) {
            Ok(()) => {
                disk.start_sync();
                self.spill.files.insert(name, held.iter().map(|(job, _)| *job).collect());
                Ok(())
            }
            // The journal has a reserve for them.
            Err(error) if is_full(&error) => {
                if disk.exists(&name)? {
                    disk.remove(&name)?;
                }
                held.into_iter().try_for_each(|(job, _)| self.stop_holding(job))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn spill_cipher(&self) -> Cipher {
        Cipher::new(&self.identity.derive("sealrun/1/held"))
    }
}
