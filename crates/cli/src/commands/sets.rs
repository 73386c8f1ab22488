//! `cancel` and `delete`, which take any number of jobs.

use std::collections::{BTreeMap, HashSet};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Args;
use futures_util::future::OptionFuture;
use sealrun_client::{Client, Given, Job, JobState, Reach};
use sealrun_protocol::JobId;

use super::describe;
use super::jobs::{self, Reference, TimeLimit};
use crate::output::{self, Format};
use crate::stop::Stop;

#[derive(Args)]
pub struct References {
    /// A job's ID, a unique prefix of one, or WORKER/KEY
    #[arg(required = true, value_name = "JOB")]
    pub jobs: Vec<String>,
}

#[derive(Args)]
pub struct Cancel {
    #[command(flatten)]
    set: References,
    #[command(flatten)]
    limit: TimeLimit,
    /// Cancel only what has not started
    #[arg(long)]
    queued: bool,
    /// Do not wait for a pool's silent member. Its jobs end as interrupted, and may still be running
    #[arg(long, conflicts_with = "queued")]
    abandon: bool,
    /// If the worker is off, return once its mirrors have the cancel, as for a job that was left
    #[arg(long)]
    leave: bool,
}

pub fn reach(queued: bool, abandon: bool) -> Reach {
    match (queued, abandon) {
        (true, _) => Reach::Queued,
        (_, true) => Reach::Abandon,
        _ => Reach::Running,
    }
}

pub async fn cancel(client: &Client, args: Cancel, format: Format) -> Result<ExitCode> {
    let Cancel { set, limit, queued, abandon, leave } = args;
    let reach = reach(queued, abandon);
    if let ([job], Reach::Running) = (&set.jobs[..], reach) {
        return jobs::cancel(client, Reference { job: job.clone() }, (limit, leave), format).await;
    }
    let start = limit.start_later(client);
    let ids = client.cancel_many(set.jobs, reach).await.context("no job was cancelled")?;
    let jobs = cancelled(client, &ids, leave, &start()?).await?;
    for job in &jobs {
        if format.tell(job, describe::verdict(job))? {
            client.given(job, Given::Output);
        }
    }
    Ok(summarise(&jobs))
}

/// The jobs once their workers have answered or, after a stop, as they are.
pub async fn cancelled(
    client: &Client,
    ids: &[JobId],
    leave: bool,
    stop: &Stop,
) -> Result<Vec<Job>> {
    let unanswered =
        "the cancels are saved, but the jobs may yet start; `sealrun resume` sends them";
    let answers = async {
        // The back of the queue shows what the set waits for.
        let story = OptionFuture::from(ids.last().map(|&id| jobs::narrate(client, id)));
        tokio::select! {
            answered = client.all_cancelled(ids, leave) => answered,
            Some(error) = story => Err(error),
        }
    };
    match stop.within(answers).await.transpose().context(unanswered)? {
        Some(()) => client.confirmed_views(ids).await,
        None => client.views(ids).await,
    }
    .context(unanswered)
}

/// Says what became of a set that was cancelled.
pub fn summarise(jobs: &[Job]) -> ExitCode {
    let is_unanswered = |job: &Job| job.cancel_requested && !job.state.is_over();
    let (mut counts, mut seen) = (BTreeMap::<_, usize>::new(), HashSet::new());
    for job in jobs.iter().filter(|job| seen.insert(job.job)) {
        let fate = match job.state {
            _ if job.cancel_left => "with a cancel left for a worker that is off".into(),
            _ if is_unanswered(job) => {
                "with a cancel that `sealrun resume` has yet to deliver".into()
            }
            JobState::Cancelled if job.started == Some(false) => {
                "cancelled before the start".into()
            }
            JobState::Cancelled => "cancelled after the start".into(),
            JobState::Running => "left running".into(),
            state => state.to_string(),
        };
        *counts.entry(fate).or_default() += 1;
    }
    output::note(Vec::from_iter(counts.iter().map(|(fate, n)| format!("{n} {fate}"))).join(", "));
    if jobs.iter().any(is_unanswered) {
        return JobState::Pending.exit_code().into();
    }
    let ended = jobs.iter().filter(|job| job.state.is_over());
    ended.map(|job| job.state.exit_code()).max().unwrap_or(0).into()
}

pub async fn delete(client: &Client, set: References, format: Format) -> Result<()> {
    let jobs = match &set.jobs[..] {
        [job] => {
            let id = client.resolve(job).await?;
            vec![super::about(client, id, client.delete(id).await.map_err(Into::into)).await?]
        }
        _ => client.delete_many(set.jobs).await?,
    };
    jobs.iter().try_for_each(|job| {
        let key = if job.key.is_some() { ", and its key stays spent" } else { "" };
        format.confirm(job, format_args!("the result of job {:.12} is given up{key}", job.job))
    })
}
