//! Packing and unpacking, through the public API and a real file system.

use proptest::prelude::*;
use sealrun_archive::{self as archive, Error, Inline, Inputs};
use sealrun_client::transfers::{
    packing::{self, Packed},
    spool::{Claim, Spool},
};
use sealrun_protocol::{Address, Identity, Rng, Secret, job::Payload, limits::MAX_INLINE_BYTES};
use sealrun_storage::folder::RealFolder;
use sealrun_transfer::segment::Sealer;
use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, PermissionsExt, symlink},
    },
    path::Path,
};
use tempfile::tempdir;

const ODD_NAMES: [&[u8]; 11] = [
    b"3' and 5'",
    b"\"q\"",
    b"a;b",
    b"c:d",
    b"new\nline",
    b"-rf",
    b"\xff\xfe",
    b"Twin",
    b"twin",
    b"CON",
    b"back\\slash",
];

fn scan(given: &[(&str, &Path)]) -> Result<Inputs, Error> {
    Inputs::scan(given.iter().map(|&(param, path)| (param.into(), path.into())).collect())
}

fn packed(inputs: &Inputs) -> Result<Payload, Error> {
    pack_into(inputs, &claim(tempdir().unwrap().path())).map(|packed| packed.payload)
}

fn claim(spool: &Path) -> Claim {
    Spool::new(RealFolder::at(spool)).claim(&mut Rng::system())
}

fn pack_into(inputs: &Inputs, claim: &Claim) -> Result<Packed, Error> {
    let sealer = Sealer::for_inputs(&Identity::from_seed(Secret([1; 32])), Address::default());
    let seal = || packing::seal(inputs, &sealer, claim);
    packing::inline(inputs)?.map_or_else(seal, Ok)
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Rng::seeded(seed).fill(&mut bytes);
    bytes
}

/// The bytes of the segments that `before` lacks.
fn new_bytes(before: &Payload, after: &Payload) -> u64 {
    let known = before.blob_ids();
    after.blobs().iter().filter(|blob| !known.contains(&blob.id)).map(|blob| blob.len).sum()
}

/// As the parameter `in`.
fn pack(path: &Path) -> Result<Payload, Error> {
    packed(&scan(&[("in", path)])?)
}

/// A version 2 archive of empty entries, each with its kind, path, rank and target.
fn detailed(entries: &[(u8, &str, u32, &str)]) -> Payload {
    let text = |text: &str| [&(text.len() as u16).to_be_bytes(), text.as_bytes()].concat();
    let entry = |&(kind, path, rank, target): &(u8, &str, u32, &str)| {
        [&[kind][..], &[0; 8], &text(path), &rank.to_be_bytes(), &text(target)].concat()
    };
    let listing: Vec<u8> = entries.iter().flat_map(entry).collect();
    Payload::Inline([&[2][..], &(listing.len() as u32).to_be_bytes(), &[0; 16], &listing].concat())
}

fn unpack(payload: &Payload, dir: &Path) -> Result<archive::Saved, Error> {
    let Payload::Inline(bytes) = payload else { panic!("not inline") };
    Inline::read(bytes)?.unpack(dir)
}

#[test]
fn the_documented_example_has_these_bytes() {
    let bytes = [&[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 1], &b"hi!"[..]];
    assert_eq!(archive::inline(b"hi", b"!"), Some(Payload::Inline(bytes.concat())));
    assert_eq!(archive::inline(&vec![0; MAX_INLINE_BYTES], b""), None);
}

#[test]
fn odd_names_survive_and_verify() {
    let (from, to) = (tempdir().unwrap(), tempdir().unwrap());
    fs::create_dir_all(from.path().join("put/empty/folder")).unwrap();
    for name in ODD_NAMES {
        fs::write(from.path().join("put").join(OsStr::from_bytes(name)), name).unwrap();
    }
    let payload = pack(&from.path().join("put")).unwrap();
    let saved = unpack(&payload, to.path()).unwrap();
    for name in ODD_NAMES {
        assert_eq!(fs::read(to.path().join("in/put").join(OsStr::from_bytes(name))).unwrap(), name);
    }
    assert!(to.path().join("in/put/empty/folder").is_dir());
    assert_eq!(fs::read_dir(to.path()).unwrap().count(), 1, "no partial files are left");
    assert_eq!(archive::verify(&payload, to.path()).unwrap(), saved.files);
    fs::write(to.path().join("in/put/CON"), "NUL").unwrap();
    assert!(matches!(archive::verify(&payload, to.path()), Err(Error::Differs(_))));
}

