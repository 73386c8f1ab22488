//! What a flood's record says about its waits, and about where the time went.

use super::{histogram::Histogram, plan::ideal_ends_us};
use crate::{
    check::Findings,
    record::{Entry, Event, State, now_us},
    scenario::Verdict,
    workload::Job,
};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::Path, process::Command};

/// A result belongs to the first class whose bytes it does not exceed.
const SIZE_CLASSES: [(u64, &str); 5] = [
    (4 << 10, "to_4KiB"),
    (96 << 10, "to_96KiB"),
    (1 << 20, "to_1MiB"),
    (16 << 20, "to_16MiB"),
    (u64::MAX, "over_16MiB"),
];

/// How much of each thing there was in each second from the start.
#[derive(Default, Deserialize, Serialize)]
pub struct Timelines(BTreeMap<String, Vec<u64>>);

/// When each job of the flood would end under a perfect broker.
pub struct Ideal {
    /// If each worker started its jobs in the order that it really did.
    as_started_us: Vec<u64>,
    /// The same, if a task took no time beside its sleep.
    sleeps_us: Vec<u64>,
    as_submitted_us: Vec<u64>,
}

/// `docs/performance.md` says what each figure means.
#[derive(Default)]
pub struct Measures {
    pub histograms: BTreeMap<String, Histogram>,
    pub timelines: Timelines,
    pub sums: BTreeMap<&'static str, u64>,
}

impl Timelines {
    pub fn add(&mut self, name: &str, second: usize, amount: u64) {
        let line = self.0.entry(name.into()).or_default();
        line.resize(line.len().max(second + 1), 0);
        line[second] += amount;
    }

    pub fn get(&self, name: &str) -> &[u64] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn absorb(&mut self, other: Self) {
        for (name, line) in other.0 {
            line.into_iter().enumerate().for_each(|(at, amount)| self.add(&name, at, amount));
        }
    }
}

impl Ideal {
    /// `flood` is in the order submitted.
    pub fn new(flood: &[Job], counter: &str, slots: usize, spawn_us: u64) -> Self {
        let started = || counter.lines().flat_map(str::parse);
        Self {
            as_started_us: ideal_ends_us(flood, started(), slots, spawn_us),
            sleeps_us: ideal_ends_us(flood, started(), slots, 0),
            as_submitted_us: ideal_ends_us(flood, 0..flood.len(), slots, spawn_us),
        }
    }
}

impl Measures {
    /// The `jobs` beyond those of `ideal` are the newcomers'.
    pub fn new(jobs: &[Job], ideal: &Ideal, record: &[Entry], start_us: u64) -> Self {
        let mut all = Self::default();
        let mut answered = vec![false; jobs.len()];
        for Entry { at_us, job: number, event } in record {
            let job = &jobs[*number];
            let is_answer = matches!(event, Event::Receipt { .. } | Event::End(_));
            let is_first = is_answer && !std::mem::replace(&mut answered[*number], true);
            if *number >= ideal.as_started_us.len() {
                all.add_newcomer(job, event, is_first, at_us.saturating_sub(job.at_us));
                continue;
            }
            let wait_us = at_us.saturating_sub(start_us);
            if is_first {
                all.add_wait("receipt_ms", wait_us);
                all.add_event("receipts", wait_us, 1);
            }
            if matches!(event, Event::End(end) if end.output.is_some()) {
                all.add_result(job, ideal, *number, wait_us);
            }
        }
        all
    }

    /// Writes a shard's verdict, in the form that `merge` reads.
    pub fn report(mut self, findings: &Findings, jobs: &[Job], verdict: &mut Verdict) {
        let succeeded = findings.count(State::Succeeded);
        let cancels = jobs.iter().filter(|job| job.cancel_after_ms.is_some()).count();
        verdict.apply(findings);
        verdict.require(
            [succeeded, findings.count(State::Cancelled)] == [jobs.len() - cancels, cancels],
            format!("jobs ended as {:?}", findings.states),
        );
        let counts = [("jobs", findings.jobs), ("runs", findings.runs), ("succeeded", succeeded)];
        self.sums.extend(counts.map(|(name, count)| (name, count as u64)));
        verdict.figure("sums", self.sums);
        verdict.figure("histograms", self.histograms);
        verdict.figure("timelines", self.timelines);
    }

