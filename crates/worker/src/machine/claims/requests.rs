//! The requests that wait for a claim. Nothing is recorded of them, and each is judged anew.

use super::{Claims, contest::Attempt};
use crate::{
    machine::{
        Result, Worker, admission::Inputs, ending::unstarted, scheduler::Active, sessions::Caller,
    },
    state::{claims, record::Record},
};
use sealrun_protocol::{
    Address, JobId,
    claims::Family,
    codec,
    fleet::Kind,
    job::{State, VerifiedRequest},
    message::{Wait, WorkerMessage},
};
use sealrun_storage::Disk;
use std::{mem, time::Duration};

const MAX_PARKED_BYTES: usize = 32 << 20;
/// What a request takes besides its body, which is kept twice.
const OVERHEAD_BYTES: usize = 2048;
/// Any more ask again by themselves.
const MAX_CALLERS: usize = 32;
/// Until then a client takes the silence for a commit.
const QUIET: Duration = Duration::from_secs(2);

/// What the fleet says of a request that would be accepted.
pub enum Ruling {
    Open,
    /// To the worker with this name and address.
    Lost(String, Address),
    Unclaimed,
}

#[derive(Default)]
pub struct Parked {
    bytes: usize,
    pub tell_at: Option<Duration>,
    /// While a key's requests are judged: that key, the worker that has it if another does, and
    /// whether any of them has been accepted.
    verdict: Option<(Family, Option<Address>, bool)>,
}

#[derive(Default)]
pub struct Waiters {
    requests: Vec<Waiter>,
    /// Accepted without a claim.
    pub jobs: Vec<JobId>,
}

struct Waiter {
    /// Every command of a home sends its open requests, so there may be several.
    callers: Vec<Caller>,
    request: VerifiedRequest,
    cancel: bool,
    since: Duration,
    is_told: bool,
}

impl<D: Disk> Worker<D> {
    /// For a key that would be spent for the whole worker. After [`Ruling::Open`], accept it.
    pub(in crate::machine) fn ruling(&mut self, key: &str) -> Ruling {
        if self.config.fleet.is_none() {
            return Ruling::Open;
        }
        let verdict = self.claims.as_mut().and_then(|claims| claims.parked.verdict.as_mut());
        match verdict.filter(|verdict| verdict.0 == Family::of(key)) {
            None => Ruling::Unclaimed,
            Some(&mut (_, Some(rival), _)) => Ruling::Lost(self.name_in_fleet(rival), rival),
            Some((_, None, is_used)) => {
                *is_used = true;
                Ruling::Open
            }
        }
    }

    pub(in crate::machine) fn claim(
        &mut self,
        caller: Caller,
        request: VerifiedRequest,
        cancel: bool,
    ) -> Result {
        self.join_claims()?;
        let (job, now, can_claim) = (request.job(), self.now.tick, self.can_claim());
        let Claims { namer, attempts, fresh, parked, .. } = self.claims();
        let key = request.key.as_deref().expect("only a key is claimed");
        let family = Family::of(key);
        // Such an attempt only looks, and so cannot win a key that has been forgotten meanwhile.
        let can_claim = can_claim && attempts.get(&family).is_none_or(|it| !it.0.is_taken);
        let waiters = attempts.get_mut(&family).into_iter().flat_map(|it| &mut it.1.requests);
        let why = match (waiters.into_iter().find(|it| it.request.job() == job), *namer) {
            (Some(known), _) => {
                known.cancel |= cancel;
                known.callers.retain(|it| it.session != caller.session);
                let has_room = known.callers.len() < MAX_CALLERS;
                known.callers.extend(has_room.then_some(caller));
                (known.is_told || !has_room).then_some(Wait::Claim)
            }
            _ if parked.bytes > MAX_PARKED_BYTES => Some(Wait::Busy),
            (None, Some(namer)) if can_claim => {
                let (_, waiters) = attempts.entry(family).or_insert_with(|| {
                    fresh.push_back(family);
                    (Attempt { names: namer.rivals(key), ..Attempt::default() }, Waiters::default())
                });
                parked.bytes += bytes(&request);
                parked.tell_at.get_or_insert(now + QUIET);
                let (callers, since) = (vec![caller], now);
                waiters.requests.push(Waiter { callers, request, cancel, since, is_told: false });
                None
            }
            (None, _) => Some(Wait::Claim),
        };
        if let Some(why) = why {
            self.sessions.send(caller.session, WorkerMessage::NotNow(job, why));
        }
        Ok(())
    }

    pub(super) fn tell_the_parked(&mut self) {
        let Some(Claims { attempts, parked, .. }) = self.claims.as_deref_mut() else { return };
        if parked.tell_at.take_if(|at| *at <= self.now.tick).is_none() {
            return;
        }
        let all = attempts.values_mut().flat_map(|(_, waiters)| &mut waiters.requests);
        for waiter in all.filter(|waiter| !waiter.is_told) {
            waiter.is_told = waiter.since + QUIET <= self.now.tick;
            if waiter.is_told {
                let message = WorkerMessage::NotNow(waiter.request.job(), Wait::Claim);
                waiter
                    .callers
                    .iter()
                    .for_each(|it| self.sessions.send(it.session, message.clone()));
            } else {
                parked.tell_at = Some(self.now.tick + QUIET);
            }
        }
    }

    /// The attempt is over. `rival` has the key, if this worker has lost it.
    pub(super) fn conclude(&mut self, key: Family, rival: Option<Address>) -> Result {
        let claims = self.claims();
        let (attempt, waiters) = claims.attempts.remove(&key).expect("it has one verdict");
        claims.upload.open -= waiters.jobs.len();
        claims.parked.verdict = Some((key, rival, false));
        for Waiter { callers, request, cancel, .. } in waiters.requests {
            let job = request.job();
            self.claims().parked.bytes -= bytes(&request);
            let inputs = if self.uploads.is_stored(job) { Inputs::Stored } else { Inputs::Unseen };
            for caller in callers {
                if !self.answer_known(caller, job, cancel)? {
                    self.admit(caller, request.clone(), cancel, inputs)?;
                }
            }
        }
        let is_used = mem::take(&mut self.claims().parked.verdict).is_some_and(|it| it.2);
        for (job, rival) in waiters.jobs.into_iter().filter_map(|job| Some((job, rival?))) {
            let Some(is_queued) = self.scheduler.get(&job).map(Active::is_queued) else { continue };
            // Any other meets this at its start, which may follow a restart.
            self.record(Record::Claims(claims::Record::Rival(job, rival)))?;
            if is_queued && let Some(why) = self.veto(job)? {
                self.end(job, unstarted(State::Failed, &why))?;
            }
        }
        if rival.is_some() || attempt.is_taken {
            return Ok(());
        } else if is_used && !self.claims().unsettled.contains(&key) {
            return self.clear(key);
        }
        self.claims().unsettled.insert(key);
        Ok(())
    }

    pub(super) fn name_in_fleet(&self, worker: Address) -> String {
        let name = self.roster().and_then(|roster| roster.name_of(Kind::Worker, worker));
        name.map_or_else(|| worker.to_string(), Into::into)
    }
}

fn bytes(request: &VerifiedRequest) -> usize {
    2 * codec::encoded_len(&**request) + OVERHEAD_BYTES
}
