//! A relay node. It routes sealed frames by address, and has no way to open one.
//!
//! [`handshake`] and [`router`] make every decision, with no I/O. [`node`] gives them sockets, a
//! folder and a mirror. [`run`] is the `sealrun relay` command.

mod admin;
mod args;
pub mod disks;
mod eject;
mod error;
pub mod handshake;
pub mod message;
pub mod names;
pub mod node;
pub mod policy;
pub mod quota;
pub mod reclaim;
pub mod router;
pub mod store;
pub mod vouch;

pub use args::{Args, run};
pub use error::Error;
