//! A runner in a scratch folder, `$TOP`. Its private part is `$TOP/worker`, and tasks use `$LAB`.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use rustix::process::{Pid, Signal, kill_process};
use sealrun_protocol::JobId;
use sealrun_runner::{Config, Finished, Output, Runner, Siblings, Task};
use tempfile::TempDir;

/// Only bounds a test that has already failed.
const PATIENCE: Duration = Duration::from_secs(60);

/// Ignores SIGTERM, and leaves a daemon with its own session and no environment.
pub const STUBBORN: &str = "trap '' TERM; echo begun; touch partial; \
    (setsid env -i sleep 600 >/dev/null 2>&1 & echo $PPID $$ $! >$LAB/pids); wait; sleep 600";

pub struct Rig {
    pub runner: Runner,
    finished: Receiver<Finished>,
    top: Box<dyn AsRef<Path>>,
}

/// A scratch folder that takes its tasks along. They outlive their runner.
pub struct Lab(TempDir);

pub struct Pids {
    pub shim: i32,
    pub task: i32,
    pub daemon: i32,
}

impl Rig {
    pub fn new(slots: u32) -> Self {
        Self::within(new_lab(), slots, true)
    }

    pub fn within(top: impl AsRef<Path> + 'static, slots: u32, sandbox: bool) -> Self {
        let dir = top.as_ref().join("worker/run");
        Self::with_run_folder(top, dir, slots, sandbox)
    }

    pub fn with_run_folder(
        top: impl AsRef<Path> + 'static,
        dir: PathBuf,
        slots: u32,
        sandbox: bool,
    ) -> Self {
        let worker = top.as_ref().join("worker");
        let siblings = Some(Siblings { parent: top.as_ref().into(), files: vec!["key".into()] });
        let private = vec![worker, top.as_ref().join("secrets")];
        let config = Config { dir, slots, private, siblings, sandbox };
        let (sender, finished) = mpsc::channel();
        let runner = Runner::start(config, move |done| drop(sender.send(done))).unwrap();
        Self { runner, finished, top: Box::new(top) }
    }

    pub fn top(&self) -> &Path {
        (*self.top).as_ref()
    }

    pub fn lab(&self) -> PathBuf {
        self.top().join("lab")
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.lab().join(name)).unwrap_or_default()
    }

    pub fn launch(&self, number: u32, task: &str, params: &[(&str, &str)]) {
        let params = params.iter().map(|(k, v)| (k.to_string(), v.to_string())).collect();
        let task: Task = toml::from_str(task).unwrap();
        self.runner.launch(task.launch(job(number), &params).unwrap());
    }

    fn task(&self, script: &str, settings: &str) -> String {
        let env = format!("env.TOP = {:?}\nenv.LAB = {:?}", self.top(), self.lab());
        format!("command = ['sh', '-c', {script:?}]\n{env}\n{settings}")
    }

    pub fn script(&self, number: u32, script: &str, settings: &str) {
        self.launch(number, &self.task(script, settings), &[]);
    }

    /// As a job that was started ahead.
    pub fn sweep(&self, number: u32, script: &str, settings: &str) {
        let task: Task = toml::from_str(&self.task(script, settings)).unwrap();
        let mut launch = task.launch(job(number), &[].into()).unwrap();
        launch.yields = true;
        self.runner.launch(launch);
    }

    /// Runs it under new numbers until it has been quick enough to be packed.
    pub fn packed(&self, script: &str) -> Finished {
        let run = |number| {
            self.sweep(number, script, "");
            self.next()
        };
        let done = (1000..1100).map(run).find(|it| matches!(it.output, Output::Packed(_)));
        done.expect("some run is packed")
    }

    pub fn next(&self) -> Finished {
        self.finished.recv_timeout(PATIENCE).unwrap()
    }

    pub fn run(&self, number: u32, script: &str, settings: &str) -> Finished {
        self.script(number, script, settings);
        self.next()
    }

    /// The output of a script that must not complain.
    pub fn stdout(&self, number: u32, script: &str) -> String {
        let done = self.run(number, script, "");
        let (stdout, stderr) = logs(&done.output);
        assert_eq!((done.end, stderr.as_str()), (sealrun_runner::End::Exited(0), ""));
        stdout
    }

    pub fn stubborn_pids(&self) -> Pids {
        read_pids(&self.lab())
    }
}

