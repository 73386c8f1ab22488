//! Finding a task's program, and saying why it cannot start. The kernel's own errors mislead: it
//! says "No such file" of a script whose interpreter is missing.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, StatVfsMountFlags};

/// Linux reads this much of a `#!` line.
const FIRST_LINE_BYTES: u64 = 256;
/// How many interpreters of interpreters, or links to links, are looked into.
const MAX_DEPTH: usize = 8;

/// The files that `name` may mean, in order. It is a full path, or a name to look up in `path`.
pub(super) fn candidates(name: &str, path: &str) -> Vec<PathBuf> {
    if name.contains('/') {
        return vec![name.into()];
    }
    let dirs = path.split(':').filter(|dir| dir.starts_with('/'));
    dirs.map(|dir| Path::new(dir).join(name)).collect()
}

fn locate(name: &str, path: &str) -> io::Result<PathBuf> {
    if name.contains('/') {
        return Ok(name.into());
    }
    let files = candidates(name, path).into_iter();
    let can_run = |file: &PathBuf| may_run(file) && !file.is_dir();
    // As a shell does, it falls back on a file that will fail with a better reason.
    (files.clone().find(can_run).or_else(|| files.clone().find(|file| file.is_file())))
        .ok_or_else(|| io::Error::other(format!("it is not in the task's PATH, {path}")))
}

/// Fails if starting the program would, as far as its files show. Tasks cannot see `hidden`.
pub fn check_program(name: &str, path: &str, hidden: &[PathBuf]) -> Result<(), String> {
    let mut file = locate(name, path).map_err(|error| error.to_string())?;
    check_file(&file, hidden)?;
    for _ in 0..MAX_DEPTH {
        let Some(interpreter) = interpreter_of(&file) else { break };
        if interpreter.ends_with('\r') {
            return Err("its lines end as on Windows; convert it with dos2unix".into());
        }
        file = interpreter.into();
        check_file(&file, hidden).map_err(|why| format!("its interpreter {file:?}: {why}"))?;
    }
    Ok(())
}

/// What an error of `execve` means for a program that passes [`check_program`].
pub(super) fn explain_exec(errno: i32) -> String {
    let hint = match errno {
        libc::ENOENT => "; the dynamic loader that it was built for is not on this machine",
        libc::ENOEXEC => "; it is a script with no #! line, or was built for another processor",
        libc::ETXTBSY => "; something still has it open for writing",
        _ => "",
    };
    format!("{}{hint}", io::Error::from_raw_os_error(errno))
}

fn check_file(file: &Path, hidden: &[PathBuf]) -> Result<(), String> {
    let is_noexec = |mount: rustix::fs::StatVfs| mount.f_flag.contains(StatVfsMountFlags::NOEXEC);
    Err(match fs::metadata(file) {
        _ if leads_into(file, hidden) => "tasks cannot see the worker's folder; move it out".into(),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            "the worker's account may not enter a folder above it".into()
        }
        Err(error) => match fs::read_link(file) {
            Ok(target) => format!("it is a link to {target:?}: {error}"),
            Err(_) => error.to_string(),
        },
        Ok(meta) if !meta.is_file() => "it is a folder or a device, not a program".into(),
        Ok(_) if may_run(file) => return Ok(()),
        Ok(_) if rustix::fs::statvfs(file).is_ok_and(is_noexec) => {
            "its file system is mounted with noexec".into()
        }
        Ok(_) => "the worker's account has no permission to execute it; see chmod +x".into(),
    })
}

fn may_run(file: &Path) -> bool {
    rustix::fs::access(file, Access::EXEC_OK).is_ok()
}

/// Follows links by hand, because what they lead to may look as if it were not there.
fn leads_into(file: &Path, folders: &[PathBuf]) -> bool {
    let follow_one = |path: &PathBuf| {
        path.ancestors().find_map(|link| {
            let target = link.with_file_name(fs::read_link(link).ok()?);
            Some(target.components().chain(path.strip_prefix(link).ok()?.components()).collect())
        })
    };
    let steps = std::iter::successors(Some(file.to_owned()), follow_one);
    steps.take(MAX_DEPTH).any(|path| folders.iter().any(|folder| path.starts_with(folder)))
}

fn interpreter_of(script: &Path) -> Option<String> {
    let mut start = Vec::new();
    File::open(script).ok()?.take(FIRST_LINE_BYTES).read_to_end(&mut start).ok()?;
    let start = String::from_utf8_lossy(start.strip_prefix(b"#!")?);
    let mut words = start.split('\n').next()?.split([' ', '\t']);
    words.find(|word| !word.is_empty()).map(String::from)
}
