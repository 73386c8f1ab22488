//! Deadlines of left requests, under a worker's wrong clock.

use super::*;
use crate::world::Role;
use sealrun_protocol::job::Action;

const SECOND: Duration = Duration::from_secs(1);
const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * DAY.as_millis() as i64;

#[test]
fn a_request_stays_expired_although_the_mirrors_have_replaced_each_other() -> Told {
    let mut story = on_three_nodes()?;
    story.world.switch_off(WORKER);
    story.leave_lasting(150 * SECOND)?;
    for node in 0..3 {
        story.world.swap_mirror_disk(node, &FakeDisk::new());
        story.world.run_for(60 * SECOND)?;
    }
    assert!(story.left_bytes().is_some());
    story.boot_at(-300_000)?;
    assert_eq!((story.world.status(0).map(|it| it.keys), story.left_bytes()), (Some(0), None));
    Ok(())
}

#[test]
fn slow_boots_that_are_put_right_expire_no_request() -> Told {
    let mut story = on_three_nodes()?;
    story.world.switch_off(Who::Client(0));
    for _ in 0..2 {
        story.world.switch_off(WORKER);
        story.boot_at(-YEAR_MS)?;
        story.world[WORKER].skew_ms = 0;
        story.world.run_for(10 * SECOND)?;
    }
    story.world.switch_off(WORKER);
    story.world.switch_on(Who::Client(0));
    story.world.run_for(SECOND)?;
    story.leave_lasting(DAY)?;
    story.boot_at(0)?;
    assert_eq!(story.world.status(0).map(|it| it.keys), Some(1));
    Ok(())
}

#[test]
fn a_running_worker_whose_clock_has_stood_still_starts_no_expired_request() -> Told {
    let mut story = on_three_nodes()?;
    story.world.switch_off(Who::Node(0));
    story.world.switch_off(Who::Node(1));
    story.world.switch_off(Who::Node(2));
    let draft = Draft { lifetime_ms: Some(120_000), ..story.draft("quick") };
    let job = story.world.submit(0, vec![draft])[0];
    for node in (0..3).map(Who::Node) {
        story.world[node].skew_ms = 600_000;
        story.world.switch_on(node);
    }
    story.world.run_for(60 * SECOND)?;
    assert!(!story.world.checker.has_run(job));
    Ok(())
}

#[test]
fn a_sole_mirror_shows_that_a_running_workers_clock_has_stood_still_for_hours() -> Told {
    let mut story = on_nodes(1)?;
    story.world.switch_off(Who::Node(0));
    let draft = Draft { lifetime_ms: Some(120_000), ..story.draft("quick") };
    let job = story.world.submit(0, vec![draft])[0];
    story.world[Who::Node(0)].skew_ms = 8 * 3_600_000;
    story.world.switch_on(Who::Node(0));
    story.world.run_for(60 * SECOND)?;
    story.world.command(0, Command::ConfirmTime);
    story.world.run_for(60 * SECOND)?;
    story.runs_a_job_at_once()?;
    assert!(!story.world.checker.has_run(job));
    Ok(())
}

#[test]
fn a_left_cancel_spends_its_key_under_a_fast_clock() -> Told {
    let mut story = on_three_nodes()?;
    story.world.switch_off(WORKER);
    story.leave_cancel_lasting(DAY)?;
    story.boot_at(YEAR_MS)?;
    assert_eq!(story.world.status(0).map(|it| it.keys), Some(1));
    Ok(())
}

#[test]
fn an_expired_left_cancel_stops_a_job_that_was_accepted_after_its_deadline() -> Told {
    let mut story = on_three_nodes()?;
    story.world.command(0, Command::Pause { task: None });
    story.world.query(1, ClientMessage::Tasks);
    story.world.run_for(200 * SECOND)?;
    let draft = Draft { key: Some("FC1".into()), ..story.draft("quick") };
    let job = story.world.submit(1, vec![draft])[0];
    story.world.run_for(SECOND)?;
    story.world.switch_off(WORKER);
    story.world[Who::Client(0)].skew_ms = -200_000;
    story.leave_cancel_lasting(20 * SECOND)?;
    story.boot_at(0)?;
    story.world.command(0, Command::Resume { pause: None, task: None });
    story.world.run_for(20 * SECOND)?;
    assert_eq!(story.world.status(0).map(|it| (it.keys, it.queued)), Some((1, 0)));
    assert!(!story.world.checker.has_run(job));
    Ok(())
}

