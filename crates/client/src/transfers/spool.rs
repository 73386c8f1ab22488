//! Keeps sealed segments in the spool from when they are chosen until their requests are saved.
//!
//! | File | What it is |
//! |---|---|
//! | `ID` | A sealed segment, which all requests that name it share. |
//! | `CLAIM.part` | Locked for as long as the claim's process needs it. |
//! | `CLAIM.ids` | The segments that it claims, after a mark of this copy of the spool. |
//! | `CLAIM.ID` | A segment that is being sealed. |
//! | `ID.RANDOM.gone` | One that is being deleted. |

use sealrun_archive::{At, Error};
use sealrun_protocol::{
    BlobId, Hash, Rng,
    blob::{Shape, runs},
    job::Blob,
};
use sealrun_storage::folder::{Access, Folder, OpenFile, unless_missing};
use sealrun_transfer::piece_file::PieceFile;
use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

const LOCK: &str = ".part";
const LIST: &str = ".ids";
const GONE: &str = ".gone";
/// So many that unlike segments seldom wait for each other.
const TURNS: usize = 1024;

/// A home's sealed inputs, as one process sees them.
pub struct Spool {
    folder: Arc<dyn Folder>,
    /// The rows of a sheet are sealed side by side, and what they share must not take its room twice.
    turns: Box<[Mutex<()>]>,
    /// Segments that may be needed no longer.
    spent: Mutex<BTreeSet<BlobId>>,
}

/// For the requests that are saved together. Unless it is [settled](Self::settle), what it has
/// claimed is spent when it is dropped.
pub struct Claim {
    spool: Arc<Spool>,
    name: String,
    open: Mutex<Option<Open>>,
}

struct Open {
    lock: Box<dyn OpenFile>,
    list: Box<dyn OpenFile>,
    ids: BTreeSet<BlobId>,
}

impl Spool {
    pub fn new(folder: Arc<dyn Folder>) -> Arc<Self> {
        let turns = (0..TURNS).map(|_| Mutex::default()).collect();
        Arc::new(Self { folder, turns, spent: Mutex::default() })
    }

    /// It makes no file until it is used.
    pub fn claim(self: &Arc<Self>, rng: &mut Rng) -> Claim {
        Claim { spool: self.clone(), name: BlobId(rng.bytes()).to_string(), open: None.into() }
    }

    pub fn spent(&self) -> MutexGuard<'_, BTreeSet<BlobId>> {
        held(&self.spent)
    }

    /// Whether it has every piece, undamaged. It reads them all.
    pub fn has_whole(&self, blob: &Blob) -> io::Result<bool> {
        let file = match self.folder.open(&blob.id.to_string()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            file => PieceFile::new(file?, blob.id),
        };
        let is_good = |run: Range<u32>| {
            file.read(run.clone(), Access::Direct).is_ok_and(|found| found.len() == run.len())
        };
        Ok(runs(0..Shape { len: blob.len }.pieces()).all(is_good))
    }

    /// Deletes the files of claims whose processes have ended. What they had claimed is spent.
    pub fn sweep_claims(&self) {
        let names = self.folder.names().unwrap_or_default();
        for claim in names.iter().filter_map(|name| name.strip_suffix(LOCK)) {
            // File servers lock only what is open for writing. An empty file may not be locked yet.
            let Ok(lock) = self.folder.edit(&format!("{claim}{LOCK}")) else { continue };
            if !lock.size().is_ok_and(|size| size > 0) || !lock.lock(false).unwrap_or(false) {
                continue;
            }
            // One that a synchroniser has brought may belong to a request that is yet to arrive.
            let (mark, ids) = self.read_list(&format!("{claim}{LIST}")).unwrap_or_default();
            self.spent().extend(ids.into_iter().filter(|_| mark == self.mark()));
            let own = names.iter().filter(|it| it.split_once('.').is_some_and(|it| it.0 == claim));
            own.for_each(|name| _ = self.folder.remove(name));
        }
    }

    /// Takes those that no claim has out of use, and returns the files for [`Self::delete`]. No saved
    /// request may need them, and the outbox must be held, so that none is saved meanwhile.
    pub fn set_aside(&self, mut ids: BTreeSet<BlobId>) -> Vec<String> {
        // A claim that cannot be read may have any of them.
        let Ok((mut gone, claimed)) = self.names_and_claimed() else { return Vec::new() };
        ids.retain(|id| !claimed.contains(id));
        gone.retain(|name| name.ends_with(GONE));
        let random = Rng::system().u64();
        let aside = |id: BlobId| format!("{id}.{random:x}{GONE}");
        ids.retain(|&id| self.folder.rename(&id.to_string(), &aside(id)).is_ok());
        // A claim is written before its file is looked for. So whoever has found one is listed by now.
        let late = self.names_and_claimed();
        for id in ids {
            if late.as_ref().is_ok_and(|(_, claimed)| !claimed.contains(&id)) {
                gone.push(aside(id));
            } else if self.folder.rename(&aside(id), &id.to_string()).is_ok() {
                let _ = self.folder.sync_names();
            }
        }
        gone
    }

    /// That can take long, so the outbox should not be held.
    pub fn delete(&self, names: &[String]) {
        names.iter().for_each(|name| _ = self.folder.remove(name));
    }

    fn mark(&self) -> BlobId {
        let instance = Hash::of(self.folder.instance().unwrap_or_default().as_bytes());
        BlobId(*instance.0.first_chunk().expect("a digest is longer"))
    }

    fn names_and_claimed(&self) -> io::Result<(Vec<String>, BTreeSet<BlobId>)> {
        let (names, mut claimed) = (self.folder.names()?, BTreeSet::new());
        for name in names.iter().filter(|name| name.ends_with(LIST)) {
            claimed.extend(self.read_list(name)?.1);
        }
        Ok((names, claimed))
    }

    /// One that is gone is empty, since its claim has ended.
    fn read_list(&self, name: &str) -> io::Result<(BlobId, Vec<BlobId>)> {
        let bytes = unless_missing(self.folder.read(name))?.unwrap_or_default();
        let mut ids = bytes.as_chunks().0.iter().map(|id| BlobId(*id));
        Ok((ids.next().unwrap_or_default(), ids.collect()))
    }
}

