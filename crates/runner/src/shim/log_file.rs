//! The file of one log. Its bytes stay in memory until a sync has succeeded, since a full share or
//! a failing disk takes a write and drops it later.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::mem;

const MAX_UNSYNCED_BYTES: usize = 8 << 20;

pub struct LogFile {
    file: File,
    synced_bytes: u64,
    /// What has been written after those.
    unsynced: Vec<u8>,
    /// After an error, until a new write has been synced.
    is_failing: bool,
    /// It was found at another length than the shim had left it.
    pub was_resized: bool,
}

impl LogFile {
    pub fn new(file: File) -> Self {
        Self { file, synced_bytes: 0, unsynced: Vec::new(), is_failing: false, was_resized: false }
    }

    pub fn len(&self) -> u64 {
        self.synced_bytes + self.unsynced.len() as u64
    }

    /// Takes as many of these bytes as it can. After an error, it can be called again.
    pub fn append(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        if self.is_failing {
            self.write_again()?;
        }
        let appended = self.try_to_append(bytes);
        self.note(appended)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let synced = if self.is_failing { self.write_again() } else { self.try_to_sync() };
        self.note(synced)
    }

    /// Takes back what the disk may have dropped, so that the file has no zeros in its place.
    pub fn give_up(&mut self) -> Vec<u8> {
        if self.sync().is_err() {
            let _ = self.file.set_len(self.synced_bytes);
        }
        mem::take(&mut self.unsynced)
    }

    /// Any error may be about an earlier write, and is told only once.
    fn note(&mut self, result: io::Result<()>) -> io::Result<()> {
        self.is_failing = result.is_err();
        result
    }

    fn try_to_append(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        while !bytes.is_empty() {
            // A write past the end of a file that was cut would hide the gap with zeros.
            if self.file.metadata()?.len() != self.len() {
                self.try_to_sync()?;
                self.was_resized = true;
            }
            match self.file.write(bytes)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => self.unsynced.extend_from_slice(bytes.drain(..written).as_slice()),
            }
            if self.is_failing || self.unsynced.len() >= MAX_UNSYNCED_BYTES {
                self.try_to_sync()?;
            }
        }
        Ok(())
    }

    fn write_again(&mut self) -> io::Result<()> {
        self.was_resized |= self.file.metadata()?.len() < self.synced_bytes;
        self.file.seek(SeekFrom::Start(self.synced_bytes))?;
        self.file.write_all(&self.unsynced)?;
        self.try_to_sync()
    }

    fn try_to_sync(&mut self) -> io::Result<()> {
        if !self.unsynced.is_empty() {
            self.file.sync_data()?;
            self.synced_bytes = self.len();
            self.unsynced.clear();
        }
        Ok(())
    }
}
