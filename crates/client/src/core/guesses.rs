//! Requests whose deadlines nothing but this machine's clock vouches for.
//!
//! Across a reboot, a clock that has jumped ahead passes for time gone by, and stretches the deadline of a
//! request that is made while nobody can be reached. So such a request leaves only once the worker or
//! its mirrors have told the time. One that seems stretched waits until their time has caught up with this
//! machine's, or has passed its deadline. If this machine's clock has gone back since, only the deadline will do.

use super::{Book, Boot, Core, Entry, Fact, Record};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, JobId, Now, limits::MAX_SKEW_MS};
use std::collections::{BTreeMap, BTreeSet};

const STRETCHED: &str = "its deadline to pass, since this machine's clock was ahead of the worker's \
    when it was made, and it could start later than its ttl allows. Repeat the command if it has a \
    key. Otherwise cancel it, and submit it again";

/// What its user meant a request's deadline to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Guess {
    #[n(0)]
    lifetime_ms: u64,
    /// When it was made.
    #[n(1)]
    boot: Option<Boot>,
    /// The clock has been seen to go back since, which no later boot could tell. Never `Some(false)`.
    #[n(2)]
    was_ahead: Option<bool>,
}

impl Guess {
    /// The clock may have been put right since, which a network often does at once.
    fn corrected(&self, made_ms: u64, boot: Option<Boot>) -> u64 {
        match self.boot.zip(boot).filter(|(then, now)| then.id == now.id) {
            Some((then, now)) => (made_ms + now.began_ms).saturating_sub(then.began_ms),
            None => made_ms,
        }
    }
}

/// The requests that the gate has held back, by worker.
pub(super) type Unchecked = BTreeMap<Address, BTreeSet<JobId>>;

impl Book {
    /// What must be saved with a request that is dated now, if anything.
    pub(super) fn guess(&self, worker: Address, lifetime_ms: u64, now: Now) -> Option<Fact> {
        let guess = || Fact::Guessed(Guess { lifetime_ms, boot: self.boot(), was_ahead: None });
        (!self.knows_time_at(worker, now)).then(guess)
    }

    /// Whether its deadline keeps it from leaving. `None` until somebody has told the time.
    pub fn is_misdated(&self, entry: &Entry, now: Now) -> Option<bool> {
        let Some(guess) = entry.guess.as_deref().filter(|_| entry.may_repeat() && !entry.left)
        else {
            return Some(false);
        };
        let (pinned, made_ms) = (self.worker(entry.worker)?, entry.made_ms?);
        let deadline_ms = entry.request.as_ref()?.0.deadline_ms;
        if pinned.card.as_ref()?.time_ms >= deadline_ms {
            return Some(false);
        } else if guess.was_ahead.is_some() {
            return Some(true);
        } else if !self.knows_time_at(entry.worker, now) {
            return pinned.lacks_clocks.then_some(false);
        }
        let made_ms = guess.corrected(made_ms, self.boot());
        let latest_ms = made_ms + guess.lifetime_ms + MAX_SKEW_MS;
        let is_stretched = self.local_ms(entry.worker, deadline_ms) > latest_ms;
        Some(is_stretched || made_ms > now.wall_ms + MAX_SKEW_MS)
    }

    /// What must be saved for a misdated request, if the clock has gone back since it was made.
    fn setback(&self, job: JobId, now: Now) -> Option<Fact> {
        let entry = self.job(job)?;
        let (guess, made_ms) = (*entry.guess.as_deref()?, entry.made_ms?);
        let latest_ms = guess.corrected(made_ms, self.boot()).min(now.wall_ms) + MAX_SKEW_MS;
        (guess.was_ahead.is_none() && made_ms > latest_ms)
            .then_some(Fact::Guessed(Guess { was_ahead: Some(true), ..guess }))
    }
}

impl Core {
    /// Judges what the gate has held back. Returns whether there may be more to send.
    pub(super) fn check_guesses(&mut self, now: Now) -> bool {
        let mut has_news = false;
        for worker in Vec::from_iter(self.inquiries.unchecked.keys().copied()) {
            while let Some(&job) = self.inquiries.unchecked[&worker].first() {
                match self.book.job(job).map_or(Some(false), |it| self.book.is_misdated(it, now)) {
                    None => break,
                    Some(false) => self.bring_up(vec![job]),
                    Some(true) => {
                        if let Some(fact) = self.book.setback(job, now) {
                            self.save(Record::Job(job, fact));
                        }
                        self.hold(job, STRETCHED.into(), now);
                    }
                }
                self.inquiries.unchecked.entry(worker).and_modify(|jobs| _ = jobs.remove(&job));
                has_news = true;
            }
            if self.awaits_mirrors_time(worker, now) {
                self.await_clocks(worker, now);
            }
        }
        self.inquiries.unchecked.retain(|_, jobs| !jobs.is_empty());
        has_news
    }

    /// Whether a request cannot be left for a worker that is off, until its mirrors have told the time.
    fn awaits_mirrors_time(&self, worker: Address, now: Now) -> bool {
        self.inquiries.unchecked.get(&worker).is_some_and(|jobs| !jobs.is_empty())
            && self.peers.get(&worker).is_some_and(|peer| {
                !peer.leaving.is_idle() && (peer.absent || peer.is_silent(now.tick))
            })
    }
}
