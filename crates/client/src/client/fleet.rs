//! Naming a fleet's workers, and asking them whether they have its roster.

use super::Client;
use crate::{Error, Filter, Fleet, Job, PlanError, Result, core::Record, fleet::BRIEF_PATIENCE};
use futures_util::future::join_all;
use sealrun_protocol::{
    Address, Now, Rng,
    coordinator::{Answer, Call, Question},
    fleet::{Kind, Mark, Offer, Report},
    message::{ClientMessage, WorkerMessage},
};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A worker may be unable to confirm anything until the coordinator is back.
const WITHOUT_COORDINATOR: Duration = Duration::from_secs(3);

impl Client {
    /// A worker's public keys, for sealing something to it.
    pub async fn keys_of(&self, worker: Address) -> Result<sealrun_protocol::PublicKeys> {
        self.pin(worker).await?;
        let keys = self.state().core.book().worker(worker).map(|it| it.keys.clone());
        keys.ok_or_else(|| self.unreachable(worker))
    }

    /// Names the workers that have joined this home's fleets. A roster out of reach is no error.
    pub async fn discover_workers(&self) -> Result<()> {
        for mut fleet in Fleet::all(self.home())? {
            if let Err(error) = fleet.read(BRIEF_PATIENCE).await {
                tracing::warn!("{error}");
            } else if fleet.owes_edit()
                && let Err(error) = fleet.repair().await
            {
                tracing::warn!("the fleet's coordinator waits for this administrator: {error}");
            }
            self.name_workers(&fleet).await?;
        }
        Ok(())
    }

    /// As [`Client::history`], of every worker in this home's fleets or in use there. Also names
    /// those that did not answer or would not tell, and whose jobs are therefore missing.
    pub async fn history_everywhere(
        &self,
        filter: Filter,
        limit: usize,
    ) -> Result<(Vec<Job>, Vec<String>)> {
        self.discover_workers().await?;
        let ask = async |worker: Address| {
            let name = self.state().core.book().name_of(worker);
            let is_away = self.on_link_news(|it| it.core.is_absent(worker).then_some(()));
            let answer = tokio::select! {
                biased;
                answer = self.history(&name, filter, limit) => Some(answer),
                () = is_away => None,
            };
            (name, answer)
        };
        let (mut jobs, mut silent) = (Vec::new(), Vec::new());
        for (name, answer) in join_all(self.workers_in_use().into_iter().map(ask)).await {
            match answer {
                None | Some(Err(Error::Unreachable { .. } | Error::Denied(..))) => {
                    silent.push(name)
                }
                Some(answer) => jobs.extend(answer?),
            }
        }
        jobs.sort_by_key(|job| job.submitted_at);
        jobs.drain(..jobs.len().saturating_sub(limit));
        silent.sort();
        Ok((jobs, silent))
    }

    /// Has each worker read the roster, and returns its last answer.
    ///
    /// With no `wait`, a worker that is not connected to the relay is given up at once.
    pub async fn confirm_roster(
        &self,
        fleet: &mut Fleet,
        workers: &[Address],
        wait: Option<Duration>,
    ) -> Result<Vec<Option<Report>>> {
        self.name_workers(fleet).await?;
        let mark = fleet.mark();
        let reports = join_all(
            workers.iter().map(|&it| self.confirm(it, &mark, self.patience_with(fleet), wait)),
        )
        .await;
        let answers = workers.iter().zip(&reports);
        fleet.note_answers(answers.filter_map(|(&at, it)| Some((at, it.as_ref()?.confirmed))))?;
        Ok(reports)
    }

    /// Waits up to so long for any answer from a worker.
    pub async fn await_worker(&self, worker: Address, wait: Duration) {
        let ask = async {
            while self.pin(worker).await.is_err() {}
            self.query(worker, ClientMessage::Fleet(Rng::system().u64(), Mark::default())).await
        };
        let _ = timeout(wait, ask).await;
    }

    /// `None` if the fleet has no coordinator, or that does not answer.
    pub async fn ask_coordinator(&self, fleet: &Fleet, question: Question) -> Option<Answer> {
        self.ask_worker(fleet, fleet.roster().coordinators_address()?, question).await
    }

    /// The same for a question that another of the fleet's workers answers.
    pub async fn ask_worker(
        &self,
        fleet: &Fleet,
        host: Address,
        question: Question,
    ) -> Option<Answer> {
        let (appointment, _) = fleet.roster().appointment()?;
        let call = Call { number: Rng::system().u64(), appointment, question };
        let ask = async {
            while self.pin(host).await.is_err() {}
            self.query(host, ClientMessage::Coordinator(call.into())).await
        };
        let message = tokio::select! {
            message = timeout(self.0.options.patience, ask) => message.ok()?,
            () = self.on_link_news(|it| it.core.is_absent(host).then_some(())) => return None,
        };
        if let WorkerMessage::Coordinator(_, answer) = message { Some(*answer) } else { None }
    }

    /// The fleet whose roster the worker followed when it last gave this identity a grant.
    pub(crate) fn fleet_of(&self, worker: Address) -> Option<Address> {
        self.state().core.book().fleet_of(worker)
    }

