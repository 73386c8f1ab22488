//! Keeping the worker's folder from tasks, and nothing else.
//!
//! Each task enters a Landlock domain of its own, which stops it from inspecting any process
//! outside it and from changing mounts. Landlock can only allow, so "everything but this folder"
//! takes one of two forms:
//!
//! - **Covered.** The keeper has its own mount namespace, with an empty file system over each
//!   private folder. The rules allow everything.
//! - **Listed**, where namespaces are forbidden. The rules allow reading and changing under each
//!   entry beside the private folders and beside their ancestors, and are rebuilt when those change.
//!   A right on a folder reaches all below it, so tasks can add nothing to the ancestors themselves.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use landlock::{
    ABI, AccessFs, BitFlags, PathBeneath, Ruleset, RulesetAttr, RulesetCreated, RulesetCreatedAttr,
};
use rustix::fs::{Mode, OFlags};
use rustix::mount::{self, MountFlags, MountPropagationFlags};
use rustix::thread::{self, CapabilitySet, UnshareFlags};

use crate::folders;

/// File times advance in ticks, so a change this soon after another may not show in them.
const TIME_GRAIN: Duration = Duration::from_millis(20);

pub struct Sandbox {
    rules: OwnedFd,
    listing: Option<Listing>,
}

struct Listing {
    private: Vec<PathBuf>,
    slot: PathBuf,
    /// The ancestors of the private paths, and their times when the rules were built.
    ancestors: BTreeSet<PathBuf>,
    changed: Vec<Option<SystemTime>>,
}

impl Sandbox {
    /// Sets up the keeper. All paths are canonical, and `slot` stays open to tasks. The keeper
    /// still reaches its working folder, by relative paths.
    pub fn prepare(private: &[PathBuf], slot: &Path) -> io::Result<Self> {
        let is_nested = |path: &PathBuf| private.iter().any(|p| p != path && path.starts_with(p));
        let mut private: Vec<_> = private.iter().filter(|path| !is_nested(path)).cloned().collect();
        private.sort();
        private.dedup();
        let covered = enter_mount_namespace()?;
        if covered {
            cover(&private, slot).map_err(|error| {
                io::Error::other(format!("cannot hide the worker's folder from tasks: {error}"))
            })?;
        }
        thread::set_no_new_privs(true)?;
        // With these, root's tasks could reach under the cover, or read other processes in spite
        // of Landlock. Other accounts never had them.
        for power in [
            CapabilitySet::SYS_ADMIN,
            CapabilitySet::DAC_READ_SEARCH,
            CapabilitySet::PERFMON,
            CapabilitySet::BPF,
        ] {
            let _ = thread::remove_capability_from_bounding_set(power);
        }
        if covered {
            return Ok(Self { rules: allow_everything()?, listing: None });
        }
        let ancestors = private.iter().flat_map(|path| path.ancestors().skip(1));
        let ancestors = ancestors.map(Path::to_owned).collect();
        let mut listing = Listing { private, slot: slot.into(), ancestors, changed: Vec::new() };
        Ok(Self { rules: listing.build()?, listing: Some(listing) })
    }

    /// The rules for the next task.
    pub fn rules(&mut self) -> io::Result<BorrowedFd<'_>> {
        if let Some(listing) = &mut self.listing
            && listing.changed != listing.times()
        {
            self.rules = listing.build()?;
        }
        Ok(self.rules.as_fd())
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

/// Returns false if this system does not allow one.
fn enter_mount_namespace() -> io::Result<bool> {
    // SAFETY: the keeper has one thread, and its table of descriptors is not unshared.
    let unshare = |flags| unsafe { thread::unshare_unsafe(flags) }.is_ok();
    if !unshare(UnshareFlags::NEWNS) {
        // Some systems grant a user namespace but no rights in it, and there is no way back out.
        if !super::spawn::succeeds_in_a_copy(|| enter_user_namespace().is_ok()) {
            return Ok(false);
        }
        enter_user_namespace()?;
        return Ok(true);
    }
    Ok(follow_host_mounts().is_ok())
}

fn enter_user_namespace() -> io::Result<()> {
    let (user, group) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
    // SAFETY: as above.
    unsafe { thread::unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS)? };
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    follow_host_mounts()
}

/// Drives that are plugged in later still appear, and the covers stay in this namespace.
fn follow_host_mounts() -> io::Result<()> {
    Ok(mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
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
