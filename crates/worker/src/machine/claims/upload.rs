//! Takes the keys that were spent with no claim: before the worker joined its fleet or was upgraded,
//! or before their task had `require_key`. No such task starts meanwhile.
//!
//! In a new generation the relay may lack any worker's claims. So each uploads again and leaves a
//! mark, and waits for the marks of all the others, or for its owner.

use super::{Errand, Group, KEYS_PER_ROUND, contest::Attempt};
use crate::{
    machine::{Result, Worker, pauses::PauseStatus, report::timestamp},
    state::{
        claims::{self, Scope},
        ledger::KeyHome,
        record::Record,
    },
};
use sealrun_protocol::{
    KeyName, backoff,
    claims::{Claim, Family, Generation, Seen, Step},
    codec,
    fleet::{Kind, Party},
    job::{KeyScope, Request},
};
use sealrun_storage::Disk;
use std::{cmp::Reverse, mem, time::Duration};

/// Looked up in the journal between two looks at the sockets.
const KEYS_PER_STEP: usize = 1024;
const MAX_OPEN: usize = 8;
const FIRST_MARKS_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_MARKS_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Upload {
    run: Option<(Scope, Stage)>,
    /// The rounds and the jobs that the next stage waits for.
    pub open: usize,
    pub is_checked: bool,
    /// Those that are under way.
    pub checks: usize,
    /// As the last round showed. A run lies within one.
    pub generation: Generation,
    pub ended_at: Duration,
}

enum Stage {
    /// The keys that are left, the next one last.
    Ledger(Vec<Family>),
    /// Looks for rivals of the jobs that have yet to start.
    Queue,
    /// Tells `fleet status`, and the other workers.
    Mark,
    /// Waits for their marks.
    Others(Wait),
}

struct Wait {
    /// The workers whose marks were last missing.
    unmarked: Vec<String>,
    looks: u32,
    since_ms: u64,
}

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn awaits_upload(&self, task: &str) -> bool {
        !self.has_uploaded_keys() && self.requires_key(task)
    }

    pub(in crate::machine) fn awaited_upload(&self) -> String {
        let upload = || "the relay's mirrors to take the worker's spent keys for its fleet".into();
        self.wait_for_marks().and_then(|it| it.waiting_for).unwrap_or_else(upload)
    }

    /// It is shown as a pause, so that an owner or an administrator can end it like one.
    pub(in crate::machine) fn wait_for_marks(&self) -> Option<PauseStatus> {
        let upload = &self.claims.as_ref()?.upload;
        let Some(((_, tasks), Stage::Others(wait))) = &upload.run else { return None };
        if wait.unmarked.is_empty() || tasks.is_empty() {
            return None;
        }
        let (id, names) = (format!("{:016x}", upload.generation), wait.unmarked.join(", "));
        let waiting_for = Some(format!(
            "the fleet's workers {names}, whose spent keys the relay may lack, as after a reboot or \
             loss of most nodes. Start them once, or `sealrun fleet remove` any that will never run. \
             If no node was restored or emptied, you can instead run `sealrun worker resume {id}`"
        ));
        let since = timestamp(wait.since_ms);
        Some(PauseStatus { id, task: None, interrupted_job: None, since, waiting_for })
    }

    /// Returns whether it had this ID.
    pub(in crate::machine) fn end_wait_for_marks(&mut self, id: &str) -> Result<bool> {
        let is_meant = self.wait_for_marks().is_some_and(|it| it.id == id);
        match self.claims.as_mut().and_then(|it| it.upload.run.take_if(|_| is_meant)) {
            Some((scope, _)) => self.end_upload(scope).map(|()| true),
            None => Ok(false),
        }
    }

    pub(super) fn note_generation(&mut self, generation: Generation) -> Result {
        let claims = self.claims.as_mut().expect("the worker is in a fleet");
        if mem::replace(&mut claims.upload.generation, generation) != generation {
            claims.upload.run = None;
        }
        if self.has_uploaded_keys() && !self.has_heard_others() {
            self.scheduler.recall();
            self.forget_upload()?;
        }
        Ok(())
    }

    fn has_heard_others(&self) -> bool {
        self.state.claims.basis == self.claims.as_ref().map(|it| (it.fleet, it.upload.generation))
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
            false => {
                self.record(Record::Claims(claims::Record::Uploaded(None, self.state.claims.basis)))
            }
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
            Stage::Queue => {
                let mark = namer.uploaded_in(self.claims().upload.generation);
                self.take(vec![namer.uploaded(), mark]).map(|()| Stage::Mark)?
            }
            // Whoever ends that pause answers for the other workers too.
            Stage::Mark | Stage::Others(_) if self.state.pauses.after_gap().is_some() => {
                return self.end_upload(scope);
            }
            Stage::Mark if !self.has_heard_others() => {
                self.look_for_marks(Duration::ZERO);
                let since_ms = self.state.clock.time_ms();
                Stage::Others(Wait { unmarked: Vec::new(), looks: 0, since_ms })
            }
            Stage::Others(wait) if !wait.unmarked.is_empty() => {
                let pause = backoff(FIRST_MARKS_PAUSE, wait.looks, LONGEST_MARKS_PAUSE);
                self.look_for_marks(self.now.tick + pause);
                // Nobody tells this worker that another was removed, or has used its ticket.
                self.read_roster_soon();
                Stage::Others(Wait { looks: wait.looks.saturating_add(1), ..wait })
            }
            Stage::Mark | Stage::Others(_) => return self.end_upload(scope),
        };
        self.claims().upload.run = Some((scope, stage));
        Ok(())
    }

    fn end_upload(&mut self, scope: Scope) -> Result {
        tracing::info!("the fleet has this worker's spent keys");
        self.claims().upload.ended_at = self.now.tick;
        let basis = (scope.0, self.claims().upload.generation);
        self.record(Record::Claims(claims::Record::Uploaded(Some(scope), Some(basis))))
    }

    fn look_for_marks(&mut self, at: Duration) {
        self.claims().errands.push((Errand::Marks, at));
        self.claims().upload.open += 1;
    }

    /// Any claim will do: `worker init` leaves an intent for a worker that has no keys yet.
    pub(super) fn note_marks(&mut self, seen: &Seen) {
        let claims = self.claims.as_mut().expect("the worker is in a fleet");
        let roster = self.state.fleet.roster(claims.fleet).expect("it has a namer");
        let is_unmarked = |worker: &&Party| match worker.address() {
            Some(address) => !seen[0].contains_key(&address),
            None => worker.generation.is_some_and(|it| it != claims.upload.generation),
        };
        let live = roster.parties(Kind::Worker).map(|(_, it)| it).filter(|it| it.is_live());
        let unmarked = live.filter(is_unmarked).map(|worker| worker.name.clone()).collect();
        if let Some((_, Stage::Others(wait))) = &mut claims.upload.run {
            wait.unmarked = unmarked;
        }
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
