//! Power cuts while small results are erased, or carried forward where they lie.

use super::{DAY, HOUR, WORKER, witnesses::SECOND};
use crate::{
    Promise, Violation,
    story::{Story, questions::require},
    world::{Stop, Who},
};
use sealrun_protocol::message::ClientMessage;
use std::time::Duration;

/// Less than each result.
const RESULT_BYTES: u64 = 75_000;

#[test]
fn a_power_cut_during_a_deletion_damages_nothing_and_leaves_nothing() -> Result<(), Violation> {
    for seed in 0..24 {
        let mut story = Story::settled(seed)?;
        // The calm's own job may have had such a result too, which is not deleted.
        let size = story.world.large_output_bytes as u64;
        let kept = Vec::from_iter(story.world.nodes.iter().map(|it| it.usage()[0] / size * size));
        let jobs = story.leave_small_results(4)?;
        story.wait_for(Story::lagging_mirrors)?;
        let world = &mut story.world;
        world.run_for(3 * SECOND)?;
        for &job in &jobs {
            world.checker.note_release(job, true);
            world.query(0, ClientMessage::Delete(job));
        }
        world[WORKER].slow_disk_until = Duration::MAX;
        // From the moment that the deletion is committed, the mirrors hear no more.
        let committed = |story: &Story| story.world.status(0).map(|it| it.journal.committed);
        let before = committed(&story);
        while committed(&story) == before {
            story.world.run_through_event_at(WORKER)?;
        }
        story.world.nodes.iter_mut().for_each(|node| node.deaf_until = Duration::MAX);
        story.world.run_for(SECOND / 1000)?;
        story.world.stop(WORKER, Stop::PowerLoss);
        story.calm()?;
        for job in jobs {
            story.ask(0, &ClientMessage::Delete(job))?;
        }
        story.world.run_for(6 * SECOND)?;
        let is_sound = !story.world.report.counts.contains_key("state: a worker repaired damage");
        require(is_sound, Promise::P6, "a power cut left a journal that looks damaged")?;
        let is_freed = story
            .world
            .nodes
            .iter()
            .zip(kept)
            .all(|(it, kept)| it.usage()[0] < kept + RESULT_BYTES);
        require(is_freed, Promise::Custody, "a mirror keeps a deleted result")?;
    }
    Ok(())
}

#[test]
fn a_power_cut_just_as_a_result_is_erased_leaves_no_damage() -> Result<(), Violation> {
    for seed in 0..24 {
        let mut story = Story::settled(seed)?;
        let jobs = story.leave_small_results(4)?;
        story.wait_for(Story::lagging_mirrors)?;
        let node = (0..3).max_by_key(|&node| story.world.nodes[node].usage()[0]).expect("three");
        let used = move |story: &Story| story.world.nodes[node].disk.used_bytes();
        let before = used(&story);
        for job in jobs {
            story.world.checker.note_release(job, true);
            story.world.query(0, ClientMessage::Delete(job));
        }
        story.world[Who::Node(node)].slow_disk_until = Duration::MAX;
        story.step_until(|story| used(story) + RESULT_BYTES / 2 < before)?;
        story.world.stop(Who::Node(node), Stop::PowerLoss);
        let is_sound = !story.world.nodes[node].fails_scrub();
        require(is_sound, Promise::P6, "a power cut left a mirror that looks damaged")?;
    }
    Ok(())
}

/// The mirrors have the entry that carries the results, and the worker has only the results.
#[test]
fn a_worker_that_lost_a_compaction_fetches_no_result_again() -> Result<(), Violation> {
    for seed in 0..4 {
        let mut story = Story::settled(seed)?;
        story.leave_small_results(6)?;
        story.world.leap(2 * HOUR);
        story.calm()?;
        let world = &mut story.world;
        world[WORKER].slow_disk_until = Duration::MAX;
        world.leap(8 * DAY);
        let backup = world.copies[0].as_ref().expect("the only one").site.copy();
        let before = backup.disk.used_bytes();
        let logs = |story: &Story| story.world.nodes.iter().map(|it| it.usage()[0]).sum::<u64>();
        let level = logs(&story);
        story.step_until(|story| logs(story) > level + 3 * 2000)?;
        story.world.install(0, backup);
        story.world[WORKER].slow_disk_until = Duration::ZERO;
        for _ in 0..5000 {
            story.world.run_for(SECOND / 1000)?;
            let used = story.world.disk(Who::Copy(0)).map_or(0, |disk| disk.used_bytes());
            require(used < before + 2 * RESULT_BYTES, Promise::Custody, "a restart needs room")?;
        }
    }
    Ok(())
}
