//! Whether a log that this worker is about to lead may lack what it once committed.
//!
//! A quorum of mirrors usually shows that it does not. Where they cannot, only the machine's memory can.

use sealrun_protocol::{Epoch, mirror::Position};
use sealrun_storage::Memo;

/// Call it before a commit has any effect.
pub(crate) fn note_commit(memo: &Memo, epoch: Epoch, term: u64, seq: u64) {
    memo.write([short(epoch), term, seq]);
}

/// The log ends at `last`, in this epoch. `is_vouched` says that a quorum has voted for it.
pub(crate) fn may_have_gap(memo: &Memo, epoch: Epoch, last: Position, is_vouched: bool) -> bool {
    match memo.read() {
        Some([_, term, seq]) if (term, seq) > (last.term, last.seq) => true,
        Some([noted, ..]) if noted == short(epoch) => false,
        // A worker that is new has nothing to forget.
        _ => !is_vouched && last.seq > 0,
    }
}

fn short(epoch: Epoch) -> u64 {
    u64::from_be_bytes(*epoch.0.first_chunk().expect("an epoch is longer"))
}
