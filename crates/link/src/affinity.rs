//! Brings a worker and its clients to one node after an outage, with no word between them.
//!
//! What they say to each other then crosses no link between nodes. Each ranks the relay's URLs by a
//! hash with the worker's address. See `journal/what-a-flood-costs-a-node.md`.

use crate::RelayUrl;
use sealrun_protocol::{Address, Hash};

/// The indexes of the URLs, best first. Parties need not list them in the same order, or list all.
pub fn ranking(urls: &[RelayUrl], worker: Address) -> Vec<usize> {
    let mut ranking = Vec::from_iter(0..urls.len());
    ranking.sort_by_cached_key(|&index| {
        Hash::labelled("affinity", &[&worker.0, urls[index].to_string().as_bytes()])
    });
    ranking
}
