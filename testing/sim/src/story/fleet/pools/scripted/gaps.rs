//! Members and pools that are frozen, cloned or restored, while their mirrors lose what that did.

use super::{FIRST, MAY_HAVE_RUN, POOL, PoolStory, SECOND, SUCCEEDED, Told};
use crate::{
    story::grants::GUEST,
    world::{SPARE, Stop, Who},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{Identity, JobId, job::State, pool::Order};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::time::Duration;

const MEMBER: Who = Who::Copy(FIRST);

#[test]
fn a_job_stays_with_a_member_that_cannot_rule_out_its_clone() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.queue_on_first(Some("Q"))?;
    pool.world().switch_off(POOL);
    pool.idle(5)?;
    let [restored, witness, absent] = pool.mirrors_of_first();
    let disk = pool.world().nodes[restored].disk.copy();
    pool.world().nodes[absent].deaf_until = Duration::MAX;
    pool.run_on_a_clone(job)?;

    // Only the silent node knows of the clone.
    let world = pool.world();
    world.nodes[witness].deaf_until = Duration::MAX;
    world.swap_mirror_disk(restored, &disk);
    world.nodes[absent].deaf_until = Duration::ZERO;
    world.resume(MEMBER);
    world.switch_on(POOL);
    pool.idle(60)?;
    pool.pause(0);
    pool.idle(30)?;
    assert_eq!(pool.world().status(FIRST).map(|it| it.queued), Some(0), "it was not handed back");
    [0, SECOND].into_iter().for_each(|copy| pool.resume(copy));
    pool.world().nodes[witness].deaf_until = Duration::ZERO;
    // The checker would see a second start.
    pool.idle(120)
}

#[test]
fn a_job_does_not_move_on_a_word_that_first_commits_after_a_gap() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.queue_on_first(None)?;
    pool.world().switch_off(POOL);
    pool.resume(SECOND);
    let disks = pool.snapshot_the_relay()?;
    pool.world().command(FIRST, Command::Pause { task: Some("slow".into()) });
    pool.idle(5)?;
    pool.run_on_a_clone(job)?;

    pool.restore_the_relay(&disks);
    let child = pool.world().checker.child_of(job).expect("it has run");
    pool.world().resume(MEMBER);
    pool.world().command(FIRST, Command::Cancel { job: child.to_string() });
    pool.idle(60)?;
    pool.world().switch_on(POOL);
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);
    assert!(pool.world().status(0).is_some_and(|it| it.pauses.is_empty()), "the pool has a gap");
    Ok(())
}

#[test]
fn a_keyed_job_does_not_move_on_a_word_from_before_a_light_gap() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.queue_on_first(Some("Q"))?;
    pool.world().switch_off(POOL);
    pool.idle(5)?;
    let [restored, witness, absent] = pool.mirrors_of_first();
    let disk = pool.world().nodes[restored].disk.copy();
    pool.world().nodes[absent].deaf_until = Duration::MAX;
    pool.run_on_a_clone(job)?;

    // It hands the child back before it hears from any mirror.
    let world = pool.world();
    world.nodes[witness].deaf_until = Duration::MAX;
    world.swap_mirror_disk(restored, &disk);
    world.nodes[absent].deaf_until = Duration::ZERO;
    world.resume(MEMBER);
    world.stop_gently(FIRST);
    pool.idle(90)?;
    let dead = pool.world().nodes[witness].address;
    pool.world().declare_dead(FIRST, dead);
    pool.idle(60)?;
    let status = pool.world().status(FIRST).expect("it runs");
    assert!(status.queued == 0 && status.pauses.iter().any(|it| it.waiting_for.is_some()));
    status.pauses.iter().for_each(|_| pool.world().end_a_pause(FIRST));
    pool.resume(SECOND);
    pool.world().switch_on(POOL);
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);
    Ok(())
}

#[test]
fn a_child_waits_out_a_rebuilt_relay_on_its_member() -> Told {
    for key in [None, Some("Q")] {
        let mut pool = PoolStory::with_only(FIRST)?;
        let job = pool.queue_on_first(key)?;
        let disks = Vec::from_iter(pool.world().nodes.iter().map(|_| FakeDisk::new()));
        pool.restore_the_relay(&disks);
        pool.idle(60)?;
        pool.resume(SECOND);
        pool.idle(30)?;
        pool.resume(FIRST);
        pool.idle(30)?;
        pool.world().stop_gently(FIRST);
        pool.idle(60)?;
        assert_eq!((pool.has_run(job), pool.ending(job)), (false, None));
        pool.vouch_for_the_roster()?;
        pool.world().end_a_pause(FIRST);
        assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    }
    Ok(())
}

