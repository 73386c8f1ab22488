//! One byte string for a job's standard output, standard error and files, or for its inputs.
//!
//! The manifest comes first, so that any later byte can go straight to its place in a file. The
//! same files always give the same bytes. `docs/spec/transfers.md` has the layout.

mod chunk;
mod counting;
mod error;
mod filter;
mod folder;
mod inputs;
mod link;
#[cfg(target_os = "linux")]
mod live;
mod manifest;
mod names;
mod os;
pub mod pages;
mod selection;
#[cfg(target_os = "linux")]
mod source;
mod staging;
mod verify;

pub use chunk::hash_chunk;
pub use error::{At, Error};
pub use filter::{Filter, Glob};
pub use inputs::{Inputs, Keep, Layout};
#[cfg(target_os = "linux")]
pub use live::{LiveFile, LiveFolder};
pub use manifest::{Entry, Header, Kind, Manifest, alignment_of};
pub use names::{Renamed, System, folded_name};
pub use os::THIS_SYSTEM;
pub use selection::Selection;
#[cfg(target_os = "linux")]
pub use source::Source;
pub use staging::{EARLY_PREFIX, Staging};
pub use verify::{find_saved, refill, verify, verify_listed};

use bytes::Bytes;
use sealrun_protocol::{Hash, job::Payload, limits::MAX_INLINE_BYTES};
use std::path::{Path, PathBuf};

/// A parsed [`Payload::Inline`].
#[derive(Debug)]
pub struct Inline<'a> {
    pub stdout: &'a [u8],
    pub stderr: &'a [u8],
    pub files: Vec<Entry>,
    bytes: &'a [u8],
}

/// What an archive holds. A stream is `None` if it is longer than the reader asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub stdout: Option<Vec<u8>>,
    pub stderr: Option<Vec<u8>>,
    pub stdout_len: u64,
    pub stderr_len: u64,
    pub files: Vec<Entry>,
}

/// Where an archive was unpacked. An empty stream gets no file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    pub stdout: Option<PathBuf>,
    pub stderr: Option<PathBuf>,
    /// Under the paths that they were saved as.
    pub files: Vec<Entry>,
    /// The files and streams whose own paths this system cannot hold.
    pub renamed: Vec<Renamed>,
    /// The start of the archive, and of the hash of each of a tree's chunks, for [`verify_listed`].
    pub listing: Bytes,
}

impl Saved {
    fn at(dir: &Path, placed: &names::Placement) -> Self {
        let members = placed.manifest.members();
        let stream = |at: usize| dir.join(os::native_path(placed.path(at)));
        let [stdout, stderr] = [0, 1].map(|at| (members[at].len > 0).then(|| stream(at)));
        let as_saved = |at: usize| match placed.path(at) {
            path if *path == members[at].path => members[at].clone(),
            path => Entry { path: Bytes::copy_from_slice(path), ..members[at] },
        };
        let files = (manifest::STREAM_NAMES.len()..members.len()).map(as_saved).collect();
        let listing = placed.manifest.bytes.clone();
        Self { stdout, stderr, files, renamed: placed.renamed(), listing }
    }
}

/// An archive with no files, or `None` if it is too large to travel inline.
pub fn inline(stdout: &[u8], stderr: &[u8]) -> Option<Payload> {
    let fits = Header::BYTES + stdout.len() + stderr.len() <= MAX_INLINE_BYTES;
    let header = Header { listing_len: 0, streams: [stdout.len() as u64, stderr.len() as u64] };
    fits.then(|| Payload::Inline([&header.encode(), stdout, stderr].concat()))
}

impl<'a> Inline<'a> {
    pub fn read(bytes: &'a [u8]) -> Result<Self, Error> {
        let manifest = Manifest::decode(bytes, bytes.len() as u64)?;
        let [stdout, stderr] =
            manifest.streams().map(|span| &bytes[span.start as usize..span.end as usize]);
        Ok(Self { stdout, stderr, files: manifest.into_files(), bytes })
    }

    /// Saves the files in `dir`, and the streams beside them as `stdout` and `stderr`.
    ///
    /// A file that is already there must be identical, or the result is [`Error::Exists`].
    pub fn unpack(&self, dir: &Path) -> Result<Saved, Error> {
        let manifest = Manifest::decode(self.bytes, self.bytes.len() as u64)?;
        let staging = Staging::open_when_free(dir, Hash::of(self.bytes), manifest.into())?;
        staging.write_at(self.bytes, 0)?;
        staging.finish()
    }
}
