//! Bringing what one run folder holds into another. It replaces nothing, so it can be repeated.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::folders::{self, ADOPTED, Folders, HANDOVERS, NAMES, SLOTS};
use crate::os;
use crate::run_folder::MARKER;

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// No shim works in the former folder, and no other worker's folder names it.
    Move,
    /// The former folder stays as it is. Adoption fetches what its shims have yet to finish.
    Copy,
}

struct Import {
    from: Folders,
    to: Folders,
    mode: Mode,
}

pub fn import(from: &Path, to: &Path, mode: Mode) -> io::Result<()> {
    let import = Import { from: Folders::create(from)?, to: Folders::create(to)?, mode };
    import.bring_all()?;
    if mode == Mode::Move {
        import.remove_if_empty()?;
    }
    Ok(())
}

impl Import {
    fn bring_all(&self) -> io::Result<()> {
        let Self { from, to, mode } = self;
        for list in [NAMES, ADOPTED] {
            from.noted(list).iter().rev().for_each(|item| _ = to.note(list, item));
        }
        to.note(NAMES, from.name.as_os_str().as_bytes());
        // Beside an older copy of its job's output, a handover would keep the whole from being fetched.
        if *mode == Mode::Move || to.jobs().is_empty() {
            self.bring_each(HANDOVERS.as_ref())?;
        }
        for slot in from.slots()? {
            if *mode == Mode::Move {
                from.upgrade(slot)?;
            }
            self.bring(&from.counter(slot), &to.counter(slot))?;
            folders::make_dir(&to.slot(slot))?;
            self.bring_each(&Path::new(SLOTS).join(slot.to_string()))?;
        }
        ["inputs", "jobs", "left"].iter().try_for_each(|part| self.bring_each(part.as_ref()))
    }

    fn bring_each(&self, part: &Path) -> io::Result<()> {
        let (from, to) = (self.from.full_name(part), self.to.full_name(part));
        os::unlock(&from);
        for name in folders::names_in(&from)? {
            folders::make_dir(&to)?;
            self.bring(&from.join(&name), &to.join(name))?;
        }
        Ok(())
    }

    fn bring(&self, from: &Path, to: &Path) -> io::Result<()> {
        let look = |path| folders::if_present(fs::symlink_metadata(path));
        let (Some(found), None) = (look(from)?, look(to)?) else { return Ok(()) };
        if self.mode == Mode::Move {
            os::unlock(from);
            match fs::rename(from, to) {
                Err(error) if error.kind() == ErrorKind::CrossesDevices => {}
                // A service of another account made it, and it is in no result.
                Err(error) if found.uid() != os::account() && folders::is_lasting(&error) => {
                    tracing::warn!(?from, %error, "this stays where it is");
                    return Ok(());
                }
                moved => return moved.and_then(|()| sealrun_storage::sync_name(to)),
            }
        }
        let draft = self.to.full_name("importing".as_ref());
        os::remove_tree(&draft)?;
        let is_whole = if found.is_dir() {
            let is_whole = os::copy_readable(from, &draft)?;
            os::sync_tree(&draft).map(|()| is_whole)?
        } else if found.is_file() && folders::if_present(fs::copy(from, &draft))?.is_some() {
            fs::File::open(&draft)?.sync_all().map(|()| true)?
        } else {
            return Ok(());
        };
        fs::rename(draft, to)?;
        sealrun_storage::sync_name(to)?;
        if self.mode == Mode::Move && (!is_whole || os::remove_tree(from).is_err()) {
            tracing::warn!(?from, "not all of this could be moved, so it stays there too");
        }
        Ok(())
    }

    /// Deletes the former folder's bookkeeping, and its folders if that leaves them empty.
    fn remove_if_empty(&self) -> io::Result<()> {
        let from = &self.from;
        for slot in from.slots()? {
            [from.lock(slot), from.counter(slot)].iter().for_each(|it| _ = fs::remove_file(it));
            // Release 0.3.0 kept a link to the slot there.
            let _ = fs::remove_file(from.slot(slot).with_extension("d"));
            let _ = fs::remove_dir(from.slot(slot));
        }
        for name in [NAMES, ADOPTED, folders::SUPERVISORS, MARKER] {
            let _ = fs::remove_file(from.name.join(name));
        }
        for name in folders::names_in(&from.name)? {
            let _ = fs::remove_dir(from.name.join(name));
        }
        let _ = fs::remove_dir(&from.name);
        Ok(())
    }
}
