//! Memory that a runner and its shims share.

use std::io;
use std::os::fd::OwnedFd;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;

use minicbor::{Decode, Encode};
use rustix::fs::MemfdFlags;
use rustix::mm::{MapFlags, ProtFlags};

use super::check;

/// Memory that stays until it is removed and unused, or the machine restarts: see shmget(2).
#[derive(Clone, Copy, Encode, Decode)]
pub struct Segment(#[n(0)] libc::c_int, #[n(1)] usize);

/// Only the pages that have been used take memory.
pub struct SharedWords(NonNull<[AtomicU64]>);

// SAFETY: the mapping belongs to this value and is only ever used through atomics.
unsafe impl Send for SharedWords {}
// SAFETY: as above.
unsafe impl Sync for SharedWords {}

impl SharedWords {
    /// A file of this many zeros, for each process to [open](Self::open).
    pub fn create(words: usize) -> io::Result<OwnedFd> {
        let file = rustix::fs::memfd_create("sealrun-claims", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, (words * size_of::<u64>()) as u64)?;
        Ok(file)
    }

    pub fn open(file: &OwnedFd) -> io::Result<Self> {
        let bytes = rustix::fs::fstat(file)?.st_size as usize;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address, so no existing mapping is touched.
        let start =
            unsafe { rustix::mm::mmap(ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0)? };
        let start = NonNull::new(start.cast()).ok_or(io::ErrorKind::OutOfMemory)?;
        Ok(Self(NonNull::slice_from_raw_parts(start, bytes / size_of::<u64>())))
    }
}

impl Segment {
    /// Of this many zeros.
    pub fn create(key: libc::key_t, words: usize) -> io::Result<Self> {
        Self::get(key, words, libc::IPC_CREAT | libc::IPC_EXCL | 0o600)
    }

    /// One that this account made with that size.
    pub fn find(key: libc::key_t, words: usize) -> Option<Self> {
        let found = Self::get(key, words, 0).ok()?;
        let libc::shmid_ds { shm_perm, shm_segsz, .. } = found.status()?;
        ((shm_perm.cuid, shm_segsz) == (super::account(), words * size_of::<u64>()))
            .then_some(found)
    }

    pub fn is_unused(&self) -> bool {
        self.status().is_some_and(|it| it.shm_nattch == 0)
    }

    /// Linux allows it after a removal too, while any process has it open.
    pub fn open(self) -> io::Result<SharedWords> {
        // SAFETY: the kernel picks the address, so no existing mapping is touched.
        let start = unsafe { libc::shmat(self.0, ptr::null(), 0) };
        check(start as isize as i64)?;
        let start = NonNull::new(start.cast()).ok_or(io::ErrorKind::OutOfMemory)?;
        Ok(SharedWords(NonNull::slice_from_raw_parts(start, self.1)))
    }

    pub fn remove(self) {
        // SAFETY: this command takes no pointer.
        unsafe { libc::shmctl(self.0, libc::IPC_RMID, ptr::null_mut()) };
    }

    fn status(self) -> Option<libc::shmid_ds> {
        // SAFETY: all zeros is a valid `shmid_ds`, and the call only fills it in.
        unsafe {
            let mut status = std::mem::zeroed();
            check(libc::shmctl(self.0, libc::IPC_STAT, &mut status)).ok().map(|_| status)
        }
    }

    fn get(key: libc::key_t, words: usize, flags: libc::c_int) -> io::Result<Self> {
        // SAFETY: it takes no pointer.
        let id = check(unsafe { libc::shmget(key, words * size_of::<u64>(), flags) })?;
        Ok(Self(id as libc::c_int, words))
    }
}

impl AsRef<[AtomicU64]> for SharedWords {
    fn as_ref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned, has that size, and lives as long as `self`.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for SharedWords {
    fn drop(&mut self) {
        // SAFETY: this is the mapping made in `open`, and no reference into it outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), size_of_val(self.as_ref())) };
    }
}
