//! Whose a key is.
//!
//! A key that names something consumed is *shared*: it is spent for every user, in any letter case.
//! Any other is its user's own, and stands in nobody else's way.

use super::{
    replacement::{Holder, Ruling},
    work::Work,
};
use crate::{
    claimant::{Lineage, Usage},
    machine::{Result, Worker, commits::Step, ending::MAY_HAVE_ENDED, sessions::Caller},
    state::{
        Phase,
        ledger::{KeyHome, KeyId, Match, NameId},
        record::{Accepted, Grant, Record},
    },
};
use sealrun_protocol::{
    Address, JobId, SessionId, codec,
    coordinator::Family,
    job::{KeyScope, Replaces, Request, Summary, Verdict},
    job_key::{self, Case},
    message::WorkerMessage,
};
use sealrun_storage::Disk;
use std::collections::HashSet;

/// Of those that one key has had.
const REMEMBERED_JOBS: usize = 64;

/// What stands in the way of spending a key.
pub enum Spent {
    Own(Box<KeyUse>),
    /// By the user with this name, with the job if it is dropped.
    Held(String, Option<JobId>),
}

/// A job that spent a key.
pub struct KeyUse {
    pub job: JobId,
    pub work: Work,
    pub expired: Option<Summary>,
    /// Why the request at hand cannot replace it, if it asks to.
    pub objection: Option<&'static str>,
    /// See [`Record::Moved`].
    pub moves: u32,
    replaced: Vec<JobId>,
    pub(super) entry: Match,
    accepted_ms: Option<u64>,
    /// It is a child that has not started, and as a reagent never would. Its pool alone answers for the key.
    is_void: bool,
}

/// The entry of the ledger that a replacement takes over.
pub struct Inherited {
    pub id: KeyId,
    /// It stays spent for everyone, whatever the new task.
    pub is_shared: bool,
    pub replaced: Vec<JobId>,
}

impl KeyUse {
    /// Whether it took the key while that named no reagent, and so perhaps from a job that ran.
    pub(super) fn may_follow_a_run(&self) -> bool {
        !self.replaced.is_empty() && self.entry.scope != Some(KeyScope::Worker)
    }

    /// All that can still be said of its job, once that has been dropped.
    pub fn verdict(&self) -> Option<Verdict> {
        self.expired.map(|summary| match summary.unknown {
            Some(true) => Verdict::Unknown(MAY_HAVE_ENDED.into()),
            _ => Verdict::Expired(summary),
        })
    }
}

impl<D: Disk> Worker<D> {
    /// For whom an ended job's key is spent. [`KeyScope::Worker`] promises that no other job has
    /// consumed what the key names, and that none will.
    pub(in crate::machine) fn key_scope(&mut self, job: JobId) -> Result<Option<KeyScope>> {
        let scope = self.state.jobs[&job].key_scope;
        if scope != Some(KeyScope::Worker) {
            return Ok(scope);
        }
        // The owner may have had the key forgotten, or marked another task, since.
        let is_sole = matches!(&self.shared_uses_of(job)?[..], [only] if only.job == job);
        let is_sole = is_sole && !self.may_be_misspelt(job)? && !self.may_have_lost_keys();
        Ok(Some(if is_sole { KeyScope::Worker } else { KeyScope::User }))
    }

    /// Until the owner has looked into a gap, any key may have run before.
    pub(in crate::machine) fn may_have_lost_keys(&self) -> bool {
        self.open_gap().is_some() || self.journal.possible_gap().is_some()
    }

    /// Whether the job's key may stand for another that has been consumed, or may yet be. A cancel
    /// spends even such a key.
    pub(in crate::machine) fn may_be_misspelt(&mut self, job: JobId) -> Result<bool> {
        let Some(key) = self.key_of(job)? else { return Ok(false) };
        for (_, used) in self.spent_lookalikes(&key)? {
            let is_queued =
                self.state.jobs.get(&used.job).is_some_and(|it| it.phase == Phase::Accepted);
            if is_queued || self.may_have_run(&used)? {
                return Ok(true);
            }
        }
        Ok(job_key::check_numbers(&key).is_err())
    }

