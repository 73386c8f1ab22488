//! The host's chores, each done as the manual says.

use super::{Absence, DAY, SECOND, Told, require};
use crate::{
    Promise,
    story::chores::NEWS_TAKES,
    world::{MAX_NODES, Stop, Who},
};
use sealrun_mirror::census::Reading;
use sealrun_storage::fake::FakeDisk;
use std::collections::BTreeSet;

impl Absence {
    /// The host takes the word of whichever node gives it first.
    pub(super) fn await_all_clear(&mut self) -> Told {
        self.mend_nodes();
        self.wait(|it| it.withheld_all_clear())?;
        tracing::debug!("all clear, with members {:?}", self.members());
        let world = &self.story.world;
        let has_log = |&&node: &&usize| {
            let mirror = world.nodes[node].mirror();
            mirror.is_none_or(|it| !it.holding(world.worker.address()).is_lost())
        };
        let copies = self.members().iter().filter(has_log).count();
        require(copies >= 3, Promise::Custody, format!("all is clear with {copies} members"))?;
        self.take_snapshots();
        Ok(())
    }

    pub(super) fn withheld_all_clear(&self) -> Option<String> {
        let (world, (last, done_at)) = (&self.story.world, self.last_chore);
        let knows = |&node: &usize| node == last || world.now >= done_at + NEWS_TAKES;
        let asked = self.nodes().into_iter().filter(|&node| !world.nodes[node].draining);
        let verdicts = Vec::from_iter(asked.filter(knows).map(|node| world.verdict(node)));
        let why = || format!("no all-clear: {:?}", verdicts.first().map(|it| it.details()));
        (!verdicts.iter().any(|it| it.is_clear())).then(why)
    }

    pub(super) fn take_snapshots(&mut self) {
        let running = self.story.world.nodes.iter().filter(|node| node.mirror().is_some());
        self.snapshots.extend(running.map(|node| (node.address, node.disk.copy())));
    }

    pub(super) fn do_a_chore(&mut self) -> Told {
        let (node, can_shrink) = (self.pick_a_node(), self.nodes().len() > 3);
        match self.dice().below(10) {
            0 | 1 => self.do_a_harmless_chore(),
            2 | 3 => self.restore(node),
            4 | 5 if can_shrink => self.drain_and_retire(node)?,
            6 if can_shrink => self.retire(node),
            4..=6 => self.grow(),
            7 if self.dice().percent(30) => {
                self.world().copy_mirror_folder(node);
                self.note("host: copied a node's folder to another disk", node);
            }
            7 if self.world().now < DAY => self.world().leap(2 * DAY),
            8 => {
                self.spoil_another_copy(node);
                self.eject(node)?;
                self.replace_disk(node);
            }
            // The disk dies.
            _ => self.replace_disk(node),
        }
        Ok(())
    }

    /// One that takes nothing away.
    pub(super) fn do_a_harmless_chore(&mut self) {
        let node = self.pick_a_node();
        match self.dice().below(3) {
            0 if self.nodes().len() < MAX_NODES => self.grow(),
            1 => self.nodes().into_iter().for_each(|node| self.reboot(node)),
            _ => self.reboot(node),
        }
    }

    pub(super) fn reboot(&mut self, node: usize) {
        self.world().stop(Who::Node(node), Stop::PowerLoss);
        self.note("host: rebooted a node", node);
    }

    /// Returns once the disk can go, which must leave a sound copy of every result that has one.
    pub(super) fn eject(&mut self, node: usize) -> Told {
        self.world().report.count("host: ejected a disk");
        self.world().read_other_copies(node, Reading::Begin);
        // A node's report is up to a second old.
        self.run_for(SECOND * 6 / 5)?;
        self.wait(|it| {
            it.world().read_other_copies(node, Reading::Prolong);
            let verdict = it.world().verdict(node);
            (!verdict.lets_this_disk_go()).then(|| format!("no eject: {}", verdict.details()))
        })?;
        let world = &self.story.world;
        let all = Vec::from_iter(self.nodes().into_iter().map(|it| world.nodes[it].address));
        let others =
            Vec::from_iter(all.iter().copied().filter(|&it| it != world.nodes[node].address));
        world.checker.owed_blobs(world.now).iter().try_for_each(|owed| {
            let what = format!("the last sound copy of {:?} is ejected", owed.job);
            let [before, after] = [&all, &others].map(|it| self.story.copies_on_mirrors(owed, it));
            require(before == 0 || after > 0, Promise::Custody, what)
        })
    }

