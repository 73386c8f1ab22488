//! A mount namespace for a shim, with a user namespace if it takes one.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::process::{Command, Stdio};

use rustix::mount::{self, MountPropagationFlags};
use rustix::process::{self, Pid, Signal, WaitOptions};
use rustix::thread::{self, LinkNameSpaceType, UnshareFlags};

use super::check;

#[derive(Clone, Copy, PartialEq)]
pub enum Namespace {
    /// The shim had the right to make one.
    Mounts,
    UserAndMounts,
}

/// `None` if this system does not allow one. The shim must have one thread.
pub fn enter() -> io::Result<Option<Namespace>> {
    if unshare(UnshareFlags::NEWNS).is_ok() {
        return Ok(follow_host_mounts().is_ok().then_some(Namespace::Mounts));
    }
    let Some(users) = new_user_namespace()? else { return Ok(None) };
    thread::move_into_link_name_space(users.as_fd(), Some(LinkNameSpaceType::User))?;
    unshare(UnshareFlags::NEWNS)?;
    follow_host_mounts()?;
    Ok(Some(Namespace::UserAndMounts))
}

/// A copy of the shim makes it. Some systems grant one but no rights in it, and there is no way
/// back out; and only from outside can more than one group be mapped.
fn new_user_namespace() -> io::Result<Option<File>> {
    // SAFETY: the shim has one thread, so its copy may do anything that it may.
    let Some(copy) = Pid::from_raw(check(unsafe { libc::fork() })? as i32) else {
        if unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNS)
            .and_then(|()| follow_host_mounts())
            .is_ok()
        {
            let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
            let _ = process::kill_process(process::getpid(), Signal::STOP);
        }
        // SAFETY: the copy leaves without running the shim's destructors.
        unsafe { libc::_exit(1) }
    };
    if !process::waitpid(Some(copy), WaitOptions::UNTRACED)?
        .is_some_and(|(_, status)| status.stopped())
    {
        return Ok(None);
    }
    let users = map_ids(copy).and_then(|()| File::open(format!("/proc/{copy}/ns/user")));
    process::kill_process(copy, Signal::KILL)?;
    process::waitpid(Some(copy), WaitOptions::empty())?;
    Ok(users.ok())
}

/// Every ID that is mapped stands for itself. Linux lets an ordinary account map only its own user
/// and primary group. `newgidmap` adds the groups that `/etc/subgid` gives it.
fn map_ids(pid: Pid) -> io::Result<()> {
    let (user, group) = (process::geteuid().as_raw(), process::getegid().as_raw());
    fs::write(format!("/proc/{pid}/uid_map"), format!("{user} {user} 1"))?;
    let others = delegated_groups(user, group);
    if !others.is_empty() {
        let ranges = others.into_iter().chain([group]).flat_map(|id| [id, id, 1]);
        let mut command = Command::new("newgidmap");
        command.arg(pid.to_string()).args(ranges.map(|number| number.to_string()));
        if command.stdin(Stdio::null()).status().is_ok_and(|status| status.success()) {
            return Ok(());
        }
    }
    fs::write(format!("/proc/{pid}/setgroups"), "deny")?;
    fs::write(format!("/proc/{pid}/gid_map"), format!("{group} {group} 1"))
}

/// The account's supplementary groups that it may map.
fn delegated_groups(user: u32, primary: u32) -> Vec<u32> {
    let mut groups =
        Vec::from_iter(process::getgroups().into_iter().flatten().map(|id| id.as_raw()));
    groups.retain(|&group| group != primary);
    groups.dedup();
    if !groups.is_empty() {
        let owners = [user.to_string(), account_name(user).unwrap_or_default()];
        let table = fs::read_to_string("/etc/subgid").unwrap_or_default();
        groups.retain(|&group| table.lines().any(|line| delegates(line, &owners, group)));
    }
    groups
}

/// A line of subgid(5) is `OWNER:FIRST:COUNT`.
fn delegates(line: &str, owners: &[String], group: u32) -> bool {
    let [owner, first, count] = line.split(':').collect::<Vec<_>>()[..] else { return false };
    let (Ok(first), Ok(count)) = (first.parse(), count.parse::<u32>()) else { return false };
    owners.iter().any(|name| name == owner) && group.checked_sub(first).is_some_and(|n| n < count)
}

pub fn account_name(user: u32) -> Option<String> {
    // SAFETY: the shim has one thread, and the entry is copied before the next look-up.
    unsafe { Some(CStr::from_ptr(libc::getpwuid(user).as_ref()?.pw_name).to_str().ok()?.into()) }
}

fn unshare(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: the table of descriptors is never among the flags.
    Ok(unsafe { thread::unshare_unsafe(flags) }?)
}

/// Drives that are plugged in later still appear, and the covers stay in this namespace.
fn follow_host_mounts() -> io::Result<()> {
    Ok(mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?)
}

#[test]
fn only_the_accounts_own_ranges_delegate_a_group() {
    let owners = ["990".into(), "sealrun".into()];
    let lines =
        ["sealrun:1001:1", "990:1000:2", "sealrun:1000:1", "sealrun:1002:9", "bob:1001:1", "#"];
    assert_eq!(
        lines.map(|line| delegates(line, &owners, 1001)),
        [true, true, false, false, false, false]
    );
}
