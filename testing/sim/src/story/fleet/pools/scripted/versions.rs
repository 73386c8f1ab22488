//! Which definition of its task a job runs, while the members are being updated.

use super::{FIRST, HOST, POOL, PoolStory, SECOND, SUCCEEDED, Told};
use crate::world::{MEMBERS, Stop, Who};
use sealrun_client::core::Draft;
use sealrun_protocol::{Hash, JobId, RowName};

const OLD: &str = "tasks.slow = { command";
const NEW: &str = "tasks.slow = { env.VERSION = '2', command";

#[test]
fn a_sheet_keeps_its_definition_through_a_rollout_and_a_restart_of_its_pool() -> Told {
    let mut pool = PoolStory::sure()?;
    let first = pool.submit_row(1);
    let old = pool.definition_of(first)?;
    MEMBERS.for_each(|member| pool.redefine(member, OLD, NEW));
    // The pool has yet to hear of that.
    let second = pool.submit_row(1);
    pool.idle(20)?;
    pool.world().stop(POOL, Stop::Kill);
    pool.idle(60)?;
    assert!(!pool.has_run(second));

    pool.redefine(SECOND, NEW, OLD);
    assert_eq!(pool.definition_of(second)?, old);
    let other = pool.submit_row(2);
    assert_ne!(pool.definition_of(other)?, old);
    Ok(())
}

#[test]
fn a_member_hands_back_a_child_whose_task_it_has_changed() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let first = pool.submit_row(1);
    let old = pool.definition_of(first)?;
    // The pool gives it one more job before it hears of the pause.
    pool.pause(FIRST);
    let second = pool.submit_row(1);
    pool.step_until(|pool| pool.world().status(FIRST).is_some_and(|it| it.queued == 1))?;
    pool.redefine(FIRST, OLD, NEW);
    pool.resume(FIRST);
    pool.idle(20)?;
    assert!(!pool.has_run(second));
    pool.resume(SECOND);
    assert_eq!(pool.definition_of(second)?, old);
    Ok(())
}

#[test]
fn a_sheet_of_which_nothing_has_run_takes_the_new_definition() -> Told {
    let mut pool = PoolStory::sure()?;
    let earlier = pool.submit_row(1);
    let old = pool.definition_of(earlier)?;
    let first = pool.submit_row(2);
    pool.await_placement()?;
    MEMBERS.for_each(|member| pool.redefine(member, OLD, NEW));
    for row in [first, pool.submit_row(2), pool.submit_row(2)] {
        assert_ne!(pool.definition_of(row)?, old);
    }
    Ok(())
}

#[test]
fn a_sheet_keeps_the_definition_of_a_job_that_its_pool_still_waits_for() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let first = pool.submit_row(1);
    pool.step_until(|pool| pool.has_run(first))?;
    pool.world().switch_off(Who::Copy(FIRST));
    pool.resume(SECOND);
    pool.idle(20)?;
    let second = pool.submit_row(1);
    pool.step_until(|pool| pool.world().status(0).is_some_and(|it| it.running == 2))?;
    [HOST, SECOND].into_iter().for_each(|member| pool.redefine(member, OLD, NEW));
    pool.idle(60)?;
    assert!(!pool.has_run(second));
    Ok(())
}

#[test]
fn members_that_are_off_have_no_vote() -> Told {
    let mut pool = PoolStory::sure()?;
    [FIRST, SECOND].into_iter().for_each(|it| pool.world().switch_off(Who::Copy(it)));
    pool.redefine(HOST, OLD, NEW);
    pool.idle(20)?;
    let job = pool.submit_row(1);
    pool.definition_of(job).map(drop)
}

impl PoolStory {
    fn submit_row(&mut self, sheet: u8) -> JobId {
        let draft = Draft { sheet: Some(RowName([sheet; 16])), ..self.story().draft("slow") };
        self.world().submit(0, vec![draft])[0]
    }

    pub(super) fn redefine(&mut self, member: usize, from: &str, to: &str) {
        let text = self.world().site(member).settings.replace(from, to);
        self.world().reload(member, text);
    }

    fn definition_of(&mut self, job: JobId) -> Told<Hash> {
        assert_eq!(self.await_ending(job)?, SUCCEEDED);
        Ok(self.world().checker.outcome(job).and_then(|it| it.definition).expect("it has run"))
    }
}
