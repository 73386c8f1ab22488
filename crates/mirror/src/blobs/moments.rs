//! Tells a worker's current order to drop a blob from one that was delayed. See [`Moment`].
//!
//! All writers share it, since the order to keep the blob again may come in another session.

use super::catalog::Key;
use sealrun_transfer::wire::Moment;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Moments {
    pub now: Moment,
    /// The last order to keep each blob, as counted in `now`.
    kept_at: BTreeMap<Key, u64>,
}

impl Moments {
    pub fn is_current(&self, key: Key, knows_of: Option<Moment>) -> bool {
        let kept_at = self.kept_at.get(&key).copied().unwrap_or(0);
        knows_of.is_some_and(|it| it.run == self.now.run && it.keeps >= kept_at)
    }

    pub fn note_order(&mut self, key: Key, is_held: bool) {
        if is_held {
            self.now.keeps += 1;
            self.kept_at.insert(key, self.now.keeps);
        } else {
            self.kept_at.remove(&key);
        }
    }
}
