//! Users who ask for any ended job's key, whether or not they may have it.

use super::Story;
use crate::{Promise, Violation, world::CLIENTS};
use sealrun_client::core::Draft;
use sealrun_protocol::{
    JobId,
    job::{Action, Replaces},
};
use std::time::Duration;

impl Story {
    pub(super) fn replace_any(&mut self, client: usize) -> Option<JobId> {
        let other = self.world.dice.below(CLIENTS);
        let book = self.world.clients[self.world.dice.pick(&[client, client, other])].book()?;
        let ended = book.jobs().into_iter().rev().filter(|(job, entry)| {
            entry.key.is_some() && self.world.checker.outcome(*job).is_some()
        });
        let (old, _) = self.world.dice.any(ended.take(5))?;
        let task = self.world.dice.pick(&[None, None, Some("reagent"), Some("slow")]);
        let draft = self.replacement(old, task);
        self.world.submit(client, vec![draft]).pop()
    }

    /// Keys go from job to job among faults, from two machines at once, and over weeks.
    pub(super) fn replace_in_a_storm(&mut self) -> Result<(), Violation> {
        use super::faults::Fault::*;
        self.world.weather = self.choose_weather();
        for _ in 0..40 {
            let client = self.world.dice.below(CLIENTS);
            let job = match self.world.dice.below(8) {
                0 => {
                    let fault = self.world.dice.pick(&[StopWorker, Trap, StopAny, Replay]);
                    self.cause(fault);
                    None
                }
                1 | 2 => {
                    let task = self.world.dice.pick(&["reagent", "slow"]);
                    let draft =
                        Draft { key: Some(format!("R{}X", self.drafts)), ..self.draft(task) };
                    self.world.submit(client, vec![draft]).pop()
                }
                _ => self.replace_any(client),
            };
            let longest_ms = self.world.dice.pick(&[2, 50, 800]);
            let gap = self.world.dice.millis(1, longest_ms) - Duration::from_millis(1);
            self.world.run_for(gap)?;
            if let Some(job) = job.filter(|_| self.world.dice.percent(60)) {
                self.world.cancel(client, job);
            }
        }
        self.calm()
    }

    /// A reagent that never started must then run, once however often that is asked.
    pub(super) fn correct(&mut self, old: JobId) -> Result<JobId, Violation> {
        let draft = self.replacement(old, None);
        let jobs = [0, 0].map(|client| self.world.submit(client, vec![draft.clone()]));
        self.calm()?;
        match (&jobs[0][..], self.world.submit(0, vec![draft])) {
            (&[job], again)
                if jobs[1] == [job] && again == [job] && self.world.checker.has_run(job) =>
            {
                self.world.report.count("job: a cancelled one was replaced");
                Ok(job)
            }
            _ => {
                let what = format!("job {old:?} never started, and {jobs:?} did not replace it");
                Err(Violation { promise: Promise::Truth, what })
            }
        }
    }

    /// With the same work, or with other values or this task.
    fn replacement(&mut self, old: JobId, task: Option<&str>) -> Draft {
        let first = self.world.checker.request(old).expect("a client made it").clone();
        let digest = self.world.checker.outcome_digest(old).expect("it has ended");
        let mut draft = self.draft(task.or(first.task()).unwrap_or("reagent"));
        let dice = &mut self.world.dice;
        if dice.percent(50) && first.action != Action::CancelKey {
            draft.params = first.params;
        }
        let replaces = dice.pick(&[Replaces::First(old, digest), Replaces::Any(old, digest)]);
        Draft { key: first.key, replaces: Some(replaces), ..draft }
    }
}

#[cfg(test)]
mod scripted {
    use super::*;
    use crate::{
        dice::Dice,
        story::{DAY, HOUR, sets::begin},
        world::Who,
    };
    use sealrun_client::{
        Reach,
        core::{Entry, Handed, Objection, Spread},
        store::Target,
    };
    use sealrun_protocol::{
        Hash,
        job::{State, Verdict},
        key_move::Question,
        limits::MAX_LIFETIME_MS,
        message::ClientMessage,
    };
    use sealrun_worker::Command;

    type Told<T = ()> = Result<T, Violation>;

    const WHILE: Duration = Duration::from_secs(5);

