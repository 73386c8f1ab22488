//! What a mirror must remember about its own part in the registers, in the file `registers`.

use crate::Error;
use minicbor::{Decode, Encode};
use sealrun_protocol::codec;
use sealrun_storage::{
    Disk,
    checksum::{self, crc32_be},
    fitted,
};

const FILE: &str = "registers";

#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Standing {
    /// This disk has merged from every other node.
    #[n(0)]
    pub has_merged: bool,
    /// The latest restore of the store by then. After another, it must merge again.
    #[n(1)]
    pub restore: Option<u64>,
    // Release 0.4.0 stored other fields as numbers 2 to 5.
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
}
