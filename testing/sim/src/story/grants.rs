//! Plots in which the guest's grant changes, or passes to a new laptop, while work is under way.
//! Housekeeping must neither spend a key for nothing nor start what a thief may have sent.

use super::{DAY, HOUR, Story, faults::Fault};
use crate::{
    Promise, Violation,
    world::{CLIENTS, Stop, Who},
};
use sealrun_client::core::{Draft, Entry};
use sealrun_protocol::{
    Identity, JobId, Label, codec,
    job::{Action, Reason, Request, State, Verdict},
    message::{Card, ClientMessage},
    signed::Signed,
};
use sealrun_worker::Command;
use std::{sync::Arc, time::Duration};

pub const GUEST: usize = CLIENTS - 1;
/// What the guest may run. `slow` is not among them.
pub const LIMITS: [&str; 3] = ["quick", "single", "reagent"];
const PATIENCE: Duration = Duration::from_secs(180);

impl Story {
    pub(super) fn tend_the_guests_grant(&mut self) -> Result<(), Violation> {
        self.allow_the_guest(&LIMITS[..2])?;
        let jobs = self.queue_work(&LIMITS[..2]);
        self.allow_the_guest(&LIMITS)?;
        self.expect_no_harm(&jobs)?;

        let jobs = self.lose_the_guests_laptop()?;
        let (name, address) = ("guest".into(), self.world.clients[GUEST].user.address());
        let replace =
            Command::Replacing(Command::Allow { name, address, tasks: Vec::new() }.into());
        self.until("the new identity gets no grant", |story| {
            story.world.command(story.only_copy(), replace.clone());
            story.trouble()?;
            Ok(story.guests_card()?.grant.is_some())
        })?;
        self.take_over(jobs)
    }

    /// Sends keyed jobs of these tasks, which are still on their way when this returns.
    pub(super) fn queue_work(&mut self, tasks: &[&str]) -> Vec<JobId> {
        let drafts = (0..3 + self.world.dice.below(5)).map(|_| {
            let task = self.world.dice.pick(tasks);
            Draft { key: Some(format!("L{}", self.drafts)), ..self.draft(task) }
        });
        let drafts = drafts.collect();
        self.world.submit(GUEST, drafts)
    }

    /// The grant has changed, and has allowed these jobs throughout.
    pub(super) fn expect_no_harm(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        self.world.report.count("grant: changed under requests");
        self.until_over(jobs)?;
        let is_refused = |&&job: &&JobId| {
            let verdict = self.guests(job).and_then(Entry::verdict);
            matches!(verdict, Some(Verdict::Refused(Reason::NotAllowed, _)))
        };
        if let Some(job) = jobs.iter().find(is_refused) {
            self.world
                .checker
                .fail(Promise::Truth, format!("job {job:?} is allowed, and was refused"));
        }
        self.expect_uncancelled(jobs)
    }

    /// Leaves work in the queue, and gives the guest a new identity that has no grant yet.
    pub(super) fn lose_the_guests_laptop(&mut self) -> Result<Vec<JobId>, Violation> {
        self.world.report.count("grant: a laptop was lost");
        if self.world.dice.percent(30) {
            self.world.command(self.only_copy(), Command::Pause { task: None });
        }
        let jobs = self.queue_work(&LIMITS);
        let time = self.world.dice.millis(1, 300);
        self.world.run_for(time)?;
        // The home stays, so that somebody follows the jobs.
        self.world.stop(Who::Client(GUEST), Stop::Kill);
        self.world.clients[GUEST].user = Arc::new(Identity::generate(&mut self.world.dice.rng()));
        self.world.boot_later(Who::Client(GUEST), 6);
        self.until("the new identity has a grant", |story| {
            Ok(story.guests_card()?.grant.is_none())
        })?;
        Ok(jobs)
    }