    impl Story {
        fn cancel_in_queue(&mut self, draft: Draft) -> Told<JobId> {
            self.world.command(0, Command::Pause { task: None });
            let job = self.world.submit(0, vec![draft])[0];
            self.world.run_for(WHILE)?;
            self.world.cancel(0, job);
            self.world.run_for(WHILE)?;
            self.calm().map(|()| job)
        }

        fn cancel_in_its_run(&mut self, draft: Draft) -> Told<JobId> {
            let job = self.world.submit(0, vec![draft])[0];
            while !self.world.checker.has_run(job) {
                self.world.run_for(Duration::from_millis(1))?;
            }
            self.world.cancel(0, job);
            self.calm()?;
            assert_eq!(self.world.checker.outcome(job).map(|it| it.state), Some(State::Cancelled));
            Ok(job)
        }

        fn keyed(&mut self, task: &str) -> Draft {
            Draft { key: Some("FC1".into()), ..self.draft(task) }
        }

        fn answer_to(&mut self, draft: Draft) -> Told<Option<Verdict>> {
            let job = self.world.submit(0, vec![draft])[0];
            self.world.run_for(WHILE)?;
            Ok(self.world.clients[0].book().and_then(|it| it.job(job)?.verdict().cloned()))
        }

        fn own_entry(&self, job: JobId) -> &Entry {
            self.world.clients[0].book().and_then(|it| it.job(job)).expect("the client made it")
        }

        fn let_expire(&mut self, jobs: &[JobId]) -> Told {
            jobs.iter().for_each(|&job| self.world.collect(0, job, Handed::Saved));
            for time in [Duration::ZERO, 2 * HOUR, 9 * DAY, 2 * HOUR, 9 * DAY] {
                self.world.leap(time);
                self.world.run_for(WHILE)?;
            }
            self.calm()
        }
    }