    /// Whether the worker says that its roster has this identity.
    pub(crate) async fn is_in_roster_of(&self, worker: Address) -> bool {
        let question = Question::Log(Offer::default());
        let call = Call { number: Rng::system().u64(), appointment: 0, question };
        let answer = self.ask(worker, ClientMessage::Coordinator(call.into())).await;
        let Ok(WorkerMessage::Coordinator(_, answer)) = answer else { return false };
        matches!(*answer, Answer::Log(page) if page.is_member == Some(true))
    }

    /// The roster's workers, but for those that now give this identity a grant outside that fleet.
    pub(crate) async fn followers_of(&self, fleet: &Fleet) -> Vec<Address> {
        let follows = async |(_, worker): (&str, Address)| {
            let has_left = self.grant(worker).is_some()
                && self.briefly(worker, self.query(worker, ClientMessage::Tasks)).await.is_some()
                && self.grant(worker).is_some()
                && self.fleet_of(worker) != Some(fleet.address());
            (!has_left).then_some(worker)
        };
        join_all(fleet.workers().map(follows)).await.into_iter().flatten().collect()
    }

    /// Names the workers, tells them of this identity, and saves the cards of those that answer.
    /// Returns those that have not confirmed the roster.
    pub(crate) async fn greet_fleet(&self, fleet: &Fleet) -> Result<Vec<String>> {
        self.name_workers(fleet).await?;
        let mark = fleet.mark();
        let greet = async |(name, worker): (&str, Address)| {
            let report = self.confirm(worker, &mark, self.patience_with(fleet), None).await;
            if report.is_some() {
                self.briefly(worker, self.query(worker, ClientMessage::Tasks)).await;
            }
            report.is_none_or(|report| !report.confirmed).then(|| name.to_owned())
        };
        Ok(join_all(fleet.workers().map(greet)).await.into_iter().flatten().collect())
    }

    /// A name is never moved to another worker, where its job keys would be unspent. A worker that
    /// was enrolled again gets its new name beside the old.
    pub(crate) async fn name_workers(&self, fleet: &Fleet) -> Result<()> {
        self.name_workers_if(fleet, |_| true).await
    }

    pub(super) async fn name_workers_if(
        &self,
        fleet: &Fleet,
        is_wanted: impl Fn(Address) -> bool,
    ) -> Result<()> {
        let choices = |name: &str| [name.to_owned(), format!("{}.{name}", fleet.name())];
        let workers = fleet.workers().filter(|(_, at)| is_wanted(*at));
        let workers = Vec::from_iter(workers.map(|(name, at)| (choices(name), at)));
        let removed = fleet.roster().parties(Kind::Worker);
        let removed = removed.filter(|(_, it)| !it.is_live() && it.address().is_some());
        let former = Vec::from_iter(removed.flat_map(|(_, it)| choices(&it.name)));
        self.transact(move |transaction| {
            let mut names = transaction.state().core.book().names().clone();
            let mut records = Vec::new();
            for (choices, address) in workers {
                if !names.iter().any(|(name, &at)| at == address && !former.contains(name))
                    && let Some(name) = choices.into_iter().find(|it| !names.contains_key(it))
                {
                    names.insert(name.clone(), address);
                    records.push(Record::Name(name, Some(address)));
                }
            }
            if records.is_empty() { Ok(()) } else { transaction.commit(records) }
        })
        .await
    }

    /// Nobody is there to refuse a request that is left for a worker which its fleet has removed.
    pub(super) fn refuse_removed(&self, worker: Address) -> Result<()> {
        let state = self.state();
        let (book, is_off) = (state.core.book(), state.core.is_off(worker, Now::system()));
        let own = book.worker(worker).and_then(|it| it.card.as_ref()?.fleet).filter(|_| is_off);
        let (Some(own), name) = (own, book.name_of(worker)) else { return Ok(()) };
        drop(state);
        let has_removed = |fleet: &Fleet| fleet.address() == own && fleet.has_removed(worker);
        match Fleet::all(self.home())?.iter().any(has_removed) {
            true => Err(PlanError::Removed(name).into()),
            false => Ok(()),
        }
    }

    fn patience_with(&self, fleet: &Fleet) -> Duration {
        if fleet.is_current() { self.0.options.patience } else { WITHOUT_COORDINATOR }
    }

    async fn confirm(
        &self,
        worker: Address,
        mark: &Mark,
        patience: Duration,
        wait: Option<Duration>,
    ) -> Option<Report> {
        let (mut last, mut pause) = (None, FIRST_PAUSE);
        let ask = async {
            while self.pin(worker).await.is_err() {}
            loop {
                let message = ClientMessage::Fleet(Rng::system().u64(), mark.clone());
                if let WorkerMessage::Fleet(_, report) = self.query(worker, message).await
                    && last.insert(report).confirmed
                {
                    return;
                }
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        };
        let is_away =
            self.on_link_news(|it| (wait.is_none() && it.core.is_absent(worker)).then_some(()));
        tokio::select! {
            _ = timeout(wait.unwrap_or(patience), ask) => {}
            () = is_away => {}
        }
        last
    }
}
