//! Workers that look new, while a node is down.

use super::{TASKS, WORKER, witnesses::SECOND};
use crate::{
    Violation,
    dice::Dice,
    story::Story,
    world::{Site, Stop, Who, World},
};

const SERVED: &str = "state: a worker began to serve";

#[test]
fn a_new_worker_starts_while_a_node_is_down() -> Result<(), Violation> {
    for (nodes, down) in [(3, 0), (3, 2), (4, 0), (4, 1), (4, 2), (4, 3)] {
        let mut story = Story::before_the_first_start(nodes)?;
        story.world.switch_off(Who::Node(down));
        story.world.stop(Who::Node((down + 1) % nodes), Stop::Kill);
        story.world.run_for(30 * SECOND)?;
        story.world.switch_on(WORKER);
        story.run_a_new_job()?;
        story.run_reagent("FC1")?;
        story.world.switch_on(Who::Node(down));
        story.calm()?;
        story.audit()?;
    }
    Ok(())
}

#[test]
fn a_backup_from_before_the_first_start_waits_for_a_sole_mirror() -> Result<(), Violation> {
    let mut story = Story::before_the_first_start(1)?;
    let backup = story.site();
    story.world.switch_on(WORKER);
    story.run_a_new_job()?;
    story.world.switch_off(WORKER);
    // The mirrors would soon hand the log over to all three.
    story.world.mail.hold(|_| true);
    (0..2).for_each(|_| story.world.add_node());
    story.world.run_for(60 * SECOND)?;
    assert!(story.world.nodes.iter().all(|it| it.mirror().is_some_and(|it| it.stats().has_vote)));
    story.assert_backup_awaits(backup, 0)
}

/// The third node has never heard of the worker, and the second has forgotten it.
#[test]
fn a_backup_from_before_the_first_start_believes_no_rebooted_node() -> Result<(), Violation> {
    let mut story = Story::before_the_first_start(3)?;
    let (backup, snapshot) = (story.site(), story.world.nodes[1].disk.copy());
    story.world[Who::Node(2)].is_off = true;
    story.world.stop(Who::Node(2), Stop::Kill);
    story.world.switch_on(WORKER);
    story.run_a_new_job()?;
    [WORKER, Who::Node(0)].into_iter().for_each(|who| story.world.switch_off(who));
    story.world.swap_mirror_disk(1, &snapshot);
    story.world.switch_on(Who::Node(2));
    story.assert_backup_awaits(backup, 0)
}

impl Story {
    fn before_the_first_start(nodes: usize) -> Result<Self, Violation> {
        let mut world = World::new(Dice::new(0), nodes, format!("slots = 1\n{TASKS}"));
        world.tampering_percent = 0;
        world.switch_off(WORKER);
        world.run_for(30 * SECOND)?;
        Ok(Self::new(world, false))
    }

    fn assert_backup_awaits(&mut self, backup: Site, node: usize) -> Result<(), Violation> {
        self.world.switch_off(Who::Node(node));
        self.world.run_for(30 * SECOND)?;
        let starts = self.world.report.counts[SERVED];
        self.world.install(0, backup);
        self.world.switch_on(WORKER);
        self.world.run_for(60 * SECOND)?;
        assert_eq!(self.world.report.counts[SERVED], starts);
        self.assert_awaits(node);
        Ok(())
    }
}
