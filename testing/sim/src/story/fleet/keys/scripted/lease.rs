//! For how long a worker goes by its roster while it hears nothing from the coordinator.

use super::{ADA, HUB, Lab, Told};
use crate::{
    story::{DAY, HOUR, fleet::WORKER},
    world::{Stop, Who},
};
use sealrun_protocol::{JobId, message::ClientMessage};
use std::time::Duration;

#[test]
fn other_tasks_go_on_for_72_hours_without_the_coordinator_whether_the_worker_is_on_or_off() -> Told
{
    for is_off in [false, true] {
        let mut lab = Lab::with_hub(0)?;
        lab.turn_off(HUB);
        for (hours, starts) in [(71, true), (2, false)] {
            lab.pass_while(hours * HOUR, is_off)?;
            let job = lab.submit_quick()?;
            assert_eq!(lab.world().checker.has_run(job), starts);
            if !starts {
                let status = lab.world().status(0).expect("it runs");
                assert!(status.waiting_for.is_some_and(|it| it.contains("coordinator seq2")));
                lab.turn_on(HUB);
                lab.idle(30)?;
                assert!(lab.world().checker.has_run(job));
            }
        }
    }
    Ok(())
}

#[test]
fn a_worker_that_was_removed_during_a_long_absence_is_told_by_the_coordinator() -> Told {
    let mut lab = Lab::with_hub(0)?;
    assert!(lab.fleet.story.guests_card()?.grant.is_some());
    lab.fleet.turn_off(Who::Copy(0));
    lab.fleet.edit(ADA, |edit| edit.remove_worker(WORKER).map(|()| Default::default()))?;
    lab.world().leap(31 * DAY);
    lab.fleet.edit(ADA, |_| Ok(Default::default()))?;
    lab.pass_while(Duration::ZERO, true)?;
    assert!(lab.fleet.story.guests_card()?.grant.is_none());
    Ok(())
}

#[test]
fn a_recovered_coordinator_confirms_no_roster_until_the_other_administrator_has_answered() -> Told {
    let mut lab = Lab::with_hub(0)?;
    lab.appoint(ADA, 1, true)?;
    lab.idle(10)?;
    lab.pass_while(73 * HOUR, true)?;
    let job = lab.submit_quick()?;
    let status = lab.world().status(0).expect("it runs");
    assert!(
        !lab.world().checker.has_run(job)
            && status.waiting_for.is_some_and(|it| it.contains("bob"))
    );
    lab.repair_roster()?;
    lab.idle(30)?;
    assert!(lab.world().checker.has_run(job));
    Ok(())
}

#[test]
fn a_lease_that_a_clocks_jump_ends_is_renewed_at_once() -> Told {
    let mut lab = Lab::with_hub(0)?;
    lab.world()[Who::Instrument(0)].skew_ms -= 2 * HOUR.as_millis() as i64;
    let key = lab.new_key();
    lab.run(0, key);
    lab.idle(10)?;
    lab.expect_start(key, "it waits for the next read of the roster")
}

impl Lab {
    fn submit_quick(&mut self) -> Told<JobId> {
        self.world().query(0, ClientMessage::Tasks);
        self.idle(5)?;
        let draft = self.fleet.story.draft("quick");
        let job = self.world().submit(0, vec![draft])[0];
        self.idle(30).map(|()| job)
    }

    fn pass_while(&mut self, time: Duration, is_off: bool) -> Told {
        let world = self.world();
        world.are_tasks_sure = true;
        if is_off {
            world.stop(Who::Copy(0), Stop::PowerLoss);
        }
        world.leap(time);
        world.resume(Who::Copy(0));
        self.idle(60)
    }
}
