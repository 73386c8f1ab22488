//! The policies that were read lately.
//!
//! After an outage thousands of clients ask about a few hundred workers at once, on the thread that
//! commits journals. To read and verify a policy for each would hold those up for seconds.

use super::record::Location;
use lru::LruCache;
use sealrun_protocol::policy::Policy;
use std::sync::Arc;

/// Of signed bytes. Decoded, they take about as much again.
const MAX_BYTES: usize = 32 << 20;

pub struct VerifiedPolicy {
    pub policy: Policy,
    pub signed: Vec<u8>,
}

/// Each is known by where its entry lies. No other record ever lies there, so none goes stale.
pub struct Policies {
    recent: LruCache<Location, Arc<VerifiedPolicy>>,
    bytes: usize,
}

impl Default for Policies {
    fn default() -> Self {
        Self { recent: LruCache::unbounded(), bytes: 0 }
    }
}

impl Policies {
    pub fn get(&mut self, at: Location) -> Option<Arc<VerifiedPolicy>> {
        self.recent.get(&at).cloned()
    }

    pub fn insert(&mut self, at: Location, policy: Arc<VerifiedPolicy>) {
        self.bytes += policy.signed.len();
        self.bytes -= self.recent.put(at, policy).map_or(0, |old| old.signed.len());
        while self.bytes > MAX_BYTES
            && let Some((_, oldest)) = self.recent.pop_lru()
        {
            self.bytes -= oldest.signed.len();
        }
    }
}
