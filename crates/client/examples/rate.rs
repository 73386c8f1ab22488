//! Runs many `echo` jobs on every worker of `sealrun cluster up`, and prints the jobs a second.
//!
//! `SEALRUN_HOME=D/client cargo run --release -p sealrun-client --example rate -- 10000`

use sealrun_client::{Client, Home, JobState, Spec};
use std::{error::Error, time::Instant};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let count: usize = std::env::args().nth(1).ok_or("say how many jobs")?.parse()?;
    let client = Client::open(&Home::default_dir()?).await?;
    let (workers, start) = (client.workers(), Instant::now());
    let specs = (0..count).zip(workers.iter().cycle());
    let specs = specs.map(|(number, on)| Spec::new(&on.name, "echo").param("text", number));
    let ids = client.submit_many(specs.collect()).await?;
    let mut endings = client.endings(&ids).await?;
    while let Some(job) = endings.next().await.transpose()? {
        assert_eq!(job.state, JobState::Succeeded);
        assert_eq!(job.stdout, Some(format!("{}\n", job.params["text"])));
    }
    println!("{:.0} jobs/s", ids.len() as f64 / start.elapsed().as_secs_f64());
    Ok(client.close().await?)
}
