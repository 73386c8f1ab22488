//! Where a worker's runner works: in the *run folder* `NAME.jobs`, beside the worker's folder `NAME`.
//!
//! A backup, restore or move of the worker's folder then cannot reach a running job. Each of the two
//! names the other, so a worker that was moved or copied finds the output that it still owes.

use std::ffi::OsStr;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use sealrun_protocol::Address;
use sealrun_storage::{is_unfinished, replace_file};

use crate::adoption::has_old_shims;
use crate::copies::Mode;
use crate::folders::{self, Folders, NAMES, SLOTS, UNSERVED, if_present, is_same};
use crate::import::import;
use crate::{os, shims_in};

/// In the worker's folder: its run folder's path, from there.
const POINTER: &str = "run-folder";
/// Likewise: a run folder that only its journal knew of, and that lies elsewhere.
const FOUND: &str = "former-run-folder";
/// In a run folder: its worker's address, a line break, and the path of that worker's folder.
pub const MARKER: &str = "run-folder-of";
/// The run folder up to release 0.4.0, and wherever none can be made beside the worker's.
const INSIDE: &str = "jobs";
/// Long enough for a disk to spin up.
const FORMER_DISK_WAIT: Duration = Duration::from_secs(15);

/// The run folder that the worker in `dir` last used. A copy that has never run has none of its own.
pub fn run_folder_of(dir: &Path) -> io::Result<PathBuf> {
    let last = named_by(dir)?;
    let last = taken_along(&last, dir)?.unwrap_or(last);
    Ok(if serves_another(&last, dir)? { dir.join(INSIDE) } else { last })
}

/// Every run folder in which the worker in `dir` may have output, [the last](run_folder_of) first.
pub fn run_folders_of(dir: &Path, worker: Option<Address>) -> io::Result<Vec<PathBuf>> {
    let mut all = vec![run_folder_of(dir)?];
    let beside = worker.map(|it| found_beside(&dir.canonicalize()?, it)).transpose()?;
    // It stays in use while tasks run there, even if a copy of it was taken along.
    let named = Some(named_by(dir)?).filter(|it| worker.is_some() && worker_of(it) == worker);
    for found in [dir.join(INSIDE)].into_iter().chain(named).chain(beside.into_iter().flatten()) {
        if !all.iter().any(|it| is_same(it, &found)) && !serves_another(&found, dir)? {
            all.push(found);
        }
    }
    Ok(all)
}

pub(crate) fn worker_of(run_folder: &Path) -> Option<Address> {
    Some(marker(run_folder).ok()??.0)
}

/// Where the run folder `last` is now, if it was moved or copied together with the worker's folder.
fn taken_along(last: &Path, dir: &Path) -> io::Result<Option<PathBuf>> {
    let Some(dir) = if_present(dir.canonicalize())? else { return Ok(None) };
    let beside = dir.with_file_name(last.file_name().unwrap_or_default());
    // One that cannot be read is another account's.
    let owner = marker(&beside).ok().flatten().map(|(_, owner)| owner);
    Ok(owner.is_some_and(|it| it.parent() == last.parent()).then_some(beside))
}

/// Chooses the run folder for a worker that is starting in `dir`, and brings into it what its former
/// ones hold. After an error nothing is lost, and another call carries on.
pub fn prepare_run_folder(dir: &Path, worker: Address) -> io::Result<PathBuf> {
    prepare(dir, worker, Mode::Move)
}

