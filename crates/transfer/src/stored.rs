//! One blob at rest, on a worker or a mirror.
//!
//! The file is `ID.part` until every piece is synced, and then `ID`. The name is all the state
//! there is: a partial file is scanned when first used, and a whole one goes back to being
//! partial when a read finds damage.
//!
//! An I/O error is no proof of damage. Its pieces are not held for now, so they are repaired like
//! missing ones, and they are tried again whenever somebody asks what is held.

use crate::{
    piece_file::{Access, PieceFile},
    pieces::{Piece, Pieces, covers, pieces, subtract},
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
    collections::VecDeque,
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
};
use tokio::time::Interval;

pub const ORIGIN: &str = "origin";
/// A file that could not be opened, and has made way for a new one.
const UNOPENED: &str = ".unopened";

/// All calls but those that make one may block.
pub struct Stored {
    folder: Arc<dyn Folder>,
    id: BlobId,
    /// Another process owns the file.
    is_borrowed: bool,
    /// `None` until first used.
    state: Mutex<Option<State>>,
    /// Told what is held when that is first known and whenever it changes, in order.
    on_change: Box<dyn Fn(Contents) + Send + Sync>,
}

/// What a disk has of a blob.
#[derive(PartialEq)]
pub struct Contents {
    pub held: Pieces,
    /// It may have more, which an I/O error hides for now.
    pub has_unread: bool,
}

struct State {
    /// Synced, and not known to be damaged.
    held: Pieces,
    /// What each failed read has taken out of `held`, in the order of the next tries.
    unread: VecDeque<Pieces>,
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

/// Tells most files that are still being filled from finished ones, without a scan.
pub fn has_last_piece(folder: &dyn Folder, id: BlobId, file: &Listed) -> bool {
    let count = PieceFile::count(file.len);
    let read = |it| PieceFile::new(it, id).read(count.saturating_sub(1)..count, Access::Cached);
    folder.open(&file.name).and_then(read).is_ok_and(|pieces| !pieces.is_empty())
}

/// The blobs that clients supply. The folder may have none of their pieces yet.
pub fn uploads_in(folder: &dyn Folder) -> io::Result<Vec<BlobId>> {
    let parse = |name: String| name.strip_suffix(".upload")?.parse().ok();
    Ok(folder.names()?.into_iter().filter_map(parse).collect())
}

impl Stored {
    pub fn in_folder(
        folder: Arc<dyn Folder>,
        id: BlobId,
        on_change: impl Fn(Contents) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (state, on_change) = (Mutex::new(None), Box::new(on_change));
        Arc::new(Self { folder, id, is_borrowed: false, state, on_change })
    }

    /// For reading a blob that another process owns. Damage that it finds is left on the disk.
    pub fn borrowed(dir: PathBuf, id: BlobId) -> Self {
        let (folder, state) = (RealFolder::at(dir), Mutex::new(None));
        Self { folder, id, is_borrowed: true, state, on_change: Box::new(|_| {}) }
    }

    pub fn id(&self) -> BlobId {
        self.id
    }

    pub fn try_held(&self) -> io::Result<Pieces> {
        self.with_state(|state| {
            self.retry_unread(state);
            Ok(state.held.clone())
        })
    }

    /// Reads the file again, and so finds pieces that a failed read made it give up.
    pub fn rescan(&self, count: u32) -> io::Result<Pieces> {
        let piece_file = self.with_state(|state| {
            let piece_file = self.open(state.place)?;
            if piece_file.is_none() {
                state.held.clear();
                state.unread.clear();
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
            (state.held, state.unread) = (found, VecDeque::new());
            Ok(())
        })?;
        // It gets the name of a whole file if it is one.
        self.write(count, &[])
    }

    /// Syncs the pieces that are new, of a blob with `count` in all. Returns all that is held.
    pub fn write(&self, count: u32, pieces: &[Piece]) -> io::Result<Pieces> {
        self.sync(self.begin_write(count, pieces)?)
    }

    /// For a copy that nobody relies on. After a power cut, reading it finds what is missing.
    pub fn write_unsynced(&self, count: u32, pieces: &[Piece]) -> io::Result<Pieces> {
        let written = self.begin_write(count, pieces)?;
        self.lock().iter_mut().for_each(|state| state.is_new = false);
        self.sync(Unsynced { file: None, ..written })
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
            state.forget_unread(&indexes);
            state.held.extend(indexes);
            // If a crash undoes this, the next start only has to scan.
            if state.place == Place::Partial && covers(&state.held, 0..count) {
                self.rename(state, Place::Whole)?;
                // If the fault was in that name, the repair would otherwise be undone each time.
                if self.open(Place::Whole).is_err() {
                    self.rename(state, Place::Partial)?;
                }
            }
            Ok(state.held.clone())
        })
    }

