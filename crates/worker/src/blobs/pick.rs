//! Which files of a job's result are another job's inputs.

use super::unpack::{Local, bytes_as_files};
use sealrun_archive::{Error, Filter};
use sealrun_protocol::{
    BlobId,
    job::{Params, Part, Payload},
};
use sealrun_transfer::{
    pieces::{Pieces, pieces},
    reading::Package,
    stored::Stored,
};
use std::sync::Arc;

/// No parameter has this name. In [`Pick::files`] it takes every file, under its own path.
pub const ALL_FILES: &str = "";

#[derive(Clone, Debug)]
pub struct Pick {
    /// Among the job's sources.
    pub index: usize,
    pub files: Params,
    /// From the outcome's excerpt. Of all blobs, only those of release 0.1.0 have none.
    pub listing: Option<Part>,
    /// What this disk calls its copy of another worker's result. That is one file for all its blobs.
    pub copy: Option<BlobId>,
    /// Those of its [`Extent`], once that is known. They are promised room, and the rest of the result is not.
    pub pieces: Option<Pieces>,
}

/// What some files take of a result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// Whole chunks, since only those have signed hashes.
    pub pieces: Pieces,
    pub file_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listed {
    Found(Extent),
    /// The listing goes on in these pieces, some of which cannot be read just now.
    Needs(Pieces),
}

impl Pick {
    /// `stored` has the result's blobs or its copy, or else is empty.
    pub fn list(&self, payload: &Payload, stored: &[Arc<Stored>]) -> Result<Listed, Error> {
        let package = Package::new(payload.clone(), self.listing.clone())?;
        if payload.blob().is_some() && self.listing.is_none() {
            let pieces = pieces(0..package.sequence.pieces());
            return Ok(Listed::Found(Extent { pieces, file_bytes: payload.size() }));
        }
        Ok(match Local::new(package, stored, true).select(&self.filter())? {
            Ok(selected) => Listed::Found(Extent {
                pieces: selected.pieces(),
                file_bytes: bytes_as_files(&selected.selection.manifest),
            }),
            Err(lacking) => Listed::Needs(lacking),
        })
    }

    pub(super) fn filter(&self) -> Filter {
        if self.files.contains_key(ALL_FILES) {
            return Filter::All;
        }
        // No parameter has a dot in its name, and an item of a list has four digits after it.
        let width = if self.index < 1000 { 1 } else { 5 };
        Filter::Inputs(format!("source.{:0width$}", self.index), self.files.clone())
    }
}
