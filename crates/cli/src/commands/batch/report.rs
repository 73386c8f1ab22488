//! Follows a sheet's jobs: saves each result, prints a line for each row, and keeps count.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sealrun_client::{Client, Job, JobState};
use sealrun_protocol::JobId;
use sealrun_protocol::limits::MAX_INLINE_BYTES;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::commands::{collect, describe};
use crate::output;
use crate::sheet::Row;
use crate::stop::Stop;

/// When no job has ended for this long, the user is told why.
const FIRST_NEWS: Duration = Duration::from_secs(2);
const LATER_NEWS: Duration = Duration::from_secs(20);
/// Saving a small result is mostly waiting for syncs, which the disk can share.
const SAVES_AT_ONCE: usize = 32;

pub struct Report<'a> {
    ids: Vec<JobId>,
    /// Those not printed yet. Rows that repeat a key share a job.
    rows: HashMap<JobId, Vec<&'a Row>>,
    out: Option<&'a Path>,
    /// Keys that two workers, or a disk that ignores case, would give the same folder.
    shared_names: HashSet<String>,
    states: BTreeMap<String, usize>,
    worst: u8,
    open: bool,
    unsaved: bool,
}

/// A job, and the folder that its result was saved in, if it was to be.
type Collected = (Job, Option<Result<PathBuf>>);

impl<'a> Report<'a> {
    pub fn new(rows: &'a [Row], ids: &[JobId], out: Option<&'a Path>) -> Self {
        let mut by_id: HashMap<_, Vec<_>> = HashMap::new();
        let (mut unique, mut names, mut shared_names) = (vec![], HashSet::new(), HashSet::new());
        for (row, &id) in rows.iter().zip(ids) {
            let sharing = by_id.entry(id).or_default();
            sharing.push(row);
            if sharing.len() == 1 {
                unique.push(id);
                let name = row.key.as_ref().map(|key| key.to_lowercase());
                shared_names.extend(name.filter(|name| !names.insert(name.clone())));
            }
        }
        Self {
            ids: unique,
            rows: by_id,
            out,
            shared_names,
            states: BTreeMap::new(),
            worst: 0,
            open: false,
            unsaved: false,
        }
    }

    /// Prints every row: as its job ends or, after a stop, as it stands.
    pub async fn follow(&mut self, client: &Client, stop: &Stop) -> Result<()> {
        let mut endings = client.endings(&self.ids).await?;
        let (download, mut saves) = (Mutex::new(()), FuturesUnordered::new());
        let (mut patience, mut told) = (FIRST_NEWS, String::new());
        loop {
            let next = stop.within(timeout(patience, endings.next()));
            let ending = tokio::select! {
                biased;
                Some(collected) = saves.next() => {
                    self.print(collected)?;
                    continue;
                }
                ending = next, if saves.len() < SAVES_AT_ONCE => ending,
            };
            match ending {
                Some(Ok(Some(job))) => {
                    let job = job?;
                    saves.push(save(client, self.folder(&job), job, stop, &download));
                }
                Some(Ok(None)) | None => break,
                Some(Err(_)) if saves.is_empty() => {
                    let news = self.news(client).await?;
                    if news != told {
                        output::note(&news);
                    }
                    (patience, told) = (LATER_NEWS, news);
                }
                Some(Err(_)) => {}
            }
        }
        while let Some(collected) = saves.next().await {
            self.print(collected)?;
        }
        for id in endings.remaining() {
            let job = client.job(id).await?;
            self.print(save(client, self.folder(&job), job, stop, &download).await)?;
        }
        Ok(())
    }

    pub fn summary(&self) -> String {
        let counts: Vec<_> = self.states.iter().map(|(state, n)| format!("{n} {state}")).collect();
        counts.join(", ")
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    pub fn exit_code(&self) -> ExitCode {
        match self.worst {
            _ if self.open => JobState::Pending.exit_code().into(),
            0 if self.unsaved => ExitCode::FAILURE,
            worst => worst.into(),
        }
    }

    async fn news(&self, client: &Client) -> Result<String> {
        let first = self.ids.iter().find(|id| self.rows.contains_key(id));
        let first = client.job(*first.expect("a job that has not ended is not printed")).await?;
        Ok(format!("{} still open; the first is {}", self.rows.len(), describe::headline(&first)))
    }

    fn print(&mut self, (job, saved): Collected) -> Result<()> {
        let mut line = serde_json::to_value(&job)?;
        match saved {
            Some(Ok(dir)) => line["out"] = dir.to_string_lossy().into(),
            Some(Err(error)) => {
                output::error(&error);
                self.unsaved = true;
            }
            None => {}
        }
        self.open |= !job.state.is_over();
        self.worst = self.worst.max(job.state.exit_code());
        for row in self.rows.remove(&job.request).unwrap_or_default() {
            *self.states.entry(job.state.to_string()).or_default() += 1;
            line["row"] = row.number.into();
            output::json(&line)?;
        }
        Ok(())
    }

    fn folder(&self, job: &Job) -> Option<PathBuf> {
        let out = self.out.filter(|_| collect::has_result(job))?;
        let usable = |key: &&String| {
            key.starts_with(char::is_alphanumeric)
                && key.len() < 200
                && key.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c))
                && !self.shared_names.contains(&key.to_lowercase())
        };
        let name = job.key.as_ref().filter(usable).cloned();
        Some(out.join(name.unwrap_or_else(|| job.job.to_string())))
    }
}

/// Large results take turns at `download`, since one fills the link and the progress bar.
async fn save(
    client: &Client,
    dir: Option<PathBuf>,
    job: Job,
    stop: &Stop,
    download: &Mutex<()>,
) -> Collected {
    let Some(dir) = dir else { return (job, None) };
    let is_large = job.result_bytes > Some(MAX_INLINE_BYTES as u64);
    let _turn = if is_large { Some(download.lock().await) } else { None };
    let saved = collect::save(client, &job, &dir, stop).await;
    (job, Some(saved.map(|_| dir)))
}
