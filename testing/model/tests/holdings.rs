//! Each search of what crosses a handover prints its size, or its trace.

use sealrun_model::Set;
use sealrun_model::handover::holdings::{
    CANCEL_HOLDS, DELETION_ERASES, Entry, Flaw, Flaw::*, LEFT_IS_FOUND, POLICY_HOLDS,
    RESULT_IS_KEPT, Scenario,
};
use sealrun_model::search::{prove, violation};

fn writing(entries: &'static [Entry]) -> Scenario {
    Scenario { entries, ..Scenario::default() }
}

fn fail(promise: &'static str, flaws: &[Flaw], target: &str, scenario: Scenario) {
    for &flaw in flaws {
        let steps =
            violation(Scenario { flaw: Some(flaw), target: Set::of(target), ..scenario }, promise);
        println!("{flaw:?}: {:?}", steps.unwrap_or_else(|| panic!("{flaw:?} should fail")));
    }
}

/// With none, one and two of the members replaced.
fn holds(scenario: Scenario) {
    let targets = ["ABC", "BCD", "CDE"].map(Set::of);
    println!("{:?} states", targets.map(|target| prove(Scenario { target, ..scenario })));
}

const SHORT_FILLS: [Flaw; 3] =
    [OnlyWhatTheBestLogHas, ListedBeforeTheSeal, LevelMemberTakesNothing];

#[test]
fn a_result_crosses_unless_it_is_deleted() {
    let scenario = writing(&[Entry::Result, Entry::Deletion]);
    fail(RESULT_IS_KEPT, &SHORT_FILLS, "BCD", scenario);
    fail(DELETION_ERASES, &[UnionBeatsDeletion], "BCD", scenario);
    holds(Scenario { loses_a_disk: true, ..scenario });
}

#[test]
fn a_left_request_is_found_and_a_left_cancel_is_obeyed() {
    let scenario = Scenario { leaves: true, ..writing(&[Entry::Start]) };
    for promise in [LEFT_IS_FOUND, CANCEL_HOLDS] {
        fail(promise, &SHORT_FILLS, "BCD", scenario);
        fail(promise, &[LeftWhileSealed, OneSuccessorKeeps, ReceiptsOfBothSets], "BCD", scenario);
    }
    holds(scenario);
}

#[test]
fn a_former_member_obeys_the_next_sets_revocations_and_deletions() {
    for entries in [&[Entry::Result, Entry::Revocation], &[Entry::Result, Entry::Deletion]] {
        let scenario = Scenario { reads: true, ..writing(entries) };
        fail(
            POLICY_HOLDS,
            &[SealedAnswersChecks, SealedCountsItself, OneSuccessorWillDo, ChecksNameNoSet],
            "CDE",
            scenario,
        );
        holds(scenario);
    }
}

mod large {
    use super::*;

    #[test]
    #[ignore = "large"]
    fn all_three_members_are_replaced() {
        let deleting = writing(&[Entry::Result, Entry::Deletion]);
        let scenarios = [
            Scenario { loses_a_disk: true, ..deleting },
            Scenario { leaves: true, ..writing(&[Entry::Start]) },
            Scenario { reads: true, ..writing(&[Entry::Result, Entry::Revocation]) },
            Scenario { reads: true, ..deleting },
        ];
        println!(
            "{:?} states",
            scenarios.map(|it| prove(Scenario { target: Set::of("DEF"), ..it }))
        );
    }
}
