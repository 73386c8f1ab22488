//! Where a job's output is on its way to a stored result.

use super::{DiskOp, sealing::Sealing};
use crate::blobs::Survey;
use sealrun_protocol::BlobId;
use std::{path::PathBuf, time::Duration};

/// A job that is packing or exited. Its outcome so far is in its stage.
pub struct Packer {
    pub(super) state: Packing,
    pub(super) folder: Option<PathBuf>,
    pub(super) began: Duration,
    /// Disk operations to try again.
    pub(super) failed: Vec<DiskOp>,
    pub(super) exit_recorded: bool,
    /// The limit of the last survey, and the length that it found.
    pub(super) found: Option<(u64, u64)>,
    /// Its files may have given blocks back, so only its blob can say what they held.
    pub(super) may_have_holes: bool,
    /// An earlier run made its blob, perhaps from the folder of another copy of the worker.
    pub(super) inherited: bool,
    /// Its blob is being sealed again while a copy may still turn up, so a failure is not final.
    pub(super) is_tentative: bool,
    /// The blob that such a try has failed to complete.
    pub(super) incomplete: Option<BlobId>,
    /// How many of its blob's first chunks a quorum of the mirrors has.
    pub(super) copied: u32,
    /// What it holds of the room that is kept for sealing on a tight disk, if its blob is small, and if it is large.
    pub(super) borrowed: [u64; 2],
    /// The disk has lost a piece of its blob since that was opened.
    pub(super) is_damaged: bool,
    /// How often its blob has been opened.
    pub(super) openings: u32,
    /// How often its output has changed under a blob.
    pub(super) changes: u32,
    /// Its user cancelled it during a fault.
    pub(super) given_up: bool,
}

/// Each state awaits the answer that it names.
pub(super) enum Packing {
    /// The runner's word on what an earlier run left.
    Salvaging {
        failed: bool,
    },
    Surveying,
    /// The hashes of what was surveyed.
    Hashing(Survey),
    /// Its outflow's word on its tree. The survey stays until the first is recorded.
    Flowing(Option<Survey>),
    /// Which chunks of its blob the disk lacks.
    Opening,
    Sealing(Sealing),
    /// The blob store's word on its blob.
    Mirroring,
    /// Its folder, with all that the abandoned blob holds written back.
    Restoring,
    /// Its folder, moved to where the worker's owner finds it.
    SettingAside,
}

impl Packer {
    pub(super) fn new(state: Packing, began: Duration) -> Self {
        Self {
            state,
            began,
            folder: None,
            failed: Vec::new(),
            exit_recorded: false,
            found: None,
            may_have_holes: false,
            inherited: false,
            is_tentative: false,
            incomplete: None,
            copied: 0,
            borrowed: [0; 2],
            is_damaged: false,
            openings: 0,
            changes: 0,
            given_up: false,
        }
    }

    pub(super) fn sealing(&mut self) -> Option<&mut Sealing> {
        match &mut self.state {
            Packing::Sealing(sealing) => Some(sealing),
            _ => None,
        }
    }

    pub(super) fn is_mirroring(&self) -> bool {
        matches!(self.state, Packing::Mirroring)
    }
}
