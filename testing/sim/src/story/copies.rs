//! The check that each large result that is owed outlasts the loss of any one disk, and the stories
//! that tempt a mirror to drop one.

use super::{DAY, Story};
use crate::{
    Promise, Violation,
    checker::Owed,
    world::{CLIENTS, Site, Who, bulk},
};
use sealrun_journal::MirrorRole;
use sealrun_protocol::{
    Address,
    blob::{Shape, runs},
    message::ClientMessage,
};
use sealrun_transfer::{answer::ReadPieces, stored::Stored};
use sealrun_worker::machine::Activity;
use std::{sync::Arc, time::Duration};

/// A worker asks its mirrors about every blob this often.
const SURVEY: Duration = Duration::from_secs(600);
const PATIENCE: Duration = Duration::from_secs(60);

impl Story {
    /// After each step of a storm.
    pub(super) fn watch_copies(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        let node = world.dice.below(world.nodes.len());
        if world.dice.percent(2) {
            world.nodes[node].disk.fail_next_file_sync();
        }
        if let Some(bytes) = world.forgotten_promises(node) {
            return Err(custody(format!("node {node} forgot {bytes} bytes that it had promised")));
        }
        let owed = world.checker.owed_blobs(world.now);
        let Some(owed) = world.dice.any(owed) else { return Ok(()) };
        let client = world.dice.below(CLIENTS);
        if world.dice.percent(10) && world.is_awake(Who::Client(client)) {
            let mirrors = Vec::from_iter(world.nodes.iter().map(|node| node.address));
            world.download(client, &owed.blob, &mirrors);
        }
        self.check_copies(&[owed])
    }

    /// At the end of a calm. Only then is a lost disk made good, and another may be lost.
    pub(super) fn restore_copies(&mut self) -> Result<(), Violation> {
        (0..CLIENTS).for_each(|client| self.world.abandon_downloads(client));
        self.check_all_copies()?;
        if self.lacks_copies().is_some() {
            self.world.run_for(Duration::from_secs(1))?;
        }
        // A mirror that was rolled back is found out only by the next survey.
        if self.has_lost_a_disk && self.lacks_copies().is_some() {
            self.world.leap(SURVEY);
        }
        self.wait_for(Self::lacks_copies)?;
        self.has_lost_a_disk = false;
        Ok(())
    }

    /// After a calm.
    pub(super) fn tempt_mirrors(&mut self) -> Result<(), Violation> {
        let owner = self.world.clients[0].user.address();
        let owed = self.world.checker.owed_blobs(self.world.now);
        let Some(owed) = self.world.dice.any(owed.into_iter().filter(|it| it.user == owner)) else {
            return Ok(());
        };
        match self.world.dice.below(10) {
            0 | 1 => self.fetch_without_the_worker(&owed, Duration::ZERO),
            2 if !self.hostile => self.lose_the_worker_after_months(&owed),
            3 => self.give_up_on_full_mirrors(&owed),
            4 => {
                self.world.report.count("host: reclaimed what had vanished");
                (0..self.world.nodes.len()).for_each(|node| self.world.reclaim(node));
                self.check_all_copies()
            }
            5 => self.work_on_full_mirrors(),
            _ => Ok(()),
        }
    }

    fn fetch_without_the_worker(&mut self, owed: &Owed, away: Duration) -> Result<(), Violation> {
        // The members may have changed since the calm, and only they are asked.
        self.wait_for(Self::lacks_copies)?;
        let (worker, members) = (Who::Copy(self.only_copy()), self.mirrors(true));
        self.world[worker].paused_until = self.world.now + away + 2 * PATIENCE;
        self.world.leap(away);
        self.world.run_for(Duration::from_secs(3))?;
        self.check_all_copies()?;
        self.world.report.count("fault: a download with the worker off");
        self.world.download(0, &owed.blob, &members);
        let is_done = self.run_until(|story| story.world.has_downloaded(0, owed.blob.id))?;
        self.world.abandon_downloads(0);
        let is_owed =
            self.world.checker.owed_blobs(self.world.now).iter().any(|it| it.job == owed.job);
        if is_owed && !is_done {
            return Err(custody(format!("no mirror serves the result of job {:?}", owed.job)));
        }
        self.world.resume(worker);
        Ok(())
    }

    fn lose_the_worker_after_months(&mut self, owed: &Owed) -> Result<(), Violation> {
        self.world.report.count("loss: worker wiped after months away");
        self.fetch_without_the_worker(owed, 100 * DAY)?;
        self.has_lost_a_disk = true;
        self.world.install(self.only_copy(), Site::empty());
        self.calm()
    }

    /// The disks have room for a few entries, and for no blob.
    pub(super) fn fill_mirrors(&self) {
        for node in &self.world.nodes {
            node.disk.set_capacity(Some(node.disk.used_bytes() + 120_000));
        }
    }

