//! A member knows a child by its user's ID and key, and starts it only while that is still allowed.

use super::{FIRST, HOST, POOL, PoolStory, SECOND, SUCCEEDED, Told};
use crate::{
    story::{fleet::ADA, grants::GUEST},
    world::Confirmed,
};
use sealrun_client::core::Draft;
use sealrun_protocol::{fleet::Action, job::State};
use sealrun_worker::Command;

const CANCELLED: (State, Option<bool>) = (State::Cancelled, Some(false));

#[test]
fn a_former_member_counts_only_the_keys_that_it_ran_for_its_pool() -> Told {
    for weeks in [0, 5] {
        let mut pool = PoolStory::with_only(FIRST)?;
        let job = pool.queue_on_first(Some("Q"))?;
        pool.resume(SECOND);
        assert_eq!(pool.await_ending(job)?, SUCCEEDED);
        (0..weeks).try_for_each(|_| pool.idle(60).and_then(|()| pool.pass_weeks(1)))?;
        pool.set_members([HOST].into_iter());
        pool.spread_edits()?;
        // Only a key that stands in its user's way is forgotten.
        let forget = Command::ForgetKeys { name: "ada".into(), keys: vec!["q".into()] };
        for (member, count) in [(FIRST, 0), (SECOND, 1)] {
            assert_eq!(pool.ask(member, forget.clone())?["forgotten"], 0);
            pool.redefine(member, "tasks.quick = {", "tasks.quick = { require_key = true,");
            assert_eq!(pool.ask(member, forget.clone())?["forgotten"], count);
        }
    }
    Ok(())
}

#[test]
fn a_child_that_only_waits_holds_no_reagent() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.queue_on_first(Some("Q"))?;
    pool.world().switch_off(POOL);
    pool.redefine(FIRST, "tasks.quick = {", "tasks.quick = { require_key = true,");
    let forget = Command::ForgetKeys { name: "ada".into(), keys: vec!["Q".into()] };
    assert_eq!(pool.ask(FIRST, forget)?["forgotten"], 0);
    Ok(())
}

#[test]
fn a_fleets_cancel_finds_a_child_by_its_jobs_id() -> Told {
    for has_arrived in [true, false] {
        let mut pool = PoolStory::with_only(FIRST)?;
        let job = match has_arrived {
            true => pool.queue_on_first(None)?,
            false => {
                pool.pause(0);
                pool.submit("quick")
            }
        };
        let member = pool.world().status(FIRST).expect("it runs").address;
        pool.fleet.edit(ADA, move |edit| {
            edit.order(member, Action::Cancel(job));
            Ok(Confirmed::default())
        })?;
        pool.spread_edits()?;
        pool.resume(0);
        assert_eq!(pool.await_ending(job)?, CANCELLED);
    }
    Ok(())
}

#[test]
fn a_pool_takes_its_job_back_from_a_former_member() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.queue_on_first(None)?;
    pool.set_members([HOST, SECOND].into_iter());
    pool.spread_edits()?;
    pool.idle(10)?;
    assert_eq!(pool.world().status(FIRST).map(|it| it.queued), Some(0));
    pool.resume(SECOND);
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    Ok(())
}

#[test]
fn a_former_member_starts_no_child_whose_lease_still_runs() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.queue_on_first(None)?;
    pool.world().switch_off(POOL);
    pool.set_members([HOST, SECOND].into_iter());
    pool.spread_edits()?;
    pool.renew_lease(FIRST)?;
    pool.resume(FIRST);
    pool.idle(10)?;
    assert!(!pool.has_run(job));
    Ok(())
}

#[test]
fn a_job_that_returns_from_a_member_ends_with_its_users_grant() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.story().guests_card()?;
    let draft = Draft { key: Some("Q".into()), ..pool.story().draft("quick") };
    let job = pool.world().submit(GUEST, vec![draft])[0];
    pool.await_placement()?;
    pool.pause(FIRST);
    pool.idle(5)?;
    for is_allowed in [false, true] {
        pool.allow_the_guest(is_allowed);
        pool.spread_edits()?;
        pool.idle(10)?;
    }
    pool.resume(FIRST);
    assert_eq!(pool.await_ending(job)?, CANCELLED);
    Ok(())
}
