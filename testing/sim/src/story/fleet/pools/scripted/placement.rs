//! Which member gets a job, when some have other work or little room.

use super::{FIRST, HOST, PoolStory, SECOND, SUCCEEDED, Told};
use crate::{
    story::fleet::{ADA, pools::name},
    world::{Confirmed, blob_of},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{Identity, JobId, Secret, pool::Order};

/// Less than the margin that a worker never promises.
const NEARLY_FULL: Option<u64> = Some(32 << 20);

#[test]
fn a_pools_job_leaves_a_member_that_has_other_work() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.occupy_first_member()?;
    let job = pool.place("slow")?;
    pool.idle(10)?;
    assert_eq!(pool.queued_on(FIRST), 1);
    pool.resume(SECOND);
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    Ok(())
}

#[test]
fn a_pool_prefers_an_idle_member_to_one_that_has_other_work() -> Told {
    // Between equals it goes by address, so both others are tried.
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.occupy_first_member()?;
    for idle in [HOST, SECOND] {
        pool.resume(idle);
        pool.idle(10)?;
        let job = pool.submit("slow");
        pool.run_without_first_member(job)?;
        pool.pause(idle);
    }
    Ok(())
}

#[test]
fn a_pools_job_leaves_a_member_that_has_no_room_for_its_inputs() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    [FIRST, HOST].iter().for_each(|&it| pool.world().site(it).disk.crowd(NEARLY_FULL));
    let job = pool.submit_with_inputs();
    pool.await_placement()?;
    // It stays where it can say what it lacks, until a member has that.
    pool.resume(HOST);
    for _ in 0..30 {
        pool.idle(1)?;
        assert_eq!(pool.queued_on(HOST), 0);
    }
    assert_eq!(pool.queued_on(FIRST), 1);
    pool.resume(SECOND);
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    Ok(())
}

#[test]
fn a_pools_job_waits_for_a_busy_member_that_has_room_for_its_inputs() -> Told {
    let mut pool = PoolStory::with_only(SECOND)?;
    let long = pool.start("marathon")?;
    pool.world().site(FIRST).disk.crowd(NEARLY_FULL);
    pool.resume(FIRST);
    pool.idle(10)?;
    let job = pool.submit_with_inputs();
    for _ in 0..300 {
        pool.world().run_for(std::time::Duration::from_millis(100))?;
        assert_eq!(pool.queued_on(FIRST), 0);
    }
    pool.world().cancel(0, long);
    pool.run_without_first_member(job)
}

impl PoolStory {
    /// A second pool gives it a job of many days.
    fn occupy_first_member(&mut self) -> Told {
        let host = self.world().member_at(HOST).expect("it is enrolled").public().clone();
        self.fleet.edit(ADA, move |edit| {
            edit.set_pool("gpu", &[name(FIRST)], &host).map(|()| Confirmed::default())
        })?;
        self.spread_edits()?;
        let ticket = self.world().take_pool_from(HOST).expect("the host has read the roster");
        let other = Identity::from_seed(ticket.seed);
        assert_ne!(other.address(), self.world().worker.address());
        let (child, work) = self.forge_for(other.address(), 0, "marathon")?;
        self.world().order_as(&other, FIRST, Order::Run(child, work.into()));
        self.step_until(|pool| pool.has_run(child.job))?;
        self.idle(10)
    }

    fn submit_with_inputs(&mut self) -> JobId {
        let inputs = blob_of(Secret(self.world().dice.rng().bytes()), 40);
        let draft = Draft { inputs: Some(inputs), ..self.story().draft("quick") };
        self.world().submit(0, vec![draft])[0]
    }

    fn run_without_first_member(&mut self, job: JobId) -> Told {
        self.step_until(|pool| pool.has_run(job) || pool.queued_on(FIRST) > 0)?;
        assert_eq!(self.queued_on(FIRST), 0);
        assert_eq!(self.await_ending(job)?, SUCCEEDED);
        Ok(())
    }

    pub(super) fn queued_on(&mut self, member: usize) -> usize {
        self.world().status(member).expect("it runs").queued
    }
}
