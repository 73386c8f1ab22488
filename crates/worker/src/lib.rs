//! The worker: one process, one journal, and the only authority on its own jobs.
//!
//! [`machine`] decides, `state` is what its journal adds up to, and `shell` connects it to the
//! relay, the disk, the task runner and the administrator's socket.

pub mod blobs;
mod claimant;
mod config;
mod coordinator;
mod fleet;
pub mod kept;
mod links;
pub mod machine;
mod outflow;
mod pool;
mod resources;
mod setup;
mod shell;
pub mod standby;
mod state;

pub use config::{Applied, Config, ConfigError};
pub use links::{Failover, Shares};
pub use machine::Command;
pub use sealrun_client::unseal_recovery;
pub use sealrun_runner::machine_size;
pub use setup::{InitOptions, address, check, identity, init, lock, release};
pub use shell::{
    Launcher, OnFinished, OnSynced, Restart, RunningTasks, admin, recover, retire, run, serve,
    serve_metrics, stop,
};
