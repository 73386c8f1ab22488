//! The guest's grant is extended, passes to a new laptop, expires and is given again, while the
//! worker's clock goes wrong and right. The administrator's clock is true.

use super::{ADA, FleetStory, GROUP, GUEST, SHARED, terms};
use crate::{
    Promise, Violation,
    story::{DAY, grants::LIMITS},
    world::{Confirmed, Stop, Who},
};
use sealrun_protocol::{
    GrantId,
    fleet::{Grant, Terms},
    limits::MAX_LIFETIME_MS,
};
use std::time::Duration;

const WORKER: Who = Who::Copy(0);
/// Far longer than any grant here lasts.
const FLAT_BATTERY_MS: i64 = -200 * DAY.as_millis() as i64;

impl FleetStory {
    pub(super) fn expire_a_grant(&mut self) -> Result<(), Violation> {
        self.story.world.report.count("grant: expiring under wrong clocks");
        let skew_ms = self.story.world.dice.pick(&[0, FLAT_BATTERY_MS]);
        self.allow_for(2 * DAY, &LIMITS[..2])?;
        let grant = self.boot_with_clock(skew_ms)?;

        self.turn_off(WORKER);
        let jobs = self.story.queue_work(&LIMITS[..2]);
        self.allow_for(20 * DAY, &LIMITS)?;
        self.story.world.leap(3 * DAY);
        self.story.world.run_for(Duration::from_secs(5))?;
        self.boot_with_clock(skew_ms)?;
        self.story.expect_no_harm(&jobs)?;

        for skew_ms in [FLAT_BATTERY_MS, -FLAT_BATTERY_MS, skew_ms] {
            let is_kept = grant.is_some() && self.boot_with_clock(skew_ms)? == grant;
            self.expect(is_kept, Promise::Truth, "a grant ended before its date")?;
        }
        if self.story.world.dice.percent(50) {
            self.replace_the_guest()?;
        }

        let card = self.story.guests_card()?;
        let mut held = self.story.request_like(None, &card);
        self.story.pass(21 * DAY)?;
        let card = self.story.guests_card()?;
        self.expect(card.grant.is_none(), Promise::Access, "a grant outlived its date")?;
        let is_revived = self.boot_with_clock(FLAT_BATTERY_MS)?.is_some();
        self.expect(!is_revived, Promise::Access, "a clock revived an expired grant")?;

        self.boot_with_clock(0)?;
        self.allow_for(DAY, &LIMITS)?;
        let is_given = self.boot_with_clock(0)?.is_some();
        self.expect(is_given, Promise::Truth, "a new grant has expired, by a clock that is right")?;
        (held.key, held.deadline_ms) = (None, self.story.guests_card()?.time_ms + MAX_LIFETIME_MS);
        self.story.send(&held, Some("was accepted under a grant that had expired"));
        self.story.until_answered()?;
        self.story.calm()
    }

    fn replace_the_guest(&mut self) -> Result<(), Violation> {
        let jobs = self.story.lose_the_guests_laptop()?;
        self.edit(ADA, |edit| {
            let terms = Terms { groups: Vec::new(), replace: true, ..terms() };
            let tickets = [("guest".into(), edit.invite("guest", &terms)?)].into();
            Ok(Confirmed { tickets, ..Confirmed::default() })
        })?;
        let skew_ms = self.story.world[WORKER].skew_ms;
        // The worker may or may not hear of the invitation before it is used.
        if self.story.world.dice.percent(50) {
            self.boot_with_clock(skew_ms)?;
        }
        self.join(SHARED, "guest", self.story.world.clients[GUEST].user.clone())?;
        self.boot_with_clock(skew_ms)?;
        self.story.take_over(jobs)
    }

    fn allow_for(&mut self, time: Duration, tasks: &[&str]) -> Result<(), Violation> {
        let now_ms = self.story.world.clock(Who::Laptop(ADA)).wall_ms;
        let expires_ms = Some(now_ms + time.as_millis() as u64);
        let tasks = tasks.iter().map(|&task| task.into()).collect();
        let grant = Grant { tasks, expires_ms, ..Grant::of_all(GROUP) };
        self.edit(ADA, move |edit| edit.allow(grant.clone()).map(|()| Confirmed::default()))
    }

    /// Returns the guest's grant, once the worker has read the roster and committed what it says.
    fn boot_with_clock(&mut self, skew_ms: i64) -> Result<Option<GrantId>, Violation> {
        let world = &mut self.story.world;
        world.stop(WORKER, Stop::Kill);
        world.resume(WORKER);
        world[WORKER].skew_ms = skew_ms;
        let grant = self.story.guests_card()?.grant;
        self.story.world.run_for(Duration::from_millis(200))?;
        Ok(grant)
    }

    fn expect(&mut self, holds: bool, promise: Promise, or: &str) -> Result<(), Violation> {
        if !holds {
            self.story.world.checker.fail(promise, or.into());
        }
        self.story.world.checker.verdict()
    }
}
