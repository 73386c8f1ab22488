//! `events`: a line for each change of a job's state.

use std::process::ExitCode;

use anyhow::Result;
use clap::Args;
use sealrun_client::{Client, Cursor, Events, JobState};
use serde_json::Value;

use crate::output::{self, Format, Taken};
use crate::{stop::Stop, text};

#[derive(Args)]
pub struct Follow {
    /// Keep printing until you stop it
    #[arg(short, long)]
    follow: bool,
    /// Begin after the event that had this cursor
    #[arg(long, value_name = "CURSOR")]
    since: Option<String>,
    /// Tell of the jobs that colleagues have shared with you, in place of your own
    #[arg(long)]
    shared: bool,
}

pub async fn print(client: &Client, args: Follow, format: Format) -> Result<ExitCode> {
    let mut cursor = args.since.map_or(Ok(Cursor::default()), |it| it.parse())?;
    let (events, stop) = (client.events(args.shared), Stop::after(None)?);
    stop.watch_output();
    let work = async {
        let silent = events.catch_up().await?;
        if !silent.is_empty() {
            let names = silent.join(", ");
            output::note(format_args!("no answer from {names}, whose jobs come once they answer"));
        }
        let printed = print_from(&events, &mut cursor, args.follow, format);
        tokio::select! {
            printed = printed => printed?,
            Err(error) = events.keep_up(), if args.follow => Err(error)?,
        }
        anyhow::Ok(silent.is_empty() || args.follow)
    };
    let is_whole = stop.unless_interrupted(work).await.unwrap_or(Ok(args.follow))?;
    Ok(if is_whole { ExitCode::SUCCESS } else { JobState::Pending.exit_code().into() })
}

async fn print_from(
    events: &Events,
    cursor: &mut Cursor,
    waits: bool,
    format: Format,
) -> Result<()> {
    while let page @ [_, ..] = &events.next(cursor, waits).await?[..] {
        for event in page {
            let line = if format == Format::Json { text::json(event)? } else { summary(event) };
            if output::deliver(line)? < Taken::All {
                return Ok(());
            }
        }
    }
    Ok(())
}

fn summary(event: &Value) -> String {
    let [cursor, job, state, worker, task, key] =
        ["cursor", "job", "state", "worker", "task", "key"]
            .map(|name| text::line(event[name].as_str().unwrap_or("-")));
    format!("{cursor}  {job:.12}  {state:11}  {worker}  {task}  {key}")
}
