//! A shim's decisions about its jobs: whether one may be spawned, and what the next worker is told.

use std::io;
use std::time::Duration;

use sealrun_protocol::{Hash, JobId};

use crate::claims::Claims;
use crate::handover::{Exit, Handover};
use crate::wire::Ticket;
use crate::{End, Finished, Output, ShimId};

pub struct Slot {
    id: ShimId,
    claims: Claims,
    /// Ends that are kept until the worker has committed their outcomes.
    unacknowledged: Vec<(Ticket, Exit)>,
    prune_at: usize,
}

/// A handover whose output has yet to be synced.
pub struct Draft {
    /// Of its file. Shims that use one name say the same.
    pub name: String,
    ends: Vec<Exit>,
    handover: Handover,
}

/// The folders of the jobs that have ended.
pub trait JobFiles {
    /// Changes with what the job's folder holds.
    fn fingerprint(&self, job: JobId) -> io::Result<Hash>;
    fn sync(&mut self, job: JobId) -> io::Result<()>;
    /// Puts an end that no worker will take where a salvage finds it.
    fn keep_logs(&mut self, finished: &Finished) -> io::Result<()>;
}

impl Slot {
    pub fn new(id: ShimId, claims: Claims) -> Self {
        Self { id, claims, unacknowledged: Vec::new(), prune_at: 0 }
    }

    pub fn id(&self) -> ShimId {
        self.id
    }

    /// Whether the offer could be claimed just now.
    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.claims.is_open(ticket)
    }

    /// See [`crate::Runner::set_patience`].
    pub fn patience(&self) -> Duration {
        self.claims.patience()
    }

    /// False if the offer has been withdrawn.
    pub fn claim(&self, ticket: Ticket) -> bool {
        self.claims.claim(ticket, self.id.slot)
    }

    /// Asked after the claim, before each attempt to spawn. An error is the job's end: another
    /// shim's handover may already say that it never ran.
    pub fn check_spawn(&self, job: JobId) -> Result<(), Box<Finished>> {
        if self.claims.is_sealed() {
            return Err(Finished::put_off(job, "the worker stopped".into()).into());
        }
        Ok(())
    }

    /// The table of claims shows what is acknowledged, so that costs no message.
    pub fn handle_reported(&mut self, ticket: Ticket, finished: &Finished, files: &impl JobFiles) {
        if self.unacknowledged.len() >= self.prune_at {
            self.unacknowledged.retain(|(ticket, _)| self.claims.holder(*ticket).is_some());
            self.prune_at = self.unacknowledged.len() * 5 / 4;
        }
        self.unacknowledged.push((ticket, exit(finished.clone(), files)));
    }

    /// The worker is gone. Returns what to write down, in order.
    pub fn detach(&self, running: Option<JobId>) -> Vec<Draft> {
        let claims = self.claims.seal();
        let is_needed = self.claims.expects_starts() || !claims.is_empty();
        let mut list = self.draft("claims".into(), Vec::new());
        list.handover.claims = Some(claims);
        let held = self.unacknowledged.iter().filter(|it| self.claims.holder(it.0).is_some());
        let ends = held.map(|(_, exit)| exit.clone()).collect();
        let mut earlier = self.draft(format!("{}.earlier", self.id.slot), ends);
        earlier.handover.running = running.map(|job| (self.id.slot, job));
        is_needed.then_some(list).into_iter().chain([earlier]).collect()
    }

    /// For the end of the job that it had when it was detached.
    pub fn last(&self, finished: Finished, files: &impl JobFiles) -> Draft {
        self.draft(format!("{}.last", self.id.slot), vec![exit(finished, files)])
    }

    /// For the exit that was reported last, in case the shim does not outlive its worker. It goes
    /// with the job's folder.
    pub fn ahead(&self, job: JobId) -> Option<Draft> {
        let (_, exit) = self.unacknowledged.last().filter(|it| it.1.finished.job == job)?;
        let is_worth_it = exit.fingerprint.is_some() && matches!(exit.finished.end, End::Exited(_));
        is_worth_it.then(|| self.draft(job.to_string(), vec![exit.clone()]))
    }

    fn draft(&self, name: String, ends: Vec<Exit>) -> Draft {
        let supervisor = self.id.supervisor;
        let handover = Handover { supervisor, claims: None, exits: Vec::new(), running: None };
        Draft { name: format!("{supervisor}.{name}"), ends, handover }
    }
}

impl Draft {
    /// Syncs the output of its jobs. `None` if there is nothing to say.
    pub fn vouch(self, files: &mut impl JobFiles) -> Option<Handover> {
        let mut handover = self.handover;
        for exit in self.ends {
            let Finished { job, end, output, .. } = &exit.finished;
            if *end == End::Lost {
                let _ = files.keep_logs(&exit.finished);
            } else if matches!(output, Output::Memory { .. } | Output::Packed(_))
                // Not tried again: after a failed sync, the next may succeed with the data lost.
                || exit.fingerprint.is_some() && files.sync(*job).is_ok()
            {
                handover.exits.push(exit);
            }
        }
        let is_empty = handover.claims.is_none() && handover.running.is_none();
        (!is_empty || !handover.exits.is_empty()).then_some(handover)
    }
}

/// Taken as the job ends. By the time of a handover, a backup may have been restored over its folder.
fn exit(finished: Finished, files: &impl JobFiles) -> Exit {
    let has_folder = matches!(finished.output, Output::Folder(_));
    let fingerprint = has_folder.then(|| files.fingerprint(finished.job).ok()).flatten();
    Exit { finished, fingerprint }
}
