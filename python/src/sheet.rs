//! A list of specs as a sample sheet, which can be run again and repeats nothing.

use sealrun_client::{Client, Error, Replace, Result, Spec};
use sealrun_protocol::JobId;
use sealrun_sheet::{Attempt, Failures, Job, Rerun, Series};

/// Gives each spec without a key its row. The inner error is why the sheet cannot begin.
pub async fn begin(
    client: &Client,
    mut specs: Vec<Spec>,
    rerun: Rerun,
    retry_failed: bool,
) -> Result<Result<(Series, Vec<Spec>), String>> {
    // Only its series can say whether a row without a key is a second run.
    specs.iter_mut().for_each(|spec| spec.again |= spec.key.is_none());
    for spec in specs.iter_mut().filter(|spec| retry_failed && spec.key.is_some()) {
        spec.replace.get_or_insert(Replace::Step);
    }
    // All that can stop a run must be found before it is recorded.
    client.rehearse(specs.clone()).await?;
    let (works, mut jobs) = (client.identify(specs.clone().into_iter()).await?, Vec::new());
    for (index, (spec, work)) in specs.iter().zip(&works).enumerate() {
        let Spec { worker, task, key, params, .. } = spec.clone();
        let (address, files) = (client.find_worker(&worker).await?, Vec::new());
        let (cells, meaning) = work.map(|it| (it.spellings[1], it.meaning)).unwrap_or_default();
        let (row, priority) = (index + 1, Some(spec.priority));
        jobs.push(Job { row, worker, address, task, key, params, files, priority, meaning, cells });
    }
    let mut attempt = Attempt::new(&jobs, &works, rerun);
    attempt.failures = retry_failed.then(Failures::default);
    let series = match Series::begin(client, attempt).await {
        Ok(series) => series,
        Err(error) => {
            return error.downcast::<Error>().map_or_else(|why| Ok(Err(format!("{why:#}"))), Err);
        }
    };
    let mark = |(index, spec): (usize, Spec)| {
        series.mark(index, Spec { contents: works[index].map(|it| it.contents[0]), ..spec })
    };
    let specs = specs.into_iter().enumerate().map(mark).collect();
    Ok(Ok((series, specs)))
}

/// Waits for the end of every job, after which the sheet may be run anew.
pub async fn finish(client: &Client, series: &Series, ids: &[JobId]) -> Result<()> {
    let mut endings = client.endings(ids).await?;
    while endings.next().await.transpose()?.is_some() {}
    series.finish();
    Ok(())
}
