//! Nodes that stop in order while another is down.

use super::{WORKER, witnesses::SECOND};
use crate::{
    Violation,
    story::Story,
    world::{Stop, Who},
};
use sealrun_storage::fake::FakeDisk;
use std::time::Duration;

#[test]
fn reagents_go_on_while_a_node_is_dead_and_the_others_reboot_in_turn() -> Result<(), Violation> {
    let mut story = Story::with_a_dead_node()?;
    for (turn, node) in [0, 1, 0].into_iter().enumerate() {
        story.stop_in_order(node, Stop::PowerLoss)?;
        story.start_node(node)?;
        story.run_reagent(&format!("FC{turn}a"))?;
        story.world.stop(WORKER, Stop::PowerLoss);
        story.run_reagent(&format!("FC{turn}b"))?;
    }
    story.world.switch_on(Who::Node(2));
    story.calm()?;
    story.audit()
}

#[test]
fn a_mark_counts_only_once() -> Result<(), Violation> {
    let mut story = Story::with_a_dead_node()?;
    story.stop_in_order(0, Stop::PowerLoss)?;
    let marked = story.world.nodes[0].disk.copy();
    story.start_node(0)?;
    story.run_reagent("FC1")?;
    assert!(story.is_doubted_on(&marked)?);
    Ok(())
}

#[test]
fn a_mark_is_void_once_its_node_has_run_on_another_disk() -> Result<(), Violation> {
    let mut story = Story::with_a_dead_node()?;
    let older = story.world.nodes[0].disk.copy();
    story.stop_in_order(0, Stop::PowerLoss)?;
    let marked = story.world.nodes[0].disk.copy();
    assert!(story.is_doubted_on(&older)?);
    story.world.nodes[0].doubt = None;
    assert!(story.is_doubted_on(&marked)?);
    Ok(())
}

/// The holder could otherwise vouch for the stopped disk later, when that lacks the job.
#[test]
fn a_node_confirms_nothing_until_it_has_withdrawn_its_mark() -> Result<(), Violation> {
    for (how, is_forgotten) in [(Stop::Kill, false), (Stop::PowerLoss, false), (Stop::Kill, true)] {
        let mut story = Story::with_a_dead_node()?;
        story.stop_in_order(0, how)?;
        story.world.nodes[1].deaf_until = Duration::MAX;
        story.start_node(2)?;
        story.start_node(0)?;
        let job = story.submit_keyless();
        story.world.run_for(60 * SECOND)?;
        assert!(story.entry(job).receipt.is_none());
        if is_forgotten {
            story.world.switch_off(Who::Node(1));
            story.world.forget(0, 1);
        } else {
            story.world.nodes[1].deaf_until = Duration::ZERO;
        }
        story.step_until(|story| story.state(job).is_some())?;
    }
    Ok(())
}

#[test]
fn any_two_nodes_work_after_all_three_were_stopped_in_order() -> Result<(), Violation> {
    for stays_down in 0..3 {
        let mut story = Story::untampered()?;
        (0..3).try_for_each(|node| story.stop_in_order(node, Stop::Kill))?;
        (0..3).filter(|&it| it != stays_down).try_for_each(|node| story.start_node(node))?;
        story.run_reagent("FC1")?;
    }
    Ok(())
}

impl Story {
    fn with_a_dead_node() -> Result<Self, Violation> {
        let mut story = Self::untampered()?;
        story.world.switch_off(Who::Node(2));
        story.world.run_for(30 * SECOND).map(|()| story)
    }

    /// It stays down. With [`Stop::PowerLoss`] its machine then reboots.
    fn stop_in_order(&mut self, node: usize, how: Stop) -> Result<(), Violation> {
        self.world.begin_to_stop_node(node);
        self.step_until(|it| it.world.nodes[node].mirror().is_some_and(|it| !it.is_stopping()))?;
        self.world[Who::Node(node)].is_off = true;
        self.world.stop(Who::Node(node), how);
        self.world.run_for(20 * SECOND)
    }

    fn start_node(&mut self, node: usize) -> Result<(), Violation> {
        self.world.switch_on(Who::Node(node));
        self.world.run_for(10 * SECOND)
    }

    /// Reboots the first node on this disk.
    fn is_doubted_on(&mut self, disk: &FakeDisk) -> Result<bool, Violation> {
        self.world.swap_mirror_disk(0, disk);
        self.start_node(0)?;
        Ok(self.world.nodes[0].mirror().is_some_and(|it| !it.stats().has_vote))
    }
}
