//! Each search of three coordinators prints its size, or its trace.

use sealrun_model::fleet::{
    STARTS_ONCE,
    standbys::{Flaw, Flaw::*, Harm, Scenario},
};
use sealrun_model::search::{prove, violation};

fn harmed(harm: Harm) -> Scenario {
    Scenario { takeovers: 1, entries: 5, harm: Some(harm), ..Scenario::default() }
}

fn search(scenario: Scenario, flaws: &[Flaw]) {
    for flaw in flaws.iter().copied().map(Some) {
        let trace = violation(Scenario { flaw, ..scenario }, STARTS_ONCE);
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
}
