//! From a URL to an open WebSocket: TCP, a proxy if one is set, TLS and the upgrade.

mod http;
mod proxy;
mod tcp;
mod tls;
mod trust;

use crate::{
    LinkConfig, RelayUrl,
    socket::{
        Role, Socket, Transport,
        tcp::{PEER_UNSENT_BYTES, tune},
    },
};
use proxy::Proxy;
use sealrun_protocol::timers::DIAL_TIMEOUT;
use std::{io, path::PathBuf};
use tokio_rustls::rustls::CertificateError;
use tungstenite::handshake::{client::generate_key, derive_accept_key};

#[derive(Debug, thiserror::Error)]
pub enum DialError {
    #[error("cannot connect ({0}): check the URL and that the relay is running")]
    Connect(io::Error),
    #[error("no answer within {} s: if this site needs a proxy, set HTTPS_PROXY", DIAL_TIMEOUT.as_secs())]
    Timeout,
    #[error(
        "the proxy setting is not usable: write {0}=http://[USER:PASSWORD@]HOST:PORT, or the same \
         with socks5:// or socks5h://"
    )]
    ProxySetting(&'static str),
    #[error("cannot reach the proxy {0} ({2}): check {1}, or list the relay in NO_PROXY")]
    ProxyConnect(String, &'static str, io::Error),
    #[error("the proxy {name} wants a valid login: set {setting}={scheme}://USER:PASSWORD@{name}")]
    ProxyLogin { name: String, setting: &'static str, scheme: String },
    #[error(
        "the proxy {0} takes only {2} logins, which sealrun cannot make: run a local proxy that \
         can, such as Px, and point {1} at that, or ask your site to let the relay through"
    )]
    ProxyLoginKind(String, &'static str, String),
    #[error("the proxy {0} did not connect to it ({1}): the relay is down, or not allowed")]
    SocksRefused(String, tokio_socks::Error),
    #[error(
        "the proxy {0} answered HTTP {1}: the relay is down, or the proxy does not allow CONNECT \
         to its host and port"
    )]
    ProxyRefused(String, u16),
    #[error("cannot use the CA file {path}: {1}", path = .0.display())]
    CaFile(PathBuf, String),
    #[error(
        "its certificate is signed by an unknown authority: if your site inspects TLS or the \
         relay has a private CA, give that CA's PEM file with --ca (the `ca` setting)"
    )]
    UnknownAuthority,
    #[error(
        "its certificate is signed by no authority in {}: give --ca the file of the one that signed \
         it, which is your site's if that inspects TLS", .0.display()
    )]
    OtherAuthority(PathBuf),
    #[error(
        "its certificate {0}, so it cannot be trusted even with --ca: its host must make another, \
         as with `openssl req -x509 -addext basicConstraints=critical,CA:FALSE \
         -addext subjectAltName={1} ...`"
    )]
    UnfitCertificate(&'static str, String),
    #[error(
        "its certificate is not acceptable ({0}): check the host name and this machine's clock"
    )]
    Certificate(CertificateError),
    #[error("TLS failed ({0}): if the relay runs without TLS, its URL starts with ws://")]
    Tls(io::Error),
    #[error("it does not answer in HTTP ({0}): if the relay uses TLS, its URL starts with wss://")]
    NotHttp(io::Error),
    #[error("it answered HTTP {0}: the relay behind that address is not up")]
    Unavailable(u16),
    #[error(
        "it answered HTTP {0} and not with a WebSocket: check the URL, and that any server in \
         front of the relay passes on the Upgrade and Connection headers"
    )]
    NotWebSocket(u16),
}

/// What a connection is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Link,
    /// It tries the [shortcut](crate::shortcut).
    EarlyLink,
    Peer,
}

/// Opens a WebSocket to `url`, with the CA and the proxy in `config`. After the shortcut, it returns
/// the login's nonce too.
///
/// `turn` counts the caller's earlier dials of this URL. Each starts at another of the name's
/// addresses, so that a node that is frozen or draining does not get them all.
pub async fn dial(
    url: &RelayUrl,
    config: &LinkConfig,
    turn: usize,
    purpose: Purpose,
) -> Result<(Socket, Option<[u8; 32]>), DialError> {
    let steps = async {
        let tcp = match Proxy::choose(url, config, |name| std::env::var(name).ok())? {
            Some(proxy) => Box::pin(proxy.tunnel(url, turn)).await?,
            None => {
                tcp::connect(url.bare_host(), url.port, turn).await.map_err(DialError::Connect)?
            }
        };
        if purpose == Purpose::Peer {
            tune(&tcp, PEER_UNSENT_BYTES).map_err(DialError::Connect)?;
        }
        let early = purpose == Purpose::EarlyLink;
        let (transport, nonce) = match url.tls {
            true => Box::pin(tls::secure(tcp, url, config, early)).await?,
            false => (Box::new(tcp) as Box<dyn Transport>, None),
        };
        let key = generate_key();
        let request = upgrade_request(url, &key);
        #[cfg(target_os = "linux")]
        let request = request + &local_header(url).map_err(DialError::Connect)?;
        let socket = match nonce {
            Some(_) => Socket::behind(transport, http::request(&request).into_bytes()),
            None => upgrade(transport, &request, &key).await?,
        };
        Ok((socket, nonce))
    };
    tokio::time::timeout(DIAL_TIMEOUT, steps).await.map_err(|_| DialError::Timeout)?
}

fn upgrade_request(url: &RelayUrl, key: &str) -> String {
    format!(
        "GET {} HTTP/1.1\r\nHost: {}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n",
        url.path,
        url.host_header(),
    )
}

#[cfg(target_os = "linux")]
fn local_header(url: &RelayUrl) -> io::Result<String> {
    use crate::local::{HEADER, token};
    Ok(if url.is_loopback() { format!("{HEADER}: {}\r\n", token()?) } else { String::new() })
}

async fn upgrade(
    mut transport: Box<dyn Transport>,
    request: &str,
    key: &str,
) -> Result<Socket, DialError> {
    let response =
        http::exchange(&mut transport, request).await.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => DialError::NotHttp(error),
            _ => DialError::Connect(error),
        })?;
    match response.status {
        101 if response.values("sec-websocket-accept").eq([derive_accept_key(key.as_bytes())]) => {
            Ok(Socket::new(transport, &response.rest, Role::Client))
        }
        status @ 502..=504 => Err(DialError::Unavailable(status)),
        status => Err(DialError::NotWebSocket(status)),
    }
}
