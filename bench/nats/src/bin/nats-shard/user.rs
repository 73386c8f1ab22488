//! One user, with a connection of their own: submit, collect, and write the lab's record.

use crate::{
    layout::Shape,
    plan::{Job, PRINTED_BYTES, Piece, Plan, Site, persist},
};
use anyhow::{Context as _, Result, ensure};
use async_nats::{
    Client, Subscriber,
    jetstream::{Context, message::PublishMessage},
};
use bytes::Bytes;
use futures_util::{StreamExt, future::try_join_all};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, HashMap},
    fs,
    path::Path,
    sync::{Arc, Mutex},
};
use tokio::{io::AsyncReadExt, task::JoinSet};

/// Lines in the form of `testing/lab/src/record.rs`.
#[derive(Default)]
pub struct Record(Mutex<Vec<String>>);

/// What has come of one job's result.
#[derive(Default)]
struct Arrived {
    pieces: BTreeMap<usize, Bytes>,
    bytes: usize,
}

/// Returns the connection, so that it can stay open until the whole flood is over.
pub async fn run(
    shape: &'static Shape,
    plan: &'static Plan,
    mut jobs: Vec<Job>,
    record: Arc<Record>,
) -> Result<Client> {
    jobs.iter().for_each(|job| record.add(job, json!("submit")));
    let (client, jetstream) = plan.site.connect(&plan.site.urls, 1000..2000).await?;
    let inbox = client.subscribe(format!("inbox.{}", plan.site.global(jobs[0].user))).await?;
    jobs.sort_by_key(|job| job.worker);
    let by_worker = jobs.chunk_by(|a, b| a.worker == b.worker);
    let batches = by_worker.flat_map(|jobs| jobs.chunks(shape.request_batch.get()));
    let submissions: Vec<_> =
        batches.map(|batch| submit(shape, plan, &jetstream, batch, &record)).collect();
    let collection = collect(shape, &plan.site, &jetstream, inbox, &jobs, &record);
    tokio::try_join!(try_join_all(submissions), collection)?;
    Ok(client)
}

/// The retries follow the acknowledgement, and must be known as duplicates.
async fn submit(
    shape: &Shape,
    plan: &Plan,
    jetstream: &Context,
    batch: &[Job],
    record: &Record,
) -> Result<()> {
    let (site, Job { number, worker, .. }) = (&plan.site, batch[0]);
    let subject = format!("request.{}.{}", shape.request_stream(site, worker), site.global(worker));
    let payload = serde_json::to_vec(batch)?.into();
    let request = PublishMessage::build().message_id(site.job_id(number)).payload(payload);
    let send =
        || async { Ok(jetstream.send_publish(subject.clone(), request.clone()).await?.await?) };
    let digest = persist(send).await?.sequence.to_string();
    batch.iter().for_each(|job| record.add(job, json!({ "receipt": { "digest": digest } })));
    let retries = try_join_all((1..plan.copies).map(|_| persist(send))).await?;
    ensure!(retries.iter().all(|ack| ack.duplicate), "job {number} was stored twice");
    Ok(())
}

async fn collect(
    shape: &Shape,
    site: &'static Site,
    jetstream: &Context,
    mut inbox: Subscriber,
    jobs: &[Job],
    record: &Arc<Record>,
) -> Result<()> {
    let mut open: HashMap<_, _> =
        jobs.iter().map(|job| (job.number, (*job, Arrived::default()))).collect();
    let mut downloads = JoinSet::new();
    let mut message = Bytes::new();
    while !open.is_empty() {
        if message.is_empty() {
            message = inbox.next().await.context("the connection closed")?.payload;
        }
        let piece = Piece::decode_from(&mut message)?;
        // A piece comes twice if the worker had to send it again.
        let Some((job, arrived)) = open.get_mut(&piece.job) else { continue };
        let len = piece.bytes.len();
        if arrived.pieces.insert(piece.offset, piece.bytes).is_none() {
            arrived.bytes += len;
        }
        let (job, bucket) = (*job, shape.bucket(site, job));
        if let Some(bucket) = bucket {
            let (jetstream, record) = (jetstream.clone(), record.clone());
            downloads.spawn(async move {
                let file = persist(|| get(&jetstream, &bucket, site.job_id(job.number))).await?;
                record.add_result(&job, &file);
                anyhow::Ok(())
            });
        } else if arrived.bytes >= PRINTED_BYTES + job.script.file_bytes {
            let result = Vec::from_iter(arrived.pieces.values().map(|it| &it[..])).concat();
            // As in the lab, a job that leaves a file is judged by that.
            let judged = if job.script.file_bytes > 0 { PRINTED_BYTES } else { 0 };
            record.add_result(&job, &result[judged..]);
        } else {
            continue;
        }
        open.remove(&job.number);
    }
    downloads.join_all().await.into_iter().collect()
}

async fn get(jetstream: &Context, bucket: &str, name: String) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    jetstream.get_object_store(bucket).await?.get(name).await?.read_to_end(&mut file).await?;
    Ok(file)
}

impl Record {
    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(fs::write(path, self.0.lock().expect("no user panics").join("\n"))?)
    }

    fn add_result(&self, job: &Job, result: &[u8]) {
        let output = blake3::hash(result).to_hex().to_string();
        self.add(
            job,
            json!({ "end": { "state": "succeeded", "started": true, "output": output } }),
        );
    }

    fn add(&self, job: &Job, event: Value) {
        let now = clock_gettime(ClockId::Monotonic);
        let at_us = now.tv_sec * 1_000_000 + now.tv_nsec / 1000;
        let line = json!({ "at_us": at_us, "job": job.number, "event": event }).to_string();
        self.0.lock().expect("no user panics").push(line);
    }
}
