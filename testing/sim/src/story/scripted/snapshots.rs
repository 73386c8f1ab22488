//! Stories of volumes that go back to a snapshot, which no file on them can show.

use super::{SPAWNED, WORKER, witnesses::SECOND};
use crate::{
    Violation,
    story::Story,
    world::{Site, Stop, Who},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{
    JobId,
    job::{KeyScope, State, Verdict},
    message::ClientMessage,
};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::time::Duration;

#[test]
fn a_job_outlasts_snapshots_of_its_worker_and_a_node() -> Result<(), Violation> {
    for how in [Stop::Kill, Stop::PowerLoss] {
        let mut story = Story::untampered()?;
        let (site, disk) = (story.site(), story.world.nodes[0].disk.copy());
        story.world.nodes[2].deaf_until = Duration::MAX;
        story.run_reagent("FC1")?;
        story.world.nodes[1].deaf_until = Duration::MAX;
        story.world.install(0, site);
        story.roll_back(0, &disk, how);
        story.world.nodes[2].deaf_until = Duration::ZERO;
        story.repeat_requests()?;
        story.assert_awaits(1);
        story.calm()?;
        story.audit()?;
    }
    Ok(())
}

#[test]
fn a_running_worker_counts_no_node_that_may_have_forgotten_its_clone() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    let (site, disk) = (story.site(), story.world.nodes[0].disk.copy());
    story.world.nodes[2].deaf_until = Duration::MAX;
    story.world[WORKER].paused_until = Duration::MAX;
    story.world.hang_up(WORKER);
    story.world.install(1, site);
    story.world.run_for(10 * SECOND)?;
    let job = story.submit("reagent", "FC1");
    story.step_until(|story| story.state(job).is_some())?;
    story.world.remove_copy(1);
    story.world.nodes[1].deaf_until = Duration::MAX;
    story.roll_back(0, &disk, Stop::Kill);
    story.world.nodes[2].deaf_until = Duration::ZERO;
    story.world.resume(WORKER);
    // The node is level by the second time, and says nothing more.
    for _ in 0..2 {
        story.repeat_requests()?;
        story.assert_awaits(1);
        story.world.stop(WORKER, Stop::Kill);
    }
    story.calm()?;
    story.audit()
}

#[test]
fn a_node_that_only_restarted_counts_while_another_is_down() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    // A doubt that has been settled does not come back.
    story.world.stop(Who::Node(0), Stop::PowerLoss);
    story.calm()?;
    story.world.nodes[1].deaf_until = Duration::MAX;
    story.world.stop(Who::Node(0), Stop::Kill);
    story.world.stop(WORKER, Stop::PowerLoss);
    story.run_a_new_job()
}

#[test]
fn a_worker_that_outlives_its_mirrors_waits_for_its_owner() -> Result<(), Violation> {
    for how in [None, Some(Stop::Kill), Some(Stop::PowerLoss)] {
        let mut story = Story::untampered()?;
        story.world.epoch_may_change = true;
        how.into_iter().for_each(|how| story.world.stop(WORKER, how));
        (0..3).for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
        let may_be_old = matches!(how, Some(Stop::PowerLoss));
        assert_eq!(story.awaits_its_owner()?, [may_be_old, true, true]);
    }
    Ok(())
}

#[test]
fn a_worker_that_went_back_with_all_its_mirrors_waits_for_its_owner() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    let disks = Vec::from_iter(story.world.nodes.iter().map(|node| node.disk.copy()));
    let site = story.site();
    // It leaves entries, and nothing that a client could hold the worker to.
    story.world.command(0, Command::Pause { task: Some("slow".into()) });
    story.world.run_for(SECOND)?;
    story.world.epoch_may_change = true;
    story.world.restore_in_place(0, site);
    (0..3).for_each(|node| story.roll_back(node, &disks[node], Stop::PowerLoss));
    assert_eq!(story.awaits_its_owner()?, [true; 3]);
    Ok(())
}

