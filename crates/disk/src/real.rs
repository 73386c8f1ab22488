//! A folder on a real file system. A thread of its own does the syncs.

use crate::{Disk, SyncTicket, create_private_dir, replace_file, sync_dir};
use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::{self, File},
    io, mem,
    num::NonZero,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Condvar, Mutex, MutexGuard, mpsc},
    thread,
    time::{Duration, Instant},
};

const MAX_OPEN_FILES: usize = 64;
const FREE_SPACE_AGE: Duration = Duration::from_millis(20);

pub struct RealDisk {
    dir: PathBuf,
    open: BTreeMap<String, Arc<File>>,
    dirty: Changes,
    requests: mpsc::Sender<Changes>,
    progress: Arc<Progress>,
    tickets: SyncTicket,
    /// Free space is asked about for every job, which is too often for a system call.
    free: Cell<Option<(Instant, u64)>>,
}

#[derive(Default)]
struct Changes {
    files: Vec<Arc<File>>,
    names: bool,
    ticket: SyncTicket,
}

struct Progress {
    synced: Mutex<Result<SyncTicket, String>>,
    changed: Condvar,
}

impl RealDisk {
    /// `on_synced` is called from another thread whenever [`Disk::synced`] has news.
    ///
    /// What a killed process left unsynced is synced first, so nothing read here can vanish later.
    pub fn open(dir: &Path, on_synced: impl Fn() + Send + 'static) -> io::Result<Self> {
        create_private_dir(dir)?;
        for entry in fs::read_dir(dir)? {
            File::open(entry?.path())?.sync_all()?;
        }
        sync_dir(dir)?;
        let progress = Arc::new(Progress { synced: Mutex::new(Ok(0)), changed: Condvar::new() });
        let (requests, queue) = mpsc::channel();
        let (folder, shared) = (dir.to_owned(), progress.clone());
        thread::Builder::new()
            .name("sync".into())
            .spawn(move || sync_all(&folder, &queue, &shared, on_synced))?;
        let (dir, open, dirty) = (dir.to_owned(), BTreeMap::new(), Changes::default());
        Ok(Self { dir, open, dirty, requests, progress, tickets: 0, free: Cell::new(None) })
    }

    fn file(&mut self, name: &str, create: bool) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.get(name) {
            return Ok(file.clone());
        }
        let path = self.dir.join(name);
        let file = File::options().read(true).write(true).create(create).mode(0o600).open(path)?;
        self.dirty.names |= create;
        if self.open.len() >= MAX_OPEN_FILES {
            self.open.pop_first();
        }
        Ok(self.open.entry(name.into()).or_insert(Arc::new(file)).clone())
    }

    fn file_to_change(&mut self, name: &str) -> io::Result<Arc<File>> {
        let file = self.file(name, true)?;
        self.dirty.add(file.clone());
        Ok(file)
    }
}

impl Disk for RealDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.dir)?.map(|e| Ok(e?.file_name().to_string_lossy().into()));
        let mut names = names.collect::<io::Result<Vec<String>>>()?;
        names.sort();
        Ok(names)
    }

    fn len(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.file(name, false)?.metadata()?.len())
    }

    fn read_at(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file(name, false)?.read_exact_at(buffer, offset)
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file_to_change(name)?.write_all_at(bytes, offset)
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        self.file_to_change(name)?.set_len(len)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.open.remove(name);
        self.dirty.names = true;
        fs::remove_file(self.dir.join(name))
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.open.remove(name);
        replace_file(&self.dir.join(name), bytes)
    }

    fn start_sync(&mut self) -> SyncTicket {
        self.tickets += 1;
        // The thread ends only after a failure, which `synced` reports.
        let _ = self.requests.send(Changes { ticket: self.tickets, ..mem::take(&mut self.dirty) });
        self.tickets
    }

    fn synced(&mut self) -> io::Result<SyncTicket> {
        self.progress.lock().clone().map_err(io::Error::other)
    }

    fn sync_now(&mut self) -> io::Result<()> {
        let ticket = self.start_sync();
        let behind = |synced: &mut Result<_, _>| synced.as_ref().is_ok_and(|&done| done < ticket);
        drop(self.progress.changed.wait_while(self.progress.lock(), behind));
        self.synced().map(drop)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        if let Some((_, bytes)) = self.free.get().filter(|(at, _)| at.elapsed() < FREE_SPACE_AGE) {
            return Ok(bytes);
        }
        let bytes = crate::free_bytes(&self.dir)?;
        self.free.set(Some((Instant::now(), bytes)));
        Ok(bytes)
    }

    fn evict(&mut self, name: &str, bytes: Range<u64>) {
        let len = NonZero::new(bytes.end.saturating_sub(bytes.start));
        if let Some(file) = self.open.get(name).filter(|_| len.is_some()) {
            _ = rustix::fs::fadvise(file, bytes.start, len, rustix::fs::Advice::DontNeed);
        }
    }
}

impl Changes {
    fn add(&mut self, file: Arc<File>) {
        if !self.files.iter().any(|known| Arc::ptr_eq(known, &file)) {
            self.files.push(file);
        }
    }

    fn sync(&self, dir: &Path) -> io::Result<SyncTicket> {
        for file in &self.files {
            // After a failure Linux marks the pages clean, and a restart would read them as saved.
            let evict =
                |_: &_| _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
            crate::courtesy::in_foreground(|| file.sync_data()).inspect_err(evict)?;
        }
        if self.names {
            sync_dir(dir)?;
        }
        Ok(self.ticket)
    }
}

impl Progress {
    fn lock(&self) -> MutexGuard<'_, Result<SyncTicket, String>> {
        self.synced.lock().expect("no holder panics")
    }
}

fn sync_all(dir: &Path, queue: &mpsc::Receiver<Changes>, progress: &Progress, notify: impl Fn()) {
    while let Ok(mut changes) = queue.recv() {
        for later in queue.try_iter() {
            later.files.into_iter().for_each(|file| changes.add(file));
            changes.names |= later.names;
            changes.ticket = later.ticket;
        }
        let result = changes.sync(dir);
        let failed = result.is_err();
        *progress.lock() = result.map_err(|e| format!("cannot sync {}: {e}", dir.display()));
        progress.changed.notify_all();
        notify();
        if failed {
            return;
        }
    }
}
