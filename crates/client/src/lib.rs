//! Submits sealed jobs to workers, keeps them in a durable outbox, and verifies what comes back.
//!
//! ```no_run
//! use sealrun_client::{Client, Home, JobState, Spec};
//!
//! # async fn example() -> sealrun_client::Result<()> {
//! let client = Client::open(&Home::default_dir()?).await?;
//! let id = client.submit(Spec::new("lab", "sequence").param("cycles", 150).key("FC8812")).await?;
//! if client.wait(id).await?.state == JobState::Succeeded {
//!     client.fetch(id, "results".as_ref(), |_| {}).await?;
//! }
//! client.close().await
//! # }
//! ```
//!
//! [`Client`] is a thin shell around [`core`], which decides and does no I/O, and the outbox, a log
//! of its records that several processes can share. Every method may be dropped at any point, so
//! bound a wait with a timeout of your own: the job is left alone.

mod client;
pub mod core;
mod error;
mod event_log;
mod fleet;
mod folders;
mod home;
mod job;
mod last_lines;
mod listing;
mod outbox;
mod proof;
mod setup;
pub mod transfers;

pub use self::core::{Given, Observed, Observer, PlanError};
pub use client::{
    Client, Events, FileUrl, HeadStart, NoKeys, Options, PastRow, Refill, Rehearsal, Replace, Spec,
    Updates, Work, Worker, seal_recovery, store, unseal_recovery,
};
pub use error::{Error, Result, io_code};
pub use event_log::Cursor;
pub use fleet::{Fleet, FleetError, use_ticket};
pub use home::Home;
pub use job::{Input, Job, JobState, Renamed, Time, Upload};
pub use proof::Proof;
pub use sealrun_archive::{Glob, Saved};
pub use sealrun_link::LinkConfig;
pub use sealrun_protocol::pool::SetAside;
pub use sealrun_protocol::{
    Amount, Reader, cancel_set::Reach, history::Filter, job::Priority, message::Load,
};
pub use setup::{init, join, repair, rotate, working_token};
pub use transfers::Progress;
