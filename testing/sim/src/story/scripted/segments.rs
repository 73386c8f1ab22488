//! Stories of output that leaves while its task runs, and of trees on tight disks.

use super::{TASKS, WORKER, witnesses::SECOND};
use crate::{
    Violation,
    dice::Dice,
    story::{DAY, Story},
    world::{Outputs, PIECE_SENT, Sizes, Stop, Who, World},
};
use sealrun_protocol::{JobId, job::State, message::ClientMessage};
use sealrun_storage::{Disk, fake::FakeDisk};
use sealrun_transfer::{piece_file::SLOT_BYTES, stored::list_in};
use std::cell::Cell;

const CHUNK: u64 = 32;
/// The last piece is written at the exit.
const PIECES: u64 = 20 * CHUNK + 1;
const RESERVE_MIB: u64 = 60;
const RUN_SECONDS: u32 = 30;
const PLANNED: &str = "segments: a tree planned";

type Told = Result<(), Violation>;

/// Only what is lost or under way may cross the line again.
#[test]
fn a_run_has_left_by_its_exit_whatever_stops_meanwhile() -> Told {
    let mishaps: [fn(&mut World); 4] = [
        |_| {},
        |world| world.stop(WORKER, Stop::Kill),
        |world| world.hang_up(WORKER),
        |world| {
            let fullest = (0..3).max_by_key(|&node| world.nodes[node].usage()[1]).expect("three");
            world[Who::Node(fullest)].paused_until = world.now + 60 * SECOND;
            world.hang_up(Who::Node(fullest));
        },
    ];
    for (seed, mishap) in (0..).zip(mishaps.repeat(2)) {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.step_until_all_has_left()?;
        mishap(&mut story.world);
        story.step_until_it_ends(job)?;
        let sent = story.count(PIECE_SENT);
        assert!(sent <= PIECES + CHUNK, "{sent} pieces went up for {PIECES}, in story {seed}");
        story.calm()?;
    }
    Ok(())
}

#[test]
fn segments_that_the_outcome_does_not_name_are_freed() -> Told {
    let mut dropped = 0;
    for seed in 0..6 {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.world.are_instruments_restless = true;
        story.step_until_it_ends(job)?;
        story.world.run_for(20 * SECOND)?;
        let mut named = Vec::from_iter(
            story.world.checker.owed_blobs(story.world.now).iter().map(|it| it.blob.id),
        );
        named.sort();
        assert_eq!(story.local_blobs(), named);
        let stored = story
            .world
            .checker
            .outcome(job)
            .and_then(|it| it.output.as_ref())
            .map(|it| it.stored_bytes());
        let most = stored.expect("it has a result") / 16 * 17;
        assert!(story.world.nodes.iter().all(|node| node.usage()[1] <= most));
        assert_eq!(story.disk().folder("blobs").names().expect("no fault").len(), named.len());
        dropped += story.count("segments: evicted");
    }
    assert!(dropped > 0);
    Ok(())
}

/// Nothing tells the worker, and its reports of them are long out of date at the exit.
#[test]
fn early_segments_that_the_mirrors_have_lost_are_not_signed_for() -> Told {
    for (seed, fault) in
        (0..4).flat_map(|seed| [World::lose_blobs, World::damage_blobs].map(|it| (seed, it)))
    {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.step_until_all_has_left()?;
        if seed % 2 == 1 {
            story.leave_room(100);
        }
        (0..3).for_each(|node| fault(&mut story.world, node));
        story.step_until_it_ends(job)?;
        let mirrors = story.mirrors(true);
        for owed in story.world.checker.owed_blobs(story.world.now) {
            assert!(story.copies_on_mirrors(&owed, &mirrors) >= 2);
        }
    }
    Ok(())
}

#[test]
fn a_tight_disk_gets_its_copies_back_from_the_folder() -> Told {
    let mut refilled = 0;
    for seed in 0..4 {
        let (mut story, job) = Story::with_half_sent(seed, 3)?;
        story.step_until_it_ends(job)?;
        story.world.run_for(3 * SECOND)?;
        refilled +=
            story.count("segments: refilled").min(story.count("segments: blocks given back"));
        story.calm()?;
        story.wait_for(|story| {
            let mut owed = story.world.checker.owed_blobs(story.world.now).into_iter();
            owed.any(|it| story.copies(&it, &[]) == 0).then(|| "the worker lacks a segment".into())
        })?;
    }
    assert!(refilled > 0);
    Ok(())
}

