//! A connection to a relay that keeps itself up.
//!
//! [`Link`] is all that clients, workers and mirrors need. Under it, [`frame`] is the wire format,
//! [`line`] decides about one connection, [`redial`] about the next one and [`uplink`] between them,
//! all with no I/O, and [`dial`] and [`socket`] own the sockets. While the relay is cut in parts, a
//! link keeps a second one to the other side.

pub mod affinity;
mod alarm;
mod bridge;
mod config;
mod crossing;
pub mod dial;
mod driver;
pub mod frame;
pub mod line;
mod link;
#[cfg(target_os = "linux")]
pub mod local;
mod pace;
pub mod partner;
mod pipe;
pub mod redial;
mod search;
pub mod shortcut;
mod siding;
pub mod socket;
pub mod timing;
mod turn;
pub mod uplink;

pub use alarm::Alarm;
pub use config::{LinkConfig, MAX_TOKENS, RelayUrl, Reload, UrlError};
pub use link::{FarEnd, Link, LinkSender};
pub use sealrun_protocol::route::{Lane, LinkCommand, LinkEvent};
pub use siding::Siding;
pub use turn::Turn;
