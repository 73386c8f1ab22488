//! The processes and files that earlier workers left on this machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use sealrun_protocol::{Hash, JobId};

use super::Host;
use super::fetch::OtherFolder;
use crate::copies::exits_in;
use crate::folders::{self, ADOPTED, Folders, NAMES, SLOTS, SUPERVISORS, if_present};
use crate::handover::Handover;
use crate::os::{self, Mark, SlotHolder};
use crate::shim::Counter;
use crate::slot::JobFiles;
use crate::{Finished, Output, Remarks, ShimId, SupervisorId};

/// Ends the name of a handover whose job a restore may have reached.
const RESTORED: &str = "restored";
/// Another folder whose disk has failed for this long is as good as deleted.
const DEAD_AFTER: Duration = Duration::from_secs(15);

pub struct RealHost {
    folders: Folders,
    supervisor: SupervisorId,
    former_names: Vec<PathBuf>,
    probes: os::Probes<()>,
    place: Hash,
    /// The [`proof`]s of earlier supervisors.
    proofs: Vec<Vec<u8>>,
    /// The shims that were found in this folder, whose slots no new one gets.
    here: BTreeSet<ShimId>,
    /// Those that a search has found, in any folder.
    found: BTreeSet<ShimId>,
    /// Those of them that had a live process then.
    seen_alive: BTreeSet<ShimId>,
    /// What each earlier shim's processes carry. It names the folder as it was called then.
    marks: BTreeMap<ShimId, Mark>,
    /// The supervisors that were not found in this folder, and their own if a shim is still in it.
    elsewhere: BTreeMap<SupervisorId, Option<OtherFolder>>,
    /// Since when each look has met an I/O error in another folder.
    failing_since: Option<Instant>,
}

impl RealHost {
    /// Kills every task of this folder that has no shim, and saves what it left.
    pub fn open(folders: Folders, supervisor: SupervisorId) -> io::Result<Self> {
        let shims = holders(&folders)?;
        let is_ours = ours(&folders)?;
        let is_vacant = |slot| !shims.contains_key(&slot);
        os::kill_marked(|_, it| is_ours(it) && is_vacant(it.slot()))?;
        let vacant = folders.slots()?.into_iter().filter(|&slot| is_vacant(slot));
        vacant.for_each(|slot| rescue(&folders, slot));
        let here = shims.iter().map(|(&slot, it)| it.id(slot)).collect();
        let marks = shims.iter().filter_map(|(&slot, it)| Some((it.id(slot), it.mark()?)));
        let (former_names, place) = (folders.note_name(), os::place_of(&folders.name)?);
        let proofs = folders.note(SUPERVISORS, &proof(place, supervisor));
        if proofs.is_empty() {
            let _ = folders::open_private(&folders.name.join(folders::UNSERVED));
        }
        Ok(Self {
            here,
            marks: marks.collect(),
            folders,
            supervisor,
            former_names,
            probes: os::Probes::new(),
            place,
            proofs,
            found: [].into(),
            seen_alive: [].into(),
            elsewhere: [].into(),
            failing_since: None,
        })
    }

    pub fn shims(&self) -> Vec<ShimId> {
        self.here.iter().copied().collect()
    }

    /// Once a shim has seen the job's program run: the programs that it waits for, if any.
    pub fn start_mark(&self, job: JobId) -> Option<String> {
        fs::read_to_string(self.folders.started(job)).ok()
    }

    /// Shims on a dead disk wait for ever to hand over, and would keep their jobs from ending.
    fn is_dead(&mut self, error: &io::Error) -> bool {
        error.raw_os_error() == Some(libc::EIO)
            && self.failing_since.get_or_insert_with(Instant::now).elapsed() >= DEAD_AFTER
    }

