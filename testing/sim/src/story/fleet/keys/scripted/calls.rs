//! Holds, spends and frees, around a disk that is restored or cloned.

use super::{HUB, Lab, Told};
use crate::{
    story::DAY,
    world::{Stop, Who},
};
use sealrun_protocol::{
    coordinator::{Answer, Claim, Question},
    job::Action,
    message::ClientMessage,
};
use sealrun_worker::Command;

#[test]
fn a_coordinator_gives_no_key_before_its_commit() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let (key, backup) = (lab.new_key(), lab.instrument(HUB).copy());
    lab.cut_from_mirrors(HUB);
    lab.run(0, key);
    lab.idle(3)?;
    lab.turn_off(0);
    lab.restore(HUB, backup);
    lab.expect_free(1, key)?;
    lab.calm()
}

#[test]
fn a_worker_frees_no_key_before_its_commit() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    let job = lab.hold_in_queue(0, key)?;
    let (backup, request) = (lab.instrument(0).copy(), lab.orders[&job].request.clone());
    lab.cut_from_mirrors(0);
    lab.world().tell_instrument(0, vec![ClientMessage::Cancel(request)]);
    lab.idle(3)?;
    lab.restore(0, backup);
    lab.expect_taken(1, key)?;
    lab.calm()?;
    lab.expect_start(key, "its cancel was never committed, and it did not run")
}

#[test]
fn a_worker_that_a_copy_has_replaced_holds_no_key() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let (key, hub) = (lab.new_key(), lab.instrument(HUB).identity.address());
    lab.instrument(0).out_of_reach = vec![hub];
    lab.send_once(0, key)?;
    lab.cut_from_mirrors(0);
    lab.instrument(0).out_of_reach.push(hub);
    let backup = lab.instrument(0).copy();
    lab.start_copy(backup);
    lab.idle(15)?;
    lab.cut_from_mirrors(0);
    lab.idle(15)?;
    lab.expect_free(1, key)
}

#[test]
fn a_restart_frees_a_key_that_it_did_not_accept() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    lab.cut_from_mirrors(HUB);
    lab.send_once(0, key)?;
    lab.world().stop(Who::Instrument(0), Stop::Kill);
    lab.calm()?;
    lab.idle(15)?;
    lab.expect_free(1, key)
}

#[test]
fn a_key_that_one_batch_frees_and_holds_stays_held() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    lab.command(0, Command::Pause { task: None });
    lab.cut_from_mirrors(HUB);
    lab.run(0, key);
    lab.idle(1)?;
    lab.world().stop(Who::Instrument(0), Stop::Kill);
    lab.idle(5)?;
    lab.instrument(HUB).out_of_reach.clear();
    lab.idle(15)?;
    lab.expect_taken(1, key)
}

/// A copy may have taken over and spent the key, so "it is only held" would be a guess.
#[test]
fn a_coordinator_that_cannot_commit_vouches_for_nothing() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    lab.hold_in_queue(0, key)?;
    let question = Question::Holders(vec![format!("FC{key}")]);
    let is_answered = |it| matches!(it, Answer::Holders(_)).then_some(());
    lab.ask(&question, is_answered)?;
    lab.cut_from_mirrors(HUB);
    assert!(lab.ask(&question, is_answered).is_err());
    Ok(())
}

#[test]
fn a_replayed_hold_blocks_no_key() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    let job = lab.hold_in_queue(0, key)?;
    let calls = lab.world().captured_calls_to(Who::Instrument(HUB));
    lab.cancel(job);
    lab.finish()?;
    lab.turn_off(0);
    lab.world().stop(Who::Instrument(HUB), Stop::Kill);
    lab.await_coordinator()?;
    for call in calls {
        lab.world().step_instrument(HUB, |worker, now| worker.handle_link(call, now));
    }
    lab.idle(2)?;
    lab.expect_free(1, key)
}

/// No rival has taken the key yet, so only the coordinator can stop the job.
#[test]
fn a_worker_that_is_not_told_starts_no_freed_key() -> Told {
    for seed in 0..3 {
        let mut lab = Lab::with_hub(seed)?;
        let key = lab.new_key();
        lab.hold_in_queue(0, key)?;
        assert_eq!(lab.free(key)?, Claim::Held);
        lab.command(0, Command::Resume { pause: None, task: None });
        lab.finish()?;
        assert_eq!(lab.starts(key), 0);
    }
    Ok(())
}

#[test]
fn a_worker_that_goes_back_with_its_mirrors_is_refused_its_own_key() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let (past, backup) = (lab.world().past(), lab.instrument(0).copy());
    let key = lab.spend(0)?;
    lab.restore(0, backup);
    lab.hide_all_since(&past);
    lab.calm()?;
    for at in [0, 0, 1] {
        lab.expect_taken(at, key)?;
        lab.idle(2)?;
    }
    Ok(())
}

#[test]
fn a_worker_that_goes_back_to_before_a_replacement_is_refused_another() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.new_key();
    let old = lab.cancel_in_queue(key)?;
    let (past, backup) = (lab.world().past(), lab.instrument(0).copy());
    lab.replace(old);
    lab.finish()?;
    lab.expect_start(key, "its replacement did not run")?;
    lab.restore(0, backup);
    lab.hide_all_since(&past);
    lab.calm()?;
    for _ in 0..2 {
        lab.replace(old);
        lab.finish()?;
        lab.idle(2)?;
    }
    lab.expect_taken(1, key)
}

#[test]
fn a_key_outlasts_the_compaction_of_the_coordinators_journal() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let keys = (0..40).map(|_| lab.spend(0)).collect::<Told<Vec<_>>>()?;
    lab.turn_off(0);
    for _ in 0..40 {
        lab.world().leap(DAY / 2);
        lab.idle(3)?;
    }
    lab.world().stop(Who::Instrument(HUB), Stop::Kill);
    lab.expect_taken(1, keys[0])
}

impl Lab {
    /// From a client that then goes away.
    fn send_once(&mut self, at: usize, key: usize) -> Told {
        let request =
            self.world().request_at(at, Action::Run("reagent".into()), &format!("FC{key}"));
        self.world()
            .tell_instrument(at, vec![ClientMessage::Submit(request.expect("it has a card"))]);
        self.idle(1)
    }
}
