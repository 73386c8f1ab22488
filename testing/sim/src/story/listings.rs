//! What the worker lists for its users and its owner must be what happened, after any history.

use super::{Story, questions::require};
use crate::{Promise, Violation, world::CLIENTS};
use sealrun_protocol::{
    JobId, codec,
    history::{Filter, Query, Row},
    job::Payload,
    message::{ClientMessage, WorkerMessage},
};
use sealrun_worker::Command;
use serde_json::{Value, json};
use std::collections::BTreeMap;

impl Story {
    /// For a calm, after an audit.
    pub(super) fn check_listings(&mut self) -> Result<(), Violation> {
        self.world.report.count("run: with listings");
        // A submission that waits for a card would make a job after its listing.
        self.wait_for(|story| {
            let is_making = story.world.clients.iter().any(|client| client.awaits_a_card());
            story.open_work().or(is_making.then(|| "a submission gets no card".into()))
        })?;
        self.check_history(0)?;
        self.check_history(CLIENTS - 1)?;
        self.check_export()?;
        self.check_uncollected()
    }

    pub(super) fn history(&mut self, client: usize, filter: Filter) -> Result<Vec<Row>, Violation> {
        let (mut query, mut rows) = (Query { filter, before: None, after_entry: 0 }, Vec::new());
        loop {
            let WorkerMessage::History(_, page) =
                self.ask(client, &ClientMessage::History(query))?
            else {
                unreachable!("nothing else answers it")
            };
            rows.extend(page.jobs);
            let Some((next, _)) = page.next else { return Ok(rows) };
            self.world.report.count("heard: a history of several pages");
            require(query.before.is_none_or(|it| next < it), Promise::Progress, "a page repeats")?;
            query.before = Some(next);
        }
    }

    fn check_history(&mut self, client: usize) -> Result<(), Violation> {
        let (rows, now) = (self.history(client, Filter::default())?, self.world.now);
        let user = self.world.clients[client].user.address();
        let mut rows = BTreeMap::from_iter(rows.into_iter().map(|row| (row.job, row)));
        for known in self.world.checker.accepted(now).filter(|it| it.request.user == user) {
            let is_true = match rows.remove(&known.job) {
                Some(Row { ending, params, .. }) => {
                    ending.map(|it| it.summary.outcome_digest) == known.outcome_digest
                        && params == known.request.params
                }
                // A guest who is revoked is told nothing.
                None => !known.is_owed || client != 0,
            };
            require(is_true, Promise::Truth, format!("a history is wrong about {:?}", known.job))?;
        }
        let is_own = rows.values().all(|row| row.user == user);
        require(is_own, Promise::Access, "a history lists another user's job")
    }

    fn check_export(&mut self) -> Result<(), Violation> {
        let next = |entry| Some(Command::ExportFrom { entry: serde_json::from_value(entry).ok()? });
        let rows = self.read_parts(Command::Export, next)?;
        let checker = &self.world.checker;
        for known in checker.accepted(self.world.now).filter(|it| it.is_owed) {
            let Some(outcome) = checker.outcome(known.job) else { continue };
            let row = rows.get(&known.job).map(|it| json!([it["state"], it["started"], it["key"]]));
            let is_true = row == Some(json!([outcome.state, outcome.started, known.request.key]));
            require(is_true, Promise::Truth, format!("the export is wrong about {:?}", known.job))?;
        }
        Ok(())
    }

    /// The owner can find and take every result that only the worker and its mirrors have.
    fn check_uncollected(&mut self) -> Result<(), Violation> {
        let next = |from| Some(Command::Uncollected { from: serde_json::from_value(from).ok()? });
        let rows = self.read_parts(Command::Uncollected { from: JobId::default() }, next)?;
        let known = self.world.checker.accepted(self.world.now).filter(|it| it.is_uncollected);
        for job in Vec::from_iter(known.map(|it| it.job)) {
            let bytes = serde_json::from_value::<Vec<u8>>(self.order(&Command::Result { job })?);
            let result = bytes.ok().and_then(|bytes| codec::decode::<Payload>(&bytes).ok());
            let is_kept = self.world.checker.outcome(job).is_some_and(|it| it.output == result);
            let what = format!("the owner cannot get the uncollected result of {job:?}");
            require(is_kept && rows.contains_key(&job), Promise::Custody, what)?;
        }
        Ok(())
    }

    fn read_parts(
        &mut self,
        first: Command,
        next: impl Fn(Value) -> Option<Command>,
    ) -> Result<BTreeMap<JobId, Value>, Violation> {
        let (mut command, mut rows) = (Some(first), BTreeMap::new());
        while let Some(part) = command.map(|it| self.order(&it)).transpose()? {
            for row in part["rows"].as_array().into_iter().flatten() {
                let job = serde_json::from_value(row["job"].clone()).expect("a job's ID");
                let is_new = rows.insert(job, row.clone()).is_none();
                require(is_new, Promise::Truth, format!("the owner is told twice of {job:?}"))?;
            }
            command = next(part["next"].clone());
        }
        Ok(rows)
    }
}
