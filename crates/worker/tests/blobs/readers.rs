//! A result is served only to the audiences that its worker last named.

use crate::world::*;
use sealrun_archive::Error;
use sealrun_protocol::Address;
use sealrun_worker::blobs::Call;

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_reader_gets_nothing_even_after_the_mirrors_restart() {
    let mut world = World::new();
    let blob = world.mirrored(300_000).await;
    let heir = Address([7; 32]);
    world.store.call(Call::SetReaders(blob.id, vec![heir]));
    let noted = |mirror| world.copy(Some(mirror), &blob).with_extension(format!("for.{heir}"));
    until(|| world.holders(&blob).into_iter().all(|mirror| noted(mirror).exists())).await;
    (0..3).for_each(|mirror| world.restart_mirror(mirror, false));

    let (client, sources, dir) = (world.client(), world.sources(), world.path("got"));
    let denied = within(client.download(&package(&blob), &sources, &dir, drop)).await;
    assert!(matches!(denied, Err(Error::Nowhere)), "{denied:?}");

    world.store.call(Call::SetReaders(blob.id, vec![user().address()]));
    world.download(&blob, 300_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_worker_serves_an_audiences_member_until_the_policy_leaves_them_out() {
    let mut world = World::new();
    world.readers = vec![GROUP];
    let blob = world.mirrored(300_000).await;
    let (client, mut sources, dir) = (world.client(), world.sources(), world.path("denied"));
    sources.mirrors.clear();
    within(client.download(&package(&blob), &sources, &world.path("got"), drop)).await.unwrap();
    world.store.call(Call::SetAccess(Default::default()));
    let denied = within(client.download(&package(&blob), &sources, &dir, drop)).await;
    assert!(matches!(denied, Err(Error::Nowhere)), "{denied:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn mirrors_serve_the_last_of_many_readers_until_it_is_removed() {
    let mut world = World::new();
    let blobs = [world.mirrored(300_000).await, world.mirrored(300_000).await];
    // Each list fills a probe, and they differ.
    let group = |first: u8| {
        let others = (0..=254).map(|n: u8| Address([n.wrapping_add(first); 32]));
        Vec::from_iter(others.chain([user().address()]))
    };
    for (blob, first) in blobs.iter().zip([1, 2]) {
        world.store.call(Call::SetReaders(blob.id, group(first)));
    }
    until(|| {
        let noted = |mirror, blob, first: u8| {
            let name = format!("for.{}", Address([first; 32]));
            world.copy(Some(mirror), blob).with_extension(name).exists()
        };
        let is_noted =
            |(blob, first)| world.holders(blob).into_iter().all(|it| noted(it, blob, first));
        blobs.iter().zip([1, 2]).all(is_noted)
    })
    .await;
    world.net.state().frozen.insert(world.worker.address());
    (0..3).for_each(|mirror| world.restart_mirror(mirror, false));
    world.download(&blobs[1], 300_000).await;

    world.net.state().frozen.clear();
    world.store.call(Call::SetReaders(blobs[0].id, group(1)[..255].into()));
    let name = format!("for.{}", Address([1; 32]));
    let others = |mirror| std::fs::read(world.copy(Some(mirror), &blobs[0]).with_extension(&name));
    let is_removed = |mirror| others(mirror).is_ok_and(|it| it.len() == 254 * 32);
    until(|| world.holders(&blobs[0]).into_iter().all(is_removed)).await;
    let (client, sources, dir) = (world.client(), world.sources(), world.path("denied"));
    let denied = within(client.download(&package(&blobs[0]), &sources, &dir, drop)).await;
    assert!(matches!(denied, Err(Error::Nowhere)), "{denied:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_that_is_named_before_the_first_piece_can_read_from_the_mirrors() {
    let mut world = World::new();
    world.readers.insert(0, Address([7; 32]));
    let blob = world.mirrored(3 * MIB).await;
    world.net.state().frozen.insert(world.worker.address());
    world.download(&blob, 3 * MIB).await;
}
