//! Chooses a request's answer. Each step may overrule the one before it.

use super::{Inputs, case::Case, clip};
use crate::machine::{Result, Worker, claims::Ruling, lookup::Spent, pauses, sessions::NO_SESSION};
use sealrun_protocol::{
    Hash,
    job::{Action, KeyScope, Reason, Replaces, Request, Verdict, VerifiedRequest},
    message::Wait,
};
use sealrun_storage::Disk;

/// How much of the mirrors' spare room is taken before they are heard again.
const SPARE_STEP_BYTES: usize = 256 << 10;

const UNGRANTED: &str = "the grant that this request names was revoked or replaced";
const OLD_COORDINATOR: &str = "the fleet's coordinator runs release 0.5.0 or older, and must be \
    upgraded before a reagent's job can be replaced";

pub enum Decision {
    Accept {
        task: Hash,
    },
    /// A final answer that must be recorded, since a held copy could be judged otherwise later.
    Settle(Verdict),
    /// A final answer that the journal already implies.
    Declare(Verdict),
    NotNow(Wait),
}

impl<D: Disk> Worker<D> {
    /// `None` if the fleet must first be asked for its key.
    pub(super) fn decide(
        &mut self,
        case: &mut Case,
        request: &VerifiedRequest,
    ) -> Result<Option<Decision>> {
        let (job, cancel) = (case.head.job, case.cancel);
        let mut is_misspelt = false;
        let mut decision = match self.by_the_journal(case, request) {
            decision if !request.is_understood() => unsupported(decision),
            Decision::Accept { .. } if request.replaced().is_some() && case.inherited.is_none() => {
                let why = "the job that it would replace does not have this key";
                Decision::Settle(Verdict::Refused(Reason::BadKey, why.into()))
            }
            Decision::Accept { .. } if case.inputs == Inputs::Bad => {
                let why = "the uploaded inputs do not match the hashes in the request";
                Decision::Settle(Verdict::Refused(Reason::BadParameters, why.into()))
            }
            Decision::Accept { .. } if !cancel && let Some(why) = self.key_doubt(request)? => {
                // The refusal advises another spelling, so the fleet is first asked about this one.
                is_misspelt = true;
                Decision::Settle(Verdict::Refused(Reason::BadKey, clip(why)))
            }
            decision => decision,
        };
        let mut is_spared = false;
        if let Decision::Settle(verdict) | Decision::Declare(verdict) = &mut decision
            && let Verdict::Alias(first) = *verdict
            && cancel
            && let Some(why) = self.reason_to_spare(first, (job, request))?
        {
            is_spared = true;
            *verdict = Verdict::Conflict(first, Some(why.into()));
        }
        let decision = self.bound_by_deadline(decision, case)?;

        let is_ready = case.names.is_none() || cancel || case.inputs == Inputs::Stored;
        let would_accept = matches!(decision, Decision::Accept { .. }) && is_ready;
        let is_claimed = (would_accept || is_misspelt) && case.scope == Some(KeyScope::Worker);
        let consumed = request.key.as_ref().filter(|_| is_claimed);
        let ruling = consumed.map(|key| self.ruling(key, would_accept, request.replaced()));
        let decision = match ruling.unwrap_or(Ruling::Open) {
            Ruling::Open => decision,
            Ruling::Lost(name, worker) => Decision::Settle(Verdict::Claimed(name, worker)),
            Ruling::Unrecorded(job) => {
                Decision::Settle(Verdict::Conflict(job, Some(OLD_COORDINATOR.into())))
            }
            Ruling::Unclaimed => return Ok(None),
        };
        if self.awaits_left_cancels(&decision, is_spared, case, request) {
            return Ok(Some(Decision::NotNow(Wait::Busy)));
        }
        // A cancel by key may have been accepted in the gap too.
        let is_by_key = request.action == Action::CancelKey && self.predates_gap(request.epoch);
        Ok(Some(if is_by_key || self.may_have_run_in_gap(request) {
            unrefused(decision, cancel)
        } else {
            decision
        }))
    }

