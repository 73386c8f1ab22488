//! Makes a change, and reports who has it.

use super::args::Patience;
use super::{Admin, UNCONFIRMED, exit_code, status, warn_if_sole_admin};
use crate::output::{self, Format};
use crate::text;
use anyhow::Result;
use sealrun_client::FleetError;
use sealrun_protocol::fleet::{Action, Edit, EditError, Kind, Outcome};
use sealrun_protocol::{Address, Now, limits::ROSTER_LIFETIME_MS};
use serde_json::{Value, json};
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// Between two looks at whether the coordinator has ordered a left edit.
const PAUSE: Duration = Duration::from_millis(250);

impl Admin<'_> {
    /// Makes an edit, and says what it did to others if it ended somebody's office.
    pub(super) async fn edit<T>(
        &mut self,
        change: impl Fn(&mut Edit) -> Result<T, EditError>,
    ) -> Result<T> {
        let noting =
            |edit: &mut Edit| Ok((edit.roster().clone(), change(edit)?, edit.takes_away()));
        let (before, value, takes_away) = self.fleet.edit(noting).await?;
        self.takes_away |= takes_away;
        if self.fleet.outcome() == Outcome::Left {
            output::note(text::line(&format!(
                "{}, so the change is left on the relay, which could withhold it. Workers obey a revocation or an \
                 order once they read it. Any other change needs the coordinator within 7 days",
                self.silence()
            )));
        }
        let after = &self.fleet.expected();
        if before.admins().any(|admin| !admin.removed && !after.is_admin(admin.address)) {
            let parties = after.parties(Kind::Person).chain(after.parties(Kind::Worker));
            let ended = parties.filter(|(id, party)| {
                let was = before.party(*id);
                !party.is_live() && was.is_none_or(|it| it.is_live() && it.address().is_none())
            });
            self.withdrawn = ended.map(|(_, party)| party.name.clone()).collect();
            self.withdrawn.sort();
            if !self.withdrawn.is_empty() {
                output::note(text::line(&format!(
                    "withdrew that administrator's unused invitations and tickets, for: {}. \
                     Invite or enrol those again that are still wanted",
                    self.withdrawn.join(", ")
                )));
            }
            warn_if_sole_admin(after);
        }
        Ok(value)
    }

    pub(super) async fn change(
        &mut self,
        change: impl Fn(&mut Edit) -> Result<(), EditError>,
        patience: Patience,
        done: &str,
    ) -> Result<ExitCode> {
        self.edit(change).await?;
        let code = self.report(&self.all_workers(), patience, done).await?;
        // The relay can hide that a ticket has been used, and so a worker that lacks the change.
        let unused = Vec::from_iter(self.unused_tickets().iter().map(|worker| &*worker.name));
        if !unused.is_empty() {
            output::note(text::line(&format!(
                "not known to have joined, and so not asked: {}. `sealrun fleet remove` withdraws a ticket",
                unused.join(", ")
            )));
        }
        if self.takes_away { self.say_when_it_binds(code).await } else { Ok(code) }
    }

    /// A change that takes access away, even if an earlier one that is left has done so already.
    pub(super) async fn restrict(
        &mut self,
        change: impl Fn(&mut Edit) -> Result<(), EditError>,
        patience: Patience,
        done: &str,
    ) -> Result<ExitCode> {
        self.takes_away = true;
        self.change(change, patience, done).await
    }

    async fn say_when_it_binds(&self, code: ExitCode) -> Result<ExitCode> {
        let confirmed = self.fleet.confirmed();
        if self.fleet.workers().any(|worker| !confirmed.contains(&worker.1)) {
            let Some(time) = self.binds_by().await else {
                output::note(
                    "the relay could keep this from a worker for good; see `sealrun fleet coordinator`",
                );
                return Ok(UNCONFIRMED.into());
            };
            output::note(format_args!(
                "whatever the relay does, a worker that lacks this starts no job after {time}"
            ));
        }
        Ok(self.unless_left(code))
    }

    /// When every worker will have the last change, or have stopped.
    async fn binds_by(&self) -> Option<String> {
        let has_coordinator = self.fleet.roster().coordinators_address().is_some();
        (has_coordinator
            && self.fleet.outcome() == Outcome::Ordered
            && self.has_one_coordinator().await)
            .then(|| text::time(Now::system().wall_ms + ROSTER_LIFETIME_MS))
    }

    /// The relay can withhold a left change for good.
    pub(super) fn unless_left(&self, code: ExitCode) -> ExitCode {
        if self.fleet.outcome() == Outcome::Left { UNCONFIRMED.into() } else { code }
    }

    /// Waits for the coordinator to order a left change, and returns the patience that remains.
    async fn await_order(
        &mut self,
        began: Instant,
        Patience { wait }: Patience,
    ) -> Result<Patience> {
        let rest = || wait.map(|it| it.saturating_sub(began.elapsed()));
        while self.fleet.outcome() == Outcome::Left
            && let Some(rest) = rest().filter(|it| !it.is_zero())
        {
            tokio::time::sleep(PAUSE).await;
            if let Err(error) = self.fleet.read(rest).await {
                tracing::debug!("{error}");
            }
        }
        match self.fleet.outcome() {
            Outcome::Refused(why) => {
                Err(sealrun_client::Error::from(FleetError::Refused(self.fleet.name().into(), why))
                    .into())
            }
            Outcome::Ordered | Outcome::Left => Ok(Patience { wait: rest() }),
        }
    }

    pub(super) async fn order(
        &mut self,
        worker: (String, Address),
        action: Action,
        patience: Patience,
        done: &str,
    ) -> Result<ExitCode> {
        let order = |edit: &mut Edit| {
            edit.order(worker.1, action.clone());
            Ok(())
        };
        self.edit(order).await?;
        self.report(&[worker], patience, done).await
    }

    pub(super) async fn report(
        &mut self,
        workers: &[(String, Address)],
        patience: Patience,
        done: &str,
    ) -> Result<ExitCode> {
        let (began, mut rest) = (Instant::now(), patience);
        if self.fleet.outcome() == Outcome::Left && patience.wait.is_some() {
            // They obey a revocation or an order without the coordinator.
            let addresses = Vec::from_iter(workers.iter().map(|worker| worker.1));
            self.client.confirm_roster(&mut self.fleet, &addresses, None).await?;
            if !self.fleet.confirmed().is_superset(&addresses.into_iter().collect()) {
                rest = self.await_order(began, patience).await?;
            }
        }
        let is_left = self.fleet.outcome() == Outcome::Left;
        if !is_left {
            output::note(text::line(done));
        }
        let (_, unconfirmed) = self.confirm(workers, rest).await?;
        if self.format == Format::Json {
            let version = self.fleet.roster().version();
            let unused = Vec::from_iter(self.unused_tickets().iter().map(|worker| &worker.name));
            output::json(&json!({
                "roster_version": version,
                "left": is_left,
                "binds_by": self.binds_by().await,
                "unconfirmed": unconfirmed,
                "unused_tickets": unused,
                "withdrawn": self.withdrawn,
            }))?;
        }
        Ok(exit_code(&unconfirmed, patience))
    }

    /// Returns each worker's status, or null, and the names of those that lack the present roster.
    pub(super) async fn confirm(
        &mut self,
        workers: &[(String, Address)],
        Patience { wait }: Patience,
    ) -> Result<(Vec<Value>, Vec<String>)> {
        let addresses = Vec::from_iter(workers.iter().map(|worker| worker.1));
        let reports = self.client.confirm_roster(&mut self.fleet, &addresses, wait).await?;
        let confirmed = self.fleet.confirmed();
        let lagging = workers.iter().filter(|worker| !confirmed.contains(&worker.1));
        let unconfirmed = Vec::from_iter(lagging.map(|worker| worker.0.clone()));
        if !unconfirmed.is_empty() {
            output::note(text::line(&format!(
                "yet to confirm: {}. Each reads the roster when it is next running; see `sealrun fleet status`",
                unconfirmed.join(", ")
            )));
        }
        let status = |json: Option<String>| json.and_then(|it| it.parse().ok()).unwrap_or_default();
        let statuses = reports.into_iter().map(|report| status(report.and_then(|it| it.status)));
        let statuses = Vec::from_iter(statuses);
        workers.iter().zip(&statuses).for_each(|(it, status)| status::warn_of_clock(&it.0, status));
        Ok((statuses, unconfirmed))
    }
}
