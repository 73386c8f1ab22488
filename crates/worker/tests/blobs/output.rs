//! Sealing a job's folder in place, on a real file system.

use crate::world::{JOB, MIB, RESULT, World, noise, user};
use sealrun_archive::Inline;
use sealrun_protocol::{
    Secret,
    blob::id_of as blob_id,
    job::{Blob, Payload},
    message::Stream,
};
use sealrun_worker::{
    blobs::{BlobEvent, Call, JobOutput, Trust, opened_blobs},
    machine::OutputDisk,
};
use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
};

const LEN: usize = 22 * MIB + 5;

/// Hashes a folder with one file, `data`, then seals and releases its first chunks.
fn begin(world: &World, chunks: u32) -> (JobOutput, Blob) {
    fs::create_dir_all(world.path("job/out")).unwrap();
    fs::write(world.path("job/out/data"), noise(LEN)).unwrap();
    let (output, key) = (world.output(), Secret([7; 32]));
    let len = output.survey(u64::MAX).unwrap().unwrap().len;
    let blob = Blob { id: blob_id(&key), key, len, chunks: output.hash().unwrap() };
    assert_eq!(output.open(&blob, u64::MAX, Trust::Blob).unwrap().missing, [0, 1, 2, 3, 4, 5]);
    assert!((0..chunks).all(|chunk| output.seal(chunk).unwrap()));
    output.release(0..chunks).unwrap();
    (output, blob)
}

fn used_bytes(world: &World, path: &str) -> usize {
    fs::metadata(world.path(path)).unwrap().blocks() as usize * 512
}

#[tokio::test]
async fn sealing_gives_blocks_back_and_resumes_under_the_same_key() {
    let mut world = World::new();
    let (_, blob) = begin(&world, 3);
    assert!(used_bytes(&world, "job/out/data") < 11 * MIB);
    world.restart_store();
    assert_eq!(opened_blobs(world.store.shelf()).unwrap(), [(JOB, blob.clone())]);
    let output = world.output();
    assert_eq!(output.open(&blob, u64::MAX, Trust::Blob).unwrap().missing, [3, 4, 5]);
    assert!((3..6).all(|chunk| output.seal(chunk).unwrap()));
    output.release(0..6).unwrap();
    assert!(used_bytes(&world, "job/out/data") < MIB);
    world.store.call(Call::SetReaders(blob.id, vec![user().address()]));
    world.store.call(Call::Keep(RESULT, vec![blob.clone()]));
    assert_eq!(world.event().await, BlobEvent::Kept(RESULT));
    world.download(&blob, LEN).await;
}

#[tokio::test]
async fn other_bytes_are_never_sealed_and_released_ones_come_back() {
    let world = World::new();
    let (output, blob) = begin(&world, 3);
    let file = fs::File::options().write(true).open(world.path("job/out/data")).unwrap();
    file.write_all_at(b"late", 13 * MIB as u64).unwrap();
    assert!(!output.seal(3).unwrap());
    assert_eq!(output.open(&blob, u64::MAX, Trust::Blob).unwrap().missing, [3, 4, 5]);
    output.restore(&blob, Trust::Blob).unwrap();
    let mut expected = noise(LEN);
    expected[13 * MIB..][..4].copy_from_slice(b"late");
    assert!(fs::read(world.path("job/out/data")).unwrap() == expected);

    // As after a power cut, since the folder was never synced.
    fs::remove_dir_all(world.path("job")).unwrap();
    world.output().restore(&blob, Trust::Blob).unwrap();
    let restored = fs::read(world.path("kept/job/out/data")).unwrap();
    assert!(restored.len() > 11 * MIB && expected.starts_with(&restored));
}

