//! Searches of any model.

use stateright::{Checker, Expectation, HasDiscoveries, Model};
use std::hash::Hash;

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

/// For use with `?`.
pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
