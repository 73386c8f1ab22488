//! Each search of the calls to a coordinator prints its size, or its trace.

use sealrun_model::fleet::{
    STARTS_ONCE,
    keys::{Flaw, Flaw::*, NO_ORPHAN, STAYS_OUT, Scenario},
};
use sealrun_model::search::{prove, violation};

fn only_the_flaws_break(promise: &'static str, flaws: &[Flaw], scenario: Scenario) {
    for &flaw in flaws {
        let steps = violation(Scenario { flaw: Some(flaw), ..scenario }, promise);
        println!("{flaw:?}: {:?}", steps.unwrap_or_else(|| panic!("{flaw:?} should fail")));
    }
    println!("{scenario:?}: {} states", prove(scenario));
}

#[test]
fn a_lying_relay_repeats_no_key() {
    let flaws =
        [AnswerBeforeCommit, FreeBeforeCommit, NoTurns, NoNumbers, ClaimsExpire, AutomaticFailover];
    only_the_flaws_break(STARTS_ONCE, &flaws, Scenario::default());
}

#[test]
fn no_older_copy_frees_a_spent_key() {
    let scenario = Scenario { copies_worker: true, ..Scenario::default() };
    only_the_flaws_break(STARTS_ONCE, &[TurnWithoutCommit], scenario);
}

#[test]
fn neither_a_restart_nor_a_replay_blocks_a_key() {
    let scenario = Scenario { copies_worker: true, ..Scenario::default() };
    only_the_flaws_break(NO_ORPHAN, &[HoldWithoutDoubt, NoTurns], scenario);
}

#[test]
fn freeing_a_held_key_is_safe() {
    let scenario = Scenario { frees: true, ..Scenario::default() };
    only_the_flaws_break(STARTS_ONCE, &[NoSpend, LookBeforeTheFree], scenario);
}

#[test]
fn a_worker_that_goes_back_with_its_mirrors_is_refused_its_own_key() {
    let scenario = Scenario { goes_back: true, ..Scenario::default() };
    only_the_flaws_break(STARTS_ONCE, &[HoldOwnSpentKey, ReleaseUndoesASpend], scenario);
}

#[test]
fn a_revocation_that_the_coordinator_has_stops_reagents() {
    let scenario = Scenario { revokes: true, copies_host: true, ..Scenario::default() };
    only_the_flaws_break(STAYS_OUT, &[NoNumbers, RepeatWithoutCommit], scenario);
}

#[test]
#[ignore = "is a long search"]
fn all_faults_together() {
    let (copies_worker, copies_host, frees, revokes) = (true, true, true, true);
    let scenario = Scenario { copies_worker, copies_host, frees, revokes, ..Scenario::default() };
    only_the_flaws_break(STARTS_ONCE, &[], Scenario { goes_back: true, ..scenario });
}
