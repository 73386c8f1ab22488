//! Stories of a large result's holders.

use super::{DAY, HOUR, WORKER};
use crate::{
    Promise, Violation,
    checker::Owed,
    dice::Dice,
    story::{Story, TASKS, questions::require},
    world::{BULK_LINK_BROKE, Site, Sizes, Stop, Who, World},
};
use sealrun_client::core::Draft;
use sealrun_protocol::message::ClientMessage;
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::{answer::ReadPieces, piece_file::SLOT_BYTES};
use std::{collections::BTreeSet, time::Duration};

const MOMENT: Duration = Duration::from_millis(1);
/// Each of two mirrors is sent 16 pieces before it has confirmed any on a new connection.
const FIRST_WINDOWS: u64 = 32;

/// Once, pieces whose room had been promised took the last byte, and no deletion could commit.
#[test]
fn a_delete_succeeds_on_mirrors_that_filled_under_a_promised_result() -> Result<(), Violation> {
    let mut cases = 0;
    for seed in 0..8 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        let used = |story: &Story| {
            Vec::from_iter(story.world.nodes.iter().map(|node| node.disk.used_bytes()))
        };
        let before = used(&story);
        // Output that is changed fails its job, which then waits for no room.
        story.world.tampering_percent = 0;
        story.send_job_of(32);
        let has_begun = |(now, before): &(u64, &u64)| *now > *before + 100_000;
        while used(&story).into_iter().zip(&before).filter(has_begun).count() < 2 {
            story.world.run_for(MOMENT)?;
        }
        story.fill_mirrors();
        story.world.run_for(Duration::from_secs(3))?;
        // Now and then both holders get all the pieces in one moment.
        cases += usize::from(story.open_work().is_some());
        story.delete_from_mirrors(&owed)?;
        story.calm()?;
    }
    assert!(cases >= 5, "the second result was stored in time");
    Ok(())
}

#[test]
fn a_result_whose_holders_were_both_replaced_is_copied_again_at_once() -> Result<(), Violation> {
    for seed in 0..5 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.world.access.loses_surveys = true;
        story.world.stop(WORKER, Stop::PowerLoss);
        story.world.epoch_may_change = true;
        for node in 0..story.world.nodes.len() {
            if !story.world.durable_on_mirror(node, owed.blob.id).held().is_empty() {
                story.world.swap_mirror_disk(node, &FakeDisk::new());
            }
        }
        let mirrors = story.mirrors(true);
        assert_eq!(story.copies(&owed, &mirrors), 1);
        story.wait_for(Story::lagging_mirrors)?;
        story.world.run_for(Duration::from_secs(2))?;
        let mirrors = story.mirrors(true);
        if let found @ ..3 = story.copies(&owed, &mirrors) {
            let what = format!("the result is on {found} disks");
            return Err(Violation { promise: Promise::Custody, what });
        }
    }
    Ok(())
}

#[test]
fn a_new_disk_has_no_room_for_a_job_until_it_is_refilled() -> Result<(), Violation> {
    for seed in 0..5 {
        let large =
            r#"tasks.large = { command = ["/l", "{n}"], params.n.type = "int", reserve = "4KiB" }"#;
        let world = World::new(Dice::new(seed), 3, format!("slots = 1\n{TASKS}{large}"));
        let mut story = Story::new(world, false);
        story.calm()?;
        let owed = story.store_a_large_result()?;
        let holds =
            |node: &usize| !story.world.durable_on_mirror(*node, owed.blob.id).held().is_empty();
        let holders = Vec::from_iter((0..3).filter(holds));
        holders.iter().for_each(|&node| story.world.refuse_blobs(node, true));
        story.world.run_for(Duration::from_secs(30))?;
        let draft = story.draft("large");
        story.world.submit(0, vec![draft]);
        story.world.run_for(Duration::from_secs(5))?;
        assert_eq!(story.world.status(0).map(|it| it.queued), Some(1));
        story.world.swap_mirror_disk(holders[0], &FakeDisk::new());
        story.step_until(|story| story.world.status(0).is_some_and(|it| it.queued == 0))?;
        let mirrors = story.mirrors_of_all_nodes();
        require(story.copies(&owed, &mirrors) >= 3, Promise::Custody, "it took a copy's room")?;
    }
    Ok(())
}

