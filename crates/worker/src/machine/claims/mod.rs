//! Joins the [`Claimant`] and the [`Coordinator`] to the worker's journal, ledger and queue.
//!
//! In a fleet, a reagent's job is accepted only once its key is held, and starts only once it is spent.

mod commands;
mod hosting;
mod parked;
mod parting;
mod requests;
mod tasks;

pub use parting::Partings;
pub use requests::Ruling;

use super::{Result, Worker, commits::Step, ending::unstarted, scheduler::Active};
use crate::{
    Config,
    claimant::{Claimant, Draft, Event, Ledger, Lineage, Usage, Wait, families},
    coordinator::{Coordinator, View},
    state::{Phase, claims, ledger::KeyHome, record::Record},
};
use sealrun_journal::Gap;
use sealrun_protocol::{
    Address, JobId,
    coordinator::{self, Answer, Family, UNREAD_APPOINTMENT},
    fleet::Kind,
    job::{KeyScope, State},
    route::LinkEvent,
};
use sealrun_storage::Disk;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

const REMOVED: &str = "the worker was removed from its fleet, which therefore gives it no key. Its \
                       owner can take `fleet` out of worker.toml";
const LEFT: &str =
    "the worker has left the fleet that gave it this key, which may since have gone to another";
const FREED: &str = "the fleet's administrator has freed its key for other workers";

pub struct Claims {
    fleet: Address,
    /// `None` until the roster names a coordinator.
    view: Option<View>,
    claimant: Claimant,
    coordinator: Coordinator,
    parked: parked::Parked,
    commands: Vec<commands::Open>,
    /// Outcomes that send a reagent elsewhere, and so wait until its key is free.
    withheld: BTreeSet<(Family, JobId)>,
    /// Each with the forms of its key that have yet to be freed.
    withheld_jobs: BTreeMap<JobId, BTreeSet<Family>>,
    tags: tasks::Tags,
    /// This disk went back, and the record that this needs a census is not yet committed.
    owes_census: bool,
}

/// What waits for a commit.
pub enum Due {
    Batch(u64),
    /// Of this worker's own coordinator.
    Answer(u64, Box<Answer>),
    Census,
}

impl Claims {
    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        self.claimant.handle_link(event, now);
        self.coordinator.handle_link(event);
    }

    fn handle_committed(&mut self, due: Due, now: Duration) {
        match due {
            Due::Batch(number) => self.claimant.handle_committed(number, now),
            Due::Answer(number, answer) => self.claimant.handle_answer(number, *answer, now),
            Due::Census => self.owes_census = false,
        }
    }

    /// The name of the coordinator's host.
    pub fn host(&self) -> Option<&str> {
        Some(&self.view.as_ref()?.host.name)
    }

    /// A pool's tasks change with no change of its settings.
    pub fn doubt_tasks(&mut self) {
        self.tags.revision = None;
    }

    pub fn ask_soon(&mut self) {
        self.claimant.ask_soon();
    }

    /// What holds up every key, if that may last.
    pub fn lasting_wait(&self, now: Duration) -> Option<Wait> {
        self.view.as_ref().map_or(Some(Wait::Unnamed), |view| self.claimant.wait(view, now))
    }

    /// For whatever the coordinator has yet to answer.
    pub fn wait(&self, now: Duration) -> Wait {
        let Some(view) = &self.view else { return Wait::Unnamed };
        self.claimant.wait(view, now).unwrap_or_else(|| Wait::Answer(view.host.name.clone()))
    }

    pub fn poll_timeout(&self, now: Duration) -> Option<Duration> {
        let command = self.commands.first().map(commands::Open::gives_up_at);
        let own = [self.claimant.poll_timeout(), self.coordinator.poll_timeout(), command];
        own.into_iter().flatten().chain(self.parked.poll_timeout()).min().map(|at| at.max(now))
    }

    fn withhold(&mut self, key: Family, job: JobId) {
        self.withheld.insert((key, job));
        self.withheld_jobs.entry(job).or_default().insert(key);
    }
}

