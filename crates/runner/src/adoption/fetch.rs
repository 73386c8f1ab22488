//! Following shims that work in another copy of the runner's folder, as after a move to a new disk.
//!
//! What a handover says is true for any copy. So each is copied here after the output that it
//! vouches for, and is then used like one that was written here. A shim that was killed wrote none,
//! so what its job left is fetched once the shim has gone.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use sealrun_protocol::JobId;

use super::host::{holder, holders, is_running_in};
use crate::copies::{Exits, Mode, Transfer, exits_in};
use crate::folders::{self, Folders, if_present};
use crate::handover::Handover;
use crate::{SupervisorId, os};

/// How often a full or failing disk is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Two supervisors may share a folder, and their copies of one job would share a draft.
static COPYING: Mutex<()> = Mutex::new(());

pub struct OtherFolder {
    supervisor: SupervisorId,
    /// With the handle through which it is reached, if its name is not known.
    source: Arc<(Folders, Option<OwnedFd>)>,
    fetched: BTreeSet<String>,
    /// The slots that had a shim when the output of all the others was last fetched.
    busy_slots: Option<Vec<u16>>,
    /// Every job that was awaited. A shim may save the logs of one long after its end.
    jobs: BTreeSet<JobId>,
    /// Since when its disk has refused all writes.
    read_only_since: Option<Instant>,
    /// Output can be large.
    copying: Option<JoinHandle<io::Result<Fetched>>>,
}

enum Fetched {
    Handover(String),
    AllButSlots(Vec<u16>),
}

impl OtherFolder {
    /// `None` unless this process is that slot's shim.
    pub fn of(pid: os::Pid, slot: u16) -> io::Result<Option<Self>> {
        let found = os::working_folder(pid).and_then(|(handle, path)| {
            let folders = Folders::at(path);
            let shim = holder(&folders, slot)?.filter(|it| it.is(pid));
            Ok(shim.map(|it| Self::new(it.supervisor, folders, Some(handle))))
        });
        found.or_else(|error| if os::is_shortage(&error) { Err(error) } else { Ok(None) })
    }

    /// `None` unless the supervisor has left a handover there.
    pub fn at(name: &Path, supervisor: SupervisorId) -> Option<Self> {
        Some(Self::new(supervisor, Folders::at(name.into()), None))
            .filter(|it| it.handovers().is_ok_and(|names| !names.is_empty()))
    }

    fn new(supervisor: SupervisorId, folders: Folders, handle: Option<OwnedFd>) -> Self {
        let source = Arc::new((folders, handle));
        let (fetched, busy_slots, jobs, read_only_since, copying) = Default::default();
        Self { supervisor, source, fetched, busy_slots, jobs, read_only_since, copying }
    }

    pub fn folders(&self) -> &Folders {
        &self.source.0
    }

    /// Whether its worker has gone. A handover that is named after a job was written before that.
    pub fn is_handing_over(&self) -> bool {
        let is_ahead = |name: &String| name.split('.').any(|part| part.parse::<JobId>().is_ok());
        self.handovers().is_ok_and(|names| !names.iter().all(is_ahead))
    }

    /// For how long each call has found that its shims cannot write there.
    pub fn read_only_for(&mut self, slot: u16) -> Option<Duration> {
        // By its name, it may be read-only for this process alone.
        let (folders, Some(_)) = &*self.source else { return None };
        let opened = fs::File::options().write(true).open(folders.lock(slot));
        let is_refused = opened.is_err_and(|it| it.kind() == io::ErrorKind::ReadOnlyFilesystem);
        self.read_only_since =
            is_refused.then(|| self.read_only_since.unwrap_or_else(Instant::now));
        self.read_only_since.map(|it| it.elapsed())
    }

