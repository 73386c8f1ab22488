//! What users and the worker's administrator do.

use super::Story;
use super::cache::any_inputs;
use crate::{
    Violation,
    world::{CLIENTS, COPIES, Who},
};
use sealrun_client::{
    Reach,
    core::{Draft, Handed},
    store::Target,
};
use sealrun_protocol::{
    Address, GrantId, Label, codec,
    job::{Action, Request},
    limits::MAX_LIFETIME_MS,
    message::{ClientMessage, Stream},
    signed::Signed,
};
use std::time::Duration;

impl Story {
    pub(super) fn act(&mut self) {
        let client = self.world.dice.below(CLIENTS);
        if !self.world.is_awake(Who::Client(client)) {
            return;
        }
        if self.world.has_pipelines && self.world.dice.percent(45) {
            return self.submit_taker(client);
        }
        if self.world.has_needs && self.world.dice.percent(45) {
            return self.submit_with_needs(client);
        }
        let old = self.world.dice.any(&self.world.clients[client].requests).cloned();
        match (self.world.dice.below(23), old) {
            (0, _) => {
                let burst =
                    (0..5 + self.world.dice.below(25)).map(|_| self.draft("quick")).collect();
                self.world.submit(client, burst);
            }
            (1 | 2, _) => {
                let newest = self.world.clients[client].requests.iter().rev().take(3);
                let set = newest.clone().map(|it| Target::Job(Request::id(it))).collect();
                let Some(job) = self.world.dice.any(newest).map(Request::id) else { return };
                let reaches = [Reach::Queued, Reach::Running, Reach::Abandon];
                let reaches = &reaches[..2 + usize::from(self.world.is_pool())];
                match reaches.get(usize::from(job.0[0] % 5)) {
                    Some(&reach) => _ = self.world.transact(client, |it| it.cancel_set(set, reach)),
                    None => self.world.cancel(client, job),
                }
            }
            (3..=5, Some(old)) => self.world.query(client, ClientMessage::Submit(old)),
            (6, Some(old)) => self.forge(client, &old),
            (7, _) => self.world.query(client, ClientMessage::Tasks),
            (8, _) => {
                let key = self.key();
                self.world.query(client, ClientMessage::Find(key));
            }
            // A pool has only the roster's grants.
            (9, _) if !self.world.is_pool() => {
                let tasks = self.world.dice.pick(&[
                    None,
                    Some(vec![]),
                    Some(vec![]),
                    Some(vec!["quick".into()]),
                ]);
                let awake = (0..COPIES).filter(|&copy| self.world.is_awake(Who::Copy(copy)));
                if let Some(copy) = Vec::from_iter(awake).pop() {
                    tracing::debug!("the guest may run {tasks:?}");
                    self.world.report.count(if tasks.is_some() {
                        "owner: allowed"
                    } else {
                        "owner: revoked"
                    });
                    self.world.change_grant(copy, tasks);
                }
            }
            (10, _) => self.collect(client),
            (20, _) => {
                let drafts =
                    (0..self.world.dice.pick(&[1, 1, 8])).map(|_| self.any_draft()).collect();
                let _ = self.world.run_command(client, |it| it.save(drafts));
            }
            (21, _) => self.world.repeat_an_open_job(client),
            (22, Some(old)) if self.world.dice.percent(50) => {
                let _ = self.world.run_command(client, |it| it.cancel(Request::id(&old)));
            }
            (22, _) => {
                let (worker, key) = (self.world.worker.address(), self.key());
                let _ = self.world.run_command(client, |it| it.cancel_key(worker, key));
            }
            (11, _) => {
                let newest = self.world.clients[client].requests.iter().rev().take(6);
                for job in Vec::from_iter(newest.map(Request::id)) {
                    self.world.query(client, ClientMessage::Log(job, Stream::Stdout, 0));
                }
            }
            (13, _) if self.replace_any(client).is_some() => {}
            (12, _) => {
                let draft = self.any_draft();
                self.world.submit_under_card(client, draft);
            }
            _ => {
                let draft = self.any_draft();
                self.world.submit(client, vec![draft]);
            }
        }
    }

    pub(super) fn work_for(&mut self, seconds: usize) -> Result<(), Violation> {
        for _ in 0..seconds {
            self.act();
            self.world.run_for(Duration::from_secs(1))?;
        }
        Ok(())
    }

