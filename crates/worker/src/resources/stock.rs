//! A worker's own resources, and each started job's share of them.

use super::Ledger;
use crate::Config;
use minicbor::{Decode, Encode};
use sealrun_protocol::{Amount, JobId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Stock {
    /// What counts where the settings are silent.
    pub machine: Amount,
    ledger: Ledger,
    gpus: Vec<String>,
    shares: BTreeMap<JobId, Share>,
    too_large: BTreeMap<String, String>,
}

/// It is recorded with the job's start, so a later process knows it whatever the settings then say.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Share {
    #[n(0)]
    pub amount: Amount,
    #[n(1)]
    pub gpus: Vec<String>,
}

impl Stock {
    /// Jobs keep the shares that they have.
    pub fn configure(&mut self, config: &Config) {
        self.ledger.total = config.resources.total(self.machine);
        self.gpus = config.resources.gpus().to_vec();
        self.too_large = config.too_large(self.machine);
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// See [`Amount::excess`].
    pub fn excess_of(&self, task: &str) -> Option<&String> {
        self.too_large.get(task)
    }

    pub fn shares(&self) -> &BTreeMap<JobId, Share> {
        &self.shares
    }

    /// Whether the job has what the settings now give it.
    pub fn suits(&self, job: &JobId, needs: Option<Amount>) -> bool {
        let share = self.shares.get(job);
        share.map(|it| it.amount) == needs
            && share.iter().flat_map(|it| &it.gpus).all(|gpu| self.gpus.contains(gpu))
    }

    /// That much must be free.
    pub fn choose(&self, amount: Amount) -> Share {
        let is_free = |gpu: &&String| self.shares.values().all(|it| !it.gpus.contains(gpu));
        let gpus = self.gpus.iter().filter(is_free).take(amount.gpus as usize).cloned().collect();
        Share { amount, gpus }
    }

    pub fn give(&mut self, job: JobId, share: Share) {
        self.ledger.add(share.amount);
        self.shares.insert(job, share);
    }

    pub fn release(&mut self, job: &JobId) {
        if let Some(share) = self.shares.remove(job) {
            self.ledger.remove(share.amount);
        }
    }
}
