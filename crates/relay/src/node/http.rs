//! The HTTP front: TLS, the WebSocket upgrade, `/healthz`, `/readyz` and `/metrics`.

use super::{Shared, greet, lock, metrics, upgrade::Upgrading};
use crate::disks::Verdict;
use hyper::{
    Request, Response, StatusCode,
    body::Incoming,
    header::{self, HeaderValue},
    server::conn::http1,
    service::service_fn,
    upgrade::OnUpgrade,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use sealrun_link::{
    RelayUrl, local, shortcut,
    socket::{
        Socket, Transport, accept_key,
        tcp::{ReadAhead, TLS_BUFFER_BYTES, UNSENT_BYTES, tune},
    },
};
use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::net::TcpStream;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// For all of a connection's requests. Nothing else bounds a write that is never read.
const HTTP_LIFETIME: Duration = Duration::from_secs(60);
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// A request with one of these came through a proxy.
const FORWARDED: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

/// A connection that has asked for a WebSocket.
pub struct Arrival {
    pub from: SocketAddr,
    /// The address of this machine that it came to.
    pub to: IpAddr,
    /// It has shown that it comes from a program on this machine.
    pub is_local: bool,
    /// For the login, if it takes the [`shortcut`].
    pub nonce: Option<[u8; 32]>,
}

pub async fn serve(shared: Arc<Shared>, tcp: TcpStream, from: SocketAddr) {
    // Boxed, so that an open connection does not carry the state of its handshake for life.
    if let Some((socket, arrival)) = Box::pin(upgrade(&shared, tcp, from)).await {
        greet::welcome(&shared, socket, arrival).await;
    }
}

/// Answers requests until one asks for a WebSocket.
async fn upgrade(shared: &Shared, tcp: TcpStream, from: SocketAddr) -> Option<(Socket, Arrival)> {
    tune(&tcp, UNSENT_BYTES).ok()?;
    let to = tcp.local_addr().ok()?.ip().to_canonical();
    let tls = lock(&shared.credentials).tls.clone();
    let (nonce, transport): (_, Box<dyn Transport>) = match tls {
        Some(tls) => {
            let accept = tls.accept(ReadAhead::new(tcp));
            let mut tls = tokio::time::timeout(REQUEST_TIMEOUT, accept).await.ok()?.ok()?;
            tls.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES));
            (shortcut::nonce(tls.get_ref().1), Box::new(tls))
        }
        None => (None, Box::new(tcp)),
    };
    let asked: Mutex<Option<(OnUpgrade, Option<HeaderValue>)>> = Mutex::default();
    let service = service_fn(|mut request: Request<Incoming>| {
        let (looks_local, asked) = (looks_local(&request, from), &asked);
        async move {
            let response = respond(shared, &request, looks_local).await;
            if response.status() == StatusCode::SWITCHING_PROTOCOLS {
                let token = request.headers_mut().remove(local::HEADER).filter(|_| looks_local);
                *lock(asked) = Some((hyper::upgrade::on(&mut request), token));
            }
            Ok::<_, Infallible>(response)
        }
    });
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(REQUEST_TIMEOUT);
    server.max_buf_size(MAX_REQUEST_BYTES);
    let serve =
        server.serve_connection(TokioIo::new(Upgrading::new(transport)), service).with_upgrades();
    tokio::time::timeout(HTTP_LIFETIME, serve).await.ok()?.ok()?;
    let (upgraded, token) = lock(&asked).take()?;
    let is_local = token.map_or(Ok(false), |token| local::is_held_here(token.as_bytes())).ok()?;
    let parts = upgraded.await.ok()?.downcast::<TokioIo<Upgrading>>().ok()?;
    let socket = parts.io.into_inner().into_socket(&parts.read_buf);
    Some((socket, Arrival { from, to, is_local, nonce }))
}

/// Whether it shows no sign of another machine, a proxy or a web page. A tunnel shows none.
fn looks_local(request: &Request<Incoming>, from: SocketAddr) -> bool {
    let headers = request.headers();
    let names_loopback = |host: &HeaderValue| {
        let url = format!("ws://{}", host.to_str().unwrap_or_default()).parse::<RelayUrl>();
        url.is_ok_and(|url| url.is_loopback())
    };
    from.ip().to_canonical().is_loopback()
        && headers.get_all(header::HOST).iter().all(names_loopback)
        && !FORWARDED.iter().any(|name| headers.contains_key(*name))
        && !headers.contains_key(header::ORIGIN)
}

