//! A sweep is cancelled as a set, while the pool or a member is frozen, restored or cloned.
//!
//! A member may start what it holds until it hears of the cancel. No other job of the set may start.

use super::{PoolStory, Told};
use crate::{
    Promise,
    story::questions::require,
    world::{COPIES, Stop, Who},
};
use sealrun_client::{Reach, store::Target};
use sealrun_protocol::{JobId, message::ClientMessage};
use sealrun_worker::machine::Activity;

const STEPS: usize = 60;

impl PoolStory {
    pub(super) fn cancel_a_sweep(&mut self) -> Told {
        let story = self.story();
        story.world.query(0, ClientMessage::Tasks);
        story.wait_for(|story| story.open_queries())?;
        story.world.weather = story.choose_weather();
        let dice = &mut story.world.dice;
        let (task, reach) =
            (dice.pick(&["single", "slow"]), dice.pick(&[Reach::Running, Reach::Queued]));
        let (cancel_at, harm_at) = (1 + dice.below(STEPS / 3), dice.below(STEPS / 2));
        let gap_ms = dice.pick(&[10, 60, 200]);
        let drafts = (0..=40).map(|_| story.draft(task)).collect();
        let mut jobs = story.world.submit(0, drafts);
        let other = jobs.pop().expect("the client is up");
        tracing::debug!("a set of {task} jobs is cancelled with {reach:?}");

        let mut most_starts = None;
        for step in 0..STEPS {
            if step == cancel_at {
                let targets = jobs.iter().copied().map(Target::Job).collect();
                self.world().transact(0, |it| it.cancel_set(targets, reach));
            }
            if step == harm_at {
                self.harm_a_worker();
            }
            let gap = self.world().dice.millis(1, gap_ms);
            self.world().run_for(gap)?;
            if most_starts.is_none() && jobs.iter().any(|&job| self.story().is_cancelled(job)) {
                most_starts = self.held_by_members().map(|held| held + self.starts_of(&jobs));
            }
        }
        self.calm()?;

        let (starts, story) = (self.starts_of(&jobs), self.story());
        if jobs.iter().any(|&job| story.is_cancelled(job)) {
            story.world.report.count("pool: a sweep was cancelled as a set");
        }
        let is_stopped = |&job: &JobId| story.is_cancelled(job) && story.world.checker.has_run(job);
        let goes_too_far =
            story.is_cancelled(other) || reach == Reach::Queued && jobs.iter().any(is_stopped);
        require(!goes_too_far, Promise::Truth, "a set cancelled a job that it does not reach")?;
        let is_within = most_starts.is_none_or(|most| starts <= most);
        require(is_within, Promise::P4, "the pool gave out a job after its set was cancelled")
    }

    fn harm_a_worker(&mut self) {
        let (who, world) = (Who::Copy(self.any_worker()), self.world());
        match world.dice.below(5) {
            0 => world[who].paused_until = world.now + world.dice.millis(1000, 30_000),
            1 => world.stop(who, Stop::Kill),
            2 => world.stop(who, Stop::PowerLoss),
            _ => self.lose_a_disk(),
        }
    }

    fn starts_of(&mut self, jobs: &[JobId]) -> usize {
        jobs.iter().filter(|&&job| self.world().checker.has_run(job)).count()
    }

    /// `None` while the pool has two copies, or is not serving.
    fn held_by_members(&mut self) -> Option<usize> {
        let world = &*self.world();
        let copies = Vec::from_iter(world.installed().filter(|&copy| copy < COPIES));
        let [copy] = copies[..] else { return None };
        let members = world.status(copy).filter(|it| it.state == Activity::Serving)?.members?;
        members.iter().map(|it| Some(serde_json::json!(it)["jobs"].as_u64()? as usize)).sum()
    }
}
