//! The last look at a reagent's key, just before its job starts.
//!
//! While the job waited, an administrator may have freed the key, or another worker may have
//! uploaded a run of it, and neither need reach this worker. So it looks at the key's claims, and
//! then reads the roster, which says which of them count.

use super::Errand;
use crate::{
    machine::{Result, Worker},
    state::{claims, record::Record},
};
use sealrun_protocol::{
    JobId, KeyName,
    claims::{Seen, Step},
    codec,
    job::{KeyScope, Request},
};
use sealrun_storage::Disk;
use std::time::Duration;

/// From asking for the roster to the launch. It is less than `fleet free` waits for a holder's
/// answer, so a worker that stood still for that long looks again.
const FRESH: Duration = Duration::from_secs(5);
/// From the look to the launch: its own round trip, a read that was under way, and the next.
const LOOK_FRESH: Duration = FRESH.saturating_mul(3);

pub struct Recheck {
    pub names: Vec<KeyName>,
    began: Duration,
    stage: Stage,
}

enum Stage {
    Looking,
    /// Awaits a roster that is read after this.
    Seen(Duration, Seen),
    Ended {
        at: Duration,
        good_until: Duration,
    },
}

impl<D: Disk> Worker<D> {
    /// Whether [`Self::veto`] knows all that the fleet has against the job, by a recheck that ended
    /// at `since` or later. If not, one is under way.
    pub(in crate::machine) fn is_rechecked(&mut self, job: JobId, since: Duration) -> Result<bool> {
        let namer = self.claims.as_ref().and_then(|claims| claims.namer);
        let Some(namer) = namer.filter(|_| self.consumes(job)) else { return Ok(true) };
        if self.awaits_upload(self.scheduler[&job].task()) {
            return Ok(false);
        }
        // A look from before the end of the upload may have missed another worker's.
        let (now, uploaded_at) = (self.now.tick, self.claims().upload.ended_at);
        let is_good = |it: &Recheck| it.is_fresh(now) && it.began >= uploaded_at;
        match self.claims().rechecks.get(&job).map(|it| (&it.stage, is_good(it))) {
            Some((Stage::Ended { at, .. }, true)) if *at >= since => return Ok(true),
            Some((Stage::Looking | Stage::Seen(..), _)) => return Ok(false),
            _ => {}
        }
        let request = self.accepted(job, self.state.jobs[&job])?.request;
        let Some(key) = codec::decode::<Request>(&request.body)?.key else { return Ok(true) };
        let recheck = Recheck { names: namer.names(&key), began: now, stage: Stage::Looking };
        self.claims().rechecks.insert(job, recheck);
        self.claims().errands.push((Errand::Recheck(job), Duration::ZERO));
        self.send_errands();
        Ok(false)
    }

    /// The job would only keep a slot from others, since the relay's mirrors are not answering.
    pub(in crate::machine) fn is_recheck_overdue(&self, job: JobId) -> bool {
        let is_overdue =
            |it: &Recheck| !it.is_fresh(self.now.tick) && !matches!(it.stage, Stage::Ended { .. });
        self.claims.as_ref().is_some_and(|it| it.rechecks.values().any(is_overdue))
            && self.consumes(job)
    }

    /// Whether the job's key names something that is consumed.
    pub(in crate::machine) fn consumes(&self, job: JobId) -> bool {
        self.state.jobs[&job].key_scope == Some(KeyScope::Worker)
            || self.scheduler.get(&job).is_some_and(|it| self.requires_key(it.task()))
    }

    pub(super) fn note_looked(&mut self, job: JobId, seen: Seen) {
        let now = self.now.tick;
        let recheck = self.claims().rechecks.get_mut(&job).expect("it has not ended");
        recheck.stage = Stage::Seen(now, seen);
    }

    pub(super) fn advance_rechecks(&mut self) -> Result {
        let (own, now, read_at) = (self.identity.address(), self.now.tick, self.roster_read_at());
        let claims = self.claims.as_mut().expect("the worker is in a fleet");
        let roster = self.state.fleet.roster(claims.fleet).expect("it has a namer");
        claims
            .rechecks
            .retain(|_, it| it.is_fresh(now) || !matches!(it.stage, Stage::Ended { .. }));
        // A look shows nothing until it is known that the mirrors have not forgotten.
        if claims.upload.checks > 0 || self.journal.doubts_registers(claims.rounds.restores()) {
            return Ok(());
        }
        let (mut rivals, mut needs_roster) = (Vec::new(), false);
        for (&job, Recheck { names, began, stage }) in &mut claims.rechecks {
            let Stage::Seen(at, seen) = stage else { continue };
            if read_at < *at {
                needs_roster = true;
                continue;
            }
            let mut takers = names.iter().zip(&*seen).flat_map(|(&name, claims)| {
                let takers = claims.iter().filter(|(_, claim)| claim.step == Step::Take);
                takers.map(|it| *it.0).filter(move |&it| it != own && !roster.has_freed(it, name))
            });
            rivals.extend(takers.next().map(|rival| (job, rival)));
            drop(takers);
            *stage =
                Stage::Ended { at: now, good_until: (read_at + FRESH).min(*began + LOOK_FRESH) };
        }
        if needs_roster {
            self.read_roster_now();
        }
        rivals.retain(|(job, _)| self.scheduler.get(job).is_some());
        let mut records = rivals.into_iter().map(|(job, rival)| claims::Record::Rival(job, rival));
        records.try_for_each(|record| self.record(Record::Claims(record)))
    }
}

impl Recheck {
    fn is_fresh(&self, now: Duration) -> bool {
        now < match self.stage {
            Stage::Looking => self.began + FRESH,
            Stage::Seen(at, _) => at + FRESH,
            Stage::Ended { good_until, .. } => good_until,
        }
    }
}
