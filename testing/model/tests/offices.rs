//! Each search of the changes of coordinator prints its size, or its trace.

use sealrun_model::fleet::{
    STARTS_ONCE,
    offices::{Flaw, Flaw::*, Scenario},
};
use sealrun_model::search::{prove, violation};

fn lying(appointments: usize) -> Scenario {
    Scenario { appointments, lies: true, ..Scenario::default() }
}

fn losing(appointments: usize) -> Scenario {
    Scenario { appointments, loses_a_machine: true, ..Scenario::default() }
}

fn only_the_flaws_fail(flaws: &[Flaw], scenario: Scenario) {
    for &flaw in flaws {
        let steps = violation(Scenario { flaw: Some(flaw), ..scenario }, STARTS_ONCE);
        println!("{flaw:?}: {:?}", steps.unwrap_or_else(|| panic!("{flaw:?} should fail")));
    }
    println!("{scenario:?}: {} states", prove(scenario));
}

#[test]
fn a_move_or_a_recovery_keeps_every_key() {
    only_the_flaws_fail(&[OpenAtOnce, SecondFirst, UploadOnlyStarted, MoveWithoutSeal], lying(1));
}

#[test]
fn appointments_that_fork_repeat_no_key() {
    let flaws = [RosterGoesBack, SealNamesNobody, MovesRankAsCensuses, MoveEndsTheCensus];
    only_the_flaws_fail(&flaws, lying(2));
}

#[test]
fn a_recovery_learns_of_a_worker_that_the_relay_hides() {
    only_the_flaws_fail(&[UploadListsNoWorkers], Scenario { enrols: true, ..lying(1) });
}

#[test]
fn an_upgrade_needs_no_claim_from_the_relay() {
    only_the_flaws_fail(&[OpenAtOnce, SkipUnusedTickets], Scenario { upgrades: true, ..lying(2) });
}

#[test]
fn an_upgrade_keeps_the_keys_of_a_worker_that_stays_off() {
    only_the_flaws_fail(&[NoImport], Scenario { upgrades: true, enrols: true, ..losing(2) });
}

/// A limit: before the upgrade, only the relay and its administrator need know of a worker.
#[test]
fn an_upgrade_misses_a_worker_that_the_relay_has_hidden_from_everybody() {
    let scenario = Scenario { upgrades: true, enrols: true, ..lying(1) };
    println!("{:?}", violation(scenario, STARTS_ONCE).expect("no rule can find that worker"));
}

#[test]
fn a_host_that_notices_a_gap_asks_every_worker() {
    only_the_flaws_fail(&[GapWithoutCensus], Scenario { has_gap: true, ..lying(1) });
}

#[test]
fn a_census_that_moves_still_awaits_a_hidden_worker() {
    only_the_flaws_fail(
        &[MoveListsNoWorkers],
        Scenario { enrols: true, has_gap: true, ..lying(1) },
    );
}

#[test]
fn a_fleet_outlasts_any_one_machine() {
    only_the_flaws_fail(&[OpenAtOnce], Scenario { enrols: true, ..losing(2) });
}

mod large {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn forks_with_a_gap_and_a_hidden_worker() {
        only_the_flaws_fail(&[], Scenario { enrols: true, has_gap: true, ..lying(2) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn three_appointments_that_fork() {
        only_the_flaws_fail(&[], lying(3));
    }
}
