//! Keeps sealed copies of many workers' journals. It votes, appends, reads and trims, and decides
//! nothing. It holds no key that opens an entry.
//!
//! [`Mirror`] is the state machine, with no I/O but its [`sealrun_storage::Disk`]. [`Host`] runs
//! it on a folder and two links, inside a relay node or, with [`run`], by itself.

mod absence;
pub mod blobs;
mod calls;
pub mod census;
mod checks;
mod handover;
mod host;
mod left;
mod machine;
mod mailbox;
mod origin;
mod policy;
mod registers;
mod space;
mod standing;
mod store;
mod survey;

pub use host::{
    Config, Handle, Host, read_other_copies, reclaim, refuse_after_failed_sync, run, vouch,
};
pub use left::LeftQuota;
pub use machine::{
    Download, Memos, Mirror, Occupancy, Plan, Reclaim, Tenant, VANISHED_AFTER, Vouched,
};
pub use origin::Origin;
pub use standing::Standing;

/// What mirrors say to each other in a handover, so that the simulator can delay and forge it.
pub mod wire {
    pub use crate::handover::{Ask, Body, Message, Tell, Topic};
    pub use crate::survey::Message as Signed;
}

use std::{io, path::PathBuf, time::Duration};

const MIB: u64 = 1 << 20;
const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug)]
pub struct Settings {
    /// Past this many bytes of journal, a worker is told to accept no new work. Its appends are
    /// refused only at twice this, which leaves room to finish jobs and to compact.
    pub quota_bytes: u64,
    /// Appends are refused when the disk has less than this free, and workers are told to accept
    /// no new work at twice this.
    pub min_free_bytes: u64,
    pub max_workers: usize,
    pub left: LeftQuota,
    /// The size at which a file of the store is closed. At most 128 MiB.
    pub segment_bytes: u64,
    /// Roughly the most that a restart reads, besides the checkpoint.
    pub checkpoint_bytes: u64,
    /// Space is zeroed this far ahead of a slow trickle of appends, which makes their syncs faster.
    pub preallocate_bytes: u64,
    /// A shorter gap between records is not punched. It would free no block, and a busy log has one
    /// behind every entry.
    pub least_hole_bytes: u64,
    /// How often to look for space to reclaim.
    pub maintenance_interval: Duration,
    /// The rest between two checks of every stored entry.
    pub scrub_interval: Duration,
    /// A start or a move is followed by repairs. Spare copies of small results wait this long.
    pub spare_delay: Duration,
    /// Other mirrors of the lab that are gone for good, and that no check of a policy waits for.
    pub lost_mirrors: Vec<sealrun_protocol::Address>,
}

/// Gauges, then counters since the mirror was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub workers: u64,
    /// Those whose journals have yet to be shown current, after a reboot or a restore.
    pub doubted_workers: u64,
    pub entries: u64,
    /// The size of the entries that are still needed.
    pub live_bytes: u64,
    /// Of the requests and cancels that wait for their workers, without large inputs.
    pub left_bytes: u64,
    /// Of the cancels among them, which never expire.
    pub left_cancel_bytes: u64,
    pub disk_bytes: u64,
    pub free_bytes: u64,
    /// It has merged the other nodes' registers, or has no other node.
    pub has_vote: bool,

    pub calls: u64,
    /// Messages that were malformed, repeated or not authentic.
    pub rejected: u64,
    pub full_replies: u64,
    pub written_bytes: u64,
    pub syncs: u64,
}

/// After any of these the mirror must not be used again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Something that was confirmed is gone, so this identity must never answer again.
    #[error("the mirror's store is damaged: {0}")]
    Damaged(String),
    #[error("the mirror's store has format version {0}; use the program that wrote it")]
    Version(u8),
    #[error("another mirror is running in {}", .0.display())]
    Locked(PathBuf),
    #[error(
        "a sync of the mirror's disk has failed, so its store may lack what it shows. Repair or \
         replace the disk, delete {}, and start it again. It will be filled anew",
        .0.display()
    )]
    FailedSync(PathBuf),
    #[error("no mirror has run in {}: check --dir", .0.display())]
    NoFolder(PathBuf),
    #[error("no mirror is running in {}: start it, and run the command again", .0.display())]
    NotRunning(PathBuf),
    #[error("run this as the account that owns {}, or while the mirror is running", .0.display())]
    OtherOwner(PathBuf),
    #[error(
        "the running mirror did not carry out the command: {0}. Run it again, but first restart the \
         node if it still runs an earlier release"
    )]
    Unanswered(io::Error),
    #[error(
        "the mirror's disk failed: {0}. If a file stays unreadable and the other mirrors are sound, move this one's folder away, and it starts as a new, empty one"
    )]
    Io(#[from] io::Error),
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            quota_bytes: 16 * 1024 * MIB,
            min_free_bytes: 64 * MIB,
            max_workers: 200_000,
            left: LeftQuota::default(),
            segment_bytes: 64 * MIB,
            checkpoint_bytes: 512 * MIB,
            preallocate_bytes: MIB / 4,
            least_hole_bytes: 4096,
            maintenance_interval: Duration::from_secs(10),
            scrub_interval: DAY,
            spare_delay: Duration::from_secs(600),
            lost_mirrors: Vec::new(),
        }
    }
}
