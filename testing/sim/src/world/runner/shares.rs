//! No machine's running tasks have been told of more cores than it has, or of the same GPU.

use crate::{Promise, world::World};
use sealrun_protocol::JobId;
use sealrun_runner::{Launch, SupervisorId};
use sealrun_worker::Config;
use std::collections::BTreeSet;

/// What a task finds in its variables.
pub struct Share {
    cpus: u64,
    gpus: Vec<String>,
}

impl Share {
    pub fn of(launch: &Launch) -> Option<Self> {
        let cpus = launch.variable("SEALRUN_CPUS")?.parse().expect("a number");
        let gpus = launch.variable("CUDA_VISIBLE_DEVICES")?.split_terminator(',');
        Some(Self { cpus, gpus: gpus.map(Into::into).collect() })
    }
}

impl World {
    /// `running` are all the tasks in this copy's folder, of which `job` has just begun.
    pub(super) fn check_shares(
        &mut self,
        copy: usize,
        job: JobId,
        running: &[(SupervisorId, JobId)],
    ) {
        let shares = Vec::from_iter(running.iter().filter_map(|it| self.shims.shares.get(it)));
        let config = Config::parse(&self.site(copy).settings);
        let (Ok(config), [_, _, ..]) = (config, &shares[..]) else { return };
        if running.iter().any(|it| it.0 != running[0].0) {
            self.report.count("needs: given beside an adopted job");
        }
        let mut gpus = BTreeSet::from_iter(config.resources.gpus());
        let cpus = config.resources.total(Default::default()).cpus;
        if !shares.iter().flat_map(|it| &it.gpus).all(|gpu| gpus.remove(gpu)) {
            self.checker.fail(Promise::Truth, format!("job {job:?} shares a GPU"));
        } else if shares.iter().map(|it| it.cpus).sum::<u64>() > cpus {
            self.checker.fail(Promise::Truth, format!("job {job:?} has another's cores"));
        }
    }
}
