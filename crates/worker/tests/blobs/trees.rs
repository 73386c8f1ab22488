//! Reading trees, whole and in part, from the mirrors and from the worker's disk.

use crate::world::{JOB, MIB, RESULT, World, noise, rot, within};
use sealrun_archive::{self as archive, Error, Filter, Inputs, Keep};
use sealrun_protocol::{
    blob::Shape,
    job::{Blob, Payload},
    tree::Root,
};
use sealrun_transfer::{reading::Package, segment::Sealer};
use sealrun_worker::blobs::{BlobEvent, Call, Pick, Unpack};
use std::{collections::BTreeMap, fs, sync::Arc};

type Files = BTreeMap<String, Vec<u8>>;

/// Several pages, two equal files, a file of equal chunks, and chunks that end inside pieces.
fn files() -> Files {
    let small = (0..4000).map(|n| (format!("out/tiles/{n:0>100}.tif"), noise(n % 1500)));
    let large = [
        ("out/a.bam", noise(13 * MIB + 5)),
        ("out/b.bam", noise(13 * MIB + 5)),
        ("out/qc/report[1].html", noise(109_000)),
        ("out/qc/summary.html", noise(700_001)),
        ("out/z.bam", noise(17 * MIB)),
        ("out/zeros", vec![0; 12 * MIB]),
    ];
    small.chain(large.map(|(path, bytes)| (path.into(), bytes))).collect()
}

/// In segments of some 3 MiB, which are on two mirrors.
async fn mirrored(world: &mut World, files: &Files) -> Arc<Package> {
    for (path, bytes) in files {
        let path = world.path("made").join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
    }
    let inputs = Inputs::scan([("p".into(), world.path("made/out"))].into()).unwrap();
    let layout = inputs.layout(Keep::All).unwrap();
    let (mut hashes, mut chunks, mut groups) = (Vec::new(), BTreeMap::new(), vec![Vec::new()]);
    for span in layout.manifest.chunks() {
        let mut bytes = vec![0; (span.end - span.start) as usize];
        layout.read_at(&mut bytes, span.start).unwrap();
        let chunk = (sealrun_protocol::Hash::of(&bytes), bytes.len() as u32);
        hashes.push(chunk.0);
        let last: &mut Vec<_> = groups.last_mut().unwrap();
        last.extend(chunks.insert(chunk.0, bytes).is_none().then_some(chunk));
        if last.iter().map(|it| it.1 as usize).sum::<usize>() > 3 * MIB {
            groups.push(Vec::new());
        }
    }
    let sealer = Sealer::for_result(&world.worker, JOB);
    let groups = groups.into_iter().filter(|group| !group.is_empty());
    let tables = Vec::from_iter(groups.rev().map(|group| sealer.table(0, group)));
    let draft = sealer.draft(0, &layout.manifest, &hashes, &Vec::from_iter(&tables)).unwrap();
    let store = |Blob { id, len, .. }| {
        world.store.call(Call::SetReaders(id, world.readers.clone()));
        let count = Shape { len }.pieces();
        let stored = world.store.shelf().to_seal(id, count);
        move |pieces: &[_]| archive::At::at(stored.write(count, pieces).map(drop), "the shelf")
    };
    for table in &tables {
        let read = |chunk: usize, bytes: &mut [u8]| {
            bytes.copy_from_slice(&chunks[&table.chunks[chunk].0]);
            Ok(())
        };
        let _ = sealer.seal(table, read, store(sealer.blob(table.segment))).unwrap();
    }
    if let Some(pages) = &draft.pages {
        draft.seal_pages(store(sealer.blob(pages.segment))).unwrap();
    }
    let payload = Payload::Tree(draft.tree.into());
    world.store.call(Call::Keep(RESULT, payload.blobs()));
    while world.event().await != BlobEvent::Kept(RESULT) {}
    Package::new(payload, None).unwrap()
}

async fn download(world: &World, tree: &Arc<Package>) -> Result<(), Error> {
    let (client, sources, got) = (world.client(), world.sources(), world.path("got"));
    let saved = within(client.download(tree, &sources, &got, drop)).await?;
    assert_eq!(fs::read_dir(&got).unwrap().count(), 1, "nothing hidden is left");
    archive::verify_listed(&tree.payload, &saved.listing, &got).map(drop)
}

#[tokio::test]
async fn a_download_resumes_and_pulls_equal_chunks_once() {
    let (mut world, files) = (World::new(), files());
    let tree = mirrored(&mut world, &files).await;
    world.net.state().data_allowance = Some(24 * MIB);
    let (client, sources, got) = (world.client(), world.sources(), world.path("got"));
    let (tell, mut progress) = tokio::sync::watch::channel(0);
    tokio::select! {
        _ = client.download(&tree, &sources, &got, |it| _ = tell.send_replace(it.received)) => panic!("it cannot finish"),
        _ = within(progress.wait_for(|&received| received >= 23 * MIB as u64)) => {}
    }
    assert!(!got.join("p").exists());
    world.net.state().data_allowance = None;
    let before = world.sent_by_mirrors();
    download(&world, &tree).await.unwrap();
    assert!(
        files.iter().all(|(path, bytes)| fs::read(got.join("p").join(path)).unwrap() == *bytes)
    );
    assert!(world.sent_by_mirrors() - before < tree.payload.stored_bytes() as usize);
}

