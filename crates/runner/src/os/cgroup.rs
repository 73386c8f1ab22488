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

use crate::folders::if_present;

/// Names the unit whose cgroup the worker may use.
const UNIT_VARIABLE: &str = "SEALRUN_SLOTS_UNIT";
const ROOT: &str = "/sys/fs/cgroup";
/// Shims reach systemd through this.
const BUS: &str = "/run/dbus/system_bus_socket";
/// For the unit's own process.
const IDLE: &str = "idle";
/// For what a shim may come to need while it watches a job.
const SHIM_BYTES: u64 = 32 << 20;

/// The unit that was named for this worker's slots. No job starts outside it.
#[derive(Clone, Encode, Decode)]
pub struct Cgroups {
    #[n(0)]
    unit: String,
}

/// The cgroup of this shim and its tasks.
pub struct SlotCgroup {
    /// The unit's.
    pub tree: PathBuf,
    events: File,
    kills: Cell<u64>,
    /// Opened before the sandbox makes them read-only.
    limit: File,
    usage: File,
    may_be_limited: Cell<bool>,
}

impl Cgroups {
    /// `None` also on a system that can never give any. All else is for each shim to find out.
    pub fn wanted() -> Option<Self> {
        let unit = std::env::var(UNIT_VARIABLE).ok().filter(|it| !it.is_empty())?;
        let lack = if has_memory(ROOT.as_ref()).is_ok_and(|it| !it) {
            "the memory controller of cgroup v2"
        } else if Path::new(BUS).try_exists().is_ok_and(|it| !it) {
            "D-Bus"
        } else {
            return Some(Self { unit });
        };
        tracing::warn!(
            "a job can succeed although a process of it was killed for lack of memory, since \
             this system lacks {lack}"
        );
        None
    }

    /// Moves this process into the slot's cgroup, which outlasts it.
    pub fn enter(&self, slot: u16) -> io::Result<SlotCgroup> {
        self.try_to_enter(&format!("slot-{slot}")).map_err(|error| {
            let why = format!("slot {slot} waits for its cgroup in {}: {error}", self.unit);
            io::Error::new(io::ErrorKind::WouldBlock, why)
        })
    }

    fn try_to_enter(&self, name: &str) -> io::Result<SlotCgroup> {
        let tree = self.delegated()?;
        self.attach(&tree, name)?;
        let dir = tree.join(name);
        if !has_memory(&dir)? {
            pass_memory_down(&tree)?;
        }
        let events = File::open(dir.join("memory.events"))?;
        Ok(SlotCgroup {
            tree,
            kills: number_in(&events, "oom_kill")?.into(),
            events,
            limit: File::options().write(true).open(dir.join("memory.max"))?,
            usage: File::open(dir.join("memory.stat"))?,
            may_be_limited: true.into(),
        })
    }

    /// The unit's cgroup, if systemd says that it has delegated it to this account. Changes nothing.
    fn delegated(&self) -> io::Result<PathBuf> {
        let shown =
            run("systemctl", &["show", "--property=Delegate,ControlGroup", "--", &self.unit])?;
        let property = |name| shown.lines().find_map(|line| line.strip_prefix(name));
        let need = |holds: bool, lack: &str| holds.then_some(()).ok_or(io::Error::other(lack));
        let group = property("ControlGroup=/").unwrap_or_default();
        need(!group.is_empty(), "it is not running")?;
        need(property("Delegate=") == Some("yes"), "it lacks `Delegate=yes`")?;
        let path = Path::new(ROOT).join(group);
        need(has_memory(&path)?, "it has no memory controller")?;
        need(path.metadata()?.uid() == super::account(), "its `User` is not the worker's")?;
        Ok(path)
    }

    /// Only systemd can move a process between two units.
    fn attach(&self, tree: &Path, name: &str) -> io::Result<()> {
        make_dir(&tree.join(name))?;
        let manager = ["/org/freedesktop/systemd1", "org.freedesktop.systemd1.Manager"];
        let call = [&["call", "--", "org.freedesktop.systemd1"][..], &manager].concat();
        let (name, pid) = (format!("/{name}"), std::process::id().to_string());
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

fn has_memory(dir: &Path) -> io::Result<bool> {
    let controllers = if_present(fs::read_to_string(dir.join("cgroup.controllers")))?;
    Ok(controllers.unwrap_or_default().split_whitespace().any(|it| it == "memory"))
}

/// Several shims may do this at once.
fn pass_memory_down(tree: &Path) -> io::Result<()> {
    make_dir(&tree.join(IDLE))?;
    for pid in fs::read_to_string(tree.join("cgroup.procs"))?.lines() {
        fs::write(tree.join(IDLE).join("cgroup.procs"), pid)?;
    }
    fs::write(tree.join("cgroup.subtree_control"), "+memory")
}

fn make_dir(dir: &Path) -> io::Result<()> {
    match fs::create_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        made => made,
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
