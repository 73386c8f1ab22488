//! Pinning workers, and asking them things.

use super::Client;
use crate::{
    Error, Result, Time,
    core::{CardChoice, CardNeed, Core, Record},
};
use futures_util::future::join_all;
use sealrun_link::LinkCommand;
use sealrun_protocol::{
    Address, GrantId, Hash, Now,
    left::MAX_NAMED,
    message::{ClientMessage, TaskInfo, WorkerMessage},
};
use serde::Serialize;
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long to wait for a worker when what is saved will do.
pub(super) const BRIEF_PATIENCE: Duration = Duration::from_secs(3);
const LOOKUP_RETRY: Duration = Duration::from_millis(250);

/// A pinned worker, as of its last answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Worker {
    pub name: String,
    pub address: Address,
    /// Whether this user may run anything there.
    pub allowed: bool,
    /// Whether it answered during the call that returned this.
    pub online: bool,
    /// What its jobs are waiting for, if it is online and that is anything but a slot.
    pub waiting: Option<String>,
    /// If it is online.
    pub load: Option<crate::Load>,
    /// If it is a pool, and online.
    pub set_aside: Vec<crate::SetAside>,
    pub last_seen: Option<Time>,
    /// How far its clock is ahead of this machine's.
    pub clock_offset_ms: Option<i64>,
    pub tasks: Vec<TaskInfo>,
}

impl Client {
    /// Contacts a worker, pins it and gives it a local name.
    pub async fn add(&self, name: &str, address: Address) -> Result<Worker> {
        self.check_name(name, address)?;
        self.pin(address).await?;
        self.ask(address, ClientMessage::Tasks).await?;
        let card = self.state().core.book().worker(address).and_then(|w| w.card.clone());
        if card.is_some_and(|card| card.wants_keys) {
            self.ask(address, ClientMessage::Introduce(self.home().identity().public().clone()))
                .await?;
        }
        let (client, owned) = (self.clone(), name.to_string());
        self.transact(move |transaction| {
            client.check_name(&owned, address)?;
            transaction.commit(vec![Record::Name(owned, Some(address))])
        })
        .await?;
        Ok(Worker { name: name.into(), ..self.describe(address, true) })
    }

    /// Forgets a local name, or gives up a worker that is used by its address. Its jobs stay.
    pub async fn remove(&self, name: &str) -> Result<()> {
        let name = name.to_string();
        self.transact(move |transaction| {
            let state = transaction.state();
            let book = state.core.book();
            let pinned = || name.parse().ok().filter(|address| book.worker(*address).is_some());
            let address = book.names().get(&name).copied().or_else(pinned);
            drop(state);
            let Some(address) = address else { return Err(Error::UnknownWorker(name)) };
            transaction.commit(vec![Record::Name(name, None), Record::Removed(address)])
        })
        .await
    }

    /// The workers that have no name and last gave this user a grant, and whether each was removed.
    pub(crate) fn unnamed_workers(&self) -> Vec<(Worker, bool)> {
        let state = self.state();
        let book = state.core.book();
        let unnamed = book.workers().filter(|(at, _)| !book.names().values().any(|it| it == at));
        let unnamed = Vec::from_iter(unnamed.map(|(at, pinned)| (at, pinned.is_removed)));
        drop(state);
        let all =
            unnamed.into_iter().map(|(at, is_removed)| (self.describe(at, false), is_removed));
        // Another key's card does not say whether this one has a grant.
        all.filter(|(it, _)| it.allowed || self.state().core.has_others_card(it.address)).collect()
    }

    /// The named workers, as saved. None is asked, so none is [online](Worker::online).
    pub fn workers(&self) -> Vec<Worker> {
        let names = self.state().core.book().names().clone();
        names.into_iter().map(|(name, to)| Worker { name, ..self.describe(to, false) }).collect()
    }

