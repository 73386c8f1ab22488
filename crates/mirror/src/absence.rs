//! Which workers may have gone on without this mirror while it was stopped, frozen or off the relay.
//!
//! Their owner may have declared it dead, or its host forgotten it, and a new epoch may have signed
//! other outcomes than it holds. A majority of the members cannot rule that out if all were away.

use sealrun_protocol::Address;
use std::{collections::BTreeSet, time::Duration};

/// A mirror whose timer is this late was frozen.
const FROZEN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Absence {
    workers: BTreeSet<Address>,
    /// Those that another mirror has asked about since.
    asked: BTreeSet<Address>,
    /// The last timer that was found late.
    missed: Option<Duration>,
    /// When the link went down, if it was up before.
    down_at: Option<Duration>,
    is_up: bool,
}

impl Absence {
    /// Says so once for each freeze. `due` is when the mirror should have been woken at the latest.
    pub fn has_thawed(&mut self, due: Duration, now: Duration) -> bool {
        now > due + FROZEN_AFTER && self.missed.replace(due) != Some(due)
    }

    pub fn handle_down(&mut self, now: Duration) {
        if std::mem::take(&mut self.is_up) {
            self.down_at = Some(now);
        }
    }

    /// Returns whether the login ends an absence. A quick change of node is none.
    pub fn handle_up(&mut self, now: Duration) -> bool {
        self.is_up = true;
        self.down_at.take().is_none_or(|at| now > at + FROZEN_AFTER)
    }

    pub fn handle_return(&mut self, workers: impl IntoIterator<Item = Address>) {
        self.workers = workers.into_iter().collect();
        self.asked.clear();
    }

    /// Only once, or two mirrors that were both away would keep asking each other.
    pub fn is_first_question(&mut self, worker: Address) -> bool {
        self.workers.contains(&worker) && self.asked.insert(worker)
    }

    /// That worker, or its other members, have shown that it still has this mirror.
    pub fn settle(&mut self, worker: Address) {
        self.workers.remove(&worker);
    }

    pub fn unsettled(&self) -> &BTreeSet<Address> {
        &self.workers
    }
}
