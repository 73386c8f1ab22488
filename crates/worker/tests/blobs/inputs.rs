//! A user stores inputs on the mirrors, and the worker pulls them from there.

use crate::world::{INPUTS, JOB, MIB, RESULT, World, noise, until, user};
use bytes::Bytes;
use sealrun_archive::{Inputs, Keep};
use sealrun_client::core::Sender;
use sealrun_protocol::{
    Secret,
    blob::{Shape, id_of},
    job::{Blob, Payload},
    route::Route,
};
use sealrun_transfer::{
    Task, now, pack, replicator::Sessions, seal::PieceKey, sleep_until, stored::Stored,
    wire::Message,
};
use sealrun_worker::blobs::{
    BlobEvent::{Kept, Lacking, Lost, Outgrown, Unpacked},
    Call, Unpack,
};
use std::{fs, sync::Arc};

/// One blob, as in the requests that earlier releases have saved. Its pieces are sealed under `key`.
fn spool(world: &World, len: usize, key: u8) -> Blob {
    fs::write(world.path("reads"), noise(len)).unwrap();
    let inputs = Inputs::scan([("reads".into(), world.path("reads"))].into()).unwrap();
    let (layout, cipher) = (inputs.layout(Keep::All).unwrap(), PieceKey::new(&Secret([key; 32])));
    let (key, shape) = (Secret([1; 32]), Shape { len: layout.manifest.len() });
    let stored = Stored::borrowed(world.path("spool"), id_of(&key));
    let seal = |chunk| {
        let read = |bytes: &mut [u8], at| layout.read_at(bytes, at);
        let (hash, pieces) = pack::seal_chunk(shape, &read, &cipher, chunk).unwrap();
        stored.write(shape.pieces(), &pieces).map(|_| hash).unwrap()
    };
    Blob { id: id_of(&key), key, len: shape.len, chunks: (0..shape.chunks()).map(seal).collect() }
}

/// It goes on until the task is dropped.
async fn upload(world: &mut World, blob: &Blob) -> Task {
    world.store.call(Call::Expect(INPUTS, user().address(), vec![blob.clone()]));
    assert_eq!(world.event().await, Lacking(JOB, vec![0]));
    let (link, worker) = (world.net.connect(None), world.worker.address());
    let mut sessions = Sessions::new(user(), sealrun_protocol::Rng::system());
    sessions.supplies = Some(worker);
    let mut sender = Sender::new(sessions);
    let keys = world.mirrors.iter().map(|it| it.identity.public().clone()).collect();
    sender.set_members((0..3).map(|at| world.mirror(at)).collect(), keys, now());
    sender.set(JOB, vec![blob.clone()], now());
    let stored = Arc::new(Stored::borrowed(world.path("spool"), blob.id));
    Task::spawn(async move {
        loop {
            while let Some(step) = sender.poll(|_, _: &Blob| stored.clone() as _, now()) {
                step.read().into_iter().for_each(|it| _ = link.send(it.seal()));
            }
            tokio::select! {
                event = link.recv() => for id in sender.handle_link(&event, now()).blobs {
                    link.send(Message::Supplied(id).to(Route::bulk(worker), Bytes::new()));
                },
                () = sleep_until(sender.timeout()) => {}
            }
        }
    })
}

#[tokio::test]
async fn an_upload_resumes_after_both_sides_restart() {
    let mut world = World::new();
    let (blob, worker) = (spool(&world, 40 * MIB, 1), world.worker.address());
    world.net.state().data_allowance = Some(30 * MIB);
    let first = upload(&mut world, &blob).await;
    until(|| (0..3).map(|mirror| world.stored(mirror)).sum::<usize>() > 56 * MIB).await;
    drop(first);
    world.restart_store();
    {
        let mut net = world.net.state();
        (net.data_allowance, net.harm_percent) = (None, 1);
    }
    let _second = upload(&mut world, &blob).await;
    assert_eq!(world.event().await, Kept(INPUTS));
    assert!(world.sent(None) < 56 * MIB, "{}", world.sent(None));
    assert!(world.sent(Some(worker)) < 10 * MIB, "{}", world.sent(Some(worker)));
    let (payload, dest) = (Payload::Blob(blob.clone()), world.path("inputs"));
    world.store.call(Call::Unpack(Unpack {
        job: JOB,
        payload,
        pick: None,
        dest,
        room: 40 << 20,
        owed: 0,
    }));
    // The folder takes a block too.
    assert_eq!(world.event().await, Outgrown(JOB, (40 << 20) + 4096));
    assert!(!world.path("inputs").exists());
    world.store.call(Call::Unpack(Unpack {
        pick: None,
        room: u64::MAX,
        owed: 0,
        job: JOB,
        payload: Payload::Blob(blob),
        dest: world.path("inputs"),
    }));
    assert_eq!(world.event().await, Unpacked { job: JOB, result: Ok(()) });
    assert!(fs::read(world.path("inputs/reads/reads")).unwrap() == noise(40 * MIB));
}

#[tokio::test]
async fn inputs_that_differ_from_the_request_are_not_kept() {
    let mut world = World::new();
    let mut blob = spool(&world, 5 * MIB, 1);
    blob.chunks[1].0[0] ^= 1;
    let _upload = upload(&mut world, &blob).await;
    assert_eq!(world.event().await, Lost(INPUTS));
}

#[tokio::test]
async fn pieces_that_never_open_do_not_stay_on_the_mirrors() {
    let mut world = World::new();
    let blob = spool(&world, MIB, 2);
    let upload = upload(&mut world, &blob).await;
    assert_eq!(world.event().await, Lost(INPUTS));
    drop(upload);
    are_dropped_only_as_strays(&mut world, &blob, 1).await;
}

#[tokio::test]
async fn the_mirrors_keep_a_parked_upload_until_it_is_dropped_as_a_stray() {
    let mut world = World::new();
    let blob = spool(&world, MIB, 1);
    let upload = upload(&mut world, &blob).await;
    assert_eq!(world.event().await, Kept(INPUTS));
    until(|| world.copy(None, &blob).exists()).await;
    drop(upload);
    world.store.call(Call::Park(blob.id));
    are_dropped_only_as_strays(&mut world, &blob, 2).await;
    assert!(world.copy(None, &blob).exists());
}

async fn are_dropped_only_as_strays(world: &mut World, blob: &Blob, copies: usize) {
    // By the end of another blob, the mirrors have had every order about the first.
    world.packed(8 * MIB).await;
    while world.event().await != Kept(RESULT) {}
    assert!(world.holders(blob).len() >= copies, "they were dropped without a commit");
    world.store.call(Call::DropStrays(vec![blob.id]));
    until(|| world.holders(blob).is_empty()).await;
}
