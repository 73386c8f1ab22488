//! Who gets room on a node's mirror.

use crate::{host::admit, support::*};
use sealrun_link::{Lane, LinkCommand, LinkConfig};
use sealrun_protocol::{
    Envelope, Identity, Rng,
    mirror::{Answer, Ballot, MirrorCall, MirrorReply, Redirect, ToMirror},
    route::{Datagram, Route},
    session::{DataDigest, Initiator},
};
use sealrun_relay::node::Node;
use tempfile::TempDir;

async fn login(node: &Node, token: &str, serve: Option<Lane>) -> Guest {
    let config = LinkConfig { token: Some(token.into()), ..LinkConfig::new([node.url()]) };
    Guest::dial(config, serve).up().await
}

async fn vote(guest: &Guest, worker: &Identity, term: u64) -> Answer {
    ask(guest, worker, ToMirror::Vote(Ballot { term, candidate: 7 })).await
}

async fn redirect(guest: &Guest, worker: &Identity) -> Answer {
    ask(guest, worker, ToMirror::Redirect(Redirect::new(worker, Vec::new(), (1, 1)))).await
}

/// Calls the node's mirror in `worker`'s name, over `guest`'s connection.
async fn ask(guest: &Guest, worker: &Identity, call: ToMirror) -> Answer {
    let mirror = guest.mirrors(|all| all[0].up).await.remove(0).keys.unwrap();
    let mut rng = Rng::system();
    let mut session = Initiator::new(worker, &mirror, &mut rng).unwrap();
    let head = session.seal(&MirrorCall(1, call), DataDigest::NONE, &mut rng);
    guest.link.send(LinkCommand::Send(Datagram::new(Route::control(mirror.address()), head)));
    let reply = guest.delivery().await;
    let Ok(Envelope::Reply(sealed)) = Envelope::decode(&reply.head) else { panic!("no reply") };
    session.open::<MirrorReply>(sealed, DataDigest::of(&reply.data)).unwrap().answer
}

#[tokio::test]
async fn only_workers_that_log_in_get_places_and_only_their_institutes_share() {
    let dir = TempDir::new().unwrap();
    ["ebi", "embl"].into_iter().for_each(|name| admit(&dir, name));
    admin(&dir, "token quota ebi --workers 1").await.unwrap();
    let node = Node::start(config(&dir)).await.unwrap();
    let first = login(&node, "ebi", Some(Lane::Control)).await;
    assert_eq!(vote(&first, &Identity::generate(&mut Rng::system()), 1).await, Answer::Full);
    assert_eq!(vote(&first, &first.identity, 1).await, Answer::Done);
    node.stop().await;

    let node = Node::start(config(&dir)).await.unwrap();
    for (token, answer) in [("ebi", Answer::Full), ("embl", Answer::Done)] {
        let worker = login(&node, token, Some(Lane::Control)).await;
        assert_eq!(vote(&worker, &worker.identity, 1).await, answer);
    }
    // A worker that has its place needs no login of its own.
    assert_eq!(vote(&login(&node, "ebi", None).await, &first.identity, 2).await, Answer::Done);
}

#[tokio::test]
async fn a_redirect_needs_a_login_and_neither_takes_nor_gives_a_place() {
    let dir = TempDir::new().unwrap();
    admit(&dir, "ebi");
    admin(&dir, "token quota ebi --workers 1").await.unwrap();
    let node = Node::start(config(&dir)).await.unwrap();
    let early = login(&node, "ebi", Some(Lane::Control)).await;
    assert_eq!(redirect(&early, &Identity::generate(&mut Rng::system())).await, Answer::Full);
    assert_eq!(redirect(&early, &early.identity).await, Answer::Done);
    let placed = login(&node, "ebi", Some(Lane::Control)).await;
    assert_eq!(vote(&placed, &placed.identity, 1).await, Answer::Done);
    let late = login(&node, "ebi", Some(Lane::Control)).await;
    assert_eq!(redirect(&late, &late.identity).await, Answer::Done);
    assert_eq!(vote(&late, &late.identity, 1).await, Answer::Full);
}
