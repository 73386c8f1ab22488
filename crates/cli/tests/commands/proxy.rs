//! A site's proxy that wants a login, signs TLS again with its own authority and records what it
//! reads. It leads to one relay and nowhere else.

mod cuts;
mod losses;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::{runtime::Runtime, sync::broadcast};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig, pki_types::CertificateDer};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tungstenite::protocol::frame::FrameHeader;

use crate::harness::{Process, Ran, Scratch, eventually, free_address};

/// `ada:s3cret`.
const LOGIN: &str = "Proxy-Authorization: Basic YWRhOnMzY3JldA==\r\n";
const TASKS: &str = r#"
[tasks.secret-task]
command = ["sh", "-c", 'cp "$0" "$1.copy"; echo "SECRET output"', "{input}", "{name}"]
params.input = { type = "file" }
params.name = { type = "string" }

[tasks.hold]
command = ["sh", "-c", 'echo >> SCRATCH/a.used; until [ -e SCRATCH/a.go ]; do sleep 0.05; done']
"#;

/// A worker and its owner, who reach the relay only through the proxy and trust only its authority.
struct Site {
    _worker: Process,
    _relay: Process,
    address: String,
    proxy: Arc<Proxy>,
    _runtime: Runtime,
    scratch: Scratch,
}

struct Proxy {
    address: SocketAddr,
    relay: SocketAddr,
    inside: TlsAcceptor,
    outside: TlsConnector,
    /// Each direction of each connection, with TLS taken off.
    streams: Mutex<Vec<Vec<u8>>>,
    /// What happens to every connection that is open.
    faults: broadcast::Sender<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Cut,
    Swallow,
}

#[test]
fn a_proxy_that_signs_tls_again_carries_jobs_and_reads_none() {
    let site = Site::start();
    let invitation = site.scratch.run("worker invite --dir lab ada").line();
    let join = |home, login, ca| {
        site.proxy.spawn(&site.scratch, home, login, &format!("join {invitation} {ca}"))
    };
    let (mut no_ca, mut no_login) =
        (join("bob", "ada:s3cret@", ""), join("eve", "", "--ca site.pem"));
    no_ca.finish().exits(1).says("inspects TLS").says("--ca");
    no_login.finish().exits(1).says("HTTPS_PROXY=http://USER:PASSWORD@");
    join("ada", "ada:s3cret@", "--ca site.pem").finish().exits(0);

    // One travels inside its request and outcome, and the other as a blob.
    for (name, lines) in [("SECRET-small", 1), ("SECRET-large", 30_000)] {
        let content = "SECRET input\n".repeat(lines);
        site.scratch.write("SECRET-file", &content);
        let job = format!("lab secret-task input=SECRET-file name={name} --key {name}");
        site.run("ada", &format!("run {job}")).exits(0).prints("SECRET output");
        site.run("ada", &format!("fetch lab/{name} --out {name}")).exits(0);
        assert!(site.scratch.read(&format!("{name}/{name}.copy")) == content);
    }

    let streams = site.proxy.streams.lock().unwrap();
    let seen: Vec<u8> = streams.iter().flat_map(|stream| unmasked(stream)).collect();
    let has = |part: &[u8]| seen.windows(part.len()).any(|at| at == part);
    let worker: sealrun_protocol::Address = site.address.parse().unwrap();
    assert!(has(&worker.0), "the proxy does read the frames");
    assert!(seen.len() > 4 * 390_000, "the large file crosses it four times");
    assert!(!has(b"SECRET") && !has(b"secret-task"));
}

#[test]
fn a_ticket_can_be_tried_again_with_the_authority_that_was_forgotten() {
    let site = Site::start();
    site.run("owner", "fleet init core").exits(0);
    let init =
        format!("worker init --dir seq --fleet {}", site.run("owner", "fleet enrol seq").line());
    site.run("nobody", &init).exits(1).says("--ca");
    site.run("nobody", &format!("{init} --ca site.pem")).exits(0);
    assert!(site.scratch.read("seq/worker.toml").contains("site.pem"));
}

#[test]
#[ignore = "waits out a silent connection"]
fn work_goes_on_when_a_proxy_cuts_or_swallows_every_connection() {
    let site = Site::start();
    site.run("owner", "submit lab hold --key a").exits(0);
    eventually("the job starts", || site.scratch.uses("a") == 1);
    site.proxy.faults.send(Fault::Cut).unwrap();
    site.scratch.write("a.go", "");
    site.run("owner", "wait lab/a").exits(0);

    site.proxy.faults.send(Fault::Swallow).unwrap();
    site.run("owner", "run lab hold --key b").exits(0);
    assert_eq!(site.scratch.uses("a"), 2);
}

