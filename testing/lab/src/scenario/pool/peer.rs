//! Another scheduler, behind one of the programs in `bench/sweep`. Each message is a line of JSON.

use super::{Line, plan::Plan};
use crate::{scenario::Stage, task};
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use std::{fs, path::Path, process::Stdio};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdout},
};

pub struct Peer(Child);

pub struct Answers(Lines<BufReader<ChildStdout>>);

/// Returns once all its machines are ready.
pub async fn start(
    stage: &Stage,
    program: &Path,
    plan: &Plan,
    line: Line,
) -> Result<(Peer, Answers)> {
    let (task, counter) = (stage.dir.join("script"), stage.dir.join("counter"));
    task::install(task::SCRIPT_PROGRAM, &task)?;
    fs::write(&counter, "")?;
    let mut command = stage.programs.tied(program, &[]);
    let mut peer = Peer(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let mut answers = Answers(BufReader::new(peer.0.stdout.take().context("no pipe")?).lines());
    let command = |(job, ms): (usize, &u64)| {
        json!([task, counter, task::label(job), ms.to_string(), "0", line.bytes.to_string()])
    };
    let jobs = Vec::from_iter(plan.jobs_ms.iter().enumerate().map(command));
    peer.tell(
        json!({ "dir": stage.dir, "slots": plan.slots, "jobs": jobs, "rtt_ms": line.rtt_ms }),
    )
    .await?;
    ensure!(answers.next().await? == r#""ready""#, "the peer did not say that it is ready");
    stage.say("the peer is ready");
    Ok((peer, answers))
}

impl Peer {
    pub async fn tell(&mut self, message: impl Serialize) -> Result<()> {
        let pipe = self.0.stdin.as_mut().context("no pipe")?;
        Ok(pipe.write_all(format!("{}\n", json!(message)).as_bytes()).await?)
    }

    /// Closes its input, at which it stops its daemons.
    pub async fn finish(mut self) -> Result<()> {
        ensure!(self.0.wait().await?.success(), "the peer failed");
        Ok(())
    }
}

impl Answers {
    /// Waits until all jobs have ended, and returns those that did not succeed.
    pub async fn unsuccessful(&mut self) -> Result<Vec<usize>> {
        Ok(serde_json::from_str(&self.next().await?)?)
    }

    async fn next(&mut self) -> Result<String> {
        self.0.next_line().await?.context("the peer has ended")
    }
}
