//! The benchmark and the fault tests. Each runs in a [`Stage`] and returns a [`Verdict`].

pub mod bench;
pub mod chaos;
pub mod chores;
pub mod disks;
pub mod flood;
pub mod object;
pub mod pool;
pub mod repair;
pub mod replay;
pub mod scale;
pub mod transfer;
mod verdict;
mod waits;

pub use verdict::Verdict;
pub use waits::Waits;

use crate::{
    check::Findings,
    harness::{Cluster, Crowd, PATIENCE, Programs},
    workload::{Job, Owners, Script, Weights, position},
};
use anyhow::Result;
use std::{path::PathBuf, time::Instant};

/// Keeps a proxy under 20,000 open files, even while each user has several dials under way.
const USERS_PER_PROXY: usize = 2500;

/// Where a scenario runs.
pub struct Stage {
    pub programs: Programs,
    /// An empty folder on a real disk.
    pub dir: PathBuf,
    /// Whether to leave the data of a run that passed.
    pub keep: bool,
    start: Instant,
}

/// Jobs of every kind, for fault tests: instant and slow, keyed, cancelled, with large results.
pub struct Mix {
    pub owners: Owners,
    popularity: Weights,
}

impl Stage {
    pub fn new(programs: Programs, dir: PathBuf, keep: bool) -> Self {
        Self { programs, dir, keep, start: Instant::now() }
    }

    /// Reports progress on standard error.
    pub fn say(&self, what: impl std::fmt::Display) {
        eprintln!("[{:6.1} s] {what}", self.start.elapsed().as_secs_f64());
    }

    /// Lets all jobs end, replays what was captured, retries every job, and checks the record.
    pub async fn conclude(
        &self,
        cluster: &mut Cluster,
        crowd: &mut Crowd,
        verdict: &mut Verdict,
    ) -> Result<Findings> {
        if crowd.settle(cluster, PATIENCE).await?.open == 0 {
            self.say("all jobs have ended; replaying the tape and retrying every job");
            verdict.figure("replayed", cluster.replay().await?);
            crowd.retry().await?;
            crowd.settle(cluster, PATIENCE).await?;
        }
        verdict.judge(cluster, crowd, &crowd.record()?).await
    }
}

impl Mix {
    pub fn new(users: usize, workers: usize) -> Self {
        let popularity = Weights::zipf(workers, 1.0);
        Self { owners: Owners::new(users, workers, &popularity), popularity }
    }

    /// `count` jobs, evenly spaced over `seconds` from `start_us`. `first` varies the choices.
    pub fn jobs(&self, first: usize, count: usize, start_us: u64, seconds: f64) -> Vec<Job> {
        let job = |index: usize| {
            let number = first + index;
            let chance = |stream, share| position(number, stream) < share;
            let script = Script {
                sleep_ms: (position(number, 3) * 100.0) as u64,
                file_bytes: if chance(4, 0.05) { (position(number, 5) * 5e6) as u64 } else { 0 },
            };
            Job {
                at_us: start_us + (seconds * 1e6 * index as f64 / count as f64) as u64,
                script: chance(6, 0.2).then_some(script),
                keyed: chance(7, 0.3),
                cancel_after_ms: chance(8, 0.02).then_some((position(number, 9) * 20.0) as u64),
                ..self.owners.job(number, self.popularity.worker_of(number))
            }
        };
        (0..count).map(job).collect()
    }
}

/// Parses a count that must be at least 1.
pub fn positive(text: &str) -> Result<usize, String> {
    text.parse()
        .ok()
        .filter(|&count| count > 0)
        .ok_or_else(|| "expected a whole number, 1 or more".into())
}

/// Parses a finite number that must not be negative.
pub fn amount(text: &str) -> Result<f64, String> {
    let amount = text.parse().ok().filter(|amount: &f64| (0.0..1e9).contains(amount));
    amount.ok_or_else(|| "expected a number, 0 or more".into())
}

pub fn round(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}
