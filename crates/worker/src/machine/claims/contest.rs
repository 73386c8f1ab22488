//! The attempts to win keys, from *claiming* to a verdict.
//!
//! Only the round of a take decides: of two that a majority each stores, one sees the other. Intents
//! make it rare that both do, and so leave one winner. A worker that meets a rival withdraws and
//! only looks, until the rival has gone or has taken the key.

use sealrun_protocol::{
    Address, KeyName,
    claims::{Claim, Family, Seen, Step},
    fleet::Roster,
    timers::CLAIM_PATIENCE,
};
use std::time::Duration;

#[derive(Default)]
pub struct Attempt {
    /// Its own comes first.
    pub names: Vec<KeyName>,
    /// The job was accepted without a claim, and its take is uploaded. So a look decides.
    pub is_taken: bool,
    /// Since when intents have held it up.
    pub blocked_at: Option<Duration>,
    /// Its take that met a rival's, and when a round last showed that to stand. The rival may have
    /// met it too, and so be about to withdraw.
    pub collided: Option<(Claim, Duration)>,
}

/// The keys that share a round.
pub struct Group {
    /// `None` for a look.
    pub claim: Option<Claim>,
    pub keys: Vec<Family>,
    /// A take counts against them only under a roster that was read after this, when it was first
    /// seen. The roster may free it.
    pub roster_after: Option<Duration>,
}

/// What follows a round, for one key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Next {
    Won,
    Lost(Address),
    /// With a new stamp.
    Begin,
    Take,
    /// The lowest of those that intend waits for the others to withdraw.
    Persist,
    Look,
    LookAfterRoster,
}

/// A claim counts even if the roster lacks its worker, since the relay may have withheld that.
pub struct Judge<'a> {
    pub own: Address,
    pub roster: &'a Roster,
    pub now: Duration,
}

impl Judge<'_> {
    /// `seen` goes on with this attempt's names.
    pub fn next(
        &self,
        group: &Group,
        attempt: &mut Attempt,
        seen: &mut <Seen as IntoIterator>::IntoIter,
    ) -> Next {
        let (mut taker, mut intender, mut is_overruled) = (None, None, false);
        for (index, (&name, claims)) in attempt.names.iter().zip(seen).enumerate() {
            for (worker, claim) in claims {
                if worker == self.own {
                    if let Some((_, at)) = attempt.collided.as_mut().filter(|it| it.0 == claim) {
                        *at = self.now;
                    }
                    is_overruled |= index == 0 && group.claim.is_some_and(|own| claim > own);
                } else if claim.step != Step::Free && !self.roster.has_freed(worker, name) {
                    let first = if claim.step == Step::Take { &mut taker } else { &mut intender };
                    *first = Some(worker.min(first.unwrap_or(worker)));
                }
            }
        }
        let step = group.claim.map(|claim| claim.step);
        if step == Some(Step::Take) {
            attempt.collided = group.claim.filter(|_| taker.is_some()).map(|own| (own, self.now));
        }
        let may_withdraw = attempt.collided.is_some_and(|(_, at)| self.now < at + CLAIM_PATIENCE);
        let is_patient = attempt.blocked_at.is_none_or(|since| self.now < since + CLAIM_PATIENCE);
        let intender = intender.filter(|_| is_patient && step != Some(Step::Take));
        match (taker, intender, step) {
            // Only a journal that has been lost can have written that.
            _ if is_overruled => Next::Lost(self.own),
            (Some(_), ..) if may_withdraw => {
                attempt.blocked_at = None;
                Next::Look
            }
            (Some(rival), ..) if group.roster_after.is_some() => Next::Lost(rival),
            (Some(_), ..) => {
                attempt.blocked_at = None;
                Next::LookAfterRoster
            }
            _ if attempt.is_taken => Next::Won,
            (None, Some(rival), _) => {
                attempt.blocked_at.get_or_insert(self.now);
                if step.is_some() && self.own < rival { Next::Persist } else { Next::Look }
            }
            (None, None, None) => Next::Begin,
            (None, None, Some(Step::Intend)) => Next::Take,
            (None, None, Some(_)) => Next::Won,
        }
    }
}
