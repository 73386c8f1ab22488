//! Runs in which a queue of jobs is cancelled as a set, among faults, and keys then go to other jobs.
//!
//! None may start once any has been cancelled. Other jobs must go on, and so must the running ones
//! of a set that is only for the queue.

use super::{Story, TASKS, faults::Fault};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{CLIENTS, Who, World},
};
use sealrun_client::{Reach, core::Draft, store::Target};
use sealrun_protocol::{JobId, job::State, message::ClientMessage};
use std::time::Duration;

const WORKER: Who = Who::Copy(0);
const MARATHON: &str = r#"tasks.marathon = { command = ["/marathon", "{n}"], params.n = { type = "int" }, slots = 1 }"#;

type Told<T = ()> = Result<T, Violation>;

#[derive(Clone, Copy, Debug)]
struct Round {
    task: &'static str,
    count: usize,
    reach: Reach,
    /// The second machine knows only the keys.
    client: usize,
    absence: Absence,
    /// The laptop is shut as soon as the first job is cancelled.
    is_shut: bool,
    /// The worker's disk is lost, restored or cloned meanwhile, or a mirror's is.
    loses_a_disk: bool,
}

/// From when the worker is off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Absence {
    None,
    BeforeJobs,
    BeforeCancel,
}

pub fn tell(dice: Dice) -> Told<Report> {
    let mut story = begin(dice)?;
    for _ in 0..4 {
        let dice = &mut story.world.dice;
        let round = Round {
            task: dice.pick(&["reagent", "reagent", "single", "quick"]),
            count: dice.pick(&[3, 8, 40]),
            reach: dice.pick(&[Reach::Running, Reach::Running, Reach::Queued]),
            client: dice.pick(&[0, 0, 1]),
            absence: dice.pick(&[
                Absence::None,
                Absence::None,
                Absence::BeforeJobs,
                Absence::BeforeCancel,
            ]),
            is_shut: dice.percent(40),
            loses_a_disk: dice.percent(35),
        };
        story.cancel_a_set(round)?;
    }
    story.world.change_grant(0, Some(Vec::new()));
    for _ in 0..2 {
        (0..CLIENTS).for_each(|client| story.world.query(client, ClientMessage::Tasks));
        story.replace_in_a_storm()?;
        story.pass_days()?;
        story.calm()?;
    }
    story.audit()?;
    Ok(story.world.report)
}

pub(super) fn begin(mut dice: Dice) -> Told<Story> {
    let (nodes, slots) = (dice.pick(&[1, 3]), dice.pick(&[1, 1, 3]));
    let mut world = World::new(dice, nodes, format!("slots = {slots}\n{TASKS}{MARATHON}"));
    world.report.count("run: with sets of jobs");
    world.are_tasks_sure = true;
    let mut story = Story::new(world, false);
    story.calm().map(|()| story)
}

impl Story {
    fn cancel_a_set(&mut self, round: Round) -> Told {
        let Round { reach, client, absence, .. } = round;
        tracing::debug!("{round:?}");
        self.world.query(client, ClientMessage::Tasks);
        self.wait_for(Self::open_queries)?;
        self.world.weather = self.choose_weather();
        let (jobs, targets) = self.fill_the_queue(round)?;
        let other = self.draft("slow");
        let others = self.world.submit(0, vec![other]);
        if absence == Absence::BeforeCancel {
            self.world.switch_off(WORKER);
        }
        self.world.checker.note_cancel_set(jobs.iter().copied().collect());
        let saved = self.world.transact(client, |it| Ok(it.cancel_set(targets, reach)));
        saved.expect("the client is up").expect("it has a card");
        self.hinder_the_set(round, &jobs)?;
        [WORKER, Who::Client(client)].into_iter().for_each(|who| self.world.switch_on(who));
        self.calm()?;

        let checker = &self.world.checker;
        let spared = jobs.iter().filter(|job| reach == Reach::Queued && checker.has_run(**job));
        if let Some(job) = others.iter().chain(spared).find(|job| self.is_cancelled(**job)) {
            let what = format!("job {job:?} was cancelled by a set that does not reach it");
            return Err(Violation { promise: Promise::Truth, what });
        }
        if jobs.iter().any(|job| self.is_cancelled(*job)) {
            self.world.report.count("job: cancelled with its set");
        }
        let is_spared = |job: &JobId| self.is_cancelled(*job) && !self.world.checker.has_run(*job);
        jobs.into_iter().rfind(is_spared).map_or(Ok(()), |job| self.correct(job).map(drop))
    }

