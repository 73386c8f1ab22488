//! In a fleet, a reagent's key is accepted only once this worker has won its claim.
//!
//! A key is journalled as *in doubt* before its claim changes. Whatever is in doubt, and no attempt
//! is writing, is settled: the mirrors get what the ledger says. That withdraws an attempt, frees a
//! job that never started, and cleans up after a crash.
//!
//! `requests` holds what waits for a claim, `contest` judges the answers, `upload` brings in the
//! keys that were spent without one, and `recheck` looks again before a start.

mod contest;
mod recheck;
mod requests;
mod upload;

pub use requests::Ruling;

use super::{Result, Worker};
use crate::state::{claims, record::Record};
use contest::{Attempt, Group, Judge, Next};
use requests::Waiters;
use sealrun_protocol::{
    Address, JobId, KeyName, backoff,
    claims::{Batch, Claim, Family, Namer, Rounds, Seen, Step},
    route::LinkEvent,
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

/// With every numbering of each, their names still fit in one query.
const KEYS_PER_ROUND: usize = 64;
/// Past this, keys gather for larger rounds.
const MAX_ROUNDS: usize = 32;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const GENERATION_INTERVAL: Duration = Duration::from_secs(30);
const LEFT_OUT: &str = "the worker was removed from its fleet, so it cannot tell whether the key \
                        was freed for others. Its owner can take `fleet` out of worker.toml";

pub struct Claims {
    fleet: Address,
    /// `None` until the worker has seen a roster.
    namer: Option<Namer>,
    attempts: BTreeMap<Family, (Attempt, Waiters)>,
    /// Attempts that need a stamp, oldest first, and those that have one.
    fresh: VecDeque<Family>,
    writing: BTreeSet<Family>,
    /// Doubts that are to be settled, and the stamp under which each of the others is.
    unsettled: BTreeSet<Family>,
    settling: BTreeMap<Family, u64>,
    /// Each waits for its commit, the roster or its time, and then has a round.
    errands: Vec<(Errand, Duration)>,
    rounds: Rounds<Errand>,
    /// Outcomes that send a reagent elsewhere, and so wait until its claim is free.
    withheld: BTreeSet<(Family, JobId)>,
    withheld_jobs: BTreeSet<JobId>,
    parked: requests::Parked,
    rechecks: BTreeMap<JobId, recheck::Recheck>,
    upload: upload::Upload,
    /// The nodes that the relay last listed as down.
    away: Vec<String>,
    is_calling_roll: bool,
}

enum Errand {
    /// With the number of pauses so far.
    Contest(Group, u32),
    Settle(Claim, Vec<Family>),
    Upload(Claim, Vec<KeyName>),
    /// Whether the mirrors still have the upload, and these keys.
    Check(Vec<Family>),
    /// Whose uploads they have.
    Marks,
    Recheck(JobId),
    /// Whether each of the relay's disks has been filled.
    Roll,
    /// Which generation it is. An idle worker may miss a reboot, and the others wait for its mark.
    Generation,
}

impl<D: Disk> Worker<D> {
    pub(super) fn handle_claims_link(&mut self, event: &LinkEvent) {
        let Some(claims) = &mut self.claims else { return };
        claims.rounds.handle_link(event, self.now.tick);
        let mut is_back = *event == LinkEvent::Up;
        if let LinkEvent::Mirrors(list) = event {
            let away = list.iter().filter(|it| !it.up).map(|it| format!("{:?}", it.node));
            let were_away = mem::replace(&mut claims.away, away.collect());
            is_back = were_away.iter().any(|node| !claims.away.contains(node));
            let looks = claims.errands.iter_mut().filter(|it| matches!(it.0, Errand::Generation));
            looks.for_each(|(_, at)| *at = Duration::ZERO);
        }
        // A node may have gone back while it was out of reach.
        if is_back {
            claims.upload.is_checked = false;
            claims.rounds.forget_answers();
        }
    }

    /// Says which nodes hold up the roster or the claims, if any do.
    pub(super) fn awaited_nodes(&self) -> Option<String> {
        let claims = self.claims.as_ref().filter(|claims| !claims.away.is_empty())?;
        (self.is_roster_stale() || claims.rounds.is_stalled()).then(|| {
            format!(
                "the relay's nodes {}. A fleet needs most nodes, and all of them after one has been \
                 rebooted or restored. Bring them back. Only if one is gone for good, have the \
                 relay's host run `sealrun relay forget URL`",
                claims.away.join(", ")
            )
        })
    }

    pub(super) fn advance_claims(&mut self) -> Result {
        self.join_claims()?;
        self.tell_the_parked();
        if !self.can_claim() {
            return Ok(());
        }
        self.review_registers()?;
        self.pause_if_gap()?;
        while let Some((errand, seen, generation)) = self.claims().rounds.poll_done() {
            match errand {
                Errand::Contest(group, pauses) => self.judge(group, pauses, seen)?,
                Errand::Settle(claim, keys) => self.note_settled(claim, keys)?,
                Errand::Upload(..) => self.claims().upload.open -= 1,
                Errand::Check(_) => self.check_upload(&seen)?,
                Errand::Marks => self.note_marks(&seen),
                Errand::Recheck(job) => self.note_looked(job, seen),
                Errand::Generation => {
                    let at = self.now.tick + GENERATION_INTERVAL;
                    self.claims().errands.push((Errand::Generation, at));
                    // A check must first say whether claims are missing, and shows it too.
                    if self.claims().upload.checks > 0 {
                        continue;
                    }
                }
                Errand::Roll => {
                    let claims = self.claims.as_mut().expect("the worker is in a fleet");
                    claims.is_calling_roll = false;
                    self.journal.confirm_registers(claims.rounds.restores())?;
                }
            }
            self.note_generation(generation)?;
        }
        self.begin_check()?;
        self.advance_rechecks()?;
        while self.claims().has_room() && !self.claims().fresh.is_empty() {
            self.intend()?;
        }
        while self.claims().has_room() && !self.claims().unsettled.is_empty() {
            self.settle()?;
        }
        self.advance_upload()?;
        self.send_errands();
        Ok(())
    }

    fn review_registers(&mut self) -> Result {
        let claims = self.claims.as_mut().expect("the worker is in a fleet");
        if self.journal.review_registers(claims.rounds.restores())?
            && !mem::replace(&mut claims.is_calling_roll, true)
        {
            claims.rounds.call_roll(Errand::Roll, self.now.tick);
        }
        Ok(())
    }

    pub(super) fn claims_timeout(&self) -> Option<Duration> {
        let claims = self.claims.as_ref()?;
        let pauses = claims.errands.iter().map(|(_, at)| *at).filter(|&at| at > self.now.tick);
        let has_work = self.can_upload() || claims.has_room() && !claims.unsettled.is_empty();
        let own =
            pauses.chain(has_work.then_some(self.now.tick)).chain(claims.rounds.poll_timeout());
        own.filter(|_| self.can_claim()).chain(claims.parked.tell_at).min()
    }

    /// The job is about to end without having started, so its key may go to another worker.
    pub(super) fn free_claim(&mut self, job: JobId) -> Result {
        if self.config.fleet.is_none() || self.state.jobs[&job].key_scope.is_none() {
            return Ok(());
        }
        let Some(key) = self.shared_family(job)? else { return Ok(()) };
        self.doubt(key)?;
        if let Some(claims) = &mut self.claims {
            claims.unsettled.insert(key);
            claims.withhold(key, job);
        }
        Ok(())
    }

    pub(super) fn is_withheld(&self, job: &JobId) -> bool {
        self.claims.as_ref().is_some_and(|claims| claims.withheld_jobs.contains(job))
    }

    /// Why an accepted job must not start: another worker may have used its key.
    pub(super) fn veto(&mut self, job: JobId) -> Result<Option<String>> {
        let rival = self.state.claims.rivals.get(&job).map(|&rival| self.name_in_fleet(rival));
        let taken = rival.map(|it| format!("the worker {it} has its key too, and may have run it"));
        Ok(self.roster_veto(job)?.map(Into::into).or(taken))
    }

    fn roster_veto(&mut self, job: JobId) -> Result<Option<&'static str>> {
        let Some(&Claims { fleet, namer: Some(namer), .. }) = self.claims.as_deref() else {
            return Ok(None);
        };
        let key = if self.consumes(job) { self.shared_family(job)? } else { None };
        let (own, roster) = (self.identity.address(), self.state.fleet.roster(fleet));
        if key.is_some() && roster.is_some_and(|it| it.is_left_out()) {
            return Ok(Some(LEFT_OUT));
        }
        let is_freed = key.zip(roster).is_some_and(|(key, it)| it.has_freed(own, namer.name(key)));
        Ok(is_freed.then_some("the fleet's administrator has freed its key for other workers"))
    }

    fn claims(&mut self) -> &mut Claims {
        self.claims.as_mut().expect("the worker is in a fleet")
    }

    fn can_claim(&self) -> bool {
        self.claims.as_ref().is_some_and(|it| it.namer.is_some()) && !self.is_roster_stale()
    }

    /// Follows the settings into and out of a fleet.
    pub(super) fn join_claims(&mut self) -> Result {
        let fleet = self.config.fleet.as_ref().map(|membership| membership.fleet);
        if self.claims.as_ref().map(|claims| claims.fleet) != fleet {
            let new = fleet.map(|fleet| Claims::new(fleet, Rounds::new(self.rng.fork())));
            let old = mem::replace(&mut self.claims, new.map(Box::new));
            old.into_iter().flat_map(|it| it.withheld_jobs).for_each(|it| self.publish_outcome(it));
            if let Some(claims) = &mut self.claims {
                claims.upload.generation = self.state.claims.basis.map_or(0, |it| it.1);
                claims.errands.push((Errand::Generation, self.now.tick + GENERATION_INTERVAL));
                claims.unsettled.clone_from(&self.state.claims.doubts);
                for &key in &self.state.claims.doubts {
                    self.state.keys.jobs_of(key).for_each(|job| claims.withhold(key, job));
                }
            }
        }
        if let Some(claims) = self.claims.as_mut().filter(|claims| claims.namer.is_none()) {
            let roster = self.state.fleet.roster(claims.fleet);
            claims.namer = roster.and_then(|roster| Namer::of(claims.fleet, roster));
        }
        self.doubt_upload()
    }

    fn doubt(&mut self, key: Family) -> Result {
        self.claims.iter_mut().for_each(|claims| _ = claims.settling.remove(&key));
        match self.state.claims.doubts.contains(&key) {
            true => Ok(()),
            false => self.record(Record::Claims(claims::Record::Doubt(key))),
        }
    }

    fn clear(&mut self, key: Family) -> Result {
        let claims = self.claims();
        let jobs = (key, JobId([0; 32]))..=(key, JobId([0xff; 32]));
        for (_, job) in Vec::from_iter(claims.withheld.extract_if(jobs, |_| true)) {
            self.claims().withheld_jobs.remove(&job);
            self.publish_outcome(job);
        }
        self.record(Record::Claims(claims::Record::Settled(key)))
    }

    fn publish_outcome(&mut self, job: JobId) {
        let known = self.state.jobs.get(&job);
        if known.is_some_and(|it| it.phase.is_final() && it.last_seq <= self.journal.committed()) {
            self.sessions.publish_stored(job);
        }
    }

    /// Ends an entry. A claim with its number leaves once all that led to it is committed.
    fn stamp(&mut self) -> Result<u64> {
        self.reserve(0)?;
        self.append_batch()?;
        Ok(self.journal.last_seq())
    }

    fn intend(&mut self) -> Result {
        let claims = self.claims();
        let mut names = 0;
        // A key with several numbers has hundreds of lookalikes.
        let fits = |key: &&Family| {
            names += claims.attempts.get(*key).map_or(1, |(attempt, _)| attempt.names.len());
            names <= sealrun_protocol::claims::MAX_NAMES
        };
        let count = claims.fresh.iter().take(KEYS_PER_ROUND).take_while(fits).count();
        let keys = Vec::from_iter(claims.fresh.drain(..count));
        claims.writing.extend(&keys);
        keys.iter().for_each(|key| _ = claims.unsettled.remove(key));
        keys.iter().try_for_each(|&key| self.doubt(key))?;
        let claim = Some(Claim { stamp: self.stamp()?, step: Step::Intend });
        self.claims().contest(Group { claim, keys, roster_after: None }, 0, Duration::ZERO);
        Ok(())
    }

    fn settle(&mut self) -> Result {
        let (mut taken, mut free) = (Vec::new(), Vec::new());
        while taken.len() + free.len() < KEYS_PER_ROUND
            && let Some(key) = self.claims().unsettled.pop_first()
        {
            // An attempt leaves its key to be settled when it stops writing.
            if !self.claims().writing.contains(&key) {
                if self.holds(key)? { &mut taken } else { &mut free }.push(key);
            }
        }
        let (stamp, claims) = (self.stamp()?, self.claims());
        for (step, keys) in [(Step::Take, taken), (Step::Free, free)] {
            claims.settling.extend(keys.iter().map(|&key| (key, stamp)));
            let errand = (!keys.is_empty()).then_some(Errand::Settle(Claim { stamp, step }, keys));
            claims.errands.extend(errand.map(|errand| (errand, Duration::ZERO)));
        }
        Ok(())
    }

    fn note_settled(&mut self, claim: Claim, keys: Vec<Family>) -> Result {
        for key in keys {
            if self.claims().settling.get(&key) == Some(&claim.stamp) {
                self.claims().settling.remove(&key);
                self.clear(key)?;
            }
        }
        Ok(())
    }

    fn judge(&mut self, group: Group, pauses: u32, seen: Seen) -> Result {
        let (own, now) = (self.identity.address(), self.now.tick);
        let claims = self.claims.as_mut().expect("the worker is in a fleet");
        let roster = self.state.fleet.roster(claims.fleet).expect("it has a namer");
        let judge = Judge { own, roster, now };
        let (mut seen, mut sorted) = (seen.into_iter(), BTreeMap::<_, Vec<_>>::new());
        for key in &group.keys {
            let (attempt, _) = claims.attempts.get_mut(key).expect("only its verdict ends it");
            sorted.entry(judge.next(&group, attempt, &mut seen)).or_default().push(*key);
        }
        let later = now + self.rng.jitter(backoff(FIRST_PAUSE, pauses, LONGEST_PAUSE));
        for (next, keys) in sorted {
            let claims = self.claims();
            if !matches!(next, Next::Take | Next::Persist) {
                let stopped = keys.iter().filter(|key| claims.writing.remove(key));
                claims.unsettled.extend(stopped.filter(|_| next != Next::Won));
            }
            let with = |claim, roster_after, keys| Group { claim, keys, roster_after };
            match next {
                Next::Won => keys.into_iter().try_for_each(|key| self.conclude(key, None))?,
                Next::Lost(to) => {
                    keys.into_iter().try_for_each(|it| self.conclude(it, Some(to)))?
                }
                Next::Begin => claims.fresh.extend(keys),
                Next::Take => {
                    let take = group.claim.map(|claim| Claim { step: Step::Take, ..claim });
                    claims.contest(with(take, None, keys), pauses, now);
                }
                Next::Persist => claims.contest(with(group.claim, None, keys), pauses + 1, later),
                Next::Look => claims.contest(with(None, None, keys), pauses + 1, later),
                Next::LookAfterRoster => {
                    claims.contest(with(None, Some(now), keys), pauses + 1, later);
                }
            }
        }
        Ok(())
    }

    fn send_errands(&mut self) {
        let (now, committed, roster_at) =
            (self.now.tick, self.journal.committed(), self.roster_read_at());
        let claims = self.claims.as_mut().expect("the worker is in a fleet");
        let namer = claims.namer.expect("it can claim");
        let mut needs_roster = false;
        let is_ready = |(errand, at): &mut (Errand, Duration)| {
            let is_stale =
                matches!(errand, Errand::Contest(it, _) if it.roster_after >= Some(roster_at));
            needs_roster |= is_stale;
            *at <= now && !is_stale && errand.claim().is_none_or(|it| it.stamp <= committed)
        };
        for (errand, _) in claims.errands.extract_if(.., is_ready) {
            let named = |keys: &[Family]| Vec::from_iter(keys.iter().map(|&key| namer.name(key)));
            let (names, look) = match &errand {
                Errand::Contest(Group { keys, .. }, _) => {
                    let all = keys.iter().flat_map(|key| &claims.attempts[key].0.names);
                    (named(keys), all.copied().collect())
                }
                Errand::Settle(_, keys) => (named(keys), Vec::new()),
                Errand::Upload(_, names) => (names.clone(), Vec::new()),
                Errand::Check(keys) => (Vec::new(), [named(keys), vec![namer.uploaded()]].concat()),
                Errand::Marks => (Vec::new(), vec![namer.uploaded_in(claims.upload.generation)]),
                Errand::Recheck(job) => (Vec::new(), claims.rechecks[job].names.clone()),
                Errand::Roll | Errand::Generation => Default::default(),
            };
            let put = errand.claim().map(|claim| Batch::new(claim, names, &self.identity));
            claims.rounds.begin(errand, put, look, now);
        }
        claims.rounds.handle_timeout(now);
        self.commands.extend(std::iter::from_fn(|| claims.rounds.poll_command()));
        if needs_roster {
            self.read_roster_soon();
        }
    }
}

