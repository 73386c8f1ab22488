//! A store, mirrors and clients together, through faults of the network and the disks.

mod early;
mod holes;
mod inputs;
mod limits;
mod net;
mod output;
mod pushes;
mod readers;
mod trees;
mod world;

use sealrun_archive::{self as archive, Error, Inline};
use sealrun_mirror::blobs::Gate;
use sealrun_protocol::job::{Part, Payload};
use sealrun_worker::blobs::{
    BlobEvent::{Full, Kept, Lost, Mirrored, Short, Unpacked},
    Call, Unpack,
};
use sealrun_worker::machine::OutputDisk;
use std::{fs, os::unix::fs::symlink};
use world::{JOB, MIB, RESULT, World, noise, package, rot, until, within};

#[tokio::test]
async fn a_result_crosses_the_uplink_once_and_arrives_whole() {
    let mut world = World::new();
    for len in [100_000, 4 * MIB - 4096, 21 * MIB + 1] {
        let blob = world.mirrored(len).await;
        let before = world.sent(Some(world.worker.address()));
        world.download(&blob, len).await;
        assert!(world.sent(Some(world.worker.address())) - before < MIB, "mirrors serve it");
        fs::remove_dir_all(world.path("got")).unwrap();
    }
    assert!(world.sent(Some(world.worker.address())) < 35 * MIB);
}

#[tokio::test]
async fn spliced_corrupted_truncated_and_reordered_pieces_are_never_accepted() {
    let mut world = World::new();
    world.net.state().harm_percent = 4;
    let blob = world.mirrored(20 * MIB).await;
    world.download(&blob, 20 * MIB).await;
    let original = fs::read(world.copy(None, &blob)).unwrap();
    assert!(
        world
            .holders(&blob)
            .into_iter()
            .all(|n| fs::read(world.copy(Some(n), &blob)).unwrap() == original)
    );
}

#[tokio::test]
async fn many_files_and_streams_arrive_and_what_cannot_be_packed_is_named() {
    let mut world = World::new();
    let out = world.path("job/out");
    fs::create_dir_all(out.join("a/b")).unwrap();
    // Long names make the manifest span several pieces.
    let name = |n: usize| format!("a/b/{n:0>200}");
    (0..1500).for_each(|n| fs::write(out.join(name(n)), noise(n)).unwrap());
    fs::write(out.join("stdout"), "the task's own").unwrap();
    fs::write(out.join("z"), noise(20 * MIB)).unwrap();
    fs::write(world.path("job/stdout"), noise(5 * MIB)).unwrap();
    fs::write(world.path("job/stderr"), "warning").unwrap();
    symlink(world.path("job/stderr"), out.join("link")).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, out.join("fifo"), 0o600.into()).unwrap();
    let (payload, note) = world.pack().await;
    let (blob, note) = (payload.blob().unwrap(), note.unwrap());
    assert!(note.contains("outside the result: \"link\"") && note.contains("\"fifo\""), "{note}");

    let (client, sources, got) = (world.client(), world.sources(), world.path("got"));
    let summary =
        within(client.summary(&package(blob), &[None, None], &sources, 64 << 10)).await.unwrap();
    assert_eq!((summary.stdout, summary.stderr.unwrap()), (None, b"warning".to_vec()));
    let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
    let sink = |stream, _, bytes: &[u8]| {
        [&mut stdout, &mut stderr][stream as usize].extend_from_slice(bytes);
        Ok(())
    };
    let starts = [sealrun_client::transfers::Start::Offset(0); 2];
    within(client.streams(&package(blob), &sources, starts, sink)).await.unwrap();
    assert!(stdout == noise(5 * MIB) && stderr == b"warning");
    assert!(world.sent_by_mirrors() < 20 * MIB, "the large file was not fetched");

    let saved = within(client.download(&package(blob), &sources, &got, |_| {})).await.unwrap();
    assert_eq!(saved.stdout, Some(got.join("stdout_")));
    assert_eq!(fs::read(got.join("stdout")).unwrap(), b"the task's own");
    assert!((0..1500).all(|n| fs::read(got.join(name(n))).unwrap() == noise(n)));
    assert_eq!(archive::verify(&payload, &got).unwrap(), summary.files);

    fs::write(got.join("a/notes"), "mine").unwrap();
    let verify = |listing: &[u8]| archive::verify_listed(&payload, listing, &got);
    assert_eq!(verify(&saved.listing).unwrap(), summary.files);
    fs::rename(got.join("z"), got.join("y")).unwrap();
    assert!(matches!(verify(&saved.listing), Err(Error::Differs(why)) if why.contains("\"z\"")));
    let renamed = [saved.listing.strip_suffix(b"z").unwrap(), b"y"].concat();
    assert!(matches!(verify(&renamed), Err(Error::Differs(why)) if why.contains("chunk 0")));
    fs::rename(got.join("y"), got.join("z")).unwrap();
    fs::write(got.join("stderr"), "warning, and more").unwrap();
    assert!(matches!(verify(&saved.listing), Err(Error::Differs(why)) if why.contains("stderr")));
}

