//! Stories of a large result while the worker's members change.

use super::{HOUR, WORKER, witnesses::SECOND};
use crate::{
    Promise, Violation,
    checker::Owed,
    story::{Story, questions::require},
    world::{Served, Site, Stop, Taken, Who},
};
use sealrun_journal::MirrorRole;
use sealrun_protocol::message::ClientMessage;
use sealrun_transfer::answer::ReadPieces;
use sealrun_worker::Command;

#[test]
fn a_recovered_worker_leaves_an_instrument_to_the_lost_job() -> Result<(), Violation> {
    take_over_from_a_run(0, |_, _| Site::empty())
}

#[test]
fn a_clone_leaves_an_instrument_to_the_lost_job() -> Result<(), Violation> {
    take_over_from_a_run(0, |before, _| before)
}

#[test]
fn a_copy_that_lacks_nothing_leaves_an_instrument_to_the_lost_job() -> Result<(), Violation> {
    take_over_from_a_run(1, |_, during| during)
}

/// `choose` is given copies of the folder from before the run and from during it.
fn take_over_from_a_run(machine: usize, choose: fn(Site, Site) -> Site) -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    let copy = |story: &Story| story.world.copies[0].as_ref().expect("the original").site.copy();
    let early = copy(&story);
    story.world.tampering_percent = 0;
    let submit = |story: &mut Story| {
        let draft = story.draft("single");
        story.world.submit(0, vec![draft])[0]
    };
    let spawned = |story: &Story| story.world.report.counts.get(super::SPAWNED).copied();
    let before = spawned(&story);
    submit(&mut story);
    story.step_until(|story| spawned(story) > before)?;
    story.world.install(machine, choose(early, copy(&story)));
    if machine != 0 {
        story.world.switch_off(WORKER);
        story.world.switch_on(Who::Copy(machine));
    }
    let next = submit(&mut story);
    story.world.run_for(60 * SECOND)?;
    assert!(story.state(next).is_none());
    story.world.end_a_pause(machine);
    story.step_until(|story| story.state(next).is_some())
}

#[test]
fn holders_stay_until_the_member_that_is_left_has_the_result() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [left, ..]) = Story::with_holders(seed)?;
        story.world.access.bulk_is_cut_at = Some(left);
        story.drain_all_but(left);
        story.world.run_for(60 * SECOND)?;
        story.check_known_copies(&owed)?;
    }
    Ok(())
}

#[test]
fn former_members_serve_a_result_until_it_is_deleted() -> Result<(), Violation> {
    for (seed, deletes) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut story, owed, [left, ..]) = Story::with_holders(seed)?;
        story.world.access.bulk_is_cut_at = Some(left);
        // A second result keeps the former members from being retired.
        story.send_job_of(3);
        story.wait_for(Story::open_work)?;
        story.drain_all_but(left);
        story.world.run_for(20 * SECOND)?;
        assert_eq!(story.mirrors(true), [story.world.nodes[left].address]);
        let disk = &story.world.nodes[left].disk;
        disk.set_capacity(Some(disk.used_bytes() + 200_000));
        // No order to drop it reaches this holder.
        story.world.access.bulk_is_cut_at = Some(story.holders(&owed)[0]);
        if deletes {
            story.world.checker.note_release(owed.job, true);
            story.world.query(0, ClientMessage::Delete(owed.job));
            story.wait_for(Story::open_queries)?;
        }
        story.world.switch_off(WORKER);
        story.world.access.served.clear();
        story.world.pull_from_all(&story.world.clients[0].user.clone(), owed.job);
        story.world.run_for(SECOND / 4)?;
        assert_eq!(story.world.access.served.contains(&Served::Blob(owed.job)), !deletes);
    }
    Ok(())
}

#[test]
fn a_worker_that_is_rebuilt_during_a_move_asks_the_members_that_leave() -> Result<(), Violation> {
    for seed in 0..6 {
        let (mut story, owed, [left, ..]) = Story::with_holders(seed)?;
        story.world.run_for(5 * SECOND)?;
        story.world.nodes[left].lag = SECOND / 2;
        story.drain_all_but(left);
        let last = story.world.status(0).map(|it| it.journal.committed + seed % 2);
        story.step_until(|story| story.world.status(0).map(|it| it.journal.committed) > last)?;
        story.world.install(0, Site::empty());
        story.world.run_for(60 * SECOND)?;
        story.check_known_copies(&owed)?;
    }
    Ok(())
}

#[test]
fn a_replayed_order_to_drop_a_result_that_has_come_back_is_ignored() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [other, holder, _]) = Story::with_holders(seed)?;
        for home in [other, holder] {
            story.drain_all_but(home);
            story.step_until(|story| story.holders(&owed) == [home])?;
        }
        story.world.stop(WORKER, Stop::Kill);
        story.world[WORKER].paused_until = story.world.now + HOUR;
        story.world.stop(Who::Node(holder), Stop::Kill);
        story.world.run_for(3 * SECOND)?;
        for _ in 0..300 {
            story.world.replay();
            story.world.run_for(SECOND / 20)?;
            require(story.holders(&owed) == [holder], Promise::Custody, "an old order was obeyed")?;
        }
    }
    Ok(())
}

#[test]
fn a_holder_that_leaves_before_it_hears_of_a_deletion_still_drops_it() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [_, holder, _]) = Story::with_holders(seed)?;
        story.world.access.bulk_is_cut_at = Some(holder);
        story.world.checker.note_release(owed.job, true);
        story.ask(0, &ClientMessage::Delete(owed.job))?;
        story.world.add_node();
        story.world.set_draining(holder, true);
        let address = story.world.nodes[holder].address;
        story.step_until(|story| {
            let mirrors = story.world.status(0).into_iter().flat_map(|it| it.journal.mirrors);
            mirrors.filter(|it| it.address == address).all(|it| it.role == MirrorRole::Former)
        })?;
        story.world.run_for(5 * SECOND)?;
        story.world.access.bulk_is_cut_at = None;
        story.world.run_for(60 * SECOND)?;
        require(story.holders(&owed).is_empty(), Promise::Custody, "a deleted result stays")?;
    }
    Ok(())
}

#[test]
fn a_holder_that_returns_weeks_after_a_deletion_does_not_serve_it() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, Owed { job, .. }, [_, away, _]) = Story::with_holders(seed)?;
        story.world.nodes[away].deaf_until = story.world.now + HOUR;
        story.take(Command::GiveUp { job }, Taken::Result(job))?;
        story.return_after_weeks(away, job)?;
    }
    Ok(())
}

impl Story {
    /// The nodes, with the one that lacks the result first.
    pub(super) fn with_holders(seed: u64) -> Result<(Self, Owed, [usize; 3]), Violation> {
        let ((story, owed), mut nodes) = (Self::with_a_large_result(seed)?, [0, 1, 2]);
        nodes.sort_by_key(|node| story.holders(&owed).contains(node));
        Ok((story, owed, nodes))
    }

    /// A recovery asks only the mirrors that the worker's journal names.
    fn check_known_copies(&mut self, owed: &Owed) -> Result<(), Violation> {
        let known = self.mirrors(false);
        let is_held =
            self.holders(owed).iter().any(|&it| known.contains(&self.world.nodes[it].address));
        require(is_held, Promise::Custody, "no mirror that the worker knows has the result")
    }

    pub(super) fn holders(&self, owed: &Owed) -> Vec<usize> {
        let has_it =
            |&node: &usize| !self.world.durable_on_mirror(node, owed.blob.id).held().is_empty();
        (0..self.world.nodes.len()).filter(has_it).collect()
    }
}
