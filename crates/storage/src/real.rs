//! A folder on a real file system. Another thread does the syncs.

use crate::{
    Disk, Executor, FileExt, SyncTicket, create_private_dir, os, replace_file, sync_dir,
    syncs::{Changes, Syncer, dedicated_thread},
};
use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::{self, File},
    io, mem,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

const MAX_OPEN_FILES: usize = 64;
const FREE_SPACE_AGE: Duration = Duration::from_millis(20);
const DESCRIPTOR_RETRY: Duration = Duration::from_millis(100);

pub struct RealDisk {
    dir: PathBuf,
    open: BTreeMap<String, Arc<File>>,
    dirty: Changes,
    syncs: Arc<Syncer>,
    tickets: SyncTicket,
    /// Free space is asked about for every job, which is too often for a system call.
    free: Cell<Option<(Instant, u64)>>,
    waits_for_descriptors: bool,
}

impl RealDisk {
    /// `on_synced` is called from another thread whenever [`Disk::synced`] has news.
    ///
    /// What a killed process left unsynced is synced first, so nothing read here can vanish later.
    pub fn open(dir: &Path, on_synced: impl Fn() + Send + Sync + 'static) -> io::Result<Self> {
        Self::open_on(dedicated_thread()?, dir, on_synced)
    }

    /// As [`Self::open`], with the syncs run by the caller's executor.
    pub fn open_on(
        executor: Executor,
        dir: &Path,
        on_synced: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        create_private_dir(dir)?;
        for entry in fs::read_dir(dir)? {
            os::sync_all(&File::open(entry?.path())?)?;
        }
        sync_dir(dir)?;
        let syncs = Arc::new(Syncer::new(dir.to_owned(), executor, on_synced));
        let (dir, open, dirty) = (dir.to_owned(), BTreeMap::new(), Changes::default());
        Ok(Self {
            dir,
            open,
            dirty,
            syncs,
            tickets: 0,
            free: Cell::new(None),
            waits_for_descriptors: false,
        })
    }

    /// A lack of descriptors then makes the disk slow, and does not fail it. Only for a thread that
    /// holds none of those that it would wait for.
    pub fn waiting_for_descriptors(self) -> Self {
        Self { waits_for_descriptors: true, ..self }
    }

    fn file(&mut self, name: &str, create: bool) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.get(name) {
            return Ok(file.clone());
        }
        let path = self.dir.join(name);
        let open = || os::private_options().read(true).write(true).create(create).open(&path);
        let file = with_descriptor(self.waits_for_descriptors, open)?;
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

/// If it `waits`, it repeats the step for as long as there is no descriptor to spare.
pub(crate) fn with_descriptor<T>(waits: bool, step: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match step() {
            Err(error) if waits && os::lacks_descriptors(&error) => thread::sleep(DESCRIPTOR_RETRY),
            result => return result,
        }
    }
}

impl Disk for RealDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let entries = with_descriptor(self.waits_for_descriptors, || fs::read_dir(&self.dir))?;
        let names = entries.map(|e| Ok(e?.file_name().to_string_lossy().into()));
        let mut names = names.collect::<io::Result<Vec<String>>>()?;
        names.sort();
        Ok(names)
    }

    fn len(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.file(name, false)?.metadata()?.len())
    }

    fn read_at(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file(name, false)?.read_exact_at(buffer, offset).map_err(|error| {
            let path = self.dir.join(name);
            io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
        })
    }

    fn salvage(&mut self, name: &str) -> io::Result<bool> {
        self.open.remove(name);
        let mut names = self.list()?;
        names.retain(|it| Path::new(it).extension() == Path::new(name).extension());
        crate::salvage::salvage(&self.dir, name, &names)
    }

    fn write_at(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file_to_change(name)?.write_all_at(bytes, offset)
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        self.file_to_change(name)?.set_len(len)
    }

    fn punch(&mut self, name: &str, bytes: Range<u64>) -> io::Result<bool> {
        let file = self.file(name, false)?;
        self.dirty.add(file.clone());
        Ok(bytes.is_empty() || os::punch(&file, bytes)?)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.open.remove(name);
        self.dirty.names = true;
        fs::remove_file(self.dir.join(name))
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.open.remove(name);
        with_descriptor(self.waits_for_descriptors, || replace_file(&self.dir.join(name), bytes))
    }

    fn start_sync(&mut self) -> SyncTicket {
        self.tickets += 1;
        self.syncs.start(Changes { ticket: self.tickets, ..mem::take(&mut self.dirty) });
        self.tickets
    }

    fn synced(&mut self) -> io::Result<SyncTicket> {
        self.syncs.synced()
    }

    fn sync_now(&mut self) -> io::Result<()> {
        let ticket = self.start_sync();
        self.syncs.wait_for(ticket)
    }

    fn capacity(&self) -> io::Result<crate::Capacity> {
        crate::capacity(&self.dir)
    }

    #[cfg(target_os = "linux")]
    fn is_over_quota(&self, bytes: u64) -> bool {
        os::quota::refuses(&self.dir, bytes)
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
        if let Some(file) = self.open.get(name).filter(|_| !bytes.is_empty()) {
            os::evict(file, bytes);
        }
    }
}