#[tokio::test]
async fn a_small_result_stays_inline_and_an_out_folder_that_is_a_link_is_not_followed() {
    let mut world = World::new();
    fs::create_dir_all(world.path("job")).unwrap();
    fs::write(world.path("job/stdout"), "hi").unwrap();
    symlink(world.path("job"), world.path("job/out")).unwrap();
    let (Payload::Inline(bytes), Some(_)) = world.pack().await else {
        panic!("not inline, or no note")
    };
    let read = Inline::read(&bytes).unwrap();
    assert_eq!((read.stdout, read.files.len()), (&b"hi"[..], 0));
}

#[tokio::test]
async fn a_download_resumes_and_does_not_trust_its_partial_files() {
    let mut world = World::new();
    let blob = world.mirrored(40 * MIB).await;
    world.net.state().data_allowance = Some(30 * MIB);
    let (client, sources, got) = (world.client(), world.sources(), world.path("got"));
    let (tell, mut progress) = tokio::sync::watch::channel(0);
    let result = package(&blob);
    tokio::select! {
        _ = client.download(&result, &sources, &got, |p| { tell.send_replace(p.done); }) => panic!("it cannot finish"),
        _ = within(progress.wait_for(|&done| done >= 29 * MIB as u64)) => {}
    }
    let left: Vec<_> = fs::read_dir(&got).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(left.len() == 1 && !got.join("data").exists(), "{left:?}");
    rot(&left[0].join("2"), 5 * MIB);
    world.net.state().data_allowance = None;
    world.download(&blob, 40 * MIB).await;
    let sent = world.sent_by_mirrors();
    assert!(sent < 56 * MIB, "{sent}");

    world.download(&blob, 40 * MIB).await;
    assert!(world.sent_by_mirrors() - sent < MIB, "a finished download is only checked");
    rot(&got.join("data"), 9 * MIB);
    let again = within(client.download(&package(&blob), &sources, &got, |_| {})).await;
    assert!(matches!(again, Err(Error::Exists(path)) if path == got.join("data")));
}

#[tokio::test]
async fn an_excerpt_spares_the_chunks_and_still_vouches_for_what_is_shown() {
    for (stdout_len, pieces) in [(2000, 0), (60_000, 1), (70_000, 0)] {
        let mut world = World::new();
        fs::create_dir_all(world.path("job")).unwrap();
        fs::write(world.path("job/stdout"), noise(stdout_len)).unwrap();
        let blob = world.mirrored(5 * MIB).await;
        let mut excerpt = world.output().survey(u64::MAX).unwrap().unwrap().excerpt.unwrap();
        let (client, sources) = (world.client(), world.sources());
        let listed = sealrun_transfer::reading::Package::new(
            Payload::Blob(blob.clone()),
            Some(excerpt.listing.clone()),
        )
        .unwrap();
        let summary = within(client.summary(&listed, &excerpt.streams, &sources, 64 << 10)).await;
        assert_eq!(world.sent_by_mirrors() >> 17, pieces);
        let whole =
            within(client.summary(&package(&blob), &[None, None], &sources, 64 << 10)).await;
        assert_eq!(summary.unwrap(), whole.unwrap());
        if let Some(Part::Hashed(_, hash)) = &mut excerpt.streams[0] {
            hash.0[0] ^= 1;
            let forged =
                within(client.summary(&listed, &excerpt.streams, &sources, 64 << 10)).await;
            assert!(matches!(forged, Err(Error::Mismatch(0))));
        }
    }
}