impl<D: Disk> Worker<D> {
    /// Follows the settings into and out of a fleet.
    pub(super) fn join_claims(&mut self) -> Result {
        let fleet = self.own_fleet();
        if self.claims.as_ref().map(|claims| claims.fleet) != fleet {
            let new = fleet.map(|fleet| self.new_claims(fleet)).transpose()?;
            if let Some(old) = mem::replace(&mut self.claims, new.map(Box::new)) {
                old.withheld_jobs.into_keys().for_each(|it| self.publish_outcome(it));
                self.effects.extend(old.commands.into_iter().map(commands::Open::overtaken));
            }
            self.follow_roster();
            self.doubt_books_if_rebuilt()?;
        }
        if self.awaits_its_tasks() {
            return Ok(());
        }
        self.note_keyed_tasks()?;
        self.follow_tasks()?;
        // Keys may now be spent that the last upload did not cover, even if these settings come back.
        if self.has_uploaded_keys() { Ok(()) } else { self.forget_upload() }
    }

    /// Call it once a change of the roster is recorded.
    pub(super) fn follow_roster(&mut self) {
        let is_left_out = self.is_left_out();
        let Some(claims) = &mut self.claims else { return };
        let view = self.state.fleet.roster(claims.fleet).and_then(|it| View::of(claims.fleet, it));
        claims.view = view.map(|it| it.after(claims.view.as_ref()));
        let appointed = claims.view.as_ref().and_then(|it| Some((it.appointment, it.address?)));
        let unread = self.fleet.later_host().map(|host| (UNREAD_APPOINTMENT, host));
        claims.claimant.follow(unread.or(appointed));
        if is_left_out {
            mem::take(&mut claims.withheld_jobs)
                .into_keys()
                .for_each(|it| self.publish_outcome(it));
        }
    }

    pub(super) fn forget_upload(&mut self) -> Result {
        if let Some(claims) = &mut self.claims {
            claims.claimant.set_upload_due(Some(&self.config.keyed_tasks));
        }
        match self.state.claims.uploaded {
            Some(_) => self.record(Record::Claims(claims::Record::Uploaded(None))),
            None => Ok(()),
        }
    }

    pub(super) fn advance_claims(&mut self) -> Result {
        self.join_claims()?;
        self.advance_partings()?;
        if self.claims.is_none() {
            return Ok(());
        }
        self.advance_coordinator()?;
        while let Some(event) = self.claims().claimant.poll_event() {
            self.obey_claimant(event)?;
        }
        self.answer_commands();
        self.draft_batch()?;
        self.tell_the_parked();
        let now = self.now.tick;
        while let Some(command) = self.claims().claimant.poll_command(now) {
            self.commands.push_back(command);
        }
        Ok(())
    }

    pub(super) fn handle_claims_committed(&mut self, due: Due) {
        if let Due::Batch(number) = due {
            self.partings.handle_committed(number, self.now.tick);
        }
        if let Some(claims) = &mut self.claims {
            claims.handle_committed(due, self.now.tick);
        }
    }

    /// Whether the job has yet to get a fresh answer to a spend, or to meet a [`Self::veto`].
    pub(super) fn awaits_spend(&self, job: JobId) -> bool {
        self.claims.as_ref().is_some_and(|it| it.claimant.ruling(job, self.now.tick).is_none())
            && self.consumes(job)
            && self.state.jobs[&job].key_scope.is_some()
            && !self.is_left_out()
    }

    pub(super) fn spend(&mut self, job: JobId) -> Result {
        if !self.claims().claimant.is_spending(job)
            && let Some(key) = self.key_of(job)?
        {
            self.claims().claimant.spend(job, key);
        }
        Ok(())
    }