    /// Why a queued job must not start: another job has its key already, which the task's
    /// definition or the worker's version then allowed.
    pub(in crate::machine) fn key_clash(&mut self, job: JobId) -> Result<Option<String>> {
        if !self.requires_key(self.scheduler[&job].task()) {
            return Ok(None);
        }
        let has_promise = self.state.jobs[&job].key_scope == Some(KeyScope::Worker);
        if self.state.jobs[&job].has_replaced && !has_promise {
            let why = "its task now needs a key, and the job that it replaces may have run";
            return Ok(Some(why.into()));
        }
        for other in self.shared_uses_of(job)?.into_iter().filter(|other| other.job != job) {
            // Version 0.2 could promise two numberings of one key. The first to start has it.
            let is_equal = has_promise && self.scheduler.get(&other.job).is_some();
            let was_promised =
                !is_equal && other.entry.scope == Some(KeyScope::Worker) || other.work.is_cancel();
            if was_promised || self.may_have_run(&other)? {
                let name = self.state.name(other.entry.id.name());
                return Ok(Some(format!("its key is spent, by another job of the user {name:?}")));
            }
        }
        Ok(None)
    }

    /// Another task's job may have the same key, and says nothing of what that names.
    pub(in crate::machine) fn usage_of(&mut self, key: Family) -> Result<Usage> {
        let mut usage = Usage::Unknown;
        for entry in self.state.keys.of_family(key) {
            // Most need only their outcome read.
            let used = match (entry.home, entry.scope) {
                (KeyHome::Job(_), Some(KeyScope::Worker)) => None,
                _ => Some(self.key_use(entry)?),
            };
            if used.as_ref().is_some_and(|used| !self.is_shared(used)) {
                continue;
            }
            let started = match entry.home {
                _ if used.as_ref().is_some_and(KeyUse::may_follow_a_run) => None,
                KeyHome::Job(job) if self.state.jobs[&job].phase == Phase::Ended => {
                    self.outcome(job, self.state.jobs[&job])?.started
                }
                _ => used.and_then(|used| used.expired?.started),
            };
            if started != Some(false) {
                return Ok(Usage::Consumed);
            }
            usage = Usage::Unstarted;
        }
        Ok(usage)
    }

    pub(in crate::machine) fn lineage_of(&mut self, key: Family) -> Result<Option<Lineage>> {
        let mut entries = Vec::from_iter(self.state.keys.of_family(key));
        entries.sort_by_key(|it| it.scope != Some(KeyScope::Worker));
        for entry in entries {
            // Most need nothing read.
            if let (KeyHome::Job(job), Some(KeyScope::Worker)) = (entry.home, entry.scope)
                && !self.state.jobs[&job].has_replaced
            {
                return Ok(Some(Lineage { job, replaced: Vec::new() }));
            }
            let used = self.key_use(entry)?;
            if self.is_shared(&used) {
                return Ok(Some(Lineage { job: used.job, replaced: used.replaced }));
            }
        }
        Ok(None)
    }

    /// The job's key, if that names something consumed.
    pub(in crate::machine) fn shared_family(&mut self, job: JobId) -> Result<Option<Family>> {
        let accepted = self.accepted(job, self.state.jobs[&job])?;
        let request: Request = codec::decode(&accepted.request.body)?;
        let accepted_ms = self.time_if_once_keyed(&accepted, request.task())?;
        let is_shared = accepted.scope == Some(KeyScope::Worker)
            || request.task().is_some_and(|task| self.shares_key(task, accepted_ms));
        Ok(request.key.filter(|_| is_shared).map(|key| Family::of(&key)))
    }

    /// For whom a request would spend its key. A cancel by key names no task.
    pub(in crate::machine) fn scope_for(&self, grant: &Grant, task: Option<&str>) -> KeyScope {
        let consumes = |task: &str| grant.allows(task) && self.requires_key(task);
        let is_shared = match task {
            None => self.config.keyed_tasks.iter().any(|task| consumes(task)),
            Some(task) => consumes(task),
        };
        if is_shared { KeyScope::Worker } else { KeyScope::User }
    }

    /// What a job of this task would find of its key. No task means a question or a cancel.
    pub(in crate::machine) fn spent(
        &mut self,
        grant: &Grant,
        key: &str,
        task: Option<&str>,
        job: Option<JobId>,
    ) -> Result<Option<Spent>> {
        self.spent_without(None, grant, key, task, job)
    }

