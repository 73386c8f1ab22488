//! Stories of small results, which go to two members and not to the third.

use super::{DAY, HOUR, WORKER};
use crate::{
    Violation,
    story::Story,
    world::{Site, Sizes, Stop, Who},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{JobId, mailbox::Name};
use sealrun_storage::fake::FakeDisk;
use std::time::Duration;

pub(super) const SECOND: Duration = Duration::from_secs(1);

#[test]
fn results_with_different_witnesses_survive_compaction_and_a_rebuild() -> Result<(), Violation> {
    for seed in 0..3 {
        let mut story = Story::settled(seed)?;
        story.world.large_output_bytes = 4000;
        for slow in 0..3 {
            story.world.nodes[slow].lag = SECOND / 3;
            for _ in 0..20 {
                story.run_a_new_job()?;
                story.world.run_for(SECOND)?;
            }
            story.leave_small_results(2)?;
            story.world.run_for(10 * SECOND)?;
            story.world.nodes[slow].lag = Duration::ZERO;
        }
        for time in [2 * HOUR, 8 * DAY].repeat(3) {
            story.world.leap(time);
            story.world.run_for(6 * SECOND)?;
        }
        story.rebuild()?;
    }
    Ok(())
}

#[test]
fn a_clone_waits_for_a_holder_that_it_last_heard_before_a_result() -> Result<(), Violation> {
    for (seed, pause) in (0..6).flat_map(|seed| [(seed, 0), (seed, 2)]) {
        let (mut story, [witness, wiped, holder]) = Story::with_a_witness(seed)?;
        let (world, clone) = (&mut story.world, Who::Copy(1));
        for node in [witness, wiped] {
            world.nodes[node].deaf_until = world.now + 3 * SECOND;
        }
        world.install(1, world.copies[0].as_ref().expect("the original").site.copy());
        world.run_for(3 * SECOND)?;
        world[clone].paused_until = world.now + HOUR;
        world.hang_up(WORKER);
        world.run_for(3 * SECOND)?;
        story.leave_small_results(2)?;
        story.world.run_for(pause * SECOND)?;

        let world = &mut story.world;
        world.remove_copy(0);
        world.swap_mirror_disk(wiped, &FakeDisk::new());
        world.nodes[holder].deaf_until = world.now + HOUR;
        world.resume(clone);
        world.run_for(60 * SECOND)?;
        story.calm()?;
        story.audit()?;
    }
    Ok(())
}

#[test]
fn a_member_that_becomes_the_witness_while_it_is_behind_catches_up() -> Result<(), Violation> {
    for behind in 0..3 {
        let mut story = Story::settled(0)?;
        story.world.nodes[behind].deaf_until = Duration::MAX;
        // More than one window, and all of an earlier term.
        for _ in 0..60 {
            story.leave_small_results(1)?;
        }
        story.world.stop(WORKER, Stop::PowerLoss);
        story.leave_small_results(1)?;
        story.world.nodes[behind].deaf_until = Duration::ZERO;
        story.world.nodes[behind].lag = SECOND / 3;
        story.world.large_output_bytes = 4000;
        for _ in 0..40 {
            story.leave_small_results(1)?;
        }
        story.wait_for(Story::lagging_mirrors)?;
    }
    Ok(())
}

/// The owner lets the worker's disk go as soon as its status allows that.
#[test]
fn a_lone_member_that_was_the_witness_lags_until_it_has_the_results() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, [witness, others @ ..]) = Story::with_a_witness(seed)?;
        let backup = story.world.nodes[witness].disk.copy();
        story.drain_all_but(witness);
        story.world.run_for(40 * SECOND)?;
        story.world.epoch_may_change = true;
        story.world.stop(WORKER, Stop::PowerLoss);
        others.into_iter().for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
        story.world.swap_mirror_disk(witness, &backup);
        story.world.weather.latency = SECOND / 50;
        story.step_until(|story| story.lagging_mirrors().is_none())?;
        story.world.stop(Who::Node(witness), Stop::PowerLoss);
        story.rebuild()?;
    }
    Ok(())
}

#[test]
fn a_witness_that_stands_in_during_a_compaction_has_the_results() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, [_, away, holder]) = Story::with_a_witness(seed)?;
        story.world.nodes[away].deaf_until = Duration::MAX;
        story.compact()?;
        story.lose_the_worker_and(&[away, holder]);
        story.rebuild()?;
    }
    Ok(())
}

#[test]
fn a_commit_waits_for_few_of_the_results_that_a_compaction_carries() -> Result<(), Violation> {
    assert!(lose_a_holder_in_a_compaction(0)? > 1_500_000, "the witness was given the results");
    Ok(())
}

#[test]
fn nor_does_it_for_the_deposits_that_follow_the_carries() -> Result<(), Violation> {
    for entries in [8, 12, 16] {
        lose_a_holder_in_a_compaction(entries)?;
    }
    Ok(())
}

