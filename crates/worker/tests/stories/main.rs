//! Each test tells one story in virtual time, and counts launches outside the worker.

mod admission;
mod adoption;
mod bench;
mod fleet;
mod grants;
mod history;
mod mailbox;
mod packing;
mod pauses;
mod recovery;
mod replacements;
mod replies;
mod retention;
mod rows;
mod scheduling;
mod sets;
mod settings;
mod sharing;
mod space;
mod starts;
mod suspension;
mod unknown;
