//! Each search of a handover's ballots prints its size, or its trace.

use sealrun_model::Set;
use sealrun_model::handover::ballots::{
    CAN_GO_ON, Flaw, Flaw::*, ONE_HISTORY, ONE_SUCCESSOR, Proposers, Scenario,
};
use sealrun_model::search::{prove, violation};

fn sets(names: &[&str]) -> Vec<Set> {
    names.iter().map(|names| Set::of(names)).collect()
}

/// A leader, one more start, and one handover.
fn moving(target: &str) -> Scenario {
    let targets = sets(&[target]);
    Scenario { starts: 2, has_leader: true, ballots: 1, targets, ..Scenario::default() }
}

/// Two proposers, while the worker is off.
fn rivals() -> Scenario {
    Scenario { ballots: 2, targets: sets(&["ABC", "BCD"]), ..Scenario::default() }
}

fn with_faults(faults: u8, lost: &str, restored: &str, scenario: Scenario) -> Scenario {
    Scenario { faults, may_be_lost: Set::of(lost), may_be_restored: Set::of(restored), ..scenario }
}

/// A worker that is never cloned, and counts members that have rebooted while it runs.
fn with_one_copy(proposers: Proposers, scenario: Scenario) -> Scenario {
    Scenario { one_copy_at_a_time: true, counts_rebooted: true, proposers, ..scenario }
}

fn fail(promise: &'static str, flaws: &[Flaw], scenario: &Scenario) {
    for &flaw in flaws {
        let steps = violation(Scenario { flaw: Some(flaw), ..scenario.clone() }, promise);
        println!("{flaw:?}: {:?}", steps.unwrap_or_else(|| panic!("{flaw:?} should fail")));
    }
}

fn holds(scenario: Scenario) {
    println!("{} states", prove(scenario));
}

fn only_the_flaws_fail(promise: &'static str, flaws: &[Flaw], scenario: Scenario) {
    fail(promise, flaws, &scenario);
    holds(scenario);
}

#[test]
fn a_clone_misses_no_commit_while_one_member_is_replaced() {
    let flaws =
        [RepliesNameNoSet, SealedMemberCounts, SealNotSynced, FirstLogIsCopied, ReceiptBeforeCopy];
    fail(ONE_HISTORY, &flaws, &moving("BCD"));
    holds(Scenario { leaves_one_unfilled: true, ..moving("BCD") });
}

#[test]
fn newcomers_keep_their_copies_until_the_handover_is_decided() {
    only_the_flaws_fail(ONE_HISTORY, &[UnusedCopyExpires], moving("CDE"));
}

#[test]
fn a_replayed_fill_undoes_no_commit() {
    only_the_flaws_fail(
        ONE_HISTORY,
        &[LateFillIsTaken],
        Scenario { has_leader: false, ..moving("BCD") },
    );
}

#[test]
fn rivals_agree_on_the_next_set() {
    only_the_flaws_fail(ONE_SUCCESSOR, &[NoAdoption, BrokenPromise, OneSignatureOpens], rivals());
}

#[test]
fn rivals_agree_and_can_finish_after_two_faults_in_turn() {
    let scenario = with_faults(2, "ABCD", "AB", rivals());
    fail(CAN_GO_ON, &[SignOnce, DiskGoesWhileSealed, PoolShrinks], &scenario);
    only_the_flaws_fail(ONE_SUCCESSOR, &[AnyBootCounts, LossCountsMidRound], scenario);
}

#[test]
fn a_handover_to_the_same_set_ends_the_doubt_of_a_power_cut() {
    let scenario = Scenario { may_reboot: sets(&["ABC"]), ..moving("ABC") };
    only_the_flaws_fail(ONE_HISTORY, &[RebootVoidsReceipt], scenario);
}

#[test]
fn a_slow_worker_counts_no_append_from_a_later_boot() {
    let scenario = with_one_copy(Proposers::Mirrors, with_faults(2, "A", "B", moving("BCD")));
    only_the_flaws_fail(ONE_HISTORY, &[AnyBootCounts], scenario);
}

#[test]
fn a_member_that_reclaims_the_log_is_lost_until_it_is_filled_again() {
    let scenario = Scenario { faults: 2, may_reclaim: Set::of("BD"), ..moving("BCD") };
    only_the_flaws_fail(ONE_HISTORY, &[ReclaimedStillServes], scenario);
    holds(Scenario { faults: 2, may_reclaim: Set::of("ABCD"), ..rivals() });
}

#[test]
fn a_fill_that_stops_halfway_undoes_no_commit() {
    only_the_flaws_fail(
        CAN_GO_ON,
        &[FillClearsFirst],
        Scenario { fills_in_parts: true, ..with_faults(1, "A", "", moving("BCD")) },
    );
}

/// So it can replace a silent member while another has rebooted.
fn trusting(ballots: usize, scenario: Scenario) -> Scenario {
    let scenario = Scenario { trusting_ballots: ballots, has_leader: true, ..scenario };
    with_one_copy(Proposers::MirrorsOrWorker, with_faults(1, "", "B", scenario))
}

