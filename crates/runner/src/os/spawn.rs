//! Starting shims and tasks.

use std::cell::UnsafeCell;
use std::ffi::{CStr, CString, OsStr, c_char, c_int, c_void};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Child;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};

use rustix::process::{self, Pid, Resource};
use syscalls::{Errno, Sysno, syscall};

use super::{Channel, check, procfs, program};
use crate::verdict::Status;

/// Nine such tasks weigh as much as one thread of a worker. With more, a sweep would all but stop
/// beside a long job that uses every core.
const YIELDING_NICE: i32 = 10;
/// `pkill sealrun` must miss it, since a shim takes SIGTERM for a shutdown.
const SHIM_NAME: &CStr = c"job-shim";
const STACK_BYTES: usize = 16 * 1024;

/// Runs this very executable again, even if an upgrade has replaced its file.
pub fn spawn_self(flag: &str, first: BorrowedFd, second: BorrowedFd) -> io::Result<Child> {
    std::process::Command::new("/proc/self/exe")
        .arg0(OsStr::from_bytes(SHIM_NAME.to_bytes()))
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
    let _ = rustix::thread::set_name(SHIM_NAME);
    let first = io::stdin().as_fd().try_clone_to_owned()?;
    let second = io::stdout().as_fd().try_clone_to_owned()?;
    let null = File::options().read(true).write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdin(&null)?;
    rustix::stdio::dup2_stdout(&null)?;
    Ok((Channel(first), Channel(second)))
}

/// Lets go of the worker's standard error, whose reader may be waiting for it to close.
pub fn leave_log() {
    let _ = rustix::stdio::dup2_stderr(io::stdout());
}

pub struct Command<'a> {
    /// The first is the program: a full path, or a name to look up in the `PATH` of `env`.
    pub args: Vec<String>,
    /// Each is `NAME=value`.
    pub env: Vec<String>,
    pub dir: &'a Path,
    /// In place of `/dev/null`.
    pub input: Option<BorrowedFd<'a>>,
    /// Standard output and error.
    pub outputs: [OwnedFd; 2],
    /// The Landlock rules that the task is put under.
    pub rules: Option<BorrowedFd<'a>>,
    pub yields: bool,
    /// The soft limit on a file's size.
    pub file_bytes: Option<u64>,
}

/// A task's own process.
///
/// Until it calls exec it shares the shim's memory, as with `posix_spawn`, but the shim does
/// not wait for that: it would be one more wake-up for each job. This relies on the shim having
/// no signal handlers.
pub struct Process {
    pid: Pid,
    plan: NonNull<Plan>,
    reaped: bool,
    /// Known once it is reaped.
    has_run: bool,
}

/// All that the child needs, prepared beforehand because it must not allocate.
struct Plan {
    programs: Vec<CString>,
    args: StringList,
    env: StringList,
    dir: CString,
    /// Open in the child's own table of descriptors.
    outputs: [RawFd; 2],
    input: Option<RawFd>,
    rules: Option<RawFd>,
    nice: Option<i32>,
    file_bytes: Option<libc::rlimit64>,
    shim: Pid,
    errno: AtomicI32,
    /// Whether an error is the program's own.
    is_prepared: AtomicBool,
    stack: Box<[UnsafeCell<MaybeUninit<u128>>]>,
}

struct StringList {
    /// Ends in null.
    pointers: Vec<*const c_char>,
    _strings: Vec<CString>,
}

impl Process {
    /// An error means that the program did not run.
    pub fn spawn(command: Command) -> io::Result<Self> {
        let plan = Box::new(Plan {
            programs: candidates(&command)?,
            args: StringList::new(command.args)?,
            env: StringList::new(command.env)?,
            dir: CString::new(command.dir.as_os_str().as_bytes())?,
            outputs: command.outputs.each_ref().map(AsRawFd::as_raw_fd),
            input: command.input.map(|input| input.as_raw_fd()),
            rules: command.rules.map(|rules| rules.as_raw_fd()),
            nice: command
                .yields
                .then(|| process::getpriority_process(None).unwrap_or(0) + YIELDING_NICE),
            file_bytes: command.file_bytes.map(|rlim_cur| {
                let rlim_max = process::getrlimit(Resource::Fsize).maximum.unwrap_or(u64::MAX);
                libc::rlimit64 { rlim_cur, rlim_max }
            }),
            shim: process::getpid(),
            errno: AtomicI32::new(0),
            is_prepared: AtomicBool::new(false),
            stack: (0..STACK_BYTES / 16).map(|_| UnsafeCell::new(MaybeUninit::uninit())).collect(),
        });
        let plan = NonNull::from(Box::leak(plan));
        let mut this = Self { pid: Pid::INIT, plan, reaped: true, has_run: false };
        let top = this.plan().stack.as_ptr_range().end.cast_mut().cast();
        let flags = libc::CLONE_VM | libc::SIGCHLD;
        // SAFETY: the child has its own stack, touches no other memory than the plan, and the
        // plan is freed only once the child has been reaped.
        let pid = check(unsafe { libc::clone(child, top, flags, plan.as_ptr().cast()) })?;
        this.reaped = false;
        this.pid = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidData)?;
        Ok(this)
    }

    /// Takes the status of this process, which is about to be reaped. An error says why it never
    /// became the task's program.
    pub(super) fn ended(&mut self, status: Status) -> Result<Status, String> {
        self.reaped = true;
        let is_prepared = self.plan().is_prepared.load(Ordering::Acquire);
        let exit = match (self.plan().errno.load(Ordering::Acquire), status) {
            // Only a signal ends it before its exec without an error.
            (0, Status::Signal(signal))
                if !is_prepared || procfs::has_called_exec(self.pid) == Some(false) =>
            {
                Err(format!("signal {signal} ended it before the program began"))
            }
            (0, status) => Ok(status),
            (errno, _) if is_prepared => Err(program::explain_exec(errno)),
            (errno, _) => {
                let error = io::Error::from_raw_os_error(errno);
                Err(format!("cannot enter its folder or sandbox: {error}"))
            }
        };
        self.has_run = exit.is_ok();
        exit
    }

    /// Why it did not start, if that may pass: its file was being replaced, or there was a shortage.
    pub fn passing_error(&self) -> Option<io::Error> {
        let errno = self.plan().errno.load(Ordering::Acquire);
        let may_pass = |error: &io::Error| errno == libc::ETXTBSY || super::is_shortage(error);
        Some(io::Error::from_raw_os_error(errno)).filter(may_pass)
    }

    /// Whether the program is known to have run.
    pub fn has_started(&self) -> bool {
        if self.reaped { self.has_run } else { procfs::has_called_exec(self.pid) == Some(true) }
    }

    /// Its number may have gone to another process since it was reaped.
    pub(super) fn is(&self, pid: Pid) -> bool {
        !self.reaped && pid == self.pid
    }

    fn plan(&self) -> &Plan {
        // SAFETY: it lives until `drop`, and nobody has a unique reference to it.
        unsafe { self.plan.as_ref() }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.reaped {
            // SAFETY: it came from a box, and there is no child left to use it.
            drop(unsafe { Box::from_raw(self.plan.as_ptr()) });
        }
    }
}

