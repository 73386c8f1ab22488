//! Inputs and large results: how they are packed, sealed, stored and moved.
#![allow(dead_code)] // Until the transfers land.

pub mod archive;
mod blob;
mod direct;
mod error;
mod pack;
mod slots;

pub use error::Error;
pub use pack::{Inputs, pack_inputs};
