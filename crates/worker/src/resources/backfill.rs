//! Jobs get resources in the order in which their turns came. A later one goes first only where it
//! cannot delay an earlier one, however long either runs.

use super::Ledger;
use sealrun_protocol::{Address, Amount, JobId};
use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

/// A job has room kept on one machine, then on two after this long, and on one more for each doubling.
/// Room on all of them would idle the pool, and the first may be busy for days.
const WIDEN_AFTER: Duration = Duration::from_secs(60);

pub struct Waiter<'a> {
    pub job: JobId,
    pub waited: Duration,
    pub hosts: Vec<Host<'a>>,
}

/// A machine that is large enough for a job, and has a slot for it.
pub struct Host<'a> {
    pub address: Address,
    pub ledger: &'a Ledger,
    pub needs: Amount,
    /// Of those on which the job fits, it goes to the one with the least.
    pub load: f64,
}

#[derive(Clone, Copy)]
struct Kept {
    waiters: usize,
    spare: Amount,
}

pub fn first_to_fit<'a>(waiters: impl Iterator<Item = Waiter<'a>>) -> Option<(JobId, Address)> {
    let mut all = BTreeMap::new();
    for Waiter { job, waited, mut hosts } in waiters {
        for host in &hosts {
            all.entry(host.address)
                .or_insert_with(|| Kept { waiters: 0, spare: host.ledger.free() });
        }
        let fitting = hosts.iter().filter(|it| it.needs.fits_in(all[&it.address].spare));
        if let Some(host) = fitting.min_by(|a, b| a.load.total_cmp(&b.load)) {
            return Some((job, host.address));
        }
        // The choice must not change as other jobs come and go.
        hosts.sort_by_cached_key(|it| {
            (all[&it.address].waiters, Reverse(it.ledger.total.parts()), it.address)
        });
        let width = 1 + (1 + waited.as_secs() / WIDEN_AFTER.as_secs()).ilog2();
        for host in hosts.iter().take(width as usize) {
            let Kept { waiters, spare } = all[&host.address];
            let spare = spare.least(host.ledger.spare_beside(host.needs));
            all.insert(host.address, Kept { waiters: waiters + 1, spare });
        }
    }
    None
}
