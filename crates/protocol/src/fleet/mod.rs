//! A fleet: workers that take their grants from one [`Roster`].
//!
//! The roster is what a log of signed [entries](Entry) adds up to. An administrator signs an [`Edit`], and
//! the fleet's coordinator gives it its place. Every party keeps a [`Replica`] of the log. A [`Ticket`]
//! lets one new person or worker in, and a [`Bulletin`] on the mirrors serves while the coordinator is off.

mod access;
mod admin;
mod appointment;
mod board;
mod bulletin;
mod edit;
mod entry;
mod history;
mod hosts;
mod log;
mod peer;
mod pool;
mod registers;
mod replica;
mod resumption;
mod roster;
mod state;
mod ticket;
mod unknown;
mod upgrade;
mod urgent;

pub use access::{Access, GrantTag};
pub use admin::Admin;
pub use appointment::{Appointment, Loss, Origin};
pub use bulletin::{Aliases, Bulletin};
pub use edit::{Edit, EditError, Terms};
pub use entry::{Change, Entry, Head};
pub use history::{Mark, Saved};
pub use hosts::Hosts;
pub use peer::{Offer, Page};
pub use pool::Pool;
pub use registers::{
    Cursor, Exchange, MAX_BULLETIN_BYTES, MAX_COPIES, MAX_SUCCESSIONS, Put, Query, Registers,
    Succession, Value,
};
pub use replica::{Outcome, Replica};
pub use resumption::Resumption;
pub use roster::{Action, Fact, FactId, Grant, Kind, Order, Party, Roster, pause_id};
pub use state::Refusal;
pub use ticket::{Membership, Ticket};

use minicbor::{Decode, Encode};

/// A worker's answer to [`ClientMessage::Fleet`](crate::message::ClientMessage::Fleet).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Report {
    /// Whether it has committed all that it was asked about.
    #[n(0)]
    pub confirmed: bool,
    /// Its status as JSON, for an administrator only.
    #[n(1)]
    pub status: Option<String>,
}