#[tokio::test]
async fn a_pattern_brings_its_files_and_little_else() {
    let (mut world, files) = (World::new(), files());
    let tree = mirrored(&mut world, &files).await;
    let tile = format!("out/tiles/{:0>100}.tif", 3001);
    let reports = ["out/qc/report[1].html", "out/qc/summary.html"];
    let cases: [(&str, &[&str]); 5] = [
        (reports[0], &reports[..1]),
        ("out/qc/", &reports),
        ("**/*.html", &reports),
        ("out/t*/*3001.tif", &[&tile]),
        ("*.html", &[]),
    ];
    for (number, (pattern, expected)) in cases.into_iter().enumerate() {
        let filter = Filter::Only(vec![format!("p/{pattern}").parse().unwrap()]);
        let (client, sources, got) =
            (world.client(), world.sources(), world.path(&number.to_string()));
        let before = world.sent_by_mirrors();
        let saved = match within(client.download_only((&tree, &filter), &sources, &got, drop)).await
        {
            Err(Error::Missing(_)) if !got.exists() => Vec::new(),
            saved => saved.unwrap().files,
        };
        let saved = saved.iter().filter(|it| it.kind.is_file());
        let read = Vec::from_iter(saved.map(|it| fs::read(got.join(it.as_path())).unwrap()));
        assert!(read.iter().eq(expected.iter().map(|&path| &files[path])), "{pattern}");
        assert!(world.sent_by_mirrors() - before < 8 * MIB, "{pattern}");
    }
}

#[tokio::test]
async fn no_mirror_need_have_every_segment() {
    let mut world = World::new();
    let tree = mirrored(&mut world, &files()).await;
    world.net.state().frozen.insert(world.worker.address());
    for (number, blob) in tree.payload.blobs().iter().enumerate() {
        fs::remove_file(world.copy(Some(world.holders(blob)[number % 2]), blob)).unwrap();
    }
    download(&world, &tree).await.unwrap();
}

#[tokio::test]
async fn early_segments_are_used_up_and_damage_to_them_is_made_good() {
    let mut world = World::new();
    let tree = mirrored(&mut world, &files()).await;
    let (client, sources, got) = (world.client(), world.sources(), world.path("got"));
    let early = tree.payload.blobs().split_off(2);
    within(client.download_early(early.clone(), &sources, &got, drop)).await.unwrap();
    let hidden = fs::read_dir(&got).unwrap().next().unwrap().unwrap().path();
    rot(&hidden.join(early[0].id.to_string()), MIB);
    let before = world.sent_by_mirrors();
    download(&world, &tree).await.unwrap();
    assert!(world.sent_by_mirrors() - before < tree.payload.stored_bytes() as usize / 2);
}

#[tokio::test]
async fn a_chunk_must_have_the_hash_in_its_row() {
    let mut world = World::new();
    let tree = mirrored(&mut world, &[("out/data".into(), noise(MIB))].into()).await;
    let mut payload = tree.payload.clone();
    let Payload::Tree(forged) = &mut payload else { unreachable!() };
    let Root::Inline(page) = &mut forged.root else { unreachable!() };
    // In the last row's key.
    *page.iter_mut().nth_back(20).unwrap() ^= 1;
    let result = download(&world, &Package::new(payload, None).unwrap()).await;
    assert!(matches!(result, Err(Error::Mismatch(_))), "{result:?}");
    assert!(!world.path("got/p").exists());
}

#[tokio::test]
async fn a_worker_unpacks_all_or_some_after_repairing_its_segments() {
    let (mut world, files) = (World::new(), files());
    let payload = mirrored(&mut world, &files).await.payload.clone();
    let path = "out/qc/summary.html";
    let pick = Pick {
        pieces: None,
        index: 0,
        files: [("in".into(), format!("p/{path}"))].into(),
        listing: None,
        copy: None,
    };
    for (name, pick) in
        [("some", Some(pick.clone().into())), ("all", None), ("some", Some(pick.into()))]
    {
        // As a power cut leaves a file that was not synced.
        let is_again = pick.is_some() && fs::write(world.path("some/in/summary.html"), "").is_ok();
        if pick.is_some() && !is_again {
            payload.blobs().iter().for_each(|blob| rot(&world.copy(None, blob), 100));
        }
        let (payload, dest) = (payload.clone(), world.path(name));
        world.store.call(Call::Unpack(Unpack { job: JOB, payload, pick, dest, room: !0, owed: 0 }));
        loop {
            if let BlobEvent::Unpacked { result, .. } = world.event().await {
                break result.unwrap();
            }
        }
        assert!(fs::read(world.path("some/in/summary.html")).unwrap() == files[path]);
    }
    assert!(!world.path("some/source.0/p/out/a.bam").exists());
    archive::verify(&payload, &world.path("all")).unwrap();
}
