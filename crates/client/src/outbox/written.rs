//! What was last written in this folder, noted where deleting its files does not take it.
//!
//! `rsync --delete` from an older copy leaves no file that tells of the newer requests.

use super::{
    Files, Outbox,
    missing::{Lengths, keep_longest},
};
use sealrun_protocol::codec;

/// A loss of earlier ones shows by these, or is in a manifest by then.
const KEPT: usize = 4;

impl Outbox {
    /// The segment's present name must be durable.
    pub(super) fn note_written(&self) {
        let (mut lengths, mut bytes) = (read(&self.dir), Vec::new());
        while lengths.len() >= KEPT {
            lengths.pop_first();
        }
        keep_longest(&mut lengths, (self.name.clone(), self.segment.named_len()));
        codec::append(&lengths, &mut bytes);
        self.dir.set_memo(&bytes);
    }
}

pub fn read(dir: &Files) -> Lengths {
    dir.memo().and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
}
