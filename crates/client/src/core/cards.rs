//! Decides which card and tasks a request is signed under.
//!
//! The tasks say which parameters are files, so nothing is signed on a guess. The saved ones serve
//! only if the worker cannot be reached, and only for the tasks that they describe.

use super::{ABSENT_GAP, Core, QueryId, Record};
use sealrun_protocol::{Address, Identity, Now, message::ClientMessage};
use std::sync::Arc;
use std::time::Duration;

/// A caller's wish to sign requests for one worker.
#[derive(Clone, Debug)]
pub struct CardNeed {
    pub worker: Address,
    pub tasks: Vec<String>,
    /// The [`Now::tick`] at which the caller began.
    pub since: Duration,
    /// For how long an earlier caller's answer, or the lack of one, serves this caller too.
    pub max_age: Duration,
    /// A worker that gives no answer for this long counts as out of reach.
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CardChoice {
    /// The worker has answered.
    Fresh,
    /// It cannot be reached, and what is saved will do.
    Saved,
    /// It cannot be reached, and no request may be made.
    Neither,
    /// It or its mirrors are being asked. Choose again after its answer, any news of the link, or this tick.
    Wait(Duration),
}

/// The question about a worker's card and tasks, which all callers share.
#[derive(Default)]
pub(super) struct Refresh {
    /// With the time at which it was put.
    open: Option<(QueryId, Duration)>,
    /// When the last one that was answered was put.
    answered: Option<Duration>,
    /// When a caller last ran out of patience.
    timed_out_at: Option<Duration>,
}

impl Refresh {
    pub fn handle_answer(&mut self, query: QueryId) {
        if let Some((_, asked_at)) = self.open.take_if(|(open, _)| *open == query) {
            self.answered = Some(asked_at);
        }
    }
}

impl Core {
    /// Asks the worker if need be, so drain [`Core::poll_command`] afterwards. A caller that gives
    /// up withdraws the question, so any other that waits must then choose again.
    pub fn choose_card(&mut self, need: &CardNeed, now: Now) -> CardChoice {
        let (worker, ends_at) = (need.worker, need.since.saturating_add(need.patience));
        let is_described = self.describes(need);
        if self.has_fresh_card(need, is_described, now) {
            return CardChoice::Fresh;
        }
        let is_over = now.tick >= ends_at;
        let is_away = self.is_out_of_reach(need, now);
        let choice = match is_described {
            true if is_over || (is_away && !self.book.doubts_age(worker)) => CardChoice::Saved,
            false if is_over => CardChoice::Neither,
            _ => CardChoice::Wait(ends_at),
        };
        let Some(peer) = self.activate(worker) else { return CardChoice::Neither };
        let refresh = &mut peer.refresh;
        if is_over {
            refresh.timed_out_at = Some(now.tick);
        }
        let waits = choice == CardChoice::Wait(ends_at);
        // A caller that has gone away may have left a question that is now seldom repeated.
        let old = refresh.open.take_if(|(_, at)| !waits || now.tick - *at >= need.patience);
        let must_ask = waits && refresh.open.is_none();
        old.into_iter().for_each(|(query, _)| self.abandon(query));
        if must_ask {
            let open = Some((self.query(worker, ClientMessage::Tasks), now.tick));
            self.peers.entry(worker).and_modify(|peer| peer.refresh.open = open);
        }
        let clocks = (is_described && (is_over || is_away)).then(|| self.await_clocks(worker, now));
        clocks.flatten().map_or(choice, CardChoice::Wait)
    }

    /// The task's parameters of this type, such as `file`.
    pub fn params_of_kind(&self, worker: Address, task: &str, kind: &str) -> Vec<String> {
        let task = self.book.worker(worker).and_then(|pinned| pinned.task(task));
        let params = task.into_iter().flat_map(|info| &info.params);
        params.filter(|param| param.kind == kind).map(|param| param.name.clone()).collect()
    }