/// Once, the journal mended such a mirror at once, and its blobs waited minutes for the next ping.
#[test]
fn a_holder_that_was_rolled_back_is_mended_with_its_journal() -> Result<(), Violation> {
    for seed in 0..5 {
        let mut story = Story::settled(seed)?;
        let backups = Vec::from_iter(story.world.nodes.iter().map(|node| node.disk.copy()));
        let owed = |story: &Story| story.world.checker.owed_blobs(story.world.now);
        let in_backups = Vec::from_iter(owed(&story).into_iter().map(|it| it.blob.id));
        story.send_job_of(32);
        story.wait_for(Story::open_work)?;
        let owed = owed(&story).into_iter().find(|it| !in_backups.contains(&it.blob.id));
        let owed = owed.expect("a large result");
        story.world.access.loses_surveys = true;
        // Pings grow rare.
        story.world.run_for(Duration::from_secs(240))?;
        let holds =
            |&node: &usize| !story.world.durable_on_mirror(node, owed.blob.id).held().is_empty();
        let holder = (0..backups.len()).find(holds).expect("it is mirrored");
        story.world.swap_mirror_disk(holder, &backups[holder]);
        let mirrors = story.mirrors(true);
        assert_eq!(story.copies(&owed, &mirrors), 2);
        story.world.run_for(Duration::from_secs(5))?;
        story.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        let draft = story.draft("quick");
        story.world.submit(0, vec![draft]);
        story.world.run_for(Duration::from_secs(5))?;
        assert_eq!((story.lagging_mirrors(), story.copies(&owed, &mirrors)), (None, 3));
    }
    Ok(())
}

#[test]
fn holders_with_most_of_a_result_are_waited_for_through_a_stall() -> Result<(), Violation> {
    for (seed, restarts) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut story = Story::settled(seed)?;
        let slots = |story: &Story, node: usize| {
            story.world.nodes[node].disk.used_bytes() / SLOT_BYTES as u64
        };
        let before = [0, 1, 2].map(|node| slots(&story, node));
        let gained = |story: &Story, node: usize| slots(story, node).saturating_sub(before[node]);
        // Output that is changed would be sealed again, as a blob that no mirror has begun.
        story.world.tampering_percent = 0;
        story.send_job_of(200);
        story.step_until(|story| (0..3).filter(|&node| gained(story, node) > 120).count() == 2)?;
        let mut nodes = [0, 1, 2];
        nodes.sort_by_key(|&node| gained(&story, node));
        let [third, holders @ ..] = nodes;
        story.world.access.bulk_is_cut_at = Some(holders[0]);
        if restarts {
            story.world.nodes[holders[1]].deaf_until = story.world.now + Duration::from_secs(9);
            story.world.stop(WORKER, Stop::Kill);
            story.world.boot_later(WORKER, 10);
        }
        story.world.run_for(Duration::from_secs(9))?;
        story.world.access.bulk_is_cut_at = None;
        story.wait_for(Story::open_work)?;
        assert!(gained(&story, third) < 10, "the result was sent again, to a third mirror");
    }
    Ok(())
}

/// Once, the holder whose node came back last was replaced, and the whole result was sent again.
#[test]
fn a_result_goes_on_to_the_same_holders_after_the_relay_restarts() -> Result<(), Violation> {
    let cases = [(0, false), (0, true), (5, true), (10, true), (20, true), (100, true)];
    for (seed, (behind_ms, comes_back)) in (0..3).flat_map(|seed| cases.map(|it| (seed, it))) {
        let mut story = Story::settled(seed)?;
        story.world.access.orders_no_fetches = true;
        story.world.stop(WORKER, Stop::Kill);
        story.calm()?;
        let slots = |story: &Story| {
            [0, 1, 2].map(|node| story.world.nodes[node].disk.used_bytes() / SLOT_BYTES as u64)
        };
        let before = slots(&story);
        let gained = |story: &Story, node: usize| slots(story)[node].saturating_sub(before[node]);
        // Output that is changed would be sealed again, as a blob that no mirror has begun.
        story.world.tampering_percent = 0;
        story.send_job_of(1500);
        story.step_until(|story| (0..3).filter(|&node| gained(story, node) > 400).count() == 2)?;
        let mut nodes = [0, 1, 2];
        nodes.sort_by_key(|&node| gained(&story, node));
        let [third, prompt, late] = nodes;
        story.world.access.bulk_is_cut_at = Some(late);
        story.world.run_for(Duration::from_millis(behind_ms))?;
        story.world.access.bulk_is_cut_at = None;
        for (node, away) in [(third, 1), (prompt, 1), (late, 600)] {
            story.world.stop(Who::Node(node), Stop::Kill);
            story.world[Who::Node(node)].paused_until = story.world.now + Duration::from_secs(away);
        }
        let at_restart = gained(&story, prompt);
        story.world.run_for(Duration::from_secs(8))?;
        assert!(gained(&story, prompt) < at_restart + 20, "a holder went on without the other");
        if comes_back {
            story.world.resume(Who::Node(late));
        }
        story.world.run_for(Duration::from_secs(if comes_back { 5 } else { 60 }))?;
        assert_eq!(story.open_work(), None);
        assert_eq!(gained(&story, third) < 10, comes_back);
    }
    Ok(())
}

