//! From a URL to an open WebSocket: TCP, an HTTP proxy if one is set, TLS and the upgrade.

use crate::{
    LinkConfig, RelayUrl,
    socket::{Role, Socket, Transport},
};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::oneshot,
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        self, CertificateError, ClientConfig, RootCertStore,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};
use tungstenite::handshake::{client::generate_key, derive_accept_key};

const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 16 << 10;

#[derive(Debug, thiserror::Error)]
pub enum DialError {
    #[error("cannot connect ({0}): check the URL and that the relay is running")]
    Connect(io::Error),
    #[error("no answer within {} s: if this site needs a proxy, set HTTPS_PROXY", DIAL_TIMEOUT.as_secs())]
    Timeout,
    #[error("the proxy setting is not usable: write HTTPS_PROXY=http://[USER:PASSWORD@]HOST:PORT")]
    ProxySetting,
    #[error("cannot reach the proxy {0} ({1}): check HTTPS_PROXY, or list the relay in NO_PROXY")]
    ProxyConnect(String, io::Error),
    #[error("the proxy {0} wants a valid login: set HTTPS_PROXY=http://USER:PASSWORD@{0}")]
    ProxyLogin(String),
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

/// Opens a WebSocket to `url`, with the CA and the proxy in `config`.
pub async fn dial(url: &RelayUrl, config: &LinkConfig) -> Result<Socket, DialError> {
    let steps = async {
        let tcp = match proxy_for(url, config)? {
            Some(proxy) => tunnel(url, &proxy).await?,
            None => connect(url.bare_host(), url.port).await.map_err(DialError::Connect)?,
        };
        let transport: Box<dyn Transport> =
            if url.tls { Box::pin(secure(tcp, url, config)).await? } else { Box::new(tcp) };
        upgrade(transport, url).await
    };
    tokio::time::timeout(DIAL_TIMEOUT, steps).await.map_err(|_| DialError::Timeout)?
}

async fn connect(host: &str, port: u16) -> io::Result<TcpStream> {
    let tcp = TcpStream::connect(&resolve(host, port).await?[..]).await?;
    // Dialling a closed local port can pick that same port as the source. Such a connection to
    // itself would keep the relay from listening there again.
    if tcp.local_addr()? == tcp.peer_addr()? {
        tcp.set_zero_linger()?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    tcp.set_nodelay(true)?;
    Ok(tcp)
}

/// tokio's resolver panics when no thread can be started, which would end the link for good.
async fn resolve(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    if let Ok(ip) = host.parse::<IpAddr>() {
        return Ok(vec![(ip, port).into()]);
    }
    let ((sender, found), name) = (oneshot::channel(), (host.to_owned(), port));
    thread::Builder::new()
        .name("resolver".into())
        .spawn(move || sender.send(name.to_socket_addrs()))?;
    Ok(found.await.map_err(io::Error::other)??.collect())
}

fn proxy_for(url: &RelayUrl, config: &LinkConfig) -> Result<Option<Intercept>, DialError> {
    let variable = |names: &[&str]| {
        let mut values = names.iter().filter_map(|name| std::env::var(name).ok());
        values.find(|value| !value.is_empty())
    };
    let (proxy, exempt) = match &config.proxy {
        Some(proxy) => (Some(proxy.clone()), None),
        // A local trial must work on a machine whose site has a proxy.
        None if !url.tls && url.is_loopback() => return Ok(None),
        None => (variable(&["HTTPS_PROXY", "https_proxy"]), variable(&["NO_PROXY", "no_proxy"])),
    };
    let Some(proxy) = proxy else { return Ok(None) };
    let matcher = Matcher::builder().https(proxy).no(exempt.unwrap_or_default()).build_strict();
    let target = format!("https://{}", url.authority()).parse();
    let (Ok(matcher), Ok(target)) = (matcher, target) else { return Err(DialError::ProxySetting) };
    match matcher.intercept(&target) {
        Some(proxy) if proxy.uri().scheme_str() != Some("http") => Err(DialError::ProxySetting),
        proxy => Ok(proxy),
    }
}

async fn tunnel(url: &RelayUrl, proxy: &Intercept) -> Result<TcpStream, DialError> {
    let host = proxy.uri().host().ok_or(DialError::ProxySetting)?;
    let port = proxy.uri().port_u16().unwrap_or(80);
    let name = format!("{host}:{port}");
    let unreachable = |error| DialError::ProxyConnect(name.clone(), error);
    let mut tcp = connect(host.trim_matches(['[', ']']), port).await.map_err(unreachable)?;
    let login = proxy.basic_auth().and_then(|value| value.to_str().ok());
    let login = login.map(|login| format!("Proxy-Authorization: {login}\r\n")).unwrap_or_default();
    let request = format!("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n{login}\r\n", url.authority());
    match exchange(&mut tcp, &request).await.map_err(unreachable)?.status {
        200..=299 => Ok(tcp),
        401 | 407 => Err(DialError::ProxyLogin(name)),
        status => Err(DialError::ProxyRefused(name, status)),
    }
}

async fn secure(
    tcp: TcpStream,
    url: &RelayUrl,
    config: &LinkConfig,
) -> Result<Box<dyn Transport>, DialError> {
    let connector = TlsConnector::from(tls_config(config.ca.as_deref())?);
    let name = ServerName::try_from(url.bare_host().to_owned())
        .map_err(|error| DialError::Tls(io::Error::other(error)))?;
    match connector.connect(name, tcp).await {
        Ok(tls) => Ok(Box::new(tls)),
        Err(error) => Err(match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {
                DialError::UnknownAuthority
            }
            Some(rustls::Error::InvalidCertificate(why)) => DialError::Certificate(why.clone()),
            Some(_) => DialError::Tls(error),
            None => DialError::Connect(error),
        }),
    }
}

/// Built once for each CA file, because reading the system's roots takes milliseconds.
fn tls_config(ca: Option<&Path>) -> Result<Arc<ClientConfig>, DialError> {
    static BUILT: Mutex<BTreeMap<Option<PathBuf>, Arc<ClientConfig>>> = Mutex::new(BTreeMap::new());
    let mut built = BUILT.lock().unwrap_or_else(PoisonError::into_inner);
    let key = ca.map(Path::to_path_buf);
    if let Some(config) = built.get(&key) {
        return Ok(config.clone());
    }
    let mut roots = RootCertStore::empty();
    if let Some(path) = ca {
        let unusable = |why: String| DialError::CaFile(path.into(), why);
        let certificates = CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .map_err(|error| unusable(error.to_string()))?;
        if roots.add_parsable_certificates(certificates).0 == 0 {
            return Err(unusable("it holds no certificate in PEM form".into()));
        }
    }
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .map_err(|error| DialError::Tls(io::Error::other(error)))?
            .with_root_certificates(roots)
            .with_no_client_auth();
    Ok(built.entry(key).or_insert(Arc::new(config)).clone())
}

async fn upgrade(mut transport: Box<dyn Transport>, url: &RelayUrl) -> Result<Socket, DialError> {
    let key = generate_key();
    let request = format!(
        "GET {} HTTP/1.1\r\nHost: {}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n",
        url.path,
        url.authority(),
    );
    let response =
        exchange(&mut transport, &request).await.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => DialError::NotHttp(error),
            _ => DialError::Connect(error),
        })?;
    match response.status {
        101 if response.accept == derive_accept_key(key.as_bytes()).as_bytes() => {
            Ok(Socket::new(transport, &response.rest, Role::Client))
        }
        status @ 502..=504 => Err(DialError::Unavailable(status)),
        status => Err(DialError::NotWebSocket(status)),
    }
}

