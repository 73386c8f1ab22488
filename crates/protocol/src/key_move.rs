//! Taking a reagent's key from a worker that never started its job to one outside that worker's fleet.
//!
//! Another of the user's homes may have a replacement under way, which nobody else can see yet. So the
//! first worker counts the moves, and takes only a replacement that [knows their number](crate::job::Replaces::Back).

use crate::JobId;
use minicbor::{Decode, Encode};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Question {
    /// It comes back, so that an earlier move's answer cannot stand for this one's.
    #[n(0)]
    pub number: u64,
    #[n(1)]
    pub key: String,
    /// Otherwise it only asks.
    #[n(2)]
    pub is_leaving: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Standing {
    /// The user has no job with that key, so there is nothing to replace.
    #[n(0)]
    Unused,
    /// The key's job never started, and the key has left so many times since.
    #[n(1)]
    Unstarted(#[n(0)] JobId, #[n(1)] u32),
    /// The key's job is open, or may have started.
    #[n(2)]
    Taken(#[n(0)] JobId),
    /// The user has no grant, or the journal may have lost keys.
    #[n(3)]
    Withheld,
}