/// It takes in the way of `abandoned` from the run folders that no other worker's folder has.
fn prepare(dir: &Path, worker: Address, abandoned: Mode) -> io::Result<PathBuf> {
    let dir = &dir.canonicalize()?;
    let (last, inside) = (named_by(dir)?, dir.join(INSIDE));
    let explain = |error: io::Error| {
        let (why, pointer) = (cannot_take(&last, error), dir.join(POINTER));
        io::Error::other(format!("{why}, or delete {} to go without it", pointer.display()))
    };
    let mode = mode_for(&last, dir).map_err(explain)?;
    let exists = match marker(&last).map_err(explain)? {
        _ if last == inside => last.try_exists()?,
        Some((named, _)) => named == worker,
        None if !has_run_jobs(&last) => false,
        None if mode == Mode::Move && is_trusted(&last, dir)? => {
            tracing::warn!("mending {}, which is missing or damaged", last.join(MARKER).display());
            write_marker(&last, dir, worker).map(|()| true)?
        }
        None => return Err(explain(io::Error::other(format!("its file {MARKER} is damaged")))),
    };
    let chosen = if exists && mode == Mode::Move && shims_in(&last)? > 0 {
        // Running tasks keep the paths that they were given.
        last.clone()
    } else {
        make_beside(dir, worker).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot use {}.jobs", dir.display());
            inside.clone()
        })
    };
    if chosen == inside {
        tracing::warn!(
            "jobs run inside the worker's folder until its next start, so restoring or moving that folder would interrupt them"
        );
        // It only tells this worker's processes from those of another container.
        let _ = folders::make_dir(&inside).and_then(|()| write_marker(&inside, dir, worker));
    } else {
        write_marker(&chosen, dir, worker)?;
    }
    if exists && !is_same(&last, &chosen) {
        // No rename leaves a mount, and the disk need not have room for a copy.
        let leaves_kept = last == inside && is_mounted_apart(&chosen, dir)?;
        import(&last, &chosen, mode, leaves_kept).map_err(explain)?;
    }
    bring_unnamed(dir, &chosen, worker, !exists, abandoned)?;
    // Output can then be set aside with no new inode.
    let _ = folders::make_dir(&Folders::at(chosen.clone()).left());
    if chosen != last {
        let path = chosen.strip_prefix(dir).unwrap_or(&chosen);
        replace_file(&dir.join(POINTER), path.as_os_str().as_bytes())?;
    }
    Ok(chosen)
}

/// Likewise for a worker that is being rebuilt. Its folder is often moved or given to another account
/// next, so nothing new is made beside it. It may as well be deleted, so former run folders keep what
/// they hold until a start.
pub fn recover_run_folder(dir: &Path, worker: Address) -> io::Result<PathBuf> {
    let (inside, dir) = (dir.join(INSIDE), &dir.canonicalize()?);
    match name_beside(dir, worker).and_then(|it| marker(&it)) {
        Ok(Some(_)) => prepare(dir, worker, Mode::Link),
        _ => {
            bring_unnamed(dir, &inside, worker, true, Mode::Link)?;
            // If anything was brought here, this tells another recovery whose it is.
            let _ = write_marker(&inside, dir, worker);
            Ok(inside)
        }
    }
}

/// The journal says that the worker in `dir` last ran its jobs in `former`. Returns whether that is
/// news, so that it must start again, and will then bring what that holds into `present`.
///
/// A copy of a worker that has run jobs of its own takes nothing from a folder that another still has.
pub fn learn_of_run_folder(
    dir: &Path,
    worker: Address,
    former: &Path,
    present: &Path,
) -> io::Result<bool> {
    // It may be on another machine, or another account's.
    let is_ours = answers(former)
        && marker(former).is_ok_and(|it| it.is_some_and(|(named, _)| named == worker));
    if !is_ours
        || is_same(former, present)
        || has_brought(present, former)
        || !is_trusted(former, dir)?
    {
        return Ok(false);
    }
    let is_known = found_beside(dir, worker)?.iter().any(|it| is_same(it, former));
    let is_vacant = shims_in(former)? == 0;
    let is_first_start = present.join(UNSERVED).try_exists()?;
    if is_known || mode_for(former, dir)? == Mode::Copy && !(is_vacant && is_first_start) {
        return Ok(false);
    }
    replace_file(&dir.join(FOUND), former.as_os_str().as_bytes()).map(|()| is_vacant)
}

/// A former disk may hang, and be the reason for a recovery. Each is waited for only once.
fn answers(former: &Path) -> bool {
    static SILENT: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
    let mut silent = SILENT.lock().unwrap_or_else(PoisonError::into_inner);
    if silent.iter().any(|it| it == former) {
        return false;
    }
    let asked = os::Probes::new().ask_within(FORMER_DISK_WAIT, former, |it| drop(marker(it)));
    if let Ok(None) = asked {
        tracing::warn!(
            "going without {}, which does not answer and may hold jobs' output",
            former.display()
        );
        silent.push(former.into());
        return false;
    }
    true
}