fn mirrors(count: usize) -> Vec<Who> {
    (0..count).map(Who::Node).collect()
}

fn on_three_nodes() -> Told<Story> {
    on_nodes(3)
}

fn on_nodes(nodes: usize) -> Told<Story> {
    let mut story =
        Story::new(World::new(Dice::new(1), nodes, format!("slots = 4\n{TASKS}")), false);
    story.calm()?;
    story.wait_for(if nodes < 3 { Story::lagging_mirrors } else { Story::few_or_lagging })?;
    story.world.are_tasks_sure = true;
    story.world.run_for(10 * SECOND).map(|()| story)
}

impl Story {
    fn leave_lasting(&mut self, lifetime: Duration) -> Told {
        let (lifetime_ms, key) = (Some(lifetime.as_millis() as u64), Some("FC1".into()));
        let draft = Draft { leave: true, lifetime_ms, key, ..self.draft("quick") };
        let job = self.world.submit(0, vec![draft])[0];
        self.world.run_for(10 * SECOND)?;
        assert!(self.entry_at(0, job).is_some_and(|it| it.left));
        self.world.switch_off(Who::Client(0));
        Ok(())
    }

    fn leave_cancel_lasting(&mut self, lifetime: Duration) -> Told {
        let (lifetime_ms, key) = (Some(lifetime.as_millis() as u64), Some("FC1".into()));
        let cancel = Draft::new(self.draft("quick").worker, Action::CancelKey);
        let job = self.world.submit(0, vec![Draft { leave: true, lifetime_ms, key, ..cancel }])[0];
        self.world.run_for(10 * SECOND)?;
        assert!(self.entry_at(0, job).is_some_and(|it| it.cancel_left));
        self.world.switch_off(Who::Client(0));
        Ok(())
    }

    fn card_ms(&self) -> u64 {
        let pinned =
            self.world.clients[0].book().and_then(|it| it.worker(self.world.worker.address()));
        pinned.and_then(|it| it.card.as_ref()).expect("it has met the worker").time_ms
    }

    /// Its request is dated by a new card.
    fn runs_a_job_at_once(&mut self) -> Told {
        self.world.query(0, ClientMessage::Card(1));
        let draft = Draft { lifetime_ms: Some(60_000), ..self.draft("quick") };
        self.world.run_for(2 * SECOND)?;
        let job = self.world.submit(0, vec![draft])[0];
        self.world.run_for(10 * SECOND)?;
        assert!(self.world.checker.has_run(job));
        Ok(())
    }

    fn boot_at(&mut self, skew_ms: i64) -> Told {
        self.world[WORKER].skew_ms = skew_ms;
        self.world.switch_on(WORKER);
        self.world.run_for(20 * SECOND)
    }
}

/// Only true time can say whether a request had expired.
#[test]
fn no_steps_of_a_workers_clock_start_a_request_after_its_true_lifetime() -> Told {
    const LIFETIME: Duration = Duration::from_secs(90);
    const STEPS_MINUTES: [i64; 8] = [1440, 1440, 1440, 2, -2, -5, -1440, -30 * 1440];
    let (client, mut forgiven) = (Who::Client(0), 0);
    for seed in 0..8 {
        let (mut story, mut dice) = (on_three_nodes()?, Dice::new(seed));
        for _ in 0..12 {
            story.world.query(0, ClientMessage::Tasks);
            story.world.run_for(SECOND)?;
            story.world.lose_link(client, Role::Control);
            let lifetime_ms = Some(LIFETIME.as_millis() as u64);
            let draft = Draft { lifetime_ms, ..story.draft("quick") };
            let (job, made_at) = (story.world.submit(0, vec![draft])[0], story.world.now);
            story.world.switch_off(client);
            let mut jumped_ms = 0;
            for _ in 0..=dice.below(4) {
                let step_ms = dice.pick(&STEPS_MINUTES) * 60_000;
                story.world[WORKER].skew_ms += step_ms;
                jumped_ms += step_ms.max(0);
                story.world.run_for(dice.pick(&[SECOND, 5 * SECOND, 45 * SECOND, 80 * SECOND]))?;
            }
            // The worker takes steps of under 2 s for noise.
            let is_late = story.world.now - made_at > LIFETIME + 2 * SECOND;
            story.world.switch_on(client);
            story.world.run_for(60 * SECOND)?;
            let has_run = story.world.checker.has_run(job);
            assert!(!(is_late && has_run), "seed {seed}");
            forgiven += usize::from(has_run && jumped_ms > 0);
        }
    }
    assert!(forgiven > 0);
    Ok(())
}

