//! An amount of space.

use bytesize::ByteSize;
use minicbor::{Decode, Encode};
use std::ops::{Add, Sub};

pub const DISK: &str = "the worker's disk";
pub const MIRRORS: &str = "the worker's mirrors";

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
    pub fn take(&mut self, needed: Self) -> Result<(), String> {
        let (place, needed_there, left) = if needed.disk > self.disk {
            (DISK, needed.disk, self.disk)
        } else if needed.mirrors > self.mirrors {
            (MIRRORS, needed.mirrors, self.mirrors)
        } else {
            *self = *self - needed;
            return Ok(());
        };
        let [needed, left] = [needed_there, left].map(ByteSize);
        Err(format!("room on {place}: it needs {needed}, and {left} is free and not promised"))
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