fn has_brought(to: &Path, from: &Path) -> bool {
    Folders::at(to.into()).noted(NAMES).iter().any(|it| it == from.as_os_str().as_bytes())
}

/// A restore can make a worker lose track of a run folder, which then lies beside it under a former
/// name. One in which shims work is left to adoption, which also needs its name in case they leave first.
fn bring_unnamed(
    dir: &Path,
    to: &Path,
    worker: Address,
    may_copy: bool,
    abandoned: Mode,
) -> io::Result<()> {
    for found in found_beside(dir, worker)? {
        let mode = mode_for(&found, dir)?;
        let may_copy =
            if found.parent() == dir.parent() { may_copy } else { !has_brought(to, &found) };
        if is_same(&found, to) {
            continue;
        } else if shims_in(&found)? > 0 {
            if mode == Mode::Move && folders::make_dir(to).is_ok() {
                Folders::at(to.into()).note(NAMES, found.as_os_str().as_bytes());
            }
        } else if may_copy || mode == Mode::Move {
            let mode = if mode == Mode::Move { abandoned } else { mode };
            import(&found, to, mode, false).map_err(|error| {
                io::Error::other(format!("{}, or move it away", cannot_take(&found, error)))
            })?;
        }
    }
    Ok(())
}

/// With the one that the journal told of.
fn found_beside(dir: &Path, worker: Address) -> io::Result<Vec<PathBuf>> {
    let mut own = Vec::new();
    let elsewhere = read(&dir.join(FOUND))?.map(|it| OsStr::from_bytes(&it).into());
    let elsewhere = elsewhere.filter(|it: &PathBuf| answers(it));
    for found in neighbours(dir).filter(|it| has_run_folder_name(it)).chain(elsewhere) {
        let is_its_own = match marker(&found) {
            Ok(Some((named, _))) => named == worker,
            Ok(None) => found.with_extension("") == dir && has_run_jobs(&found),
            // It is another account's.
            Err(_) => false,
        };
        if is_its_own && is_trusted(&found, dir)? {
            own.push(found);
        }
    }
    Ok(own)
}

/// A parent that cannot be read is another account's.
fn neighbours(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let names = dir.parent().and_then(|it| folders::names_in(it).ok()).unwrap_or_default();
    names.into_iter().map(|name| dir.with_file_name(name)).filter(move |it| it != dir)
}

fn has_run_jobs(run_folder: &Path) -> bool {
    [SLOTS, "jobs", "inputs"].iter().all(|part| run_folder.join(part).is_dir())
}

fn is_mounted_apart(run_folder: &Path, dir: &Path) -> io::Result<bool> {
    Ok(os::is_mount_point(run_folder)? || os::is_mount_point(dir)?)
}

/// The sandboxes of 0.4.0 and earlier hide only workers' own folders.
fn check_neighbours(dir: &Path) -> io::Result<()> {
    let is_old = |jobs: &PathBuf| has_old_shims(jobs).unwrap_or(false);
    let shares = os::shares()?;
    let is_local = |it: &PathBuf| !shares.contains(it) && !it.is_symlink();
    match neighbours(dir).filter(is_local).map(|it| it.join(INSIDE)).find(is_old) {
        Some(jobs) => Err(io::Error::other(format!(
            "the tasks that an earlier release runs in {} could read it",
            jobs.display()
        ))),
        None => Ok(()),
    }
}

/// Whether it is named like a run folder, and holds at most a marker or a draft of one.
pub(crate) fn is_being_made(dir: &Path) -> bool {
    let is_marker =
        |name: &PathBuf| name.to_str().is_some_and(|it| it == MARKER || is_unfinished(it));
    has_run_folder_name(dir)
        && folders::names_in(dir).is_ok_and(|names| names.iter().all(is_marker))
}

fn has_run_folder_name(dir: &Path) -> bool {
    dir.extension().is_some_and(|it| it.as_bytes().starts_with(INSIDE.as_bytes()))
}

fn mode_for(run_folder: &Path, dir: &Path) -> io::Result<Mode> {
    Ok(if serves_another(run_folder, dir)? { Mode::Copy } else { Mode::Move })
}