    /// Takes the job that a request may replace out of its way. Returns what is then left there.
    pub(in crate::machine) fn make_way(
        &mut self,
        request: &Request,
        grant: Option<&Grant>,
        spent: Option<Spent>,
    ) -> Result<(Option<Spent>, Option<Inherited>)> {
        let (Some(asked), Some(task), Some(key), Some(grant)) =
            (request.replaces, request.task(), &request.key, grant.filter(|it| it.live))
        else {
            return Ok((spent, None));
        };
        let Some(Spent::Own(mut used)) = spent else { return Ok((spent, None)) };
        match self.as_holder(&used, task)?.rule(asked) {
            Ruling::Repeat => {}
            Ruling::Refuse(why) => used.objection = Some(why),
            Ruling::Replace => {
                let Match { id, same_case, .. } = used.entry;
                // Only a shared entry is found in another letter case.
                let is_shared = self.is_shared(&used) || !same_case;
                let other = self.spent_without(Some(id), grant, key, Some(task), None)?;
                let mut replaced = used.replaced;
                replaced.push(used.job);
                replaced.drain(..replaced.len().saturating_sub(REMEMBERED_JOBS));
                let inherited = other.is_none().then_some(Inherited { id, is_shared, replaced });
                return Ok((other, inherited));
            }
        }
        Ok((Some(Spent::Own(used)), None))
    }

    /// A job that a replacement followed counts as one itself.
    pub(in crate::machine) fn replacement_mark(&self, job: JobId, work: &Work) -> Option<Replaces> {
        work.replaces().or(self.state.followed.contains(&job).then_some(Replaces::Nothing))
    }

    /// Another home may repeat the command that made this alias, and knows nothing of it.
    pub(in crate::machine) fn note_follower(&mut self, alias: &Request, used: &KeyUse) -> Result {
        if alias.replaces == Some(Replaces::Nothing)
            && used.expired.is_none()
            && self.replacement_mark(used.job, &used.work).is_none()
        {
            self.record(Record::Followed(used.job))?;
        }
        Ok(())
    }

    /// `None` until the job has an outcome.
    pub(super) fn summary_of(&mut self, used: &KeyUse) -> Result<Option<Summary>> {
        let ended = self.state.jobs.get(&used.job).filter(|it| it.phase == Phase::Ended).copied();
        let ending = ended.map(|known| self.ending(used.job, known)).transpose()?;
        Ok(ending.map(|it| it.summary).or(used.expired))
    }

    fn as_holder(&mut self, used: &KeyUse, next_task: &str) -> Result<Holder> {
        let summary = self.summary_of(used)?;
        let was_keyed = |task| self.requires_key(task) || self.state.once_keyed.contains(task);
        Ok(Holder {
            job: used.job,
            replaces: self.replacement_mark(used.job, &used.work),
            summary,
            moves: used.moves,
            scope: used.entry.scope,
            may_follow_a_run: used.may_follow_a_run(),
            is_reagent: self.is_shared(used)
                || used.work.task().into_iter().chain([next_task]).any(was_keyed),
            has_other_task: used.work.task() != Some(next_task),
            may_move_unasked: used.work.is_of_old_client() && self.config.fleet.is_none(),
        })
    }

