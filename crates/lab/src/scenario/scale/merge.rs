//! One verdict from those of many machines.

use super::histogram::Histogram;
use crate::scenario::Verdict;
use anyhow::{Context, Result};
use serde::Deserialize;
use std::{collections::BTreeMap, fs, path::PathBuf};

#[derive(clap::Args)]
pub struct Options {
    /// Each holds what one machine printed.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Part {
    failures: Vec<String>,
    shards: Option<usize>,
    sums: BTreeMap<String, u64>,
    peaks: BTreeMap<String, u64>,
    histograms: BTreeMap<String, Histogram>,
}

pub fn run(options: &Options) -> Result<Verdict> {
    let (mut verdict, mut all) = (Verdict::default(), Part::default());
    for path in &options.files {
        let read = || anyhow::Ok(serde_json::from_slice::<Part>(&fs::read(path)?)?);
        let part = read().with_context(|| format!("no verdict in {}", path.display()))?;
        for failure in part.failures {
            verdict.require(false, format!("{}: {failure}", path.display()));
        }
        all.shards = all.shards.max(part.shards);
        for (name, value) in part.sums {
            *all.sums.entry(name).or_default() += value;
        }
        for (name, value) in part.peaks {
            let peak = all.peaks.entry(name).or_default();
            *peak = value.max(*peak);
        }
        for (name, histogram) in part.histograms {
            all.histograms.entry(name).or_default().absorb(histogram);
        }
    }
    let machines = options.files.len();
    verdict.require(all.shards.is_none_or(|it| it == machines), "a shard is missing or repeated");
    verdict.figure("machines", machines);
    all.sums.iter().chain(&all.peaks).for_each(|(name, value)| verdict.figure(name, value));
    all.histograms.iter().for_each(|(name, histogram)| verdict.figure(name, histogram.waits()));
    Ok(verdict)
}
