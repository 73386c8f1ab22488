//! Stories of mirrors that copy results to each other.

use super::{HOUR, WORKER, witnesses::SECOND};
use crate::{
    Promise, Violation,
    checker::Owed,
    story::{Story, questions::require},
    world::{PIECE_SENT, Sizes, Stop, Who},
};
use sealrun_client::core::Draft;
use sealrun_protocol::message::ClientMessage;
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::piece_file::SLOT_BYTES;

#[test]
fn a_result_outlasts_both_its_holders_while_the_worker_is_off() -> Result<(), Violation> {
    for (seed, is_wiped) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut story, owed, [other, first, second]) = Story::with_holders(seed)?;
        story.world.switch_off(WORKER);
        story.world.weather.lose = 20;
        if is_wiped {
            story.world.swap_mirror_disk(first, &FakeDisk::new());
        } else {
            story.world.switch_off(Who::Node(first));
            story.world.run_for(60 * SECOND)?;
            assert!(!story.holders(&owed).contains(&other), "a short absence moved a result");
            story.world.leap(HOUR / 4);
        }
        story.world.run_for(20 * SECOND)?;
        story.world.weather.lose = 0;
        story.world.run_for(60 * SECOND)?;
        story.world.swap_mirror_disk(first, &FakeDisk::new());
        story.world.switch_on(Who::Node(first));
        story.world.swap_mirror_disk(second, &FakeDisk::new());
        story.world.run_for(5 * SECOND)?;
        story.world.download(0, &owed.blob, &[story.world.nodes[other].address]);
        story.world.run_for(20 * SECOND)?;
        let is_served = story.world.has_downloaded(0, owed.blob.id);
        require(is_served, Promise::Custody, "the last member lacks the result")?;
    }
    Ok(())
}

#[test]
fn a_witness_gets_the_small_results_once_a_holder_is_lost() -> Result<(), Violation> {
    for seed in 0..4 {
        let (mut story, [witness, first, second]) = Story::with_a_witness(seed)?;
        story.world.run_for(6 * SECOND)?;
        story.world.switch_off(WORKER);
        story.world.run_for(SECOND)?;
        let served_by = |story: &Story, node| {
            Vec::from_iter(
                story.world.access.holders.iter().filter(|it| it.1 == node).map(|it| it.0),
            )
        };
        let all = served_by(&story, second);
        assert_ne!(served_by(&story, witness), all);
        for lost in [first, second] {
            story.world.swap_mirror_disk(lost, &FakeDisk::new());
            story.world.run_for(10 * SECOND)?;
        }
        story.world.search_mirrors();
        story.world.run_for(SECOND)?;
        let has_all = all.iter().all(|job| served_by(&story, witness).contains(job));
        require(has_all, Promise::Custody, "the witness lacks a result")?;
    }
    Ok(())
}

#[test]
fn a_deleted_result_is_not_copied_from_a_holder_that_missed_the_order() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [_, deaf, _]) = Story::with_holders(seed)?;
        story.world.access.bulk_is_cut_at = Some(deaf);
        story.world.checker.note_release(owed.job, true);
        story.ask(0, &ClientMessage::Delete(owed.job))?;
        story.world.run_for(3 * SECOND)?;
        story.world.switch_off(WORKER);
        story.world.run_for(SECOND)?;
        story.world.access.bulk_is_cut_at = None;
        story.world.leap(HOUR);
        story.world.run_for(30 * SECOND)?;
        assert_eq!(story.holders(&owed), [deaf]);
        let worker = story.world.worker.address();
        assert!(!story.world.nodes.iter().any(|node| node.is_short_of_copies(worker)));
    }
    Ok(())
}

#[test]
fn only_a_keyed_result_that_nobody_collects_gets_a_third_copy() -> Result<(), Violation> {
    for (is_keyed, is_collected, copies) in [(true, false, 3), (true, true, 2), (false, false, 2)] {
        let mut story = Story::settled(0)?;
        story.world.tampering_percent = 0;
        story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![3] });
        let owed = story.run_for_a_blob(is_keyed)?;
        if is_collected {
            story.world.query(0, ClientMessage::Delivered(owed.job));
        }
        let sent = story.pieces_sent();
        story.world.run_for(15 * SECOND)?;
        assert_eq!((story.holders(&owed).len(), story.pieces_sent()), (copies, sent));
    }
    Ok(())
}

