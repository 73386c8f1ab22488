//! Sealing, storing and moving the pieces of a blob.
//!
//! An archive that is too large to travel inline becomes a *blob*: pieces that are sealed one by
//! one, in chunks whose hashes are signed.
//!
//! ```text
//!  client  <-- pulls results --  mirror  <-- writes, fanned out --  worker
//!      \                                 -- pulled for repair -->    /
//!       `------- inputs are offered, and the worker pulls them -----'
//! ```
//! [`download`] and [`answer`] are the two ends of a pull, with no I/O. `fetch` and [`server`] run
//! them, and an [`exchange`] lets any number share a link. All that takes a blob's key is behind
//! the feature `keys`, which a mirror does without.

pub mod answer;
pub mod download;
pub mod exchange;
#[cfg(feature = "keys")]
pub mod fetch;
#[cfg(feature = "keys")]
mod hashing;
pub mod inbox;
pub mod memory;
#[cfg(feature = "keys")]
pub mod pack;
pub mod piece_file;
pub mod pieces;
pub mod puller;
#[cfg(feature = "keys")]
pub mod reading;
pub mod replicator;
pub mod scrub;
#[cfg(feature = "keys")]
pub mod seal;
#[cfg(feature = "keys")]
pub mod segment;
pub mod sequence;
pub mod server;
mod side_links;
pub mod stored;
pub mod voucher;
pub mod window;
pub mod wire;

use sealrun_protocol::Now;
use std::time::Duration;
use tokio::task::AbortHandle;

/// A background task that ends with its owner.
pub struct Task(AbortHandle);

impl Task {
    pub fn spawn(future: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(future).abort_handle())
    }

    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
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