#[test]
fn other_content_is_never_overwritten() {
    let to = tempdir().unwrap();
    let first = archive::inline(b"one", b"").unwrap();
    for _ in 0..2 {
        assert_eq!(unpack(&first, to.path()).unwrap().stdout, Some(to.path().join("stdout")));
    }
    for other in [&b"two"[..], b"three"] {
        let result = unpack(&archive::inline(other, b"").unwrap(), to.path());
        assert!(matches!(result, Err(Error::Exists(_))));
    }
    assert_eq!(fs::read(to.path().join("stdout")).unwrap(), b"one");
}

#[test]
fn links_in_the_destination_are_not_followed() {
    let [from, to, outside] = [(); 3].map(|()| tempdir().unwrap());
    fs::write(from.path().join("file"), "x").unwrap();
    let payload = pack(&from.path().join("file")).unwrap();
    symlink(outside.path(), to.path().join("in")).unwrap();
    assert!(matches!(unpack(&payload, to.path()), Err(Error::Exists(_))));
    fs::remove_file(to.path().join("in")).unwrap();
    fs::create_dir(to.path().join("in")).unwrap();
    symlink(outside.path().join("file"), to.path().join("in/file")).unwrap();
    assert!(matches!(unpack(&payload, to.path()), Err(Error::Exists(_))));
    assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 0);
}

#[test]
fn links_arrive_and_are_verified() {
    let to = tempdir().unwrap();
    let payload = detailed(&[(0, "d", 0, ""), (3, "d/link", 0, "../x"), (1, "x", 0, "")]);
    for _ in 0..2 {
        unpack(&payload, to.path()).unwrap();
    }
    let link = to.path().join("d/link");
    assert_eq!(fs::read_link(&link).unwrap(), Path::new("../x"));
    assert_eq!(archive::verify(&payload, to.path()).unwrap().len(), 3);
    fs::remove_file(&link).unwrap();
    symlink("../y", &link).unwrap();
    assert!(matches!(archive::verify(&payload, to.path()), Err(Error::Differs(_))));
    assert!(matches!(unpack(&payload, to.path()), Err(Error::Exists(_))));
}

#[test]
fn an_archive_with_a_way_out_or_a_second_spelling_is_refused() {
    for entries in [
        &[(3, "l", 0, "/tmp")][..],
        &[(3, "l", 0, "..")],
        &[(3, "l", 0, "")],
        &[(0, "d", 0, ""), (3, "d/l", 0, "../..")],
        &[(3, "here", 0, "."), (3, "l", 0, "here/..")],
        &[(3, "l", 0, "."), (1, "l/file", 0, "")],
        &[(1, "a", 0, "b")],
        &[(1, "a", 1, ""), (1, "b", 1, "")],
        &[(1, "a", 0, ""), (1, "b", 1, "")],
    ] {
        let to = tempdir().unwrap();
        let result = unpack(&detailed(entries), to.path());
        assert!(matches!(result, Err(Error::Malformed(_))), "{entries:?}");
        assert_eq!(fs::read_dir(to.path()).unwrap().count(), 0);
    }
}

#[test]
fn files_keep_their_order_in_time() {
    let to = tempdir().unwrap();
    unpack(&detailed(&[(1, "s.bai", 2, ""), (1, "s.bam", 1, ""), (1, "t", 0, "")]), to.path())
        .unwrap();
    let time = |name| to.path().join(name).metadata().unwrap().modified().unwrap();
    assert!(["t", "s.bam", "s.bai"].map(time).is_sorted_by(|a, b| a < b));
}

