//! The requests that wait for their keys to be held. Nothing is recorded of them.

use crate::machine::sessions::Caller;
use sealrun_protocol::{
    Address, JobId, SessionId, codec, coordinator::Family, job::VerifiedRequest,
};
use std::{collections::BTreeMap, time::Duration};

const MAX_BYTES: usize = 32 << 20;
/// What a request takes besides its body, which is kept twice.
const OVERHEAD_BYTES: usize = 2048;
/// Any more ask again by themselves.
const MAX_CALLERS: usize = 32;
/// Until then a client takes the silence for a commit.
const QUIET: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Parked {
    waiters: BTreeMap<Family, Vec<Waiter>>,
    users: BTreeMap<JobId, Address>,
    bytes: usize,
    tell_at: Option<Duration>,
    /// Set while one key's requests are judged anew.
    pub verdict: Option<Verdict>,
}

pub struct Verdict {
    pub key: Family,
    pub rival: Option<Address>,
    /// The rival is this worker, for a job that its ledger knows.
    pub is_twin: bool,
    /// One of the requests has been accepted.
    pub is_used: bool,
}

pub struct Waiter {
    /// Every command of a home sends its open requests, so there may be several.
    pub callers: Vec<Caller>,
    pub request: VerifiedRequest,
    pub cancel: bool,
    since: Duration,
    is_told: bool,
}

pub enum Parking {
    /// No other request has this key, so it has yet to be asked for.
    First,
    Quiet,
    /// The caller should be told to ask again.
    Late,
    Full,
}

impl Parked {
    pub fn contains(&self, key: Family) -> bool {
        self.waiters.contains_key(&key)
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty()
    }

    pub fn user_of(&self, job: JobId) -> Option<Address> {
        self.users.get(&job).copied()
    }

    pub fn park(
        &mut self,
        key: Family,
        caller: Caller,
        request: VerifiedRequest,
        cancel: bool,
        now: Duration,
    ) -> Parking {
        let mut waiters = self.waiters.get_mut(&key).into_iter().flatten();
        if let Some(known) = waiters.find(|it| it.request.job() == request.job()) {
            known.cancel |= cancel;
            known.callers.retain(|it| it.session != caller.session);
            let has_room = known.callers.len() < MAX_CALLERS;
            known.callers.extend(has_room.then_some(caller));
            return if known.is_told || !has_room { Parking::Late } else { Parking::Quiet };
        } else if self.bytes > MAX_BYTES {
            return Parking::Full;
        }
        self.users.insert(request.job(), caller.user);
        self.bytes += bytes(&request);
        self.tell_at.get_or_insert(now + QUIET);
        let waiters = self.waiters.entry(key).or_default();
        waiters.push(Waiter { callers: vec![caller], request, cancel, since: now, is_told: false });
        if waiters.len() == 1 { Parking::First } else { Parking::Quiet }
    }

    pub fn take(&mut self, key: Family) -> Vec<Waiter> {
        let waiters = self.waiters.remove(&key).unwrap_or_default();
        for Waiter { request, .. } in &waiters {
            self.bytes -= bytes(request);
            self.users.remove(&request.job());
        }
        waiters
    }

    /// Returns whether it was the last that waited for its key.
    pub fn remove(&mut self, key: Family, job: JobId) -> bool {
        let Some(waiters) = self.users.remove(&job).and(self.waiters.get_mut(&key)) else {
            return false;
        };
        for Waiter { request, .. } in waiters.extract_if(.., |it| it.request.job() == job) {
            self.bytes -= bytes(&request);
        }
        waiters.is_empty() && self.waiters.remove(&key).is_some()
    }

    /// Until when any request for this key can be accepted.
    pub fn deadline_ms(&self, key: Family) -> Option<u64> {
        self.waiters.get(&key)?.iter().map(|it| it.request.deadline_ms).max()
    }

    /// Those who have just waited long enough to be told why.
    pub fn poll_late(&mut self, now: Duration) -> Vec<(SessionId, JobId)> {
        let mut late = Vec::new();
        if self.tell_at.take_if(|at| *at <= now).is_none() {
            return late;
        }
        for waiter in self.waiters.values_mut().flatten().filter(|waiter| !waiter.is_told) {
            waiter.is_told = waiter.since + QUIET <= now;
            match waiter.is_told {
                true => {
                    late.extend(waiter.callers.iter().map(|it| (it.session, waiter.request.job())))
                }
                false => self.tell_at = Some(now + QUIET),
            }
        }
        late
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.tell_at
    }
}

fn bytes(request: &VerifiedRequest) -> usize {
    2 * codec::encoded_len(&**request) + OVERHEAD_BYTES
}
