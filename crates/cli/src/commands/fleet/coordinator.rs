//! `fleet coordinator`: shows, names, moves and recovers a fleet's coordinator.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use sealrun_protocol::coordinator::{Answer, Delay, Question, Status};
use sealrun_protocol::fleet::{Appointment, Edit, EditError, Fact, FactId, Kind, Origin};
use sealrun_protocol::standby::HOSTS;
use serde_json::{Value, json};

use super::{Admin, UNCONFIRMED, args};
use crate::{output, text};

/// For the workers that are running to hand over or upload their keys.
const BRIEFLY: Duration = Duration::from_secs(5);
/// For three new hosts to become ready.
pub(super) const SETTING_UP: Duration = Duration::from_secs(30);
pub const PAUSE: Duration = Duration::from_millis(100);

/// The appointment that [`Admin::check_move`] has found able to hand over.
type Checked = Option<(FactId, Appointment)>;

impl Admin<'_> {
    pub async fn coordinator(&mut self, args: args::Coordinator) -> Result<ExitCode> {
        let args::Coordinator { workers, recover, without, wait } = args;
        match &workers[..] {
            [] => self.fleet.repair().await?,
            [worker] => {
                let checked = self.check_move(worker, recover, wait).await?;
                self.appoint(worker, recover, checked).await?;
            }
            _ => {
                ensure!(workers.len() == HOSTS, EditError::NotThreeHosts);
                self.fleet.repair().await?;
                ensure!(
                    !recover && self.fleet.roster().coordinators_address().is_some(),
                    "name or recover the coordinator at one worker first, and then move it to three"
                );
                let checked = self.check_move(&workers[0], false, wait).await?;
                for worker in &workers[1..] {
                    self.check_move(worker, false, wait).await?;
                }
                match self.prepare_hosts(&workers, wait.unwrap_or(SETTING_UP)).await? {
                    Some(name) => self.appoint(&name, false, checked).await?,
                    None => return Ok(UNCONFIRMED.into()),
                }
            }
        }
        let is_task = |name: &String| name.split_once('/').is_some_and(|it| it.1 != "ticket");
        let (tasks, waived): (Vec<_>, Vec<_>) = without.iter().cloned().partition(is_task);
        for (worker, task) in tasks.iter().filter_map(|name| name.split_once('/')) {
            self.excuse(worker, task).await?;
        }
        if !waived.is_empty() {
            self.waive(&waived).await?;
        }
        let has_changed = !workers.is_empty() || !without.is_empty();
        let patience = wait.or(has_changed.then_some(BRIEFLY)).unwrap_or_default();
        let (began, is_open) = (Instant::now(), |it: &Status| it.delay.is_none());
        let (status, is_done) = loop {
            let status = self.coordinators_status().await;
            let mut is_done = status.as_ref().is_some_and(is_open);
            if is_done {
                self.retire_replaced_coordinators().await?;
                let is_settled = self.settle_hosts().await?;
                is_done = workers.len() != HOSTS || is_settled && self.are_hosts_ready().await;
            }
            if is_done || began.elapsed() >= patience {
                break (status, is_done);
            }
            tokio::time::sleep(PAUSE).await;
        };
        self.print_coordinator(status.as_ref(), self.describe_hosts().await)?;
        if let Some(Status { delay: Some(Delay::Uploads(awaited)), .. }) = &status {
            self.note_earlier_holders(awaited);
        }
        let is_late = wait.is_some() && !is_done;
        Ok(if is_late { UNCONFIRMED.into() } else { ExitCode::SUCCESS })
    }

    pub fn coordinators_name(&self) -> Option<&str> {
        self.fleet.roster().coordinator().map(|host| &*host.name)
    }

    pub async fn coordinators_status(&self) -> Option<Status> {
        match self.ask_coordinator(Question::Status).await? {
            Answer::Status(status) => Some(status),
            _ => None,
        }
    }

    /// One that has been replaced confirms its old roster to workers until it hears of that.
    pub async fn has_one_coordinator(&self) -> bool {
        let roster = self.fleet.roster();
        let origins = Vec::from_iter(roster.facts().filter_map(|(_, fact)| match fact {
            Fact::Coordinator(appointment) => Some(appointment.origin),
            _ => None,
        }));
        match origins.len() > 1 && origins.contains(&Origin::Census) {
            true => self.coordinators_status().await.is_some_and(|it| it.delay.is_none()),
            false => roster.awaited_admins().is_empty(),
        }
    }

    /// Gives a host that lacks the newest roster a moment to read it.
    pub async fn ask_coordinator(&self, question: Question) -> Option<Answer> {
        let began = Instant::now();
        loop {
            let answer = self.client.ask_coordinator(&self.fleet, question.clone()).await?;
            if !matches!(answer, Answer::NotNow(_)) || began.elapsed() >= BRIEFLY {
                return Some(answer);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Why a command that needs the coordinator has failed.
    pub fn silence(&self) -> String {
        match self.coordinators_name() {
            Some(name) if self.fleet.roster().unconfirmed_host().is_some() => format!(
                "the fleet's coordinator {name} waits for the founder to run `sealrun fleet status`"
            ),
            Some(name) => format!("the fleet's coordinator {name} does not answer"),
            None => "the fleet has no coordinator; see `sealrun fleet coordinator --help`".into(),
        }
    }

    /// Says which machine must stay on, if this worker is that one or there is none.
    pub fn note_coordinator(&self, worker: &str) {
        let roster = self.fleet.roster();
        let is_named = |&host: &_| roster.name_of(Kind::Worker, host) == Some(worker);
        let is_one_of_three = roster.coordinators_hosts().map(|hosts| hosts.iter().any(is_named));
        match self.coordinators_name() {
            Some(_) if is_one_of_three == Some(true) => output::note(text::line(&format!(
                "{worker} is one of the coordinator's three hosts, and has its key. Replace it with \
                 `sealrun fleet coordinator A B C`"
            ))),
            Some(name) if name != worker || is_one_of_three.is_some() => {}
            Some(_) => output::note(text::line(&format!(
                "{worker} hosts the fleet's coordinator, so keep it running. While it is off, no require_key job \
                 starts, nobody joins and changes wait, and after 72 hours no job starts. \
                 `sealrun fleet coordinator WORKER` moves it"
            ))),
            None => output::note(
                "no require_key job starts in the fleet until `sealrun fleet coordinator WORKER` \
                 has named a worker that stays on, and after 72 hours no other job either",
            ),
        }
    }

    fn note_earlier_holders(&self, awaited: &[String]) {
        for (_, name) in self.fleet.roster().earlier_holders().filter(|it| awaited.contains(&it.1))
        {
            output::note(text::line(&format!(
                "{name} stands for another machine that may have used that worker's ticket first. If \
                 you gave the ticket to only one, run `sealrun fleet coordinator --without {name}`"
            )));
        }
    }

    /// Whether the worker answers, and so does the coordinator that would hand over to it.
    async fn check_move(
        &mut self,
        worker: &str,
        recover: bool,
        wait: Option<Duration>,
    ) -> Result<Checked> {
        let found = self.find(worker).await;
        // A ticket that the last coordinator is known to have had is never needed for this.
        ensure!(
            !recover
                || self.fleet.roster().coordinators_address().is_none()
                || self.unused_tickets().iter().all(|ticket| ticket.name != worker),
            "nothing was changed, since the last coordinator may have let another machine use the \
             ticket of {worker}. Recover at a worker that has joined, or enrol one under a new name"
        );
        let address =
            found.or_else(|error| self.fleet.newcomer(worker).filter(|_| recover).ok_or(error))?;
        if let Some(wait) = wait {
            self.client.await_worker(address, wait).await;
        }
        let reports = self.client.confirm_roster(&mut self.fleet, &[address], None).await?;
        ensure!(
            reports[0].is_some(),
            "{worker} does not answer, so nothing was changed. Start it first"
        );
        let (present, checked) =
            (self.fleet.roster().coordinator(), self.fleet.roster().appointment());
        if !recover && present.is_some_and(|host| host.address() != Some(address)) {
            match self.coordinators_status().await.map(|status| status.delay) {
                None => bail!(
                    "{}, so nothing was changed. Start it, or rebuild it with `sealrun worker \
                     recover`. Only if it is gone for good, add --recover",
                    self.silence()
                ),
                Some(Some(delay @ (Delay::Fetching(_) | Delay::Importing))) => {
                    bail!(
                        "nothing was changed, since the coordinator {}",
                        text::line(&delay.to_string())
                    )
                }
                Some(_) => {}
            }
        }
        Ok(checked)
    }

    async fn appoint(&mut self, worker: &str, recover: bool, checked: Checked) -> Result<()> {
        // A host that was appointed since may have yet to fetch the keys, and could hand none over.
        let appoint = |edit: &mut Edit| match recover || edit.roster().appointment() == checked {
            true => edit.appoint_coordinator(worker, recover).map(|()| true),
            false => Ok(false),
        };
        ensure!(
            self.edit(appoint).await?,
            "the coordinator was not moved, since another move came first. See `sealrun fleet \
             coordinator`"
        );
        if !self.fleet.roster().awaited_admins().is_empty() {
            self.fleet.repair().await?;
        }
        self.tell_every_worker().await?;
        self.note_coordinator(worker);
        Ok(())
    }

    pub async fn tell_every_worker(&mut self) -> Result<()> {
        // Those that have been removed may have keys too, or may host the last coordinator.
        let workers = self.fleet.roster().parties(Kind::Worker);
        let workers = Vec::from_iter(workers.filter_map(|(_, worker)| worker.address()));
        self.client.confirm_roster(&mut self.fleet, &workers, None).await?;
        Ok(())
    }

    async fn excuse(&mut self, worker: &str, task: &str) -> Result<()> {
        self.edit(|edit| edit.excuse_task(worker, task)).await?;
        self.tell_coordinator().await?;
        output::note(text::line(&format!(
            "from now on the fleet takes the task {task:?} of {worker} for one that consumes nothing, \
             while it lacks require_key. A key that it runs can run again on other workers"
        )));
        Ok(())
    }

    async fn waive(&mut self, workers: &[String]) -> Result<()> {
        let Some(Status { round, .. }) = self.coordinators_status().await else {
            bail!("{}, so no worker was given up", self.silence());
        };
        self.edit(|edit| workers.iter().try_for_each(|worker| edit.waive(round, worker))).await?;
        self.tell_coordinator().await?;
        output::note(text::line(&format!(
            "going on without {}. A key that was spent on such a worker, or on one that only such an \
             administrator knows of, can run again elsewhere if the coordinator lacks it, until that worker has run",
            workers.join(", ")
        )));
        Ok(())
    }

    pub async fn tell_coordinator(&mut self) -> Result<()> {
        let host = self.fleet.roster().coordinator().and_then(|host| host.address());
        self.client.confirm_roster(&mut self.fleet, host.as_slice(), None).await?;
        Ok(())
    }

    fn print_coordinator(&self, status: Option<&Status>, hosts: Vec<Value>) -> Result<()> {
        let (name, delay) = (self.coordinators_name(), status.and_then(|it| it.delay.as_ref()));
        let (state, sentence) = match (name, status, delay) {
            (None, ..) => ("none", self.silence()),
            (_, None, _) => ("no answer", self.silence()),
            (Some(name), _, Some(delay)) => {
                ("waiting", format!("the fleet's coordinator {name} {delay}"))
            }
            (Some(name), Some(_), None) => ("open", format!("the fleet's coordinator is {name}")),
        };
        let awaited = if let Some(Delay::Uploads(names) | Delay::Administrators(names)) = delay {
            &names[..]
        } else {
            &[]
        };
        let all = json!({
            "coordinator": name,
            "state": state,
            "hosts": hosts,
            "awaited": awaited,
            "waiting_for": delay.map(|_| &sentence),
        });
        self.format.print(&all, || text::line(&sentence).into())
    }
}
