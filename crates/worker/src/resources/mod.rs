//! Cores, memory and GPUs: who has them, and which waiting job gets them next.
//!
//! A worker keeps a [`Ledger`] of its own machine, inside its [`Stock`], and a pool keeps one of each
//! member. Both choose with [`first_to_fit`]. See `journal/packing-needs.md`.

mod backfill;
mod ledger;
mod stock;
#[cfg(test)]
mod tests;

pub use backfill::{Host, Waiter, first_to_fit};
pub use ledger::Ledger;
pub use stock::{Share, Stock};
