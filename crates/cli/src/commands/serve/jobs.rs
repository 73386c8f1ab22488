//! The calls that answer with JSON.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, anyhow};
use axum::Json;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use sealrun_client::{Client, Error, Given, Job, JobState, Spec, Worker};
use sealrun_protocol::JobId;
use sealrun_sheet::{self as sheet, Columns, Known};
use serde::{Deserialize, Deserializer, de};
use serde_json::value::RawValue;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::State;
use super::failures::{Answer, Report};
use crate::commands::{about, workers as names};
use crate::failure::coded;

const DEFAULT_WAIT: Duration = Duration::from_secs(30);

/// A line of a sheet.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what the sheet's reader takes")]
struct Row {
    worker: String,
    task: String,
    /// The same key leads to the same job.
    key: Option<String>,
    /// A file is a path on the server's machine, or a `sealrun://` URL.
    #[schema(value_type = Option<Object>)]
    params: (),
    /// `low`, `normal` or `urgent`.
    priority: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Sending {
    /// How long to wait for the worker, such as `10s`. The default is 30 s.
    #[serde(default, deserialize_with = "duration")]
    #[param(value_type = Option<String>)]
    wait: Option<Duration>,
    /// If the worker is off, leave it on the worker's mirrors.
    #[serde(default)]
    leave: bool,
    /// For a submission: a second run is meant.
    #[serde(default)]
    again: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// How many of the newest to list, besides all that are open. The default is 50.
    limit: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
pub struct Reference {
    /// A job's ID, a unique prefix of one, or `WORKER%2FKEY`.
    pub job: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Saving {
    /// A folder on the server's machine.
    #[schema(value_type = String)]
    out: PathBuf,
}

/// Submit a job
///
/// Any answer but a job's does not show that nothing was sent, so give a key and repeat the call.
#[utoipa::path(post, path = "/v1/jobs", params(Sending), request_body = Row, responses(
    (status = 200, body = Job, description = "It has a receipt, and may be over"),
    (status = 202, body = Job, description = "It is pending, and may still run"),
    (status = 409, body = Job, description = "Its state is `conflict` or `unknown`, or there is an `error`"),
    (status = 422, body = Job, description = "It was refused"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn submit(
    server: State,
    Query(sending): Query<Sending>,
    Json(line): Json<Box<RawValue>>,
) -> Answer<(StatusCode, Json<Job>)> {
    let (client, Sending { wait, leave, again }) = (server.client.clone(), sending);
    let spec = Spec { leave, again, ..spec_of(&client, &line, again).await? };
    // Tasks of their own go on when the caller hangs up, as a waiting command would.
    let saved = tokio::spawn(async move {
        let id = explained(&client, client.submit(spec).await).await?;
        let receipt =
            async move { if leave { client.leave(id).await } else { client.accepted(id).await } };
        anyhow::Ok((id, tokio::spawn(receipt)))
    });
    let (id, receipt) = saved.await??;
    let job = within(&server.client, id, wait, receipt).await?;
    let status = match job.state {
        JobState::Pending => StatusCode::ACCEPTED,
        JobState::Conflict | JobState::Unknown => StatusCode::CONFLICT,
        JobState::Refused => StatusCode::UNPROCESSABLE_ENTITY,
        _ => StatusCode::OK,
    };
    Ok((status, Json(job)))
}

/// List this home's jobs
#[utoipa::path(get, path = "/v1/jobs", params(Listing), responses(
    (status = 200, body = Vec<Job>, description = "As they are saved, oldest first"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn list(server: State, Query(listing): Query<Listing>) -> Answer<Json<Vec<Job>>> {
    Ok(Json(server.client.jobs(listing.limit.unwrap_or(50)).await?))
}

/// Ask where a job stands
#[utoipa::path(get, path = "/v1/jobs/{job}", params(Reference), responses(
    (status = 200, body = Job, description = "As its worker says, or else as it was last heard of"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn status(server: State, Path(Reference { job }): Path<Reference>) -> Answer<Json<Job>> {
    let client = &server.client;
    let job = explained(client, client.status(client.resolve(&job).await?).await).await?;
    client.given(&job, Given::End);
    Ok(Json(job))
}

/// Cancel a job
#[utoipa::path(post, path = "/v1/jobs/{job}/cancel", params(Reference, Sending), responses(
    (status = 200, body = Job, description = "It is over, and `started` says whether it ran"),
    (status = 202, body = Job, description = "The cancel has no answer yet, so the job may still run"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn cancel(
    server: State,
    Path(Reference { job }): Path<Reference>,
    Query(sending): Query<Sending>,
) -> Answer<(StatusCode, Json<Job>)> {
    let client = server.client.clone();
    let saved = tokio::spawn(async move {
        let id = client.cancel(&job).await?;
        anyhow::Ok((id, tokio::spawn(async move { client.cancelled(id, sending.leave).await })))
    });
    let (id, answer) = saved.await??;
    let job = within(&server.client, id, sending.wait, answer).await?;
    server.client.given(&job, Given::Output);
    Ok((if job.state.is_over() { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(job)))
}

/// Save an ended job's result in a folder, which collects it
#[utoipa::path(post, path = "/v1/jobs/{job}/fetch", params(Reference), request_body = Saving, responses(
    (status = 200, body = Job, description = "Its files are verified and saved"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn fetch(
    server: State,
    Path(Reference { job }): Path<Reference>,
    Json(Saving { out }): Json<Saving>,
) -> Answer<Json<Job>> {
    let client = &server.client;
    let id = client.resolve_afresh(&job).await?;
    let saved = explained(client, client.fetch(id, &out, drop).await).await?;
    let mut job = client.job(id).await?;
    job.show_saved(&saved);
    client.given(&job, Given::Files);
    Ok(Json(job))
}

/// Give up an ended job's result
#[utoipa::path(delete, path = "/v1/jobs/{job}", params(Reference), responses(
    (status = 200, body = Job, description = "The result is erased, and the key stays spent"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn delete(server: State, Path(Reference { job }): Path<Reference>) -> Answer<Json<Job>> {
    let client = &server.client;
    Ok(Json(explained(client, client.delete(client.resolve(&job).await?).await).await?))
}

/// List the workers and pools, with their tasks
#[utoipa::path(get, path = "/v1/workers", responses(
    (status = 200, body = Vec<Object>, description = "As `sealrun workers --json` gives them"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn workers(server: State) -> Json<Vec<Worker>> {
    Json(server.client.refresh_workers().await)
}

/// It passes the checks of a sheet's row.
async fn spec_of(client: &Client, line: &RawValue, again: bool) -> Result<Spec> {
    let bad = |problems: Vec<sheet::Problem>| {
        let explain = |it: &sheet::Problem| sheet::Problem { row: None, ..it.clone() }.to_string();
        coded("bad_sheet", anyhow!(Vec::from_iter(problems.iter().map(explain)).join("; ")))
    };
    if !line.get().starts_with('{') {
        return Err(coded("usage", anyhow!("send one object, with `worker` and `task`")));
    }
    // In valid JSON, those are only between values.
    let (line, columns) = (line.get().replace(['\r', '\n'], " "), Columns::default());
    let rows = sheet::read(line.as_bytes(), &columns, &[])?.map_err(bad)?.rows;
    let row = rows.first().ok_or_else(|| coded("usage", anyhow!("the object is empty")))?;
    let Worker { allowed, address, tasks, .. } =
        client.worker_for(&row.worker, &[&row.task]).await?;
    if !allowed {
        return Err(coded("not_allowed", anyhow!(names::not_allowed(client, address))));
    }
    let catalogue = [(row.worker.clone(), Ok(Known { address, tasks }))].into();
    let checked = sheet::check_rows(client, rows, &catalogue, &columns, ".".as_ref(), again).await;
    let mut checked = checked.map_err(bad)?;
    let sheet::Job { worker, task, params, key, priority, .. } = checked.jobs.swap_remove(0);
    Ok(Spec {
        worker,
        task,
        params,
        key,
        priority: priority.unwrap_or_default(),
        ..Spec::default()
    })
}

/// Running out of time gives the job as it is.
async fn within(
    client: &Client,
    id: JobId,
    wait: Option<Duration>,
    goal: tokio::task::JoinHandle<sealrun_client::Result<Job>>,
) -> Result<Job> {
    match timeout(wait.unwrap_or(DEFAULT_WAIT), goal).await {
        Ok(reached) => about(client, id, reached?.map_err(Into::into)).await,
        Err(_) => Ok(client.job(id).await?),
    }
}

/// Adds the job that an error is about.
pub async fn explained<T>(client: &Client, result: sealrun_client::Result<T>) -> Result<T> {
    match result.as_ref().err().and_then(Error::job) {
        Some(id) => about(client, id, result.map_err(Into::into)).await,
        None => Ok(result?),
    }
}

fn duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    let text = String::deserialize(deserializer)?;
    humantime::parse_duration(&text).map(Some).map_err(de::Error::custom)
}
