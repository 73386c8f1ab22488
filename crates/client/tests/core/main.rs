//! The client's core against a scripted worker, in virtual time.

mod backlog;
mod clocks;
mod delivery;
mod intents;
mod keys;
mod pair;
mod questions;
mod statements;
mod uploads;
