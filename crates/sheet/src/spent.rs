//! The check that every sheet passes before it is sent, from the command line, Python or `serve`.
//!
//! A row that does not fit its task is no problem once its key is spent. The lab may have edited the task
//! since it ran, and a user who is told that nothing was sent would take its reagent for unused. Such a
//! row cannot start even if its key proves to be free, as its worker would refuse it.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use sealrun_client::{Client, Spec};

use super::check::{Fitted, fit, fit_specs};
use super::{Catalogue, Checked, Columns, Job, Problem, Row};

/// See [`check`](super::check()). `may_respend` says that the command can give a spent key a new job.
pub async fn check_rows(
    client: &Client,
    rows: Vec<Row>,
    catalogue: &Catalogue,
    columns: &Columns,
    dir: &Path,
    may_respend: bool,
) -> Result<Checked, Vec<Problem>> {
    unless_spent(client, fit(rows, catalogue, columns, dir), may_respend).await
}

/// Each job keeps its spec's values, as they are spelt.
pub async fn check_specs(
    client: &Client,
    specs: &[Spec],
    catalogue: &Catalogue,
) -> Result<Checked, Vec<Problem>> {
    let may_respend = specs.iter().any(|it| it.replace.is_some() || it.again && it.key.is_some());
    unless_spent(client, fit_specs(specs, catalogue), may_respend).await
}

async fn unless_spent(
    client: &Client,
    mut fitted: Fitted,
    may_respend: bool,
) -> Result<Checked, Vec<Problem>> {
    if let Some(mut keys) = keys_of_problems(&fitted).filter(|_| !may_respend) {
        // A sheet with a mistake in every row needs only one question.
        let rest = keys.split_off(keys.len().min(1));
        if are_all_spent(client, keys).await && are_all_spent(client, rest).await {
            fitted.problems.clear();
        }
    }
    let checked = fitted.finish()?;
    let doubted = checked.unless_spent.iter();
    let (keys, doubts): (Vec<_>, Vec<_>) = doubted
        .filter_map(|(index, it)| Some((key_of(&checked.jobs[*index])?, it.clone())))
        .unzip();
    let mut problems = Vec::new();
    for (problem, is_spent) in doubts.into_iter().zip(client.are_spent(keys).await) {
        match is_spent {
            Ok(is_spent) => problems.extend((!is_spent).then_some(problem)),
            // The advice to change the key would spend a reagent again.
            Err(error) => {
                let message = format!(
                    "this key is taken only if it has run before, so do not change it yet: {error}"
                );
                problems.push(Problem { message, ..problem });
            }
        }
    }
    if problems.is_empty() { Ok(checked) } else { Err(problems) }
}

/// `None` unless each problem is in a misfit with a key.
fn keys_of_problems(
    Fitted { checked, problems, misfits, .. }: &Fitted,
) -> Option<Vec<(String, String)>> {
    let rows = BTreeSet::from_iter(problems.iter().map(|it| it.row));
    let faulty = checked.jobs.iter().filter(|job| rows.contains(&Some(job.row)));
    let faulty = faulty.filter(|job| misfits.contains(&job.row));
    let jobs = HashMap::<_, _>::from_iter(faulty.map(|job| (job.row, job)));
    rows.into_iter().map(|row| key_of(jobs.get(&row?)?)).collect()
}

fn key_of(job: &Job) -> Option<(String, String)> {
    Some((job.worker.clone(), job.key.clone()?))
}

async fn are_all_spent(client: &Client, keys: Vec<(String, String)>) -> bool {
    client.are_spent(keys).await.iter().all(|it| matches!(it, Ok(true)))
}