    fn add_result(&mut self, job: &Job, ideal: &Ideal, number: usize, wait_us: u64) {
        let (ideal_us, bytes) = (ideal.as_started_us[number], job.result_bytes());
        let (added_us, in_order_us) =
            (wait_us.saturating_sub(ideal_us), ideal.as_submitted_us[number]);
        self.add_wait("result_ms", wait_us);
        self.add_wait("ideal_ms", ideal_us);
        self.add_wait("added_ms", added_us);
        self.add_wait("added_with_spawn_ms", wait_us.saturating_sub(ideal.sleeps_us[number]));
        self.add_wait("added_as_submitted_ms", wait_us.saturating_sub(in_order_us));
        self.add_wait("added_by_order_alone_ms", ideal_us.saturating_sub(in_order_us));
        if let Some((_, class)) = SIZE_CLASSES.iter().find(|(most, _)| bytes <= *most) {
            self.add_wait(&format!("added_{class}_ms"), added_us);
        }
        if job.require_key {
            self.add_wait("added_require_key_ms", added_us);
        }
        self.add_event("results", wait_us, 1);
        self.add_event("result_bytes", wait_us, bytes);
        self.add_event("ideal_results", ideal_us, 1);
        self.add_event("ideal_result_bytes", ideal_us, bytes);
        *self.sums.entry("result_bytes").or_default() += bytes;
    }

    /// A cancel's wait counts from when it was due.
    fn add_newcomer(&mut self, job: &Job, event: &Event, is_first: bool, wait_us: u64) {
        match job.cancel_after_ms {
            None if is_first => self.add_wait("newcomer_receipt_ms", wait_us),
            Some(after_ms) if matches!(event, Event::End(_)) => {
                self.add_wait("newcomer_cancel_ms", wait_us.saturating_sub(after_ms * 1000));
            }
            _ => {}
        }
    }

    pub fn add_wait(&mut self, name: &str, wait_us: u64) {
        self.histograms.entry(name.into()).or_default().add_us(wait_us);
    }

    fn add_event(&mut self, name: &str, at_us: u64, amount: u64) {
        self.timelines.add(name, (at_us / 1_000_000) as usize, amount);
    }
}

/// What the scripted task takes beside its sleep, with no broker, before the flood.
pub fn spawn_us(script: &Path) -> Result<u64> {
    let mut task = Command::new(script);
    task.args(["/dev/null", "0", "1", "0"]);
    let mut least = u64::MAX;
    for _ in 0..50 {
        let start_us = now_us();
        ensure!(task.output()?.status.success(), "the scripted task fails");
        least = least.min(now_us() - start_us - 1000);
    }
    Ok(least)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{record::End, workload::Script};

    #[test]
    fn a_job_that_was_overtaken_waits_longer_only_against_the_order_submitted() {
        let job = |sleep_ms, file_bytes| Job {
            script: Some(Script { sleep_ms, file_bytes }),
            ..Job::default()
        };
        let cancelled = Job { at_us: 500_000, cancel_after_ms: Some(100), ..job(0, 0) };
        let jobs = [job(100, 0), job(900, 200_000), cancelled];
        let end = |job, at_ms: u64| {
            let output = Some(String::new());
            let end = End { state: State::Succeeded, started: None, digest: None, output };
            Entry { at_us: at_ms * 1000, job, event: Event::End(end) }
        };
        let ideal = Ideal::new(&jobs[..2], "1\n0\n2\n", 1, 0);
        let all = Measures::new(&jobs, &ideal, &[end(1, 950), end(0, 1020), end(2, 670)], 0);
        let most = |name: &str| all.histograms[name].waits().max;
        assert_eq!(["added_ms", "added_to_4KiB_ms", "added_to_1MiB_ms"].map(most), [50., 20., 50.]);
        assert_eq!(["added_as_submitted_ms", "added_by_order_alone_ms"].map(most), [920., 900.]);
        assert_eq!(most("newcomer_cancel_ms"), 70.);
        assert_eq!(all.timelines.get("result_bytes"), [204_096, 4096]);
    }
}