    /// Does what [`Host::fetch`](super::Host::fetch) says.
    pub fn fetch(&mut self, to: &Folders, jobs: &[JobId]) -> io::Result<bool> {
        self.jobs.extend(jobs);
        if let Some(done) = self.copying.take_if(|thread| thread.is_finished()) {
            match done.join().map_err(|_| io::Error::other("a copy failed"))?? {
                Fetched::Handover(name) => _ = self.fetched.insert(name),
                Fetched::AllButSlots(busy) => self.busy_slots = Some(busy),
            }
        }
        if self.copying.is_some() {
            return Ok(false);
        }
        let busy = Vec::from_iter(holders(self.folders())?.into_keys());
        let mut names = self.handovers()?.into_iter();
        let next = match names.find(|it| !self.fetched.contains(it) && !Handover::is_draft(it)) {
            // It came with the folder, and the worker may be using its output already.
            Some(name) if to.handover(&name).try_exists()? => {
                self.fetched.insert(name);
                return self.fetch(to, jobs);
            }
            Some(name) => Fetched::Handover(name),
            None if self.busy_slots.as_ref() == Some(&busy) => return Ok(true),
            None => Fetched::AllButSlots(busy),
        };
        let (source, to, jobs) = (self.source.clone(), to.clone(), jobs.to_vec());
        let all = self.jobs.clone();
        self.copying = Some(thread::Builder::new().spawn(move || {
            let transfer = Transfer { from: &source.0, to: &to, mode: Mode::Copy };
            let turn = COPYING.lock();
            let copied = match &next {
                Fetched::Handover(name) => copy_handover(&transfer, name, &jobs),
                Fetched::AllButSlots(_) => {
                    copy_unfinished(&transfer, &jobs).and_then(|()| copy_given_up(&transfer, &all))
                }
            };
            drop(turn);
            copied.inspect_err(|_| thread::sleep(RETRY_AFTER)).map(|()| next)
        })?);
        Ok(false)
    }

    fn handovers(&self) -> io::Result<Vec<String>> {
        let mut names = self.folders().handover_names()?;
        names.retain(|name| name.starts_with(&self.supervisor.to_string()));
        Ok(names)
    }
}

fn copy_handover(transfer: &Transfer, name: &str, jobs: &[JobId]) -> io::Result<()> {
    let bytes = if_present(fs::read(transfer.from.handover(name)))?.unwrap_or_default();
    let Some(handover) = Handover::from_bytes(&bytes) else { return Ok(()) };
    let exits = Exits::from_iter(handover.exits.iter().map(|it| (it.finished.job, it.fingerprint)));
    for &job in jobs.iter().filter(|job| exits.contains_key(job)) {
        copy_output(transfer, job, &exits)?;
    }
    copy_given_up(transfer, &jobs.iter().copied().filter(|it| exits.contains_key(it)).collect())?;
    handover.write(&transfer.to.handover(name), u16::MAX)
}

fn copy_unfinished(transfer: &Transfer, jobs: &[JobId]) -> io::Result<()> {
    let exits = exits_in(transfer.to)?;
    for &job in jobs.iter().filter(|job| !exits.contains_key(job)) {
        if !is_running_in(transfer.from, job)? && !is_running_in(transfer.to, job)? {
            copy_output(transfer, job, &exits)?;
        }
    }
    Ok(())
}

fn copy_output(transfer: &Transfer, job: JobId, exits: &Exits) -> io::Result<()> {
    let Transfer { from, to, .. } = transfer;
    let scratch = |()| transfer.bring(&from.kept_scratch(job), &to.kept_scratch(job));
    unless_lasting(job, transfer.bring_job(job, exits).and_then(scratch))
}

/// For what a shim puts into `left` once there is room, which may be after the job's handover.
fn copy_given_up(transfer: &Transfer, jobs: &BTreeSet<JobId>) -> io::Result<()> {
    let Transfer { from, to, .. } = transfer;
    let are_logs_whole = !holders(from)?.values().any(|it| it.has_unsaved);
    for what in ["unstored"].into_iter().chain(are_logs_whole.then_some("logs")) {
        for &job in jobs {
            unless_lasting(job, transfer.bring(&from.kept(job, what), &to.kept(job, what)))?;
        }
    }
    Ok(())
}

fn unless_lasting(job: JobId, copied: io::Result<()>) -> io::Result<()> {
    match copied {
        // Its fingerprint will not match, so the job ends as interrupted.
        Err(error) if folders::is_lasting(&error) => {
            tracing::warn!(%job, %error, "cannot copy its output from the worker's former folder");
            Ok(())
        }
        copied => copied,
    }
}
