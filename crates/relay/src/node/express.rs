//! Threads for the few tasks that everybody's datagrams pass through.
//!
//! tokio has no priorities, and in a storm one round of thousands of connections takes half a second.
//! A commit would wait for one at each peer link and at the mirror. See `journal/receipts-first.md`.

use std::{io, num::NonZero};
use tokio::runtime::{Builder, Handle, Runtime};

/// One thread carries about 600 MB a second.
const CORES_PER_THREAD: usize = 4;
const MOST_THREADS: usize = 4;

pub struct Express(Option<Runtime>);

impl Express {
    pub fn start() -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(cores.div_ceil(CORES_PER_THREAD).min(MOST_THREADS));
        Ok(Self(Some(builder.thread_name("express").enable_time().build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only its drop takes it").handle()
    }
}

impl Drop for Express {
    /// A runtime's own drop blocks, which panics inside another.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
