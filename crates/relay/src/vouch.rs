//! The host's `vouch`, for a node's mirror and for a lab's own.

use crate::Error;
use sealrun_mirror::Vouched;
use std::{
    io::{self, Write},
    path::Path,
};

/// It blocks.
pub fn run(mirror_dir: &Path) -> Result<(), Error> {
    match sealrun_mirror::vouch(mirror_dir)? {
        Vouched::Wholly => Ok(writeln!(io::stderr(), "This mirror counts as current.")?),
        Vouched::ButForARestore => Err(Error::Restored),
        Vouched::DiskIsFull => Err(io::Error::from(io::ErrorKind::StorageFull).into()),
    }
}
