//! Starting keepers and tasks.

use std::convert::Infallible;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Child;
use std::sync::atomic::{AtomicI32, Ordering};
use std::{io, mem, ptr};

use rustix::process::{self, Pid, Signal, WaitOptions};

use super::{Channel, check};

const STACK_BYTES: usize = 64 * 1024;

/// Runs this very executable again, even if an upgrade has replaced its file.
pub fn spawn_self(flag: &str, first: BorrowedFd, second: BorrowedFd) -> io::Result<Child> {
    std::process::Command::new("/proc/self/exe")
        .arg0("sealrun-keeper")
        .arg(flag)
        .stdin(first.try_clone_to_owned()?)
        .stdout(second.try_clone_to_owned()?)
        // Out of reach of Ctrl-C, and of a kill of the worker's whole group.
        .process_group(0)
        .spawn()
}

/// In the new process: the two channels given to [`spawn_self`]. Tasks inherit neither them nor
/// any other open file, and read their input from `/dev/null`.
pub fn take_channels() -> io::Result<(Channel, Channel)> {
    // SAFETY: this only sets a flag on descriptors. Kernels before 5.11 refuse, harmlessly.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
    let _ = rustix::thread::set_name(c"sealrun-keeper");
    let first = io::stdin().as_fd().try_clone_to_owned()?;
    let second = io::stdout().as_fd().try_clone_to_owned()?;
    let null = File::options().read(true).write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdin(&null)?;
    rustix::stdio::dup2_stdout(&null)?;
    Ok((Channel(first), Channel(second)))
}

pub struct Command<'a> {
    /// The first is the program: a full path, or a name to look up in the `PATH` of `env`.
    pub args: Vec<String>,
    /// Each is `NAME=value`.
    pub env: Vec<String>,
    pub dir: &'a Path,
    /// Standard output and error.
    pub outputs: [OwnedFd; 2],
    /// The Landlock rules that the task is put under.
    pub rules: Option<BorrowedFd<'a>>,
}

/// Spawns without copying the keeper's memory, as `posix_spawn` does, but can also sandbox the
/// child. It relies on the keeper having one thread and no signal handlers.
pub struct Spawner {
    stack: Box<[mem::MaybeUninit<u128>]>,
}

/// All that the child needs, prepared beforehand because it must not allocate.
struct Plan<'a> {
    program: &'a CStr,
    args: &'a [*const c_char],
    env: &'a [*const c_char],
    dir: &'a CStr,
    outputs: &'a [OwnedFd; 2],
    rules: Option<BorrowedFd<'a>>,
    keeper: u32,
    errno: AtomicI32,
}

impl Spawner {
    pub fn new() -> Self {
        Self { stack: Box::new_uninit_slice(STACK_BYTES / size_of::<u128>()) }
    }

    /// An error means that the program did not run.
    pub fn spawn(&mut self, command: Command) -> io::Result<Pid> {
        let program = find_program(&command)?;
        let (args, env) = (c_strings(command.args)?, c_strings(command.env)?);
        let plan = Plan {
            program: &program,
            args: &pointers(&args),
            env: &pointers(&env),
            dir: &CString::new(command.dir.as_os_str().as_bytes())?,
            outputs: &command.outputs,
            rules: command.rules,
            keeper: std::process::id(),
            errno: AtomicI32::new(0),
        };
        let top = self.stack.as_mut_ptr_range().end.cast();
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::SIGCHLD;
        // SAFETY: the child runs on its own stack, and this thread sleeps until the child has
        // called exec or exited, so `plan` outlives its use.
        let pid =
            check(unsafe { libc::clone(child, top, flags, (&raw const plan).cast_mut().cast()) })?;
        let pid = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidData)?;
        match plan.errno.load(Ordering::Acquire) {
            0 => Ok(pid),
            errno => {
                process::waitpid(Some(pid), WaitOptions::empty())?;
                Err(io::Error::from_raw_os_error(errno))
            }
        }
    }
}

extern "C" fn child(plan: *mut c_void) -> c_int {
    // SAFETY: `Spawner::spawn` passes a plan, and keeps it alive.
    let plan = unsafe { &*plan.cast::<Plan>() };
    let Err(error) = exec(plan);
    plan.errno.store(error.raw_os_error().unwrap_or(libc::EINVAL), Ordering::Release);
    127
}

fn exec(plan: &Plan) -> io::Result<Infallible> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if !super::is_parent(plan.keeper) {
        return Err(io::Error::from_raw_os_error(libc::ESRCH));
    }
    // A script's `kill 0` must not reach the keeper.
    process::setpgid(None, None)?;
    rustix::stdio::dup2_stdout(&plan.outputs[0])?;
    rustix::stdio::dup2_stderr(&plan.outputs[1])?;
    process::chdir(plan.dir)?;
    // SAFETY: plain system calls. Both lists end in null, and their strings outlive the call.
    unsafe {
        if let Some(rules) = plan.rules {
            check(libc::syscall(libc::SYS_landlock_restrict_self, rules.as_raw_fd(), 0))?;
        }
        let no_signals: libc::sigset_t = mem::zeroed();
        check(libc::sigprocmask(libc::SIG_SETMASK, &no_signals, ptr::null_mut()))?;
        libc::execve(plan.program.as_ptr(), plan.args.as_ptr(), plan.env.as_ptr());
    }
    Err(io::Error::last_os_error())
}

fn find_program(command: &Command) -> io::Result<CString> {
    let name = command.args.first().ok_or(io::ErrorKind::InvalidInput)?;
    if name.contains('/') {
        return Ok(CString::new(name.as_str())?);
    }
    let path = command.env.iter().find_map(|entry| entry.strip_prefix("PATH=")).unwrap_or("");
    let found = (path.split(':').filter(|dir| dir.starts_with('/')))
        .map(|dir| format!("{dir}/{name}"))
        .find(|file| rustix::fs::access(file, rustix::fs::Access::EXEC_OK).is_ok())
        .ok_or_else(|| io::Error::other(format!("it is not in the task's PATH, {path}")))?;
    Ok(CString::new(found)?)
}

fn c_strings(texts: Vec<String>) -> io::Result<Vec<CString>> {
    texts.into_iter().map(|text| Ok(CString::new(text)?)).collect()
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect()
}

/// Tries something that cannot be undone in a copy of the keeper, which must have no children.
pub fn succeeds_in_a_copy(attempt: impl FnOnce() -> bool) -> bool {
    // SAFETY: the keeper has one thread, so its copy may do anything that it may.
    match unsafe { libc::fork() } {
        // SAFETY: the copy leaves without running the keeper's destructors.
        0 => unsafe { libc::_exit((!attempt()).into()) },
        _ => {
            matches!(process::wait(WaitOptions::empty()), Ok(Some((_, status))) if status.exit_status() == Some(0))
        }
    }
}
