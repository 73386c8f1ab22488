//! `jobs --worker` and `jobs --everywhere`: the workers' own lists.

use std::process::ExitCode;

use anyhow::Result;
use sealrun_client::{Client, Filter, JobState};

use super::jobs;
use crate::output::{self, Format};

/// Only a job that this machine knows can be named by the start of its ID.
const WHOLE_ID: usize = 64;

/// With no `worker`, it asks them all.
pub async fn list(
    client: &Client,
    worker: Option<&str>,
    filter: Filter,
    limit: usize,
    format: Format,
) -> Result<ExitCode> {
    let limit = if filter.open { usize::MAX } else { limit };
    let (jobs, silent) = match worker {
        Some(worker) => (client.history(worker, filter, limit).await?, Vec::new()),
        None => client.history_everywhere(filter, limit).await?,
    };
    if jobs.len() == limit {
        output::note(format_args!("these are the newest {limit}; --all lists every one"));
    }
    format.print(&jobs, || jobs::table(&jobs, WHOLE_ID))?;
    if silent.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    output::note(format_args!(
        "no answer from {}, whose jobs are not listed; `sealrun workers` shows if one is off, or gives you no grant",
        silent.join(", ")
    ));
    Ok(JobState::Pending.exit_code().into())
}
