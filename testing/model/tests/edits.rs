//! Each search of the roster's log prints its size, or its trace.

use sealrun_model::fleet::{
    STARTS_ONCE,
    edits::{ADMITS_ONCE, BINDS, Flaw, Flaw::*, Scenario, Subject},
};
use sealrun_model::search::{prove, violation};

fn only_the_flaws_fail(subject: Subject, flaws: &[(Flaw, &'static str)]) {
    let scenario = Scenario { appointments: 2, subject, flaw: None };
    for &(flaw, promise) in flaws {
        let steps = violation(Scenario { flaw: Some(flaw), ..scenario }, promise);
        println!("{flaw:?}: {:?}", steps.unwrap_or_else(|| panic!("{flaw:?} should fail")));
    }
    println!("{subject:?}: {} states", prove(scenario));
}

#[test]
fn no_fork_lets_a_second_holder_in_or_repeats_a_key() {
    let flaws = [
        (NoAdminIsAwaited, STARTS_ONCE),
        (NoTicketIsAwaited, STARTS_ONCE),
        (NoTicketIsBarred, ADMITS_ONCE),
        (NoTicketIsBarred, STARTS_ONCE),
        (OrphanedTicketIsNew, STARTS_ONCE),
        (OrphanedMoveBarsNothing, ADMITS_ONCE),
        (AnswerBeforeOrphans, STARTS_ONCE),
        (AuthorIsNeverAwaited, STARTS_ONCE),
    ];
    only_the_flaws_fail(Subject::Ticket, &flaws);
}

#[test]
fn no_fork_outlasts_a_revocation_whose_time_was_promised() {
    let flaws = [
        AnswerBeforeOrphans,
        AuthorIsNeverAwaited,
        ConfirmInACensus,
        PromiseInACensus,
        PromiseForAnOldIdentity,
        MoveLeavesUncommitted,
    ];
    only_the_flaws_fail(Subject::Person, &flaws.map(|flaw| (flaw, BINDS)));
}
