//! Packing and unpacking, through the public API and a real file system.

use proptest::prelude::*;
use sealrun_bulk::{
    Error,
    archive::{self, Inline},
    pack_inputs,
};
use sealrun_protocol::{job::Payload, limits::MAX_INLINE_BYTES};
use std::{
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::symlink},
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

fn pack(name: &str, path: &Path) -> Result<Payload, Error> {
    Ok(pack_inputs(&[(name.into(), path.into())], &tempdir().unwrap().path().join("spool"))?
        .payload)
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
    fs::create_dir_all(from.path().join("empty/folder")).unwrap();
    for name in ODD_NAMES {
        fs::write(from.path().join(OsStr::from_bytes(name)), name).unwrap();
    }
    let payload = pack("in/put", from.path()).unwrap();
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
    let payload = pack("sub", from.path()).unwrap();
    symlink(outside.path(), to.path().join("sub")).unwrap();
    assert!(matches!(unpack(&payload, to.path()), Err(Error::Exists(_))));
    fs::remove_file(to.path().join("sub")).unwrap();
    fs::create_dir(to.path().join("sub")).unwrap();
    symlink(outside.path().join("file"), to.path().join("sub/file")).unwrap();
    assert!(matches!(unpack(&payload, to.path()), Err(Error::Exists(_))));
    assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 0);
}

#[test]
fn an_input_may_be_a_link_but_not_hold_one() {
    let from = tempdir().unwrap();
    fs::write(from.path().join("file"), "x").unwrap();
    symlink("file", from.path().join("link")).unwrap();
    let [file, link] = ["file", "link"].map(|name| pack("a", &from.path().join(name)).unwrap());
    assert_eq!(file, link);
    assert!(matches!(pack("a", from.path()), Err(Error::Inputs(why)) if why.contains("a/link")));
}

#[test]
fn large_inputs_have_a_stable_content_hash_and_verify() {
    let from = tempdir().unwrap();
    let file = from.path().join("stdout");
    let mut bytes = vec![7; 9 << 20];
    fs::write(&file, &bytes).unwrap();
    let [first, second] = [(); 2].map(|()| pack("stdout", &file).unwrap());
    assert_ne!(first.blob().unwrap().key, second.blob().unwrap().key);
    assert_eq!(first.content(), second.content());
    assert_eq!(archive::verify(&first, from.path()).unwrap().len(), 1);
    bytes[5 << 20] = 8;
    fs::write(&file, &bytes).unwrap();
    let error = archive::verify(&first, from.path()).unwrap_err().to_string();
    assert!(error.contains("chunk 1") && error.contains("stdout"), "{error}");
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