struct Response {
    status: u16,
    accept: Vec<u8>,
    /// What arrived after the headers.
    rest: Vec<u8>,
}

/// Sends a request, and reads the headers of a response after which HTTP ends.
async fn exchange(stream: &mut impl Transport, request: &str) -> io::Result<Response> {
    stream.write_all(request.as_bytes()).await?;
    stream.flush().await?;
    let mut bytes = Vec::with_capacity(512);
    while bytes.len() < MAX_RESPONSE_BYTES {
        if stream.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if let Some(response) = parse_response(&bytes)? {
            return Ok(response);
        }
    }
    Err(io::Error::new(io::ErrorKind::InvalidData, "the headers are too long"))
}

fn parse_response(bytes: &[u8]) -> io::Result<Option<Response>> {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut response = httparse::Response::new(&mut headers);
    let parsed =
        response.parse(bytes).map_err(|e| io::Error::new(io::ErrorKind::InvalidData, e))?;
    let httparse::Status::Complete(end) = parsed else { return Ok(None) };
    let mut headers = response.headers.iter();
    let accept = headers.find(|header| header.name.eq_ignore_ascii_case("sec-websocket-accept"));
    Ok(Some(Response {
        status: response.code.unwrap_or_default(),
        accept: accept.map(|header| header.value.to_vec()).unwrap_or_default(),
        rest: bytes[end..].to_vec(),
    }))
}
