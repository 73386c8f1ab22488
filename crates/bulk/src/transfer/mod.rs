//! Moving sealed pieces through the relay.
//!
//! [`window`] and [`puller`] decide, with no I/O. [`fetch`] and [`server`] are the two ends of a
//! pull, and an [`exchange`] lets any number of them share a link.

pub mod exchange;
pub mod fetch;
pub mod puller;
pub mod server;
pub mod window;
pub mod wire;

use sealrun_protocol::Now;
use std::time::Duration;
use tokio::{sync::Semaphore, task::AbortHandle};

/// Each thread that touches pieces keeps buffers, so their number is what bounds memory.
static DISK_THREADS: Semaphore = Semaphore::const_new(16);

/// A background task that ends with its owner.
pub struct Task(AbortHandle);

impl Task {
    pub fn spawn(future: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(future).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Runs a short piece of disk work off the runtime's threads.
pub async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = DISK_THREADS.acquire().await;
    on_thread(move || (work(), permit).0).await
}

/// Runs long blocking work, whose amount the caller bounds.
pub async fn on_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}

pub fn now() -> Duration {
    Now::system().tick
}

/// Never ends if there is no deadline.
pub async fn sleep_until(tick: Option<Duration>) {
    match tick {
        Some(tick) => tokio::time::sleep_until(Now::instant(tick).into()).await,
        None => std::future::pending().await,
    }
}
