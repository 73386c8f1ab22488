//! Serves `GET /metrics`, on a worker whose settings name an address for it.

use super::{Event, control::submit};
use crate::Command;
use anyhow::{Context, Result};
use hyper::{
    Request, Response, StatusCode, body::Incoming, header, server::conn::http1, service::service_fn,
};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use std::{io, net::SocketAddr, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc::UnboundedSender,
    task::JoinSet,
    time::{sleep, timeout},
};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Whoever can reach the port must not be able to use up the worker's files or memory.
const MAX_CONNECTIONS: usize = 16;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const CONNECTION_LIFETIME: Duration = Duration::from_secs(10);

pub(super) async fn listen(
    address: SocketAddr,
    events: UnboundedSender<Event>,
) -> Result<impl Future<Output = ()>> {
    let render = move || {
        let events = events.clone();
        async move {
            match submit(Command::Metrics, &events).await? {
                Ok(Value::String(text)) => Ok(text),
                _ => unreachable!("the metrics are text"),
            }
        }
    };
    serve_metrics(address, render).await.with_context(|| {
        format!("cannot serve metrics on {address}; change or remove `metrics` in worker.toml")
    })
}

/// Binds, and returns the server to run. A lab's own mirror uses it too.
pub async fn serve_metrics<F: Future<Output = Result<String>> + Send + 'static>(
    address: SocketAddr,
    render: impl Fn() -> F + Clone + Send + Sync + 'static,
) -> io::Result<impl Future<Output = ()>> {
    let listener = TcpListener::bind(address).await?;
    Ok(async move {
        let mut connections = JoinSet::new();
        loop {
            if connections.len() == MAX_CONNECTIONS {
                connections.join_next().await;
            }
            match listener.accept().await {
                Ok((stream, _)) => drop(connections.spawn(serve(stream, render.clone()))),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    })
}

async fn serve<F: Future<Output = Result<String>>>(stream: TcpStream, render: impl Fn() -> F) {
    let service = service_fn(|request| respond(request, &render));
    let mut server = http1::Builder::new();
    server.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    let _ =
        timeout(CONNECTION_LIFETIME, server.serve_connection(TokioIo::new(stream), service)).await;
}

async fn respond<F: Future<Output = Result<String>>>(
    request: Request<Incoming>,
    render: &impl Fn() -> F,
) -> Result<Response<String>> {
    let response = Response::builder();
    if request.uri().path() != "/metrics" {
        return Ok(response
            .status(StatusCode::NOT_FOUND)
            .body("only /metrics is here\n".into())?);
    }
    Ok(response.header(header::CONTENT_TYPE, CONTENT_TYPE).body(render().await?)?)
}
