//! What becomes of the jobs that earlier workers started: each is attached to, handed back or lost.
//!
//! No job's end is given out while a process of it is alive on this machine, whichever copy of the
//! folder that process works in.

mod fetch;
mod host;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use sealrun_protocol::JobId;

use crate::handover::{Exit, Handover};
use crate::slot::JobFiles;
use crate::{Adoptee, End, Finished, Output, ShimId, SupervisorId, folders};
pub use host::{
    RealHost, has_old_shims, interrupt_tasks_in, is_running_in, kill_tasks_in, results_in, salvage,
    salvage_notes, shims_in,
};

/// This machine's processes, and the runner's folder. An error may pass.
pub trait Host: JobFiles {
    /// The slots that still have a process under these supervisors, in any folder. A supervisor
    /// that has only left handovers in another folder is given with its dead shims.
    fn search(&mut self, supervisors: &BTreeSet<SupervisorId>) -> io::Result<Vec<ShimId>>;
    /// Whether the worker that started it is still there, so that it will hand nothing over.
    fn has_worker(&self, shim: ShimId) -> bool;
    /// Whether the search saw a live process of that slot, and not only its files.
    fn has_processes(&self, shim: ShimId) -> bool;
    /// Whether that supervisor is known to have run in this very folder, since this machine started.
    fn is_own(&self, supervisor: SupervisorId) -> bool;
    fn is_alive(&mut self, shim: ShimId) -> io::Result<bool>;
    /// Whether it has no task, and waits for room for output that only it holds.
    fn is_only_saving(&self, shim: ShimId) -> bool;
    /// Leaves no process in these slots, and saves what was in them.
    fn stop(&mut self, shims: &[ShimId]) -> io::Result<()>;
    fn ask_to_cancel(&mut self, job: JobId) -> io::Result<()>;
    /// Goes on copying a supervisor's handovers from another folder, each after what it vouches
    /// for of these jobs. Returns whether all that had been written before the call is here.
    fn fetch(&mut self, supervisor: SupervisorId, jobs: &[JobId]) -> io::Result<bool>;
    /// The names of the handovers in this folder.
    fn handovers(&mut self) -> io::Result<Vec<String>>;
    /// `None` if it is damaged.
    fn read_handover(&self, name: &str) -> io::Result<Option<Handover>>;
    fn delete_handover(&mut self, name: &str) -> io::Result<()>;
    /// How a job's folder is given to the worker.
    fn output(&self, job: JobId) -> Output;
}

#[derive(Default)]
pub struct Adoption {
    shims: BTreeSet<ShimId>,
    /// The jobs whose ends are still to be found. `None` until the worker has said which.
    awaited: Option<Vec<Adoptee>>,
    has_searched: bool,
    /// The supervisors that the search found on this machine without their workers.
    found: BTreeSet<SupervisorId>,
    to_cancel: BTreeSet<JobId>,
    /// The shims that were seen to stay for their output. That is fetched once they have left.
    savers: BTreeSet<ShimId>,
    handed_over: BTreeMap<SupervisorId, HandedOver>,
    /// Each handover that has been read, and the jobs without a committed outcome that rest on it.
    files: BTreeMap<String, BTreeSet<JobId>>,
    /// The last look failed.
    is_behind: bool,
}

/// What one supervisor's handovers have said so far.
#[derive(Default)]
struct HandedOver {
    claims: Option<BTreeMap<JobId, u16>>,
    exits: BTreeMap<JobId, Exit>,
    running: BTreeMap<u16, JobId>,
    /// More are on their way from another folder. They come in any order.
    is_fetching: bool,
}

enum Fate {
    Over(End),
    Exited(SupervisorId),
    /// These shims may have it.
    Open(Vec<ShimId>),
}

impl Adoption {
    /// `shims` are those that work in this folder.
    pub fn new(shims: impl IntoIterator<Item = ShimId>) -> Self {
        Self { shims: shims.into_iter().collect(), ..Self::default() }
    }

    pub fn taken_slots(&self) -> Vec<u16> {
        self.shims.iter().map(|shim| shim.slot).collect()
    }

    /// The jobs whose ends are still to be found, and whether a shim has said that it runs each.
    pub fn awaited(&self) -> impl Iterator<Item = (JobId, bool)> {
        let said =
            BTreeSet::from_iter(self.handed_over.values().flat_map(|it| it.running.values()));
        self.awaited.iter().flatten().map(move |it| (it.job, said.contains(&it.job)))
    }

