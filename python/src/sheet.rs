//! A list of specs as a sample sheet, which can be run again and repeats nothing.

use std::collections::{BTreeMap, BTreeSet};

use sealrun_client::{Client, Error, Replace, Result, Spec, Worker};
use sealrun_protocol::JobId;
use sealrun_sheet::{Attempt, Catalogue, Failures, Known, Problem, Rerun, Series};

/// How many problems an error lists.
const SHOWN: usize = 20;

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
    let mut jobs =
        match sealrun_sheet::check_specs(client, &specs, &catalogue(client, &specs).await?).await {
            Ok(checked) => checked.jobs,
            Err(problems) => {
                return Ok(Err(Vec::from_iter(
                    problems.iter().take(SHOWN).map(Problem::to_string),
                )
                .join("; ")));
            }
        };
    let works = client.identify(specs.clone().into_iter()).await?;
    for (job, work) in jobs.iter_mut().zip(&works) {
        (job.cells, job.meaning) = work.map(|it| (it.spellings[1], it.meaning)).unwrap_or_default();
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

async fn catalogue(client: &Client, specs: &[Spec]) -> Result<Catalogue> {
    let (mut wanted, mut catalogue) = (BTreeMap::<&str, BTreeSet<&str>>::new(), Catalogue::new());
    for spec in specs {
        wanted.entry(&spec.worker).or_default().insert(&spec.task);
    }
    for (name, tasks) in wanted {
        let Worker { address, tasks, .. } = client.worker_for(name, &Vec::from_iter(tasks)).await?;
        catalogue.insert(name.into(), Ok(Known { address, tasks }));
    }
    Ok(catalogue)
}

/// Waits for the end of every job, after which the sheet may be run anew.
pub async fn finish(client: &Client, series: &Series, ids: &[JobId]) -> Result<()> {
    let mut endings = client.endings(ids).await?;
    while endings.next().await.transpose()?.is_some() {}
    series.finish();
    Ok(())
}