    fn fill_the_queue(&mut self, round: Round) -> Told<(Vec<JobId>, Vec<Target>)> {
        let (leave, worker) = (round.absence == Absence::BeforeJobs, self.world.worker.address());
        if leave {
            self.world.switch_off(WORKER);
        }
        let keys =
            Vec::from_iter((0..round.count).map(|row| format!("set{}row{row}", self.drafts)));
        let draft =
            |key: &String| Draft { key: Some(key.clone()), leave, ..self.draft(round.task) };
        let drafts = keys.iter().map(draft).collect();
        let jobs = self.world.submit(0, drafts);
        let longest_ms = self.world.dice.pick(&[5, 150, 1500]);
        let time = self.world.dice.millis(1, longest_ms);
        self.world.run_for(time)?;
        let targets = match round.client {
            0 => jobs.iter().copied().map(Target::Job).collect(),
            _ => keys.into_iter().map(|key| Target::Key(worker, key)).collect(),
        };
        Ok((jobs, targets))
    }

    fn hinder_the_set(&mut self, round: Round, jobs: &[JobId]) -> Told {
        use Fault::*;
        let dice = &mut self.world.dice;
        let (returns_at, gap_ms) = (dice.below(60), dice.pick(&[3, 30, 200]));
        let fault_percent = dice.pick(&[0, 5, 20]);
        let loss_at = round.loses_a_disk.then(|| returns_at + dice.below(20));
        for step in 0..80 {
            if step == returns_at {
                self.world.switch_on(WORKER);
            }
            if Some(step) == loss_at {
                self.world.report.count("loss: while a set is cancelled");
                self.lose_a_disk(None);
            }
            if round.is_shut && jobs.iter().any(|job| self.is_cancelled(*job)) {
                self.world.switch_off(Who::Client(round.client));
            }
            if self.world.dice.percent(fault_percent) {
                let faults =
                    [StopWorker, Trap, StopAny, Pause, HangUp, CutMirror, Partition, Replay];
                let fault = self.world.dice.pick(&faults);
                self.cause(fault);
            }
            let gap = self.world.dice.millis(1, gap_ms);
            self.world.run_for(gap)?;
        }
        self.world.run_for(Duration::from_secs(3))
    }

    pub(super) fn is_cancelled(&self, job: JobId) -> bool {
        self.world.checker.outcome(job).is_some_and(|it| it.state == State::Cancelled)
    }
}

#[cfg(test)]
mod scripted {
    use super::*;
    use crate::world::Stop;
    use sealrun_protocol::{
        cancel_set::{MAX_PART_MEMBERS, Member, Part},
        coordinator::Family,
        job::Request,
        signed::Signed,
    };

    const MOMENT: Duration = Duration::from_millis(1);
    const WHILE: Duration = Duration::from_secs(20);
    const ROUND: Round = Round {
        task: "single",
        count: 40,
        reach: Reach::Running,
        client: 0,
        absence: Absence::None,
        is_shut: false,
        loses_a_disk: false,
    };

    impl Story {
        /// Returns once the first of them has started.
        fn queue(&mut self, round: Round) -> Told<Vec<JobId>> {
            let (jobs, _) = self.fill_the_queue(round)?;
            while self.started(&jobs) == 0 {
                self.world.run_for(MOMENT)?;
            }
            Ok(jobs)
        }

        fn started(&self, jobs: &[JobId]) -> usize {
            jobs.iter().filter(|job| self.world.checker.has_run(**job)).count()
        }