    fn spent_without(
        &mut self,
        ignored: Option<KeyId>,
        grant: &Grant,
        key: &str,
        task: Option<&str>,
        job: Option<JobId>,
    ) -> Result<Option<Spent>> {
        let name = NameId::new(&grant.name);
        let consumes = task.is_some_and(|task| self.requires_key(task));
        let in_any_case = task.is_none() || consumes;
        let sees_all = self.scope_for(grant, task) == KeyScope::Worker;
        let was_keyed = task.is_some_and(|task| self.state.once_keyed.contains(task));
        let mut best: Option<(u8, KeyUse)> = None;
        let case = if in_any_case { Case::Folded } else { Case::Kept };
        for entry in
            self.state.keys.matches(key, case).into_iter().filter(|it| Some(it.id) != ignored)
        {
            let is_own = entry.id.name() == name;
            if !(is_own || sees_all || was_keyed || entry.scope == Some(KeyScope::Worker)) {
                continue;
            }
            let used = self.key_use(entry)?;
            // A task that has lost `require_key` still cannot repeat what it consumed.
            let was_cancelled = |it| used.work.is_cancel() && self.state.once_keyed.contains(it);
            let repeats = task.is_some_and(|it| {
                (used.work.task() == task || was_cancelled(it)) && grant.allows(it)
            });
            let binds = self.is_shared(&used) && (sees_all || repeats || is_own && in_any_case);
            let rank = match (is_own, entry.same_case, binds) {
                (true, ..) if Some(used.job) == job => 0,
                (true, true, _) if binds || !consumes => 1,
                (true, _, true) => 2,
                (false, _, true) => 3,
                (true, true, _) => 4,
                _ => continue,
            };
            if best.as_ref().is_none_or(|(least, _)| rank < *least) {
                best = Some((rank, used));
            }
        }
        Ok(best.map(|(_, used)| match used.entry.id.name() {
            holder if holder == name => Spent::Own(used.into()),
            holder => Spent::Held(self.state.name(holder).into(), used.expired.map(|_| used.job)),
        }))
    }

    /// Why a key that is not spent may still name something that has been consumed.
    pub(in crate::machine) fn key_doubt(&mut self, request: &Request) -> Result<Option<String>> {
        let consumes = request.task().is_some_and(|task| self.requires_key(task));
        let Some(key) = request.key.as_deref().filter(|_| consumes) else { return Ok(None) };
        if let Err(why) = job_key::check_numbers(key) {
            return Ok(Some(why.to_string()));
        }
        Ok(self.spent_lookalikes(key)?.first().map(|(other, _)| {
            let other = other
                .as_ref()
                .map_or("a key with the same numbers".into(), |it| format!("the key {it:?}"));
            format!(
                "{other} is spent, and a spreadsheet may have changed its zeros; \
                 if this is another reagent, add a letter to its key"
            )
        }))
    }

    /// Each with its spelling, if a guess found it.
    pub(super) fn spent_lookalikes(&mut self, key: &str) -> Result<Vec<(Option<String>, KeyUse)>> {
        let may_have_twins = self.state.keys.may_have_other_zeros(key);
        let guess = if may_have_twins { job_key::lookalikes } else { job_key::exponents };
        let (mut all, mut others) = (Vec::new(), guess(key));
        let (own, bare) = (job_key::form(key, Case::Kept), job_key::unpadded(key));
        let (family, filed) = (Family::of(key), self.state.keys.padded(Family::of(&bare)));
        if bare != own {
            // The key's own guesses change only some of its numbers at once.
            let known = HashSet::<_>::from_iter(others.iter().cloned().chain([own]));
            let more = guess(&bare).into_iter().chain([bare]);
            others.extend(more.filter(|it| !known.contains(it)));
        }
        others.retain(|other| self.state.keys.may_match(other));
        for other in others {
            all.extend(
                self.shared_uses(&other)?.into_iter().map(|used| (Some(other.clone()), used)),
            );
        }
        for entry in filed.into_iter().filter(|it| it.id.family() != family) {
            let used = self.key_use(entry)?;
            all.extend(self.is_shared(&used).then_some((None, used)));
        }
        Ok(all)
    }

    pub(in crate::machine) fn find_key(&mut self, caller: Caller, key: String) -> Result {
        let Some(grant) = self.state.grant_of(caller.user).cloned() else {
            self.after_commit(Step::Reply(caller.session, WorkerMessage::Found(key, None)));
            return Ok(());
        };
        let (own, spent) =
            (self.own_entries(&grant.name, &key), self.spent(&grant, &key, None, None)?);
        if !matches!(spent, Some(Spent::Own(_)))
            && let Some(job) = self.colleagues_job(caller.user, &key)
        {
            self.after_commit(Step::Reply(caller.session, WorkerMessage::Found(key, Some(job))));
            self.watch(caller.session, job, true);
            return Ok(());
        }
        let (message, found) = match spent {
            Some(Spent::Held(name, job)) => (WorkerMessage::KeyHeld(key, name, job), None),
            Some(Spent::Own(used)) => (WorkerMessage::Found(key, Some(used.job)), Some(used.job)),
            None => (WorkerMessage::Found(key, None), None),
        };
        self.after_commit(Step::Reply(caller.session, message));
        // An alias may name the job of another spelling. Once that is dropped, only this reaches it.
        for entry in own {
            let used = self.key_use(entry)?;
            if Some(used.job) == found || used.expired.is_some() {
                self.report_use(caller.session, &used);
            }
            // Nor would anything else end a wait for an alias of one of these.
            for job in used.replaced {
                if !self.state.jobs.contains_key(&job) {
                    let why = "the job was replaced, and is older than the worker's records";
                    self.declare(caller.session, job, Verdict::Unknown(why.into()));
                }
            }
        }
        Ok(())
    }

