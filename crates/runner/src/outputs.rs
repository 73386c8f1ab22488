//! Checking a task's `outputs` against what its result will hold: files, folders, and the links
//! that stay inside it.

use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use glob::{MatchOptions, Pattern};

use crate::folders;

/// As in a shell.
const GLOB: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};
/// As in Linux.
const MAX_LINKS: u32 = 40;

/// Whether the pattern matches anything in `out`. An error may pass.
pub fn is_met(out: &Path, pattern: &str) -> io::Result<bool> {
    let parts = parts_of(pattern);
    let mut pending = vec![(PathBuf::new(), &parts[..])];
    while let Some((dir, parts)) = pending.pop().filter(|_| !pattern.starts_with('/')) {
        let [part, rest @ ..] = parts else { return Ok(true) };
        let is_deep = *part == "**" && !rest.is_empty();
        pending.extend(is_deep.then(|| (dir.clone(), rest)));
        let Ok(glob) = Pattern::new(if *part == "**" { "*" } else { part }) else { continue };
        for name in unless_lasting(folders::names_in(&out.join(&dir)))?.unwrap_or_default() {
            if !glob.matches_with(&name.to_string_lossy(), GLOB) {
                continue;
            }
            let found = unless_lasting(follow(out, dir.clone(), &name, &mut 0))?;
            // `**` follows no link, so it comes to an end.
            let found = found.filter(|found| !is_deep || *found == dir.join(&name));
            pending.extend(found.map(|found| (found, if is_deep { parts } else { rest })));
        }
    }
    Ok(false)
}

fn parts_of(pattern: &str) -> Vec<&str> {
    pattern.split('/').filter(|part| !matches!(*part, "" | ".")).collect()
}

/// The file or folder that `path` leads to from the real folder `at`. Both that and the answer
/// start at `out`. It is not found if the way there is in no result.
fn follow(out: &Path, mut at: PathBuf, path: &Path, links: &mut u32) -> io::Result<PathBuf> {
    let mut has_jumped = false;
    for part in path.components() {
        match part {
            Component::CurDir => {}
            // An archive holds no link that climbs out of another.
            Component::ParentDir if !has_jumped && at.pop() => {}
            Component::Normal(name) => {
                let full = out.join(&at).join(name);
                let kind = fs::symlink_metadata(&full)?.file_type();
                if kind.is_symlink() && *links < MAX_LINKS {
                    (*links, has_jumped) = (*links + 1, true);
                    at = follow(out, at, &fs::read_link(full)?, links)?;
                } else if kind.is_file() || kind.is_dir() {
                    at.push(name);
                } else {
                    return Err(io::ErrorKind::NotFound.into());
                }
            }
            _ => return Err(io::ErrorKind::NotFound.into()),
        }
    }
    Ok(at)
}

fn unless_lasting<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if folders::is_lasting(&error) => Ok(None),
        result => result.map(Some),
    }
}
