//! Output that could not be delivered. It stays on the worker's disk until its owner removes it.

use sealrun_protocol::{Hash, JobId, job::Payload};
use std::{
    fs::{self, Metadata, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::SystemTime,
};

pub(crate) const BLOBS: &str = "blobs";
const FOLDER: &str = "kept";
/// Where earlier versions put output that passed `max_output`.
const OLD_FOLDER: &str = "oversize";
/// Where, in its run folder, the runner keeps output, and the scratch files of a task that consumes something.
const SCRATCH_FOLDER: &str = "left";

/// One job's folder, with its `stdout`, `stderr` and `out/`.
#[derive(Clone, Debug)]
pub struct Kept {
    pub job: JobId,
    pub path: PathBuf,
    pub bytes: u64,
    pub since: SystemTime,
    /// Parts of its files are not what the task wrote, and no sealed copy could mend them.
    pub has_holes: bool,
}

/// What the worker in `dir` has kept, oldest first. The worker need not be running.
pub fn list(dir: &Path) -> io::Result<Vec<Kept>> {
    let mut all = Vec::new();
    for folder in [dir.join(FOLDER), dir.join(OLD_FOLDER)].into_iter().chain(scratch_folders(dir)?)
    {
        let entries = match fs::read_dir(folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            entries => entries?,
        };
        for entry in entries {
            let path = entry?.path();
            let Some(Ok(job)) = path.file_stem().and_then(|stem| stem.to_str()).map(str::parse)
            else {
                continue;
            };
            let mut bytes = 0u64;
            // An odd corner of one folder must not hide the list.
            let _ = visit(&path, |_, metadata| {
                bytes = bytes.saturating_add(if metadata.is_file() { metadata.len() } else { 0 });
                Ok(())
            });
            let (since, has_holes) = (
                path.symlink_metadata()?.modified()?,
                crate::blobs::is_hollow(&path).unwrap_or(false),
            );
            all.push(Kept { job, bytes, since, has_holes, path });
        }
    }
    all.sort_by_key(|kept| (kept.since, kept.job));
    Ok(all)
}

/// The folder of files that belong to no result, unless it is empty. [`list`] has only those of known jobs.
pub(crate) fn left_over(dir: &Path) -> io::Result<Option<PathBuf>> {
    for folder in scratch_folders(dir)? {
        if folder.try_exists()? && fs::read_dir(&folder)?.next().is_some() {
            return Ok(Some(folder));
        }
    }
    Ok(None)
}

pub(crate) fn run_folders(dir: &Path) -> io::Result<Vec<PathBuf>> {
    sealrun_runner::run_folders_of(dir, crate::setup::address(dir).ok())
}

fn scratch_folders(dir: &Path) -> io::Result<impl Iterator<Item = PathBuf>> {
    Ok(run_folders(dir)?.into_iter().map(|it| it.join(SCRATCH_FOLDER)))
}

/// Unpacks a result that the worker in `dir` has stored. It may be running.
pub fn save_result(dir: &Path, payload: &Payload, dest: &Path) -> anyhow::Result<()> {
    let is_whole = crate::blobs::save_stored(&dir.join(BLOBS), payload, dest)?;
    anyhow::ensure!(
        is_whole,
        "this disk lacks part of the result; try again once the worker has fetched it from its mirrors"
    );
    Ok(())
}

pub(crate) fn path(dir: &Path, job: JobId) -> PathBuf {
    dir.join(FOLDER).join(job.to_string())
}

impl Kept {
    /// Tells a further copy of a job's files from the first, for which it is empty.
    pub fn version(&self) -> &str {
        let extension = self.path.extension().and_then(|it| it.to_str());
        extension
            .filter(|it| it.starts_with("copy") || it.ends_with(char::is_numeric))
            .unwrap_or("")
    }

    /// Copies files, folders and links into `dest`, syncs them, and overwrites nothing. Links are not
    /// followed. FIFOs, sockets and devices hold no bytes, and are skipped. One bad file fails the
    /// call, but only once all the others are copied. It can be repeated.
    pub fn copy_to(&self, dest: &Path) -> io::Result<()> {
        let copied = visit(&self.path, |from, metadata| {
            let to = dest.join(from.strip_prefix(&self.path).expect("it was found there"));
            let copied = if metadata.is_dir() {
                fs::create_dir_all(&to)
            } else if metadata.is_symlink() {
                let target = fs::read_link(from)?;
                if fs::read_link(&to).is_ok_and(|it| it == target) {
                    Ok(())
                } else {
                    symlink(target, &to)
                }
            } else if metadata.is_file() {
                allow(from, metadata, 0o400);
                copy_file(from, &to)
            } else {
                Ok(())
            };
            copied.map_err(|error| io::Error::new(error.kind(), format!("{to:?}: {error}")))
        });
        // The original may be deleted next, so the names must be on the disk too.
        copied.and(sealrun_storage::sync_file_system(dest))
    }

    pub fn remove(self) -> io::Result<()> {
        sealrun_runner::remove_tree(&self.path)
    }
}

fn copy_file(from: &Path, to: &Path) -> io::Result<()> {
    if let Ok(found) = to.symlink_metadata() {
        let is_same = found.is_file() && sealrun_runner::have_same_bytes(from, to)?;
        let why = "it was not copied, since something else has its name";
        return is_same.then_some(()).ok_or_else(|| io::Error::new(ErrorKind::AlreadyExists, why));
    }
    // A part must not pass for the whole. The file's own name may leave no room for a suffix.
    let name = Hash::of(to.file_name().unwrap_or_default().as_encoded_bytes());
    let draft = to.with_file_name(format!("sealrun-{name}.part"));
    let _ = fs::remove_file(&draft);
    let copied = fs::copy(from, &draft).and_then(|_| fs::File::open(&draft)?.sync_all());
    copied.and_then(|()| fs::rename(&draft, to)).inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Shows `act` each folder before what it holds. It goes on after an error, and returns the first.
fn visit(root: &Path, mut act: impl FnMut(&Path, &Metadata) -> io::Result<()>) -> io::Result<()> {
    let (mut pending, mut all) = (vec![root.to_owned()], Ok(()));
    while let Some(path) = pending.pop() {
        let visited = path.symlink_metadata().and_then(|metadata| {
            act(&path, &metadata)?;
            if metadata.is_dir() {
                allow(&path, &metadata, 0o700);
                for entry in fs::read_dir(&path)? {
                    pending.push(entry?.path());
                }
            }
            Ok(())
        });
        all = all.and(visited);
    }
    all
}

/// A task may have taken away its own account's rights. If they stay away, the next call says so.
fn allow(path: &Path, metadata: &Metadata, rights: u32) {
    let mode = metadata.permissions().mode();
    if mode & rights != rights {
        let _ = fs::set_permissions(path, Permissions::from_mode(mode | rights));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_of_both_folders_is_listed_copied_and_removed() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (dir, new, old) = (dir.path(), JobId([1; 32]), JobId([2; 32]));
        for folder in [path(dir, new), dir.join(format!("oversize/{old}"))] {
            fs::create_dir_all(folder.join("out"))?;
            fs::write(folder.join("out/reads"), "ACGT")?;
            symlink(dir, folder.join("out/link"))?;
        }
        let all = list(dir)?;
        assert_eq!(Vec::from_iter(all.iter().map(|it| (it.job, it.bytes))), [(new, 4), (old, 4)]);
        all[1].copy_to(&dir.join("copy"))?;
        assert_eq!(fs::read(dir.join("copy/out/reads"))?, b"ACGT");
        assert_eq!(fs::read_link(dir.join("copy/out/link"))?, dir);
        let others = Vec::from_iter((0..20).map(|number| format!("out/{number}")));
        others.iter().try_for_each(|name| fs::write(all[0].path.join(name), "T"))?;
        all[1].copy_to(&dir.join("copy"))?;
        fs::write(all[0].path.join("out/reads"), "TGCA")?;
        assert_eq!(all[0].copy_to(&dir.join("copy")).unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read(dir.join("copy/out/reads"))?, b"ACGT");
        assert!(others.iter().all(|name| dir.join("copy").join(name).exists()));
        all.into_iter().try_for_each(Kept::remove)?;
        assert!(list(dir)?.is_empty() && dir.join("copy/out/reads").exists());
        Ok(())
    }
}
