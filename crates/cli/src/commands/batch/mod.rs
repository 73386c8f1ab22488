//! `batch`: checks a sample sheet, submits its jobs, and reports each as it ends.

mod report;
mod series;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use futures_util::future::join_all;
use sealrun_client::{Client, Error, Spec};
use sealrun_protocol::JobId;
use serde_json::json;

use super::jobs::Patience;
use super::workers;
use crate::output;
use crate::sheet::{self, Catalogue, Problem, Row};
use crate::stop::Stop;
use crate::text;
use report::Report;
use series::{Series, Wish};

#[derive(Args)]
pub struct Batch {
    /// CSV, TSV or JSON lines; - for standard input. Input files are found relative to it
    file: PathBuf,
    #[command(flatten)]
    patience: Patience,
    /// Save each job's files in a folder under this one, named for its key or else its ID
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// How long workers may take to accept the requests [default: 1h; at most 7d]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    ttl: Option<Duration>,
    /// Check the sheet and print its jobs, but send nothing
    #[arg(long)]
    check: bool,
    /// Skip a column that is not a parameter, such as notes. May be repeated
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// Make new jobs for the rows that have no key, although this sheet has been run before
    #[arg(long)]
    again: bool,
    /// Keep the jobs of the rows that this sheet shares with an earlier one, of which it is an edited copy
    #[arg(long, conflicts_with = "again")]
    resume: bool,
}

pub async fn run(client: &Client, args: Batch) -> Result<ExitCode> {
    let rows = checked_rows(client, &args).await?;
    if args.check {
        for Row { number, worker, task, key, params } in &rows {
            let params: BTreeMap<_, _> = params.iter().cloned().collect();
            output::json(
                &json!({ "row": number, "worker": worker, "task": task, "key": key, "params": params }),
            )?;
        }
        output::note(format_args!("{} jobs, and no problems. Nothing was sent", rows.len()));
        return Ok(ExitCode::SUCCESS);
    }
    let series = series::join(client.home().dir(), &rows, args.path(), args.wish());
    let series = series.context("no job was sent")?;
    let ids = submit(client, &args, &rows, &series).await?;
    let stop = Stop::after(args.patience.wait)?;
    let mut report = Report::new(&rows, &ids, args.out.as_deref());
    let followed = report.follow(client, &stop).await;
    let resume = if args.again { "the same command without --again" } else { "the same command" };
    followed.with_context(|| format!("the sheet's jobs may have started; {resume} resumes"))?;
    output::note(report.summary());
    if report.is_open() {
        output::note(format_args!("jobs that are not over may still run; {resume} resumes"));
    } else {
        series.finish();
    }
    Ok(report.exit_code())
}

async fn checked_rows(client: &Client, args: &Batch) -> Result<Vec<Row>> {
    let mut bytes = Vec::new();
    let read = match args.path() {
        Some(path) => std::fs::File::open(path).and_then(|mut file| file.read_to_end(&mut bytes)),
        None => std::io::stdin().read_to_end(&mut bytes),
    };
    read.with_context(|| format!("no job was sent: cannot read {}", args.file.display()))?;
    let mut rows = sheet::read(&bytes, &args.ignore_column).map_err(|found| args.reject(&found))?;
    let names: HashSet<_> = rows.iter().map(|row| row.worker.clone()).collect();
    let ask = async |name: String| {
        let tasks = match client.worker(&name).await {
            Ok(worker) if worker.allowed => Ok(worker.tasks),
            Ok(_) => Err(workers::not_allowed(client)),
            Err(error) => Err(error.to_string()),
        };
        (name, tasks)
    };
    let catalogue: Catalogue = join_all(names.into_iter().map(ask)).await.into_iter().collect();
    let problems = sheet::check(&mut rows, &catalogue, args.dir());
    if problems.is_empty() { Ok(rows) } else { Err(args.reject(&problems)) }
}

async fn submit(
    client: &Client,
    args: &Batch,
    rows: &[Row],
    series: &Series,
) -> Result<Vec<JobId>> {
    let specs = rows.iter().zip(&series.intents).map(|(row, &intent)| Spec {
        worker: row.worker.clone(),
        task: row.task.clone(),
        params: row.params.iter().cloned().collect(),
        dir: Some(args.dir().into()),
        key: row.key.clone(),
        ttl: args.ttl,
        intent,
        ..Spec::default()
    });
    client.submit_many(specs.collect()).await.map_err(|error| match error {
        Error::Spec { index, source } => {
            // A series that has only just begun has no jobs.
            if args.again {
                series.finish();
            }
            args.reject(&[Problem::in_row(rows[index].number, source.to_string())])
        }
        error => error.into(),
    })
}

impl Batch {
    fn wish(&self) -> Wish {
        match (self.again, self.resume) {
            (true, _) => Wish::Again,
            (_, true) => Wish::Resume,
            _ => Wish::Unsaid,
        }
    }

    fn path(&self) -> Option<&Path> {
        Some(self.file.as_path()).filter(|&path| path != Path::new("-"))
    }

    fn dir(&self) -> &Path {
        self.file.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."))
    }

    /// A mistake in a whole column is told once, not once for each row.
    fn reject(&self, problems: &[Problem]) -> anyhow::Error {
        const SHOWN: usize = 50;
        let mut repeats = HashMap::new();
        let mut firsts = Vec::new();
        for problem in problems {
            let count = repeats.entry((&problem.column, &problem.message));
            if *count.and_modify(|count| *count += 1).or_insert(0) == 0 {
                firsts.push(problem);
            }
        }
        let mut message =
            format!("no job was sent. Fix {} and run this again:", self.file.display());
        for problem in firsts.iter().take(SHOWN) {
            message += &format!("\n  {}", text::line(&problem.to_string()));
            if let more @ 1.. = repeats[&(&problem.column, &problem.message)] {
                message += &format!(" (and {more} more rows like it)");
            }
        }
        if firsts.len() > SHOWN {
            message += &format!("\n  and {} more problems", firsts.len() - SHOWN);
        }
        anyhow!(message)
    }
}