impl Lab {
    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl AsRef<Path> for Lab {
    fn as_ref(&self) -> &Path {
        self.path()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let _ = sealrun_runner::kill_tasks_in(&self.path().join("worker/run"));
    }
}

pub fn new_lab() -> Lab {
    let lab = tempfile::tempdir().unwrap();
    fs::create_dir(lab.path().join("worker")).unwrap();
    fs::create_dir(lab.path().join("lab")).unwrap();
    fs::write(lab.path().join("worker/key"), "secret").unwrap();
    Lab(lab)
}

/// A worker in another process, with [`STUBBORN`] running as job 1 and another job waiting.
pub fn doomed_worker() -> (Lab, Child, Pids) {
    let lab = new_lab();
    let mut command = Command::new("/proc/self/exe");
    let worker = command.env("DOOMED_LAB", lab.path()).stdin(Stdio::piped()).spawn().unwrap();
    let pids = read_pids(&lab.path().join("lab"));
    (lab, worker, pids)
}

pub fn doomed_worker_main() {
    let Some(lab) = env::var_os("DOOMED_LAB") else { return };
    let rig = Rig::within(PathBuf::from(lab), 1, true);
    rig.script(1, STUBBORN, "");
    rig.script(2, "touch $LAB/ran", "");
    // Until it is killed, or the test is gone.
    let _ = io::read_to_string(io::stdin());
    std::process::exit(0);
}

pub fn job(number: u32) -> JobId {
    let mut id = [0; 32];
    id[..4].copy_from_slice(&number.to_be_bytes());
    id[28..].copy_from_slice(&number.to_be_bytes());
    JobId(id)
}

pub fn folder(output: &Output) -> PathBuf {
    match output {
        Output::Folder(path) => path.clone(),
        _ => panic!("expected a folder: {:?}", logs(output)),
    }
}

pub fn logs(output: &Output) -> (String, String) {
    let [stdout, stderr] = match output {
        Output::Memory { stdout, stderr } => [stdout.clone(), stderr.clone()],
        Output::Packed(archive) => {
            let archive = sealrun_archive::Inline::read(archive).unwrap();
            [archive.stdout.into(), archive.stderr.into()]
        }
        Output::Folder(path) => ["stdout", "stderr"].map(|log| fs::read(path.join(log)).unwrap()),
    };
    (String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap())
}

/// What a worker would deliver, if that is small.
pub fn archive(output: &Output) -> Vec<u8> {
    if let Output::Packed(archive) = output {
        return archive.clone();
    }
    let source = sealrun_archive::Source::survey(&folder(output), u64::MAX).unwrap();
    let mut bytes = vec![0; source.manifest.len() as usize];
    source.read_at(&mut bytes, 0).map(|()| bytes).unwrap()
}

pub fn until(condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "the condition never came true");
        thread::sleep(Duration::from_millis(5));
    }
}

pub fn alive(pid: i32) -> bool {
    !matches!(state(pid), None | Some('Z' | 'X'))
}

pub fn kill(pid: i32) {
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
}

pub fn freeze(pid: i32) {
    kill_process(Pid::from_raw(pid).unwrap(), Signal::STOP).unwrap();
    let threads = || fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    until(|| {
        threads().all(|t| state(t.file_name().to_str().unwrap().parse().unwrap()) == Some('T'))
    });
}

fn state(pid: i32) -> Option<char> {
    fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit(") ").next()?.chars().next()
}

fn read_pids(lab: &Path) -> Pids {
    let read = || fs::read_to_string(lab.join("pids")).unwrap_or_default();
    until(|| read().ends_with('\n'));
    let pids: Vec<i32> = read().split_whitespace().map(|pid| pid.parse().unwrap()).collect();
    Pids { shim: pids[0], task: pids[1], daemon: pids[2] }
}
