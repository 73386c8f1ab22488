//! Moves and recoveries, under a relay that shows each administrator another roster.

use super::{ADA, HUB, Lab, Told};
use crate::story::{
    DAY,
    fleet::{BOB, WORKER},
};
use crate::world::{Instrument, Stop, Who};
use sealrun_protocol::fleet::Action;
use std::time::Duration;

#[test]
fn a_move_keeps_the_keys_of_a_worker_that_is_off() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.appoint(ADA, 1, false)?;
    lab.await_coordinator()?;
    lab.turn_off(HUB);
    lab.expect_taken(1, key)?;
    lab.spend(1).map(drop)
}

#[test]
fn a_worker_that_is_not_told_of_a_move_looks_for_it_when_the_last_host_is_silent() -> Told {
    let mut lab = Lab::with_hub(0)?;
    lab.spend(0)?;
    lab.begin_to_appoint(ADA, 1, false);
    lab.fleet.wait_for_laptops()?;
    lab.announce_to(1);
    lab.await_coordinator()?;
    lab.turn_off(HUB);
    let key = lab.new_key();
    lab.run(0, key);
    lab.idle(15)?;
    lab.expect_start(key, "it waits for the last host")
}

#[test]
fn a_worker_that_is_not_told_of_a_pause_gets_no_key() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let worker = lab.instrument(0).identity.address();
    lab.fleet.edit(ADA, move |edit| {
        edit.order(worker, Action::Pause(None));
        Ok(Default::default())
    })?;
    let key = lab.new_key();
    lab.run(0, key);
    lab.idle(15)?;
    assert_eq!(lab.starts(key), 0);
    lab.end_pauses(0);
    lab.finish()
}