async fn respond(
    shared: &Shared,
    request: &Request<Incoming>,
    looks_local: bool,
) -> Response<String> {
    if let Some(accept) = websocket_accept(request) {
        let mut response = text(StatusCode::SWITCHING_PROTOCOLS, "");
        response.headers_mut().extend([
            (header::CONNECTION, HeaderValue::from_static("Upgrade")),
            (header::UPGRADE, HeaderValue::from_static("websocket")),
            (header::SEC_WEBSOCKET_ACCEPT, accept),
        ]);
        return response;
    }
    match request.uri().path() {
        "/healthz" => text(StatusCode::OK, "ok\n"),
        "/healthz/copies" => disks(shared, request, looks_local, Verdict::is_clear).await,
        "/healthz/disks" => disks(shared, request, looks_local, Verdict::lets_this_disk_go).await,
        "/readyz/quorum" if !shared.hub.with(|router, now| router.has_quorum(now)) => {
            text(StatusCode::SERVICE_UNAVAILABLE, "it does not hear a majority of the nodes\n")
        }
        "/readyz" | "/readyz/quorum" if shared.is_ready() => text(StatusCode::OK, "ready\n"),
        "/readyz" | "/readyz/quorum" if shared.awaited_holder().is_some() => {
            text(StatusCode::SERVICE_UNAVAILABLE, "it waits for the node that holds its mark\n")
        }
        "/readyz" | "/readyz/quorum" => {
            text(StatusCode::SERVICE_UNAVAILABLE, "starting, cut off, slow, draining or stopping\n")
        }
        "/metrics" => scrape(shared, request, looks_local).await,
        "/" => {
            text(StatusCode::UPGRADE_REQUIRED, "This is a sealrun relay. It speaks WebSocket.\n")
        }
        _ => text(StatusCode::NOT_FOUND, "not found\n"),
    }
}

async fn disks(
    shared: &Shared,
    request: &Request<Incoming>,
    looks_local: bool,
    is_enough: fn(&Verdict) -> bool,
) -> Response<String> {
    let Some(is_host) = is_from_host(shared, request, looks_local) else { return wrong_token() };
    let verdict = shared.fresh_verdict().await;
    let status = if is_enough(&verdict) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    text(status, &(if is_host { verdict.details() } else { verdict.summary() } + "\n"))
}

/// The names of the host's customers are not for everybody who can reach the port.
///
/// `None` for a wrong token. To leave the names out would hide that mistake until the bills are due.
fn is_from_host(shared: &Shared, request: &Request<Incoming>, looks_local: bool) -> Option<bool> {
    let secrets = &lock(&shared.credentials).metrics_secrets;
    match bearer_token(request).filter(|_| !secrets.is_empty()) {
        Some(token) => secrets.contains(&blake3::hash(token.as_bytes())).then_some(true),
        // What comes through a tunnel looks direct, so with a secret nobody goes without it.
        None => Some(looks_local && secrets.is_empty()),
    }
}

fn wrong_token() -> Response<String> {
    let mut response = text(StatusCode::UNAUTHORIZED, "that token is not in --metrics-secret\n");
    response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    response
}

async fn scrape(
    shared: &Shared,
    request: &Request<Incoming>,
    looks_local: bool,
) -> Response<String> {
    let Some(is_host) = is_from_host(shared, request, looks_local) else { return wrong_token() };
    let usage = if is_host { Some(shared.usage.fresh().await) } else { None };
    let mut response = text(StatusCode::OK, &metrics::render(shared, usage));
    let kind = HeaderValue::from_static(metrics::CONTENT_TYPE);
    response.headers_mut().insert(header::CONTENT_TYPE, kind);
    response
}

fn bearer_token(request: &Request<Incoming>) -> Option<&str> {
    let value = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, token) = value.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

fn text(status: StatusCode, body: &str) -> Response<String> {
    let mut response = Response::new(body.to_owned());
    *response.status_mut() = status;
    response
}

/// On any path, since a load balancer may put the relay under a prefix.
fn websocket_accept(request: &Request<Incoming>) -> Option<HeaderValue> {
    let headers = request.headers();
    let wanted = headers.get(header::UPGRADE)?.as_bytes().eq_ignore_ascii_case(b"websocket")
        && headers.get(header::SEC_WEBSOCKET_VERSION)? == "13";
    let key = headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| wanted)?;
    accept_key(key.as_bytes()).parse().ok()
}
