//! Members that have rebooted, and so may have come back from a snapshot.

use super::*;
use crate::world::Stop;

impl Absence {
    /// Reagents run while `lagging` hears nothing, and `restored` then forgets them. The worker is
    /// left off. Returns its backup from before they ran.
    pub(super) fn forget_a_commit(&mut self, restored: &[usize], lagging: usize) -> Told<Site> {
        self.story.back_up();
        let disks = Vec::from_iter(restored.iter().map(|&it| self.world().nodes[it].disk.copy()));
        self.world().nodes[lagging].deaf_until = Duration::MAX;
        self.run_reagents(OWNER)?;
        self.world().switch_off(WORKER);
        self.run_for(SECOND)?;
        let world = self.world();
        restored.iter().zip(&disks).for_each(|(&node, disk)| world.roll_back_volume(node, disk));
        world.nodes[lagging].deaf_until = Duration::ZERO;
        Ok(self.story.worker_backups.pop().expect("it was just made"))
    }
}

#[test]
fn mirrors_wait_for_a_silent_member_that_alone_remembers_a_commit() -> Told {
    let (mut it, [a, b, c]) = Absence::settled(0, 4)?;
    let backup = it.forget_a_commit(&[b], c)?;
    it.reboot(b);
    it.world().switch_off(Who::Node(a));
    it.run_for(A_WHILE)?;
    it.tempt(backup)?;
    it.finish()
}

#[test]
fn a_handover_from_before_a_restore_does_not_end_its_doubt() -> Told {
    let (mut it, [a, b, c]) = Absence::settled(0, 3)?;
    it.world().switch_off(WORKER);
    it.run_for(SECOND)?;
    let snapshot = it.world().nodes[b].disk.copy();
    it.reboot(b);
    it.await_all_clear()?;
    it.world().switch_on(WORKER);
    it.story.calm()?;
    let backup = it.forget_a_commit(&[], c)?;
    it.world().roll_back_volume(b, &snapshot);
    it.reboot(b);
    it.world().switch_off(Who::Node(a));
    it.run_for(A_WHILE)?;
    it.tempt(backup)?;
    it.finish()
}

#[test]
fn a_handover_gives_a_restored_member_back_the_commit_that_it_forgot() -> Told {
    let (mut it, [a, b, c]) = Absence::settled(0, 3)?;
    let backup = it.forget_a_commit(&[b], c)?;
    it.reboot(b);
    let first = it.set();
    it.wait(|it| (it.set() <= first).then(|| "the doubt never ends".into()))?;
    it.run_for(SECOND / 10)?;
    it.world().switch_off(Who::Node(a));
    it.tempt(backup)?;
    it.start_a_reagent()?;
    it.finish()
}

#[test]
fn after_the_all_clear_a_past_power_cut_keeps_no_worker_from_starting() -> Told {
    let (mut it, members @ [a, ..]) = Absence::settled(0, 3)?;
    it.world().switch_off(WORKER);
    members.into_iter().for_each(|node| it.reboot(node));
    it.await_all_clear()?;
    it.world().switch_off(Who::Node(a));
    it.world().switch_on(WORKER);
    it.start_a_reagent().map(drop)
}

#[test]
fn while_a_node_is_down_only_the_hosts_word_ends_the_doubt_of_a_reboot() -> Told {
    let (mut it, [a, b, _]) = Absence::settled(0, 3)?;
    let first = it.set();
    it.world().switch_off(Who::Node(a));
    it.world().stop(WORKER, Stop::PowerLoss);
    it.reboot(b);
    it.ensure_no_handover(first, "without a member")?;
    assert_eq!(it.world().status(0).map(|it| it.state), Some(Activity::Starting));
    it.world().vouch(b);
    it.start_a_reagent().map(drop)
}

#[test]
fn a_lone_survivor_hands_nothing_over() -> Told {
    let (mut it, [a, b, c]) = Absence::settled(0, 3)?;
    let first = it.set();
    it.forget_a_commit(&[], c)?;
    [a, b].into_iter().for_each(|node| it.replace_disk(node));
    it.ensure_no_handover(first, "by a member that lacks a commit")
}

#[test]
fn a_handover_does_not_hide_that_most_members_were_restored() -> Told {
    let (mut it, [a, b, c]) = Absence::settled(0, 3)?;
    let backup = it.forget_a_commit(&[a, b], c)?;
    it.run_for(A_WHILE)?;
    it.await_all_clear()?;
    it.world().install(0, backup);
    it.world().switch_on(WORKER);
    it.run_for(A_WHILE)?;
    let is_paused = it.world().status(0).is_some_and(|it| !it.pauses.is_empty());
    require(is_paused, Promise::P1, "reagents may start, though their keys were forgotten")
}

#[test]
fn a_worker_keeps_its_own_log_when_its_mirrors_hand_over_an_older_one() -> Told {
    let (mut it, [a, b, c]) = Absence::settled(0, 3)?;
    it.forget_a_commit(&[a, b], c)?;
    [a, b].into_iter().for_each(|node| it.reboot(node));
    it.await_all_clear()?;
    it.finish()
}