/// The worker's disk has some segments only as files, and is then the only one that has them.
#[test]
fn a_restart_goes_on_with_the_copy_of_a_signed_tree() -> Told {
    for seed in 0..4 {
        let (mut story, job) = Story::with_holes(seed)?;
        story.world.stop(WORKER, Stop::Kill);
        (0..3).for_each(|node| story.world.lose_blobs(node));
        story.step_until_it_ends(job)?;
        story.world.run_for(60 * SECOND)?;
        let (owed, mirrors) =
            (story.world.checker.owed_blobs(story.world.now), story.mirrors(true));
        assert!(!owed.is_empty());
        for owed in owed {
            assert_eq!(story.copies(&owed, &[]), 1);
            assert!(story.copies_on_mirrors(&owed, &mirrors) >= 2);
        }
    }
    Ok(())
}

/// Once, the files were deleted first, and only the mirrors had the result until it had come back.
#[test]
fn a_tree_whose_folder_is_set_aside_is_on_the_worker_before_its_outcome() -> Told {
    let mut cases = 0;
    for seed in 0..16 {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.world.has_undeliverable_files = true;
        story.world.are_instruments_restless = seed % 2 == 1;
        story.step_until_it_ends(job)?;
        if story.outputs().is_aside(job) != Some(true) {
            continue;
        }
        cases += 1;
        story.world.stop(WORKER, Stop::PowerLoss);
        (0..3).for_each(|node| story.world.lose_blobs(node));
        story.world.run_for(60 * SECOND)?;
        let mirrors = story.mirrors(true);
        for owed in story.world.checker.owed_blobs(story.world.now) {
            assert_eq!(story.copies(&owed, &[]), 1, "the worker lacks a segment");
            assert!(story.copies_on_mirrors(&owed, &mirrors) >= 2);
        }
    }
    assert!(cases >= 2);
    Ok(())
}

#[test]
fn a_tree_whose_folder_is_set_aside_does_not_wait_for_room_for_its_copy() -> Told {
    let mut cases = 0;
    for seed in 0..16 {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.world.has_undeliverable_files = true;
        story.step_until_all_has_left()?;
        story.leave_room(40);
        story.step_until_it_ends(job)?;
        cases += usize::from(story.outputs().is_aside(job) == Some(true));
    }
    assert!(cases >= 2);
    Ok(())
}

/// Once, they were freed as a quorum got them, and a restore of all those disks then took the output.
#[test]
fn files_that_do_not_fit_twice_stay_whole_while_they_are_sent() -> Told {
    for seed in 0..4 {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        (story.world.are_instruments_stalled, story.outputs().is_tight) = (true, true);
        story.leave_room(70);
        story.step_until(|story| story.count(PIECE_SENT) > PIECES * 3 / 4)?;
        assert_eq!(story.count("segments: cut early"), 0);
        assert_eq!(story.world.site(0).bytes_in_holes(job), 0);
        story.step_until_it_ends(job)?;
    }
    Ok(())
}

/// The journal has forgotten the job by then, so nothing shows that its output was delivered.
#[test]
fn a_backup_of_a_folder_with_holes_is_set_aside_whole() -> Told {
    for seed in 0..3 {
        let (mut story, job) = Story::with_holes(seed)?;
        let backup = story.world.site(0).copy();
        for _ in 0..3 {
            story.calm()?;
            story.world.leap(8 * DAY);
        }
        story.calm()?;
        story.world.install(0, backup);
        story.calm()?;
        assert_eq!(story.world.site(0).bytes_in_holes(job), 0);
        assert_eq!(story.outputs().is_aside(job), Some(true));
        assert_eq!(story.disk().folder("blobs").names().expect("no fault"), [""; 0]);
    }
    Ok(())
}

/// Something has written over a part that only the folder and the mirrors had.
#[test]
fn a_folder_that_cannot_make_a_lost_segment_is_set_aside_whole() -> Told {
    for seed in 0..3 {
        let (mut story, job) = Story::with_holes(seed)?;
        story.world.stop(WORKER, Stop::Kill);
        story.outputs().spoil(job);
        (0..3).for_each(|node| story.world.lose_blobs(node));
        story.world.run_for(60 * SECOND)?;
        assert_eq!(story.world.site(0).bytes_in_holes(job), 0);
        assert_eq!(story.outputs().is_aside(job), Some(true));
    }
    Ok(())
}

