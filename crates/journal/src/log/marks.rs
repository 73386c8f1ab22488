//! The one file that is replaced and not appended to: CBOR behind a version byte, then a CRC-32.

use crate::{Error, Result};
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address,
    codec::{self, DecodeError},
};
use sealrun_storage::{
    Disk,
    checksum::{self, crc32_be},
};

pub(super) const FILE: &str = "marks";
/// Stands for the worker's whole folder. Raise it with any change that an earlier release would
/// misread: it takes an entry that it cannot parse for damage, but stops at this.
const VERSION: u8 = 8;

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
    /// Entries have been copied from a mirror, and the worker has yet to act on that for good.
    #[n(4)]
    pub behind: Option<bool>,
    /// Those of the log that this disk held before that copy.
    #[n(5)]
    pub old_members: Option<Vec<Address>>,
    /// More was missing than a power cut can take. It is forgotten with `behind`.
    #[n(6)]
    pub went_back: Option<bool>,
    /// It has committed since it went back, so it holds every commit again.
    #[n(7)]
    pub has_caught_up: Option<bool>,
    /// It was read from a file of today's version.
    #[cbor(skip)]
    pub is_current: bool,
}

impl Marks {
    /// Returns `None` if the file is damaged.
    pub fn load(disk: &mut impl Disk) -> Result<Option<Self>> {
        if !disk.exists(FILE)? {
            return Ok(Some(Self::default()));
        }
        let bytes = disk.read(FILE)?;
        let Some(&[version, ref cbor @ ..]) = checksum::verify(&bytes, crc32_be) else {
            return Ok(None);
        };
        if !(1..=VERSION).contains(&version) {
            return Err(Error::Version(version));
        }
        let marks = minicbor::decode(cbor).map_err(DecodeError::from)?;
        Ok(Some(Self { is_current: version == VERSION, ..marks }))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![VERSION];
        codec::append(self, &mut bytes);
        checksum::append(bytes, crc32_be)
    }
}

/// Clears the fenced mark, so that this copy of the worker takes over when it next starts.
/// It also takes back every declaration that a mirror is dead, and returns those mirrors.
pub fn release(disk: &mut impl Disk) -> Result<Vec<Address>> {
    let marks = Marks::load(disk)?.filter(|marks| marks.fenced || marks.dead.is_some());
    let Some(mut marks) = marks else { return Ok(Vec::new()) };
    let dead = marks.dead.take().unwrap_or_default();
    disk.replace(FILE, &Marks { fenced: false, ..marks }.encode())?;
    Ok(dead)
}
