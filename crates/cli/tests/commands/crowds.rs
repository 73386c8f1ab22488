//! More parties than a node has open files for.

use std::sync::Arc;

use sealrun_link::{Lane, Link, LinkConfig, LinkEvent};
use sealrun_protocol::{Identity, Rng};

use crate::harness::{Lab, eventually, free_address};

#[tokio::test(flavor = "multi_thread")]
async fn a_full_node_turns_parties_away_and_still_stores_results_and_takes_peers() {
    let mut lab = Lab::start();
    lab.relay.kill();
    let listen = &lab.url["ws://".len()..];
    lab.relay = lab.spawn_after("ulimit -n 128", &format!("relay --listen {listen} --dir relay"));
    let large = "run lab script 'text=head -c 2000000 /dev/urandom > noise' --out";
    lab.run(&format!("{large} before")).exits(0);

    let mut crowd = Vec::new();
    let refusal = loop {
        assert!(crowd.len() < 100, "the node keeps no files for itself");
        let identity = Arc::new(Identity::generate(&mut Rng::system()));
        let link = Link::connect(LinkConfig::new([&lab.url]), identity, None, Lane::Control);
        match link.recv().await {
            LinkEvent::Down(why) if why.contains("refused") => break why,
            _ => crowd.push(link),
        }
    };
    assert!(refusal.contains("the node is full"), "{refusal}");
    eventually("its log says so", || lab.relay.stderr().contains("limit on open files"));

    let second = free_address();
    let _peer = lab.spawn(&format!("relay --listen {second} --dir second --peer {}", lab.url));
    eventually("the nodes have joined", || lab.relay.stderr().contains("joined a node"));
    lab.run(&format!("init --relay {} --relay ws://{second}", lab.url)).exits(0);
    lab.run(&format!("{large} after")).exits(0);
    assert!(!lab.relay.has_ended());
}
