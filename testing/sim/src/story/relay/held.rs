//! Results that wait on the worker for their turns in a rush.

use super::{SECOND, rush::LONG_LINE};
use crate::{
    Violation,
    dice::Dice,
    story::{Story, TASKS},
    world::{Sizes, Stop, Who, World},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{
    JobId,
    job::State,
    message::{ClientMessage, Stream},
    route::{Cargo, LinkEvent},
    timers::{LONGEST_HOLD, TURN_LASTS},
};
use sealrun_storage::Disk;
use std::time::Duration;

const WORKER: Who = Who::Copy(0);
const SEEDS: u64 = 6;
/// Of the results that `world.large_output_bytes` gives by default.
const QUANTUM: usize = 4;
/// A commit and a reply take less, and gathering for a turn takes more.
const MOMENT: Duration = Duration::from_millis(250);

type Told<T = ()> = Result<T, Violation>;

#[test]
fn a_sweep_in_a_rush_takes_turns_of_a_quantum() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::in_a_rush(seed, 0)?;
        story.world.large_outputs_percent = 100;
        // These fill the window for a turn, and the worker is next.
        story.line_up(Cargo::Results, 4);
        let held = story.hold_a_sweep(20)?;
        story.line_up(Cargo::Results, 8);
        story.world.run_for(TURN_LASTS)?;
        assert_eq!(story.ended(&held), QUANTUM);
        // The crowd's turns pass, and the worker's then follow each other at once.
        (0..9).for_each(|round| story.world.answer_crowd(round % 3));
        story.world.run_for(2 * SECOND)?;
        assert_eq!(story.succeeded(&held), held.len());
        assert!(story.world.nodes.iter().all(|node| !node.crowd.waiting.is_empty()));
    }
    Ok(())
}

#[test]
fn the_end_of_a_rush_lets_all_results_go() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let held = story.hold_a_sweep(8)?;
        // Its line stays as long as it was.
        story.world.hint(WORKER, LinkEvent::Rush(false));
        story.world.run_for(MOMENT)?;
        assert_eq!(story.succeeded(&held), held.len());
    }
    Ok(())
}

#[test]
fn a_relay_that_gives_no_turn_only_delays_a_sweep() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let held = story.hold_a_sweep(8)?;
        story.world.run_for(LONGEST_HOLD - 2 * SECOND)?;
        assert_eq!(story.ended(&held), 0);
        story.world.run_for(2 * SECOND)?;
        assert_eq!(story.succeeded(&held), held.len());
    }
    Ok(())
}

#[test]
fn a_keyed_or_failed_job_is_not_held() -> Told {
    let mut failures = 0;
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        story.keep_a_slot_busy()?;
        let mut held = Vec::new();
        for number in 0..20 {
            let key = (number % 2 == 0).then(|| format!("FC{number}"));
            let (is_keyed, draft) = (key.is_some(), Draft { key, ..story.draft("quick") });
            let job = story.world.submit(0, vec![draft])[0];
            story.world.run_for(MOMENT)?;
            match story.ended(&[job]) {
                0 => held.push(job),
                _ => failures += usize::from(!is_keyed),
            }
            assert!(if is_keyed { story.ended(&[job]) == 1 } else { story.succeeded(&[job]) == 0 });
        }
        story.world.hint(WORKER, LinkEvent::Rush(false));
        story.world.run_for(MOMENT)?;
        assert_eq!(story.succeeded(&held), held.len());
    }
    assert!(failures > 0);
    Ok(())
}

#[test]
fn a_keyed_jobs_large_result_is_not_held() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        story.line_up(Cargo::Blobs, LONG_LINE);
        story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
        let keyed = |n| Draft { key: Some(format!("FC{n}")), ..story.draft("quick") };
        let drafts = (0..4).map(keyed).collect();
        let jobs = story.world.submit(0, drafts);
        story.world.run_for(3 * SECOND)?;
        assert_eq!(story.ended(&jobs), jobs.len());
    }
    Ok(())
}

#[test]
fn a_users_only_job_is_not_held() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        story.world.change_grant(0, Some(Vec::new()));
        story.world.query(super::GUEST, ClientMessage::Tasks);
        story.world.run_for(SECOND)?;
        story.keep_a_slot_busy()?;
        let draft = story.draft("quick");
        let job = story.world.submit(super::GUEST, vec![draft])[0];
        story.world.run_for(MOMENT)?;
        assert_eq!(story.ended(&[job]), 1);
    }
    Ok(())
}

