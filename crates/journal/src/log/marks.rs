//! The one file that is replaced and not appended to: CBOR behind a version byte, then a CRC-32.

use crate::Result;
use minicbor::{Decode, Encode};
use sealrun_disk::Disk;
use sealrun_protocol::{Address, codec};

pub(super) const FILE: &str = "marks";

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Marks {
    /// The highest term that this disk has bid for.
    #[n(0)]
    pub term: u64,
    #[n(1)]
    pub fenced: bool,
    /// A term and sequence number that this disk once held. A log short of it was damaged.
    #[n(2)]
    pub held: (u64, u64),
    /// Mirrors that the owner has declared dead, oldest first. Release 0.1.0 wrote none.
    #[n(3)]
    pub dead: Option<Vec<Address>>,
}

impl Marks {
    /// Returns `None` if the file is damaged.
    pub fn load(disk: &mut impl Disk) -> Result<Option<Self>> {
        if !disk.list()?.iter().any(|name| name == FILE) {
            return Ok(Some(Self::default()));
        }
        match disk.read(FILE)?.split_last_chunk() {
            Some((body, crc))
                if !body.is_empty() && crc32fast::hash(body).to_be_bytes() == *crc =>
            {
                Ok(Some(codec::decode(body)?))
            }
            _ => Ok(None),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
        bytes
    }
}

/// Clears the fenced mark, so that this copy of the worker takes over when it next starts.
/// It also takes back every declaration that a mirror is dead.
pub fn release(disk: &mut impl Disk) -> Result<()> {
    if let Some(marks) = Marks::load(disk)?.filter(|marks| marks.fenced || marks.dead.is_some()) {
        disk.replace(FILE, &Marks { fenced: false, dead: None, ..marks }.encode())?;
    }
    Ok(())
}