#[tokio::test]
async fn a_trusted_folder_gets_back_what_it_released_and_keeps_its_other_data() {
    for released in [0, 2] {
        let world = World::new();
        let (output, blob) = begin(&world, released);
        assert!((released..5).all(|chunk| output.seal(chunk).unwrap()));
        let is_foreign = || world.output().open(&blob, u64::MAX, Trust::Folder).unwrap().is_foreign;
        assert!(!is_foreign());

        // The file also ends within that piece.
        let mut own = noise(LEN)[..13 * MIB + 4].to_vec();
        own[13 * MIB..].copy_from_slice(b"real");
        let file = fs::File::options().write(true).open(world.path("job/out/data")).unwrap();
        file.write_all_at(b"real", 13 * MIB as u64).unwrap();
        file.set_len(own.len() as u64).unwrap();
        assert!(is_foreign());
        assert!(world.output().restore(&blob, Trust::Folder).unwrap());
        assert!(fs::read(world.path("job/out/data")).unwrap() == own);
        assert!(world.output().survey(u64::MAX).unwrap().unwrap().is_whole);
    }
}

#[tokio::test]
async fn a_trusted_folder_keeps_the_zeros_the_holes_and_the_end_that_its_task_made() {
    // The blob has what was sealed, and only the hashes of the rest.
    for (change, sealed) in [("zeros", 5), ("hole", 5), ("end", 5), ("hole", 2), ("end", 2)] {
        let (world, mut own) = (World::new(), noise(LEN));
        let (output, blob) = begin(&world, 0);
        assert!((0..sealed).all(|chunk| output.seal(chunk).unwrap()));
        let file = fs::File::options().write(true).open(world.path("job/out/data")).unwrap();
        own[13 * MIB..14 * MIB].fill(0);
        file.set_len(13 * MIB as u64).unwrap();
        match change {
            "zeros" => file.write_all_at(&own, 0).unwrap(),
            "hole" => file.write_all_at(&own[14 * MIB..], 14 * MIB as u64).unwrap(),
            _ => own.truncate(13 * MIB),
        }
        assert!(world.output().open(&blob, u64::MAX, Trust::Folder).unwrap().is_foreign);
        assert!(world.output().restore(&blob, Trust::Folder).unwrap());
        assert!(fs::read(world.path("job/out/data")).unwrap() == own, "{change}");
    }
}

/// A backup can copy the mark before the files.
#[tokio::test]
async fn a_hollow_folder_gets_back_more_than_its_mark_counts() {
    let (world, own) = (World::new(), noise(LEN));
    let (output, blob) = begin(&world, 2);
    assert!((2..5).all(|chunk| output.seal(chunk).unwrap()));
    let file = fs::File::options().write(true).open(world.path("job/out/data")).unwrap();
    file.set_len(13 * MIB as u64).unwrap();
    file.write_all_at(&own[14 * MIB..], 14 * MIB as u64).unwrap();
    assert!(!world.output().open(&blob, u64::MAX, Trust::Folder).unwrap().is_foreign);
    assert!(world.output().restore(&blob, Trust::Folder).unwrap());
    assert!(fs::read(world.path("job/out/data")).unwrap() == own);
}

#[tokio::test]
async fn a_file_with_another_name_is_left_whole() {
    let world = World::new();
    let (output, blob) = begin(&world, 0);
    fs::hard_link(world.path("job/out/data"), world.path("original")).unwrap();
    assert!((0..6).all(|chunk| output.seal(chunk).unwrap()));
    output.release(0..6).unwrap();
    output.prune(Some(&blob)).unwrap();
    assert!(fs::read(world.path("job/out/data")).unwrap() == noise(LEN));
}

#[tokio::test]
async fn a_file_whose_names_are_all_in_the_result_gives_its_blocks_back_at_the_last() {
    let (world, names) = (World::new(), ["job/out/a", "job/out/b", "job/out/c"]);
    fs::create_dir_all(world.path("job/out")).unwrap();
    fs::write(world.path(names[0]), noise(8 * MIB)).unwrap();
    names[1..].iter().for_each(|it| fs::hard_link(world.path(names[0]), world.path(it)).unwrap());
    let (output, key) = (world.output(), Secret([7; 32]));
    let len = output.survey(u64::MAX).unwrap().unwrap().len;
    let blob = Blob { id: blob_id(&key), key, len, chunks: output.hash().unwrap() };
    for chunk in output.open(&blob, u64::MAX, Trust::Blob).unwrap().missing {
        assert!(output.seal(chunk).unwrap());
        output.release(chunk..chunk + 1).unwrap();
    }
    assert!(used_bytes(&world, names[0]) < MIB);
    world.output().restore(&blob, Trust::Blob).unwrap();
    assert!(fs::read(world.path(names[0])).unwrap() == noise(8 * MIB));
    world.output().prune(Some(&blob)).unwrap();
    assert!(names.iter().all(|name| !world.path(name).exists()));
}

