//! Cancels that count together.
//!
//! One by one, each cancel would free a slot for the next job of the set. So the worker is first told
//! the whole set, in as many parts as that takes, and cancels nothing until it has committed them all.

use crate::{Hash, JobId, codec, coordinator::Family};
use minicbor::{Decode, Encode};

/// So many fit in one call, and in one left item.
pub const MAX_PART_MEMBERS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Part {
    #[n(0)]
    pub id: PartId,
    /// How many parts the set has.
    #[n(1)]
    pub count: u32,
    #[n(2)]
    pub members: Vec<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct PartId {
    #[n(0)]
    pub set: Hash,
    #[n(1)]
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Member {
    #[n(0)]
    pub job: JobId,
    #[n(1)]
    pub reach: Reach,
    /// With the deadline, of a request that has no answer and may stand for the job that has its key.
    #[n(2)]
    pub key: Option<(Family, u64)>,
}

/// What a cancel stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Reach {
    /// Only a job that has not started.
    #[n(0)]
    Queued,
    #[n(1)]
    #[default]
    Running,
    /// As that, and a pool does not wait for a silent member. Only a pool is sent this.
    #[n(2)]
    Abandon,
}

impl Part {
    /// The same members make the same parts, so a repeated command adds to what has arrived.
    pub fn split(members: &[Member]) -> impl Iterator<Item = Self> {
        let set = Hash::labelled("sealrun/1/cancel-set", &[&codec::encode(&members)]);
        let parts = members.chunks(MAX_PART_MEMBERS);
        let count = parts.len() as u32;
        (0..).zip(parts).map(move |(index, members)| Self {
            id: PartId { set, index },
            count,
            members: members.into(),
        })
    }

    pub fn is_valid(&self) -> bool {
        self.id.index < self.count && self.members.len() <= MAX_PART_MEMBERS
    }
}
