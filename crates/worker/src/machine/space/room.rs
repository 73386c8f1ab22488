//! An amount of space.

use bytesize::ByteSize;
use minicbor::{Decode, Encode};
use std::{
    fmt,
    ops::{Add, Sub},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    Disk,
    Mirrors,
}

/// Room that is lacking, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Shortfall {
    pub on: Storage,
    pub needed: u64,
    /// Free, and not promised.
    pub left: u64,
    /// Results and inputs that are still to come back to the disk.
    pub returning: u64,
}

/// Bytes on the worker's disk, and on a majority of its mirrors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Room {
    #[n(0)]
    pub disk: u64,
    #[n(1)]
    pub mirrors: u64,
}

/// What one job is owed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Promise {
    #[n(0)]
    pub room: Room,
    /// More of the disk, for a result whose size nobody knows. Only uploads must leave it free.
    #[n(1)]
    pub caution: u64,
}

/// What an archive takes once sealed, or as files: each is rounded up to whole blocks.
pub fn sealed(bytes: u64) -> u64 {
    bytes + bytes / 16
}

impl Room {
    pub fn both(bytes: u64) -> Self {
        Self { disk: bytes, mirrors: bytes }
    }

    pub fn on_disk(disk: u64) -> Self {
        Self { disk, mirrors: 0 }
    }

    pub fn max(self, other: Self) -> Self {
        Self { disk: self.disk.max(other.disk), mirrors: self.mirrors.max(other.mirrors) }
    }

    pub fn holds(self, needed: Self) -> bool {
        self.max(needed) == self
    }

    /// Takes `needed` out of this, or says what is lacking.
    pub fn take(&mut self, needed: Self) -> Result<(), Shortfall> {
        let (on, needed, left) = if needed.disk > self.disk {
            (Storage::Disk, needed.disk, self.disk)
        } else if needed.mirrors > self.mirrors {
            (Storage::Mirrors, needed.mirrors, self.mirrors)
        } else {
            *self = *self - needed;
            return Ok(());
        };
        Err(Shortfall { on, needed, left, returning: 0 })
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Disk => "the worker's disk",
            Self::Mirrors => "the worker's mirrors",
        })
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [needed, left, returning] = [self.needed, self.left, self.returning].map(ByteSize);
        write!(f, "room on {}: it needs {needed}, and {left} is free and not promised", self.on)?;
        if self.on == Storage::Disk && self.returning > 0 {
            write!(f, ", since {returning} of results and inputs are to come back to it")?;
        }
        Ok(())
    }
}

impl Add for Room {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            disk: self.disk.saturating_add(other.disk),
            mirrors: self.mirrors.saturating_add(other.mirrors),
        }
    }
}

/// Stops at zero.
impl Sub for Room {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            disk: self.disk.saturating_sub(other.disk),
            mirrors: self.mirrors.saturating_sub(other.mirrors),
        }
    }
}
