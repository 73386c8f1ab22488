//! A relay, a worker called `lab` and its owner, in a scratch folder.

use std::fs::{self, File};
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use serde_json::Value;
use tempfile::TempDir;

const SEALRUN: &str = env!("CARGO_BIN_EXE_sealrun");
/// Only a hang takes this long.
const LIMIT: Duration = Duration::from_secs(90);

/// `use` and `hold` count their starts in a file outside the worker.
const TASKS: &str = r#"
[tasks.use]
description = "Uses a reagent"
command = ["sh", "-c", 'echo >> "SCRATCH/$0.used"; echo "used $0"; exit "$1"', "{name}", "{code}"]
params.name = { type = "string", description = "As on the tube" }
params.code = { type = "int", min = 0, max = 9, default = 0 }

[tasks.hold]
command = ["sh", "-c", '''echo part > part; echo begun; echo $$ >> "SCRATCH/$0.used"
until [ -e "SCRATCH/$0.go" ]; do sleep 0.05; done; echo ended''', "{name}"]
params.name = { type = "string" }

[tasks.script]
command = ["sh", "-c", "{text}"]
params.text = { type = "string" }

[tasks.copy]
command = ["cp", "-r", "{input}", "copy"]
params.input = { type = "file" }
"#;

/// A folder in which commands run, with `$SEALRUN_HOME` at `owner` unless another is named.
pub struct Scratch {
    dir: TempDir,
    /// Every command gets these.
    pub variables: Vec<(&'static str, String)>,
}

pub struct Lab {
    pub worker: Process,
    pub relay: Process,
    pub url: String,
    pub address: String,
    scratch: Scratch,
}

/// Killed when dropped. What it prints goes to files, so that it never waits on a pipe.
pub struct Process {
    child: Child,
    logs: [PathBuf; 2],
}

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Scratch {
    pub fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), variables: Vec::new() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// `line` is split as a shell would.
    pub fn spawn_as(&self, home: &str, line: &str) -> Process {
        self.spawn_with(home, line, &[])
    }

    pub fn spawn_with(&self, home: &str, line: &str, variables: &[(&str, &str)]) -> Process {
        self.launch(Command::new(SEALRUN), home, line, variables)
    }

    /// Runs `setup` in a shell, which then becomes the command.
    pub fn spawn_after(&self, setup: &str, line: &str) -> Process {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!(r#"{setup} && exec "$0" "$@""#), SEALRUN]);
        self.launch(shell, "owner", line, &[])
    }

    fn launch(
        &self,
        mut program: Command,
        home: &str,
        line: &str,
        variables: &[(&str, &str)],
    ) -> Process {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let number = COUNT.fetch_add(1, Ordering::Relaxed);
        let logs = ["out", "err"].map(|end| self.path(&format!("log-{number}.{end}")));
        let child = program
            .args(shlex::split(line).unwrap())
            .current_dir(self.dir.path())
            .env("SEALRUN_HOME", self.path(home))
            // Each party's memo is then in its own folder, and none is left behind.
            .env("SEALRUN_RUNTIME_DIR", "runtime")
            .env("SEALRUN_PARENT_PID", std::process::id().to_string())
            .envs(self.variables.iter().cloned())
            .envs(variables.iter().copied())
            .stdin(Stdio::null())
            .stdout(File::create(&logs[0]).unwrap())
            .stderr(File::create(&logs[1]).unwrap())
            .spawn();
        Process { child: child.unwrap(), logs }
    }

    pub fn spawn(&self, line: &str) -> Process {
        self.spawn_as("owner", line)
    }

    pub fn run_as(&self, home: &str, line: &str) -> Ran {
        self.spawn_as(home, line).finish()
    }

    pub fn run(&self, line: &str) -> Ran {
        self.spawn(line).finish()
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), content).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        text(&self.path(name))
    }

    pub fn copy(&self, from: &str, to: &str) {
        let copied = Command::new("cp").arg("-a").args([self.path(from), self.path(to)]).status();
        assert!(copied.unwrap().success());
    }

    /// How many times a task has started with this name.
    pub fn uses(&self, name: &str) -> usize {
        self.read(&format!("{name}.used")).lines().count()
    }
}

impl Lab {
    pub fn start() -> Self {
        let scratch = Scratch::new();
        let (relay, url) = start_relay(&scratch);
        let owner = scratch.run(&format!("init --relay {url}")).line();
        let address =
            scratch.run(&format!("worker init --dir lab --relay {url} --owner {owner}")).line();
        append(
            &scratch.path("lab/worker.toml"),
            &TASKS.replace("SCRATCH", &scratch.path("").to_string_lossy()),
        );
        let worker = scratch.spawn("worker run --dir lab");
        scratch.run(&format!("add lab {address}")).exits(0);
        Self { worker, relay, url, address, scratch }
    }