    /// Takes another's whole file as its own too, if it has none and the disk has hard links.
    pub fn link(&self, other: &Self, count: u32) -> io::Result<()> {
        let is_whole = |it: &mut State| Ok(it.place == Place::Whole && it.held == pieces(0..count));
        let (is_whole, name) = (other.with_state(is_whole)?, self.name_at(Place::Whole));
        self.with_state(|state| {
            if is_whole
                && state.place == Place::Nowhere
                && self.folder.link(&other.folder.path().join(&name), &name).is_ok()
            {
                self.folder.sync_names().inspect_err(|_| _ = self.folder.remove(&name))?;
                *state = State { held: pieces(0..count), ..State::empty(Place::Whole) };
            }
            Ok(())
        })
    }

    /// Remembers, in an empty file, that a client supplies it, so that a restart keeps what has come.
    pub fn mark_upload(&self) {
        let state = self.lock();
        if state.as_ref().is_none_or(|state| state.place != Place::Removed) {
            let _ = self.folder.create(&self.name(".upload"));
            // The sync of the first piece takes this name along, unless that came first.
            if state.as_ref().is_some_and(|it| it.place != Place::Nowhere && !it.is_new) {
                let _ = self.folder.sync_names();
            }
        }
    }

    /// Deletes the pieces, which may be written again.
    pub fn evict(&self) {
        let result = self.with_state(|state| {
            unless_missing(self.folder.remove(&self.name_at(state.place)))?;
            *state = State::empty(if state.place == Place::Removed {
                state.place
            } else {
                Place::Nowhere
            });
            Ok(())
        });
        if let Err(error) = result {
            tracing::warn!(blob = %self.id, %error, "cannot delete a blob");
        }
    }

    /// For good: later writes fail. After an error, the files say what is left.
    pub fn try_remove(&self) -> io::Result<()> {
        let mut state = self.lock();
        *state = None;
        // Up to 0.2.0, a worker marked what had been delivered.
        for suffix in [".delivered", ".upload", &format!(".{ORIGIN}"), UNOPENED, ".part", ""] {
            unless_missing(self.folder.remove(&self.name(suffix)))?;
        }
        *state = Some(State::empty(Place::Removed));
        Ok(())
    }

    /// If the file cannot be opened, the next write makes a new one. Nothing is deleted. Call it only
    /// when others have every piece.
    pub fn replace_if_unopenable(&self) -> io::Result<()> {
        let mut state = self.lock();
        for place in [Place::Whole, Place::Partial] {
            // With no descriptor to spare, no file opens.
            if self.open(place).is_err() && self.folder.names().is_ok() && self.open(place).is_err()
            {
                self.folder.rename(&self.name_at(place), &self.name(UNOPENED))?;
                tracing::warn!(blob = %self.id, "set aside a stored blob that cannot be opened");
                *state = None;
            }
        }
        Ok(())
    }

    /// Frees the room of every piece from `first` on, of a blob with `count` in all.
    pub fn drop_from(&self, first: u32, count: u32) -> io::Result<()> {
        self.with_state(|state| {
            state.held.remove(first..count);
            state.forget_unread(&pieces(first..count));
            let piece_file = self.open_to_write(state, count)?;
            // A file that still had a whole one's name would be believed without a scan.
            self.folder.sync_names()?;
            piece_file.empty_from(first, count)
        })
    }

    /// Stops holding pieces that proved bad, so that they can be written again.
    pub fn discard(&self, bad: impl IntoIterator<Item = u32>) {
        let bad = Pieces::from_iter(bad.into_iter().map(|index| index..index + 1));
        let result = self.with_state(|state| {
            subtract(&mut state.held, &bad);
            state.forget_unread(&bad);
            self.distrust(state)
        });
        tracing::warn!(blob = %self.id, error = ?result.err(), "found damage in a stored blob");
    }

    /// Reads everything, and stops holding what is damaged or gone.
    pub fn verify(&self) {
        self.held().into_iter().flat_map(runs).for_each(|run| drop(self.read(run)));
    }

