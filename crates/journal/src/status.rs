//! What the journal shows to the worker's owner.

use sealrun_protocol::{Address, Epoch};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Not yet sure that its log is the latest. It must neither answer nor start anything.
    Starting,
    /// The record of its term is committed.
    Leading,
    /// Another copy of the worker has taken over. It stays so until [`crate::release`].
    Fenced,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Status {
    pub phase: Phase,
    pub term: u64,
    pub epoch: Epoch,
    pub entries: u64,
    pub bytes: u64,
    pub last_seq: u64,
    pub committed: u64,
    pub has_room: bool,
    /// What was wrong with the disk when it was opened.
    pub repair: Option<Repair>,
    pub mirrors: Vec<MirrorStatus>,
    /// The mirrors that a start has not heard from, which its own disk may not name.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<Address>,
    /// Why it is not leading or not committing, in words.
    pub waiting_for: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "kind")]
pub enum Repair {
    /// Bytes were cut from the end, and nothing shows that they had been synced.
    TornTail { bytes: u64 },
    /// Something synced is missing or altered. The entries after this one were dropped.
    Damage { intact_through: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MirrorStatus {
    pub address: Address,
    /// The relay node's name, or `None` for the lab's own mirror.
    #[serde(rename = "seat")]
    pub node: Option<String>,
    pub role: MirrorRole,
    pub state: MirrorHealth,
    /// Entries that it is not known to hold, with their results if the set has no witness.
    pub lag: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MirrorRole {
    Member,
    Joining,
    /// It keeps its data until the results are safe on its successors.
    Former,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MirrorHealth {
    Answering,
    ShortOfSpace,
    Unreachable,
    /// Wiped, declared dead, or without knowledge of this worker.
    Lost,
    /// It has granted a later term than this copy's.
    Ahead,
}
