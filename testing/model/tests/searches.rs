//! Each search prints its size, and its trace if it has one. The large ones take minutes:
//!
//! ```sh
//! cargo test --release -p sealrun-model -- --nocapture --include-ignored --test-threads 1
//! ```

use sealrun_model::{
    ENDS_ONCE, Flaw, MIRRORS_AGREE, NO_STRAYS, REFUSAL_HOLDS, STARTS_ONCE, Scenario, Set, Verdict,
};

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
    passes(search(
        scenario,
        &[STARTS_ONCE, REFUSAL_HOLDS, ENDS_ONCE, MIRRORS_AGREE, NO_STRAYS],
        threads(),
    ));
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

fn passes(verdict: Verdict) {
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

mod supervisors {
    use super::*;

    fn supervised() -> Scenario {
        Scenario { supervisors: true, members: Set::of("A"), ..accepted() }
    }

    #[test]
    fn only_the_supervisor_that_a_start_names_hands_it_back() {
        let scenario = Scenario { last_term: 3, ..supervised() };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::AnyHandoverCounts, scenario);
    }

    #[test]
    fn a_handover_needs_the_seal() {
        only_the_flaw_breaks(STARTS_ONCE, Flaw::HandOverUnsealed, supervised());
    }

    #[test]
    fn a_claim_is_kept_until_the_commit() {
        let scenario = Scenario { outcomes: true, ..supervised() };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::AcknowledgeBeforeCommit, scenario);
    }

    #[test]
    #[ignore = "large"]
    fn a_task_that_a_clone_has_ended_is_killed() {
        let scenario = Scenario { outcomes: true, copy: true, last_term: 3, ..supervised() };
        only_the_flaw_breaks(NO_STRAYS, Flaw::SpareStrays, scenario);
    }

    #[test]
    #[ignore = "large"]
    fn three_mirrors_and_a_clone() {
        let members = Set::of("ABC");
        holds(Scenario { members, outcomes: true, copy: true, ..supervised() });
    }

    #[test]
    fn a_clone_with_the_handover() {
        holds(Scenario { outcomes: true, copy: true, ..supervised() });
    }

    #[test]
    fn a_lying_mirror() {
        holds(Scenario { lies: true, ..supervised() });
    }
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

/// A leader that knows a majority to be lost goes on without the rest.
mod rebuilt_relay {
    use super::*;

    #[test]
    fn two_come_back_empty_and_the_third_never() {
        holds(Scenario { wipes: 2, silent: Set::of("C"), ..moving("ABC", &["CDE"]) });
    }

    #[test]
    fn liars_only_say_that_they_are_lost() {
        holds(Scenario { lies: true, silent: Set::of("C"), ..moving("ABC", &["D"]) });
    }

    #[test]
    fn one_of_two_is_wiped() {
        holds(Scenario { wipes: 1, ..moving("AB", &["C"]) });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_come_back_empty_and_the_third_at_any_time() {
        holds_by(Scenario::check_frugally, Scenario { wipes: 2, ..moving("ABC", &["CDE"]) });
    }

    /// A copy retires members, which then look lost to the original.
    #[test]
    #[ignore = "takes minutes"]
    fn a_copy_retires_one_of_two() {
        let scenario = Scenario { copy: true, changes: 2, ..moving("AB", &["B", "C"]) };
        holds_by(Scenario::check_frugally, scenario);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn one_loss_of_three_is_not_enough() {
        let scenario =
            Scenario { copy: true, wipes: 1, silent: Set::of("C"), ..moving("ABC", &["D"]) };
        breaks(STARTS_ONCE, Scenario { flaw: Some(Flaw::GoOnAfterOneLoss), ..scenario });
    }

    /// Beyond the promises. The survivor has the copy's start, and the original does not wait for it.
    #[test]
    #[ignore = "takes minutes"]
    fn a_stale_clone_repeats_the_job_once_its_majority_is_lost() {
        breaks(STARTS_ONCE, Scenario { copy: true, wipes: 1, ..moving("AB", &["C"]) });
    }
}

/// The worker and one mirror are both restored, and the mirror can tell.
mod restored_mirror {
    use super::*;

    fn both_restored() -> Scenario {
        let mirror = Scenario { mirror_rollback: true, rollback_shows: true, ..accepted() };
        Scenario { copy: true, original_stops: true, ..mirror }
    }

    #[test]
    fn a_start_waits_for_every_member() {
        only_the_flaw_breaks(STARTS_ONCE, Flaw::TrustRestoredMirror, both_restored());
    }

    #[test]
    fn it_does_so_after_a_reboot_too() {
        let scenario = Scenario { reboot: true, ..both_restored() };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::TrustRestoredMirror, scenario);
    }

    /// Beyond the promises: a leader that never stopped counts a mirror that has only rebooted.
    #[test]
    #[ignore = "takes minutes"]
    fn a_clone_that_runs_on_can_still_repeat_the_job() {
        breaks(STARTS_ONCE, Scenario { original_stops: false, reboot: true, ..both_restored() });
    }

    #[test]
    fn it_says_so_until_it_is_level() {
        breaks(STARTS_ONCE, Scenario { flaw: Some(Flaw::LevelAtFirstAppend), ..both_restored() });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_leader_that_never_stopped_asks_every_member_too() {
        let scenario = Scenario { original_stops: false, ..both_restored() };
        only_the_flaw_breaks(STARTS_ONCE, Flaw::CountRestoredMirror, scenario);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_vote_may_be_forgotten_while_the_others_are_collected() {
        let flaw = Some(Flaw::NoRecount);
        breaks(STARTS_ONCE, Scenario { original_stops: false, flaw, ..both_restored() });
    }
}

mod outcomes_on_mirrors {
    use super::*;

    fn ending() -> Scenario {
        Scenario { outcomes: true, ..accepted() }
    }

    fn with_new_epoch() -> Scenario {
        Scenario { wipes: 2, founders: Some(Set::of("D")), ..ending() }
    }

    /// A alone has *succeeded* when a crash loses it, and B and C commit *interrupted*.
    #[test]
    fn served_as_soon_as_the_entry_is_there() {
        only_the_flaw_breaks(MIRRORS_AGREE, Flaw::ServeOnAppend, ending());
    }

    #[test]
    fn released_before_the_workers_own_sync() {
        only_the_flaw_breaks(ENDS_ONCE, Flaw::ReleaseBeforeOwnSync, with_new_epoch());
    }

    /// With the worker's disk and two mirrors lost, an outcome can be replaced. The mirror that is
    /// left still serves no other than the new epoch's, if it takes no release without the entry.
    #[test]
    fn released_to_a_mirror_that_lacks_the_entry() {
        let scenario = Scenario { copy: true, original_stops: true, ..with_new_epoch() };
        breaks(
            MIRRORS_AGREE,
            Scenario { flaw: Some(Flaw::ReleaseWithoutEntry), ..scenario.clone() },
        );
        breaks(ENDS_ONCE, scenario.clone());
        passes(scenario.check(&[MIRRORS_AGREE], threads()));
    }

    #[test]
    fn a_copy() {
        holds(Scenario { copy: true, ..ending() });
    }

    #[test]
    fn a_mirror_that_is_rolled_back() {
        holds(Scenario { mirror_rollback: true, ..ending() });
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
