//! Scripted stories of a fleet's grants.

use super::{ADA, FleetStory, GROUP, GUEST, people::revoke};
use crate::{
    Violation,
    dice::Dice,
    story::HOUR,
    world::{Confirmed, Stop, Who},
};
use sealrun_protocol::fleet::Grant;
use sealrun_worker::Command;
use std::time::Duration;

#[test]
fn each_revocation_by_the_fleet_ends_a_local_grant() -> Result<(), Violation> {
    let mut fleet = FleetStory::with_guest()?;
    for _ in 0..2 {
        fleet.allow_locally()?;
        assert!(fleet.has_grant_after_a_restart()?);
        fleet.edit(ADA, |edit| revoke(edit, "guest"))?;
        assert!(!fleet.has_grant_after_a_restart()?);
    }
    Ok(())
}

#[test]
fn a_local_revocation_outlasts_a_new_grant_by_the_roster() -> Result<(), Violation> {
    let mut fleet = FleetStory::with_guest()?;
    fleet.edit(ADA, |edit| edit.disallow(GROUP, None).map(|()| Confirmed::default()))?;
    assert!(!fleet.has_grant_after_a_restart()?);
    fleet.say(Command::Revoke { name: "guest".into() })?;
    fleet.allow_until(None)?;
    assert!(!fleet.has_grant_after_a_restart()?);
    Ok(())
}

#[test]
fn a_renewal_that_is_withheld_past_the_old_end_cancels_nothing() -> Result<(), Violation> {
    let mut fleet = FleetStory::with_guest()?;
    fleet.allow_until(Some(HOUR))?;
    assert!(fleet.has_grant_after_a_restart()?);
    fleet.say(Command::Pause { task: None })?;
    let job = fleet.story.queue_work(&["quick"])[0];
    fleet.story.world.run_for(Duration::from_secs(5))?;
    fleet.story.world.fleet.is_withheld = true;
    fleet.story.world.stop(Who::Laptop(ADA), Stop::Kill);
    fleet.wait_for_laptops()?;
    fleet.allow_until(None)?;
    fleet.story.world.leap(2 * HOUR);
    fleet.story.world.run_for(Duration::from_secs(60))?;
    fleet.say(Command::Resume { pause: None, task: None })?;
    assert!(!fleet.story.world.checker.has_run(job));

    fleet.story.world.fleet.is_withheld = false;
    fleet.story.world.run_for(Duration::from_secs(60))?;
    assert!(fleet.story.world.checker.has_run(job));
    Ok(())
}

impl FleetStory {
    fn with_guest() -> Result<Self, Violation> {
        let mut fleet = Self::begin(Dice::new(0), "run: a fleet")?;
        fleet.check_guest().map(|()| fleet)
    }

    fn say(&mut self, command: Command) -> Result<(), Violation> {
        self.story.world.command(0, command);
        self.story.world.run_for(Duration::from_secs(5))
    }

    fn allow_locally(&mut self) -> Result<(), Violation> {
        let (address, tasks) = (self.story.world.clients[GUEST].user.address(), Vec::new());
        self.say(Command::Allow { name: "guest".into(), address, tasks })
    }

    fn allow_until(&mut self, time: Option<Duration>) -> Result<(), Violation> {
        let now_ms = self.story.world.clock(Who::Laptop(ADA)).wall_ms;
        let expires_ms = time.map(|time| now_ms + time.as_millis() as u64);
        let grant = Grant { tasks: vec!["quick".into()], expires_ms, ..Grant::of_all(GROUP) };
        self.edit(ADA, move |edit| edit.allow(grant.clone()).map(|()| Confirmed::default()))
    }

    /// A worker reads the roster as it starts.
    fn has_grant_after_a_restart(&mut self) -> Result<bool, Violation> {
        self.story.world.stop(Who::Copy(0), Stop::Kill);
        self.story.world.boot_later(Who::Copy(0), 100);
        self.story.world.run_for(Duration::from_secs(5))?;
        Ok(self.story.guests_card()?.grant.is_some())
    }
}
