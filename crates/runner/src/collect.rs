//! Turning the workspace of a task that has ended into its job's `out/`.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Component, Path, PathBuf};

use sealrun_archive::Source;
use sealrun_protocol::JobId;

use crate::folders::{self, Folders, HOME, INPUTS, OUT, STAMP, TMP, if_present};
use crate::{Remarks, inputs, os, outputs};

/// No longer path can be opened, so none is followed as a link.
const MAX_PATH_BYTES: usize = 4096;
const MAX_NAMED_FILES: usize = 4;

/// What becomes of the files that a task left in `HOME` and `TMPDIR`.
#[derive(Clone, Copy, PartialEq)]
pub enum Scratch {
    Delete,
    /// They may be all that a reagent gave.
    Keep,
}

/// Lets a small result go to the worker in memory, which spares it a folder and every wait for the disk.
pub struct Packing<'a> {
    pub logs: [&'a [u8]; 2],
    pub most_bytes: u64,
}

pub struct Collection<'a> {
    pub packing: Option<Packing<'a>>,
    /// The result, if it was packed. Its files are then still in the workspace.
    pub packed: Option<Vec<u8>>,
    folders: &'a Folders,
    job: JobId,
    workspace: &'a Path,
    out: PathBuf,
    /// The name in `out/` for what was written outside it. It names the job, so that it cannot
    /// meet a folder of the task's own, even one that came from an earlier result.
    elsewhere: String,
    remarks: &'a mut Remarks,
}

impl<'a> Collection<'a> {
    pub fn new(
        folders: &'a Folders,
        job: JobId,
        workspace: &'a Path,
        remarks: &'a mut Remarks,
    ) -> Self {
        let (out, elsewhere) = (workspace.join(OUT), format!("elsewhere-{job:.8}"));
        Self { packing: None, packed: None, folders, job, workspace, out, elsewhere, remarks }
    }

    /// Returns the bytes in the files. An error may pass, and another run then carries on.
    /// Whatever can never be moved stays in the workspace, and the remarks say so.
    pub fn run(&mut self, outputs: &[String], scratch: Scratch) -> io::Result<u64> {
        let collected = self.collect(outputs, scratch);
        Ok(self.unless_lasting("its files", collected)?.unwrap_or(0))
    }

    fn collect(&mut self, outputs: &[String], scratch: Scratch) -> io::Result<u64> {
        self.workspace.parent().into_iter().for_each(os::unlock);
        make_real_dir(self.workspace)?;
        make_real_dir(&self.out)?;
        let list = self.folders.input_list(self.job);
        match inputs::remove_unchanged(&self.workspace.join(INPUTS), &list) {
            // Those that remain are returned with the rest.
            Err(error) if folders::is_lasting(&error) => {}
            removed => removed?,
        }
        for name in folders::names_in(self.workspace)? {
            if ![OUT, HOME, TMP, STAMP].iter().any(|part| name == Path::new(part)) {
                self.bring_in(&name)?;
            }
        }
        let bytes = self.survey()?;
        for output in outputs {
            if !outputs::is_met(&self.out, output)? {
                self.remarks.missing(output);
            }
        }
        for (part, variable) in [(HOME, "HOME"), (TMP, "TMPDIR")] {
            self.settle_scratch(part, variable, scratch)?;
        }
        if fs::remove_dir(&self.out).is_err()
            && !folders::names_in(&self.out)?.is_empty()
            && !self.pack(bytes)
        {
            folders::make_dir(&self.folders.job(self.job))?;
            fs::rename(&self.out, self.folders.job(self.job).join(OUT))?;
        }
        let _ = fs::remove_file(list);
        Ok(bytes)
    }

    /// Returns whether it did. Whatever is amiss is for the worker to judge, from a folder.
    fn pack(&mut self, bytes: u64) -> bool {
        let fits = |it: &&Packing| bytes <= it.most_bytes && !self.remarks.incomplete;
        self.packed = self.packing.as_ref().filter(fits).and_then(|it| {
            Source::pack_small(self.workspace, it.logs, it.most_bytes).ok().flatten()
        });
        self.packed.is_some()
    }

    /// Moves a part of the workspace into the result.
    fn bring_in(&mut self, name: &Path) -> io::Result<()> {
        let (from, into) = (self.workspace.join(name), self.out.join(&self.elsewhere));
        os::unlock(&from);
        let moved = make_real_dir(&into).and_then(|()| fs::rename(from, into.join(name)));
        if self.unless_lasting("what it wrote outside SEALRUN_OUT", moved)?.is_some() {
            let folder = &self.elsewhere;
            self.remarks.note(format!("what it wrote outside SEALRUN_OUT is in {folder}/"));
        }
        Ok(())
    }