#[test]
fn the_folder_of_a_deleted_tree_is_not_kept_with_holes() -> Told {
    for seed in 0..3 {
        let (mut story, job) = Story::with_holes(seed)?;
        let early = story.outputs().clone();
        story.step_until_it_ends(job)?;
        story.world.checker.note_release(job, true);
        story.world.query(0, ClientMessage::Delete(job));
        story.step_until(|story| story.local_blobs().is_empty())?;
        // The kill comes before the folder's deletion.
        story.world.stop(WORKER, Stop::Kill);
        *story.outputs() = early;
        story.calm()?;
        assert_eq!(story.outputs().is_aside(job), None);
    }
    Ok(())
}

/// With one mirror or three, at each moment from the tree's record to the last copy's return.
#[test]
fn a_tree_on_a_tight_disk_survives_a_stop_at_any_moment() -> Told {
    for (step, nodes) in (0..40).flat_map(|step| [(step, 1), (step, 3)]) {
        let (mut story, _) = Story::with_half_sent(u64::from(step), nodes)?;
        story.step_until(|story| story.count(PLANNED) + story.count("output: released") > 0)?;
        story.world.run_for(SECOND / 20 * step)?;
        story.world.stop(WORKER, if step % 4 == 0 { Stop::Kill } else { Stop::PowerLoss });
        story.calm()?;
        story.world.run_for(10 * SECOND)?;
    }
    Ok(())
}

#[test]
fn a_tree_with_one_mirror_is_whole_on_the_worker_too() -> Told {
    for (seed, room) in (0..3).flat_map(|seed| [(seed, 40), (seed, 400)]) {
        let (mut story, job) = Story::with_an_instrument(seed, 1)?;
        story.step_until_all_has_left()?;
        story.leave_room(room);
        let capacity = Cell::new(story.disk().used_bytes() + (room << 20));
        let at_first = capacity.get();
        // The fake disk does not count the folder, so it grows by what that gives back.
        story.step_until(|story| {
            if story.count("output: released") > 0 {
                let freed = story.world.site(0).bytes_in_holes(job);
                capacity.set(capacity.get().max(at_first + freed));
                story.disk().set_capacity(Some(capacity.get()));
            }
            story.world.checker.outcome(job).is_some()
        })?;
        story.step_until_it_ends(job)?;
        for owed in story.world.checker.owed_blobs(story.world.now) {
            assert_eq!(story.copies(&owed, &[]), 1);
        }
    }
    Ok(())
}

#[test]
fn bytes_that_no_file_has_come_back_from_the_only_mirror_before_the_outcome() -> Told {
    for seed in 0..12 {
        let (mut story, job) = Story::with_an_instrument(seed, 1)?;
        story.world.are_instruments_restless = true;
        story.step_until_it_ends(job)?;
        for owed in story.world.checker.owed_blobs(story.world.now) {
            assert_eq!(story.copies(&owed, &[]), 1);
        }
    }
    Ok(())
}

/// The mirrors take nothing, so the rest can stay unsealed for days.
#[test]
fn output_that_must_wait_for_room_survives_a_power_cut() -> Told {
    for seed in 0..8 {
        let (mut story, job) = Story::with_half_sent(seed, 3)?;
        story.step_until(|story| story.count(PLANNED) > 0)?;
        (0..3).for_each(|node| story.world.refuse_blobs(node, true));
        story.world.run_for(10 * SECOND)?;
        story.world.stop(WORKER, Stop::PowerLoss);
        (0..3).for_each(|node| story.world.refuse_blobs(node, false));
        story.step_until_it_ends(job)?;
    }
    Ok(())
}

/// Its segments are all that is left of a folder that was never synced.
#[test]
fn a_sealed_tree_outlasts_its_damaged_folder() -> Told {
    for seed in 0..8 {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.step_until_all_has_left()?;
        (0..3).for_each(|node| story.world.refuse_blobs(node, true));
        story.step_until(|story| story.count(PLANNED) > 0)?;
        story.world.run_for(SECOND)?;
        story.world.stop(WORKER, Stop::PowerLoss);
        (0..3).for_each(|node| story.world.refuse_blobs(node, false));
        story.step_until_it_ends(job)?;
    }
    Ok(())
}

#[test]
fn two_trees_that_share_the_last_room_do_not_block_each_other() -> Told {
    for seed in 0..6 {
        let (mut story, first) = Story::with_an_instrument_and_quota(seed, 1, PIECES * 5 / 4)?;
        let draft = story.draft("single");
        let jobs = [first, story.world.submit(0, vec![draft])[0]];
        let ended =
            |story: &Story| jobs.into_iter().find(|&it| story.world.checker.outcome(it).is_some());
        story.step_until(|story| ended(story).is_some())?;
        let done = ended(&story).expect("one has ended");
        story.world.checker.note_release(done, true);
        story.world.query(0, ClientMessage::Delete(done));
        jobs.into_iter().try_for_each(|job| story.step_until_it_ends(job))?;
    }
    Ok(())
}