        fn cancelled(&self, jobs: &[JobId]) -> usize {
            jobs.iter().filter(|job| self.is_cancelled(**job)).count()
        }

        /// The guest's, with the key FC1. Its refusal has no record of its own.
        fn request_under_an_ended_grant(&mut self) -> Told<(Draft, Signed)> {
            let renew = |story: &mut Story| {
                [None, Some(Vec::new())].into_iter().for_each(|it| story.world.change_grant(0, it));
                story.world.run_for(Duration::from_secs(2))?;
                story.world.query(2, ClientMessage::Tasks);
                story.world.run_for(Duration::from_secs(2))
            };
            renew(self)?;
            let draft = Draft { key: Some("FC1".into()), ..self.draft("reagent") };
            let plan =
                self.world.transact(2, |it| it.plan(vec![draft.clone()])).expect("it has a card");
            let request = plan.records[0].signed().expect("it is the request").clone();
            self.world.checker.note_request(&request, None, self.world.now);
            renew(self).map(|()| (draft, request))
        }

        /// With none of the cancels that a client would send after it.
        fn send_part(&mut self, client: usize, part: Part) -> Told {
            self.world.query(client, ClientMessage::CancelSet(part));
            while self.world.clients[client].has_queries() {
                self.world.run_for(MOMENT)?;
            }
            Ok(())
        }
    }

    fn whole(jobs: &[JobId], reach: Reach) -> Part {
        let members = Vec::from_iter(jobs.iter().map(|&job| Member { job, reach, key: None }));
        Part::split(&members).next().expect("it has members")
    }

    #[test]
    fn half_a_set_holds_its_jobs_through_a_restart_and_stops_none() -> Told {
        let mut story = begin(Dice::new(1))?;
        let jobs = story.queue(ROUND)?;
        let first = Part { count: 2, ..whole(&jobs[..20], Reach::Running) };
        let mut second = Part { members: whole(&jobs[20..], Reach::Running).members, ..first };
        second.id.index = 1;
        story.send_part(0, first)?;
        story.world.run_for(Duration::from_secs(2))?;
        let started = story.started(&jobs);
        story.world.stop(WORKER, Stop::Kill);
        story.world.run_for(WHILE)?;
        assert_eq!((story.started(&jobs), story.cancelled(&jobs)), (started, 0));
        story.send_part(0, second)?;
        story.calm()?;
        assert_eq!((story.started(&jobs), story.cancelled(&jobs)), (started, 40 - started));
        Ok(())
    }

    #[test]
    fn a_set_that_never_becomes_whole_cancels_what_it_named() -> Told {
        let mut story = begin(Dice::new(1))?;
        let jobs = story.queue(ROUND)?;
        story.send_part(0, Part { count: 2, ..whole(&jobs[20..30], Reach::Running) })?;
        story.world.run_for(3 * WHILE)?;
        story.world.leap(7 * crate::story::DAY);
        story.calm()?;
        assert_eq!((story.started(&jobs), story.cancelled(&jobs[20..30])), (30, 10));
        Ok(())
    }

    #[test]
    fn a_set_cancels_a_request_that_the_relay_delivers_later() -> Told {
        let mut story = begin(Dice::new(1))?;
        (0..story.world.nodes.len())
            .for_each(|at| story.world.cut(Who::Client(0), Who::Node(at), WHILE));
        let (jobs, _) = story.fill_the_queue(ROUND)?;
        story.send_part(1, whole(&jobs, Reach::Running))?;
        story.world.run_for(Duration::from_secs(1))?;
        story.calm()?;
        assert_eq!((story.started(&jobs), story.cancelled(&jobs)), (0, 40));
        Ok(())
    }

    #[test]
    fn a_set_does_nothing_to_another_users_jobs() -> Told {
        let mut story = begin(Dice::new(1))?;
        story.world.change_grant(0, Some(Vec::new()));
        let jobs = story.queue(ROUND)?;
        story.send_part(2, whole(&jobs, Reach::Running))?;
        story.calm()?;
        assert_eq!((story.started(&jobs), story.cancelled(&jobs)), (40, 0));
        Ok(())
    }

