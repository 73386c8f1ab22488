//! Exhaustive models of a handover, by which a journal moves from one set of mirrors to the next.
//! They check the rules in `journal/handovers.md`.
//!
//! [`ballots`] has the agreement on the next set, beside workers that bid and commit. [`holdings`]
//! takes that agreement as given, and has all else that members hold for a worker. [`roots`] has a
//! quorum that is lost in the middle of a handover.

pub mod ballots;
pub mod holdings;
pub mod roots;
