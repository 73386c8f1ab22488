//! Syncs a folder in the background. It has one sync under way at most, and the next one covers all
//! that was asked for meanwhile.

use crate::{SyncTicket, files::failed_sync, is_failed_sync, real::with_descriptor, sync_dir};
use std::{
    fs::File,
    io,
    path::PathBuf,
    sync::{Arc, Condvar, Mutex, MutexGuard, mpsc},
    thread,
};

/// Runs blocking work on another thread.
pub type Executor = Arc<dyn Fn(Work) + Send + Sync>;
type Work = Box<dyn FnOnce() + Send>;

pub(crate) struct Syncer {
    dir: PathBuf,
    executor: Executor,
    progress: Mutex<Progress>,
    changed: Condvar,
    on_synced: Box<dyn Fn() + Send + Sync>,
}

struct Progress {
    wanted: Option<Changes>,
    /// A sync is scheduled or under way, or a sync has failed and none may follow.
    is_busy: bool,
    synced: io::Result<SyncTicket>,
}

#[derive(Default)]
pub(crate) struct Changes {
    pub files: Vec<Arc<File>>,
    pub names: bool,
    pub ticket: SyncTicket,
}

/// The thread starts now, since later the machine may have none to spare. It ends with the executor.
pub fn dedicated_thread() -> io::Result<Executor> {
    let (sender, queue) = mpsc::channel::<Work>();
    thread::Builder::new().name("sync".into()).spawn(|| {
        crate::join_commit_path();
        queue.into_iter().for_each(|work| work())
    })?;
    Ok(Arc::new(move |work| drop(sender.send(work))))
}

impl Syncer {
    pub fn new(
        dir: PathBuf,
        executor: Executor,
        on_synced: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let progress = Mutex::new(Progress { wanted: None, is_busy: false, synced: Ok(0) });
        Self { dir, executor, progress, changed: Condvar::new(), on_synced: Box::new(on_synced) }
    }

    pub fn start(self: &Arc<Self>, changes: Changes) {
        let mut progress = lock(&self.progress);
        match &mut progress.wanted {
            Some(earlier) => earlier.absorb(changes),
            None => progress.wanted = Some(changes),
        }
        if !std::mem::replace(&mut progress.is_busy, true) {
            drop(progress);
            self.schedule();
        }
    }

    pub fn synced(&self) -> io::Result<SyncTicket> {
        lock(&self.progress).synced.as_ref().copied().map_err(|error| {
            let told = io::Error::other(format!("cannot sync {}: {error}", self.dir.display()));
            if is_failed_sync(error) { failed_sync(told) } else { told }
        })
    }

    pub fn wait_for(&self, ticket: SyncTicket) -> io::Result<()> {
        let behind = |it: &mut Progress| it.synced.as_ref().is_ok_and(|&done| done < ticket);
        drop(self.changed.wait_while(lock(&self.progress), behind));
        self.synced().map(drop)
    }

    fn schedule(self: &Arc<Self>) {
        let this = self.clone();
        (self.executor)(Box::new(move || this.sync()));
    }

    fn sync(self: &Arc<Self>) {
        let changes = lock(&self.progress).wanted.take().expect("it was scheduled for a reason");
        let result = self.save(&changes);
        let mut progress = lock(&self.progress);
        let again = result.is_ok() && progress.wanted.is_some();
        progress.is_busy = again || result.is_err();
        progress.synced = result;
        drop(progress);
        self.changed.notify_all();
        (self.on_synced)();
        if again {
            self.schedule();
        }
    }

    fn save(&self, changes: &Changes) -> io::Result<SyncTicket> {
        for file in &changes.files {
            // After a failure Linux marks the pages clean, and a restart would read them as saved.
            let evict = |_: &_| crate::os::evict(file, 0..0);
            crate::os::sync_data(file).inspect_err(evict)?;
        }
        if changes.names {
            with_descriptor(true, || sync_dir(&self.dir))?;
        }
        Ok(changes.ticket)
    }
}

impl Changes {
    pub fn add(&mut self, file: Arc<File>) {
        if !self.files.iter().any(|known| Arc::ptr_eq(known, &file)) {
            self.files.push(file);
        }
    }

    fn absorb(&mut self, later: Self) {
        later.files.into_iter().for_each(|file| self.add(file));
        self.names |= later.names;
        self.ticket = later.ticket;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, RealDisk};

    #[test]
    fn a_failed_sync_is_final_for_its_own_folder_only() {
        let (root, executor) = (tempfile::tempdir().unwrap(), dedicated_thread().unwrap());
        let open =
            |name| RealDisk::open_on(executor.clone(), &root.path().join(name), || ()).unwrap();
        let (mut good, mut bad) = (open("good"), open("bad"));
        bad.write_at("log", 0, b"x").unwrap();
        std::fs::remove_dir_all(root.path().join("bad")).unwrap();
        assert!(bad.sync_now().is_err());
        for offset in 0..20 {
            good.write_at("log", offset, b"x").unwrap();
            good.start_sync();
            bad.start_sync();
        }
        good.sync_now().unwrap();
        assert_eq!(good.synced().unwrap(), 21);
        assert!(bad.sync_now().is_err());
    }
}
