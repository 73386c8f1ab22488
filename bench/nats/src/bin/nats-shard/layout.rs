//! The streams, and how requests, claims and results are spread over them.
//!
//! Every stream is a file stream with a replica on each server. Stream `n` of each kind is led by
//! server `n` modulo their number, which `bench/flood/nats-node` names `server0` and so on.

use crate::plan::{Job, Site, persist};
use anyhow::{Result, ensure};
use async_nats::jetstream::{Context, object_store, stream};
use serde_json::json;
use std::{num::NonZeroUsize, time::Duration};

/// The defaults are the best that were found: see `journal/flood-on-nats.md`.
#[derive(clap::Args)]
pub struct Shape {
    /// Request streams that each server leads.
    #[arg(long, default_value = "4")]
    request_streams: NonZeroUsize,
    /// Streams of claims, of results and of objects that each server leads.
    #[arg(long, default_value = "1")]
    result_streams: NonZeroUsize,
    /// Jobs from one user to one worker that may share a message.
    #[arg(long, default_value = "256")]
    pub request_batch: NonZeroUsize,
    /// Jobs that a worker may claim with one message.
    #[arg(long, default_value = "512")]
    pub claim_batch: NonZeroUsize,
    /// Jobs that one worker may have between claim and stored result.
    #[arg(long, default_value = "256")]
    pub pipeline: NonZeroUsize,
    /// Larger files go to the object store, and the rest through the result streams.
    #[arg(long, default_value_t = 1 << 20)]
    object_over_kib: usize,
    /// The size of a piece of a result, or of an object.
    #[arg(long, default_value = "512")]
    chunk_kib: NonZeroUsize,
    /// How long a result waits for others of the same user, to share their message.
    #[arg(long, default_value_t = 250)]
    pub linger_ms: u64,
    /// Have the worker send the user a copy once the result is stored. Otherwise the stream does.
    #[arg(long)]
    pub worker_replies: bool,
}

impl Shape {
    pub fn request_stream(&self, site: &Site, worker: usize) -> usize {
        let servers = site.urls.len();
        (worker + site.shard) / servers % self.request_streams * servers + site.home(worker)
    }

    /// Of the streams that the worker's server leads, the one for this job or shard.
    ///
    /// That server has the request too. So it has learned of the user's subscription, which went
    /// the same way earlier, and does not republish the result to nobody.
    pub fn result_stream(&self, site: &Site, worker: usize, number: usize) -> usize {
        number % self.result_streams * site.urls.len() + site.home(worker)
    }

    /// The bucket that takes the job's file, if any does.
    pub fn bucket(&self, site: &Site, job: &Job) -> Option<String> {
        let number = self.result_stream(site, job.worker, job.number);
        (job.script.file_bytes > self.object_over_kib << 10).then(|| format!("FILES_{number}"))
    }

    pub fn chunk_bytes(&self) -> usize {
        self.chunk_kib.get() << 10
    }

    /// The first shard makes the streams, and the others wait for its last.
    pub async fn create(&self, site: &Site) -> Result<()> {
        let (_, mut jetstream) = site.connect(&site.urls, 10..20).await?;
        jetstream.set_timeout(Duration::from_secs(2));
        let (jetstream, servers) = (&jetstream, site.urls.len());
        if site.shard > 0 {
            return persist(|| async { Ok(jetstream.get_stream("READY").await.map(drop)?) }).await;
        }
        let config = |kind: &str, number: usize| stream::Config {
            name: format!("{kind}_{number}"),
            subjects: vec![format!("{kind}.{number}.>")],
            num_replicas: servers,
            duplicate_window: Duration::from_secs(3600),
            ..Default::default()
        };
        let requests = 0..self.request_streams.get() * servers;
        let mut configs: Vec<_> = requests.map(|it| (it, config("request", it))).collect();
        for number in 0..self.result_streams.get() * servers {
            let republish = (!self.worker_replies).then(|| stream::Republish {
                source: format!("result.{number}.>"),
                destination: "inbox.>".into(),
                headers_only: false,
            });
            configs.push((number, stream::Config { republish, ..config("result", number) }));
            configs.push((number, config("claim", number)));
            let bucket = object_store::Config {
                bucket: format!("FILES_{number}"),
                num_replicas: servers,
                ..Default::default()
            };
            persist(|| async { Ok(jetstream.create_object_store(bucket.clone()).await?) }).await?;
            persist(|| lead(jetstream, format!("OBJ_FILES_{number}"), number % servers)).await?;
        }
        let create = async |config: &stream::Config| {
            persist(|| async { Ok(jetstream.create_stream(config).await.map(drop)?) }).await
        };
        let made = configs.iter().map(async |(number, config)| {
            create(config).await?;
            persist(|| lead(jetstream, config.name.clone(), number % servers)).await
        });
        futures_util::future::try_join_all(made).await?;
        create(&stream::Config { name: "READY".into(), ..config("ready", 0) }).await
    }
}

/// Succeeds if that server leads the stream, and otherwise asks for it to.
async fn lead(jetstream: &Context, stream: String, server: usize) -> Result<()> {
    let name = format!("server{server}");
    let cluster = jetstream.get_stream(&stream).await?.cached_info().cluster.clone();
    let leads = cluster.and_then(|cluster| cluster.leader).as_ref() == Some(&name);
    if !leads {
        let wish = json!({ "placement": { "preferred": name } });
        let subject = format!("STREAM.LEADER.STEPDOWN.{stream}");
        let _: serde_json::Value = jetstream.request(subject, &wish).await?;
    }
    ensure!(leads, "{name} does not lead {stream}");
    Ok(())
}
