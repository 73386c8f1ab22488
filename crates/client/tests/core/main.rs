//! The client's core against a scripted worker, in virtual time.

mod delivery;
mod intents;
mod pair;
mod statements;
