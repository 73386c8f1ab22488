//! Jobs that need cores and GPUs, and have priorities, among all the other work and faults.

use super::{Story, TASKS};
use crate::{Report, Violation, dice::Dice, world::World};
use sealrun_client::{Priority, core::Draft};

/// Each task fits on two of them.
pub const MACHINES: [&str; 3] = [
    "resources = { cpus = 8, gpus = ['0', '1'] }\n",
    "resources = { cpus = 8 }\n",
    "resources = { cpus = 4, gpus = ['0'] }\n",
];
pub const SIZED: &str = r#"
tasks.small = { command = ["/small", "{n}"], params.n.type = "int", needs.cpus = 2 }
tasks.large = { command = ["/large", "{n}"], params.n.type = "int", needs.cpus = 8 }
tasks.plain = { command = ["/plain", "{n}"], params.n.type = "int" }
tasks.fold = { command = ["/fold", "{n}"], params.n.type = "int", needs.gpus = 1 }
tasks.huge = { command = ["/huge", "{n}"], params.n.type = "int", needs.gpus = 3 }
"#;

pub fn tell(mut dice: Dice) -> Result<Report, Violation> {
    let slots = dice.pick(&[2, 4, 8]);
    let mut story = Story::with_needs(dice, slots)?;
    for _ in 0..2 {
        story.storm(true)?;
        story.calm()?;
    }
    story.audit().map(|()| story.world.report)
}

impl Story {
    pub(super) fn with_needs(dice: Dice, slots: usize) -> Result<Self, Violation> {
        let mut world =
            World::new(dice, 3, format!("slots = {slots}\n{}{TASKS}{SIZED}", MACHINES[0]));
        world.has_needs = true;
        world.report.count("run: with needs");
        let mut story = Self::new(world, false);
        story.calm().map(|()| story)
    }

    pub(super) fn submit_with_needs(&mut self, client: usize) {
        let drafts = (0..1 + self.world.dice.below(4)).map(|_| {
            let task = self.world.dice.pick(&[
                "small", "small", "fold", "fold", "fold", "large", "huge", "slow", "quick",
            ]);
            let priority =
                self.world.dice.pick(&[Priority::Low, Priority::Normal, Priority::Urgent]);
            Draft { priority, ..self.draft(task) }
        });
        let drafts = drafts.collect();
        self.world.submit(client, drafts);
    }
}
