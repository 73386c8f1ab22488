//! The bytes of one job's output. The simulator fakes them, and runs all that is built on them.

use crate::blobs::{
    Writes,
    hollow::{HollowMark, has_holes_of_tree},
};
use bytes::Bytes;
use sealrun_archive::{At, Error, LiveFile, LiveFolder, Manifest, Source};
use sealrun_protocol::Hash;
use sealrun_storage::direct::Scratch;
use sealrun_transfer::{
    pieces::Piece,
    segment::{Encrypted, Sealed, Sealer, Table},
};
use std::{
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

/// Where a chunk lies: in a running task's file, or else in the archive of the last survey.
#[derive(Clone, Debug)]
pub struct Place {
    pub file: Option<LiveFile>,
    pub span: Range<u64>,
}

/// What it takes to seal single pieces. Any call may block.
pub trait Chunks: Send + Sync {
    /// Of a running task.
    fn list(&self, visit: &mut dyn FnMut(LiveFile));

    /// `None` if the place cannot be read, or has other bytes.
    fn encrypt(&self, sealer: &Sealer, hash: Hash, place: &Place) -> Option<Encrypted>;

    /// As [`Sealer::piece`].
    fn piece(&self, sealer: &Sealer, table: &Table, index: u32, chunks: &[Encrypted]) -> Bytes;
}

/// Any call may block.
pub trait JobFiles: Chunks + Writes {
    /// The running task's files, for a reader that outlasts this operation.
    fn live(&self) -> Arc<dyn Chunks>;

    /// Of the last survey.
    fn manifest(&self) -> Result<&Manifest, Error>;

    fn hash(&self, place: &Place) -> Result<Hash, Error>;

    /// As [`Sealer::seal`], with a place for each of the table's chunks.
    fn seal(
        &self,
        sealer: &Sealer,
        table: &Table,
        places: &[Place],
        store: impl FnMut(&[Piece]) -> Result<(), Error>,
    ) -> Result<Sealed, Error>;

    fn sync(&self) -> Result<(), Error>;

    /// Marks the folder as hollow, and gives these surveyed chunks' blocks back.
    fn release(&self, places: impl Iterator<Item = Place>) -> Result<(), Error>;

    /// Whether it has that mark.
    fn is_hollow(&self) -> Result<bool, Error>;

    fn unmark(&self) -> Result<(), Error>;

    /// From now on, this stands for a survey.
    fn take_listing(&mut self, manifest: Manifest) -> Result<(), Error>;

    /// Writes a table's chunk to this surveyed place, if the pieces have it. Does not sync.
    fn restore(
        &self,
        sealer: &Sealer,
        chunk: (&Table, usize),
        pieces: &[Piece],
        place: &Place,
    ) -> Result<(), Error>;
}

pub struct RealFiles {
    live: Option<Arc<LiveFolder>>,
    surveyed: Option<Arc<Source>>,
    /// The folder of a job that has ended, until it has a listing.
    unlisted: Option<PathBuf>,
}

impl Place {
    #[expect(clippy::len_without_is_empty, reason = "no chunk is empty")]
    pub fn len(&self) -> u32 {
        (self.span.end - self.span.start) as u32
    }
}

impl RealFiles {
    pub fn new(live: Option<Arc<LiveFolder>>, surveyed: Option<Arc<Source>>) -> Self {
        Self { live, surveyed, unlisted: None }
    }

    /// A folder that may have holes, so that only its saved plan can list it.
    pub fn unlisted(folder: PathBuf) -> Self {
        Self { unlisted: Some(folder), ..Self::new(None, None) }
    }

    fn root(&self) -> Result<&Path, Error> {
        self.unlisted.as_deref().map_or_else(|| self.source().map(Source::root), Ok)
    }

    fn source(&self) -> Result<&Source, Error> {
        self.surveyed.as_deref().ok_or(ErrorKind::NotFound).at("out")
    }

    fn read(&self, Place { file, span }: &Place, bytes: &mut [u8]) -> Result<(), Error> {
        let Some(file) = file else { return self.source()?.read_at(bytes, span.start) };
        let live = self.live.as_ref().ok_or(ErrorKind::NotFound).at("out")?;
        live.read_at(&file.path, bytes, span.start).at("out")
    }
}

impl Chunks for RealFiles {
    fn list(&self, visit: &mut dyn FnMut(LiveFile)) {
        self.live.iter().for_each(|live| live.list(visit));
    }

    fn encrypt(&self, sealer: &Sealer, hash: Hash, place: &Place) -> Option<Encrypted> {
        let mut bytes = vec![0; place.len() as usize];
        self.read(place, &mut bytes).ok()?;
        sealer.encrypt(hash, bytes)
    }

    fn piece(&self, sealer: &Sealer, table: &Table, index: u32, chunks: &[Encrypted]) -> Bytes {
        sealer.piece(table, index, chunks)
    }
}

impl Writes for RealFiles {
    fn failed_write(&self) -> io::Result<Option<io::Error>> {
        sealrun_runner::failed_write(self.source()?.root())
    }
}

impl JobFiles for RealFiles {
    fn live(&self) -> Arc<dyn Chunks> {
        Arc::new(Self::new(self.live.clone(), None))
    }

    fn manifest(&self) -> Result<&Manifest, Error> {
        Ok(&self.source()?.manifest)
    }

    fn hash(&self, place: &Place) -> Result<Hash, Error> {
        let mut bytes = Scratch::new(place.len() as usize);
        self.read(place, &mut bytes).map(|()| Hash::of(&bytes))
    }

    fn seal(
        &self,
        sealer: &Sealer,
        table: &Table,
        places: &[Place],
        store: impl FnMut(&[Piece]) -> Result<(), Error>,
    ) -> Result<Sealed, Error> {
        sealer.seal(table, |chunk, bytes| self.read(&places[chunk], bytes), store)
    }

    fn sync(&self) -> Result<(), Error> {
        self.source()?.sync()
    }

    fn release(&self, mut places: impl Iterator<Item = Place>) -> Result<(), Error> {
        let source = self.source()?;
        HollowMark::of_tree(source.root()).extend_to(0).at(source.root())?;
        places.try_for_each(|place| source.release(place.span))
    }

    fn is_hollow(&self) -> Result<bool, Error> {
        has_holes_of_tree(self.root()?).at(self.root()?)
    }

    fn unmark(&self) -> Result<(), Error> {
        HollowMark::of_tree(self.root()?).remove().at(self.root()?)
    }

    fn take_listing(&mut self, manifest: Manifest) -> Result<(), Error> {
        self.surveyed = Some(Source::listed(self.root()?, manifest).into());
        Ok(())
    }

    fn restore(
        &self,
        sealer: &Sealer,
        (table, chunk): (&Table, usize),
        pieces: &[Piece],
        place: &Place,
    ) -> Result<(), Error> {
        let Some(bytes) = sealer.open(table, chunk, pieces) else { return Ok(()) };
        self.source()?.restore(&bytes, place.span.start)
    }
}
