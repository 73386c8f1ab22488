//! Stories of a cluster whose nodes share zones, or whose disks fill.

use super::{HOUR, WORKER, witnesses::SECOND};
use crate::{
    Promise, Violation,
    checker::Owed,
    story::{Story, questions::require},
    world::{Stop, Who},
};
use sealrun_protocol::route::Space;
use std::collections::BTreeSet;

const ZONES: [&str; 5] = ["a", "a", "a", "b", "c"];

#[test]
fn a_worker_and_its_result_outlast_the_zone_that_once_had_every_copy() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.grow_into_zones()?;
        story.wait_for_a_move(&owed, |members| {
            BTreeSet::from_iter(members.iter().map(|&node| ZONES[node])).len() == 3
        })?;
        (0..3).for_each(|node| story.world.switch_off(Who::Node(node)));
        story.run_a_new_job()?;
        let is_kept = story.holders(&owed).iter().any(|&node| ZONES[node] != "a");
        require(is_kept, Promise::Custody, "the result went dark with one zone")?;
    }
    Ok(())
}

#[test]
fn a_log_and_its_result_leave_a_full_disk() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.world.add_node();
        story.world.run_for(90 * SECOND)?;
        let full = story.holders(&owed)[0];
        story.world.set_space(full, Space { size: 1 << 40, used: 1 << 40 });
        story.wait_for_a_move(&owed, |members| !members.contains(&full))?;
        story.audit()?;
    }
    Ok(())
}

#[test]
fn mirrors_move_a_result_off_a_full_disk_while_its_worker_is_off() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.world.add_node();
        story.world.run_for(90 * SECOND)?;
        story.world.switch_off(WORKER);
        story.world.run_for(300 * SECOND)?;
        let full = story.holders(&owed)[0];
        story.world.set_space(full, Space { size: 1 << 40, used: 1 << 40 });
        story.world.run_for(300 * SECOND)?;
        let holders = story.holders(&owed);
        require(!holders.contains(&full), Promise::Progress, "the data does not move")?;
        require(holders.len() > 1, Promise::Custody, "a move has cost a copy")?;
        story.world.switch_on(WORKER);
        story.calm()?;
        story.audit()?;
    }
    Ok(())
}

#[test]
fn a_worker_that_was_off_while_zones_were_added_starts_with_its_old_one_dark()
-> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.world.switch_off(WORKER);
        story.grow_into_zones()?;
        story.world.run_for(300 * SECOND)?;
        (0..3).for_each(|node| story.world.switch_off(Who::Node(node)));
        let is_kept = story.holders(&owed).iter().any(|&node| ZONES[node] != "a");
        require(is_kept, Promise::Custody, "the result went dark with one zone")?;
        story.world.switch_on(WORKER);
        story.run_a_new_job()?;
    }
    Ok(())
}

impl Story {
    fn grow_into_zones(&mut self) -> Result<(), Violation> {
        for (node, zone) in ZONES.into_iter().enumerate() {
            if node == self.world.nodes.len() {
                self.world.add_node();
            } else {
                self.world.stop(Who::Node(node), Stop::Kill);
                self.world.boot_later(Who::Node(node), 100);
            }
            self.world.nodes[node].zone = Some(zone.into());
            self.world.run_for(5 * SECOND)?;
        }
        Ok(())
    }

    /// Until there are three such members, and only members have the result.
    fn wait_for_a_move(
        &mut self,
        owed: &Owed,
        is_wanted: impl Fn(&[usize]) -> bool,
    ) -> Result<(), Violation> {
        let give_up_at = self.world.now + HOUR / 4;
        loop {
            let (members, holders) = (self.member_nodes(), self.holders(owed));
            require(!holders.is_empty(), Promise::Custody, "a move has lost the result")?;
            let has_followed = holders.len() > 1 && holders.iter().all(|it| members.contains(it));
            if members.len() == 3 && is_wanted(&members) && has_followed {
                return Ok(());
            }
            require(self.world.now < give_up_at, Promise::Progress, "the data does not move")?;
            self.world.run_for(SECOND)?;
        }
    }
}
