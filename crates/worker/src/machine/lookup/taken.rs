//! Whether a reagent's key is taken: its job has started, may have, or still may.

use super::keys::KeyUse;
use crate::{
    machine::{Result, Worker},
    state::{
        Phase,
        ledger::{KeyHome, KeyId, NameId},
        record::Record,
    },
};
use sealrun_protocol::coordinator::Family;
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// In any spelling, or as a lookalike. With a name, only that user's jobs count.
    pub(in crate::machine) fn is_taken(&mut self, key: &str, by: Option<&String>) -> Result<bool> {
        let lookalikes = self.spent_lookalikes(key)?.into_iter().map(|(_, used)| used);
        for used in self.shared_uses(key)?.into_iter().chain(lookalikes) {
            if by.is_none_or(|name| used.entry.id.name() == NameId::new(name))
                && self.may_consume(&used)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The hashes that an entry of the ledger is found by, if it takes a reagent.
    pub(in crate::machine) fn taken_as(&mut self, id: KeyId) -> Result<Option<Vec<Family>>> {
        let entry = self.state.keys.of_family(id.family()).into_iter().find(|it| it.id == id);
        let Some(entry) = entry else { return Ok(None) };
        let used = self.key_use(entry)?;
        if !self.is_shared(&used) || !self.may_consume(&used)? {
            return Ok(None);
        }
        let (refolded, unpadded) = match entry.home {
            KeyHome::Job(job) => {
                let accepted = self.accepted(job, self.state.jobs[&job])?;
                (accepted.refolded(), accepted.unpadded())
            }
            KeyHome::Spent(seq) => self.find(seq, |record| match record {
                Record::SpentKey(it) if it.key == id => Some((it.refolded, it.unpadded)),
                _ => None,
            })?,
        };
        let families = [Some(id.family()), refolded.map(|it| it.family()), unpadded];
        Ok(Some(families.into_iter().flatten().collect()))
    }

    fn may_consume(&mut self, used: &KeyUse) -> Result<bool> {
        let started = match (used.expired, self.state.jobs.get(&used.job).copied()) {
            (Some(summary), _) => summary.started,
            (None, Some(known)) if known.phase == Phase::Ended => {
                self.ending(used.job, known)?.summary.started
            }
            (None, _) => None,
        };
        Ok(started != Some(false) && !used.work.is_cancel() || used.may_follow_a_run())
    }
}
