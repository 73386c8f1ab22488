//! A fleet: workers that take their grants from one signed [`Roster`].
//!
//! An administrator changes it with an [`Edit`], and leaves it sealed on the relay's mirrors. Everybody
//! in it keeps a [`Replica`], which reads it from there. A [`Ticket`] lets one new person or worker in.

mod appointment;
mod edit;
mod registers;
mod replica;
mod roster;
mod sealed;
mod ticket;
mod unknown;

pub use appointment::{Appointment, Origin};
pub use edit::{Edit, EditError, Terms};
pub use registers::{
    Cursor, Exchange, MAX_COPIES, MAX_ROSTER_BYTES, MAX_SUCCESSIONS, Put, Query, Registers,
    Succession, Value,
};
pub use replica::Replica;
pub use roster::{Action, Fact, FactId, Grant, GrantTag, Kind, Mark, Order, Party, Roster};
pub use sealed::{Admin, SealedRoster};
pub use ticket::{Membership, Ticket};

use minicbor::{Decode, Encode};

/// A worker's answer to [`ClientMessage::Fleet`](crate::message::ClientMessage::Fleet).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Report {
    /// Whether it has committed every fact that it was asked about.
    #[n(0)]
    pub confirmed: bool,
    /// Its status as JSON, for an administrator only.
    #[n(1)]
    pub status: Option<String>,
}