#[tokio::test]
async fn only_a_folder_that_gave_a_blob_its_blocks_is_pruned() {
    let world = World::new();
    let (output, blob) = begin(&world, 6);
    output.prune(Some(&blob)).unwrap();
    assert!(!world.path("job/out/data").exists());
    // As on a disk that got the blob from its mirrors, and has a folder of its own.
    output.close();
    fs::write(world.path("job/out/data"), vec![1; LEN]).unwrap();
    output.prune(Some(&blob)).unwrap();
    assert!(world.path("job/out/data").exists());
}

#[tokio::test]
async fn what_is_over_the_limit_is_named_and_stays_whole() {
    let world = World::new();
    fs::create_dir_all(world.path("job/out")).unwrap();
    fs::write(world.path("job/stdout"), noise(9000)).unwrap();
    fs::write(world.path("job/stderr"), "warning").unwrap();
    fs::write(world.path("job/out/data"), noise(20_000)).unwrap();
    let output = world.output();
    let survey = output.survey(8000).unwrap().unwrap();
    let (Some(Payload::Inline(bytes)), Some(note)) = (survey.inline, survey.note) else { panic!() };
    assert!(!survey.is_whole && note.contains("\"stdout\"") && note.contains("\"data\""), "{note}");
    let archive = Inline::read(&bytes).unwrap();
    assert!(archive.stdout == &noise(9000)[..7993] && archive.stderr == b"warning");
    output.release(0..1).unwrap();
    output.set_aside().unwrap();
    assert!(fs::read(world.path("kept/job/stdout")).unwrap() == noise(9000));
    assert!(fs::read(world.path("kept/job/out/data")).unwrap() == noise(20_000));
}

#[tokio::test]
async fn a_log_with_holes_is_read_from_its_blob() {
    let (world, log) = (World::new(), noise(LEN));
    fs::create_dir_all(world.path("job/out")).unwrap();
    fs::write(world.path("job/stdout"), &log).unwrap();
    let (output, key) = (world.output(), Secret([7; 32]));
    let len = output.survey(u64::MAX).unwrap().unwrap().len;
    let blob = Blob { id: blob_id(&key), key, len, chunks: output.hash().unwrap() };
    output.open(&blob, u64::MAX, Trust::Blob).unwrap();
    assert!((0..2).all(|chunk| output.seal(chunk).unwrap()));
    output.release(0..2).unwrap();
    let read =
        |offset: usize| world.output().read_log(&blob, Stream::Stdout, offset as u64, 300_000);
    assert!(read(5).unwrap() == log[5..][..300_000]);
    assert_eq!(read(8 * MIB - 1000), None, "a short answer would pass for its end");
    assert!((2..6).all(|chunk| output.seal(chunk).unwrap()));
    assert!(read(LEN - 7).unwrap() == log[LEN - 7..] && read(LEN + 7).unwrap().is_empty());
}

/// As after a restore of the worker together with its only mirror.
#[tokio::test]
async fn a_file_whose_holes_cannot_be_filled_is_named_and_not_delivered() {
    let world = World::new();
    begin(&world, 1);
    let survey = world.output().survey(u64::MAX).unwrap().unwrap();
    assert!(!survey.is_whole && survey.len < 1000 && survey.note.unwrap().contains("\"data\""));
}

#[tokio::test]
async fn a_damaged_listing_costs_only_its_own_piece() {
    let world = World::new();
    let (_, blob) = begin(&world, 3);
    let sealed =
        fs::File::options().write(true).open(world.path(&format!("store/{}.part", blob.id)));
    sealed.unwrap().write_all_at(b"rotten bytes", 100).unwrap();
    assert!(world.output().restore(&blob, Trust::Blob).unwrap());
    assert!(fs::read(world.path("job/out/data")).unwrap()[MIB / 8..] == noise(LEN)[MIB / 8..]);
    assert!(!world.output().survey(u64::MAX).unwrap().unwrap().is_whole);
}
