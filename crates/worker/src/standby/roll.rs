//! What the running copy of a coordinator or pool has heard from its hosts.

use sealrun_journal::Journal;
use sealrun_protocol::{
    Address,
    standby::{Foothold, HOSTS, HostReport, Readiness},
};
use sealrun_storage::Disk;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Roll(BTreeMap<Address, Option<HostReport>>);

impl Roll {
    /// Those that the roster names, and has not removed from the fleet.
    pub fn set_hosts(&mut self, hosts: impl Iterator<Item = Address>) {
        self.0 = hosts.map(|host| (host, self.0.get(&host).copied().flatten())).collect();
    }

    pub fn has(&self, host: Address) -> bool {
        self.0.contains_key(&host)
    }

    /// Returns a foothold if the caller is to have the key.
    pub fn handle_report(
        &mut self,
        caller: Address,
        report: HostReport,
        journal: &mut Journal<impl Disk>,
    ) -> Option<Foothold> {
        *self.0.get_mut(&caller)? = Some(report);
        let mirrors = Vec::from_iter(self.0.values().flatten().map(|it| it.mirror));
        if mirrors.len() == HOSTS {
            journal.set_hosts_mirrors(mirrors);
        }
        journal.foothold()
    }

    pub fn readiness(&self, journal: &Journal<impl Disk>, can_commit: bool) -> Readiness {
        let is_ready = |it: HostReport| it.has_key && journal.can_count_on(it.mirror);
        let ready = self.0.iter().filter(|(_, report)| report.is_some_and(is_ready));
        Readiness { can_commit, hosts: ready.map(|(&host, _)| host).collect() }
    }
}