    /// The job is about to end without having started, so its key may go to another worker.
    pub(super) fn free_claim(&mut self, job: JobId) -> Result {
        if let Some(key) = self.key_left_in_doubt(job)? {
            // The ledger now keeps it from starting here.
            self.record(Record::Claims(claims::Record::Settled(key)))?;
        }
        if self.config.fleet.is_none() || self.state.jobs[&job].key_scope.is_none() {
            return Ok(());
        }
        let is_left_out = self.is_left_out();
        for key in self.claimed_forms(job)? {
            self.doubt(key)?;
            if let Some(claims) = &mut self.claims {
                claims.claimant.settle(key);
                if !is_left_out {
                    claims.withhold(key, job);
                }
            }
        }
        Ok(())
    }

    /// Its outcome sends a reagent elsewhere, and the key is not free yet.
    pub(super) fn awaits_its_key(&self, job: &JobId) -> bool {
        self.claims.as_ref().is_some_and(|claims| claims.withheld_jobs.contains_key(job))
    }

    /// Why the worker should not take these settings yet, if they leave its fleet.
    pub(super) fn unfreed_keys(&self, config: &Config) -> Option<String> {
        let next = config.fleet.as_ref().map(|it| it.fleet);
        let count = self.claims.as_ref().filter(|it| Some(it.fleet) != next)?.withheld_jobs.len();
        (count > 0).then(|| {
            format!(
                "jobs have ended unstarted ({count} of them), and their users would be told to go \
                 elsewhere while their keys stay claimed. Let the fleet's coordinator answer first"
            )
        })
    }

    /// Why an accepted job must not start: another worker may have used its key.
    pub(super) fn veto(&mut self, job: JobId) -> Result<Option<String>> {
        let rival = self.state.claims.rivals.get(&job).map(|&rival| self.name_in_fleet(rival));
        let taken = rival.map(|it| format!("the worker {it} has its key too, and may have run it"));
        Ok(self.roster_veto(job)?.map(Into::into).or(taken))
    }

    /// Whether the job's key names something that is consumed.
    pub(super) fn consumes(&self, job: JobId) -> bool {
        self.state.jobs[&job].key_scope == Some(KeyScope::Worker)
            || self.scheduler.get(&job).is_some_and(|it| self.requires_key(it.task()))
    }

