//! How workers tell a coordinator which of their tasks consume what their keys name.

use crate::{Address, Hash, KeyName};
use minicbor::{Decode, Encode};

/// Of tasks, in a call. No worker's settings have room for more.
pub const MAX_TASKS: usize = 16_384;

/// A hash of a task's name, whose last bit says whether it has `require_key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct TaskTag(#[n(0)] u64);

/// Tasks of the caller's that another worker has with the opposite `require_key`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Dispute {
    #[n(0)]
    pub worker: Address,
    /// As the caller has them.
    #[n(1)]
    pub tasks: Vec<TaskTag>,
}

impl TaskTag {
    pub fn new(task: &str, requires_key: bool) -> Self {
        let hash = Hash::labelled("sealrun/1/task", &[task.as_bytes()]);
        Self(u64::from_be_bytes(hash.0.as_chunks().0[0]) & !1 | u64::from(requires_key))
    }

    pub fn requires_key(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn opposite(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// A claim to this name says that a worker has the task. So it is stored, moved and freed as a key's is.
    pub fn name(self) -> KeyName {
        KeyName((u128::from(self.0) << u64::BITS).to_be_bytes())
    }

    /// `None` for a key's name, of which only one in 2⁶⁴ ends in eight zeros.
    pub fn named(name: KeyName) -> Option<Self> {
        let number = u128::from_be_bytes(name.0);
        (number as u64 == 0).then_some(Self((number >> u64::BITS) as u64))
    }
}