/// Its own copy may take far more than the files give back. The neighbour may write at any moment.
#[test]
fn a_results_copy_leaves_a_running_jobs_reserve_free() -> Told {
    let mut unfinished = 0;
    for seed in 0..18 {
        let (are_linked, is_restless, is_killed) = (seed % 3 == 0, seed % 3 == 1, seed % 2 == 1);
        let (mut story, job) = Story::with_a_neighbour(seed, is_restless)?;
        let disk = story.disk().clone();
        story.outputs().charge_to(disk.clone(), are_linked);
        story.step_until(|story| story.count(PLANNED) > 0)?;
        story.leave_room(RESERVE_MIB + [44, 52, 60][seed as usize / 6]);
        story.step_until_it_ends(job)?;
        let (kill_at, end) = (story.world.now + SECOND / 50, story.world.now + 20 * SECOND);
        let mut is_due = is_killed;
        while story.world.now < end {
            story.world.run_for(SECOND / 200)?;
            let free = disk.free_bytes().expect("no fault");
            assert!(free >= RESERVE_MIB << 20, "{free} bytes are free, in story {seed}");
            if story.world.now >= kill_at && std::mem::take(&mut is_due) {
                story.world.stop(WORKER, Stop::Kill);
            }
        }
        let lacks_its_copy = |story: &mut Story| {
            let owed = story.world.checker.owed_blobs(story.world.now);
            owed.iter().any(|it| story.copies(it, &[]) == 0)
        };
        if lacks_its_copy(&mut story) {
            unfinished += 1;
            assert!(story.world.status(0).is_some_and(|it| it.short_of_copies > 0));
            let draft = story.draft("quick");
            let small = story.world.submit(0, vec![draft])[0];
            story.step_until(|story| story.world.checker.outcome(small).is_some())?;
        }
        assert!(are_linked || is_restless || is_killed || !lacks_its_copy(&mut story));
        disk.set_capacity(None);
        story.step_until(|story| !lacks_its_copy(story))?;
    }
    assert!(unfinished >= 6);
    Ok(())
}

/// The worker goes away before it has its own copy, and is sure to have it once it has been back.
#[test]
fn a_reclaim_spares_a_tree_until_its_worker_has_all_of_it() -> Told {
    for seed in 0..6 {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.world.are_instruments_restless = seed % 2 == 0;
        story.step_until_it_ends(job)?;
        for (least, most) in [(2, 3), (0, 0)] {
            let mirrors = story.mirrors(true);
            story.world.switch_off(WORKER);
            (0..3).for_each(|node| story.world.reclaim_blobs(node));
            for owed in story.world.checker.owed_blobs(story.world.now) {
                assert!((least..=most).contains(&story.copies_on_mirrors(&owed, &mirrors)));
            }
            story.world.switch_on(WORKER);
            story.world.run_for(60 * SECOND)?;
        }
    }
    Ok(())
}

/// The stop comes while the folder turns into the copy.
#[test]
fn a_worker_that_has_stopped_with_all_its_copies_can_be_reclaimed() -> Told {
    for seed in 0..3 {
        let (mut story, job) = Story::with_an_instrument(seed, 3)?;
        story.step_until_it_ends(job)?;
        let mirrors = story.mirrors(true);
        story.world.stop_gently(0);
        story.step_until(|story| story.world.status(0).is_none())?;
        story.world.switch_off(WORKER);
        story.world.run_for(SECOND)?;
        (0..3).for_each(|node| story.world.reclaim_blobs(node));
        let owed = story.world.checker.owed_blobs(story.world.now);
        let is_gone = |it| story.copies_on_mirrors(it, &mirrors) == 0;
        assert!(!owed.is_empty() && owed.iter().all(is_gone));
    }
    Ok(())
}

