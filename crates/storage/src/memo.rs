//! A few numbers that outlive a process, but not its machine's memory.
//!
//! A snapshot takes everything on a disk back with it, so no file there can show that the disk is
//! current. A memo of how far the disk had come can. After a reboot it is blank, and proves nothing.

#[cfg(target_os = "linux")]
mod file;

use std::sync::{Arc, Mutex, MutexGuard};

pub type Numbers = [u64; 3];

/// Clones are the same memo. The default is blank, and lasts as long as they do.
#[derive(Clone, Debug, Default)]
pub struct Memo(Arc<Mutex<Kept>>);

#[derive(Debug, Default)]
struct Kept {
    numbers: Option<Numbers>,
    #[cfg(target_os = "linux")]
    file: Option<file::MemoFile>,
}

impl Memo {
    pub fn read(&self) -> Option<Numbers> {
        self.lock().numbers
    }

    /// Call it before anybody can learn of what the numbers stand for.
    pub fn write(&self, numbers: Numbers) {
        self.lock().numbers = Some(numbers);
        self.keep();
    }

    /// Writes the memo again if it has vanished, as logind's `RemoveIPC` makes it do at a logout.
    /// Call it every few seconds, or as often as is convenient.
    pub fn keep(&self) {
        #[cfg(target_os = "linux")]
        if let Kept { numbers: Some(numbers), file: Some(file) } = &mut *self.lock() {
            file.keep(*numbers);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("no holder panics")
    }
}
