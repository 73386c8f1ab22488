//! A cancelled job's key is free for the whole fleet, so its replacement must win it again.

use super::lab::{Lab, Order};
use crate::Violation;
use sealrun_protocol::{
    JobId, Label, codec,
    job::{Replaces, Request},
    signed::Signed,
};

impl Lab {
    /// The replacement races another worker's job, and exactly one runs.
    pub(super) fn replace_in_a_race(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        let old = self.cancel_in_queue(key)?;
        let dice = &mut self.world().dice;
        let (is_first, gap) = (dice.percent(50), dice.millis(1, 40));
        for replaces in [is_first, !is_first] {
            _ = if replaces { Some(self.replace(old)) } else { self.run(1, key) };
            self.pass(gap)?;
        }
        self.finish()?;
        self.expect_start(key, "its replacement and another worker's job both lost")
    }

    pub(super) fn cancel_in_queue(&mut self, key: usize) -> Result<JobId, Violation> {
        let job = self.hold_in_queue(0, key)?;
        self.cancel(job);
        self.finish()?;
        self.calm().map(|()| job)
    }

    pub(super) fn replace(&mut self, old: JobId) -> JobId {
        let (&Order { key, worker, ref request, .. }, world) =
            (&self.orders[&old], &mut self.fleet.story.world);
        let first: Request = codec::decode(&request.body).expect("made by this program");
        let epoch =
            world.lab.instruments[worker].card.as_ref().map_or(first.epoch, |card| card.epoch);
        let replaces = Some(Replaces::First(old, world.lab.digests[&old]));
        let body = Request { replaces, epoch, nonce: world.dice.rng().bytes(), ..first }.body();
        let request = Signed::batch(&world.clients[0].user, Label::Request, vec![body]).remove(0);
        let job = Request::id(&request);
        self.orders.insert(job, Order { key, worker, request, cancel: false });
        self.send(job);
        job
    }
}