impl Story {
    /// Another job runs for long, and has yet to write any of its reserve.
    fn with_a_neighbour(seed: u64, is_restless: bool) -> Result<(Self, JobId), Violation> {
        let task = format!(
            "tasks.reserved = {{ command = ['/slow', '{{n}}'], params.n.type = 'int', reserve = '{RESERVE_MIB}MiB' }}"
        );
        let mut story = Self::for_instruments(seed, 3, 100 * PIECES, &task)?;
        story.world.instrument_time = 3600 * SECOND;
        let draft = story.draft("reserved");
        let neighbour = story.world.submit(0, vec![draft])[0];
        story.step_until(|story| story.outputs().is_aside(neighbour).is_some())?;
        story.outputs().hold_back(neighbour);
        story.world.instrument_time = RUN_SECONDS * SECOND;
        story.world.are_instruments_restless = is_restless;
        let draft = story.draft("slow");
        let job = story.world.submit(0, vec![draft])[0];
        story.step_until(|story| story.outputs().is_aside(job).is_some())?;
        story.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        Ok((story, job))
    }

    fn with_an_instrument(seed: u64, nodes: usize) -> Result<(Self, JobId), Violation> {
        Self::with_an_instrument_and_quota(seed, nodes, 100 * PIECES)
    }

    fn with_an_instrument_and_quota(
        seed: u64,
        nodes: usize,
        pieces: u64,
    ) -> Result<(Self, JobId), Violation> {
        let mut story = Self::for_instruments(seed, nodes, pieces, "")?;
        let draft = story.draft("slow");
        let job = story.world.submit(0, vec![draft])[0];
        Ok((story, job))
    }

    fn for_instruments(
        seed: u64,
        nodes: usize,
        pieces: u64,
        task: &str,
    ) -> Result<Self, Violation> {
        let mut world = World::new(Dice::new(seed), nodes, format!("slots = 2\n{TASKS}{task}"));
        (world.are_tasks_sure, world.supervisors_survive_percent) = (true, 100);
        (world.tampering_percent, world.in_place_percent) = (0, 0);
        (world.are_instruments_restless, world.instrument_time) = (false, RUN_SECONDS * SECOND);
        world.blob_quota = pieces * SLOT_BYTES as u64;
        world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        let mut story = Self::new(world, false);
        story.calm()?;
        story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![PIECES as u32] });
        story.world.report.counts.clear();
        Ok(story)
    }

    /// The rest is written at the exit, and the disk is too tight for all its copies.
    fn with_half_sent(seed: u64, nodes: usize) -> Result<(Self, JobId), Violation> {
        let (mut story, job) = Self::with_an_instrument(seed, nodes)?;
        story.step_until(|story| story.count("segments: cut early") > 0)?;
        story.world.run_for(SECOND / 2)?;
        story.world.are_instruments_stalled = true;
        story.leave_room(40);
        story.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        Ok((story, job))
    }

    /// Its tree is signed, and the folder has begun to turn into this disk's copy.
    fn with_holes(seed: u64) -> Result<(Self, JobId), Violation> {
        let (mut story, job) = Self::with_an_instrument(seed, 3)?;
        story.step_until_all_has_left()?;
        story.step_until(|story| story.count("segments: blocks given back") > 0)?;
        assert!(story.world.site(0).bytes_in_holes(job) > 0);
        Ok((story, job))
    }

    fn step_until_all_has_left(&mut self) -> Told {
        self.step_until(|story| story.count(PIECE_SENT) >= PIECES - 1)?;
        assert_eq!(self.count(PLANNED), 0, "it has waited for the exit");
        assert_eq!(self.local_blobs(), [], "these take room that the task may need");
        self.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        self.world.run_for(SECOND)
    }

    /// With all that the task wrote, which the checker sees to unless it is interrupted.
    fn step_until_it_ends(&mut self, job: JobId) -> Told {
        self.step_until(|story| story.world.checker.outcome(job).is_some())?;
        let outcome = self.world.checker.outcome(job).expect("it has ended");
        assert!(
            outcome.state != State::Interrupted && outcome.output.is_some(),
            "{}",
            outcome.note
        );
        Ok(())
    }

    fn leave_room(&mut self, mebibytes: u64) {
        self.disk().set_capacity(Some(self.disk().used_bytes() + (mebibytes << 20)));
    }

    fn local_blobs(&self) -> Vec<sealrun_protocol::BlobId> {
        list_in(&*self.disk().folder("blobs"))
            .expect("no fault")
            .into_iter()
            .map(|it| it.0)
            .collect()
    }

    fn outputs(&mut self) -> &mut Outputs {
        &mut self.world.copies[0].as_mut().expect("the only one").site.outputs
    }

    fn disk(&self) -> &FakeDisk {
        &self.world.copies[0].as_ref().expect("the only one").site.disk
    }

    fn count(&self, what: &str) -> u64 {
        self.world.report.counts.get(what).copied().unwrap_or(0)
    }
}
