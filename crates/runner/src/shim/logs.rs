//! A task's standard output and error, on their way from pipes to memory or to disk.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use sealrun_protocol::{JobId, message::Stream};

use super::log_file::LogFile;
use crate::folders::{self, Folders};
use crate::{Output, os};

/// The most that a short job's logs may hold, together, without touching the disk.
pub const MEMORY_BYTES: usize = 64 * 1024;
const _: () = assert!(MEMORY_BYTES < sealrun_protocol::limits::MAX_INLINE_BYTES);
const READ_BYTES: usize = 64 * 1024;
const STREAMS: [Stream; 2] = [Stream::Stdout, Stream::Stderr];

pub struct Logs {
    job: JobId,
    pipes: [Option<OwnedFd>; 2],
    unsaved: [Vec<u8>; 2],
    files: Option<[LogFile; 2]>,
    total_bytes: u64,
}

impl Logs {
    /// Also returns the task's ends of the pipes.
    pub fn new(job: JobId) -> io::Result<(Self, [OwnedFd; 2])> {
        let (stdout, stderr) = (os::pipe()?, os::pipe()?);
        let pipes = [Some(stdout.0), Some(stderr.0)];
        let (unsaved, files, total_bytes) = Default::default();
        let logs = Self { job, pipes, unsaved, files, total_bytes };
        Ok((logs, [stdout.1, stderr.1]))
    }

    /// The pipes that are still open, each with its index for [`Self::read`].
    pub fn pipes(&self) -> impl Iterator<Item = (usize, BorrowedFd<'_>)> {
        self.pipes.iter().enumerate().filter_map(|(i, pipe)| Some((i, pipe.as_ref()?.as_fd())))
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved.iter().map(Vec::len).sum()
    }

    pub fn unsaved(&self) -> [&[u8]; 2] {
        self.unsaved.each_ref().map(Vec::as_slice)
    }

    pub fn is_on_disk(&self) -> bool {
        self.files.is_some()
    }

    /// Reads once from a pipe, without waiting. Returns whether it held anything.
    pub fn read(&mut self, index: usize) -> bool {
        let Some(pipe) = &self.pipes[index] else { return false };
        if self.unsaved[index].spare_capacity_mut().len() < READ_BYTES / 2 {
            self.unsaved[index].reserve(READ_BYTES);
        }
        match os::read_more(pipe.as_fd(), &mut self.unsaved[index]) {
            Ok(bytes) if bytes > 0 => {
                self.total_bytes += bytes as u64;
                return true;
            }
            Ok(_) => self.pipes[index] = None,
            // Only the end of the pipe is the end of the log.
            Err(_) => {}
        }
        false
    }

    /// Copies what is only in memory. Each name says where in its log that begins.
    pub fn give_up(&mut self) -> Vec<(String, Vec<u8>)> {
        let mut saved_bytes = [0; 2];
        for (index, file) in self.files.iter_mut().flatten().enumerate() {
            self.unsaved[index].splice(..0, file.give_up());
            saved_bytes[index] = file.len();
        }
        let logs = ["stdout", "stderr"].into_iter().zip(saved_bytes).zip(self.unsaved.clone());
        let named = logs.map(|((name, saved), bytes)| match saved {
            0 => (name.into(), bytes),
            _ => (format!("{name}.after-{saved}-bytes"), bytes),
        });
        named.filter(|(_, bytes)| !bytes.is_empty()).collect()
    }

    pub fn truncate_unsaved(&mut self, index: usize, len: usize) {
        self.unsaved[index].truncate(len);
    }

    /// Appends what is in memory to the job's files. After an error, it can be called again.
    pub fn save(&mut self, folders: &Folders) -> io::Result<()> {
        if self.files.is_none() {
            folders::make_dir(&folders.job(self.job))?;
            let [stdout, stderr] =
                STREAMS.map(|s| folders::open_private(&folders.log(self.job, s)));
            self.files = Some([stdout?, stderr?].map(LogFile::new));
        }
        let mut files = self.files.iter_mut().flatten().zip(&mut self.unsaved);
        files.try_for_each(|(file, unsaved)| file.append(unsaved))
    }

    /// Makes what has been saved durable. After an error, it can be called again.
    pub fn sync(&mut self) -> io::Result<()> {
        self.files.iter_mut().flatten().try_for_each(LogFile::sync)
    }

    /// Whether the job's files are not the ones that were saved to, or not as they were saved.
    pub fn are_overwritten(&self, folders: &Folders) -> bool {
        let differs = |(file, stream): (&LogFile, _)| match folders.log(self.job, stream).metadata()
        {
            _ if file.was_resized => true,
            Ok(found) => found.len() != file.len(),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        self.files.iter().flatten().zip(STREAMS).any(differs)
    }

    pub fn into_memory(self) -> Output {
        let [stdout, stderr] = self.unsaved;
        Output::Memory { stdout, stderr }
    }
}
