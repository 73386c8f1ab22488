//! The production quotas, which charge what a node's mirror keeps to an institute.

use super::{Process, lock};
use sealrun_mirror::blobs::Gate;
use std::collections::BTreeMap;

impl Process {
    pub(super) fn set_gate(&mut self) {
        lock(&self.quotas).keep_only(self.mirror.usage().map(|(worker, _)| worker));
        let (quotas, router) = (self.quotas.clone(), self.router.clone());
        let same = quotas.clone();
        let (counts, logins) = (quotas.clone(), router.clone());
        let gate =
            Gate::new(move |worker, bytes| lock(&quotas).admit(worker, bytes, &lock(&router)))
                .with_room(move |worker| lock(&same).room(worker))
                .with_redirects(move |worker| lock(&counts).admit_redirect(worker, &lock(&logins)));
        self.blobs.blobs.set_gate(gate.clone());
        self.mirror.set_gate(gate);
    }

    pub(super) fn audit_storage(&mut self) {
        let (router, mut quotas) = (lock(&self.router), lock(&self.quotas));
        if router.policy().institutes().next().is_none() {
            return;
        }
        let mut usage = BTreeMap::from_iter(self.mirror.usage());
        for (worker, bytes) in self.blobs.blobs.usage() {
            *usage.entry(worker).or_default() += bytes;
        }
        usage.keys().for_each(|&worker| quotas.note_login(worker, &router));
        let over_quota = quotas.audit(&Vec::from_iter(usage), router.policy(), router.is_open());
        self.blobs.blobs.set_over_quota(over_quota.clone());
        self.mirror.set_over_quota(over_quota);
    }
}
