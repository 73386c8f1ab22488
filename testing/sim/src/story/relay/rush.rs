//! The line in which backlogs wait after an outage.

use super::{Relay, SECOND, require};
use crate::{
    Promise, Violation,
    world::{Stop, Who},
};
use std::{ops::Range, time::Duration};

/// A node needs a minute for so many backlogs that are never answered.
const LONG_LINE: usize = 240;

impl Relay {
    /// Another institute's crowd is first in line, and the lab's backlog still gets an early turn.
    pub(super) fn rush_after_an_outage(&mut self) -> Result<(), Violation> {
        self.story.world.report.count("relay: a rush after an outage");
        let (nodes, world) = (self.nodes(), &mut self.story.world);
        for node in nodes.clone().map(Who::Node) {
            world.stop(node, Stop::Kill);
            world[node].paused_until = world.now + 8 * SECOND;
        }
        let (job, world) = (self.submit(0), &mut self.story.world);
        world.run_for(8 * SECOND)?;
        nodes.clone().for_each(|node| world.gather_crowd(node, &self.token, LONG_LINE));
        let is_paced = world.nodes.iter().all(|it| it.crowd.under_way.len() < LONG_LINE / 4);
        require(is_paced, Promise::Progress, "a node let a whole rush go at once")?;
        self.expect_end(job, 12 * SECOND, "a backlog waited behind another institute's line")?;
        let world = &mut self.story.world;
        for _ in 0..LONG_LINE {
            nodes.clone().for_each(|node| world.answer_crowd(node));
            world.run_for(Duration::from_millis(10))?;
        }
        let is_over = world.nodes.iter().all(|node| node.crowd.waiting.is_empty());
        require(is_over, Promise::Progress, "a line stood still, although all were answered")
    }

    /// Until it is mirrored, a result would be lost with its worker's disk.
    pub(super) fn send_a_blob_in_a_rush(&mut self) -> Result<(), Violation> {
        self.story.world.report.count("relay: a result was sent in a rush");
        let world = &mut self.story.world;
        let node = world.dice.below(world.nodes.len());
        world.gather_crowd(node, &self.token, LONG_LINE);
        world.run_for(SECOND)?;
        let job = self.submit(2);
        self.expect_end(job, 10 * SECOND, "a rush held a large result back")?;
        self.story.world.disperse_crowd(node);
        Ok(())
    }

    fn nodes(&self) -> Range<usize> {
        0..self.story.world.nodes.len()
    }
}

/// With one node down, a quorum needs the mirror that each of the worker's links serves.
#[test]
fn a_job_ends_in_a_rush_while_a_node_is_down() -> Result<(), Violation> {
    for (seed, down) in (0..4).flat_map(|seed| (0..3).map(move |down| (seed, down))) {
        let mut relay = Relay::new(crate::dice::Dice::new(seed), 3)?;
        let world = &mut relay.story.world;
        world.stop(Who::Node(down), Stop::Kill);
        world[Who::Node(down)].paused_until = world.now + 60 * SECOND;
        world.run_for(10 * SECOND)?;
        world.gather_crowd((down + 1) % 3, &relay.token, LONG_LINE);
        world.run_for(SECOND)?;
        let job = relay.submit(0);
        relay.expect_end(job, 10 * SECOND, "a rush kept a job from its quorum")?;
    }
    Ok(())
}

#[test]
fn no_result_waits_for_a_rush() -> Result<(), Violation> {
    for seed in 0..4 {
        let mut relay = Relay::new(crate::dice::Dice::new(seed), 3)?;
        relay.send_a_blob_in_a_rush()?;
        let world = &mut relay.story.world;
        (0..3).for_each(|node| world.gather_crowd(node, &relay.token, LONG_LINE));
        world.run_for(SECOND)?;
        for job in Vec::from_iter((0..8).map(|_| relay.submit(0))) {
            relay.expect_end(job, 5 * SECOND, "a rush held a small result back")?;
        }
    }
    Ok(())
}
