use crate::rig::{Caller, Chain, append};
use sealrun_link::Link;
use sealrun_mirror::{Config, Error, Host};
use sealrun_protocol::mirror::{Answer, ToMirror};
use std::{fs, os::unix::fs::FileExt};

#[tokio::test]
async fn a_host_serves_until_it_finds_damage_and_then_is_someone_else() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Host::open(Config::new(dir.path()));
    let address = open().unwrap().identity().address();
    let host = open().unwrap();
    assert_eq!(host.identity().address(), address);
    assert!(matches!(open(), Err(Error::Locked(_))));

    let mut caller = Caller::new(0, host.identity().public());
    let ((control, relay), (bulk, _bulk_relay)) = (Link::pair(), Link::pair());
    let serving = tokio::spawn(host.serve(control, bulk));
    let chain = Chain::default().grown(1, 3, 5000);
    relay.emit(caller.call(append(1, false), &chain.cargo(1, 3)));
    assert_eq!(caller.open(relay.command().await.unwrap()).0.answer, Answer::Appended(chain.at(3)));

    let segment = fs::File::options().write(true).open(dir.path().join("journals/00000000.log"));
    segment.unwrap().write_all_at(b"damage", 7000).unwrap();
    relay.emit(caller.call(ToMirror::Read(1), &[]));
    assert!(matches!(serving.await.unwrap(), Err(Error::Damaged(_))));
    assert_ne!(open().unwrap().identity().address(), address);
}

#[test]
fn damage_at_the_start_is_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    let address = || Host::open(Config::new(dir.path())).unwrap().identity().address();
    let old = address();
    fs::write(dir.path().join("journals/checkpoint"), "damage").unwrap();
    assert_ne!(address(), old);
    let mut folders = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
    assert!(
        folders.any(|path| fs::read(path.join("checkpoint")).is_ok_and(|kept| kept == b"damage"))
    );
}