#[test]
fn links_among_inputs_are_followed_unless_they_dangle_or_loop() {
    let [from, to] = [(); 2].map(|()| tempdir().unwrap());
    let reads = from.path().join("reads");
    fs::create_dir_all(from.path().join("run")).unwrap();
    fs::create_dir(&reads).unwrap();
    fs::write(from.path().join("run/L1.fq"), "ACGT").unwrap();
    symlink("../run/L1.fq", reads.join("file")).unwrap();
    symlink(from.path().join("run"), reads.join("folder")).unwrap();
    let saved = unpack(&pack(&reads).unwrap(), to.path()).unwrap();
    assert!(saved.files.iter().all(|entry| entry.kind != archive::Kind::Link));
    for name in ["in/reads/file", "in/reads/folder/L1.fq"] {
        assert_eq!(fs::read(to.path().join(name)).unwrap(), b"ACGT");
    }
    for target in ["nowhere", "."] {
        symlink(target, reads.join("bad")).unwrap();
        let error = pack(&reads).unwrap_err().to_string();
        assert!(error.contains("reads/bad"), "{error}");
        fs::remove_file(reads.join("bad")).unwrap();
    }
}

#[test]
fn metadata_changes_the_archive_but_not_the_plain_content() {
    for len in [10, 9 << 20] {
        let from = tempdir().unwrap();
        let [bam, bai, far] =
            ["s.bam", "s.bam.bai", "far/s.bam.bai"].map(|it| from.path().join(it));
        fs::create_dir(from.path().join("far")).unwrap();
        let date = |path: &Path, seconds| {
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
            fs::File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
        };
        for (path, len) in [(&bam, len), (&bai, 3), (&far, 3)] {
            fs::write(path, vec![7; len]).unwrap();
            date(path, 1000);
        }
        let contents = |bai| {
            let inputs = scan(&[("bam", &bam), ("bai", bai)]).unwrap();
            let Packed { payload, plain } =
                pack_into(&inputs, &claim(tempdir().unwrap().path())).unwrap();
            (payload.content(), plain.unwrap_or([payload.content(); 2]))
        };
        let (without, [bare, same]) = contents(&far);
        assert_eq!((same, contents(&bai).1), (bare, [bare; 2]));
        fs::set_permissions(&bam, fs::Permissions::from_mode(0o755)).unwrap();
        let (with_bit, plain) = contents(&far);
        assert!(with_bit != without && plain[0] == bare && plain[1] != bare);
        assert_eq!(contents(&bai).1, plain);
        // An archive in the request needs no other digest.
        assert_eq!([without, with_bit] == plain, len == 10);
        date(&far, 2000);
        let (with_order, unchanged) = contents(&far);
        assert!(with_order != with_bit && unchanged == plain);
    }
}

#[test]
fn a_plain_input_has_these_bytes() {
    let from = tempdir().unwrap();
    fs::write(from.path().join("f"), "x").unwrap();
    let header = b"\x01\0\0\0\x1c\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
    let rest = b"\0\0\0\0\0\0\0\0\0\0\x02in\x01\0\0\0\0\0\0\0\x01\0\x04in/fx";
    assert_eq!(
        pack(&from.path().join("f")).unwrap(),
        Payload::Inline([&header[..], rest].concat())
    );
}

#[test]
fn inputs_that_change_once_they_are_found_are_an_error() {
    let changes: [fn(&Path); 5] = [
        |dir| fs::write(dir.join("a"), "longer").unwrap(),
        |dir| fs::write(dir.join("a"), "").unwrap(),
        |dir| fs::rename(dir.join("../spare"), dir.join("a")).unwrap(),
        |dir| fs::write(dir.join("b"), "").unwrap(),
        |dir| fs::remove_file(dir.join("empty")).unwrap(),
    ];
    for change in changes {
        let from = tempdir().unwrap();
        let dir = from.path().join("reads");
        fs::create_dir(&dir).unwrap();
        for (name, content) in [("a", "A"), ("empty", ""), ("../spare", "B")] {
            fs::write(dir.join(name), content).unwrap();
        }
        let inputs = scan(&[("in", &dir)]).unwrap();
        change(&dir);
        assert!(matches!(packed(&inputs), Err(Error::Changed(_))));
    }
}

