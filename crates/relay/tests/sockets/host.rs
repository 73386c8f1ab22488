//! What the relay's host sets up, and does to a running cluster.

use crate::support::*;
use sealrun_link::{Lane, LinkConfig};
use sealrun_protocol::route::Route;
use sealrun_relay::{
    Error,
    node::{Config, Node},
    policy::{Institute, Rule, token_digest},
    store::Store,
};
use std::path::PathBuf;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional},
    net::{TcpListener, TcpStream},
};

fn secret(dir: &TempDir, text: &str) -> Option<PathBuf> {
    std::fs::write(dir.path().join(text), text).unwrap();
    Some(dir.path().join(text))
}

/// As `token create` does, but with a token that the test knows.
pub fn admit(dir: &TempDir, name: &str) {
    let tokens = vec![token_digest(name)];
    let rule = Rule::Institute(Institute { name: name.into(), tokens, ..Institute::default() });
    let set = |policy: &mut sealrun_relay::policy::Policy| {
        policy.set(rule, 0);
        Ok(())
    };
    Store::create(dir.path()).unwrap().change_policy(set).unwrap();
}

fn with_token(relay: &Relay, token: &str) -> Guest {
    Guest::dial(
        LinkConfig { token: Some(token.into()), ..LinkConfig::new([relay.url()]) },
        Some(Lane::Control),
    )
}

async fn join(first: &Relay, cluster_secret: Option<PathBuf>) -> Relay {
    let peers = vec![first.url().parse().unwrap()];
    Relay::with(|config| (config.peers, config.cluster_secret) = (peers, cluster_secret)).await
}

