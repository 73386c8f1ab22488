//! Memory that a runner and its shims share. It lasts as long as any of them does.

use std::io;
use std::os::fd::OwnedFd;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;

use rustix::fs::MemfdFlags;
use rustix::mm::{MapFlags, ProtFlags};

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
