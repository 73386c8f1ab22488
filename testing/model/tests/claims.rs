//! Each search of the claims' model prints its size, and its trace if it has one.

use sealrun_model::claims::{Flaw, NEVER_WILL, NO_ORPHAN, ONE_WINS, STARTS_ONCE, Scenario};

const SAFETY: [&str; 3] = [STARTS_ONCE, NEVER_WILL, NO_ORPHAN];

fn race(stamps: [u8; 2]) -> Scenario {
    Scenario { stamps, impatience: true, ..Scenario::default() }
}

fn holds(promises: &[&'static str], scenario: Scenario) {
    let (states, violation) = scenario.check(promises);
    println!("{states} states");
    assert_eq!(violation, None);
}

fn only_the_flaws_break(promise: &'static str, flaws: &[Flaw], scenario: Scenario) {
    for &flaw in flaws {
        let (_, trace) = Scenario { flaw: Some(flaw), ..scenario }.check(&[promise]);
        println!("{flaw:?}: {:?}", trace.expect("the model should have found a violation"));
    }
    holds(&[&SAFETY[..], &[promise]].concat(), scenario);
}

#[test]
fn intents_leave_one_winner() {
    let scenario = Scenario { impatience: false, ..race([4, 4]) };
    only_the_flaws_break(ONE_WINS, &[Flaw::NoIntent], scenario);
}

#[test]
fn the_take_decides_whatever_becomes_of_intents() {
    only_the_flaws_break(STARTS_ONCE, &[Flaw::BlindTake], race([2, 2]));
}

#[test]
fn a_wiped_mirror_forgets_no_winner() {
    let scenario = Scenario { wipe: true, ..race([1, 1]) };
    only_the_flaws_break(STARTS_ONCE, &[Flaw::VoteAtOnce, Flaw::CountLostDisk], scenario);
}

#[test]
#[ignore = "takes 20 s"]
fn no_older_copy_frees_the_winners_claim() {
    let scenario = Scenario { clone: true, cancel: true, ..race([3, 1]) };
    only_the_flaws_break(STARTS_ONCE, &[Flaw::NoStamps, Flaw::FreeBeforeCommit], scenario);
}

#[test]
fn a_restart_frees_what_it_did_not_accept() {
    let scenario = Scenario { clone: true, ..race([2, 1]) };
    only_the_flaws_break(NO_ORPHAN, &[Flaw::NoClaimingRecord], scenario);
}

#[test]
#[ignore = "takes minutes"]
fn all_faults_together() {
    holds(&SAFETY, Scenario { wipe: true, clone: true, cancel: true, ..race([2, 1]) });
}