    pub(super) fn draft(&mut self, task: &str) -> Draft {
        self.drafts += 1;
        let params = [("n".into(), self.drafts.to_string())].into();
        Draft { params, ..Draft::new(self.world.worker.address(), Action::Run(task.into())) }
    }

    fn any_draft(&mut self) -> Draft {
        let tasks = [
            "quick", "quick", "slow", "slow", "single", "guarded", "guarded", "reagent", "reagent",
            "reagent", "cancel", "absent",
        ];
        let task = self.world.dice.pick(&tasks);
        let (mut draft, key) = (self.draft(task), self.key());
        let dice = &mut self.world.dice;
        if task == "cancel" {
            draft.action = Action::CancelKey;
        }
        if dice.percent(if matches!(task, "reagent" | "cancel") { 95 } else { 10 }) {
            // Mostly the same content as others with this key, and sometimes a conflict.
            draft.params.insert("n".into(), dice.pick(&["1", "1", "1", "2"]).into());
            (draft.key, draft.again) = (Some(key), dice.percent(50));
        } else if dice.percent(15) {
            draft.inputs = Some(any_inputs(dice, 2));
        }
        draft.leave = dice.percent(30);
        // As under a card from before the task was changed.
        draft.files.extend(dice.percent(3).then(|| "n".into()));
        draft.lifetime_ms =
            dice.pick(&[None, None, None, Some(20), Some(300), Some(2000), Some(MAX_LIFETIME_MS)]);
        draft
    }

    /// Takes some of the keyed results that have come, and gives up a few.
    fn collect(&mut self, client: usize) {
        let world = &mut self.world;
        for job in Vec::from_iter(world.clients[client].requests.iter().map(Request::id)) {
            let is_keyed = world.checker.request(job).is_some_and(|it| it.key.is_some());
            if !is_keyed || world.checker.outcome(job).is_none() {
                continue;
            }
            match world.dice.below(8) {
                0 => {
                    world.report.count("job: given up");
                    world.checker.note_release(job, true);
                    world.query(client, ClientMessage::Delete(job));
                }
                1 | 2 => world.collect(client, job, Handed::Saved),
                3..=5 => world.collect(client, job, Handed::Shown),
                _ => {}
            }
        }
    }

    /// Keys are few, and all users share them. New ones come into use as the story goes on.
    fn key(&mut self) -> String {
        let dice = &mut self.world.dice;
        let (letters, margin) = (dice.pick(&["FC", "FC", "fc"]), dice.pick(&["", "", " ", "\r"]));
        format!("{letters}{}{margin}", dice.below(3 + self.drafts as usize / 8))
    }

    /// Sends a request that must never run, over a genuine session.
    fn forge(&mut self, client: usize, old: &Signed) {
        let world = &mut self.world;
        let mut request: Request = codec::decode(&old.body).expect("made by this program");
        (request.nonce, request.key, request.inputs) = (world.dice.rng().bytes(), None, None);
        request.deadline_ms = world.checker.worker_time_ms() + 3_600_000;
        let (kind, user) = (world.dice.below(4), world.clients[client].user.clone());
        // A cancel by key counts under its user's live grant, whichever one it names.
        let kind = if kind == 2 && request.action == Action::CancelKey { 3 } else { kind };
        let kind = if kind % 2 == 1 && request.nonce[0] < 85 { 4 } else { kind };
        match kind {
            0 => request.deadline_ms = world.checker.worker_time_ms(),
            1 => request.worker = Address([1; 32]),
            2 => request.grant = GrantId([1; 16]),
            _ => {}
        }
        let body = if kind == 4 { with_an_unknown_field(request.body()) } else { request.body() };
        let mut signed = Signed::batch(&user, Label::Request, vec![body]).remove(0);
        if kind == 3 {
            signed.signature = old.signature;
        }
        let why = [
            "was accepted although it had expired",
            "was accepted although it was for another worker",
            "was accepted without a grant",
            "was accepted without its user's signature",
            "was accepted although it had an unknown field",
        ];
        world.report.count("job: forged or expired");
        world.checker.note_request(&signed, Some(why[kind]), world.now);
        world.query(client, ClientMessage::Submit(signed));
    }
}

/// Fills a request up to 23 fields, which is the most that its array's one-byte header can count.
fn with_an_unknown_field(mut body: Vec<u8>) -> Vec<u8> {
    let missing = 0x97 - std::mem::replace(&mut body[1], 0x97);
    (1..=missing).for_each(|field| codec::append(&(field == missing).then_some(1), &mut body));
    body
}
