//! Stories of a stop that is to show that the worker's folder can go.

use super::witnesses::SECOND;
use crate::{
    Violation,
    checker::Owed,
    dice::Dice,
    story::{Story, TASKS},
    world::{Sizes, Stop, Who, World},
};
use sealrun_transfer::answer::ReadPieces;
use sealrun_worker::machine::Unproved;

#[test]
fn a_stop_takes_no_earlier_commit_for_proof() -> Result<(), Violation> {
    let mut world = World::new(Dice::new(0), 3, TASKS.into());
    world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
    let mut story = Story::new(world, false);
    story.calm()?;
    story.leave_small_results(3)?;
    assert_eq!(story.stop_verdict()?, Ok(()));
    story.calm()?;
    // For all that the worker knows, their disks are gone.
    (0..3).for_each(|node| story.world.switch_off(Who::Node(node)));
    assert_eq!(story.stop_verdict()?, Err(Unproved::Journal));
    Ok(())
}

#[test]
fn a_stop_takes_no_earlier_report_of_a_blob_for_proof() -> Result<(), Violation> {
    for (seed, has_spare) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        let holders = story.holders_of(&owed);
        let spare = (0..3).find(|node| !holders.contains(node)).expect("two of three hold it");
        story.world.refuse_blobs(spare, !has_spare);
        story.world.switch_off(Who::Node(holders[0]));
        story.world.run_for(SECOND)?;
        let expected = if has_spare { (Ok(()), true) } else { (Err(Unproved::Blobs), false) };
        assert_eq!((story.stop_verdict()?, story.holders_of(&owed).contains(&spare)), expected);
    }
    Ok(())
}

#[test]
fn a_stop_counts_only_copies_that_have_been_read() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [_, rotten, _]) = Story::with_holders(seed)?;
        let members = story.mirrors(true);
        story.world.spoil_piece(rotten, owed.blob.id, 0);
        assert_eq!(story.copies_on_mirrors(&owed, &members), 1);
        assert_eq!((story.stop_verdict()?, story.copies_on_mirrors(&owed, &members)), (Ok(()), 2));
    }
    Ok(())
}

#[test]
fn a_stop_counts_only_small_results_that_have_been_read() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, [_, rotten, holder]) = Story::with_a_witness(seed)?;
        story.world.run_for(20 * SECOND)?;
        story.world.spoil_record(rotten);
        assert!(story.world.nodes[rotten].fails_scrub());
        assert_eq!(story.stop_verdict()?, Ok(()));
        let all = story.world.nodes[holder].usage()[0];
        let sound = story.world.nodes.iter().filter(|it| !it.fails_scrub());
        assert!(sound.filter(|it| it.usage()[0] > all / 10 * 9).count() >= 2);
    }
    Ok(())
}

#[test]
fn a_result_gets_its_spare_copy_although_its_worker_stops_at_once() -> Result<(), Violation> {
    let mut story = Story::settled(0)?;
    (story.world.are_tasks_sure, story.world.has_undeliverable_files) = (true, true);
    story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![3] });
    let draft = sealrun_client::core::Draft { key: Some("FC1".into()), ..story.draft("quick") };
    let job = story.world.submit(0, vec![draft])[0];
    story.step_until(|it| it.world.checker.outcome(job).is_some())?;
    story.world.switch_off(Who::Client(0));
    assert_eq!(story.stop_verdict()?, Ok(()));
    story.world.switch_off(Who::Copy(0));
    story.world.run_for(30 * SECOND)?;
    let owed = story.world.checker.owed_blobs(story.world.now).into_iter().find(|it| it.job == job);
    assert_eq!(story.holders_of(&owed.expect("nobody has collected it")), [0, 1, 2]);
    Ok(())
}

#[test]
fn a_stop_gives_the_witness_the_small_results_of_a_silent_holder() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, [witness, silent, holder]) = Story::with_a_witness(seed)?;
        story.world.run_for(20 * SECOND)?;
        story.world.switch_off(Who::Node(silent));
        assert_eq!(story.stop_verdict()?, Ok(()));
        let [has, all] = [witness, holder].map(|node| story.world.nodes[node].usage()[0]);
        assert!(has > all / 10 * 9, "the witness has {has} of {all} bytes");
    }
    Ok(())
}

/// The lab's own mirrors take nothing from the relay's, and this disk has no room to carry it over.
#[test]
fn a_stop_waits_for_a_result_that_only_former_members_have() -> Result<(), Violation> {
    for seed in 0..4 {
        let mut story = Story::new(World::new(Dice::new(seed), 5, TASKS.into()), false);
        story.calm()?;
        story.wait_for(Story::few_or_lagging)?;
        story.send_job_of(100);
        story.wait_for(Story::open_work)?;
        let owed = story.world.checker.owed_blobs(story.world.now).pop().expect("it is large");
        let old = story.mirrors(true);
        story.world.stop(Who::Copy(0), Stop::Kill);
        let disk = story.world.site(0).disk.clone();
        disk.folder("blobs").remove(&owed.blob.id.to_string()).expect("it had its copy");
        disk.set_capacity(Some(disk.used_bytes() + (8 << 20)));
        story.world.run_for(10 * SECOND)?;

        let all = story.world.nodes.iter().map(|node| node.address);
        story.world.own_mirrors = all.filter(|it| !old.contains(it)).collect();
        story.world.name_own_mirrors(0);
        story.step_until(|story| story.mirrors(true).iter().all(|it| !old.contains(it)))?;
        assert_eq!(story.stop_verdict()?, Err(Unproved::Blobs));
        disk.set_capacity(None);
        story.world.run_for(30 * SECOND)?;
        assert_eq!(story.stop_verdict()?, Ok(()));
    }
    Ok(())
}

impl Story {
    /// After a success, all that is owed must outlast this disk, the former members and any one other.
    fn stop_verdict(&mut self) -> Result<Result<(), Unproved>, Violation> {
        let verdict = |story: &Self| story.world.copies[0].as_ref()?.stop_verdict;
        self.world.stop_gently(0);
        self.step_until(|story| verdict(story).is_some())?;
        if let Err(unproved) = verdict(self).expect("it has stopped") {
            return Ok(Err(unproved));
        }
        let chain = self.world.newest_chain().expect("it has members");
        let members = Vec::from_iter(chain.newest().seats.iter().map(|seat| seat.0));
        for owed in self.world.checker.owed_blobs(self.world.now) {
            let copies = self.copies_on_mirrors(&owed, &members);
            assert!(copies > members.len() / 2, "the members have {copies} copies of a result");
        }
        Ok(Ok(()))
    }

    fn holders_of(&self, owed: &Owed) -> Vec<usize> {
        let holds =
            |&node: &usize| !self.world.durable_on_mirror(node, owed.blob.id).held().is_empty();
        (0..self.world.nodes.len()).filter(holds).collect()
    }
}