#[tokio::test]
async fn two_downloads_into_one_folder_both_succeed() {
    let mut world = World::new();
    let blob = world.mirrored(9 * MIB).await;
    tokio::join!(world.download(&blob, 9 * MIB), world.download(&blob, 9 * MIB));
}

#[tokio::test]
async fn a_frozen_mirror_is_passed_over_and_a_lost_copy_is_made_again() {
    let mut world = World::new();
    world.net.state().frozen.insert(world.mirror(0));
    let blob = world.packed(9 * MIB).await;
    assert_eq!(world.event().await, Kept(RESULT));
    world.download(&blob, 9 * MIB).await;
    world.net.state().frozen.clear();
    assert_eq!(world.holders(&blob), [1, 2]);
    world.restart_mirror(1, true);
    until(|| world.holders(&blob).len() == 2).await;
}

async fn next_count(world: &mut World) -> usize {
    loop {
        if let Short(_, count) = within(world.events.recv()).await.unwrap() {
            return count;
        }
    }
}

#[tokio::test]
async fn a_blob_is_short_of_copies_until_a_lost_one_has_been_made_again() {
    let mut world = World::new();
    let blob = world.mirrored(MIB).await;
    world.store.call(Call::Sweep([blob.id].into()));
    assert_eq!(next_count(&mut world).await, 0);
    world.restart_mirror(world.holders(&blob)[0], true);
    assert_eq!([next_count(&mut world).await, next_count(&mut world).await], [1, 0]);
    assert_eq!(world.holders(&blob).len(), 2);
}

#[tokio::test]
async fn nothing_is_kept_without_a_majority_and_the_worker_serves_meanwhile() {
    let mut world = World::new();
    world.net.state().frozen.extend([world.mirror(0), world.mirror(1)]);
    let blob = world.packed(5 * MIB).await;
    until(|| world.copy(Some(2), &blob).exists()).await;
    world.net.state().frozen.insert(world.mirror(2));
    world.download(&blob, 5 * MIB).await;
    assert!(world.events.is_empty());
    world.net.state().frozen.remove(&world.mirror(0));
    assert_eq!(world.event().await, Kept(RESULT));
}

#[tokio::test]
async fn mirroring_resumes_after_every_party_restarts() {
    let mut world = World::new();
    world.net.state().data_allowance = Some(20 * MIB);
    let blob = world.packed(24 * MIB).await;
    let has_most = |world: &World, mirror| world.stored(mirror) > 19 * MIB;
    until(|| (0..3).filter(|&mirror| has_most(&world, mirror)).count() >= 2).await;
    let (had_most, began) = ([0, 1, 2].map(|it| has_most(&world, it)), std::time::Instant::now());
    world.restart_mirror(0, false);
    world.restart_store();
    (1..3).for_each(|mirror| world.restart_mirror(mirror, false));
    world.net.state().addressed.clear();
    world.net.state().data_allowance = None;
    world.store.call(Call::Keep(RESULT, vec![blob.clone()]));
    assert_eq!(world.event().await, Kept(RESULT));
    // A holder of that much is rightly replaced once its disk has stalled for so long.
    let may_replace = began.elapsed().as_secs() >= 15;
    for mirror in (0..3).filter(|&mirror| had_most[mirror] || !may_replace) {
        let route = sealrun_protocol::route::Route::bulk(world.mirror(mirror));
        let bytes = world.net.state().addressed.get(&route).copied().unwrap_or(0);
        assert!(bytes < 19 * MIB, "it started again, and sent {bytes} bytes to one mirror");
    }
    world.download(&blob, 24 * MIB).await;
}