    /// For a task that the worker no longer lists: which were files in the request that has this key.
    pub fn former_files(&self, worker: Address, task: &str, key: Option<&str>) -> Vec<String> {
        let keyed = key.filter(|_| !self.lists(worker, task)).into_iter();
        let jobs = keyed.flat_map(|key| self.book.keyed(worker, key));
        let mut jobs = jobs.filter(|(_, it)| it.task() == Some(task) && !it.is_turned_away());
        jobs.find_map(|(_, entry)| entry.request.as_ref()?.0.files.clone()).unwrap_or_default()
    }

    pub fn lists(&self, worker: Address, task: &str) -> bool {
        self.book.worker(worker).is_some_and(|pinned| pinned.task(task).is_some())
    }

    /// What another process has saved, or a new segment repeats, may be older than what the worker told this one.
    pub(super) fn has_heard_later(&self, record: &Record) -> bool {
        match record {
            Record::Tasks(worker, _) => {
                self.peers.get(worker).is_some_and(|peer| peer.refresh.answered.is_some())
            }
            Record::Card(worker, saved, ..) => {
                let own = self.book.worker(*worker).and_then(|pinned| pinned.card.as_ref());
                self.peers.get(worker).is_some_and(|peer| peer.card.is_some())
                    && own.is_some_and(|own| saved.time_ms < own.time_ms)
            }
            _ => false,
        }
    }

    fn describes(&self, need: &CardNeed) -> bool {
        self.book.worker(need.worker).is_some_and(|pinned| {
            let may_run =
                |task: &String| pinned.task(task).is_some() && !self.has_others_card(need.worker);
            pinned.card.is_some() && need.tasks.iter().all(may_run)
        })
    }

    /// Whether the saved card was given to an identity that this home no longer has. The worker would
    /// neither accept nor refuse a request that this one signed under it.
    pub fn has_others_card(&self, worker: Address) -> bool {
        let holder = self.book.worker(worker).and_then(|pinned| pinned.card_holder);
        holder.is_some_and(|holder| holder != self.identity.address())
    }

    pub fn set_former_keys(&mut self, keys: Vec<Arc<Identity>>) {
        self.former_keys = keys;
    }

    /// A fleet's worker may have been off since a change of key, and its mirrors then know only an earlier one.
    pub fn former_keys_at(&self, worker: Address) -> &[Arc<Identity>] {
        let holder = self.book.worker(worker).and_then(|pinned| pinned.card_holder);
        if holder == Some(self.identity.address()) { &[] } else { &self.former_keys }
    }

    /// The key by which the worker last knew this user.
    pub(super) fn card_holder(&self, worker: Address) -> &Arc<Identity> {
        let holder = self.book.worker(worker).and_then(|pinned| pinned.card_holder);
        self.former_keys.iter().find(|key| Some(key.address()) == holder).unwrap_or(&self.identity)
    }

    /// A card alone will not do, since one comes with any reply and says nothing of the tasks.
    fn has_fresh_card(&self, need: &CardNeed, is_described: bool, now: Now) -> bool {
        let Some(asked_at) = self.peers.get(&need.worker).and_then(|it| it.refresh.answered) else {
            return false;
        };
        let age = self.card_age(need.worker, now).unwrap_or(Duration::MAX).max(now.tick - asked_at);
        asked_at >= need.since || (is_described && age < need.max_age)
    }

    /// A worker that is only slow is not.
    fn is_out_of_reach(&self, need: &CardNeed, now: Now) -> bool {
        self.is_cut_off()
            || self.lost_at.is_some_and(|at| now.tick - at >= need.patience)
            || self.peers.get(&need.worker).is_some_and(|peer| {
                let is_silent = |at| peer.heard_at < Some(at) && now.tick - at < need.max_age;
                (peer.absent && need.since < peer.absent_at + ABSENT_GAP)
                    || peer.refresh.timed_out_at.is_some_and(is_silent)
            })
    }
}
