//! Races around left jobs that the random stories seldom reach.

use super::*;
use crate::world::Weather;
use sealrun_client::core::{Fact, Record};
use sealrun_protocol::Identity;
use sealrun_worker::Command;
use std::sync::Arc;

const MOMENT: Duration = Duration::from_millis(1);

/// The worker is off. Also returns the nodes of its members.
fn begin(seed: u64, nodes: usize) -> Told<(Story, Vec<usize>)> {
    let world = World::new(Dice::new(seed), nodes, format!("slots = 4\n{TASKS}"));
    let mut story = Story::new(world, false);
    story.calm()?;
    if nodes > 2 {
        story.wait_for(Story::few_or_lagging)?;
    }
    let members = story.member_nodes();
    story.world.switch_off(WORKER);
    Ok((story, members))
}

impl Story {
    fn leave_one(&mut self, zeros: usize) -> Told<JobId> {
        let mut draft = Draft { leave: true, ..self.draft("quick") };
        draft.params.insert("n".into(), format!("{}{}", "0".repeat(zeros), self.drafts));
        draft.key = Some(format!("left{}", self.drafts));
        let job = self.world.submit(0, vec![draft])[0];
        self.go_on_until(|story| story.entry_at(0, job).is_some_and(|it| it.left)).map(|()| job)
    }

    /// Its user then shuts the laptop.
    fn leave_a_cancel(&mut self, client: usize, job: JobId) -> Told {
        self.world.cancel(client, job);
        self.go_on_until(|story| story.entry_at(client, job).is_some_and(|it| it.cancel_left))?;
        self.world.switch_off(Who::Client(client));
        Ok(())
    }

    fn go_on_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Told {
        let give_up_at = self.world.now + PATIENCE;
        while !is_done(self) {
            if self.world.now > give_up_at {
                return fail(Promise::Progress, "a step of the script never ends".into());
            }
            self.world.run_for(MOMENT)?;
        }
        Ok(())
    }

    fn ensure_accepted(&mut self, job: JobId) -> Told {
        self.wait_for(Self::left_on_mirrors)?;
        match self.world.status(0).is_some_and(|status| status.keys > 0) {
            true => Ok(()),
            false => fail(Promise::Custody, format!("job {job:?} was left, and then lost")),
        }
    }
}

/// The mirror's order to drop it may arrive although the entry before it was lost.
#[test]
fn a_left_job_outlasts_a_power_cut_before_its_commit() -> Told {
    for seed in 0..60 {
        let (mut story, _) = begin(seed, 1)?;
        let job = story.leave_one(0)?;
        story.world.switch_off(Who::Client(0));
        story.world.weather = Weather { lose: 30, ..Weather::default() };
        story.world.switch_on(WORKER);
        story.go_on_until(|story| story.world.status(0).is_some_and(|status| status.keys > 0))?;
        story.world[WORKER].slow_disk_until = story.world.now + PATIENCE;
        story.world.run_for(MOMENT)?;
        story.world.install(0, story.worker_backups[0].copy());
        story.end_faults();
        story.ensure_accepted(job)?;
    }
    Ok(())
}

#[test]
fn a_left_job_keeps_its_disks_while_its_worker_moves_on() -> Told {
    let (mut story, _) = begin(1, 3)?;
    let job = story.leave_one(0)?;
    story.world.switch_off(Who::Client(0));
    story.world.switch_on(WORKER);
    story.go_on_until(|story| story.world.status(0).is_some())?;
    story.world.command(0, Command::Drain);
    for node in 0..3 {
        story.world.run_for(Duration::from_secs(30))?;
        if (0..3).any(|node| story.world.verdict(node).is_clear()) {
            story.world.swap_mirror_disk(node, &FakeDisk::new());
        }
    }
    assert_eq!(story.world.status(0).map(|it| it.keys), Some(0));
    story.world.switch_off(WORKER);
    story.world.switch_on(WORKER);
    story.world.run_for(Duration::from_secs(30))?;
    story.ensure_accepted(job)
}

