//! Work that is done in small steps: punching holes, and reading the live entries of one segment at
//! a time, to find damage before a worker needs them.

use super::{Store, record::Location};
use crate::{Error, Settings};
use sealrun_protocol::Address;
use sealrun_storage::Disk;
use std::{cmp::Reverse, time::Duration};

const HOLES_PER_STEP: usize = 64;
const PUNCH_PAUSE: Duration = Duration::from_millis(4);
/// At most 1 MiB a second is checked.
const SCRUB_BYTES: usize = 256 * 1024;
const SCRUB_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Cleaner {
    /// Entries still to check, the next one last.
    plan: Vec<(Location, Address, u64)>,
    /// The segment that the running check looks at next.
    scrub_from: Option<u32>,
    scrub_at: Duration,
}

impl Cleaner {
    /// Does a little. Returns how long to pause, or `None` if there is nothing more to do.
    pub fn step<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        settings: &Settings,
        tick: Duration,
    ) -> Result<Option<Duration>, Error> {
        if store.log.punch(HOLES_PER_STEP)? {
            return Ok(Some(PUNCH_PAUSE));
        }
        if self.plan.is_empty() {
            let Some(segment) = self.next_to_scrub(store, settings, tick) else { return Ok(None) };
            self.plan = entries_in(store, segment);
        }
        let mut checked = Vec::new();
        while checked.len() < SCRUB_BYTES
            && let Some((at, worker, seq)) = self.plan.pop()
        {
            if store.worker(&worker).and_then(|worker| worker.locate(seq)) == Some(at) {
                store.send(at, None, &mut checked)?;
            }
        }
        Ok(Some(SCRUB_PAUSE))
    }

    fn next_to_scrub<D>(
        &mut self,
        store: &Store<D>,
        settings: &Settings,
        tick: Duration,
    ) -> Option<u32> {
        if self.scrub_from.is_none() && tick >= self.scrub_at {
            (self.scrub_from, self.scrub_at) = (Some(0), tick + settings.scrub_interval);
        }
        let next = store.index.live.range(self.scrub_from?..).next().map(|(&segment, _)| segment);
        self.scrub_from = next.map(|segment| segment + 1);
        next
    }
}

fn entries_in<D>(store: &Store<D>, segment: u32) -> Vec<(Location, Address, u64)> {
    let mut plan = Vec::new();
    for (&address, worker) in &store.index.workers {
        let inside = worker.entries().enumerate().filter(|(_, at)| at.place().segment == segment);
        plan.extend(inside.map(|(index, at)| (at, address, worker.first_seq() + index as u64)));
    }
    plan.sort_unstable_by_key(|&(at, ..)| Reverse(at));
    plan
}
