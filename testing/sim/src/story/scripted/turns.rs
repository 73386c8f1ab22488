//! Which job goes next, and with what.

use super::WORKER;
use crate::{
    Violation,
    dice::Dice,
    story::Story,
    world::{Sizes, Stop},
};
use sealrun_client::{Priority, core::Draft};
use sealrun_protocol::JobId;

#[test]
fn a_large_job_does_not_starve() -> Result<(), Violation> {
    let mut story = Story::with_needs(Dice::new(0), 8)?;
    story.world.change_grant(0, Some(Vec::new()));
    story.calm()?;
    story.guests_card()?;
    let large = story.draft("large");
    let passed =
        story.count_overtakers(&[(crate::story::grants::GUEST, "small", 60)], 0, vec![large])?;
    assert!(passed <= 4, "{passed}");
    Ok(())
}

#[test]
fn smaller_jobs_get_more_turns() -> Result<(), Violation> {
    let mut story = Story::with_needs(Dice::new(0), 8)?;
    story.world.add_setting(
        0,
        "tasks.half = { command = ['/half', '{n}'], params.n.type = 'int', needs.cpus = 4 }",
    );
    story.make_tasks_sure();
    let [half, small] = ["half", "small"].map(|task| story.flood(0, task, 120));
    story.step_until(|story| story.count_runs(&half) >= 50)?;
    assert!((75..=120).contains(&story.count_runs(&small)), "{}", story.count_runs(&small));
    Ok(())
}

#[test]
fn priorities_order_a_users_own_jobs_of_all_tasks() -> Result<(), Violation> {
    for (flood, task) in [("slow", "slow"), ("small", "slow"), ("slow", "fold"), ("small", "large")]
    {
        for (priority, expected) in [(Priority::Urgent, 0..3), (Priority::Low, 34..37)] {
            let mut story = Story::with_needs(Dice::new(0), 2)?;
            let draft = Draft { priority, ..story.draft(task) };
            let passed = story.count_overtakers(&[(0, flood, 40)], 0, vec![draft])?;
            assert!(expected.contains(&passed), "{passed} {flood} passed a {priority} {task}");
        }
    }
    Ok(())
}

#[test]
fn a_priority_outlasts_a_restart() -> Result<(), Violation> {
    let mut story = Story::with_needs(Dice::new(0), 1)?;
    story.make_tasks_sure();
    let low = Draft { priority: Priority::Low, ..story.draft("slow") };
    let drafts = [low].into_iter().chain((0..20).map(|_| story.draft("slow"))).collect();
    let first = story.flood(0, "slow", 10);
    let jobs = story.world.submit(0, drafts);
    story.step_until(|story| story.count_runs(&first) == 10)?;
    story.world.stop(WORKER, Stop::Kill);
    story.step_until(|story| story.world.checker.has_run(jobs[0]))?;
    assert_eq!(story.count_runs(&jobs), jobs.len());
    Ok(())
}

#[test]
fn a_gpu_stays_with_a_job_that_outlasts_its_worker() -> Result<(), Violation> {
    let mut story = Story::with_needs(Dice::new(0), 8)?;
    story.make_tasks_sure();
    let jobs = story.flood(0, "fold", 40);
    for count in (4..40).step_by(4) {
        story.step_until(|story| story.count_runs(&jobs) >= count)?;
        story.world.stop(WORKER, Stop::Kill);
        story.world.boot_later(WORKER, 100);
    }
    assert!(story.world.report.counts.contains_key("needs: given beside an adopted job"));
    story.calm()
}

impl Story {
    /// Each flood is a client, a task and a count. Once a tenth have run, `client` sends the drafts.
    /// Returns how many more start before all of those have.
    pub(in crate::story) fn count_overtakers(
        &mut self,
        floods: &[(usize, &str, usize)],
        client: usize,
        drafts: Vec<Draft>,
    ) -> Result<usize, Violation> {
        self.make_tasks_sure();
        let all = Vec::from_iter(floods.iter().flat_map(|it| self.flood(it.0, it.1, it.2)));
        self.step_until(|story| story.count_runs(&all) >= all.len() / 10)?;
        let (before, jobs) = (self.count_runs(&all), self.world.submit(client, drafts));
        self.step_until(|story| story.count_runs(&jobs) == jobs.len())?;
        Ok(self.count_runs(&all) - before)
    }

    fn make_tasks_sure(&mut self) {
        let world = &mut self.world;
        (world.are_tasks_sure, world.supervisors_survive_percent) = (true, 100);
        world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
    }

    fn flood(&mut self, client: usize, task: &str, count: usize) -> Vec<JobId> {
        let drafts = (0..count).map(|_| self.draft(task)).collect();
        let jobs = self.world.submit(client, drafts);
        assert_eq!(jobs.len(), count);
        jobs
    }

    fn count_runs(&self, jobs: &[JobId]) -> usize {
        jobs.iter().filter(|&&job| self.world.checker.has_run(job)).count()
    }
}