    /// The same, past the system's cache, and a run at each tick.
    pub(crate) async fn scrub(self: Arc<Self>, pace: &mut Interval) {
        let this = self.clone();
        for run in on_disk(move || this.held()).await.into_iter().flat_map(runs) {
            let this = self.clone();
            on_disk(move || this.check(run)).await;
            pace.tick().await;
        }
    }

    /// Reads a run from the disk itself, for the damage that it may find.
    pub fn check(&self, run: Range<u32>) {
        let _ = self.try_read(run, Access::Direct);
    }

    fn try_read(&self, run: Range<u32>, access: Access) -> io::Result<Vec<Piece>> {
        let mut expected = Vec::new();
        let piece_file = self.with_state(|state| {
            expected.extend(run.clone().filter(|index| state.held.contains(index)));
            let piece_file =
                self.open(state.place).inspect_err(|_| state.set_unread(0..u32::MAX))?;
            if piece_file.is_none() && !state.held.is_empty() {
                *state = State::empty(Place::Nowhere);
            }
            Ok(piece_file)
        })?;
        let read = piece_file.map(|piece_file| piece_file.read(run.clone(), access)).transpose();
        let note_failure = |_: &io::Error| {
            let _ = self.with_state(|state| {
                state.set_unread(run);
                self.distrust(state)
            });
        };
        let mut found = read.inspect_err(note_failure)?.unwrap_or_default();
        found.retain(|(index, _)| expected.contains(index));
        expected.retain(|&index| found.iter().all(|piece| piece.0 != index));
        if !expected.is_empty() {
            self.discard(expected);
        }
        Ok(found)
    }

    /// It stops at the first failure, since a bad sector may take seconds to say so.
    fn retry_unread(&self, state: &mut State) {
        while let Some(unread) = state.unread.pop_front() {
            let first = unread.iter().cloned().flat_map(runs).next().expect("none is empty");
            let read = |file: PieceFile| file.read(first.clone(), Access::Direct);
            match self.open(state.place).and_then(|file| file.map(read).transpose()) {
                Ok(None) => {}
                Ok(Some(found)) => {
                    let rest = unread.into_iter().map(|it| it.start.max(first.end)..it.end);
                    let found = found.iter().map(|&(index, _)| index..index + 1);
                    state.held.extend(rest.filter(|it| !it.is_empty()).chain(found));
                }
                Err(_) => return state.unread.push_back(unread),
            }
        }
    }

    /// The next start scans the file.
    fn distrust(&self, state: &mut State) -> io::Result<()> {
        match state.place {
            Place::Whole if !self.is_borrowed => self.rename(state, Place::Partial),
            _ => Ok(()),
        }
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
                *state = State { is_new: true, ..State::empty(Place::Partial) };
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
            Some(state) => (Some(state.contents()), state),
            unknown => (None, unknown.insert(self.load()?)),
        };
        let result = act(state);
        let after = state.contents();
        if before.as_ref() != Some(&after) && state.place != Place::Removed {
            (self.on_change)(after);
        }
        result
    }

    fn load(&self) -> io::Result<State> {
        for place in [Place::Whole, Place::Partial] {
            let Some(piece_file) = self.open(place)? else { continue };
            let all = 0..PieceFile::count(piece_file.file.size()?);
            if place == Place::Whole {
                return Ok(State { held: pieces(all), ..State::empty(place) });
            }
            // The last process may have died before a sync, or seen one fail, so the cache is not asked.
            piece_file.file.sync()?;
            self.folder.sync_names()?;
            let mut state = State::empty(place);
            for run in runs(all) {
                match piece_file.read(run.clone(), Access::Direct) {
                    Ok(found) => state.held.extend(found.iter().map(|it| it.0..it.0 + 1)),
                    Err(_) => state.unread.push_back(pieces(run)),
                }
            }
            return Ok(state);
        }
        Ok(State::empty(Place::Nowhere))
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

impl State {
    fn empty(place: Place) -> Self {
        Self { held: Pieces::new(), unread: VecDeque::new(), place, is_new: false }
    }

    fn contents(&self) -> Contents {
        Contents { held: self.held.clone(), has_unread: !self.unread.is_empty() }
    }

    fn set_unread(&mut self, range: Range<u32>) {
        let unread: Pieces = self.held.intersection(&pieces(range)).collect();
        subtract(&mut self.held, &unread);
        self.unread.extend(Some(unread).filter(|it| !it.is_empty()));
    }

    fn forget_unread(&mut self, these: &Pieces) {
        self.unread.iter_mut().for_each(|unread| subtract(unread, these));
        self.unread.retain(|unread| !unread.is_empty());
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
