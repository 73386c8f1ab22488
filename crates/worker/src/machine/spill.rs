//! Reads the outcomes that release 0.3.0 held back on this disk while the relay was busy.
//!
//! A job runs only once, so what such a file says stays true for any copy of the folder. One that
//! is torn is ignored.
//!
//! ```text
//! held-N    Seal(key, "", message [[job, Outcome]…])
//! ```

use super::{Result, Worker};
use sealrun_protocol::{JobId, cipher::Cipher, codec, job::Outcome};
use sealrun_storage::Disk;
use std::collections::{BTreeMap, BTreeSet};

const PREFIX: &str = "held-";

#[derive(Default)]
pub struct Spill {
    /// Each file's jobs whose outcomes are not committed.
    files: BTreeMap<String, BTreeSet<JobId>>,
}

impl Spill {
    /// The job's outcome is committed.
    pub fn note_ended(&mut self, job: &JobId) {
        self.files.values_mut().for_each(|jobs| _ = jobs.remove(job));
    }
}

impl<D: Disk> Worker<D> {
    /// The outcomes that an earlier run held of jobs that are still open.
    pub(super) fn read_spilled(&mut self) -> Result<BTreeMap<JobId, Outcome>> {
        let cipher = Cipher::new(&self.identity.derive("sealrun/1/held"));
        let mut all = BTreeMap::new();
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

    pub(super) fn remove_spilled(&mut self) -> Result {
        for (name, _) in self.spill.files.extract_if(.., |_, jobs| jobs.is_empty()) {
            self.journal.disk().remove(&name)?;
        }
        Ok(())
    }
}
