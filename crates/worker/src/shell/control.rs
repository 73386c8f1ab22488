//! The administrator's socket: one JSON command in, one JSON answer out.
//!
//! A command carries a token made from the worker's key. Tasks run under the same account and may
//! reach the socket, but they cannot read the key.

mod socket;
mod unconfirmed;

use super::{Answer, Event};
use crate::{Command, setup};
use anyhow::{Context, Result, bail};
use sealrun_protocol::{Hash, Identity};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use socket::{Socket, socket_path};
use std::{collections::HashSet, fs::File, path::Path, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    sync::{mpsc, oneshot, watch},
    time::{sleep, timeout},
};
use unconfirmed::Saved;

const VERSION: u32 = 1;
const MAX_COMMAND_BYTES: u64 = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(30);
pub(super) const OTHER_RELEASE: &str = "the running worker may be of another release. Send it one \
    SIGTERM, which lets its jobs finish, and start it again with this program";

/// The worker has answered with an error.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Refused(String);

#[derive(Debug, thiserror::Error)]
#[error("the command is not confirmed, so run it again")]
struct Unconfirmed;

#[derive(Serialize, Deserialize)]
struct Call {
    version: u32,
    token: Hash,
    command: Command,
}

/// Sends a command to the worker that is running in `dir`.
pub async fn admin(dir: &Path, command: Command) -> Result<Value> {
    let token = token(&setup::identity(dir)?);
    if !matches!(command, Command::Export) {
        return match call(dir, token, command.clone()).await {
            Err(error) if error.is::<Unconfirmed>() => {
                // Its disk may be full, or it may be of a release that saves nothing.
                let saved = Saved::open(dir);
                let how_long = match saved.has(&command) {
                    true => "even after a restart, but its mirrors may not",
                    false if saved.has_unsaved() => {
                        "but its mirrors may not. Its disk is too full to save this command, so a \
                         restart would undo it and pause the worker"
                    }
                    false => "but its mirrors may not, and a restart may undo this command",
                };
                let rest = outstanding(dir, token).await;
                bail!(
                    "{error}. The worker already obeys a revocation or a pause, {how_long}. {rest}"
                )
            }
            answer => answer,
        };
    }
    let (mut rows, mut next) = (Vec::new(), Some(0));
    while let Some(entry) = next {
        let mut part = call(dir, token, Command::ExportFrom { entry }).await?;
        rows.append(part["rows"].as_array_mut().context("malformed export")?);
        next = part["next"].as_u64();
    }
    // Compaction may have moved a job that was listed already into a later part.
    let mut listed = HashSet::new();
    rows.retain(|row| listed.insert(row["job"].to_string()));
    Ok(rows.into())
}

/// The caller holds the folder's lock, so any socket there is stale. Each connection subscribes to
/// `open` until it is answered.
pub(super) fn listen(
    dir: &Path,
    identity: &Identity,
    events: mpsc::UnboundedSender<Event>,
    open: watch::Sender<()>,
) -> Result<impl Future<Output = ()> + use<>> {
    let mut listener = Socket::bind(dir).context("cannot make admin.sock")?;
    let (token, unconfirmed) = (token(identity), Arc::new(Saved::open(dir)));
    // Now, so that they come before any other command and any start.
    let repeated = Vec::from_iter(unconfirmed.inherit()?.into_iter().map(|(place, command)| {
        let (answer, unconfirmed) = (send(command, &events), unconfirmed.clone());
        async move { answer.await.map(|_| unconfirmed.confirm(place)) }
    }));
    Ok(async move {
        repeated.into_iter().for_each(|it| drop(tokio::spawn(it)));
        loop {
            match listener.accept().await {
                Ok(stream) => {
                    let (events, open) = (events.clone(), open.subscribe());
                    tokio::spawn(answer(stream, token, events, unconfirmed.clone(), open));
                }
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    })
}

async fn call(dir: &Path, token: Hash, command: Command) -> Result<Value> {
    let not_running =
        || format!("no worker is running in {}; start it with `sealrun worker run`", dir.display());
    let awaits_jobs = matches!(command, Command::Stop { wait: true });
    let patience = if awaits_jobs { Duration::MAX } else { PATIENCE };
    let folder = File::open(dir)?;
    let mut stream = UnixStream::connect(socket_path(&folder)).await.with_context(not_running)?;
    stream.write_all(&serde_json::to_vec(&Call { version: VERSION, token, command })?).await?;
    stream.shutdown().await?;
    let mut bytes = Vec::new();
    match timeout(patience, stream.read_to_end(&mut bytes)).await {
        Ok(Ok(1..)) => Ok(serde_json::from_slice::<Answer>(&bytes)?.map_err(Refused)?),
        Ok(_) => bail!("the worker stopped before it confirmed the command; run it again"),
        Err(_) => Err(Unconfirmed.into()),
    }
}

/// What a command that got no answer is waiting for.
async fn outstanding(dir: &Path, token: Hash) -> String {
    let journal = call(dir, token, Command::Status).await.unwrap_or_default()["journal"].take();
    let mirrors = journal["mirrors"].as_array().into_iter().flatten();
    let lagging = mirrors.filter(|it| it["role"] != "former" && it["lag"] != 0);
    let names = lagging.filter_map(|it| it["seat"].as_str().or(it["address"].as_str()));
    let reason = journal["waiting_for"].as_str().unwrap_or("a majority of its mirrors");
    format!("It waits for {reason}. Mirrors that lack it: {}", Vec::from_iter(names).join(", "))
}

async fn answer(
    mut stream: UnixStream,
    token: Hash,
    events: mpsc::UnboundedSender<Event>,
    unconfirmed: Arc<Saved>,
    _open: watch::Receiver<()>,
) -> Result<()> {
    let mut bytes = Vec::new();
    timeout(PATIENCE, (&mut stream).take(MAX_COMMAND_BYTES).read_to_end(&mut bytes)).await??;
    let answer: Answer = match serde_json::from_slice(&bytes) {
        // Hashing both sides keeps the comparison's time from telling anything.
        Ok(Call { version: VERSION, token: given, command })
            if Hash::of(&given.0) == Hash::of(&token.0) =>
        {
            let (command, place) = unconfirmed.save(command);
            let answer = submit(command, &events).await?;
            place.into_iter().for_each(|place| unconfirmed.confirm(place));
            answer
        }
        Ok(_) => Err("the command is from another version, or lacks this worker's key".into()),
        Err(error) => Err(format!("{OTHER_RELEASE}: {error}")),
    };
    Ok(stream.write_all(&serde_json::to_vec(&answer)?).await?)
}

/// Fails if the worker stops first.
pub(super) async fn submit(
    command: Command,
    events: &mpsc::UnboundedSender<Event>,
) -> Result<Answer> {
    Ok(send(command, events).await?)
}

fn send(command: Command, events: &mpsc::UnboundedSender<Event>) -> oneshot::Receiver<Answer> {
    let (sender, answer) = oneshot::channel();
    let _ = events.send(Event::Command(command, sender));
    answer
}

fn token(identity: &Identity) -> Hash {
    Hash(identity.derive("sealrun/1/admin").0)
}