#[tokio::test]
async fn rot_in_every_copy_is_repaired_from_the_others() {
    let mut world = World::new();
    let blob = world.mirrored(12 * MIB).await;
    let original = fs::read(world.copy(None, &blob)).unwrap();
    let holders = world.holders(&blob);
    holders.iter().for_each(|&mirror| rot(&world.copy(Some(mirror), &blob), 2 * MIB));
    rot(&world.copy(None, &blob), 9 * MIB);
    // Reading finds the damage: the download on the mirrors, and the unpacking on the worker.
    world.download(&blob, 12 * MIB).await;
    world.store.call(Call::Unpack(Unpack {
        pick: None,
        room: u64::MAX,
        owed: 0,
        job: JOB,
        payload: Payload::Blob(blob.clone()),
        dest: world.path("unpacked"),
    }));
    assert_eq!(world.event().await, Unpacked { job: JOB, result: Ok(()) });
    let is_mended = |copy| fs::read(world.copy(copy, &blob)).is_ok_and(|bytes| bytes == original);
    until(|| holders.iter().copied().map(Some).chain([None]).all(is_mended)).await;
}

/// A link to itself gives an error that is not "no such file".
#[cfg(unix)]
fn make_unopenable(path: &std::path::Path) {
    let _ = fs::remove_file(path);
    std::os::unix::fs::symlink(path, path).unwrap();
}

#[cfg(unix)]
#[tokio::test]
async fn pieces_are_held_again_once_an_io_error_has_passed() {
    use sealrun_transfer::{answer::ReadPieces, stored::Stored};
    let mut world = World::new();
    let blob = world.mirrored(3 * MIB).await;
    let (path, aside) = (world.copy(None, &blob), world.path("aside"));
    let stored = Stored::borrowed(path.parent().unwrap().into(), blob.id);
    let all = stored.held();
    fs::rename(&path, &aside).unwrap();
    make_unopenable(&path);
    assert!(stored.read(0..1).is_empty() && stored.held().is_empty());
    fs::remove_file(&path).unwrap();
    // It opens, and cannot be read.
    fs::create_dir(&path).unwrap();
    fs::write(path.join("gives it a size"), "").unwrap();
    assert!(stored.read(0..1).is_empty() && stored.held().is_empty());
    fs::remove_dir_all(&path).unwrap();
    fs::rename(&aside, &path).unwrap();
    assert_eq!((stored.held(), stored.read(0..1).len()), (all, 1));
}

#[cfg(unix)]
#[tokio::test]
async fn a_copy_that_cannot_be_opened_is_made_again_in_a_new_file() {
    let mut world = World::new();
    let blob = world.mirrored(MIB).await;
    let original = fs::read(world.copy(None, &blob)).unwrap();
    make_unopenable(&world.copy(None, &blob));
    world.restart_store();
    world.store.call(Call::Keep(sealrun_worker::blobs::Purpose::Retained, vec![blob.clone()]));
    until(|| fs::read(world.copy(None, &blob)).is_ok_and(|bytes| bytes == original)).await;
}

#[cfg(unix)]
#[tokio::test]
async fn a_mirror_that_cannot_store_a_blob_is_passed_over() {
    for bad in 0..3 {
        let mut world = World::new();
        let any = world.mirrored(MIB).await;
        let folder = world.copy(Some(bad), &any).parent().unwrap().to_owned();
        let _ = fs::remove_dir_all(&folder);
        make_unopenable(&folder);
        for _ in 0..3 {
            let blob = world.mirrored(MIB).await;
            assert_eq!(world.holders(&blob).len(), 2);
        }
    }
}

#[tokio::test]
async fn an_empty_disk_is_refilled_and_a_blob_that_is_nowhere_is_lost() {
    let mut world = World::new();
    let blob = world.mirrored(6 * MIB).await;
    fs::remove_dir_all(world.path("store")).unwrap();
    world.restart_store();
    world.store.call(Call::Keep(RESULT, vec![blob.clone()]));
    assert_eq!(world.event().await, Kept(RESULT));
    until(|| world.copy(None, &blob).exists()).await;

    fs::remove_dir_all(world.path("store")).unwrap();
    world.restart_store();
    (0..3).for_each(|mirror| world.restart_mirror(mirror, true));
    world.store.call(Call::Keep(RESULT, vec![blob.clone()]));
    assert_eq!(world.event().await, Lost(RESULT));
}

