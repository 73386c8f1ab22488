//! Counts a tick's datagrams as a sign of how many packets lingering would save.

use super::Sender;
use sealrun_protocol::route::Route;
use std::collections::HashMap;

/// So many of one caller's already share packets. If more counted, one connection could make
/// everybody's messages wait.
const MOST_PER_CALLER: u64 = 50;

#[derive(Default)]
pub struct Demand {
    by_caller: HashMap<(u64, u64), u64>,
}

impl Demand {
    /// A reply counts for the party that called.
    pub fn note(&mut self, from: Sender, to: Option<Route>) {
        let caller = match to {
            Some(Route::Back { node, connection }) => (node, connection),
            _ => (from.node, from.connection),
        };
        *self.by_caller.entry(caller).or_default() += 1;
    }

    /// Since the last call.
    pub fn take(&mut self) -> u64 {
        let counts = std::mem::take(&mut self.by_caller).into_values();
        counts.map(|count| count.min(MOST_PER_CALLER)).sum()
    }
}
