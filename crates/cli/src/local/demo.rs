//! `demo`: two sequencing runs meet crashes and a restored backup, and each starts once.
//!
//! The task adds a line to a file outside the worker whenever it starts. That file is the judge.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sealrun_client::Client;
use sealrun_worker::RunningTasks;
use serde_json::{Value, json};

use super::cluster::{Cluster, Shape};
use super::process;
use crate::output::{self, Format};
use crate::stop::Stop;

const TIME_LIMIT: Duration = Duration::from_secs(180);

/// Uses up a flow cell, then runs until the demo lets it finish.
const SEQUENCER: &str = r#"echo used >> "$0/$1.used"
until [ -e "$0/$1.finish" ]; do sleep 0.05; done
echo "sequenced $1""#;

struct Demo {
    cluster: Cluster,
    /// The instrument's own folder, out of reach of the worker's backup.
    instrument: PathBuf,
    format: Format,
}

pub async fn demo(format: Format) -> Result<()> {
    let stop = Stop::after(Some(TIME_LIMIT))?;
    let scratch = tempfile::Builder::new().prefix("sealrun-demo-").tempdir()?;
    let instrument = scratch.path().join("instrument");
    std::fs::create_dir(&instrument)?;
    let command = json!(["/bin/sh", "-c", SEQUENCER, instrument.to_string_lossy(), "{cell}"]);
    let tasks = format!(
        "\n[tasks.sequence]\ncommand = {command}\nparams.cell.type = \"string\"\nrequire_key = true\n"
    );
    let shape = Shape { relays: Some(3), workers: Some(1), open: false };
    let cluster = Cluster::create(&scratch.path().join("cluster"), shape, &tasks).await?;
    let mut demo = Demo { cluster, instrument, format };
    let story = stop.within(demo.tell()).await;
    demo.cluster.stop().await;
    let story = story.context("it was stopped, or ran out of time").flatten();
    story.with_context(|| format!("the demo failed; its logs are in {}", scratch.keep().display()))
}

impl Demo {
    async fn tell(&mut self) -> Result<()> {
        self.say("Starting three relay nodes and a worker, as separate processes.")?;
        self.cluster.start().await?;
        let (home, disk) = (self.cluster.home(), self.cluster.dir.join("w1"));
        let (laptop, backup) = (self.cluster.dir.join("laptop"), self.cluster.dir.join("backup"));

        self.say("\n1. Back up the worker's disk, and give a second laptop the user's identity.")?;
        self.cluster.workers[0].kill().await;
        copy(&disk, &backup).await?;
        copy(&home, &laptop).await?;
        self.cluster.workers[0].start()?;

        self.say("\n2. Sequence flow cell FC8812, and kill a relay node and the worker's process during the run.")?;
        self.request("submit", &home, "FC8812").await?;
        self.until_used("FC8812").await;
        self.cluster.relays[0].kill().await;
        self.cluster.workers[0].kill().await;
        self.say("   killed relay node 1 and the worker, and started the worker again")?;
        self.cluster.workers[0].start()?;
        std::fs::write(self.instrument.join("FC8812.finish"), "")?;
        let first = self.request("run", &home, "FC8812").await?;
        ensure!(first["state"] == "succeeded", "the run ended as {first}");

        self.say("\n3. Kill the worker and restore its backup, which has never heard of FC8812.")?;
        self.cluster.workers[0].kill().await;
        sealrun_worker::stop(&disk, RunningTasks::Kill).await?;
        std::fs::remove_dir_all(&disk)?;
        std::fs::rename(&backup, &disk)?;
        self.say(
            "   It must hear all three nodes before it trusts that backup, so start node 1 again.",
        )?;
        self.cluster.relays[0].start()?;
        self.cluster.workers[0].start()?;
        self.say("   Replay the original request, then ask again from the second laptop.")?;
        let client = Client::open(&home).await?;
        client.ask_again(client.resolve("w1/FC8812").await?).await?;
        client.close().await?;
        let second = self.request("run", &laptop, "FC8812").await?;
        ensure!(second["outcome_digest"] == first["outcome_digest"], "it changed to {second}");
        self.say("   the same signed outcome, from the mirrors")?;

        self.say(
            "\n4. Sequence FC8813, lose the worker's whole machine during the run, and ask again.",
        )?;
        self.request("submit", &home, "FC8813").await?;
        self.until_used("FC8813").await;
        self.cluster.workers[0].kill().await;
        sealrun_worker::stop(&disk, RunningTasks::Kill).await?;
        self.say("   killed the worker and all its tasks")?;
        self.cluster.workers[0].start()?;
        let cut = self.request("run", &laptop, "FC8813").await?;
        ensure!(cut["state"] == "interrupted", "the run ended as {cut}");

        let starts = [self.uses("FC8812"), self.uses("FC8813")];
        ensure!(starts == [1, 1], "the instrument counted {starts:?} starts");
        let jobs = [second, cut].into_iter().zip(starts).map(|(mut job, starts)| {
            job["starts_counted"] = starts.into();
            job
        });
        self.format.print(&json!({ "jobs": jobs.collect::<Vec<_>>() }), || {
            let [a, b] = starts;
            format!(
                "\nThe instrument's own counter: FC8812 = {a}, FC8813 = {b}. Each job ran once."
            )
        })
    }

    /// Runs the command that a user would, as its own process.
    async fn request(&self, verb: &str, home: &Path, cell: &str) -> Result<Value> {
        let args = [verb, "w1", "sequence", &format!("cell={cell}"), "--key", cell];
        self.say(&format!("   $ sealrun {}", args.join(" ")))?;
        let ran =
            process::sealrun()?.args(args).arg("--json").env("SEALRUN_HOME", home).output().await?;
        let job: Value = serde_json::from_slice(&ran.stdout)
            .with_context(|| String::from_utf8_lossy(&ran.stderr).into_owned())?;
        let field = |name: &str| job[name].as_str();
        let outcome =
            field("outcome_digest").map(|digest| format!(", signed outcome {digest:.12}"));
        let (id, state) = (field("job").unwrap_or_default(), field("state").unwrap_or_default());
        self.say(&format!("   job {id:.12}: {state}{}", outcome.unwrap_or_default()))?;
        Ok(job)
    }

    fn uses(&self, cell: &str) -> usize {
        let counter = std::fs::read_to_string(self.instrument.join(format!("{cell}.used")));
        counter.map_or(0, |lines| lines.lines().count())
    }

    async fn until_used(&self, cell: &str) {
        while self.uses(cell) == 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// The story is the demo's result, unless JSON is wanted.
    fn say(&self, line: &str) -> Result<()> {
        match self.format {
            Format::Text => output::data(line)?,
            Format::Json => output::note(line),
        }
        Ok(())
    }
}

async fn copy(from: &Path, to: &Path) -> Result<()> {
    let status = tokio::process::Command::new("cp").arg("-a").args([from, to]).status().await?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}