#[tokio::test]
async fn forgetting_and_sweeping_delete_every_copy_of_just_those_blobs() {
    let mut world = World::new();
    let blobs = [world.mirrored(MIB).await, world.mirrored(MIB).await, world.mirrored(MIB).await];
    world.restart_store();
    world.store.call(Call::Sweep([blobs[0].id, blobs[1].id].into()));
    world.store.call(Call::Forget(blobs[1].id));
    let copies = |blob| [None, Some(0), Some(1), Some(2)].map(|at| world.copy(at, blob).exists());
    until(|| blobs[1..].iter().all(|blob| copies(blob) == [false; 4])).await;
    assert!(copies(&blobs[0])[0] && world.holders(&blobs[0]).len() == 2);
}

#[tokio::test]
async fn a_download_of_what_every_source_lacks_fails() {
    let mut world = World::new();
    let blob = world.mirrored(MIB).await;
    world.store.call(Call::Forget(blob.id));
    until(|| [None, Some(0), Some(1), Some(2)].iter().all(|&at| !world.copy(at, &blob).exists()))
        .await;
    let (client, sources, got) = (world.client(), world.sources(), world.path("got"));
    let result = within(client.download(&package(&blob), &sources, &got, |_| {})).await;
    assert!(matches!(result, Err(Error::Nowhere)), "{result:?}");
}

#[tokio::test]
async fn a_full_mirror_is_passed_over_and_drops_only_what_its_worker_gives_up() {
    let mut world = World::with_servers(|config| config.quota_bytes = 10 * MIB as u64);
    let mut blobs = vec![world.mirrored(6 * MIB).await];
    blobs.push(world.mirrored(3 * MIB).await);
    world.store.call(Call::Delivered(blobs[0].id));
    let third = world.packed(6 * MIB).await;
    world.download(&third, 6 * MIB).await;
    assert_eq!(world.event().await, Full(true));
    assert!(world.events.is_empty(), "it waits");
    assert!(blobs.iter().all(|blob| world.holders(blob).len() == 2));
    world.store.call(Call::Forget(blobs[0].id));
    let events = [world.event().await, world.event().await];
    assert!(events.contains(&Kept(RESULT)) && events.contains(&Full(false)), "{events:?}");
    assert_eq!([&blobs[1], &third].map(|blob| world.holders(blob).len()), [2, 2]);
    until(|| world.holders(&blobs[0]).is_empty()).await;
    let mut usage = world.mirrors.iter().flat_map(|mirror| mirror.server.usage());
    assert!(usage.all(|(_, bytes)| bytes <= 10 * MIB as u64));
}

#[tokio::test]
async fn a_mirror_takes_nothing_that_its_gate_refuses() {
    let mut world = World::new();
    world.mirrors.iter().for_each(|mirror| mirror.server.set_gate(Gate::new(|_, _| false)));
    world.packed(MIB).await;
    assert_eq!(world.event().await, Full(true));
    assert!(world.mirrors.iter().all(|mirror| mirror.server.usage().is_empty()));
    world.mirrors.iter().for_each(|mirror| mirror.server.set_gate(Gate::default()));
    assert!([world.event().await, world.event().await].contains(&Kept(RESULT)));
}

#[tokio::test]
async fn a_disk_lost_just_after_a_move_is_refilled_from_the_former_mirrors() {
    let mut world = World::new();
    let blob = world.mirrored(6 * MIB).await;
    fs::remove_dir_all(world.path("store")).unwrap();
    world.move_mirrors();
    world.restart_store();
    world.store.call(Call::Keep(RESULT, vec![blob.clone()]));
    world.store.call(Call::Sweep([blob.id].into()));
    assert_eq!(world.event().await, Kept(RESULT));
    assert_eq!(world.event().await, Mirrored(world.sources().mirrors));
    let former = world.retire_former_mirrors();
    until(|| former.iter().all(|mirror| mirror.server.usage().is_empty())).await;
    assert_eq!(world.holders(&blob).len(), 2);
}

#[tokio::test]
async fn a_mirror_that_was_rolled_back_is_refilled_unasked() {
    let mut world = World::new();
    let blob = world.mirrored(MIB).await;
    let holder = world.holders(&blob)[0];
    fs::remove_file(world.copy(Some(holder), &blob)).unwrap();
    world.restart_mirror(holder, false);
    until(|| world.holders(&blob).len() == 2).await;
}
