use crate::support::*;
use bytes::Bytes;
use sealrun_link::{Lane, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::{
    limits::MAX_DATAGRAM_BYTES,
    route::{Datagram, Route},
};
use sealrun_relay::node::{Config, Node};

#[tokio::test]
async fn a_party_at_any_node_reaches_one_at_any_other() {
    let relays = cluster::<3>().await;
    for from in &relays {
        for to in &relays {
            let (client, worker) =
                (Guest::client(&[from.url()]).await, Guest::worker(&[to.url()]).await);
            client.send(Route::control(worker.address()), "ask");
            let request = worker.delivery().await;
            worker.send(request.from, "answer");
            assert_eq!(
                (request.head, client.delivery().await.head),
                ("ask".into(), "answer".into())
            );
        }
    }
    let client = Guest::client(&[relays[2].url()]).await;
    let mirrors = client.mirrors(|mirrors| mirrors.iter().all(|mirror| mirror.up)).await;
    assert_eq!(mirrors.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_largest_datagrams_cross_the_cluster_whole_and_in_order() {
    let [first, second] = cluster().await;
    let sink = Guest::dial(LinkConfig::new([second.url()]), Some(Lane::Bulk)).up().await;
    let source = Guest::dial(LinkConfig::new([first.url()]), Some(Lane::Bulk)).up().await;
    until(|| first.node.stats().1.services == 6).await;
    let data = |index: u8| Bytes::from(vec![index; MAX_DATAGRAM_BYTES - 1]);
    let send = async {
        for index in 0..100 {
            let to = vec![(Route::bulk(sink.address()), vec![index].into())];
            assert!(
                source.link.send_wait(LinkCommand::Send(Datagram { to, data: data(index) })).await
            );
        }
    };
    let receive = async {
        for index in 0..100 {
            let delivery = sink.delivery().await;
            assert!(delivery.head[..] == [index] && delivery.data == data(index));
        }
    };
    tokio::join!(send, receive);
}

#[tokio::test]
async fn links_move_on_when_their_node_dies() {
    let mut relays = Vec::from(cluster::<3>().await);
    let urls: Vec<_> = relays.iter().map(Relay::url).collect();
    let (client, worker) = (Guest::client(&urls).await, Guest::worker(&urls).await);
    while relays.len() > 1 {
        relays.remove(relays.iter().position(|relay| relay.parties() > 0).unwrap());
        round_trip(&client, &worker, &format!("{} left", relays.len())).await;
    }
    let mirrors = client.mirrors(|mirrors| mirrors.iter().filter(|m| m.up).count() == 1).await;
    assert_eq!(mirrors.iter().filter(|mirror| mirror.keys.is_some()).count(), 3);
}

#[tokio::test]
async fn a_stopping_node_hands_its_parties_over_without_draining_its_mirror() {
    let mut relays = Vec::from(cluster::<2>().await);
    let worker = Guest::worker(&[relays[0].url(), relays[1].url()]).await;
    let leaving = relays.remove(relays.iter().position(|relay| relay.parties() > 0).unwrap());
    tokio::join!(leaving.node.stop(), worker.expect_down("moving to another"));
    let mirrors = worker.up().await.mirrors(|mirrors| mirrors.len() == 2).await;
    assert!(mirrors.iter().all(|mirror| !mirror.draining));
}

#[tokio::test]
async fn a_restarted_node_remembers_its_mirror_its_peers_and_published_keys() {
    let [first, second] = cluster().await;
    let owner = Guest::client(&[first.url()]).await;
    owner.link.send(LinkCommand::Publish(owner.identity.public().clone()));
    let before = owner.mirrors(|mirrors| mirrors.iter().all(|mirror| mirror.up)).await;
    let (Relay { node, dir }, keys) = (first, owner.identity.public().clone());
    let listen = node.address().to_string();
    drop((owner, second));
    node.stop().await;

    let node = Node::start(Config { listen, ..config(&dir) }).await.unwrap();
    let worker = Guest::worker(&[node.url()]).await;
    worker.link.send(LinkCommand::Lookup(keys.address()));
    worker.expect(|event| (event == LinkEvent::Keys(keys.clone())).then_some(())).await;
    let after = worker.mirrors(|mirrors| mirrors.iter().any(|mirror| mirror.up)).await;
    assert!(before.iter().map(|m| (&m.node, &m.keys)).eq(after.iter().map(|m| (&m.node, &m.keys))));
}

#[tokio::test]
async fn commands_queued_before_closing_still_leave() {
    let relay = Relay::start(&[]).await;
    let (client, worker) =
        (Guest::client(&[relay.url()]).await, Guest::worker(&[relay.url()]).await);
    client.send(Route::control(worker.address()), "last words");
    client.link.close().await;
    assert_eq!(worker.delivery().await.head, "last words");
    until(|| relay.parties() == 1).await;
}

#[tokio::test]
async fn the_host_is_told_when_the_next_disk_can_go() {
    let [first, _second, third] = cluster::<3>().await;
    let status = || {
        let dir = first.dir.path().to_owned();
        sealrun_storage::on_thread(move || sealrun_relay::node::ask_for_verdict(&dir))
    };
    until_shown(&first, "/healthz/copies", "200 OK").await;
    until_shown(&first, "/metrics", "sealrun_relay_all_clear 1").await;
    assert!(status().await.is_clear());
    until_shown(&first, "/healthz/disks", "503").await;
    until_shown(&first, "/metrics", "sealrun_relay_may_lose_a_disk 0").await;
    admin(&first.dir, "eject --wait 60s").await.unwrap();
    until_shown(&first, "/healthz/disks", "200 OK").await;
    until_shown(&first, "/metrics", "sealrun_relay_may_lose_a_disk 1").await;

    drop(third);
    until_shown(&first, "/healthz/copies", "503").await;
    until_shown(&first, "/healthz/disks", "503").await;
    assert!(!status().await.is_clear());
    let new = Relay::start(&[first.url()]).await;
    until_shown(&new, "/metrics", "sealrun_relay_peers_up 2").await;
    until_shown(&new, "/metrics", "sealrun_mirror_has_vote 0").await;
}

#[tokio::test]
async fn a_change_of_rules_succeeds_only_once_most_nodes_have_saved_it() {
    use sealrun_relay::{Error, store::Store};
    let [first, second, third] = cluster::<3>().await;
    let block = async |key| {
        let key = sealrun_protocol::Address([key; 32]);
        (key, admin(&first.dir, &format!("block {key}")).await)
    };
    until(|| Store::open(first.dir.path()).unwrap().membership().peers.len() == 2).await;
    drop(third);
    let (key, done) = block(1).await;
    assert!(
        done.is_ok() && Store::open(second.dir.path()).unwrap().policy().unwrap().is_blocked(key)
    );

    drop(second);
    let (key, done) = block(2).await;
    assert!(matches!(done, Err(Error::Unconfirmed(nodes)) if nodes.len() == 2));
    assert!(Store::open(first.dir.path()).unwrap().policy().unwrap().is_blocked(key));
}

#[tokio::test]
async fn a_change_of_rules_fails_if_a_sole_node_runs_and_does_not_take_it() {
    use sealrun_relay::{Error, store::Store};
    let [sole] = cluster::<1>().await;
    let block = |key| format!("block {}", sealrun_protocol::Address([key; 32]));
    admin(&sole.dir, &block(1)).await.unwrap();

    let Relay { node, dir } = sole;
    drop(node);
    until(|| Store::open(dir.path()).unwrap().lock().is_ok()).await;
    admin(&dir, &block(2)).await.unwrap();
    // As a node of an earlier release, which cannot read the rule, would.
    let _lock = Store::open(dir.path()).unwrap().lock().unwrap();
    assert!(matches!(admin(&dir, &block(3)).await, Err(Error::NotTaken)));
}
