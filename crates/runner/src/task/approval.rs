//! Whether a task's `covers` and its function's module are known, and as its owner approved them.
//!
//! What is first found after a start or a reload is approved. Later readings only confirm that.

use std::path::PathBuf;

use super::covers::{CHANGED, Covers, Seen};
use super::{Task, Tasks};

/// Only an approved task's jobs may start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Approval {
    /// Nobody has looked. It takes over what the settings before knew of the same files.
    #[default]
    Unread,
    Reading,
    Lacking(String),
    Given,
}

/// What a reading has found.
#[derive(Clone, Debug)]
pub struct Found {
    /// A built-in module has no file.
    pub module: Option<PathBuf>,
    pub seen: Seen,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Files {
    approval: Approval,
    pub approved: Option<Found>,
    last: Option<Seen>,
}

impl Tasks {
    /// For settings that replace `old`.
    pub fn inherit_approvals(&mut self, old: &Self) {
        for (name, task) in &mut self.0 {
            match old.get(name).filter(|it| it.has_files_of(task)) {
                Some(old) if task.files.approval == Approval::Unread => {
                    task.files = old.files.clone()
                }
                Some(old) => task.files.last = task.files.last.or(old.files.last),
                None => {}
            }
        }
    }

    /// Looks at each task's files in turn. Says which tasks' jobs must wait, and why.
    pub fn approve_covers(&mut self) -> Vec<String> {
        for task in self.0.values_mut().filter(|it| it.has_files()) {
            task.handle_reading(task.glance_at_files());
        }
        self.iter().filter_map(|(name, task)| task.lack(name)).collect()
    }

    /// Says which tasks are approved here and could not start under `new`, and why.
    pub fn broken_by(&self, new: &Self) -> Vec<String> {
        let works = |name| self.get(name).is_some_and(|it| *it.approval() == Approval::Given);
        new.iter().filter(|(name, _)| works(name)).filter_map(|(name, it)| it.lack(name)).collect()
    }
}

impl Task {
    pub fn approval(&self) -> &Approval {
        if self.has_files() { &self.files.approval } else { &Approval::Given }
    }

    /// Whether it has `covers`, or a function.
    pub fn has_files(&self) -> bool {
        self.function.is_some() || !self.covers.paths().is_empty()
    }

    /// Blocks, perhaps for good. `None` if the files are too large for a glance.
    pub fn glance_at_files(&self) -> Option<Result<Found, String>> {
        let glance = |module: Option<_>| {
            let seen = self.covers.with(module.as_ref(), None).glance()?;
            Ok(seen.map(|seen| Found { module, seen }))
        };
        self.module().and_then(glance).transpose()
    }

    /// Blocks, perhaps for good.
    pub fn read_files(&self) -> Result<Found, String> {
        let module = self.module()?;
        Ok(Found { seen: self.covers.with(module.as_ref(), None).read(self.files.last)?, module })
    }

    /// `None` says that the files are still to be read.
    pub fn handle_reading(&mut self, reading: Option<Result<Found, String>>) {
        let Files { approval, approved, last } = &mut self.files;
        *approval = match reading {
            None => Approval::Reading,
            Some(Err(why)) => Approval::Lacking(why),
            Some(Ok(found)) => {
                *last = Some(found.seen);
                if approved.as_ref().is_some_and(|it| it.seen.contents != found.seen.contents) {
                    Approval::Lacking(CHANGED.into())
                } else {
                    *approved = Some(found);
                    Approval::Given
                }
            }
        };
    }

    /// With the module's file, as they were approved.
    pub(super) fn approved_covers(&self) -> Covers {
        let found = self.files.approved.as_ref();
        self.covers.with(found.and_then(|it| it.module.as_ref()), found.map(|it| it.seen))
    }

    /// Only a reload searches again, or a namesake would be approved unasked.
    fn module(&self) -> Result<Option<PathBuf>, String> {
        match (&self.files.approved, &self.function) {
            (Some(found), _) => Ok(found.module.clone()),
            (None, Some(function)) => function.find(&self.command[0].fill(&[].into()), &self.env),
            (None, None) => Ok(None),
        }
    }

    /// Where a module is found depends on the task's interpreter and variables.
    fn has_files_of(&self, other: &Self) -> bool {
        let search = |it: &Self| it.function.as_ref().map(|_| it.digest);
        self.covers.paths() == other.covers.paths() && search(self) == search(other)
    }

    fn lack(&self, name: &str) -> Option<String> {
        let Approval::Lacking(why) = self.approval() else { return None };
        Some(format!("task {name} cannot start: {why}"))
    }
}
