//! sealrun's side: a pool on three nodes, and one user of it.

use super::plan::{Action, Step};
use crate::{
    harness::{Cluster, Shape},
    proxy::Faults,
    scenario::Stage,
    task,
};
use anyhow::{Result, bail, ensure};
use sealrun_client::{Client, Home, JobState, Options, Spec};
use sealrun_protocol::{JobId, message::Stream};
use sealrun_worker::RunningTasks;
use std::{collections::HashMap, ops::Range};
use tokio::task::JoinSet;

pub struct Machines {
    pub cluster: Cluster,
    stops: JoinSet<Result<()>>,
}

pub struct User {
    client: Client,
    /// What each job prints.
    bytes: u64,
}

pub async fn start(stage: &Stage, slots: &[usize], line: super::Line) -> Result<(Machines, User)> {
    let super::Line { rtt_ms, bytes } = line;
    let faults = (rtt_ms > 0).then(|| Faults { rtt_ms, ..Faults::default() });
    let shape =
        Shape { workers: 0, faults: (rtt_ms > 0).then(Faults::default), ..Shape::default() };
    let mut cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    cluster.found_pool(slots, faults).await?;
    let client = Client::open_with(Home::open(&cluster.owner_home())?, Options::default()).await?;
    stage.say("the pool is ready");
    Ok((Machines { cluster, stops: JoinSet::new() }, User { client, bytes }))
}

impl Machines {
    pub async fn take(&mut self, step: Step) -> Result<()> {
        let daemon = &mut self.cluster.workers[step.machine].daemon;
        match step.action {
            Action::ShutDown => {
                let dir = daemon.dir.clone();
                self.stops
                    .spawn(async move { sealrun_worker::stop(&dir, RunningTasks::Await).await });
                Ok(())
            }
            Action::CutPower => daemon.kill().await,
            Action::Boot => daemon.start(),
        }
    }

    /// Fails if a machine did not shut down in order.
    pub async fn await_stops(self) -> Result<()> {
        self.stops.join_all().await.into_iter().collect()
    }
}

impl User {
    /// Submits the jobs at once, and checks each result. Returns those that were interrupted.
    pub async fn run(
        &self,
        worker: &str,
        jobs: Range<usize>,
        length_ms: impl Fn(usize) -> u64,
    ) -> Result<Vec<usize>> {
        let spec = |job| {
            let spec = Spec::new(worker, "sleep").param("label", task::label(job));
            spec.param("sleep_ms", length_ms(job)).param("bytes", self.bytes)
        };
        let ids = self.client.submit_many(jobs.clone().map(spec).collect()).await?;
        let mut open: HashMap<_, _> = ids.iter().copied().zip(jobs).collect();
        let (mut updates, mut interrupted) = (self.client.updates(&ids).await?, Vec::new());
        while let Some(view) = updates.next().await {
            let view = view?;
            match view.state {
                JobState::Pending | JobState::Accepted | JobState::Running => {}
                JobState::Interrupted => interrupted.extend(open.remove(&view.request)),
                JobState::Succeeded if let Some(job) = open.remove(&view.request) => {
                    self.check(view.request, job).await?
                }
                _ => bail!("a job ended as {view:?}"),
            }
        }
        ensure!(open.is_empty(), "{} jobs have no outcome", open.len());
        Ok(interrupted)
    }

    async fn check(&self, id: JobId, job: usize) -> Result<()> {
        let (mut printed, mut owed) = (Vec::new(), Vec::new());
        let sink = |stream, bytes: &[u8]| {
            if stream == Stream::Stdout {
                printed.extend_from_slice(bytes);
            }
            Ok(())
        };
        self.client.logs(id, false, sink).await?;
        task::write_noise(&task::label(job), self.bytes, &mut owed)?;
        ensure!(printed == owed, "job {job} has a wrong result");
        Ok(())
    }
}
