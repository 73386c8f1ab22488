//! Exhaustive models of one reagent's key in a fleet. They share no code with the product.
//!
//! [`keys`] has the calls between workers and one coordinator. [`offices`] takes those as given,
//! and has the ways in which a fleet changes its coordinator. [`edits`] has the log that
//! says who is in the fleet, and how it forks. [`twins`] has a key's bare form. In each, a journal is what the
//! journal's model shows it to be: a commit is one step, which only a worker's newest copy can take,
//! and which outlasts lying mirrors or any one disk that is lost, restored or cloned. [`standbys`]
//! shows that of a journal whose copies take over by themselves.

pub mod edits;
pub mod keys;
pub mod offices;
pub mod standbys;
pub mod twins;

pub const STARTS_ONCE: &str = "the key starts at most once in the fleet";

fn only_if(holds: bool) -> Option<()> {
    holds.then_some(())
}