#[test]
fn results_gather_for_a_turn_only_while_a_task_runs() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::in_a_rush(seed, 0)?;
        let jobs = story.submit_a_sweep(4);
        story.world.run_for(MOMENT)?;
        assert_eq!(story.ended(&jobs), jobs.len());
        story.keep_a_slot_busy()?;
        let jobs = story.submit_a_sweep(4);
        story.world.run_for(MOMENT)?;
        assert_eq!(story.succeeded(&jobs), 0);
        story.world.run_for(2 * MOMENT)?;
        assert_eq!(story.ended(&jobs), jobs.len());
    }
    Ok(())
}

#[test]
fn a_call_for_its_log_or_a_cancel_lets_a_held_result_go() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let held = story.hold_a_sweep(8)?;
        story.world.query(0, ClientMessage::Log(held[0], Stream::Stdout, 0));
        story.world.run_for(MOMENT)?;
        assert_eq!((story.succeeded(&held[..1]), story.ended(&held)), (1, 1));
        story.world.cancel(0, held[1]);
        story.world.run_for(MOMENT)?;
        assert_eq!((story.succeeded(&held[..2]), story.ended(&held)), (2, 2));
    }
    Ok(())
}

#[test]
fn held_results_outlast_the_workers_process() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        story.world.set_output_sizes(Sizes { percent: 50, pieces: vec![0] });
        // So far only their shims have the later ones.
        let held = [story.hold_a_sweep(8)?, story.hold_a_sweep_for(8, MOMENT)?].concat();
        // The second process dies too, while it holds what the shims handed over.
        for _ in 0..2 {
            story.world.stop(WORKER, Stop::Kill);
            story.world.run_for(5 * SECOND)?;
        }
        story.calm()?;
        assert_eq!(story.succeeded(&held), held.len());
    }
    Ok(())
}

#[test]
fn a_power_cut_interrupts_only_the_jobs_whose_results_were_just_held() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let (early, late) = (story.hold_a_sweep(8)?, story.hold_a_sweep_for(8, MOMENT)?);
        story.world.stop(WORKER, Stop::PowerLoss);
        story.calm()?;
        story.audit()?;
        assert_eq!(story.succeeded(&early), early.len());
        assert_eq!(story.count(&late, State::Interrupted), late.len());
    }
    Ok(())
}

/// No later commit syncs the disk here.
#[test]
fn an_idle_worker_keeps_what_it_holds_through_a_power_cut() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let held = story.hold_a_sweep(8)?;
        story.world.stop(WORKER, Stop::PowerLoss);
        story.calm()?;
        assert_eq!(story.succeeded(&held), held.len());
    }
    Ok(())
}

#[test]
fn a_held_result_stays_on_the_disk_until_its_commit_and_no_longer() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let held = story.hold_a_sweep(8)?;
        let files = |story: &Story| {
            let names = story.world.disk(WORKER).expect("it has one").list().expect("it works");
            names.iter().filter(|name| name.starts_with("held-")).count()
        };
        let world = &mut story.world;
        world.nodes.iter_mut().for_each(|node| node.stuck_until = world.now + SECOND);
        world.hint(WORKER, LinkEvent::Rush(false));
        world.run_for(SECOND / 2)?;
        assert!(story.ended(&held) == 0 && files(&story) > 0);
        story.world.run_for(3 * SECOND)?;
        assert_eq!((story.succeeded(&held), files(&story)), (held.len(), 0));
    }
    Ok(())
}

#[test]
fn a_worker_that_is_stopped_commits_what_it_holds() -> Told {
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let held = story.hold_a_sweep_for(8, MOMENT)?;
        // As in a container, whose shims go with it.
        story.world.supervisors_survive_percent = 0;
        story.world.stop_gently(0);
        story.world.run_for(SECOND)?;
        story.calm()?;
        assert_eq!(story.succeeded(&held), held.len());
    }
    Ok(())
}