#[test]
fn a_left_job_outlasts_disks_that_are_replaced_whenever_a_node_allows_it() -> Told {
    for (nodes, first) in [(2, 0), (2, 1), (3, 0), (3, 2), (4, 1)] {
        let (mut story, _) = begin(1, nodes)?;
        let job = story.leave_one(0)?;
        story.world.switch_off(Who::Client(0));
        let is_allowed = |story: &Story| (0..nodes).any(|at| story.world.verdict(at).is_clear());
        for turn in 0..nodes {
            story.world.run_for(Duration::from_secs(15))?;
            if nodes > 2 {
                story.go_on_until(is_allowed)?;
            }
            if is_allowed(&story) {
                story.world.swap_mirror_disk((first + turn) % nodes, &FakeDisk::new());
            }
        }
        story.world.switch_on(WORKER);
        story.ensure_accepted(job)?;
        // A journal with one mirror never gets the all-clear.
        story.world.run_for(Duration::from_secs(15))?;
        assert_eq!(story.world.verdict(0).is_clear(), nodes > 2);
    }
    Ok(())
}

/// One mirror has the cancel, behind much else. It goes down as soon as a wiped one is replaced.
#[test]
fn a_change_of_members_loses_no_left_cancel() -> Told {
    let (mut story, _) = begin(1, 3)?;
    let job = story.leave_one(0)?;
    story.world.run_for(Duration::from_secs(1))?;
    story.world.switch_off(Who::Node(2));
    (0..100).try_for_each(|_| story.leave_one(150_000).map(drop))?;
    story.world.cancel(0, job);
    story.go_on_until(|story| story.entry_at(0, job).is_some_and(|it| it.cancel_left))?;
    story.world.switch_off(Who::Client(0));
    story.world.swap_mirror_disk(0, &FakeDisk::new());
    story.world.switch_on(Who::Node(2));
    story.world.run_for(Duration::from_secs(10))?;
    story.world.weather.latency = Duration::from_millis(20);
    story.world.switch_on(WORKER);
    story.go_on_until(|story| {
        let status = story.world.status(0).map(|status| status.journal);
        story.member_nodes().len() == 3 && status.is_some_and(|it| it.committed == it.last_seq)
    })?;
    story.world.switch_off(Who::Node(1));
    story.world.stop(WORKER, Stop::PowerLoss);
    story.world.run_for(Duration::from_secs(30))?;
    match story.world.checker.has_run(job) {
        true => fail(Promise::P4, format!("job {job:?} started although its cancel was left")),
        false => Ok(()),
    }
}

/// One mirror missed the cancel, another has forgotten it, and the third has it behind much else.
#[test]
fn a_restored_mirror_outvotes_no_left_cancel() -> Told {
    for restarts in [false, true] {
        let (mut story, _) = begin(1, 3)?;
        let job = story.leave_one(0)?;
        (0..100).try_for_each(|_| story.leave_one(150_000).map(drop))?;
        story.world.run_for(Duration::from_secs(5))?;
        let snapshot = story.world.nodes[0].disk.copy();
        story.world.switch_off(Who::Node(2));
        story.leave_a_cancel(0, job)?;
        story.world.stop(Who::Node(1), Stop::Kill);
        story.world.roll_back_volume(0, &snapshot);
        story.world[Who::Node(1)].slow_disk_until = story.world.now + PATIENCE;
        (0..3).map(Who::Node).chain([WORKER]).for_each(|who| story.world.switch_on(who));
        if restarts {
            story.go_on_until(|it| {
                it.world.status(0).is_some_and(|it| it.state != Activity::Starting)
            })?;
            story.world.run_for(20 * MOMENT)?;
            story.world.stop(WORKER, Stop::Kill);
        }
        story.ensure_unstarted(job)?;
    }
    Ok(())
}

