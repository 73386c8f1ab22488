//! Stories of a worker's settings.

use super::WORKER;
use crate::{
    Promise, Violation,
    story::{Story, questions::require},
    world::Stop,
};
use sealrun_protocol::{JobId, job::State};
use std::time::Duration;

impl Story {
    fn expect_max_keys(&mut self, max_keys: usize) -> Result<(), Violation> {
        self.calm()?;
        let found = self.world.status(0).map(|status| status.max_keys);
        require(found == Some(max_keys), Promise::Truth, format!("max_keys is {found:?}"))
    }
}

#[test]
fn an_edit_of_a_restored_file_does_not_replace_newer_settings() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let backup = story.world.copies[0].as_ref().expect("it is the only one").site.copy();
    story.world.add_setting(0, "max_keys = 500");
    story.expect_max_keys(500)?;
    story.world.restore_in_place(0, backup);
    story.world.add_setting(0, "max_keys = 700");
    story.expect_max_keys(500)
}

#[test]
fn an_edit_after_a_reload_that_a_power_cut_undid_is_applied() -> Result<(), Violation> {
    // In some of them, the record reaches no disk.
    for seed in 0..12 {
        let mut story = Story::settled(seed)?;
        story.world.add_setting(0, "max_keys = 500");
        story.world.stop(WORKER, Stop::PowerLoss);
        story.world.add_setting(0, "max_keys = 700");
        story.expect_max_keys(700)?;
    }
    Ok(())
}

#[test]
fn an_old_copy_that_counted_more_reloads_does_not_replace_newer_settings() -> Result<(), Violation>
{
    let mut story = Story::settled(0)?;
    let site = |story: &Story| story.world.copies[0].as_ref().expect("the only one").site.copy();
    let common = site(&story);
    story.world.nodes.iter_mut().for_each(|node| node.deaf_until = Duration::MAX);
    for line in ["max_keys = 600", "max_keys = 700"] {
        story.world.add_setting(0, line);
        story.world.run_for(Duration::from_secs(1))?;
    }
    let old = site(&story);
    story.world.restore_in_place(0, common);
    story.calm()?;
    story.world.add_setting(0, "max_keys = 500");
    story.expect_max_keys(500)?;
    story.world.restore_in_place(0, old);
    story.expect_max_keys(500)
}

#[test]
fn only_a_reload_removes_require_key() -> Result<(), Violation> {
    let edit = |max_keys: usize, require_key: bool| {
        format!(
            "max_keys = {max_keys}\ntasks.pcr = {{ command = ['/pcr'], require_key = {require_key} }}"
        )
    };
    let mut story = Story::settled(0)?;
    story.world.add_setting(0, &edit(500, true));
    story.expect_max_keys(500)?;
    story.world.stop(WORKER, Stop::Kill);
    story.world.add_setting(0, &edit(700, false));
    story.expect_max_keys(500)?;
    story.world.add_setting(0, &edit(700, false));
    story.expect_max_keys(700)
}

const COVERED: &str =
    "tasks.align = { command = ['/align', '{n}'], params.n.type = 'int', covers = ['/genome'] }";

impl Story {
    fn with_unread_task() -> Result<(Self, Vec<JobId>), Violation> {
        let mut story = Self::settled(0)?;
        story.world.add_setting(0, COVERED);
        story.make_tasks_sure();
        let jobs = story.flood(0, "align", 3);
        story.expect_waiting(&jobs)?;
        Ok((story, jobs))
    }

    fn expect_waiting(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        self.world.run_for(Duration::from_secs(60))?;
        let queued = self.world.status(0).map(|it| it.queued);
        assert_eq!((self.count_runs(jobs), queued), (0, Some(jobs.len())));
        Ok(())
    }

    fn answer_readings(&mut self, contents: Option<&str>) {
        let readings = self.world.take_readings(0);
        readings.into_iter().for_each(|it| self.world.answer_reading(0, it, contents));
    }

    fn expect_success(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        self.step_until(|story| jobs.iter().all(|&it| story.world.checker.outcome(it).is_some()))?;
        let state = |&job| self.world.checker.outcome(job).map(|it| it.state);
        assert!(jobs.iter().map(state).all(|it| it == Some(State::Succeeded)));
        Ok(())
    }
}

#[test]
fn files_that_hang_or_are_missing_hold_up_only_their_own_task() -> Result<(), Violation> {
    let (mut story, jobs) = Story::with_unread_task()?;
    let others = story.flood(0, "slow", 3);
    story.expect_success(&others)?;
    story.answer_readings(None);
    story.expect_waiting(&jobs)?;
    story.answer_readings(Some("ACGT"));
    story.expect_success(&jobs)
}

#[test]
fn a_reading_from_before_a_reload_approves_nothing() -> Result<(), Violation> {
    let (mut story, jobs) = Story::with_unread_task()?;
    let early = story.world.take_readings(0);
    story.world.add_setting(0, &format!("max_keys = 500\n{COVERED}"));
    early.into_iter().for_each(|it| story.world.answer_reading(0, it, Some("old")));
    story.expect_waiting(&jobs)?;
    story.answer_readings(Some("new"));
    story.expect_success(&jobs)
}

#[test]
fn a_restarted_or_restored_worker_reads_its_tasks_files() -> Result<(), Violation> {
    for is_restored in [false, true] {
        let (mut story, jobs) = Story::with_unread_task()?;
        let backup = story.world.copies[0].as_ref().expect("it is the only one").site.copy();
        story.world.add_setting(0, &format!("max_keys = 500\n{COVERED}"));
        story.expect_waiting(&jobs)?;
        match is_restored {
            true => story.world.restore_in_place(0, backup),
            false => story.world.stop(WORKER, Stop::Kill),
        }
        story.expect_waiting(&jobs)?;
        story.answer_readings(Some("ACGT"));
        story.expect_success(&jobs)?;
    }
    Ok(())
}

#[test]
fn no_job_starts_while_no_slot_can_take_it() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    story.make_tasks_sure();
    story.world.set_slot_fault(0, Some("it has no cgroup"));
    let jobs = story.flood(0, "slow", 3);
    story.expect_waiting(&jobs)?;
    story.world.set_slot_fault(0, None);
    story.expect_success(&jobs)
}
