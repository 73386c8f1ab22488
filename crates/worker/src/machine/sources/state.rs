//! How far each of a job's sources has come.

use super::seeker::Clue;
use crate::blobs::{ALL_FILES, Extent, Lender, Pick};
use sealrun_protocol::{
    BlobId, Hash, JobId, codec,
    job::{Outcome, Payload, State, Verdict},
    source::Source,
};
use sealrun_transfer::{
    piece_file::SLOT_BYTES,
    pieces::{Pieces, count, subtract},
};
use std::ops::Range;

pub struct Wanted {
    pub source: Source,
    pub stage: Reach,
    /// For a job of this worker, once it is found: the ID on its receipt.
    pub job: JobId,
    /// The indexes of its [group](sealrun_protocol::source::groups), and its path in that.
    pub group: Range<usize>,
    pub path: Vec<Hash>,
    /// Made when the first of its group is asked for.
    pub clue: Option<Clue>,
    /// What this disk calls its copy of the source's blobs. A restart knows it from the request.
    copy: Option<BlobId>,
}

pub enum Reach {
    Unasked,
    Asked,
    /// It has succeeded. Its outcome is asked for again when its job has a turn.
    Succeeded,
    Held(Box<Held>),
}

pub struct Held {
    /// Of the signed outcome.
    pub digest: Hash,
    pub payload: Payload,
    pub pick: Pick,
    /// For a large result of another worker.
    pub lender: Option<Lender>,
    pub step: Step,
    /// What an earlier run, or another job, has fetched of it. It is asked only if room is short.
    pub on_disk: Pieces,
}

#[derive(PartialEq, Eq)]
pub enum Step {
    Unlisted,
    /// A tree's takes several turns of these two. Both have the pieces that were last asked for.
    FetchingListing(Pieces),
    ReadingListing(Pieces),
    Listed(Extent),
    Fetching(Extent),
    Ready(Extent),
}

impl Wanted {
    pub fn new(source: Source, group: Range<usize>, path: Vec<Hash>) -> Self {
        let Source { worker, job, permit, .. } = source;
        let hash = Hash::labelled("sealrun/1/loan", &[&codec::encode(&(worker, job))]);
        let copy = permit.map(|_| BlobId(*hash.0.first_chunk().expect("a digest is longer")));
        Self { source, stage: Reach::Unasked, job, group, path, clue: None, copy }
    }

    pub fn copy(&self) -> Option<BlobId> {
        self.copy
    }

    pub fn is_in_transfer(&self) -> bool {
        self.held().is_some_and(|it| {
            matches!(
                it.step,
                Step::FetchingListing(_) | Step::ReadingListing(_) | Step::Fetching(_)
            )
        })
    }

    /// Whether it stands for the large inputs of a pool's job.
    pub fn is_inputs(&self) -> bool {
        self.source.files.contains_key(ALL_FILES)
    }

    pub fn held(&self) -> Option<&Held> {
        if let Reach::Held(held) = &self.stage { Some(held) } else { None }
    }

    pub fn extent(&self) -> Option<&Extent> {
        match &self.held()?.step {
            Step::Listed(extent) | Step::Fetching(extent) | Step::Ready(extent) => Some(extent),
            _ => None,
        }
    }

    /// What its pieces will take of the disk, until they are there.
    pub fn bytes_to_fetch(&self) -> u64 {
        let held = self.held().filter(|it| it.lender.is_some() && !self.is_ready());
        let Some((held, extent)) = held.zip(self.extent()) else { return 0 };
        let mut lacking = extent.pieces.clone();
        subtract(&mut lacking, &held.on_disk);
        lacking.iter().map(|range| (range.len() * SLOT_BYTES) as u64).sum()
    }

    /// What its pieces take of the disk, if it is a result of this worker.
    pub fn own_bytes(&self) -> u64 {
        let extent = self.held().filter(|it| it.lender.is_none()).and(self.extent());
        extent.map_or(0, |it| (count(&it.pieces) * SLOT_BYTES) as u64)
    }

    pub fn has_succeeded(&self) -> bool {
        matches!(self.stage, Reach::Succeeded | Reach::Held(_))
    }

    pub fn is_ready(&self) -> bool {
        self.held().is_some_and(|held| matches!(held.step, Step::Ready(_)))
    }
}

/// The outcome of a source that can serve, or else why it cannot.
pub fn succeeded(verdict: Verdict) -> Result<Outcome, String> {
    let state = match verdict {
        Verdict::Ended(outcome) if outcome.state == State::Succeeded => return Ok(outcome),
        Verdict::Expired(summary) if summary.state == State::Succeeded => {
            return Err("its result has expired or was deleted".into());
        }
        Verdict::Ended(outcome) => outcome.state,
        Verdict::Expired(summary) => summary.state,
        Verdict::Refused(_, why) | Verdict::Unknown(why) => return Err(why),
        _ => return Err("it was never accepted".into()),
    };
    Err(format!("it ended as {state:?}").to_lowercase())
}
