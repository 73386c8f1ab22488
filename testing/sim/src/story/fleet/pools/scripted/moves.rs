//! When a job may go to another member, and when it may not.

use super::{FIRST, HOST, MAY_HAVE_RUN, POOL, PoolStory, SECOND, SUCCEEDED, Told};
use crate::{
    story::{
        fleet::{ADA, SHARED, people::revoke, pools::name},
        grants::GUEST,
    },
    world::{Confirmed, Stop, Who},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{Identity, fleet::Succession, job::State};
use std::time::Duration;

#[test]
fn a_pools_job_waits_weeks_for_a_frozen_member() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("slow")?;
    pool.world()[Who::Copy(FIRST)].paused_until = Duration::MAX;
    pool.resume(SECOND);
    pool.pass_weeks(3)?;
    assert_eq!(pool.ending(job), None);
    pool.calm()?;
    assert_eq!(pool.ending(job), Some(SUCCEEDED));
    Ok(())
}

#[test]
fn a_pools_job_moves_once_its_member_is_back_without_it() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.place("slow")?;
    pool.world().switch_off(Who::Copy(FIRST));
    pool.resume(SECOND);
    pool.pass_weeks(3)?;
    assert!(!pool.has_run(job));
    pool.calm()?;
    assert_eq!(pool.ending(job), Some(SUCCEEDED));
    Ok(())
}

#[test]
fn a_pools_job_is_not_repeated_after_a_members_power_cut() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let site = pool.world().site(FIRST).copy();
    let job = pool.start("marathon")?;
    pool.resume(SECOND);
    pool.world().install(FIRST, site);
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);
    pool.calm()
}

#[test]
fn members_that_stop_in_order_cost_no_job() -> Told {
    let mut pool = PoolStory::sure()?;
    let jobs = Vec::from_iter((0..60).map(|_| pool.submit("quick")));
    for (member, after) in [(FIRST, jobs[10]), (SECOND, jobs[30])] {
        pool.step_until(|pool| pool.has_run(after))?;
        pool.world().copies[member].iter_mut().for_each(|it| it.is_disabled = true);
        pool.world().stop_gently(member);
    }
    for job in jobs {
        assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    }
    pool.step_until(|pool| [FIRST, SECOND].iter().all(|&it| pool.world().status(it).is_none()))
}

#[test]
fn a_pool_sends_no_child_that_it_has_not_committed() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.place("quick")?;
    pool.world().nodes.iter_mut().for_each(|node| node.mute_until = Duration::MAX);
    pool.idle(1)?;
    let member = pool.world().status(FIRST).expect("it runs");
    assert_eq!(member.queued + member.running, 0, "the member has the job");
    pool.world().stop(POOL, Stop::PowerLoss);
    pool.calm()?;
    assert_eq!(pool.ending(job), Some(SUCCEEDED));
    Ok(())
}

#[test]
fn a_pool_with_a_gap_does_not_move_a_job_again() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.place("marathon")?;
    pool.pause(FIRST);
    pool.idle(5)?;
    let backup = pool.world().site(0).copy();
    pool.resume(SECOND);
    pool.step_until(|pool| pool.has_run(job))?;
    pool.open_a_gap(0, backup);
    pool.calm()
}

#[test]
fn a_member_with_a_gap_does_not_start_its_child_again() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let backup = pool.world().site(FIRST).copy();
    let job = pool.start("marathon")?;
    pool.open_a_gap(FIRST, backup);
    pool.calm()?;
    assert_eq!(pool.ending(job), Some(MAY_HAVE_RUN));
    Ok(())
}

#[test]
fn the_jobs_of_a_revoked_member_end() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("marathon")?;
    pool.world().switch_off(Who::Copy(FIRST));
    pool.resume(SECOND);
    pool.fleet.edit(ADA, |edit| edit.remove_worker(&name(FIRST)).map(|_| Confirmed::default()))?;
    pool.world().stop(POOL, Stop::Kill);
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);
    Ok(())
}

