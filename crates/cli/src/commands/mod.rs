//! The commands, grouped by what they act on.

#[cfg(target_os = "linux")]
pub mod admin;
pub mod batch;
mod collect;
#[cfg(target_os = "linux")]
pub mod daemons;
mod describe;
pub mod doctor;
pub mod events;
pub mod fleet;
pub mod history;
pub mod identity;
pub mod jobs;
pub mod proof;
pub mod serve;
pub mod sets;
mod sharing;
pub mod workers;

use std::time::Duration;

use anyhow::Result;
use sealrun_client::{Client, Error, Home, Options};
use sealrun_protocol::JobId;

use crate::{failure, output, text};

/// Long enough to span a weekend.
const EXPIRY_WARNING: Duration = Duration::from_secs(3 * 24 * 3600);
/// However short `--wait` is, a worker gets this long for an answer that the command depends on.
const LEAST_PATIENCE: Duration = Duration::from_secs(3);
/// Every command fetches a fresh card, and the rows of a sheet share it for this long.
const CARD_MAX_AGE: Duration = Duration::from_secs(60);
/// A command that has done its work waits no longer than this for a locked home.
const CLOSING_LIMIT: Duration = Duration::from_secs(10);

/// Runs a command as the user, and saves what it has learnt even if it fails.
pub async fn with_client<T>(command: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
    with_client_for(None, command).await
}

/// The same for a command with `--wait`, which also limits its waits for a locked home.
pub async fn with_client_for<T>(
    wait: Option<Duration>,
    command: impl AsyncFnOnce(&Client) -> Result<T>,
) -> Result<T> {
    perform(Client::open_with, wait, command).await.map_err(explain_lock)
}

/// The same, and sooner, for a command that is sure to need the relay.
pub async fn with_relay_for<T>(
    wait: Option<Duration>,
    command: impl AsyncFnOnce(&Client) -> Result<T>,
) -> Result<T> {
    perform(Client::open_and_dial, wait, command).await.map_err(explain_lock)
}

async fn perform<T>(
    open: impl AsyncFnOnce(Home, Options) -> sealrun_client::Result<Client>,
    time_limit: Option<Duration>,
    command: impl AsyncFnOnce(&Client) -> Result<T>,
) -> Result<T> {
    output::show_warnings();
    crate::os::survive_file_limit();
    sealrun_storage::never_wait_for_threads();
    let usual = Options::default();
    let patience = time_limit.map_or(usual.patience, |it| it.clamp(LEAST_PATIENCE, usual.patience));
    let options =
        Options { time_limit, patience, card_max_age: CARD_MAX_AGE, says_given: true, ..usual };
    let client = open(Home::open(&Home::default_dir()?)?, options).await?;
    let result = match command(&client).await {
        Err(error) => match failure::cause(&error).and_then(Error::job) {
            Some(id) => about(&client, id, Err(error)).await,
            None => Err(error),
        },
        done => done,
    };
    let client = client.within(Some(if result.is_ok() { CLOSING_LIMIT } else { Duration::ZERO }));
    warn_of_expiry(&client).await;
    // Requests are saved before they are sent, so all that can be lost here is a cached answer.
    if let Err(error) = client.close().await {
        output::note(format_args!("warning: {error}"));
    }
    result
}

/// Once a command has sent anything, it explains its errors itself.
fn explain_lock(error: anyhow::Error) -> anyhow::Error {
    match error.chain().next().and_then(|outermost| outermost.downcast_ref()) {
        Some(Error::Locked(_)) => error.context(
            "this command has not started or cancelled any job, though one that was sent earlier may \
             have started",
        ),
        _ => error,
    }
}

/// A fleet's roster may have been published before the home was found locked.
pub fn explain_fleet_lock(error: anyhow::Error) -> anyhow::Error {
    match failure::cause(&error) {
        Some(Error::Locked(_)) => {
            error.context("any change may have been made; see `sealrun fleet status`")
        }
        _ => error,
    }
}

/// Has a failure show the job as it is saved, unless it shows one already.
async fn about<T>(client: &Client, id: JobId, result: Result<T>) -> Result<T> {
    match result {
        Err(error) if failure::job(&error).is_none() => Err(match client.job(id).await {
            Ok(job) => failure::about(job, error),
            Err(_) => error,
        }),
        result => result,
    }
}

/// Only a job with no key loses a result that nobody has collected.
async fn warn_of_expiry(client: &Client) {
    const NAMED: usize = 3;
    // If the outbox cannot be read, closing says so.
    let unread = client.load_expiring(EXPIRY_WARNING, NAMED).await.unwrap_or(0);
    let jobs = client.expiring(EXPIRY_WARNING);
    for job in jobs.iter().take(NAMED) {
        let when = job.expires_at.map_or("soon".into(), |time| text::moment(time.0));
        output::note(format_args!(
            "warning: job {0:.12} has no key, so the worker may drop its result {when}, collected \
             or not; save it with `sealrun fetch {0:.12} --out DIR`",
            job.job
        ));
    }
    if let more @ 1.. = jobs.len().saturating_sub(NAMED) + unread {
        output::note(format_args!("warning: and {more} more like it"));
    }
}
