//! Which of a pool's jobs goes next.

use super::{PoolStory, Told};
use crate::{dice::Dice, story::grants::GUEST, world::MEMBERS};
use sealrun_client::{Priority, core::Draft};
use std::time::Duration;

#[test]
fn a_pools_large_job_does_not_starve() -> Told {
    let mut pool = PoolStory::begin_with(Dice::new(0), &[8], |world| world.has_needs = true)?;
    pool.admit_the_guest()?;
    let large = pool.story().draft("large");
    let passed = pool.story().count_overtakers(&[(0, "small", 150)], GUEST, vec![large])?;
    assert!(passed < 40, "{passed}");
    Ok(())
}

#[test]
fn a_sweep_that_members_hold_ahead_shuts_out_no_longer_job() -> Told {
    let mut pool = PoolStory::begin_with(Dice::new(0), &[2], |world| world.times_runs = true)?;
    pool.admit_the_guest()?;
    pool.world().weather.latency = Duration::from_millis(10);
    let slow = pool.story().draft("slow");
    let passed = pool.story().count_overtakers(&[(0, "quick", 3000)], GUEST, vec![slow])?;
    assert!(passed < 300, "{passed}");
    Ok(())
}

#[test]
fn urgent_jobs_pass_other_peoples_only_with_the_right() -> Told {
    // Not `slow`, whose spawn can take a second, in which other slots rightly go on.
    for (task, has_right) in ["plain", "fold"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut pool = PoolStory::begin_with(Dice::new(0), &[2], |world| world.has_needs = true)?;
        pool.admit_the_guest()?;
        pool.allow_urgent(if has_right { "guest" } else { "ada" })?;
        let story = pool.story();
        let urgent = (0..30).map(|_| Draft { priority: Priority::Urgent, ..story.draft(task) });
        let urgent = urgent.collect();
        let passed = story.count_overtakers(&[(0, task, 100)], GUEST, urgent)?;
        assert!(
            if has_right { 0..3 } else { 15..45 }.contains(&passed),
            "{task}, {has_right}: {passed}"
        );
    }
    Ok(())
}

#[test]
fn an_urgent_job_passes_what_members_hold_ahead() -> Told {
    let passed = PoolStory::overtakers_in_a_slowed_sweep(0, Priority::Urgent)?;
    // The three members' rows end together, so the other two may start their next ones first.
    assert!(passed <= 2, "{passed}");
    Ok(())
}

#[test]
fn another_users_job_passes_what_members_hold_ahead() -> Told {
    let passed = PoolStory::overtakers_in_a_slowed_sweep(GUEST, Priority::Normal)?;
    assert!(passed <= 2, "{passed}");
    Ok(())
}

impl PoolStory {
    /// A sweep's rows turn from milliseconds to 10 s, and this client then submits one job. Returns how
    /// many more rows start before it.
    fn overtakers_in_a_slowed_sweep(client: usize, priority: Priority) -> Told<usize> {
        let mut pool = Self::sure()?;
        pool.admit_the_guest()?;
        pool.world().times_runs = true;
        pool.world().weather.latency = Duration::from_millis(10);
        let drafts = (0..600).map(|_| pool.story().draft("quick")).collect();
        let rows = pool.world().submit(0, drafts);
        pool.step_until(|pool| pool.has_run(rows[300]))?;
        pool.world().slowdown = Duration::from_secs(10);
        pool.idle(1)?;
        let count = |pool: &mut Self| rows.iter().filter(|&&it| pool.has_run(it)).count();
        let (before, draft) = (count(&mut pool), Draft { priority, ..pool.story().draft("quick") });
        let job = pool.world().submit(client, vec![draft])[0];
        pool.idle(5)?;
        assert_eq!(Vec::from_iter(MEMBERS.map(|it| pool.queued_on(it))), [0; 3]);
        pool.step_until(|pool| pool.has_run(job))?;
        Ok(count(&mut pool) - before)
    }

    fn admit_the_guest(&mut self) -> Told {
        self.allow_the_guest(true);
        self.calm()?;
        self.story().guests_card().map(|card| assert!(card.grant.is_some()))
    }
}