    /// By the coordinator's roster, or by this worker's.
    fn roster_veto(&mut self, job: JobId) -> Result<Option<&'static str>> {
        if self.consumes(job)
            && (self.is_claimed_in_former_fleet(job)? || self.key_left_in_doubt(job)?.is_some())
        {
            return Ok(Some(LEFT));
        }
        let is_claimed = self.claims.is_some() && self.consumes(job);
        let keys = if is_claimed { self.claimed_forms(job)? } else { Vec::new() };
        let Some(claims) = self.claims.as_ref().filter(|_| !keys.is_empty()) else {
            return Ok(None);
        };
        let own = self.identity.address();
        let is_freed =
            |view: &View| keys.iter().any(|&key| view.freed.contains(&(own, view.namer.name(key))));
        Ok(match claims.claimant.ruling(job, self.now.tick) {
            _ if self.is_left_out() => Some(REMOVED),
            Some(coordinator::Ruling::Removed) => Some(REMOVED),
            Some(coordinator::Ruling::Freed) => Some(FREED),
            _ => claims.view.as_ref().is_some_and(is_freed).then_some(FREED),
        })
    }

    /// There are none unless its key names something consumed.
    fn claimed_forms(&mut self, job: JobId) -> Result<Vec<Family>> {
        let key = if self.shared_family(job)?.is_some() { self.key_of(job)? } else { None };
        Ok(key.map_or(Vec::new(), |key| families(&key).collect()))
    }

    /// This key, and those of which it is the bare form.
    fn twins(&self, key: Family) -> Vec<Family> {
        let padded = self.state.keys.padded(key).into_iter().map(|it| it.id.family());
        [key].into_iter().chain(padded).collect()
    }

    /// The job's key, if the worker left a fleet while it was asking for that.
    fn key_left_in_doubt(&mut self, job: JobId) -> Result<Option<Family>> {
        let own = self.own_fleet();
        if self.state.fleet.fleets().all(|(fleet, _)| Some(fleet) == own) {
            return Ok(None);
        }
        Ok(self.shared_family(job)?.filter(|&key| self.state.claims.is_left_in_doubt(key, own)))
    }

    fn own_fleet(&self) -> Option<Address> {
        self.config.fleet.as_ref().map(|membership| membership.fleet)
    }

    /// Such a worker can no longer read who the coordinator is.
    fn is_left_out(&self) -> bool {
        self.roster().is_some_and(|roster| roster.is_left_out())
    }

    fn claims(&mut self) -> &mut Claims {
        self.claims.as_mut().expect("the worker is in a fleet")
    }

    fn new_claims(&mut self, fleet: Address) -> Result<Claims> {
        self.state.books.entry(fleet).or_default();
        let saved = &self.state.claims;
        let doubts = saved.doubts.keys().filter(|&&it| !saved.is_left_in_doubt(it, Some(fleet)));
        let doubts = BTreeSet::from_iter(doubts.copied());
        let mut claims = Claims {
            fleet,
            view: None,
            claimant: Claimant::new(self.identity.clone(), doubts.clone(), self.rng.fork()),
            coordinator: Coordinator::new(self.identity.clone(), self.rng.fork()),
            parked: Default::default(),
            commands: Vec::new(),
            withheld: BTreeSet::new(),
            withheld_jobs: BTreeMap::new(),
            tags: Default::default(),
            owes_census: false,
        };
        for key in doubts {
            let jobs = self.twins(key).into_iter().flat_map(|it| self.state.keys.jobs_of(it));
            for job in Vec::from_iter(jobs) {
                let known = self.state.jobs[&job];
                if known.phase == Phase::Ended
                    && self.outcome(job, known)?.started == Some(false)
                    && self.shared_family(job)?.is_some()
                {
                    claims.withhold(key, job);
                }
            }
        }
        Ok(claims)
    }

    fn has_uploaded_keys(&self) -> bool {
        let uploaded = self.state.claims.uploaded.as_ref().map(|(fleet, tasks)| (*fleet, tasks));
        uploaded == self.config.fleet.as_ref().map(|it| (it.fleet, &self.config.keyed_tasks))
    }

    fn draft_batch(&mut self) -> Result {
        let (now, mut claims) = (self.now.tick, self.claims.take());
        let draft = match claims.as_deref_mut() {
            Some(Claims { claimant, view: Some(view), .. }) => claimant.poll_draft(view, self, now),
            _ => Ok(None),
        };
        self.claims = claims;
        let Some(Draft { number, doubts, needs_entry }) = draft? else { return Ok(()) };
        let Claims { claimant, parked, .. } = self.claims();
        // The coordinator's clock may be wrong, so it gets to turn a batch back only once.
        let deadlines = doubts.iter().filter_map(|&key| parked.deadline_ms(key));
        claimant.set_deadline(deadlines.min().filter(|_| !needs_entry));
        doubts.into_iter().try_for_each(|key| self.doubt(key))?;
        if needs_entry {
            self.reserve(0)?;
        }
        self.after_commit(Step::Claims(Due::Batch(number)));
        Ok(())
    }

    fn obey_claimant(&mut self, event: Event) -> Result {
        match event {
            Event::Call(call) => self.answer_own_call(&call),
            Event::Settled(key) => self.note_settled(key),
            Event::Hold(key, ruling) => self.conclude(key, ruling),
            Event::Spend(job, coordinator::Ruling::Taken(rival)) => self.note_rival(job, rival),
            Event::Spend(..) => Ok(()),
            Event::Uploaded(tasks) => self.note_uploaded(tasks),
            Event::Agreed(tasks) => self.note_agreed(tasks),
            Event::UploadWanted => self.forget_upload(),
            Event::RosterWanted => {
                self.read_roster_soon();
                Ok(())
            }
        }
    }

    fn doubt(&mut self, key: Family) -> Result {
        match self.state.claims.doubts.contains_key(&key) {
            true => Ok(()),
            false => self.record(Record::Claims(claims::Record::Doubt(key, self.own_fleet()))),
        }
    }

    fn note_settled(&mut self, key: Family) -> Result {
        let claims = self.claims();
        if claims.claimant.is_unsettled(key) {
            return Ok(());
        }
        let jobs = (key, JobId([0; 32]))..=(key, JobId([0xff; 32]));
        for (_, job) in Vec::from_iter(claims.withheld.extract_if(jobs, |_| true)) {
            let all = &mut self.claims().withheld_jobs;
            if all.get_mut(&job).is_none_or(|left| left.remove(&key) && left.is_empty()) {
                all.remove(&job);
                self.publish_outcome(job);
            }
        }
        let is_left = self.state.claims.is_left_in_doubt(key, self.own_fleet());
        match is_left || self.claims().parked.contains(key) {
            true => Ok(()),
            false => self.record(Record::Claims(claims::Record::Settled(key))),
        }
    }

    fn note_rival(&mut self, job: JobId, rival: Address) -> Result {
        let Some(is_queued) = self.scheduler.get(&job).map(Active::is_queued) else {
            return Ok(());
        };
        // Any other meets this at its start, which may follow a restart.
        self.record(Record::Claims(claims::Record::Rival(job, rival)))?;
        match self.veto(job)?.filter(|_| is_queued) {
            Some(why) => self.end(job, unstarted(State::Failed, &why)),
            None => Ok(()),
        }
    }

    fn note_uploaded(&mut self, tasks: Vec<String>) -> Result {
        if tasks != self.config.keyed_tasks {
            return Ok(());
        }
        tracing::info!("the fleet has this worker's spent keys");
        self.claims().claimant.set_upload_due(None);
        // The upload has spent their keys, and this tells their users early of any rival.
        let waiting =
            self.scheduler.jobs().filter(|(job, it)| it.is_queued() && self.awaits_spend(*job));
        for job in Vec::from_iter(waiting.map(|(job, _)| job)) {
            self.key_of(job)?
                .into_iter()
                .for_each(|it| self.claims().claimant.look_for_rival(job, it));
        }
        let scope = (self.claims().fleet, tasks);
        self.record(Record::Claims(claims::Record::Uploaded(Some(scope))))
    }

    fn name_in_fleet(&self, worker: Address) -> String {
        let name = self.roster().and_then(|roster| roster.name_of(Kind::Worker, worker));
        name.map_or_else(|| worker.to_string(), Into::into)
    }
}

