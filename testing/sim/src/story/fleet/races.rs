//! A revocation that is confirmed must hold, though its news is late or its signer is being removed.

use super::{ADA, BOB, FleetStory, GUEST, people::revoke};
use crate::{
    Promise, Violation,
    world::{Confirmed, Stop, Who},
};
use sealrun_protocol::{job::Verdict, quorum};
use std::{mem, time::Duration};

impl FleetStory {
    /// Bob's first write to remove Ada reaches one node, and his laptop dies. Ada revokes the guest
    /// without that node. It is then needed for a read.
    pub(super) fn race_with_a_removal(&mut self) -> Result<(), Violation> {
        if mem::replace(&mut self.people.is_ada_out, true) {
            return Ok(());
        }
        self.people.is_guest_in_doubt = true;
        self.story.world.report.count("fleet: an edit raced with its signer's removal");
        self.story.world.read_roster(BOB);
        self.wait_for_laptops()?;
        let world = &mut self.story.world;
        let (count, soon) = (world.nodes.len(), world.now + Duration::from_millis(50));
        world.nodes[1..].iter_mut().for_each(|node| node.deaf_until = soon);
        world.edit_blindly(BOB, |edit| drop(edit.revoke("ada")));
        world.run_for(Duration::from_millis(400))?;
        world.stop(Who::Laptop(BOB), Stop::Kill);
        self.turn_off(Who::Node(0));
        let has_rebooted = self.story.world.nodes[0].memo.read().is_none();
        self.edit(ADA, |edit| revoke(edit, "guest"))?;

        self.story.world.resume(Who::Node(0));
        (quorum::size(count)..count).for_each(|node| self.turn_off(Who::Node(node)));
        self.read_afresh();
        // After a power cut, the first node counts only once it has read those that are now off.
        match has_rebooted {
            true => self.story.world.run_for(Duration::from_secs(5))?,
            false => self.wait_for_laptops()?,
        }
        (0..count).for_each(|node| self.story.world.resume(Who::Node(node)));
        self.wait_for_laptops()?;
        let ada = self.story.world.fleet.laptops[ADA].identity.address();
        self.edit(BOB, move |edit| {
            edit.revoke("ada")?;
            Ok(Confirmed { removed_admins: [ada].into(), ..Confirmed::default() })
        })
    }

    /// The guest is revoked while the worker is off. It comes back to a relay that lets it commit,
    /// and for a long time shows it no roster.
    pub(super) fn withhold_a_revocation(&mut self) -> Result<(), Violation> {
        if mem::replace(&mut self.people.is_guest_in_doubt, true) {
            return Ok(());
        }
        self.story.world.report.count("fleet: the relay withheld a revocation");
        self.turn_off(Who::Copy(0));
        self.edit(BOB, |edit| revoke(edit, "guest"))?;
        let draft = self.story.draft("quick");
        let world = &mut self.story.world;
        let job = world.submit(GUEST, vec![draft]).pop();
        world.fleet.is_withheld = true;
        world.resume(Who::Copy(0));
        world.run_for(Duration::from_secs(40))?;
        // Once the roster has come, the guest would hear of no outcome.
        job.into_iter().for_each(|job| world.cancel(GUEST, job));
        world.run_for(Duration::from_secs(10))?;
        world.fleet.is_withheld = false;
        world.clients[GUEST].requests.clear();
        let entry = job.and_then(|job| world.clients[GUEST].book()?.job(job));
        if let Some(Verdict::Ended(outcome)) = entry.and_then(|entry| entry.verdict())
            && outcome.started != Some(false)
        {
            world
                .checker
                .fail(Promise::Access, "a revoked person's job ran on an old roster".into());
        }
        world.checker.verdict()
    }
}