#[test]
fn a_queue_that_went_back_with_all_its_mirrors_does_not_start() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    story.world.command(0, Command::Pause { task: None });
    let keyless = Draft { key: None, ..story.draft("quick") };
    let job = story.world.submit(0, vec![keyless])[0];
    story.world.run_for(10 * SECOND)?;
    let disks = Vec::from_iter(story.world.nodes.iter().map(|node| node.disk.copy()));
    let site = story.site();
    // For all that the restored worker can tell, the job has run.
    story.world.command(0, Command::Pause { task: Some("slow".into()) });
    story.world.run_for(SECOND)?;
    story.world.epoch_may_change = true;
    story.world.restore_in_place(0, site);
    (0..3).for_each(|node| story.roll_back(node, &disks[node], Stop::PowerLoss));
    story.world.checker.lost_with_three_disks = Some(job);
    story.world.run_for(30 * SECOND)?;
    story.world.command(0, Command::Resume { pause: None, task: None });
    story.step_until(|story| matches!(story.entry(job).verdict(), Some(Verdict::Unknown(_))))?;
    story.world.run_for(30 * SECOND)?;
    assert!(!story.world.checker.has_run(job));
    Ok(())
}

#[test]
fn a_queue_that_only_a_rebooted_mirror_vouches_for_waits_for_its_owner() -> Result<(), Violation> {
    (0..4).try_for_each(lose_one_of_two_mirrors)
}

fn lose_one_of_two_mirrors(seed: u64) -> Result<(), Violation> {
    let mut story = Story::settled(seed)?;
    story.world.switch_off(Who::Node(2));
    story.world.declare_dead(0, story.world.nodes[2].address);
    story.world.command(0, Command::Pause { task: None });
    let drafts = [(); 2].map(|()| Draft { key: None, ..story.draft("quick") });
    let jobs = story.world.submit(0, drafts.into());
    story.world.run_for(30 * SECOND)?;
    assert_eq!(story.mirrors(true).len(), 2);

    story.world.epoch_may_change = true;
    story.world.switch_off(WORKER);
    story.world.swap_mirror_disk(0, &FakeDisk::new());
    story.world.stop(Who::Node(1), Stop::PowerLoss);
    story.world.run_for(30 * SECOND)?;
    story.world.switch_on(WORKER);
    story.world.run_for(60 * SECOND)?;
    story.world.command(0, Command::Resume { pause: None, task: None });
    story.world.command(0, Command::Cancel { job: jobs[0].to_string() });
    story.world.run_for(60 * SECOND)?;
    assert_eq!([story.state(jobs[0]), story.state(jobs[1])], [Some(State::Interrupted), None]);
    story.world.end_a_pause(0);
    // A simulated task now and then fails to start.
    story.step_until(|it| {
        it.world.checker.has_run(jobs[1]) || it.state(jobs[1]) == Some(State::Failed)
    })
}

#[test]
fn a_worker_that_has_lost_its_whole_journal_does_not_pass_for_new() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    story.world.epoch_may_change = true;
    let mut site = story.site();
    site.disk = FakeDisk::new();
    story.world.install(0, site);
    (0..3).for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
    story.world.run_for(60 * SECOND)?;
    let pauses = story.world.status(0).expect("it runs").pauses;
    assert!(pauses.iter().any(|pause| pause.waiting_for.is_some()));
    Ok(())
}

#[test]
fn a_worker_whose_mirrors_all_went_back_waits_for_its_owner() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    let disks = Vec::from_iter(story.world.nodes.iter().map(|node| node.disk.copy()));
    story.run_a_new_job()?;
    story.world.stop(WORKER, Stop::PowerLoss);
    (0..3).for_each(|node| story.roll_back(node, &disks[node], Stop::Kill));
    assert_eq!(story.awaits_its_owner()?, [true; 3]);
    Ok(())
}