    /// Asks all the named workers for their cards and tasks. Falls back on saved ones.
    pub async fn refresh_workers(&self) -> Vec<Worker> {
        join_all(self.workers().into_iter().map(|saved| self.refresh_worker(saved))).await
    }

    /// Asks a worker, given by name or address, for its card and tasks. Falls back on saved ones.
    pub async fn worker(&self, worker: &str) -> Result<Worker> {
        let address = self.find_worker(worker).await?;
        let has_card = self.state().core.book().worker(address).is_some_and(|it| it.card.is_some());
        let online = match has_card {
            true => {
                self.briefly(address, self.query(address, ClientMessage::Tasks)).await.is_some()
            }
            false => self.ask(address, ClientMessage::Tasks).await.map(|_| true)?,
        };
        Ok(self.describe(address, online))
    }

    /// Like [`Client::worker`], but gives up soon even on a fleet's worker that has never answered.
    pub async fn refresh_worker(&self, saved: Worker) -> Worker {
        let fresh = self.worker(&saved.name);
        let fresh = match saved.last_seen {
            Some(_) => Some(fresh.await),
            None => self.briefly(saved.address, fresh).await,
        };
        fresh.and_then(Result::ok).unwrap_or(saved)
    }

    /// Like [`Client::worker`], but falls back only where a submission of these tasks would.
    pub async fn worker_for(&self, worker: &str, tasks: &[&str]) -> Result<Worker> {
        let address = self.find_worker(worker).await?;
        let online = self.freshen(address, tasks).await?;
        Ok(self.describe(address, online))
    }

    pub async fn tasks(&self, worker: &str) -> Result<Vec<TaskInfo>> {
        Ok(self.worker(worker).await?.tasks)
    }

    /// Asks a worker something that the caller cannot do without.
    pub(crate) async fn ask(
        &self,
        worker: Address,
        message: ClientMessage,
    ) -> Result<WorkerMessage> {
        self.patiently(worker, self.query(worker, message)).await
    }

    /// As [`Self::ask`], for a change that takes something away. `still` is what holds until then.
    pub(crate) async fn ask_to_confirm(
        &self,
        worker: Address,
        message: ClientMessage,
        still: &str,
    ) -> Result<WorkerMessage> {
        let mut answer = self.ask(worker, message).await;
        if let Err(Error::Unreachable { why, .. }) = &mut answer {
            let cause = self.state().obstacle(worker);
            let cause = cause.as_deref().unwrap_or("it, or a majority of its mirrors, is silent");
            *why = format!("{cause}. Nothing is confirmed, and {still}; try again");
        }
        answer
    }

    pub(crate) fn grant(&self, worker: Address) -> Option<GrantId> {
        self.state().core.book().worker(worker)?.card.as_ref()?.grant
    }

