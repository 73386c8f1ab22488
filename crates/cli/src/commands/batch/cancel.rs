//! `batch --cancel`: finds each row's job, and cancels them as one set.

use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use sealrun_client::{Client, Error, JobState, Spec, Work};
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
    let (series, works) = series(client, args, rows).await.context("no job was cancelled")?;
    let is_known = |at: &usize| {
        rows[*at].key.is_some() || series.intents[*at].is_some() || series.foreign.contains_key(at)
    };
    let (known, unknown): (Vec<_>, Vec<_>) = (0..rows.len()).partition(is_known);
    let spec = |&at: &usize| {
        let spec = Spec { contents: works[at].map(|it| it.contents[0]), ..args.spec(&rows[at]) };
        (series.mark(at, spec), series.foreign.get(&at).copied())
    };
    let ids = client
        .cancel_specs(known.iter().map(spec).collect(), sets::reach(args.queued, args.abandon))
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
        "this home has never run row {}, which has no key, and its worker has named no job for it. So \
         it is not cancelled ({} in all). If another machine sent it, cancel the sheet there",
        rows[first].row,
        unknown.len()
    ));
    Ok(JobState::Pending.exit_code().into())
}

async fn series(
    client: &Client,
    args: &Batch,
    rows: &[Job],
) -> Result<(Series, Vec<Option<Work>>)> {
    let works = client.identify(rows.iter().map(|row| args.spec(row))).await;
    let works = works.map_err(|error| args.blame(error, |index| &rows[index]))?;
    let series = Series::look_up(client, args.attempt(rows, &works)?).await?;
    // A row whose request is missing would pass for one that never started.
    super::sent_rows(client, &series, rows).await?;
    Ok((series, works))
}
