//! A journal entry with the small results that it names, as a worker and its mirrors both keep it.
//!
//! The results follow their entry in its datagram ([`Parcel`]) and in its append ([`Cells`]), so
//! whoever holds an entry holds its results. The entry has only their digests. So a later entry can
//! name a result again while the bytes stay where they are, and an [`Eraser`] can free them.

mod cells;
mod holes;
mod shrinking;
mod wire;

pub use cells::{Cells, Extent, Row, Wanted};
pub use holes::{Eraser, gaps};
pub use shrinking::Shrinking;
pub use wire::{Parcel, Part};