/// A repeated command must find the job that an earlier release made of the same files.
#[test]
fn large_inputs_keep_the_digests_that_release_0_4_0_gave_them() {
    let from = tempdir().unwrap();
    let file = from.path().join("tool");
    fs::write(&file, vec![7; 9 << 20]).unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o755)).unwrap();
    let packed = pack_into(&scan(&[("in", &file)]).unwrap(), &claim(&from.path().join("spool")));
    assert_eq!(
        packed.unwrap().plain.unwrap().map(|it| it.to_string()),
        [
            "9b0a01b6bce54c9ada396313c0de40a1535237f5a72b010a2a7cbb18dd39667f",
            "52d9693a33f0567c47bfc598196cc2a6f4e0ee62edcdae977f644d7e860b0ee0"
        ]
    );
}

#[test]
fn a_sealed_segment_is_shared_while_it_is_intact_and_is_mended_otherwise() {
    let dir = tempdir().unwrap();
    let [file, spool] = ["reads", "spool"].map(|name| dir.path().join(name));
    fs::write(&file, noise(1, 5 << 20)).unwrap();
    let inputs = scan(&[("in", &file)]).unwrap();
    let pack = || pack_into(&inputs, &claim(&spool)).unwrap().payload.blob_ids()[0];
    let path = spool.join(pack().to_string());
    let (sealed, first) = (fs::read(&path).unwrap(), fs::File::open(&path).unwrap());
    pack();
    assert_eq!(path.metadata().unwrap().ino(), first.metadata().unwrap().ino());
    fs::File::options().write(true).open(&path).unwrap().set_len(4 << 20).unwrap();
    pack();
    assert!(fs::read(&path).unwrap() == sealed);
    assert_eq!(fs::read_dir(&spool).unwrap().count(), 1);
}

#[test]
fn no_process_deletes_a_segment_that_another_has_claimed() {
    let dir = tempdir().unwrap();
    let [file, path] = ["reads", "spool"].map(|name| dir.path().join(name));
    fs::write(&file, noise(1, 2 << 20)).unwrap();
    let (own, other) = (claim(&path), Spool::new(RealFolder::at(&path)));
    let ids = pack_into(&scan(&[("in", &file)]).unwrap(), &own).unwrap().payload.blob_ids();
    let tidy = || {
        other.sweep_claims();
        other.delete(&other.set_aside(BTreeSet::from_iter(ids.clone())));
    };
    tidy();
    assert!(path.join(ids[0].to_string()).exists());
    drop(own);
    tidy();
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
}

#[test]
fn a_claim_that_cannot_be_read_keeps_every_segment() {
    let dir = tempdir().unwrap();
    let [file, path] = ["reads", "spool"].map(|name| dir.path().join(name));
    fs::write(&file, noise(1, 2 << 20)).unwrap();
    let inputs = scan(&[("in", &file)]).unwrap();
    let ids = pack_into(&inputs, &claim(&path)).unwrap().payload.blob_ids();
    let (spool, list) = (Spool::new(RealFolder::at(&path)), path.join("other.ids"));
    let survives = || {
        spool.delete(&spool.set_aside(BTreeSet::from_iter(ids.clone())));
        path.join(ids[0].to_string()).exists()
    };
    // Not even root can open a link to itself.
    symlink(&list, &list).unwrap();
    assert!(survives());
    fs::remove_file(&list).unwrap();
    assert!(!survives());
}

