//! Saves a sheet's results side by side, within a window of bytes.

use std::path::PathBuf;

use anyhow::Result;
use indicatif::ProgressBar;
use sealrun_client::{Client, Job};
use sealrun_protocol::limits::MAX_INLINE_BYTES;
use tokio::sync::Semaphore;

use crate::commands::collect::{self, LastProgress};
use crate::output;
use crate::stop::Stop;

/// Enough to fill a long line. More at once would only make each result later.
const WINDOW_BYTES: u32 = 64 << 20;

/// A job, and the folder that its result was saved in, if it was to be.
pub type Collected = (Job, Option<Result<PathBuf>>);

pub struct Saver<'a> {
    client: &'a Client,
    stop: &'a Stop,
    window: Semaphore,
    last_progress: LastProgress,
}

impl<'a> Saver<'a> {
    pub fn new(client: &'a Client, stop: &'a Stop) -> Self {
        let window = Semaphore::new(WINDOW_BYTES as usize);
        Self { client, stop, window, last_progress: LastProgress::default() }
    }

    pub async fn save(&self, dir: Option<PathBuf>, mut job: Job) -> Collected {
        let Some(dir) = dir else { return (job, None) };
        let download = job.result_bytes.filter(|&bytes| bytes > MAX_INLINE_BYTES as u64);
        let share = download.unwrap_or(0).min(WINDOW_BYTES.into()) as u32;
        let _room = self.window.acquire_many(share).await;
        // There is room for only one such at a time, and so is there on the terminal.
        let bar = match share > WINDOW_BYTES / 2 {
            true => output::progress_bar("fetching"),
            false => ProgressBar::hidden(),
        };
        let saved = collect::save(
            self.client,
            &mut job,
            (&dir, &[]),
            (&self.last_progress, bar),
            self.stop,
        )
        .await;
        (job, Some(saved.map(|_| dir)))
    }
}
