//! A sweep outlasts a member that is broken or dead.

use super::{FIRST, MAY_HAVE_RUN, POOL, PoolStory, SECOND, SUCCEEDED, Told};
use crate::world::{Stop, Who, blob_of};
use sealrun_client::{Reach, core::Draft, store::Target};
use sealrun_protocol::{
    JobId, Secret,
    job::{Replaces, State},
};
use sealrun_worker::Command;
use std::time::Duration;

const MEMBER: Who = Who::Copy(FIRST);

#[test]
fn a_broken_member_is_set_aside_until_it_is_mended() -> Told {
    let mut pool = PoolStory::sure()?;
    pool.world().broken = vec![FIRST];
    let failed = pool.sweep_of(100)?;
    assert!((5..=11).contains(&failed.len()), "{} failed", failed.len());
    assert_eq!(pool.set_aside(), 1);

    // It is due to be tried out, and the others are busy.
    pool.idle(600)?;
    let retries = Vec::from_iter(failed.iter().map(|&job| pool.retry(job)));
    for job in retries {
        assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    }

    pool.world().broken.clear();
    assert_eq!(pool.sweep_of(20)?, []);
    assert_eq!(pool.set_aside(), 0);
    Ok(())
}

#[test]
fn a_sweep_that_fails_everywhere_sets_no_member_aside() -> Told {
    let mut pool = PoolStory::sure()?;
    pool.world().broken = Vec::from_iter(crate::world::MEMBERS);
    assert_eq!(pool.sweep_of(60)?.len(), 60);
    assert_eq!(pool.set_aside(), 0);
    pool.world().broken.clear();
    assert_eq!(pool.sweep_of(1)?, []);
    assert_eq!(pool.set_aside(), 0);
    Ok(())
}

#[test]
fn an_abandoned_job_has_one_outcome_and_is_stopped_when_its_member_returns() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("marathon")?;
    pool.resume(SECOND);
    pool.world()[MEMBER].paused_until = Duration::MAX;
    pool.world().cancel(0, job);
    pool.idle(60)?;
    assert_eq!(pool.ending(job), None);
    pool.abandon(job);
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);

    // The cancels that were on their way are lost.
    pool.world().stop(POOL, Stop::Kill);
    pool.world().stop(MEMBER, Stop::Kill);
    pool.idle(60)?;
    assert_eq!(pool.world().status(FIRST).expect("it is back").running, 0);
    pool.calm()
}

#[test]
fn a_pool_that_restarts_still_abandons_a_job() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("marathon")?;
    pool.world().switch_off(MEMBER);
    pool.abandon(job);
    pool.idle(3)?;
    pool.world().switch_off(Who::Client(0));
    pool.world().stop(POOL, Stop::PowerLoss);
    pool.idle(60)?;
    assert_eq!(pool.world().status(0).expect("it is back").running, 0);
    pool.world().switch_on(Who::Client(0));
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);
    Ok(())
}

#[test]
fn a_member_that_soon_answers_ends_an_abandoned_job_itself() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("marathon")?;
    pool.world()[MEMBER].paused_until = pool.world().now + Duration::from_secs(5);
    pool.abandon(job);
    assert_eq!(pool.await_ending(job)?, (State::Cancelled, Some(true)));
    Ok(())
}

#[test]
fn a_member_that_returns_starts_no_abandoned_job() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.queue_on_first_member()?;
    pool.world().switch_off(MEMBER);
    pool.abandon(job);
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);
    pool.world().switch_off(POOL);
    pool.world().switch_on(MEMBER);
    pool.idle(30)?;
    assert_eq!(pool.queued_on(FIRST), 1);
    pool.resume(FIRST);
    pool.idle(60)?;
    assert_eq!(pool.queued_on(FIRST), 0);
    pool.calm()?;
    assert!(!pool.has_run(job));
    Ok(())
}

#[test]
fn a_child_that_its_pool_still_wants_keeps_its_place() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.queue_on_first_member()?;
    pool.idle(60)?;
    // So it cannot be sent again.
    pool.world().switch_off(POOL);
    pool.resume(FIRST);
    pool.step_until(|pool| pool.has_run(job))
}

#[test]
fn a_member_keeps_the_output_of_an_abandoned_job() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("slow")?;
    pool.world()[MEMBER].paused_until = Duration::MAX;
    pool.abandon(job);
    assert_eq!(pool.await_ending(job)?, MAY_HAVE_RUN);
    pool.world()[MEMBER].paused_until = Duration::ZERO;
    pool.idle(300)?;
    let kept = pool.ask(FIRST, Command::Uncollected { from: JobId::default() })?;
    assert_eq!(kept["rows"][0]["job"], serde_json::json!(pool.world().checker.child_of(job)));
    pool.calm()
}

#[test]
fn a_member_keeps_a_jobs_inputs_for_a_while() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let copies = |pool: &mut PoolStory| {
        pool.world().site(FIRST).disk.folder("blobs").names().unwrap_or_default().len()
    };
    let (before, inputs) = (copies(&mut pool), blob_of(Secret([7; 32]), 40));
    let draft = Draft { inputs: Some(inputs), ..pool.story().draft("quick") };
    let job = pool.world().submit(0, vec![draft])[0];
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    pool.idle(300)?;
    assert!(copies(&mut pool) > before);
    pool.idle(400)?;
    assert_eq!(copies(&mut pool), before);
    Ok(())
}

impl PoolStory {
    fn abandon(&mut self, job: JobId) {
        let cancelled =
            self.world().transact(0, |it| it.cancel_set(vec![Target::Job(job)], Reach::Abandon));
        cancelled.expect("the client is up");
    }

    fn queue_on_first_member(&mut self) -> Told<JobId> {
        let job = self.place("slow")?;
        self.pause(FIRST);
        self.idle(10)?;
        assert_eq!(self.queued_on(FIRST), 1);
        Ok(job)
    }

    /// Returns the jobs that failed.
    fn sweep_of(&mut self, count: usize) -> Told<Vec<JobId>> {
        let keyed = |draft: Draft| Draft { key: Some(format!("S{}", draft.params["n"])), ..draft };
        let drafts = (0..count).map(|_| keyed(self.story().draft("slow"))).collect();
        let mut failed = Vec::new();
        for job in self.world().submit(0, drafts) {
            failed.extend((self.await_ending(job)? != SUCCEEDED).then_some(job));
        }
        Ok(failed)
    }

    fn retry(&mut self, job: JobId) -> JobId {
        let checker = &self.world().checker;
        let key = checker.request(job).and_then(|it| it.key.clone());
        let replaces = checker.outcome_digest(job).map(|digest| Replaces::Any(job, digest));
        let draft = Draft { key, replaces, ..self.story().draft("slow") };
        self.world().submit(0, vec![draft])[0]
    }

    fn set_aside(&mut self) -> usize {
        let members = self.world().status(0).and_then(|it| it.members).expect("it is a pool");
        members.iter().filter(|it| serde_json::json!(it)["set_aside_for"][0] == "slow").count()
    }
}
