//! A user's word that a spent key may go to a new job.

use crate::{Hash, JobId};
use minicbor::{Decode, Encode};

/// A job whose request has any of these is a *replacement*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Replaces {
    /// The key had no job that was over. The same command must not replace this one when it is repeated.
    #[n(0)]
    Nothing,
    /// This job, whose outcome has this digest, unless it is a replacement itself.
    #[n(1)]
    First(#[n(0)] JobId, #[n(1)] Hash),
    /// Likewise, even if it is one.
    #[n(2)]
    Any(#[n(0)] JobId, #[n(1)] Hash),
    /// Likewise, for a key that is back after so many [moves](crate::key_move).
    #[n(3)]
    Back(#[n(0)] JobId, #[n(1)] Hash, #[n(2)] u32),
}

impl Replaces {
    pub fn outcome(self) -> Option<(JobId, Hash)> {
        match self {
            Self::Nothing => None,
            Self::First(job, digest) | Self::Any(job, digest) | Self::Back(job, digest, _) => {
                Some((job, digest))
            }
        }
    }

    pub fn moves(self) -> u32 {
        if let Self::Back(.., moves) = self { moves } else { 0 }
    }
}