/// One side's clock steps far, at any moment, and is put right in the end. The other keeps time.
#[test]
fn large_steps_of_one_sides_clocks_change_no_answer() -> Told {
    const LIFETIME: Duration = Duration::from_secs(4 * 3600);
    const SKEWS_HOURS: [i64; 6] = [0, 9, -9, 720, -720, 8760];
    let mut answers = [0; 2];
    for seed in 0..40 {
        let mut dice = Dice::new(seed);
        let nodes = dice.pick(&[1, 3]);
        let mut story = on_nodes(nodes)?;
        let side = if dice.percent(50) { vec![WORKER] } else { mirrors(nodes) };
        let lifetime_ms = Some(LIFETIME.as_millis() as u64);
        story.world.lose_link(Who::Client(0), Role::Control);
        let draft = Draft { lifetime_ms, ..story.draft("quick") };
        let job = story.world.submit(0, vec![draft])[0];
        let made_at = story.world.now;
        story.world.switch_off(Who::Client(0));
        for skew_hours in Vec::from_iter((0..4).map(|_| dice.pick(&SKEWS_HOURS)).chain([0])) {
            let is_off = dice.percent(50);
            if is_off {
                story.world.switch_off(WORKER);
            }
            side.iter().for_each(|&who| story.world[who].skew_ms = skew_hours * HOUR_MS);
            story.world.leap(dice.pick(&[SECOND, SECOND, 5400 * SECOND]));
            if is_off {
                story.world.switch_on(WORKER);
            }
            story.world.run_for(dice.pick(&[SECOND, 90 * SECOND]))?;
        }
        let is_late = story.world.now - made_at > LIFETIME;
        story.world.switch_on(Who::Client(0));
        story.world.run_for(90 * SECOND)?;
        assert!(story.entry_at(0, job).is_some_and(|it| !it.is_open()), "seed {seed}");
        assert_eq!(story.world.checker.has_run(job), !is_late, "seed {seed}");
        answers[usize::from(is_late)] += 1;
    }
    assert!(answers.iter().all(|&count| count > 0), "{answers:?}");
    Ok(())
}

#[test]
fn a_jump_that_outlasts_a_restart_expires_no_left_job() -> Told {
    let mut story = on_three_nodes()?;
    story.world.switch_off(WORKER);
    story.leave_lasting(DAY)?;
    for _ in 0..2 {
        story.boot_at(YEAR_MS)?;
        let status = story.world.status(0).expect("it runs");
        assert!(status.waiting_for.is_some_and(|it| it.contains("worker confirm-time")));
        assert_eq!((status.keys, story.left_bytes().is_some()), (0, true));
        story.world.switch_off(WORKER);
    }
    story.boot_at(0)?;
    assert_eq!(story.world.status(0).map(|it| (it.keys, it.disputed_ms)), Some((1, 0)));
    Ok(())
}

/// It looks like a clock that is ahead, so it is the owner who says that the time has passed.
#[test]
fn mirrors_that_hide_a_workers_absence_start_no_expired_request() -> Told {
    let mut story = on_three_nodes()?;
    story.world.switch_off(WORKER);
    story.leave_lasting(3600 * SECOND)?;
    story.world.leap(2 * 3600 * SECOND);
    mirrors(3).into_iter().for_each(|who| story.world[who].skew_ms = -2 * HOUR_MS);
    story.boot_at(0)?;
    story.world.command(0, Command::ConfirmTime);
    story.world.switch_on(Who::Client(0));
    story.world.run_for(60 * SECOND)?;
    assert_eq!(story.world.status(0).map(|it| (it.keys, it.disputed_ms)), Some((0, 0)));
    story.runs_a_job_at_once()
}

#[test]
fn a_worker_with_a_flat_battery_needs_nobodys_word() -> Told {
    let mut story = on_three_nodes()?;
    story.world.switch_off(WORKER);
    story.leave_lasting(3600 * SECOND)?;
    story.world.leap(2 * 3600 * SECOND);
    story.boot_at(-YEAR_MS)?;
    assert_eq!(story.world.status(0).map(|it| (it.keys, it.disputed_ms)), Some((0, 0)));
    story.world.switch_on(Who::Client(0));
    story.world.run_for(10 * SECOND)?;
    story.runs_a_job_at_once()
}

