//! The calls whose answers are sent as they come. An error cuts such an answer short of HTTP's end mark.

use std::io;

use anyhow::anyhow;
use axum::body::Body;
use axum::extract::{Path, Query};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use sealrun_client::{Cursor, Glob, Job};
use serde::Deserialize;
use serde_json::Value;
use tokio::{fs::File, sync::mpsc, task::block_in_place};
use tokio_util::io::ReaderStream;
use utoipa::{IntoParams, openapi::OpenApi};

use super::State;
use super::failures::{Answer, Report};
use super::jobs::{Reference, explained};
use crate::{failure::coded, output::TaskOutput};

const LINES: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/x-ndjson")];
const FILE_PATH: &str = "/v1/jobs/{job}/files/{*path}";
const READ_BYTES: usize = 256 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Tailing {
    /// Go on until the job is over.
    #[serde(default)]
    follow: bool,
    /// Begin with this many lines from the end of each stream.
    tail: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Following {
    /// Go on for good.
    #[serde(default)]
    follow: bool,
    /// The `cursor` of the last event that you have dealt with.
    since: Option<String>,
    /// Tell of the jobs that colleagues have shared, in place of this home's.
    #[serde(default)]
    shared: bool,
}

/// Read a job's output
#[utoipa::path(get, path = "/v1/jobs/{job}/logs", params(Reference, Tailing), responses(
    (status = 200, content_type = "application/x-ndjson", body = Object, description = "Lines with `stream` and `text`"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn logs(
    server: State,
    Path(Reference { job }): Path<Reference>,
    Query(Tailing { follow, tail }): Query<Tailing>,
) -> Answer<Response> {
    let (client, (sender, mut pieces)) = (server.client.clone(), mpsc::channel(4));
    let id = client.resolve(&job).await?;
    tokio::spawn(async move {
        let mut output = TaskOutput::default();
        let sink = |stream, bytes: &[u8]| {
            let line = format!("{}\n", output.piece(stream, bytes)?);
            let sent = block_in_place(|| sender.blocking_send(Ok(line)));
            sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
        };
        let read = async {
            match tail {
                Some(lines) => client.tail(id, lines, follow, sink).await,
                None => client.logs(id, follow, sink).await,
            }
        };
        let read = tokio::select!(read = read => read, () = sender.closed() => return);
        if let Err(error) = explained(&client, read).await {
            let _ = sender.send(Err(error)).await;
        }
    });
    // An error before any output can still have its status.
    let first = if follow { None } else { pieces.recv().await.transpose()? };
    let rest = stream::poll_fn(move |context| pieces.poll_recv(context));
    Ok((LINES, Body::from_stream(stream::iter(first.map(Ok)).chain(rest))).into_response())
}

/// Download one file of an ended job
///
/// It is verified in a temporary folder before any of it is sent. That does not collect the result.
#[utoipa::path(get, path = FILE_PATH, params(Reference, ("path" = String, Path)), responses(
    (status = 200, content_type = "application/octet-stream", description = "The file"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn file(server: State, Path((job, path)): Path<(String, String)>) -> Answer<Response> {
    let (client, folder) = (&server.client, tempfile::tempdir()?);
    let only: Glob = path.parse().map_err(|why: &str| coded("usage", anyhow!(why)))?;
    let id = client.resolve_afresh(&job).await?;
    explained(client, client.fetch_only(id, folder.path(), vec![only], drop).await).await?;
    // A link in a result must not lead to this machine's own files.
    let (root, real) = (folder.path().canonicalize()?, folder.path().join(&path).canonicalize());
    let real = real.ok().filter(|it| it.starts_with(root) && it.is_file());
    let real = real.ok_or_else(|| coded("no_such_file", anyhow!("{path:?} is not a file")))?;
    let file = File::open(real).await?;
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_DISPOSITION, "attachment".into()),
        (header::CONTENT_LENGTH, file.metadata().await?.len().to_string()),
    ];
    let bytes = ReaderStream::with_capacity(file, READ_BYTES).inspect(move |_| _ = &folder);
    Ok((headers, Body::from_stream(bytes)).into_response())
}

/// OpenAPI has no way to write a parameter that takes the rest of a path.
pub fn describe_file_path(description: &mut OpenApi) {
    let paths = &mut description.paths.paths;
    let file = paths.remove(FILE_PATH).map(|it| (FILE_PATH.replace('*', ""), it));
    paths.extend(file);
}

/// Follow the changes of jobs' states
#[utoipa::path(get, path = "/v1/events", params(Following), responses(
    (status = 200, content_type = "application/x-ndjson", body = Job, description = "A job on each line, with a `cursor` and without its output"),
    (status = "default", body = Report, description = "An error"),
))]
pub async fn events(server: State, Query(asked): Query<Following>) -> Answer<Response> {
    let mut cursor = asked.since.map_or(Ok(Cursor::default()), |it| it.parse())?;
    let events = server.events(asked.shared).await?.clone();
    // The cursor may come from a command that is ahead of the server.
    events.note(Vec::new()).await?;
    let first = events.next(&mut cursor, false).await?;
    let rest = stream::try_unfold((events, cursor), move |(events, mut cursor)| async move {
        let page = events.next(&mut cursor, asked.follow).await?;
        anyhow::Ok((!page.is_empty()).then_some((page, (events, cursor))))
    });
    let text = |page: Vec<Value>| String::from_iter(page.iter().map(|it| format!("{it}\n")));
    let pages = stream::iter([Ok(first)]).chain(rest).map(move |page| page.map(text));
    Ok((LINES, Body::from_stream(pages)).into_response())
}
