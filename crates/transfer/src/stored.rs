//! One blob at rest, on a worker or a mirror.
//!
//! The file is `ID.part` until every piece is synced, and then `ID`. The name is all the state
//! there is: a partial file is scanned when first used, and a whole one goes back to being
//! partial when a read finds damage.

use crate::{
    piece_file::{Access, PieceFile},
    pieces::{Piece, Pieces, covers, pieces},
    server::ReadPieces,
};
use sealrun_protocol::{
    BlobId,
    blob::{PIECES_PER_CHUNK, runs},
};
use sealrun_storage::{
    folder::{Folder, Listed, OpenFile, RealFolder, unless_missing},
    on_disk,
};
use std::{
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

pub const ORIGIN: &str = "origin";
/// How often everything at rest is read again, to find rot while other copies exist.
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
/// Between two runs of a scrub, which holds it to about 50 MB/s.
const SCRUB_PAUSE: Duration = Duration::from_millis(20);

/// All calls but those that make one may block.
pub struct Stored {
    folder: Arc<dyn Folder>,
    id: BlobId,
    /// Another process owns the file.
    is_borrowed: bool,
    /// `None` until first used.
    state: Mutex<Option<State>>,
    /// Told what is held when that is first known and whenever it changes, in order.
    on_change: Box<dyn Fn(&Pieces) + Send + Sync>,
}

struct State {
    /// Synced, and not known to be damaged.
    held: Pieces,
    place: Place,
    /// The file's name may not have been synced yet.
    is_new: bool,
}

/// Pieces that are in a blob's file, and do not count until they are synced.
#[must_use]
pub struct Unsynced {
    file: Option<Box<dyn OpenFile>>,
    count: u32,
    indexes: Pieces,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Nowhere,
    Partial,
    Whole,
    Removed,
}

/// The blobs in a folder, each with its file.
pub fn list_in(folder: &dyn Folder) -> io::Result<Vec<(BlobId, Listed)>> {
    let parse = |file: Listed| Some((file.name.trim_end_matches(".part").parse().ok()?, file));
    Ok(folder.list()?.into_iter().filter_map(parse).collect())
}

pub fn is_partial(file: &Listed) -> bool {
    file.name.ends_with(".part")
}

/// Never ends. Damage that it finds is discarded, and so is repaired like any missing piece.
pub async fn scrub_daily(list: impl Fn() -> Vec<Arc<Stored>>) {
    loop {
        tokio::time::sleep(SCRUB_EVERY).await;
        for stored in list() {
            stored.scrub().await;
        }
    }
}

/// Whether a client supplied the blob.
pub fn is_upload(folder: &dyn Folder, id: BlobId) -> bool {
    folder.open(&format!("{id}.upload")).is_ok()
}

impl Stored {
    pub fn in_folder(
        folder: Arc<dyn Folder>,
        id: BlobId,
        on_change: impl Fn(&Pieces) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (state, on_change) = (Mutex::new(None), Box::new(on_change));
        Arc::new(Self { folder, id, is_borrowed: false, state, on_change })
    }

    /// For reading a blob that another process owns. Damage that it finds is left on the disk.
    pub fn borrowed(dir: PathBuf, id: BlobId) -> Self {
        let (folder, state) = (RealFolder::at(dir), Mutex::new(None));
        Self { folder, id, is_borrowed: true, state, on_change: Box::new(|_| {}) }
    }

    pub fn try_held(&self) -> io::Result<Pieces> {
        self.with_state(|state| Ok(state.held.clone()))
    }

    /// Reads the file again, and so finds pieces that a failed read made it give up.
    pub fn rescan(&self, count: u32) -> io::Result<Pieces> {
        let piece_file = self.with_state(|state| {
            let piece_file = self.open(state.place)?;
            if piece_file.is_none() {
                state.held.clear();
            }
            Ok(piece_file)
        })?;
        let Some(piece_file) = piece_file else { return Ok(Pieces::new()) };
        piece_file.file.sync()?;
        let mut found = Pieces::new();
        for run in runs(0..count) {
            found.extend(piece_file.read(run, Access::Direct)?.iter().map(|it| it.0..it.0 + 1));
        }
        self.with_state(|state| {
            state.held = found;
            Ok(())
        })?;
        // It gets the name of a whole file if it is one.
        self.write(count, &[])
    }

    /// Syncs the pieces that are new, of a blob with `count` in all. Returns all that is held.
    pub fn write(&self, count: u32, pieces: &[Piece]) -> io::Result<Pieces> {
        self.sync(self.begin_write(count, pieces)?)
    }

    /// The first half of [`Self::write`]. Blobs that begin together share the file system's commit.
    pub fn begin_write(&self, count: u32, pieces: &[Piece]) -> io::Result<Unsynced> {
        let mut new = pieces.to_vec();
        let piece_file = self.with_state(|state| {
            new.retain(|(index, _)| *index < count && !state.held.contains(index));
            if new.is_empty() { Ok(None) } else { self.open_to_write(state, count).map(Some) }
        })?;
        piece_file.iter().try_for_each(|piece_file| piece_file.write(&new, Access::Cached))?;
        let indexes = new.iter().map(|&(index, _)| index..index + 1).collect();
        Ok(Unsynced { file: piece_file.map(|piece_file| piece_file.file), count, indexes })
    }

    pub fn sync(&self, Unsynced { file, count, indexes }: Unsynced) -> io::Result<Pieces> {
        file.iter().try_for_each(|file| file.sync())?;
        self.with_state(|state| {
            // After the file's own sync, a journalling file system has no commit left to make.
            if state.is_new && !(indexes.is_empty() && state.held.is_empty()) {
                self.folder.sync_names()?;
                state.is_new = false;
            }
            state.held.extend(indexes);
            // If a crash undoes this, the next start only has to scan.
            if state.place == Place::Partial && covers(&state.held, 0..count) {
                self.rename(state, Place::Whole)?;
            }
            Ok(state.held.clone())
        })
    }

    /// Remembers, in an empty file, that a client supplies it, so that a restart keeps what has come.
    pub fn mark_upload(&self) {
        let state = self.lock();
        if state.as_ref().is_none_or(|state| state.place != Place::Removed) {
            let _ = self.folder.create(&self.name(".upload"));
        }
    }

    pub fn remove(&self) {
        if let Err(error) = self.try_remove() {
            tracing::warn!(blob = %self.id, %error, "cannot delete a blob");
        }
    }

    /// For good: later writes fail. After an error, the files say what is left.
    pub fn try_remove(&self) -> io::Result<()> {
        let mut state = self.lock();
        *state = None;
        // Up to 0.2.0, a worker marked what had been delivered.
        for suffix in [".delivered", ".upload", &format!(".{ORIGIN}"), ".part", ""] {
            unless_missing(self.folder.remove(&self.name(suffix)))?;
        }
        *state = Some(State { held: Pieces::new(), place: Place::Removed, is_new: false });
        Ok(())
    }

    /// Frees the room of every piece from `first` on, of a blob with `count` in all.
    pub fn drop_from(&self, first: u32, count: u32) -> io::Result<()> {
        self.with_state(|state| {
            state.held.remove(first..count);
            let piece_file = self.open_to_write(state, count)?;
            // A file that still had a whole one's name would be believed without a scan.
            self.folder.sync_names()?;
            piece_file.empty_from(first, count)
        })
    }

    /// Stops holding pieces that proved bad, so that they can be written again.
    pub fn discard(&self, bad: impl IntoIterator<Item = u32>) {
        let result = self.with_state(|state| {
            bad.into_iter().for_each(|index| state.held.remove(index..index + 1));
            match state.place {
                Place::Whole if !self.is_borrowed => self.rename(state, Place::Partial),
                _ => Ok(()),
            }
        });
        tracing::warn!(blob = %self.id, error = ?result.err(), "found damage in a stored blob");
    }

    /// Reads everything, slowly, for the damage that it may find.
    async fn scrub(self: Arc<Self>) {
        let this = self.clone();
        for run in on_disk(move || this.held()).await.into_iter().flat_map(runs) {
            let this = self.clone();
            on_disk(move || drop(this.try_read(run, Access::Direct))).await;
            tokio::time::sleep(SCRUB_PAUSE).await;
        }
    }

    fn try_read(&self, run: Range<u32>, access: Access) -> io::Result<Vec<Piece>> {
        let mut expected = Vec::new();
        let piece_file = self.with_state(|state| {
            expected.extend(run.clone().filter(|index| state.held.contains(index)));
            let piece_file = self.open(state.place)?;
            if piece_file.is_none() && !std::mem::take(&mut state.held).is_empty() {
                state.place = Place::Nowhere;
            }
            Ok(piece_file)
        })?;
        // A bad sector counts as damage.
        let mut found =
            piece_file.and_then(|piece_file| piece_file.read(run, access).ok()).unwrap_or_default();
        found.retain(|(index, _)| expected.contains(index));
        expected.retain(|&index| found.iter().all(|piece| piece.0 != index));
        if !expected.is_empty() {
            self.discard(expected);
        }
        Ok(found)
    }

    fn open(&self, place: Place) -> io::Result<Option<PieceFile>> {
        let file = unless_missing(self.folder.open(&self.name_at(place)))?;
        Ok(file.map(|file| PieceFile::new(file, self.id)))
    }

    /// A new file is as long as the whole blob, which tells a later start how much room it needs.
    fn open_to_write(&self, state: &mut State, count: u32) -> io::Result<PieceFile> {
        match state.place {
            Place::Removed => return Err(io::Error::other("the blob was deleted")),
            // It was cut short.
            Place::Whole => self.rename(state, Place::Partial)?,
            Place::Partial if self.open(Place::Partial)?.is_some() => {}
            Place::Partial | Place::Nowhere => {
                *state = State { held: Pieces::new(), place: Place::Partial, is_new: true };
            }
        }
        let piece_file = PieceFile::new(self.folder.create(&self.name_at(state.place))?, self.id);
        if state.held.is_empty() {
            piece_file.reach(count)?;
        }
        Ok(piece_file)
    }

    fn with_state<T>(&self, act: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let mut guard = self.lock();
        let (before, state) = match &mut *guard {
            Some(state) => (Some(state.held.clone()), state),
            unknown => (None, unknown.insert(self.load()?)),
        };
        let result = act(state);
        if before.as_ref() != Some(&state.held) && state.place != Place::Removed {
            (self.on_change)(&state.held);
        }
        result
    }

    fn load(&self) -> io::Result<State> {
        for place in [Place::Whole, Place::Partial] {
            let Some(piece_file) = self.open(place)? else { continue };
            let all = 0..PieceFile::count(piece_file.file.size()?);
            if place == Place::Whole {
                return Ok(State { held: pieces(all), place, is_new: false });
            }
            // The last process may have died before a sync, or seen one fail, so the cache is not asked.
            piece_file.file.sync()?;
            self.folder.sync_names()?;
            let mut held = Pieces::new();
            for run in runs(all) {
                let found = piece_file.read(run, Access::Direct).unwrap_or_default();
                held.extend(found.iter().map(|&(index, _)| index..index + 1));
            }
            return Ok(State { held, place, is_new: false });
        }
        Ok(State { held: Pieces::new(), place: Place::Nowhere, is_new: false })
    }

    fn rename(&self, state: &mut State, to: Place) -> io::Result<()> {
        self.folder.rename(&self.name_at(state.place), &self.name_at(to))?;
        state.place = to;
        Ok(())
    }

    /// A file that says whose output the blob is being made from.
    pub fn origin(&self) -> String {
        self.name(&format!(".{ORIGIN}"))
    }

    fn name_at(&self, place: Place) -> String {
        self.name(if place == Place::Whole { "" } else { ".part" })
    }

    fn name(&self, suffix: &str) -> String {
        format!("{}{suffix}", self.id)
    }

    fn lock(&self) -> MutexGuard<'_, Option<State>> {
        self.state.lock().expect("no panic under this lock")
    }
}

impl Unsynced {
    /// Linux starts to write at this hint, so that several syncs do not wait for the disk in turn.
    /// It also empties the file's cache, which a large blob's readers would miss.
    pub fn start_writing(&self) {
        if let Some(file) = self.file.as_ref().filter(|_| self.count <= PIECES_PER_CHUNK) {
            file.evict();
        }
    }
}

impl ReadPieces for Stored {
    fn held(&self) -> Pieces {
        self.try_held().unwrap_or_default()
    }

    fn read(&self, run: Range<u32>) -> Vec<Piece> {
        self.try_read(run, Access::Cached).unwrap_or_else(|error| {
            tracing::warn!(blob = %self.id, %error, "cannot read a stored blob");
            Vec::new()
        })
    }
}
