//! Jobs that take each other's files, through storms and the loss of disks.
//!
//! There is one worker. A source with a permit is asked for and pulled through the relay all the
//! same, so that worker both lends and borrows, and its copies do so from each other.

use super::{Story, TASKS, grants::GUEST, identities::STRANGER};
use crate::{
    Promise, Report, Violation,
    checker::Checker,
    dice::Dice,
    world::{Served, Sizes, Stop, Who, World},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{
    Identity, JobId,
    job::{Request, State, Statement, Verdict},
    message::ClientMessage,
    param,
    source::{Loan, Permit, Source, Terms},
};
use sealrun_transfer::wire::Pass;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const JOIN: &str = r#"
tasks.join.command = ["/join", "{n}", "{a}", "{b}"]
tasks.join.params = { n.type = "int", a.type = "file", b = { type = "file", optional = true, many = true } }
"#;
const ANSWER_TIME: Duration = Duration::from_secs(10);

pub fn tell(mut dice: Dice) -> Result<Report, Violation> {
    let settings = format!("slots = {}\n{TASKS}{JOIN}", dice.pick(&[1, 2, 4]));
    let nodes = dice.pick(&[1, 3, 3]);
    let mut world = World::new(dice, nodes, settings);
    world.report.count("run: pipelines");
    world.has_pipelines = true;
    world.set_output_sizes(Sizes { percent: 50, pieces: vec![0, 1, 1, 2, 3, 3, 3, 66] });
    let mut story = Story::new(world, false);
    story.calm()?;
    for _ in 0..3 {
        story.storm(true)?;
        story.calm()?;
        story.judge_takers()?;
        if story.world.dice.percent(30) {
            story.pass_days()?;
        }
    }
    story.calm()?;
    story.audit()?;
    story.try_permits()?;
    Ok(story.world.report)
}

impl Story {
    /// Names some of the newest jobs of this client that have receipts, or are left, open and repeat none.
    pub(super) fn submit_taker(&mut self, client: usize) {
        let user = &self.world.clients[client];
        let may_name = |job: &JobId| {
            let entry = user.book().and_then(|it| it.job(*job));
            entry.is_some_and(|it| {
                it.receipt.is_some() || it.left && it.key.is_none() && it.is_open()
            })
        };
        let newest =
            Vec::from_iter(user.requests.iter().rev().map(Request::id).filter(may_name).take(4));
        let (dice, mut files) = (&mut self.world.dice, Vec::new());
        for _ in 0..dice.pick(&[1, 1, 1, 2, 2, 3]) {
            let Some(&job) = dice.any(&newest) else { return };
            files.push((
                job,
                dice.pick(&[
                    "stdout", "stdout", "stdout", "stdout", "stdout", "data", "data", "absent",
                ]),
            ));
        }
        let (files, is_remote) =
            (files.repeat(if dice.percent(8) { 130 } else { 1 }), dice.percent(60));
        self.submit_step(client, &files, is_remote);
    }

    pub(super) fn submit_step(
        &mut self,
        client: usize,
        files: &[(JobId, &str)],
        is_remote: bool,
    ) -> Option<JobId> {
        let (mut draft, mut sources) = (self.draft("join"), BTreeMap::new());
        let core = self.world.clients[client].core()?;
        let list = param::list("b", vec![String::new(); files.len() - 1]).map(|it| it.0);
        for (param, &(job, path)) in ["a".to_owned()].into_iter().chain(list).zip(files) {
            let left = core.book().job(job).filter(|it| it.receipt.is_none());
            let due_ms = left.and_then(|it| Some(it.request.as_ref()?.0.deadline_ms));
            let new = Source { due_ms, ..Source::new(draft.worker, job, [].into()) };
            sources.entry(job).or_insert(new).files.insert(param.clone(), path.into());
            draft.params.insert(param.clone(), Source::value(&param, path));
            draft.files.push(param);
        }
        let names_left = sources.values().any(|it| it.due_ms.is_some());
        draft.sources = Some(sources.into_values().collect());
        core.authorise(&mut draft, |_| is_remote);
        self.world.report.count(if names_left {
            "source: named while left"
        } else {
            "source: named"
        });
        self.world.submit(client, vec![draft]).pop()
    }

    pub(super) fn judge_takers(&mut self) -> Result<(), Violation> {
        let guest = self.world.clients[GUEST].user.address();
        let has_new_epoch = self.world.report.counts.contains_key("state: a new epoch");
        let may_be_barred = |checker: &Checker, job| {
            has_new_epoch || checker.request(job).is_some_and(|it| it.user == guest)
        };
        self.world.checker.judge_takers(may_be_barred, self.world.now);
        self.world.checker.verdict()
    }

    /// The owner's client plays a worker that the guest gives permits to.
    fn try_permits(&mut self) -> Result<(), Violation> {
        self.world.set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
        self.allow_the_guest(&["quick"])?;
        let draft = Draft { key: Some("lent".into()), ..self.draft("quick") };
        let Some(job) = self.world.submit(GUEST, vec![draft]).pop() else { return Ok(()) };
        self.wait_for(Self::open_work)?;
        let has_succeeded =
            self.world.checker.outcome(job).is_some_and(|it| it.state == State::Succeeded);
        let Some(blob) = self.world.blob_of_job(job).filter(|_| has_succeeded) else {
            return Ok(());
        };

        let (guest, stranger) = (
            self.world.clients[GUEST].user.clone(),
            Identity::generate(&mut self.world.dice.rng()),
        );
        let (lender, borrower) =
            (self.world.worker.address(), self.world.clients[0].user.address());
        let (terms, known_ms) = (Terms { lender, job, borrower }, self.guests_card()?.time_ms);
        let permit = Permit::new(&guest, terms, known_ms);
        let for_another =
            Permit::new(&guest, Terms { borrower: stranger.address(), ..terms }, known_ms);
        let is_lent = self.ask_to_borrow(0, job, for_another)?.is_some();
        self.require(!is_lent, Promise::Access, "a permit served another worker than it names")?;

        // As a copy that is out of date would find it.
        let unknown = JobId([9; 32]);
        let later = Permit::new(&guest, Terms { job: unknown, ..terms }, known_ms + 3_600_000);
        let is_refused = self.ask_to_borrow(0, unknown, later)?.is_some();
        self.require(
            !is_refused,
            Promise::Truth,
            "a worker denied a job that a later copy may have",
        )?;

        let mut pass = self.pass_for(job, permit)?;
        let is_served = pass.map(|pass| self.is_served(job, pass)).transpose()? == Some(true);
        self.require(is_served, Promise::Progress, "a permit leads to no bytes")?;
        let is_served =
            self.is_served(job, Pass::for_user(&stranger, blob, Some(guest.address())))?;
        self.require(!is_served, Promise::Access, "a stranger spoke for a user")?;

        // The checker holds that the result is still owed.
        self.pass(8 * super::DAY)?;
        self.audit()?;

        if self.world.dice.percent(50) {
            self.rotate_under_permits(terms)?;
            pass = self.pass_for(job, permit)?;
            let is_served = pass.map(|pass| self.is_served(job, pass)).transpose()? == Some(true);
            self.require(is_served, Promise::Truth, "a change of key ended a permit")?;
        }
        self.world.change_grant(self.only_copy(), None);
        self.until("the guest keeps its grant", |story| Ok(story.guests_card()?.grant.is_none()))?;
        let said = self.ask_to_borrow(0, job, permit)?.map(|(statement, _)| statement.verdict);
        let is_refused = matches!(said, Some(Verdict::Refused(..)));
        self.require(is_refused, Promise::Access, "a revoked user's permit was not refused")?;
        self.world.report.count("source: a permit outlived its user's grant");
        self.is_served(job, pass.expect("it was served")).map(drop)
    }

    /// The guest changes its key, and the old one signs permits that it could not have before.
    fn rotate_under_permits(&mut self, terms: Terms) -> Result<(), Violation> {
        let (old, grant) = (self.world.clients[GUEST].user.clone(), self.guests_card()?.grant);
        let next = Arc::new(Identity::generate(&mut self.world.dice.rng()));
        // A worker that has shown no permit so far.
        self.move_in(STRANGER, None)?;
        let named = self.world.clients[STRANGER].user.address();
        let (worker, grant) = (self.world.worker.address(), grant.unwrap_or_default());
        self.world.query(GUEST, ClientMessage::rotate(worker, grant, &next, vec![named]));
        self.until_answered()?;
        self.world.stop(Who::Copy(self.only_copy()), Stop::Kill);
        self.move_in(GUEST, Some(next.clone()))?;
        let draft = self.draft("quick");
        let later = self.world.submit(GUEST, vec![draft])[0];
        self.wait_for(Self::open_work)?;
        let is_refusal = |story: &mut Self, client, signer: &Identity, terms: Terms| {
            let said = story.ask_to_borrow(client, terms.job, Permit::new(signer, terms, 0))?;
            Ok(said.map(|(it, _)| matches!(it.verdict, Verdict::Refused(..))))
        };
        let said = is_refusal(self, 0, &old, Terms { job: later, ..terms })?;
        self.require(said == Some(true), Promise::Access, "a former key named a later job")?;
        let said = is_refusal(self, STRANGER, &old, Terms { borrower: named, ..terms })?;
        self.require(
            said == Some(false),
            Promise::Truth,
            "a change of key ended an unseen permit",
        )?;

        let unnamed = Terms { borrower: next.address(), ..terms };
        let said = is_refusal(self, GUEST, &old, unnamed)?;
        self.require(said != Some(false), Promise::Access, "a former key named a new worker")?;
        self.require(said.is_none(), Promise::Truth, "a change of key may have failed a job")?;
        is_refusal(self, GUEST, &next, unnamed)?;
        let said = is_refusal(self, GUEST, &old, unnamed)?;
        self.require(said == Some(false), Promise::Progress, "a new key cannot name a worker")
    }

    fn pass_for(&mut self, job: JobId, permit: Permit) -> Result<Option<Pass>, Violation> {
        let signed = self.ask_to_borrow(0, job, permit)?.and_then(|(_, loan)| loan.access);
        let key = self.world.worker.proof();
        Ok(signed.map(|it| Pass { key, signature: it.pass, user: Some(it.user) }))
    }

    fn ask_to_borrow(
        &mut self,
        client: usize,
        job: JobId,
        permit: Permit,
    ) -> Result<Option<(Statement, Loan)>, Violation> {
        let ticket = JobId(self.world.dice.rng().bytes());
        self.world.borrow(client, ticket, job, permit);
        self.world.run_for(ANSWER_TIME)?;
        Ok(self.world.end_borrowing(client, ticket))
    }

    /// The world itself objects if the guest's revocation has been confirmed.
    fn is_served(&mut self, job: JobId, pass: Pass) -> Result<bool, Violation> {
        self.world.access.served.clear();
        self.world.pull_with(pass, job);
        self.world.run_for(ANSWER_TIME)?;
        Ok(self.world.access.served.contains(&Served::Blob(job)))
    }

    fn require(&mut self, holds: bool, promise: Promise, what: &str) -> Result<(), Violation> {
        if holds { Ok(()) } else { Err(Violation { promise, what: what.into() }) }
    }
}
