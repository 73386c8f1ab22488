//! What administrators do to a worker's folder while its jobs run.

use super::Story;
use crate::{
    Violation,
    world::{COPIES, Stop, Who},
};
use sealrun_journal::MirrorRole;
use std::time::Duration;

impl Story {
    /// Copies the folder, or restores it from a backup, under shims that are at work. A folder that
    /// is only renamed takes its shims along, and so is a plain restart here.
    pub(super) fn move_or_restore_folder(&mut self) -> Result<(), Violation> {
        let copy = self.only_copy();
        let jobs = ["slow", "single", "slow", "quick"].map(|task| self.draft(task));
        let jobs = self.world.submit(0, jobs.into());
        for _ in 0..2 {
            self.back_up();
            let time = self.world.dice.millis(20, 300);
            self.world.run_for(time)?;
        }
        let world = &mut self.world;
        world.dice.any(jobs).into_iter().for_each(|job| world.cancel(0, job));
        let backup = world.dice.any(self.worker_backups.iter().rev().take(3));
        let backup = backup.expect("one was just made").copy();
        if world.dice.percent(35) {
            world.report.count("loss: folder restored under live shims");
            world.restore_in_place(copy, backup);
        } else {
            world.report.count("loss: folder copied beside live shims");
            if world.dice.percent(70) {
                world.stop(Who::Copy(copy), Stop::Kill);
                world.copies[copy].as_mut().expect("it is the only one").is_disabled = true;
            }
            let live = world.copies[copy].as_ref().expect("it is the only one").site.copy();
            let site = if world.dice.percent(70) { live } else { backup };
            world.install_beside(copy, (copy + 1) % COPIES, site);
        }
        self.world.run_for(Duration::from_secs(3))?;
        // The calm may keep either copy, and the other may have been one of a result's two disks.
        let statuses = (0..COPIES).filter_map(|copy| self.world.status(copy));
        let members = statuses.map(|it| {
            it.journal.mirrors.iter().filter(|mirror| mirror.role == MirrorRole::Member).count()
        });
        // A drain may shrink the set in that calm.
        let has_few = members.min().is_none_or(|it| it < 3);
        let is_draining = self.world.nodes.iter().any(|node| node.draining);
        self.has_lost_a_disk |= (has_few || is_draining) && self.may_have_few_members;
        self.world.copies.iter_mut().flatten().for_each(|copy| copy.is_disabled = false);
        self.world.boot_later(Who::Copy(copy), 5000);
        self.calm()
    }
}
