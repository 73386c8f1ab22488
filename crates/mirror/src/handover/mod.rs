//! Hands the log of an absent worker to new mirrors, or to the same ones after a reboot.
//!
//! The [`Steward`] decides when each log gets an attempt, which asks the members how things stand,
//! has the bulk copied, and runs a round. [`Fills`] are the other side: they copy a log to this
//! mirror. Both put their questions to this mirror as to any other, over its link.

mod attempt;
mod choice;
mod fill;
mod message;
mod pool;
mod steward;

pub use choice::Case;
pub use fill::{Fills, Goal, Progress, Shelves};
pub use message::{Ask, Body, Extent, Load, Message, Preparation, Status, Tell, Terms, Topic};
pub use pool::{Pool, Whereabouts};
pub use steward::Steward;

use std::time::Duration;

/// A worker that has called none of its mirrors for this long has missed a heartbeat.
pub const ABSENT_AFTER: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(700);
/// A mirror that leaves this many questions in a row unanswered is given up for now.
const TRIES: u32 = 6;
