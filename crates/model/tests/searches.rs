//! Each search prints its size, and its trace if it has one. The large ones take minutes:
//!
//! ```sh
//! cargo test --release -p sealrun-model -- --nocapture --include-ignored --test-threads 1
//! ```

use sealrun_model::{Flaw, REFUSAL_HOLDS, STARTS_ONCE, Scenario, Set, Verdict};

fn fresh() -> Scenario {
    Scenario::default()
}

fn accepted() -> Scenario {
    Scenario { accepted: true, ..fresh() }
}

/// The members may change once, to any of the targets.
fn moving(members: &str, targets: &[&str]) -> Scenario {
    let targets = targets.iter().map(|names| Set::of(names)).collect();
    Scenario { members: Set::of(members), changes: 1, targets, ..accepted() }
}

fn holds(scenario: Scenario) {
    holds_by(Scenario::check, scenario);
}

fn holds_by(search: fn(Scenario, &[&'static str], usize) -> Verdict, scenario: Scenario) {
    let threads = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let verdict = search(scenario, &[STARTS_ONCE, REFUSAL_HOLDS], threads);
    println!("{} states", verdict.states);
    assert_eq!((verdict.violation, verdict.never_seen), (None, Vec::new()));
}

fn breaks(promise: &'static str, scenario: Scenario) {
    let verdict = scenario.check(&[promise], 1);
    let trace = verdict.violation.expect("the model should have found a violation");
    println!("{} states, then: {trace:?}", verdict.states);
}

/// The real rules pass where the flaw fails, so it is the flaw that does the harm.
fn only_the_flaw_breaks(promise: &'static str, flaw: Flaw, scenario: Scenario) {
    breaks(promise, Scenario { flaw: Some(flaw), ..scenario.clone() });
    holds(scenario);
}

mod failed_rules {
    use super::*;

    #[test]
    fn no_mirrors() {
        only_the_flaw_breaks(STARTS_ONCE, Flaw::NoMirrors, Scenario { copy: true, ..accepted() });
    }

    #[test]
    fn no_term_record() {
        let scenario = Scenario { last_term: 4, ..fresh() };
        only_the_flaw_breaks(REFUSAL_HOLDS, Flaw::NoTermRecord, scenario);
    }

    #[test]
    fn term_not_on_disk() {
        let scenario = Scenario { members: Set::of("A"), lies: true, ..accepted() };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::TermNotOnDisk, scenario);
    }

    #[test]
    fn logs_compared_by_stored_length() {
        let scenario = Scenario { compactions: 1, ..accepted() };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::CompareStoredLength, scenario);
    }

    #[test]
    fn refill_without_a_change_of_members() {
        let scenario = Scenario { copy: true, wipes: 1, ..accepted() };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::RefillInPlace, scenario);
    }

    #[test]
    fn start_before_commit() {
        only_the_flaw_breaks(STARTS_ONCE, Flaw::StartBeforeCommit, accepted());
    }

    #[test]
    fn receipt_before_commit() {
        only_the_flaw_breaks(REFUSAL_HOLDS, Flaw::ReceiptBeforeCommit, fresh());
    }

    #[test]
    fn no_joint_entry() {
        let scenario = Scenario { copy: true, ..moving("A", &["B"]) };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::NoJointEntry, scenario);
    }
}

mod tolerated {
    use super::*;

    #[test]
    fn a_copy_that_accepts_or_refuses() {
        holds(Scenario { copy: true, ..fresh() });
    }

    #[test]
    fn three_liars() {
        holds(Scenario { lies: true, last_term: 3, ..fresh() });
    }

    #[test]
    fn a_liar_that_is_replaced_or_refilled() {
        holds(Scenario { lies: true, ..moving("A", &["A", "B"]) });
    }

    #[test]
    fn a_sole_mirror_that_is_wiped() {
        holds(Scenario { wipes: 1, last_term: 3, ..moving("A", &["B"]) });
    }

    #[test]
    fn a_mirror_that_is_rolled_back() {
        holds(Scenario { mirror_rollback: true, ..moving("ABC", &["ABC"]) });
    }
}

/// Two faults at once. These mark the edge of the promises.
mod not_tolerated {
    use super::*;

    #[test]
    fn a_copy_and_a_rolled_back_mirror() {
        breaks(STARTS_ONCE, Scenario { copy: true, mirror_rollback: true, ..accepted() });
    }

    #[test]
    fn a_copy_and_a_wiped_sole_mirror() {
        breaks(STARTS_ONCE, Scenario { copy: true, wipes: 1, ..moving("A", &["B"]) });
    }

    #[test]
    fn a_copy_and_a_liar() {
        let members = Set::of("A");
        breaks(STARTS_ONCE, Scenario { members, copy: true, lies: true, ..accepted() });
    }
}

mod large {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn a_retired_mirror_that_vouches_while_it_is_refilled() {
        let scenario = Scenario { copy: true, changes: 2, ..moving("A", &["A", "B"]) };
        only_the_flaw_breaks(REFUSAL_HOLDS, Flaw::VouchWhileRefilled, scenario);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_over_three_terms() {
        holds(Scenario { copy: true, last_term: 3, ..fresh() });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_and_a_compaction() {
        holds(Scenario { copy: true, compactions: 1, ..fresh() });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_while_a_sole_mirror_is_replaced() {
        holds(Scenario { copy: true, last_term: 3, ..moving("A", &["B"]) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_while_one_mirror_becomes_three() {
        holds(Scenario { copy: true, ..moving("A", &["ABC"]) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_while_a_sole_mirror_is_replaced_twice() {
        holds(Scenario { copy: true, changes: 2, ..moving("A", &["B", "C"]) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_while_one_of_three_is_replaced() {
        holds(Scenario { copy: true, ..moving("ABC", &["ABD"]) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_and_a_wipe_while_one_of_three_is_replaced() {
        let scenario = Scenario { copy: true, wipes: 1, ..moving("ABC", &["ABD"]) };
        holds_by(Scenario::check_frugally, scenario);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_wipes_of_three() {
        holds(Scenario { wipes: 2, accepted: false, ..moving("ABC", &["ABD"]) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn three_liars_over_four_terms() {
        holds(Scenario { lies: true, last_term: 4, ..fresh() });
    }
}