    pub(crate) fn check_name(&self, name: &str, address: Address) -> Result<()> {
        let is_plain = name.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c));
        // A name that looks like an address could pass for another worker.
        if !is_plain || !(1..=128).contains(&name.len()) || name.parse::<Address>().is_ok() {
            return Err(Error::BadName(name.into()));
        }
        match self.state().core.book().names().get(name) {
            Some(other) if *other != address => Err(Error::NameTaken(name.into())),
            _ => Ok(()),
        }
    }

    /// Gets the keys behind an address. They certify themselves, so the relay has no say.
    pub(crate) async fn pin(&self, worker: Address) -> Result<()> {
        if self.state().core.book().worker(worker).is_some() {
            return Ok(());
        }
        self.state().wanted_keys.insert(worker);
        let found = self.on_link_news(|state| state.core.book().worker(worker).map(drop));
        let look = async {
            loop {
                self.link().send(LinkCommand::Lookup(worker));
                sleep(LOOKUP_RETRY).await;
            }
        };
        self.patiently(worker, async { tokio::select!(() = found => {}, () = look => {}) }).await
    }

    /// Takes a local name or an address.
    pub async fn find_worker(&self, worker: &str) -> Result<Address> {
        let named = || self.state().core.book().names().get(worker).copied();
        let find = || named().or_else(|| worker.parse().ok());
        // Another process may have added the name, or given it to another worker.
        self.read_home().await?;
        if find().is_none() {
            Box::pin(self.discover_workers()).await?;
        }
        let address = find().ok_or_else(|| Error::UnknownWorker(worker.into()))?;
        self.pin(address).await.map(|()| address)
    }

    /// For a caller with many rows, since each search takes a turn at the outbox.
    pub(super) async fn find_worker_once(
        &self,
        worker: &str,
        found: &mut HashMap<String, Address>,
    ) -> Result<Address> {
        if !found.contains_key(worker) {
            found.insert(worker.into(), self.find_worker(worker).await?);
        }
        Ok(found[worker])
    }

    /// Makes the card and tasks fit for signing. Returns whether the worker has answered.
    pub(super) async fn freshen(&self, worker: Address, tasks: &[&str]) -> Result<bool> {
        let need = CardNeed {
            worker,
            tasks: tasks.iter().map(ToString::to_string).collect(),
            since: Now::system().tick,
            max_age: self.0.options.card_max_age,
            patience: self.patience(),
        };
        let answers = self.state().card_waiters.entry(worker).or_default().clone();
        loop {
            let (answer, news) = (answers.notified(), self.0.link_news.notified());
            let (choice, now) = {
                let (mut state, now) = (self.state(), Now::system());
                (state.core.choose_card(&need, now), now.tick)
            };
            let ends_at = match choice {
                CardChoice::Wait(ends_at) => ends_at,
                CardChoice::Fresh => return Ok(true),
                CardChoice::Saved | CardChoice::Neither => {
                    answers.notify_waiters();
                    let is_saved = choice == CardChoice::Saved;
                    return if is_saved { Ok(false) } else { Err(self.undescribed(&need)) };
                }
            };
            self.send();
            tokio::select!(() = answer => {}, () = news => {}, () = sleep(ends_at - now) => {});
        }
    }

    fn undescribed(&self, need: &CardNeed) -> Error {
        let mut error = self.unreachable(need.worker);
        let state = self.state();
        let pinned = state.core.book().worker(need.worker);
        let unknown =
            need.tasks.iter().find(|task| pinned.is_none_or(|it| it.task(task).is_none()));
        if let (Error::Unreachable { why, .. }, Some(task)) = (&mut error, unknown) {
            *why =
                format!("{why}. Task {task:?} is not among its saved tasks, so nothing was sent");
        } else if let Error::Unreachable { why, .. } = &mut error
            && state.core.has_others_card(need.worker)
        {
            *why +=
                ". This home has not reached it since its identity changed, so nothing was sent";
        }
        error
    }

    /// Asks around for a worker's present mirrors, which it may have changed since its last card.
    pub(crate) async fn locate_mirrors(&self, worker: Address) {
        let locate = async {
            while self.pin(worker).await.is_err() {}
            self.state().core.locate_mirrors(worker, Now::system());
            self.send();
            // An answer counts even after the attempt's end, and brings no news.
            while self.state().core.awaits_members(worker) {
                sleep(LOOKUP_RETRY / 10).await;
            }
        };
        self.briefly_unless(locate, |_| false).await;
    }

    /// Whether the worker is silent, and its mirrors keep a request or a cancel that another of this
    /// user's machines may have left. This home can tell from its jobs whether its own still matter.
    pub(crate) async fn has_left(&self, worker: Address) -> bool {
        self.locate_mirrors(worker).await;
        let items = self.state().core.left_items(worker);
        let are_own = self.look(move |transaction| {
            items.iter().try_for_each(|id| transaction.recall_tagged(*id))?;
            let is_own = |id: &Hash| transaction.state().core.book().tagged(*id).next().is_some();
            Ok(items.len() < MAX_NAMED && items.iter().all(is_own))
        });
        let has_left = !are_own.await.unwrap_or(false);
        has_left && self.briefly(worker, self.query(worker, ClientMessage::Tasks)).await.is_none()
    }

    /// An absent worker cannot say that a key has run already, but its mirrors may have that job.
    pub(super) async fn learn_keys(&self, worker: Address, keys: &[&str]) {
        if keys.is_empty() || !self.state().core.is_absent(worker) {
            return;
        }
        let keys = keys.iter().map(ToString::to_string).collect();
        let Some(is_over) = self.state().core.seek_keys(worker, keys, Now::system()) else {
            return;
        };
        self.send();
        let end = self.on_link_news(|it| (it.core.is_cut_off() || is_over(&it.core)).then_some(()));
        let _ = self.patiently(worker, end).await;
    }

    /// These waits box the answer at once. Each `async fn` that passed it on would double its room.
    pub(super) fn patiently<T>(
        &self,
        worker: Address,
        answer: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T>> {
        let answer = Box::pin(answer);
        async move { timeout(self.patience(), answer).await.map_err(|_| self.unreachable(worker)) }
    }

    pub(super) fn unreachable(&self, worker: Address) -> Error {
        let state = self.state();
        let why = state.obstacle(worker).unwrap_or_else(|| {
            "check its address, and that it runs and uses the same relay".into()
        });
        Error::Unreachable { worker: state.core.book().name_of(worker), why }
    }

    /// Gives up soon, and at once if the worker is out of reach and its mirrors have no more to say.
    pub(super) fn briefly<T>(
        &self,
        worker: Address,
        answer: impl Future<Output = T>,
    ) -> impl Future<Output = Option<T>> {
        self.briefly_unless(Box::pin(answer), move |core| core.is_beyond_reach(worker))
    }

    /// Gives up at once if no node can be had or the answer `is_hopeless`.
    pub(super) async fn patiently_unless<T>(
        &self,
        answer: impl Future<Output = T>,
        is_hopeless: impl Fn(&Core) -> bool,
    ) -> Option<T> {
        let gives_up =
            self.on_link_news(|it| (it.core.is_cut_off() || is_hopeless(&it.core)).then_some(()));
        tokio::select! {
            biased;
            answer = timeout(self.patience(), answer) => answer.ok(),
            () = gives_up => None,
        }
    }

    /// Gives up soon after the first dial has ended, which a slow name server can put off. Gives up at
    /// once if no node can be had or the answer `is_hopeless`. `None` says nothing of the answer.
    pub(super) async fn briefly_unless<T>(
        &self,
        answer: impl Future<Output = T>,
        is_hopeless: impl Fn(&Core) -> bool,
    ) -> Option<T> {
        let silence = async {
            self.on_link_news(|it| (!it.core.is_on_first_dial()).then_some(())).await;
            sleep(BRIEF_PATIENCE).await;
        };
        tokio::select! {
            biased;
            answer = self.patiently_unless(answer, is_hopeless) => answer,
            () = silence => None,
        }
    }

    fn describe(&self, address: Address, online: bool) -> Worker {
        let state = self.state();
        let pinned = state.core.book().worker(address);
        let card = pinned.and_then(|pinned| pinned.card.as_ref());
        Worker {
            name: state.core.book().name_of(address),
            address,
            allowed: card.is_some_and(|card| card.grant.is_some()),
            online,
            waiting: state.core.waiting(address).filter(|_| online).map(Into::into),
            load: state.core.load(address).filter(|_| online),
            set_aside: if online { state.core.set_aside(address).into() } else { Vec::new() },
            last_seen: card.and(pinned).map(|pinned| Time(pinned.seen_ms)),
            clock_offset_ms: pinned.and_then(|pinned| pinned.clock_offset_ms()),
            tasks: pinned.map(|pinned| pinned.tasks.clone()).unwrap_or_default(),
        }
    }
}
