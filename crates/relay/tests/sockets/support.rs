use bytes::Bytes;
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::{
    Address, Identity, Rng,
    route::{Datagram, Delivery, MirrorInfo, Route},
};
use sealrun_relay::node::{Config, Node};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

pub const PATIENCE: Duration = Duration::from_secs(30);

pub struct Relay {
    pub node: Node,
    pub dir: TempDir,
}

pub struct Guest {
    pub link: Link,
    pub identity: Arc<Identity>,
}

impl Relay {
    pub async fn start(peers: &[&str]) -> Self {
        Self::with(|config| config.peers = peers.iter().map(|url| url.parse().unwrap()).collect())
            .await
    }

    pub async fn with(adjust: impl FnOnce(&mut Config)) -> Self {
        let dir = TempDir::new().unwrap();
        let mut config = config(&dir);
        adjust(&mut config);
        Self { node: Node::start(config).await.unwrap(), dir }
    }

    pub fn url(&self) -> &str {
        self.node.url()
    }

    pub fn parties(&self) -> usize {
        self.node.stats().1.parties
    }
}

pub fn config(dir: &TempDir) -> Config {
    Config { listen: "127.0.0.1:0".into(), dir: dir.path().into(), ..Config::default() }
}

/// Each node is told only of the first.
pub async fn cluster<const N: usize>() -> [Relay; N] {
    let mut relays = vec![Relay::start(&[]).await];
    while relays.len() < N {
        relays.push(Relay::start(&[relays[0].url()]).await);
    }
    until(|| relays.iter().all(|relay| relay.node.stats().1.peers_up == N - 1)).await;
    relays.try_into().unwrap_or_else(|_| unreachable!())
}

impl Guest {
    pub fn dial(config: LinkConfig, serve: Option<Lane>) -> Self {
        let identity = Arc::new(Identity::generate(&mut Rng::system()));
        let link = Link::connect(config, identity.clone(), serve, serve.unwrap_or(Lane::Control));
        Self { link, identity }
    }

    pub fn dial_early(config: LinkConfig) -> Self {
        let identity = Arc::new(Identity::generate(&mut Rng::system()));
        Self { link: Link::connect_early(config, identity.clone(), Lane::Control), identity }
    }

    pub async fn client(urls: &[&str]) -> Self {
        Self::dial(LinkConfig::new(urls.iter().copied()), None).up().await
    }

    pub async fn worker(urls: &[&str]) -> Self {
        Self::dial(LinkConfig::new(urls.iter().copied()), Some(Lane::Control)).up().await
    }

    pub async fn up(self) -> Self {
        self.expect(|event| (event == LinkEvent::Up).then_some(())).await;
        self
    }

    pub fn address(&self) -> Address {
        self.identity.address()
    }

    pub fn send(&self, to: Route, text: &str) {
        assert!(self.link.send(LinkCommand::Send(Datagram::new(to, Bytes::from(text.to_owned())))));
    }

    /// Skips events until `pick` takes one.
    pub async fn expect<T>(&self, mut pick: impl FnMut(LinkEvent) -> Option<T>) -> T {
        let mut last = None;
        let search = async {
            loop {
                let event = self.link.recv().await;
                if matches!(event, LinkEvent::Node(_)) {
                    continue;
                }
                last = Some(format!("{event:?}"));
                if let Some(found) = pick(event) {
                    return found;
                }
            }
        };
        let found = tokio::time::timeout(PATIENCE, search).await;
        found.unwrap_or_else(|_| panic!("the event did not come; the last was {last:.500?}"))
    }

    pub async fn delivery(&self) -> Delivery {
        self.expect(|event| match event {
            LinkEvent::Delivery(delivery) => Some(delivery),
            _ => None,
        })
        .await
    }

    pub async fn expect_down(&self, words: &str) {
        self.expect(|event| {
            matches!(event, LinkEvent::Down(why) if why.contains(words)).then_some(())
        })
        .await;
    }