#[test]
fn a_worker_holds_no_more_than_its_disk_could_take() -> Told {
    const FREE_RESULTS: usize = 12;
    for seed in 0..SEEDS {
        let mut story = Story::with_no_turns(seed)?;
        let disk = story.world.disk(WORKER).expect("it has one");
        let world = &mut story.world;
        (world.large_outputs_percent, world.large_output_bytes) = (100, 40_000);
        disk.set_capacity(Some(disk.used_bytes() + 40_000 * FREE_RESULTS as u64));
        story.submit_a_sweep(40);
        for _ in 0..200 {
            story.world.run_for(SECOND / 100)?;
            assert!(story.storing() <= FREE_RESULTS);
        }
        story.calm()?;
    }
    Ok(())
}

/// A folder that changes under its blob is sealed anew.
#[test]
fn a_blob_that_is_given_up_while_it_is_held_keeps_no_turn() -> Told {
    let mut restored = 0;
    for seed in 0..SEEDS {
        let mut story = Story::in_a_rush(seed, 0)?;
        story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
        story.world.tampering_percent = 25;
        let jobs = story.submit_a_sweep(20);
        story.world.run_for(2 * SECOND)?;
        // The rush goes on, but for blobs alone, whose line is served the smallest first.
        for _ in 0..50 {
            (0..3).for_each(|node| story.world.disperse_crowd(node));
            story.line_up(Cargo::Blobs, 20);
            story.world.run_for(SECOND / 5)?;
        }
        assert_eq!(story.ended(&jobs), jobs.len());
        restored += story.world.report.counts.get("output: restored").unwrap_or(&0);
    }
    assert!(restored > 1);
    Ok(())
}

impl Story {
    /// Requests wait at every node, and so do this many other workers' results.
    fn in_a_rush(seed: u64, workers: usize) -> Told<Self> {
        let marathon = r#"tasks.marathon = { command = ["/m", "{n}"], params.n.type = "int" }"#;
        let world = World::new(Dice::new(seed), 3, format!("slots = 4\n{TASKS}{marathon}"));
        let mut story = Self::new(world, false);
        story.world.supervisors_survive_percent = 100;
        story.world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        story.calm()?;
        story.line_up(Cargo::Requests, LONG_LINE);
        story.line_up(Cargo::Results, workers);
        story.world.run_for(SECOND).map(|()| story)
    }

    fn with_no_turns(seed: u64) -> Told<Self> {
        Self::in_a_rush(seed, LONG_LINE)
    }

    fn line_up(&mut self, cargo: Cargo, count: usize) {
        (0..3).for_each(|node| self.world.gather_crowd(node, "", cargo, count));
    }

    /// The owner then has another job, and so its next ones count as a sweep.
    fn keep_a_slot_busy(&mut self) -> Told {
        let draft = self.draft("marathon");
        self.world.submit(0, vec![draft]);
        self.world.run_for(SECOND)
    }

    fn submit_a_sweep(&mut self, count: usize) -> Vec<JobId> {
        let drafts = (0..count).map(|_| self.draft("quick")).collect();
        self.world.submit(0, drafts)
    }

    fn hold_a_sweep(&mut self, count: usize) -> Told<Vec<JobId>> {
        self.hold_a_sweep_for(count, 3 * SECOND / 2)
    }

    /// Returns the jobs that are held. The others have failed by chance.
    fn hold_a_sweep_for(&mut self, count: usize, time: Duration) -> Told<Vec<JobId>> {
        let (before, mut jobs) = (self.storing(), self.submit_a_sweep(count));
        self.world.run_for(time)?;
        assert_eq!(self.succeeded(&jobs), 0);
        jobs.retain(|&job| self.world.checker.outcome(job).is_none());
        assert!(jobs.len() >= count / 2 && self.storing() == before + jobs.len());
        Ok(jobs)
    }

    fn storing(&self) -> usize {
        self.world.status(0).expect("it is running").storing
    }

    fn ended(&self, jobs: &[JobId]) -> usize {
        jobs.iter().filter_map(|&job| self.world.checker.outcome(job)).count()
    }

    fn succeeded(&self, jobs: &[JobId]) -> usize {
        self.count(jobs, State::Succeeded)
    }

    fn count(&self, jobs: &[JobId], state: State) -> usize {
        let outcomes = jobs.iter().filter_map(|&job| self.world.checker.outcome(job));
        outcomes.filter(|outcome| outcome.state == state).count()
    }
}
