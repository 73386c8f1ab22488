//! TLS, and the servers that stand between a lab and its relay: mostly real ones.

use crate::support::*;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use sealrun_link::{Lane, LinkConfig, LinkEvent};
use sealrun_protocol::route::Route;
use std::{
    fs,
    net::TcpStream,
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
};

/// A private authority, and its certificate for 127.0.0.1.
struct Pki(TempDir);

struct Server {
    port: u16,
    child: Child,
    _dir: TempDir,
}

impl Pki {
    fn new() -> Self {
        let pki = Self(TempDir::new().unwrap());
        pki.issue();
        pki
    }

    fn issue(&self) {
        let (mut authority, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        authority.distinguished_name.push(DnType::CommonName, "site CA");
        let authority =
            CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        let server = CertificateParams::new(["127.0.0.1".into()]).unwrap();
        fs::write(self.file("cert"), server.signed_by(&key, &authority).unwrap().pem()).unwrap();
        fs::write(self.file("key"), key.serialize_pem()).unwrap();
        fs::write(self.file("ca"), authority.pem()).unwrap();
    }

    fn file(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    async fn relay(&self, peers: &[&str]) -> Relay {
        Relay::with(|config| {
            config.peers = peers.iter().map(|url| url.parse().unwrap()).collect();
            (config.tls_cert, config.tls_key) = (Some(self.file("cert")), Some(self.file("key")));
            config.ca = Some(self.file("ca"));
        })
        .await
    }

    fn link(&self, url: &str) -> LinkConfig {
        direct(LinkConfig { ca: Some(self.file("ca")), ..LinkConfig::new([url]) })
    }
}

impl Server {
    /// In `flags`, `PORT` stands for its port, and `conf` is the file of `settings`.
    async fn start(program: &str, flags: &str, settings: impl Fn(u16) -> String) -> Self {
        let dir = TempDir::new().unwrap();
        // It keeps other tests off the port. It never listens, so the server may bind too.
        let reserved = TcpSocket::new_v4().unwrap();
        reserved.bind(([127, 0, 0, 1], 0).into()).unwrap();
        reserved.set_reuseaddr(true).unwrap();
        let port = reserved.local_addr().unwrap().port();
        fs::write(dir.path().join("conf"), settings(port)).unwrap();
        let child = Command::new(program)
            .env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()))
            .args(flags.replace("PORT", &port.to_string()).split(' '))
            .current_dir(dir.path())
            .stdout(Stdio::null())
            .spawn()
            .unwrap_or_else(|error| panic!("install {program}: {error}"));
        let server = Self { port, child, _dir: dir };
        until(|| TcpStream::connect(("127.0.0.1", port)).is_ok()).await;
        server
    }

    async fn tinyproxy() -> Self {
        let settings = |port| format!("Port {port}\nListen 127.0.0.1\nBasicAuth ada s3cret\n");
        Self::start("tinyproxy", "-d -c conf", settings).await
    }

    /// With the `location` block that the manual recommends, after `edit`.
    async fn nginx(pki: &Pki, relays: &[Relay], edit: impl Fn(&str) -> String) -> Self {
        let manual = include_str!("../../../../docs/hosting.md");
        let block = manual.split_once("location / {").unwrap().1.split_once('}').unwrap().0;
        let servers: String =
            relays.iter().map(|r| format!("server {};", r.node.address())).collect();
        let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path {kind};"))
            .concat();
        let settings = |port| {
            format!(
                "daemon off; master_process off; pid pid; error_log log; events {{}}
                 http {{ access_log off; {folders} upstream sealrun {{ {servers} }}
                   server {{ listen 127.0.0.1:{port} ssl; ssl_certificate {:?};
                     ssl_certificate_key {:?}; location / {{ {} }} }} }}",
                pki.file("cert"),
                pki.file("key"),
                edit(block),
            )
        };
        Self::start("nginx", "-p . -e log -c conf", settings).await
    }

