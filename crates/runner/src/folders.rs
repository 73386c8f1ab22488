//! The runner's folder.
//!
//! ```text
//! slots/N/out/    SEALRUN_OUT, reused for as long as tasks leave it empty
//! slots/N/in/     the inputs of the job in the slot
//! slots/N.job     which job had the slot last; its keeper holds a lock on this file
//! inputs/JOB/     inputs that wait for a slot
//! jobs/JOB/       stdout, stderr and, once the job is over, out/
//! ```

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use sealrun_protocol::{JobId, message::Stream};

use crate::{Output, os};

const MARKER_VERSION: &str = "v1";

#[derive(Clone)]
pub struct Folders {
    pub root: PathBuf,
}

impl Folders {
    pub fn create(dir: &Path) -> io::Result<Self> {
        for name in ["slots", "inputs", "jobs"] {
            make_dir(&dir.join(name))?;
        }
        Ok(Self { root: dir.canonicalize()? })
    }

    pub fn slot(&self, slot: u16) -> PathBuf {
        self.root.join(format!("slots/{slot}"))
    }

    pub fn slot_out(&self, slot: u16) -> PathBuf {
        self.slot(slot).join("out")
    }

    pub fn slot_inputs(&self, slot: u16) -> PathBuf {
        self.slot(slot).join("in")
    }

    pub fn marker(&self, slot: u16) -> PathBuf {
        self.slot(slot).with_extension("job")
    }

    pub fn inputs(&self, job: JobId) -> PathBuf {
        self.root.join(format!("inputs/{job}"))
    }

    pub fn job(&self, job: JobId) -> PathBuf {
        self.root.join(format!("jobs/{job}"))
    }

    pub fn log(&self, job: JobId, stream: Stream) -> PathBuf {
        self.job(job).join(match stream {
            Stream::Stdout => "stdout",
            Stream::Stderr => "stderr",
        })
    }

    /// The slots that any run has used.
    pub fn slots(&self) -> Vec<u16> {
        self.names("slots").filter_map(|name| name.parse().ok()).collect()
    }

    /// The jobs that have inputs or output on disk.
    pub fn jobs(&self) -> Vec<JobId> {
        let names = self.names("jobs").chain(self.names("inputs"));
        let mut jobs: Vec<JobId> = names.filter_map(|name| name.parse().ok()).collect();
        jobs.sort();
        jobs.dedup();
        jobs
    }

    /// Moves the slot's output folder to the job's, and gives the slot a new one.
    pub fn collect(&self, slot: u16, job: JobId) -> io::Result<()> {
        let (from, to) = (self.slot_out(slot), self.job(job).join("out"));
        make_dir(&self.job(job))?;
        // A task may have removed its folder, made it read-only, or put a link in its place.
        if !to.exists() && fs::symlink_metadata(&from).is_ok_and(|meta| meta.is_dir()) {
            fs::set_permissions(&from, Permissions::from_mode(0o700))?;
            fs::rename(&from, &to)?;
        }
        self.complete(job)
    }

    /// Leaves the slot with nothing but an empty output folder.
    fn reset(&self, slot: u16) -> io::Result<()> {
        let out = self.slot_out(slot);
        make_dir(&self.slot(slot))?;
        for entry in fs::read_dir(self.slot(slot))? {
            let path = entry?.path();
            // Keeping a clean folder lets a worker start on a full disk.
            if path != out || !os::is_untouched(&path) {
                remove(&path)?;
            }
        }
        make_dir(&out)
    }

    /// Readies a slot for its next job, after saving any files that the last one still has there.
    /// No task of that slot may be alive.
    pub fn rescue(&self, slot: u16) -> io::Result<()> {
        let marker = fs::read_to_string(self.marker(slot)).unwrap_or_default();
        let fields: Vec<&str> = marker.split_whitespace().collect();
        if let [MARKER_VERSION, job, boot] = fields[..]
            && let Ok(job) = job.parse()
            && self.slot_out(slot).exists()
            && !os::is_untouched(&self.slot_out(slot))
            // Markers are not synced, so after a power cut one may name an earlier job, which
            // must not get a later one's files. A job with a folder always takes `out` with it.
            && (boot == os::boot_id() || self.job(job).exists())
        {
            self.collect(slot, job)?;
        }
        self.reset(slot)
    }

    /// Whatever the disk holds of a job that is no longer running.
    pub fn salvage(&self, job: JobId) -> Output {
        if !self.job(job).exists() {
            return Output::default();
        }
        if let Err(error) = self.complete(job) {
            tracing::warn!(%job, %error, "cannot complete the job's folder");
        }
        Output::Folder(self.job(job))
    }

    fn complete(&self, job: JobId) -> io::Result<()> {
        for stream in [Stream::Stdout, Stream::Stderr] {
            open_private(&self.log(job, stream))?;
        }
        make_dir(&self.job(job).join("out"))
    }

    fn names(&self, folder: &str) -> impl Iterator<Item = String> + use<> {
        let entries = fs::read_dir(self.root.join(folder)).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().into_string().ok())
    }
}

/// The content of a slot's marker. It always has the same length, so it is written in place.
pub fn marker_text(job: JobId) -> String {
    format!("{MARKER_VERSION} {job} {}\n", os::boot_id())
}

pub fn make_dir(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Opens a file for writing, creating it if need be and keeping what it holds.
pub fn open_private(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Removes a file or a tree, read-only folders included. Links are not followed.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Ok(meta) if meta.is_dir() => fs::remove_dir_all(path).or_else(|_| {
            let unlock = |dir: &Path| drop(fs::set_permissions(dir, Permissions::from_mode(0o700)));
            walk(path, unlock, |_| ());
            fs::remove_dir_all(path)
        }),
        _ => fs::remove_file(path),
    }
}

/// The bytes in the regular files of a tree. Links are not followed.
pub fn tree_bytes(root: &Path) -> u64 {
    let mut total = 0u64;
    walk(root, |_| (), |bytes| total = total.saturating_add(bytes));
    total
}

fn walk(root: &Path, on_dir: impl Fn(&Path), mut on_file: impl FnMut(u64)) {
    let is_dir = fs::symlink_metadata(root).is_ok_and(|meta| meta.is_dir());
    let mut pending = Vec::from_iter(is_dir.then(|| root.to_owned()));
    while let Some(dir) = pending.pop() {
        on_dir(&dir);
        for entry in fs::read_dir(&dir).into_iter().flatten().flatten() {
            match entry.metadata() {
                Ok(meta) if meta.is_dir() => pending.push(entry.path()),
                Ok(meta) if meta.is_file() => on_file(meta.len()),
                _ => {}
            }
        }
    }
}