    pub fn needs_looks(&self) -> bool {
        !self.shims.is_empty() || self.is_behind
    }

    /// From the next look on, any other job is killed.
    pub fn adopt(&mut self, jobs: Vec<Adoptee>) {
        self.awaited = Some(jobs);
    }

    pub fn cancel(&mut self, job: JobId) {
        if self.awaited.iter().flatten().any(|it| it.job == job) {
            self.to_cancel.insert(job);
        }
    }

    pub fn acknowledge(&mut self, host: &mut impl Host, job: JobId) {
        if !self.files.is_empty() {
            self.files.values_mut().for_each(|jobs| _ = jobs.remove(&job));
            self.delete_spent_files(host);
        }
    }

    pub fn kill_all(&mut self, host: &mut impl Host) {
        if let Err(error) = self.evict(host, self.shims.iter().copied().collect()) {
            tracing::error!(%error, "cannot kill an earlier worker's tasks");
        }
        self.is_behind = true;
    }

    /// Returns the ends that it finds.
    pub fn look(&mut self, host: &mut impl Host) -> Vec<Finished> {
        let mut ends = Vec::new();
        let looked = self.try_to_look(host, &mut ends);
        if let Err(error) = &looked
            && !self.is_behind
        {
            tracing::warn!(%error, "cannot yet take over an earlier worker's jobs");
        }
        self.is_behind = looked.is_err();
        ends
    }

    fn try_to_look(&mut self, host: &mut impl Host, ends: &mut Vec<Finished>) -> io::Result<()> {
        self.search(host)?;
        let jobs = Vec::from_iter(self.awaited.iter().flatten().map(|it| it.job));
        // Shims first: what one wrote before it left is then sure to be read.
        let mut vacated = Vec::new();
        for &shim in &self.shims {
            let known = self.handed_over.entry(shim.supervisor).or_default();
            let is_alive = host.is_alive(shim)?;
            known.is_fetching = !host.fetch(shim.supervisor, &jobs)?;
            self.savers.extend(host.is_only_saving(shim).then_some(shim));
            if !known.is_fetching && !is_alive {
                vacated.push(shim);
            }
        }
        self.evict(host, vacated)?;
        let Some(awaited) = self.awaited.clone() else { return Ok(()) };
        self.read_handovers(host, &awaited)?;
        let (mut open, mut needed, mut unread) = (Vec::new(), BTreeSet::new(), Ok(()));
        for adoptee in awaited {
            match self.fate(adoptee) {
                Fate::Over(end) => {
                    let mut finished = Finished::unstarted(adoptee.job, end);
                    // Where a start is in doubt, the supervisor may have a twin.
                    finished.remarks.is_gone = adoptee.supervisor.is_some_and(|it| {
                        self.found.contains(&it) || adoptee.may_requeue && host.is_own(it)
                    });
                    ends.push(finished);
                }
                Fate::Exited(id) => match self.take_exit(host, id, adoptee.job) {
                    Ok(end) => ends.extend(end),
                    Err(error) => {
                        unread = Err(error);
                        open.push(adoptee);
                    }
                },
                Fate::Open(shims) => {
                    needed.extend(shims);
                    open.push(adoptee);
                }
            }
        }
        // An order that a full disk refuses is tried again.
        self.to_cancel
            .retain(|&job| open.iter().any(|it| it.job == job) && host.ask_to_cancel(job).is_err());
        self.awaited = Some(open);
        self.delete_spent_files(host);
        needed.extend(self.shims.iter().filter(|&&shim| host.is_only_saving(shim)));
        needed.extend(&self.savers);
        self.evict(host, self.shims.difference(&needed).copied().collect()).and(unread)
    }

    /// Finds the shims that work in another copy of the folder. The worker has fenced that copy by
    /// the time that it names its jobs, so they are its own to attach to, or to stop.
    fn search(&mut self, host: &mut impl Host) -> io::Result<()> {
        let Some(awaited) = self.awaited.as_ref().filter(|_| !self.has_searched) else {
            return Ok(());
        };
        let mut found = host.search(&awaited.iter().filter_map(|it| it.supervisor).collect())?;
        found.retain(|shim| !self.shims.contains(shim));
        let (in_use, detached): (Vec<_>, Vec<ShimId>) =
            found.iter().partition(|&&it| host.has_worker(it));
        self.evict(host, in_use)?;
        let seen = detached.iter().filter(|&&shim| host.has_processes(shim));
        self.found.extend(seen.map(|shim| shim.supervisor));
        self.shims.extend(detached);
        self.has_searched = true;
        Ok(())
    }

