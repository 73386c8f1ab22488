//! Runs in which the host does a chore whenever any node gives the all-clear, while the worker is off.
//!
//! No node may give it while a member's copy is gone and no handover has followed, and
//! every node must once the worker has run.
//! In the end the worker's own disk is lost too, and it must come back whole, in the same epoch.

use super::{Story, TASKS};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{Site, Stop, Who, World},
};
use sealrun_journal::MirrorRole;
use sealrun_protocol::handover::SetId;
use sealrun_storage::fake::FakeDisk;
use std::time::Duration;

const WORKER: Who = Who::Copy(0);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The node of a chore must know of it at once. The others may take this long.
pub(super) const NEWS_TAKES: Duration = Duration::from_secs(7);
const HOSTS_PATIENCE: Duration = Duration::from_secs(15);

type Told<T = ()> = Result<T, Violation>;

/// One absence of the worker.
struct Absence {
    /// The node of the last chore, and when that was done.
    last: (usize, Duration),
    /// What has befallen a member's copy, and in which set.
    harm: Option<(&'static str, Option<SetId>)>,
    /// A member, and its disk from before a commit that only one other member has.
    snapshot: Option<(usize, FakeDisk)>,
}

pub fn tell(mut dice: Dice) -> Told<Report> {
    let nodes = dice.pick(&[2, 3, 3, 3, 3, 4, 4, 5]);
    let mut story = Story::new(World::new(dice, nodes, format!("slots = 2\n{TASKS}")), false);
    story.world.report.count("run: with chores while the worker is off");
    story.calm()?;
    for _ in 0..2 {
        if nodes > 2 {
            story.wait_for(Story::withheld_all_clear)?;
        }
        let mut absence = story.work_and_go_away()?;
        for _ in 0..4 {
            if story.wait_for_all_clear(&absence)? {
                story.do_a_chore(&mut absence)?;
            }
        }
        story.end_faults();
        if story.world.dice.percent(50) {
            story.has_lost_a_disk = true;
            story.world.install(0, Site::empty());
        }
        story.world.switch_on(WORKER);
        story.calm()?;
    }
    story.audit()?;
    Ok(story.world.report)
}

impl Story {
    pub(super) fn withheld_all_clear(&mut self) -> Option<String> {
        let mut verdicts = (0..self.world.nodes.len()).map(|node| self.world.verdict(node));
        verdicts.find(|it| !it.is_clear()).map(|it| format!("no all-clear: {}", it.details()))
    }

    /// A member often misses the last job.
    fn work_and_go_away(&mut self) -> Told<Absence> {
        self.work_for(1)?;
        self.calm()?;
        let (members, mut snapshot) = (self.member_nodes(), None);
        if let [away, restored, _] = members[..]
            && self.world.dice.percent(50)
        {
            self.world.switch_off(Who::Node(away));
            snapshot = Some((restored, self.world.nodes[restored].disk.copy()));
            self.run_a_new_job()?;
            self.world.switch_on(Who::Node(away));
        }
        self.world.switch_off(WORKER);
        Ok(Absence { last: (members[0], self.world.now), harm: None, snapshot })
    }

    pub(super) fn member_nodes(&self) -> Vec<usize> {
        let mirrors = self.world.status(0).map(|it| it.journal.mirrors).unwrap_or_default();
        let members = mirrors.iter().filter(|it| it.role == MirrorRole::Member);
        let node_of = |address| self.world.nodes.iter().position(|node| node.address == address);
        members.filter_map(|it| node_of(it.address)).collect()
    }

    fn newest_set(&self) -> Option<SetId> {
        self.world.newest_chain().map(|chain| chain.newest().id)
    }

    fn is_member(&self, node: usize) -> bool {
        self.world
            .newest_chain()
            .is_some_and(|it| it.newest().names(self.world.nodes[node].address))
    }

    fn lasting_harm(&self, absence: &Absence) -> Option<&'static str> {
        let members = (0..self.world.nodes.len()).filter(|&node| self.is_member(node));
        match absence.harm {
            Some((harm, set)) if self.newest_set() <= set => Some(harm),
            _ => (members.count() < 3).then_some("it has fewer than three mirrors"),
        }
    }

    /// Returns whether it came.
    fn wait_for_all_clear(&mut self, absence: &Absence) -> Told<bool> {
        let (give_up_at, (last, done_at)) = (self.world.now + HOSTS_PATIENCE, absence.last);
        while self.world.now < give_up_at {
            let knows = |&node: &usize| node == last || self.world.now >= done_at + NEWS_TAKES;
            let mut nodes = (0..self.world.nodes.len()).filter(knows);
            let harm = self.lasting_harm(absence);
            match (nodes.find(|&node| self.world.verdict(node).is_clear()), harm) {
                (Some(node), Some(harm)) => return Err(false_all_clear(node, harm)),
                (Some(_), None) => return Ok(true),
                (None, _) => self.world.run_for(LOOK_EVERY)?,
            }
        }
        self.world.report.count("host: was given no all-clear");
        Ok(false)
    }

    fn do_a_chore(&mut self, absence: &mut Absence) -> Told {
        self.end_faults();
        let mut node = self.world.dice.below(self.world.nodes.len());
        let set = self.newest_set();
        let members = Vec::from_iter((0..self.world.nodes.len()).filter(|&it| self.is_member(it)));
        let world = &mut self.world;
        if world.dice.percent(40) {
            let any = world.dice.below(world.nodes.len());
            world.nodes[world.dice.pick(&[node, any])].mute_until = world.now + HOSTS_PATIENCE;
        }
        let (chore, does_harm) = match (world.dice.below(6), &absence.snapshot) {
            (0, _) => {
                world.stop(Who::Node(node), Stop::PowerLoss);
                ("host: rebooted a node", false)
            }
            (1, _) => return self.try_to_drain(node),
            (2, _) => {
                world.reclaim_after(node, Duration::ZERO);
                // A node's report is up to a second old.
                world.run_for(Duration::from_millis(1200))?;
                ("host: reclaimed a worker that was only off", true)
            }
            (3, _) => {
                world.copy_mirror_folder(node);
                ("host: copied a node's folder to another disk", true)
            }
            (4, Some((member, disk))) => {
                node = *member;
                world.swap_mirror_disk(node, disk);
                ("host: restored a snapshot of a whole node", true)
            }
            _ => {
                world.swap_mirror_disk(node, &FakeDisk::new());
                ("host: replaced a disk", true)
            }
        };
        tracing::debug!("{chore} (node {node})");
        world.report.count(chore);
        self.world.weather = self.choose_weather();
        self.has_lost_a_disk |= does_harm;
        absence.last = (node, self.world.now);
        absence.harm = (does_harm && members.contains(&node)).then_some((chore, set));
        absence.snapshot.take_if(|(member, _)| does_harm && *member == node);
        Ok(())
    }

    fn try_to_drain(&mut self, node: usize) -> Told {
        self.world.report.count("host: drained a node");
        self.world.set_draining(node, true);
        self.world.run_for(HOSTS_PATIENCE)?;
        if self.world.verdict(node).is_clear() && self.is_member(node) {
            return Err(false_all_clear(node, "it is being drained, and still has the journal"));
        }
        self.world.set_draining(node, false);
        Ok(())
    }
}

fn false_all_clear(node: usize, why: &str) -> Violation {
    let what = format!("node {node} says that a disk can go from under the worker ({why})");
    Violation { promise: Promise::Custody, what }
}