    fn work_on_full_mirrors(&mut self) -> Result<(), Violation> {
        self.world.report.count("fault: mirrors fill under running jobs");
        let burst = (0..12).map(|_| self.draft("quick")).collect();
        self.world.submit(0, burst);
        let moment = self.world.dice.millis(5, 60);
        self.world.run_for(moment)?;
        self.fill_mirrors();
        self.world.run_for(Duration::from_secs(3))?;
        self.check_all_copies()?;
        self.calm()
    }

    fn give_up_on_full_mirrors(&mut self, owed: &Owed) -> Result<(), Violation> {
        self.world.report.count("fault: a result given up on full mirrors");
        self.fill_mirrors();
        let node = self.world.dice.below(self.world.nodes.len());
        self.world.nodes[node].disk.fail_next_removal();
        self.delete_from_mirrors(owed)
    }

    /// Ends by giving the disks their room back.
    pub(super) fn delete_from_mirrors(&mut self, owed: &Owed) -> Result<(), Violation> {
        let members = self.mirrors(true);
        self.world.checker.note_release(owed.job, true);
        self.world.query(0, ClientMessage::Delete(owed.job));
        let is_gone = self.run_until(|story| {
            story.on_mirrors(owed, &members).iter().all(|stored| stored.held().is_empty())
        })?;
        self.world.nodes.iter().for_each(|node| node.disk.mend());
        let what = format!("full mirrors keep the result of job {:?}, which was deleted", owed.job);
        is_gone.then_some(()).ok_or(Violation { promise: Promise::Progress, what })
    }

    fn run_until(&mut self, is_done: impl Fn(&mut Self) -> bool) -> Result<bool, Violation> {
        let give_up_at = self.world.now + PATIENCE;
        while !is_done(self) {
            if self.world.now > give_up_at {
                return Ok(false);
            }
            self.world.run_for(Duration::from_millis(100))?;
        }
        Ok(true)
    }

    fn check_all_copies(&mut self) -> Result<(), Violation> {
        self.check_copies(&self.world.checker.owed_blobs(self.world.now))
    }

    fn check_copies(&mut self, owed: &[Owed]) -> Result<(), Violation> {
        let (mirrors, needed) = match self.has_lost_a_disk {
            true => (self.world.nodes.iter().map(|node| node.address).collect(), 1),
            false => (self.mirrors(false), 2),
        };
        for owed in owed {
            if let found = self.copies(owed, &mirrors)
                && found < needed
            {
                let job = owed.job;
                return Err(custody(format!("the result of job {job:?} is on {found} disks")));
            }
        }
        Ok(())
    }

    pub(super) fn lacks_copies(&mut self) -> Option<String> {
        let (members, owed) = (self.mirrors(true), self.world.checker.owed_blobs(self.world.now));
        let short = owed.iter().find(|owed| self.copies(owed, &members) < 2)?;
        Some(format!("the result of job {:?} is not copied again", short.job))
    }

    /// The mirrors that the worker knows of, since a recovery asks no others. All, while it starts.
    pub(super) fn mirrors(&mut self, only_members: bool) -> Vec<Address> {
        match self.world.status(self.only_copy()).filter(|it| it.state == Activity::Serving) {
            Some(status) => {
                let known = status.journal.mirrors.iter();
                let known = known.filter(|it| !only_members || it.role == MirrorRole::Member);
                known.map(|it| it.address).collect()
            }
            None => self.world.nodes.iter().map(|node| node.address).collect(),
        }
    }

    /// On how many disks the scarcest piece would be after a loss of power everywhere.
    pub(super) fn copies(&self, owed: &Owed, mirrors: &[Address]) -> usize {
        let sites = self.world.copies.iter().flatten().map(|copy| copy.site.durable(owed.blob.id));
        scarcest(owed, sites.chain(self.on_mirrors(owed, mirrors)))
    }

    pub(super) fn copies_on_mirrors(&self, owed: &Owed, mirrors: &[Address]) -> usize {
        scarcest(owed, self.on_mirrors(owed, mirrors))
    }

    fn on_mirrors(&self, owed: &Owed, mirrors: &[Address]) -> Vec<Arc<Stored>> {
        let nodes = (0..self.world.nodes.len())
            .filter(|&at| mirrors.contains(&self.world.nodes[at].address));
        nodes.map(|node| self.world.durable_on_mirror(node, owed.blob.id)).collect()
    }
}

fn scarcest(owed: &Owed, copies: impl IntoIterator<Item = Arc<Stored>>) -> usize {
    let count = Shape { len: owed.blob.len }.pieces();
    let mut found = vec![0; count as usize];
    for stored in copies {
        for (index, sealed) in runs(0..count).flat_map(|run| stored.read(run)) {
            found[index as usize] += usize::from(bulk::is_genuine(&owed.blob, index, &sealed));
        }
    }
    found.into_iter().min().unwrap_or(0)
}

fn custody(what: String) -> Violation {
    Violation { promise: Promise::Custody, what }
}