    fn fate(&self, adoptee: Adoptee) -> Fate {
        let Adoptee { job, supervisor: named, .. } = adoptee;
        let unused = || Fate::Over(if adoptee.may_requeue { End::HandedBack } else { End::Lost });
        let mut shims = Vec::new();
        for (&id, known) in self.handed_over.iter().filter(|it| named.is_none_or(|id| id == *it.0))
        {
            let alive = self.shims.iter().filter(|shim| shim.supervisor == id);
            let may_have_it =
                |shim: &&ShimId| known.running.get(&shim.slot).is_none_or(|it| *it == job);
            let able = alive.clone().filter(may_have_it);
            match (known.exits.get(&job), known.claims.as_ref().map(|all| all.get(&job))) {
                (Some(exit), _) if exit.finished.end.may_have_run() => return Fate::Exited(id),
                (Some(_), _) | (None, Some(None)) if named.is_some() => return unused(),
                (Some(_), _) | (None, Some(None)) => {}
                (None, Some(Some(&slot))) => shims.extend(able.filter(|shim| shim.slot == slot)),
                // The list of claims may yet show that it never ran.
                (None, None) if known.is_fetching => shims.extend(alive),
                (None, None) => shims.extend(able),
            }
        }
        if shims.is_empty() { Fate::Over(End::Lost) } else { Fate::Open(shims) }
    }

    /// After an error, the exit stays for the next look.
    fn take_exit(
        &mut self,
        host: &impl Host,
        id: SupervisorId,
        job: JobId,
    ) -> io::Result<Option<Finished>> {
        let found = match host.fingerprint(job) {
            Err(error) if !folders::is_lasting(&error) => return Err(error),
            found => found.ok(),
        };
        let exit = self.handed_over.get_mut(&id).and_then(|it| it.exits.remove(&job));
        Ok(exit.map(|Exit { mut finished, fingerprint }| {
            if let Output::Folder(_) = finished.output {
                // The worker's folder may have been moved, or copied while it changed.
                finished.output = host.output(job);
                finished.remarks.unvouched |= found != fingerprint;
            }
            finished
        }))
    }

    fn read_handovers(&mut self, host: &mut impl Host, awaited: &[Adoptee]) -> io::Result<()> {
        for name in host.handovers()? {
            if Handover::is_draft(&name) {
                self.files.extend(self.shims.is_empty().then(|| (name, BTreeSet::new())));
            } else if !self.files.contains_key(&name) {
                let jobs = self.read_handover(host, &name, awaited)?;
                self.files.insert(name, jobs);
            }
        }
        Ok(())
    }

    /// Returns the awaited jobs that rest on it.
    fn read_handover(
        &mut self,
        host: &mut impl Host,
        name: &str,
        awaited: &[Adoptee],
    ) -> io::Result<BTreeSet<JobId>> {
        let Some(Handover { supervisor, claims, exits, running }) = host.read_handover(name)?
        else {
            tracing::warn!(
                name,
                "this handover is damaged or of a later version, so it is not used"
            );
            return Ok(BTreeSet::new());
        };
        let its = awaited.iter().filter(|it| it.supervisor.is_none_or(|id| id == supervisor));
        let (its, mut resting) = (BTreeSet::from_iter(its.map(|it| it.job)), BTreeSet::new());
        let known = self.handed_over.entry(supervisor).or_default();
        known.running.extend(running);
        resting.extend(running.map(|(_, job)| job).filter(|job| its.contains(job)));
        for exit in exits {
            let job = exit.finished.job;
            if its.contains(&job) {
                resting.insert(job);
                known.exits.insert(job, exit);
            } else if awaited.iter().all(|it| it.job != job)
                && let Err(error) = host.keep_logs(&exit.finished)
            {
                tracing::warn!(%job, %error, "cannot keep the logs of a job that has its outcome");
            }
        }
        let Some(claims) = claims else { return Ok(resting) };
        known.claims = Some(claims.into_iter().collect());
        Ok(its)
    }

    fn delete_spent_files(&mut self, host: &mut impl Host) {
        self.files.retain(|name, jobs| !jobs.is_empty() || host.delete_handover(name).is_err());
    }

    fn evict(&mut self, host: &mut impl Host, shims: Vec<ShimId>) -> io::Result<()> {
        if !shims.is_empty() {
            host.stop(&shims)?;
            self.shims.retain(|shim| !shims.contains(shim));
        }
        Ok(())
    }
}
