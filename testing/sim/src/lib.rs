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

use std::{collections::BTreeMap, fmt, panic};
use tracing_subscriber::fmt::format::Writer;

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

/// From now on, prints what happens with its virtual time and machine. Only the first call counts.
pub fn trace(filter: &str) {
    let clock: fn(&mut Writer<'_>) -> fmt::Result = |to| to.write_str(&world::whereabouts());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(clock);
    let _ = log.with_target(false).with_level(false).with_ansi(false).try_init();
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
