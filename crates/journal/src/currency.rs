//! Whether a log that this worker is about to lead may lack what it once committed.
//!
//! Only a quorum of mirrors can show that it does not. The machine's memory can show that it does,
//! but knows nothing of what a copy of the worker has done elsewhere.

use minicbor::{Decode, Encode};
use sealrun_protocol::{Epoch, mirror::Position};
use sealrun_storage::Memo;

/// Whose commits a log may lack. The graver is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Gap {
    /// Only those of another copy of the worker, if there ever was one.
    #[n(0)]
    Foreign,
    /// This copy's too, since its disk may have gone back.
    #[n(1)]
    Own,
    /// Its disk is known to have gone back, so it has most likely said things that it has forgotten.
    #[n(2)]
    Certain,
}

/// Call it before a commit has any effect.
pub(crate) fn note_commit(memo: &Memo, epoch: Epoch, term: u64, seq: u64) {
    memo.write([short(epoch), term, seq]);
}

/// The log ends at `last`, in this epoch. `is_vouched` says that enough mirrors have voted for it.
pub(crate) fn gap(
    memo: &Memo,
    epoch: Epoch,
    last: Position,
    is_vouched: bool,
    is_new: bool,
    went_back: bool,
) -> Option<Gap> {
    match memo.read() {
        _ if is_behind(memo, last) => Some(Gap::Certain),
        // A worker that is new has nothing to forget.
        _ if is_vouched || is_new => None,
        _ if went_back => Some(Gap::Certain),
        Some([noted, ..]) if noted == short(epoch) => Some(Gap::Foreign),
        _ => Some(Gap::Own),
    }
}

/// Whether this machine has seen a commit that the log lacks, whoever vouches for it.
pub(crate) fn is_behind(memo: &Memo, last: Position) -> bool {
    memo.read().is_some_and(|[_, term, seq]| (term, seq) > (last.term, last.seq))
}

fn short(epoch: Epoch) -> u64 {
    u64::from_be_bytes(*epoch.0.first_chunk().expect("an epoch is longer"))
}
