//! Scripted stories of a pool whose members have one slot each, and whose tasks end well.

mod gaps;
mod members;
mod moves;
mod orders;
mod placement;
mod results;
mod sweeps;
mod turns;
mod versions;

use super::{HOST, PoolStory, Told};
use crate::{
    dice::Dice,
    world::{MEMBERS, Sizes, Who},
};
use sealrun_protocol::{JobId, job::State};
use sealrun_worker::Command;
use std::time::Duration;

const POOL: Who = Who::Copy(0);
/// The members that are not the host.
const FIRST: usize = HOST + 1;
const SECOND: usize = HOST + 2;
const SUCCEEDED: (State, Option<bool>) = (State::Succeeded, Some(true));
const MAY_HAVE_RUN: (State, Option<bool>) = (State::Interrupted, None);

impl PoolStory {
    fn sure() -> Told<Self> {
        let mut pool = Self::begin(Dice::new(0), &[1])?;
        let world = pool.world();
        (world.are_tasks_sure, world.tampering_percent) = (true, 0);
        world.supervisors_survive_percent = 100;
        world.set_output_sizes(Sizes { percent: 0, pieces: vec![0] });
        Ok(pool)
    }

    /// The other members are paused.
    fn with_only(member: usize) -> Told<Self> {
        let mut pool = Self::sure()?;
        MEMBERS.filter(|&it| it != member).for_each(|other| pool.pause(other));
        pool.idle(10).map(|()| pool)
    }

    fn idle(&mut self, seconds: u64) -> Told {
        self.world().run_for(Duration::from_secs(seconds))
    }

    fn step_until(&mut self, is_done: impl Fn(&mut Self) -> bool) -> Told {
        let give_up_at = self.world().now + Duration::from_secs(180);
        while !is_done(self) {
            assert!(self.world().now < give_up_at, "stuck: {:?}", self.world().status(0));
            self.world().run_for(Duration::from_micros(200))?;
        }
        Ok(())
    }

    fn pause(&mut self, copy: usize) {
        self.world().command(copy, Command::Pause { task: None });
    }

    fn resume(&mut self, copy: usize) {
        self.world().command(copy, Command::Resume { pause: None, task: None });
    }

    fn ask(&mut self, copy: usize, command: Command) -> Told<serde_json::Value> {
        self.world().access.answer = None;
        self.world().command_to_confirm(copy, command);
        self.step_until(|pool| pool.world().access.answer.is_some())?;
        Ok(self.world().access.answer.take().and_then(Result::ok).expect("it has obeyed"))
    }

    fn submit(&mut self, task: &str) -> JobId {
        let draft = self.story().draft(task);
        self.world().submit(0, vec![draft])[0]
    }

    fn place(&mut self, task: &str) -> Told<JobId> {
        let job = self.submit(task);
        self.await_placement().map(|()| job)
    }

    /// Returns once the pool has chosen a member, and before it has told that.
    fn await_placement(&mut self) -> Told {
        self.step_until(|pool| {
            let members = pool.world().status(0).and_then(|it| it.members);
            members.iter().flatten().any(|it| serde_json::json!(it)["jobs"] == 1)
        })
    }

    fn start(&mut self, task: &str) -> Told<JobId> {
        let job = self.submit(task);
        self.step_until(|pool| pool.has_run(job)).map(|()| job)
    }

    fn has_run(&mut self, job: JobId) -> bool {
        self.world().checker.has_run(job)
    }

    fn ending(&mut self, job: JobId) -> Option<(State, Option<bool>)> {
        self.world().checker.outcome(job).map(|it| (it.state, it.started))
    }

    fn await_ending(&mut self, job: JobId) -> Told<(State, Option<bool>)> {
        self.step_until(|pool| pool.ending(job).is_some())?;
        Ok(self.ending(job).expect("it has come"))
    }
}