    pub fn start_worker(&mut self) {
        self.worker = self.spawn("worker run --dir lab");
    }

    pub fn start_relay(&mut self) {
        self.relay =
            self.spawn(&format!("relay --listen {} --dir relay", &self.url["ws://".len()..]));
    }

    pub fn add_tasks(&self, toml: &str) {
        append(&self.path("lab/worker.toml"), toml);
    }

    /// Submits a job that runs until [`Lab::release`], under the key `name`, and sees it start.
    pub fn hold(&self, name: &str) -> String {
        let id = self.run(&format!("submit lab hold name={name} --key {name}")).line();
        eventually("the job starts", || self.uses(name) == 1);
        id
    }

    /// A job counts as accepted until the worker hears from its shim, a little after its start.
    pub fn comes_to_run(&self, job: &str) {
        let state = || self.run(&format!("status {job} --json")).json()["state"].clone();
        eventually("the worker hears of the start", || state() != "accepted");
        assert_eq!(state(), "running");
    }

    pub fn release(&self, name: &str) {
        self.write(&format!("{name}.go"), "");
    }

    /// Another machine, with nothing but the owner's identity.
    pub fn laptop(&self, home: &str) {
        fs::create_dir(self.path(home)).unwrap();
        self.copy("owner/identity", &format!("{home}/identity"));
        self.run_as(home, &format!("init --relay {}", self.url)).exits(0);
        self.run_as(home, &format!("add lab {}", self.address)).exits(0);
    }

    /// Gets a card that is slow to come, so that the home's next command signs under it.
    pub fn add_from_afar(&self, home: &str) {
        self.worker.signal(Signal::STOP);
        let mut add = self.spawn_as(home, &format!("add lab {}", self.address));
        std::thread::sleep(Duration::from_secs(1));
        self.worker.signal(Signal::CONT);
        add.finish().exits(0);
    }
}

impl std::ops::Deref for Lab {
    type Target = Scratch;

    fn deref(&self) -> &Scratch {
        &self.scratch
    }
}

impl Process {
    pub fn stdout(&self) -> String {
        text(&self.logs[0])
    }

    pub fn stderr(&self) -> String {
        text(&self.logs[1])
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn signal(&self, signal: Signal) {
        rustix::process::kill_process(self.pid(), signal).unwrap();
    }

    pub fn kill(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    #[track_caller]
    pub fn finish(&mut self) -> Ran {
        eventually("the command ends", || self.has_ended());
        let code = self.child.wait().unwrap().code();
        Ran { code, stdout: self.stdout(), stderr: self.stderr() }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.logs[1].display(), self.stderr());
        }
        self.kill();
    }
}

impl Ran {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{self:#?}");
        self
    }

    #[track_caller]
    pub fn prints(self, part: &str) -> Self {
        assert!(self.stdout.contains(part), "no {part:?} in {self:#?}");
        self
    }

    #[track_caller]
    pub fn says(self, part: &str) -> Self {
        assert!(self.stderr.contains(part), "no {part:?} in {self:#?}");
        self
    }

    /// The one line that a successful command printed.
    #[track_caller]
    pub fn line(self) -> String {
        let ran = self.exits(0);
        assert_eq!(ran.stdout.lines().count(), 1, "{ran:#?}");
        ran.stdout.trim_end().into()
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error} in {self:#?}"))
    }

    /// A batch's lines, in the order of the sheet.
    pub fn rows(self) -> Vec<Value> {
        let mut rows: Vec<Value> = self.stdout.lines().map(|line| line.parse().unwrap()).collect();
        rows.sort_by_key(|row| row["row"].as_u64());
        rows
    }
}

#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < LIMIT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A zombie is dead too.
pub fn is_alive(pid: impl std::fmt::Display) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

/// Each lab has a loopback address of its own, where no other test can take its port. It is not
/// tried first, because a child that another test is just starting would inherit that listener.
pub fn free_address() -> SocketAddr {
    let [a, b, c, port] = sealrun_protocol::Rng::system().bytes();
    ([127, a.max(1), b, c.clamp(1, 254)], 9500 + u16::from(port)).into()
}

fn start_relay(scratch: &Scratch) -> (Process, String) {
    let listen = free_address();
    let relay = scratch.spawn(&format!("relay --listen {listen} --dir relay"));
    eventually("the relay listens", || TcpStream::connect(listen).is_ok());
    (relay, format!("ws://{listen}"))
}

fn append(path: &Path, text: &str) {
    File::options().append(true).open(path).unwrap().write_all(text.as_bytes()).unwrap();
}

fn text(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into()
}
