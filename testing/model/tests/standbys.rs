//! Each search of three coordinators prints its size, or its trace.

use sealrun_model::fleet::{
    STARTS_ONCE,
    standbys::{Cancel, Flaw, Flaw::*, Harm, OBEYS_CANCELS, Scenario},
};
use sealrun_model::search::{prove, violation};

fn harmed(harm: Harm) -> Scenario {
    Scenario { takeovers: 1, entries: 5, harm: Some(harm), ..Scenario::default() }
}

fn cancelled(cancel: Cancel, harm: Harm) -> Scenario {
    Scenario { cancel: Some(cancel), entries: 4, ..harmed(harm) }
}

fn search(scenario: Scenario, flaws: &[Flaw]) {
    let promise = if scenario.cancel.is_some() { OBEYS_CANCELS } else { STARTS_ONCE };
    for flaw in flaws.iter().copied().map(Some) {
        let trace = violation(Scenario { flaw, ..scenario }, promise);
        assert!(trace.is_some(), "{flaw:?} should fail");
        println!("{flaw:?}: {trace:?}");
    }
    println!("{} states in {scenario:?}", prove(scenario));
}

#[test]
fn a_restore_that_passes_for_a_reboot_repeats_no_key() {
    search(harmed(Harm::Restore), &[RebootsAreIgnored, VotesIgnorePins, CommitsIgnorePins]);
}

#[test]
fn a_machine_and_its_clone_never_both_count() {
    search(harmed(Harm::Clone), &[HearsAllOnce, PinsInOneStep, PinsBeforeTheCommit]);
}

#[test]
fn a_lying_relay_cannot_take_back_a_journal_that_has_left_it() {
    let sizes = Scenario { takeovers: 2, reboots: 1, entries: 5, ..Scenario::default() };
    search(Scenario { leaves_a_lying_relay: true, ..sizes }, &[NoFloor, KeyBeforeTheCommit]);
}

#[test]
fn a_copy_whose_own_disk_went_back_needs_only_two_pinned_mirrors() {
    search(harmed(Harm::RestoreWithItsCopy), &[VotesIgnorePins]);
}

#[test]
fn a_restore_that_passes_for_a_reboot_hides_no_left_cancel() {
    let scenario = cancelled(Cancel::AfterTheSnapshot, Harm::Restore);
    search(scenario, &[ReadsIgnorePins, PinsBeforeTheRead]);
}

/// docs/known-issues.md states both.
#[test]
fn pins_see_neither_restored_memory_nor_a_cancel_that_is_left_beside_a_clone() {
    assert!(violation(harmed(Harm::RestoreWithMemory), STARTS_ONCE).is_some());
    let scenario = Scenario { takeovers: 0, ..cancelled(Cancel::AfterTheHarm, Harm::Clone) };
    assert!(violation(scenario, OBEYS_CANCELS).is_some());
}

mod large {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn a_second_takeover_or_a_further_reboot() {
        for harm in [Harm::Restore, Harm::Clone] {
            search(Scenario { takeovers: 2, ..harmed(harm) }, &[]);
        }
        search(Scenario { reboots: 1, ..harmed(Harm::Restore) }, &[]);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_left_cancel_outlasts_a_takeover_after_the_new_pin() {
        search(Scenario { entries: 5, ..cancelled(Cancel::AfterTheSnapshot, Harm::Restore) }, &[]);
    }
}