#[test]
fn a_recovery_waits_for_a_worker_that_is_off() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.recover(1)?;
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_move_ends_no_wait_for_a_worker() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.recover(1)?;
    lab.idle(10)?;
    lab.appoint(ADA, HUB, false)?;
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_recovery_waits_for_a_ticket_whose_use_is_hidden() -> Told {
    let mut lab = Lab::with_workers(0, &[1, HUB])?;
    lab.make_ticket(BOB, 0)?;
    let past = lab.world().past();
    lab.use_ticket(0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.turn_off(HUB);
    lab.hide_all_since(&past);
    lab.recover_without_bob(1)?;
    lab.waive("seq2")?;
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn withdrawing_a_ticket_whose_use_is_hidden_frees_no_key() -> Told {
    for moves in [false, true] {
        let mut lab = Lab::with_workers(0, &[1, HUB])?;
        lab.make_ticket(ADA, 0)?;
        let past = lab.world().past();
        lab.use_ticket(0)?;
        let key = lab.spend(0)?;
        lab.turn_off(0);
        lab.hide_all_since(&past);
        lab.fleet.edit(ADA, |edit| edit.remove_worker("seq0").map(|_| Default::default()))?;
        lab.recover_without_bob(1)?;
        lab.idle(10)?;
        if moves {
            lab.fleet.edit(ADA, |edit| {
                edit.appoint_coordinator(WORKER, false).map(|()| Default::default())
            })?;
            lab.announce();
            lab.idle(10)?;
        }
        let job = lab.run(1, key).expect("it has shown a card");
        lab.idle(60)?;
        let wait = &lab.world().lab.waits[&job];
        assert!(wait.contains("lacks the spent keys of seq0."), "{wait}");
    }
    Ok(())
}

#[test]
fn a_recovery_waits_for_a_worker_that_only_the_old_host_knows() -> Told {
    let mut lab = Lab::with_workers(0, &[1, HUB])?;
    let past = lab.world().past();
    lab.enrol(BOB, 0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.hide_all_since(&past);
    lab.recover_without_bob(1)?;
    lab.expect_taken_in_the_end(1, key)
}

/// The first host knows of a worker, and lacks its keys.
#[test]
fn a_recovery_that_moves_still_waits_for_a_hidden_worker() -> Told {
    let mut lab = Lab::with_workers(0, &[1, HUB])?;
    let (key, past) = (lab.spend(0)?, lab.world().past());
    lab.turn_off(0);
    lab.enrol(BOB, 0)?;
    lab.announce_to(HUB);
    lab.idle(2)?;
    lab.hide_all_since(&past);
    lab.recover_without_bob(HUB)?;
    lab.idle(40)?;
    lab.appoint(ADA, 1, false)?;
    lab.expect_taken_in_the_end(1, key)
}

/// Either may win by its random ID, and neither may start the key again.
#[test]
fn only_one_of_two_moves_gets_the_keys() -> Told {
    for seed in 0..6 {
        let mut lab = Lab::with_hub(seed)?;
        let past = lab.world().past();
        lab.appoint(BOB, 0, false)?;
        lab.idle(5)?;
        let key = lab.spend(0)?;
        lab.hide_all_since(&past);
        lab.appoint(ADA, 1, false)?;
        lab.idle(20)?;
        lab.run(1, key);
        lab.idle(30)?;
        lab.repair_roster()?;
        lab.recover_without_bob(1)?;
        lab.expect_taken_in_the_end(1, key)?;
    }
    Ok(())
}

/// Either census may win by its lot. If hers does and her home forgets it, only its host knows.
#[test]
fn a_recovery_that_was_cut_short_holds_up_another_only_if_its_home_forgets_it() -> Told {
    for forgets in [false, true] {
        let mut stalls = 0;
        for seed in 0..6 {
            let mut lab = Lab::with_hub(seed)?;
            let (key, backup) = (lab.spend(1)?, lab.world().fleet.laptops[ADA].saved.clone());
            lab.tell_only_the_host_of_a_recovery(1)?;
            if forgets {
                lab.world().fleet.laptops[ADA].saved = backup;
            }
            lab.idle(5)?;
            lab.appoint(BOB, 0, true)?;
            lab.repair_roster()?;
            lab.idle(3)?;
            lab.repair_roster()?;
            let job = lab.run(0, key).expect("it has shown a card");
            lab.idle(60)?;
            if !lab.is_over(job) {
                assert!(lab.world().lab.waits[&job].contains("spent keys of seq1."));
                stalls += 1;
                lab.recover(0)?;
            }
            lab.expect_taken_in_the_end(0, key)?;
            lab.spend(1)?;
        }
        assert_eq!(stalls > 0, forgets);
    }
    Ok(())
}

#[test]
fn a_move_that_is_shown_late_undoes_no_recovery() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let before = lab.world().past();
    lab.begin_to_appoint(BOB, 1, false);
    lab.fleet.wait_for_laptops()?;
    let with_the_move = lab.world().past();
    lab.hide_all_since(&before);
    lab.turn_off(HUB);
    lab.recover(0)?;
    lab.turn_on(HUB);
    lab.idle(20)?;
    lab.repair_roster()?;
    let key = lab.spend(0)?;
    lab.hide_all_since(&with_the_move);
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_coordinator_that_notices_a_gap_asks_every_worker() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.roll_back_after(HUB, |_| Ok(()))?;
    lab.idle(30)?;
    lab.end_pauses(1);
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_coordinator_that_notices_a_gap_waits_for_a_worker_that_it_has_forgotten() -> Told {
    let mut lab = Lab::with_workers(0, &[1, HUB])?;
    lab.turn_off(1);
    let key = lab.roll_back_after(HUB, |lab| lab.enrol(BOB, 0))?;
    lab.turn_on(1);
    lab.idle(30)?;
    lab.end_pauses(1);
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_host_that_has_forgotten_its_appointment_trusts_no_second_handover() -> Told {
    let mut lab = Lab::with_workers(0, &[1, HUB])?;
    let key = lab.roll_back_after(1, |lab| {
        lab.appoint(ADA, 1, false)?;
        lab.await_coordinator()?;
        lab.turn_off(HUB);
        lab.enrol(BOB, 0)
    })?;
    lab.idle(60)?;
    lab.turn_on(HUB);
    lab.idle(60)?;
    lab.end_pauses(1);
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_host_whose_disk_went_back_asks_every_worker_although_its_mirrors_agree() -> Told {
    // In some, the host bids for a term before it has copied an entry.
    (0..6).try_for_each(|seed| restore_the_host_under_lies(Lab::with_hub(seed)?))
}

#[test]
fn a_host_whose_files_were_put_back_asks_every_worker_however_recent_they_are() -> Told {
    let mut lab = Lab::with_hub(0)?;
    lab.idle(10)?;
    let mut backup = lab.instrument(HUB).copy();
    backup.is_restored = true;
    expect_a_census_after(lab, backup)
}

fn restore_the_host_under_lies(mut lab: Lab) -> Told {
    let backup = lab.instrument(HUB).copy();
    lab.world().stop(Who::Instrument(HUB), Stop::Kill);
    lab.turn_on(HUB);
    lab.idle(10)?;
    expect_a_census_after(lab, backup)
}

fn expect_a_census_after(mut lab: Lab, backup: Instrument) -> Told {
    let past = lab.world().past();
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.restore(HUB, backup);
    lab.hide_all_since(&past);
    [1, HUB].into_iter().for_each(|at| lab.turn_on(at));
    lab.idle(30)?;
    lab.end_pauses(1);
    let job = lab.run(1, key).expect("it has shown a card");
    lab.idle(30)?;
    assert!(lab.world().lab.waits[&job].contains("spent keys of seq0."));
    lab.expect_taken_in_the_end(1, key)
}

#[test]
fn a_restored_host_need_not_wait_for_idle_workers_to_call() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let backup = lab.instrument(HUB).copy();
    lab.world().stop(Who::Instrument(HUB), Stop::Kill);
    lab.turn_on(HUB);
    lab.idle(10)?;
    [0, 1].into_iter().try_for_each(|at| lab.spend(at).map(drop))?;
    lab.restore(HUB, backup);
    lab.turn_on(HUB);
    let key = lab.new_key();
    lab.run(1, key);
    lab.idle(15)?;
    lab.expect_start(key, "it waited for an idle worker's next call")
}

#[test]
fn a_key_that_both_records_have_lost_waits_for_its_workers_owner() -> Told {
    let mut lab = Lab::with_hub(0)?;
    lab.appoint(ADA, 0, false)?;
    lab.await_coordinator()?;
    lab.idle(5)?;
    let key = lab.roll_back_after(0, |_| Ok(()))?;
    lab.turn_on(0);
    lab.idle(30)?;
    lab.repair_roster()?;
    lab.end_pauses(1);
    let job = lab.run(1, key).expect("it has shown a card");
    lab.idle(60)?;
    assert!(lab.world().lab.waits[&job].contains("spent keys of seq0."));
    lab.cancel(job);
    lab.idle(1)?;
    lab.end_pauses(0);
    lab.spend(1).map(drop)
}

#[test]
fn a_worker_that_may_no_longer_read_the_roster_answers_a_census() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.fleet.edit(ADA, |edit| edit.remove_worker("seq0").map(|()| Default::default()))?;
    lab.world().leap(31 * DAY);
    lab.idle(10)?;
    lab.recover(1)?;
    lab.turn_on(0);
    lab.await_coordinator()?;
    lab.expect_taken(1, key)
}

impl Lab {
    /// After these events, the first worker spends a key and goes off. The other one and every node
    /// then go back to before them.
    fn roll_back_after(
        &mut self,
        at: usize,
        events: impl FnOnce(&mut Self) -> Told,
    ) -> Told<usize> {
        let snapshots = Vec::from_iter(self.world().nodes.iter().map(|node| node.disk.copy()));
        let backup = self.instrument(at).copy();
        let joined = self.world().fleet.confirmed.successors.clone();
        events(self)?;
        let key = self.spend(0)?;
        self.world().epoch_may_change = true;
        self.turn_off(0);
        self.restore(at, backup);
        // Only the worker that is off still knows that it has joined.
        self.world().fleet.confirmed.successors = joined;
        (0..3).for_each(|node| self.world().roll_back_volume(node, &snapshots[node]));
        Ok(key)
    }

    /// Ada's command is killed before any mirror has its bulletin.
    fn tell_only_the_host_of_a_recovery(&mut self, at: usize) -> Told {
        let appointment =
            |lab: &Self| lab.fleet.story.world.fleet.laptops[ADA].replica()?.roster().appointment();
        let before = appointment(self);
        self.begin_to_appoint(ADA, at, true);
        self.wait(Duration::from_micros(50), |lab| appointment(lab) != before)?;
        let until = self.world().now + Duration::from_secs(2);
        self.world().nodes.iter_mut().for_each(|node| node.deaf_until = until);
        self.idle(1)?;
        self.world().stop(Who::Laptop(ADA), Stop::Kill);
        Ok(())
    }

    /// A wait for him would hide whether the census also waits for the workers.
    fn recover_without_bob(&mut self, at: usize) -> Told {
        self.appoint(ADA, at, true)?;
        self.fleet.edit(ADA, |edit| edit.waive(0, "bob").map(|()| Default::default()))
    }
}
