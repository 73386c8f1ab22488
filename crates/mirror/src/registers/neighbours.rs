//! What a mirror has seen of the other nodes, in the file `nodes`, so that a restart loses none of it.

use crate::Error;
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, codec};
use sealrun_storage::{
    Disk,
    checksum::{self, crc32_be},
    fitted,
};

const FILE: &str = "nodes";

#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Neighbour {
    #[n(0)]
    pub node: String,
    /// The last that it has been listed with.
    #[n(1)]
    pub mirror: Option<Address>,
    /// It was added to the list under this mirror's eyes, and has had no other mirror since.
    #[n(2)]
    pub is_added: bool,
}

#[derive(Default, PartialEq, Eq, Encode, Decode)]
pub struct Neighbours {
    /// The store's doubt at the time. Under any other, the file may be an old one.
    #[n(0)]
    pub restore: Option<u64>,
    #[n(1)]
    pub all: Vec<Neighbour>,
}

impl Neighbours {
    pub fn load(disk: &mut impl Disk) -> Result<Self, Error> {
        let bytes = if disk.exists(FILE)? { disk.read(FILE)? } else { Vec::new() };
        let saved = checksum::verify(&bytes, crc32_be).and_then(|it| codec::decode(it).ok());
        Ok(saved.unwrap_or_default())
    }

    /// A full disk is left with no file, since an old one would pass a node's second disk for its first.
    pub fn save(&self, disk: &mut impl Disk) -> Result<(), Error> {
        let bytes = checksum::append(codec::encode(self), crc32_be);
        if !fitted(disk.replace(FILE, &bytes))? && disk.exists(FILE)? {
            disk.remove(FILE)?;
        }
        Ok(())
    }
}