/// The URL of a reverse proxy that sends `headers` in place of each request's `Host`.
async fn behind_proxy(relay: &Relay, headers: &'static str) -> String {
    let (front, back) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), relay.node.address());
    let url = format!("ws://{}", front.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((near, _)) = front.accept().await {
            tokio::spawn(async move {
                let (mut near, mut line) = (BufReader::new(near), String::new());
                let mut far = TcpStream::connect(back).await?;
                while near.read_line(&mut line).await? > 0 && !line.starts_with("Host:") {
                    far.write_all(std::mem::take(&mut line).as_bytes()).await?;
                }
                far.write_all(format!("{headers}\r\n").as_bytes()).await?;
                copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    url
}

#[tokio::test]
async fn behind_a_proxy_a_node_admits_nobody_until_it_has_tokens_or_is_told_to_be_open() {
    let (unset, open) = (Relay::start(&[]).await, Relay::with(|config| config.open = true).await);
    let dir = TempDir::new().unwrap();
    admit(&dir, "ebi");
    let has_tokens = Relay { node: Node::start(config(&dir)).await.unwrap(), dir };
    let dial = async |relay, headers| {
        let link = LinkConfig::new([behind_proxy(relay, headers).await]);
        Guest::dial(LinkConfig { token: Some("ebi".into()), ..link }, None)
    };
    for headers in [
        "Host: 127.0.0.1\r\nX-Forwarded-For: 192.0.2.1",
        "Host: localhost\r\nForwarded: for=192.0.2.1",
        "Host: relay.example",
        // The first of two counts. No process here holds it, as if it had come through a tunnel.
        "Host: localhost\r\nSealrun-Local: from-afar",
        "Host: 127.0.0.1.example:443",
    ] {
        dial(&unset, headers).await.expect_down("start it with --open").await;
        dial(&open, headers).await.up().await;
        dial(&has_tokens, headers).await.up().await;
    }
    assert_eq!(unset.parties(), 0);
    for headers in ["Host: localhost:7400", "Host: [::1]:7400", "Host: 127.0.0.2"] {
        dial(&unset, headers).await.up().await;
    }
}

#[tokio::test]
async fn tokens_blocks_and_revocations_reach_every_node_and_survive_a_restart() {
    let files = TempDir::new().unwrap();
    let shared = secret(&files, "the cluster's own secret");
    let first = Relay::with(|config| config.cluster_secret = shared.clone()).await;
    let second = join(&first, shared.clone()).await;
    let stranger = Guest::client(&[second.url()]).await;
    admit(&first.dir, "ebi");
    stranger.expect_down("a token is needed").await;
    with_token(&second, "guess").expect_down("unknown or has been revoked").await;

    let (member, rogue) =
        (with_token(&second, "ebi").up().await, with_token(&second, "ebi").up().await);
    admin(&first.dir, &format!("block {}", rogue.address())).await.unwrap();
    rogue.expect_down("blocked this key").await;
    admin(&second.dir, &format!("unblock {}", rogue.address())).await.unwrap();
    round_trip(&rogue, &member, "back").await;

    let series = "sealrun_institute_sent_bytes_total{institute=\"ebi\"}";
    assert!(get(&second, "/metrics", "").await.contains(series));
    assert!(!get(&second, "/metrics", "X-Forwarded-For: 192.0.2.1\r\n").await.contains("ebi"));

    admin(&first.dir, "token create ebi --storage 1GiB").await.unwrap();
    admin(&first.dir, "token revoke ebi --old").await.unwrap();
    member.expect_down("has been revoked").await;
    drop(first);
    second.node.stop().await;
    let node = Node::start(Config { cluster_secret: shared, ..config(&second.dir) }).await.unwrap();
    Guest::dial(LinkConfig::new([node.url()]), None).expect_down("a token is needed").await;
    let policy = Store::open(second.dir.path()).unwrap().policy().unwrap();
    let Institute { tokens, storage, .. } = policy.institute("ebi").unwrap();
    assert_eq!((tokens.len(), *storage), (1, Some(1 << 30)));
}

#[tokio::test]
async fn a_node_without_the_secret_cannot_join() {
    let files = TempDir::new().unwrap();
    let guarded =
        Relay::with(|config| config.cluster_secret = secret(&files, "the cluster's own secret"))
            .await;
    let dir = TempDir::new().unwrap();
    admit(&dir, "ebi");
    let has_tokens = Relay { node: Node::start(config(&dir)).await.unwrap(), dir };
    for (relay, offered) in [
        (&guarded, None),
        (&guarded, secret(&files, "another cluster's secret")),
        (&has_tokens, None),
    ] {
        let refusals = |relay: &Relay| relay.node.stats().0.refusals.values().sum::<u64>();
        let (before, outsider) = (refusals(relay), join(relay, offered).await);
        until(|| refusals(relay) > before + 2).await;
        assert_eq!((relay.node.stats().1.peers, outsider.node.stats().1.peers_up), (0, 0));
    }
}

#[tokio::test]
async fn a_cluster_with_no_secret_refuses_its_first_token_rather_than_fall_apart() {
    let [first, _second] = cluster().await;
    until(|| !Store::open(first.dir.path()).unwrap().membership().peers.is_empty()).await;
    assert!(matches!(admin(&first.dir, "token create ebi").await, Err(Error::SecretNeeded)));
}

#[tokio::test]
async fn bad_settings_and_folders_stop_a_node_from_starting() {
    let (running, dir) = (Relay::start(&[]).await, TempDir::new().unwrap());
    let error = async |config| Node::start(config).await.err().expect("it started");
    assert!(matches!(error(config(&running.dir)).await, Error::Locked(_)));
    let listen = running.node.address().to_string();
    assert!(matches!(error(Config { listen, ..config(&dir) }).await, Error::Listen(..)));
    let cluster_secret = secret(&dir, "short");
    assert!(matches!(
        error(Config { cluster_secret, ..config(&dir) }).await,
        Error::SecretShort(_)
    ));
    assert!(matches!(admin(&dir, "drain").await, Err(Error::NoFolder(_))));

    admit(&dir, "ebi");
    assert!(matches!(admin(&dir, "token revoke embl").await, Err(Error::NoInstitute(_))));
    let path = dir.path().join("rules/policy");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[12] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(matches!(error(config(&dir)).await, Error::Damaged(..)));
}

#[tokio::test]
async fn draining_moves_those_who_can_move_and_still_serves_the_rest() {
    let relays = cluster::<2>().await;
    let mobile = Guest::worker(&[relays[0].url(), relays[1].url()]).await;
    let home = relays.iter().find(|relay| relay.parties() == 1).unwrap();
    let tied = Guest::client(&[home.url()]).await;
    until_shown(home, "/readyz", "200 OK").await;
    admin(&home.dir, "drain").await.unwrap();
    until_shown(home, "/readyz", "503").await;
    assert!(get(home, "/healthz", "").await.contains("200 OK"));
    until(|| home.parties() == 1).await;
    round_trip(&tied, &mobile, "still served").await;
    mobile.mirrors(|all| all.iter().any(|m| m.node == home.url() && m.draining && m.up)).await;
    admin(&home.dir, "drain --undo").await.unwrap();
    until_shown(home, "/readyz", "200 OK").await;
}

#[tokio::test]
async fn a_forgotten_node_leaves_the_list_of_mirrors() {
    let [first, second, third] = cluster().await;
    until(|| Store::open(first.dir.path()).unwrap().membership().peers.len() == 2).await;
    let url = third.url().to_owned();
    third.node.stop().await;
    admin(&first.dir, &format!("forget {url}")).await.unwrap();
    Guest::client(&[second.url()]).await.mirrors(|all| all.len() == 2).await;
}

#[tokio::test]
async fn a_second_forget_keeps_the_first() {
    let [first, second] = cluster().await;
    let store = Store::open(first.dir.path()).unwrap();
    until(|| store.membership().peers.len() == 1).await;
    let gone = store.membership().peers.remove(0);
    second.node.stop().await;
    for _ in 0..2 {
        admin(&first.dir, &format!("forget {}", gone.url)).await.unwrap();
        until(|| store.membership().peers.is_empty()).await;
    }
    assert!(store.policy().unwrap().is_forgotten(&gone.url, Some(gone.mirror.address())));
}

#[tokio::test]
async fn a_clone_of_a_running_node_stops_and_stays_down_until_its_mirror_is_emptied() {
    let (original, dir) = (Relay::start(&[]).await, TempDir::new().unwrap());
    until(|| original.node.is_ready()).await;
    let store = dir.path().join("mirror/journals");
    std::fs::create_dir_all(&store).unwrap();
    for name in ["checkpoint", "00000000.log"] {
        std::fs::copy(original.dir.path().join("mirror/journals").join(name), store.join(name))
            .unwrap();
    }
    let config = || Config { peers: vec![original.url().parse().unwrap()], ..config(&dir) };
    let mut clone = Node::start(config()).await.unwrap();
    let error = tokio::time::timeout(PATIENCE, clone.failed()).await.unwrap();
    assert!(matches!(&error, Error::Twin(url, _) if url == original.url()), "{error}");
    clone.stop().await;
    assert!(matches!(Node::start(config()).await, Err(Error::Twin(..))));

    std::fs::remove_dir_all(dir.path().join("mirror")).unwrap();
    let _clone = Node::start(config()).await.unwrap();
    Guest::client(&[original.url()])
        .await
        .mirrors(|all| all.iter().filter(|it| it.up).count() == 2)
        .await;
}

#[tokio::test]
async fn metrics_count_deliveries_and_drops() {
    let relay = Relay::start(&[]).await;
    let worker = Guest::worker(&[relay.url()]).await;
    worker.send(Route::control(worker.address()), "12345");
    worker.send(Route::Back { node: 1, connection: 1 }, "nowhere");
    for line in [
        "sealrun_relay_dropped_total{reason=\"gone\"} 1\n",
        "sealrun_relay_delivered_bytes_total 5\n",
        "sealrun_relay_connections 1\n",
        "sealrun_mirror_workers 0\n",
    ] {
        until_shown(&relay, "/metrics", line).await;
    }
}