impl Claim {
    /// From now on no process deletes these.
    pub(super) fn add(&self, ids: Vec<BlobId>) -> Result<(), Error> {
        let mut open = held(&self.open);
        let add = || {
            let Open { list, ids: all, .. } = match &mut *open {
                Some(open) => open,
                none => none.insert(self.begin()?),
            };
            let new = Vec::from_iter(ids.into_iter().filter(|&id| all.insert(id)).map(|id| id.0));
            list.write(list.size()?, new.as_flattened(), Access::Cached)
        };
        add().at(self.spool.folder.path())
    }

    /// Has `seal` fill a file for a claimed segment, unless the spool has it whole. Returns whether
    /// it did. Equal IDs mean equal bytes, so this also mends an earlier request's damaged copy.
    pub(super) fn provide(
        &self,
        blob: &Blob,
        seal: impl FnOnce(&PieceFile) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let Spool { folder, turns, .. } = &*self.spool;
        let _turn =
            held(&turns[usize::from(u16::from_be_bytes([blob.id.0[0], blob.id.0[1]])) % TURNS]);
        if self.spool.has_whole(blob).unwrap_or(false) {
            return Ok(false);
        }
        let (scratch, name) = (format!("{}.{}", self.name, blob.id), blob.id.to_string());
        let fill = || {
            let file = PieceFile::new(folder.create(&scratch).at(folder.path())?, blob.id);
            seal(&file).and_then(|()| file.file.sync().at(folder.path()))
        };
        let placed = fill().and_then(|()| folder.rename(&scratch, &name).at(folder.path()));
        placed.inspect_err(|_| _ = folder.remove(&scratch)).map(|()| true)
    }

    pub(super) fn folder(&self) -> &dyn Folder {
        &*self.spool.folder
    }

    /// Its requests are saved, and need these segments.
    pub fn settle(&self, needed: impl Iterator<Item = BlobId>) {
        if let Some(Open { ids, .. }) = &mut *held(&self.open) {
            needed.for_each(|id| _ = ids.remove(&id));
        }
    }

    fn begin(&self) -> io::Result<Open> {
        let lock = self.spool.folder.create(&format!("{}{LOCK}", self.name))?;
        // Where files cannot be locked, none is swept either.
        let _ = lock.lock(false);
        let list = || {
            lock.resize(1)?;
            let list = self.spool.folder.create(&format!("{}{LIST}", self.name))?;
            list.write(0, &self.spool.mark().0, Access::Cached).map(|()| list)
        };
        let list = list().inspect_err(|_| self.remove_files())?;
        Ok(Open { lock, list, ids: BTreeSet::new() })
    }

    fn remove_files(&self) {
        for end in [LIST, LOCK] {
            let _ = self.spool.folder.remove(&format!("{}{end}", self.name));
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(Open { lock, list, ids }) = held(&self.open).take() {
            // Not every file system on Windows can remove a file that is open.
            drop((list, lock));
            self.remove_files();
            self.spool.spent().extend(ids);
        }
    }
}

fn held<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