#[test]
fn a_worker_with_a_full_disk_keeps_the_mirror_that_has_a_left_cancel() -> Told {
    let (mut story, members) = begin(1, 2)?;
    let job = story.leave_one(0)?;
    story.leave_a_cancel(0, job)?;
    (0..2).for_each(|node| story.world.stop(Who::Node(node), Stop::Kill));
    story.world.run_for(Duration::from_secs(30))?;
    let disk = story.world.disk(WORKER).expect("it has one");
    disk.set_capacity(Some(disk.used_bytes()));
    story.world.switch_on(WORKER);
    story.world.run_for(Duration::from_secs(10))?;
    story.world.set_draining(members[0], true);
    story.world.run_for(Duration::from_secs(60))?;
    assert_eq!(story.member_nodes(), members);
    disk.set_capacity(None);
    story.go_on_until(|story| story.member_nodes() == [1 - members[0]])?;
    story.ensure_unstarted(job)
}

/// The guest's job is queued, and its cancel left, when the guest gets a new identity. Returns that job.
fn replace_after_a_left_cancel(key: Option<&str>) -> Told<(Story, Draft, JobId)> {
    let (mut story, _) = begin(1, 3)?;
    story.world.switch_on(WORKER);
    story.calm()?;
    story.allow_the_guest(&["quick"])?;
    story.guests_card()?;
    story.world.command(0, Command::Pause { task: None });
    let draft = Draft { key: key.map(Into::into), ..story.draft("quick") };
    let job = story.world.submit(GUEST, vec![draft.clone()])[0];
    story.go_on_until(|story| story.entry_at(GUEST, job).is_some_and(|it| it.receipt.is_some()))?;
    story.world.switch_off(WORKER);
    story.world.run_for(Duration::from_secs(60))?;
    story.leave_a_cancel(GUEST, job)?;
    (0..3).for_each(|node| story.world.stop(Who::Node(node), Stop::Kill));
    story.world.run_for(Duration::from_secs(60))?;

    // The worker holds the command until it serves, and so obeys it before it reads the cancel.
    let next = Arc::new(Identity::generate(&mut story.world.dice.rng()));
    let allow = Command::Allow { name: "guest".into(), address: next.address(), tasks: Vec::new() };
    story.world.switch_on(WORKER);
    story.go_on_until(|story| story.world.status(0).is_some())?;
    story.world.command(0, Command::Replacing(allow.into()));
    story.wait_for(|story| story.left_bytes())?;
    story.world.stop(WORKER, Stop::PowerLoss);
    story.world.switch_on(Who::Client(GUEST));
    story.move_in(GUEST, Some(next))?;
    Ok((story, draft, job))
}

#[test]
fn a_replaced_keys_left_cancel_holds_every_repeat_without_a_key_until_one_is_released() -> Told {
    let (mut story, draft, _) = replace_after_a_left_cancel(None)?;
    let grant = story.guests_card()?.grant.expect("it has the name");
    story.world.command(0, Command::Resume { pause: None, task: None });
    let draft = Draft { again: true, ..draft };
    let rows = story.world.submit(GUEST, vec![draft.clone(); 2]);
    rows.iter().try_for_each(|&row| story.ensure_unstarted(row))?;
    story.ask(GUEST, &ClientMessage::Release(rows[0], grant, Some(Vec::new())))?;
    let later = story.world.submit(GUEST, vec![draft])[0];
    story
        .go_on_until(|story| [rows[0], later].iter().all(|it| story.world.checker.has_run(*it)))?;
    story.ensure_unstarted(rows[1])
}

