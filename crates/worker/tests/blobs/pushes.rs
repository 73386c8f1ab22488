//! A medium result reaches a waiting client in the datagrams that take it to the mirrors.

use crate::world::*;
use sealrun_client::transfers::Transfers;
use sealrun_protocol::{
    Address,
    job::Blob,
    route::{Delivery, LinkEvent, Route},
};
use std::fs;

/// Five pieces.
const LEN: usize = 600_000;

async fn pushed(world: &mut World) -> (Blob, Vec<Delivery>) {
    let client = Address([9; 32]);
    let link = world.net.connect(Some(client));
    world.waiting = Some(Route::bulk(client));
    let (blob, mut pushes) = (world.mirrored(LEN).await, Vec::new());
    while pushes.len() < 5 {
        if let LinkEvent::Delivery(delivery) = within(link.recv()).await {
            pushes.push(delivery);
        }
    }
    (blob, pushes)
}

/// Returns the bytes that it pulled.
async fn download(world: &World, client: Transfers, blob: &Blob, pushes: &[Delivery]) -> u64 {
    assert!(pushes.iter().all(|push| client.accept(push)));
    let (sources, got, mut received) = (world.sources(), world.path("got"), 0);
    within(client.download(&package(blob), &sources, &got, |now| received = now.received))
        .await
        .unwrap();
    assert!(fs::read(got.join("data")).unwrap() == noise(LEN));
    received
}

#[tokio::test]
async fn it_crosses_the_uplink_once_and_the_client_dials_nothing() {
    let mut world = World::new();
    let (blob, pushes) = pushed(&mut world).await;
    let client = Transfers::with_link(user(), || panic!("it dialled"));
    assert_eq!(download(&world, client, &blob, &pushes).await, 0);
    assert!(world.sent(Some(world.worker.address())) < LEN * 11 / 10);
}

#[tokio::test]
async fn only_what_was_lost_or_forged_is_pulled() {
    let mut world = World::new();
    let (blob, mut pushes) = pushed(&mut world).await;
    pushes[1].data = pushes.remove(2).data;
    assert_eq!(download(&world, world.client(), &blob, &pushes).await >> 17, 2);
}