#[test]
fn a_leader_may_count_a_member_that_doubts_if_it_offers_its_own_log() {
    only_the_flaws_fail(ONE_HISTORY, &[LeaderOffersNoLog], trusting(1, moving("ABD")));
}

mod large {
    use super::*;

    #[test]
    #[ignore = "large"]
    fn sealed_and_former_members_and_newcomers_may_take_votes_and_entries() {
        for scenario in [
            Scenario { leaves_one_unfilled: true, ..moving("BCD") },
            Scenario { has_leader: false, ..moving("BCD") },
            moving("CDE"),
            Scenario { may_reboot: sets(&["ABC"]), ..moving("ABC") },
            with_one_copy(Proposers::Mirrors, with_faults(2, "A", "B", moving("BCD"))),
            Scenario { faults: 2, may_reclaim: Set::of("BD"), ..moving("BCD") },
            Scenario { fills_in_parts: true, ..with_faults(1, "A", "", moving("BCD")) },
            trusting(1, moving("ABD")),
        ] {
            holds(Scenario { stray_calls: true, ..scenario });
        }
    }

    #[test]
    #[ignore = "large"]
    fn mirrors_race_a_leader_that_counts_a_member_that_doubts() {
        holds(trusting(1, Scenario { starts: 1, ..rivals() }));
    }

    #[test]
    #[ignore = "large"]
    fn rivals_and_a_clone() {
        holds(Scenario { starts: 2, has_leader: true, ..rivals() });
    }

    #[test]
    #[ignore = "large"]
    fn rivals_a_leader_and_any_fault() {
        holds(with_faults(1, "ABCD", "AB", Scenario { starts: 1, ..rivals() }));
    }

    #[test]
    #[ignore = "large"]
    fn three_rivals() {
        holds(Scenario { ballots: 3, ..rivals() });
    }

    #[test]
    #[ignore = "large"]
    fn a_clone_and_a_restore_to_any_earlier_state() {
        holds(Scenario { snapshots: true, ..with_faults(1, "", "B", moving("BCD")) });
    }

    #[test]
    #[ignore = "large"]
    fn mirrors_need_every_member_since_the_worker_may_be_running() {
        let scenario =
            with_one_copy(Proposers::MirrorsOrWorker, with_faults(1, "", "AB", moving("BCD")));
        only_the_flaws_fail(
            ONE_HISTORY,
            &[MajorityActsAlone],
            Scenario { leaves_one_unfilled: true, ..scenario },
        );
    }

    #[test]
    #[ignore = "large"]
    fn a_set_that_was_left_never_commits_again() {
        let scenario =
            Scenario { one_copy_at_a_time: true, ..with_faults(3, "AB", "C", moving("DEF")) };
        only_the_flaws_fail(ONE_HISTORY, &[MinorityOfSurvivors, FormerMemberUnaware], scenario);
    }

    #[test]
    #[ignore = "large"]
    fn a_restored_member_doubts_in_every_set() {
        let scenario = with_faults(1, "", "A", Scenario { has_leader: false, ..moving("ABC") });
        only_the_flaws_fail(ONE_HISTORY, &[NoDoubt, DoubtClearedForGood], scenario);
    }

    #[test]
    #[ignore = "large"]
    fn no_term_is_won_in_two_sets() {
        let scenario = Scenario { starts: 3, first_sends_nothing: true, ..moving("CDE") };
        only_the_flaws_fail(ONE_HISTORY, &[TermNotCopied], scenario);
    }

    /// The restored member may be the only one that both ballots have heard.
    #[test]
    #[ignore = "large"]
    fn a_leader_that_does_so_twice_must_outbid_itself() {
        let scenario = Scenario {
            starts: 1,
            first_sends_nothing: true,
            ballots: 3,
            first_set_only: true,
            ..rivals()
        };
        only_the_flaws_fail(ONE_SUCCESSOR, &[LeaderForgetsBallot], trusting(2, scenario));
    }

    #[test]
    #[ignore = "large"]
    fn newcomers_that_reclaim_their_copies_open_no_set() {
        let scenario =
            Scenario { faults: 2, at_once: true, may_reclaim: Set::of("DE"), ..moving("CDE") };
        only_the_flaws_fail(ONE_HISTORY, &[ReclaimKeepsReceipt], scenario);
    }

    #[test]
    #[ignore = "large"]
    fn rivals_agree_though_a_member_is_restored() {
        only_the_flaws_fail(
            ONE_SUCCESSOR,
            &[DoubterSigns, FalseLoss],
            with_faults(1, "", "AB", rivals()),
        );
    }

    #[test]
    #[ignore = "large"]
    fn two_restores_at_once_hide_no_commit_that_a_member_has_kept() {
        let scenario = with_one_copy(Proposers::Mirrors, with_faults(2, "", "AB", moving("ABC")));
        holds(Scenario { at_once: true, ..scenario });
    }
}
