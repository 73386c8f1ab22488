//! A worker's log of sealed, chained entries, replicated to its mirrors.
//!
//! [`Journal`] is the state machine. It keeps the `log` on the worker's disk, holds an `election`
//! among the `mirrors` at every start, and then acts as their `leader`. `docs/spec/journal.md` has the
//! byte layout and the arguments for safety.

mod attachments;
mod clock;
mod currency;
mod election;
mod error;
mod finder;
mod journal;
mod leader;
mod log;
mod manifest;
mod mirrors;
mod pins;
mod status;

pub use attachments::{Attached, Attachments, Recipient};
pub use currency::Gap;
pub use error::{Error, Result};
pub use finder::Finder;
pub use journal::{Journal, Loss};
pub use log::release;
pub use status::{MirrorHealth, MirrorRole, MirrorStatus, Phase, Repair, Status};

use sealrun_protocol::{Address, standby::Foothold};
use sealrun_storage::Memo;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Mirrors that the lab runs itself, to use in place of the relay's.
    pub own_mirrors: Vec<Address>,
    /// The log may hold a later list, so members stay until [`Journal::confirm_own_mirrors`].
    pub own_may_be_old: bool,
    /// The worker is being rebuilt, so an empty disk must wait until its log is found.
    pub recovering: bool,
    /// Something outside the log shows that the worker has run, so an empty log has been lost.
    pub has_served: bool,
    /// Disk space set aside for the outcomes of jobs that are already accepted.
    pub reserve_bytes: u64,
    /// A segment file ends with the entry that takes it past this size.
    pub segment_bytes: usize,
    /// How often an idle worker checks that it still leads, and that its mirrors still have its log.
    pub heartbeat: Duration,
    /// Of the last commit on this machine, by which a start can show its disk to be current.
    pub memo: Memo,
    /// Set for each of several copies that take over from each other.
    pub foothold: Option<Foothold>,
    /// It only copies the log from the mirrors, and never bids for a term.
    pub follows: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            own_mirrors: Vec::new(),
            own_may_be_old: false,
            recovering: false,
            has_served: false,
            reserve_bytes: 1 << 20,
            segment_bytes: 8 << 20,
            heartbeat: Duration::from_secs(10),
            memo: Memo::default(),
            foothold: None,
            follows: false,
        }
    }
}
