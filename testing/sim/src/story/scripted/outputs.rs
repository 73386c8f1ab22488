//! Stories of a job's folder, and of another copy of the worker that has less of it.

use super::{HOUR, WORKER, witnesses::SECOND};
use crate::{
    Promise, Violation,
    story::{Story, questions::require},
    world::{Site, Sizes, Stop},
};
use sealrun_protocol::{
    JobId,
    job::State,
    message::{ClientMessage, Stream},
};

/// Two chunks, and enough to be sealed in place.
const MEDIUM: u32 = 33;
const LARGE: u32 = 353;

#[test]
fn a_job_whose_folder_was_restored_under_it_does_not_succeed() -> Result<(), Violation> {
    for seed in 0..8 {
        let (mut story, backup, job) = Story::with_a_job_of(seed, MEDIUM)?;
        if story.runs(job)? {
            story.world.restore_in_place(0, backup);
        }
        story.calm()?;
    }
    Ok(())
}

#[test]
fn a_log_is_not_read_from_a_file_that_is_being_sealed() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, _, job) = Story::with_a_job_of(seed, LARGE)?;
        story.step_until_it_has_holes(job)?;
        story.world.query(0, ClientMessage::Log(job, Stream::Stdout, 0));
        story.world.run_for(SECOND / 10)?;
    }
    Ok(())
}

/// Errors make the chunks finish out of order.
#[test]
fn no_hole_is_made_before_the_listing_is_sealed() -> Result<(), Violation> {
    for seed in 0..24 {
        let (mut story, _, job) = Story::with_a_job_of(seed, LARGE)?;
        story.world[WORKER].io_errors_until = story.world.now + 10 * SECOND;
        story.step_until_it_has_holes(job)?;
    }
    Ok(())
}

/// The restore takes the sealed copy, so only the mirrors have the bytes of the holes.
#[test]
fn a_hollow_folder_outlasts_a_restore_of_the_workers() -> Result<(), Violation> {
    for (seed, mirrors_lag) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut story, mut backup, job) = Story::with_a_job_of(seed, LARGE)?;
        // Output that is changed is rightly interrupted.
        story.world.tampering_percent = 0;
        if mirrors_lag {
            story.runs(job)?;
            (0..3).for_each(|node| story.world.refuse_blobs(node, true));
            story.world.run_for(10 * SECOND)?;
            (0..3).for_each(|node| story.world.refuse_blobs(node, false));
        }
        story.step_until_it_has_holes(job)?;
        let world = &mut story.world;
        world.stop(WORKER, Stop::Kill);
        backup.outputs = world.copies[0].as_ref().expect("the only one").site.outputs.clone();
        world.restore_in_place(0, backup);
        story.calm()?;
        let is_whole =
            story.world.checker.outcome(job).is_some_and(|it| it.state != State::Interrupted);
        require(is_whole, Promise::P6, "a restore of the worker's folder cost a finished run")?;
    }
    Ok(())
}

/// The clone gives the job up, so only the original's half-sealed blob has the bytes of its holes.
#[test]
fn a_copy_that_is_overtaken_while_it_seals_keeps_the_output() -> Result<(), Violation> {
    for seed in 0..8 {
        let (mut story, backup, job) = Story::with_a_job_of(seed, LARGE)?;
        story.step_until_it_has_holes(job)?;
        let world = &mut story.world;
        world.hang_up(WORKER);
        world[WORKER].paused_until = world.now + HOUR;
        world.install(1, backup);
        story.wait_for(Story::open_work)?;
        story.world.remove_copy(1);
        story.world.resume(WORKER);
        story.calm()?;
        story.world.run_for(10 * SECOND)?;
    }
    Ok(())
}

/// The clone was made before the task wrote its last bytes, and dies once its blob is stored.
#[test]
fn a_folder_outlasts_the_partial_result_that_a_clone_made_of_it() -> Result<(), Violation> {
    for seed in 0..8 {
        let (mut story, _, job) = Story::with_a_job_of(seed, MEDIUM)?;
        if !story.runs(job)? {
            continue;
        }
        let world = &mut story.world;
        let original = world.copies[0].as_mut().expect("the only one");
        let clone = original.site.copy();
        original.is_disabled = true;
        world.stop(WORKER, Stop::Kill);
        world.run_for(2 * SECOND)?;
        world.install(1, clone);
        let is_stored = |story: &mut Story| story.world.nodes.iter().any(|it| it.usage()[1] > 0);
        story.step_until(is_stored)?;
        // Its blob still gets through, but no further entry does.
        story.world.nodes.iter_mut().for_each(|node| node.stuck_until = HOUR);
        story.world.run_for(SECOND)?;
        story.world.remove_copy(1);
        for node in 0..3 {
            story.world.stop(crate::world::Who::Node(node), Stop::Kill);
            story.world.nodes[node].stuck_until = Default::default();
        }
        story.world.copies[0].as_mut().expect("the original").is_disabled = false;
        story.world.boot_later(WORKER, 10);
        story.calm()?;
        story.world.run_for(10 * SECOND)?;
    }
    Ok(())
}

impl Story {
    /// With a backup from before the job, whose result is sealed in place if it is large.
    fn with_a_job_of(seed: u64, pieces: u32) -> Result<(Self, Site, JobId), Violation> {
        let mut story = Self::settled(seed)?;
        let (draft, world) = (story.draft("slow"), &mut story.world);
        (world.supervisors_survive_percent, world.in_place_percent) = (100, 100);
        world.copies[0].as_mut().expect("the only one").site.outputs.is_tight = true;
        let backup = world.copies[0].as_ref().expect("the only one").site.copy();
        world.set_output_sizes(Sizes { percent: 100, pieces: vec![pieces] });
        let job = world.submit_for_one_blob(0, draft);
        Ok((story, backup, job))
    }

    fn step_until_it_has_holes(&mut self, job: JobId) -> Result<(), Violation> {
        self.step_until(|Self { world, .. }| {
            world.report.counts.contains_key("output: released")
                || world.checker.outcome(job).is_some()
        })
    }

    /// Returns at its start. Later jobs leave nothing.
    fn runs(&mut self, job: JobId) -> Result<bool, Violation> {
        let checker = |story: &Self| {
            (story.world.checker.has_run(job), story.world.checker.outcome(job).is_some())
        };
        self.step_until(|story| checker(story) != (false, false))?;
        self.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        Ok(checker(self).0)
    }
}
