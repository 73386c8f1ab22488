//! A root that races a handover. Each search prints its size, or its trace.

use sealrun_model::Set;
use sealrun_model::handover::roots::{Flaw, KEEPS_COMMITS, Scenario, SecondStart};
use sealrun_model::search::{prove, violation};

fn race(target: &str, founders: &str, second_start: SecondStart) -> Scenario {
    Scenario { target: Set::of(target), founders: Set::of(founders), second_start, flaw: None }
}

#[test]
fn a_worker_with_its_own_disk_loses_no_commit() {
    println!("{} states", prove(race("ADE", "C", SecondStart::OwnDisk)));
}

#[test]
fn a_root_must_follow_a_search_and_outrank_the_handover() {
    for flaw in [Flaw::AsksOnlySurvivors, Flaw::HandoverOverridesRoot] {
        let scenario = race("ADE", "C", SecondStart::HearsEveryMirror);
        let steps = violation(Scenario { flaw: Some(flaw), ..scenario }, KEEPS_COMMITS);
        println!("{flaw:?}: {:?}", steps.unwrap_or_else(|| panic!("{flaw:?} should fail")));
    }
}

#[test]
fn an_old_disk_cannot_go_on_in_a_set_that_was_decided_before_the_root() {
    let scenario = race("ADE", "C", SecondStart::AnyDisk);
    println!("{} states", prove(scenario));
    let steps =
        violation(Scenario { flaw: Some(Flaw::TellsOnlyFounders), ..scenario }, KEEPS_COMMITS);
    println!("{:?}", steps.expect("the newcomers have not heard of the root"));
}

mod large {
    use super::*;

    #[test]
    #[ignore = "large"]
    fn a_root_and_a_handover_lose_no_commit_that_outlived_the_two_members() {
        for target in ["ABC", "BCD", "ADE", "CDE"] {
            for founders in ["CDE", "C", "E"] {
                for second_start in
                    [SecondStart::OwnDisk, SecondStart::HearsEveryMirror, SecondStart::AnyDisk]
                {
                    println!("{} states", prove(race(target, founders, second_start)));
                }
            }
        }
    }
}