#[test]
fn a_result_is_not_sent_again_after_the_relay_restarts() -> Result<(), Violation> {
    let cases = [(0, 8), (0, 600), (5, 8), (10, 8), (20, 8), (100, 8)];
    for (seed, (behind_ms, late_s)) in (0..3).flat_map(|seed| cases.map(|it| (seed, it))) {
        let (repeated, ..) = restart_under_an_upload(seed, behind_ms, [1, 1, late_s])?;
        assert!(repeated <= FIRST_WINDOWS, "{repeated} pieces were sent again");
    }
    Ok(())
}

#[test]
fn a_result_is_not_sent_again_if_its_holders_come_back_together() -> Result<(), Violation> {
    let mut moves = 0;
    for (seed, behind_ms) in (0..3).flat_map(|seed| [0, 5, 10, 20, 100].map(|ms| (seed, ms))) {
        for away_s in [[6, 1, 1], [1, 6, 6]] {
            let (repeated, connections, third) = restart_under_an_upload(seed, behind_ms, away_s)?;
            moves += connections.saturating_sub(1);
            assert!(moves <= 1, "the link moved {moves} times under uploads");
            assert!(repeated <= connections * FIRST_WINDOWS, "{repeated} pieces were sent again");
            assert!(third < 10 || away_s[0] == 1, "a holder was replaced");
        }
    }
    Ok(())
}

/// The third mirror, a holder, and one that is behind it are each away for so many seconds. Returns
/// how many pieces were sent that the holders had already, over how many connections, and how many
/// the third has gained.
fn restart_under_an_upload(
    seed: u64,
    behind_ms: u64,
    away_s: [u64; 3],
) -> Result<(u64, u64, u64), Violation> {
    let mut story = Story::settled(seed)?;
    let earlier = [0, 1, 2].map(|node| story.world.durable_pieces(node));
    let slots = |story: &Story| {
        [0, 1, 2].map(|node| story.world.nodes[node].disk.used_bytes() / SLOT_BYTES as u64)
    };
    let before = slots(&story);
    let gained = |story: &Story, node: usize| slots(story)[node].saturating_sub(before[node]);
    // Output that is changed would be sealed again, as a blob that no mirror has begun.
    story.world.tampering_percent = 0;
    story.send_job_of(1500);
    story.step_until(|story| (0..3).filter(|&node| gained(story, node) > 400).count() == 2)?;
    let mut nodes = [0, 1, 2];
    nodes.sort_by_key(|&node| gained(&story, node));
    let [third, prompt, late] = nodes;
    story.world.access.bulk_is_cut_at = Some(late);
    story.world.run_for(Duration::from_millis(behind_ms))?;
    story.world.access.bulk_is_cut_at = None;
    for (node, away) in nodes.into_iter().zip(away_s) {
        story.world.stop(Who::Node(node), Stop::Kill);
        story.world[Who::Node(node)].paused_until = story.world.now + Duration::from_secs(away);
    }
    // What is sent before the nodes are back is lost.
    story.world.run_for(Duration::from_millis(900))?;
    let [ahead, behind] =
        [prompt, late].map(|node| story.world.durable_pieces(node) - earlier[node]);
    // Either of two holders that come back together may answer first.
    let held = if away_s[1] < away_s[2] { ahead } else { ahead.min(behind) };
    let (missing, sent) = (1500 - held, story.pieces_sent());
    // The worker leaves a node that was cut off, perhaps just after the upload has gone on through it.
    let breaks = |story: &Story| story.world.report.counts.get(BULK_LINK_BROKE).copied();
    let mut connections = BTreeSet::new();
    for _ in 0..12_000 {
        let before = story.pieces_sent();
        story.world.run_for(MOMENT)?;
        connections.extend((story.pieces_sent() > before).then(|| breaks(&story)));
    }
    assert_eq!(story.open_work(), None);
    let repeated = (story.pieces_sent() - sent).saturating_sub(missing);
    Ok((repeated, connections.len() as u64, gained(&story, third)))
}