    /// The new identity has its grant. It vouches for some of the old one's jobs, and not for others.
    pub(super) fn take_over(&mut self, mut jobs: Vec<JobId>) -> Result<(), Violation> {
        let card = self.guests_card()?;
        // A job that a shim has claimed cannot be recalled, even if its program is slow to begin.
        self.watch(&jobs)?;
        let has_slot = |job| self.world.is_claimed_by_a_shim(job);
        jobs.retain(|&job| !self.world.checker.has_run(job) && !has_slot(job));
        let is_paused = self.world.dice.percent(30);
        self.set_paused(is_paused)?;
        let mut beyond = self.request_like(None, &card);
        (beyond.action, beyond.key) = (Action::Run("slow".into()), None);
        self.send(&beyond, Some("was accepted although the replaced identity lacked its task"));
        self.ask_about(&jobs)?;
        jobs.retain(|&job| self.guests(job).is_some_and(|entry| entry.receipt.is_some()));
        self.expect_unstarted(&jobs)?;

        let (vouched, rest): (Vec<_>, Vec<_>) =
            jobs.iter().partition(|_| self.world.dice.percent(60));
        for &job in &vouched {
            if self.world.dice.percent(50) {
                self.world.report.count("grant: a suspended job was repeated");
                let repeat = self.request_like(Some(job), &card);
                self.send(&repeat, None);
            } else {
                self.world.report.count("grant: a suspended job was released");
                self.world.query(
                    GUEST,
                    ClientMessage::Release(job, card.grant.unwrap_or_default(), None),
                );
            }
        }
        self.ask_about(&jobs)?;
        self.pass(6 * DAY)?;
        self.ask_about(&jobs)?;
        self.expect_uncancelled(&jobs)?;
        self.pass(2 * DAY)?;
        self.world.stop(Who::Copy(self.only_copy()), Stop::Kill);
        self.set_paused(false)?;
        self.until_over(&jobs)?;
        self.expect_uncancelled(&vouched)?;
        self.expect_unstarted(&rest)?;
        self.calm()
    }

    /// A card that the worker made after this call.
    pub(super) fn guests_card(&mut self) -> Result<Card, Violation> {
        self.until("the guest is down", |story| Ok(story.world.is_awake(Who::Client(GUEST))))?;
        self.world.query(GUEST, ClientMessage::Tasks);
        self.until_answered()?;
        let pinned =
            self.world.clients[GUEST].book().and_then(|it| it.worker(self.world.worker.address()));
        Ok(pinned.and_then(|pinned| pinned.card.clone()).expect("the tasks come with a card"))
    }

    /// Time passes while the worker runs.
    pub(super) fn pass(&mut self, time: Duration) -> Result<(), Violation> {
        for step in [2 * HOUR, time - 2 * HOUR] {
            self.guests_card()?;
            self.world.leap(step);
            self.world.run_for(Duration::from_millis(300))?;
        }
        self.guests_card().map(drop)
    }

    /// Unlike a calm, this leaves the worker's pauses and grants alone.
    pub(super) fn until(
        &mut self,
        or: &str,
        mut is_done: impl FnMut(&mut Self) -> Result<bool, Violation>,
    ) -> Result<(), Violation> {
        let give_up_at = self.world.now + PATIENCE;
        while !is_done(self)? {
            if self.world.now > give_up_at {
                return Err(Violation { promise: Promise::Progress, what: or.into() });
            }
            self.world.run_for(Duration::from_millis(50))?;
        }
        Ok(())
    }

    /// Has the checker judge a request, and sends it until it has its last word.
    pub(super) fn send(&mut self, request: &Request, forbidden: Option<&'static str>) {
        let user = &self.world.clients[GUEST].user;
        let signed = Signed::batch(user, Label::Request, vec![codec::encode(request)]).remove(0);
        self.world.checker.note_request(&signed, forbidden, self.world.now);
        self.world.query(GUEST, ClientMessage::Submit(signed));
    }

