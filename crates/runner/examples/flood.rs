//! Measures spawning alone: runners in processes of their own, with no journal and no network.
//!
//! ```sh
//! cc -O2 -static -o /tmp/task bench/task.c
//! cargo run --release -p sealrun-runner --example flood -- --task /tmp/task --workers 200
//! ```

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use sealrun_archive::Inline;
use sealrun_protocol::JobId;
use sealrun_runner::{Config, End, Output, Runner, Siblings, Task};

const RESULT_BYTES: usize = 4096;

#[derive(Parser)]
struct Options {
    /// A program that takes a counter file and an ID, and prints 4 KiB.
    #[arg(long)]
    task: PathBuf,
    #[arg(long, default_value_t = 300_000)]
    jobs: usize,
    /// Their shares of the jobs follow Zipf's law.
    #[arg(long, default_value_t = 1)]
    workers: usize,
    #[arg(long, default_value_t = 4)]
    slots: u32,
    /// How many launches a worker keeps with its runner.
    #[arg(long, default_value_t = 64)]
    window: usize,
    /// CPU time that a worker burns for each job, in place of the rest of the system.
    #[arg(long, default_value_t = 0)]
    burn_us: u64,
    #[arg(long)]
    no_sandbox: bool,
    /// Use a thread for each slot and `std::process`, instead of the runner.
    #[arg(long)]
    bare: bool,
    /// Set for the worker processes.
    #[arg(long, hide = true, requires = "share")]
    dir: Option<PathBuf>,
    #[arg(long, hide = true)]
    share: Option<usize>,
}

fn main() -> io::Result<()> {
    sealrun_runner::helper_main();
    let options = Options::parse();
    match (&options.dir, options.share) {
        (Some(dir), Some(share)) if options.bare => bare_worker(&options, dir, share),
        (Some(dir), Some(share)) => worker(&options, dir, share),
        _ => conduct(&options),
    }
}

fn conduct(options: &Options) -> io::Result<()> {
    let lab = tempfile::tempdir()?;
    let weights: f64 = (1..=options.workers).map(|rank| 1.0 / rank as f64).sum();
    let (mut workers, mut jobs) = (Vec::new(), 0);
    for dir in (1..=options.workers).map(|rank| lab.path().join(format!("workers/{rank}"))) {
        fs::create_dir_all(&dir).and_then(|()| fs::write(dir.join("key"), ""))?;
    }
    for rank in 1..=options.workers {
        let share = (options.jobs as f64 / weights / rank as f64).round() as usize;
        let mut command = Command::new(env::current_exe()?);
        command.args(env::args_os().skip(1)).arg(format!("--share={share}"));
        command.arg("--dir").arg(lab.path().join(format!("workers/{rank}")));
        let mut worker = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(worker.stdout.take().expect("piped")).lines();
        lines.next().expect("the worker is ready")?;
        workers.push((worker, lines));
        jobs += share;
    }
    let began = Instant::now();
    workers.iter_mut().for_each(|(worker, _)| drop(worker.stdin.take()));
    for (worker, _) in &mut workers {
        assert!(worker.wait()?.success());
    }
    let seconds = began.elapsed().as_secs_f64();
    let count = |rank| fs::read_to_string(lab.path().join(format!("{rank}.counter")));
    let ran: usize = (1..=options.workers).flat_map(count).map(|text| text.lines().count()).sum();
    assert_eq!(ran, jobs);
    let saved = |rank| fs::read_dir(lab.path().join(format!("workers/{rank}/jobs")));
    let folders = (1..=options.workers).flat_map(saved).flatten().count();
    let (rate, cpu_us) = (jobs as f64 / seconds, children_cpu_s()? * 1e6 / jobs as f64);
    println!(
        "{jobs} jobs in {seconds:.2} s, {rate:.0} jobs/s, {cpu_us:.0} us CPU each, {folders} on disk"
    );
    Ok(())
}

fn worker(options: &Options, dir: &Path, share: usize) -> io::Result<()> {
    let (program, counter) = (&options.task, counter_of(dir));
    let task = format!("command = [{program:?}, {counter:?}, '{{id}}']\nparams.id.type = 'int'");
    let task: Task = toml::from_str(&task).map_err(io::Error::other)?;
    let (sender, results) = mpsc::channel();
    let (slots, sandbox) = (options.slots, !options.no_sandbox);
    let parent = dir.parent().expect("it is in the lab");
    let siblings = Some(Siblings { parent: parent.into(), files: vec!["key".into()] });
    let config = Config { dir: dir.into(), slots, private: Vec::new(), siblings, sandbox };
    let runner = Runner::start(config, move |finished| drop(sender.send(finished)))?;
    wait_for_the_start()?;
    let launch = |number: usize| {
        let mut job = JobId::default();
        job.0[..size_of::<usize>()].copy_from_slice(&number.to_le_bytes());
        let params = [("id".into(), number.to_string())].into();
        let mut launch = task.launch(job, &params).expect("the parameter is valid");
        launch.yields = true;
        runner.launch(launch);
    };
    let (mut waiting, mut uncommitted) = (0..share, VecDeque::new());
    waiting.by_ref().take(options.window).for_each(launch);
    for finished in results.iter().take(share) {
        assert_eq!(finished.end, End::Exited(0));
        let stdout = match finished.output {
            Output::Memory { stdout, .. } => stdout,
            Output::Packed(archive) => {
                Inline::read(&archive).map_err(io::Error::other)?.stdout.into()
            }
            Output::Folder(folder) => fs::read(folder.join("stdout"))?,
        };
        assert_eq!(stdout.len(), RESULT_BYTES);
        burn(options.burn_us);
        // As if each outcome took a window's time to commit.
        uncommitted.push_back(finished.job);
        if uncommitted.len() > options.window {
            uncommitted.pop_front().inspect(|&job| runner.acknowledge(job));
        }
        waiting.by_ref().take(1).for_each(launch);
    }
    uncommitted.into_iter().for_each(|job| runner.acknowledge(job));
    Ok(())
}

fn bare_worker(options: &Options, dir: &Path, share: usize) -> io::Result<()> {
    let (counter, next) = (counter_of(dir), AtomicUsize::new(0));
    wait_for_the_start()?;
    let slot = || {
        while let number = next.fetch_add(1, Ordering::Relaxed)
            && number < share
        {
            let mut command = Command::new(&options.task);
            let output = command.arg(&counter).arg(number.to_string()).env_clear().output();
            assert_eq!(output.expect("the task starts").stdout.len(), RESULT_BYTES);
            burn(options.burn_us);
        }
    };
    thread::scope(|scope| (0..options.slots).for_each(|_| drop(scope.spawn(slot))));
    Ok(())
}

fn counter_of(dir: &Path) -> PathBuf {
    let lab = dir.ancestors().nth(2).expect("it is in the lab");
    lab.join(dir.file_name().unwrap_or_default()).with_extension("counter")
}

fn wait_for_the_start() -> io::Result<()> {
    writeln!(io::stdout(), "ready")?;
    io::read_to_string(io::stdin()).map(drop)
}

fn burn(micros: u64) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("positive");
    if micros > 0 {
        let until = used() + Duration::from_micros(micros);
        while used() < until {
            (0..5000).for_each(|n| _ = std::hint::black_box(n));
        }
    }
}

/// User and system time of all descendants, which `/proc` counts in hundredths of a second.
fn children_cpu_s() -> io::Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let fields = stat.rsplit(") ").next().unwrap_or_default().split(' ');
    Ok(fields.skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
}