    fn url(&self) -> String {
        format!("wss://127.0.0.1:{}", self.port)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Behind nginx, nodes with no tokens must be told to be open.
async fn open_cluster(size: usize) -> Vec<Relay> {
    let mut relays: Vec<Relay> = Vec::new();
    while relays.len() < size {
        let peers = relays.iter().map(|relay| relay.url().parse().unwrap()).collect();
        relays.push(Relay::with(|config| (config.peers, config.open) = (peers, true)).await);
    }
    until(|| relays.iter().all(|relay| relay.node.stats().1.peers_up == size - 1)).await;
    relays
}

async fn accept_request(listener: &tokio::net::TcpListener) -> (tokio::net::TcpStream, String) {
    let (mut tcp, mut request) = (listener.accept().await.unwrap().0, String::new());
    while !request.ends_with("\r\n\r\n") {
        request.push(tcp.read_u8().await.unwrap().into());
    }
    (tcp, request)
}

/// A proxy that leads to this port whatever it is asked for, so that a URL can name the usual one.
async fn tunnel_to(port: u16) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (mut near, _) = accept_request(&listener).await;
            let mut far = tokio::net::TcpStream::connect(("127.0.0.1", port)).await.unwrap();
            near.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    url
}

async fn talk(config: LinkConfig) -> (Guest, Guest) {
    let worker = Guest::dial(config.clone(), Some(Lane::Control)).up().await;
    let client = Guest::dial(config, None).up().await;
    round_trip(&client, &worker, &"large ".repeat(40_000)).await;
    (client, worker)
}

#[tokio::test]
async fn a_cluster_runs_on_a_private_authority_and_each_mistake_names_its_fix() {
    let pki = Pki::new();
    let first = pki.relay(&[]).await;
    let second = pki.relay(&[first.url()]).await;
    let worker = Guest::dial(pki.link(first.url()), Some(Lane::Control)).up().await;
    round_trip(&Guest::dial(pki.link(second.url()), None), &worker, "over TLS").await;

    let stranger = Pki::new();
    let good = pki.link(first.url());
    for (config, words) in [
        (LinkConfig { ca: None, ..good.clone() }, "PEM file with --ca"),
        (stranger.link(first.url()), "signed by no authority in"),
        (LinkConfig { ca: Some(pki.file("missing")), ..good.clone() }, "cannot use the CA file"),
        (LinkConfig { ca: Some(pki.file("key")), ..good }, "no certificate in PEM form"),
        (pki.link(&first.url().replace("127.0.0.1", "localhost")), "check the host name"),
        (pki.link(&first.url().replace("wss:", "ws:")), "starts with wss://"),
    ] {
        Guest::dial(config, None).expect_down(words).await;
    }
}

#[tokio::test]
async fn a_self_signed_certificate_works_as_its_own_ca_or_the_advice_says_how_to_make_one() {
    let (host, authority) =
        (vec!["127.0.0.1".to_owned()], IsCa::Ca(BasicConstraints::Unconstrained));
    for (names, is_ca, words) in [
        (host.clone(), IsCa::ExplicitNoCa, "Up"),
        (host, authority, "CA:FALSE -addext subjectAltName=IP:127.0.0.1"),
        (Vec::new(), IsCa::ExplicitNoCa, "names no host in subjectAltName"),
    ] {
        let (pki, key) = (Pki::new(), KeyPair::generate().unwrap());
        let mut params = CertificateParams::new(names).unwrap();
        params.is_ca = is_ca;
        let certificate = params.self_signed(&key).unwrap().pem();
        for (name, pem) in
            [("cert", &certificate), ("ca", &certificate), ("key", &key.serialize_pem())]
        {
            fs::write(pki.file(name), pem).unwrap();
        }
        let relay = pki.relay(&[]).await;
        let first = format!("{:?}", Guest::dial(pki.link(relay.url()), None).expect(Some).await);
        assert!(first.contains(words), "{first}");
    }
}

#[tokio::test]
async fn the_advice_about_a_proxys_login_follows_the_schemes_that_it_offers() {
    for (offers, words) in [
        (&["Negotiate", "NTLM"][..], "takes only Negotiate or NTLM logins"),
        (&[r#"Digest realm="a, Basic b", qop=auth"#], "takes only Digest logins"),
        (&["Negotiate", r#"basic realm="site""#], "USER:PASSWORD@"),
        (&[r#"Negotiate, Basic realm="site""#], "USER:PASSWORD@"),
    ] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let proxy = Some(format!("http://{address}"));
        let guest = Guest::dial(
            LinkConfig { proxy, ..LinkConfig::new([format!("wss://{address}")]) },
            None,
        );
        let (mut tcp, request) = accept_request(&listener).await;
        assert!(request.contains("\r\nUser-Agent: sealrun/"), "{request}");
        let headers: String =
            offers.iter().map(|it| format!("Proxy-Authenticate: {it}\r\n")).collect();
        tcp.write_all(format!("HTTP/1.1 407 No\r\n{headers}\r\n").as_bytes()).await.unwrap();
        guest.expect_down(words).await;
    }
}

#[tokio::test]
#[ignore = "needs microsocks"]
async fn a_link_gets_through_socks_with_a_login() {
    let (pki, flags) = (Pki::new(), "-i 127.0.0.1 -p PORT -u ada -P s3cret");
    let proxy = Server::start("microsocks", flags, |_| String::new()).await;
    let relay = pki.relay(&[]).await;
    let through = |start: &str| LinkConfig {
        proxy: Some(format!("{start}127.0.0.1:{}", proxy.port)),
        ..pki.link(relay.url())
    };
    talk(through("socks5://ada:s3cret@")).await;
    talk(through("socks5h://ada:s3cret@")).await;
    for start in ["socks5://", "socks5://ada:wrong@"] {
        Guest::dial(through(start), None).expect_down("=socks5://USER:PASSWORD@").await;
    }
}

#[tokio::test]
#[ignore = "needs haproxy"]
async fn haproxys_usual_rules_for_a_host_and_a_user_agent_let_a_link_through() {
    let (pki, relays) = (Pki::new(), open_cluster(1).await);
    fs::copy(pki.file("key"), pki.file("cert.key")).unwrap();
    let settings = |port| {
        format!(
            "defaults\n mode http\n timeout connect 5s\n timeout client 60s\n timeout server 60s
             frontend site\n bind 127.0.0.1:{port} ssl crt {}
               http-request deny unless {{ req.hdr(user-agent) -m found }}
               use_backend sealrun if {{ hdr(host) -i 127.0.0.1 }}
             backend sealrun\n server node {}\n",
            pki.file("cert").display(),
            relays[0].node.address(),
        )
    };
    let haproxy = Server::start("haproxy", "-db -f conf", settings).await;
    let proxy = Some(tunnel_to(haproxy.port).await);
    talk(LinkConfig { proxy, ..pki.link("wss://127.0.0.1") }).await;
    // The rule does tell the two apart.
    Guest::dial(pki.link(&haproxy.url()), None).expect_down("HTTP 503").await;
}

#[tokio::test]
async fn a_new_certificate_is_taken_without_a_restart_and_a_bad_one_is_not() {
    let pki = Pki::new();
    let relay = pki.relay(&[]).await;
    pki.issue();
    relay.node.reload().unwrap();
    fs::write(pki.file("key"), "half written").unwrap();
    assert!(relay.node.reload().is_err());
    talk(pki.link(relay.url())).await;
}

#[tokio::test]
#[ignore = "needs tinyproxy"]
async fn a_link_gets_through_a_proxy_with_a_login() {
    let (pki, proxy) = (Pki::new(), Server::tinyproxy().await);
    let (relay, port) = (pki.relay(&[]).await, proxy.port);
    let through = |login: &str| LinkConfig {
        proxy: Some(format!("http://{login}127.0.0.1:{port}")),
        ..pki.link(relay.url())
    };
    let (client, _worker) = talk(through("ada:s3%63ret@")).await;
    for login in ["", "ada:wrong@"] {
        Guest::dial(through(login), None).expect_down("wants a valid login").await;
    }
    drop(proxy);
    client.expect_down("cannot reach the proxy").await;
}

/// Runs itself again in a child, since a process cannot safely change its own environment.
#[tokio::test]
#[ignore = "needs tinyproxy"]
async fn the_environment_chooses_the_proxy() {
    if let Ok(expected) = std::env::var("SEALRUN_TEST_EXPECT") {
        let pki = Pki::new();
        let (relay, plain) = (pki.relay(&[]).await, Relay::start(&[]).await);
        let guest = Guest::dial(LinkConfig { proxy: None, ..pki.link(relay.url()) }, None);
        let first = format!("{:?}", guest.expect(Some).await);
        assert!(first.contains(&expected) && !first.contains("wrong"), "{first}");
        Guest::client(&[plain.url()]).await;
        return;
    }
    let proxy = Server::tinyproxy().await;
    for (scheme_and_login, exempt, expected) in [
        ("http://ada:s3cret", "", "Up"),
        ("http://ada:wrong", "other.example", "wants a valid login"),
        ("http://ada:wrong", "other.example, 127.0.0.0/8", "Up"),
        ("http://ada:wrong", "127.0.0.1:1", "wants a valid login"),
        ("socks4://ada:wrong", "", "write HTTPS_PROXY=http://"),
    ] {
        let child = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--exact", "site::the_environment_chooses_the_proxy"])
            .env("HTTPS_PROXY", format!("{scheme_and_login}@127.0.0.1:{}", proxy.port))
            .envs([("NO_PROXY", exempt), ("no_proxy", ""), ("SEALRUN_TEST_EXPECT", expected)])
            .output()
            .unwrap();
        let report = String::from_utf8_lossy(&child.stdout);
        assert!(report.contains("1 passed"), "{report}");
    }
}

#[tokio::test]
#[ignore = "needs nginx"]
async fn one_url_at_nginx_reaches_the_whole_cluster_and_outlives_a_node() {
    let (pki, mut relays) = (Pki::new(), open_cluster(3).await);
    let nginx = Server::nginx(&pki, &relays, str::to_owned).await;
    let (client, worker) = talk(pki.link(&nginx.url())).await;
    client.mirrors(|mirrors| mirrors.iter().filter(|mirror| mirror.up).count() == 3).await;
    relays.remove(relays.iter().position(|relay| relay.parties() > 0).unwrap());
    round_trip(&client, &worker, "after the loss").await;

    let forgetful =
        Server::nginx(&pki, &relays, |block| block.replace("$http_upgrade", "''")).await;
    Guest::dial(pki.link(&forgetful.url()), None).expect_down("Upgrade and Connection").await;

    let unset = cluster::<1>().await;
    let early = Server::nginx(&pki, &unset, str::to_owned).await;
    Guest::dial(pki.link(&early.url()), None).expect_down("has no tokens yet").await;
}

#[tokio::test]
#[ignore = "needs nginx"]
async fn an_idle_link_outlasts_a_cut_at_20_s_and_comes_back_from_an_earlier_one() {
    let (pki, relays) = (Pki::new(), open_cluster(1).await);
    let cutting_at =
        |s| move |block: &str| block.replace("read_timeout 60s", &format!("read_timeout {s}s"));
    let patient = Server::nginx(&pki, &relays, cutting_at(20)).await;
    let hasty = Server::nginx(&pki, &relays, cutting_at(1)).await;
    let steady = Guest::dial(pki.link(&patient.url()), Some(Lane::Bulk)).up().await;
    let cut = Guest::dial(pki.link(&hasty.url()), None).up().await;
    cut.expect_down("the connection was lost").await;
    cut.up().await;
    tokio::time::sleep(Duration::from_secs(21)).await;
    steady.send(Route::bulk(steady.address()), "never cut");
    assert!(matches!(steady.expect(Some).await, LinkEvent::Delivery(_)));
}

#[tokio::test]
async fn an_early_links_first_datagram_is_in_its_second_flight_with_or_without_tls() {
    let pki = Pki::new();
    for relay in [pki.relay(&[]).await, Relay::start(&[]).await] {
        let worker = Guest::dial(pki.link(relay.url()), Some(Lane::Control)).up().await;
        let client = Guest::dial_early(pki.link(&mute_after(2, &relay).await)).up().await;
        client.send(Route::control(worker.address()), &"x".repeat(50_000));
        assert_eq!(worker.delivery().await.head.len(), 50_000);
    }
}

#[tokio::test]
async fn an_early_link_hears_answers_and_a_refusal() {
    let pki = Pki::new();
    let relay = pki.relay(&[]).await;
    let worker = Guest::dial(pki.link(relay.url()), Some(Lane::Control)).up().await;
    let client = Guest::dial_early(pki.link(relay.url()));
    client.send(Route::control(worker.address()), "first");
    worker.send(worker.delivery().await.from, "answer");
    assert_eq!(client.delivery().await.head, "answer");

    admin(&relay.dir, "token create lab").await.unwrap();
    client.expect_down("a token is needed").await;
    Guest::dial_early(pki.link(relay.url())).up().await.expect_down("a token is needed").await;
}