#[test]
fn a_hold_on_work_ends_once_the_present_key_cancels_its_own_repeat() -> Told {
    let (mut story, draft, job) = replace_after_a_left_cancel(None)?;
    story.guests_card()?;
    story.world.command(0, Command::Resume { pause: None, task: None });
    let found = Record::Job(job, Fact::Found(story.world.worker.address(), None));
    story.world.transact(GUEST, |it| it.commit(vec![found]));
    story.world.cancel(GUEST, job);
    story.world.run_for(Duration::from_secs(60))?;
    let draft = Draft { again: true, ..draft };
    let repeat = story.world.submit(GUEST, vec![draft.clone()])[0];
    story.ensure_unstarted(repeat)?;
    story.world.cancel(GUEST, repeat);
    story.world.run_for(Duration::from_secs(60))?;
    let later = story.world.submit(GUEST, vec![draft])[0];
    story.go_on_until(|story| story.world.checker.has_run(later))?;
    story.ensure_unstarted(repeat)
}

#[test]
fn a_replaced_keys_left_cancel_holds_its_job_until_that_is_released() -> Told {
    let (mut story, _, job) = replace_after_a_left_cancel(Some("FC1"))?;
    let grant = story.guests_card()?.grant.expect("it has the name");
    story.world.command(0, Command::Resume { pause: None, task: None });
    story.ask(GUEST, &ClientMessage::Release(job, grant, None))?;
    story.ensure_unstarted(job)?;
    story.ask(GUEST, &ClientMessage::Release(job, grant, Some(Vec::new())))?;
    story.go_on_until(|story| story.world.checker.has_run(job))
}

/// A home that has only found the job, as by its ID, cannot repeat the request in its cancel.
#[test]
fn a_left_cancel_by_id_stops_a_left_job_that_is_read_after_it() -> Told {
    (1..9).try_for_each(|seed| [1, 3].into_iter().try_for_each(|nodes| cancel_by_id(seed, nodes)))
}

fn cancel_by_id(seed: u64, nodes: usize) -> Told {
    let (mut story, _) = begin(seed, nodes)?;
    let job = story.leave_one(0)?;
    story.world.switch_off(Who::Client(0));
    let found = Record::Job(job, Fact::Found(story.world.worker.address(), None));
    story.world.transact(1, |it| it.commit(vec![found]));
    story.leave_a_cancel(1, job)?;
    story.world.switch_on(WORKER);
    story.wait_for(Story::left_on_mirrors)?;
    story.ensure_unstarted(job)
}

/// Its deadline is too far ahead, so it waits while both of its mirrors are drained.
#[test]
fn a_former_member_is_read_until_its_left_jobs_are_decided() -> Told {
    let (mut story, members) = begin(1, 5)?;
    story.world.switch_on(WORKER);
    story.world.keep_in_one_boot(0);
    story.run_a_new_job()?;
    story.world.switch_off(WORKER);
    story.world.switch_off(Who::Node(members[2]));
    // Its clock gains the day little by little, so that it cannot know.
    story.world[Who::Client(0)].skew_ms = DAY.as_millis() as i64;
    let job = story.leave_one(0)?;
    story.world.switch_off(Who::Client(0));
    story.world.switch_on(Who::Node(members[2]));
    story.world.switch_on(WORKER);
    members[..2].iter().for_each(|&node| story.world.set_draining(node, true));
    story.go_on_until(|story| {
        let now = story.member_nodes();
        now.len() == 3 && !now.iter().any(|node| members[..2].contains(node))
    })?;
    story.world.run_for(Duration::from_secs(30))?;
    story.world.switch_off(WORKER);
    story.world.leap(2 * DAY);
    story.world.switch_on(WORKER);
    story.ensure_accepted(job)
}

impl Story {
    fn ensure_unstarted(&mut self, job: JobId) -> Told {
        self.world.run_for(Duration::from_secs(60))?;
        match self.world.checker.has_run(job) {
            true => fail(Promise::P4, format!("job {job:?} started although it was cancelled")),
            false => Ok(()),
        }
    }
}

