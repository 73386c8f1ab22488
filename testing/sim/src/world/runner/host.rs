//! A machine's processes and a runner's folder, as adoption and shims see them.

use crate::world::{Site, Who, World};
use sealrun_protocol::{Hash, JobId};
use sealrun_runner::{
    Finished, Output, ShimId, SupervisorId,
    machine::{self, Handover, JobFiles},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
};

/// By name. Each is synced, and written whole or not at all.
pub type Handovers = BTreeMap<String, Handover>;

pub struct Host<'a> {
    pub world: &'a mut World,
    pub copy: usize,
}

impl Host<'_> {
    /// Now and then fails, while the machine has I/O errors.
    pub fn try_io(&mut self) -> io::Result<()> {
        let is_failing = self.world[Who::Copy(self.copy)].io_errors_until > self.world.now;
        match is_failing && self.world.dice.percent(40) {
            true => Err(io::Error::other("an I/O error")),
            false => Ok(()),
        }
    }

    fn site(&self) -> &Site {
        &self.world.copies[self.copy].as_ref().expect("it has a process").site
    }

    fn site_mut(&mut self) -> &mut Site {
        &mut self.world.copy(self.copy).site
    }
}

impl machine::Host for Host<'_> {
    fn search(&mut self, supervisors: &BTreeSet<SupervisorId>) -> io::Result<Vec<ShimId>> {
        let (world, own) = (&mut *self.world, self.copy);
        let mut found = Vec::new();
        for copy in world.copies_beside(own) {
            let mut shims = world.shims.of_copy(copy);
            let handovers = world.copy(copy).site.handovers.values().filter(|_| copy != own);
            let left = BTreeSet::from_iter(handovers.map(|it| it.supervisor));
            let is_gone = |id: &SupervisorId| !world.shims.has_any_of(*id);
            shims.extend(
                left.into_iter().filter(is_gone).map(|it| ShimId { supervisor: it, slot: 0 }),
            );
            for shim in shims.into_iter().filter(|it| supervisors.contains(&it.supervisor)) {
                found.push(shim);
                if copy != own {
                    world.report.count("job: a shim was found in another folder");
                    world.supervisor(own).expect("running").elsewhere.insert(shim.supervisor, copy);
                }
            }
        }
        Ok(found)
    }

    fn has_worker(&self, shim: ShimId) -> bool {
        self.world.shims.has_worker(shim)
    }

    fn has_processes(&self, shim: ShimId) -> bool {
        self.world.shims.is_alive(shim)
    }

    fn is_own(&self, supervisor: SupervisorId) -> bool {
        self.world.shims.places.get(&supervisor) == Some(&self.copy)
    }

    fn is_alive(&mut self, shim: ShimId) -> io::Result<bool> {
        self.try_io()?;
        Ok(self.world.shims.is_alive(shim))
    }

    fn is_only_saving(&self, _: ShimId) -> bool {
        false
    }

    fn stop(&mut self, shims: &[ShimId]) -> io::Result<()> {
        shims.iter().for_each(|&shim| self.world.kill_shim(shim));
        Ok(())
    }

    fn ask_to_cancel(&mut self, job: JobId) -> io::Result<()> {
        self.try_io()?;
        self.world.cancel_detached(self.copy, job);
        Ok(())
    }

    fn fetch(&mut self, supervisor: SupervisorId, jobs: &[JobId]) -> io::Result<bool> {
        let ours = self.world.supervisor(self.copy).expect("running");
        let Some(&from) = ours.elsewhere.get(&supervisor) else { return Ok(true) };
        let mut known = ours.fetched.clone();
        known.extend(self.site().handovers.keys().cloned());
        let Some(other) = self.world.copies[from].as_ref().map(|it| &it.site) else {
            return Ok(true);
        };
        let all = other.handovers.iter();
        let new = all.filter(|(name, it)| it.supervisor == supervisor && !known.contains(*name));
        let next = self.world.dice.any(new);
        let Some((name, handover)) = next.map(|(name, it)| (name.clone(), it.clone())) else {
            return Ok(true);
        };
        let outputs = other.outputs.clone();
        self.try_io()?;
        if self.world.dice.percent(60) {
            for job in
                handover.exits.iter().map(|it| it.finished.job).filter(|it| jobs.contains(it))
            {
                self.world.report.count("job: fetched from another folder");
                self.site_mut().outputs.copy_job(&outputs, job);
                self.sync(job).ok();
            }
            self.world.supervisor(self.copy).expect("running").fetched.insert(name.clone());
            self.site_mut().handovers.insert(name, handover);
        }
        Ok(false)
    }

    fn handovers(&mut self) -> io::Result<Vec<String>> {
        self.try_io()?;
        Ok(self.site().handovers.keys().cloned().collect())
    }

    fn read_handover(&self, name: &str) -> io::Result<Option<Handover>> {
        Ok(self.site().handovers.get(name).cloned())
    }

    fn delete_handover(&mut self, name: &str) -> io::Result<()> {
        self.try_io()?;
        self.site_mut().handovers.remove(name);
        Ok(())
    }

    fn output(&self, job: JobId) -> Output {
        self.site().outputs.salvage(job).0
    }
}

impl JobFiles for Host<'_> {
    fn fingerprint(&self, job: JobId) -> io::Result<Hash> {
        self.site().fingerprint(job)
    }

    fn sync(&mut self, job: JobId) -> io::Result<()> {
        self.site_mut().sync(job)
    }

    fn keep_logs(&mut self, finished: &Finished) -> io::Result<()> {
        self.site_mut().keep_logs(finished)
    }
}

impl JobFiles for Site {
    fn fingerprint(&self, job: JobId) -> io::Result<Hash> {
        let is_there = matches!(self.outputs.salvage(job).0, Output::Folder(_));
        let payload = self.outputs.payload(job).filter(|_| is_there);
        Ok(payload.ok_or(ErrorKind::NotFound)?.content())
    }

    fn sync(&mut self, job: JobId) -> io::Result<()> {
        self.outputs.sync(job);
        Ok(())
    }

    /// Logs that were in memory are owed to nobody once the job has its outcome.
    fn keep_logs(&mut self, _: &Finished) -> io::Result<()> {
        Ok(())
    }
}
