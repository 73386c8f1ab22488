//! What a mirror must remember about its own part in the registers, in the file `registers`.

use crate::Error;
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, codec};
use sealrun_storage::{
    Disk,
    checksum::{self, crc32_be},
    fitted,
};
use std::collections::BTreeMap;

const FILE: &str = "registers";
/// Far more than can be replaced while one write is on its way.
const MAX_REPLACED: usize = 64;

#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Standing {
    /// This disk has merged from every other node.
    #[n(0)]
    pub has_merged: bool,
    /// The latest restore of the store by then. After another, it must merge again.
    #[n(1)]
    pub restore: Option<u64>,
    /// The mirror of each other node.
    #[n(2)]
    pub mirrors: BTreeMap<String, Address>,
    /// Mirrors whose successors have read this one, oldest first.
    #[n(3)]
    pub replaced: Vec<Address>,
    // Release 0.4.0 stored other fields as numbers 4 and 5.
}

impl Standing {
    /// `None` if there is no file. A damaged one only makes the mirror merge again.
    pub fn load(disk: &mut impl Disk) -> Result<Option<Self>, Error> {
        if !disk.exists(FILE)? {
            return Ok(None);
        }
        let bytes = disk.read(FILE)?;
        let saved = checksum::verify(&bytes, crc32_be).and_then(|it| codec::decode(it).ok());
        Ok(Some(saved.unwrap_or_default()))
    }

    /// Waits for the disk. Returns `false` if that is full.
    pub fn save(&self, disk: &mut impl Disk) -> Result<bool, Error> {
        Ok(fitted(disk.replace(FILE, &checksum::append(codec::encode(self), crc32_be)))?)
    }

    pub fn note_reader(&mut self, node: &str, mirror: Address) {
        self.replaced.extend(self.mirrors.insert(node.into(), mirror));
        self.replaced.retain(|&other| other != mirror);
        self.replaced.drain(..self.replaced.len().saturating_sub(MAX_REPLACED));
    }
}