#[test]
fn a_cancel_promises_nothing_of_a_key_that_may_have_been_forgotten() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    (0..3).for_each(|node| story.world.swap_mirror_disk(node, &FakeDisk::new()));
    story.world.run_for(30 * SECOND)?;
    // A request from before the gap may have run, and its cancel says so.
    story.world.query(0, ClientMessage::Tasks);
    story.world.run_for(SECOND)?;
    let job = story.submit("reagent", "FC2");
    story.world.run_for(30 * SECOND)?;
    story.world.cancel(0, job);
    story.step_until(|story| story.state(job).is_some())?;
    let entry = story.world.clients[0].book().and_then(|book| book.job(job));
    let Some(Verdict::Ended(outcome)) = entry.and_then(|it| it.verdict()) else { panic!("no end") };
    assert_eq!((outcome.started, outcome.key_scope), (Some(false), Some(KeyScope::User)));
    Ok(())
}

#[test]
fn a_reagent_waits_for_the_node_that_was_down_while_another_rebooted() -> Result<(), Violation> {
    for restart in [None, Some(Stop::Kill), Some(Stop::PowerLoss)] {
        let mut story = Story::untampered()?;
        story.world.nodes[1].deaf_until = Duration::MAX;
        story.world.stop(Who::Node(0), Stop::PowerLoss);
        story.world.run_for(60 * SECOND)?;
        let [reagent, keyed] =
            [("reagent", "FC2"), ("slow", "Q")].map(|it| story.submit(it.0, it.1));
        let other = story.submit_keyless();
        story.world.run_for(60 * SECOND)?;
        if let Some(how) = restart {
            story.world.stop(WORKER, how);
            story.world.run_for(60 * SECOND)?;
        }
        assert!(story.state(other).is_some());
        let (keyless, later) = (story.submit_keyless(), story.submit("quick", "R"));
        story.world.run_for(60 * SECOND)?;
        assert!(story.state(keyless).is_some());
        assert_eq!([reagent, keyed, later].map(|it| story.state(it)), [None; 3]);
        story.world.nodes[1].deaf_until = Duration::ZERO;
        story.world.run_for(120 * SECOND)?;
        assert!([reagent, keyed, later].iter().all(|&it| story.state(it).is_some()));
    }
    Ok(())
}

#[test]
fn a_key_that_a_clone_ran_waits_behind_a_restore_with_a_reboot() -> Result<(), Violation> {
    let resume = || Command::Resume { pause: None, task: None };
    // Resumed at once, it records the start before it has heard of the reboot.
    for delay in [Duration::ZERO, 30 * SECOND] {
        let mut story = Story::untampered()?;
        story.world.command(0, Command::Pause { task: None });
        let job = story.submit("quick", "Q");
        story.world.run_for(10 * SECOND)?;
        let (site, disk) = (story.site(), story.world.nodes[0].disk.copy());
        story.world.nodes[2].deaf_until = Duration::MAX;
        story.world[WORKER].paused_until = Duration::MAX;
        story.world.hang_up(WORKER);
        story.world.install(1, site);
        story.world.run_for(10 * SECOND)?;
        story.world.command(1, resume());
        story.step_until(|story| story.state(job).is_some())?;
        assert!(story.world.checker.has_run(job));
        story.world.remove_copy(1);
        story.world.nodes[1].deaf_until = Duration::MAX;
        story.roll_back(0, &disk, Stop::PowerLoss);
        story.world.nodes[2].deaf_until = Duration::ZERO;
        story.world.resume(WORKER);
        story.world.run_for(delay)?;
        story.world.command(0, resume());
        story.world.run_for(60 * SECOND)?;
        let status = story.world.status(0).expect("the original runs");
        assert_eq!((status.queued, status.running), (1, 0));
    }
    Ok(())
}

#[test]
fn a_node_that_returns_after_two_starts_still_tells_of_a_clone() -> Result<(), Violation> {
    [Stop::Kill, Stop::PowerLoss].into_iter().try_for_each(|how| hear_a_late_witness(how, |_| ()))
}

