//! Exhaustive models of one reagent's key in a fleet. They share no code with the product.
//!
//! [`keys`] has the calls between workers and one coordinator. [`offices`] takes those as given,
//! and has the ways in which a fleet changes its coordinator. In both, a journal is what the
//! journal's model shows it to be: a commit is one step, which only a worker's newest copy can take,
//! and which outlasts lying mirrors or any one disk that is lost, restored or cloned.

pub mod keys;
pub mod offices;

use stateright::{Checker, Expectation, HasDiscoveries, Model};
use std::hash::Hash;

pub const STARTS_ONCE: &str = "the key starts at most once in the fleet";

/// Steps that break this promise.
pub fn violation<M>(model: M, promise: &'static str) -> Option<Vec<M::Action>>
where
    M: Model<State: Hash + Send + Sync + Clone + PartialEq, Action: Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let until = HasDiscoveries::AnyOf([promise].into());
    Some(model.checker().finish_when(until).spawn_bfs().join().discovery(promise)?.into_actions())
}

/// Returns the number of states. Panics if a promise breaks, or if the search never meets a
/// situation that it is there for.
pub fn prove<M>(model: M) -> usize
where
    M: Model<State: Hash + Send + Sync + Clone + PartialEq>,
    M: Model<Action: Clone + PartialEq + std::fmt::Debug> + Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    for property in checker.model().properties() {
        let steps = checker.discovery(property.name).map(|path| path.into_actions());
        match property.expectation {
            Expectation::Sometimes => assert!(steps.is_some(), "never seen: {}", property.name),
            _ => assert_eq!(steps, None, "{}", property.name),
        }
    }
    checker.unique_state_count()
}

fn only_if(holds: bool) -> Option<()> {
    holds.then_some(())
}
