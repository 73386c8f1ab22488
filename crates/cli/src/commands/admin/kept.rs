//! `worker kept`: results that nobody has collected, and output that could not be delivered.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use sealrun_protocol::{JobId, codec};
use sealrun_worker::{Command as Admin, kept};
use serde_json::{Value, json};

use super::{args::Kept, ask};
use crate::output::{self, Format};
use crate::text;

/// A job may be both: the part of its output that could be delivered waits for its user.
enum Item {
    Uncollected(JobId, Value),
    Undeliverable(kept::Kept),
}

pub async fn run(args: Kept, format: Format) -> Result<()> {
    let dir = &args.at.dir;
    sealrun_worker::address(dir)?;
    let on_disk = kept::list(dir).with_context(|| format!("cannot read {}", dir.display()))?;
    let mut all = Vec::from_iter(on_disk.into_iter().map(Item::Undeliverable));
    match uncollected(dir).await {
        Ok(items) => all.extend(items),
        Err(error) => output::note(format_args!("uncollected results are left out: {error}")),
    }
    let items = chosen(all, &args.jobs)?;
    let rows = Value::from_iter(items.iter().map(Item::row));
    if let Some(out) = &args.out {
        for item in &items {
            let dest = item.copy(dir, out).await;
            let dest = dest.with_context(|| format!("cannot copy job {:.12}", item.job()))?;
            output::note(format_args!("copied to {}", dest.display()));
        }
    }
    if args.remove {
        for item in items {
            let job = item.job();
            item.remove(dir).await.with_context(|| format!("cannot remove job {job:.12}"))?;
            output::note(format_args!("gave up the output of job {job:.12}"));
        }
    }
    if format == Format::Text && (args.remove || args.out.is_some()) {
        return Ok(());
    }
    format.print(&rows, || text::outline(&rows))
}

/// Once the folder has gone, only the worker's mirrors have them, and those would serve nobody.
pub async fn ensure_none_stranded(dir: &Path) -> Result<()> {
    // A worker that does not answer cannot retire either.
    let status = ask(dir, Admin::Status).await.unwrap_or_default();
    let count = status["stranded"].as_u64().unwrap_or(0);
    ensure!(
        count == 0,
        "not retired: its fleet has removed it, so nobody can collect its uncollected results \
         (jobs: {count}). Save and remove those with `sealrun worker kept`, and repeat this"
    );
    Ok(())
}

async fn uncollected(dir: &Path) -> Result<Vec<Item>> {
    let (mut rows, mut next) = (Vec::new(), Some(JobId::default()));
    while let Some(from) = next {
        let mut part = ask(dir, Admin::Uncollected { from }).await?;
        rows.append(part["rows"].as_array_mut().context("malformed list")?);
        next = serde_json::from_value(part["next"].take())?;
    }
    rows.sort_by(|a, b| a["since"].as_str().cmp(&b["since"].as_str()));
    let item = |row: Value| Ok(Item::Uncollected(serde_json::from_value(row["job"].clone())?, row));
    rows.into_iter().map(item).collect()
}

/// No prefixes means everything.
fn chosen(mut all: Vec<Item>, prefixes: &[String]) -> Result<Vec<Item>> {
    if prefixes.is_empty() {
        return Ok(all);
    }
    all.sort_by_key(Item::job);
    let ids = Vec::from_iter(all.iter().map(|item| item.job().to_string()));
    let mut wanted = vec![false; all.len()];
    for prefix in prefixes {
        let first = ids.partition_point(|id| id < prefix);
        let count = ids[first..].partition_point(|id| id.starts_with(prefix));
        if count == 0 || prefix.is_empty() {
            bail!("nothing is kept of a job {prefix:?}; `sealrun worker kept` lists what is");
        }
        let is_one_job = ids[first] == ids[first + count - 1];
        ensure!(is_one_job, "several jobs' IDs start with {prefix:?}; give more of it");
        wanted[first..first + count].fill(true);
    }
    Ok(all.into_iter().zip(wanted).filter_map(|(item, wanted)| wanted.then_some(item)).collect())
}

/// Files with holes must not pass for what their task wrote.
fn kind(kept: &kept::Kept) -> &'static str {
    if kept.has_holes { "incomplete" } else { "undeliverable" }
}

impl Item {
    fn job(&self) -> JobId {
        match self {
            Self::Uncollected(job, _) | Self::Undeliverable(kept::Kept { job, .. }) => *job,
        }
    }

    fn row(&self) -> Value {
        match self {
            Self::Uncollected(_, row) => row.clone(),
            Self::Undeliverable(kept) => json!({
                "job": kept.job,
                "why": kind(kept),
                "bytes": kept.bytes,
                "since": humantime::format_rfc3339_seconds(kept.since).to_string(),
                "path": kept.path.display().to_string(),
            }),
        }
    }

    async fn copy(&self, dir: &Path, out: &Path) -> Result<PathBuf> {
        let folder = out.join(self.job().to_string());
        match self {
            Self::Uncollected(job, _) => {
                let bytes: Option<Vec<u8>> =
                    serde_json::from_value(ask(dir, Admin::Result { job: *job }).await?)?;
                let payload = codec::decode(&bytes.context("its user has just collected it")?)?;
                kept::save_result(dir, &payload, &folder.join("result"))?;
                Ok(folder.join("result"))
            }
            Self::Undeliverable(kept) => {
                let dest = folder.join(kind(kept)).with_extension(kept.version());
                kept.copy_to(&dest)?;
                Ok(dest)
            }
        }
    }

    async fn remove(self, dir: &Path) -> Result<()> {
        match self {
            Self::Uncollected(job, _) => ask(dir, Admin::GiveUp { job }).await.map(drop),
            Self::Undeliverable(kept) => Ok(kept.remove()?),
        }
    }
}