    /// Asks again and again until the list satisfies `wanted`.
    pub async fn mirrors(&self, wanted: impl Fn(&[MirrorInfo]) -> bool) -> Vec<MirrorInfo> {
        self.link.send(LinkCommand::ListMirrors);
        self.expect(|event| match event {
            LinkEvent::Mirrors(mirrors) if wanted(&mirrors) => Some(mirrors),
            _ => {
                self.link.send(LinkCommand::ListMirrors);
                None
            }
        })
        .await
    }
}

/// A request and its answer. Either may be lost around a fault, so it retries as a client would.
pub async fn round_trip(client: &Guest, worker: &Guest, text: &str) {
    let answer = async {
        loop {
            if let LinkEvent::Delivery(Delivery { from, head, .. }) = worker.link.recv().await {
                worker.send(from, &format!("re: {}", String::from_utf8_lossy(&head)));
            }
        }
    };
    let ask = async {
        loop {
            client.send(Route::control(worker.address()), text);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let wanted = format!("re: {text}");
    let heard = |event| matches!(event, LinkEvent::Delivery(d) if d.head == wanted).then_some(());
    tokio::select! {
        () = client.expect(heard) => {}
        _ = answer => {}
        _ = ask => {}
    }
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.expect("the condition never held");
}

/// Runs one of the host's commands on a node's folder.
pub async fn admin(dir: &TempDir, words: &str) -> Result<(), sealrun_relay::Error> {
    #[derive(clap::Parser)]
    struct Line {
        #[command(flatten)]
        args: sealrun_relay::Args,
    }
    let words = ["relay"].into_iter().chain(words.split(' '));
    let line: Line = clap::Parser::parse_from(words.chain(["--dir", dir.path().to_str().unwrap()]));
    sealrun_relay::run(line.args).await
}

/// Sends raw bytes to a node's port, and returns all that comes back.
pub async fn raw(address: SocketAddr, request: &[u8]) -> String {
    let (mut tcp, mut response) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    tcp.write_all(request).await.unwrap();
    let _ = tokio::time::timeout(PATIENCE, tcp.read_to_end(&mut response)).await.unwrap();
    String::from_utf8_lossy(&response).into()
}

pub async fn get(relay: &Relay, path: &str, headers: &str) -> String {
    let request =
        format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}\r\n");
    raw(relay.node.address(), request.as_bytes()).await
}

pub async fn until_shown(relay: &Relay, path: &str, words: &str) {
    let wait = async {
        while !get(relay, path, "").await.contains(words) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let shown = tokio::time::timeout(PATIENCE, wait).await.is_ok();
    assert!(shown, "no {words:?} in {}", get(relay, path, "").await);
}

/// Forwards each connection, but nothing that the node says once the party has spoken this often.
pub async fn mute_after(flights: usize, relay: &Relay) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, target) = (listener.local_addr().unwrap(), relay.node.address());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut far = TcpStream::connect(target).await.ok()?;
                let (mut up, mut down, mut turns, mut is_speaking) =
                    ([0; 4096], [0; 4096], 0, false);
                while turns <= flights {
                    tokio::select! {
                        read = near.read(&mut up) => {
                            turns += usize::from(!std::mem::replace(&mut is_speaking, true));
                            far.write_all(&up[..read.ok().filter(|&n| n > 0)?]).await.ok()?;
                        }
                        read = far.read(&mut down), if turns < flights => {
                            is_speaking = false;
                            near.write_all(&down[..read.ok().filter(|&n| n > 0)?]).await.ok()?;
                        }
                    }
                }
                Some(())
            });
        }
    });
    relay.url().replace(&target.to_string(), &address.to_string())
}

/// Keeps a test away from any proxy in the environment.
pub fn direct(config: LinkConfig) -> LinkConfig {
    LinkConfig { proxy: Some(String::new()), ..config }
}