    fn give_up_dead_folders(&mut self) -> io::Result<()> {
        let fault =
            |it: &OtherFolder| holders(it.folders()).and(it.folders().handover_names()).err();
        match self.elsewhere.iter().find_map(|(id, it)| Some((*id, fault(it.as_ref()?)?))) {
            Some((id, error)) if self.is_dead(&error) => _ = self.elsewhere.insert(id, None),
            Some((_, error)) => return Err(error),
            None => self.failing_since = None,
        }
        Ok(())
    }

    /// Whether its job is over, on a former disk that will take no handover: one that has turned
    /// read-only, or a full one that the owner has left with `stop --kill`. Once the shim has gone,
    /// the job's files are fetched.
    fn is_stranded(&mut self, shim: ShimId, holder: &SlotHolder) -> bool {
        let Some(Some(other)) = self.elsewhere.get_mut(&shim.supervisor) else { return false };
        (holder.is_spared || other.read_only_for(shim.slot) >= Some(DEAD_AFTER))
            && holder.tasks().is_ok_and(|it| it.is_empty())
    }

    /// The one that has its handovers. A silent one is waited for, unless the supervisor ran here.
    fn former_folder_of(&mut self, supervisor: SupervisorId) -> io::Result<Option<OtherFolder>> {
        let ran_here = self.is_own(supervisor);
        for name in &self.former_names {
            let list = |it: &Path| drop(Folders::at(it.into()).handover_names());
            if (!ran_here || self.probes.ask(name, list)?.is_some())
                && let Some(other) = OtherFolder::at(name, supervisor)
                && !folders::is_same(name, &self.folders.name)
            {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    fn holder(&self, shim: ShimId) -> io::Result<Option<SlotHolder>> {
        let folders = match self.elsewhere.get(&shim.supervisor) {
            Some(Some(other)) => other.folders(),
            Some(None) => return Ok(None),
            None => &self.folders,
        };
        Ok(holder(folders, shim.slot)?.filter(|it| it.supervisor == shim.supervisor))
    }
}

impl Host for RealHost {
    fn search(&mut self, supervisors: &BTreeSet<SupervisorId>) -> io::Result<Vec<ShimId>> {
        let mut found = BTreeSet::new();
        let processes = if supervisors.is_empty() { Vec::new() } else { os::marked()? };
        for (pid, mark) in processes {
            let supervisor = mark.supervisor();
            if !supervisors.contains(&supervisor) {
                continue;
            }
            // A shim works in its runner's folder.
            let other = match OtherFolder::of(pid, mark.slot()) {
                Err(error) if self.is_dead(&error) => None,
                other => other?,
            };
            let shim = ShimId { supervisor, slot: mark.slot() };
            found.insert(shim);
            self.seen_alive.extend(os::is_alive(pid).then_some(shim));
            if self.here.iter().all(|it| it.supervisor != supervisor) {
                let known = self.elsewhere.entry(supervisor).or_default();
                *known = known.take().or(other);
            }
            self.marks.insert(shim, mark);
        }
        // One whose shims have all left may have done so after its folder was copied.
        for &supervisor in supervisors {
            if self.here.iter().all(|it| it.supervisor != supervisor)
                && self.elsewhere.get(&supervisor).is_none_or(Option::is_none)
                && let Some(other) = self.former_folder_of(supervisor)?
            {
                // From another container, only their locks show.
                let slots = other.folders().slots()?.into_iter();
                found.extend(slots.map(|slot| ShimId { supervisor, slot }));
                self.elsewhere.insert(supervisor, Some(other));
            }
        }
        for (supervisor, other) in &self.elsewhere {
            // Its shims may have left by the next start.
            if let Some(name) = other.as_ref().and_then(|it| it.folders().name.canonicalize().ok())
            {
                self.folders.note(NAMES, name.as_os_str().as_encoded_bytes());
            }
            self.folders.note(ADOPTED, supervisor.to_string().as_bytes());
        }
        self.found.extend(&found);
        self.failing_since = None;
        Ok(found.into_iter().collect())
    }

    fn has_worker(&self, shim: ShimId) -> bool {
        let other = self.elsewhere.get(&shim.supervisor).and_then(Option::as_ref);
        other.is_some_and(|it| !it.is_handing_over())
            && self.holder(shim).is_ok_and(|it| it.is_some_and(|it| it.has_worker()))
    }

    fn has_processes(&self, shim: ShimId) -> bool {
        self.seen_alive.contains(&shim)
    }

    fn is_own(&self, supervisor: SupervisorId) -> bool {
        self.proofs.contains(&proof(self.place, supervisor))
    }

    fn is_alive(&mut self, shim: ShimId) -> io::Result<bool> {
        self.give_up_dead_folders()?;
        let Some(holder) = self.holder(shim)? else { return Ok(false) };
        if self.is_stranded(shim, &holder) {
            tracing::warn!(
                "the worker's former disk takes no writes, so a job there is interrupted"
            );
            holder.kill();
        }
        // Its own task can stop it, and it then enforces no limit.
        holder.resume();
        Ok(true)
    }

    fn is_only_saving(&self, shim: ShimId) -> bool {
        self.holder(shim).is_ok_and(|it| it.is_some_and(|it| it.is_only_saving))
    }

    fn stop(&mut self, shims: &[ShimId]) -> io::Result<()> {
        for &shim in shims {
            self.holder(shim)?.inspect(SlotHolder::kill);
        }
        let marks = Vec::from_iter(shims.iter().filter_map(|it| self.marks.get(it)));
        let here = shims.iter().filter(|it| self.here.contains(it));
        let (ours, slots) = (self.folders.mark(), Vec::from_iter(here.map(|it| it.slot)));
        os::kill_marked(|_, it| {
            marks.contains(&&it) || it.is_of(ours) && slots.contains(&it.slot())
        })?;
        slots.into_iter().for_each(|slot| rescue(&self.folders, slot));
        self.here.retain(|shim| !shims.contains(shim));
        self.marks.retain(|shim, _| !shims.contains(shim));
        self.found.retain(|shim| !shims.contains(shim));
        self.elsewhere.retain(|id, _| self.found.iter().any(|shim| shim.supervisor == *id));
        Ok(())
    }

    fn ask_to_cancel(&mut self, job: JobId) -> io::Result<()> {
        let others = self.elsewhere.values().flatten().map(OtherFolder::folders);
        let mut all = others.chain([&self.folders]);
        all.try_for_each(|it| match if_present(folders::open_private(&it.stop(job))) {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => terminate(it, job),
            asked => asked.map(drop),
        })
    }

    fn fetch(&mut self, supervisor: SupervisorId, jobs: &[JobId]) -> io::Result<bool> {
        let other = self.elsewhere.get_mut(&supervisor).and_then(Option::as_mut);
        other.map_or(Ok(true), |other| other.fetch(&self.folders, jobs))
    }

    fn handovers(&mut self) -> io::Result<Vec<String>> {
        let (mut names, own) = (self.folders.handover_names()?, self.supervisor.to_string());
        names.retain(|name| !name.starts_with(&own));
        Ok(names)
    }

    fn read_handover(&self, name: &str) -> io::Result<Option<Handover>> {
        let mut handover = Handover::from_bytes(&fs::read(self.folders.handover(name))?);
        for exit in handover.iter_mut().flat_map(|it| &mut it.exits) {
            let Finished { end, remarks, .. } = &mut exit.finished;
            remarks.unvouched |= name.ends_with(RESTORED) && end.may_have_run();
        }
        Ok(handover)
    }

    fn delete_handover(&mut self, name: &str) -> io::Result<()> {
        if_present(fs::remove_file(self.folders.handover(name))).map(drop)
    }

    fn output(&self, job: JobId) -> Output {
        Output::Folder(self.folders.job(job))
    }
}

impl JobFiles for RealHost {
    fn fingerprint(&self, job: JobId) -> io::Result<Hash> {
        self.folders.fingerprint(job)
    }

    fn sync(&mut self, job: JobId) -> io::Result<()> {
        self.folders.sync(job)
    }

    fn keep_logs(&mut self, finished: &Finished) -> io::Result<()> {
        self.folders.keep_logs(finished)
    }
}

/// How many slots of the runner in `dir` have a shim. With no worker, each has a job in hand.
pub fn shims_in(dir: &Path) -> io::Result<usize> {
    let folders = Folders::at(dir.into());
    Ok(holders(&folders)?.len()
        + adopted(&folders)?.iter().filter(|(_, shim)| shim.is_some()).count())
}

/// Whether an earlier release started one of the shims in `dir`. Its mark then lacks the worker's address.
pub fn has_old_shims(dir: &Path) -> io::Result<bool> {
    let folders = Folders::at(dir.into());
    let is_new = |mark: Mark| folders.worker().is_some() && mark.is_of(folders.mark());
    Ok(holders(&folders)?.values().any(|shim| !shim.mark().is_some_and(is_new)))
}

/// The jobs whose output or end the runner in `dir` still holds. Both go once an outcome is committed.
pub fn results_in(dir: &Path) -> io::Result<BTreeSet<JobId>> {
    let folders = Folders::at(dir.into());
    let mut jobs =
        BTreeSet::from_iter(folders.jobs().into_iter().filter(|&job| folders.job(job).is_dir()));
    jobs.extend(exits_in(&folders)?.into_keys());
    Ok(jobs)
}

/// Kills the shims and tasks of the runner in `dir`, as the end of the machine would, and waits
/// until none is alive. Their jobs will be interrupted.
pub fn kill_tasks_in(dir: &Path) -> io::Result<()> {
    kill_all_but(dir, |_| false).map(drop)
}

/// Likewise, but spares the shims that hold output which their disk has refused. Returns how many.
pub fn interrupt_tasks_in(dir: &Path) -> io::Result<usize> {
    kill_all_but(dir, |shim| shim.has_unsaved)
}

fn kill_all_but(dir: &Path, is_spared: fn(&SlotHolder) -> bool) -> io::Result<usize> {
    let Some(dir) = if_present(dir.canonicalize())? else { return Ok(0) };
    let folders = Folders::at(dir);
    let (mut marks, others): (Vec<_>, Vec<_>) = adopted(&folders)?.into_iter().unzip();
    let shims =
        Vec::from_iter(holders(&folders)?.into_values().chain(others.into_iter().flatten()));
    // They have the mark of the name that the folder had when they started.
    marks.extend(shims.iter().filter_map(SlotHolder::mark));
    let (spared, doomed): (Vec<_>, Vec<_>) = shims.into_iter().partition(is_spared);
    spared.iter().for_each(SlotHolder::interrupt);
    doomed.iter().for_each(SlotHolder::kill);
    let is_ours = ours(&folders)?;
    os::kill_marked(|pid, it| {
        (is_ours(it) || marks.contains(&it)) && !spared.iter().any(|shim| shim.is(pid))
    })?;
    Ok(spared.len())
}

/// Stops a job as a shutdown would, for when its shim can be given no order.
fn terminate(folders: &Folders, job: JobId) -> io::Result<()> {
    for (slot, shim) in holders(folders)? {
        if folders.workspace(slot, job).try_exists()? {
            shim.terminate_tasks()?;
        }
    }
    Ok(())
}

/// Tells this folder's processes. An earlier release's mark may be that of another container's
/// folder too, so it counts only if no shim shows that it is.
fn ours(folders: &Folders) -> io::Result<impl Fn(Mark) -> bool + use<>> {
    let (own, old) = (folders.mark(), os::FolderMark::of(&folders.name.join(SLOTS), None));
    let mut others = BTreeSet::new();
    for (pid, mark) in os::marked()?.into_iter().filter(|(_, mark)| mark.is_of(old)) {
        let found = OtherFolder::of(pid, mark.slot())?;
        if found.is_some_and(|it| !folders::is_same(&it.folders().name, &folders.name)) {
            others.insert(mark.supervisor());
        }
    }
    Ok(move |it: Mark| it.is_of(own) || it.is_of(old) && !others.contains(&it.supervisor()))
}

/// The processes that this folder has taken over from others, each with its lock if it is a shim.
fn adopted(folders: &Folders) -> io::Result<Vec<(Mark, Option<SlotHolder>)>> {
    let (noted, mut all) = (folders.noted(ADOPTED), Vec::new());
    for (pid, mark) in if noted.is_empty() { Vec::new() } else { os::marked()? } {
        if noted.contains(&mark.supervisor().to_string().into()) {
            let other = OtherFolder::of(pid, mark.slot())?;
            all.push((mark, other.map_or(Ok(None), |it| holder(it.folders(), mark.slot()))?));
        }
    }
    Ok(all)
}

fn proof(place: Hash, supervisor: SupervisorId) -> Vec<u8> {
    format!("{supervisor} {place}").into()
}

/// Whether its workspace is in a slot that has a shim.
pub fn is_running_in(folders: &Folders, job: JobId) -> io::Result<bool> {
    let has_it = |slot| folders.workspace(slot, job).try_exists().unwrap_or(true);
    Ok(holders(folders)?.into_keys().any(has_it))
}

pub(super) fn holders(folders: &Folders) -> io::Result<BTreeMap<u16, SlotHolder>> {
    let found = |slot| holder(folders, slot).map(|it| Some((slot, it?))).transpose();
    folders.slots()?.into_iter().filter_map(found).collect()
}

pub(super) fn holder(folders: &Folders, slot: u16) -> io::Result<Option<SlotHolder>> {
    if_present(File::open(folders.lock(slot)))?.map_or(Ok(None), |file| SlotHolder::of(&file))
}

/// A start salvages before it has read the journal, so the remarks wait in a file.
pub fn salvage(folders: &Folders, job: JobId) -> io::Result<Output> {
    let mut remarks = Remarks::default();
    let output = folders.salvage(job, &mut remarks);
    if !remarks.notes.is_empty() {
        remarks.notes.iter().for_each(|note| tracing::warn!(%job, "{note}"));
        salvage_notes(folders, job).into_iter().for_each(|note| remarks.note(note));
        let _ = fs::write(folders.notes(job), remarks.notes.join("\0"));
    }
    output
}

pub fn salvage_notes(folders: &Folders, job: JobId) -> Vec<String> {
    let text = fs::read_to_string(folders.notes(job)).unwrap_or_default();
    text.split('\0').filter(|it| !it.is_empty()).map(Into::into).collect()
}

/// A worker must start on a full disk. Nothing is lost: a salvage or a shim tries again.
fn rescue(folders: &Folders, slot: u16) {
    if let Err(error) = try_to_rescue(folders, slot) {
        tracing::warn!(slot, %error, "cannot yet save what an earlier run left in a slot");
    }
}

fn try_to_rescue(folders: &Folders, slot: u16) -> io::Result<()> {
    if let Some(supervisor) = Counter::left_open_by(folders, slot)? {
        // A new name takes no room, and outlasts the counter, which the next shim replaces.
        let last = folders.handover(&format!("{supervisor}.{slot}.last"));
        if_present(fs::rename(&last, last.with_added_extension(RESTORED)))?;
        fs::remove_file(folders.counter(slot))?;
    }
    folders.upgrade(slot)?;
    for path in folders.clear(slot)? {
        match folders.jobs().into_iter().find(|&job| folders.is_workspace_of(&path, job)) {
            Some(job) => _ = salvage(folders, job)?,
            None => {
                tracing::warn!(?path, "this was in a slot, and stays here unless a job claims it")
            }
        }
    }
    Ok(())
}