#[test]
fn a_dead_claims_segments_are_spent_unless_it_was_copied_from_another_home() {
    let dir = tempdir().unwrap();
    let [file, path, copy] = ["reads", "spool", "copy"].map(|name| dir.path().join(name));
    fs::write(&file, noise(1, 2 << 20)).unwrap();
    let own = claim(&path);
    let ids = pack_into(&scan(&[("in", &file)]).unwrap(), &own).unwrap().payload.blob_ids();
    let read = |it: fs::DirEntry| (it.file_name(), fs::read(it.path()).unwrap());
    let files = Vec::from_iter(fs::read_dir(&path).unwrap().flatten().map(read));
    drop(own);
    fs::create_dir(&copy).unwrap();
    for (folder, spent) in [(path, ids), (copy, Vec::new())] {
        files.iter().for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
        let spool = Spool::new(RealFolder::at(&folder));
        spool.sweep_claims();
        assert_eq!(*spool.spent(), BTreeSet::from_iter(spent));
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}

#[test]
fn a_file_makes_the_same_segments_under_any_name_and_beside_any_other() {
    let from = tempdir().unwrap();
    let [reference, renamed, reads] = ["ref.fa", "hg38", "reads"].map(|it| from.path().join(it));
    for len in [200_000, 40 << 20] {
        fs::write(&reference, noise(1, len)).unwrap();
        fs::copy(&reference, &renamed).unwrap();
        fs::write(&reads, noise(2, 1000)).unwrap();
        let beside = packed(&scan(&[("a", &reads), ("b", &renamed)]).unwrap()).unwrap();
        assert_eq!(new_bytes(&pack(&reference).unwrap(), &beside), 1000);
    }
}

#[test]
fn a_new_file_among_many_small_ones_spoils_few_segments() {
    let from = tempdir().unwrap();
    let write =
        |at: u64| fs::write(from.path().join(format!("{at:04}")), noise(at, 30_000)).unwrap();
    (1..1000).filter(|&at| at != 100).for_each(write);
    let before = pack(from.path()).unwrap();
    write(100);
    let spoilt = new_bytes(&before, &pack(from.path()).unwrap());
    assert!((30_000..before.size() / 8).contains(&spoilt), "{spoilt}");
}

#[test]
fn large_inputs_have_a_stable_content_hash_and_verify() {
    let from = tempdir().unwrap();
    let file = from.path().join("in/reads");
    let mut bytes = vec![7; 9 << 20];
    fs::create_dir(from.path().join("in")).unwrap();
    fs::write(&file, &bytes).unwrap();
    let [first, second] = [(); 2].map(|()| pack(&file).unwrap());
    assert_eq!(first, second);
    assert_eq!(archive::verify(&first, from.path()).unwrap().len(), 2);
    bytes[5 << 20] = 8;
    fs::write(&file, &bytes).unwrap();
    let error = archive::verify(&first, from.path()).unwrap_err().to_string();
    assert!(error.contains("does not match"), "{error}");
}

proptest! {
    #[test]
    fn an_archive_of_another_length_is_refused(stdout: Vec<u8>, stderr: Vec<u8>, len in 0..300usize) {
        let Some(Payload::Inline(whole)) = archive::inline(&stdout, &stderr) else { unreachable!() };
        let read = Inline::read(&whole).unwrap();
        prop_assert_eq!((read.stdout, read.stderr), (&stdout[..], &stderr[..]));
        let mut other = whole.clone();
        other.resize(len, 0);
        prop_assert_eq!(Inline::read(&other).is_ok(), len == whole.len());
    }
}

#[test]
fn doubled_links_are_refused_before_any_is_walked() {
    let dir = tempdir().unwrap();
    let level = |depth: usize| dir.path().join(depth.to_string());
    (0..=30).for_each(|depth| fs::create_dir(level(depth)).unwrap());
    for (depth, name) in (1..=30).flat_map(|depth| [(depth, "a"), (depth, "b")]) {
        symlink(format!("../{}", depth - 1), level(depth).join(name)).unwrap();
    }
    // A walk would come to this first, and give another reason.
    symlink("nowhere", level(30).join("0")).unwrap();
    let scanned = Inputs::scan([("input".into(), level(30))].into());
    assert!(matches!(scanned, Err(Error::Inputs(why)) if why.contains("files and folders")));
}
