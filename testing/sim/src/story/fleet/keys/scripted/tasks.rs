//! Workers that differ on whether a task has `require_key`, and one that leaves its fleet.

use super::{ADA, HUB, Lab, Told};
use crate::{
    story::fleet::keys::lab::SETTINGS,
    world::{Stop, Who},
};
use sealrun_protocol::{JobId, message::ClientMessage};

#[test]
fn a_key_that_one_worker_ran_unmarked_waits_for_that_workers_upload() -> Told {
    (0..4).try_for_each(|seed| Lab::with_hub(seed)?.mark_one_by_one())
}

#[test]
fn a_dispute_outlasts_a_move_and_a_census_and_holds_no_other_task() -> Told {
    let (mut lab, _, job) = Lab::in_dispute()?;
    lab.turn_off(0);
    lab.appoint(ADA, 1, false)?;
    lab.await_coordinator()?;
    lab.expect_wait(job, "--without seq0/assay")?;
    lab.turn_on(0);
    lab.recover(HUB)?;
    lab.await_coordinator()?;
    lab.expect_wait(job, "--without seq0/assay")?;
    lab.spend(1).map(drop)
}

#[test]
fn a_task_that_is_marked_out_of_reach_counts_only_with_its_keys() -> Told {
    let (mut lab, key, job) = Lab::in_dispute()?;
    lab.turn_off(HUB);
    lab.define_assay(0, true);
    lab.idle(5)?;
    lab.turn_off(0);
    lab.turn_on(HUB);
    lab.expect_wait(job, "the worker seq0")?;
    lab.calm()?;
    lab.expect_start(key, "it did not run")
}

#[test]
fn a_new_unmarked_task_runs_no_key_before_the_coordinator_has_agreed() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    lab.define_assay(1, true);
    lab.assay(1, key);
    lab.finish()?;
    lab.turn_off(HUB);
    lab.define_assay(0, false);
    let job = lab.assay(0, key);
    lab.expect_wait(job, "the fleet's coordinator seq2")?;
    lab.turn_on(HUB);
    lab.expect_wait(job, "has on seq1")?;
    lab.turn_off(HUB);
    lab.world().stop(Who::Instrument(0), Stop::PowerLoss);
    lab.turn_on(0);
    lab.expect_wait(job, "the fleet's coordinator seq2")
}

#[test]
fn an_agreed_task_needs_no_coordinator_until_it_changes() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let [first, second] = [(); 2].map(|()| lab.new_key());
    lab.define_assay(0, false);
    lab.idle(3)?;
    lab.turn_off(HUB);
    lab.world().stop(Who::Instrument(0), Stop::PowerLoss);
    lab.turn_on(0);
    lab.idle(10)?;
    lab.assay(0, first);
    lab.finish()?;
    lab.expect_start(first, "it did not run")?;
    for requires_key in [true, false] {
        lab.define_assay(0, requires_key);
        lab.idle(1)?;
    }
    let job = lab.assay(0, second);
    lab.expect_wait(job, "the fleet's coordinator seq2")
}

#[test]
fn an_administrator_ends_a_dispute() -> Told {
    for removes in [false, true] {
        let mut lab = Lab::with_hub(0)?;
        let key = lab.new_key();
        lab.define_assay(0, false);
        lab.idle(3)?;
        lab.turn_off(0);
        lab.define_assay(1, true);
        let job = lab.assay(1, key);
        lab.expect_wait(job, "the worker seq0")?;
        lab.fleet.edit(ADA, move |edit| {
            if removes { edit.remove_worker("seq0") } else { edit.excuse_task("seq0", "assay") }
                .map(|()| Default::default())
        })?;
        lab.announce();
        lab.finish()?;
        lab.expect_start(key, "it did not run")?;
    }
    Ok(())
}

#[test]
fn a_worker_that_has_left_starts_no_reagent_until_its_owner_says_so() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let (spent, fresh) = (lab.spend(1)?, lab.new_key());
    lab.reload(0, SETTINGS.into());
    let job = lab.run(0, spent).expect("it has shown a card");
    lab.expect_wait(job, "has left its fleet")?;
    lab.world().stop(Who::Instrument(0), Stop::PowerLoss);
    lab.turn_on(0);
    lab.expect_wait(job, "has left its fleet")?;
    lab.cancel(job);
    lab.finish()?;
    lab.end_pauses(0);
    lab.expect_free(0, fresh)
}

impl Lab {
    /// The first worker has run the key unmarked, and the second has a job with it.
    fn in_dispute() -> Told<(Self, usize, JobId)> {
        let mut lab = Self::with_hub(0)?;
        let (key, job) = lab.begin_dispute()?;
        lab.expect_wait(job, "the worker seq0").map(|()| (lab, key, job))
    }

    fn expect_wait(&mut self, job: JobId, words: &str) -> Told {
        self.idle(40)?;
        let at = self.orders[&job].worker;
        self.world().tell_instrument(at, vec![ClientMessage::Watch(job, true)]);
        self.idle(1)?;
        let lab = &self.world().lab;
        assert!(lab.starts.iter().all(|it| it.0 != job) && !lab.verdicts.contains_key(&job));
        assert!(lab.waits[&job].contains(words), "{}", lab.waits[&job]);
        Ok(())
    }
}
