//! Takes the keys that were spent with no claim: before the worker joined its fleet or was upgraded,
//! or before their task had `require_key`. No such task starts meanwhile.

use super::{Errand, Group, KEYS_PER_ROUND, contest::Attempt};
use crate::{
    machine::{Result, Worker},
    state::{
        claims::{self, Scope},
        ledger::KeyHome,
        record::Record,
    },
};
use sealrun_protocol::{
    KeyName,
    claims::{Claim, Family, Seen, Step},
    codec,
    fleet::Kind,
    job::{KeyScope, Request},
};
use sealrun_storage::Disk;
use std::{cmp::Reverse, mem, time::Duration};

/// Looked up in the journal between two looks at the sockets.
const KEYS_PER_STEP: usize = 1024;
const MAX_OPEN: usize = 8;
const MARKS_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Upload {
    run: Option<(Scope, Stage)>,
    /// The rounds and the jobs that the next stage waits for.
    pub open: usize,
    pub is_checked: bool,
    /// Those that are under way.
    pub checks: usize,
    /// The workers whose marks were last missing.
    unmarked: Vec<String>,
}

enum Stage {
    /// The keys that are left, the next one last.
    Ledger(Vec<Family>),
    /// Looks for rivals of the jobs that have yet to start.
    Queue,
    /// Tells `fleet status`, and new workers.
    Mark,
    /// A new worker knows of no loss of claims, so it needs the mark of every other.
    Others,
}

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn awaits_upload(&self, task: &str) -> bool {
        !self.has_uploaded_keys() && self.requires_key(task)
    }

    pub(in crate::machine) fn awaited_upload(&self) -> String {
        match self.claims.as_ref().map(|it| it.upload.unmarked.join(", ")).unwrap_or_default() {
            names if names.is_empty() => {
                "the relay's mirrors to take the worker's spent keys for its fleet".into()
            }
            names => format!(
                "the fleet's workers {names}, whose spent keys the relay lacks. Start them once. \
                 Only if one is gone for good, take it out of the fleet"
            ),
        }
    }

    fn has_uploaded_keys(&self) -> bool {
        let uploaded = self.state.claims.uploaded.as_ref().map(|(fleet, tasks)| (*fleet, tasks));
        uploaded == self.config.fleet.as_ref().map(|it| (it.fleet, &self.config.keyed_tasks))
    }

    /// Keys may now be spent that the last upload did not cover, even if these settings come back.
    pub(super) fn doubt_upload(&mut self) -> Result {
        let (fleet, tasks) = (self.config.fleet.as_ref(), &self.config.keyed_tasks);
        if let Some(claims) = &mut self.claims {
            claims.upload.run.take_if(|(scope, _)| {
                Some(scope.0) != fleet.map(|it| it.fleet) || scope.1 != *tasks
            });
        }
        if self.has_uploaded_keys() { Ok(()) } else { self.forget_upload() }
    }

    pub(in crate::machine) fn forget_upload(&mut self) -> Result {
        match self.state.claims.uploaded.is_none() {
            true => Ok(()),
            false => self.record(Record::Claims(claims::Record::Uploaded(None))),
        }
    }

    pub(super) fn begin_check(&mut self) -> Result {
        if self.has_uploaded_keys() && !mem::replace(&mut self.claims().upload.is_checked, true) {
            // Mirrors that all went back, or a sole one that did, lack the newest keys first.
            let mut newest = Vec::new();
            for key in self.ledger_in_order().into_iter().take(KEYS_PER_ROUND) {
                newest.extend(self.holds(key)?.then_some(key));
            }
            self.claims().errands.push((Errand::Check(newest), Duration::ZERO));
            self.claims().upload.checks += 1;
        }
        Ok(())
    }

    /// Mirrors that lack any of this worker's claims may have lost the other workers' too.
    pub(super) fn check_upload(&mut self, seen: &Seen) -> Result {
        let own = self.identity.address();
        self.claims().upload.checks -= 1;
        if seen.iter().all(|claims| claims.contains_key(&own)) || !self.has_uploaded_keys() {
            return Ok(());
        }
        if self.state.pauses.after_gap().is_none() {
            self.journal.note_gap()?;
            self.pause_if_gap()?;
        }
        self.forget_upload()
    }

    pub(super) fn can_upload(&self) -> bool {
        let Some(upload) = self.claims.as_ref().map(|claims| &claims.upload) else { return false };
        let has_keys = matches!(&upload.run, Some((_, Stage::Ledger(keys))) if !keys.is_empty());
        let is_free = upload.open == 0 || has_keys && upload.open < MAX_OPEN;
        is_free && !self.has_uploaded_keys() && self.journal.has_room()
    }

    pub(super) fn advance_upload(&mut self) -> Result {
        if !self.can_upload() {
            return Ok(());
        }
        let namer = self.claims().namer.expect("it can claim");
        let (scope, stage) = match self.claims().upload.run.take() {
            Some(run) => run,
            None => {
                let scope = (self.claims().fleet, self.config.keyed_tasks.clone());
                (scope, Stage::Ledger(self.ledger_in_order()))
            }
        };
        let stage = match stage {
            Stage::Ledger(keys) if keys.is_empty() => {
                self.look_for_rivals().map(|()| Stage::Queue)?
            }
            Stage::Ledger(mut keys) => {
                let mut names = Vec::new();
                for key in keys.split_off(keys.len().saturating_sub(KEYS_PER_STEP)) {
                    names.extend(self.holds(key)?.then(|| namer.name(key)));
                }
                self.take(names).map(|()| Stage::Ledger(keys))?
            }
            Stage::Queue => self.take(vec![namer.uploaded()]).map(|()| Stage::Mark)?,
            Stage::Mark if !self.state.claims.has_ever_uploaded => {
                self.look_for_marks(Duration::ZERO);
                Stage::Others
            }
            Stage::Others if !self.claims().upload.unmarked.is_empty() => {
                self.look_for_marks(self.now.tick + MARKS_PAUSE);
                Stage::Others
            }
            Stage::Mark | Stage::Others => {
                tracing::info!("the fleet has this worker's spent keys");
                return self.record(Record::Claims(claims::Record::Uploaded(Some(scope))));
            }
        };
        self.claims().upload.run = Some((scope, stage));
        Ok(())
    }

    fn look_for_marks(&mut self, at: Duration) {
        self.claims().errands.push((Errand::Marks, at));
        self.claims().upload.open += 1;
    }

    /// Any claim will do: `worker init` leaves an intent for a worker that has no keys yet.
    pub(super) fn note_marks(&mut self, seen: &Seen) {
        let claims = self.claims.as_mut().expect("the worker is in a fleet");
        let roster = self.state.fleet.roster(claims.fleet).expect("it has a namer");
        let unmarked = roster.present(Kind::Worker).filter(|(_, it)| !seen[0].contains_key(it));
        claims.upload.unmarked = unmarked.map(|(worker, _)| worker.name.clone()).collect();
        claims.upload.open -= 1;
        // The mirrors have lost this upload while it waited.
        claims.upload.run.take_if(|_| !seen[0].contains_key(&self.identity.address()));
    }

    /// By the entry that says what became of each, so that every entry is read about once.
    fn ledger_in_order(&self) -> Vec<Family> {
        let entry = |home, scope| match home {
            KeyHome::Spent(seq) => seq,
            KeyHome::Job(job) if scope == Some(KeyScope::Worker) => self.state.jobs[&job].last_seq,
            KeyHome::Job(job) => self.state.jobs[&job].first_seq,
        };
        let all = self.state.keys.families().map(|(key, home, scope)| (entry(home, scope), key));
        let mut all = Vec::from_iter(all);
        all.sort_unstable_by_key(|&it| Reverse(it));
        all.into_iter().map(|(_, key)| key).collect()
    }

    fn take(&mut self, names: Vec<KeyName>) -> Result {
        if !names.is_empty() {
            let (claim, claims) = (Claim { stamp: self.stamp()?, step: Step::Take }, self.claims());
            claims.errands.push((Errand::Upload(claim, names), Duration::ZERO));
            claims.upload.open += 1;
        }
        Ok(())
    }

    fn look_for_rivals(&mut self) -> Result {
        let jobs = self.scheduler.jobs().filter(|(_, active)| self.requires_key(active.task()));
        let mut jobs = Vec::from_iter(jobs.map(|(job, _)| (job, self.state.jobs[&job])));
        jobs.sort_unstable_by_key(|(job, known)| (known.first_seq, *job));
        let mut keys = Vec::new();
        for (job, known) in jobs {
            let request: Request = codec::decode(&self.accepted(job, known)?.request.body)?;
            let (Some(key), claims) = (request.key, self.claims()) else { continue };
            let (family, namer) = (Family::of(&key), claims.namer.expect("it can claim"));
            let (_, waiters) = claims.attempts.entry(family).or_insert_with(|| {
                keys.push(family);
                (
                    Attempt { names: namer.names(&key), is_taken: true, ..Attempt::default() },
                    Default::default(),
                )
            });
            waiters.jobs.push(job);
            claims.upload.open += 1;
        }
        for keys in keys.chunks(KEYS_PER_ROUND).map(Vec::from) {
            self.claims().contest(
                Group { claim: None, keys, roster_after: None },
                0,
                Duration::ZERO,
            );
        }
        Ok(())
    }
}