#[test]
fn a_node_that_mirrors_have_levelled_still_tells_of_a_clone() -> Result<(), Violation> {
    let mut story = Story::with_a_late_witness(Stop::Kill)?;
    assert_eq!(story.pauses_after_mirrors_have_levelled_it()?, 1);
    Ok(())
}

#[test]
fn a_node_that_mirrors_have_levelled_can_still_rule_out_a_clone() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    story.world.nodes[1].deaf_until = Duration::MAX;
    story.world.stop(Who::Node(0), Stop::PowerLoss);
    story.world.run_for(60 * SECOND)?;
    story.world.stop(WORKER, Stop::Kill);
    story.world.run_for(60 * SECOND)?;
    assert_eq!(story.pauses_after_mirrors_have_levelled_it()?, 0);
    story.run_reagent("FC1")
}

#[test]
fn a_node_that_returns_without_the_log_rules_out_no_clone() -> Result<(), Violation> {
    hear_a_late_witness(Stop::Kill, |story| story.world.reclaim_after(1, Duration::ZERO))
}

/// Only node 1 knows of a clone's run, and it is silent while this happens to it.
fn hear_a_late_witness(how: Stop, meanwhile: fn(&mut Story)) -> Result<(), Violation> {
    let mut story = Story::with_a_late_witness(how)?;
    meanwhile(&mut story);
    let job = story.submit("reagent", "FC2");
    for pauses in [0, 1] {
        story.world.run_for(60 * SECOND)?;
        assert_eq!(story.world.status(0).map(|it| it.pauses.len()), Some(pauses));
        assert!(story.state(job).is_none());
        story.world.nodes[1].deaf_until = Duration::ZERO;
    }
    Ok(())
}

#[test]
fn a_start_waits_for_a_late_node_that_can_rule_out_a_copy() -> Result<(), Violation> {
    let mut story = Story::untampered()?;
    story.world.nodes[1].deaf_until = Duration::MAX;
    story.world.stop(Who::Node(0), Stop::PowerLoss);
    story.world.run_for(60 * SECOND)?;
    story.world.stop(WORKER, Stop::Kill);
    story.world.nodes[1].deaf_until = story.world.now + 6 * SECOND;
    let job = story.submit("reagent", "FC2");
    story.world.run_for(60 * SECOND)?;
    assert!(story.state(job).is_some());
    Ok(())
}

#[test]
fn a_worker_sees_that_rebooted_mirrors_lack_what_they_confirmed() -> Result<(), Violation> {
    // The second is away until the first has been brought level.
    for gap in [Duration::ZERO, 60 * SECOND] {
        let mut story = Story::untampered()?;
        let disks = Vec::from_iter(story.world.nodes.iter().map(|node| node.disk.copy()));
        story.run_a_new_job()?;
        story.world.run_for(10 * SECOND)?;
        (0..2).for_each(|node| story.roll_back(node, &disks[node], Stop::PowerLoss));
        story.world.nodes[1].deaf_until = story.world.now + gap;
        story.world.run_for(gap)?;
        assert_eq!(story.awaits_its_owner()?, [false, true, true]);
    }
    Ok(())
}

impl Story {
    /// Only node 1 knows of a clone's run, and the original has been stopped twice since that fell silent.
    fn with_a_late_witness(how: Stop) -> Result<Self, Violation> {
        let mut story = Story::untampered()?;
        let (site, disk) = (story.site(), story.world.nodes[0].disk.copy());
        story.world.nodes[2].deaf_until = Duration::MAX;
        story.world[WORKER].paused_until = Duration::MAX;
        story.world.hang_up(WORKER);
        story.world.install(1, site);
        story.world.run_for(10 * SECOND)?;
        story.run_reagent("FC1")?;
        story.world.remove_copy(1);
        story.world.nodes[1].deaf_until = Duration::MAX;
        story.roll_back(0, &disk, Stop::PowerLoss);
        story.world.nodes[2].deaf_until = Duration::ZERO;
        story.world.resume(WORKER);
        for _ in 0..2 {
            story.world.run_for(60 * SECOND)?;
            story.world.stop(WORKER, how);
        }
        Ok(story)
    }

