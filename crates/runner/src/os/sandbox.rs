//! Keeping the worker's folder from tasks, and nothing else.
//!
//! It takes one of two forms:
//!
//! - **Covered.** The shim has its own mount namespace, with an empty file system over each
//!   private folder. A task has no right to change those mounts, and in a namespace of its own,
//!   as a container makes, the kernel locks them. It must also not inspect a process outside its
//!   job, which would lead round the cover: see [`guard_processes`].
//! - **Listed**, where namespaces are forbidden. Each task enters a Landlock domain of its own.
//!   Landlock can only allow, so the rules allow reading and changing under each entry beside the
//!   private folders and beside their ancestors, and are rebuilt when those change. A right on a
//!   folder reaches all below it, so tasks can add nothing to the ancestors themselves.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use landlock::{
    ABI, AccessFs, BitFlags, CompatLevel, Compatible, CreateRulesetError, PathBeneath, Ruleset,
    RulesetAttr, RulesetCreated, RulesetCreatedAttr, RulesetError, Scope,
};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{self, MountFlags, UnmountFlags};
use rustix::process;
use rustix::thread::{self, CapabilitySet};

use super::Siblings;
use super::namespace::{self, Namespace};
use crate::folders;

/// File times advance in ticks, so a change this soon after another may not show in them.
const TIME_GRAIN: Duration = Duration::from_millis(20);

/// How long a new worker beside this one can go unnoticed, if jobs keep starting.
const SIBLINGS_EVERY: Duration = Duration::from_secs(1);

pub struct Sandbox {
    rules: Option<OwnedFd>,
    form: Form,
    /// And when they were last looked for.
    siblings: Option<(Siblings, Option<Instant>)>,
}

enum Form {
    /// With one of the covers, which is empty and read-only.
    Covered(PathBuf),
    Listed(Listing),
}

struct Listing {
    private: Vec<PathBuf>,
    slot: PathBuf,
    /// The ancestors of the private paths, and their times when the rules were built.
    ancestors: BTreeSet<PathBuf>,
    changed: Vec<Option<SystemTime>>,
}

impl Sandbox {
    /// Sets up the shim. All paths are canonical, and `slot` stays open to tasks. The shim still
    /// reaches its working folder, by relative paths.
    pub fn prepare(
        private: &[PathBuf],
        slot: &Path,
        siblings: Option<Siblings>,
    ) -> io::Result<Self> {
        let is_nested = |path: &PathBuf| private.iter().any(|p| p != path && path.starts_with(p));
        let mut private: Vec<_> = private.iter().filter(|path| !is_nested(path)).cloned().collect();
        private.sort();
        private.dedup();
        let namespace = namespace::enter()?;
        if namespace.is_some() {
            cover(&private, slot).map_err(|error| {
                io::Error::other(format!("cannot hide the worker's folder from tasks: {error}"))
            })?;
        }
        if namespace == Some(Namespace::Mounts) {
            // Linux refuses this before 5.8, and in containers that guard their `/proc`.
            let _ = hide_processes();
        }
        thread::set_no_new_privs(true)?;
        drop_capabilities(namespace.is_some())?;
        let siblings = siblings.map(|it| (it, None));
        if let Some(namespace) = namespace {
            let cover = private.into_iter().find(|path| slot.starts_with(path)).unwrap_or_default();
            return Ok(Self {
                rules: guard_processes(namespace)?,
                form: Form::Covered(cover),
                siblings,
            });
        }
        let ancestors = private.iter().flat_map(|path| path.ancestors().skip(1));
        let ancestors = ancestors.map(Path::to_owned).collect();
        let mut listing = Listing { private, slot: slot.into(), ancestors, changed: Vec::new() };
        Ok(Self { rules: Some(listing.build()?), form: Form::Listed(listing), siblings })
    }