    /// The entries that a name has for a key, with those of its children that are in the key's way.
    pub(in crate::machine) fn entries_of(&mut self, name: &str, key: &str) -> Result<Vec<KeyId>> {
        let mut others = self.own_entries(name, key);
        // Forgetting allows a second run, so it takes only the entry that the key leads to.
        let mut all = Vec::from_iter(others.iter().find(|it| it.same_case).map(|it| it.id));
        others.retain(|_| all.is_empty());
        let entries = self.state.keys.matches(key, Case::Folded).into_iter();
        others.extend(entries.filter(|it| it.id.name() == NameId::in_pools(name)));
        for entry in others {
            let used = self.key_use(entry)?;
            all.extend(self.is_shared(&used).then_some(entry.id));
        }
        Ok(all)
    }

    /// Every user's retained jobs with this key, in any letter case.
    pub(in crate::machine) fn jobs_with_key(&self, key: &str) -> Vec<JobId> {
        let job = |it: Match| if let KeyHome::Job(job) = it.home { Some(job) } else { None };
        self.state.keys.matches(key, Case::Folded).into_iter().filter_map(job).collect()
    }

    /// `Some` if the user is sure to find this job by its key, and true if in any letter case.
    pub(in crate::machine) fn leads_to(
        &self,
        user: Address,
        key: &str,
        job: JobId,
    ) -> Option<bool> {
        let own = self.own_entries(&self.state.grant_of(user)?.name, key);
        let entry = own.iter().find(|entry| entry.home == KeyHome::Job(job))?;
        let is_rival = |other: &&Match| other.same_case && other.id != entry.id;
        let is_caseless = own.len() == 1 && entry.scope == Some(KeyScope::Worker);
        own.iter().find(is_rival).is_none().then_some(is_caseless)
    }

    pub(in crate::machine) fn report_use(&mut self, session: SessionId, used: &KeyUse) {
        match used.verdict() {
            Some(verdict) => self.declare(session, used.job, verdict),
            None => self.watch(session, used.job, true),
        }
    }

    /// Only a key that is spent for everyone can lead to a colleague's job. The user may yet spend any other.
    fn colleagues_job(&self, user: Address, key: &str) -> Option<JobId> {
        self.jobs_with_key(key).into_iter().find(|&job| {
            self.is_colleague(user, job)
                && self.state.jobs[&job].key_scope == Some(KeyScope::Worker)
        })
    }

    fn own_entries(&self, name: &str, key: &str) -> Vec<Match> {
        let (name, mut all) = (NameId::new(name), self.state.keys.matches(key, Case::Folded));
        all.retain(|entry| entry.id.name() == name);
        all
    }

    /// A cancel by key names no task, and must bind each of these for good.
    pub(in crate::machine) fn note_keyed_tasks(&mut self) -> Result {
        let (now, once) = (&self.config.keyed_tasks, &self.state.once_keyed);
        let until_ms = &self.state.keyed_until_ms;
        let is_noted = |task| once.contains(task) && !until_ms.contains_key(task);
        if now.iter().all(is_noted) && now.len() + until_ms.len() == once.len() {
            return Ok(());
        }
        let lost_ms = |task| until_ms.get(task).copied().unwrap_or(self.state.clock.time_ms());
        let lost = once.iter().filter(|it| !now.contains(it)).map(|it| (it.clone(), lost_ms(it)));
        self.record(Record::OnceKeyed(once.iter().chain(now).cloned().collect(), lost.collect()))
    }