#[test]
fn a_job_ends_when_the_last_member_that_has_not_refused_it_leaves() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.world().command(FIRST, sealrun_worker::Command::Revoke { name: "guest".into() });
    pool.story().guests_card()?;
    let job = pool.story().queue_work(&["quick"])[0];
    pool.idle(10)?;
    assert_eq!(pool.ending(job), None);
    pool.set_members([FIRST].into_iter());
    pool.spread_edits()?;
    assert_eq!(pool.await_ending(job)?, (State::Failed, Some(false)));
    Ok(())
}

#[test]
fn a_cancel_and_a_revocation_reach_a_job_that_waits_on_a_member() -> Told {
    for is_revoked in [false, true] {
        let mut pool = PoolStory::with_only(FIRST)?;
        pool.story().guests_card()?;
        let draft = pool.story().draft("quick");
        let job = pool.world().submit(GUEST, vec![draft])[0];
        pool.await_placement()?;
        pool.pause(FIRST);
        pool.idle(5)?;
        match is_revoked {
            true => pool.fleet.edit(ADA, |edit| revoke(edit, "guest"))?,
            false => pool.world().cancel(GUEST, job),
        }
        // So only the pool reads the roster.
        pool.world().stop(POOL, Stop::Kill);
        pool.idle(30)?;
        pool.resume(FIRST);
        pool.idle(30)?;
        assert!(!pool.has_run(job));
    }
    Ok(())
}

#[test]
fn a_pools_pause_reaches_a_job_that_waits_on_a_member() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.place("quick")?;
    for copy in [FIRST, 0] {
        pool.pause(copy);
        pool.idle(5)?;
    }
    pool.resume(FIRST);
    pool.idle(30)?;
    assert!(!pool.has_run(job));
    pool.resume(0);
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    Ok(())
}

#[test]
fn a_late_hand_back_does_not_end_the_next_child() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    for _ in 0..40 {
        let job = pool.place("slow")?;
        pool.pause(FIRST);
        pool.world().run_for(Duration::from_millis(100))?;
        pool.world().weather.hold = 50;
        pool.pause(0);
        pool.world().run_for(Duration::from_millis(300))?;
        [FIRST, 0].into_iter().for_each(|copy| pool.resume(copy));
        assert_eq!(pool.await_ending(job)?, SUCCEEDED);
        pool.world().weather.hold = 0;
        pool.idle(3)?;
    }
    Ok(())
}

#[test]
fn a_job_in_a_pools_queue_outlasts_its_users_key() -> Told {
    let mut pool = PoolStory::with_only(HOST)?;
    pool.pause(0);
    pool.story().guests_card()?;
    let job = pool.story().queue_work(&["quick"])[0];
    pool.idle(5)?;
    let (ticket, world) = (pool.fleet.ticket("guest"), pool.world());
    let (old, new) = (world.clients[GUEST].user.clone(), Identity::generate(&mut world.dice.rng()));
    world.hand_over(SHARED, &ticket, Succession::new(&old, &new), old);
    pool.spread_edits()?;
    assert_eq!(pool.story().guests_card()?.grant, None);
    pool.resume(0);
    pool.step_until(|pool| pool.has_run(job))
}

#[test]
fn a_job_that_is_left_for_a_pool_runs_with_its_user_gone() -> Told {
    let mut pool = PoolStory::sure()?;
    pool.world().switch_off(POOL);
    let draft = Draft { leave: true, ..pool.story().draft("quick") };
    let job = pool.world().submit(0, vec![draft])[0];
    pool.idle(60)?;
    pool.world().switch_off(Who::Client(0));
    pool.world().switch_on(POOL);
    pool.step_until(|pool| pool.has_run(job))?;
    pool.calm()?;
    assert_eq!(pool.ending(job), Some(SUCCEEDED));
    Ok(())
}
