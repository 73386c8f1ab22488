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

use sealrun_protocol::Address;
use sealrun_storage::{is_unfinished, replace_file};

use crate::folders::{self, Folders, if_present};
use crate::import::{self, Mode};
use crate::{os, shims_in};

/// In the worker's folder: its run folder's path, from there.
const POINTER: &str = "run-folder";
/// In a run folder: its worker's address, a line break, and the path of that worker's folder.
pub const MARKER: &str = "run-folder-of";
/// The run folder up to release 0.4.0, and wherever none can be made beside the worker's.
const INSIDE: &str = "jobs";

/// The run folder that the worker in `dir` last used. A copy that has never run has none of its own.
pub fn run_folder_of(dir: &Path) -> io::Result<PathBuf> {
    let last = named_by(dir)?;
    let last = taken_along(&last, dir)?.unwrap_or(last);
    Ok(if serves_another(&last, dir)? { dir.join(INSIDE) } else { last })
}

/// Where the run folder `last` is now, if it was moved or copied together with the worker's folder.
fn taken_along(last: &Path, dir: &Path) -> io::Result<Option<PathBuf>> {
    let Some(dir) = if_present(dir.canonicalize())? else { return Ok(None) };
    let beside = dir.with_file_name(last.file_name().unwrap_or_default());
    // One that cannot be read is another account's.
    let owner = marker(&beside).ok().flatten().map(|(_, owner)| owner);
    Ok(owner.is_some_and(|it| it.parent() == last.parent()).then_some(beside))
}

/// Chooses the run folder for a worker that is starting in `dir`, and brings into it what the last
/// one holds. After an error nothing is lost, and another call carries on.
pub fn prepare_run_folder(dir: &Path, worker: Address) -> io::Result<PathBuf> {
    let dir = &dir.canonicalize()?;
    let (last, inside) = (named_by(dir)?, dir.join(INSIDE));
    let explain = |error: io::Error| {
        let (why, pointer) = (cannot_take(&last, error), dir.join(POINTER));
        io::Error::other(format!("{why}, or delete {} to go without it", pointer.display()))
    };
    let exists = match last == inside {
        true => last.try_exists()?,
        false => marker(&last).map_err(explain)?.is_some_and(|it| it.0 == worker.to_string()),
    };
    let mode = mode_for(&last, dir)?;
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
    } else {
        write_marker(&chosen, dir, worker)?;
    }
    if !exists {
        bring_unnamed(dir, &chosen, worker)?;
    }
    if chosen != last {
        if exists {
            import::import(&last, &chosen, mode).map_err(explain)?;
        }
        let path = chosen.strip_prefix(dir).unwrap_or(&chosen);
        replace_file(&dir.join(POINTER), path.as_os_str().as_bytes())?;
    }
    Ok(chosen)
}

/// Likewise for a worker that is being rebuilt. Its folder is often moved or given to another account
/// next, so nothing new is made beside it.
pub fn recover_run_folder(dir: &Path, worker: Address) -> io::Result<PathBuf> {
    let (inside, dir) = (dir.join(INSIDE), &dir.canonicalize()?);
    match name_beside(dir, worker).and_then(|it| marker(&it)) {
        Ok(Some(_)) => prepare_run_folder(dir, worker),
        _ => bring_unnamed(dir, &inside, worker).map(|()| inside),
    }
}

/// For a worker that has lost track of its run folder, which may lie beside it under a former name.
/// One in which shims work is left to adoption, which finds it through them.
fn bring_unnamed(dir: &Path, to: &Path, worker: Address) -> io::Result<()> {
    // A folder that cannot be read is another account's.
    let names = dir.parent().and_then(|it| folders::names_in(it).ok()).unwrap_or_default();
    let address = worker.to_string();
    for found in
        names.iter().filter(|it| has_run_folder_name(it)).map(|name| dir.with_file_name(name))
    {
        let is_its_own = matches!(marker(&found), Ok(Some((named, _))) if named == address);
        if is_its_own && found != to && is_trusted(&found, dir)? && shims_in(&found)? == 0 {
            import::import(&found, to, mode_for(&found, dir)?).map_err(|error| {
                io::Error::other(format!("{}, or move it away", cannot_take(&found, error)))
            })?;
        }
    }
    Ok(())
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
    sealrun_storage::create_private_dir(&path)?;
    fs::set_permissions(&path, Permissions::from_mode(0o700))?;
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
        Some((address, _)) => address == worker.to_string() && !serves_another(path, dir)?,
        None => folders::names_in(path)?.is_empty(),
    })
}

/// Whether another worker's folder than `dir` still has this run folder, as the original of a copy does.
fn serves_another(run_folder: &Path, dir: &Path) -> io::Result<bool> {
    let Some((_, other)) = marker(run_folder)? else { return Ok(false) };
    let Some(other) = if_present(other.canonicalize())? else { return Ok(false) };
    Ok(other != dir.canonicalize()? && named_by(&other)? == run_folder)
}

fn named_by(dir: &Path) -> io::Result<PathBuf> {
    let path = read(&dir.join(POINTER))?.filter(|it| !it.is_empty());
    Ok(dir.join(OsStr::from_bytes(path.as_deref().unwrap_or(INSIDE.as_bytes()))))
}

fn marker(run_folder: &Path) -> io::Result<Option<(String, PathBuf)>> {
    let bytes = read(&run_folder.join(MARKER))?.unwrap_or_default();
    let mut lines = bytes.splitn(2, |&byte| byte == b'\n').map(OsStr::from_bytes);
    Ok(lines.next().zip(lines.next()).map(|(who, dir)| (who.to_string_lossy().into(), dir.into())))
}

/// A worker must start on a full disk, so a marker that is right is left alone.
fn write_marker(run_folder: &Path, dir: &Path, worker: Address) -> io::Result<()> {
    if marker(run_folder)? == Some((worker.to_string(), dir.into())) {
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
