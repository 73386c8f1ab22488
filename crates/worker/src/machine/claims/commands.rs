//! The owner's commands whose answers need the coordinator's word.

use crate::{
    claimant::Wait,
    machine::{Effect, Result, Worker, commits::Step, scheduler::Stage},
};
use sealrun_storage::Disk;
use serde_json::{Value, json};
use std::{mem, time::Duration};

/// An upload of a million keys fits, and the command line waits longer.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Open {
    number: u64,
    kind: Kind,
    since: Duration,
}

#[derive(Clone, Copy)]
enum Kind {
    Reload,
    Ties,
}

impl Open {
    pub fn gives_up_at(&self) -> Duration {
        self.since + PATIENCE
    }

    pub fn overtaken(self) -> Effect {
        Effect::Answer(self.number, Err("the worker has left its fleet meanwhile".into()))
    }
}

impl<D: Disk> Worker<D> {
    /// Answers a reload. Until the upload, a key that a task spent before it had `require_key` can run
    /// on other workers.
    pub(in crate::machine) fn answer_after_upload(&mut self, number: u64) -> Result {
        self.open_command(number, Kind::Reload)
    }

    pub(in crate::machine) fn answer_about_ties(&mut self, number: u64) -> Result {
        self.open_command(number, Kind::Ties)
    }

    pub(super) fn answer_commands(&mut self) {
        mem::take(&mut self.claims().commands).into_iter().for_each(|it| self.try_to_answer(it));
    }

    fn open_command(&mut self, number: u64, kind: Kind) -> Result {
        self.join_claims()?;
        if let (Kind::Ties, Some(claims)) = (kind, &mut self.claims) {
            claims.claimant.ask_if_book_is_empty();
        }
        self.try_to_answer(Open { number, kind, since: self.now.tick });
        Ok(())
    }

    fn try_to_answer(&mut self, open: Open) {
        let wait = self.claims.as_ref().and_then(|it| it.lasting_wait(self.now.tick));
        let may_wait = self.claims.is_some()
            && self.now.tick < open.gives_up_at()
            && !matches!(wait, Some(Wait::Unnamed | Wait::NotJoined(_) | Wait::Silent(_)));
        let is_empty = self.claims.as_ref().map_or(Some(true), |it| it.claimant.is_book_empty());
        let answer = match open.kind {
            Kind::Reload if !(may_wait && self.owes_keys()) => {
                let mut status = json!(self.status());
                status["owes_keys"] = self.owes_keys().into();
                status
            }
            Kind::Ties if !may_wait || is_empty.is_some() => self.ties(is_empty),
            _ => return self.claims().commands.push(open),
        };
        self.after_policy(Step::Effect(Effect::Answer(open.number, Ok(answer))));
    }

    /// A fleet's first coordinator waits for them by itself.
    fn owes_keys(&self) -> bool {
        let host = self.claims.as_ref().and_then(|it| it.view.as_ref()?.address);
        let has_any = self.state.keys.len() > 0 && !self.config.keyed_tasks.is_empty();
        host.is_some() && has_any && !self.has_uploaded_keys() && !self.is_left_out()
    }

    fn ties(&self, is_book_empty: Option<bool>) -> Value {
        let keys = match is_book_empty {
            Some(true) => None,
            Some(false) => Some("keys may have been spent in that fleet, and could run again"),
            None => Some(
                "that fleet's coordinator does not say whether it has spent keys, which could run again",
            ),
        };
        let people = self.own_fleet().into_iter().flat_map(|it| self.state.fleet.followers(it));
        let people = Vec::from_iter(people);
        let doomed = self.scheduler.jobs().filter(|(job, it)| {
            !matches!(it.stage(), Stage::Launched | Stage::Packing(_) | Stage::Exited(_))
                && (people.contains(&it.user()) || self.claims.is_some() && self.consumes(*job))
        });
        let jobs = Some(doomed.count()).filter(|&count| count > 0);
        let jobs =
            jobs.map(|count| format!("queued jobs would end without starting ({count} of them)"));
        let all = Vec::from_iter(
            keys.map(String::from).into_iter().chain(jobs).chain(self.stranded_pools()),
        );
        (!all.is_empty()).then(|| all.join("; and ")).into()
    }
}