#[test]
fn a_cancel_that_expired_in_the_disputed_time_spares_a_later_job() -> Told {
    let mut story = on_three_nodes()?;
    story.world.command(0, Command::Pause { task: None });
    story.world.keep_in_one_boot(1);
    story.world.query(1, ClientMessage::Tasks);
    story.world.run_for(SECOND)?;
    story.world.switch_off(WORKER);
    let (lifetime_ms, key) = (Some(HOUR_MS as u64), Some(String::from("FC1")));
    let cancel = Draft::new(story.draft("quick").worker, Action::CancelKey);
    story.world.lose_link(Who::Client(0), Role::Control);
    let cancel = story.world.submit(0, vec![Draft { lifetime_ms, key: key.clone(), ..cancel }])[0];
    story.world.switch_off(Who::Client(0));
    story.world.leap(2 * 3600 * SECOND);
    mirrors(3).into_iter().for_each(|who| story.world[who].skew_ms = -2 * HOUR_MS);
    story.boot_at(0)?;
    let draft = Draft { lifetime_ms: Some(24 * HOUR_MS as u64), key, ..story.draft("quick") };
    story.world.submit(1, vec![draft]);
    story.world.run_for(30 * SECOND)?;
    story.world.switch_on(Who::Client(0));
    story.world.run_for(30 * SECOND)?;
    assert!(story.entry_at(0, cancel).is_some_and(|it| it.verdict().is_some()));
    assert_eq!(story.world.status(0).map(|it| it.queued), Some(1));
    Ok(())
}

/// To the worker, a suspend is a step of every wall clock.
#[test]
fn a_suspend_with_one_node_down_delays_and_refuses_no_new_job() -> Told {
    for nodes_ms in [0, -2 * HOUR_MS] {
        let mut story = on_three_nodes()?;
        mirrors(3).into_iter().for_each(|who| story.world[who].skew_ms = nodes_ms);
        story.world.switch_off(Who::Node(2));
        for _ in 0..3 {
            story.world.run_for(90 * SECOND)?;
            let last_ms = story.card_ms();
            story
                .world
                .everyone()
                .into_iter()
                .for_each(|who| story.world[who].skew_ms += 14 * HOUR_MS);
            story.world.query(0, ClientMessage::Tasks);
            for _ in 0..2000 {
                story.world.run_for(SECOND / 1000)?;
                assert!(!(last_ms + 1..last_ms + 14 * HOUR_MS as u64).contains(&story.card_ms()));
            }
            assert!(story.card_ms() > last_ms);
            story.runs_a_job_at_once()?;
        }
    }
    Ok(())
}

#[test]
fn a_job_that_may_have_come_late_stays_held_until_it_is_released_or_a_week_has_passed() -> Told {
    for is_released in [true, false] {
        let mut story = on_three_nodes()?;
        mirrors(3).into_iter().for_each(|who| story.world[who].skew_ms = 240_000);
        let draft = Draft { lifetime_ms: Some(120_000), ..story.draft("quick") };
        let job = story.world.submit(0, vec![draft])[0];
        for time in [SECOND, 6 * DAY] {
            story.world.leap(time - SECOND);
            story.world.run_for(90 * SECOND)?;
            assert_eq!(story.world.status(0).map(|it| it.suspended), Some(1));
        }
        match is_released {
            true => story.release_late_jobs(),
            false => story.world.leap(DAY),
        }
        story.world.run_for(90 * SECOND)?;
        assert!(story.entry_at(0, job).is_some_and(|it| !it.is_open()));
        assert_eq!(story.world.checker.has_run(job), is_released);
    }
    Ok(())
}

/// The mirrors' clocks from before a suspend lack it, and their next answers would add it again.
#[test]
fn time_that_is_confirmed_before_the_mirrors_are_heard_does_not_count_twice() -> Told {
    let mut story = on_three_nodes()?;
    mirrors(3).into_iter().for_each(|who| story.world.switch_off(who));
    story.world.run_for(10 * SECOND)?;
    story.world.everyone().into_iter().for_each(|who| story.world[who].skew_ms += 500 * HOUR_MS);
    story.world.run_for(60 * SECOND)?;
    story.world.command(0, Command::ConfirmTime);
    mirrors(3).into_iter().for_each(|who| story.world.switch_on(who));
    story.world.run_for(90 * SECOND)?;
    let clock = story.world.status(0).map(|it| (it.clock_offset_ms / 60_000, it.disputed_ms));
    assert_eq!(clock, Some((0, 0)));
    story.runs_a_job_at_once()
}
