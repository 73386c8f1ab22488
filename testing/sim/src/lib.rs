//! Runs the production client, worker, journal, router and mirror on a fake network, clock, disk,
//! runner and blob store. A seed decides everything, so it replays a run exactly.
//!
//! `world` holds the machines and moves time, `story` decides what users do and what goes wrong,
//! `checker` judges only what users and instruments could see, and `custody` follows tasks' output.

mod checker;
mod custody;
mod dice;
mod story;
mod tree;
mod truth;
mod world;

pub use checker::{Promise, Violation};
pub use world::whereabouts;

use std::{collections::BTreeMap, panic};

/// What a run that kept every promise went through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// How often each fault, answer and rare state came up.
    pub counts: BTreeMap<&'static str, u64>,
    /// Depends on the time and order of every event, and on every message's bytes.
    pub fingerprint: u64,
}

pub fn run(seed: u64) -> Result<Report, Violation> {
    panic::catch_unwind(|| story::tell(seed)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err(Violation { promise: Promise::Progress, what: format!("a panic: {text}") })
    })
}

impl Report {
    pub fn add(&mut self, other: &Self) {
        other
            .counts
            .iter()
            .for_each(|(name, count)| *self.counts.entry(name).or_default() += count);
    }

    fn count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }
}
