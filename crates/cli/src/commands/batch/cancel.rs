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
    // The home's job of a row may be open beside the one that its worker has named.
    let both =
        series.foreign.keys().filter(|at| series.intents[**at].is_some()).map(|&at| (at, None));
    let named = known.iter().map(|&at| (at, series.foreign.get(&at).copied()));
    let targets = Vec::from_iter(named.chain(both));
    let spec = |&(at, job): &(usize, _)| {
        let spec = Spec { contents: works[at].map(|it| it.contents[0]), ..args.spec(&rows[at]) };
        (series.mark(at, spec), job)
    };
    let ids = client
        .cancel_specs(targets.iter().map(spec).collect(), sets::reach(args.queued, args.abandon))
        .await;
    let ids = ids.map_err(|error| match error {
        Error::Spec { index, source } => {
            anyhow!(*source).context(format!("row {}", rows[targets[index].0].row))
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
    if let Some((&first, job)) = series.doubted.iter().min() {
        output::note(format_args!(
            "row {} has had job {job:.12} in another sheet or another version of this one, which this \
             home has no record of. That job is not cancelled ({} in all), and may yet start. If it is \
             this sheet's, repeat the command with --resume",
            rows[first].row,
            series.doubted.len()
        ));
        return Ok(JobState::Pending.exit_code().into());
    }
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
