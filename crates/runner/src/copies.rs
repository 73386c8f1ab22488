//! Bringing output from another run folder, where both may have a copy of it.
//!
//! Of two copies of a job, the one that a handover vouches for wins, or else the one that its task
//! or its shim wrote to last. The other goes to `left`, unless it is no larger and stays in a folder
//! that a worker still has.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use sealrun_protocol::{Hash, JobId};

use crate::folders::{self, Folders, SLOTS, STAMP, if_present};
use crate::handover::Handover;
use crate::os;

/// Begins the name of the file that a worker puts in a job's folder before it makes holes there.
pub const HOLLOW_MARK: &str = "has-holes-";

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// No shim works in the former folder, and no other worker's folder names it.
    Move,
    /// The former folder stays as it is. Adoption fetches what its shims have yet to finish.
    Copy,
    /// Likewise, but no shim works there, so files need only a second name. A start then moves it.
    Link,
}

/// Each call can be repeated after an error.
pub struct Transfer<'a> {
    pub from: &'a Folders,
    pub to: &'a Folders,
    pub mode: Mode,
}

/// The jobs whose ends were handed over, with the fingerprints of those that left a folder.
pub type Exits = BTreeMap<JobId, Option<Hash>>;

/// What one run folder has of a job.
struct JobCopy {
    /// Its workspace and its folder, from the run folder, each with its fingerprint.
    parts: Vec<(PathBuf, Hash)>,
    is_vouched: bool,
    /// The time of its newest file.
    newest: i64,
    /// When its shim last touched it. A task may give its files any times.
    stamped: i64,
    bytes: u64,
}

pub fn exits_in(folders: &Folders) -> io::Result<Exits> {
    let mut all = Exits::new();
    for name in folders.handover_names()? {
        let bytes = if_present(fs::read(folders.handover(&name)))?.unwrap_or_default();
        let exits = Handover::from_bytes(&bytes).into_iter().flat_map(|it| it.exits);
        let ran = exits.filter(|it| it.finished.end.may_have_run());
        all.extend(ran.map(|it| (it.finished.job, it.fingerprint)));
    }
    Ok(all)
}

impl Transfer<'_> {
    pub fn bring_job(&self, job: JobId, exits: &Exits) -> io::Result<()> {
        let vouched = exits.get(&job).copied().flatten();
        let theirs = JobCopy::find(self.from, job, vouched)?;
        if theirs.parts.is_empty() {
            return Ok(());
        }
        let ours = JobCopy::find(self.to, job, vouched)?;
        let wins = ours.parts.is_empty() || theirs.is_later_than(&ours);
        let spare = self.to.kept(job, "copy");
        for (part, _) in ours.parts.iter().filter(|it| wins && !theirs.parts.contains(it)) {
            let within = Transfer { from: self.to, to: self.to, mode: Mode::Move };
            within.bring(&self.to.full_name(part), &spare)?;
        }
        for found @ (part, _) in &theirs.parts {
            if wins || ours.parts.contains(found) {
                self.bring(&self.from.full_name(part), &self.to.full_name(part))?;
            } else if self.mode == Mode::Move || !ours.is_vouched && theirs.bytes > ours.bytes {
                self.bring(&self.from.full_name(part), &spare)?;
            }
        }
        Ok(())
    }

    /// It replaces nothing. If something else has the name, this gets another in `left`.
    pub fn bring(&self, from: &Path, to: &Path) -> io::Result<()> {
        let Some(found) = if_present(from.symlink_metadata())? else { return Ok(()) };
        let (mut to, aside) =
            (to.to_owned(), self.to.left().join(to.file_name().unwrap_or_default()));
        for number in 2.. {
            if if_present(to.symlink_metadata())?.is_none() {
                break;
            } else if are_alike(from, &to)? {
                self.remove_original(from, true);
                return Ok(());
            }
            to = aside.with_extension(format!("copy-{number}"));
        }
        to.parent().map_or(Ok(()), folders::make_dir)?;
        if self.mode == Mode::Move {
            os::unlock(from);
            match fs::rename(from, &to) {
                Err(error) if error.kind() == ErrorKind::CrossesDevices => {}
                // A service of another account made it, and it is in no result.
                Err(error) if found.uid() != os::account() && folders::is_lasting(&error) => {
                    tracing::warn!(?from, %error, "this stays where it is");
                    return Ok(());
                }
                moved => return moved.and_then(|()| sealrun_storage::sync_name(&to)),
            }
        }
        let draft = self.to.incoming(&to);
        let copied =
            copy(from, &draft, &to, self.mode).inspect_err(|_| _ = os::remove_tree(&draft));
        copied.map(|is_whole| self.remove_original(from, is_whole))
    }

    fn remove_original(&self, from: &Path, is_copied_whole: bool) {
        if self.mode == Mode::Move && (!is_copied_whole || os::remove_tree(from).is_err()) {
            tracing::warn!(?from, "not all of this could be moved, so it stays there too");
        }
    }
}