fn cannot_take(run_folder: &Path, error: io::Error) -> String {
    format!(
        "cannot take over {}, which may hold jobs' output: {error}. Give it to this account, with \
         room to copy it",
        run_folder.display()
    )
}

/// In a folder such as /tmp, any account can take a name.
fn is_trusted(run_folder: &Path, dir: &Path) -> io::Result<bool> {
    let found = run_folder.symlink_metadata()?;
    Ok(found.is_dir() && [os::account(), dir.metadata()?.uid()].contains(&found.uid()))
}

fn name_beside(dir: &Path, worker: Address) -> io::Result<PathBuf> {
    let mut path = dir.with_added_extension(INSIDE);
    for number in 2.. {
        if is_available(&path, dir, worker)? {
            break;
        }
        path = dir.with_added_extension(format!("{INSIDE}{number}"));
    }
    Ok(path)
}

/// It must be on the worker's own disk. The worker promises room there, and what lies beside a
/// container's volume goes with the container.
fn make_beside(dir: &Path, worker: Address) -> io::Result<PathBuf> {
    let path = name_beside(dir, worker)?;
    let is_on_same_disk = match if_present(path.metadata())? {
        Some(found) => found.dev() == dir.metadata()?.dev(),
        None => !os::is_mount_point(dir)?,
    };
    if !is_on_same_disk {
        return Err(io::Error::other("it would not be on the worker's own disk"));
    }
    if marker(&path)?.is_none() {
        check_neighbours(dir)?;
    }
    sealrun_storage::create_private_dir(&path)?;
    // To a shim, a needless change can look like a rename.
    if path.metadata()?.mode() & 0o7777 != 0o700 {
        fs::set_permissions(&path, Permissions::from_mode(0o700))?;
    }
    write_marker(&path, dir, worker)?;
    Folders::create(&path).map(|_| path)
}

fn is_available(path: &Path, dir: &Path, worker: Address) -> io::Result<bool> {
    if if_present(path.symlink_metadata())?.is_none() {
        return Ok(true);
    }
    if !is_trusted(path, dir)? {
        return Ok(false);
    }
    Ok(match marker(path)? {
        Some((address, _)) => address == worker && !serves_another(path, dir)?,
        None => folders::names_in(path)?.is_empty(),
    })
}

/// Whether another worker's folder than `dir` still has this run folder, as the original of a copy does.
fn serves_another(run_folder: &Path, dir: &Path) -> io::Result<bool> {
    // The marker's path has no checksum, so the folder's own name is tried too.
    let named = marker(run_folder)?.map(|(_, other)| other);
    let namesake = has_run_folder_name(run_folder).then(|| run_folder.with_extension(""));
    for other in named.into_iter().chain(namesake) {
        if !is_same(&other, dir) && is_same(&named_by(&other)?, run_folder) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn named_by(dir: &Path) -> io::Result<PathBuf> {
    let path = read(&dir.join(POINTER))?.filter(|it| !it.is_empty());
    Ok(dir.join(OsStr::from_bytes(path.as_deref().unwrap_or(INSIDE.as_bytes()))))
}

/// `None` if it is missing or damaged.
fn marker(run_folder: &Path) -> io::Result<Option<(Address, PathBuf)>> {
    let bytes = read(&run_folder.join(MARKER))?.filter(|it| !it.contains(&0)).unwrap_or_default();
    let mut lines = bytes.splitn(2, |&byte| byte == b'\n').map(OsStr::from_bytes);
    let worker = lines.next().and_then(|it| it.to_str()?.parse().ok());
    Ok(worker.zip(lines.next().map(PathBuf::from)))
}

/// A worker must start on a full disk, so a marker that is right is left alone.
fn write_marker(run_folder: &Path, dir: &Path, worker: Address) -> io::Result<()> {
    if marker(run_folder)? == Some((worker, dir.into())) {
        return Ok(());
    }
    let bytes = [format!("{worker}\n").as_bytes(), dir.as_os_str().as_bytes()].concat();
    replace_file(&run_folder.join(MARKER), &bytes)
}

fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(None),
        read => if_present(read),
    }
}
