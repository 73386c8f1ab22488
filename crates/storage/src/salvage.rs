//! Replaces a file of which the disk cannot read some blocks.

use crate::{FileExt, create_private_dir, replace_file, sync_dir};
use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

const BLOCK_BYTES: usize = 4096;
const TRIES: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// See [`crate::Disk::salvage`]. `names` are the files in `dir` that are not to be lost by it.
pub fn salvage(dir: &Path, name: &str, names: &[String]) -> io::Result<bool> {
    let path = dir.join(name);
    let file = File::open(&path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    let offsets = (0..bytes.len() as u64).step_by(BLOCK_BYTES);
    let mut unread = Vec::from_iter(offsets.zip(bytes.chunks_mut(BLOCK_BYTES)));
    let mut good = None;
    for _ in 0..TRIES {
        thread::sleep(RETRY_AFTER);
        let read = unread.extract_if(.., |(at, block)| file.read_exact_at(block, *at).is_ok());
        good = read.map(|(at, _)| at).last().or(good);
    }
    if unread.is_empty() || good.is_none_or(|at| file.read_exact_at(&mut [0], at).is_err()) {
        return Ok(false);
    }
    unread.into_iter().for_each(|(_, block)| block.fill(0));
    let aside = keep_aside(dir, names)?;
    tracing::warn!(
        "the disk cannot read all of {}. Check it, and delete {} once the mirrors have made up for that",
        path.display(),
        aside.display()
    );
    replace_file(&path, &bytes).map(|()| true)
}

fn keep_aside(dir: &Path, names: &[String]) -> io::Result<PathBuf> {
    let mut places = (1..).map(|number: u32| dir.with_extension(format!("unreadable-{number}")));
    let aside = places.find(|it| !it.exists()).expect("there is a free name");
    create_private_dir(&aside)?;
    names.iter().try_for_each(|name| fs::hard_link(dir.join(name), aside.join(name)))?;
    sync_dir(&aside).map(|()| aside)
}