    /// Node 1 returns from a reboot while the worker is off.
    fn pauses_after_mirrors_have_levelled_it(&mut self) -> Result<usize, Violation> {
        self.world.run_for(60 * SECOND)?;
        self.world.switch_off(WORKER);
        self.world.nodes[1].deaf_until = Duration::ZERO;
        self.world.stop(Who::Node(1), Stop::PowerLoss);
        self.world.run_for(120 * SECOND)?;
        assert_eq!(self.world.nodes[1].mirror().map(|it| it.stats().doubted_workers), Some(0));
        self.world.switch_on(WORKER);
        self.world.run_for(60 * SECOND)?;
        Ok(self.world.status(0).expect("it runs").pauses.len())
    }

    pub(super) fn submit_keyless(&mut self) -> JobId {
        let draft = Draft { key: None, ..self.draft("quick") };
        self.world.submit(0, vec![draft])[0]
    }

    pub(super) fn untampered() -> Result<Self, Violation> {
        let mut story = Self::settled(0)?;
        story.world.tampering_percent = 0;
        Ok(story)
    }

    pub(super) fn site(&self) -> Site {
        self.world.copies[0].as_ref().expect("the original").site.copy()
    }

    fn roll_back(&mut self, node: usize, snapshot: &FakeDisk, how: Stop) {
        match how {
            Stop::Kill => self.world.roll_back_volume(node, snapshot),
            Stop::PowerLoss => self.world.swap_mirror_disk(node, snapshot),
        }
    }

    fn submit(&mut self, task: &str, key: &str) -> JobId {
        let draft = Draft { key: Some(key.into()), ..self.draft(task) };
        self.world.submit(0, vec![draft])[0]
    }

    pub(super) fn run_reagent(&mut self, key: &str) -> Result<(), Violation> {
        let job = self.submit("reagent", key);
        self.step_until(|story| story.state(job).is_some())
    }

    /// For a minute, in which nothing may start.
    fn repeat_requests(&mut self) -> Result<(), Violation> {
        let spawned = self.world.report.counts[SPAWNED];
        for request in self.world.clients[0].requests.clone() {
            self.world.query(0, ClientMessage::Submit(request));
        }
        self.world.run_for(60 * SECOND)?;
        assert_eq!(self.world.report.counts[SPAWNED], spawned);
        Ok(())
    }

    pub(super) fn assert_awaits(&self, node: usize) {
        let why = self.world.status(0).and_then(|it| it.journal.waiting_for).expect("it waits");
        let address = self.world.nodes[node].address.to_string();
        assert!(why.contains(&address) && why.contains("relay forget"), "{why}");
    }

    /// Whether a new keyless job, a reagent and another keyed job wait, through a restart and a plain
    /// `resume`.
    fn awaits_its_owner(&mut self) -> Result<[bool; 3], Violation> {
        self.world.run_for(30 * SECOND)?;
        self.world.stop(WORKER, Stop::PowerLoss);
        self.world.query(0, ClientMessage::Tasks);
        self.world.run_for(30 * SECOND)?;
        self.world.command(0, Command::Resume { pause: None, task: None });
        let keyless = Draft { key: None, ..self.draft("quick") };
        let other = self.world.submit(0, vec![keyless])[0];
        let jobs = [other, self.submit("reagent", "FC2"), self.submit("quick", "Q")];
        self.world.run_for(60 * SECOND)?;
        let have_waited = jobs.map(|job| self.state(job).is_none());
        self.world.end_a_pause(0);
        self.step_until(|story| jobs.iter().all(|&job| story.state(job).is_some()))?;
        Ok(have_waited)
    }
}