    pub(in crate::machine) fn requires_key(&self, task: &str) -> bool {
        self.config.tasks.get(task).is_some_and(|task| task.require_key)
    }

    /// Whether a key that a task used without `require_key` counts for everyone. It does for good
    /// once the task has had that since, even if the task loses it, is renamed or is removed.
    fn shares_key(&self, task: &str, accepted_ms: Option<u64>) -> bool {
        let is_earlier = |&until_ms: &u64| accepted_ms <= Some(until_ms);
        self.requires_key(task)
            || self.state.once_keyed.contains(task)
                && self.state.keyed_until_ms.get(task).is_none_or(is_earlier)
    }

    /// `None` stands for any time before the task gains `require_key`.
    pub(in crate::machine) fn time_if_once_keyed(
        &self,
        accepted: &Accepted,
        task: Option<&str>,
    ) -> Result<Option<u64>> {
        let was_keyed = task.is_some_and(|task| self.state.once_keyed.contains(task));
        Ok(was_keyed.then(|| accepted.time_ms()).transpose()?)
    }

    /// An older entry may not say what its key named, and then counts as shared.
    pub(super) fn is_shared(&self, used: &KeyUse) -> bool {
        match (used.entry.scope, used.work.task()) {
            _ if used.is_void => false,
            (Some(KeyScope::Worker), _) | (None, None) => true,
            (_, task) => task.is_some_and(|task| self.shares_key(task, used.accepted_ms)),
        }
    }

    /// The shared uses of a job's key.
    fn shared_uses_of(&mut self, job: JobId) -> Result<Vec<KeyUse>> {
        self.key_of(job)?.map_or(Ok(Vec::new()), |key| self.shared_uses(&key))
    }

    pub(in crate::machine) fn key_of(&mut self, job: JobId) -> Result<Option<String>> {
        let request = self.accepted(job, self.state.jobs[&job])?.request;
        Ok(codec::decode::<Request>(&request.body)?.key)
    }

    pub(super) fn shared_uses(&mut self, key: &str) -> Result<Vec<KeyUse>> {
        let mut uses = Vec::new();
        for entry in self.state.keys.matches(key, Case::Folded) {
            let used = self.key_use(entry)?;
            uses.extend(self.is_shared(&used).then_some(used));
        }
        Ok(uses)
    }

    fn may_have_run(&mut self, used: &KeyUse) -> Result<bool> {
        if used.may_follow_a_run() {
            return Ok(true);
        } else if let Some(summary) = used.expired {
            return Ok(summary.started != Some(false));
        }
        let known = self.state.jobs[&used.job];
        Ok(match known.phase {
            Phase::Accepted => false,
            Phase::Ended => self.outcome(used.job, known)?.started != Some(false),
            _ => true,
        })
    }

    pub(super) fn key_use(&mut self, entry: Match) -> Result<KeyUse> {
        match entry.home {
            KeyHome::Job(job) => {
                let known = self.state.jobs[&job];
                let accepted = self.accepted(job, known)?;
                let is_void = accepted.child.is_some()
                    && match known.phase {
                        Phase::Accepted => true,
                        Phase::Ended => self.ending(job, known)?.summary.started == Some(false),
                        _ => false,
                    };
                let work = Work::of(&accepted, &self.config.tasks)?;
                let accepted_ms = self.time_if_once_keyed(&accepted, work.task())?;
                let replaced = accepted.replaced.unwrap_or_default();
                Ok(KeyUse {
                    job,
                    work,
                    expired: None,
                    moves: self.state.moves.get(&job).copied().unwrap_or(0),
                    objection: None,
                    replaced,
                    entry,
                    accepted_ms,
                    is_void,
                })
            }
            KeyHome::Spent(seq) => self.find(seq, |record| match record {
                Record::SpentKey(spent) if spent.key == entry.id => Some(KeyUse {
                    job: spent.job,
                    work: Work::Digests(spent.clone().into()),
                    expired: Some(spent.summary),
                    moves: spent.moves.unwrap_or(0),
                    replaced: spent.replaced.clone().unwrap_or_default(),
                    objection: None,
                    entry,
                    accepted_ms: spent.accepted_ms,
                    is_void: false,
                }),
                _ => None,
            }),
        }
    }
}