impl StringList {
    fn new(texts: Vec<String>) -> io::Result<Self> {
        let strings = texts.into_iter().map(CString::new).collect::<Result<Vec<_>, _>>()?;
        let pointers = strings.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect();
        Ok(Self { pointers, _strings: strings })
    }
}

extern "C" fn child(plan: *mut c_void) -> c_int {
    // SAFETY: `Process::spawn` passes a plan, and keeps it alive.
    let plan = unsafe { &*plan.cast::<Plan>() };
    if let Err(errno) = exec(plan) {
        plan.errno.store(errno.into_raw(), Ordering::Release);
    }
    127
}

/// Raw system calls only: libc's wrappers would write to the running shim's `errno`.
fn exec(plan: &Plan) -> Result<usize, Errno> {
    let no_signals = 0u64;
    // SAFETY: every pointer is to the plan or to this stack, and both lists end in null.
    unsafe {
        syscall!(Sysno::prctl, libc::PR_SET_PDEATHSIG, libc::SIGKILL)?;
        if syscall!(Sysno::getppid)? != plan.shim.as_raw_pid() as usize {
            return Err(Errno::ESRCH);
        }
        if let Some(nice) = plan.nice {
            // If this is refused, the task only keeps the shim's priority.
            let _ = syscall!(Sysno::setpriority, libc::PRIO_PROCESS, 0, nice);
        }
        if let Some(limit) = &plan.file_bytes {
            syscall!(Sysno::prlimit64, 0, libc::RLIMIT_FSIZE, ptr::from_ref(limit), 0)?;
        }
        // A script's `kill 0` must not reach the shim.
        syscall!(Sysno::setpgid, 0, 0)?;
        if let Some(input) = plan.input {
            syscall!(Sysno::dup3, input, 0, 0)?;
        }
        syscall!(Sysno::dup3, plan.outputs[0], 1, 0)?;
        syscall!(Sysno::dup3, plan.outputs[1], 2, 0)?;
        syscall!(Sysno::chdir, plan.dir.as_ptr())?;
        if let Some(rules) = plan.rules {
            syscall!(Sysno::landlock_restrict_self, rules, 0)?;
        }
        syscall!(Sysno::rt_sigprocmask, libc::SIG_SETMASK, &raw const no_signals, 0, 8)?;
        let (args, env) = (plan.args.pointers.as_ptr(), plan.env.pointers.as_ptr());
        plan.is_prepared.store(true, Ordering::Release);
        // The search is here, since a share in `PATH` may hang, and this process can be killed.
        let mut result = Err(Errno::ENOENT);
        for program in plan.programs.iter().map(|program| program.as_ptr()) {
            result = syscall!(Sysno::faccessat, libc::AT_FDCWD, program, libc::X_OK);
            if result.is_ok() {
                result = syscall!(Sysno::execve, program, args, env);
                // Only a folder is passed over. Another program of that name may do other work.
                let flags = libc::O_PATH | libc::O_DIRECTORY | libc::O_CLOEXEC;
                if syscall!(Sysno::openat, libc::AT_FDCWD, program, flags).is_err() {
                    break;
                }
            }
        }
        result
    }
}

fn candidates(command: &Command) -> io::Result<Vec<CString>> {
    let name = command.args.first().ok_or(io::ErrorKind::InvalidInput)?;
    let files = program::candidates(name, search_path(&command.env)).into_iter();
    files.map(|file| Ok(CString::new(file.into_os_string().into_vec())?)).collect()
}

/// The `PATH` among these variables.
pub fn search_path(env: &[String]) -> &str {
    env.iter().find_map(|entry| entry.strip_prefix("PATH=")).unwrap_or("")
}