/// It falls silent after so many entries. Returns how many bytes the witness is then sent.
fn lose_a_holder_in_a_compaction(entries: u64) -> Result<u64, Violation> {
    let (mut story, [witness, away, _]) = Story::with_a_witness(0)?;
    story.leave_small_results(20)?;
    story.wait_for(Story::lagging_mirrors)?;
    let last_seq = |story: &Story| story.world.status(0).expect("it runs").journal.last_seq;
    let silent_from = last_seq(&story) + entries;
    let held = |story: &Story| story.world.nodes[witness].usage()[0];
    let at_first = held(&story);
    let (mut awaited, mut before) = (0, at_first);
    for time in [2 * HOUR, 8 * DAY, 2 * HOUR] {
        story.world.leap(time);
        for _ in 0..6000 {
            if last_seq(&story) >= silent_from {
                story.world.nodes[away].deaf_until = Duration::MAX;
            }
            story.world.run_for(SECOND / 1000)?;
            let sent = held(&story).saturating_sub(before);
            assert!(sent < 600_000, "entry {awaited} waits behind {sent} bytes");
            let journal = story.world.status(0).expect("it runs").journal;
            if journal.committed >= awaited {
                (awaited, before) = (journal.last_seq, held(&story));
            }
        }
    }
    Ok(held(&story).saturating_sub(at_first))
}

#[test]
fn a_holder_that_missed_a_compaction_is_searched_for_the_results() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, [_, away, holder]) = Story::with_a_witness(seed)?;
        let before = story.world.nodes[away].disk.copy();
        story.compact()?;
        story.lose_the_worker_and(&[holder]);
        story.world.swap_mirror_disk(away, &before);
        story.rebuild()?;
    }
    Ok(())
}

#[test]
fn the_witness_gets_a_spare_copy_of_each_uncollected_result() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, [witness, ..]) = Story::with_a_witness(seed)?;
        let jobs = story.leave_small_results(3)?;
        story.world.run_for(10 * SECOND)?;
        let world = &mut story.world;
        world.switch_off(WORKER);
        world.keeps_witnesses = false;
        world.stop(Who::Node(witness), Stop::Kill);
        world.run_for(60 * SECOND)?;
        world.leap(HOUR / 6);
        world.run_for(30 * SECOND)?;
        story.assert_three_copies(jobs)?;
    }
    Ok(())
}

#[test]
fn a_new_result_gets_its_spare_copy_within_seconds() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, _) = Story::with_a_witness(seed)?;
        story.world.keeps_witnesses = false;
        (0..3).for_each(|node| story.world.stop(Who::Node(node), Stop::Kill));
        story.world.run_for(HOUR / 5)?;
        let jobs = story.leave_small_results(3)?;
        story.world.run_for(15 * SECOND)?;
        story.world.switch_off(WORKER);
        story.assert_three_copies(jobs)?;
    }
    Ok(())
}

impl Story {
    fn assert_three_copies(&mut self, jobs: Vec<JobId>) -> Result<(), Violation> {
        let world = &mut self.world;
        for job in jobs {
            world.search_for(&world.clients[0].user.clone(), vec![(Name::Outcome(job), job)]);
            world.run_for(SECOND)?;
            assert_eq!(world.access.holders.iter().filter(|it| it.0 == job).count(), 3);
        }
        Ok(())
    }

    fn compact(&mut self) -> Result<(), Violation> {
        for time in [2 * HOUR, 8 * DAY, 2 * HOUR] {
            self.world.leap(time);
            self.world.run_for(6 * SECOND)?;
        }
        Ok(())
    }

    fn lose_the_worker_and(&mut self, nodes: &[usize]) {
        self.world.epoch_may_change = true;
        self.world.remove_copy(0);
        nodes.iter().for_each(|&node| self.world.swap_mirror_disk(node, &FakeDisk::new()));
    }

    /// Each has a key and nearly fills a message. It stays owed, since nobody collects it.
    pub(super) fn leave_small_results(&mut self, count: usize) -> Result<Vec<JobId>, Violation> {
        self.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        let draft = |_| Draft { key: Some(format!("K{}", self.drafts)), ..self.draft("quick") };
        let drafts = (0..count).map(draft).collect();
        self.world.large_outputs_percent = 100;
        let jobs = self.world.submit(0, drafts);
        self.wait_for(Self::open_work)?;
        self.world.large_outputs_percent = 0;
        Ok(jobs)
    }

    /// Looks every millisecond.
    pub(super) fn step_until(
        &mut self,
        is_done: impl Fn(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        let give_up_at = self.world.now + 120 * SECOND;
        while !is_done(self) {
            assert!(self.world.now < give_up_at, "the story does not get as far as it must");
            self.world.run_for(SECOND / 1000)?;
        }
        Ok(())
    }

    /// The nodes, with the witness first.
    pub(super) fn with_a_witness(seed: u64) -> Result<(Self, [usize; 3]), Violation> {
        let (mut story, mut nodes) = (Self::settled(seed)?, [0, 1, 2]);
        story.leave_small_results(6)?;
        story.wait_for(Self::lagging_mirrors)?;
        nodes.sort_by_key(|&node| story.world.nodes[node].usage()[0]);
        Ok((story, nodes))
    }

    fn rebuild(&mut self) -> Result<(), Violation> {
        self.world.install(0, Site::empty());
        self.calm()?;
        self.audit()
    }
}