    pub(super) fn may_have_run_in_gap(&self, request: &Request) -> bool {
        request.task().is_some() && self.predates_gap(request.epoch)
    }

    fn by_the_journal(&self, case: &Case, request: &Request) -> Decision {
        let Case { caller, cancel, .. } = *case;
        let (job, grant, spent) = (case.head.job, case.grant.as_ref(), case.spent.as_ref());
        let by_key = spent.filter(|_| grant.is_some_and(|grant| grant.live)).map(|it| match it {
            Spent::Own(used) if let Some(why) = used.objection => {
                Verdict::Conflict(used.job, Some(why.into()))
            }
            Spent::Own(used) => match used.work.difference(request, &self.config.tasks) {
                None => Verdict::Alias(used.job),
                difference => Verdict::Conflict(used.job, difference),
            },
            Spent::Held(name, _) => Verdict::Held(name.clone()),
        });
        match (self.too_late(job, request, spent), by_key.or(case.by_row.clone()), grant) {
            // It may be the very job that was replaced.
            (Some(verdict @ Verdict::Unknown(_)), ..)
                if let Some(Spent::Own(used)) = spent
                    && used.work.replaces().and_then(Replaces::outcome).is_some() =>
            {
                Decision::Declare(verdict)
            }
            // The user's own job says more than "unknown" does, unless this one ran before it.
            (
                Some(Verdict::Unknown(_)),
                Some(own @ (Verdict::Alias(first) | Verdict::Conflict(first, _))),
                _,
            ) if first != job && !self.may_have_forgotten(request) => Decision::Declare(own),
            // Whoever left it is not there to hear this, so it needs a record for a deposit.
            (Some(verdict @ Verdict::Unknown(_)), _, Some(grant))
                if caller.session == NO_SESSION
                    && grant.live
                    && request.task().is_some()
                    && !self.may_have_dropped(job, request.deadline_ms) =>
            {
                Decision::Settle(verdict)
            }
            (Some(verdict), ..) => Decision::Declare(verdict),
            (None, Some(_), _) if self.commits.is_backed_up() => Decision::NotNow(Wait::Busy),
            // A cancel may use the room that is kept for ending jobs.
            (None, Some(verdict), _) if cancel || self.journal.has_room() => {
                Decision::Settle(verdict)
            }
            // So may some repeats, or a result could not be had that must be fetched to make room.
            (None, Some(alias @ Verdict::Alias(_)), _) if self.has_room_for_an_alias() => {
                Decision::Settle(alias)
            }
            (None, Some(_), _) => Decision::NotNow(Wait::DiskFull),
            // This copy may be stale, and a newer one may know the grant.
            (.., None) => Decision::NotNow(Wait::NoGrant),
            // A mirror may bring it again once its user has a grant.
            (.., Some(grant)) if !grant.live && self.left.is_cancel_by_key(job, request) => {
                Decision::Settle(Verdict::Refused(Reason::NotAllowed, UNGRANTED.into()))
            }
            (.., Some(grant)) if !grant.live => Decision::Declare(ungranted(request, spent)),
            (.., Some(grant)) => self.judge(request, grant, cancel),
        }
    }

    /// Only a cancel can end a request that a wrong clock dated, and each user has few of those.
    fn bound_by_deadline(&mut self, decision: Decision, case: &mut Case) -> Result<Decision> {
        let deadline_ms = case.head.deadline_ms;
        if !matches!(decision, Decision::Settle(_) | Decision::Accept { .. }) {
            return Ok(decision);
        } else if !case.cancel {
            return Ok(self.wait_for_deadline(deadline_ms).map_or(decision, Decision::NotNow));
        }
        let grant = case.grant.as_ref().filter(|_| self.is_far(deadline_ms));
        case.far_canceller = grant.map(|it| it.name.clone());
        if case.far_canceller.as_ref().is_none_or(|name| self.has_room_for_a_far_cancel(name)) {
            return Ok(decision);
        }
        // Only its record is put off. If it was left, its user counts on it.
        if let Decision::Settle(Verdict::Alias(first)) = decision {
            self.cancel(first, "cancelled by its user")?;
        }
        Ok(Decision::NotNow(Wait::TooFarAhead))
    }