    /// A tool may put its results there by default, even in a hidden folder.
    fn settle_scratch(&mut self, part: &str, variable: &str, scratch: Scratch) -> io::Result<()> {
        let dir = self.workspace.join(part);
        let mut names = BTreeSet::new();
        os::unlock(&dir);
        os::walk(&dir, |entry| {
            entry.unlock();
            let Some(top) = entry.path.iter().next().map(OsStr::to_string_lossy) else {
                return Ok(());
            };
            if entry.bytes() > 0 {
                names.insert(top.into_owned());
            }
            Ok(())
        })?;
        if names.is_empty() {
            return Ok(());
        }
        let more = if names.len() > MAX_NAMED_FILES { " and more" } else { "" };
        let names = Vec::from_iter(names.into_iter().take(MAX_NAMED_FILES));
        let mut fate = "deleted";
        if scratch == Scratch::Keep {
            let kept = self.folders.kept_scratch(self.job);
            folders::make_dir(&kept)?;
            // A restored backup can bring a second one.
            let is_free = |name: &PathBuf| fs::symlink_metadata(name).is_err();
            let others = (1..).map(|n: u32| kept.join(format!("{part}.{n}")));
            let to = [kept.join(part)].into_iter().chain(others).find(is_free);
            fs::rename(dir, to.unwrap_or_default())?;
            if let Err(error) = os::sync_tree(&kept) {
                self.remarks.note(format!("what it left in {variable} is not synced: {error}"));
            }
            fate = "kept on the worker, whose owner can get it with `sealrun worker kept`";
        }
        self.remarks.note(format!("it left {names:?}{more} in {variable}, which is {fate}"));
        Ok(())
    }

    /// Opens every folder, mends links, and returns the bytes in the files.
    fn survey(&mut self) -> io::Result<u64> {
        loop {
            let (mut bytes, mut has_grown) = (0u64, false);
            os::walk(&self.out.clone(), |entry| {
                entry.unlock();
                bytes = bytes.saturating_add(entry.bytes());
                if entry.path.as_os_str().len() > MAX_PATH_BYTES {
                    return Ok(());
                }
                if let Some(target) = entry.link_target()? {
                    match self.mend(entry, &target, &mut has_grown) {
                        // It stays a link to the outside, which the outcome names.
                        Err(error) if folders::is_lasting(&error) => {}
                        mended => mended?,
                    }
                }
                Ok(())
            })?;
            if !has_grown {
                return Ok(bytes);
            }
        }
    }

    /// Makes a link into the job's own workspace one that still works when the result has moved.
    fn mend(&mut self, link: &os::Entry, target: &Path, has_grown: &mut bool) -> io::Result<()> {
        let up: PathBuf = link.path.iter().skip(1).map(|_| "..").collect();
        let Some(inner) = self.in_workspace(link.path, target) else { return Ok(()) };
        let from_out = match inner.strip_prefix(OUT) {
            Ok(rest) => Path::new(".").join(rest),
            Err(_) => {
                // The result would be lost with the scratch folder that it lies in.
                if let Some(scratch) = [HOME, TMP].into_iter().find(|dir| inner.starts_with(dir))
                    && self.workspace.join(&inner).try_exists()?
                {
                    self.bring_in(scratch.as_ref())?;
                    *has_grown |= !self.workspace.join(scratch).try_exists()?;
                }
                let moved = Path::new(&self.elsewhere).join(&inner);
                if !self.out.join(&moved).try_exists()? {
                    return Ok(());
                }
                moved
            }
        };
        let new = self.out.with_extension(&self.elsewhere);
        symlink(up.join(from_out).components().collect::<PathBuf>(), &new)?;
        link.replace_with(&new).inspect_err(|_| _ = fs::remove_file(new))
    }

    /// Where a link's target lay in the workspace, if the link gets there from outside `out/`.
    fn in_workspace(&self, link: &Path, target: &Path) -> Option<PathBuf> {
        let (mut at, rest) = match target.strip_prefix(self.folders.name.join(folders::SLOTS)) {
            Ok(slot_and_rest) => {
                let mut parts = slot_and_rest.components();
                parts.next();
                let names = [folders::short_name, folders::released_name].map(|it| it(self.job));
                (PathBuf::new(), names.iter().find_map(|it| parts.as_path().strip_prefix(it).ok())?)
            }
            // What was brought in is no longer at the depth that its relative links assume.
            Err(_) if link.starts_with(&self.elsewhere) => return None,
            Err(_) => (Path::new(OUT).join(link.parent()?), target),
        };
        let mut has_left = at.as_os_str().is_empty();
        for part in rest.components() {
            match part {
                Component::CurDir => {}
                Component::Normal(name) => at.push(name),
                // What lies above a link is not what its name suggests.
                Component::ParentDir if !self.workspace.join(&at).is_symlink() && at.pop() => {
                    has_left |= at.as_os_str().is_empty()
                }
                _ => return None,
            }
        }
        (has_left && !at.as_os_str().is_empty()).then_some(at)
    }

    fn unless_lasting<T>(&mut self, what: &str, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if folders::is_lasting(&error) => {
                self.remarks.left_behind(what, &error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// Deletes `HOME` and `TMPDIR` after a collection, and the workspace if that was all. The files of a
/// result that `is_packed` go too.
pub fn remove_scratch(workspace: &Path, is_packed: bool) {
    if fs::symlink_metadata(workspace).is_ok_and(|meta| meta.is_dir()) {
        // What cannot be deleted is found and reported when the slot is cleared.
        for part in [HOME, TMP, STAMP].into_iter().chain(is_packed.then_some(OUT)) {
            let _ = os::remove_tree(&workspace.join(part));
        }
        let _ = fs::remove_dir(workspace);
    }
}

/// A task may have removed or locked the folder, or put something else in its place. That is kept
/// under another name, and never followed.
fn make_real_dir(path: &Path) -> io::Result<()> {
    if if_present(fs::symlink_metadata(path))?.is_some_and(|meta| !meta.is_dir()) {
        let free = |name: &PathBuf| fs::symlink_metadata(name).is_err();
        let name = (1..).map(|n: u32| path.with_extension(n.to_string())).find(free);
        fs::rename(path, name.unwrap_or_default())?;
    }
    folders::make_dir(path)?;
    os::unlock(path);
    Ok(())
}