    #[test]
    fn a_set_for_the_queue_takes_back_launches_that_wait_for_a_slot() -> Told {
        for seed in 0..8 {
            let mut story = begin(Dice::new(seed))?;
            story.world.weather.latency = Duration::from_millis(20);
            let jobs = story.queue(Round { task: "quick", count: 900, ..ROUND })?;
            story.world.run_for(Duration::from_millis(400))?;
            story.world.checker.note_cancel_set(jobs.iter().copied().collect());
            story.world.weather.latency = Duration::ZERO;
            story.send_part(0, whole(&jobs, Reach::Queued))?;
            story.calm()?;
            assert!(story.cancelled(&jobs) > 0);
            assert_eq!(story.started(&jobs) + story.cancelled(&jobs), 900);
        }
        Ok(())
    }

    #[test]
    fn a_left_cancel_of_the_queue_spares_a_task_that_outlived_its_worker() -> Told {
        let mut story = begin(Dice::new(1))?;
        story.world.supervisors_survive_percent = 100;
        let (jobs, keys) = story.fill_the_queue(Round { task: "marathon", client: 1, ..ROUND })?;
        story.world.query(1, ClientMessage::Tasks);
        story.world.run_for(WHILE)?;
        story.world[WORKER].is_off = true;
        story.world.stop(WORKER, Stop::Kill);
        story.world.transact(1, |it| it.cancel_set(keys, Reach::Queued));
        story.world.run_for(2 * WHILE)?;
        story.world.switch_off(Who::Client(1));
        story.world.switch_on(WORKER);
        story.world.run_for(2 * WHILE)?;
        assert_eq!((story.started(&jobs), story.cancelled(&jobs)), (1, 39));
        Ok(())
    }

    #[test]
    fn a_member_that_is_turned_away_holds_its_key_no_longer() -> Told {
        let mut story = begin(Dice::new(1))?;
        let (draft, request) = story.request_under_an_ended_grant()?;
        let mut part = whole(&[Request::id(&request)], Reach::Running);
        part.members[0].key = Some((Family::of("FC1"), u64::MAX));
        story.send_part(2, part)?;
        let jobs = story.world.submit(2, vec![draft]);
        story.world.run_for(WHILE)?;
        assert_eq!(story.started(&jobs), 0);
        story.world.query(2, ClientMessage::Cancel(request));
        story.world.run_for(WHILE)?;
        assert_eq!(story.started(&jobs), 1);
        Ok(())
    }

    /// As when its client left it on the mirrors, and then reached the worker itself.
    #[test]
    fn a_set_that_follows_its_members_answer_holds_no_key() -> Told {
        let mut story = begin(Dice::new(1))?;
        let (draft, request) = story.request_under_an_ended_grant()?;
        let mut part = whole(&[Request::id(&request)], Reach::Running);
        part.members[0].key = Some((Family::of("FC1"), u64::MAX));
        story.world.query(2, ClientMessage::Cancel(request));
        story.world.run_for(WHILE)?;
        story.world.abandon_queries(2);
        story.world.stop(WORKER, Stop::Kill);
        story.send_part(2, part.clone())?;
        story.world.run_for(WHILE)?;
        // A mirror brings it again.
        story.send_part(2, part)?;
        let jobs = story.world.submit(2, vec![draft]);
        story.world.run_for(WHILE)?;
        assert_eq!(story.started(&jobs), 1);
        Ok(())
    }

    #[test]
    fn a_set_of_several_parts_is_cancelled_at_once_wherever_its_worker_is() -> Told {
        for (seed, absence) in
            (0..).zip([Absence::None, Absence::BeforeJobs, Absence::BeforeCancel])
        {
            let round = Round { count: MAX_PART_MEMBERS + 20, absence, ..ROUND };
            begin(Dice::new(seed))?.cancel_a_set(round)?;
        }
        Ok(())
    }
}