#[test]
fn a_request_that_another_process_has_cancelled_is_not_sent() -> Told {
    for leave in [false, true] {
        let (mut story, _) = begin(1, 1)?;
        story.world.weather.latency = Duration::from_millis(50);
        story.world.switch_off(Who::Node(0));
        story.world.run_for(Duration::from_secs(60))?;
        let draft = Draft { leave, ..story.draft("quick") };
        let job = story.world.submit(0, vec![draft])[0];
        story.world.command_beside(0, |it| it.cancel(job)).expect("the disk is sound");
        story.world.switch_on(Who::Node(0));
        if leave {
            let is_left = |entry: &Entry| entry.left || entry.cancel_left;
            story.go_on_until(|story| story.entry_at(0, job).is_some_and(is_left))?;
            assert!(story.entry_at(0, job).is_some_and(|entry| !entry.left));
            story.world.switch_off(Who::Client(0));
        }
        story.world.switch_on(WORKER);
        story.ensure_unstarted(job)?;
    }
    Ok(())
}

/// The first request has expired by the time that the worker reads its cancel.
#[test]
fn a_cancel_by_the_first_id_stops_the_twin_that_was_left() -> Told {
    let (mut story, _) = begin(1, 1)?;
    let draft = Draft { key: Some("FC1".into()), ..story.draft("quick") };
    let first = story.world.submit(0, vec![Draft { lifetime_ms: Some(5000), ..draft.clone() }])[0];
    let twin = story.world.submit(0, vec![Draft { leave: true, ..draft }])[0];
    assert_ne!(first, twin);
    story.go_on_until(|story| story.entry_at(0, twin).is_some_and(|it| it.left))?;
    story.world.cancel(0, first);
    story.go_on_until(|story| story.entry_at(0, first).is_some_and(|it| it.cancel_left))?;
    story.world.switch_off(Who::Client(0));
    story.world.run_for(Duration::from_secs(10))?;
    story.world.switch_on(WORKER);
    story.ensure_unstarted(twin)
}

#[test]
fn a_job_that_is_left_after_the_preview_of_a_reclaim_voids_its_code() -> Told {
    let (mut story, _) = begin(1, 1)?;
    story.world.run_for(Duration::from_secs(1))?;
    let code = story.world.try_reclaim(0, None);
    let job = story.leave_one(0)?;
    story.world.switch_off(Who::Client(0));
    story.world.try_reclaim(0, code);
    story.world.switch_on(WORKER);
    story.ensure_accepted(job)
}

#[test]
fn a_left_job_and_its_inputs_are_copied_again_and_still_expire() -> Told {
    for seed in 0..3 {
        let (mut story, _) = begin(seed, 3)?;
        story.world.nodes[0].deaf_until = Duration::MAX;
        let inputs = Some(blob_of(Secret(story.world.dice.rng().bytes()), 5));
        let draft = Draft { leave: true, inputs, ..story.draft("quick") };
        let job = story.world.submit(0, vec![draft])[0];
        story.go_on_until(|story| story.entry_at(0, job).is_some_and(|it| it.left))?;
        story.world.switch_off(Who::Client(0));
        story.world.leap(4 * DAY);
        story.world.run_for(Duration::from_secs(5))?;
        let held = |story: &Story, node: usize| {
            (story.world.nodes[node].left_bytes(), story.world.left_pieces(node))
        };
        assert_eq!((held(&story, 0), held(&story, 2).1), ((0, 0), 5));
        story.world.nodes[0].deaf_until = Duration::ZERO;
        story.world.swap_mirror_disk(1, &FakeDisk::new());
        story.world.run_for(Duration::from_secs(15))?;
        let mut copies = [0, 1, 2].map(|node| held(&story, node));
        copies.sort_unstable();
        assert!(copies[0].0 == copies[2].0 && copies[1] == (copies[2].0, 5), "{copies:?}");
        story.world.leap(4 * DAY);
        story.world.run_for(Duration::from_secs(15))?;
        assert_eq!(story.left_bytes(), None);
    }
    Ok(())
}
