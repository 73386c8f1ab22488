//! An administrator is removed, perhaps while the worker is off. The other must still get its keys.

use super::{ADA, BOB, FleetStory};
use crate::{
    Promise, Violation,
    world::{Confirmed, Served, Taken, Who},
};
use std::time::Duration;

const A_WHILE: Duration = Duration::from_secs(3);

impl FleetStory {
    pub(super) fn remove_an_administrator(&mut self) -> Result<(), Violation> {
        let world = &mut self.story.world;
        let [ada, bob] = [ADA, BOB].map(|laptop| world.fleet.laptops[laptop].identity.clone());
        [&ada, &bob].into_iter().for_each(|admin| world.introduce(0, admin.public()));
        world.run_for(A_WHILE)?;
        let away = world.dice.below(world.nodes.len());
        world.nodes[away].deaf_until = world.now + super::FOR_GOOD;
        if world.dice.percent(50) {
            self.turn_off(Who::Copy(0));
        }
        self.edit(ADA, |edit| edit.revoke("bob").map(|_| Confirmed::default()))?;

        let world = &mut self.story.world;
        world.report.count("access: an administrator was removed");
        world.access.confirm(Taken::Backup(bob.address()));
        world.nodes[away].deaf_until = Duration::ZERO;
        [&ada, &bob].into_iter().for_each(|admin| world.ask_for_backups(admin));
        world.run_for(A_WHILE)?;
        if !world.access.served.contains(&Served::Backup(ada.address())) {
            world.checker.fail(Promise::Progress, "an administrator gets no backup".into());
        }
        world.checker.verdict()
    }
}