#[test]
fn a_spare_copy_is_made_again_while_the_worker_is_off() -> Result<(), Violation> {
    for (seed, is_keyed, copies) in (0..3).flat_map(|seed| [(seed, true, 3), (seed, false, 2)]) {
        let mut story = Story::settled(seed)?;
        story.world.tampering_percent = 0;
        story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![3] });
        let owed = story.run_for_a_blob(is_keyed)?;
        story.world.run_for(15 * SECOND)?;
        story.world.switch_off(WORKER);
        for node in 0..3 {
            story.world.stop(Who::Node(node), Stop::Kill);
            story.world.run_for(10 * SECOND)?;
        }
        for node in 0..3 {
            story.world.swap_mirror_disk(node, &FakeDisk::new());
            story.world.run_for(60 * SECOND)?;
            assert_eq!(story.holders(&owed).len(), copies, "seed {seed}, disk {node}");
        }
    }
    Ok(())
}

#[test]
fn a_running_worker_sends_nothing_to_repair_a_lost_disk() -> Result<(), Violation> {
    for seed in 0..6 {
        let (mut story, owed, [_, lost, _]) = Story::with_holders(seed)?;
        story.world.run_for(5 * SECOND)?;
        let sent = story.pieces_sent();
        story.world.swap_mirror_disk(lost, &FakeDisk::new());
        story.world.run_for(20 * SECOND)?;
        assert_eq!((story.holders(&owed).len(), story.pieces_sent()), (2, sent));
    }
    Ok(())
}

#[test]
fn no_disk_may_go_until_a_lost_copy_has_been_made_again() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [other, lost, _]) = Story::with_holders(seed)?;
        let is_clear = |story: &mut Story| story.withheld_all_clear().is_none();
        let quota = std::mem::take(&mut story.world.blob_quota);
        story.world.stop(Who::Node(other), Stop::Kill);
        story.world.run_for(10 * SECOND)?;
        story.world.swap_mirror_disk(lost, &FakeDisk::new());
        story.world.run_for(30 * SECOND)?;
        assert_eq!((story.lagging_mirrors(), story.holders(&owed).len()), (None, 1));
        require(!is_clear(&mut story), Promise::Custody, "the last copy's disk may go")?;
        story.world.blob_quota = quota;
        story.world.stop(Who::Node(other), Stop::Kill);
        story.step_until(is_clear)?;
        assert_eq!(story.holders(&owed).len(), 2);
    }
    Ok(())
}

#[test]
fn no_disk_may_go_until_a_damaged_copy_has_been_made_again() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [_, rotten, _]) = Story::with_holders(seed)?;
        story.world.switch_off(WORKER);
        story.world.run_for(10 * SECOND)?;
        assert_eq!(story.withheld_all_clear(), None);
        story.world.lose_blob_file(rotten, owed.blob.id);
        story.world.download(0, &owed.blob, &[story.world.nodes[rotten].address]);
        story.step_until(|story| story.withheld_all_clear().is_some())?;
        story.step_until(|story| story.withheld_all_clear().is_none())?;
        require(story.holders(&owed).len() == 2, Promise::Custody, "the last copy's disk may go")?;
    }
    Ok(())
}

