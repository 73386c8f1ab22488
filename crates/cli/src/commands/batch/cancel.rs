//! `batch --cancel`: finds each row's job, and cancels them as one set.

use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use sealrun_client::{Client, Error, JobState, Spec};
use sealrun_sheet::{Job, Series};

use super::{Batch, report};
use crate::commands::sets;
use crate::output;
use crate::stop::Stop;

pub async fn run(
    client: &Client,
    args: &Batch,
    rows: &[Job],
    start: impl FnOnce() -> std::io::Result<Stop>,
) -> Result<ExitCode> {
    let series = series(client, args, rows).await.context("no job was cancelled")?;
    let is_known = |&index: &usize| rows[index].key.is_some() || series.intents[index].is_some();
    let (known, unknown): (Vec<_>, Vec<_>) = (0..rows.len()).partition(is_known);
    let spec =
        |&at: &usize| Spec { intent: series.intents[at].map(|it| it.0), ..args.spec(&rows[at]) };
    let ids = client
        .cancel_specs(known.iter().map(|at| (spec(at), None)).collect(), sets::reach(args.queued))
        .await;
    let ids = ids.map_err(|error| match error {
        Error::Spec { index, source } => {
            anyhow!(*source).context(format!("row {}", rows[known[index]].row))
        }
        error => error.into(),
    });
    let ids = ids.context("no job was cancelled")?;
    let jobs = sets::cancelled(client, &ids, args.leave, &start()?).await?;
    let lines = known.iter().zip(&jobs).map(|(&index, job)| (index, serde_json::to_value(job)));
    for (index, line) in lines.chain(unknown.iter().map(|&at| (at, Ok(report::unsent(&rows[at])))))
    {
        let mut line = line?;
        line["row"] = rows[index].row.into();
        output::json(&line)?;
    }
    let code = sets::summarise(&jobs);
    let Some(&first) = unknown.first() else { return Ok(code) };
    output::note(format_args!(
        "this home has never run row {}, which has no key, so it is not cancelled ({} in all). If \
         another machine sent it, cancel the sheet there",
        rows[first].row,
        unknown.len()
    ));
    Ok(JobState::Pending.exit_code().into())
}

async fn series(client: &Client, args: &Batch, rows: &[Job]) -> Result<Series> {
    let works = client.identify(rows.iter().map(|row| args.spec(row))).await;
    let works = works.map_err(|error| args.blame(error, |index| &rows[index]))?;
    let series = Series::look_up(client, args.attempt(rows, &works)?).await?;
    // A row whose request is missing would pass for one that never started.
    super::sent_rows(client, &series, rows).await?;
    Ok(series)
}