    /// The Landlock rules for the next task, if it needs any.
    pub fn rules(&mut self) -> io::Result<Option<BorrowedFd<'_>>> {
        self.hide_siblings()?;
        if let Form::Listed(listing) = &mut self.form
            && listing.changed != listing.times()
        {
            self.rules = Some(listing.build()?);
        }
        Ok(self.rules.as_ref().map(AsFd::as_fd))
    }

    fn hide_siblings(&mut self) -> io::Result<()> {
        let Some((siblings, looked_at)) = &mut self.siblings else { return Ok(()) };
        if looked_at.is_some_and(|at| at.elapsed() < SIBLINGS_EVERY) {
            return Ok(());
        }
        for folder in siblings.find() {
            match &mut self.form {
                // A cover of its own would cost each shim a file system for each worker.
                Form::Covered(cover) => match mount::mount_bind(&*cover, &folder) {
                    Ok(()) | Err(Errno::NOENT) => {}
                    Err(error) => return Err(error.into()),
                },
                Form::Listed(listing) if !listing.private.contains(&folder) => {
                    listing.private.push(folder);
                    listing.changed.clear();
                }
                Form::Listed(_) => {}
            }
        }
        *looked_at = Some(Instant::now());
        Ok(())
    }
}

impl Listing {
    fn times(&self) -> Vec<Option<SystemTime>> {
        self.ancestors.iter().map(|dir| fs::metadata(dir).and_then(|m| m.modified()).ok()).collect()
    }

    fn build(&mut self) -> io::Result<OwnedFd> {
        // Every kind of change counts: a file that was linked or moved out of a private folder would
        // be listed for the next task, and the worker would trust whatever was planted in one.
        let guarded = AccessFs::from_write(ABI::V3) | AccessFs::ReadFile | AccessFs::ResolveUnix;
        let mut changed = self.times();
        for time in &mut changed {
            time.take_if(|time| time.elapsed().is_ok_and(|age| age < TIME_GRAIN));
        }
        let mut rules = forbid(guarded)?;
        let entries = self.ancestors.iter().flat_map(fs::read_dir).flatten().flatten();
        let beside = (entries.map(|entry| entry.path()))
            .filter(|path| !self.ancestors.contains(path) && !self.private.contains(path));
        for path in beside.chain([self.slot.clone()]) {
            // A rule on a link itself allows nothing, so none can lead into a private folder.
            if let Ok(entry) = open_path(&path) {
                rules =
                    rules.add_rule(PathBeneath::new(entry, guarded)).map_err(io::Error::other)?;
            }
        }
        let rules = finish(rules)?;
        self.changed = changed;
        Ok(rules)
    }
}

/// With these, a task could lift the cover or reach under it, or read other processes in spite of
/// Landlock. With no new privileges, no program that the shim starts can have more than it does.
/// A shim that `mounts` keeps the right to, which its tasks lose at their exec.
fn drop_capabilities(mounts: bool) -> io::Result<()> {
    let mut dangerous = CapabilitySet::SYS_ADMIN
        | CapabilitySet::DAC_READ_SEARCH
        | CapabilitySet::PERFMON
        | CapabilitySet::BPF;
    // Only root may, and only root's programs would regain them from there.
    dangerous.iter().for_each(|power| _ = thread::remove_capability_from_bounding_set(power));
    let mut sets = thread::capabilities(None)?;
    sets.inheritable.remove(dangerous);
    let is_regained = process::geteuid().is_root()
        && thread::capability_is_in_bounding_set(CapabilitySet::SYS_ADMIN)?;
    dangerous.set(CapabilitySet::SYS_ADMIN, !mounts || is_regained);
    sets.effective.remove(dangerous);
    sets.permitted.remove(dangerous);
    Ok(thread::set_capabilities(None, sets)?)
}

