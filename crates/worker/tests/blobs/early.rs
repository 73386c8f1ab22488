//! Downloads that begin before the outcome is signed.

use crate::world::{MIB, World, noise, package, until, within};
use sealrun_archive::{self as archive, Error};
use sealrun_client::transfers::Transfers;
use sealrun_protocol::job::{Blob, Payload};
use std::{fs, path::PathBuf};
use tokio::task::JoinHandle;

const LEN: usize = 24 * MIB;

/// Returns once the early download has written to the file, and the mirrors have sent `bytes`.
async fn start(world: &World, blob: &Blob, bytes: usize) -> (Transfers, JoinHandle<()>) {
    let (client, sources, got) = (world.client(), world.sources(), world.path("got"));
    let (own, blob) = (client.clone(), blob.clone());
    let task = tokio::spawn(async move {
        let _ = own.download_early(vec![blob], &sources, &got, drop).await;
        std::future::pending().await
    });
    let is_written = || {
        let partial = contents(world)
            .first()
            .and_then(|hidden| fs::read(fs::read_dir(hidden).ok()?.next()?.ok()?.path()).ok());
        partial.is_some_and(|file| file.iter().filter(|&&byte| byte != 0).count() > bytes * 9 / 10)
    };
    until(|| world.sent_by_mirrors() >= bytes && is_written()).await;
    (client, task)
}

fn contents(world: &World) -> Vec<PathBuf> {
    let entries = fs::read_dir(world.path("got")).into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

async fn finish(world: &World, client: &Transfers, blob: &Blob) -> Result<(), Error> {
    within(client.download(&package(blob), &world.sources(), &world.path("got"), |_| {})).await?;
    assert_eq!(contents(world), [world.path("got/data")]);
    assert!(fs::read(world.path("got/data")).unwrap() == noise(LEN));
    archive::verify(&Payload::Blob(blob.clone()), &world.path("got")).map(drop)
}

#[tokio::test]
async fn what_came_early_is_not_fetched_again() {
    let mut world = World::new();
    let blob = world.mirrored(LEN).await;
    world.net.state().data_allowance = Some(20 * MIB);
    let (client, _task) = start(&world, &blob, 19 * MIB).await;
    assert!(!world.path("got/data").exists());
    let before = world.sent_by_mirrors();
    world.net.state().data_allowance = None;
    finish(&world, &client, &blob).await.unwrap();
    assert!(world.sent_by_mirrors() - before < LEN * 9 / 10);
}

#[tokio::test]
async fn what_came_early_counts_only_if_the_outcome_signs_it() {
    let mut world = World::new();
    let mut blob = world.mirrored(LEN).await;
    let (client, _task) = start(&world, &blob, LEN).await;
    blob.chunks[1].0[0] ^= 1;
    assert!(matches!(finish(&world, &client, &blob).await, Err(Error::Mismatch(1))));
    assert!(!world.path("got/data").exists());
}

#[tokio::test]
async fn a_preview_that_comes_to_nothing_leaves_nothing() {
    let mut world = World::new();
    let blob = world.mirrored(LEN).await;
    let (client, _task) = start(&world, &blob, MIB).await;
    client.discard_early(world.sources().job, &world.path("got")).await;
    assert!(contents(&world).is_empty());
}

/// Leaves what a process does that is stopped when it has fetched all of a result early.
async fn stopped(world: &World, blob: &Blob) {
    let (_, task) = start(world, blob, LEN).await;
    task.abort();
    task.await.unwrap_err();
}

#[tokio::test]
async fn what_a_stopped_process_fetched_early_is_resumed() {
    let mut world = World::new();
    let blob = world.mirrored(LEN).await;
    stopped(&world, &blob).await;
    let before = world.sent_by_mirrors();
    finish(&world, &world.client(), &blob).await.unwrap();
    assert!(world.sent_by_mirrors() - before < LEN / 2);
}

#[tokio::test]
async fn what_a_stopped_process_fetched_of_an_earlier_packing_is_not_left_behind() {
    let mut world = World::new();
    let blob = world.mirrored(LEN).await;
    stopped(&world, &blob).await;
    let again = world.packed(LEN).await;
    finish(&world, &world.client(), &again).await.unwrap();
}

#[tokio::test]
async fn a_head_start_under_another_key_or_path_does_not_hold_the_download_up() {
    for path in ["got", "got/../got"] {
        let mut world = World::new();
        let blob = world.mirrored(LEN).await;
        let (client, _task) = start(&world, &blob, MIB).await;
        let again = world.packed(LEN).await;
        within(client.download(&package(&again), &world.sources(), &world.path(path), |_| {}))
            .await
            .unwrap();
        assert_eq!(contents(&world), [world.path("got/data")]);
        archive::verify(&Payload::Blob(again), &world.path("got")).unwrap();
    }
}
