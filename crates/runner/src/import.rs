//! Bringing all that one run folder holds into another. It can be repeated.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use crate::adoption::is_running_in;
use crate::copies::{Mode, Transfer, exits_in};
use crate::folders::{self, ADOPTED, Folders, HANDOVERS, NAMES, SLOTS, if_present};
use crate::os;
use crate::run_folder::MARKER;
use crate::shim::Counter;

struct Import<'a>(Transfer<'a>);

/// With `leaves_kept`, the folder `left` stays where it is.
pub fn import(from: &Path, to: &Path, mode: Mode, leaves_kept: bool) -> io::Result<()> {
    let (from, to) = (&Folders::create(from)?, &Folders::create(to)?);
    let import = Import(Transfer { from, to, mode });
    import.bring_jobs()?;
    if !leaves_kept {
        import.bring_each("left".as_ref(), Import::bring_output)?;
    }
    if mode == Mode::Move {
        import.remove_if_empty()?;
    }
    Ok(())
}

impl Import<'_> {
    fn bring_jobs(&self) -> io::Result<()> {
        let Transfer { from, to, mode } = self.0;
        for list in [NAMES, ADOPTED] {
            from.noted(list).iter().rev().for_each(|item| _ = to.note(list, item));
        }
        to.note(NAMES, from.name.as_os_str().as_encoded_bytes());
        from.slots()?.into_iter().try_for_each(|slot| self.drop_copied_counter(slot))?;
        // These come first, so that what each vouches for is complete by the time that it is read.
        self.bring_each(HANDOVERS.as_ref(), Self::bring_record)?;
        for slot in from.slots()? {
            if mode == Mode::Move {
                from.upgrade(slot)?;
            }
            self.bring_record(&from.counter(slot), &to.counter(slot))?;
            folders::make_dir(&to.slot(slot))?;
            os::unlock(&from.slot(slot));
        }
        let (exits, jobs) = (exits_in(to)?, BTreeSet::from_iter([from.jobs(), to.jobs()].concat()));
        for &job in &jobs {
            if !is_running_in(to, job)? && !is_running_in(from, job)? {
                self.0.bring_job(job, &exits)?;
            }
            for record in [Folders::started, Folders::stop, Folders::notes] {
                self.bring_record(&record(from, job), &record(to, job))?;
            }
        }
        let is_done = |it: &Path| jobs.iter().any(|&job| to.is_workspace_of(it, job));
        for slot in from.slots()? {
            self.bring_each(&Path::new(SLOTS).join(slot.to_string()), |this, from, to| {
                if is_done(from) { Ok(()) } else { this.bring_output(from, to) }
            })?;
        }
        self.bring_each("inputs".as_ref(), Self::bring_record)
    }

    /// A copy that was made during a run has its counter open, which would pass for a restore.
    fn drop_copied_counter(&self, slot: u16) -> io::Result<()> {
        let Transfer { from, to, .. } = self.0;
        if let Some(supervisor) = Counter::left_open_by(to, slot)?
            && from.handover(&format!("{supervisor}.{slot}.last")).try_exists()?
        {
            fs::remove_file(to.counter(slot))?;
        }
        Ok(())
    }

    fn bring_each(
        &self,
        part: &Path,
        bring: impl Fn(&Self, &Path, &Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let (from, to) = (self.0.from.full_name(part), self.0.to.full_name(part));
        os::unlock(&from);
        folders::names_in(&from)?
            .iter()
            .try_for_each(|name| bring(self, &from.join(name), &to.join(name)))
    }

    fn bring_output(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.bring(from, to)
    }

    /// For what holds no output, so that either copy will do.
    fn bring_record(&self, from: &Path, to: &Path) -> io::Result<()> {
        if if_present(to.symlink_metadata())?.is_none() {
            return self.0.bring(from, to);
        }
        if self.0.mode == Mode::Move {
            let _ = os::remove_tree(from);
        }
        Ok(())
    }

    /// Deletes the former folder's bookkeeping, and its folders if that leaves them empty.
    fn remove_if_empty(&self) -> io::Result<()> {
        let from = self.0.from;
        for slot in from.slots()? {
            [from.lock(slot), from.counter(slot)].iter().for_each(|it| _ = fs::remove_file(it));
            // Release 0.3.0 kept a link to the slot there.
            let _ = fs::remove_file(from.slot(slot).with_extension("d"));
            let _ = fs::remove_dir(from.slot(slot));
        }
        for name in [NAMES, ADOPTED, folders::SUPERVISORS, folders::UNSERVED] {
            let _ = fs::remove_file(from.name.join(name));
        }
        for name in folders::names_in(&from.name)? {
            let _ = fs::remove_dir(from.name.join(name));
        }
        // By its marker, `kept`, `retire` and later starts find what is left.
        if folders::names_in(&from.name)?.iter().all(|name| name == Path::new(MARKER)) {
            let _ = fs::remove_file(from.name.join(MARKER));
            let _ = fs::remove_dir(&from.name);
        }
        Ok(())
    }
}
