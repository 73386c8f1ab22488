//! Workers that look new, while a node is down.

use super::{TASKS, WORKER, witnesses::SECOND};
use crate::{
    Violation,
    dice::Dice,
    story::Story,
    world::{Site, Who, World},
};

const SERVED: &str = "state: a worker began to serve";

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

/// The other two have their votes on registers again, and know nothing of the worker.
#[test]
fn a_backup_from_before_the_first_start_waits_for_the_only_witness() -> Result<(), Violation> {
    let mut story = Story::before_the_first_start(3)?;
    let backup = story.site();
    let snapshots = [1, 2].map(|node| (node, story.world.nodes[node].disk.copy()));
    story.world.switch_on(WORKER);
    story.run_a_new_job()?;
    story.world.switch_off(WORKER);
    story.world.mail.hold(|_| true);
    snapshots.iter().for_each(|(node, disk)| story.world.swap_mirror_disk(*node, disk));
    story.world.run_for(10 * SECOND)?;
    assert!(story.world.nodes.iter().all(|it| it.mirror().is_some_and(|it| it.stats().has_vote)));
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