/// Once, each mirror stayed full of a result that had no outcome, and so could not be deleted.
#[test]
fn results_that_each_fill_one_mirror_do_not_block_each_other() -> Result<(), Violation> {
    let tasks = ["a", "b", "c"];
    let define =
        |it| format!("tasks.{it} = {{ command = ['/t', '{{n}}'], params.n.type = 'int' }}\n");
    let mut deadlocks = 0;
    for seed in 0..20 {
        let settings = format!("slots = 4\n{TASKS}{}", tasks.map(define).concat());
        let mut world = World::new(Dice::new(seed), 3, settings);
        world.blob_quota = 3 * SLOT_BYTES as u64;
        world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        let mut story = Story::new(world, false);
        story.calm()?;
        story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![3] });
        for (node, task) in tasks.into_iter().enumerate() {
            (0..3).for_each(|other| story.world.refuse_blobs(other, other != node));
            let draft = story.draft(task);
            story.world.submit(0, vec![draft]);
            story.world.run_for(Duration::from_millis(300))?;
        }
        (0..3).for_each(|node| story.world.refuse_blobs(node, false));
        story.world.run_for(Duration::from_secs(2))?;
        let has_outcome =
            |story: &Story| !story.world.checker.owed_blobs(story.world.now).is_empty();
        if !has_outcome(&story) && story.world.status(0).is_some_and(|it| it.storing == 3) {
            deadlocks += 1;
            story.world.run_for(Duration::from_secs(15))?;
            assert!(has_outcome(&story), "three results wait, and there is nothing to delete");
        }
    }
    assert!(deadlocks > 0);
    Ok(())
}

#[test]
fn a_rebuilt_worker_is_short_of_copies_until_its_results_are_back() -> Result<(), Violation> {
    for seed in 0..3 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.world.run_for(Duration::from_secs(5))?;
        story.world.weather.latency = Duration::from_millis(20);
        story.world.install(0, Site::empty());
        let mirrors = story.mirrors_of_all_nodes();
        let is_level = |it: sealrun_worker::machine::Status| it.jobs > 0 && it.short_of_copies == 0;
        story.step_until(|story| story.world.status(0).is_some_and(is_level))?;
        require(story.copies(&owed, &mirrors) >= 3, Promise::Custody, "level too soon")?;
    }
    Ok(())
}

#[test]
fn a_worker_that_starts_after_a_reclaim_is_short_of_copies_until_it_has_sent_them()
-> Result<(), Violation> {
    for (seed, wipes) in (0..3).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.world.run_for(Duration::from_secs(5))?;
        story.world.switch_off(WORKER);
        story.world.run_for(Duration::from_secs(2))?;
        story.reclaim_on_every_node(wipes);
        let mirrors = story.mirrors_of_all_nodes();
        story.world.switch_on(WORKER);
        story
            .step_until(|story| story.world.status(0).is_some_and(|it| it.short_of_copies == 0))?;
        require(story.copies(&owed, &mirrors) >= 3, Promise::Custody, "level too soon")?;
    }
    Ok(())
}

impl Story {
    fn reclaim_on_every_node(&mut self, wipes: bool) {
        self.world.epoch_may_change |= wipes;
        (0..3).for_each(|node| match wipes {
            true => self.world.reclaim_after(node, Duration::ZERO),
            false => self.world.reclaim_blobs(node),
        });
    }
}

#[test]
fn a_worker_that_wakes_after_a_reclaim_sends_every_result_again() -> Result<(), Violation> {
    [true, false].into_iter().try_for_each(wake_after_a_reclaim)
}

fn wake_after_a_reclaim(wipes: bool) -> Result<(), Violation> {
    let (mut story, _) = Story::with_a_large_result(0)?;
    for _ in 0..5 {
        story.send_job_of(3);
        story.wait_for(Story::open_work)?;
    }
    story.world[WORKER].paused_until = story.world.now + Duration::from_secs(3);
    story.world.run_for(Duration::from_secs(2))?;
    story.reclaim_on_every_node(wipes);
    story.world.run_for(Duration::from_secs(90))?;
    let mirrors = story.mirrors_of_all_nodes();
    for owed in story.world.checker.owed_blobs(story.world.now) {
        require(story.copies(&owed, &mirrors) >= 3, Promise::Custody, "a result lacks a copy")?;
    }
    Ok(())
}