impl Claims {
    fn new(fleet: Address, rounds: Rounds<Errand>) -> Self {
        let (namer, attempts, fresh, writing, unsettled, settling, errands) = Default::default();
        let (withheld, withheld_jobs, parked, rechecks) = Default::default();
        Self {
            fleet,
            namer,
            attempts,
            fresh,
            writing,
            unsettled,
            settling,
            errands,
            rounds,
            withheld,
            withheld_jobs,
            parked,
            rechecks,
            upload: Default::default(),
            away: Vec::new(),
            is_calling_roll: false,
        }
    }

    /// Errands that pause for a rival do not count, or they could keep a withdrawal out.
    fn has_room(&self) -> bool {
        let writes =
            self.errands.iter().filter(|(errand, at)| errand.claim().is_some() && at.is_zero());
        writes.count() + self.rounds.count() < MAX_ROUNDS
    }

    fn contest(&mut self, group: Group, pauses: u32, at: Duration) {
        self.errands.push((Errand::Contest(group, pauses), at));
    }

    fn withhold(&mut self, key: Family, job: JobId) {
        self.withheld.insert((key, job));
        self.withheld_jobs.insert(job);
    }
}

impl Errand {
    fn claim(&self) -> Option<Claim> {
        match self {
            Self::Contest(group, _) => group.claim,
            Self::Settle(claim, _) | Self::Upload(claim, _) => Some(*claim),
            Self::Check(_) | Self::Marks | Self::Recheck(_) | Self::Roll | Self::Generation => None,
        }
    }
}