    /// Whether a cancel that was left on the mirrors may yet change this answer.
    fn awaits_left_cancels(
        &mut self,
        decision: &Decision,
        is_spared: bool,
        case: &Case,
        request: &VerifiedRequest,
    ) -> bool {
        let Case { cancel, ref grant, .. } = *case;
        let job = case.head.job;
        let is_beaten = match *decision {
            Decision::Settle(Verdict::Held(_) | Verdict::Claimed(..)) => true,
            // A left request may replace a job that is over.
            Decision::Settle(Verdict::Alias(first)) => self.scheduler.get(&first).is_none(),
            _ => false,
        };
        // A copy that was left would stop more.
        let is_void = (is_spared
            || matches!(
                decision,
                Decision::Declare(Verdict::Unknown(_))
                    | Decision::Settle(Verdict::Refused(Reason::Expired, _))
            ))
            && !self.left.is_cancel_by_key(job, request);
        let is_deferred =
            (is_beaten || is_void) && request.is_understood() && self.defers_cancel(job, request);
        let is_early = match *decision {
            _ if cancel => false,
            Decision::Settle(Verdict::Alias(first)) => self.may_yet_be_held(first),
            Decision::Accept { .. } => grant.as_ref().is_some_and(|it| self.may_yet_hold_for(it)),
            _ => false,
        };
        is_deferred || is_early
    }

    /// The mirrors' word on their room lags by what is uncommitted.
    fn has_room_for_an_alias(&self) -> bool {
        self.journal.has_room_on_disk() && self.space.has_room_for_an_alias()
            || self.journal.has_spare_room() && self.commits.uncommitted_bytes() < SPARE_STEP_BYTES
    }
}

/// What takes a decision's place if the request has a field that this release does not know.
fn unsupported(decision: Decision) -> Decision {
    let why = String::from("the request needs a newer sealrun than the worker runs");
    match decision {
        Decision::Accept { .. } | Decision::Settle(Verdict::Refused(..)) => {
            Decision::Settle(Verdict::Refused(Reason::Unsupported, why))
        }
        // That job may not be what was asked for, and "refused" would say that the key is unspent.
        Decision::Settle(Verdict::Alias(job)) => {
            Decision::Settle(Verdict::Conflict(job, Some(why)))
        }
        Decision::Declare(Verdict::Alias(job)) => {
            Decision::Declare(Verdict::Conflict(job, Some(why)))
        }
        decision => decision,
    }
}

/// What takes a decision's place if the request may have run in a gap. "Refused" says that it never did.
fn unrefused(decision: Decision, cancel: bool) -> Decision {
    let unknown = || Verdict::Unknown(pauses::MAY_HAVE_RUN.into());
    match decision {
        // Other jobs wait for a left cancel's answer.
        Decision::Settle(Verdict::Refused(..)) if cancel => Decision::Settle(unknown()),
        Decision::Declare(Verdict::Refused(..)) if cancel => Decision::Declare(unknown()),
        Decision::Settle(Verdict::Refused(..)) | Decision::Declare(Verdict::Refused(..)) => {
            Decision::NotNow(Wait::Gap)
        }
        decision => decision,
    }
}

/// The answer to a request whose grant has ended.
pub fn ungranted(request: &Request, spent: Option<&Spent>) -> Verdict {
    match spent {
        // "Refused" would wrongly say that the work was never done.
        Some(_) => Verdict::Unknown("the key is spent, and the grant has ended".into()),
        // It would count under a later grant, so only a record could make a refusal final.
        None if request.action == Action::CancelKey => Verdict::Unknown(UNGRANTED.into()),
        None => Verdict::Refused(Reason::NotAllowed, UNGRANTED.into()),
    }
}