/// Gives tasks a `/proc` with only the processes that they may inspect, which are their own job's.
/// Arguments hold parameters, and are otherwise open to all.
fn hide_processes() -> io::Result<()> {
    // What the system has mounted inside it, often to guard it, must stay.
    let table = fs::read_to_string("/proc/self/mountinfo")?;
    let points = table.lines().filter_map(|line| line.split(' ').nth(4));
    let points = BTreeSet::from_iter(points.filter(|point| point.starts_with("/proc/")));
    let inner = points.into_iter().map(|point| Ok((open_path(Path::new(point))?, point)));
    let inner: Vec<_> = inner.collect::<io::Result<_>>()?;
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    mount::mount("proc", "/proc", "proc", flags, c"hidepid=ptraceable")?;
    for (source, point) in inner {
        if let Err(error) =
            mount::mount_bind(format!("/proc/self/fd/{}", source.as_raw_fd()), point)
        {
            mount::unmount("/proc", UnmountFlags::DETACH)?;
            return Err(error.into());
        }
    }
    Ok(())
}

/// The least that stops a task from inspecting other processes. Any Landlock domain does, but one
/// with file rights also forbids mounts, and so containers.
fn guard_processes(namespace: Namespace) -> io::Result<Option<OwnedFd>> {
    // The kernel's own check for ptrace is enough: the task has no capability, its shim has
    // some, and all others are in another user namespace.
    if namespace == Namespace::UserAndMounts && !process::geteuid().is_root() {
        return Ok(None);
    }
    let strict = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let rules = match strict.scope(Scope::Signal).map(Ruleset::create) {
        Ok(Ok(rules)) => finish(rules),
        Ok(Err(error)) if !is_unknown_to_kernel(&error) => Err(io::Error::other(error)),
        // Scopes came in Linux 6.12. RHEL 9.7 reports that version of Landlock, yet lacks this one.
        _ => allow_everything(),
    };
    rules.map(Some)
}

fn is_unknown_to_kernel(error: &RulesetError) -> bool {
    matches!(
        error,
        RulesetError::CreateRuleset(CreateRulesetError::CreateRulesetCall { source, .. })
            if source.kind() == io::ErrorKind::InvalidInput
    )
}

fn allow_everything() -> io::Result<OwnedFd> {
    // Any domain forbids moves between folders unless it allows `Refer`. `MakeBlock` is here so
    // that the set is not empty on the first ABI, which lacks `Refer`.
    let allowed = AccessFs::Refer | AccessFs::MakeBlock;
    let root = PathBeneath::new(open_path(Path::new("/"))?, allowed);
    finish(forbid(allowed)?.add_rule(root).map_err(io::Error::other)?)
}

/// Rules that refuse `rights` wherever no rule is added.
fn forbid(rights: BitFlags<AccessFs>) -> io::Result<RulesetCreated> {
    Ruleset::default().handle_access(rights).and_then(Ruleset::create).map_err(io::Error::other)
}

fn finish(rules: RulesetCreated) -> io::Result<OwnedFd> {
    Option::from(rules).ok_or_else(|| {
        io::Error::other(
            "this system has no Landlock (Linux 5.13 or later, with `landlock` in `lsm=`), so \
             tasks could read the worker's keys; enable it, or set `sandbox = false` if you trust \
             every task with them",
        )
    })
}

fn open_path(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}

fn cover(private: &[PathBuf], slot: &Path) -> io::Result<()> {
    let real_slot = open_path(slot)?;
    for path in private {
        if !path.is_dir() {
            mount::mount_bind("/dev/null", path)?;
            continue;
        }
        mount::mount("sealrun", path, "tmpfs", MountFlags::empty(), c"mode=700")?;
        if slot.starts_with(path) {
            folders::make_dir(slot)?;
            mount::mount_bind(format!("/proc/self/fd/{}", real_slot.as_raw_fd()), slot)?;
        }
        mount::mount_remount(path, MountFlags::BIND | MountFlags::RDONLY, "")?;
    }
    Ok(())
}