impl<D: Disk> Ledger for Worker<D> {
    type Error = super::Error;

    /// By the entry that says what became of each, so that every entry is read about once.
    fn keys(&self) -> Vec<Family> {
        let entry = |home, scope| match home {
            KeyHome::Spent(seq) => seq,
            KeyHome::Job(job) if scope == Some(KeyScope::Worker) => self.state.jobs[&job].last_seq,
            KeyHome::Job(job) => self.state.jobs[&job].first_seq,
        };
        let all = self.state.keys.families().chain(self.state.keys.bare_forms());
        let all = all.map(|(key, home, scope)| (entry(home, scope), key));
        let mut all = Vec::from_iter(all);
        all.sort_unstable_by_key(|&it| Reverse(it));
        all.into_iter().map(|(_, key)| key).collect()
    }

    fn usage(&mut self, key: Family) -> Result<Usage> {
        let twins = self.twins(key);
        let most = |most, twin| Ok(self.usage_of(twin)?.max(most));
        twins.into_iter().try_fold(Usage::Unknown, most)
    }

    fn lineages(&mut self, key: Family) -> Result<Vec<Lineage>> {
        self.twins(key).into_iter().filter_map(|twin| self.lineage_of(twin).transpose()).collect()
    }

    fn has_forgotten(&self) -> bool {
        self.state.forgot_ms.is_some() && !self.may_have_lost_keys()
    }

    fn may_lack_own_keys(&self) -> bool {
        self.open_gap() >= Some(Gap::Own)
    }

    fn has_orphans(&self) -> bool {
        self.fleet.has_orphans()
    }

    fn is_unfinished(&self, job: JobId) -> bool {
        self.scheduler.get(&job).is_some()
    }
}
