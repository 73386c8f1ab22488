//! A file of filler that is given up bit by bit, so that a full disk still takes the records
//! that end jobs and free room.

use crate::{Disk, fitted};
use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io,
};

const FILE: &str = "reserve";
/// Space is freed in blocks, and a write may need some for the file system's own records.
const SLACK_BYTES: u64 = 16 * 1024;

pub struct Reserve {
    wanted: u64,
    held: u64,
}

impl Reserve {
    pub fn open(disk: &mut impl Disk, wanted: u64) -> io::Result<Self> {
        Ok(Self { wanted, held: if disk.exists(FILE)? { disk.len(FILE)? } else { 0 } })
    }

    pub fn is_whole(&self) -> bool {
        self.held >= self.wanted
    }

    pub fn held_bytes(&self) -> u64 {
        self.held
    }

    /// What is left of its first half, or `None` once more than that is spent.
    pub fn spare_bytes(&self) -> Option<u64> {
        self.held.checked_sub(self.wanted / 2)
    }

    /// Whether it is whole, with as much again free beside it.
    pub fn has_room(&self, disk: &impl Disk) -> bool {
        self.is_whole() && disk.free_bytes().is_ok_and(|free| free >= self.wanted)
    }

    /// Runs a write of about `bytes`, drawing on the reserve. False means that even that is spent.
    pub fn spend<D: Disk>(
        &mut self,
        disk: &mut D,
        bytes: usize,
        mut write: impl FnMut(&mut D) -> io::Result<()>,
    ) -> io::Result<bool> {
        while !fitted(write(disk))? {
            if !self.give_up(disk, bytes)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Makes room for a write of about `bytes`. False means that it is spent.
    pub fn give_up(&mut self, disk: &mut impl Disk, bytes: usize) -> io::Result<bool> {
        let left = self.held.saturating_sub(bytes as u64 + SLACK_BYTES);
        if self.held == 0 || !fitted(disk.truncate(FILE, left))? {
            return Ok(false);
        }
        self.held = left;
        Ok(true)
    }

    pub fn refill(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        let missing = self.wanted.saturating_sub(self.held);
        if missing == 0 || disk.free_bytes()? < missing + SLACK_BYTES {
            return Ok(());
        }
        // A compressing file system would give zeros no space.
        let noise = |at| BuildHasherDefault::<DefaultHasher>::new().hash_one(at).to_be_bytes();
        let mut filler =
            Vec::from_iter((self.held..self.wanted).step_by(8).map(noise)).into_flattened();
        filler.truncate(missing as usize);
        if fitted(disk.write_at(FILE, self.held, &filler))? {
            self.held = self.wanted;
        } else if let Ok(len) = disk.len(FILE) {
            self.held = len;
        }
        Ok(())
    }
}