    #[test]
    fn a_reagents_key_stays_one_through_an_analysis_that_replaces_it() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("reagent");
        let first = story.cancel_in_queue(draft)?;
        let draft = story.replacement(first, Some("marathon"));
        let second = story.cancel_in_its_run(draft)?;
        let draft = story.replacement(second, Some("quick"));
        let (_, digest) = draft.replaces.and_then(Replaces::outcome).expect("it names one");
        let draft = Draft { replaces: Some(Replaces::Any(second, digest)), ..draft };
        assert!(
            matches!(story.answer_to(draft)?, Some(Verdict::Conflict(job, _)) if job == second)
        );
        Ok(())
    }

    #[test]
    fn a_dropped_replacement_is_replaced_only_by_name_and_answers_for_no_earlier_job() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("marathon");
        let first = story.cancel_in_its_run(draft.clone())?;
        let asking = |replaces| Draft { replaces: Some(replaces), ..draft.clone() };
        let digest =
            |story: &Story, job| story.world.checker.outcome_digest(job).expect("it has ended");
        let second =
            story.cancel_in_its_run(asking(Replaces::First(first, digest(&story, first))))?;
        story.let_expire(&[first, second])?;
        story.audit()?;
        let digest = digest(&story, second);
        assert_eq!(
            story.answer_to(asking(Replaces::First(second, digest)))?,
            Some(Verdict::Alias(second))
        );
        let answer = story.answer_to(asking(Replaces::Any(second, Hash::default())))?;
        assert!(matches!(answer, Some(Verdict::Conflict(..))));
        story.cancel_in_its_run(asking(Replaces::Any(second, digest))).map(drop)
    }

    #[test]
    fn a_key_that_has_left_takes_only_a_replacement_that_knows_of_every_move() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("marathon");
        let first = story.cancel_in_queue(draft.clone())?;
        let digest = story.world.checker.outcome_digest(first).expect("it has ended");
        let asking = |replaces| Draft { replaces: Some(replaces), ..draft.clone() };
        let leave = |story: &mut Story, number| {
            let question = Question { number, key: "FC1".into(), is_leaving: true };
            story.world.query(0, ClientMessage::Move(question));
            story.world.run_for(WHILE)
        };
        let is_refused = |story: &mut Story, replaces| {
            Ok(matches!(story.answer_to(asking(replaces))?, Some(Verdict::Conflict(..))))
        };
        leave(&mut story, 1)?;
        assert!(is_refused(&mut story, Replaces::First(first, digest))?);
        story.let_expire(&[first])?;
        assert!(is_refused(&mut story, Replaces::Any(first, digest))?);
        leave(&mut story, 2)?;
        assert!(is_refused(&mut story, Replaces::Back(first, digest, 1))?);
        story.cancel_in_its_run(asking(Replaces::Back(first, digest, 2))).map(drop)
    }

    #[test]
    fn a_cancel_that_the_relay_kept_back_does_not_stop_the_replacement() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("marathon");
        let lifetime_ms = Some(MAX_LIFETIME_MS);
        let cancel = Draft { action: Action::CancelKey, lifetime_ms, ..draft.clone() };
        let plan = story.world.transact(0, |it| it.plan(vec![cancel])).expect("it has a card");
        let cancel = plan.records[0].signed().expect("it is the request").clone();
        story.world.checker.note_request(&cancel, None, story.world.now);
        let first = story.cancel_in_queue(draft)?;
        let draft = story.replacement(first, None);
        assert_eq!(story.answer_to(draft.clone())?, None);
        story.world.query(0, ClientMessage::Cancel(cancel));
        assert_eq!(story.answer_to(draft.clone())?, None);
        story.world.query(1, ClientMessage::Tasks);
        story.world.run_for(WHILE)?;
        story.world.transact(1, |it| it.cancel_key(draft.worker, "FC1".into()));
        assert!(matches!(story.answer_to(draft)?, Some(Verdict::Ended(_))));
        Ok(())
    }

    /// The first home still has the old job as open. The replacement is queued, or waits on the mirrors.
    #[test]
    fn a_cancel_by_key_stops_a_replacement_that_its_home_has_not_heard_of() -> Told {
        for (is_set, is_off) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut story = begin(Dice::new(1))?;
            story.world.command(0, Command::Pause { task: None });
            let draft = story.keyed("reagent");
            let (worker, first) = (draft.worker, story.world.submit(0, vec![draft])[0]);
            story.world.query(1, ClientMessage::Tasks);
            story.world.run_for(WHILE)?;
            story.world.switch_off(Who::Client(0));
            story.world.transact(1, |it| it.cancel_key(worker, "FC1".into()));
            story.world.run_for(WHILE)?;
            if is_off {
                story.world.switch_off(Who::Copy(0));
            }
            let draft = Draft { leave: is_off, ..story.replacement(first, None) };
            let heir = story.world.submit(1, vec![draft])[0];
            story.world.run_for(4 * WHILE)?;
            story.world.switch_off(Who::Client(1));
            let cancel = story.world.command_beside(0, |it| match is_set {
                true => it.cancel_set(vec![Target::Key(worker, "FC1".into())], Reach::Running),
                false => it.cancel_key(worker, "FC1".into()).map(|job| vec![job]),
            });
            let cancel = cancel.expect("it has a card")[0];
            let shown = story.world.command_beside(0, |it| it.list(usize::MAX)).expect("it reads");
            let shown = shown.iter().filter(|it| it.key.is_some()).map(|it| it.job);
            assert_eq!(Vec::from_iter(shown), [first]);
            story.world.switch_on(Who::Client(0));
            story.world.run_for(4 * WHILE)?;
            story.world.switch_on(Who::Copy(0));
            story.world.run_for(4 * WHILE)?;
            story.world.end_a_pause(0);
            story.world.run_for(4 * WHILE)?;
            assert_eq!(story.world.checker.outcome(heir).map(|it| it.started), Some(Some(false)));
            assert!(!story.own_entry(cancel).is_open());
        }
        Ok(())
    }

    #[test]
    fn a_command_replaces_no_job_whose_key_was_cancelled_after_it_began() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("marathon");
        let (worker, first) = (draft.worker, story.cancel_in_its_run(draft)?);
        let draft = story.replacement(first, None);
        let begin_command = |story: &mut Story| {
            let spread = Spread::of_drafts(std::slice::from_ref(&draft));
            let spread = story.world.transact(0, |it| {
                it.recall_key(worker, "FC1")?;
                Ok(it.state().core.note_cancels(spread))
            });
            Draft { spread, ..draft.clone() }
        };
        let earlier = begin_command(&mut story);
        story.world.transact(0, |it| it.cancel_key(worker, "FC1".into()));
        story.calm()?;
        let later = begin_command(&mut story);
        let mut plan = |draft| story.world.transact(0, |it| Ok(it.plan(vec![draft]).is_ok()));
        assert_eq!([plan(earlier), plan(later)], [Some(false), Some(true)]);
        Ok(())
    }

    #[test]
    fn a_cancel_by_key_that_has_lost_its_reach_spares_a_running_job() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("marathon");
        let cancel =
            Draft { key: draft.key.clone(), ..Draft::new(draft.worker, Action::CancelKey) };
        let job = story.world.submit(0, vec![draft])[0];
        story.world.run_for(WHILE)?;
        story.world.transact(0, |it| {
            let mut plan = it.plan(vec![cancel])?;
            plan.records.truncate(1);
            it.commit(plan.records).map(|()| it.state().core.track(plan.jobs[0]))
        });
        story.world.run_for(WHILE)?;
        assert!(story.world.checker.has_run(job) && story.world.checker.outcome(job).is_none());
        Ok(())
    }

    #[test]
    fn a_withheld_replacement_gets_its_answer_once_its_cancelled_twin_meets_a_conflict() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("reagent");
        let first = story.world.submit(0, vec![draft])[0];
        story.calm()?;
        story.world.switch_off(Who::Copy(0));
        let draft = story.replacement(first, None);
        let elsewhere = story.world.transact(0, |it| it.plan(vec![draft.clone()])).expect("a plan");
        let (pending, twin) = (elsewhere.jobs[0], story.world.submit(0, vec![draft])[0]);
        story.world.cancel(0, twin);
        story.world.transact(0, |it| {
            it.commit(elsewhere.records).map(|()| it.state().core.track(pending))
        });
        let objection = story.own_entry(pending).objection.as_deref();
        assert_eq!(objection, Some(&Objection::Cancelled(twin)));
        story.world.switch_on(Who::Copy(0));
        story.calm()?;
        for job in [twin, pending] {
            assert!(matches!(story.own_entry(job).verdict(), Some(Verdict::Conflict(..))));
        }
        Ok(())
    }

    /// Its user has not spent the key, so the way in which each asks for it makes no difference.
    #[test]
    fn no_request_is_saved_that_a_withdrawn_twin_would_withhold_for_good() -> Told {
        let mut story = begin(Dice::new(1))?;
        let (old, digest) = (JobId([9; 32]), Hash::of(b"outcome"));
        let draft = Draft { again: false, leave: false, ..story.keyed("reagent") };
        let asking = |replaces| Draft { replaces: Some(replaces), ..draft.clone() };
        story.world.switch_off(Who::Copy(0));
        let job = story.world.submit(0, vec![asking(Replaces::First(old, digest))])[0];
        story.world.cancel(0, job);
        assert_eq!(story.world.submit(0, vec![asking(Replaces::Any(old, digest))]), [job]);
        story.world.switch_on(Who::Copy(0));
        story.calm()?;
        assert!(story.own_entry(job).is_withdrawn());
        assert_eq!(story.world.submit(0, vec![asking(Replaces::Any(old, digest))]), [job]);
        story.calm()
    }

    #[test]
    fn a_withdrawn_replacement_stands_beside_other_requests_for_the_same_work() -> Told {
        let mut story = begin(Dice::new(1))?;
        let draft = story.keyed("reagent");
        let first = story.cancel_in_queue(draft.clone())?;
        let digest = story.world.checker.outcome_digest(first).expect("it has ended");
        let drafts = [Replaces::First(first, digest), Replaces::Any(first, digest)]
            .map(|it| Draft { replaces: Some(it), again: false, leave: false, ..draft.clone() });
        story.world.switch_off(Who::Copy(0));
        let mut jobs = Vec::new();
        for draft in drafts.clone() {
            let job = story.world.submit(0, vec![Draft { lifetime_ms: Some(1000), ..draft }])[0];
            story.world.cancel(0, job);
            story.world.run_for(WHILE)?;
            jobs.push(job);
        }
        story.world.switch_on(Who::Copy(0));
        story.calm()?;
        for entry in jobs.iter().map(|job| story.own_entry(*job)) {
            assert!(entry.is_withdrawn(), "{:?}", entry.verdict());
        }
        for (draft, job) in drafts.iter().zip(jobs) {
            assert_eq!(story.world.submit(0, vec![draft.clone()]), [job], "a repeat would run");
        }
        let job = story.world.submit(0, vec![Draft { again: true, ..drafts[0].clone() }])[0];
        story.calm()?;
        assert!(story.world.checker.has_run(job));
        Ok(())
    }
}
