//! What a machine's cores, network and disks do in each second of a run (Linux only).

use super::{Rendezvous, measure::Timelines};
use crate::{
    record::now_us,
    scenario::{Stage, Verdict},
};
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

/// Processes and threads that used less are left out.
const NOTABLE_CPU_MS: u64 = 200;
const SECTOR_BYTES: u64 = 512;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rendezvous: Rendezvous,
    /// What `merge` calls this node.
    #[arg(long)]
    name: String,
    /// The network interface that carries the node's traffic.
    #[arg(long)]
    interface: String,
    /// Watch until at least this many seconds after the start.
    #[arg(long, default_value_t = 0)]
    stay_s: u64,
    /// The ID of the node's process, for a run that loses it.
    #[arg(long, value_name = "PID", requires = "kill_after_s")]
    #[arg(value_parser = clap::value_parser!(i32).range(2..))]
    kill: Option<i32>,
    /// Send it SIGKILL this many seconds after the start.
    #[arg(long, requires = "kill")]
    kill_after_s: Option<u64>,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let interface = Some(options.interface.as_str());
    counters(interface)?;
    let mut verdict = Verdict::default();
    let attendance = options.rendezvous.meet(stage, &mut verdict).await?;
    attendance.start().await;
    let before = cpu_by_name();
    let start_us = attendance.start_us;
    let run = async {
        if let Some((node, after_s)) =
            options.kill.and_then(Pid::from_raw).zip(options.kill_after_s)
        {
            attendance.second(after_s).await;
            kill_process(node, Signal::KILL).context("cannot kill the node")?;
        }
        attendance.leave(options.stay_s).await
    };
    let ((), timelines) = during(start_us, interface, run).await?;
    let mut cpu_ms = cpu_by_name();
    cpu_ms.retain(|name, ms| {
        *ms = ms.saturating_sub(before.get(name).copied().unwrap_or(0));
        *ms >= NOTABLE_CPU_MS
    });
    verdict.figure("node", &options.name);
    verdict.figure("cpu_ms", cpu_ms);
    verdict.figure("timelines", timelines);
    Ok(verdict)
}

/// Reads the machine's counters each second while `work` runs, and once more at its end.
pub async fn during<T>(
    start_us: u64,
    interface: Option<&str>,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, Timelines)> {
    let (mut timelines, mut last) = (Timelines::default(), counters(interface)?);
    let mut work = std::pin::pin!(work);
    let mut second = 0;
    loop {
        let left_us = (start_us + (second + 1) * 1_000_000).saturating_sub(now_us());
        let done = tokio::time::timeout(Duration::from_micros(left_us), &mut work).await;
        let now = counters(interface)?;
        for ((name, now), (_, last)) in now.iter().zip(&last) {
            timelines.add(name, second as usize, now.saturating_sub(*last));
        }
        if let Ok(done) = done {
            return Ok((done?, timelines));
        }
        (last, second) = (now, second + 1);
    }
}

fn counters(interface: Option<&str>) -> Result<Vec<(&'static str, u64)>> {
    // The fields are those of proc_stat(5) and of the kernel's block/stat.rst.
    let cpu = numbers(fs::read_to_string("/proc/stat")?.lines().next().unwrap_or_default());
    let cpu_ms = |fields: &[usize]| ticks_to_ms(fields.iter().flat_map(|&at| cpu.get(at)).sum());
    let disks = entries("/sys/block").filter(|disk| disk.join("device").exists());
    let disks: Vec<_> =
        disks.flat_map(|it| fs::read_to_string(it.join("stat"))).map(|it| numbers(&it)).collect();
    let disk = |field: usize| disks.iter().flat_map(|disk| disk.get(field)).sum::<u64>();
    let mut all = vec![
        ("cpu_ms", cpu_ms(&[0, 1, 2, 5, 6])),
        ("stolen_ms", cpu_ms(&[7])),
        ("idle_ms", cpu_ms(&[3, 4])),
        ("disk_written_bytes", disk(6) * SECTOR_BYTES),
        ("disk_busy_ms", disk(9)),
        ("disk_flushes", disk(15)),
    ];
    // For how long some thread waited for a core, or for a disk. Not every kernel counts that.
    for (name, resource) in [("waited_for_cpu_ms", "cpu"), ("waited_for_disk_ms", "io")] {
        let text = fs::read_to_string(format!("/proc/pressure/{resource}")).unwrap_or_default();
        let total = text.split_whitespace().find_map(|it| it.strip_prefix("total="));
        all.extend(total.and_then(|us| us.parse::<u64>().ok()).map(|us| (name, us / 1000)));
    }
    if let Some(interface) = interface {
        for (name, file) in [
            ("received_bytes", "rx_bytes"),
            ("received_packets", "rx_packets"),
            ("sent_bytes", "tx_bytes"),
            ("sent_packets", "tx_packets"),
        ] {
            let text = fs::read_to_string(format!("/sys/class/net/{interface}/statistics/{file}"))
                .with_context(|| format!("no interface {interface}; see /sys/class/net"))?;
            all.push((name, text.trim().parse()?));
        }
    }
    Ok(all)
}

/// Milliseconds so far of each PROGRAM, and of each PROGRAM/THREAD that still lives.
fn cpu_by_name() -> BTreeMap<String, u64> {
    let mut all = BTreeMap::new();
    for process in entries("/proc").filter(|path| !path.is_symlink()) {
        let Some((program, ms)) = name_and_cpu_ms(&process) else { continue };
        for (thread, ms) in entries(process.join("task")).flat_map(|it| name_and_cpu_ms(&it)) {
            *all.entry(format!("{program}/{thread}")).or_default() += ms;
        }
        *all.entry(program).or_default() += ms;
    }
    all
}

/// Fields 2, 14 and 15 of proc_pid_stat(5).
fn name_and_cpu_ms(dir: &Path) -> Option<(String, u64)> {
    let stat = fs::read_to_string(dir.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
    let ticks = fields.split_whitespace().skip(11).take(2).flat_map(str::parse::<u64>).sum();
    // A kernel thread's name goes on to say what it is doing just now.
    Some((name.split('/').next()?.into(), ticks_to_ms(ticks)))
}

fn entries(dir: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().flat_map(str::parse).collect()
}

fn ticks_to_ms(ticks: u64) -> u64 {
    ticks * 1000 / rustix::param::clock_ticks_per_second()
}
