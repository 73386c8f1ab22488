//! Following shims that work in another copy of the runner's folder, as after a move to a new disk.
//!
//! What a handover says is true for any copy. So each is copied here after the output that it
//! vouches for, and is then used like one that was written here.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use sealrun_protocol::JobId;

use super::host::holder;
use crate::folders::{self, Folders, if_present};
use crate::handover::Handover;
use crate::{SupervisorId, os};

/// How often a full or failing disk is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct OtherFolder {
    supervisor: SupervisorId,
    /// With the handle through which it is reached, if its name is not known.
    source: Arc<(Folders, Option<OwnedFd>)>,
    fetched: BTreeSet<String>,
    /// Output can be large. The thread returns the name of its handover.
    copying: Option<JoinHandle<io::Result<String>>>,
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
        Some(Self::new(supervisor, Folders::at(name.into()), None)).filter(Self::is_handing_over)
    }

    fn new(supervisor: SupervisorId, folders: Folders, handle: Option<OwnedFd>) -> Self {
        Self { supervisor, source: Arc::new((folders, handle)), fetched: [].into(), copying: None }
    }

    pub fn folders(&self) -> &Folders {
        &self.source.0
    }

    pub fn is_handing_over(&self) -> bool {
        self.handovers().is_ok_and(|names| !names.is_empty())
    }

    /// Does what [`Host::fetch`](super::Host::fetch) says.
    pub fn fetch(&mut self, to: &Folders, jobs: &[JobId]) -> io::Result<bool> {
        if let Some(done) = self.copying.take_if(|thread| thread.is_finished()) {
            self.fetched.insert(done.join().map_err(|_| io::Error::other("a copy failed"))??);
        }
        if self.copying.is_some() {
            return Ok(false);
        }
        let mut names = self.handovers()?.into_iter();
        let Some(name) = names.find(|it| !self.fetched.contains(it) && !Handover::is_draft(it))
        else {
            return Ok(true);
        };
        if to.handover(&name).try_exists()? {
            // It came with the folder, and the worker may be using its output already.
            self.fetched.insert(name);
            return self.fetch(to, jobs);
        }
        let (source, to, jobs) = (self.source.clone(), to.clone(), jobs.to_vec());
        self.copying = Some(thread::Builder::new().spawn(move || {
            let copied = copy_handover(&source.0, to, &name, &jobs);
            copied.inspect_err(|_| thread::sleep(RETRY_AFTER)).map(|()| name)
        })?);
        Ok(false)
    }

    fn handovers(&self) -> io::Result<Vec<String>> {
        let mut names = self.folders().handover_names()?;
        names.retain(|name| name.starts_with(&self.supervisor.to_string()));
        Ok(names)
    }
}

fn copy_handover(from: &Folders, to: Folders, name: &str, jobs: &[JobId]) -> io::Result<()> {
    let bytes = if_present(fs::read(from.handover(name)))?.unwrap_or_default();
    let Some(handover) = Handover::from_bytes(&bytes) else { return Ok(()) };
    for exit in handover.exits.iter().filter(|exit| jobs.contains(&exit.finished.job)) {
        let job = exit.finished.job;
        match copy_output(from, &to, job) {
            // Its fingerprint will not match, so the job ends as interrupted.
            Err(error) if folders::is_lasting(&error) => {
                tracing::warn!(%job, %error, "cannot copy its output from the worker's former folder");
            }
            copied => copied?,
        }
    }
    handover.write(&to.handover(name), u16::MAX)
}

/// Replaces what the copy of the worker's folder had caught of the job.
fn copy_output(from: &Folders, to: &Folders, job: JobId) -> io::Result<()> {
    for place in [Folders::kept_scratch, Folders::job] {
        let (source, incoming, target) = (place(from, job), to.incoming(job), place(to, job));
        if source.try_exists()? {
            os::remove_tree(&incoming)?;
            os::copy_tree(&source, &incoming)?;
            os::remove_tree(&target)?;
            target.parent().map_or(Ok(()), folders::make_dir)?;
            fs::rename(incoming, &target)?;
            os::sync_tree(&target)?;
        }
    }
    Ok(())
}
