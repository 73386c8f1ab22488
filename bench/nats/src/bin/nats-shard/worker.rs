//! One worker process: receive, claim, run, store.

use crate::{
    batches::Batches,
    layout::Shape,
    plan::{Job, Piece, Site, persist},
};
use anyhow::{Result, ensure};
use async_nats::{
    Client,
    jetstream::{
        Context,
        consumer::{AckPolicy, push},
        message::PublishMessage,
        object_store::ObjectMetadata,
    },
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rustix::process::{Signal, set_parent_process_death_signal};
use std::{fs, process::Stdio, time::Duration};
use tokio::{
    process::Command,
    sync::{Mutex, Semaphore},
};

struct Worker<'a> {
    shape: &'a Shape,
    site: &'a Site,
    number: usize,
    client: Client,
    jetstream: Context,
    slots: Semaphore,
    /// The sequence number of this worker's last claim.
    claimed: Mutex<u64>,
    batches: Batches,
}

pub async fn run(shape: &Shape, site: &Site, number: usize) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let (client, jetstream) = site.connect(&site.urls[site.home(number)..][..1], 160..320).await?;
    let (name, stream) = (site.global(number), shape.request_stream(site, number));
    let requests = client.subscribe(format!("deliver.{name}")).await?;
    // The claim is what prevents a second run, so the cursor needs no disk, replica or ack.
    let config = push::Config {
        durable_name: Some(format!("worker{name}")),
        deliver_subject: format!("deliver.{name}"),
        filter_subject: format!("request.{stream}.{name}"),
        ack_policy: AckPolicy::None,
        memory_storage: true,
        num_replicas: 1,
        ..Default::default()
    };
    let stream = format!("request_{stream}");
    persist(|| async { Ok(jetstream.create_consumer_on_stream(config.clone(), &stream).await?) })
        .await?;
    println!();

    let (slots, claimed, batches) = (Semaphore::new(site.slots), Mutex::new(0), Batches::default());
    let worker = &Worker { shape, site, number, client, jetstream, slots, claimed, batches };
    let each = |jobs: Vec<Job>| stream::iter(jobs).map(anyhow::Ok);
    requests
        .map(|message| anyhow::Ok(each(serde_json::from_slice(&message.payload)?)))
        .try_flatten()
        .try_ready_chunks(shape.claim_batch.get())
        .map_err(|error| error.1)
        .and_then(async |jobs| {
            let ahead = jobs.iter().filter(|job| !job.require_key);
            worker.claim(ahead.map(|job| job.number).collect()).await?;
            Ok(each(jobs))
        })
        .try_flatten()
        .try_for_each_concurrent(shape.pipeline.get(), |job| worker.handle(job))
        .await
}

impl Worker<'_> {
    /// Each claim names the one before it, so a second copy of the worker could not make it too.
    async fn claim(&self, jobs: Vec<usize>) -> Result<()> {
        let Some(&first) = jobs.first() else { return Ok(()) };
        let mut last = self.claimed.lock().await;
        let stream = self.shape.result_stream(self.site, self.number, self.site.shard);
        let subject = format!("claim.{stream}.{}", self.site.global(self.number));
        let claim = PublishMessage::build()
            .message_id(self.site.job_id(first))
            .expected_last_subject_sequence(*last)
            .payload(serde_json::to_vec(&jobs)?.into());
        let send = || async {
            Ok(self.jetstream.send_publish(subject.clone(), claim.clone()).await?.await?)
        };
        *last = persist(send).await?.sequence;
        Ok(())
    }

    async fn handle(&self, job: Job) -> Result<()> {
        let slot = self.slots.acquire().await?;
        if job.require_key {
            self.claim(vec![job.number]).await?;
        }
        let out = self.site.dir.join(format!("out{}", job.number));
        if job.script.file_bytes > 0 {
            fs::create_dir(&out)?;
        }
        let output = Command::new(&self.site.script)
            .arg(&self.site.counter)
            .arg(format!("{:016}", job.number))
            .args([job.script.sleep_ms.to_string(), job.script.file_bytes.to_string()])
            .env_clear()
            .env("SEALRUN_OUT", &out)
            .stdin(Stdio::null())
            .output()
            .await?;
        drop(slot);
        ensure!(output.status.success(), "job {}: {}", job.number, output.status);
        let mut result = output.stdout;
        if job.script.file_bytes > 0 {
            let file = tokio::fs::read(out.join("result.bin")).await?;
            tokio::fs::remove_dir_all(out).await?;
            match self.shape.bucket(self.site, &job) {
                Some(bucket) => persist(|| self.put(&bucket, &job, &file)).await?,
                None => result.extend(file),
            }
        }
        self.store(&job, result.into()).await
    }

    async fn put(&self, bucket: &str, job: &Job, mut file: &[u8]) -> Result<()> {
        let metadata = ObjectMetadata {
            name: self.site.job_id(job.number),
            chunk_size: Some(self.shape.chunk_bytes()),
            ..Default::default()
        };
        self.jetstream.get_object_store(bucket).await?.put(metadata, &mut file).await?;
        Ok(())
    }

    /// All pieces go at once, to a stream that this worker's own server leads.
    async fn store(&self, job: &Job, result: Bytes) -> Result<()> {
        let stream = self.shape.result_stream(self.site, self.number, job.number);
        let (user, size) = (self.site.global(job.user), self.shape.chunk_bytes());
        let send = async |message: Bytes| {
            let subject = format!("result.{stream}.{user}");
            persist(|| async {
                Ok(self.jetstream.publish(subject.clone(), message.clone()).await?.await?)
            })
            .await?;
            if self.shape.worker_replies {
                self.client.publish(format!("inbox.{user}"), message).await?;
            }
            Ok(())
        };
        let limits = (Duration::from_millis(self.shape.linger_ms), size);
        let stored = (0..result.len()).step_by(size).map(|offset| {
            let bytes = result.slice(offset..result.len().min(offset + size));
            self.batches.add(user, Piece { job: job.number, offset, bytes }, limits, &send)
        });
        try_join_all(stored).await.map(drop)
    }
}
