//! One machine's workers and users of the realistic flood, on NATS servers that are already running.
//!
//! `sealrun-lab peer-shard` runs this. It writes the plan, keeps the gates and judges the record.

mod batches;
mod layout;
mod plan;
mod user;
mod worker;

use anyhow::{Context, Result, bail};
use clap::Parser;
use layout::Shape;
use plan::Plan;
use std::{collections::BTreeMap, env, fs, path::PathBuf, process::Stdio, sync::Arc};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    process::Command,
    runtime::{Builder, Runtime},
    task::JoinSet,
    time::{Duration, Instant, sleep_until},
};

#[derive(Parser)]
#[command(about)]
struct Options {
    #[command(flatten)]
    shape: Shape,
    /// Hand in the record after this many seconds, even if results are missing.
    #[arg(long, default_value_t = 200)]
    give_up_s: u64,
    /// Be this worker.
    #[arg(long, hide = true)]
    worker: Option<usize>,
    plan: PathBuf,
}

fn main() -> Result<()> {
    let Options { shape, give_up_s, worker, plan } = Options::parse();
    let site_path = plan.with_file_name("site.json");
    if let Some(number) = worker {
        let site = serde_json::from_slice(&fs::read(site_path)?)?;
        let runtime = Builder::new_current_thread().enable_all().build()?;
        return runtime.block_on(worker::run(&shape, &site, number));
    }
    let plan: Plan = serde_json::from_slice(&fs::read(plan)?)?;
    fs::write(site_path, serde_json::to_vec(&plan.site)?)?;
    let runtime = Runtime::new()?;
    let result = runtime.block_on(run(Box::leak(shape.into()), Box::leak(plan.into()), give_up_s));
    // A read of standard input cannot be cancelled, and would be waited for.
    runtime.shutdown_background();
    result
}

async fn run(shape: &'static Shape, plan: &'static Plan, give_up_s: u64) -> Result<()> {
    shape.create(&plan.site).await?;
    let mut workers = start_workers(plan.workers).await?;
    println!("the workers are up");
    let mut orders = BufReader::new(tokio::io::stdin()).lines();
    orders.next_line().await?;

    let (record, mut users) = (Arc::new(user::Record::default()), JoinSet::new());
    let mut by_user = BTreeMap::<_, Vec<_>>::new();
    plan.jobs.iter().for_each(|job| by_user.entry(job.user).or_default().push(*job));
    for jobs in by_user.into_values() {
        users.spawn(user::run(shape, plan, jobs, record.clone()));
    }
    println!("the users are dialling");
    let mut connections = Vec::new();
    let deadline = Instant::now() + Duration::from_secs(give_up_s);
    loop {
        tokio::select! {
            done = users.join_next() => match done {
                Some(done) => connections.push(done??),
                None => break,
            },
            () = sleep_until(deadline) => break,
            Some(status) = workers.join_next() => bail!("a worker ended: {}", status??),
        }
    }
    record.save(&plan.record)?;
    println!("the record is written");
    orders.next_line().await?;
    Ok(())
}

/// Returns once all serve. Each task of the set ends with its worker.
async fn start_workers(count: usize) -> Result<JoinSet<std::io::Result<std::process::ExitStatus>>> {
    let (mut workers, mut outputs) = (JoinSet::new(), Vec::new());
    for number in 0..count {
        let mut command = Command::new(env::current_exe()?);
        command.args(env::args_os().skip(1)).arg(format!("--worker={number}"));
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        outputs.push(child.stdout.take().context("no pipe")?);
        workers.spawn(async move { child.wait().await });
    }
    for mut output in outputs {
        output.read_u8().await.context("a worker did not start")?;
    }
    Ok(workers)
}