impl JobCopy {
    fn find(folders: &Folders, job: JobId, vouched: Option<Hash>) -> io::Result<Self> {
        let slots = folders.slots()?.into_iter().map(|slot| format!("{SLOTS}/{slot}"));
        let name_in = |dir: &str| folders.name_in(&folders.full_name(dir.as_ref()), job);
        let workspaces = slots.chain(["left".into()]).map(|dir| format!("{dir}/{}", name_in(&dir)));
        let (mut parts, mut newest, mut stamped, mut bytes) =
            (Vec::new(), i64::MIN, i64::MIN, 0u64);
        for part in workspaces.chain([format!("jobs/{job}")]) {
            let path = folders.full_name(part.as_ref());
            if if_present(path.symlink_metadata())?.is_some() {
                os::walk(&path, |entry| {
                    if entry.bytes() > 0 {
                        newest = newest.max(entry.modified_seconds());
                        bytes = bytes.saturating_add(entry.bytes());
                    } else if entry.path == Path::new(STAMP) {
                        stamped = stamped.max(entry.modified_seconds());
                    }
                    Ok(())
                })?;
                parts.push((part.into(), os::fingerprint(&path)?));
            }
        }
        let is_vouched = parts.last().is_some_and(|(_, it)| Some(*it) == vouched);
        Ok(Self { parts, is_vouched, newest, stamped, bytes })
    }

    /// A salvage removes the stamp, so that alone makes no difference.
    fn is_later_than(&self, other: &Self) -> bool {
        let files = |it: &Self| (it.is_vouched, it.newest, it.bytes);
        let rank = |it: &Self| (it.is_vouched, it.newest.max(it.stamped), it.bytes);
        files(self) != files(other) && rank(self) > rank(other)
    }
}

fn are_alike(one: &Path, other: &Path) -> io::Result<bool> {
    let (kind, other_kind) =
        (one.symlink_metadata()?.file_type(), other.symlink_metadata()?.file_type());
    Ok(match kind {
        _ if kind != other_kind => false,
        _ if kind.is_dir() => os::fingerprint(one)? == os::fingerprint(other)?,
        _ if kind.is_file() => have_same_bytes(one, other)?,
        _ => true,
    })
}

/// For two regular files.
pub fn have_same_bytes(one: &Path, other: &Path) -> io::Result<bool> {
    let hash =
        |it| io::Result::Ok(blake3::Hasher::new().update_reader(fs::File::open(it)?)?.finalize());
    Ok(hash(one)? == hash(other)?)
}

fn has_hollow_mark(tree: &Path) -> io::Result<bool> {
    let mut has_one = false;
    os::walk(tree, |entry| {
        let name = entry.path.file_name().unwrap_or_default();
        has_one |= name.to_string_lossy().starts_with(HOLLOW_MARK);
        Ok(())
    })?;
    Ok(has_one)
}

/// Returns whether all of it could be read.
fn copy(from: &Path, draft: &Path, to: &Path, mode: Mode) -> io::Result<bool> {
    let Some(found) = if_present(from.symlink_metadata())? else { return Ok(false) };
    os::remove_tree(draft)?;
    draft.parent().map_or(Ok(()), folders::make_dir)?;
    let is_whole = if found.is_dir() {
        let may_link: fn(&os::Entry) -> bool = match mode {
            // Its holes may have to be filled, and nothing writes to a file that has a name elsewhere.
            Mode::Link if has_hollow_mark(from)? => os::is_solid,
            Mode::Link => |_| true,
            Mode::Move | Mode::Copy => |_| false,
        };
        let is_whole = os::copy_readable(from, draft, may_link)?;
        os::sync_tree(draft).map(|()| is_whole)?
    } else if found.is_file() && if_present(fs::copy(from, draft))?.is_some() {
        fs::File::open(draft)?.sync_all().map(|()| true)?
    } else {
        return Ok(false);
    };
    fs::rename(draft, to)?;
    sealrun_storage::sync_name(to).map(|()| is_whole)
}