#[test]
fn a_pool_with_a_gap_repeats_no_child_before_its_owners_word() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let disks = pool.snapshot_the_relay()?;
    let job = pool.place("quick")?;
    pool.world().switch_off(MEMBER);
    pool.idle(10)?;
    // For all that the pool can tell, a copy of it has given the job to another member.
    pool.restore_the_relay(&disks);
    pool.step_until(|pool| pool.world().status(0).is_some_and(|it| !it.pauses.is_empty()))?;
    pool.world().stop(POOL, Stop::Kill);
    pool.world().switch_on(MEMBER);
    pool.idle(120)?;
    assert_eq!((pool.has_run(job), pool.ending(job)), (false, None));
    pool.world().end_a_pause(0);
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    Ok(())
}

#[test]
fn a_job_that_waits_on_a_member_is_suspended_with_its_identity() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.story().guests_card()?;
    let draft = pool.story().draft("quick");
    pool.world().submit(GUEST, vec![draft]);
    pool.await_placement()?;
    pool.pause(FIRST);
    pool.idle(5)?;
    let address = Identity::generate(&mut pool.world().dice.rng()).address();
    let allow = Command::Allow { name: "guest".into(), address, tasks: Vec::new() };
    pool.world().command(0, Command::Replacing(allow.into()));
    pool.idle(30)?;
    assert_eq!(pool.world().status(0).map(|it| it.suspended), Some(1));
    Ok(())
}

#[test]
fn a_job_that_a_members_owner_cancels_does_not_move() -> Told {
    // A child's ID only begins as its job's does.
    for digits in [16, 64] {
        let mut pool = PoolStory::with_only(FIRST)?;
        let job = pool.queue_on_first(None)?;
        pool.world().command(FIRST, Command::Cancel { job: job.to_string()[..digits].into() });
        pool.resume(FIRST);
        assert_eq!(pool.await_ending(job)?, (State::Cancelled, Some(false)));
    }
    Ok(())
}

impl PoolStory {
    /// The member is paused, and has accepted the child.
    pub(super) fn queue_on_first(&mut self, key: Option<&str>) -> Told<JobId> {
        let draft = Draft { key: key.map(Into::into), ..self.story().draft("quick") };
        let job = self.world().submit(0, vec![draft])[0];
        self.await_placement()?;
        self.pause(FIRST);
        self.idle(10)?;
        assert_eq!(self.world().status(FIRST).map(|it| it.queued), Some(1));
        Ok(job)
    }

    /// The original is frozen meanwhile, and the clone is gone afterwards.
    fn run_on_a_clone(&mut self, job: JobId) -> Told {
        let world = self.world();
        let site = world.site(FIRST).copy();
        world.hang_up(MEMBER);
        world[MEMBER].paused_until = Duration::MAX;
        world.install(SPARE, site);
        self.idle(20)?;
        self.renew_lease(SPARE)?;
        self.resume(SPARE);
        self.step_until(|pool| pool.has_run(job))?;
        self.idle(5)?;
        self.world().remove_copy(SPARE);
        self.world().checker.note_gap();
        Ok(())
    }

    /// The pool is off, so that it does not hear of the run, and a member starts only what that still wants.
    pub(super) fn renew_lease(&mut self, copy: usize) -> Told {
        let (mut children, mut next) = (Vec::new(), Some(0));
        while let Some(entry) = next {
            let part = self.ask(copy, Command::ExportFrom { entry })?;
            let rows = part["rows"].as_array().into_iter().flatten();
            children.extend(rows.filter_map(|it| it["job"].as_str()?.parse::<JobId>().ok()));
            next = part["next"].as_u64();
        }
        let time_ms = self.world().clock(Who::Copy(copy)).wall_ms;
        self.world().forge_order(copy, Order::Keep(children, time_ms));
        self.idle(1)
    }

    fn mirrors_of_first(&mut self) -> [usize; 3] {
        let world = self.world();
        let mirrors = world.status(FIRST).expect("it runs").journal.mirrors;
        let is_mirror =
            |&it: &usize| mirrors.iter().any(|of| of.address == world.nodes[it].address);
        Vec::from_iter((0..world.nodes.len()).filter(is_mirror)).try_into().expect("it has three")
    }

    fn snapshot_the_relay(&mut self) -> Told<Vec<FakeDisk>> {
        self.idle(5)?;
        Ok(self.world().nodes.iter().map(|node| node.disk.copy()).collect())
    }

    /// Only those who have committed anything since have a gap.
    fn restore_the_relay(&mut self, disks: &[FakeDisk]) {
        let world = self.world();
        world.checker.note_gap();
        world.epoch_may_change = true;
        disks.iter().enumerate().for_each(|(node, disk)| world.swap_mirror_disk(node, disk));
    }
}