impl Site {
    fn start() -> Self {
        let (scratch, runtime, listen) = (Scratch::new(), Runtime::new().unwrap(), free_address());
        let (public, certificate, key) = certify("public CA", listen);
        scratch.write("relay.pem", certificate.pem());
        scratch.write("relay.key", key.serialize_pem());
        let tls = "--tls-cert relay.pem --tls-key relay.key";
        let relay = scratch.spawn(&format!("relay --listen {listen} --dir relay {tls}"));
        eventually("the relay listens", || std::net::TcpStream::connect(listen).is_ok());
        let proxy = runtime.block_on(Proxy::start(listen, public.der().clone(), &scratch));

        let url = format!("wss://{listen}");
        let owner = scratch.run(&format!("init --relay {url} --ca site.pem")).line();
        let init = format!("worker init --dir lab --relay {url} --ca site.pem --owner {owner}");
        let address = scratch.run(&init).line();
        let tasks = TASKS.replace("SCRATCH", &scratch.path("").to_string_lossy());
        scratch.write("lab/worker.toml", scratch.read("lab/worker.toml") + &tasks);
        let worker = proxy.spawn(&scratch, "owner", "ada:s3cret@", "worker run --dir lab");
        let site =
            Self { _worker: worker, _relay: relay, address, proxy, _runtime: runtime, scratch };
        site.run("owner", &format!("add lab {}", site.address)).exits(0);
        site
    }

    fn run(&self, home: &str, line: &str) -> Ran {
        self.proxy.spawn(&self.scratch, home, "ada:s3cret@", line).finish()
    }
}

impl Proxy {
    /// Writes its authority's certificate to `site.pem`.
    async fn start(relay: SocketAddr, root: CertificateDer<'_>, scratch: &Scratch) -> Arc<Self> {
        let (authority, certificate, key) = certify("site CA", relay);
        scratch.write("site.pem", authority.pem());
        let provider = Arc::new(tokio_rustls::rustls::crypto::aws_lc_rs::default_provider());
        let inside = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(
                vec![certificate.der().clone()],
                key.serialize_der().try_into().unwrap(),
            );
        let mut roots = RootCertStore::empty();
        roots.add(root).unwrap();
        let outside = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Arc::new(Self {
            address: listener.local_addr().unwrap(),
            relay,
            inside: Arc::new(inside.unwrap()).into(),
            outside: Arc::new(outside).into(),
            streams: Mutex::default(),
            faults: broadcast::channel(1).0,
        });
        let serving = proxy.clone();
        tokio::spawn(async move {
            while let Ok((party, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(party));
            }
        });
        proxy
    }

    fn spawn(&self, scratch: &Scratch, home: &str, login: &str, line: &str) -> Process {
        let url = format!("http://{login}{}", self.address);
        scratch.spawn_with(home, line, &[("HTTPS_PROXY", &url), ("NO_PROXY", ""), ("no_proxy", "")])
    }

    async fn serve(self: Arc<Self>, mut party: TcpStream) -> io::Result<()> {
        let (mut faults, mut request) = (self.faults.subscribe(), String::new());
        while !request.ends_with("\r\n\r\n") {
            request.push(party.read_u8().await?.into());
        }
        if !request.starts_with(&format!("CONNECT {} ", self.relay)) || !request.contains(LOGIN) {
            return party.write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n").await;
        }
        party.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        let (mut from_party, mut to_party) = io::split(self.inside.accept(party).await?);
        let relay = TcpStream::connect(self.relay).await?;
        let relay = self.outside.connect(self.relay.ip().into(), relay).await?;
        let (mut from_relay, mut to_relay) = io::split(relay);
        let fault = tokio::select! {
            end = self.record(&mut from_party, &mut to_relay) => return end,
            end = self.record(&mut from_relay, &mut to_party) => return end,
            fault = faults.recv() => fault,
        };
        if fault == Ok(Fault::Swallow) {
            // Neither end ever learns that the other has gone.
            std::future::pending::<()>().await;
        }
        Ok(())
    }

    async fn record(
        &self,
        from: &mut (impl AsyncRead + Unpin),
        to: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let index = {
            let mut streams = self.streams.lock().unwrap();
            streams.push(Vec::new());
            streams.len() - 1
        };
        let mut buffer = vec![0; 1 << 16];
        while let len @ 1.. = from.read(&mut buffer).await? {
            self.streams.lock().unwrap()[index].extend(&buffer[..len]);
            to.write_all(&buffer[..len]).await?;
            to.flush().await?;
        }
        Ok(())
    }
}

/// A new authority, and its certificate and key for the host.
fn certify(
    name: &str,
    host: SocketAddr,
) -> (CertifiedIssuer<'static, KeyPair>, rcgen::Certificate, KeyPair) {
    let (mut authority, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, name);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let server = CertificateParams::new([host.ip().to_string()]).unwrap();
    let certificate = server.signed_by(&key, &authority).unwrap();
    (authority, certificate, key)
}

/// The HTTP head and the frames' payloads. A WebSocket mask would hide text from a plain search.
fn unmasked(stream: &[u8]) -> Vec<u8> {
    let head = stream.windows(4).position(|at| at == b"\r\n\r\n").map_or(0, |at| at + 4);
    let (mut plain, mut frames) = (stream[..head].to_vec(), std::io::Cursor::new(&stream[head..]));
    while let Some((header, len)) = FrameHeader::parse(&mut frames).unwrap() {
        let payload = frames.get_ref().iter().skip(frames.position() as usize).take(len as usize);
        let mask = header.mask.unwrap_or_default();
        plain.extend(payload.zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask));
        frames.set_position(frames.position() + len);
    }
    plain
}