#[test]
fn damaged_copies_mend_each_other_or_withhold_the_all_clear() -> Result<(), Violation> {
    for (seed, other_piece) in (0..3).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let (mut story, owed, [_, first, second]) = Story::with_holders(seed)?;
        let members = story.mirrors(true);
        story.world.switch_off(WORKER);
        for (node, piece) in [(first, 0), (second, other_piece)] {
            story.world.spoil_piece(node, owed.blob.id, piece);
            story.world.download(0, &owed.blob, &[story.world.nodes[node].address]);
            story.world.run_for(SECOND / 2)?;
            story.world.abandon_downloads(0);
        }
        [first, second].into_iter().for_each(|node| story.world.stop(Who::Node(node), Stop::Kill));
        story.world.run_for(60 * SECOND)?;
        let found =
            (story.copies_on_mirrors(&owed, &members) >= 2, story.withheld_all_clear().is_none());
        assert_eq!(found, (other_piece == 1, other_piece == 1));
        story.world.switch_on(WORKER);
        story.wait_for(Story::withheld_all_clear)?;
    }
    Ok(())
}

#[test]
fn no_disk_may_go_while_one_holder_and_the_witness_alone_are_level() -> Result<(), Violation> {
    for (seed, is_a_holder) in (0..3).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut story, [witness, holder, _]) = Story::with_a_witness(seed)?;
        let node = if is_a_holder { holder } else { witness };
        let snapshot = story.world.nodes[node].disk.copy();
        story.leave_small_results(3)?;
        story.wait_for(Story::lagging_mirrors)?;
        story.world.switch_off(WORKER);
        story.world.mail.hold(|_| true);
        story.world.swap_mirror_disk(node, &snapshot);
        story.world.run_for(30 * SECOND)?;
        assert!(story.withheld_all_clear().is_some());
        // Only the logs themselves are then left to go by.
        story.world.vouch(node);
        story.world.run_for(30 * SECOND)?;
        assert_eq!(story.withheld_all_clear().is_some(), is_a_holder);
        story.world.release_mail();
        story.wait_for(Story::withheld_all_clear)?;
    }
    Ok(())
}

#[test]
fn a_holder_that_missed_a_deletion_does_not_withhold_the_all_clear() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed, [_, away, _]) = Story::with_holders(seed)?;
        story.world.switch_off(Who::Node(away));
        story.world.checker.note_release(owed.job, true);
        story.ask(0, &ClientMessage::Delete(owed.job))?;
        story.world.run_for(3 * SECOND)?;
        story.world.switch_off(WORKER);
        story.world.switch_on(Who::Node(away));
        story.world.run_for(30 * SECOND)?;
        assert_eq!((story.holders(&owed), story.withheld_all_clear()), (vec![away], None));
    }
    Ok(())
}

#[test]
fn an_upload_goes_on_when_a_holder_dies() -> Result<(), Violation> {
    for (seed, victim) in (0..3).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut story = Story::settled(seed)?;
        let slots = |story: &Story, node: usize| {
            story.world.nodes[node].disk.used_bytes() / SLOT_BYTES as u64
        };
        story.world.tampering_percent = 0;
        let sent = story.pieces_sent();
        story.send_job_of(1500);
        story.step_until(|story| (0..3).filter(|&node| slots(story, node) > 1000).count() == 2)?;
        let mut nodes = [0, 1, 2];
        nodes.sort_by_key(|&node| slots(&story, node));
        story.world.switch_off(Who::Node(nodes[victim]));
        story.world.run_for(8 * SECOND)?;
        assert_eq!(story.open_work(), None);
        let again = story.pieces_sent() - sent - 1500;
        assert!(again < 400, "{again} pieces were sent again");
    }
    Ok(())
}

impl Story {
    /// Up the worker's line, to its mirrors.
    pub(super) fn pieces_sent(&self) -> u64 {
        self.world.report.counts.get(PIECE_SENT).copied().unwrap_or(0)
    }

    fn run_for_a_blob(&mut self, is_keyed: bool) -> Result<Owed, Violation> {
        loop {
            let key = is_keyed.then(|| format!("k{}", self.drafts));
            let draft = Draft { key, ..self.draft("quick") };
            let job = self.world.submit(0, vec![draft])[0];
            self.wait_for(Self::open_work)?;
            let mut owed = self.world.checker.owed_blobs(self.world.now).into_iter();
            if let Some(owed) = owed.find(|it| it.job == job) {
                return Ok(owed);
            }
        }
    }
}
