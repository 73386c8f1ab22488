//! A key with more zeros than a coordinator guesses.

use super::{HUB, Lab, Told};
use crate::world::{Stop, Who};
use sealrun_protocol::{
    JobId,
    coordinator::Claim,
    job::{Action, Reason, Verdict},
};
use sealrun_worker::Command;
use std::time::Duration;

const PADDED: &str = "A00001-000002";
const TWIN: &str = "A0000001-0002";
const BARE: &str = "A1-2";

#[test]
fn a_padded_key_is_spent_in_every_padding() -> Told {
    let (mut lab, key) = Lab::after_a_padded_run()?;
    lab.expect_every_padding_taken(key)?;
    let own = lab.decide(0, key, BARE)?;
    assert!(matches!(own, Verdict::Refused(Reason::BadKey, _)), "{own:?}");
    lab.idle(5)?;
    lab.expect_every_padding_taken(key)
}

#[test]
fn a_census_keeps_a_keys_bare_form() -> Told {
    let (mut lab, key) = Lab::after_a_padded_run()?;
    lab.turn_off(HUB);
    lab.recover(1)?;
    lab.waive("seq2")?;
    lab.await_coordinator()?;
    lab.expect_every_padding_taken(key)
}

#[test]
fn a_twins_cancel_leaves_the_bare_form_held() -> Told {
    let (mut lab, key, _) = Lab::with_a_padded_job()?;
    let twin = lab.order_as(0, key, Action::CancelKey, TWIN).expect("it has shown a card");
    lab.wait(Duration::from_millis(50), |lab| lab.is_over(twin))?;
    lab.idle(5)?;
    lab.expect_every_padding_taken(key)
}

#[test]
fn a_cancel_frees_both_forms_before_its_outcome_leaves() -> Told {
    let (mut lab, key, job) = Lab::with_a_padded_job()?;
    lab.turn_off(HUB);
    lab.cancel(job);
    lab.idle(3)?;
    lab.world().stop(Who::Instrument(0), Stop::PowerLoss);
    [0, HUB].into_iter().for_each(|at| lab.turn_on(at));
    lab.wait(Duration::from_micros(500), |lab| lab.is_over(job))?;
    lab.turn_off(0);
    lab.decide(1, key, TWIN)?;
    lab.expect_start(key, "its bare form outlived its cancel")
}

#[test]
fn an_administrator_frees_both_forms() -> Told {
    let (mut lab, key, _) = Lab::with_a_padded_job()?;
    lab.turn_off(0);
    assert_eq!(lab.free_as(key, PADDED)?, Claim::Held);
    lab.decide(1, key, PADDED)?;
    lab.expect_start(key, "its bare form outlived `fleet free`")?;
    lab.calm()
}

#[test]
fn a_bare_form_that_is_only_held_has_not_started() -> Told {
    let (mut lab, key) = Lab::after_a_padded_run()?;
    assert_eq!(lab.free_as(key, BARE)?, Claim::Spent);
    Ok(())
}

#[test]
fn a_padded_key_counts_once_its_task_has_gained_require_key() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    lab.define_assay(0, false);
    lab.order_as(0, key, Action::Run("assay".into()), PADDED);
    lab.finish()?;
    lab.define_assay(0, true);
    lab.idle(10)?;
    assert!(matches!(lab.decide(0, key, BARE)?, Verdict::Refused(..)));
    lab.expect_every_padding_taken(key)
}

impl Lab {
    /// The first worker has it in its queue.
    pub(super) fn with_a_padded_job() -> Told<(Self, usize, JobId)> {
        let mut lab = Self::with_hub(0)?;
        let key = lab.new_key();
        lab.command(0, Command::Pause { task: None });
        let job = lab.order_as(0, key, Action::Run("reagent".into()), PADDED);
        lab.idle(3).map(|()| (lab, key, job.expect("it has shown a card")))
    }

    fn after_a_padded_run() -> Told<(Self, usize)> {
        let (mut lab, key, _) = Self::with_a_padded_job()?;
        lab.calm()?;
        lab.expect_start(key, "it did not run").map(|()| (lab, key))
    }

    fn decide(&mut self, at: usize, key: usize, spelling: &str) -> Told<Verdict> {
        let job = self.order_as(at, key, Action::Run("reagent".into()), spelling);
        let job = job.expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(job))?;
        Ok(self.world().lab.verdicts[&job].clone())
    }

    pub(super) fn expect_every_padding_taken(&mut self, key: usize) -> Told {
        for spelling in [BARE, TWIN, "A01-2"] {
            let verdict = self.decide(1, key, spelling)?;
            assert!(matches!(verdict, Verdict::Claimed(..)), "{spelling}: {verdict:?}");
        }
        Ok(())
    }
}
