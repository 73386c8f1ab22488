//! A cgroup for each slot, in which Linux counts the processes that it kills for lack of memory.
//!
//! They lie in a systemd unit of their own. The worker's cannot hold them: Linux lets no process
//! into a cgroup that passes a controller down, so systemd could not restart it while a job ran.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use minicbor::{Decode, Encode};

/// Names the unit whose cgroup the worker may use.
const UNIT_VARIABLE: &str = "SEALRUN_SLOTS_UNIT";
const ROOT: &str = "/sys/fs/cgroup";
/// For the unit's own process.
const IDLE: &str = "idle";

/// A cgroup that was named for this worker, and that systemd says it has delegated to its account.
#[derive(Clone, Encode, Decode)]
pub struct Cgroups {
    #[n(0)]
    unit: String,
    #[n(1)]
    path: PathBuf,
}

/// The cgroup of this shim and its tasks.
pub struct SlotCgroup {
    events: File,
    kills: Cell<u64>,
}

impl Cgroups {
    pub fn find() -> Option<Self> {
        let unit = std::env::var(UNIT_VARIABLE).ok().filter(|it| !it.is_empty())?;
        let found = Self::delegated(unit.clone()).and_then(|it| it.prepare().map(|()| it));
        let warn = |error: &io::Error| {
            tracing::warn!(
                "a job can succeed although a process of it was killed for lack of memory, since \
                 the slots get no cgroups from {unit}: {error}; mend that, and restart the worker"
            )
        };
        found.inspect_err(warn).ok()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Moves this process into the slot's cgroup, which outlasts it.
    pub fn enter(&self, slot: u16) -> io::Result<SlotCgroup> {
        let (name, unit) = (format!("slot-{slot}"), &self.unit);
        let entered = self.attach(&name, std::process::id()).and_then(|()| {
            let events = File::open(self.path.join(name).join("memory.events"))?;
            Ok(SlotCgroup { kills: count_kills(&events)?.into(), events })
        });
        entered.map_err(|error| {
            let why = format!(
                "slot {slot} waits for its cgroup in {unit}: {error}; if that lasts, restart the worker"
            );
            io::Error::new(io::ErrorKind::WouldBlock, why)
        })
    }

    /// Changes nothing.
    fn delegated(unit: String) -> io::Result<Self> {
        let shown = run("systemctl", &["show", "--property=Delegate,ControlGroup", "--", &unit])?;
        let property = |name| shown.lines().find_map(|line| line.strip_prefix(name));
        let need = |holds: bool, lack: &str| holds.then_some(()).ok_or(io::Error::other(lack));
        let group = property("ControlGroup=/").unwrap_or_default();
        need(!group.is_empty(), "it is not running")?;
        need(property("Delegate=") == Some("yes"), "it lacks `Delegate=yes`")?;
        let path = Path::new(ROOT).join(group);
        let controllers = fs::read_to_string(path.join("cgroup.controllers")).unwrap_or_default();
        let has_memory = controllers.split_whitespace().any(|it| it == "memory");
        need(has_memory, "it has no memory controller of cgroup v2")?;
        need(path.metadata()?.uid() == super::account(), "its `User` is not the worker's")?;
        Ok(Self { unit, path })
    }

    fn prepare(&self) -> io::Result<()> {
        // Zero is the program that asks. A system that will refuse every shim shows it now.
        self.attach(IDLE, 0)?;
        for pid in fs::read_to_string(self.path.join("cgroup.procs"))?.lines() {
            fs::write(self.path.join(IDLE).join("cgroup.procs"), pid)?;
        }
        fs::write(self.path.join("cgroup.subtree_control"), "+memory")
    }

    /// Only systemd can move a process between two units.
    fn attach(&self, name: &str, pid: u32) -> io::Result<()> {
        match fs::create_dir(self.path.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let manager = ["/org/freedesktop/systemd1", "org.freedesktop.systemd1.Manager"];
        let call = [&["call", "--", "org.freedesktop.systemd1"][..], &manager].concat();
        let (name, pid) = (format!("/{name}"), pid.to_string());
        let method = ["AttachProcessesToUnit", "ssau", &self.unit, &name, "1", &pid];
        run("busctl", &[&call[..], &method].concat()).map(drop)
    }
}

impl SlotCgroup {
    /// Since the last call. Linux counts a kill before it sends the signal, whether the cgroup or the
    /// machine was short: see `oom_kill` in its cgroup-v2.rst.
    pub fn take_kills(&self) -> io::Result<u64> {
        count_kills(&self.events).map(|now| now.saturating_sub(self.kills.replace(now)))
    }
}

fn count_kills(events: &File) -> io::Result<u64> {
    let mut bytes = [0; 512];
    let len = events.read_at(&mut bytes, 0)?;
    let text = String::from_utf8_lossy(&bytes[..len]);
    let count = text.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok());
    count.ok_or_else(|| io::Error::other("memory.events has no count of kills"))
}

fn run(program: &str, args: &[&str]) -> io::Result<String> {
    let said = Command::new(program).args(args).stdin(Stdio::null()).output();
    let said = said.map_err(|error| io::Error::other(format!("cannot run {program}: {error}")))?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    match said.status.success() {
        true => Ok(text(&said.stdout)),
        false => Err(io::Error::other(format!("{program} says: {}", text(&said.stderr)))),
    }
}
