//! Keeps results out of the inputs of the commands that ask for them, whose repeats would be other work.

use crate::{Result, error::At};
use sealrun_archive::Error;
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
};

/// Those of the jobs that came with [`super::Spec::out`], without links in their paths.
#[derive(Default)]
pub struct InputFolders(Mutex<BTreeSet<PathBuf>>);

impl InputFolders {
    /// Fails if any result in `out` would change the input at `path`.
    pub fn add(&self, path: &Path, out: &Path) -> Result<()> {
        if !path.is_dir() {
            return Ok(());
        }
        let (input, whole) = (path.canonicalize().at(path)?, std::path::absolute(out).at(out)?);
        let made_in = whole.ancestors().find_map(|it| it.canonicalize().ok());
        if made_in.is_some_and(|it| it.starts_with(&input)) {
            return Err(inside(out, path, "save it outside").into());
        }
        self.all().insert(input);
        Ok(())
    }

    /// Whether that depends on the result's names, which [`Self::check`] then needs.
    pub fn any_in(&self, out: &Path) -> bool {
        let Ok(out) = out.canonicalize() else { return false };
        self.all().range(out.clone()..).next().is_some_and(|it| it.starts_with(&out))
    }

    /// Fails if one of these files would be new in an input.
    pub fn check(&self, out: &Path, files: &[String]) -> Result<()> {
        let out = out.canonicalize().at(out)?;
        for path in files.iter().map(|it| out.join(it)).filter(|it| it.symlink_metadata().is_err())
        {
            if let Some(input) = path.ancestors().find(|it| self.all().contains(*it)) {
                return Err(inside(&path, input, "fetch it into another folder").into());
            }
        }
        Ok(())
    }

    fn all(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Fails if the input holds the home, which has the user's secret key and changes with every job.
pub fn refuse_home(path: &Path, home: &Path) -> Result<()> {
    let Ok(input) = path.canonicalize() else { return Ok(()) };
    if home.canonicalize().at(home)?.starts_with(input) {
        let why = format!(
            "{path:?} holds your home {home:?}, with your secret identity; send a folder that does not"
        );
        return Err(Error::Inputs(why).into());
    }
    Ok(())
}

fn inside(path: &Path, input: &Path, advice: &str) -> Error {
    Error::Inputs(format!(
        "the result would be saved in {path:?}, inside the input {input:?}, so a repeat of \
         this command would be other work; {advice}"
    ))
}