    /// Of a large result that this member has too. Nothing has read it since.
    fn spoil_another_copy(&mut self, node: usize) {
        let (members, world) = (self.members(), &self.story.world);
        let holds = |owed, node: usize| {
            members.contains(&node)
                && self.story.copies_on_mirrors(owed, &[world.nodes[node].address]) > 0
        };
        let owed = world.checker.owed_blobs(world.now);
        let Some(owed) = owed.iter().find(|it| holds(it, node)) else { return };
        if let Some(&other) = members.iter().find(|&&it| it != node && holds(owed, it)) {
            world.spoil_piece(other, owed.blob.id, 0);
            self.world().report.count("fault: a copy rotted before an eject");
        }
    }

    pub(super) fn replace_disk(&mut self, node: usize) {
        self.world().swap_mirror_disk(node, &FakeDisk::new());
        self.note("host: replaced a disk", node);
    }

    /// A new node may take the URL of one that was retired.
    pub(super) fn grow(&mut self) {
        let world = &mut self.story.world;
        let node = self.retired.pop_first().unwrap_or(world.nodes.len());
        if node == world.nodes.len() {
            world.add_node();
        } else {
            world.swap_mirror_disk(node, &FakeDisk::new());
            world.nodes[node].draining = false;
            world.switch_on(Who::Node(node));
        }
        self.note("host: added a node", node);
    }

    /// With another at once, if three nodes would stay.
    fn drain_and_retire(&mut self, node: usize) -> Told {
        let other = (self.nodes().len() > 4).then(|| self.pick_a_node());
        let nodes = BTreeSet::from_iter(other.into_iter().chain([node]));
        nodes.iter().for_each(|&node| self.drain(node));
        self.disturb()?;
        self.mend_nodes();
        nodes.into_iter().try_for_each(|node| self.retire_once_drained(node))
    }

    pub(super) fn drain(&mut self, node: usize) {
        self.world().set_draining(node, true);
        self.note("host: drained a node", node);
    }

    pub(super) fn retire_once_drained(&mut self, node: usize) -> Told {
        self.wait(|it| {
            let verdict = it.world().verdict(node);
            (!verdict.is_clear()).then(|| format!("a drain never ends: {}", verdict.details()))
        })?;
        let is_member = self.members().contains(&node);
        require(!is_member, Promise::Custody, "a member is said to be drained")?;
        self.retire(node);
        Ok(())
    }

    pub(super) fn retire(&mut self, node: usize) {
        self.retired.insert(node);
        self.world().switch_off(Who::Node(node));
        let other = self.nodes()[0];
        self.world().forget(other, node);
        self.note("host: forgot a node", node);
    }

    /// To any time since the worker first had three members, even the middle of a handover.
    fn restore(&mut self, node: usize) {
        let world = &mut self.story.world;
        let own = self.snapshots.iter().filter(|it| it.0 == world.nodes[node].address);
        let Some((_, snapshot)) = world.dice.any(own) else { return };
        if world.dice.percent(60) {
            world.stop(Who::Node(node), Stop::PowerLoss);
        }
        world.roll_back_volume(node, snapshot);
        self.note("host: restored a snapshot of a whole node", node);
    }

    /// Mostly a member.
    fn pick_a_node(&mut self) -> usize {
        let nodes = [self.members(), self.nodes()].concat();
        self.dice().pick(&nodes)
    }

    pub(super) fn note(&mut self, chore: &'static str, node: usize) {
        tracing::debug!("{chore} (node {node})");
        self.world().report.count(chore);
        self.last_chore = (node, self.world().now);
    }
}