#[test]
fn a_holder_that_missed_a_deletion_drops_the_result_after_a_restart() -> Result<(), Violation> {
    let (mut story, owed) = Story::with_a_large_result(0)?;
    let holds =
        |story: &Story, node| !story.world.durable_on_mirror(node, owed.blob.id).held().is_empty();
    let away = (0..3).find(|&node| holds(&story, node)).expect("it is mirrored");
    story.world.switch_off(Who::Node(away));
    story.world.checker.note_release(owed.job, true);
    story.world.query(0, ClientMessage::Delete(owed.job));
    story.world.run_for(Duration::from_secs(20))?;
    story.world.switch_off(WORKER);
    story.world.switch_on(Who::Node(away));
    story.world.switch_on(WORKER);
    story.world.run_for(Duration::from_secs(60))?;
    require(!holds(&story, away), Promise::Custody, "a mirror keeps a deleted result")
}

#[test]
fn a_worker_that_stops_just_as_it_compacts_leaves_its_results_served() -> Result<(), Violation> {
    for (seed, runs_for_ms) in (0..3).flat_map(|seed| [30, 300, 3000].map(|ms| (seed, ms))) {
        let mut story = Story::settled(seed)?;
        story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![3] });
        let owed = loop {
            let draft = Draft { key: Some(format!("k{}", story.drafts)), ..story.draft("quick") };
            let job = story.world.submit(0, vec![draft])[0];
            story.wait_for(Story::open_work)?;
            let mut owed = story.world.checker.owed_blobs(story.world.now).into_iter();
            if let Some(owed) = owed.find(|it| it.job == job) {
                break owed;
            }
        };
        story.world.leap(2 * HOUR);
        story.world.run_for(Duration::from_secs(10))?;
        let members = story.mirrors(true);
        let holds =
            |&node: &usize| !story.world.durable_on_mirror(node, owed.blob.id).held().is_empty();
        let holders = Vec::from_iter((0..3).filter(holds));
        story.world.access.bulk_is_cut_at = Some(holders[0]);
        story.world.leap(9 * DAY);
        story.world.run_for(Duration::from_millis(runs_for_ms))?;
        story.world.switch_off(WORKER);
        story.world.switch_off(Who::Node(holders[1]));
        story.world.access.bulk_is_cut_at = None;
        story.world.download(0, &owed.blob, &members);
        story.world.run_for(Duration::from_secs(60))?;
        let is_served = story.world.has_downloaded(0, owed.blob.id);
        require(is_served, Promise::Custody, "no mirror serves the result")?;
    }
    Ok(())
}

#[test]
fn a_deletion_that_the_disk_refuses_is_tried_again() -> Result<(), Violation> {
    let (mut story, owed) = Story::with_a_large_result(0)?;
    let world = &mut story.world;
    world.disk(WORKER).expect("it runs").fail_next_removal();
    world.checker.note_release(owed.job, true);
    world.query(0, sealrun_protocol::message::ClientMessage::Delete(owed.job));
    for (seconds, is_kept) in [(20, true), (100, false)] {
        world.run_for(Duration::from_secs(seconds))?;
        let stored = world.copies[0].as_ref().expect("it runs").site.copy().durable(owed.blob.id);
        assert_eq!(!stored.try_held().expect("it reads").is_empty(), is_kept);
    }
    Ok(())
}

impl Story {
    fn mirrors_of_all_nodes(&self) -> Vec<sealrun_protocol::Address> {
        self.world.nodes.iter().map(|node| node.address).collect()
    }

    pub(super) fn with_a_large_result(seed: u64) -> Result<(Self, Owed), Violation> {
        let mut story = Self::settled(seed)?;
        story.store_a_large_result().map(|owed| (story, owed))
    }

    fn store_a_large_result(&mut self) -> Result<Owed, Violation> {
        loop {
            self.send_job_of(3);
            self.wait_for(Self::open_work)?;
            if let Some(owed) = self.world.checker.owed_blobs(self.world.now).pop() {
                return self.wait_for(Self::lagging_mirrors).map(|()| owed);
            }
        }
    }

    pub(super) fn send_job_of(&mut self, pieces: u32) {
        (self.world.are_tasks_sure, self.world.has_undeliverable_files) = (true, true);
        self.world.set_output_sizes(Sizes { percent: 100, pieces: vec![pieces] });
        let draft = self.draft("quick");
        self.world.submit(0, vec![draft]);
    }
}
