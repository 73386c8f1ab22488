//! Telling a folder from its copies, across restarts of the machine.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use sealrun_protocol::Hash;

/// A copy of the files has another inode or time of birth. A copy of the whole disk has neither,
/// and often the same machine ID, but it cannot share a network card's address with its original.
pub fn place_of(dir: &Path) -> io::Result<Hash> {
    let cards = fs::read_dir("/sys/class/net").into_iter().flatten().flatten().map(|it| it.path());
    let cards = cards.filter(|card| card.join("device").exists());
    let mut addresses = Vec::from_iter(cards.flat_map(|it| fs::read_to_string(it.join("address"))));
    addresses.sort();
    // With no card to go by, as in a container, it is known only until the next boot.
    let boot = addresses.is_empty().then(super::boot_id);
    let (machine, meta) = (fs::read_to_string("/etc/machine-id").ok(), dir.metadata()?);
    let facts = (machine, addresses, boot, meta.ino(), meta.created().ok());
    Ok(Hash::of(format!("{facts:?}").as_bytes()))
}
