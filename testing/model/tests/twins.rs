//! The search of a padded key's claims prints its size, and each flaw's trace.

use sealrun_model::fleet::{
    STARTS_ONCE,
    twins::{Flaw::*, NO_ORPHAN, Scenario},
};
use sealrun_model::search::{prove, violation};

#[test]
fn a_bare_form_keeps_two_paddings_to_one_start_and_outlives_no_cancel() {
    for (flaw, promise) in [
        (NoBareForm, STARTS_ONCE),
        (SpendOnlyItsOwn, STARTS_ONCE),
        (FreeUnderATwin, STARTS_ONCE),
        (UploadOnlyItsOwn, STARTS_ONCE),
        (KeepTheBareForm, NO_ORPHAN),
    ] {
        let steps = violation(Scenario { flaw: Some(flaw) }, promise);
        println!("{flaw:?}: {:?}", steps.unwrap_or_else(|| panic!("{flaw:?} should fail")));
    }
    println!("{} states", prove(Scenario::default()));
}
