//! Every reason why a job may not take its next step, and the words for each.

use crate::{
    claimant,
    machine::{
        pauses,
        space::{Shortfall, Storage},
    },
    pool::Unplaced,
    state::pauses::Pause,
};
use bytesize::ByteSize;
use sealrun_protocol::{Amount, JobId};

/// Its text completes "waiting for …". That, and any string in it, is only for people to read.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Obstacle {
    // The job's right to start.
    #[error("its cancel to take effect")]
    Cancelled { note: String },
    #[error(
        "the rest of a set of cancels that names it or its key. `sealrun resume` sends that, on the \
         machine that began it"
    )]
    CancelSet,
    #[error("its user to release it")]
    Suspended,
    #[error("its user's grant")]
    Revoked,
    #[error("the fleet's roster, which may renew its user's grant")]
    Renewal,
    #[error("the worker's clock and its mirrors' to agree on whether its grant has expired")]
    Clocks,
    #[error("the fleet's roster, from most of the relay's mirrors{0}")]
    Roster(String),
    #[error(
        "{0}. No job starts unless a coordinator has confirmed the roster in the last 72 hours"
    )]
    Lease(claimant::Wait),
    /// The fleet gives this worker no key at present.
    #[error("{0}")]
    Coordinator(claimant::Wait),
    /// The fleet has yet to be asked for this job's key, or to answer.
    #[error("{0}")]
    Spend(claimant::Wait),
    /// The mirrors have yet to show that no copy of this worker has spent its key.
    #[error("{0}")]
    Proof(String),

    // The worker's owner.
    #[error("{}", pauses::reason(.0))]
    Paused(Box<Pause>),
    #[error("the worker, which is stopping, to start again")]
    Stopping,
    #[error(
        "the worker's owner to put its task back, or to fail the job with `sealrun worker reload \
         --force`: {0}"
    )]
    TaskChanged(String),
    #[error("the worker's owner to mend its task: {0}")]
    TaskBroken(String),

    // The journal.
    #[error("a majority of the worker's mirrors")]
    Quorum,
    #[error("the worker's journal to commit")]
    Commit,
    #[error("the worker to read the cancels that were left for it")]
    LeftCancels,
    #[error("the worker's folder, which was renamed or is out of reach")]
    FolderGone,
    #[error("room for the worker's journal, on its disk or its mirrors")]
    JournalFull,

    // Other jobs.
    #[error("an earlier job of its user")]
    EarlierJob,
    #[error("one of its task's slots")]
    TaskSlots,
    #[error("the task's last result to be stored")]
    LastResult,
    #[error("an earlier result to be stored")]
    EarlierResult,
    #[error("job {0:.12} to end")]
    SourceUnfinished(JobId),
    #[error("the worker of job {0:.12}, which is off")]
    SourceOff(JobId),
    /// In the words of the source's worker.
    #[error("{0}")]
    SourceHeld(String),
    #[error("the listing of its source's result")]
    SourceListing,
    #[error("the files of job {0:.12}")]
    SourceFiles(JobId),
    #[error("{why}: its input {late} is late, and {ready} of {all} are ready")]
    Sources { why: Box<Obstacle>, late: String, ready: usize, all: usize },

    // A pool's members.
    #[error("{0}")]
    Unplaced(Unplaced),
    #[error("the member {0}, which is silent and may have started it")]
    MemberSilent(String),
    /// In that member's words.
    #[error("{1} (on {0})")]
    OnMember(String, String),
    #[error("its inputs to arrive")]
    InputsFromPool,

    // Cores, memory and GPUs.
    #[error("other jobs to free what it needs: {0}")]
    Resources(Amount),
    #[error("a change of its task's `needs`, or of `resources`: it needs {0}")]
    TooLarge(String),

    // Room.
    #[error("{0}")]
    Room(Shortfall),
    #[error("its inputs to be unpacked, which failed: they need {0}")]
    RoomToUnpack(Shortfall),
    #[error("room on the worker's disk: it needs {0}, more than all of it")]
    DiskTooSmall(ByteSize),
    #[error(
        "room on the worker's disk: it needs {0} with what is promised, and a quota allows less"
    )]
    Quota(ByteSize),
    #[error("room on the worker's disk")]
    DiskFull,
    #[error("room on the worker's disk, which is full, for its output")]
    DiskForOutput,
    #[error("room on the worker's disk to store its output")]
    DiskForResult,
    #[error("room on the worker's mirrors for a result")]
    MirrorsForResult,
    #[error("room on the worker's mirrors for an earlier result")]
    MirrorsForEarlierResult,
    #[error("room on the worker's mirrors, which have turned its inputs away")]
    MirrorsForInputs,

    // The job's own files and processes.
    #[error("its inputs to be unpacked")]
    Unpacking,
    #[error("its inputs to be unpacked, which failed: {0}")]
    UnpackFault(String),
    #[error("a fault to pass before its program can start: {0}")]
    StartFault(String),
    #[error("the processes that its task left running: {0}")]
    Leftovers(String),
    #[error("a fault to pass before its output can be stored: {0}")]
    StoreFault(String),
    #[error(
        "a silent mirror, or a disk that cannot be read, which may have the only copy of its \
         result. `worker mirrors --declare-dead` gives up on a mirror"
    )]
    ResultElsewhere,
}

impl Obstacle {
    pub fn paused(pause: &Pause) -> Self {
        Self::Paused(pause.clone().into())
    }

    pub fn lacks_room_on(&self, storage: Storage) -> bool {
        match self {
            Self::Room(shortfall) | Self::RoomToUnpack(shortfall) => storage == shortfall.on,
            Self::DiskTooSmall(_)
            | Self::Quota(_)
            | Self::DiskFull
            | Self::DiskForOutput
            | Self::DiskForResult => storage == Storage::Disk,
            Self::MirrorsForResult | Self::MirrorsForEarlierResult | Self::MirrorsForInputs => {
                storage == Storage::Mirrors
            }
            _ => false,
        }
    }

    /// What `status` prints, unless every job meets this for a moment or the job's state says it.
    pub fn explain(&self) -> Option<String> {
        match self {
            Self::Commit | Self::LeftCancels | Self::Unpacking | Self::EarlierJob => None,
            Self::Suspended | Self::TaskSlots | Self::Unplaced(Unplaced::AllBusy) => None,
            // Output that is kept for the owner may be what fills the disk, and it never goes by itself.
            _ if self.lacks_room_on(Storage::Disk) => {
                Some(format!("{self}; `sealrun worker kept` shows its owner what can go"))
            }
            _ => Some(self.to_string()),
        }
    }
}
