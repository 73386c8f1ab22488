//! A cgroup for each slot, in which Linux limits memory, and counts the processes that it kills for lack of it.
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
/// For what a shim may come to need while it watches a job.
const SHIM_BYTES: u64 = 32 << 20;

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
    /// Opened before the sandbox makes them read-only.
    limit: File,
    usage: File,
    may_be_limited: Cell<bool>,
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
            let dir = self.path.join(name);
            let events = File::open(dir.join("memory.events"))?;
            Ok(SlotCgroup {
                kills: number_in(&events, "oom_kill")?.into(),
                events,
                limit: File::options().write(true).open(dir.join("memory.max"))?,
                usage: File::open(dir.join("memory.stat"))?,
                may_be_limited: true.into(),
            })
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
        number_in(&self.events, "oom_kill").map(|now| now.saturating_sub(self.kills.replace(now)))
    }

    /// To so much more than it holds now and cannot give back, as in an earlier job's files on a tmpfs.
    pub fn limit_memory(&self, bytes: Option<u64>) -> io::Result<()> {
        let text = match bytes {
            Some(bytes) => {
                let held = number_in(&self.usage, "anon")? + number_in(&self.usage, "shmem")?;
                bytes.saturating_add(held + SHIM_BYTES).to_string()
            }
            None if self.may_be_limited.get() => "max".into(),
            None => return Ok(()),
        };
        self.limit.write_all_at(text.as_bytes(), 0)?;
        self.may_be_limited.set(bytes.is_some());
        Ok(())
    }
}

fn number_in(file: &File, name: &str) -> io::Result<u64> {
    let mut bytes = [0; 4096];
    let len = file.read_at(&mut bytes, 0)?;
    let text = String::from_utf8_lossy(&bytes[..len]);
    let number =
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
    number.ok_or_else(|| io::Error::other(format!("the cgroup has no count of `{name}`")))
}

/// The least `memory.max` of the cgroups that this process can see above itself, as in a container.
pub fn memory_limit() -> Option<u64> {
    let own = fs::read_to_string("/proc/self/cgroup").ok()?;
    least_limit(ROOT.as_ref(), own.lines().find_map(|line| line.strip_prefix("0::/"))?.as_ref())
}

fn least_limit(root: &Path, group: &Path) -> Option<u64> {
    let limit =
        |dir| fs::read_to_string(root.join(dir).join("memory.max")).ok()?.trim().parse().ok();
    group.ancestors().filter_map(limit).min()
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

#[test]
fn the_least_limit_above_a_group_counts() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir_all(root.path().join("a/b")).unwrap();
    assert_eq!(least_limit(root.path(), "a/b".as_ref()), None);
    for (dir, limit) in [("", "900\n"), ("a", "700\n"), ("a/b", "max\n")] {
        fs::write(root.path().join(dir).join("memory.max"), limit).unwrap();
    }
    assert_eq!(["a/b", ""].map(|it| least_limit(root.path(), it.as_ref())), [Some(700), Some(900)]);
}
