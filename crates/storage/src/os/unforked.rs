//! Files that a forked child does not get. Linux has no `O_CLOFORK`.

#![allow(unsafe_code)]

use std::{
    fs::File,
    os::fd::AsRawFd,
    sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst},
};

const FREE: i32 = -1;

/// It has no lock, which another thread could hold at the fork.
static DESCRIPTORS: [AtomicI32; 256] = [const { AtomicI32::new(FREE) }; _];
static HAS_HANDLER: AtomicBool = AtomicBool::new(false);

/// Drop it before its file. While there are too many, a new one does nothing.
pub struct Unforked(Option<&'static AtomicI32>);

impl Unforked {
    pub fn new(file: &File) -> Self {
        if !HAS_HANDLER.swap(true, SeqCst) {
            // SAFETY: the handler makes only calls that are safe in a signal handler.
            unsafe { libc::pthread_atfork(None, None, Some(let_go)) };
        }
        let take = |it: &&AtomicI32| it.compare_exchange(FREE, file.as_raw_fd(), SeqCst, SeqCst).is_ok();
        Self(DESCRIPTORS.iter().find(take))
    }
}

impl Drop for Unforked {
    fn drop(&mut self) {
        self.0.into_iter().for_each(|slot| slot.store(FREE, SeqCst));
    }
}

/// Each number stays in use, since the child still has the `File` that will close it.
extern "C" fn let_go() {
    for descriptor in DESCRIPTORS.iter().map(|it| it.swap(FREE, SeqCst)).filter(|it| *it != FREE) {
        // SAFETY: the path ends with a zero, and only a descriptor that was opened here is closed.
        unsafe {
            let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDONLY);
            if null >= 0 {
                libc::dup2(null, descriptor);
                libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
                libc::close(null);
            }
        }
    }
}