    /// A new request for the same work as this job, or as the guest's latest.
    pub(super) fn request_like(&mut self, job: Option<JobId>, card: &Card) -> Request {
        let guest = &self.world.clients[GUEST];
        let job = job.or(guest.requests.last().map(Request::id));
        Request {
            user: guest.user.address(),
            epoch: card.epoch,
            grant: card.grant.unwrap_or_default(),
            deadline_ms: card.time_ms + HOUR.as_millis() as u64,
            nonce: self.world.dice.rng().bytes(),
            ..job.and_then(|job| self.world.checker.request(job)).expect("it has sent work").clone()
        }
    }

    pub(super) fn until_answered(&mut self) -> Result<(), Violation> {
        self.until(
            "the guest gets no answer",
            |story| Ok(!story.world.clients[GUEST].has_queries()),
        )
    }

    pub(super) fn allow_the_guest(&mut self, tasks: &[&str]) -> Result<(), Violation> {
        self.until("the guest's grant does not change", |story| {
            story
                .world
                .change_grant(story.only_copy(), Some(tasks.iter().map(|&it| it.into()).collect()));
            story.guests_card()?;
            let book = story.world.clients[GUEST].book().expect("it has just been answered");
            Ok(book
                .worker(story.world.worker.address())
                .is_some_and(|it| it.tasks.len() == tasks.len()))
        })
    }

    fn set_paused(&mut self, is_paused: bool) -> Result<(), Violation> {
        self.guests_card()?;
        let command = match is_paused {
            true => Command::Pause { task: None },
            false => Command::Resume { pause: None, task: None },
        };
        self.world.command(self.only_copy(), command);
        Ok(())
    }

    /// Nothing that loses a disk, moves a clock or stops the guest.
    pub(super) fn trouble(&mut self) -> Result<(), Violation> {
        use Fault::*;
        for _ in 0..self.world.dice.below(3) {
            let time = self.world.dice.millis(1, 20);
            self.world.run_for(time)?;
            let fault = self.world.dice.pick(&[StopWorker, FailSync, HangUp, Replay, SlowDisk]);
            self.cause(fault);
        }
        let time = self.world.dice.millis(1, 1000);
        self.world.run_for(time)?;
        self.end_disk_faults();
        Ok(())
    }

    fn end_disk_faults(&mut self) {
        for who in self.world.everyone() {
            self.world.disk(who).inspect(|disk| disk.mend());
        }
    }

    fn ask_about(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        self.trouble()?;
        self.watch(jobs)
    }

    /// Afterwards, the guest has heard how each of these jobs stands.
    fn watch(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        jobs.iter().for_each(|&job| self.world.query(GUEST, ClientMessage::Watch(job, false)));
        self.until_answered()
    }

    /// The owner ends only a pause that follows the lost run of one of these jobs.
    pub(super) fn until_over(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        self.until("one of the guest's jobs stays open", |story| {
            let copy = story.only_copy();
            let pause = story.world.status(copy).and_then(|mut it| it.pauses.pop());
            if pause.and_then(|it| it.interrupted_job).is_some_and(|job| jobs.contains(&job)) {
                story.world.end_a_pause(copy);
            }
            Ok(jobs.iter().all(|&job| story.guests(job).is_some_and(|entry| !entry.is_open())))
        })
    }

    fn guests(&self, job: JobId) -> Option<&Entry> {
        self.world.clients[GUEST].book()?.job(job)
    }

    fn expect_uncancelled(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        let checker = &mut self.world.checker;
        let is_cancelled =
            |&&job: &&JobId| checker.outcome(job).is_some_and(|it| it.state == State::Cancelled);
        if let Some(job) = jobs.iter().find(is_cancelled) {
            checker.fail(
                Promise::P2,
                format!("job {job:?} was cancelled, and its key spent for nothing"),
            );
        }
        checker.verdict()
    }

    fn expect_unstarted(&mut self, jobs: &[JobId]) -> Result<(), Violation> {
        let checker = &mut self.world.checker;
        if let Some(job) = jobs.iter().find(|&&job| checker.has_run(job)) {
            checker.fail(
                Promise::P4,
                format!("job {job:?} of a replaced identity started unreleased"),
            );
        }
        checker.verdict()
    }
}
