//! What the lab asks of this machine, and the messages that carry it.

use anyhow::{Result, ensure};
use async_nats::{
    Client, ConnectOptions,
    jetstream::{Context, context::ContextBuilder},
};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use std::{ops::Range, path::PathBuf, time::Duration};

/// What every job prints.
pub const PRINTED_BYTES: usize = 4096;
/// Long enough that a busy server is waited for, and not asked again.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Deserialize)]
pub struct Plan {
    pub site: Site,
    pub workers: usize,
    /// How often each request is sent.
    pub copies: usize,
    pub record: PathBuf,
    pub jobs: Vec<Job>,
}

/// The part of the plan that a worker needs.
#[derive(Deserialize, Serialize)]
pub struct Site {
    pub urls: Vec<String>,
    pub ca: Option<PathBuf>,
    pub shard: usize,
    pub shards: usize,
    pub slots: usize,
    pub dir: PathBuf,
    pub script: PathBuf,
    pub counter: PathBuf,
}

/// A request is a JSON list of these. All numbers count within the shard.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Job {
    pub number: usize,
    pub user: usize,
    pub worker: usize,
    pub script: Script,
    pub require_key: bool,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Script {
    pub sleep_ms: u64,
    pub file_bytes: usize,
}

/// A piece of a result, which is what the task printed and then its file.
pub struct Piece {
    pub job: usize,
    pub offset: usize,
    pub bytes: Bytes,
}

impl Site {
    /// A worker's or user's number among those of all shards.
    pub fn global(&self, number: usize) -> usize {
        number * self.shards + self.shard
    }

    /// The server that a worker dials, and that leads all its streams.
    pub fn home(&self, worker: usize) -> usize {
        (worker + self.shard) % self.urls.len()
    }

    /// Dials until it is connected, and tries each server again after `redial_ms`, as sealrun does.
    pub async fn connect(
        &self,
        urls: &[String],
        redial_ms: Range<u64>,
    ) -> Result<(Client, Context)> {
        let servers = urls.len() as u32;
        let delay = move |_| Duration::from_millis(rand::random_range(redial_ms.clone())) / servers;
        let mut options = ConnectOptions::new()
            .ignore_discovered_servers()
            .retry_on_initial_connect()
            .reconnect_delay_callback(delay)
            .connection_timeout(PATIENCE)
            // A full subscription buffer drops messages.
            .subscription_capacity(1 << 20);
        if let Some(ca) = &self.ca {
            options = options.add_root_certificates(ca.clone()).tls_first();
        }
        let client = options.connect(urls).await?;
        client.flush().await?;
        let jetstream = ContextBuilder::new().timeout(PATIENCE).ack_timeout(PATIENCE);
        let jetstream = jetstream.max_ack_inflight(1 << 20).build(client.clone());
        Ok((client, jetstream))
    }

    /// Names a job among those of all shards.
    pub fn job_id(&self, job: usize) -> String {
        format!("{}-{job}", self.shard)
    }
}

impl Piece {
    pub fn encode_into(&self, message: &mut Vec<u8>) {
        for number in [self.job, self.offset, self.bytes.len()] {
            message.put_u32(number as u32);
        }
        message.put_slice(&self.bytes);
    }

    /// Takes the first piece off a message.
    pub fn decode_from(message: &mut Bytes) -> Result<Self> {
        let mut number = || message.try_get_u32().map(|it| it as usize);
        let (job, offset, len) = (number()?, number()?, number()?);
        ensure!(len <= message.len(), "a result is cut short");
        Ok(Self { job, offset, bytes: message.split_to(len) })
    }
}

/// Asks again after a failure, such as a change of a stream's leader.
pub async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Result<T> {
    let start = std::time::Instant::now();
    loop {
        match attempt().await {
            Err(_) if start.elapsed() < 2 * PATIENCE => {
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
            outcome => return outcome,
        }
    }
}
