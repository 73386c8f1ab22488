//! The two machines that decide which set of mirrors follows another.
//!
//! A mirror keeps an [`Acceptor`] for each log. A [`Round`] runs in a member or in the worker.
//! Neither has a clock, a disk or a network. Their messages are in [`sealrun_protocol::handover`],
//! and `docs/spec/journal.md` has the rules.

mod acceptor;
mod round;

pub use acceptor::{Acceptor, Asked};
pub use round::{Plan, Progress, Round};
